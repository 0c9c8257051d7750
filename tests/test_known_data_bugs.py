"""Known bugs that follow when rows come late."""

import re

from test_forks import VALUES, rule, with_all_stopped

from harness import wait_until, weir
from harness.known import expect, known_bug


@known_bug("files of the old history that come after the ruling never show")
def test_a_file_of_the_old_history_shows_though_it_comes_after_the_ruling(cluster):
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    plant.relay.kill()
    plant.write("m value=2 2")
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

    def shows():
        return cluster.rows(VALUES) == [[1], [2], [3]]

    wait_until(lambda: shows() or "spans_left_out" in str(cluster.chain()["alarms"]), "the files")
    expect(shows(), "the office has received a saved sample, and leaves it out")
