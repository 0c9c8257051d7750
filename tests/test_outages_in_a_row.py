"""The tail of a plant's repeats, beside nodes of the release before, which know of none."""

import time

import pytest

from harness import BINARY
from harness.releases import PREVIOUS

BUDGET = {"budget.outage": "8s", "budget.catch_up": "2s"}


def install(nodes, binary):
    for node in nodes:
        node.command[0] = str(binary)
        node.restart()


def save_until_it_leaves_the_window(plant, line):
    plant.write(line)
    plant.outlast_repeats()


@pytest.mark.parametrize("options", [[], ["--gateways"]], ids=["office", "gateway"])
def test_receivers_of_the_release_before_heal_from_the_tail(start_cluster, start_load, options):
    cluster = start_cluster(binary=PREVIOUS.program, settings=BUDGET, options=options)
    [plant] = cluster.substations
    install(plant.nodes, BINARY)
    load = start_load(plant, rate=1000)
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    save_until_it_leaves_the_window(plant, "m value=1 1")
    plant.faults(mode="pass")
    cluster.wait_for_rows("SELECT value FROM samples WHERE key = 'm'", [[1]])
    load.stop()
    load.check(cluster)


def test_a_plant_with_a_tail_can_go_back_and_forth(start_cluster, start_load):
    cluster = start_cluster(binary=PREVIOUS.program, settings=BUDGET)
    [plant] = cluster.substations
    load = start_load(plant, rate=1000)
    for binary in (BINARY, PREVIOUS.program, BINARY):
        for node in plant.nodes:
            install([node], binary)
            cluster.wait_current(plant)
        save_until_it_leaves_the_window(plant, f"m value=1 {time.time_ns()}")
    load.stop()
    load.check(cluster)
    assert cluster.rows("SELECT count(*) FROM samples WHERE key = 'm'") == [[3]]
