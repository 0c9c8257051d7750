"""Closing a substation."""

import time

from test_cold import SOON, confirm, while_writing
from test_forks import with_all_stopped
from test_store import SMALL_BUDGET, span_files

from harness import wait_until, weir


def retire(node, *options):
    words = ("source", "retire", "s02", "--reason", "Closed", *options)
    return weir(*words, *node.target, check=False)


def test_a_retired_source_keeps_its_history_and_holds_nothing_up(start_cluster):
    cluster = start_cluster(substations=2)
    node, closed = cluster.office[0], cluster.substations[1]
    closed.write("meter wh=1 1")
    cluster.wait_current(closed)
    assert retire(node).returncode == 1
    for each in closed.nodes:
        each.kill()
    start, stop = time.time_ns(), time.time_ns() + 10**9
    cluster.substations[0].write(f"meter wh=5 {start}\nmeter wh=7 {stop}")

    def bill(mark=None):
        pinned = f", as_of := '{mark}'" if mark else ""
        return node.post(
            "/sql", f"SELECT total FROM energy_total({start}, {stop}{pinned}) WHERE db = ''"
        )

    def is_well():
        return weir("status", *node.target, check=False).returncode == 0

    [[before]] = cluster.rows("SELECT mark()")
    wait_until(lambda: "s02: this period needs" in bill().text)
    wait_until(lambda: retire(node).returncode == 0)
    for _ in ("before a restart", "after it"):
        assert cluster.wait_for_state("s02", "retired")["alarms"] == []
        wait_until(is_well)
        assert wait_until(lambda: bill().ok()).json()["rows"] == [[2], [None]]
        assert cluster.rows("SELECT value FROM samples WHERE time_ns = 1") == [[1]]
        [[retired]] = cluster.rows("SELECT mark()")
        with_all_stopped(cluster.office, lambda _: None)

    for each in closed.nodes:
        each.start(wait=False)
    cluster.wait_current(closed)
    for each in closed.nodes:
        each.kill()
    cluster.wait_for_state("s02", "silent")
    assert bill(retired).json()["rows"] == [[2], [None]] and bill(before).status == 409


def test_a_source_with_a_gap_is_retired_only_if_the_loss_is_accepted(start_cluster):
    budget = {"budget.outage": "3s", "budget.catch_up": "2s", "budget.outages": 1}
    cluster = start_cluster(substations=2, settings=budget, options=["--gateways"])
    node, closed = cluster.office[0], cluster.substations[1]
    cluster.wait_current(closed)
    closed.faults(mode="blackhole")
    closed.write("meter wh=1")
    closed.outlast_repeats()
    closed.faults(mode="pass")
    cluster.wait_for_state("s02", "halted")
    for each in (*closed.nodes, closed.gateway):
        each.kill()
    wait_until(lambda: "gateway_silent" in str(cluster.chain("s02")["alarms"]))
    wait_until(lambda: "--accept lost-end" in retire(node).stderr)
    wait_until(lambda: retire(node, "--accept", "lost-end").returncode == 0)
    assert cluster.wait_for_state("s02", "retired")["alarms"] == []


def test_the_rows_of_a_retired_source_expire(start_cluster):
    cluster = start_cluster(substations=2, settings=SMALL_BUDGET | {"office.retention": "5s"})
    node, closed = cluster.office[0], cluster.substations[1]
    count = "SELECT count(*) FROM samples WHERE key = 'meter' AND source = '{}'".format

    def stops_before_its_row_expires():
        for each in closed.nodes:
            if not each.up:
                each.start()
        closed.write("meter wh=1 1")
        cluster.wait_current(closed)
        for each in closed.nodes:
            each.kill()
        cluster.wait_for_state("s02", "silent")
        return cluster.rows(count("s02")) == [[1]]

    wait_until(stops_before_its_row_expires, "a silent source with a row")
    wait_until(lambda: retire(node).returncode == 0)
    working = cluster.substations[0]
    working.write("meter wh=1 1")
    cluster.wait_current(working)
    wait_until(lambda: working.write("clock v=1") or cluster.rows(count("s01")) == [[0]], "expiry")
    assert cluster.rows(count("s02")) == [[0]], "an older row of the retired source is still there"


def test_the_files_of_a_retired_source_go_cold(start_cluster, tmp_path):
    cluster = start_cluster(settings=SOON | {"office.cold": tmp_path, "office.hot": "15s"})
    node, closed = cluster.replicas()[0], cluster.substations[0]
    confirm(cluster)

    def last_position():
        return max((int(file.name[13:25]) for file in span_files(node)), default=0)

    closed.write("meter wh=1 1")
    ends = {closed.position()}
    first = min(ends)
    # The newest eight seals always stay hot.
    while_writing(cluster, lambda: ends.add(max(first, last_position())) or len(ends) > 20, "seals")
    for each in closed.nodes:
        each.kill()
    words = ("source", "retire", "s01", "--reason", "Closed", "--accept", "lost-end")
    wait_until(lambda: weir(*words, *node.target))

    def is_cold():
        holder = next(file for file in span_files(node) if int(file.name[13:25]) >= first)
        return holder.read_bytes().startswith(b"WEIRCOLD")

    wait_until(is_cold, "eviction")
    assert cluster.rows("SELECT count(*) FROM samples WHERE key = 'meter'") == [[1]]
