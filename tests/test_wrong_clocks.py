"""The collectors' clocks are right, and those of the plant's nodes are not."""

import time

import pytest

from harness import wait_until, weir
from harness.clocks import Clocks
from harness.known import expect, known_bug
from harness.lone_plant import LonePlant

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
            for node in plant.nodes:
                wait_until(
                    lambda: abs(node.sql(through)["rows"][0][0] - time.time() - ahead_s) < 600
                )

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


@known_bug("a plant cannot tell clocks that step back from fast ones that are set right")
@pytest.mark.parametrize("ahead_s", [-600, -2 * 86400])
def test_a_whole_plant_that_steps_back_gives_no_other_answer(tmp_path, ahead_s):
    with LonePlant(tmp_path / "plant") as plant:
        since_ns = step_back_after_a_query(plant, tmp_path, ahead_s)
        query = LATEST if ahead_s == -600 else f"SELECT value FROM values_at({since_ns})"
        answer = plant.nodes[0].post("/sql", query)
        expect(answer.status == 503 or answer.json()["rows"] == [[0]], answer.text)


@known_bug("nothing earlier shows that a plant's clocks were slow from its first write")
def test_a_plant_that_began_days_slow_hides_nothing_from_latest(tmp_path):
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
        latest = plant.leader().sql(LATEST)["rows"]
        expect(latest == [[0]], f"latest is {latest}")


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
