#!/usr/bin/python3
"""One collector behind the manual's HAProxy, while a plant node is dead or silent.

The collector is a stand-in that follows Telegraf's source, with one sample in each line.
"""

import argparse
import itertools
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Node  # noqa: E402
from harness.collector import Collector, balanced_plant  # noqa: E402

FAULTS = {"dead": Node.kill, "silent": Node.pause}


def measure(fault: str, role: str, rate: int, seconds: float) -> str:
    with tempfile.TemporaryDirectory() as folder, balanced_plant(Path(folder)) as (plant, url):
        with Collector(url, plant.nodes[0].token, rate) as collector:
            time.sleep(5.9)
            before = collector.saved
            FAULTS[fault](plant.leader() if role == "leader" else plant.followers()[0])
            time.sleep(seconds)
            saved = collector.saved - before
        collector.check(plant)
    return f"{saved / seconds:.0f} samples/s saved; at most {collector.waiting_max} waited"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=150_000)
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    for fault, role in itertools.product(FAULTS, ("follower", "leader")):
        print(f"{fault} {role}: {measure(fault, role, options.rate, options.seconds)}", flush=True)


if __name__ == "__main__":
    main()
