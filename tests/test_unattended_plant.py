"""What the office sees of a substation where nobody is, and what the plant does by itself."""

import contextlib
import datetime

from harness import Load, small_volume, wait_until, weir
from harness.collect_service import Collector, free_port
from harness.lone_plant import LonePlant


def test_the_office_sees_each_node_of_a_plant(start_cluster):
    cluster = start_cluster()
    plant = cluster.substations[0]
    dead, other = plant.followers()
    dead.kill()
    for _ in range(3):
        assert other.get("/status", token="no-token-of-this-plant").status == 401

    def seen():
        nodes = {node["name"]: node for node in cluster.chain()["plant"]["node_details"]}
        assert nodes[dead.name]["version"] is None and nodes[other.name]["refused_logins"] >= 1
        return nodes[other.name]

    node = wait_until(seen)
    assert node["version"] == other.status()["version"] and node["disk_free_bytes"] > 0
    assert not cluster.chain()["plant"]["upgrade_unfinished"]
    office = cluster.office[0]
    table = weir("status", "--sites", *office.target, check=False).stdout.splitlines()
    assert ["s01", dead.name, "down", "0"] in [line.split() for line in table]
    assert f'node="{other.name}"' in next(
        name
        for name in sorted(office.metrics(), key=lambda name: other.name not in name)
        if name.startswith("weir_site_node_info")
    )


def test_the_office_hears_of_a_lost_device(start_cluster, tmp_path):
    cluster = start_cluster()
    nobody = {"devices.meter.address": f"modbus://127.0.0.1:{free_port()}/1"}
    points = "device,address,name,kind\nmeter,holding:0,power,uint16\n"
    with Collector(tmp_path, cluster.substations[0], nobody, points):
        [alarm] = wait_until(lambda: cluster.chain()["alarms"], "an alarm at the office")
    assert alarm["code"] == "device_lost" and "meter at c1" in alarm["message"]


def test_a_trip_of_the_demos_breaker_arrives(start_cluster):
    cluster = start_cluster(options=["--devices"])
    extremes = (
        "SELECT measurement, min(value), max(value) > 0 FROM samples "
        "WHERE db = 'bay7' AND field = 'value' GROUP BY ALL ORDER BY ALL"
    )
    expected = [[name, 0, True] for name in ("breaker", "current", "power")]
    cluster.wait_for_rows(extremes, expected, timeout=120)
    assert cluster.chain()["alarms"] == []


def test_a_plant_that_runs_out_of_inodes_drops_its_oldest_files_and_seals_on(tmp_path):
    with contextlib.ExitStack() as stack:
        budget = {"budget.outage": "2s", "budget.catch_up": "1s"}
        plant = stack.enter_context(LonePlant(tmp_path, budget))
        for node in plant.nodes:
            volume = stack.enter_context(small_volume(tmp_path / node.name, 600 << 20, 130))
            stack.callback(node.kill)
            node.command += ["--set", f"node.data={volume}/data"]
        plant.start()
        stack.enter_context(Load(plant, rate=2000, duration="30m"))
        node = plant.nodes[0]
        wait_until(lambda: node.status()["kept_after"] > 0, "a dropped file", 180)
        applied = node.status()["applied"]
        wait_until(lambda: node.status()["kept_after"] > applied, "files sealed and dropped", 180)


def test_old_samples_wait_for_a_declared_wan_and_all_arrive(start_cluster, tmp_path):
    cluster = start_cluster(settings={"plant.wan_mbit": 0.4})
    plant = cluster.substations[0]
    start = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(minutes=30)
    how = {"rate": 1000, "start": f"{start:%Y-%m-%dT%H:%M:%SZ}", "duration": "3m", "batch": "10s"}
    with Load(plant, db="old", **how) as old:
        old.check(cluster)
    assert sum(node.metrics()["weir_plant_paced_writes_total"] for node in plant.nodes) > 0

    second = int(start.timestamp())
    lines = [f"loaded v={n * n * 7919 % 1000003}i {second - n}" for n in range(150_000)]
    (tmp_path / "old.lp").write_text("\n".join(lines) + "\n")
    weir("load", tmp_path / "old.lp", "--precision", "s", *plant.nodes[0].target)
    with Collector(tmp_path, plant, {}) as collector:
        collector.post("/write?db=d&precision=s", "\n".join(lines)).ok()
        query = "SELECT count(*) FROM samples WHERE key = 'loaded'"
        cluster.wait_for_rows(query, [[300_000]], timeout=120)
