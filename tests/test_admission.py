"""What a ruling has left out comes to show."""

import re

from test_forks import VALUES, rule, with_all_stopped
from test_office import command

from harness import wait_until, weir


def test_a_file_of_the_old_history_shows_though_it_comes_after_the_ruling(cluster):
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    plant.relay.kill()
    plant.write("m value=2 2\nm value=30 3")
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
    plant.write("m value=3 3")
    rule(cluster)
    cluster.wait_for_rows(VALUES, [[1], [3]])

    for name, content in late.items():
        wait_until(lambda: cluster.office[0].request("PUT", f"/files/{name}", content).ok())

    def mark():
        return cluster.rows("SELECT mark()")[0][0]

    wait_until(lambda: "spans_left_out" in str(cluster.chain()["alarms"]), "the files")
    before = mark()
    admit = ("source", "admit", "s01", "--reason", "late files", "--accept", "mixed-histories")
    wait_until(lambda: command(cluster, *admit), "an admission")
    cluster.wait_for_rows(VALUES, [[1], [2], [3]])
    plant.write("m value=4 4")
    cluster.wait_for_rows(VALUES, [[1], [2], [3], [4]])

    marked = f"SELECT value FROM read_samples(as_of := '{before}') WHERE key = 'm' ORDER BY time"
    assert cluster.rows(marked) == [[1], [3]]
    assert cluster.rows("SELECT shown_value, lost_value FROM conflicts") == [[3, 30]]
    feed = f"SELECT value FROM changes(since := '{before}') WHERE key = 'm' ORDER BY sequence"
    assert cluster.rows(feed) == [[2], [4]]
