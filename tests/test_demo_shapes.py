"""The demo's gateways and second office, with each kind and number of diodes."""

import pytest

from harness import wait_until, weir

SMALL = {"budget.outage": "120s", "budget.catch_up": "4s", "office.silence": "3s"}
SHAPES = [
    "--gateways --udp",
    "--gateways --diodes 2",
    "--second-office",
    "--second-office --udp --diodes 2",
]


@pytest.mark.parametrize("shape", SHAPES)
def test_every_office_gets_all_after_an_outage(start_cluster, start_load, shape):
    cluster = start_cluster(settings=SMALL, options=shape.split())
    offices = [cluster, cluster.at_second_office()] if "second" in shape else [cluster]
    plant = cluster.substations[0]
    diodes = range(1, len(plant.relays) + 1)
    load = start_load(plant, rate=5000)
    cluster.wait_current(plant)
    for diode in diodes:
        plant.faults(diode, mode="blackhole")
    cluster.wait_for_state("s01", "silent")
    plant.faults(diodes[-1], mode="pass")
    load.stop()
    for office in offices:
        load.check(office)
    stats = plant.gateway.get("/stats").ok().json()
    assert stats["bytes_in"] > 0 and stats["bytes_out"] > 0
    if len(diodes) > 1:
        wait_until(lambda: all("diode 1: nothing" in str(o.chain()["alarms"]) for o in offices))


def test_a_demo_resumes_in_its_shape_and_refuses_another(start_cluster):
    cluster = start_cluster(options=["--gateways"])
    cluster.stop()
    refusal = weir("demo", "--dir", cluster.folder, "--udp", check=False)
    assert "holds a demo with --substations 1 --gateways" in refusal.stderr
    cluster.command.remove("--gateways")
    plant = cluster.start().substations[0]
    cluster.wait_current(plant)
    assert plant.gateway.get("/stats").ok().json()["bytes_out"] > 0
