"""Against each release's real program, which tools/build-released builds."""

import time

import pytest

from harness import BINARY, free_hosts, site_nodes, wait_until, weir
from harness.releases import FIRST, RELEASES

BUDGET = {"budget.outage": "30s", "budget.catch_up": "3s"}
BY_HAND = "FROM samples WHERE db = '' ORDER BY key, field, time_ns"
TABLES = [
    f"SELECT key, field, time_ns, type, value, int_value, text_value {BY_HAND}",
    "SELECT key, field, value FROM latest WHERE db = '' ORDER BY ALL",
    "SELECT key, old_value, new_value FROM corrections WHERE db = '' ORDER BY ALL",
    "SELECT action, actor, detail FROM audit ORDER BY ALL",
]


each_release = pytest.mark.parametrize("released", RELEASES, ids=repr)


def upgrade(nodes):
    """As docs/operate/upgrading.md says: all nodes of a site stop, and then all start."""
    for node in nodes:
        node.kill()
    for node in nodes:
        node.command[0] = str(BINARY)
        node.start()


def blind_outage(plant, seconds):
    plant.faults(mode="blackhole")
    time.sleep(seconds)
    plant.faults(mode="pass")


def check_plant(plant, load):
    report = load.wait()
    query = report["query"].replace("{where}", f"db = '{load.db}'")
    for node in plant.nodes:
        rows = wait_until(lambda: node.sql(query))["rows"]
        assert set(map(tuple, rows)) == set(map(tuple, report["series"])), node


def wait_until_sound(cluster):
    def sound():
        for node in cluster.office + cluster.substations[0].nodes:
            assert node.status()["alarms"] == [], node
        chain = cluster.chain()
        assert (chain["state"], chain["alarms"]) == ("live", [])
        return cluster.office[0].replica_states() == ["open"] * 3

    wait_until(sound, "a cluster without alarms")


@each_release
def test_the_status_of_a_released_site_can_be_shown(released, start_cluster):
    cluster = start_cluster(settings=BUDGET, binary=released.program)
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    for node in (cluster.office[0], plant.nodes[0]):
        shown = weir("status", *node.target, check=False)
        assert shown.returncode in (0, 1, 2) and "s01" in shown.stdout, shown.stderr


@each_release
def test_the_released_folders_open_whole_with_outages_in_them(
    released, start_cluster, start_load, tmp_path
):
    cluster = start_cluster(settings=BUDGET, binary=released.program)
    plant, office = cluster.substations[0], cluster.office[0]
    load = start_load(plant, rate=5000)
    plant.write('m,id=a f=0.1,i=-7i,u=7u,b=t,s="ö" 1\nm,id=b f=2 1\nm,id=c f=3 1')
    blind_outage(plant, 5)
    plant.write("m,id=b f=2.5 1")
    period = ("--from", "1970-01-01T00:00:00Z", "--until", "1971-01-01T00:00:00Z")
    released("delete", "m,id=c", *period, "--confirm", *plant.nodes[0].target)
    secrets = {}
    for node in (office, plant.nodes[0]):
        for name in ("kept", "revoked"):
            added = released("token", "add", name, "--role", "read", *node.target)
            secrets[node, name] = added.stdout.strip()
        released("token", "revoke", "revoked", *node.target)
    cluster.wait_current(plant)
    tables = [cluster.rows(query) for query in TABLES]
    assert [len(rows) for rows in tables] == [6, 6, 1, 7]
    released("backup", tmp_path / "backup", *office.target)
    [[mark]] = cluster.rows("SELECT mark()")
    marked = f"SELECT key, value FROM values_at('2000-01-01', as_of := '{mark}') ORDER BY ALL"
    at_mark = cluster.rows(marked)
    position = cluster.chain()["applied"]

    # The second outage is still going on at the upgrade.
    plant.faults(mode="blackhole")
    time.sleep(3)
    load.stop()
    upgrade(cluster.office)
    upgrade(plant.nodes)
    assert [cluster.rows(query) for query in TABLES] == tables
    assert cluster.chain()["applied"] >= position
    plant.faults(mode="pass")
    load.check(cluster)
    [[converted]] = cluster.rows(f"SELECT convert_mark('{mark}')")
    assert at_mark and cluster.rows(marked.replace(mark, converted)) == at_mark
    check_plant(plant, load)
    assert plant.nodes[0].sql(TABLES[0])["rows"] == tables[0]
    for (node, name), secret in secrets.items():
        assert node.get("/status", token=secret).status == (200 if name == "kept" else 401)
    wait_until_sound(cluster)

    # Empty nodes copy the old files from their peers.
    cluster.replicas()[0].wipe()
    plant.followers()[0].wipe()
    for node in cluster.nodes():
        if not node.up:
            node.start()
    wait_until_sound(cluster)
    check_plant(plant, load)

    weir("verify-backup", tmp_path / "backup")
    for node in cluster.office:
        node.wipe()
    for node in cluster.office:
        weir("restore", tmp_path / "backup", "--confirm", "--config", node.folder / "weir.toml")
        node.start()
    assert [cluster.rows(query) for query in TABLES] == tables


