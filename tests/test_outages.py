"""The shapes of an outage, in small. A blackhole is in test_main_job.py, and a stalled outbox in
test_link_repair.py; bench/outage.py times them all."""

import contextlib
import shutil
import time

from harness import Probe, small_volume, wait_until

BUDGET = {"budget.outage": "60s", "budget.catch_up": "5s"}
LAG_SLACK_S = 2


def test_a_diode_that_queues_loses_the_rest_and_drains(start_cluster, start_load):
    cluster = start_cluster(settings={**BUDGET, "link.mbit": 20})
    plant = cluster.substations[0]
    plant.faults(mbit=20)
    load = start_load(plant, rate=3000)
    cluster.wait_current(plant)

    plant.faults(mode="queue", queue_mb=0.5)
    wait_until(lambda: plant.stats()["files_lost"] > 100, "overflow")
    assert plant.stats()["bytes_waiting"] > 400_000
    plant.faults(mode="pass", drop=0.002)
    cluster.wait_current(plant)
    load.stop()
    load.check(cluster)
    assert cluster.wait_for_state(plant.name, "live")["gaps"] == []


def test_a_slow_link_keeps_live_lag_and_shows_a_longer_catch_up(start_cluster, start_load):
    cluster = start_cluster(settings={**BUDGET, "link.mbit": 10})
    plant = cluster.substations[0]
    plant.faults(mbit=1)
    load = start_load(plant, rate=3000, incompressible=True)

    def catch_up_s():
        return (cluster.chain()["budget"] or {}).get("catch_up_s", 0)

    wait_until(lambda: catch_up_s() > 6, "longer catch-up", 120)

    with Probe(cluster, plant) as probe:
        time.sleep(5)
        assert probe.finish().quantile_s(0.99) < 10
    load.stop()
    load.check(cluster)


def test_lag_follows_a_steadily_growing_delay_through_a_restart_and_an_election(start_cluster):
    cluster = start_cluster(settings=BUDGET)
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    wait_until(lambda: cluster.chain()["lag_s"] is not None, "a lag")
    marks = []  # when each was sent, and when it was acknowledged

    def shown_lag():
        """Between the ages of the oldest mark that the answer lacks and the newest that it has."""
        sent = time.monotonic()
        plant.write(f"mark value=1 {len(marks)}")
        marks.append((sent, asked := time.monotonic()))
        [[count, lag_s]] = cluster.rows(
            "SELECT (SELECT count(*) FROM samples WHERE db = ''), lag_s FROM chains"
        )
        if lag_s is not None and count < len(marks):
            assert lag_s >= asked - marks[count][1] - LAG_SLACK_S
        if lag_s is not None and count > 0:
            assert lag_s <= time.monotonic() - marks[count - 1][0] + LAG_SLACK_S
        return lag_s

    def grow_delay(from_s, to_s):
        for delay_ms in range(from_s * 1000, to_s * 1000 + 1, 100):
            plant.faults(delay_ms=delay_ms)
            shown_lag()
            time.sleep(0.2)
        wait_until(lambda: (shown_lag() or 0) > to_s - LAG_SLACK_S, "the whole delay")
        assert cluster.chain()["lag_s"] > to_s - LAG_SLACK_S

    grow_delay(0, 4)
    cluster.replicas()[0].restart()
    plant.leader().restart()
    grow_delay(4, 8)
    plant.faults(delay_ms=0)
    wait_until(lambda: (shown_lag() or 99) < 2, "a small lag")


def test_a_full_landing_folder_empties_and_the_rest_comes_again(start_cluster, start_load):
    cluster = start_cluster(settings=BUDGET)
    plant, node = cluster.substations[0], cluster.office[2]
    with contextlib.ExitStack() as stack:
        landing = stack.enter_context(small_volume(cluster.folder / "landing", 1 << 20))
        plant.relay.restart("--set", f"relay.deliver={landing}")
        node.restart("--set", f"office.landing={landing}")
        load = start_load(plant, rate=3000)
        cluster.wait_current(plant)

        node.kill()
        wait_until(lambda: shutil.disk_usage(landing).free == 0, "full landing folder")
        time.sleep(5)
        assert "losing files" in plant.relay.log_tail()
        assert cluster.rows("SELECT count(*) > 0 FROM samples") == [[True]]

        node.start("--set", f"office.landing={landing}")
        cluster.wait_current(plant)
        load.stop()
        load.check(cluster)
        plant.faults(mode="stall")
        wait_until(lambda: not list(landing.glob("[!.]*")), "empty landing folder")
