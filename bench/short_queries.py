#!/usr/bin/python3
"""What a short query costs the office in a crowd, for each kind, without and with its source.

The six nodes have --cores to themselves. A few series are asked for far more often than the rest,
unless --evenly is given. Each answer must be the right one to one of the queries. WEIR_BINARY
chooses the program.
"""

import argparse
import itertools
import json
import os
import random
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Substation  # noqa: E402
from racing import CORES, send  # noqa: E402
from users import Request, crowd, leave_cores_to  # noqa: E402

SECONDS = 120
START_S = (int(time.time()) - 3600) // 10 * 10
KINDS = ("latest", "rows", "means", "trend")


def value_of(plant: int, device: int, second: int) -> int:
    return plant * 10**6 + device * 100 + second * second % 97


def fill(cluster: Cluster, series: int) -> None:
    """A second's samples for each diode file, so that they lie in many spans, as recent ones do."""

    def bodies(plant: int) -> Iterator[bytes]:
        for second in range(SECONDS):
            time.sleep(0.08)
            time_ns = (START_S + second) * 10**9
            yield "".join(
                f"volts,device=d{d},site=p{plant} v={value_of(plant, d, second)}i {time_ns}\n"
                for d in range(series)
            ).encode()

    def fill_one(number: int, plant: Substation) -> None:
        send(bodies(number), [(plant.leader().http, cluster.token)])
        cluster.wait_current(plant)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(fill_one, itertools.count(), cluster.substations))


def query(kind: str, plant: int, device: int, names_source: bool) -> Request:
    where = f"key = 'volts,device=d{device},site=p{plant}'"
    where += f" AND source = 's{plant + 1:02}'" * names_source
    first_s, stop_s = START_S + SECONDS - 60, START_S + SECONDS
    values = [value_of(plant, device, second) for second in range(SECONDS - 60, SECONDS)]
    tens = [values[start : start + 10] for start in range(0, 60, 10)]
    minute = f"FROM samples WHERE {where} AND time >= to_timestamp({first_s})"
    period = f"to_timestamp({first_s}), to_timestamp({stop_s - 10}), '10 seconds'"
    answers: dict[str, tuple[str, object]] = {
        "latest": (f"SELECT int_value FROM latest WHERE {where}", [values[-1:]]),
        "rows": (f"SELECT int_value {minute} ORDER BY time", [[value] for value in values]),
        "means": (
            f"SELECT time_ns // 10000000000, avg(value) {minute} GROUP BY 1 ORDER BY 1",
            [[first_s // 10 + n, sum(ten) / 10] for n, ten in enumerate(tens)],
        ),
        "trend": (
            f"SELECT samples, mean FROM trend({period}) WHERE {where} ORDER BY time",
            [[10, sum(ten) / 10] for ten in tens[:-1]],
        ),
    }
    statement, rows = answers[kind]
    return "/sql", statement, json.dumps(rows, separators=(",", ":"))


def measure(cluster: Cluster, kind: str, options: argparse.Namespace) -> None:
    rng = random.Random(1)
    skew = 1 if options.evenly else 4
    picks = [
        (rng.randrange(options.substations), int(options.series * rng.random() ** skew))
        for _ in range(20_000)
    ]
    for names_source in (False, True):
        queries = [query(kind, plant, device, names_source) for plant, device in picks]
        for users in options.users:
            print(f"{kind}, {'with' if names_source else 'no'} source:", end=" ", flush=True)
            _, failed = crowd(
                cluster.token, cluster.office, cluster.office, users, queries, options.seconds
            )
            assert failed == 0, f"{failed} failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=KINDS, help=", ".join(KINDS))
    parser.add_argument("--substations", type=int, default=14)
    parser.add_argument("--series", type=int, default=2000, help="of each substation")
    parser.add_argument("--users", type=int, nargs="+", default=[48, 504])
    parser.add_argument("--evenly", action="store_true")
    parser.add_argument("--cores", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    options = parser.parse_args()
    os.sched_setaffinity(0, CORES[-options.cores :])
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        settings = {"node.connections_max": 4096}
        with Cluster(Path(folder), options.substations, settings=settings) as cluster:
            leave_cores_to(cluster.office, cluster, options.cores)
            fill(cluster, options.series)
            print("warming up:", end=" ", flush=True)
            warming = [query(kind, 0, 0, False) for kind in options.kinds]
            crowd(cluster.token, [], cluster.office, 96, warming, options.seconds)
            for kind in options.kinds:
                measure(cluster, kind, options)


if __name__ == "__main__":
    main()
