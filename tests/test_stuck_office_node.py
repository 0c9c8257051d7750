from test_monitoring import webhook

from harness import ROOT, wait_until, weir
from harness.program import preloadable


def test_a_node_whose_disk_hangs_is_reported_by_any_other_and_can_be_drained(cluster, tmp_path):
    plant, sick = cluster.substations[0], cluster.replicas()[-1]
    other = next(node for node in cluster.office if node not in cluster.replicas())
    library, flag = preloadable(ROOT / "tests/harness/bad_disk.c", tmp_path), tmp_path / "hung"
    with webhook() as (url, notices):
        other.restart("--set", f"alarms.webhook={url}")
        sick.kill()
        sick.start(env={"LD_PRELOAD": str(library), "BAD_DISK": str(tmp_path)})
        plant.write("m v=1 1")
        wait_until(lambda: other.replica_states() == ["open"] * 3, "three replicas")

        flag.touch()
        wait_until(lambda: weir("node", "drain", sick.name, *other.target), "the command")
        wait_until(lambda: sick not in cluster.replicas(), "the move", timeout=120)
        while (notice := notices.get(timeout=60))["code"] != "office_node_stuck":
            pass
        assert notice["subject"] == sick.name
    plant.write("m v=2 2")
    cluster.wait_for_rows("SELECT value FROM samples ORDER BY time", [[1], [2]])


def test_a_node_whose_disk_hangs_while_data_arrives_can_be_drained(cluster, start_load, tmp_path):
    plant, sick = cluster.substations[0], cluster.replicas()[-1]
    other = next(node for node in cluster.office if node not in cluster.replicas())
    library = preloadable(ROOT / "tests/harness/bad_disk.c", tmp_path)
    sick.kill()
    sick.start(env={"LD_PRELOAD": str(library), "BAD_DISK": str(tmp_path)})
    load = start_load(plant, rate=1000)
    cluster.wait_current(plant)
    wait_until(lambda: other.replica_states() == ["open"] * 3, "three replicas")

    def trails():
        replicas = other.status()["chains"][0]["replica_details"]
        applied = [replica["applied"] for replica in replicas]
        assert None not in applied, replicas
        return max(applied) - min(applied) > 100

    (tmp_path / "hung").touch()
    wait_until(trails, "a replica that is behind")
    wait_until(lambda: weir("node", "drain", sick.name, *other.target), "the command")
    wait_until(lambda: sick not in cluster.replicas(), "the move", timeout=120)
    sick.kill()
    load.stop()
    load.check(cluster)


def test_queries_go_on_beside_a_slow_disk_and_an_alarm_names_it(cluster, start_load, tmp_path):
    plant = cluster.substations[0]
    sick = [cluster.replicas()[0], plant.nodes[0]]
    library = preloadable(ROOT / "tests/harness/bad_disk.c", tmp_path)
    for node in sick:
        node.kill()
        node.start(env={"LD_PRELOAD": str(library), "BAD_DISK": str(tmp_path)})
    load = start_load(plant, rate=1000)
    (tmp_path / "slow").touch()

    def is_named(node):
        alarms = cluster.office[-1].status()["alarms"] + cluster.chain()["alarms"]
        return any(a["code"] == "disk_slow" and node.name in a["message"] for a in alarms)

    wait_until(lambda: all(map(is_named, sick)), "alarms")
    load.stop()
    load.check(cluster)
