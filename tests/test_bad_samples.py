"""What `trend` makes of samples that their collector has marked."""

import pytest
from test_sensors import declare

from harness import wait_until
from harness.known import expect, known_bug

TREND = """SELECT mean, coverage FROM trend('1970-01-01 00:00:00Z', '1970-01-01 00:00:10Z',
    '10 seconds' {}) WHERE key = '{}' AND field = '{}'"""


def write(site, key, mark, good, bad, seconds=range(11)):
    plant = site.substations[0]
    fields = [f"v=0,{mark}={bad}" if at in (4, 5) else f"v=50,{mark}={good}" for at in range(11)]
    plant.write("\n".join(f"{key} {fields[at]} {at * 10**9}" for at in seconds))
    site.wait_current(plant)


@pytest.mark.parametrize(
    "key, mark, good, bad",
    [
        ("pmu", "valid", "true", "false"),
        ("ua", "Quality", '"OK (0x0)"', '"A sensor failed. StatusBadSensorFailure (0x808C0000)"'),
        ("da", "Quality", '"Good (0x000000C0)"', '"Bad (0x00000018)"'),
        ("iec", "quality", '"good"', '"Questionable"'),
    ],
)
def test_a_trend_leaves_out_what_is_marked_bad(shared_cluster, key, mark, good, bad):
    write(shared_cluster, key, mark, good, bad)
    assert shared_cluster.rows(TREND.format("", key, "v")) == [[50, 0.8]]
    every = f", quality := '{mark}', good := '*'"
    assert shared_cluster.rows(TREND.format(every, key, "v")) == [[40, 1]]


def test_an_unknown_convention_leaves_out_nothing_and_a_mark_not_itself(shared_cluster):
    write(shared_cluster, "vendor", "Quality", "0i", "192i")
    assert shared_cluster.rows(TREND.format("", "vendor", "v")) == [[40, 1]]
    write(shared_cluster, "own", "valid", "true", "false")
    assert shared_cluster.rows(TREND.format("", "own", "valid")) == [[0.8, 1]]


def test_the_marks_of_a_former_name_count(shared_cluster):
    write(shared_cluster, "old", "valid", "true", "false", range(8))
    write(shared_cluster, "new", "other", "1", "1", range(8, 11))
    declare(shared_cluster.office[0], "pattern,alias\nnew v,old v\n")
    assert shared_cluster.rows(TREND.format("", "new", "v")) == [[50, 0.8]]


def test_no_bill_rests_on_a_reading_that_is_not_valid(shared_cluster):
    plant = shared_cluster.substations[0]
    plant.write(
        "\n".join(f"meter wh={100 + n * 10}i,valid={n != 20} {n * 900 * 10**9}" for n in range(60))
    )
    shared_cluster.wait_current(plant)
    bill = "SELECT total FROM energy_total(to_timestamp(9000), to_timestamp({})) WHERE field = 'wh'"
    assert shared_cluster.rows(bill.format(20 * 900)) == [[None]]
    assert shared_cluster.rows(bill.format(15 * 900)) == [[50]]


@known_bug("a mark that has expired is taken for none")
def test_bad_samples_stay_out_once_their_marks_have_expired(start_cluster):
    budget = {"budget.outage": "3s", "budget.catch_up": "2s"}
    site = start_cluster(settings=budget | {"office.retention": "pmu v=10y,pmu *=3s,10y"})
    write(site, "pmu", "other=1,valid", "true", "false")
    others = "FROM samples WHERE field = 'other'"
    wait_until(lambda: site.substations[0].write("clock v=1") or not site.rows(others))
    answer = site.office[0].post("/sql", TREND.format("", "pmu", "v"))
    expect(answer.status == 409 or answer.json()["rows"][0][0] in (50, None), answer.text)


@known_bug("a dead sensor has a mean until its hold runs out")
def test_a_hold_that_has_run_out_gives_no_plain_mean(shared_cluster):
    write(shared_cluster, "dead", "other", "1", "1", [0])
    statement = TREND.format(", hold := '1 minute'", "dead", "v").replace("coverage", "reason")
    [[mean, reason]] = shared_cluster.rows(statement)
    expect(mean is None or reason, mean)
