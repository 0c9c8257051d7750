"""Each example of docs/billing.md, against what the meters really consumed."""

import itertools
import json
import random
import time

import pytest

from harness import wait_until, weir
from harness.examples import SECOND, Examples, ns

EXAMPLES = Examples("billing.md")  # in UTC, as when pasted into the console
QUARTER = 900 * SECOND
START, STOP = ns("2024-10-01T00:00:00+02:00"), ns("2024-11-01T00:00:00+01:00")
EDGES = range(START, STOP + 1, QUARTER)
QUARTERS = len(EDGES) - 1
MODULUS = 100_000_000


def consumption(meter):
    rng = random.Random(meter)
    return [rng.randrange(200, 900) for _ in range(QUARTERS)]


def register(meter, first):
    return list(itertools.accumulate(consumption(meter), initial=first))


def readings():
    """By meter, (edge, register, serial). Meter 1 is sound, and each other has one trouble."""
    troubled = {
        1: register(1, 2**63 + 5),
        2: [value % MODULUS for value in register(2, MODULUS - 500_000)],
        3: [0 if i == 100 else value for i, value in enumerate(register(3, 7000))],
        4: [None if 50 <= i < 60 else value for i, value in enumerate(register(4, 7000))],
        5: [value + (300 if i >= 700 else 0) for i, value in enumerate(register(5, 7000))],
    }
    return {
        meter: [
            (i, value, "B" if meter == 5 and i >= 700 else "A")
            for i, value in enumerate(values)
            if value is not None
        ]
        for meter, values in troubled.items()
    }


def write_meters(cluster):
    rng = random.Random(0)
    for meter, taken in readings().items():
        jitter = (lambda: rng.randrange(-9 * SECOND, 9 * SECOND)) if meter == 2 else int
        lines = (
            f'meter,id={meter} wh={value}u,serial="{serial}" {EDGES[i] + jitter()}'
            for i, value, serial in taken
        )
        cluster.substations[meter % len(cluster.substations)].write("\n".join(lines))
    for plant in cluster.substations:
        cluster.wait_current(plant)


@pytest.fixture(scope="module")
def node(shared_cluster):
    write_meters(shared_cluster)
    return shared_cluster.office[1]


def test_every_example_is_tested():
    assert EXAMPLES.unused_in("tests/test_billing.py") == []


def test_quarter_hours_are_exact_or_flagged(node):
    rows = EXAMPLES.rows(node, "Energy per quarter hour")
    expected = {m: [[wh, "ok"] for wh in consumption(m)] for m in range(1, 6)}
    wrap = next(i for i, value in enumerate(register(2, MODULUS - 500_000)) if value >= MODULUS)
    expected[2][wrap - 1] = [None, "reset"]
    expected[3][99:101] = [[None, "missing,stray_zero"], [sum(consumption(3)[99:101]), "gap"]]
    expected[4][49:60] = [[None, "missing"]] * 10 + [[sum(consumption(4)[49:60]), "gap"]]
    expected[5][699][0] += 300  # only its serial number tells
    assert rows == [
        [f"meter,id={meter}", start, *quarter]
        for meter, quarters in expected.items()
        for start, quarter in zip(EDGES, quarters)
    ]


def test_local_days_have_92_to_100_quarters(node):
    used = consumption(1)[25 * 96 :]
    local = Examples("billing.md", "Europe/Stockholm")
    assert local.rows(node, "Local days, with the session's zone set") == [
        ["2024-10-26", 96, sum(used[:96])],
        ["2024-10-27", 100, sum(used[96:196])],
        ["2024-10-28", 96, sum(used[196:292])],
    ]
    spring = "SELECT count(*) FROM energy('2024-03-31', '2024-04-01') WHERE key = 'meter,id=1'"
    answer = node.post("/sql?time_zone=Europe/Stockholm", spring + " AND field = 'wh'")
    assert answer.ok().json()["rows"] == [[92]]


def test_the_invoice_adds_up_and_shows_what_is_missing(node):
    def line(meter, inexact=0, missing=0, to_settle=0, unknown=0):
        coverage = pytest.approx(1 - inexact / QUARTERS)
        return [
            f"meter,id={meter}",
            sum(consumption(meter)) - unknown,
            coverage,
            missing,
            to_settle,
        ]

    assert EXAMPLES.rows(node, "Invoice with coverage") == [
        line(1),
        line(2),
        line(3, inexact=2, missing=1),
        line(4, inexact=11, missing=10),
        line(5, inexact=1, to_settle=1, unknown=consumption(5)[699]),
    ]


