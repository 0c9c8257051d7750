#!/usr/bin/python3
"""What each single fault costs at full load. Every node has a network namespace of its own.

A wait runs from a client's first try to its first success, at any node but the faulty one.
Targets: writes and queries wait under 1 s, and lag stays under 10 s. Fails if a read goes back, or
if the office ends with anything other than what was acknowledged.
"""

import argparse
import contextlib
import functools
import random
import re
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from checker.machines import Machines, isolate  # noqa: E402
from harness import Cluster, Load, Node, Probe, Substation, wait_until, weir  # noqa: E402

AROUND_S = 1
SEALED_AFTER_S = 70
# It goes by the last 2,000 files, and so outlasts its cause by minutes.
LOSS_ALARM = "loss_over_budget"
FILES_LOST_BY_CHANCE = 4  # of about 200, at 0.2%
DIODE_RETURNS_AFTER_S = 6
# It starts the fault at a node, beside the others of that site, and ends it on leaving.
Fault = Callable[[Machines, Node, list[Node]], contextlib.AbstractContextManager[object]]


@contextlib.contextmanager
def ended(how: str, machines: Machines, node: Node, _: list[Node]) -> Iterator[None]:
    getattr(node, how)()
    yield
    machines.start(node)


@contextlib.contextmanager
def paused(_: Machines, node: Node, __: list[Node]) -> Iterator[None]:
    node.pause()
    yield
    node.resume()


@contextlib.contextmanager
def cut(machines: Machines, senders: list[Node], receivers: list[Node]) -> Iterator[None]:
    machines.rules("add", senders, receivers)
    yield
    machines.rules("delete", senders, receivers)


FAULTS: dict[str, Fault] = {
    "is stopped": functools.partial(ended, "stop"),
    "is killed": functools.partial(ended, "kill"),
    "freezes": paused,
    "is cut off from its peers": lambda machines, node, peers: cut(machines, [node], peers),
    "is cut off from one peer": lambda machines, node, peers: cut(machines, [node], peers[:1]),
    "is cut off from the diode": lambda machines, node, _: cut(
        machines, [node], [machines.cluster.substations[0].relay]
    ),
    "loses large packets": lambda machines, node, peers: machines.losing_large_packets(node, peers),
    "receives at 10 Mbit/s": lambda machines, node, peers: machines.narrowed(node, peers, 10),
    "takes 0.3 s to sync": lambda machines, node, _: machines.bad_disk(node, "slow"),
    "hangs in syncs": lambda machines, node, _: machines.bad_disk(node, "hung"),
    "hangs in reads": lambda machines, node, _: machines.bad_disk(node, "hung-reads"),
}
VICTIMS: dict[str, Callable[[Cluster], Node]] = {
    "A plant's leader": lambda cluster: cluster.substations[0].leader(),
    "A follower": lambda cluster: cluster.substations[0].followers()[0],
    # It takes the diode's files, and is the first to be read.
    "An office replica": lambda cluster: cluster.replicas()[0],
}
GATEWAY: dict[str, Callable[[Cluster], Node]] = {
    "A gateway": lambda cluster: cluster.substations[0].link_nodes[-1]
}


@contextlib.contextmanager
def asking(nodes: list[Node], path: str, body: Callable[[], str]) -> Iterator[list[float]]:
    """A client on each node sends one request after another. Gives their waits."""
    waits_s, stop = [], threading.Event()

    def ask(node: Node) -> None:
        connection = node.connect(timeout=10)
        while not stop.wait(0.05):
            began = time.monotonic()
            wait_until(lambda: connection.request("POST", path, body()).ok(), f"answer of {node}")
            waits_s.append(time.monotonic() - began)

    with ThreadPoolExecutor(len(nodes)) as pool:
        futures = [pool.submit(ask, node) for node in nodes]
        try:
            yield waits_s
        finally:
            stop.set()
    for future in futures:
        future.result()


def alarm_codes(node: Node) -> set[str]:
    status = node.status()
    return {alarm["code"] for alarm in status["alarms"] + status["chains"][0]["alarms"]}


def files_lost(node: Node) -> int:
    return int(node.status()["chains"][0]["link"]["files_lost"])


def measure(
    machines: Machines, victim: Node, fault: Fault, length_s: float, keys: list[str]
) -> str:
    cluster, plant = machines.cluster, machines.cluster.substations[0]
    sound = Cluster(cluster.folder)
    sound.office = [node for node in cluster.office if node is not victim]
    writers = Substation(plant.name, [n for n in plant.nodes if n is not victim], plant.relay)

    def query() -> str:
        return f"SELECT count(*), sum(value) FROM samples WHERE key = '{random.choice(keys)}'"

    observer = sound.office[-1]
    wait_until(lambda: alarm_codes(observer) <= {LOSS_ALARM}, "end of the last alarms", 120)
    lost_before = files_lost(observer)
    with Probe(sound, writers, marks_per_s=10) as probe:
        with (
            asking(writers.nodes, "/write", lambda: "t v=1 1") as writes_s,
            asking(sound.office, "/sql", query) as queries_s,
        ):
            time.sleep(AROUND_S)
            with fault(machines, victim, writers.nodes if victim in plant.nodes else sound.office):
                time.sleep(length_s)
                alarms = alarm_codes(observer)
                if files_lost(observer) <= lost_before + FILES_LOST_BY_CHANCE:
                    alarms.discard(LOSS_ALARM)
            time.sleep(AROUND_S)
        lag_s = max(probe.finish().lags_s)
    if victim is not plant.gateway:
        weir("upgrade", "wait", *victim.target, "--ca", victim.authority)
    if victim in cluster.office:
        time.sleep(DIODE_RETURNS_AFTER_S)
    codes = ", ".join(f"`{code}`" for code in sorted(alarms))
    return f"{max(writes_s):.2f} | {max(queries_s):.2f} | {lag_s:.1f} | {codes}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=150_000)
    parser.add_argument("--seconds", type=float, default=19, help="that each fault lasts")
    parser.add_argument("--only", default="", help="a regular expression for the rows to measure")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    parser.add_argument(
        "--gateway",
        action="store_true",
        help="the faults of a chain's only gateway, whose peers are the office's nodes",
    )
    options = parser.parse_args()
    if not isolate():
        sys.exit("This needs network namespaces.")
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))
        machines = Machines(Path(folder), 1, 0, [], isolated=True)
        if options.gateway:
            machines.use_gateways()
        stack.enter_context(machines)
        cluster, plant = machines.cluster, machines.cluster.substations[0]
        cluster.wait_current(plant)
        plant.faults(drop=0.002)
        with Load(plant, rate=options.rate) as load:
            time.sleep(SEALED_AFTER_S)  # so that queries read the disk
            keys = [key for (key,) in cluster.rows("SELECT DISTINCT key FROM series LIMIT 2000")]
            print("| Fault | Write, s | Query, s | Lag, s | Alarms |\n|---|---|---|---|---|")
            for who, choose in (GATEWAY if options.gateway else VICTIMS).items():
                for what, fault in FAULTS.items():
                    if re.search(options.only, f"{who} {what}"):
                        row = measure(machines, choose(cluster), fault, options.seconds, keys)
                        print(f"| {who} {what} | {row} |", flush=True)
            print(f"{load.stop()['samples']} samples acknowledged")
            load.check(cluster)


if __name__ == "__main__":
    main()
