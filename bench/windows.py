#!/usr/bin/python3
"""Times window functions over each series, in few long series and in many short ones.

Each answer must equal that of the same statement with a window that has to sort.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Substation  # noqa: E402
from harness.process import children_of, process_stat  # noqa: E402

# The measurement, the call, and what follows the window's partitions.
CASES = {
    "lag": ("pmu", "value - lag(value)", "ORDER BY time_ns"),
    "lead": ("pmu", "value - lead(value)", "ORDER BY time_ns"),
    "running sum": ("pmu", "sum(value)", "ORDER BY time"),
    "mean of 50 rows": ("pmu", "avg(value)", "ORDER BY time ROWS 49 PRECEDING"),
    "stddev of 1,000 rows": ("pmu", "stddev(value)", "ORDER BY time ROWS 999 PRECEDING"),
    "lag in 10,000 series": ("point", "value - lag(value)", "ORDER BY time_ns"),
}


def write(plant: Substation, measurement: str, series: int, rows: int) -> None:
    step = 200_000 // series
    for first in range(0, rows, step):
        plant.write(
            "".join(
                f"{measurement},bay=B7,device=FD{one:05},site=s01 "
                f"value={50 + (row + one) * 7919 % 1009 / 1e4} {10**18 + row * 20_000_000}\n"
                for row in range(first, min(first + step, rows))
                for one in range(series)
            )
        )


def office_cpu_s(cluster: Cluster) -> float:
    pids = [pid for node in cluster.office for pid in (node.pid, *children_of(node.pid))]
    return sum(stat.user_s + stat.system_s for stat in map(process_stat, pids))


def measure(cluster: Cluster, name: str, repeats: int) -> None:
    measurement, call, order = CASES[name]

    def answer(partitions: str) -> tuple[int, float]:
        [[count, total]] = cluster.rows(
            f"SELECT count(*), sum(abs(x)) FROM (SELECT {call} OVER (PARTITION BY {partitions} "
            f"{order}) AS x FROM samples WHERE measurement = '{measurement}') WHERE x <> 0"
        )
        return count, total

    expected = answer("key, time_ns < 0")
    waits_ms, cpu_before_s = [], office_cpu_s(cluster)
    for _ in range(repeats):
        began = time.monotonic()
        count, total = answer("key")
        waits_ms.append((time.monotonic() - began) * 1e3)
        assert count == expected[0] and abs(total / expected[1] - 1) < 1e-9, name
    cpu_ms = (office_cpu_s(cluster) - cpu_before_s) / repeats * 1e3
    print(f"{name:22} {min(waits_ms):6.0f} to {max(waits_ms):6.0f} ms, {cpu_ms:6.0f} CPU-ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=8_600_000, help="of the eight long series")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:
        plant = cluster.substations[0]
        write(plant, "pmu", 8, arguments.rows // 8)
        write(plant, "point", 10_000, 200)
        cluster.wait_current(plant)
        for name in CASES:
            measure(cluster, name, arguments.repeats)


if __name__ == "__main__":
    main()
