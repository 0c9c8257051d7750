"""For the benchmarks of queries: filling an office, and timing contestants in turn."""

import collections
import concurrent.futures
import contextlib
import os
import statistics
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from harness import Cluster, Connection, Node

CORES = sorted(os.sched_getaffinity(0))


@contextlib.contextmanager
def cluster_on_four_cores(folder: Path, binary: Path) -> Iterator[Cluster]:
    os.sched_setaffinity(0, CORES[-4:])
    with Cluster(folder / "demo", settings={"sql.threads": 4}, binary=binary) as cluster:
        os.sched_setaffinity(0, CORES[:-4] or CORES)
        yield cluster


def send(bodies: Iterable[bytes], targets: list[tuple[str, str | None]]) -> None:
    """Each target gets every body, in order."""
    connections = [Connection(url, token, timeout=600) for url, token in targets]
    with concurrent.futures.ThreadPoolExecutor(len(targets)) as pool:
        for body in bodies:
            for sent in [
                pool.submit(c.request, "POST", "/write?db=load", body) for c in connections
            ]:
                sent.result().ok()


def settle(cluster: Cluster, seconds: float) -> None:
    """Gives merges time to finish."""
    cluster.wait_current(cluster.substations[0], timeout=600)
    time.sleep(seconds)


def without_replica(cluster: Cluster) -> Node:
    cluster.wait_current(cluster.substations[0], timeout=600)
    return next(node for node in cluster.office if node not in cluster.replicas())


Contestants = dict[str, Callable[[], Any]]


def race_rounds(title: str, rounds: Iterable[Contestants]) -> Iterator[dict[str, Any]]:
    """Runs each round's contestants in turn, and gives their answers. The first counts apart."""
    times_ms: dict[str, list[float]] = {}
    for contestants in rounds:
        answers = {}
        for name, run in contestants.items():
            began = time.perf_counter()
            answers[name] = run()
            times_ms.setdefault(name, []).append((time.perf_counter() - began) * 1000)
        yield answers
    for name, (first, *rest) in times_ms.items():
        spread = f"({min(rest):.2f} to {max(rest):.2f}; first {first:.1f})"
        print(f"{title:34}{name:17}{statistics.median(rest):9.2f} ms {spread}", flush=True)


def race(title: str, contestants: Contestants, repeats: int) -> dict[str, Any]:
    """The last answers."""
    return collections.deque(race_rounds(title, [contestants] * (repeats + 1)), maxlen=1)[0]


def asking(http: Connection, path: str, body: str | None = None) -> Callable[[], bytes]:
    return lambda: http.request("GET" if body is None else "POST", path, body).ok().body
