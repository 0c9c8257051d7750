"""No answer leans on the absence of rows that retention has expired."""

from time import time_ns

import pytest
from test_cold import while_writing
from test_sensors import declare
from test_store import SMALL_BUDGET, admin

from harness import wait_until
from harness.examples import SECOND, ns
from harness.known import expect, known_bug

EDGES = [ns("2024-10-01T00:00Z") + quarter * 900 * SECOND for quarter in range(5)]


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
    cluster.wait_for_rows(bill, [[None, flag]])
    [[reason]] = cluster.rows(bill.replace("total, flags", "reason"))
    assert "have expired" in reason


def test_rows_that_outlive_older_writes_give_no_wrong_answer(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "3s"})
    plant = cluster.substations[0]

    def at(quarter):
        return EDGES[0] + quarter * 900 * SECOND

    def readings(meter, quarters, start=0):
        return [f"{meter} wh={start + 10 * quarter}i {at(quarter)}" for quarter in quarters]

    first = [f'poor Quality="bad" {at(0)}', f'swapped serial="A" {at(0)}', f"breaker v=0 {at(4)}"]
    first += readings("reset", range(200, 500), -2000) + readings("sound", [-1])
    plant.write("\n".join(first))
    cluster.wait_current(plant)
    left = "SELECT count(*) FROM samples WHERE key = 'breaker'"
    while_writing(cluster, lambda: cluster.rows(left) == [[0]], "expiry")
    for replica in cluster.replicas():
        replica.restart("--set", "office.retention=1d")

    later = [f'swapped serial="B" {at(400)}', f"breaker v=1 {at(0)}", f"new v=1 {at(0)}"]
    later += readings("reset", range(150)) + readings("reset", range(500, 960), -2000)
    for meter in ("poor", "swapped", "sound"):
        later += readings(meter, range(960))
    plant.write("\n".join(later))
    cluster.wait_current(plant)
    bill = f"SELECT key, total, flags FROM energy_total({at(96)}, {at(864)}) WHERE field = 'wh'"
    assert cluster.rows(bill + " ORDER BY key") == [
        ["poor", None, "unknown_quality"],
        ["reset", None, "suspect"],
        ["sound", 7680, "ok"],
        ["swapped", None, "exchange"],
    ]
    for value in (
        "value FROM latest",
        f"value FROM values_at({at(12)})",
        f"mean FROM trend({at(8)}, {at(24)}, '4h', hold := 'forever')",
    ):
        query = f"SELECT {value} WHERE key IN ('breaker', 'new') ORDER BY key"
        assert cluster.rows(query) == [[None], [1]], query
    for table in ("latest", f"values_at({at(12)})"):
        query = f"SELECT value FROM {table} WHERE key = "
        [notice] = cluster.office[0].sql(query + "'breaker'")["notices"]
        assert "written late" in notice
        assert cluster.office[0].sql(query + "'new'")["notices"] == []


def test_the_expired_quality_of_a_former_source_withholds_a_total(start_cluster):
    rule = {"sources.s01.retention": "meter quality=2s"}
    cluster = start_cluster(substations=2, settings=SMALL_BUDGET | rule)
    lines = [f"meter wh={7000 + 500 * index}i {time}" for index, time in enumerate(EDGES)]
    parts = [[f'meter quality="bad" {EDGES[0]}', *lines[:2]], lines[2:]]
    parts[1].append(f'meter quality="good" {EDGES[2]}')
    for plant, part in zip(cluster.substations, parts):
        plant.write("\n".join(part))
        cluster.wait_current(plant)
    declare(cluster.office[0], "source,pattern,alias_source\ns02,meter wh,s01\n")
    left = "SELECT count(*) FROM samples WHERE source = 's01' AND field = 'quality'"
    while_writing(cluster, lambda: cluster.rows(left) == [[0]], "expiry")
    bill = f"SELECT total, flags FROM energy_total({EDGES[0]}, {EDGES[-1]}) WHERE field = 'wh'"
    cluster.wait_for_rows(bill + " AND source = 's02'", [[None, "unknown_quality"]])


def test_a_trend_counts_no_sample_whose_bad_quality_has_expired(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "* Quality=2s"})
    plant = cluster.substations[0]
    plant.write(f'feeder amps=9999,Quality="Bad" {EDGES[0]}')
    cluster.wait_current(plant)
    left = "SELECT count(*) FROM samples WHERE field = 'Quality'"
    while_writing(cluster, lambda: cluster.rows(left) == [[0]], "expiry")
    trend = f"SELECT max FROM trend({EDGES[0]}, {EDGES[-1]}, '1h') WHERE field = 'amps'"
    assert cluster.rows(trend) == [[None]]


