#!/usr/bin/python3
"""The end of an outage, on real processes under TLS, at true volume and true ages.

Builds each plant's history through the real log and store under a virtual clock, and starts the
plants on it with live load, while the links still lose everything. Then the links come back, with
their usual loss. Prints the time until every chain is current, and fails unless the office then
equals the plants. Eight hours of one substation need about 45 GB of disk.

With --history the office first gets that much. An outage that is shorter than the budget needs
this: --history 27000 --budget 28800 --outage 3600. So do the shapes "queue" and "landing", since
what they keep is the outage's first part. With any shape but "blackhole", the whole outage then
passes in real time.

With --resend the outage must be longer than the budget. The time then runs from the resend's order.
"""

import argparse
import concurrent.futures
import contextlib
import json
import math
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import FIRST_PORT, add_gateways, read_fleet, write_sites  # noqa: E402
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
from harness.slow_ports import OWN_NETWORK, slow_ports  # noqa: E402
from outage_costs import Costs, Course, counters  # noqa: E402
from trial import (  # noqa: E402
    Meter,
    add_cluster_arguments,
    check_history,
    link_total,
    print_lag,
)

CHECKS_AT_ONCE = 4
MOVED = {
    "wanted": "weir_office_wanted_bytes_total",
    "dropped": "weir_office_dropped_bytes_total",
    "handed over": "weir_office_handed_over_bytes_total",
    "through the door": "weir_office_door_bytes_total",
    "fed to other nodes": "weir_office_fed_bytes_total",
    "copied from peers": "weir_office_copied_bytes_total",
}
Run = Callable[[argparse.Namespace, Cluster, contextlib.ExitStack], None]


def parse_arguments(
    add_more: Callable[[argparse.ArgumentParser], None] = lambda _: None
) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, substations=1)
    parser.add_argument("--spared", type=int, default=0, help="further chains, with no outage")
    parser.add_argument("--plant-nodes", type=int, default=3, choices=(1, 3))
    parser.add_argument("--plant-dir", help="like --dir, for the plants' data")
    parser.add_argument("--office", type=int, default=6, help="nodes")
    parser.add_argument("--gateways", type=int, default=0, help="between diodes and office")
    parser.add_argument("--peer-mbit", type=float, help="of each node's peer port; needs root")
    parser.add_argument("--own-network", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--outage", type=int, default=8 * 3600, help="seconds")
    parser.add_argument("--budget", type=int, help="seconds; by default the history and the outage")
    parser.add_argument("--catch-up", type=int, help="seconds; by default a 48th of the budget")
    parser.add_argument(
        "--shape", choices=["blackhole", "stall", "queue", "landing"], default="blackhole"
    )
    parser.add_argument("--history", type=int, default=0, help="seconds before the outage")
    parser.add_argument("--running", type=int, default=90, help="seconds of outage in real time")
    parser.add_argument("--room-mb", type=int, default=1000, help="of the queue or landing folder")
    parser.add_argument("--lag", type=int, default=0, help="seconds to measure it for, afterwards")
    parser.add_argument("--burst", type=float, default=5, help="the mean run of lost files")
    parser.add_argument("--mbit", type=float, default=1000, help="the links' real rate")
    parser.add_argument("--fastest", action="store_true", help="sets budget.catch_up=fastest")
    parser.add_argument("--kill", action="store_true", help="a sender and a replica, half way")
    parser.add_argument("--lose-node", type=float, metavar="S", help="an office node, for good")
    parser.add_argument("--lose-gateway", type=float, metavar="S", help="for good")
    parser.add_argument("--flap", type=float, metavar="S", help="down for a quarter of each period")
    parser.add_argument("--relapse", type=float, metavar="S", help="down again, for half as long")
    parser.add_argument("--resend", action="store_true", help="what the budget did not cover")
    parser.add_argument("--threads", type=int, default=8, help="for building the histories")
    parser.add_argument("--patience", type=float, help="seconds; by default ten catch-ups")
    add_more(parser)
    options = parser.parse_args()
    if options.shape in ("queue", "landing") and not options.history:
        parser.error(f"--shape {options.shape} needs --history")
    if options.resend and (options.budget or math.inf) >= options.outage:
        parser.error("--resend needs a --budget that is shorter than the outage")
    window = options.history + options.outage
    options.budget = options.budget or window
    options.catch_up = options.catch_up or options.budget // 48
    options.patience = options.patience or 10 * options.catch_up
    # The outage's last part passes in real time, so that the senders are in full swing.
    is_built = options.shape == "blackhole" or not options.history
    options.running = min(options.running, options.outage // 4) if is_built else options.outage
    options.built = window - options.running
    catch_up = "fastest" if options.fastest else f"{options.catch_up}s"
    options.set += [f"budget.outage={options.budget}s", f"budget.catch_up={catch_up}"]
    return options


def start(nodes: list[Node]) -> None:
    for node in nodes:
        node.start(wait=False)
    wait_until(lambda: all(node.get("/status") for node in nodes), "start of all nodes")


def run_on_fleet(options: argparse.Namespace, run: Run) -> None:
    """On the sites that `weir init` writes, with all started but the plants."""
    if options.peer_mbit and not options.own_network:
        os.execvp(OWN_NETWORK[0], [*OWN_NETWORK, sys.executable, *sys.argv, "--own-network"])
    if options.peer_mbit:
        slow_ports((FIRST_PORT + 3 * node + 1 for node in range(options.office)), options.peer_mbit)
    # An address of its own lets runs share a machine.
    host = ".".join(["127", *map(str, os.getpid().to_bytes(3))])
    plants = [f"{','.join([host] * options.plant_nodes)}@{host}"]
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))).resolve()
        office, data = ",".join([host] * options.office), str(folder / "data")
        write_sites(
            folder, data, office, plants * (options.substations + options.spared), options.set
        )
        cluster = read_fleet(folder)
        Path(data).mkdir(exist_ok=True)
        for plant in cluster.substations if options.plant_dir else ():
            elsewhere = stack.enter_context(tempfile.TemporaryDirectory(dir=options.plant_dir))
            Path(data, plant.name).symlink_to(Path(elsewhere).resolve())
        for node in cluster.nodes():
            node.pid = None
        stack.callback(cluster.stop)
        start(cluster.office)
        if options.gateways:
            ports = range(FIRST_PORT - 3 * options.gateways, FIRST_PORT, 3)
            for gateway in add_gateways(cluster, data, [f"{host}:{port}" for port in ports]):
                gateway.pid = None
                stack.callback(gateway.kill)
                gateway.start()
        start([plant.relay for plant in cluster.substations])
        run(options, cluster, stack)


