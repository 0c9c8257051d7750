#!/usr/bin/python3
"""How fast POST /sql delivers rows to curl, in each format. Prints three runs of each."""

import argparse
import contextlib
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Load  # noqa: E402
from trial import add_cluster_arguments, run_on_cluster  # noqa: E402


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    plant, node = cluster.substations[0], cluster.office[0]
    load = stack.enter_context(Load(plant, rate=options.rate, duration=f"{options.seconds}s"))
    rows = load.wait(600)["samples"]
    cluster.wait_current(plant)
    curl = ["curl", "-sf", "-o/dev/null", "-w%{time_total} %{size_download}"]
    curl += ["-H", f"Authorization: Token {node.token}"]
    for columns in ("time, value", "key, field, time, value", "*"):
        for name in ("json", "csv", "arrow", "parquet"):
            statement = f"SELECT {columns} FROM samples WHERE db = 'load'"
            command = [*curl, "-d", statement, f"{node.http}/sql?format={name}"]
            runs = [subprocess.check_output(command).split() for _ in range(3)]
            rates = " ".join(f"{rows / float(seconds) / 1e6:.1f}" for seconds, _ in runs)
            print(f"{columns}: {name} {rates} M rows/s, {int(runs[0][1]) / rows:.1f} B a row")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, substations=1)
    parser.add_argument("--seconds", type=int, default=40, help="of load, before the queries")
    run_on_cluster(parser.parse_args(), run)
