"""A plant of an earlier release signs no spans, so a gateway passes on its signed packets."""

import time

import pytest

from harness import wait_until, weir
from harness.releases import RELEASES, THIRD


VALUES = "SELECT value FROM samples WHERE key = 'm' ORDER BY time"


def begin_again_with(released, plant, office_nodes):
    nodes = [*plant.nodes, plant.relay, plant.gateway, *office_nodes]
    for node in nodes:
        node.renew()
    for node in plant.nodes:
        node.command[0] = str(released.program)
        for file in node.folder.glob("outbox/*.weir"):
            file.unlink()
    for node in reversed(nodes):
        node.start()


def start_old_plant(start_cluster, settings):
    cluster = start_cluster(settings=settings, options=["--gateways"])
    [plant] = cluster.substations
    begin_again_with(THIRD, plant, cluster.office)
    plant.write("m value=1 1")
    cluster.wait_for_rows(VALUES, [[1]])
    return cluster, plant


@pytest.mark.parametrize("released", RELEASES, ids=repr)
def test_both_offices_get_all_after_an_outage_and_a_restart(released, start_cluster, start_load):
    settings = {"budget.outage": "8s", "budget.catch_up": "2s", "budget.loss": 0.05}
    cluster = start_cluster(settings=settings, options=["--second-office"])
    plant, second = cluster.substations[0], cluster.at_second_office()
    begin_again_with(released, plant, [*cluster.office, *second.office])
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


def test_the_office_knows_the_gateway_and_the_gateway_a_retirement(start_cluster):
    cluster, plant = start_old_plant(start_cluster, {})
    wait_until(lambda: cluster.chain()["gateways"], "the gateway in the status")
    for node in plant.nodes:
        node.kill()
    wait_until(lambda: cluster.chain()["at_fault"] == "plant_or_diode", "both as suspects")
    retire = ["source", "retire", "s01", "--reason", "closed", *cluster.office[0].target]
    wait_until(lambda: weir(*retire, check=False).returncode == 0, "the retirement")
    wait_until(lambda: not plant.gateway.status()["alarms"], "the end of diode_silent")


def test_a_restored_office_gets_the_repeats(start_cluster, start_load, tmp_path):
    cluster, plant = start_old_plant(start_cluster, {})
    for node in cluster.office:
        node.kill()
    for number, node in enumerate(cluster.office):
        node.back_up(tmp_path / f"office{number}")
        node.start()
    plant.write("m value=2 2")
    cluster.wait_for_rows(VALUES, [[1], [2]])
    # A flood closes a seal at once. Until then, that seal would be new to the gateway.
    with start_load(plant, rate=1_000_000, series=100, incompressible=True):
        wait_until(lambda: list(plant.leader().data.glob("store/*/*.span")), "a seal", timeout=120)
    wait_until(
        lambda: all(list(node.data.glob("chains/s01/window/*")) for node in cluster.replicas()),
        "the plant's own file at each replica",
    )
    for number, node in enumerate(cluster.office):
        node.restore(tmp_path / f"office{number}")
    for node in cluster.office:
        node.start()
    cluster.wait_for_rows(VALUES, [[1], [2]])


def test_a_retired_key_vouches_for_the_files_that_a_gateway_has_kept(start_cluster, tmp_path):
    cluster, plant = start_old_plant(
        start_cluster, {"budget.outage": "4s", "budget.catch_up": "1s"}
    )
    old = weir("key", "show", plant.nodes[0].folder / "link.key").stdout.split()[0]
    new = weir("key", "new", tmp_path / "next.key").stdout.split()[0]

    def source(verb, key):
        return (
            weir("source", verb, "s01", key, *cluster.office[0].target, check=False).returncode == 0
        )

    wait_until(lambda: source("add-key", new))
    for node in cluster.office:
        node.kill()
    plant.write("m value=2 2")
    plant.outlast_repeats()
    plant.wait_for_relay()
    plant.gateway.back_up(tmp_path / "gateway")
    plant.gateway.wipe()
    for node in (*cluster.office, plant.gateway):
        node.start()
    for node in plant.nodes:
        node.restart("--set", f"link.next_key_file={tmp_path / 'next.key'}")
    wait_until(lambda: source("retire-key", old), "the key's retirement")
    assert cluster.rows(VALUES) == [[1]]
    plant.gateway.restore(tmp_path / "gateway")
    plant.gateway.start()
    cluster.wait_for_rows(VALUES, [[1], [2]])
