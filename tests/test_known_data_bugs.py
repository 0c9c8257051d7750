"""Known bugs that follow when rows expire, come late or are lost."""

import contextlib
import re

import pytest
from test_cold import OLD, SOON, confirm, while_writing, write_and_let_go_cold
from test_forks import VALUES, rule, with_all_stopped
from test_store import SMALL_BUDGET, admin

from harness import wait_until, weir
from harness.examples import SECOND, ns
from harness.known import expect, known_bug

EDGES = [ns("2024-10-01T00:00Z") + quarter * 900 * SECOND for quarter in range(5)]


@known_bug("a total is given once the quality or serial number that withheld it has expired")
@pytest.mark.parametrize(
    "field, usual, last, flag",
    [("quality", "good", "bad", "unknown_quality"), ("serial", "A1", "B2", "exchange")],
    ids=["quality", "serial"],
)
def test_expiry_releases_no_withheld_total(start_cluster, field, usual, last, flag):
    cluster = start_cluster(settings=SMALL_BUDGET)
    plant, node = cluster.substations[0], cluster.office[0]
    for index, (time, text) in enumerate(zip(EDGES, [usual] * 4 + [last])):
        plant.write(f'meter wh={7000 + 500 * index}i,{field}="{text}" {time}')
    cluster.wait_current(plant)
    bill = f"SELECT total, flags FROM energy_total({EDGES[0]}, {EDGES[-1]}) WHERE field = 'wh'"
    cluster.wait_for_rows(bill, [[None, flag]])

    for replica in cluster.replicas():
        replica.restart("--set", f"office.retention=meter {field}=3s")
    wait_until(lambda: "has gone" in admin(node, "retention", "s01", "--confirm"), "the rule")
    fields = "SELECT DISTINCT field FROM samples WHERE key = 'meter'"
    while_writing(
        cluster,
        lambda: all(one.sql(fields)["rows"] == [["wh"]] for one in cluster.office),
        "expiry",
    )
    answer = wait_until(lambda: (reply := node.post("/sql", bill)).status < 500 and reply)
    rows = answer.json()["rows"] if answer.status == 200 else []
    expect(all(total is None for total, _ in rows), f"the bill is now {rows}")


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


@known_bug("a range whose cold object is lost everywhere cannot be given up")
def test_a_range_whose_cold_object_is_lost_can_be_given_up(start_cluster, tmp_path):
    cluster = start_cluster(settings=SOON | {"office.cold": tmp_path, "plant.retention": "3s"})
    node = cluster.office[0]
    confirm(cluster)
    write_and_let_go_cold(cluster)

    def lose_the_objects():
        for file in tmp_path.glob("spans/*/s01/*"):
            file.unlink()
        return "missing from the cold store" in node.post("/sql", OLD).text

    def give_up(*words):
        ruling = ("source", "new-lineage", "s01", "--reason", "lost")
        return weir(*ruling, *words, *node.target, check=False)

    wait_until(lose_the_objects, "the loss")
    wait_until(lambda: "cold_damaged" in str(node.status()), "the alarm")
    done = give_up()
    if risks := re.search(r"--accept ([\w,-]+)", done.stderr):
        done = give_up("--accept", risks[1])
    expect(done.returncode == 0, f"the ruling is refused: {done.stderr}")
    with contextlib.suppress(AssertionError):
        cluster.rows(OLD, timeout=15)
    expect(node.post("/sql", OLD).status == 200, "queries that reach the range still fail")
