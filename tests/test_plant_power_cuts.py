"""A plant with nobody there loses power, machines and disks. No saved write is lost in silence."""

from harness import Load, wait_until, weir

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
    assert survivor.name in detail
