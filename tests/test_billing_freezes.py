"""Settling the bills of a meter whose collector has repeated its last value."""

from datetime import datetime, timezone

import pytest

from harness import weir
from harness.examples import SECOND, ns

HOUR = 3600 * SECOND
DAY = 24 * HOUR
MONTHS = [ns(f"2024-{month:02}-01T00:00Z") for month in (9, 10, 11)]
TIMES = range(MONTHS[0] - 30 * DAY, MONTHS[-1] + 5 * DAY, HOUR // 4)
TRUE = {time: 5_000_000 + at * 700 + at * 37 % 101 for at, time in enumerate(TIMES)}
BILLS = [TRUE[stop] - TRUE[start] for start, stop in zip(MONTHS, MONTHS[1:])]
# The last true reading, and its last repeat.
SHORT = (MONTHS[1] - 3 * HOUR, MONTHS[1] + 3 * HOUR)
ENDLESS = (MONTHS[1] - 10 * DAY, TIMES[-1])


def utc(time_ns):
    return datetime.fromtimestamp(time_ns // SECOND, timezone.utc).isoformat()


def bills_with_true_edges(cluster, name, freeze, deletes_repeats=False):
    plant, (first, last) = cluster.substations[0], freeze
    plant.write(
        "\n".join(f"{name} wh={TRUE[first if first < t <= last else t]}i {t}" for t in TRUE)
    )
    if deletes_repeats:
        period = ["--from", utc(first + SECOND), "--until", utc(last + SECOND)]
        weir("delete", name, *period, "--confirm", *plant.leader().target)
    plant.write("\n".join(f"{name} wh={TRUE[time]}i {time}" for time in MONTHS))
    cluster.wait_current(plant)
    return [
        cluster.rows(
            f"SELECT total FROM energy_total({start}, {stop}) "
            f"WHERE source = 's01' AND key = '{name}'"
        )[0][0]
        for start, stop in zip(MONTHS, MONTHS[1:])
    ]


@pytest.mark.parametrize("name, freeze", [("short", SHORT), ("endless", ENDLESS)])
def test_true_readings_in_place_of_the_repeats_settle_the_bills(shared_cluster, name, freeze):
    assert bills_with_true_edges(shared_cluster, name, freeze, deletes_repeats=True) == BILLS


@pytest.mark.parametrize("name, freeze", [("amid", SHORT), ("long", ENDLESS)])
def test_true_readings_amid_the_repeats_leave_the_bills_withheld(shared_cluster, name, freeze):
    assert bills_with_true_edges(shared_cluster, name, freeze) == [None, None]
