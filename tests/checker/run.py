"""One recorded run: calm, a storm, healing, calm again, and a last read on every node."""

import collections
import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from checker import clients
from checker.bookkeepers import Shelf
from checker.faults import CLEAN_LINK, Storm
from checker.history import Recorder
from harness import Cluster, Load, wait_until

Job = Callable[[Recorder, threading.Event], None]
CALM_S = 3


@dataclass
class Plan:
    seed: int
    seconds: float
    rate: int
    writers: int
    readers: int
    patience_s: float

    def chance(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")


@contextlib.contextmanager
def running(jobs: list[Job], record: Recorder) -> Iterator[None]:
    stop = threading.Event()
    with ThreadPoolExecutor(len(jobs) or 1) as pool:
        futures = [pool.submit(job, record, stop) for job in jobs]
        try:
            yield
        finally:
            stop.set()
    for future in futures:
        future.result()


def client_jobs(cluster: Cluster, plan: Plan) -> list[Job]:
    jobs = [partial(clients.watch_status, cluster.office)]
    for plant in cluster.substations:
        jobs += [partial(clients.write, plant)] * plan.writers
        jobs += [partial(clients.reader(cluster.office, "office"), plant)] * plan.readers
        jobs += [partial(clients.reader(plant.nodes, "plant"), plant)] * -(-plan.readers // 3)
        shelf = Shelf(plant)
        jobs += [shelf.keep, partial(clients.watch_status, plant.nodes)]
        jobs += [partial(shelf.look_up, node, "office") for node in cluster.office]
        jobs += [partial(shelf.look_up, node, "plant") for node in plant.nodes]
    return [partial(job, chance=plan.chance(f"client {n}")) for n, job in enumerate(jobs)]


def settle(cluster: Cluster, timeout_s: float) -> None:
    """Waits until every node serves and every chain is current. No operator helps."""
    for plant in cluster.substations:
        wait_until(lambda: plant.faults(**CLEAN_LINK) or True, f"answer from {plant.relay}")
        for node in plant.nodes:
            wait_until(lambda: node.get("/health").ok(), f"health of {node}", timeout_s)
        cluster.wait_current(plant, timeout_s)
    for node in cluster.office:

        def all_open() -> bool:
            for chain in node.status()["chains"]:
                assert {r["state"] for r in chain["replica_details"]} == {"open"}, chain
            return bool(node.sql("SELECT * FROM chains"))

        wait_until(all_open, f"open replicas at {node}", timeout_s)


def read_everywhere(cluster: Cluster, plan: Plan, record: Recorder) -> None:
    for plant in cluster.substations:
        for side, nodes in (("office", cluster.office), ("plant", plant.nodes)):
            for node in nodes:
                roamer = clients.Roamer([node], plan.chance("last"))
                wait_until(lambda: clients.read_once(roamer, plant.name, side, record), str(node))


def record_clocks(cluster: Cluster, record: Recorder) -> None:
    """Separate machines' clocks differ, so each plant node's is measured against this one."""
    for plant in cluster.substations:
        for node in plant.nodes:
            connection = node.connect()

            def ahead_at_most_s() -> float:
                start = time.monotonic()
                answer = connection.request("POST", "/sql", "SELECT epoch_us(now())").ok().json()
                return float(answer["rows"][0][0]) / 1e6 - start

            ahead_s = min(wait_until(ahead_at_most_s, f"clock of {node}") for _ in range(20))
            record.add("clock", source=plant.name, node=repr(node), ahead_s=ahead_s)


def record_load(cluster: Cluster, load: Load, record: Recorder) -> None:
    """Asks every node, since each plant node has spans of its own, or ones that it adopted."""
    query = load.report["query"].replace("{where}", f"source = '{load.plant.name}' AND db = 'load'")
    askers = collections.defaultdict(list)
    for node in cluster.office + load.plant.nodes:
        answer = wait_until(lambda: node.sql(query, timeout=300), f"load on {node}", 300)
        askers[tuple(sorted(map(tuple, answer["rows"])))].append(repr(node))
    found = [[nodes, series] for series, nodes in askers.items()]
    record.add("load", source=load.plant.name, acknowledged=load.report["series"], found=found)


def record_run(cluster: Cluster, storms: list[Storm], plan: Plan, record: Recorder) -> None:
    """Raises AssertionError if the system does not heal, and the record then lacks its end."""
    settle(cluster, plan.patience_s)
    record_clocks(cluster, record)
    with contextlib.ExitStack() as stack:
        loads = [
            stack.enter_context(Load(plant, rate=plan.rate, seed=plan.seed))
            for plant in cluster.substations
        ]
        with running(client_jobs(cluster, plan), record):
            time.sleep(CALM_S)
            with running([storm.run for storm in storms], record):
                time.sleep(plan.seconds)
            settle(cluster, plan.patience_s)
            record.add("mark", name="settled", at=time.monotonic())
            time.sleep(CALM_S)
            for storm in storms:
                storm.set_clocks_right()
            time.sleep(CALM_S)
        for load in loads:
            load.stop()
        settle(cluster, plan.patience_s)
        record.add("mark", name="stopped", at=time.monotonic())
        record_clocks(cluster, record)
        read_everywhere(cluster, plan, record)
        for load in loads:
            record_load(cluster, load, record)
