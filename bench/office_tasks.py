"""What an office does with a month of data: billing, a trend and an export."""

import argparse
import concurrent.futures
import json
import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import Cluster, Connection, Node, weir
from racing import asking, cluster_on_four_cores, race, send, settle, without_replica

SECOND = 10**9


class Month:
    """1,000 meters read every five minutes, and one sensor every second, through January 2024."""

    START_S, HOURS = 1704067200, 31 * 24
    PERIOD = "'2024-01-01', '2024-02-01'"

    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)
        self.first = [self.rng.randrange(2**40) for _ in range(1000)]
        self.last = list(self.first)
        self.sensor: list[float] = []

    def readings(self, time_s: int) -> str:
        time_ns, jitter = time_s * SECOND, self.rng.getrandbits
        return "".join(
            f"meter,id={i} wh={wh}i {time_ns + jitter(30)}\n" for i, wh in enumerate(self.last)
        )

    def bodies(self) -> Iterator[bytes]:
        yield self.readings(self.START_S).encode()
        for hour_s in range(self.START_S, self.START_S + self.HOURS * 3600, 3600):
            parts = []
            for time_s in range(hour_s, hour_s + 3600):
                self.sensor.append(round(50 + math.sin(time_s / 9000) + self.rng.random() / 9, 3))
                parts.append(f"grid hz={self.sensor[-1]} {time_s * SECOND}\n")
            for time_s in range(hour_s + 300, hour_s + 3601, 300):
                self.last = [wh + self.rng.getrandbits(9) for wh in self.last]
                parts.append(self.readings(time_s))
            yield "".join(parts).encode()


def tasks(folder: Path, options: argparse.Namespace) -> None:
    month = Month(options.seed)
    with cluster_on_four_cores(folder, options.binary) as cluster:
        send(month.bodies(), [(cluster.substations[0].leader().http, cluster.token)])
        settle(cluster, options.settle)
        http = without_replica(cluster).connect(600)

        def rows(title: str, sql: str, repeats: int = options.repeats) -> Any:
            return json.loads(race(title, {"JSON": asking(http, "/sql", sql)}, repeats)["JSON"])[
                "rows"
            ]

        assert rows("SELECT 1", "SELECT 1", 500) == [[1]]
        one = f"SELECT value FROM samples WHERE key = 'grid' AND time_ns = {month.START_S * SECOND}"
        assert rows("one sample", one, 500) == [month.sensor[:1]]

        used = {f"meter,id={i}": b - a for i, (a, b) in enumerate(zip(month.first, month.last))}
        meters = f"FROM energy({month.PERIOD}) WHERE field = 'wh'"
        assert (
            dict(rows("a month's invoices", f"SELECT key, sum(energy) {meters} GROUP BY key"))
            == used
        )
        quarters = rows("a month's quarter hours", f"SELECT key, time, energy, flags {meters}", 3)
        assert (len(quarters), sum(q[2] for q in quarters)) == (2_976_000, sum(used.values()))

        trend = f"SELECT mean, min, max FROM trend({month.PERIOD}, '1 hour') WHERE key = 'grid'"
        for hour, (mean, low, high) in enumerate(rows("a month's trend at 1 Hz", trend)):
            values = month.sensor[hour * 3600 : hour * 3600 + 3600]
            assert (low, high) == (min(values), max(values)) and math.isclose(
                mean, sum(values) / 3600
            )
        disturb(cluster)
        export(cluster, http, folder, len(month.sensor) + 1000 * (month.HOURS * 12 + 1))
        time.sleep(options.linger)


def disturb(cluster: Cluster) -> None:
    """From a write to seeing it at the office, alone and while heavy queries fill the cores."""
    leader, reader = cluster.substations[0].leader(), cluster.office[0]

    def replicate() -> None:
        now = time.time_ns()
        leader.post("/write?db=probe", f"probe n=1i {now}").ok()
        while not reader.sql(f"FROM samples WHERE key = 'probe' AND time_ns = {now}")["rows"]:
            time.sleep(0.005)

    race("write, until seen", {"no queries": replicate}, 50)
    done = threading.Event()

    def hog(node: Node) -> None:
        while not done.is_set():
            node.sql("SELECT approx_quantile(sin(value), 0.5) FROM samples", timeout=600)

    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        hogs = [pool.submit(hog, node) for node in cluster.office * 2]
        race("write, until seen", {"12 heavy queries": replicate}, 50)
        done.set()
        for finished in hogs:
            finished.result()


def export(cluster: Cluster, http: Connection, folder: Path, count: int) -> None:
    sql = "SELECT key, time_ns, value FROM samples WHERE db = 'load'"
    target = cluster.office[0].target

    def to_file(name: str) -> Callable[[], Any]:
        return lambda: weir("query", sql, *target, "--output", folder / name)

    contestants = {"JSON": asking(http, "/sql", sql), "CSV file": to_file("a.csv")}
    answers = race(
        f"export of {count} rows", {**contestants, "Parquet file": to_file("a.parquet")}, 3
    )
    assert (
        answers["JSON"].count(b'["') - 1
        == (folder / "a.csv").read_bytes().count(b"\n") - 1
        == count
    )