def test_a_mark_that_was_cut_or_mistyped_is_refused(node):
    [[mark]] = EXAMPLES.rows(node, "Take a mark")
    for text in (mark.split(",")[0], mark.split(",")[1], mark.replace("s01:", "s01:0"), mark[:-1]):
        refusal = node.post("/sql", f"FROM energy('2024-10-01', '2024-10-02', as_of := '{text}')")
        assert refusal.status == 400 and "whole and unchanged" in refusal.text


def test_a_wild_last_reading_is_to_be_settled(cluster):
    registers = [*register(1, 7000)[:-1], 4_294_967_295]
    lines = (f"meter,id=1 wh={value}u {edge}" for value, edge in zip(registers, EDGES))
    cluster.substations[0].write("\n".join(lines))
    cluster.wait_current(cluster.substations[0])
    [[*_, to_settle]] = EXAMPLES.rows(cluster.office[0], "Invoice with coverage")
    assert to_settle == 1


def test_an_invoice_is_reproduced_after_corrections_and_deletes(cluster):
    write_meters(cluster)
    plant, node = cluster.substations[0], cluster.office[0]
    [[mark]] = EXAMPLES.rows(node, "Take a mark")
    billed = EXAMPLES.rows(node, "Bill as of a mark", mark)
    assert billed[0] == ["meter,id=1", sum(consumption(1))]
    assert billed == [line[:2] for line in EXAMPLES.rows(node, "Invoice with coverage")]

    began = time.time_ns() // SECOND * SECOND
    old = register(1, 2**63 + 5)[-1]
    plant.write(f"meter,id=1 wh={old + 7}u {STOP}\nmeter,id=6 wh=1u {START}")
    plant.write(f"meter,id=1 wh={old + 7}u {STOP}")
    target = [*plant.leader().target, "--confirm"]
    weir("delete", "meter,id=3", "--field=wh", f"--from={START}", f"--until={EDGES[9]}", *target)
    cluster.wait_current(plant)

    assert EXAMPLES.rows(node, "Bill as of a mark", mark) == billed
    [[now]] = EXAMPLES.rows(node, "Take a mark")
    rebilled = EXAMPLES.rows(node, "Bill as of a mark", now)
    assert (rebilled[0][1], rebilled[2][1]) == (billed[0][1] + 7, sum(consumption(3)[9:]))
    [corrected] = EXAMPLES.rows(node, "What was corrected")
    assert corrected[:4] == ["meter,id=1", STOP, old, old + 7]
    assert began <= ns(corrected[4]) <= time.time_ns()
    [deleted] = EXAMPLES.rows(node, "What was deleted")
    assert deleted[:4] == ["meter,id=3", "wh", START, EDGES[9] - 1] and deleted[4]


def test_an_undelivered_period_is_refused(start_cluster):
    cluster = start_cluster(substations=2)
    node, (good, cut) = cluster.office[0], cluster.substations
    cluster.wait_current(cut)
    cut.faults(mode="blackhole")
    cluster.wait_for_state("s02", "silent")
    stop = time.time_ns() // SECOND - 2
    cluster.wait_current(good)

    states = wait_until(
        lambda: [
            r for r in EXAMPLES.rows(node, "How far each source has delivered") if r[1] != "live"
        ],
        "a silent source",
    )
    assert [row[:2] for row in states] == [["s02", "silent"]]
    period = f"to_timestamp({stop - 900}), to_timestamp({stop}), tolerance := '0s'"
    invoice = f"SELECT sum(energy) FROM energy({period}) WHERE measurement = 'meter'"
    refusal = node.post("/sql", invoice)
    assert refusal.status == 409 and "s02" in json.loads(refusal.body)["error"]
    assert node.sql(invoice + " AND source <> 's02'")["notices"] == []
    [notice] = node.sql("SELECT count(*) FROM samples WHERE false OR key = 'none'")["notices"]
    assert notice.startswith("s02 is silent")
