"""What a ruling has left out comes to show."""

import re

from test_forks import VALUES, rule, with_all_stopped
from test_office import command
from test_store import SMALL_BUDGET

from harness import wait_until, weir


def rebuild_the_plant_and_keep_its_last_files(cluster, last_lines):
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    plant.relay.kill()
    plant.write(last_lines)
    saved = plant.position()

    def waiting_files():
        return sorted(file for node in plant.nodes for file in node.folder.glob("outbox/*.weir"))

    def carries_the_write(file):
        text = weir("inspect", file).stdout
        newest = int(re.search(r"newest +position (\d+)", text)[1])
        return newest >= saved and re.search(r"packets +[1-9]", text)

    wait_until(lambda: any(map(carries_the_write, waiting_files())), "a file with the write")
    for node in plant.nodes:
        node.kill()
    late = {file.name: file.read_bytes() for file in waiting_files()}
    for file in waiting_files():
        file.unlink()
    plant.relay.start()
    with_all_stopped(plant.nodes, lambda node: node.wipe())
    return late


def deliver(cluster, late):
    for name, content in late.items():
        wait_until(lambda: cluster.office[0].request("PUT", f"/files/{name}", content).ok())
    wait_until(lambda: "spans_left_out" in str(cluster.chain()["alarms"]), "the files")


def admit(cluster):
    words = ("source", "admit", "s01", "--reason", "late files", "--accept", "mixed-histories")
    wait_until(lambda: command(cluster, *words), "an admission")


def test_a_file_of_the_old_history_shows_though_it_comes_after_the_ruling(cluster):
    plant = cluster.substations[0]
    late = rebuild_the_plant_and_keep_its_last_files(cluster, "m value=2 2\nm value=30 3")
    plant.write("m value=3 3")
    rule(cluster)
    cluster.wait_for_rows(VALUES, [[1], [3]])

    deliver(cluster, late)
    before = cluster.rows("SELECT mark()")[0][0]
    admit(cluster)
    cluster.wait_for_rows(VALUES, [[1], [2], [3]])
    plant.write("m value=4 4")
    cluster.wait_for_rows(VALUES, [[1], [2], [3], [4]])

    marked = f"SELECT value FROM read_samples(as_of := '{before}') WHERE key = 'm' ORDER BY time"
    assert cluster.rows(marked) == [[1], [3]]
    assert cluster.rows("SELECT shown_value, lost_value FROM conflicts") == [[3, 30]]
    feed = f"SELECT value FROM changes(since := '{before}') WHERE key = 'm' ORDER BY sequence"
    assert cluster.rows(feed) == [[2], [4]]


def test_a_value_stays_away_though_its_correction_has_expired(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "brief*=4s"})
    plant = cluster.substations[0]
    late = rebuild_the_plant_and_keep_its_last_files(cluster, "m value=2 2\nbrief value=1 1")
    plant.write("m value=3 3")
    rule(cluster)
    cluster.wait_for_rows(VALUES, [[1], [3]])
    brief = "SELECT value FROM samples WHERE key = 'brief'"

    def shows_while_the_plant_writes(rows):
        plant.write("beat value=1")
        return cluster.rows(brief) == rows

    plant.write("brief value=2 1")
    wait_until(lambda: shows_while_the_plant_writes([[2]]), "the correction")
    wait_until(lambda: shows_while_the_plant_writes([]), "its expiry")
    deliver(cluster, late)
    admit(cluster)
    plant.write("m value=4 4")
    cluster.wait_for_rows(VALUES, [[1], [2], [3], [4]])
    assert cluster.rows(brief) == []
