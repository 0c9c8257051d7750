"""A machine for each node, on this one: an address, a network that can be cut, and a clock."""

import contextlib
import itertools
import os
import random
import shutil
import struct
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

from fleet_site import FIRST_PORT, host_of, nodes_of, read_fleet, write_sites
from harness import Cluster, Node, wait_until, weir
from harness.program import ROOT, preloadable

ISOLATE = "unshare --user --map-root-user --net --pid --fork --kill-child --mount-proc".split()
ISOLATED = "WEIR_CHECKER_ISOLATED"
OFFICE_NODES = 6
SPARES = 4
VOLUME_BYTES = 4 << 30
SWITCH_BUFFER_S = 0.1


def isolate() -> bool:
    """Starts this program over in namespaces of its own. False where the system forbids them."""
    if ISOLATED in os.environ:
        return True
    trial = (
        "ip link add type veth && ip rule add blackhole && echo 1 >/proc/sys/net/ipv4/ip_forward"
    )
    if subprocess.run([*ISOLATE, "sh", "-c", trial], capture_output=True).returncode:
        return False
    os.execvpe(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv], {**os.environ, ISOLATED: "1"})


def _batch(program: list[str], commands: list[str]) -> None:
    subprocess.run([*program, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _ip(commands: list[str], prefix: tuple[str, ...] = ()) -> None:
    _batch([*prefix, "ip"], commands)


class Machines:
    """If `isolated`, each node has a network namespace, and this process's is the router between
    them, which never passes a packet between a plant and the office. If not, each has a loopback
    address, and nothing can be cut."""

    def __init__(
        self, folder: Path, substations: int, late: int, settings: list[str], isolated: bool
    ):
        self.isolated = isolated
        self.spares: list[Node] = []  # switched off, until an operator needs them
        self.volumes: dict[Node, Path] = {}
        self._ports: dict[Node, str] = {}  # the router's, to each
        self._holders: list[subprocess.Popen[bytes]] = []
        network = "10.9" if isolated else f"127.{random.SystemRandom().randint(1, 254)}"
        self._hosts = (f"{network}.{n}.2" for n in itertools.count(1))
        self._office_hosts = list(itertools.islice(self._hosts, OFFICE_NODES))
        self._plant_hosts = [list(itertools.islice(self._hosts, 4)) for _ in range(substations)]
        self._data, self._late, self.settings = folder / "data", late, settings
        self.cluster = self._write_sites(folder)
        sources = [ROOT / "tests/checker/wrong_clock.c", ROOT / "tests/harness/bad_disk.c"]
        self._libraries = " ".join(str(preloadable(source, folder)) for source in sources)

    def _write_sites(self, folder: Path) -> Cluster:
        office = ",".join(self._office_hosts)
        plants = [f"{','.join(hosts[:3])}@{hosts[3]}" for hosts in self._plant_hosts]
        write_sites(folder, str(self._data), office, plants, self.settings, self._late)
        return read_fleet(folder)

    def add_spares(self, to_office: bool, to_plants: bool) -> None:
        """Before the start. Each spare's folder is from one more `weir init --update`, of a copy
        of the sites, since the manual has only the new folder installed."""
        folder = self.cluster.folder
        for turn in range(SPARES if to_office or to_plants else 0):
            earlier, folder = folder, self.cluster.folder / f"spares{turn + 1}"
            for site in earlier.glob("*/addresses"):
                shutil.copytree(site.parent, folder / site.parent.name)
            self._office_hosts.append(next(self._hosts))
            for hosts in self._plant_hosts:
                hosts[turn % 3] = next(self._hosts)
            updated = self._write_sites(folder)
            if to_office:
                self._add_spare(self.cluster.office, updated.office[-1])
            for plant, later in zip(self.cluster.substations, updated.substations):
                if to_plants:
                    self._add_spare(plant.nodes, later.nodes[turn % 3])
        for plant in self.cluster.substations if to_office else []:
            # The three nodes that it knows may all be retired.
            config = tomllib.loads((plant.relay.folder / "weir.toml").read_text())
            urls = [node.http for node in self.cluster.office if node in self.spares]
            urls.insert(0, config["relay"]["deliver"])
            plant.relay.command += ["--set", f"relay.deliver={','.join(urls)}"]

    def _add_spare(self, nodes: list[Node], spare: Node) -> None:
        spare.data = self._data / f"spare{len(self.spares)}"
        spare.command += ["--set", f"node.data={spare.data}"]
        nodes.append(spare)
        self.spares.append(spare)

    def add_site(self, role: str, name: str, count: int, *options: str) -> list[Node]:
        """Before the start, on machines of its own."""
        site = self.cluster.folder / name
        addresses = [f"{host}:{FIRST_PORT}" for host in itertools.islice(self._hosts, count)]
        places = ("--dir", site, "--hosts", ",".join(addresses), "--data", self._data / name)
        weir("init", role, *places, *options)
        (site / "addresses").write_text(" ".join(addresses))
        return nodes_of(site, role)

    def use_folders(self) -> None:
        """Before the start: each plant's nodes share an outbox, and the office's a landing."""
        landing = self._data / "landing"
        landing.mkdir(parents=True)
        for node in self.cluster.office:
            node.command += ["--set", f"office.landing={landing}"]
        for plant in self.cluster.substations:
            outbox = self._data / f"{plant.name}-outbox"
            outbox.mkdir()
            for node in plant.nodes:
                node.command += ["--set", f"link.outbox={outbox}"]
            plant.relay.command += ["--set", f"relay.inbox={outbox}"]
            plant.relay.command += ["--set", f"relay.deliver={landing}"]

    def use_gateways(self) -> None:
        """Before the start: each diode delivers to a gateway of its own. That has the office's
        first token, since no other can be made yet."""
        office = self.cluster.folder / "office"
        addresses = ",".join(node.http.removeprefix("https://") for node in self.cluster.office)
        for plant in self.cluster.substations:
            site = self.cluster.folder / f"{plant.name}-gateway"
            [plant.gateway] = self.add_site(
                *("gateway", site.name, 1, "--office", f"main={addresses}"),
                *("--office-token", f"main={office}/admin.token"),
                *("--office-ca", f"main={office}/authority.crt"),
            )
            plant.link_nodes.append(plant.gateway)
            plant.relay.command += ["--set", f"relay.deliver={plant.gateway.http}"]
            plant.relay.command += ["--set", f"relay.deliver_token_file={site}/write.token"]
            plant.relay.command += ["--set", f"relay.deliver_authority={site}/authority.crt"]

    def use_one_landing_node(self) -> None:
        """Before the start: each diode knows only the first of its office nodes."""
        for plant in self.cluster.substations:
            config = tomllib.loads((plant.relay.folder / "weir.toml").read_text())
            first = config["relay"]["deliver"].split(",")[0]
            plant.relay.command += ["--set", f"relay.deliver={first}"]

    def use_volumes(self) -> None:
        """Before the start: gives each node a disk in memory, which can be filled."""
        for node in self.cluster.nodes():
            volume = self.volumes[node] = node.folder / "volume"
            volume.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", volume], check=True)
            self.leave_free(node, VOLUME_BYTES)
            if node.data.exists():  # with a built history
                shutil.move(node.data, volume / "data")
            node.data = volume / "data"
            node.command += ["--set", f"node.data={node.data}"]

    def leave_free(self, node: Node, free_bytes: int) -> None:
        """Resizes its volume. That fails if the node has just outgrown the new size."""

        def resize() -> bool:
            size_bytes = shutil.disk_usage(self.volumes[node]).used + free_bytes
            command = ["mount", "-o", f"remount,size={size_bytes}", "tmpfs", self.volumes[node]]
            return subprocess.run(command, capture_output=True).returncode == 0

        wait_until(resize, f"resizing of {node}")

    def __enter__(self) -> "Machines":
        if self.isolated:
            self._wire()
        for node in self.cluster.nodes():
            node.pid = None
            (node.folder / "clock").write_bytes(bytes(8))
            if node not in self.spares:
                self.start(node)
        return self

    def __exit__(self, *_: object) -> None:
        self.cluster.stop()
        for holder in self._holders:
            holder.communicate()

    def _wire(self) -> None:
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip(["link set lo up"])
        for index, node in enumerate(self.cluster.nodes()):
            holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
            self._holders.append(holder)
            space = f"/proc/{holder.pid}/ns/net"
            wait_until(lambda: os.readlink(space) != os.readlink("/proc/self/ns/net"))
            enter = (str(shutil.which("nsenter")), f"--net={space}")
            host, router, port = host_of(node), host_of(node)[:-1] + "1", f"port{index}"
            self._ports[node] = port
            _ip([f"link add {port} type veth peer name wire netns {holder.pid}"])
            _ip([f"address add {router}/24 dev {port}", f"link set {port} up"])
            inside = ["link set lo up", f"address add {host}/24 dev wire", "link set wire up"]
            _ip([*inside, f"route add default via {router}"], enter)
            node.command = [*enter, *node.command]
        plant_nodes = [node for plant in self.cluster.substations for node in plant.nodes]
        offices = self.cluster.office + self.cluster.second_office
        self.rules("add", plant_nodes, offices)
        self.rules("add", offices, plant_nodes)

    def rules(self, verb: str, senders: list[Node], receivers: list[Node]) -> None:
        """Adds or deletes the silent loss of every packet in one direction."""
        pairs = [(host_of(a), host_of(b)) for a in senders for b in receivers]
        _ip([f"rule {verb} from {a} to {b} blackhole" for a, b in pairs])

    @contextlib.contextmanager
    def narrowed(self, node: Node, senders: list[Node], mbit: int) -> Iterator[None]:
        """Caps what flows from those senders into that node, all together."""
        port = f"dev {self._ports[node]}"
        commands = [
            f"qdisc add {port} root handle 1: htb",
            f"class add {port} parent 1: classid 1:1 htb rate {mbit}mbit quantum 65536",
            f"qdisc add {port} parent 1:1 bfifo limit {int(mbit * 1e6 / 8 * SWITCH_BUFFER_S)}",
        ]
        commands += [
            f"filter add {port} parent 1: protocol ip u32 match ip src {host_of(sender)} flowid 1:1"
            for sender in senders
        ]
        _batch(["tc"], commands)
        yield
        _batch(["tc"], [f"qdisc delete {port} root"])

    @contextlib.contextmanager
    def losing_large_packets(self, node: Node, peers: list[Node]) -> Iterator[None]:
        """Both ways and without a word, as through a switch with too small an MTU. Needs nft."""
        one, others = host_of(node), "{" + ",".join(map(host_of, peers)) + "}"
        rules = "".join(
            f"ip saddr {sender} ip daddr {receiver} meta length > 1400 drop;"
            for sender, receiver in ((one, others), (others, one))
        )
        chain = f"chain large {{ type filter hook forward priority 0; {rules} }}"
        subprocess.run(["nft", f"table ip narrow {{ {chain}; }}"], check=True)
        yield
        subprocess.run(["nft", "delete table ip narrow"], check=True)

    def start(self, node: Node, *arguments: str) -> None:
        env = {"LD_PRELOAD": self._libraries, "WRONG_CLOCK": str(node.folder / "clock")}
        env["BAD_DISK"] = str(node.folder)
        node.start(*arguments, wait=False, env=env)

    @contextlib.contextmanager
    def bad_disk(self, node: Node, fault: str) -> Iterator[None]:
        """`fault` is one that bad_disk.c knows."""
        (node.folder / fault).touch()
        yield
        (node.folder / fault).unlink()

    def set_clock(self, node: Node, offset_s: int) -> None:
        """Steps its wall clock, for good."""
        with (node.folder / "clock").open("r+b") as clock:
            clock.write(struct.pack("q", offset_s))
