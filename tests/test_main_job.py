"""Samples cross bad links from plants to the office, while nodes die.

WEIR_FULL_SIZE=1 runs the same stories at a real substation's rate and outage length.
"""

import os
import struct
import time

import pytest

from harness import Probe, wait_until
from harness.mid_file import MidFileKiller

FULL_SIZE = bool(os.environ.get("WEIR_FULL_SIZE"))
RATE = 150_000 if FULL_SIZE else 3000
BLACKHOLE_S = 300 if FULL_SIZE else 12
BUDGET = {} if FULL_SIZE else {"budget.outage": "60s", "budget.catch_up": "5s"}
HEALING_S = 900 if FULL_SIZE else 60


def test_the_office_equals_what_was_acknowledged_through_bad_links(start_cluster, start_load):
    cluster = start_cluster(substations=2, settings={"budget.loss": 0.1, **BUDGET})
    loads = []
    for seed, plant in enumerate(cluster.substations):
        plant.faults(drop=0.05, truncate=0.02, corrupt=0.02, duplicate=0.1, reorder=0.1, seed=seed)
        # Long enough for corrections, which come ten seconds late.
        loads.append(start_load(plant, rate=RATE, duration="14s", seed=seed))
    with Probe(cluster, cluster.substations[0]) as probe:
        for load in loads:
            load.check(cluster)
        probe.finish()
    for plant in cluster.substations:
        assert plant.stats()["files_lost"] > 0 and plant.stats()["files_damaged"] > 0


def test_the_check_notices_one_wrong_bit(cluster, start_load):
    plant = cluster.substations[0]
    load = start_load(plant, rate=1000, duration="1s")
    load.check(cluster)
    query = "SELECT key, time_ns, value FROM samples WHERE field = 'v_a' LIMIT 1"
    [[key, time_ns, value]] = cluster.rows(query)
    [bits] = struct.unpack("<Q", struct.pack("<d", value))
    [neighbour] = struct.unpack("<d", struct.pack("<Q", bits ^ 1))
    plant.write(f"{key} v_a={neighbour!r} {time_ns}", db=load.db)
    with pytest.raises(AssertionError, match="1 of .* series differ"):
        load.check(cluster)


def test_killing_the_sender_and_office_nodes_loses_nothing(start_cluster, start_load, tmp_path):
    cluster = start_cluster(settings=BUDGET)
    plant = cluster.substations[0]
    plant.faults(drop=0.002)
    killer = MidFileKiller(plant, tmp_path)
    load = start_load(plant, rate=RATE)
    with Probe(cluster, plant, marks_per_s=20) as probe:
        for replica in cluster.replicas(plant.name):
            time.sleep(20 if FULL_SIZE else 1)
            sender = killer.kill()
            replica.kill()
            cluster.wait_current(plant)
            killer.start(sender)
            replica.start()
            wait_until(lambda: replica.sql("SELECT count(*) FROM samples WHERE time_ns = 0"))
            time.sleep(2)
        load.stop()
        load.check(cluster)
        probe.finish()


def test_a_blackhole_heals_by_itself_through_a_plant_restart(start_cluster, start_load):
    cluster = start_cluster(substations=2, settings=BUDGET)
    cut, other = cluster.substations
    loads = [start_load(plant, rate=RATE) for plant in cluster.substations]
    cluster.wait_current(cut)

    def other_is_untouched_for(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            cluster.wait_current(other, timeout=10)
            assert cluster.chain(other.name)["alarms"] == []
            time.sleep(0.5)

    cut.faults(mode="blackhole")
    other_is_untouched_for(BLACKHOLE_S / 2)
    for node in cut.nodes:
        node.kill()
    for node in cut.nodes:
        node.start()
    other_is_untouched_for(BLACKHOLE_S / 2)
    stopped_at = cluster.wait_for_state(cut.name, "silent")["applied"]

    cut.faults(mode="pass", drop=0.002)
    mended = time.monotonic()
    [first, last] = wait_until(lambda: cluster.chain(cut.name)["gaps"], "gap")[0]
    assert stopped_at < first <= last
    cluster.wait_current(cut, HEALING_S)
    print(f"current {time.monotonic() - mended:.1f} s after a blackhole of {BLACKHOLE_S} s")
    for load in loads:
        load.stop()
        load.check(cluster)

    before = cut.stats()
    cut.faults(replay=100)
    wait_until(lambda: cut.stats()["files_out"] >= before["files_out"] + 100)
    time.sleep(1)
    loads[0].check(cluster)
    assert cluster.wait_for_state(cut.name, "live")["gaps"] == []


def test_a_blackhole_beyond_the_budget_halts_only_that_chain(start_cluster, start_load):
    cluster = start_cluster(
        substations=2,
        settings={"budget.outage": "5s", "budget.catch_up": "2s", "budget.outages": 1},
    )
    cut, other = cluster.substations
    load = start_load(cut, rate=RATE)
    cut.write("breaker state=1i 1", db="story")
    cluster.wait_current(cut)

    cut.faults(mode="blackhole")
    for second in range(15):
        cut.write(f"breaker state=2i 1\nlost n={second}i {second}", db="story", timeout=5)
        time.sleep(1)
    cut.faults(mode="pass")
    cut.write("breaker state=3i 1\nafter n=1i 1", db="story", timeout=5)

    chain = cluster.wait_for_state(cut.name, "halted")
    assert chain["alarms"] and chain["gaps"] and chain["newest"] > chain["applied"]
    cut.faults(replay=100)
    other.write("breaker state=1i 1")
    cluster.wait_current(other)
    time.sleep(2)
    for node in cluster.office:
        answer = node.sql("SELECT key, int_value FROM samples WHERE db = 'story'")
        assert answer["rows"] == [["breaker", 1]]
        assert answer["sources"][cut.name]["position"] < chain["gaps"][0][0]
    assert cluster.chain(cut.name)["state"] == "halted"
    assert cluster.chain(other.name)["state"] == "live"
    assert load.stop()["samples"] > 14 * RATE
