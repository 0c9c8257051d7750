#!/usr/bin/python3
"""Each shape of outage in virtual time, with the real planner, sender, solver and stores.

Chains are independent, so the fleet's p95 is read from many runs of one chain: the slowest of 14
is within a time as often as one chain is, to the 14th power. A run takes up to 8 GB of memory.
"""

import argparse
import concurrent.futures
import json
import math
import statistics
import subprocess
from pathlib import Path
from typing import Any

PROGRAM = Path(__file__).resolve().parents[1] / "build/release/link_catch_up"
CHAINS = 14
HARD_SHAPES = "7m 60m 180m 240m blackhole failover loss5 loss30 flapping relapse resend".split()
FASTEST = ["budget.catch_up=fastest", "link.share=0.98"]
# A file's head is not scaled down with the bytes. Where it would weigh, there are fewer files.
SLOW = ["link.share=auto", "link.mbit=100", "link.files_per_hour=5000"]
SMALLEST = ["link.mbit=7.05", "link.files_per_hour=1560"]  # 2.5 times the live data

# The shape, bytes a sample, the divisor of bytes and link rate, and settings.
CASES: dict[str, tuple[str, float, int, list[str]]] = {
    **{f"{length}m": (f"{length}m", 2.35, 64, []) for length in (2, 7, 15, 25, 60, 100, 180)},
    "vanish": ("blackhole", 2.35, 64, []),
    "vanish-independent-loss": ("blackhole", 2.35, 64, ["budget.burst=1"]),
    "vanish-failover": ("failover", 2.35, 64, []),
    "vanish-9.3B": ("blackhole", 9.3, 32, []),
    "stall": ("stall", 2.5, 32, []),
    "stall-9.3B": ("stall", 9.3, 64, []),
    "queue-40GB": ("queue", 2.5, 64, []),
    "steady": ("steady", 2.5, 16, []),
    "100Mbit": ("slow", 2.5, 32, []),
    **{f"fastest-{shape}": (shape, 2.35, 16, FASTEST) for shape in HARD_SHAPES},
    **{f"100Mbit-{shape}": (shape, 2.35, 16, [*FASTEST, *SLOW]) for shape in HARD_SHAPES},
    "smallest": ("blackhole", 2.35, 32, SMALLEST),
    "smallest-resend": ("resend", 2.35, 32, SMALLEST),
}
LAG_CASES = {"steady", "100Mbit"}  # which go on for 20 minutes after they are current


def run(program: Path, case: str, seed: int) -> Any:
    shape, size, scale, settings = CASES[case]
    command = [str(program), shape, str(size), str(scale), str(seed), "1", *settings]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def describe(case: str, runs: list[Any]) -> str:
    times = sorted(result["catch_up_s"] for result in runs)
    text = f"{case:24} {len(runs):3} runs: median {statistics.median(times):.1f} s"
    rank = math.ceil(0.95 ** (1 / CHAINS) * len(times))
    if rank < len(times):
        text += f", p95 of the slowest of {CHAINS} {times[rank - 1]:.0f} s"
    text += f", worst {times[-1]:.1f} s"
    if all(result["bound_s"] > 0 for result in runs):
        over = max(result["catch_up_s"] / result["bound_s"] for result in runs)
        text += f", {over:.2f} times its bound"
    lags = ["lag_p99_s", "lag_p999_s"] * (case in LAG_CASES)
    for key in ("bound_s", "backlog_s", "link_share", "promised_s", *lags):
        text += f"; {key} {max(result[key] for result in runs):.3f}"
    # Until half and four fifths are solved, and until a port of so many times the link has all.
    for key in ("half_s", "most_s", "port_1.2_s", "port_1.7_s"):
        values = [result[key] for result in runs]
        text += f"; {key} {statistics.mean(values):.1f}, worst {max(values):.1f}"
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases", nargs="*", default=list(CASES), help=", ".join(CASES).replace("%", "%%")
    )
    parser.add_argument("--runs", type=int, default=14, help="of each case; 280 give the p95")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        for case in options.cases:
            seeds = range(1, options.runs + 1)
            runs = [pool.submit(run, options.program, case, seed) for seed in seeds]
            print(describe(case, [started.result() for started in runs]), flush=True)


if __name__ == "__main__":
    main()
