#!/usr/bin/python3
"""What one small query costs the office: CPU and context switches, over all nodes and SQL workers.

One client asks the six nodes in turn, at a steady pace, each time for another series and another
range, and checks every answer. What the idle office uses meanwhile is subtracted. WEIR_BINARY
chooses the program.
"""

import argparse
import contextlib
import itertools
import json
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import psycopg  # noqa: E402

from harness import BINARY, Cluster, Node  # noqa: E402
from harness.process import children_of  # noqa: E402
from racing import cluster_on_four_cores, send, settle  # noqa: E402

SERIES, SECONDS = 40_000, 100
START_S = int(time.time()) - 3600
PICKS = {
    "key": "key = 'volts,bay={bay},device=d{device}'",
    "tag": "measurement = 'volts' AND tags['device'] = 'd{device}'",
}


def value_of(device: int, second: int) -> float:
    return (device * 31 + second * second) % 1009 / 4


def fill(cluster: Cluster) -> None:
    def body(second: int) -> bytes:
        return "".join(
            f"volts,bay={d % 40},device=d{d} v={value_of(d, second)} {START_S + second}000000000\n"
            for d in range(SERIES)
        ).encode()

    send(map(body, range(SECONDS)), [(cluster.substations[0].leader().http, cluster.token)])


def statement_and_rows(kind: str, rng: random.Random) -> tuple[str, list[list[float]]]:
    device, first = rng.randrange(SERIES), rng.randrange(SECONDS // 2)
    table, _, pick = kind.partition("-by-")
    where = "source = 's01' AND " + PICKS[pick].format(bay=device % 40, device=device)
    if table == "latest":
        return f"SELECT value FROM latest WHERE {where}", [[value_of(device, SECONDS - 1)]]
    where += f" AND time >= to_timestamp({START_S + first})"
    rows = [[(START_S + s) * 10**9, value_of(device, s)] for s in range(first, SECONDS)]
    if table == "max":
        return f"SELECT max(value) FROM samples WHERE {where}", [[max(v for _, v in rows)]]
    if table == "means":
        buckets = itertools.groupby(rows, lambda row: row[0] // 10**10)
        return (
            f"SELECT time_ns // 10000000000, avg(value) FROM samples WHERE {where}"
            " GROUP BY 1 ORDER BY 1",
            [[bucket, statistics.fmean(v for _, v in group)] for bucket, group in buckets],
        )
    return f"SELECT time_ns, value FROM samples WHERE {where} ORDER BY time_ns", rows


def usage(cluster: Cluster) -> tuple[float, int]:
    """CPU seconds and context switches so far."""
    seconds, switches = 0.0, 0
    for node in cluster.office:
        assert node.pid
        for pid in (node.pid, *children_of(node.pid)):
            seconds += time.clock_gettime(~pid << 3 | 2)  # what clock_getcpuclockid gives
            for status in Path(f"/proc/{pid}/task").glob("*/status"):
                with contextlib.suppress(OSError):
                    lines = status.read_text().splitlines()
                    switches += sum(int(line.split()[1]) for line in lines if "ctxt_sw" in line)
    return seconds, switches


Client = Callable[[str], object]  # gives the rows


def http_client(node: Node) -> Client:
    http = node.connect()
    return lambda statement: json.loads(http.request("POST", "/sql", statement).ok().body)["rows"]


def postgresql_client(node: Node) -> Client:
    connection = psycopg.connect(str(node.pg), autocommit=True)
    return lambda statement: list(map(list, connection.execute(statement.encode())))


class Trial:
    """One program's office, and what it has cost."""

    def __init__(self, cluster: Cluster, kind: str, rate: int, connect: Callable[[Node], Client]):
        self.cluster, self.kind, self.rate = cluster, kind, rate
        self.rng = random.Random(1)
        self.clients = [connect(node) for node in cluster.office]
        self.waits_s: list[float] = []
        self.costs: list[tuple[float, float]] = []

    def ask(self, turn: int) -> None:
        statement, rows = statement_and_rows(self.kind, self.rng)
        began = time.monotonic()
        answer = self.clients[turn % len(self.clients)](statement)
        self.waits_s.append(time.monotonic() - began)
        assert answer == rows, statement

    def spend(self, seconds: float, act: Callable[[int], None]) -> tuple[float, float]:
        """CPU milliseconds and context switches for each turn."""
        turns, before, began = int(seconds * self.rate), usage(self.cluster), time.monotonic()
        for turn in range(turns):
            time.sleep(max(0, began + turn / self.rate - time.monotonic()))
            act(turn)
        after = usage(self.cluster)
        return (after[0] - before[0]) / turns * 1e3, (after[1] - before[1]) / turns

    def run_round(self) -> None:
        idle, busy = self.spend(0.5, lambda _: None), self.spend(1, self.ask)
        self.costs.append((busy[0] - idle[0], busy[1] - idle[1]))

    def __str__(self) -> str:
        cpu_ms, switches = map(statistics.median, zip(*self.costs[1:]))  # the first warms up
        return (
            f"{self.kind}: median {statistics.median(self.waits_s) * 1e3:.2f} ms, "
            f"{switches:.1f} context switches, {cpu_ms:.3f} CPU ms a query"
        )


def main() -> None:
    kinds = [
        f"{table}-by-{pick}" for table in ("samples", "max", "means", "latest") for pick in PICKS
    ]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=kinds[:1], help=", ".join(kinds))
    parser.add_argument("--rate", type=int, default=200, help="queries a second")
    parser.add_argument("--rounds", type=int, default=11, help="of 1.5 seconds each")
    parser.add_argument(
        "--against", action="append", type=Path, default=[], help="a program to take turns with"
    )
    parser.add_argument("--postgresql", action="store_true", help="instead of HTTP")
    options = parser.parse_args()
    connect = postgresql_client if options.postgresql else http_client
    binaries = [*options.against, BINARY]
    with contextlib.ExitStack() as stack:
        clusters = []
        for binary in binaries:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            clusters.append(stack.enter_context(cluster_on_four_cores(folder, binary.resolve())))
            fill(clusters[-1])
        settle(clusters[-1], 5)
        for kind in options.kinds:
            trials = [Trial(cluster, kind, options.rate, connect) for cluster in clusters]
            for trial in trials * (options.rounds + 1):
                trial.run_round()
            for binary, trial in zip(binaries, trials):
                print(f"{binary} {trial}", flush=True)


if __name__ == "__main__":
    main()
