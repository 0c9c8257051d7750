"""Marks of earlier releases. Those of 0.2.0 and 0.1.0 hold only as 0.4.1 has converted them."""

import threading
import time

import pytest
from test_forks import at_most, rule, with_all_stopped
from test_marks_at_two_offices import SEALS_EACH_SECOND
from test_upgrade import upgrade

from harness import wait_until, weir
from harness.releases import FIFTH, FIRST, SECOND, THIRD
from harness.sensor_site import MONTHS, NS, meters

ADVICE = "convert_mark() of release 0.4.1"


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


def marks_of_both_sites(site, released):
    plant = site.substations[0]
    plant.write("m value=1 1")
    site.wait_current(plant)
    marks = [mark_at(site.office[0]), mark_at(plant.nodes[0])]
    plant.write("m value=2 1")
    return marks


def converted_marks(site, released):
    plant, marks = site.substations[0], marks_of_both_sites(site, released)
    upgrade(site.office + plant.nodes, FIFTH.program)
    site.wait_current(plant)
    return marks, [converted(site.office[0], marks[0]), converted(plant.nodes[0], marks[1])]


def start(site):
    plant = site.substations[0]
    upgrade(site.office + plant.nodes)
    site.wait_current(plant)
    return plant, site.office[0]


@pytest.mark.parametrize("released", [FIRST, SECOND], ids=repr)
def test_an_old_mark_holds_at_either_site_only_as_converted(released, old_site):
    site = old_site(released, converted_marks)
    plant, office = start(site)
    for nodes, old, new in zip([[office], plant.nodes], *site.facts):
        # It may be of another history, as of a plant that was resumed with its memory.
        assert ADVICE in value_at(nodes[0], old)
        assert ADVICE in verdict(nodes[0], f"SELECT convert_mark('{old}')")
        assert ADVICE in verdict(nodes[0], f"FROM changes(since := '{old}')")
        assert ADVICE in verdict(nodes[0], f"FROM changes(since := 'start', until := '{old}')")
        assert [value_at(node, new) for node in nodes] == [[[1]]] * len(nodes)
        assert converted(nodes[0], new) == new


def test_a_mark_of_release_0_3_0_holds_at_both_sites(old_site):
    site = old_site(THIRD, marks_of_both_sites)
    plant, office = start(site)
    answers = [value_at(node, mark) for node in (office, plant.nodes[0]) for mark in site.facts]
    assert answers == [[[1]]] * 4


def let_a_row_expire(site):
    def has_expired():
        site.wait_current(site.substations[0])
        return site.rows("SELECT key FROM samples WHERE db = ''") == [["m"]]

    site.substations[0].write("pmu hz=50 1")
    wait_until(has_expired, "expiry")


def mark_after_a_rule(site, released):
    plant, office = site.substations[0], site.office[0]
    plant.write("m value=1 1")
    let_a_row_expire(site)
    mark = mark_at(office)
    upgrade(site.office + plant.nodes, FIFTH.program)
    let_a_row_expire(site)
    return mark, converted(plant.nodes[0], mark), converted(office, mark)


def test_a_mark_of_release_0_3_0_has_the_names_of_its_rules_only_as_converted(old_site):
    site = old_site(THIRD, mark_after_a_rule, SEALS_EACH_SECOND | {"office.retention": "pmu*=2s"})
    (_, office), (mark, from_plant, new) = start(site), site.facts
    let_a_row_expire(site)

    def rules_in(mark):
        return mark.partition("@")[0].split(".")[1:]

    # It may be another office's, whose rules had expired this series.
    for unnamed in (mark, from_plant, converted(office, mark)):
        assert ADVICE in value_at(office, unnamed)
    assert value_at(office, new) == [[1]]
    assert rules_in(new) == rules_in(mark_at(office)) != []


def solar_meter():
    return next(meter for meter in meters(0) if meter.kind == "solar")


def bill(office, mark):
    period = f"{MONTHS[0] * NS}, {MONTHS[1] * NS}, as_of := '{mark}'"
    return verdict(office, f"SELECT total FROM energy_total({period}) WHERE field = 'v'")


