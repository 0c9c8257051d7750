#!/usr/bin/python3
"""A crowd that never pauses: short queries over all substations, and writes of one line.

The clients (Debian's wrk) and all nodes share --cores, unless --alone is given. A few series are
asked for far more often than the rest. Each answer must be the right one to one of the queries, and
the office must end with each write that was acknowledged. WEIR_BINARY chooses the program.
"""

import argparse
import bisect
import contextlib
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Node  # noqa: E402
from racing import CORES, send  # noqa: E402
from trial import Meter  # noqa: E402

SERIES, SECONDS = 2000, 20
START_S = int(time.time()) - 3600
Request = tuple[str, str, str]  # as users.lua reads it


def value_of(plant: int, device: int, second: int) -> int:
    return (plant * SERIES + device) * 1000 + second * second


def fill(cluster: Cluster) -> None:
    for number, plant in enumerate(cluster.substations):
        lines = (
            f"volts,device=d{d},site=p{number} v={value_of(number, d, s)}i {START_S + s}000000000\n"
            for d in range(SERIES)
            for s in range(SECONDS)
        )
        send(["".join(lines).encode()], [(plant.leader().http, cluster.token)])
    for plant in cluster.substations:
        cluster.wait_current(plant)


def query(rng: random.Random, plants: int) -> Request:
    plant, device = rng.randrange(plants), int(SERIES * rng.random() ** 4)
    where = f"key = 'volts,device=d{device},site=p{plant}' AND time >= to_timestamp({START_S})"
    rows = [[value_of(plant, device, second)] for second in range(SECONDS)]
    statement = f"SELECT int_value FROM samples WHERE {where} ORDER BY time"
    return "/sql", statement, json.dumps(rows, separators=(",", ":"))


def percentile_us(figures: list[list[float]], percent: int) -> float:
    """Of all clients together. Each wait is rounded up to a percentile of its own client."""
    waits = sorted((wait_us, count) for count, _, _, *waits_us in figures for wait_us in waits_us)
    ranks = list(itertools.accumulate(count for _, count in waits))
    return waits[bisect.bisect_left(ranks, ranks[-1] * percent / 100)][0]


def crowd(
    token: str,
    nodes: list[Node],
    targets: list[Node],
    users: int,
    requests: list[Request],
    seconds: int,
    pause_ms: int = 0,
) -> tuple[int, int]:
    """Prints how it went, and counts the answers, and those that failed. None may be wrong."""
    with tempfile.NamedTemporaryFile("w") as listed:
        listed.writelines("\t".join(request) + "\n" for request in requests)
        listed.flush()
        script = Path(__file__).with_suffix(".lua")
        each = -(-users // len(targets))
        threads = -(-each // 1000)  # one makes no more than about 40,000 requests a second
        wrk = ["wrk", f"-t{threads}", f"-c{each}", f"-d{seconds}", "--timeout=20"]
        arguments = [token, listed.name, *([str(pause_ms)] if pause_ms else [])]
        meter = Meter(nodes)
        runs = [
            subprocess.Popen([*wrk, f"-s{script}", node.http, *arguments], stdout=subprocess.PIPE)
            for node in targets
        ]
        figures = [[*map(float, run.communicate()[0].splitlines()[-1].split())] for run in runs]
    meter.look()
    counts, failures, wrong, *_ = zip(*figures)
    assert sum(wrong) == 0, f"{sum(wrong):.0f} answers were wrong"
    count = int(sum(counts))
    p50, p99, worst = (percentile_us(figures, percent) / 1e3 for percent in (50, 99, 100))
    cost_us = sum(map(meter.used_s, nodes)) / max(count, 1) * 1e6
    print(
        f"{users} users: {count / seconds:.0f} a second, p50 {p50:.0f} ms, p99 {p99:.0f} ms, worst "
        f"{worst:.0f} ms"
        + (
            f"; {cost_us:.0f} CPU-us each; {threads_of(targets[0])} threads on a node"
            if nodes
            else ""
        ),
        flush=True,
    )
    return count, int(sum(failures))


def sound_crowd(
    cluster: Cluster, targets: list[Node], users: int, requests: list[Request], seconds: int
) -> int:
    count, failures = crowd(cluster.token, cluster.nodes(), targets, users, requests, seconds)
    assert failures == 0, f"{failures} failed"
    return count


def leave_cores_to(measured: list[Node], cluster: Cluster, cores: int) -> None:
    """Moves the other nodes, and this program with its clients, to the remaining cores."""
    os.sched_setaffinity(0, CORES[:-cores])
    for node in set(cluster.nodes()) - set(measured):
        for thread in Path(f"/proc/{node.pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), CORES[:-cores])


def threads_of(node: Node) -> int:
    return len(list(Path(f"/proc/{node.pid}/task").iterdir()))


def run_queries(cluster: Cluster, options: argparse.Namespace) -> None:
    fill(cluster)
    if options.alone:
        leave_cores_to(cluster.office, cluster, options.cores)
    print("asking", flush=True)
    rng = random.Random(1)
    queries = [query(rng, options.substations) for _ in range(5000)]
    # The first starts the workers.
    for users, seconds in ((192, 6), (48, options.seconds), (504, options.seconds)):
        sound_crowd(cluster, cluster.office, users, queries, seconds)


def run_writes(cluster: Cluster, options: argparse.Namespace) -> None:
    plant = cluster.substations[0]
    writes = [("/write", f"volts,device=d{device} v=1.5 #", "") for device in range(SERIES)]
    if options.alone:
        leave_cores_to(plant.nodes, cluster, options.cores)
    print("writing", flush=True)
    acknowledged = sound_crowd(cluster, [plant.leader()], 2000, writes, options.seconds)
    cluster.wait_current(plant)
    [[count]] = cluster.rows("SELECT count(*) FROM samples WHERE db <> 'harness'")
    assert acknowledged <= count <= acknowledged + 2000, (acknowledged, count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=("queries", "writes"))
    parser.add_argument("--substations", type=int, default=14, help="for queries")
    parser.add_argument("--cores", type=int, default=5)
    parser.add_argument("--alone", action="store_true", help="only the site asked uses --cores")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    options = parser.parse_args()
    os.sched_setaffinity(0, CORES[-options.cores :])
    run, plants = (
        (run_writes, 1) if options.kind == "writes" else (run_queries, options.substations)
    )
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        with Cluster(Path(folder), plants, settings={"node.connections_max": 4096}) as cluster:
            run(cluster, options)


if __name__ == "__main__":
    main()
