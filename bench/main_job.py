#!/usr/bin/python3
"""The main job on one machine: substations under load, bad links, and clients at the office.

Prints lag, CPU per sample, memory, link use and bytes per sample. Fails unless the office ends
with exactly what was acknowledged. The full size needs about 8 cores and 25 GB of disk.
"""

import argparse
import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Load, Node, Probe  # noqa: E402
from trial import Meter, add_cluster_arguments, link_total, print_lag, run_on_cluster  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, substations=14)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--collectors", type=int, default=1, help="writers at each substation")
    parser.add_argument("--marks", type=float, default=5, help="lag readings a second, each chain")
    parser.add_argument("--burst", type=float, default=1, help="the mean run of lost files")
    parser.add_argument(
        "--damage",
        type=float,
        default=0.001,
        help="the share truncated, and again corrupted, duplicated and reordered",
    )
    return parser.parse_args()


def stored_bytes(nodes: list[Node]) -> int:
    total = 0
    for path in (path for node in nodes for path in node.data.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size if path.is_file() else 0
    return total


def watch(loads: list[Load], meter: Meter, cluster: Cluster, seconds: int) -> float:
    """Waits for the loads to end, and returns a link's mean Mbit/s over the last tenth."""
    began = time.monotonic()
    readings = []
    while any(load.process.poll() is None for load in loads):
        meter.look()
        readings.append((time.monotonic(), link_total(cluster, "bytes_in")))
        assert not cluster.crashed(), [node.log_tail() for node in cluster.crashed()]
        assert time.monotonic() < began + 2 * seconds + 60, "the plants do not keep up"
        time.sleep(1)
    meter.look()
    (from_s, from_bytes), (to_s, to_bytes) = readings[-2 - len(readings) // 10], readings[-1]
    return (to_bytes - from_bytes) * 8e-6 / (to_s - from_s) / len(loads)


def print_writes(loads: list[Load], samples: int, seconds: float) -> None:
    reports = [load.wait() for load in loads]
    ack = {key: max(r["ack_ms"][key] for r in reports) for key in ("p50", "p99", "max")}
    print(f"acknowledged: {samples:,} samples, {samples / seconds:,.0f} a second")
    print(
        f"acknowledgement, worst plant: p50 {ack['p50']} ms, p99 {ack['p99']} ms, "
        f"max {ack['max']} ms, {sum(r['retries'] for r in reports)} retries"
    )


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    plants = cluster.substations
    damage = dict.fromkeys(("truncate", "corrupt", "duplicate", "reorder"), options.damage)
    shape = {"rate": options.rate, "duration": f"{options.seconds}s"}
    shape |= {"collectors": options.collectors}
    shape |= {"incompressible": True} if options.incompressible else {}
    probes = [stack.enter_context(Probe(cluster, plant, options.marks)) for plant in plants]
    meter = Meter(cluster.nodes())
    loads = []
    for seed, plant in enumerate(plants, options.seed * 1000):
        plant.faults(drop=options.drop, burst=options.burst, seed=seed, **damage)
        loads.append(stack.enter_context(Load(plant, seed=seed, **shape)))

    final_mbit = watch(loads, meter, cluster, options.seconds)
    for probe in probes:
        probe.request_stop()
    samples = sum(load.wait()["samples"] for load in loads)
    seconds = max(load.wait()["seconds"] for load in loads)
    print_writes(loads, samples, seconds)
    print_lag([probe.finish() for probe in probes])
    plant_nodes = [node for plant in plants for node in plant.nodes]
    print("plant:", meter.describe(plant_nodes, samples, seconds))
    print("relay:", meter.describe([plant.relay for plant in plants], samples, seconds))
    print("office, with the queries:", meter.describe(cluster.office, samples, seconds))
    files, lost, damaged, sent = (
        link_total(cluster, key) for key in ("files_in", "files_lost", "files_damaged", "bytes_in")
    )
    print(
        f"link: {final_mbit:.1f} Mbit/s each at the end, {sent / samples:.1f} B a sample; "
        f"{files:,} files, {lost} lost, {damaged} damaged"
    )
    print(
        f"on disk, one copy with its log: plant {stored_bytes(plant_nodes) / 3 / samples:.2f}, "
        f"office {stored_bytes(cluster.office) / 3 / samples:.2f} B a sample",
        flush=True,
    )
    began = time.monotonic()
    for load in loads:
        load.check(cluster, timeout=600)
    series = sum(len(load.wait()["series"]) for load in loads)
    print(f"checked: {series:,} series equal bit for bit, in {time.monotonic() - began:.0f} s")


if __name__ == "__main__":
    run_on_cluster(parse_arguments(), run)
