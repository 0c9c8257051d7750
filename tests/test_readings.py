"""`readings` gives single samples by the rules of `trend`."""

import random

import pytest
from test_scoped_tokens import add, ask
from test_sensors import declare

from harness.examples import SECOND, ns

FIRST = ns("2024-05-01T00:00:00Z")
COUNT = 300
CATALOG = """pattern,fillers,quality,good,alias,alias_until
* v,-9999,,,,
declared v,,q,0,,
renamed v,,,,former v,2024-05-01T00:02:00Z
"""


@pytest.fixture(scope="module")
def expected(shared_cluster):
    """For each key: time, value and why it is left out."""
    dice, lines = random.Random(1), []
    marks = {
        "plain": None,
        "flagged": ("valid=true", "valid=false"),
        "worded": ('Quality="Good"', 'Quality="Bad"'),
        "declared": ("q=0i", "q=9i"),
        "renamed": ('quality="good"', 'quality="invalid"'),
    }
    rows = {key: [] for key in marks}
    for key, words in marks.items():
        for at in range(COUNT):
            is_bad = bool(words) and dice.random() < 0.2
            value = -9999 if dice.random() < 0.1 else at + 0.5
            name = "former" if key == "renamed" and at < 120 else key
            mark = f",{words[is_bad]}" if words else ""
            lines.append(f"{name} v={value}{mark} {FIRST + at * SECOND}")
            why = "quality" if is_bad else "filler" if value == -9999 else None
            rows[key].append([FIRST + at * SECOND, None if why else value, why])
    plant = shared_cluster.substations[0]
    plant.write("\n".join(lines))
    shared_cluster.wait_current(plant)
    declare(shared_cluster.office[0], CATALOG)
    return rows


def test_each_sample_is_judged_as_a_trend_judges_it(shared_cluster, expected):
    for key, rows in expected.items():
        where = f"WHERE key = '{key}' AND field = 'v'"
        assert shared_cluster.rows(f"SELECT time_ns, value, left_out FROM readings {where}") == rows
        period = f"{FIRST}, {FIRST + COUNT * SECOND}, '1 second'"
        counted = shared_cluster.rows(f"SELECT max FROM trend({period}) {where} ORDER BY time")
        assert counted == [[value] for _, value, _ in rows]


@pytest.mark.parametrize("first, end", [(0, 1), (100, 140), (121, 122), (299, 300)])
def test_a_period_gives_its_part_also_in_an_aggregate(shared_cluster, expected, first, end):
    period = f"time_ns >= {FIRST + first * SECOND} AND time_ns < {FIRST + end * SECOND}"
    found = shared_cluster.rows(
        f"SELECT key, count(*), sum(value) FROM readings WHERE field = 'v' AND {period} "
        "AND key <> 'former' GROUP BY key ORDER BY key"
    )
    parts = {key: [row[1] for row in rows[first:end] if row[1]] for key, rows in expected.items()}
    assert found == [[key, end - first, sum(parts[key]) or None] for key in sorted(parts)]


def test_a_scope_admits_a_sensors_own_marks_and_no_other_field(shared_cluster, expected):
    node = shared_cluster.office[0]
    token = add(node, "narrow", "--match", "flagged v")
    statement = "SELECT time_ns, value, left_out FROM {} WHERE key = 'flagged'"
    assert ask(node, token, statement.format("readings")).ok().json()["rows"] == expected["flagged"]
    prying = statement.format("read_readings(quality := 'secret', good := '1*')")
    assert ask(node, token, prying).status in (403, 409)
