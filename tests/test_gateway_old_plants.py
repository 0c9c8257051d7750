"""A plant of an earlier release signs no spans, so a gateway passes on its signed packets."""

import time

import pytest

from harness.releases import RELEASES


@pytest.mark.parametrize("released", RELEASES, ids=repr)
def test_both_offices_get_all_after_an_outage_and_a_restart(released, start_cluster, start_load):
    settings = {"budget.outage": "8s", "budget.catch_up": "2s", "budget.loss": 0.05}
    cluster = start_cluster(settings=settings, options=["--second-office"])
    plant, second = cluster.substations[0], cluster.at_second_office()
    nodes = [*plant.nodes, plant.relay, plant.gateway, *cluster.office, *second.office]
    for node in nodes:
        node.wipe()
    for node in plant.nodes:
        node.command[0] = str(released.program)
        for file in node.folder.glob("outbox/*.weir"):
            file.unlink()
    for node in reversed(nodes):
        node.start()
    load = start_load(plant, rate=5000)
    plant.faults(drop=0.02)
    second.wait_current(plant)

    for node in second.office:
        node.kill()
    plant.faults(mode="blackhole")
    time.sleep(5)
    plant.faults(mode="pass")
    cluster.wait_current(plant)
    plant.gateway.restart()
    for node in second.office:
        node.start()
    load.stop()
    for office in (cluster, second):
        load.check(office)
        assert office.chain()["plant"]["version"] == released.version
