"""What `trend` makes of samples that their collector has marked."""

import pytest
from test_sensors import declare

from harness import wait_until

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


@pytest.mark.parametrize("rule", ["pmu v=10y", "pmu v=3s+rollups"])
def test_bad_samples_stay_out_once_their_marks_have_expired(start_cluster, rule):
    budget = {"budget.outage": "3s", "budget.catch_up": "2s"}
    site = start_cluster(settings=budget | {"office.retention": f"{rule},pmu *=3s,10y"})
    write(site, "pmu", "other=1,valid", "true", "false")
    others = "FROM samples WHERE field = 'other'"
    wait_until(lambda: site.substations[0].write("clock v=1") or not site.rows(others))
    trend = """SELECT mean, min, reason FROM trend(to_timestamp(0), to_timestamp(900), '15 minutes',
        hold := 'forever' {}) WHERE key = 'pmu' AND field = 'v'"""
    [[mean, least, reason]] = site.rows(trend.format(""))
    assert (mean, least) == (None, None) and "the field valid, which" in reason
    if "rollups" not in rule:
        [[_, least, reason]] = site.rows(trend.format(", quality := 'valid', good := '*'"))
        assert (least, reason) == (0, None)


def test_marks_that_expire_with_their_samples_withhold_nothing(start_cluster):
    budget = {"budget.outage": "3s", "budget.catch_up": "2s"}
    site = start_cluster(settings=budget | {"office.retention": "3s"})
    write(site, "pmu", "valid", "true", "false", [0])
    left = "FROM samples WHERE key = 'pmu'"
    wait_until(lambda: site.substations[0].write("clock v=1") or not site.rows(left))
    for replica in site.replicas():
        replica.restart("--set", "office.retention=1d")
    write(site, "pmu", "valid", "true", "false")
    assert site.rows(TREND.format("", "pmu", "v")) == [[50, 0.8]]


def test_a_hold_that_has_run_out_gives_no_mean(shared_cluster):
    write(shared_cluster, "dead", "other", "1", "1", [0])
    trend = """SELECT mean, reason FROM trend(to_timestamp(0), to_timestamp(20), '10 seconds',
        hold := '1 minute') WHERE key = 'dead' AND field = 'v' ORDER BY time"""
    [[sampled, reason], unsampled] = shared_cluster.rows(trend)
    assert sampled is None and "longer than its hold" in reason
    assert unsampled == [None, reason]
    shared_cluster.substations[0].write(f"dead v=50 {60 * 10**9}")
    shared_cluster.wait_for_rows(trend, [[50, None]] * 2)
