#!/usr/bin/python3
"""One `weir follow` on substations under load: how far behind it is, and what it costs.

Lag runs to the follower's line, from a plant's acknowledgement and from the moment at which a query
at the office first shows the sample. A second follower then reads the whole history.
Fails unless each prints as many writes as were acknowledged.
"""

import argparse
import contextlib
import itertools
import json
import shlex
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Cluster, Load, Node, wait_until  # noqa: E402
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


def watch_office(node: Node, shown_at: dict[int, float], stop: threading.Event) -> None:
    """Notes when the first query began that showed each probe."""
    while not stop.wait(0.02):
        asked_at = time.monotonic()
        first = next(number for number in itertools.count() if number not in shown_at)
        query = f"SELECT time_ns FROM samples WHERE key = 'probe' AND time_ns >= {first}"
        for [number] in node.sql(query)["rows"]:
            shown_at.setdefault(number, asked_at)


def describe_lags(lags: list[float]) -> str:
    p50, p99, most = (sorted(lags)[(len(lags) - 1) * share // 100] for share in (50, 99, 100))
    return f"p50 {p50:.2f} s, p99 {p99:.2f}, max {most:.2f}"


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    plants = cluster.substations
    follower = Follower(cluster, stack)
    meter = Meter(cluster.office)
    shape = {"rate": options.rate, "duration": f"{options.seconds}s"}
    loads = [stack.enter_context(Load(p, seed=n, **shape)) for n, p in enumerate(plants)]
    saved_at: list[float] = []
    shown_at: dict[int, float] = {}
    stop = threading.Event()
    stack.callback(stop.set)
    threading.Thread(target=watch_office, args=(cluster.office[2], shown_at, stop)).start()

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
    wait_until(lambda: len(shown_at) == len(saved_at), "the last probes")
    stop.set()
    samples = sum(load.wait()["samples"] for load in loads)
    seconds = max(load.wait()["seconds"] for load in loads)
    stat = process_stat(follower.process.pid)
    print(f"acknowledged: {samples:,} samples, {samples / seconds:,.0f} a second")
    acknowledged_at = dict(enumerate(saved_at))
    for name, begins, ends in (
        ("the office behind the plants", acknowledged_at, shown_at),
        ("the follower behind the plants", acknowledged_at, follower.seen_at),
        ("the follower behind the office", shown_at, follower.seen_at),
    ):
        print(f"{name}: {describe_lags([ends[n] - begins[n] for n in range(timed)])}")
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
