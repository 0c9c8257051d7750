"""Known issues of SQL. Each is expected to fail."""

import psycopg
import pytest

from harness.known import expect, known_bug


@known_bug("a session zone that is an offset which no place has kept is refused")
def test_any_offset_is_a_session_zone(shared_cluster):
    def midnight_in(zone):
        try:
            session.execute(f"SET TimeZone = '{zone}'")
        except psycopg.Error as error:
            return str(error)
        return session.execute("SELECT to_timestamp(0)::text").fetchone()[0]

    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as session:
        assert midnight_in("GMT-05:30") == "1970-01-01 05:30:00+05:30"
        answer = midnight_in("GMT-05:45")
    expect(answer == "1970-01-01 05:45:00+05:45", answer)


@known_bug("a few rare forms still give DuckDB's answer, which is not SQL's")
@pytest.mark.parametrize(
    "form, answer",
    [
        ("round(145 / 1000.0, 2)", "0.15"),
        ("median(to_hours(n)) FROM (VALUES (1), (2)) v(n)", "01:30:00"),
        ("interval '0.123456789 hours'", "00:07:24.44444"),
        ("timestamptz '2024-04-01 03:30' - interval '1 day 1 hour'", "2024-03-31 01:30:00+01"),
        ("(1 <> ALL(NULL::int[])) IS NULL", "true"),
        ("count(b) FROM range(1) a LEFT JOIN (SELECT 1 AS n) b ON false", "0"),
    ],
)
def test_a_rare_form_answers_as_in_sql(shared_cluster, form, answer):
    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as session:
        session.execute("SET TimeZone = 'Europe/Stockholm'")
        got = session.execute(f"SELECT x::text FROM (SELECT {form}) t(x)").fetchone()[0]
    expect(got == answer, got)
