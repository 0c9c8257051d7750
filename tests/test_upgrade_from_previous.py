"""From the real program of the release before this one."""

import shutil
import time

import pytest
from test_cold import OLD, ROWS, SOON, write_and_let_go_cold
from test_follow import follow_once, replay, state_of
from test_rolling_upgrade import install, refuses_to_run
from test_upgrade import BUDGET, BY_HAND, blind_outage, upgrade, wait_until_sound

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
    upgrade(cluster.office + ([plant.gateway] if plant.gateway else []))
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


@pytest.mark.parametrize("one_that_had_it", ["is late", "comes back empty"])
def test_an_upgraded_office_shows_no_less_than_the_released_one_had(start_cluster, one_that_had_it):
    cluster = start_cluster(settings=BUDGET, binary=PREVIOUS.program)
    plant, (behind, first, last) = cluster.substations[0], cluster.replicas()
    query = "SELECT (SELECT count(*) FROM samples WHERE key = 'm'), complete_through_ns FROM chains"
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    behind.kill()
    plant.write("m v=2 2")
    cluster.wait_current(plant)
    # A replica saves its time once a second, so it has one on disk, and has shown a later one.
    later_ns = time.time_ns() + 2 * 10**9
    wait_until(lambda: int(cluster.rows(query)[0][1] or 0) > later_ns, "a complete_through")
    plant.faults(mode="blackhole")
    [[rows, through_ns]] = cluster.rows(query)
    assert rows == 2
    for node in cluster.office:
        node.kill()
        node.command[0] = str(BINARY)
        for cache in node.data.glob("cache/*"):
            shutil.rmtree(cache) if cache.is_dir() else cache.unlink()

    def answers(nodes):
        replies = [node.post("/sql", query) for node in nodes]
        assert {reply.status for reply in replies} <= {200, 503}
        return [reply.json()["rows"][0] for reply in replies if reply.status == 200]

    if one_that_had_it == "comes back empty":
        first.wipe()
    early = [node for node in cluster.office if node is not last]
    for node in early:
        node.start()
    seen = answers([behind, first])
    last.start()
    wait_until(lambda: seen.extend(now := answers(cluster.office)) or len(now) == len(early) + 1)
    assert {count for count, _ in seen} == {rows}
    # It may be withheld until the plant is heard again.
    assert all(int(ns) >= int(through_ns) for _, ns in seen if ns), (seen, through_ns)
    plant.faults(mode="pass")
    assert int(wait_until(lambda: cluster.rows(query)[0][1])) >= int(through_ns)


def test_the_status_of_a_released_site_can_be_shown(start_cluster):
    cluster = start_cluster(settings=BUDGET, binary=PREVIOUS.program)
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    for node in (cluster.office[0], plant.nodes[0]):
        shown = weir("status", *node.target, check=False)
        assert shown.returncode in (0, 1, 2) and "s01" in shown.stdout, shown.stderr


def test_an_upgraded_office_takes_the_released_plants_files(start_cluster, start_load):
    settings = {"budget.outage": "8s", "budget.catch_up": "2s", "budget.loss": 0.05}
    cluster = start_cluster(settings=settings | {"budget.outages": 1}, binary=PREVIOUS.program)
    plant = cluster.substations[0]
    load = start_load(plant, rate=5000)
    plant.faults(drop=0.02)
    cluster.wait_current(plant)
    upgrade(cluster.office)
    cluster.wait_current(plant)
    blind_outage(plant, 5)
    cluster.wait_current(plant)

    blind_outage(plant, 20)
    alarms = cluster.wait_for_state("s01", "halted")["alarms"]
    code = next(alarm["resend_code"] for alarm in alarms if alarm.get("resend_code"))
    wait_until(lambda: PREVIOUS("resend", code, *plant.nodes[0].target), "a resend")
    load.stop()
    load.check(cluster)
    assert cluster.chain()["plant"]["version"] == PREVIOUS.version


def test_an_upgraded_plant_does_not_send_its_history_again(start_cluster, start_load):
    settings = {"budget.outage": "5s", "budget.catch_up": "2s", "budget.outages": 1}
    cluster = start_cluster(settings=settings, binary=PREVIOUS.program)
    plant = cluster.substations[0]
    load = start_load(plant, rate=100_000, duration="5s", incompressible=True)
    load.check(cluster)
    stored = plant.leader().status()["stored_bytes"]

    def sent_during(act):
        before = plant.stats()["bytes_in"]
        act()
        time.sleep(4)
        return plant.stats()["bytes_in"] - before

    wait_until(lambda: sent_during(lambda: None) < stored / 10, "the end of the repeats")
    upgrade(cluster.office)
    assert sent_during(lambda: (upgrade(plant.nodes), cluster.wait_current(plant))) < stored / 2
    load.check(cluster)
    wait_until_sound(cluster)


def test_plant_and_office_can_be_rolled_back(start_cluster, tmp_path):
    cluster = start_cluster(settings=BUDGET, binary=PREVIOUS.program)
    plant, query = cluster.substations[0], f"SELECT value {BY_HAND}"
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    PREVIOUS("backup", tmp_path / "backup", *cluster.office[0].target)
    upgrade(cluster.office)
    plant.write("m value=2 2")
    cluster.wait_current(plant)
    add = ("token", "add", "interim", "--role", "read", *cluster.office[0].target)
    interim = wait_until(lambda: weir(*add), "a token").stdout.strip()

    for node in cluster.office:
        node.renew()
    for node in cluster.office:
        config = ("--config", node.folder / "weir.toml")
        PREVIOUS("restore", tmp_path / "backup", "--confirm", "--keep", "demo,s01", *config)
    upgrade(cluster.office, PREVIOUS.program)
    cluster.wait_for_rows(query, [[1], [2]])

    upgrade(cluster.office)
    assert {node.get("/status", token=interim).status for node in cluster.office} == {401}
    for node in plant.nodes:
        node.back_up(tmp_path / node.name)
    upgrade(plant.nodes)
    plant.write("m value=3 3")
    cluster.wait_current(plant)
    for node in plant.nodes:
        node.restore(tmp_path / node.name)
    upgrade(plant.nodes, PREVIOUS.program)
    plant.write("m value=4 4")
    cluster.wait_for_state("s01", "forked")
    ruling = ("source", "new-lineage", "s01", "--order", "after", "--reason", "rolled back")
    wait_until(lambda: weir(*ruling, *cluster.office[0].target), "a new lineage")
    cluster.wait_for_rows(query, [[1], [2], [3], [4]])
