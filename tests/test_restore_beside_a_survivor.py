"""A node outlasts the loss of the others, which are restored from a backup."""

import time

from test_office import alarm_codes
from test_scoped_tokens import add

from harness import wait_until, weir

ALARM_DELAY_S = 5


def test_a_survivor_that_is_one_command_behind_catches_up(cluster, tmp_path):
    first, survivor = cluster.office[0], cluster.office[3]
    cluster.wait_current(cluster.substations[0])
    wait_until(lambda: weir("backup", tmp_path, *first.target), "a backup")
    last = wait_until(lambda: add(first, "early"), "a token")
    wait_until(lambda: survivor.get("/status", token=last).ok(), "the survivor's word of it")
    survivor.kill()
    last = wait_until(lambda: add(first, "late"), "a token")
    wait_until(lambda: weir("backup", tmp_path, *first.target), "a backup")
    others = [node for node in cluster.office if node is not survivor]
    for node in others:
        node.wipe()
    for node in others:
        weir("restore", tmp_path, "--confirm", *node.command[2:])
    for node in cluster.office:
        node.start()

    def outcome():
        if any("directory_diverged" in alarm_codes(node.status()) for node in cluster.office):
            return "diverged"
        answer = survivor.post("/sql", "SELECT count(*) FROM audit WHERE detail LIKE 'added late%'")
        return answer.status == 200 and answer.json()["rows"] == [[1]]

    assert wait_until(outcome, "an outcome") != "diverged", "the survivor is only older"
    cluster.substations[0].write("after v=1 1")
    cluster.wait_current(cluster.substations[0])
    count = "SELECT count(*) FROM samples WHERE key = 'after'"
    for node in cluster.office:
        assert wait_until(lambda: node.sql(count), f"a read at {node}")["rows"] == [[1]]
    time.sleep(ALARM_DELAY_S + 1)
    assert outcome() != "diverged", "nor does the alarm come late"
