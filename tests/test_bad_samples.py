"""What `trend` makes of samples that their collector has marked."""

import pytest
from test_sensors import declare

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
