"""Queries and new rows go on when two nodes of six die, a rack does, or the power fails."""

import itertools
import shutil
import threading
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, Load, Node, wait_until, weir

COUNTS = "SELECT source, count(*) FROM samples GROUP BY source"
NEW_ROWS_WITHIN_S = 30
SHORT_REPEATS = {"budget.outage": "5s", "budget.catch_up": "2s", "budget.outages": 1}


class Reader(threading.Thread):
    """Asks those nodes in turn for all chains. No answer may have less than an earlier one."""

    def __init__(self, nodes: list[Node]):
        super().__init__()
        self.nodes = nodes
        self.counts: dict[str, int] = {}
        self.refusals: list[str] = []
        self.losses: list[str] = []
        self.ending = threading.Event()

    def __enter__(self) -> "Reader":
        self.start()
        wait_until(lambda: self.counts, "a first answer")
        return self

    def __exit__(self, *_: object) -> None:
        self.ending.set()
        self.join()
        assert not self.losses

    def run(self) -> None:
        for node in itertools.cycle(self.nodes):
            if self.ending.wait(0.02):
                return
            try:
                counts = dict(node.sql(COUNTS)["rows"])
            except (AssertionError, OSError) as error:
                self.refusals.append(f"{node}: {error}")
                continue
            if any(counts.get(source, 0) < count for source, count in self.counts.items()):
                self.losses.append(f"{node} gives {counts} after {self.counts}")
            self.counts = counts


def kill(nodes: list[Node]) -> None:
    """At one moment, so that none notices the death of another."""
    for node in nodes:
        node.pause()
    for node in nodes:
        node.kill()


def await_safety(cluster: Cluster, *more: str) -> None:
    wait_until(cluster.office[0].status, "the office")
    weir("upgrade", "wait", "--timeout", "90s", *more, *cluster.office[0].target)


def alarm_codes(cluster: Cluster) -> list[str]:
    return [alarm["code"] for alarm in cluster.chain()["alarms"]]


@pytest.fixture
def site(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(substations=3)
    for plant in cluster.substations:
        cluster.wait_current(plant)
    await_safety(cluster)
    return cluster


@pytest.fixture
def loads(site: Cluster, start_load: Callable[..., Load]) -> list[Load]:
    return [start_load(plant, rate=1000) for plant in site.substations]


def assert_all_goes_on(cluster: Cluster) -> None:
    for plant in cluster.substations:
        cluster.wait_current(plant, NEW_ROWS_WITHIN_S)
    assert cluster.rows("SELECT action FROM audit WHERE action = 'override'") == []


def assert_nothing_is_lost(cluster: Cluster, loads: list[Load]) -> None:
    for load in loads:
        load.stop()
        load.check(cluster)


@pytest.mark.parametrize("survivor", range(3))
def test_two_replicas_of_a_chain_die_at_once(
    site: Cluster, loads: list[Load], survivor: int
) -> None:
    dead = site.replicas()
    del dead[survivor]
    with Reader([node for node in site.office if node not in dead]) as reader:
        kill(dead)
        assert_all_goes_on(site)
        assert not reader.refusals
        for node in dead:
            node.start()
        await_safety(site)
    assert_nothing_is_lost(site, loads)


def test_a_rack_dies(site: Cluster, start_load: Callable[..., Load]) -> None:
    for node, zone in zip(site.office, "aabbcc"):
        node.kill()
        node.command += ["--set", f"node.zone={zone}"]
    for node in site.office:
        node.start()
    loads = [start_load(plant, rate=1000) for plant in site.substations]
    wait_until(lambda: len(site.office[0].status()["losses"]) > 5, "the zones")
    await_safety(site, "--zone", "b")
    with Reader(site.office[:2] + site.office[4:]) as reader:
        kill(site.office[2:4])
        assert_all_goes_on(site)
        assert not reader.refusals
    assert_nothing_is_lost(site, loads)


def test_after_a_power_cut_one_replica_is_dead_and_one_has_an_old_disk(
    site: Cluster, loads: list[Load], tmp_path: Path
) -> None:
    dead, old, _ = site.replicas()
    living = [node for node in site.office if node is not dead]
    with Reader(living):
        old.back_up(tmp_path / "old")
        old.start()
        await_safety(site)
        assert_all_goes_on(site)
        kill(site.office)
        old.restore(tmp_path / "old")
        for node in living:
            node.start(wait=False)
        assert_all_goes_on(site)
    assert_nothing_is_lost(site, loads)


def test_a_chain_whose_replicas_all_return_empty_is_refused_until_an_override(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(settings=SHORT_REPEATS)
    plant, replicas = cluster.substations[0], cluster.replicas()
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    plant.relay.kill()
    with Reader([node for node in cluster.office if node not in replicas]):
        kill(cluster.office)
        for node in replicas:
            shutil.rmtree(node.data / "chains")
        for node in cluster.office:
            shutil.rmtree(node.data / "cache", ignore_errors=True)
            node.start()
        wait_until(lambda: "chain_lost" in alarm_codes(cluster), "the alarm")
        for node in cluster.office:
            refusal = node.post("/sql", COUNTS)
            assert refusal.status == 503 and "s01" in refusal.text

    weir("override", "s01", "--confirm", *cluster.office[0].target)
    assert cluster.rows(COUNTS) == []
    assert cluster.rows("SELECT action FROM audit WHERE action = 'override'") == [["override"]]
