"""A chain holds data behind a gap, its plant is restored, and the office's nodes forget."""

import re
import time

import pytest
from test_backup import SMALL_BUDGET
from test_forks import VALUES, with_all_stopped
from test_office import command
from test_store import span_files
from test_upgrade import upgrade

from harness import wait_until, weir
from harness.releases import THIRD

ONE_OUTAGE = SMALL_BUDGET | {"budget.outages": 1}


def write_until(plant, is_done, what):
    def step():
        plant.write(f"filler value=1 {time.time_ns()}")
        return is_done()

    wait_until(step, what, 120)


def outlast_the_repeats(plant):
    written = plant.position()
    write_until(
        plant, lambda: plant.leader().status()["link"]["sending_after"] >= written, "the window"
    )


def has_file_through(node, position):
    return any(int(path.name.split("-")[1]) >= position for path in span_files(node))


def halt_with_a_copy_of_the_plant(cluster, tmp_path, copy_after):
    """2 is in the gap, and 3 and 4 are behind it."""
    plant = cluster.substations[0]

    def save(value):
        plant.write(f"m value={value} {value}")
        written = plant.position()
        outlast_the_repeats(plant)
        if value > 2:
            write_until(
                plant,
                lambda: all(has_file_through(node, written) for node in cluster.replicas()),
                "a file behind the gap on each replica",
            )
        if value == copy_after:
            with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))

    plant.write("m value=1 1")
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    save(2)
    outlast_the_repeats(plant)
    plant.faults(mode="pass")
    cluster.wait_for_state("s01", "halted")
    save(3)
    save(4)
    assert cluster.rows(VALUES) == [[1]]


def halt_and_restore_the_plant(cluster, tmp_path, copy_after, meanwhile=lambda: None):
    halt_with_a_copy_of_the_plant(cluster, tmp_path, copy_after)
    restore_the_plant(cluster, tmp_path, meanwhile)


def restore_the_plant(cluster, tmp_path, meanwhile):
    """It loses all that its copy lacks, and saves 5."""
    plant = cluster.substations[0]
    plant.faults(mode="blackhole")
    meanwhile()
    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    plant.write("m value=5 5")
    outlast_the_repeats(plant)
    plant.faults(mode="pass")


def restore_the_office(cluster, backup):
    for node in cluster.office:
        node.wipe()
        weir("restore", backup, "--confirm", "--config", node.folder / "weir.toml")
    for node in cluster.office:
        node.start()


def follow_the_advice(cluster):
    plant, resent = cluster.substations[0], set()

    def resend(code):
        if code not in resent:
            weir("resend", code, *plant.leader().target)
            resent.add(code)

    def rule(*accept):
        words = (
            "source",
            "new-lineage",
            "s01",
            "--order",
            "after",
            "--reason",
            "restored",
            *accept,
        )
        return weir(*words, *cluster.office[0].target, check=False).stderr

    def step():
        chain = cluster.chain()
        for alarm in chain["alarms"]:
            if alarm["code"] == "gap_unsent":
                resend(alarm["resend_code"])
        said = rule() if chain["state"] == "forked" else ""
        if quoted := re.search(r"`weir resend (\S+)`", said):
            resend(quoted[1])
        elif "--accept old-gap" in said:
            rule("--accept", "old-gap")
        assert cluster.rows(VALUES) == [[1], [2], [3], [4], [5]], (said, chain)
        return chain["state"] == "live"

    write_until(plant, step, "both histories")


@pytest.mark.parametrize("emptied", [2, 3])
def test_replicas_that_are_emptied_during_the_fork_lose_nothing(start_cluster, tmp_path, emptied):
    cluster = start_cluster(settings=ONE_OUTAGE)
    halt_and_restore_the_plant(cluster, tmp_path, copy_after=3)
    cluster.wait_for_state("s01", "forked")
    for node in cluster.replicas()[:emptied]:
        node.wipe()
        node.start()
        wait_until(lambda: node.replica_states() == ["open"] * 3, "its gate")
    follow_the_advice(cluster)


@pytest.mark.parametrize("copy_after", [3, 2], ids=["behind_the_gap", "inside_it"])
def test_a_restored_office_keeps_what_it_holds(start_cluster, tmp_path, copy_after):
    cluster = start_cluster(settings=ONE_OUTAGE)

    def meanwhile():
        command(cluster, "backup", tmp_path / "office")
        restore_the_office(cluster, tmp_path / "office")

    halt_and_restore_the_plant(cluster, tmp_path, copy_after, meanwhile)
    follow_the_advice(cluster)


def held_behind_a_gap(site, released):
    halt_with_a_copy_of_the_plant(site, site.folder / "copies", 2)


def test_what_release_0_3_0_held_behind_a_gap_is_shown_after_a_ruling(old_site):
    site = old_site(THIRD, held_behind_a_gap, SMALL_BUDGET)
    restore_the_plant(site, site.folder / "copies", lambda: upgrade(site.office))
    follow_the_advice(site)


def test_a_dismissed_history_opens_on_a_spare_office_and_goes_by_discard(start_cluster, tmp_path):
    cluster = start_cluster(settings=ONE_OUTAGE)
    plant = cluster.substations[0]

    def swap_in_the_clone(node):
        """In one stop: if the real plant ran on after its copy, that would be a fork too."""
        node.back_up(tmp_path / "real" / node.name)
        node.restore(tmp_path / "clone" / node.name)

    def is_left_out():
        return "spans_left_out" in [alarm["code"] for alarm in cluster.chain()["alarms"]]

    plant.write("m value=1 1")
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / "clone" / node.name))
    plant.write("m value=2 2")
    cluster.wait_current(plant)
    with_all_stopped(plant.nodes, swap_in_the_clone)
    plant.write("m value=99 3")
    outlast_the_repeats(plant)
    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / "real" / node.name))
    wait_until(lambda: command(cluster, "source", "dismiss-fork", "s01", "--reason", "a clone"))
    wait_until(is_left_out, "the alarm")
    assert cluster.rows(VALUES) == [[1], [2]]

    assert "earlier/s01/1" in command(cluster, "backup", tmp_path / "backup").stdout
    weir("verify-backup", tmp_path / "backup")
    restore_the_office(cluster, tmp_path / "backup")
    wait_until(is_left_out, "the alarm after a restore")
    discard = ("source", "discard", "s01", "--reason", "test data")
    assert "--accept deletion" in command(cluster, *discard, check=False).stderr
    command(cluster, *discard, "--accept", "deletion")
    wait_until(lambda: not is_left_out(), "the alarm's end")
    assert cluster.rows("SELECT count(*) FROM audit WHERE action = 'discard'") == [[1]]

    plant.faults(mode="blackhole")
    restore_the_office(cluster, tmp_path / "backup/earlier/s01/1")
    wait_until(lambda: [99] in cluster.rows(VALUES), "the clone's sample")
