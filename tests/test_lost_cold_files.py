"""Cold objects of which no copy is left."""

import contextlib
import re

from test_cold import OLD, SOON, confirm, write_and_let_go_cold

from harness import wait_until, weir
from harness.known import expect, known_bug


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
        ruling = ("source", "new-lineage", "s01", "--order", "after", "--reason", "lost")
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
