"""A plant's replicated log repairs itself, on real processes and disks."""

import pytest

from harness import wait_until
from harness.lone_plant import LonePlant

VALUES = "SELECT value FROM samples WHERE db = '' ORDER BY time_ns"


@pytest.fixture
def plant(tmp_path):
    with LonePlant(tmp_path, {}) as lone:
        lone.start()
        yield lone


def values(node):
    return [row[0] for row in wait_until(lambda: node.sql(VALUES), VALUES)["rows"]]


def test_a_damaged_log_is_refetched(plant):
    for number in range(20):
        plant.write(f"m v={number} {number}")
    victim = plant.followers()[0]
    assert values(victim) == list(range(20))
    victim.kill()
    segment = max((victim.data / "log/entries").glob("*.log"))
    contents = bytearray(segment.read_bytes())
    contents[len(contents) // 3] ^= 1
    segment.write_bytes(contents)

    victim.start()
    assert values(victim) == list(range(20))
    assert victim.metrics()["weir_log_repairs_total"] == 1


def test_two_nodes_come_back_from_a_blackout_once_the_third_is_voted_out(plant):
    plant.write("m v=1 1")
    leader = plant.leader()
    dead, other = plant.followers()
    dead.kill()
    wait_until(lambda: leader.metrics()["weir_log_voted_out"] == 1, timeout=120)
    plant.write("m v=2 2")

    leader.kill()
    other.kill()
    leader.wipe()
    leader.start()
    other.start()
    plant.write("m v=3 3")
    assert values(leader) == [1, 2, 3]

    dead.start()
    assert values(dead) == [1, 2, 3]
    wait_until(lambda: plant.leader().metrics()["weir_log_voted_out"] == 0)