@pytest.mark.parametrize("marked, other", [("old", "new"), ("new", "old")])
def test_an_expired_quality_hides_no_sample_of_a_name_without_one(start_cluster, marked, other):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "* Quality=2s"})
    plant = cluster.substations[0]
    declare(cluster.office[0], "pattern,alias,alias_until\nnew v,old v,2024-10-01T00:30:00Z\n")
    at = {"old": EDGES[0], "new": EDGES[2]}
    plant.write(f'{marked} v=9,Quality="bad" {at[marked]}\n{other} v=7 {at[other]}')
    cluster.wait_current(plant)
    left = "SELECT count(*) FROM samples WHERE field = 'Quality'"
    while_writing(cluster, lambda: cluster.rows(left) == [[0]], "expiry")
    sensor = "WHERE key = 'new' AND field = 'v'"
    readings = cluster.rows(f"SELECT value, left_out FROM readings {sensor} ORDER BY value")
    assert readings == [[7, None], [None, "unknown_quality"]]
    trend = f"SELECT max FROM trend({EDGES[0]}, {EDGES[-1]}, '30m', hold := '1m') {sensor}"
    assert cluster.rows(trend + " ORDER BY max") == [[7], [None]]


@known_bug("the type of a field expires with its rows")
def test_an_expired_number_named_valid_withholds_nothing(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "* valid=2s"})
    plant = cluster.substations[0]
    plant.write("\n".join(f"meter wh={500 * n}i,valid=0i {time}" for n, time in enumerate(EDGES)))
    cluster.wait_current(plant)
    left = "SELECT count(*) FROM samples WHERE field = 'valid'"
    while_writing(cluster, lambda: cluster.rows(left) == [[0]], "expiry")
    bill = f"SELECT total FROM energy_total({EDGES[0]}, {EDGES[-1]}{{}}) WHERE field = 'wh'"
    assert cluster.rows(bill.format(", quality := 'wh', good := '*'")) == [[2000]]
    expect(cluster.rows(bill.format("")) == [[2000]], "the total is withheld")


def site_with_a_late_mark(start_cluster, field, good, bad):
    """Two keys lose a bad mark. Then `late` gets an older good one, and `own` one per sample."""
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "3s"})
    plant = cluster.substations[0]
    plant.write("\n".join(f"{key} {field}={bad} {EDGES[0] - 1}" for key in ("late", "own")))
    cluster.wait_current(plant)
    left = f"SELECT count(*) FROM samples WHERE field = '{field}'"
    while_writing(cluster, lambda: cluster.rows(left) == [[0]], "expiry")
    for replica in cluster.replicas():
        replica.restart("--set", "office.retention=1d")

    lines = [f"late {field}={good} {EDGES[0] - 2}"]
    for index, time in enumerate(EDGES):
        lines += [f"late wh={500 * index}i {time}", f"own wh={500 * index}i,{field}={good} {time}"]
    plant.write("\n".join(lines))
    cluster.wait_current(plant)
    return cluster


@pytest.mark.parametrize(
    "field, good, bad", [("Quality", '"Good"', '"Bad"'), ("valid", "true", "false")]
)
def test_a_late_mark_vouches_for_no_later_sample(start_cluster, field, good, bad):
    cluster = site_with_a_late_mark(start_cluster, field, good, bad)
    period = f"{EDGES[0]}, {EDGES[-1]}"
    declared = f"quality := '{field}', good := '{good}'".replace('"', "")
    for answer, right in [
        (f"max FROM trend({period}, '1h')", 1500),
        (f"max FROM trend({period}, '1h', {declared})", 1500),
        (f"total FROM energy_total({period})", 2000),
    ]:
        query = f"SELECT {answer} WHERE field = 'wh' ORDER BY key"
        assert cluster.rows(query) == [[None], [right]], query


def test_nor_does_it_for_raw_samples(start_cluster):
    cluster = site_with_a_late_mark(start_cluster, "valid", "true", "false")
    good = "FROM read_samples(quality := 'valid', good := 'true')"
    answer = cluster.office[0].sql(good + " WHERE key = 'late' AND field = 'wh'")
    assert answer["rows"] == [] and "written late" in answer["notices"][0]
    assert len(cluster.rows(good + " WHERE key = 'own' AND field = 'wh'")) == len(EDGES)
    every = good.replace("'true'", "'*'")
    assert len(cluster.rows(every + " WHERE key = 'late' AND field = 'wh'")) == len(EDGES)
    values = f"values_at({EDGES[1]}, quality := 'valid', good := 'true') WHERE field = 'wh'"
    assert cluster.rows(f"SELECT value FROM {values} ORDER BY key") == [[None], [500]]


def test_nor_for_a_sensor_with_a_former_name(start_cluster):
    cluster = site_with_a_late_mark(start_cluster, "Quality", '"Good"', '"Bad"')
    plant, now = cluster.substations[0], (time_ns() // SECOND + 1) * SECOND
    plant.write(f"late wh=9998i {now - 1}\nlate wh=9999i {now}\nformer wh=1i {EDGES[0] - 9}")
    declare(cluster.office[0], "pattern,alias\nlate *,former *\n")
    cluster.wait_current(plant)
    trend = f"SELECT key, max FROM trend({now}, {now + SECOND}, '1 second')"
    through = f"SELECT epoch_ns(complete_through) > {now + SECOND} FROM chains"
    cluster.wait_for_rows(through, [[True]])
    assert cluster.rows(trend + " WHERE key = 'late' AND field = 'wh'") == [["late", None]]