def invoice(site, released):
    plant, office, solar = site.substations[0], site.office[0], solar_meter()
    plant.write(solar.lines())
    site.wait_current(plant)
    mark = mark_at(office)
    assert bill(office, mark) == [[solar.truths[0]]]
    plant.write(f"{solar.key} v=0 {MONTHS[1] * NS}")
    return mark, solar.truths[0]


def test_an_invoice_of_release_0_3_0_reproduces_once_its_mark_has_a_catalog(old_site):
    site = old_site(THIRD, invoice)
    (_, office), (mark, total) = start(site), site.facts
    draft = wait_until(lambda: weir("sensors", "suggest", *office.target)).stdout
    wait_until(lambda: office.request("PUT", "/admin/sensors", draft).ok())
    assert bill(office, mark) == [[None]]
    [[paired]] = verdict(office, f"SELECT convert_mark('{mark}', sensors := 'current')")
    assert bill(office, paired) == [[total]]


def marks_converted_after_a_fork(site, released):
    plant, office, copies = site.substations[0], site.office[0], site.folder / "copies"
    plant.write("m value=1 1")
    site.wait_current(plant)
    shared = mark_at(office)
    plant.write("other value=1 1")
    with_all_stopped(plant.nodes, lambda node: node.back_up(copies / node.name))
    for _ in range(200):  # so that the old history has the position of the plant's mark too
        plant.write("m value=2 1")
    site.wait_current(plant)
    of_old_history = mark_at(office)

    upgrade(site.office, FIFTH.program)
    with_all_stopped(plant.nodes, lambda node: node.restore(copies / node.name))
    plant.write("m value=3 1")
    of_new_history = mark_at(plant.nodes[0])
    rule(site)
    site.wait_for_rows("SELECT value FROM samples WHERE key = 'm'", [[3]])
    return converted(office, shared), converted(office, of_old_history), of_new_history


def test_old_marks_that_were_converted_after_a_fork_hold(old_site):
    site = old_site(SECOND, marks_converted_after_a_fork)
    (_, office), (shared, of_old_history, unconverted) = start(site), site.facts
    assert value_at(office, shared) == [[1]]
    assert value_at(office, of_old_history) == [[2]]
    assert ADVICE in value_at(office, unconverted)


def marks_on_both_sides_of_a_copy(site, released):
    plant = site.substations[0]
    node = plant.nodes[0]
    plant.write("m value=1 1")
    sound = mark_at(node)
    with_all_stopped(plant.nodes, lambda node: node.back_up(site.folder / "copies" / node.name))
    plant.write("m value=2 1")
    old = mark_at(node)
    upgrade(plant.nodes, FIFTH.program)
    return converted(node, sound), converted(node, old)


def test_a_converted_mark_is_refused_by_a_plant_that_is_restored_afterward(old_site):
    site = old_site(SECOND, marks_on_both_sides_of_a_copy)
    plant, (sound, new) = site.substations[0], site.facts
    node = plant.nodes[0]
    upgrade(plant.nodes)
    assert value_at(node, new) == [[2]]

    with_all_stopped(plant.nodes, lambda node: node.restore(site.folder / "copies" / node.name))
    while at_most(plant, int(new.split(":")[1])):
        plant.write("m value=3 1")
    assert "another history" in value_at(node, new)
    assert value_at(node, sound) == [[1]]


def mark_during_an_election(site, released):
    plant = site.substations[0]
    plant.write("m value=1 1")
    leader = plant.leader()
    asked, other = (node for node in plant.nodes if node is not leader)
    leader.pause()
    other.pause()
    time.sleep(0.3)
    threading.Timer(1.5, other.resume).start()
    mark = mark_at(asked)
    leader.resume()
    upgrade(plant.nodes, FIFTH.program)
    return converted(asked, mark)


def test_an_old_mark_that_was_taken_during_an_election_holds_as_converted(old_site):
    site = old_site(SECOND, mark_during_an_election)
    upgrade(nodes := site.substations[0].nodes)
    assert [value_at(node, site.facts) for node in nodes] == [[[1]]] * 3
