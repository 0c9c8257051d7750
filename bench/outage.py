#!/usr/bin/python3
"""The end of an outage, on real processes, at true volume and true ages.

Builds each plant's history through the real log and store under a virtual clock, and starts the
plants on it with live load, while the links still lose everything. Then the links come back, with
their usual loss. Prints the time until every chain is current, and fails unless the office then
equals the plants. Eight hours of one substation need about 45 GB of disk.

With --history the office first gets that much, and the whole outage then passes in real time. The
shapes "queue" and "landing" need this, since what they keep is the outage's first part. So does a
short outage under the default budget: --history 30600 --budget 28800 --outage 420.
"""

import argparse
import contextlib
import json
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import (  # noqa: E402
    Cluster,
    Load,
    Node,
    Probe,
    Substation,
    small_volume,
    wait_until,
    weir,
)
from trial import (  # noqa: E402
    Meter,
    add_cluster_arguments,
    check_history,
    link_total,
    print_lag,
    run_on_cluster,
)


def parse_arguments(
    add_more: Callable[[argparse.ArgumentParser], None] = lambda _: None
) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, substations=1)
    parser.add_argument("--outage", type=int, default=8 * 3600, help="seconds")
    parser.add_argument("--budget", type=int, help="seconds; by default the history and the outage")
    parser.add_argument("--catch-up", type=int, help="seconds; by default a 48th of the budget")
    parser.add_argument(
        "--shape", choices=["blackhole", "stall", "queue", "landing"], default="blackhole"
    )
    parser.add_argument("--history", type=int, default=0, help="seconds before the outage")
    parser.add_argument("--room-mb", type=int, default=1000, help="of the queue or landing folder")
    parser.add_argument("--lag", type=int, default=0, help="seconds to measure it for, afterwards")
    parser.add_argument("--burst", type=float, default=5, help="the mean run of lost files")
    parser.add_argument("--mbit", type=float, default=1000, help="the links' real rate")
    parser.add_argument("--fastest", action="store_true", help="sets budget.catch_up=fastest")
    parser.add_argument("--kill", action="store_true", help="a sender and a replica, half way")
    parser.add_argument("--lose-node", type=float, metavar="S", help="an office node, for good")
    parser.add_argument("--flap", type=float, metavar="S", help="down for a quarter of each period")
    parser.add_argument("--relapse", type=float, metavar="S", help="down again, for half as long")
    parser.add_argument("--threads", type=int, default=8, help="for building the history")
    add_more(parser)
    options = parser.parse_args()
    if options.shape in ("queue", "landing") and not options.history:
        parser.error(f"--shape {options.shape} needs --history")
    window = options.history + options.outage
    options.budget = options.budget or window
    options.catch_up = options.catch_up or options.budget // 48
    # The outage's last part passes in real time, so that the senders are in full swing.
    options.running = options.outage if options.history else min(90, options.outage // 4)
    options.built = window - options.running
    catch_up = "fastest" if options.fastest else f"{options.catch_up}s"
    options.set += [f"budget.outage={options.budget}s", f"budget.catch_up={catch_up}"]
    return options


def build_history(options: argparse.Namespace, plant: Substation, seed: int) -> Any:
    arguments: list[object] = ["--source", plant.name, "--length", f"{options.built}s"]
    arguments += ["--rate", options.rate, "--seed", seed, "--threads", options.threads]
    arguments += ["--incompressible"] * options.incompressible
    arguments += ["--unsent"] * (options.shape == "stall" or options.history > 0)
    for assignment in options.set:
        arguments += ["--set", assignment]
    folders = [node.data for node in plant.nodes]
    return json.loads(weir("history", *folders, *arguments, timeout=7200).stdout)


def set_link(options: argparse.Namespace, plant: Substation, seed: int) -> None:
    plant.faults(drop=options.drop, burst=options.burst, seed=seed)
    plant.faults(mbit=options.mbit, queue_mb=options.room_mb)


def prepare(options: argparse.Namespace, cluster: Cluster) -> float:
    """Leaves an empty office, and plants with a history. Returns a plant's bytes a second."""
    stores = cluster.office + [node for plant in cluster.substations for node in plant.nodes]
    for seed, plant in enumerate(cluster.substations, options.seed * 1000):
        plant.faults(mode="stall" if options.history else options.shape)
        set_link(options, plant, seed)
    for node in stores:
        node.wipe()
        for file in node.folder.glob("outbox/*.weir"):
            file.unlink(missing_ok=True)
    for seed, plant in enumerate(cluster.substations, options.seed * 1000):
        began = time.monotonic()
        history = build_history(options, plant, seed)
        print(
            f"{plant.name}: {history['rows']:,} samples, {history['bytes'] / 1e9:.2f} GB "
            f"({history['bytes'] / history['rows']:.2f} B a sample, "
            f"{history['bytes'] * 8e-6 / options.mbit:.0f} s at link rate), "
            f"built in {time.monotonic() - began:.0f} s",
            flush=True,
        )
    for node in stores:
        node.start()
    for plant in cluster.substations:
        plant.leader()
    return float(history["bytes"] / options.built)


def deliver_to(landing: Path, options: argparse.Namespace, cluster: Cluster) -> None:
    cluster.office[-1].restart("--set", f"office.landing={landing}")
    for seed, plant in enumerate(cluster.substations, options.seed * 1000):
        plant.relay.restart("--set", f"relay.deliver={landing}")
        set_link(options, plant, seed)


def begin_outage(options: argparse.Namespace, cluster: Cluster) -> None:
    """Once the office has the history."""
    for plant in cluster.substations:
        plant.faults(mode="pass")
    for plant in cluster.substations:
        cluster.wait_current(plant, timeout=10 * options.catch_up)
    if options.shape == "landing":
        for node in cluster.office:
            node.kill()
    else:
        for plant in cluster.substations:
            plant.faults(mode=options.shape)


def end_outage(options: argparse.Namespace, cluster: Cluster) -> None:
    for plant in cluster.substations:
        plant.faults(mode="pass")
    if options.shape == "landing":
        landing = cluster.folder / "landing"
        assert shutil.disk_usage(landing).free == 0, "the landing folder did not fill"
        cluster.office[-1].start("--set", f"office.landing={landing}", wait=False)
        for node in cluster.office[:-1]:
            node.start(wait=False)
        wait_until(lambda: all(node.status() for node in cluster.office), "office")


def is_current(cluster: Cluster, source: str, mark: int) -> bool:
    """Whether a query sees the mark, and the chain is within a second of its plant."""
    chain = cluster.chain(source)
    if chain["gaps"] or chain["lag_s"] is None or chain["lag_s"] > 1:
        return False
    where = f"source = '{source}' AND db = 'outage' AND time_ns = {mark}"
    return bool(cluster.rows(f"SELECT count(*) FROM samples WHERE {where}") == [[1]])


def is_down(options: argparse.Namespace, elapsed: float) -> bool:
    if options.flap:
        return bool(elapsed % options.flap > 0.75 * options.flap)
    return bool(options.relapse and options.relapse < elapsed < 1.5 * options.relapse)


def bound_s(options: argparse.Namespace, bytes_per_s: float) -> float:
    """The missing bytes, over what the link delivers beside the live data."""
    settings = dict(assignment.split("=", 1) for assignment in options.set)
    link = float(settings.get("link.mbit", 1000)) * 1e6 / 8 * float(settings.get("link.share", 0.9))
    delivered = (1 - options.drop) * (0.75 if options.flap else 1)
    return float(options.outage * bytes_per_s / (link * delivered - bytes_per_s))


def file_bytes(node: Node) -> tuple[int, int]:
    """Read and written by system calls on files, whether or not they reached the disk."""
    counts = dict(
        line.split(": ") for line in Path(f"/proc/{node.pid}/io").read_text().splitlines()
    )
    return int(counts["rchar"]), int(counts["wchar"])


def print_costs(meter: Meter, before: dict[Node, tuple[int, int]], node: Node, size: float) -> None:
    read, written = (now - then for now, then in zip(file_bytes(node), before[node]))
    print(
        f"  {node.name}: {meter.used_s(node) / size * 1e9:.2f} CPU-s a GB, "
        f"{read / size:.2f} read and {written / size:.2f} written a byte"
    )


def catch_up(options: argparse.Namespace, cluster: Cluster, meter: Meter) -> dict[str, float]:
    """Ends the outage, and returns each chain's seconds until it is current."""
    mark = time.time_ns()
    for plant in cluster.substations:
        plant.write(f"mark value=1 {mark}", db="outage")
    began, told, kill = time.monotonic(), 0.0, options.kill
    end_outage(options, cluster)
    took: dict[str, float] = {}
    down, lose_node = False, options.lose_node
    while len(took) < len(cluster.substations):
        time.sleep(0.25)
        meter.look()
        assert not cluster.crashed(), [node.log_tail() for node in cluster.crashed()]
        for plant in cluster.substations:
            if plant.name not in took and is_current(cluster, plant.name, mark):
                took[plant.name] = time.monotonic() - began
        elapsed = time.monotonic() - began
        assert elapsed < 10 * options.catch_up, cluster.chain()
        if down != is_down(options, elapsed):
            down = not down
            for plant in cluster.substations:
                plant.faults(mode="blackhole" if down else "pass")
        if lose_node and elapsed > lose_node:
            lose_node = None
            cluster.office[0].kill()
        if kill and elapsed > options.catch_up / 2:
            kill = False
            for node in (cluster.substations[0].leader(), cluster.replicas()[0]):
                node.restart()
        if elapsed > told + options.catch_up / (10 if elapsed < 0.85 * options.catch_up else 100):
            told, chain = elapsed, cluster.chain()
            progress = {key: chain[key] for key in ("state", "applied", "lag_s", "catch_up")}
            print(f"{elapsed:5.0f} s: s01 {progress}", flush=True)
    return took


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    bytes_per_s = prepare(options, cluster)
    if options.shape == "landing":
        volume = small_volume(cluster.folder / "landing", options.room_mb * 10**6)
        deliver_to(stack.enter_context(volume), options, cluster)
    plants = cluster.substations
    shape = {"rate": options.rate, "duration": "24h"}
    shape |= {"incompressible": True} if options.incompressible else {}
    loads = [stack.enter_context(Load(plant, seed=options.seed, **shape)) for plant in plants]
    if options.history:
        begin_outage(options, cluster)
    time.sleep(options.running)

    meter, sent = Meter(cluster.nodes()), link_total(cluster, "bytes_in")
    before = {node: file_bytes(node) for node in cluster.nodes()}
    took = catch_up(options, cluster, meter)
    seconds = max(took.values())
    mbit = (link_total(cluster, "bytes_in") - sent) * 8e-6 / seconds / len(plants)
    print(f"current after {seconds:.1f} s (first chain {min(took.values()):.1f} s)")
    print(f"the link's bound is {bound_s(options, bytes_per_s):.1f} s")
    print(f"link: {mbit:.0f} Mbit/s each, {link_total(cluster, 'files_lost')} files lost in all")
    print("the plant promised", cluster.chain()["budget"]["catch_up_s"], "s")
    live = int(options.rate * seconds * len(plants))
    print("plant:", meter.describe([n for plant in plants for n in plant.nodes], live, seconds))
    print("office:", meter.describe(cluster.office, live, seconds), flush=True)
    if len(plants) == 1 and not options.kill and not options.lose_node:
        print("the leader, for what it sent, and the replicas, for the backlog:")
        print_costs(meter, before, plants[0].leader(), mbit / 8e-6 * seconds)
        for node in cluster.replicas():
            print_costs(meter, before, node, options.outage * bytes_per_s)

    if options.lag:
        probes = [stack.enter_context(Probe(cluster, plant, marks_per_s=10)) for plant in plants]
        time.sleep(options.lag)
        print_lag([probe.finish() for probe in probes])
    if not cluster.office[0].up:
        cluster.office[0].start()
    for load in loads:
        load.stop()
    for plant, load in zip(plants, loads):
        load.check(cluster, timeout=600)
        rows = check_history(cluster, plant, timeout=900)
        print(f"checked: {plant.name} has the same {rows:,} rows on both sides")


if __name__ == "__main__":
    run_on_cluster(parse_arguments(), run)
