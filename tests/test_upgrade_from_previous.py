"""One node at a time, from the real program of the release before this one."""

import pytest
from test_cold import OLD, ROWS, SOON, write_and_let_go_cold
from test_follow import follow_once, replay, state_of
from test_rolling_upgrade import install, refuses_to_run
from test_upgrade import wait_until_sound

from harness import BINARY, Probe, wait_until, weir
from harness.releases import PREVIOUS


def formats_of(node):
    return node.get("/status/upgrade").json()["formats"]


def test_a_new_site_has_no_upgrade_to_finish(cluster):
    for node in cluster.office + cluster.substations[0].nodes:
        wait_until(lambda: (formats_of(node), node.metrics()["weir_upgrade_unfinished"]) == (6, 0))


def upgrade_with_a_step_back(nodes, cluster):
    """Two nodes go back after the new program has run the whole site."""
    weir("upgrade", "wait", *nodes[0].target)
    for node in nodes:
        install(node, BINARY)
    for binary in (PREVIOUS.program, BINARY):
        cluster.wait_current(cluster.substations[0])
        for node in nodes[:2]:
            install(node, binary)
    said = weir("upgrade", "finish", *nodes[0].target).stdout
    assert "now uses formats of level 6" in said and "takes a backup from before now" in said
    wait_until(lambda: all(formats_of(node) == 6 for node in nodes), "the new level")
    nodes[0].stop()
    nodes[0].command[0] = str(PREVIOUS.program)
    assert refuses_to_run(nodes[0])
    nodes[0].command[0] = str(BINARY)
    nodes[0].start()


@pytest.mark.parametrize("gateways", [[], ["--gateways"]], ids=["direct", "gateway"])
def test_both_sites_are_upgraded_under_load_and_keep_all(
    start_cluster, start_load, tmp_path, gateways
):
    (tmp_path / "cold").mkdir()
    settings = SOON | {"budget.outage": "20s", "office.cold": tmp_path / "cold"}
    cluster = start_cluster(settings=settings, binary=PREVIOUS.program, options=gateways)
    plant, office = cluster.substations[0], cluster.office[0]
    wait_until(lambda: PREVIOUS("cold", "confirm", "--redundant", *office.target))
    mark = write_and_let_go_cold(cluster)
    marked = OLD.replace("samples", f"read_samples(as_of := '{mark}')")
    at_mark = cluster.rows(marked)
    feed = ("--cursor", tmp_path / "cursor", "--where", "db = ''")
    lines = PREVIOUS("follow", "--once", *feed, *office.target).stdout.splitlines()
    wait_until(lambda: PREVIOUS("backup", tmp_path / "backup", *office.target))

    load = start_load(plant, rate=2000)
    together = cluster.office + ([plant.gateway] if plant.gateway else [])
    for node in together:
        node.stop()
        node.command[0] = str(BINARY)
    for node in together:
        node.start()
    cluster.wait_current(plant)
    with Probe(cluster, plant) as probe:
        upgrade_with_a_step_back(plant.nodes, cluster)
        probe.finish()
    plant.write("kept v=5 100")
    load.stop()
    load.check(cluster)
    cluster.wait_current(plant)
    assert (cluster.rows(OLD), cluster.rows(marked)) == (ROWS, at_mark)
    assert replay(lines + follow_once(office, *feed)) == state_of(cluster, "")
    wait_until_sound(cluster)
    weir("backup", tmp_path / "backup", *office.target)
    weir("verify-backup", tmp_path / "backup")
