"""More data than was planned for: a storm, a back-fill, and disks that fill."""

import contextlib
import datetime
import shutil
import time

import pytest

from harness import Probe, small_volume, wait_until

# The link has room for the usual load's repeats, but not for those of ten times as much.
TIGHT = {"budget.outage": "60s", "budget.catch_up": "5s", "link.mbit": 10}
RATE = 2000


def keeps_live_data_and_budget_through(cluster, start_load, **flood):
    plant = cluster.substations[0]
    plant.faults(mbit=10, drop=0.002)
    usual = start_load(plant, rate=RATE)
    cluster.wait_current(plant)
    with Probe(cluster, plant) as probe:
        extra = start_load(plant, db="flood", seed=2, **flood)
        extra.wait()
        time.sleep(2)
        lag_s = probe.finish().quantile_s(0.99)
    print(f"lag p99 {lag_s:.2f} s", cluster.chain()["budget"])
    assert lag_s < 10

    # With the carousels full of the flood, an outage still heals.
    assert cluster.chain()["budget"]["outage_s"] == 60
    plant.faults(mode="blackhole")
    time.sleep(5)
    plant.faults(mode="pass")
    usual.stop()
    usual.check(cluster)
    extra.check(cluster)


def test_a_tenfold_storm_starves_neither_live_data_nor_the_outage_budget(start_cluster, start_load):
    cluster = start_cluster(settings=TIGHT)
    keeps_live_data_and_budget_through(cluster, start_load, rate=9 * RATE, duration="10s")


def test_a_week_of_back_fill_arrives_beside_live_data(start_cluster, start_load):
    start = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(days=8)
    week = {"start": start.isoformat(), "duration": "168h", "batch": "1h"}
    cluster = start_cluster(settings=TIGHT)
    keeps_live_data_and_budget_through(cluster, start_load, rate=1, series=20, **week)


@contextlib.contextmanager
def disks_that_fill(nodes, folder):
    """Moves each node to an empty volume. Gives a function that fills them, and one that frees."""
    with contextlib.ExitStack() as stack:
        volumes = [stack.enter_context(small_volume(folder / n.name, 48 << 20)) for n in nodes]
        for node, volume in zip(nodes, volumes):
            node.back_up(volume / "data")
            # It was sized for a large disk, and giving it up would end the shortage.
            (volume / "data/headroom").unlink(missing_ok=True)
            node.command += ["--set", f"node.data={volume}/data"]
        for node in nodes:
            node.start()

        def fill():
            for volume in volumes:
                with contextlib.suppress(OSError):
                    (volume / "ballast").write_bytes(bytes(shutil.disk_usage(volume).free))

        def free():
            for volume in volumes:
                (volume / "ballast").unlink()

        yield fill, free


def test_a_plant_whose_disks_are_full_defers_writes_and_loses_none(cluster, start_load, tmp_path):
    plant = cluster.substations[0]
    with disks_that_fill(plant.nodes, tmp_path) as (fill, free):
        load = start_load(plant, rate=20_000)
        cluster.wait_current(plant)
        fill()
        wait_until(lambda: all(n.post("/write", "m v=1").status == 503 for n in plant.nodes), "503")
        wait_until(lambda: "disk_filling" in str(cluster.chain()["alarms"]), "alarm at the office")
        plant.nodes[0].restart()
        free()
        cluster.wait_current(plant)
        load.stop()
        load.check(cluster)


def test_an_office_whose_disks_are_full_alarms_and_loses_nothing(cluster, start_load, tmp_path):
    plant = cluster.substations[0]
    load = start_load(plant, rate=20_000)
    cluster.wait_current(plant)
    replicas = cluster.replicas()
    with disks_that_fill(replicas, tmp_path) as (fill, free):
        # An answer is no proof that all are through their gates, and a full disk would keep one in.
        for node in replicas:
            wait_until(lambda: node.replica_states() == ["open"] * 3, "three open replicas")
        cluster.wait_current(plant)
        [[count]] = cluster.rows("SELECT count(*) FROM samples")
        fill()
        for code in ("disk_filling", "store_write_failed"):
            wait_until(lambda: code in str(cluster.office[0].status()), code)
        assert cluster.rows("SELECT count(*) FROM samples")[0][0] >= count
        replicas[0].restart()
        free()
        load.stop()
        load.check(cluster)


def test_replicas_stuck_apart_never_show_less_and_resume_with_room(cluster, start_load, tmp_path):
    plant = cluster.substations[0]
    load = start_load(plant, rate=20_000)
    cluster.wait_current(plant)
    replicas = lowest, middle, highest = cluster.replicas()
    query = "SELECT count(*) FROM samples"

    def applied(node):
        details = node.status()["chains"][0]["replica_details"]
        return next(replica["applied"] for replica in details if replica["node"] == node.name)

    with contextlib.ExitStack() as stack:
        disks = {n.name: stack.enter_context(disks_that_fill([n], tmp_path)) for n in replicas}
        fill, free = ({name: disk[i] for name, disk in disks.items()} for i in (0, 1))
        for node in replicas:
            wait_until(lambda: node.replica_states() == ["open"] * 3, "three open replicas")
        for node, ahead in ((lowest, middle), (middle, highest)):
            fill[node.name]()
            wait_until(lambda: applied(ahead) > applied(node) + 100, "a replica left behind")
        fill[highest.name]()
        [[count]] = cluster.rows(query)

        # The restarted one might have confirmed more than the middle one has, and lost it.
        lowest.restart()
        states = ["gated", "open", "open"]
        wait_until(lambda: sorted(middle.replica_states()) == states, "one gated replica")
        seen = count

        def count_on(node):
            nonlocal seen
            [[now]] = node.sql(query)["rows"]
            if now < seen:
                pytest.fail(f"{node} shows {now} rows after {seen}")
            seen = now
            return now

        wait_until(lambda: count_on(middle), "an answer")
        for node in (highest, middle):
            count_on(node)
        stuck_at = seen
        # Room on one is not enough: it would pass the other, and they would be apart again.
        free[middle.name]()
        free[highest.name]()
        wait_until(lambda: count_on(middle) > stuck_at, "newer rows")
        cluster.wait_current(plant)

        free[lowest.name]()
        load.stop()
        load.check(cluster)
