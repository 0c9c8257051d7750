"""Marks of earlier releases. Those of 0.2.0 and 0.1.0 do not name their history."""

import threading
import time

import pytest
from test_forks import at_most, rule, with_all_stopped
from test_marks_at_two_offices import SEALS_EACH_SECOND

from harness import BINARY, wait_until, weir
from harness.releases import FIRST, SECOND, THIRD
from harness.sensor_site import MONTHS, NS, meters


def upgrade(node):
    node.command[0] = str(BINARY)


def mark_at(node):
    return wait_until(lambda: node.sql("SELECT mark()"))["rows"][0][0]


def verdict(node, query):
    """The rows, or the words of the refusal."""
    answer = wait_until(lambda: (a := node.post("/sql", query)).status != 503 and a)
    return answer.json()["rows"] if answer.status == 200 else answer.text


def value_at(node, mark):
    return verdict(node, f"SELECT value FROM read_samples(as_of := '{mark}') WHERE key = 'm'")


def converted(node, mark):
    [[new]] = verdict(node, f"SELECT convert_mark('{mark}')")
    return new


@pytest.mark.parametrize("released", [FIRST, SECOND], ids=repr)
def test_an_old_mark_holds_at_either_site_only_once_converted(released, start_cluster):
    cluster = start_cluster(binary=released.program)
    plant, office = cluster.substations[0], cluster.office[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    of_plant, of_office = mark_at(plant.nodes[0]), mark_at(office)
    plant.write("m value=2 1")
    with_all_stopped(cluster.office + plant.nodes, upgrade)
    cluster.wait_current(plant)

    # It may be of a plant history that the office never received.
    assert "convert_mark()" in value_at(office, of_office)
    assert value_at(office, converted(office, of_office)) == [[1]]
    # A plant that was resumed with its memory may have another row at that position.
    assert "convert_mark()" in value_at(plant.nodes[0], of_plant)
    new = converted(plant.nodes[0], of_plant)
    assert [value_at(node, new) for node in plant.nodes] == [[[1]]] * 3
    assert converted(plant.nodes[0], new) == new


def test_a_mark_of_release_0_3_0_holds_at_both_sites(start_cluster):
    cluster = start_cluster(binary=THIRD.program)
    plant, office = cluster.substations[0], cluster.office[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    marks = [mark_at(plant.nodes[0]), mark_at(office)]
    plant.write("m value=2 1")
    with_all_stopped(cluster.office + plant.nodes, upgrade)
    cluster.wait_current(plant)
    assert [value_at(n, mark) for n in (office, plant.nodes[0]) for mark in marks] == [[[1]]] * 4


def test_a_mark_of_release_0_3_0_gets_the_names_of_its_rules_by_conversion(start_cluster):
    settings = SEALS_EACH_SECOND | {"office.retention": "pmu*=2s"}
    cluster = start_cluster(settings=settings, binary=THIRD.program)
    plant, office = cluster.substations[0], cluster.office[0]

    def let_a_row_expire():
        def has_expired():
            cluster.wait_current(plant)
            return cluster.rows("SELECT key FROM samples WHERE db = ''") == [["m"]]

        plant.write("pmu hz=50 1")
        wait_until(has_expired, "expiry")

    def rules_in(mark):
        return mark.partition("@")[0].split(".")[1:]

    plant.write("m value=1 1")
    let_a_row_expire()
    mark = mark_at(office)
    with_all_stopped(cluster.office + plant.nodes, upgrade)
    let_a_row_expire()

    # It may be another office's, whose rules had expired this series.
    assert "convert_mark() at the office that gave it" in value_at(office, mark)
    assert "convert_mark()" in value_at(office, converted(plant.nodes[0], mark))
    new = converted(office, mark)
    assert value_at(office, new) == [[1]]
    assert rules_in(new) == rules_in(mark_at(office)) != []


def test_an_invoice_of_release_0_3_0_reproduces_once_its_mark_has_a_catalog(start_cluster):
    cluster = start_cluster(binary=THIRD.program)
    plant, office = cluster.substations[0], cluster.office[0]
    solar = next(meter for meter in meters(0) if meter.kind == "solar")
    plant.write(solar.lines())
    cluster.wait_current(plant)

    def bill(mark):
        period = f"{MONTHS[0] * NS}, {MONTHS[1] * NS}, as_of := '{mark}'"
        return verdict(office, f"SELECT total FROM energy_total({period}) WHERE field = 'v'")

    mark = mark_at(office)
    assert bill(mark) == [[solar.truths[0]]]
    plant.write(f"{solar.key} v=0 {MONTHS[1] * NS}")
    with_all_stopped(cluster.office, upgrade)
    cluster.wait_current(plant)
    draft = wait_until(lambda: weir("sensors", "suggest", *office.target)).stdout
    wait_until(lambda: office.request("PUT", "/admin/sensors", draft).ok())
    assert bill(mark) == [[None]]
    [[paired]] = verdict(office, f"SELECT convert_mark('{mark}', sensors := 'current')")
    assert bill(paired) == [[solar.truths[0]]]


def test_after_a_fork_an_old_mark_can_still_be_converted(start_cluster, tmp_path):
    cluster = start_cluster(binary=SECOND.program)
    plant, office = cluster.substations[0], cluster.office[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    shared = mark_at(office)
    plant.write("other value=1 1")
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    for _ in range(200):  # so that the old history has the position of the plant's mark too
        plant.write("m value=2 1")
    cluster.wait_current(plant)
    of_old_history = mark_at(office)

    with_all_stopped(cluster.office, upgrade)
    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    plant.write("m value=3 1")
    of_new_history = mark_at(plant.nodes[0])
    assert value_at(plant.nodes[0], of_new_history) == [[3]]
    cluster.wait_for_state("s01", "forked")
    assert "convert_mark()" in value_at(office, of_new_history)
    rule(cluster)
    cluster.wait_for_rows("SELECT value FROM samples WHERE key = 'm'", [[3]])

    assert value_at(office, converted(office, shared)) == [[1]]
    assert "convert_mark()" in value_at(office, of_new_history)
    assert "convert_mark()" in value_at(office, of_old_history)
    assert value_at(office, converted(office, of_old_history)) == [[2]]


def test_a_converted_mark_is_refused_by_a_plant_that_is_restored_afterward(start_cluster, tmp_path):
    plant = start_cluster(binary=SECOND.program).substations[0]
    node = plant.nodes[0]
    plant.write("m value=1 1")
    sound = mark_at(node)
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    plant.write("m value=2 1")
    old = mark_at(node)
    with_all_stopped(plant.nodes, upgrade)
    sound, new = converted(node, sound), converted(node, old)
    assert value_at(node, new) == [[2]]

    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    while at_most(plant, int(old.split(":")[1])):
        plant.write("m value=3 1")
    assert "convert_mark()" in value_at(node, old)
    assert "another history" in value_at(node, new)
    assert value_at(node, sound) == [[1]]


def test_an_old_mark_that_was_taken_during_an_election_holds_once_converted(start_cluster):
    plant = start_cluster(binary=SECOND.program).substations[0]
    plant.write("m value=1 1")
    leader = plant.leader()
    asked, other = (node for node in plant.nodes if node is not leader)
    leader.pause()
    other.pause()
    time.sleep(0.3)
    threading.Timer(1.5, other.resume).start()
    mark = mark_at(asked)
    leader.resume()
    with_all_stopped(plant.nodes, upgrade)
    assert "restored" not in value_at(asked, mark)
    assert value_at(asked, converted(asked, mark)) == [[1]]
