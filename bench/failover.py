#!/usr/bin/python3
"""What losing a node costs at full load.

Targets: writes resume within 1 s of losing the plant leader, lag stays under 3 s through it, and
losing an office node fails no query on the others. Fails if the office ends with anything other
than what was acknowledged.
"""

import argparse
import contextlib
import itertools
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Load, Node, Probe, Substation, wait_until  # noqa: E402

BEFORE_S, DOWN_S = 2, 5
QUERY = """SELECT count(*), avg(value) FROM samples
    WHERE db = 'load' AND measurement = 'vibration' AND time > now() - INTERVAL 5 SECOND"""
Action = Callable[[Node], None]
FAULTS: dict[str, tuple[Action, Action]] = {
    "killed": (Node.kill, Node.start),
    "paused": (Node.pause, Node.resume),
}


@dataclass
class Try:
    start: float
    end: float
    ok: bool


@contextlib.contextmanager
def asking(nodes: list[Node], path: str, body: str) -> Iterator[list[Try]]:
    """A client on each node sends one request after another, and repeats none."""
    tries, stop = [], threading.Event()

    def ask(node: Node) -> None:
        connection = node.connect()
        while not stop.wait(0.01):
            start, ok = time.monotonic(), False
            with contextlib.suppress(OSError):
                ok = connection.request("POST", path, body).status < 300
            tries.append(Try(start, time.monotonic(), ok))

    with ThreadPoolExecutor(len(nodes)) as pool:
        futures = [pool.submit(ask, node) for node in nodes]
        try:
            yield tries
        finally:
            stop.set()
    for future in futures:
        future.result()


def lose(
    cluster: Cluster, victim: Node, fault: str, others: list[Node], path: str, body: str
) -> tuple[list[Try], float]:
    """Every try on the others, through the victim's loss and return, and the worst lag."""
    # The probe's clients stay off the victim, or their own timeouts would count as lag.
    view, plant = Cluster(cluster.folder), cluster.substations[0]
    view.office = [node for node in cluster.office if node is not victim]
    writers = Substation(plant.name, [n for n in plant.nodes if n is not victim], plant.relay)
    begin, end = FAULTS[fault]
    with Probe(view, writers, marks_per_s=20) as probe, asking(others, path, body) as tries:
        time.sleep(BEFORE_S)
        begin(victim)
        time.sleep(DOWN_S)
        end(victim)
        wait_until(lambda: victim.post("/sql", QUERY).ok(), f"return of {victim}")
        time.sleep(BEFORE_S)
        return tries, max(probe.finish().lags_s)


def spread(values: list[float]) -> str:
    return f"median {statistics.median(values):.2f} s, worst {max(values):.2f} s"


def lose_leaders(cluster: Cluster, fault: str, rounds: int) -> None:
    plant, pauses_s, lags_s, failed = cluster.substations[0], [], [], 0
    for _ in range(rounds):
        tries, lag_s = lose(cluster, plant.leader(), fault, plant.followers(), "/write", "t v=1")
        saved_at = sorted(one.end for one in tries if one.ok)
        pauses_s.append(max(b - a for a, b in itertools.pairwise(saved_at)))
        lags_s.append(lag_s)
        failed += sum(not one.ok for one in tries)
    print(
        f"Plant leader {fault}: no write saved for {spread(pauses_s)}; {failed} writes failed; "
        f"highest lag {spread(lags_s)}"
    )


def lose_replicas(cluster: Cluster, fault: str, rounds: int) -> None:
    tries, lags_s = [], []
    for victim in itertools.islice(itertools.cycle(cluster.replicas()), rounds):
        others = [node for node in cluster.office if node is not victim]
        more, lag_s = lose(cluster, victim, fault, others, "/sql", QUERY)
        tries += more
        lags_s.append(lag_s)
    print(
        f"Office replica {fault}: {sum(not one.ok for one in tries)} of {len(tries)} queries "
        f"failed, {spread([one.end - one.start for one in tries])}; highest lag {spread(lags_s)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=150_000)
    parser.add_argument("--rounds", type=int, default=6, help="of each of the four faults")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as folder, Cluster(Path(folder)) as cluster:
        cluster.substations[0].faults(drop=0.002)
        with Load(cluster.substations[0], rate=options.rate) as load:
            for scenario, fault in itertools.product((lose_leaders, lose_replicas), FAULTS):
                scenario(cluster, fault, options.rounds)
            print(f"{load.stop()['samples']} samples acknowledged")
            load.check(cluster)


if __name__ == "__main__":
    main()
