"""For the benchmarks that run a whole cluster: starting it, and measuring what it uses."""

import argparse
import concurrent.futures
import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import Cluster, Node, Substation
from harness.probe import ProbeResult
from harness.process import ProcessStat, process_stat

# Every row that `weir history` made, in a form that the order of reading does not change.
HISTORY_DIGEST = """SELECT count(*), bit_xor(hash(time_ns, value, int_value))
    FROM samples WHERE source = '{}' AND db = ''"""
# Names and texts cost more to hash, so those are of one series in 500.
NAMED_DIGEST = """SELECT count(*), sum(hash(key, field, time_ns, value, text_value))
    FROM samples WHERE source = '{}' AND db = '' AND hash(key, field) % 500 = 0"""


def add_cluster_arguments(parser: argparse.ArgumentParser, substations: int) -> None:
    parser.add_argument("--substations", type=int, default=substations)
    parser.add_argument("--rate", type=int, default=150_000, help="samples a second at each")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--incompressible", action="store_true")
    parser.add_argument("--drop", type=float, default=0.002, help="the share of files lost")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")


def run_on_cluster(
    options: argparse.Namespace,
    run: Callable[[argparse.Namespace, Cluster, contextlib.ExitStack], None],
) -> None:
    """What `run` enters on the stack ends before the cluster does."""
    settings = dict(assignment.split("=", 1) for assignment in options.set)
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))
        cluster = Cluster(
            Path(folder),
            options.substations,
            settings=settings,
            options=["--gateways"] * getattr(options, "gateways", False),
        )
        run(options, stack.enter_context(cluster), stack)


class Meter:
    """What the kernel has counted for each node, with the processes that it started."""

    def __init__(self, nodes: list[Node]):
        self.nodes = nodes
        self.peak_bytes = dict.fromkeys(nodes, 0)
        self.own_peak_bytes = dict.fromkeys(nodes, 0)
        self._cpu_s: dict[tuple[Node, int | None], float] = {}  # a restart begins a new count
        self.look()
        self._cpu_before_s = dict(self._cpu_s)

    @staticmethod
    def _processes() -> Iterator[tuple[int, ProcessStat]]:
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                yield int(folder.name), process_stat(int(folder.name))

    def look(self) -> None:
        by_pid = {node.pid: node for node in self.nodes}
        resident = dict.fromkeys(self.nodes, 0)
        self._cpu_s |= {(node, node.pid): 0.0 for node in self.nodes}
        for pid, stat in self._processes():
            if node := by_pid.get(pid) or by_pid.get(stat.parent):
                self._cpu_s[node, node.pid] += stat.user_s + stat.system_s + stat.ended_children_s
                size = stat.resident_bytes
                resident[node] += size
                if pid == node.pid:
                    self.own_peak_bytes[node] = max(self.own_peak_bytes[node], size)
        for node, size in resident.items():
            self.peak_bytes[node] = max(self.peak_bytes[node], size)

    def used_s(self, node: Node) -> float:
        lives = [life for life in self._cpu_s if life[0] is node]
        return sum(self._cpu_s[life] - self._cpu_before_s.get(life, 0) for life in lives)

    def describe(self, nodes: list[Node], samples: int, seconds: float) -> str:
        used_s = [self.used_s(node) for node in nodes]
        peak_mb = max(self.peak_bytes[node] for node in nodes) / 1e6
        own_mb = max(self.own_peak_bytes[node] for node in nodes) / 1e6
        workers = f" ({peak_mb:.0f} MB with its workers)" if peak_mb > own_mb else ""
        return (
            f"{sum(used_s) / samples * 1e9:.0f} CPU ns a sample; "
            f"busiest node {max(used_s) / seconds:.2f} cores, largest {own_mb:.0f} MB{workers}"
        )


def check_history(cluster: Cluster, plant: Substation, timeout: float) -> int:
    """No client acknowledged a built history, so the plant is asked. Returns the count of rows."""

    def digests(node: Node) -> list[list[int]]:
        queries = (HISTORY_DIGEST, NAMED_DIGEST)
        return [node.sql(query.format(plant.name), timeout)["rows"][0] for query in queries]

    with concurrent.futures.ThreadPoolExecutor() as pool:
        written, arrived = pool.map(digests, (plant.nodes[0], cluster.replicas(plant.name)[0]))
    assert written == arrived, f"{plant.name}: the plant has {written}, the office {arrived}"
    return written[0][0]


def link_total(cluster: Cluster, key: str) -> int:
    return sum(plant.stats()[key] for plant in cluster.substations)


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
