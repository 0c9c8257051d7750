"""The collectors' clocks are right, and those of the plant's nodes are not."""

import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness import wait_until, weir
from harness.clocks import Clocks
from harness.lone_plant import LonePlant
from harness.releases import THIRD

HOUR_NS = 3600 * 10**9
LATEST = "SELECT value FROM latest WHERE key = 'breaker'"


@pytest.fixture
def clocks(cluster, tmp_path):
    plant = cluster.substations[0]
    clocks = Clocks(plant.nodes, tmp_path)
    plant.write(f"breaker closed=1 {time.time_ns() - HOUR_NS}")
    cluster.wait_current(plant)
    time.sleep(1)  # the nodes compare their clocks four times a second
    return clocks


def test_a_leader_that_is_days_slow_hides_nothing_from_latest(cluster, clocks):
    plant = cluster.substations[0]
    leader = plant.leader()
    clocks.set([leader], -2 * 86400)
    leader.post("/write", "breaker closed=0").ok()
    cluster.wait_current(plant)
    for node in (*plant.nodes, cluster.office[0]):
        assert node.sql(LATEST)["rows"] == [[0]], node


def test_a_whole_plant_that_was_days_slow_hides_nothing_from_latest(tmp_path):
    with LonePlant(tmp_path / "plant") as plant:
        plant.start()
        clocks = Clocks(plant.nodes, tmp_path)
        plant.write(f"breaker closed=1 {time.time_ns()}")
        assert plant.leader().sql("SELECT value FROM latest")["rows"] == [[1]]

        def set_all(ahead_s):
            clocks.set(plant.nodes, ahead_s)
            through = "SELECT complete_through_ns / 1e9 FROM chains"

            def has_stepped(node):
                [[through_s]] = node.sql(through)["rows"]
                return (through_s is None) == (ahead_s < 0)

            for node in plant.nodes:
                wait_until(lambda: has_stepped(node))

        set_all(-2 * 86400)
        plant.write(f"breaker closed=0 {time.time_ns()}")
        assert plant.leader().sql("SELECT count(*) FROM samples")["rows"] == [[2]]
        set_all(0)
        assert plant.leader().sql("SELECT value FROM latest")["rows"] == [[0]]


def step_back_after_a_query(plant, folder, ahead_s):
    """The breaker opened half a minute ago. Returns a time since then."""
    plant.start()
    clocks, now_ns = Clocks(plant.nodes, folder), time.time_ns()
    plant.write(f"breaker closed=1 {now_ns - HOUR_NS}\nbreaker closed=0 {now_ns - 30 * 10**9}")
    assert wait_until(lambda: plant.nodes[0].sql(LATEST))["rows"] == [[0]]
    clocks.set(plant.nodes, ahead_s)
    is_current = f"SELECT complete_through_ns >= {now_ns} FROM chains"
    for node in plant.nodes:
        wait_until(lambda: not node.sql(is_current)["rows"][0][0], "the step")
    return now_ns - 10 * 10**9


def test_a_whole_plant_that_steps_back_refuses_what_it_has_taken_back(tmp_path):
    with LonePlant(tmp_path / "plant") as plant:
        since_ns = step_back_after_a_query(plant, tmp_path, -600)
        for node in plant.nodes:
            assert node.sql("SELECT complete_through FROM chains")["rows"] == [[None]]
            answer = node.post("/sql", f"SELECT value FROM values_at({since_ns})")
            assert answer.status == 503 and "clock" in answer.text, answer.text
            before = f"SELECT value FROM values_at({since_ns - HOUR_NS // 2})"
            assert node.sql(before)["rows"] == [[1]]


@pytest.mark.parametrize("ahead_s", [-600, -2 * 86400])
def test_a_whole_plant_that_steps_back_gives_no_other_answer_until_accepted(tmp_path, ahead_s):
    with LonePlant(tmp_path / "plant") as plant:
        since_ns = step_back_after_a_query(plant, tmp_path, ahead_s)
        node, value_at = plant.nodes[0], f"SELECT value FROM values_at({since_ns})"
        for query in (LATEST, value_at):
            answer = node.post("/sql", query)
            assert answer.status == 503 and "clocks have gone back" in answer.text, answer.text
        assert "time_withheld" in [alarm["code"] for alarm in node.status()["alarms"]]

        weir("clock", "accept", "s01", "--reason", "they were fast", *plant.nodes[1].target)
        [[through_s]] = node.sql("SELECT complete_through_ns / 1e9 FROM chains")["rows"]
        assert abs(through_s - time.time() - ahead_s) < 60
        assert node.sql(value_at)["rows"] == [[None]]
        [[detail]] = node.sql("SELECT detail FROM audit WHERE action = 'clock'")["rows"]
        assert ("9m" if ahead_s == -600 else "47h") in detail and "they were fast" in detail


