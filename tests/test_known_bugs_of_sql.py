"""Known issues of SQL. Each is expected to fail."""

import psycopg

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
