"""Each example of docs/use/sql.md, against a computation in exact fractions."""

import random
import time
from fractions import Fraction

import pytest

from harness.examples import SECOND, Examples, ns

EXAMPLES = Examples("sql.md")
NOON = ns("2024-05-01T12:00:00Z")
STEP = 300 * SECOND
BUCKETS = [NOON + i * STEP for i in range(12)]
YEAR_2036 = ns("2036-02-07T06:28:16Z")


def make_amps():
    """(time, value, good): uneven, with a spike, a sample on an edge, and three empty buckets."""
    rng = random.Random(5)
    times = {NOON - 7 * 3600 * SECOND, BUCKETS[2], NOON + 5 * 3600 * SECOND}
    times |= {NOON + rng.randrange(20, 1700) * SECOND + rng.randrange(SECOND) for _ in range(200)}
    times |= {NOON + rng.randrange(2750, 3500) * SECOND for _ in range(50)}
    samples = [(t, round(rng.uniform(90, 110), 2), rng.random() < 0.8) for t in sorted(times)]
    samples[40] = (samples[40][0], 9000.5, True)
    return samples


AMPS = make_amps()
PHASORS = {
    source: [(NOON + i * 20_000_000 + offset, 50 + i / 1e4) for i in range(-50, 600)]
    for source, offset in (("s01", 1), ("s02", 999))
}


@pytest.fixture(scope="module")
def node(shared_cluster):
    first, second = shared_cluster.substations
    quality = {True: "OK (0x0)", False: "Bad (0x80000000)"}
    first.write("\n".join(f'feeder,bay=7 amps={v},Quality="{quality[g]}" {t}' for t, v, g in AMPS))
    first.write(
        f"feeder,bay=9 amps=1 {NOON}\nfeeder,bay=9 amps=2 {YEAR_2036}\nfeeder,bay=9 amps=3 5"
    )
    first.write(f"breaker,bay=7 closed=t {NOON - 400 * 86400 * SECOND}")
    first.write(f"breaker,bay=7 closed=f {NOON + 1}")
    second.write(f"feeder,bay=8 amps=4,volts=230 {NOON}\nbreaker,bay=8 closed=f {NOON}")
    for plant in (first, second):
        plant.write("\n".join(f"pmu,bus=1 hz={v} {t}" for t, v in PHASORS[plant.name]))
        shared_cluster.wait_current(plant)
    return shared_cluster.office[3]


def weigh(start, only_good=False):
    """The step mean, the linear mean and the coverage of one bucket."""
    step = linear = covered = Fraction(0)
    for (t0, v0, good), (t1, v1, next_good) in zip(AMPS, AMPS[1:]):
        low, high = max(t0, start), min(t1, start + STEP)
        if low < high and (good or not only_good):
            slope = (Fraction(v1) - Fraction(v0)) / (t1 - t0) if next_good or not only_good else 0
            covered += high - low
            step += Fraction(v0) * (high - low)
            linear += (Fraction(v0) + slope * (Fraction(low + high, 2) - t0)) * (high - low)
    if not covered:
        return None, None, 0
    return [
        pytest.approx(float(x), 1e-12) for x in (step / covered, linear / covered, covered / STEP)
    ]


def test_every_example_is_tested():
    assert EXAMPLES.unused_in("tests/test_sql_examples.py") == []


def test_sensors_are_found_by_tag(node):
    assert EXAMPLES.rows(node, "Find sensors") == [
        ["s01", "feeder,bay=7", "amps"],
        ["s02", "feeder,bay=8", "amps"],
        ["s02", "feeder,bay=8", "volts"],
    ]


def test_a_wrong_clock_loses_nothing_and_is_not_the_newest(node):
    rows = EXAMPLES.rows(node, "Newest value")
    assert [row[:3] for row in rows] == [
        ["feeder,bay=7", *AMPS[-1][:2]],
        ["feeder,bay=8", NOON, 4.0],
        ["feeder,bay=9", NOON, 1.0],
    ]
    days = int(rows[1][3][1:].partition("D")[0])
    assert abs(days - (time.time() - NOON / SECOND) / 86400) < 1.1
    kept = node.sql("SELECT time_ns FROM samples WHERE key = 'feeder,bay=9'")["rows"]
    assert kept == [[5], [NOON], [YEAR_2036]]
    [[through]] = node.sql("SELECT max(complete_through_ns) FROM chains")["rows"]
    assert through < time.time_ns()


