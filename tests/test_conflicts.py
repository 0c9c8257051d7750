"""How two histories of a plant are ordered, and what is listed where that cannot be known."""

import shutil

from test_forks import rule, with_all_stopped
from test_upgrade import upgrade

from harness import wait_until, weir
from harness.releases import THIRD

HOUR_NS = 3_600_000_000_000
VALUES = "SELECT key, value FROM samples WHERE db = '' AND key <> 'meter' ORDER BY ALL"
CONFLICTS = """SELECT key, time_ns, shown_value, lost_value, loser, reason
               FROM conflicts JOIN lineage_breaks USING (source, position) ORDER BY ALL"""
TOTAL = """SELECT total::INT, flags FROM energy_total('1970-01-01 00:00Z', '1970-01-01 04:00Z')
           WHERE key = 'meter'"""


def delete(plant, key):
    """The plant may be of an earlier release, which knows no --accept."""
    words = ("delete", key, "--from", "0", "--until", "9", "--confirm", *plant.leader().target)
    if (done := weir(*words, check=False)).returncode != 0:
        assert "--accept uncounted" in done.stderr, done.stderr
        weir(*words, "--accept=uncounted")


def return_to_a_history_that_went_on_unheard(cluster, folder):
    """The first history's last requests are older than the second's, and arrive after them."""
    plant = cluster.substations[0]

    def back_up(day):
        with_all_stopped(plant.nodes, lambda node: node.back_up(folder / day / node.name))

    def restore(day):
        with_all_stopped(plant.nodes, lambda node: node.restore(folder / day / node.name))

    plant.write("\n".join(f"meter wh={100 + 10 * hour} {hour * HOUR_NS}" for hour in range(7)))
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    back_up("monday")
    plant.write("tuesday value=1 1")
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    plant.write(f"m value=2 1\nunheard value=1 1\nmeter wh=142 {4 * HOUR_NS}")
    delete(plant, "gone")
    back_up("tuesday")
    restore("monday")
    plant.write(f"m value=3 1\ngone value=1 1\nmeter wh=143 {4 * HOUR_NS}")
    plant.faults(mode="pass")
    rule(cluster)
    cluster.wait_current(plant)
    restore("tuesday")
    rule(cluster)
    cluster.wait_current(plant)
    assert cluster.rows("SELECT count(*) FROM lineage_breaks") == [[2]]


def test_what_loses_to_the_old_history_is_listed_and_not_billed(cluster, tmp_path):
    plant = cluster.substations[0]
    return_to_a_history_that_went_on_unheard(cluster, tmp_path)
    assert cluster.rows(VALUES) == [["gone", 1], ["m", 3], ["tuesday", 1], ["unheard", 1]]
    listed = [
        ["gone", 1, 1, None, "delete", "restored"],
        ["m", 1, 3, 2, "write", "restored"],
        ["meter", 4 * HOUR_NS, 143, 142, "write", "restored"],
    ]
    assert cluster.rows(CONFLICTS) == listed
    assert cluster.rows(TOTAL) == [[None, "conflict"]]
    assert plant.nodes[0].sql("SELECT * FROM conflicts")["rows"] == []
    [[mark]] = wait_until(lambda: cluster.office[0].sql("SELECT mark()"))["rows"]

    plant.write(f"m value=2 1\nmeter wh=143 {4 * HOUR_NS}")
    delete(plant, "gone")
    cluster.wait_for_rows(CONFLICTS, [])
    assert cluster.rows(VALUES) == [["m", 2], ["tuesday", 1], ["unheard", 1]]
    assert cluster.rows(TOTAL) == [[43, "ok"]]
    as_of_mark = CONFLICTS.replace("conflicts", f"read_conflicts(as_of := '{mark}')")
    assert cluster.rows(as_of_mark) == listed


def two_breaks(site, released):
    return_to_a_history_that_went_on_unheard(site, site.folder / "copies")
    shutil.rmtree(site.folder / "copies")
    return site.rows(VALUES)


def test_the_breaks_of_release_0_3_0_read_as_before(old_site):
    cluster = old_site(THIRD, two_breaks)
    before = cluster.facts
    assert before == [["gone", 1], ["m", 2], ["tuesday", 1], ["unheard", 1]]
    upgrade(cluster.office)
    cluster.wait_for_rows(VALUES, before)
    assert cluster.rows(CONFLICTS) == []