def test_two_nodes_whose_clocks_differ_take_no_line_without_a_time(tmp_path):
    with LonePlant(tmp_path / "plant") as plant:
        plant.start()
        clocks, (right, fast, third) = Clocks(plant.nodes, tmp_path), plant.nodes
        plant.write(f"breaker closed=1 {time.time_ns() - HOUR_NS}")
        third.kill()
        clocks.set([fast], 600)
        wait_until(lambda: right.sql("SELECT complete_through FROM chains")["rows"] == [[None]])
        answer = right.post("/write", "breaker closed=2")
        assert answer.status == 503 and "clocks agree" in answer.text, answer.text
        right.post("/write", f"breaker closed=0 {time.time_ns()}").ok()
        assert right.sql(LATEST)["rows"] == [[0]]
        earlier = f"SELECT value FROM values_at({time.time_ns() - HOUR_NS // 2})"
        assert right.sql(earlier)["rows"] == [[1]]
        clocks.set([fast], 0)
        wait_until(lambda: right.post("/write", "breaker closed=3").ok())
        assert wait_until(lambda: right.sql(LATEST))["rows"] == [[3]]


def test_latest_says_when_it_passes_over_a_fast_devices_sample(cluster):
    plant, now_ns = cluster.substations[0], time.time_ns() // 1000 * 1000
    soon_ns, far_ns = now_ns + HOUR_NS // 6, now_ns + 99 * HOUR_NS
    plant.write(
        f"a v=9 {soon_ns}\nb v=1 {now_ns}\nb v=9 {soon_ns}\nc v=2 {now_ns}\n"
        f"d v=3 {now_ns}\nd v=9 {far_ns}\ne v=9 {far_ns}"
    )
    cluster.wait_current(plant)
    for node in (plant.nodes[0], cluster.office[0], cluster.office[0]):
        rows = node.sql(
            "SELECT value, epoch_us(passed_over) * 1000 FROM latest "
            "WHERE length(key) = 1 ORDER BY key"
        )
        expected = [[None, soon_ns], [1, soon_ns], [2, None], [3, far_ns], [None, far_ns]]
        assert rows["rows"] == expected
        assert "passed over" in node.sql("SELECT value FROM latest WHERE key = 'b'")["notices"][0]
        assert node.sql("SELECT value FROM latest WHERE key = 'c'")["notices"] == []


