"""A plant with nobody there loses power, machines and disks. No saved write is lost in silence."""

import contextlib

from harness import Load, free_hosts, site_nodes, wait_until, weir
from harness.lone_plant import LonePlant

VALUES = "SELECT time_ns, value FROM samples WHERE db = '' ORDER BY time_ns"


def alarms(cluster):
    return {alarm["code"] for alarm in cluster.chain()["alarms"]}


def cut_power(plant):
    for node in plant.nodes:
        if node.up:
            node.pause()
    for node in plant.nodes:
        node.kill()


def test_two_survivors_save_writes_and_the_office_gets_them_when_the_third_returns(
    start_cluster, tmp_path
):
    cluster = start_cluster()
    plant = cluster.substations[0]
    with Load(plant, rate=5000, duration="30m") as load:
        plant.write("m v=1 1\nm v=1 2")
        cluster.wait_current(plant)
        dead, survivors = plant.leader(), plant.followers()
        cut_power(plant)
        for node in survivors:
            node.start()
        plant.write("m v=2 2", timeout=30)
        for number, node in enumerate(survivors * 2):
            wait_until(lambda: node.get("/health").ok())
            node.post("/write", f"m v={number} 3").ok()
        # Its requests carry tickets.
        (tmp_path / "old.lp").write_text("m v=4 4\n")
        weir("load", tmp_path / "old.lp", "--precision", "ns", *survivors[1].target)
        wait_until(lambda: "writes_held" in alarms(cluster), "the reason at the office")
        assert cluster.rows(VALUES) == [[1, 1], [2, 1]]
        assert survivors[0].post("/sql", VALUES).status == 503

        dead.start()
        cluster.wait_for_rows(VALUES, [[1, 1], [2, 2], [3, 3], [4, 4]])
        load.stop()
        load.check(cluster)
    wait_until(lambda: not alarms(cluster), "the end of the alarms")
    assert not any(list((node.data / "interims").iterdir()) for node in survivors)


def test_writes_that_only_the_dead_node_has_come_first_though_a_survivor_was_restored(
    start_cluster, tmp_path
):
    cluster = start_cluster()
    plant = cluster.substations[0]
    plant.write("m v=1 1")
    dead, (restored, behind) = plant.leader(), plant.followers()
    restored.back_up(tmp_path / "copy")
    restored.start()
    wait_until(lambda: not dead.status()["nodes_not_ready"] and restored.sql(VALUES))
    behind.kill()
    dead.post("/write", "m v=2 2\nm v=2 3").ok()
    cut_power(plant)
    restored.restore(tmp_path / "copy")
    for node in (restored, behind):
        node.start()
    plant.write("m v=3 3", timeout=30)
    dead.start()
    cluster.wait_for_rows(VALUES, [[1, 1], [2, 2], [3, 3]])
    assert cluster.chain()["state"] != "forked"


def test_held_writes_in_a_backup_undo_no_correction(start_cluster, tmp_path):
    cluster = start_cluster()
    plant = cluster.substations[0]
    plant.write("m v=0 0")
    cluster.wait_current(plant)
    cut_power(plant)
    for node in plant.nodes[:2]:
        node.start()
    plant.write("m v=1 1", timeout=30)
    for node in plant.nodes:
        node.back_up(tmp_path / node.name)
    for node in plant.nodes:
        node.start()
    plant.write("m v=2 1")
    cluster.wait_current(plant)

    for node in plant.nodes:
        node.restore(tmp_path / node.name)
    for node in plant.nodes:
        node.start()
    plant.write("m v=3 3")
    cluster.wait_for_state("s01", "forked")
    ruling = ("source", "new-lineage", "s01", "--reason", "restored", "--order", "after")
    wait_until(lambda: weir(*ruling, *cluster.office[0].target), "the ruling")
    cluster.wait_current(plant)
    assert cluster.rows(VALUES) == [[0, 0], [1, 2], [3, 3]]


def test_the_office_hears_that_two_lost_disks_may_have_held_writes(start_cluster):
    cluster = start_cluster()
    plant = cluster.substations[0]
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    leader, (busy, survivor) = plant.leader(), plant.followers()
    plant.faults(mode="blackhole")
    wait_until(lambda: survivor.sql(VALUES))
    survivor.pause()
    leader.post("/write", "m v=2 2").ok()
    for node in (leader, busy):
        node.wipe()
    survivor.restart()
    for node in (leader, busy):
        node.start()
    plant.write("m v=3 3")
    plant.faults(mode="pass")
    cluster.wait_for_rows(VALUES, [[1, 1], [3, 3]])
    wait_until(lambda: "writes_may_be_lost" in alarms(cluster), "the alarm at the office")
    [[detail]] = cluster.rows("SELECT detail FROM audit WHERE action = 'possible-loss'")
    assert "two nodes" in detail


def add_log_node(plant, folder):
    """As the manual says: writes the site again with a fourth host, and restarts each node."""
    hosts = ",".join(node.http.removeprefix("http://") for node in plant.nodes)
    options = ["--source", plant.name, "--outbox", plant.outbox, "--dir", folder / "site"]
    options += ["--hosts", f"{hosts},{free_hosts(1)}", "--data", folder / "data", "--plaintext"]
    weir("init", "plant", "--update", *options)
    log_node = site_nodes(folder / "site", "plant")[3]
    weir("check", "--config", folder / "site/plant4/weir.toml")
    assert not (folder / "site/plant4/link.key").exists()
    for node in plant.nodes:
        node.stop()
        node.start()
        wait_until(lambda: not node.status()["nodes_not_ready"])
    return log_node


def wait_for_log_node(plant):
    wait_until(lambda: all(node.status()["log_node_counts"] for node in plant.nodes), "all four")


def test_with_a_log_node_any_three_go_on_and_lose_nothing_to_an_old_disk(tmp_path):
    with LonePlant(tmp_path) as plant, contextlib.ExitStack() as stack:
        plant.start()
        plant.write("m v=1 1")
        log_node = add_log_node(plant, tmp_path)
        stack.callback(log_node.kill)
        log_node.start()
        wait_for_log_node(plant)

        restored = plant.followers()[0]
        restored.back_up(tmp_path / "copy")
        restored.start()
        wait_until(lambda: restored.sql(VALUES))
        dead = plant.leader()
        behind = next(node for node in plant.nodes if node not in (dead, restored))
        if dead is restored:
            dead = next(node for node in plant.nodes if node not in (behind, restored))
        behind.kill()
        wait_until(lambda: dead.post("/write", "m v=2 2").ok())
        log_node.kill()
        cut_power(plant)
        restored.restore(tmp_path / "copy")
        for node in (restored, behind, log_node):
            node.start()
        plant.write("m v=3 3", timeout=30)
        assert wait_until(lambda: behind.sql(VALUES))["rows"] == [[1, 1], [2, 2], [3, 3]]
        wait_until(lambda: plant.leader().status()["link"]["files"] > 0, "files for the diode")

        log_node.wipe()
        for node in (dead, log_node):
            node.start()
        wait_for_log_node(plant)
        weir("upgrade", "wait", *dead.target)
        wait_until(lambda: not any(node.status()["alarms"] for node in plant.nodes))