def test_the_value_in_force_may_be_a_year_old(node):
    assert EXAMPLES.rows(node, "Value at an instant") == [
        ["breaker,bay=7", 1.0, "P400D"],
        ["breaker,bay=8", 0.0, "PT0S"],
    ]


def test_means_are_right_at_edges_and_in_empty_buckets(node):
    assert EXAMPLES.rows(node, "Time-weighted means") == [[t, *weigh(t, True)] for t in BUCKETS]
    every = """SELECT time_ns, mean, mean_linear, coverage
        FROM trend('2024-05-01 12:00:00Z', '2024-05-01 13:00:00Z', '5 minutes', hold := '1 day',
                   quality := 'Quality', good := '*')
        WHERE key = 'feeder,bay=7' AND field = 'amps' ORDER BY time"""
    assert node.sql(every)["rows"] == [[t, *weigh(t)] for t in BUCKETS]


def test_downsampling_keeps_the_spike(node):
    rows = EXAMPLES.rows(node, "Downsampling that keeps spikes")
    values = [[v for t, v, good in AMPS if good and start <= t < start + STEP] for start in BUCKETS]
    assert [row[1:4] for row in rows] == [
        [len(v), min(v, default=None), max(v, default=None)] for v in values
    ]
    assert values.count([]) == 3
    [spike] = [row for row in rows if row[3] == 9000.5]
    assert ns(spike[4]) == AMPS[40][0] // SECOND * SECOND


def test_bad_samples_are_left_out(node):
    assert EXAMPLES.rows(node, "Only good samples") == [[t, v] for t, v, good in AMPS if good]
    expected = [[t, weigh(t, True)[0], weigh(t, True)[2]] for t in BUCKETS]
    assert EXAMPLES.rows(node, "Means of good samples") == expected


def test_raw_export_keeps_nanoseconds(node):
    assert EXAMPLES.rows(node, "Raw export across substations") == [
        [source, "pmu,bus=1", t, v]
        for source, samples in PHASORS.items()
        for t, v in samples
        if NOON <= t < NOON + 10 * SECOND
    ]


def test_no_value_is_carried_past_what_was_delivered(node):
    where = "WHERE key = 'feeder,bay=8' AND field = 'amps'"
    future = node.sql(f"SELECT value, age FROM values_at(now() + INTERVAL 1 HOUR) {where}")
    assert future["rows"] == [[None, None]]
    period = "now() - INTERVAL 90 MINUTE, now() + INTERVAL 90 MINUTE, '1 hour'"
    rows = node.sql(f"SELECT mean, coverage FROM trend({period}, hold := 'forever') {where}")[
        "rows"
    ]
    assert rows == [[4.0, 1.0], [4.0, pytest.approx(0.5, abs=0.05)], [None, 0.0]]


def test_a_silent_sensor_has_a_mean_only_by_its_hold(cluster):
    plant, node = cluster.substations[0], cluster.office[0]
    plant.write("\n".join(f"bay amps={i % 7}.5 {NOON - i * 10 * SECOND}" for i in range(60)))
    plant.write(f"bay closed=t {NOON - 400 * 86400 * SECOND}")
    plant.write("\n".join(f"bay polled=t {NOON - i * 2 * SECOND}" for i in range(60)))
    cluster.wait_current(plant)

    def weeks(options=""):
        call = f"trend('2024-05-01 12:00Z', '2024-06-12 12:00Z', '3 weeks'{options})"
        columns = "mean, round(coverage * 21 * 86400)"
        return node.sql(f"SELECT {columns} FROM {call} WHERE key = 'bay' ORDER BY field, time")

    whole = [1.0, 21 * 86400]
    assert weeks()["rows"] == [[None, 30], *[[None, 0]] * 3, [None, 6], [None, 0]]
    assert weeks(", hold := 'forever'")["rows"][2:4] == [whole, whole]
    assert weeks(", hold := 'forever', fillers := [0.5]")["rows"][:2] == [[None, 0]] * 2
    reasons = "SELECT DISTINCT reason FROM trend('2024-05-02', '2024-05-04', '1 day')"
    assert node.sql(f"{reasons} WHERE key = 'bay' AND field = 'amps'")["rows"] == [
        [
            "the sensor was silent after 2024-05-01T12:00:00Z, and may have been dead or steady: "
            "declare its hold"
        ]
    ]
    assert weeks(", hold := '1 hour'")["rows"] == [[None, 0]] * 6
    plant.write(f"bay amps=9,polled=f {NOON + 3600 * SECOND}")
    cluster.wait_current(plant)
    held = [[0.5, 3600], [None, 0], [None, 0], [None, 0], [1.0, 3600], [None, 0]]
    assert weeks(", hold := '1 hour'")["rows"] == held


