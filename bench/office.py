#!/usr/bin/python3
"""What the office costs while every carousel window is full, and how fast it works off a pile.

Takes the options of outage.py, and starts as that does. Once all chains are current it measures the
office for a minute, with a query each second. Then it switches the office off, lets the diodes fill
its landing folders, and prints the time until every chain is current again.
"""

import argparse
import contextlib
import functools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import outage  # noqa: E402
from harness import Cluster, Load, wait_until  # noqa: E402
from trial import Meter, link_total, run_on_cluster  # noqa: E402

STEADY_S = 60
PILE_BYTES = 2e9


def measure_steady(cluster: Cluster, rate: int) -> None:
    meter, sent, began = Meter(cluster.office), link_total(cluster, "bytes_out"), time.monotonic()
    while (seconds := time.monotonic() - began) < STEADY_S:
        cluster.sql("SELECT source, position FROM chains")
        meter.look()
        time.sleep(1)
    gbit = (link_total(cluster, "bytes_out") - sent) * 8e-9 / seconds
    samples = int(rate * seconds * len(cluster.substations))
    print(f"steady, taking {gbit:.2f} Gbit/s:", meter.describe(cluster.office, samples, seconds))


def measure_pile(cluster: Cluster) -> None:
    landings = [node.folder / "landing" for node in cluster.office]
    for node, landing in zip(cluster.office, landings):
        node.kill()
        landing.mkdir()
    for index, plant in enumerate(cluster.substations):
        plant.relay.restart("--set", f"relay.deliver={landings[index % len(landings)]}")
    wait_until(lambda: link_total(cluster, "bytes_out") >= PILE_BYTES, "a pile", 3600)

    mark = time.time_ns()
    for plant in cluster.substations:
        plant.write(f"mark value=1 {mark}", db="outage")
    files, began = link_total(cluster, "files_out"), time.monotonic()
    for node, landing in zip(cluster.office, landings):
        node.start("--set", f"office.landing={landing}", wait=False)

    def is_current(source: str) -> bool:
        return outage.is_current(cluster, cluster.chain(source), mark)

    for plant in cluster.substations:
        wait_until(functools.partial(is_current, plant.name), plant.name, 600)
    current_s = time.monotonic() - began
    wait_until(lambda: sum(len(list(landing.iterdir())) for landing in landings) < 50, "room", 600)
    print(
        f"{files} files, {PILE_BYTES / 1e9:.0f} GB piled up: current {current_s:.1f} s after the "
        f"start, folders empty after {time.monotonic() - began:.1f} s"
    )


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    outage.prepare(options, cluster)
    loads = [
        stack.enter_context(Load(plant, seed=options.seed, rate=options.rate, duration="24h"))
        for plant in cluster.substations
    ]
    time.sleep(options.running)
    outage.catch_up(options, cluster, Meter(cluster.office))
    measure_steady(cluster, options.rate)
    measure_pile(cluster)
    for load in loads:
        load.stop()
    for load in loads:
        load.check(cluster, timeout=600)
    print("checked: the office has all that was acknowledged")


if __name__ == "__main__":
    run_on_cluster(outage.parse_arguments(), run)
