#!/usr/bin/python3
"""An outage behind a gigabit diode that takes fewer files than `link.files_per_hour` says.

Runs a demo under load, loses every file for a while, and prints the rate that the plant then
believes in, the time until the office is current, and the lag afterwards. WEIR_BINARY names the
program.
"""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Load  # noqa: E402

SETTINGS = {"budget.outage": "120s", "budget.catch_up": "10s"}


def seconds_to_current(cluster: Cluster, limit_s: float) -> float:
    began = time.monotonic()
    cluster.wait_current(cluster.substations[0], limit_s)
    return time.monotonic() - began


def measure(files_per_s: float, options: argparse.Namespace) -> str:
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(Path(folder) / "demo", settings=SETTINGS) as cluster:
            plant = cluster.substations[0]
            cluster.wait_current(plant)
            with Load(plant, rate=options.rate) as load:
                plant.faults(mbit=1000, files_per_s=files_per_s, mode="blackhole")
                time.sleep(options.outage)
                believed = plant.leader().metrics()["weir_sender_link_bytes_per_second"] * 8e-6
                line = f"{files_per_s:g} files/s: the plant believes in {believed:.0f} Mbit/s"
                plant.faults(mode="pass")
                try:
                    healed_s = seconds_to_current(cluster, options.limit)
                except AssertionError:
                    return f"{line}, and the office is not current after {options.limit} s"
                lag_s = statistics.median(seconds_to_current(cluster, 60) for _ in range(21))
                load.stop()
                load.check(cluster)
                return f"{line}, current after {healed_s:.1f} s, then a lag of {lag_s:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files_per_s", type=float, nargs="*", default=[30, 12, 8])
    parser.add_argument("--rate", type=int, default=150_000, help="samples a second")
    parser.add_argument("--outage", type=int, default=90, help="seconds")
    parser.add_argument("--limit", type=int, default=150, help="seconds to wait for the office")
    options = parser.parse_args()
    for files_per_s in options.files_per_s:
        print(measure(files_per_s, options), flush=True)


if __name__ == "__main__":
    main()
