#!/usr/bin/python3
"""One `weir follow` on substations under load: how far behind it is, and what it costs.

Lag is from a plant's acknowledgement to the follower's line. A second follower then reads the whole
history. Fails unless each prints as many writes as were acknowledged.
"""

import argparse
import contextlib
import json
import shlex
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Cluster, Load, wait_until  # noqa: E402
from harness.process import process_stat  # noqa: E402
from trial import Meter, add_cluster_arguments, run_on_cluster  # noqa: E402

PROBE_EVERY_S = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, substations=14)
    parser.add_argument("--seconds", type=int, default=90, help="with the follower")
    return parser.parse_args()


class Follower:
    """grep numbers its lines, and passes on only the probes."""

    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack):
        command = [str(BINARY), "follow", "--cursor", str(cluster.folder / "cursor")]
        self.process = subprocess.Popen(command + cluster.office[0].target, stdout=subprocess.PIPE)
        stack.callback(self.process.terminate)
        grep = ["grep", "--line-buffered", "-anF", '"db":"probe"']
        self.grep = subprocess.Popen(
            grep, stdin=self.process.stdout, stdout=subprocess.PIPE, env={"LC_ALL": "C"}
        )
        self.seen_at: dict[int, float] = {}
        self.lines = 0
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        for line in self.grep.stdout or ():
            number, text = line.split(b":", 1)
            self.lines = int(number)
            self.seen_at.setdefault(json.loads(text)["time_ns"], time.monotonic())


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    plants = cluster.substations
    follower = Follower(cluster, stack)
    meter = Meter(cluster.office)
    shape = {"rate": options.rate, "duration": f"{options.seconds}s"}
    loads = [stack.enter_context(Load(p, seed=n, **shape)) for n, p in enumerate(plants)]
    saved_at: list[float] = []

    def probe(plant_index: int) -> None:
        plants[plant_index % len(plants)].write(f"probe v=1 {len(saved_at)}", db="probe")
        saved_at.append(time.monotonic())

    while any(load.process.poll() is None for load in loads):
        probe(len(saved_at))
        time.sleep(PROBE_EVERY_S)
    timed = len(saved_at)
    for indexes in (range(len(plants)), range(1)):
        for index in indexes:
            probe(index)
        wait_until(lambda: len(follower.seen_at) == len(saved_at), "the last lines", 600)
    meter.look()
    samples = sum(load.wait()["samples"] for load in loads)
    seconds = max(load.wait()["seconds"] for load in loads)
    lags = sorted(follower.seen_at[index] - saved_at[index] for index in range(timed))
    stat = process_stat(follower.process.pid)
    print(f"acknowledged: {samples:,} samples, {samples / seconds:,.0f} a second")
    print(
        f"lag: p50 {lags[timed // 2]:.2f} s, p99 {lags[timed * 99 // 100]:.2f}, max {lags[-1]:.2f}"
    )
    print(f"follower: {(stat.user_s + stat.system_s) / samples * 1e9:.0f} CPU ns a sample")
    print("office, with intake:", meter.describe(cluster.office, samples, seconds))
    assert follower.lines == samples + len(saved_at), f"{follower.lines:,} lines"

    began = time.monotonic()
    again = shlex.join([str(BINARY), "follow", "--once", *cluster.office[1].target])
    lines = int(subprocess.check_output(f"{again} | wc -l", shell=True))
    print(f"from the start: {lines / (time.monotonic() - began):,.0f} lines a second")
    assert lines == follower.lines, f"{lines:,} lines"


if __name__ == "__main__":
    run_on_cluster(parse_arguments(), run)
