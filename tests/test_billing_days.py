"""Days and months in zones that change their clocks at midnight."""

import pytest

from harness.examples import SECOND, ns

QUARTER = 900 * SECOND


@pytest.fixture(scope="module")
def node(shared_cluster):
    times = range(ns("2023-09-01T00:00+00:00"), ns("2024-11-10T00:00+00:00"), QUARTER)
    plant = shared_cluster.substations[0]
    plant.write("\n".join(f"clock,id=1 quarters={t // QUARTER}i {t}" for t in times))
    shared_cluster.wait_current(plant)
    return shared_cluster.office[0]


@pytest.mark.parametrize(
    "zone, step, start, stop, quarters",
    [
        ("Atlantic/Azores", "1 day", "'2024-03-31'", "'2024-04-03'", [92, 96, 96]),
        ("Atlantic/Azores", "1 day", "'2024-03-30'", "'2024-04-02'", [96, 92, 96]),
        ("America/Asuncion", "1 month", "'2023-10-01'", "'2024-01-01'", [2972, 2880, 2976]),
        # These days have two midnights, and begin at the first.
        ("Atlantic/Azores", "1 day", "'2024-10-26'", "'2024-10-29'", [96, 100, 96]),
        ("Atlantic/Azores", "1 day", "'2024-10-25'", "'2024-10-27'", [96, 96]),
        ("America/Havana", "1 day", "DATE '2024-11-03'", "'2024-11-05'", [100, 96]),
        # A start at another time of day keeps that time.
        ("Atlantic/Azores", "1 day", "'2024-03-30 06:00'", "'2024-04-01 06:00'", [92, 96]),
    ],
)
def test_each_day_runs_from_its_first_instant(node, zone, step, start, stop, quarters):
    def column(name, call):
        query = f"SELECT {name} FROM {call} WHERE measurement = 'clock' ORDER BY time"
        return [row[0] for row in node.post(f"/sql?time_zone={zone}", query).ok().json()["rows"]]

    assert column("energy", f"energy({start}, {stop}, step := '{step}')") == quarters
    assert column("samples", f"trend({start}, {stop}, '{step}')") == quarters


def test_a_month_of_31_days_gets_energy_max_once(node):
    months = "energy('2024-01-01', '2024-03-01', step := '1 month', energy_max := 2900)"
    rows = node.sql(f"SELECT energy, flags FROM {months} WHERE measurement = 'clock' ORDER BY time")
    assert rows["rows"] == [[None, "jump"], [2784, "ok"]]
