"""Further links and offices. Each is added before the start, and after any gateways."""

from pathlib import Path

from checker.machines import Machines
from fleet_site import host_of
from harness import Node, Substation

STANDBY_NODES = 3
UDP_LISTENERS = 2


def assign(nodes: list[Node], *assignments: str) -> None:
    for node in nodes:
        node.command += [part for assignment in assignments for part in ("--set", assignment)]


def address_of(node: Node) -> str:
    return node.http.removeprefix("https://")


def site_of(node: Node) -> Path:
    return node.folder.parent


def receivers(machines: Machines, plant: Substation, relay: Node) -> list[Node]:
    """In that diode's order of preference. Twins prefer different nodes."""
    if plant.gateway:
        return [plant.gateway]
    office = [node for node in machines.cluster.office if node not in machines.spares]
    first = (int(plant.name[1:]) + 3 * plant.relays.index(relay)) % len(office)
    return office[first:] + office[:first]


def add_second_diodes(machines: Machines) -> None:
    for plant in machines.cluster.substations:
        [relay] = machines.add_site("relay", f"{plant.name}-twin", 1)
        plant.relays.append(relay)
        plant.link_nodes.append(relay)
        nodes = receivers(machines, plant, relay)
        assign(
            [relay],
            f"relay.deliver={','.join(node.http for node in nodes)}",
            f"relay.deliver_token_file={site_of(nodes[0])}/write.token",
            f"relay.deliver_authority={nodes[0].authority}",
        )
        assign(
            plant.nodes,
            f"link.outbox={plant.relay.http}/files/,{relay.http}/files/",
            f"diode.2.outbox_token_file={site_of(relay)}/write.token",
            f"diode.2.outbox_authority={relay.authority}",
        )


def use_udp(machines: Machines) -> None:
    """For each plant's first diode."""
    for plant in machines.cluster.substations:
        listeners = receivers(machines, plant, plant.relay)[:UDP_LISTENERS]
        for node in listeners:
            assign([node], f"{'gateway' if plant.gateway else 'office'}.udp={address_of(node)}")
        urls = ",".join(f"udp://{address_of(node)}" for node in listeners)
        assign([plant.relay], f"relay.udp={host_of(plant.relay)}:7070", f"relay.deliver={urls}")
        outboxes = [f"udp://{host_of(plant.relay)}:7070"]
        outboxes += [f"{twin.http}/files/" for twin in plant.relays[1:]]
        assign(plant.nodes, f"link.outbox={','.join(outboxes)}")


def add_second_office(machines: Machines) -> None:
    cluster = machines.cluster
    keys = [site_of(plant.nodes[0]) / f"{plant.name}.pub" for plant in cluster.substations]
    options = [f"--source={key}" for key in keys] + [f"--set={one}" for one in machines.settings]
    cluster.second_office = machines.add_site("office", "standby", STANDBY_NODES, *options)
    site = site_of(cluster.second_office[0])
    assign(
        [plant.gateway for plant in cluster.substations],
        f"offices.standby.urls={','.join(node.http for node in cluster.second_office)}",
        f"offices.standby.token_file={site}/admin.token",
        f"offices.standby.authority={site}/authority.crt",
    )