# A device whose clock leapt by two days, beside a plant that was then suspended, saves the same.
def test_latest_names_what_it_passes_over_at_a_plant_that_began_days_slow(tmp_path):
    with LonePlant(tmp_path / "plant") as plant:
        plant.start()
        clocks = Clocks(plant.nodes, tmp_path)
        clocks.set(plant.nodes, -2 * 86400)
        for node in plant.nodes:
            node.wipe()
        for node in plant.nodes:
            node.start(env=clocks.environment(node))
        now_ns = time.time_ns()
        plant.write(f"breaker closed=1 {now_ns - 72 * HOUR_NS}\nbreaker closed=0 {now_ns}")
        plant.leader().sql(LATEST)
        clocks.set(plant.nodes, 0)
        time.sleep(1)  # the nodes compare their clocks four times a second
        latest = "SELECT value, epoch_us(passed_over) FROM latest"
        assert plant.leader().sql(latest)["rows"] == [[1, now_ns // 1000]]
        value_at = f"SELECT value FROM values_at({now_ns})"
        assert wait_until(lambda: plant.leader().sql(value_at)["rows"] == [[0]])


def test_an_office_whose_clocks_went_back_with_the_plants_waits_for_a_command(cluster, tmp_path):
    plant, through = cluster.substations[0], "SELECT complete_through_ns / 1e9 FROM chains"
    nodes = [*plant.nodes, *cluster.office]
    clocks = Clocks(nodes, tmp_path)
    clocks.set(nodes, 3600)
    plant.write(f"breaker closed=1 {time.time_ns()}")
    wait_until(lambda: (cluster.rows(through)[0][0] or 0) > time.time() + 3000, "the fast time")
    clocks.set(nodes, 0)
    wait_until(lambda: cluster.rows(through) == [[None]], "the step")
    answer = cluster.office[0].post("/sql", f"FROM values_at({time.time_ns() + HOUR_NS // 2})")
    assert answer.status == 503 and "clocks have gone back" in answer.text, answer.text
    accept = ("clock", "accept", "s01", "--reason", "a bad time server")
    wait_until(lambda: weir(*accept, *cluster.office[0].target))
    [[detail]] = cluster.rows("SELECT detail FROM audit WHERE action = 'clock'")
    assert "a bad time server" in detail and "59m" in detail, detail
    assert abs(wait_until(lambda: cluster.rows(through)[0][0]) - time.time()) < 60


def test_a_whole_plant_that_steps_back_turns_nothing_back_at_the_office(cluster, clocks):
    plant = cluster.substations[0]
    plant.write(f"breaker closed=0 {time.time_ns()}")
    cluster.wait_current(plant)
    [[before_ns]] = cluster.rows("SELECT complete_through_ns FROM chains")
    clocks.set(plant.nodes, -600)
    wait_until(lambda: (cluster.chain()["clock_offset_s"] or 0) > 500, "the step at the office")
    plant.write(f"breaker closed=2 {time.time_ns()}")
    cluster.wait_current(plant)
    assert cluster.rows(LATEST) == [[2]]
    assert cluster.rows(f"SELECT complete_through_ns >= {before_ns} FROM chains") == [[True]]


def test_one_fast_clock_at_the_office_makes_no_forecast_the_latest(cluster, tmp_path):
    plant, fast = cluster.substations[0], cluster.replicas()[0]
    Clocks([fast], tmp_path).set([fast], 3 * 3600)
    plant.write(f"breaker closed=1 {time.time_ns()}\nbreaker closed=0 {time.time_ns() + HOUR_NS}")
    cluster.wait_current(plant)
    wait_until(lambda: fast.replica_states() == ["open"] * 3, "three replicas")
    for node in cluster.office:
        assert wait_until(lambda: node.sql(LATEST))["rows"] == [[1]], node


def test_a_whole_plant_that_is_fast_vouches_for_no_instant_of_an_outage(cluster, clocks):
    plant = cluster.substations[0]
    clocks.set(plant.nodes, 3600)
    wait_until(lambda: (cluster.chain()["clock_offset_s"] or 0) < -500, "the step at the office")
    plant.faults(mode="blackhole")
    cluster.wait_for_state("s01", "silent")
    plant.write(f"breaker closed=0 {time.time_ns()}")
    now = f"SELECT value FROM values_at({time.time_ns()}) WHERE key = 'breaker'"
    assert cluster.rows(now) == [[None]]


def test_a_restored_office_vouches_for_no_instant_of_an_outage(cluster, clocks, tmp_path):
    plant = cluster.substations[0]
    clocks.set(plant.nodes, 3600)
    wait_until(lambda: (cluster.chain()["clock_offset_s"] or 0) < -500, "the step at the office")
    plant.write("clock v=1")
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    wait_until(lambda: weir("backup", tmp_path / "backup", *cluster.office[0].target))
    plant.write(f"breaker closed=0 {time.time_ns()}")
    undelivered = f"SELECT value FROM values_at({time.time_ns()}) WHERE key = 'breaker'"
    for node in cluster.office:
        node.wipe()
    for node in cluster.office:
        weir("restore", tmp_path / "backup", "--confirm", "--config", node.folder / "weir.toml")
        node.start()
    assert cluster.rows(undelivered) == [[None]]
    delivered = f"SELECT value FROM values_at({time.time_ns() - HOUR_NS // 2})"
    assert cluster.rows(delivered) == [[1]]


def test_one_slow_office_clock_hides_nothing_from_latest_of_a_slow_plant(cluster, tmp_path):
    plant, (slow, peer, third) = cluster.substations[0], cluster.replicas()
    # The true time is an hour past this machine's, so the plant and `slow` are an hour slow.
    right = [node for node in cluster.office if node is not slow]
    Clocks(right, tmp_path).set(right, 3600)
    now_ns = time.time_ns() + HOUR_NS
    plant.write(f"breaker closed=1 {now_ns - HOUR_NS}\nbreaker closed=0 {now_ns}")
    cluster.wait_current(plant)
    wait_until(lambda: peer.replica_states() == ["open"] * 3, "open replicas")
    third.kill()  # only so that the read's second replica is certain
    for node in (peer, slow):
        assert wait_until(lambda: node.sql(LATEST))["rows"] == [[0]], node


def lead_s(plant, now_s):
    [[through_ns]] = plant.leader().sql("SELECT complete_through_ns FROM chains")["rows"]
    return int(through_ns or 0) / 10**9 - now_s


def fast_time_given_up(site, released):
    plant = site.substations[0]
    right_s = int(time.time()) - int(subprocess.check_output(["/bin/date", "+%s"], env={}))
    with tempfile.TemporaryDirectory() as folder:
        clocks = Clocks(plant.nodes, Path(folder), right_s)
        plant.write("breaker closed=1 1")
        clocks.set(plant.nodes, right_s + 2 * 86400)
        wait_until(lambda: lead_s(plant, time.time()) > 86400, "a fast time")
        clocks.set(plant.nodes, right_s)
        wait_until(lambda: abs(lead_s(plant, time.time())) < 60, "the right time")


def test_a_fast_time_that_release_0_3_0_had_given_up_stays_so_after_an_upgrade(old_site, tmp_path):
    site = old_site(THIRD, fast_time_given_up)
    plant, back_s = site.substations[0], site.ended_at_s + 1 - int(time.time())
    Clocks(plant.nodes, tmp_path, back_s)
    wait_until(lambda: abs(lead_s(plant, time.time() + back_s)) < 60, "the right time")
    plant.write("breaker closed=0")
