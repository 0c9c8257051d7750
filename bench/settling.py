#!/usr/bin/python3
"""What follows a catch-up: three replicas compact the backlog and sum it up, under TLS.

Prints the office's CPU-s for each GB of backlog, from "current" until each replica has compacted
the first 64 seals and has their rollup. Then it times some queries, empties one node, and times how
long after its files that node has its rollup. Fails unless the office has exactly the plant's rows.
WEIR_BINARY names another build. Takes about two minutes and 7 GB of disk.
"""

import argparse
import contextlib
import json
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import read_fleet, write_sites  # noqa: E402
from harness import Cluster, Node, wait_until, weir  # noqa: E402
from trial import Meter, check_history  # noqa: E402

MINUTES = 74  # a rollup is due 8 seals after its 64, and one more run of 8 is compacted by then
FILES_MAX = 12
SETTINGS = ["budget.catch_up=fastest", "link.share=0.98"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=150_000, help="samples a second")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    return parser.parse_args()


def start(nodes: list[Node], stack: contextlib.ExitStack) -> None:
    for node in nodes:
        node.pid = None
        node.start(wait=False)
        stack.callback(node.kill)
    wait_until(lambda: all(node.get("/status") for node in nodes), "the start", 60)


def figure(node: Node, name: str) -> float:
    return node.metrics().get(f'weir_store_{name}{{source="s01"}}', 0)


def has_settled(node: Node) -> bool:
    return figure(node, "rolled_up_files") > 0 and figure(node, "files") < FILES_MAX


def time_queries(cluster: Cluster, start_ns: int) -> None:
    first = (start_ns // 900_000_000_000 + 1) * 900
    period = f"to_timestamp({first}), to_timestamp({first + 2700})"
    inside = f"source = 's01' AND time_ns BETWEEN {first * 10**9} AND {(first + 2700) * 10**9 - 1}"
    queries = {
        "trend": f"SELECT count(mean) FROM trend({period}, '15 minutes') WHERE source = 's01'",
        "max": f"SELECT max(value) FROM samples WHERE {inside}",
        "decode": f"SELECT count(*) FROM samples WHERE {inside} AND value * value > 7",
    }
    for name, query in queries.items():
        meter = Meter(cluster.office)
        for _ in range(3):
            cluster.rows(query, 300)
        meter.look()
        print(f"{name} of all series: {sum(map(meter.used_s, cluster.office)) / 3:.2f} CPU-s")


def time_rebuild(node: Node) -> None:
    size = figure(node, "file_bytes")
    node.kill()
    shutil.rmtree(node.data / "chains")
    node.start()
    wait_until(lambda: figure(node, "file_bytes") >= size, "the copy", 300)
    copied = time.monotonic()
    wait_until(lambda: has_settled(node), "the rollup", 300)
    print(f"an emptied node had its rollup {time.monotonic() - copied:.1f} s after its files")


def run(options: argparse.Namespace, folder: Path, stack: contextlib.ExitStack) -> None:
    host = "127.{}.{}.1".format(*random.SystemRandom().sample(range(1, 250), 2))
    write_sites(folder, str(folder / "data"), ",".join([host] * 3), [f"{host}@{host}"], SETTINGS)
    cluster = read_fleet(folder)
    plant = cluster.substations[0]
    history = weir(
        *("history", plant.nodes[0].data, "--source=s01", f"--length={MINUTES}m"),
        *(f"--rate={options.rate}", *(f"--set={assignment}" for assignment in SETTINGS)),
        timeout=900,
    )
    built = json.loads(history.stdout)
    start(cluster.office, stack)
    start([plant.relay, *plant.nodes], stack)
    cluster.wait_current(plant, timeout=300)
    plant.faults(mode="blackhole")  # its repeats are no part of settling
    began, meter = time.monotonic(), Meter(cluster.office)
    wait_until(lambda: all(map(has_settled, cluster.office)), "settling", 900)
    meter.look()
    seconds, used_s = time.monotonic() - began, sorted(map(meter.used_s, cluster.office))
    stored = figure(cluster.office[0], "file_bytes") / built["bytes"]
    time_queries(cluster, built["start_ns"])
    time_rebuild(cluster.office[0])
    plant.faults(mode="pass")
    rows = check_history(cluster, plant, 600)
    print(f"{rows:,} rows, all checked, are stored in {stored:.1%} of the backlog's bytes")
    each = ", ".join(f"{used:.1f}" for used in used_s)
    print(f"settled in {seconds:.0f} s; CPU-s by node {each}")
    print(f"{sum(used_s) / built['bytes'] * 1e9:.1f} CPU-s a GB")


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        run(options, Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))), stack)


if __name__ == "__main__":
    main()