def test_age_grows_while_a_chain_stands_still(cluster):
    plant, node = cluster.substations[0], cluster.office[0]
    stamp = time.time_ns()
    plant.write(f"bay amps=1 {stamp}")
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    [[mark]] = node.sql("SELECT mark()")["rows"]
    marked = f"SELECT age FROM read_latest(as_of := '{mark}')"
    then = node.sql(marked)["rows"]
    for _ in range(3):
        time.sleep(0.7)
        passed = (time.time_ns() - stamp) / SECOND
        [[age]] = node.sql("SELECT epoch(age) FROM latest WHERE key = 'bay'")["rows"]
        assert passed - 0.001 <= age <= (time.time_ns() - stamp) / SECOND + 1
    assert node.sql(marked)["rows"] == then


@pytest.mark.parametrize(
    "instant, closed",
    [
        ("'2024-05-01T12:00:00.000000001Z'", 0),
        ("'2024-05-01 14:00:00,000000001 Europe/Stockholm'", 0),
        ("TIMESTAMP_NS '2024-05-01 12:00:00.000000001'", 0),
        ("'2024-05-01 12:00:00.000000001Z'::TIMESTAMPTZ", 0),
        (f"{NOON + 1}", 0),
        (f"'{NOON + 1}'", 0),
        (f"{NOON}", 1),
        ("' 2024-05-01t14:00 +02:00 '", 1),
        ("'2024/05/01 12:00 UTC'", 1),
        ("'2024-05-02 Europe/Stockholm'", 0),
        ("DATE '2024-05-01'", 1),
    ],
)
def test_an_instant_is_exact_however_it_is_typed(node, instant, closed):
    query = f"SELECT int_value FROM values_at({instant}) WHERE key = 'breaker,bay=7'"
    assert node.sql(query)["rows"] == [[closed]]


def test_edges_keep_their_nanoseconds(node):
    for call in (
        f"trend({NOON + 1}, {NOON + STEP + 2}, '5m')",
        f"energy({NOON + 1}, {NOON + STEP + 2}, step := '5m')",
    ):
        rows = node.sql(f"SELECT time_ns FROM {call} WHERE key = 'breaker,bay=7'")["rows"]
        assert rows == [[NOON + 1], [NOON + STEP + 1]]


@pytest.mark.parametrize(
    "table, cause",
    [
        ("values_at(1714564800)", "is in 1970"),
        ("values_at('20240501')", "is in 1970"),
        (f"values_at({NOON}::DOUBLE)", "whole nanoseconds"),
        ("values_at('01/05/24')", "is not a time"),
        ("values_at('2024-05-01 12:00:00 BST')", "no clear time zone"),
        ("values_at('2024-05-01 01:00:00 PM')", "24-hour clock"),
        ("trend('2024-01-01', '2024-06-01', '1M')", "minutes or months"),
        ("energy('2024-01-01', '2024-06-01', step := '1 day 12')", "without a unit"),
        ("samples WHERE time > '2024-05-01 12:00:00 BST'", "no clear time zone"),
        ("(SELECT now() AT TIME ZONE 'IST')", "no clear time zone"),
        ("samples WHERE time > '01/05/24'", "year first"),
    ],
)
def test_a_time_that_could_mean_two_things_is_refused(node, table, cause):
    refusal = node.post("/sql", f"FROM {table}")
    assert refusal.status == 400 and cause in refusal.text


def test_a_value_of_bad_quality_is_not_in_force(node):
    good = "quality := 'Quality', good := '*(0x0)'"
    where = "WHERE key = 'feeder,bay=7' AND field = 'amps'"
    assert {is_good for *_, is_good in AMPS[:20]} == {True, False}
    for t, value, is_good in AMPS[:20]:
        rows = node.sql(f"SELECT time_ns, value FROM values_at({t}, {good}) {where}")["rows"]
        assert rows == [[t, value if is_good else None]]
    newest = node.sql(f"SELECT value FROM read_latest({good}) {where}")["rows"]
    assert newest == [[AMPS[-1][1] if AMPS[-1][2] else None]]