def gateways_of(cluster: Cluster) -> list[Node]:
    return list(dict.fromkeys(plant.gateway for plant in cluster.substations if plant.gateway))


def cut_off(options: argparse.Namespace, cluster: Cluster) -> list[Substation]:
    return cluster.substations[: options.substations]


def build_history(options: argparse.Namespace, plant: Substation, seed: int) -> Any:
    arguments: list[object] = ["--source", plant.name, "--length", f"{options.built}s"]
    arguments += ["--rate", options.rate, "--seed", seed]
    arguments += ["--threads", max(options.threads // options.substations, 2)]
    arguments += ["--incompressible"] * options.incompressible
    arguments += ["--unsent"] * (options.shape == "stall" or options.history > 0)
    for assignment in options.set:
        arguments += ["--set", assignment]
    folders = [node.data for node in plant.nodes]
    return json.loads(weir("history", *folders, *arguments, timeout=7200).stdout)


def set_link(options: argparse.Namespace, plant: Substation, seed: int) -> None:
    plant.faults(drop=options.drop, burst=options.burst, seed=seed)
    plant.faults(mbit=options.mbit, queue_mb=options.room_mb)


def share_history(options: argparse.Namespace, cluster: Cluster, last: int) -> None:
    """The plants send all that was built, up to position `last`, and each link goes blind once the
    office has the history. That is a little late, so this sets the outage to what is missing."""

    def missing_s(plant: Substation) -> float:
        return float(options.built * (1 - cluster.chain(plant.name)["applied"] / last))

    def unsent_bytes(plant: Substation) -> float:
        return float(plant.leader().metrics()["weir_sender_unsent_bytes"])

    def share(plant: Substation) -> float:
        wanted_s, patience = float(options.built - options.history), options.patience
        plant.faults(mode="pass", drop=0)
        wait_until(lambda: missing_s(plant) <= wanted_s, "the history", patience)
        plant.faults(mode="blackhole", drop=options.drop)
        wait_until(lambda: unsent_bytes(plant) < 100_000, "the end of the backlog", patience)
        return missing_s(plant)

    with concurrent.futures.ThreadPoolExecutor(options.substations) as pool:
        options.outage = min(pool.map(share, cut_off(options, cluster))) + options.running
    print(f"the outage will have lasted {options.outage:.0f} s", flush=True)


def prepare(options: argparse.Namespace, cluster: Cluster) -> float:
    """Leaves the plants with what the office has missed. Returns a plant's bytes a second."""
    plants, began = cut_off(options, cluster), time.monotonic()
    for seed, plant in enumerate(cluster.substations, options.seed * 1000):
        set_link(options, plant, seed)
    for plant in plants:
        plant.faults(mode="stall" if options.history else options.shape)
    stores = [node for plant in cluster.substations for node in plant.nodes]
    if cluster.process:  # a demo, which has begun a history of its own
        stores += cluster.office
        for node in stores:
            node.renew()
            for file in node.folder.glob("outbox/*.weir"):
                file.unlink(missing_ok=True)
    with concurrent.futures.ThreadPoolExecutor(len(plants)) as pool:
        seeds = range(options.seed * 1000, options.seed * 1000 + len(plants))
        histories = list(pool.map(build_history, [options] * len(plants), plants, seeds))
    rows, size = (sum(one[key] for one in histories) / len(plants) for key in ("rows", "bytes"))
    print(f"built in {time.monotonic() - began:.0f} s, {size / rows:.2f} B a sample", flush=True)
    start(stores)
    for plant in cluster.substations:
        plant.leader()
    if 0 < options.history < options.built:
        share_history(options, cluster, histories[0]["last"])
    return float(size / options.built)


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
        for plant in cut_off(options, cluster):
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


def order_resend(options: argparse.Namespace, cluster: Cluster) -> None:
    """As soon as the office asks for it. This sets the outage to what is missing then."""

    def code_of(plant: Substation) -> str:
        def shown() -> list[str]:
            alarms = cluster.chain(plant.name)["alarms"]
            return [alarm["resend_code"] for alarm in alarms if alarm.get("resend_code")]

        return str(wait_until(shown, "a resend code", options.patience)[0])

    end_outage(options, cluster)
    plants = cut_off(options, cluster)
    codes = [code_of(plant) for plant in plants]
    options.outage = min(cluster.chain(plant.name)["catch_up"]["missing_s"] for plant in plants)
    print(f"the resend is of {options.outage:.0f} s", flush=True)
    for plant, code in zip(plants, codes, strict=True):
        leader = plant.leader()
        weir("resend", code, "--ca", leader.authority, *leader.target)


def is_current(cluster: Cluster, chain: Any, mark: int) -> bool:
    """Whether a query sees the mark, and the chain is within a second of its plant."""
    if chain["gaps"] or chain["lag_s"] is None or chain["lag_s"] > 1:
        return False
    where = f"source = '{chain['source']}' AND db = 'outage' AND time_ns = {mark}"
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


def planned_faults(
    options: argparse.Namespace, cluster: Cluster
) -> list[tuple[float, Callable[[], None]]]:
    """Each with its seconds since the outage ended, the soonest last."""

    def restart_two() -> None:
        for node in (cluster.substations[0].leader(), cluster.replicas()[0]):
            node.restart()

    faults: list[tuple[float, Callable[[], None]]] = [
        (options.kill and options.catch_up / 2, restart_two),
        (options.lose_node, lambda: cluster.office[1].kill()),  # it takes the first chain's files
        (options.lose_gateway, lambda: gateways_of(cluster)[0].kill()),
    ]
    return sorted((fault for fault in faults if fault[0]), key=lambda fault: -fault[0])


def watch(
    options: argparse.Namespace, cluster: Cluster, meter: Meter
) -> Iterator[dict[str, Course]]:
    """Ends the outage, and then yields each chain's course so far, four times a second."""
    plants, mark = cut_off(options, cluster), time.time_ns()
    for plant in plants:
        plant.write(f"mark value=1 {mark}", db="outage")
    courses = {plant.name: Course() for plant in plants}
    began, told, down, faults = time.monotonic(), 0.0, False, planned_faults(options, cluster)
    end_outage(options, cluster)
    while True:
        time.sleep(0.25)
        meter.look()
        assert not cluster.crashed(), [node.log_tail() for node in cluster.crashed()]
        chains = cluster.office[0].get("/status").ok().json()["chains"]
        elapsed = time.monotonic() - began
        for chain in (chain for chain in chains if chain["source"] in courses):
            course = courses[chain["source"]]
            if course.current_s is None and is_current(cluster, chain, mark):
                course.current_s = time.monotonic() - began
            course.note(chain, elapsed)
            assert course.current_s or elapsed < options.patience, chain
            if not course.current_s and elapsed > max(told + 5, told * 1.1):
                told = elapsed
                shown = (chain[key] for key in ("source", "state", "applied", "catch_up"))
                print(f"{elapsed:5.0f} s:", *shown, flush=True)
        if down != is_down(options, elapsed):
            down = not down
            for plant in plants:
                plant.faults(mode="blackhole" if down else "pass")
        while faults and elapsed > faults[-1][0]:
            faults.pop()[1]()
        yield courses


def until_current(watching: Iterator[dict[str, Course]]) -> dict[str, float]:
    courses = next(so_far for so_far in watching if all(c.current_s for c in so_far.values()))
    return {source: course.current_s or 0 for source, course in courses.items()}


def catch_up(options: argparse.Namespace, cluster: Cluster, meter: Meter) -> dict[str, float]:
    """Ends the outage, and returns each chain's seconds until it is current."""
    return until_current(watch(options, cluster, meter))


def measure(options: argparse.Namespace, cluster: Cluster, bytes_per_s: float) -> None:
    plants, gateways = cut_off(options, cluster), gateways_of(cluster)
    backlog = options.outage * bytes_per_s * len(plants)
    leaders = [plant.leader() for plant in cluster.substations]
    counted, sent = counters(cluster.office + gateways), link_total(cluster, "bytes_in")
    costs = Costs(list({*cluster.nodes(), *gateways}))
    watching = watch(options, cluster, costs.meter)
    took = until_current(watching)
    seconds, sent = max(took.values()), link_total(cluster, "bytes_in") - sent
    print(f"current after {seconds:.1f} s (first chain {min(took.values()):.1f} s)")
    each, steps = backlog / len(plants), cluster.chain()["budget"]["catch_ups"]
    stated = next((s for s in steps if s["outage_s"] >= options.outage), steps[-1])["catch_up_s"]
    print(
        f"{each / 1e9:.2f} GB: bound {bound_s(options, bytes_per_s):.1f} s, stated {stated:.1f} s"
    )
    print(
        f"links: {sent * 8e-6 / seconds:.0f} Mbit/s, {link_total(cluster, 'files_lost')} files lost"
    )
    print(f"{sum(map(costs.meter.used_s, costs.meter.nodes)) / seconds:.1f} cores in all")
    print("leaders, for what they sent:", costs.describe(leaders, sent), flush=True)

    deadline = time.monotonic() + options.patience
    for courses in watching:
        if all(course.whole_s for course in courses.values()) or time.monotonic() > deadline:
            break
    print(f"all replicas after {max(c.whole_s or math.inf for c in courses.values()):.1f} s")
    groups = {"gateways": gateways, "office": cluster.office}
    if len(cluster.substations) == 1:
        groups |= {node.name: [node] for node in cluster.replicas()}
    for name, nodes in groups.items():
        if nodes:
            print(f"{name}, for the backlog:", costs.describe(nodes, backlog))
    counted = counters(cluster.office + gateways) - counted
    moved = (f"{what} {counted[name] / backlog:.2f}" for what, name in MOVED.items())
    print("for each byte of it:", ", ".join(moved))
    worst = max(courses.values(), key=Course.time_left_error)
    shown = sum(len(c.forecasts) / max(c.looks, 1) for c in courses.values()) / len(courses)
    print(
        f"time left: shown {shown:.0%} of the time, off by {worst.time_left_error():.0%} at worst;",
        f"at:end {worst.forecast_ends()}",
    )
    print("alarms:", *sorted({code for c in courses.values() for code in c.alarms}), flush=True)


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    bytes_per_s = prepare(options, cluster)
    if options.shape == "landing":
        volume = small_volume(cluster.folder / "landing", options.room_mb * 10**6)
        deliver_to(stack.enter_context(volume), options, cluster)
    plants = cluster.substations
    shape = {"rate": options.rate, "duration": "24h"}
    shape |= {"incompressible": True} if options.incompressible else {}
    loads = [stack.enter_context(Load(plant, seed=options.seed, **shape)) for plant in plants]
    if options.history == options.built:
        begin_outage(options, cluster)
    time.sleep(options.running)
    if options.resend:
        order_resend(options, cluster)

    def probe(some: list[Substation]) -> list[Probe]:
        return [stack.enter_context(Probe(cluster, plant, marks_per_s=10)) for plant in some]

    probes = probe(plants[options.substations :])
    measure(options, cluster, bytes_per_s)
    if probes:
        print("spared: ", end="")
        print_lag([one.finish() for one in probes])
    for plant in plants:
        plant.faults(mode="pass")
    if options.lag:
        probes = probe(plants)
        time.sleep(options.lag)
        print_lag([one.finish() for one in probes])

    def check(load: Load) -> int:
        load.check(cluster, timeout=600)
        return check_history(cluster, load.plant, timeout=900)

    cluster.office = [node for node in cluster.office if node.up]
    for load in loads:
        load.stop()
    with concurrent.futures.ThreadPoolExecutor(CHECKS_AT_ONCE) as pool:
        print(f"checked: the same {sum(pool.map(check, loads)):,} rows on both sides")


if __name__ == "__main__":
    run_on_fleet(parse_arguments(), run)
