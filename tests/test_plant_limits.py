"""One collector's mistake, or one back-fill, does not stop the others' live data."""

import contextlib
import datetime
import time

from harness import small_volume, wait_until
from harness.lone_plant import LonePlant


def alarms_of(node):
    return {alarm["code"]: alarm["message"] for alarm in node.status()["alarms"]}


def test_a_changing_tag_is_named_and_stopped_and_leaves_room_for_other_sensors(tmp_path):
    def junk(batch):
        return "\n".join(f"event,text={batch}-{n}-{'x' * 1000} v=1" for n in range(50))

    with LonePlant(tmp_path, {"plant.names_mb": 1}) as plant:
        plant.start()
        node = plant.leader()
        for batch in range(14):
            plant.write(junk(batch))
        wait_until(lambda: "'event' take 6" in alarms_of(node).get("names_limit", ""), "the alarm")
        answers = [node.post("/write", junk(batch)) for batch in range(14, 30)]
        assert answers[-1].status == 400 and "used up its room" in answers[-1].text
        plant.write("feeder,bay=7 volts=230")

        for node in plant.nodes:
            node.restart("--set", "plant.names_mb=4")
        for batch in range(14, 30):
            plant.write(junk(batch))
        for node in plant.nodes:
            count = wait_until(lambda: node.sql("SELECT count(*) FROM samples")["rows"], "a read")
            assert count[0][0] >= 30 * 50 + 1 and node.status()["series"] == 30 * 50 + 1
            assert "names_limit" not in alarms_of(node)


def test_a_back_fill_leaves_room_for_live_data(tmp_path, start_load):
    with contextlib.ExitStack() as stack:
        plant = stack.enter_context(LonePlant(tmp_path))
        for node in plant.nodes:
            volume = stack.enter_context(small_volume(tmp_path / node.name, 64 << 20))
            node.command += ["--set", f"node.data={volume}/data"]
        plant.start()
        start = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(days=8)
        week = {"start": start.isoformat(), "duration": "168h", "batch": "10s"}
        start_load(plant, db="old", rate=5000, series=500, incompressible=True, **week)
        live = start_load(plant, rate=2000)
        wait_until(lambda: any("back_fill_held" in alarms_of(n) for n in plant.nodes), "a hold")
        time.sleep(8)
        assert live.stop()["retries"] == 0
        assert all(node.status()["disk_free_bytes"] > 10 << 20 for node in plant.nodes)
