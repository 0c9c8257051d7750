"""Blind outages of all links at once, and slow ports, so that the storms meet an office that is
catching up and whose queues are deep."""

import concurrent.futures
import contextlib
import random
import shutil
import time
from threading import Event as Flag

from checker.faults import Fault, LinkStorm, Storm
from checker.history import Recorder
from checker.machines import Machines
from checker.operators import Desk
from harness import Cluster, Node, Substation, weir

CATCH_UP_MAX_S = 30  # after which the next outage begins anyway
SLOW_MAX_S = 30
PEERS_MBIT = (8, 30, 100)
WHOLE_PORT_MBIT = (100, 200, 300)


def build_histories(cluster: Cluster, length: str, rate: int, incompressible: bool) -> None:
    """Before the start: each plant has already sent that much in vain."""

    def build(seed: int, plant: Substation) -> None:
        nodes = plant.nodes[:3]
        weir(
            *("history", *(node.data for node in nodes), "--source", plant.name),
            *("--length", length, "--rate", rate, "--seed", seed, "--threads", 2),
            *["--incompressible"] * incompressible,
            *("--config", nodes[0].folder / "weir.toml"),
            timeout=3600,
        )
        for node in nodes[1:]:  # they share files by hard links, so one bad bit would hit all
            linked = node.data.rename(node.data.with_suffix(".linked"))
            shutil.copytree(linked, node.data)
            shutil.rmtree(linked)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(build, range(1, len(cluster.substations) + 1), cluster.substations))


def blind_all_links(
    links: list[LinkStorm],
    office: Desk,
    longest_s: float,
    chance: random.Random,
    record: Recorder,
    stop: Flag,
) -> None:
    """Again and again. The first is short, since the office may lack a built history anyway."""

    def is_behind() -> bool:
        return any(chain["gaps"] for status in office.statuses() for chain in status["chains"])

    length_s = longest_s / 5
    while not stop.is_set():
        with contextlib.ExitStack() as healing:
            whats = [healing.enter_context(link.own_turn(record)) for link in links]
            for link, what in zip(links, whats):
                healing.enter_context(link.spoil({"mode": "blackhole"}))
                what.append("blind")
            stop.wait(length_s)
        length_s = chance.uniform(longest_s / 2, longest_s)
        deadline = time.monotonic() + CATCH_UP_MAX_S
        while not stop.wait(2) and is_behind() and time.monotonic() < deadline:
            pass


class PortStorm(Storm):
    """Slows the way into two to four office nodes, beside whatever else strikes the office."""

    def __init__(self, machines: Machines, chance: random.Random):
        super().__init__("office", chance, SLOW_MAX_S)
        self._machines = machines

    def run(self, record: Recorder, stop: Flag) -> None:
        """With no rest between, in which the queues would drain."""
        while not stop.is_set():
            self.strike(record, stop)

    def draw(self) -> list[contextlib.AbstractContextManager[str]]:
        nodes = [node for node in self._machines.cluster.office if node.up]
        victims = self.chance.sample(nodes, min(self.chance.randint(2, 4), len(nodes)))
        kinds = [self.slow_peers, self.slow_peers, self.slow_port]
        return [self.chance.choice(kinds)(node) for node in victims]

    @contextlib.contextmanager
    def slow_peers(self, node: Node) -> Fault:
        """Its replicas fall behind, while its diodes deliver as fast as ever."""
        mbit = self.chance.choice(PEERS_MBIT)
        with self._machines.narrowed(node, self._machines.cluster.office, mbit):
            yield f"slow_peers {node} {mbit} Mbit/s"

    @contextlib.contextmanager
    def slow_port(self, node: Node) -> Fault:
        """Its diodes and its peers compete."""
        cluster, mbit = self._machines.cluster, self.chance.choice(WHOLE_PORT_MBIT)
        senders = cluster.office + [plant.relay for plant in cluster.substations]
        with self._machines.narrowed(node, senders, mbit):
            yield f"slow_port {node} {mbit} Mbit/s"
