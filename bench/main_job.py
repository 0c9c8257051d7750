#!/usr/bin/python3
"""The main job on one machine: substations under load, bad links, and clients at the office.

Prints lag, CPU per sample, memory, link use and bytes per sample. Fails unless the office ends
with exactly what was acknowledged. The full size needs about 8 cores and 25 GB of disk.
"""

import argparse
import contextlib
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Load, Node, Probe  # noqa: E402
from harness.probe import ProbeResult  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--substations", type=int, default=14)
    parser.add_argument("--rate", type=int, default=150_000, help="samples a second at each")
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--incompressible", action="store_true")
    parser.add_argument("--drop", type=float, default=0.002, help="the share of files lost")
    parser.add_argument("--burst", type=float, default=1, help="the mean run of lost files")
    parser.add_argument(
        "--damage",
        type=float,
        default=0.001,
        help="the share truncated, and again corrupted, duplicated and reordered",
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    return parser.parse_args()


class Meter:
    """What the kernel has counted for each node, with the processes that it started."""

    def __init__(self, nodes: list[Node]):
        self.nodes = nodes
        self.peak_bytes = dict.fromkeys(nodes, 0)
        self.own_peak_bytes = dict.fromkeys(nodes, 0)
        self.cpu_s = dict.fromkeys(nodes, 0.0)
        self.look()
        self._cpu_before_s = dict(self.cpu_s)

    @staticmethod
    def _processes() -> Iterator[tuple[int, list[str]]]:
        """Each process's id, and the fields of its stat file from the third on."""
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                yield int(path.parent.name), path.read_text().rpartition(")")[2].split()

    def look(self) -> None:
        by_pid = {node.pid: node for node in self.nodes}
        resident = dict.fromkeys(self.nodes, 0)
        self.cpu_s = dict.fromkeys(self.nodes, 0.0)
        for pid, stat in self._processes():
            if node := by_pid.get(pid) or by_pid.get(int(stat[1])):
                self.cpu_s[node] += sum(map(int, stat[11:15])) / os.sysconf("SC_CLK_TCK")
                size = int(stat[21]) * os.sysconf("SC_PAGE_SIZE")
                resident[node] += size
                if pid == node.pid:
                    self.own_peak_bytes[node] = max(self.own_peak_bytes[node], size)
        for node, size in resident.items():
            self.peak_bytes[node] = max(self.peak_bytes[node], size)

    def describe(self, nodes: list[Node], samples: int, seconds: float) -> str:
        used_s = [self.cpu_s[node] - self._cpu_before_s[node] for node in nodes]
        peak_mb = max(self.peak_bytes[node] for node in nodes) / 1e6
        own_mb = max(self.own_peak_bytes[node] for node in nodes) / 1e6
        workers = f" ({peak_mb:.0f} MB with its workers)" if peak_mb > own_mb else ""
        return (
            f"{sum(used_s) / samples * 1e9:.0f} CPU ns a sample; "
            f"busiest node {max(used_s) / seconds:.2f} cores, largest {own_mb:.0f} MB{workers}"
        )


def stored_bytes(nodes: list[Node]) -> int:
    total = 0
    for path in (path for node in nodes for path in node.data.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size if path.is_file() else 0
    return total


def link_total(cluster: Cluster, key: str) -> int:
    return sum(plant.stats()[key] for plant in cluster.substations)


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


def print_lag(results: list[ProbeResult]) -> None:
    p50, p99, p999, most = (max(r.quantile_s(q) for r in results) for q in (0.5, 0.99, 0.999, 1))
    print(
        f"lag, worst chain: p50 {p50 * 1e3:.0f} ms, p99 {p99 * 1e3:.0f} ms, "
        f"p99.9 {p999 * 1e3:.0f} ms, max {most * 1e3:.0f} ms "
        f"({sum(len(r.lags_s) for r in results)} marks, {sum(r.reads for r in results)} queries, "
        f"{sum(r.failed_reads for r in results)} failed)"
    )
    began = min(result.acknowledged_at[0] for result in results)
    slowest = (max(zip(r.lags_s, r.acknowledged_at)) for r in results)
    print("each chain's slowest:", ", ".join(f"{s:.2f} s at {t - began:.0f}" for s, t in slowest))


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
    shape |= {"incompressible": True} if options.incompressible else {}
    probes = [stack.enter_context(Probe(cluster, plant)) for plant in plants]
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


def main() -> None:
    options = parse_arguments()
    settings = dict(assignment.split("=", 1) for assignment in options.set)
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))
        cluster = Cluster(Path(folder), options.substations, settings=settings)
        run(options, stack.enter_context(cluster), stack)


if __name__ == "__main__":
    main()