@each_release
def test_an_upgrade_gives_no_earlier_complete_through_of_an_idle_chain(released, start_cluster):
    cluster = start_cluster(settings=BUDGET, binary=released.program)
    plant = cluster.substations[0]
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    idle_until_ns = time.time_ns() + 10 * 10**9

    def through_ns():
        return int(cluster.rows("SELECT complete_through_ns FROM chains")[0][0] or 0)

    wait_until(lambda: through_ns() > idle_until_ns)
    plant.faults(mode="blackhole")
    upgrade(cluster.office)
    # Before 0.3.0, a heartbeat's time was only in memory.
    if released in RELEASES[:2]:
        assert through_ns() == 0
        answer = cluster.office[0].post("/sql", f"FROM values_at({idle_until_ns})")
        assert answer.status == 503 and "an upgrade" in answer.text, answer.text
        assert cluster.rows("SELECT value FROM values_at('2020-01-01') WHERE key = 'm'") == [[1]]
        plant.faults(mode="pass")
    assert wait_until(through_ns) > idle_until_ns


@each_release
def test_an_upgraded_plant_does_not_send_its_history_again(released, start_cluster, start_load):
    cluster = start_cluster(
        settings={"budget.outage": "5s", "budget.catch_up": "2s"}, binary=released.program
    )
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


@each_release
def test_plant_and_office_can_be_rolled_back(released, start_cluster, tmp_path):
    cluster = start_cluster(settings=BUDGET, binary=released.program)
    plant, query = cluster.substations[0], f"SELECT value {BY_HAND}"
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    released("backup", tmp_path / "backup", *cluster.office[0].target)
    upgrade(cluster.office)
    plant.write("m value=2 2")
    cluster.wait_current(plant)
    add = ("token", "add", "interim", "--role", "read", *cluster.office[0].target)
    interim = wait_until(lambda: weir(*add), "a token").stdout.strip()

    for node in cluster.office:
        node.wipe()
        (node.folder / "access").unlink()
    for node in cluster.office:
        keep = () if released is FIRST else ("--keep", "demo,s01")
        config = ("--config", node.folder / "weir.toml")
        released("restore", tmp_path / "backup", "--confirm", *keep, *config)
        node.command[0] = str(released.program)
        node.start()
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
    for node in plant.nodes:
        node.command[0] = str(released.program)
        node.start()
    plant.write("m value=4 4")
    cluster.wait_for_state("s01", "forked")
    ruling = ("source", "new-lineage", "s01", "--reason", "rolled back", *cluster.office[0].target)
    wait_until(lambda: weir(*ruling), "a new lineage")
    cluster.wait_for_rows(query, [[1], [2], [3], [4]])


@each_release
def test_mixed_nodes_refuse_each_other_and_say_why(released, start_cluster):
    cluster = start_cluster(binary=released.program)
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    for upgraded, *older in (cluster.office, plant.nodes):
        upgrade([upgraded])
        wait_until(lambda: "mixed_releases" in upgraded.get("/status").text, "the alarm")
        assert upgraded.post("/sql", f"SELECT value {BY_HAND}").status == 503
    plant.write("m value=2 2")
    words = "Mixed releases" if released is FIRST else "alarm mixed_releases"
    for _, *older in (cluster.office, plant.nodes):
        # 0.1.0 logs only a link's first failure, which may have been the upgraded node's stop.
        if released is FIRST:
            older[0].restart()
        # A node learns of it by calling the upgraded one, and a follower may never do that.
        wait_until(
            lambda: any(words in node.log.read_text() for node in older),
            "an older node's log line",
        )
    upgrade(cluster.office)
    upgrade(plant.nodes)
    cluster.wait_for_rows(f"SELECT value {BY_HAND}", [[1], [2]])


@pytest.mark.parametrize("began_with, grew_to", [(1, 1), (2, 2), (1, 3)])
def test_a_small_released_office_opens(tmp_path, start_cluster, began_with, grew_to):
    cluster = start_cluster(binary=FIRST.program)
    plant, site, hosts = cluster.substations[0], tmp_path / "office", free_hosts(3).split(",")
    init = ("init", "office", "--dir", site, "--data", tmp_path / "data", "--plaintext")
    init += ("--source", "s01=" + cluster.chain()["keys"][0])
    FIRST(*init, "--hosts", ",".join(hosts[:began_with]))
    for node in cluster.office:
        node.kill()

    def start_new_nodes(binary):
        for node in site_nodes(site, "office", binary)[len(cluster.office) :]:
            cluster.office.append(node)
            node.start()

    cluster.office = []
    start_new_nodes(FIRST.program)
    first = cluster.office[0]
    plant.relay.restart(
        *("--set", f"relay.deliver={first.http}"),
        *("--set", f"relay.deliver_token_file={site / 'write.token'}"),
    )
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    if grew_to > began_with:
        FIRST(*init, "--update", "--hosts", ",".join(hosts))
        start_new_nodes(FIRST.program)
        for number, node in enumerate(cluster.office[1:], 2):
            peer = f"http://127.0.0.1:{int(node.http.rpartition(':')[2]) + 1}"
            addresses = ("--peer-url", peer, "--http", node.http)
            wait_until(lambda: FIRST("node", "add", f"office{number}", *addresses, *first.target))
        wait_until(lambda: first.replica_states() == ["open"] * 3, "three replicas")

    if grew_to == 2:
        refusal = weir("check", "--config", site / "office1/weir.toml", check=False)
        assert refusal.returncode == 1 and "three and more" in refusal.stderr
        weir(*init, "--update", "--hosts", ",".join(hosts))
    upgrade(cluster.office)
    start_new_nodes(BINARY)
    plant.write("m value=2 2")
    cluster.wait_for_rows(f"SELECT value {BY_HAND}", [[1], [2]])
    if grew_to > 1:
        wait_until(lambda: first.replica_states() == ["open"] * 3, "three replicas")
        first.kill()
        assert cluster.rows(f"SELECT value {BY_HAND}") == [[1], [2]]
        add = ("token", "add", "ada", "--role", "read", *cluster.office[1].target)
        wait_until(lambda: weir(*add), "a command without the first node")
