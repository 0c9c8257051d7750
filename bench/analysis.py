#!/usr/bin/python3
"""Long scans of a few series: percentiles, a pivot, aggregates and an export.

The series are three phasors' magnitudes at 50 Hz. Each statement runs four times, and the last
three are printed, with its answer. WEIR_BINARY chooses the program.
"""

import argparse
import contextlib
import random
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Substation, wait_until  # noqa: E402
from trial import add_cluster_arguments, run_on_cluster  # noqa: E402

START_NS = 1_767_225_600 * 10**9
ALL = "FROM samples WHERE key = 'pmu'"
ONE = f"{ALL} AND field = 'a'"
PIVOT = ", ".join(f"max(value) FILTER (field = '{name}') AS {name}" for name in "abc")
STATEMENTS = {
    "percentile": f"SELECT quantile_cont(value, 0.99) {ONE}",
    "median": f"SELECT median(value) {ONE}",
    "p95 by hour": f"SELECT max(p) FROM (SELECT quantile_cont(value, 0.95) AS p {ONE} "
    "GROUP BY time_ns // 3600000000000)",
    "pivot": f"SELECT count(*), max(a + b + c) FROM (SELECT time, {PIVOT} {ALL} GROUP BY time)",
    "deviation": f"SELECT round(stddev(value), 6) {ALL}",
    "export as JSON": f"SELECT time, value {ONE}",
}


def write_series(plant: Substation, rows: int) -> None:
    dice = random.Random(1)
    fields = [
        ",".join(f"{name}={dice.gauss(230, 2):.3f}" for name in "abc") for _ in range(100_000)
    ]
    for first in range(0, rows, 100_000):
        times = range(START_NS + first * 20_000_000, 2**63, 20_000_000)
        some = dice.choices(fields, k=min(100_000, rows - first))
        plant.write("\n".join(f"pmu {values} {time}" for values, time in zip(some, times)))


def run(options: argparse.Namespace, cluster: Cluster, _: contextlib.ExitStack) -> None:
    plant, node = cluster.substations[0], cluster.office[0]
    write_series(plant, options.rows)
    cluster.wait_current(plant)
    written = plant.leader().status()["applied"]
    wait_until(lambda: bool(plant.leader().status()["sealed"] >= written), "a seal", 120)
    cluster.wait_current(plant)
    answer = cluster.folder / "answer"
    for name, statement in STATEMENTS.items():
        answer.write_text("")
        curl = ["curl", "-s", "-w%{time_total}", "-H", f"Authorization: Token {node.token}"]
        curl += ["-o", "/dev/null" if name.startswith("export") else str(answer)]
        command = [*curl, "-d", statement, f"{node.http}/sql"]
        runs = [f"{float(subprocess.check_output(command)) * 1000:.0f}" for _ in range(4)]
        rows = answer.read_text().split('"rows":')[-1].split(',"sources"')[0]
        print(f"{name}: {' '.join(runs[1:])} ms {rows[:40]}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, substations=1)
    parser.add_argument("--rows", type=int, default=13_000_000, help="of each series")
    run_on_cluster(parser.parse_args(), run)
