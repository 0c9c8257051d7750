#!/usr/bin/python3
"""Times each kind of query over HTTP and PostgreSQL, on the generator's uneven data.

Three substations each get some minutes of history, and a live load meanwhile. Each round asks for
another bay or device, and both ways must give as many rows. WEIR_BINARY chooses the program.
"""

import argparse
import datetime
import json
import random
import re
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import psycopg  # noqa: E402

from harness import BINARY, Cluster  # noqa: E402
from harness.program import weir  # noqa: E402

ONE = "tags['device'] = '{device}' AND field = 'value'"
BAY = "source = 's01' AND tags['bay'] = '{bay}'"
ALL = "source = 's01'"
# Each is asked for one series in all sources, for a bay of some 1,700, and for all 40,000.
KINDS = {
    "series": "SELECT key, field FROM series WHERE {where}",
    "rows": "SELECT key, time, value FROM samples WHERE {where} AND {minute}",
    "all columns": "SELECT * FROM samples WHERE {where} AND {minute}",
    "last ten": "SELECT time, value FROM samples WHERE {where} ORDER BY time DESC LIMIT 10",
    "any ten": "SELECT * FROM samples WHERE {where} LIMIT 10",
    "count": "SELECT count(*) FROM samples WHERE {where}",
    "means": "SELECT time_bucket('1 minute', time), avg(value) FROM samples WHERE {where}"
    " AND {past} GROUP BY 1",
    "deviation": "SELECT key, field, stddev(value) FROM samples WHERE {where} GROUP BY ALL",
    "above": "SELECT count(*) FROM samples WHERE {where} AND value > 1e11",
    "latest": "SELECT key, field, time, value FROM latest WHERE {where}",
    "values_at": "SELECT key, field, value FROM values_at('{middle}') WHERE {where}",
    "trend": "SELECT key, time, mean FROM trend('{start}', '{stop}', '1 minute') WHERE {where}",
    "corrections": "SELECT count(*) FROM corrections WHERE {where}",
    "join": "SELECT count(*) FROM samples JOIN (SELECT source, key, field FROM latest"
    " WHERE {where}) USING (source, key, field)",
}


def fill(cluster: Cluster, minutes: int) -> dict[str, str]:
    """The times that the statements name."""
    now = datetime.datetime.now(datetime.UTC).replace(second=0, microsecond=0)
    start, middle, after, stop = (
        f"{now - datetime.timedelta(minutes=ago):%FT%TZ}"
        for ago in (minutes + 1, minutes // 2 + 1, minutes // 2, 1)
    )
    history = f"--start {start} --duration {minutes}m --rate 20000 --series 40000".split()
    for plant in cluster.substations:
        weir("generate", *plant.leader().target, *history, timeout=600)
        cluster.wait_current(plant, timeout=600)
    minute, past = f"time >= '{middle}' AND time < '{after}'", f"time < '{stop}'"
    return {"start": start, "middle": middle, "stop": stop, "minute": minute, "past": past}


def run(cluster: Cluster, times: dict[str, str], options: argparse.Namespace) -> None:
    node, rng = cluster.office[0], random.Random(1)
    http = node.connect(600)
    postgresql = psycopg.connect(str(node.pg), autocommit=True).pgconn
    sensors = cluster.rows(
        f"SELECT tags['bay'], tags['device'] FROM series WHERE {ALL} AND measurement = 'analog'"
    )
    for kind, pattern in KINDS.items():
        for size, where, rounds in (("one", ONE, 41), ("bay", BAY, 9), ("all", ALL, 3)):
            if not re.search(options.only, f"{kind} {size}"):
                continue
            ms: tuple[list[float], list[float]] = ([], [])
            for bay, device in rng.sample(sensors, rounds):
                statement = pattern.format(where=where.format(bay=bay, device=device), **times)
                began = time.perf_counter()
                body = http.request("POST", "/sql", statement).ok().body
                between = time.perf_counter()
                count = postgresql.exec_(statement.encode()).ntuples
                ms[0].append((between - began) * 1e3)
                ms[1].append((time.perf_counter() - between) * 1e3)
                assert count == len(json.loads(body)["rows"]), statement
            print(
                f"{kind:12} {size} {count:8} rows: HTTP {statistics.median(ms[0]):7.1f} ms, "
                f"PostgreSQL {statistics.median(ms[1]):7.1f} ms",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="a pattern for the kind and size")
    parser.add_argument("--minutes", type=int, default=15, help="of history")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), 3, rate=2000, settings={"sql.threads": 4}, binary=BINARY) as cluster,
    ):
        run(cluster, fill(cluster, options.minutes), options)


if __name__ == "__main__":
    main()
