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


@known_bug("DuckDB ends the worker on a few correlated subqueries that lie three deep")
def test_deeply_correlated_subqueries_are_answered_or_refused(shared_cluster):
    statement = """
        WITH a(x, y) AS (VALUES (1, 1), (1, 2), (2, NULL), (NULL, 0)),
          b(x, y) AS (VALUES (1, 2), (1, 2), (0, 1), (3, 3)),
          c(x, y) AS (VALUES (NULL::int, NULL::int), (2, 2))
        SELECT t1.x, count(t1.x) FROM a t1 WHERE EXISTS (
          SELECT t5.x, count(t5.x)
          FROM (SELECT if(t1.x < t4.x, 1, 0) x, t1.y y FROM b t4 WHERE t4.x > t1.x) t3
          LEFT JOIN LATERAL (
            SELECT 1 x, coalesce(t3.y, 2) y FROM c t6
            WHERE coalesce((t3.y, t6.y) IN (SELECT DISTINCT t8.x, t8.y FROM c t8), false)
          ) t5 ON true
          WHERE EXISTS (
            SELECT t3.x, t10.x FROM a t10 WHERE t3.x >= ANY (
              SELECT t11.x FROM (
                SELECT DISTINCT t10.x x, NULL::int y FROM c t12 WHERE t12.x = t10.y) t11))
          GROUP BY t5.x)
        GROUP BY t1.x"""
    answer = shared_cluster.office[0].post("/sql", statement)
    expect(answer.status in (200, 400), answer.text)
