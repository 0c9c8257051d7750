"""A fleet's configs in one folder, which every machine gets a copy of."""

import collections
import urllib.parse
from pathlib import Path

from harness import Cluster, Node, Substation, site_nodes, wait_until, weir

FIRST_PORT = 8086


def write_sites(
    folder: Path, data: str, office: str, plants: list[str], settings: list[str], late: int = 0
) -> None:
    """Each of `plants` is HOST[,HOST,HOST]@RELAY_HOST. A host may be named any number of times.
    The office is not told of the last `late`. Sites that exist are updated."""
    used: collections.Counter[str] = collections.Counter()

    def with_ports(hosts: str) -> list[str]:
        addresses = []
        for host in hosts.split(","):
            addresses.append(f"{host}:{FIRST_PORT + 3 * used[host]}")
            used[host] += 1
        return addresses

    def init(
        role: str, site: str, addresses: list[str], *options: object, **values: object
    ) -> None:
        assignments = settings + [f"{key.replace('_', '.', 1)}={v}" for key, v in values.items()]
        weir(
            *("init", role, "--dir", folder / site, "--hosts", ",".join(addresses)),
            *("--data", f"{data}/{site}", *options),
            *(["--update"] if (folder / site).exists() else []),
            *(part for assignment in assignments for part in ("--set", assignment)),
        )
        (folder / site / "addresses").write_text(" ".join(addresses))

    office_addresses, sources = with_ports(office), []
    # A running office learns this by itself. Release 0.1 has no such setting.
    has_lands_on = "lands_on" in weir("settings").stdout
    for number, plant in enumerate(plants, 1):
        name, (hosts, relay_host) = f"s{number:02}", plant.split("@")
        [relay] = with_ports(relay_host)
        # The diodes of one node fall back on different ones (docs/operate/catching-up.md).
        fallback = 1 + (number - 1) // len(office_addresses)
        init(
            *("relay", f"{name}-relay", [relay]),
            relay_deliver=",".join(
                f"https://{office_addresses[(number + i) % len(office_addresses)]}"
                for i in (0, fallback, fallback + 1)
            ),
            relay_deliver_token_file=folder / "office/write.token",
            relay_deliver_authority=folder / "office/authority.crt",
        )
        init(
            *(
                "plant",
                name,
                with_ports(hosts),
                "--source",
                name,
                "--outbox",
                f"https://{relay}/files/",
            ),
            link_outbox_token_file=folder / f"{name}-relay/write.token",
            link_outbox_authority=folder / f"{name}-relay/authority.crt",
        )
        if number <= len(plants) - late:
            sources += ["--source", str(folder / name / f"{name}.pub")]
            if has_lands_on:
                landing = f"office{number % len(office_addresses) + 1}"
                sources += ["--set", f"sources.{name}.lands_on={landing}"]
    init("office", "office", office_addresses, *sources)


def host_of(node: Node) -> str:
    return str(urllib.parse.urlsplit(node.http).hostname)


def nodes_of(site: Path, role: str) -> list[Node]:
    """Each counts as up, wherever it runs."""
    nodes = sorted(site_nodes(site, role), key=lambda node: (len(node.name), node.name))
    for node, address in zip(nodes, (site / "addresses").read_text().split(), strict=True):
        node.http, node.pid = f"https://{address}", 0
    return nodes


def read_fleet(folder: Path) -> Cluster:
    cluster = Cluster(folder)
    cluster.office = nodes_of(folder / "office", "office")
    for relay_site in sorted(folder.glob("*-relay")):
        name = relay_site.name.removesuffix("-relay")
        [relay] = nodes_of(relay_site, "relay")
        cluster.substations.append(Substation(name, nodes_of(folder / name, "plant"), relay))
    return cluster


def add_gateways(fleet: Cluster, data: str, addresses: list[str], suffix: str = "") -> list[Node]:
    """Shares the diodes out among new gateways, before the relays start. Each diode falls back on
    the next gateway. The office must be running. Each further call needs a `suffix` of its own."""
    name = f"gateways{suffix}"
    office, token = fleet.office[0], fleet.folder / f"{name}.token"
    command = ("token", "add", name, "--role", "gateway", "--ca", office.authority, *office.target)
    token.touch(0o600)
    token.write_text(wait_until(lambda: weir(*command).stdout, "a token", 120))
    hosts = (fleet.folder / "office/addresses").read_text().replace(" ", ",")
    site = fleet.folder / name
    weir(
        *("init", "gateway", "--dir", site, "--hosts", ",".join(addresses)),
        *("--data", f"{data}/{name}", "--office", f"main={hosts}"),
        *("--office-token", f"main={token}", "--office-ca", f"main={office.authority}"),
    )
    (site / "addresses").write_text(" ".join(addresses))
    gateways = nodes_of(site, "gateway")
    for number, plant in enumerate(fleet.substations):
        own, other = (gateways[(number + step) % len(gateways)] for step in (0, 1))
        plant.gateway = own
        plant.relay.command += [
            *("--set", f"relay.deliver={own.http},{other.http}"),
            *("--set", f"relay.deliver_token_file={site / 'write.token'}"),
            *("--set", f"relay.deliver_authority={own.authority}"),
        ]
    return gateways
