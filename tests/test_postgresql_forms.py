"""Statements whose rewriting for PostgreSQL's clients must keep their meaning."""

import asyncio
from datetime import datetime, timezone
from decimal import Decimal
from zoneinfo import ZoneInfo

import asyncpg
import psycopg
import pytest

from harness.known import expect, known_bug


@pytest.fixture(scope="module")
def session(shared_cluster):
    plant = shared_cluster.substations[0]
    plant.write("forms v=5 1", db="forms")
    shared_cluster.wait_current(plant)
    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as connection:
        yield connection


@pytest.mark.parametrize(
    "arguments",
    [
        "'feeder', 2, '3'",
        "'feeder', '2', 3",
        "'feeder', (2), '3'",
        "'feeder' FROM '2' FOR 3",
        "'feeder' FROM 2 FOR '3'",
        "(ARRAY['x', 'feed'])[2], 2",
        "CASE WHEN 'a' IS DISTINCT FROM 'b' THEN 'feed' END, 2",
    ],
)
def test_substring_takes_a_quoted_number_where_postgresql_does(session, arguments):
    assert session.execute(f"SELECT substring({arguments})").fetchall() == [("eed",)]


@pytest.mark.parametrize(
    "arguments", ["'a7' FROM '7'", "'a7', '7'", "'a7' FROM 'a#\"7#\"' FOR '#'", "'a7', '1', '2'"]
)
def test_substring_refuses_a_pattern(session, arguments):
    with pytest.raises(psycopg.Error, match="regexp_extract"):
        session.execute(f"SELECT substring({arguments})")


@pytest.mark.parametrize(
    "rest",
    [
        "value FROM public.samples",
        'samples.value FROM "public"."samples"',
        "s.value FROM samples c JOIN public.samples s ON true",
    ],
)
def test_a_table_with_its_schema_is_not_a_cte_of_that_name(session, rest):
    statement = f"WITH samples AS (SELECT 1 AS value) SELECT {rest} WHERE db = 'forms'"
    assert session.execute(statement).fetchall() == [(5,)]


def test_a_column_may_have_its_schema_beside_a_cte(session):
    statement = """WITH c AS (SELECT 1) SELECT public.latest.value FROM public.latest, c
        WHERE db = 'forms'"""
    assert session.execute(statement).fetchall() == [(5,)]


@pytest.mark.parametrize(
    "form, answer",
    [
        ("7 / 2", "3.5"),
        ("1 / 0 = 'infinity'::float", "true"),
        ("n FROM (VALUES (1), (NULL)) v(n) ORDER BY n DESC LIMIT 1", "1"),
        ("round(2.5::double)", "3.0"),
        ("'feeder'::varchar(3)", "feeder"),
        ("substr('feeder', -2)", "er"),
        ("(1, NULL) = (1, NULL)", "true"),
        ("(1, 2) NOT IN (VALUES (3, 2), (4, NULL))", "true"),
        ("(1, NULL::int) IN (VALUES (1, NULL::int))", None),
        ("regexp_matches('a', 'a')", "true"),
        ("format('{}', 1)", "1"),
        (r"regexp_replace('a b', '(a) ', '\0\1\\')", r"a a\b"),
        ("round('inf'::double, 2)", "inf"),
        ("[round(x, 500), round(x, -500)] FROM (SELECT 1.5::double) v(x)", "[1.5, 0.0]"),
        ("roundbankers(1.005, 2)", "1.0"),
        ("list_transform([1], x -> x + 1)[-1]", "2"),
        ("typeof(1.5 / 2) || typeof(avg(1))", "DOUBLEDOUBLE"),
    ],
)
def test_http_keeps_the_dialect_of_duckdb(shared_cluster, form, answer):
    assert shared_cluster.rows(f"SELECT x::text FROM (SELECT {form}) t(x)") == [[answer]]


@pytest.mark.parametrize(
    "form, cause",
    [
        ("1 / 0", "division by zero"),
        ("1 / 3e15", "too small"),
        ("1.602e-19::numeric", "has 18 decimals"),
        ("5 * 1e-9 * 1e-9 * 1e-3", "too small"),
        ("tags ->> '/a' FROM series", "begins with / or"),
        ("1714564800040000500 / 1.0", "18 digits before its point"),
        ("date_part('hour', now()) // 8", "takes integers"),
        ("'a'::char(3)", "would pad"),
        ("(ARRAY[1, 2])[-1]", "before the start"),
        ("(ARRAY[1, 2])[n:] FROM (VALUES (-1)) v(n)", "before the start"),
        ("ARRAY[1, 2]::text", "use array_to_string"),
        ("(1, 2) NOT IN (VALUES (3, 2), (1, NULL))", "use EXISTS"),
        ("(1, n) IN (VALUES (1, 2)) FROM (VALUES (NULL::int)) v(n)", "use EXISTS"),
        ("regexp_matches('a', 'a')", "use ~"),
        (r"'a b' ~ 'a\b'", "means something else"),
        ("regexp_replace('baac', 'a*', '-', 'g')", "empty text"),
        ("regexp_replace('abab', 'a.*?b*', '-')", "lazy"),
        (r"regexp_replace('a', 'a', '\0')", "the whole match"),
        ("date '2024-05-01' AT TIME ZONE 'Europe/Stockholm'", "cast the date to timestamp"),
        ("date_trunc('century', now())", "a year before"),
        ("date_trunc(u, now()) FROM (VALUES ('day'), ('millennium')) v(u)", "a year before"),
        ("format('{}', 1)", "fills in %s"),
        ("format('%I', 'a')", "only %s"),
        ("list_transform([1], x -> x + 1)", "lambda x"),
        ('n FROM (SELECT 1 AS "N", 2 AS n) u', "more than one column"),
        ('* FROM (WITH "Series" AS (SELECT 1) SELECT * FROM series) u', "only in case"),
        ("to_char(now(), 'YYYY-MM-DDTHH24')", "begins 'THH2'"),
        ("to_char(now(), 'HH24 TZ')", "begins 'TZ'"),
        ("to_char(12, 'RN')", "not supported"),
        ("to_char(1234, '99')", "too many digits"),
        ("to_date('2024 17', 'IYYY IW')", "IYYY is not supported"),
        ("to_date('2024-05-01 x', 'YYYY-MM-DD')", "plainly fits"),
        ("to_date('05-01', 'MM-DD')", "with a year"),
    ],
)
def test_what_would_not_be_postgresql_s_answer_is_refused(session, form, cause):
    with pytest.raises(psycopg.Error, match=cause):
        session.execute(f"SELECT {form}")


def test_asyncpg_gives_any_number_for_integer_arithmetic(shared_cluster):
    async def ask(statement, *parameters):
        connection = await asyncpg.connect(shared_cluster.office[0].pg)
        try:
            return await connection.fetchval(f"{statement} FROM range(7, 8) r(n)", *parameters)
        finally:
            await connection.close()

    for statement, parameter, answer in [
        ("SELECT n % $1", 4, 3),
        ("SELECT n + $1", 10**18, 10**18 + 7),
        ("SELECT n % $1", "4", 3),
        ("SELECT n % $1", None, None),
        ("SELECT n * $1 > 3", 0.5, True),
        ("SELECT substr('substation', n - $1)", 3, "station"),
    ]:
        got = asyncio.run(ask(statement, parameter))
        assert (got, type(got)) == (answer, type(answer)), statement
    with pytest.raises(asyncpg.DataError, match="cast each parameter"):
        asyncio.run(ask("SELECT n * $1", 0.5))


@pytest.mark.parametrize(
    "statement, cause",
    [
        ("SELECT max(v) FROM (SELECT 412.5::float AS v UNION ALL SELECT '50')", "make text of"),
        ("SELECT 412.5::float UNION ALL VALUES ('50')", "make text of"),
        ("SELECT 412.5::float UNION ALL (SELECT '50' FROM series LIMIT 1)", "make text of"),
        ("WITH c AS (SELECT '50' v) SELECT 412.5::float UNION FROM c", "make text of"),
        (
            "WITH RECURSIVE r(x) AS (SELECT 0.0 UNION ALL SELECT x + 0.25 FROM r) FROM r LIMIT 3",
            "0.25 would be rounded",
        ),
        ("SELECT '2024-05-01' EXCEPT SELECT now()", "make text of"),
        ("SELECT lag(n, 1, n / 2.0) OVER () FROM range(3) r(n)", "would be rounded"),
        (
            "WITH c(x) AS (VALUES (1), (2)) "
            "SELECT (SELECT count(*) FROM c WHERE a.x IN (SELECT x FROM c)) FROM c a",
            "use EXISTS",
        ),
        (
            "WITH RECURSIVE r(l) AS (SELECT [0] UNION ALL SELECT l || [0.4] FROM r) FROM r LIMIT 3",
            "would be rounded",
        ),
        (
            "SELECT (SELECT count(*) FROM range(40) r(n) WHERE date '2024-01-01' + w > "
            "date '2024-01-01' + n::int) FROM (VALUES (interval '30 days'), ('1 month')) v(w)",
            "in other units",
        ),
        (r"SELECT regexp_replace('a(b', '(?:a)\(b', '\1')", "a backslash must come before"),
        ("SELECT (1, 2) <> ANY (SELECT 1, 3)", "use EXISTS"),
        (
            "WITH RECURSIVE u(n) AS (SELECT 1 UNION SELECT m + 0.5 FROM range(2) r(m)) FROM u",
            "would be rounded",
        ),
        ("SELECT nth_value(n, 1 ORDER BY -n) OVER () FROM range(3) r(n)", "window's ORDER BY"),
        ("SELECT printf('%d: %,.0f', 1, -5)", "takes a float"),
        ("SELECT histogram(n, [1, 1]) FROM range(3) r(n)", "1 twice"),
    ],
)
def test_what_duckdb_would_get_wrong_is_refused_with_the_cause(session, statement, cause):
    with pytest.raises(psycopg.Error, match=cause):
        session.execute(statement)


def test_a_reference_that_duckdb_loses_is_refused_and_ends_no_worker(session):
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
    with pytest.raises(psycopg.Error, match="through too many others"):
        session.execute(statement)


def test_a_label_may_stand_among_numbers_in_a_union(session):
    statement = "SELECT 1 UNION ALL SELECT 'total' UNION ALL SELECT NULL"
    assert session.execute(statement).fetchall() == [("1",), ("total",), (None,)]


@pytest.mark.parametrize(
    "form, parameters, answer",
    [
        ("3::numeric(9, 1) * $1::numeric", [Decimal("1.25")], Decimal("3.75")),
        ("'a' || $1::text", ["b"], "ab"),
        ("extract(epoch FROM $1::timestamptz)", [datetime.fromtimestamp(5, timezone.utc)], 5),
        ("round(1.25::numeric, $1::int)", [1], Decimal("1.3")),
        ("split_part('a,b', ',', $1::int)", [2], "b"),
        ("quantile_cont(n, $1::float8), 1.5 FROM range(3) r(n)", [0.5], 1),
        ("quantile_cont(n, $1::numeric), 1.5 FROM range(3) r(n)", [Decimal("0.5")], 1),
        ("year(date_trunc($1::text, now())) * 0 + $2::int", ["year", 7], 7),
        ("3::hugeint * $1::numeric", [None], None),
        ('coalesce(3::hugeint * $1::numeric, 4) AS "a""b"; -- end', [None], 4),
        ("round(1.5 * $1::numeric, 2)", [None], None),
        ("n || $1::text FROM range(3) r(n) ORDER BY n DESC", [None], None),
        ("extract(epoch FROM now() - $1::timestamptz)", [None], None),
        ("coalesce('a' || $1::text, $2::text)", [None, "b"], "b"),
        ("[n] || [$1::int] || $2::int[] FROM range(1) r(n)", [1, None], "[0,1]"),
    ],
)
def test_a_cast_parameter_is_described_as_it_runs(shared_cluster, form, parameters, answer):
    async def ask():
        connection = await asyncpg.connect(shared_cluster.office[0].pg)
        try:
            return await connection.fetchval(f"SELECT {form}", *parameters)
        finally:
            await connection.close()

    assert asyncio.run(ask()) == answer


JOIN = "FROM (VALUES (1), (2)) a(n) LEFT JOIN (VALUES (1, 2)) b(n, m) USING (n)"
HOURS = "FROM (VALUES (1), (2), (NULL), (4), (8)) v(n)"


@pytest.mark.parametrize(
    "form, answer",
    [
        ("round(0.145::real, 2)", "0.15"),
        ("round_even(1015 / 1000.0, 2)", "1.02"),
        (f"median(to_hours(n)) {HOURS}", "03:00:00"),
        (f"median(to_days(n)) {HOURS} WHERE n < 3", "1 day 12:00:00"),
        (
            f"median(to_hours(n)) OVER (ORDER BY n ROWS 1 PRECEDING) {HOURS} LIMIT 1 OFFSET 2",
            "03:00:00",
        ),
        ("list_median([interval '1 day -1 hour', interval '22 hours'])", "22:30:00"),
        (f"count(struct_pack(*COLUMNS('m'))) {JOIN}", "2"),
        (f"* FROM query('SELECT count(b.*) {JOIN}')", "1"),
        (r"regexp_replace('a(b', '(?P<n>a)\((b)', '\2\1')", "ba"),
        ("x.unnest FROM unnest([7]) x", "7"),
        ("printf('%d%% %,.1f', -5, 1000.5)", "-5% 1,000.5"),
        ("first_value(n ORDER BY -n) OVER () FROM range(3) r(n) LIMIT 1", "2"),
        ("count(*) FROM (SELECT skewness(1) AS s FROM range(5)) WHERE s > 1", "0"),
    ],
)
def test_a_form_that_postgresql_lacks(session, form, answer):
    assert session.execute(f"SELECT x::text FROM (SELECT {form}) t(x)").fetchone()[0] == answer


@pytest.mark.parametrize(
    "form, cause",
    [
        (f"(SELECT coalesce(b) IS NULL) {JOIN}", "name its columns"),
        (f"count(m.*) {JOIN.replace(' b(', ' m(')}", "count one of its columns"),
        ("interval '1:30.5'", "not a length of time"),
        (r"regexp_replace('a b', ' ', '\ ')", "a backslash must come before"),
        (r"regexp_replace('a b', '(a) b', '\2')", "a backslash must come before"),
        ("now() AT TIME ZONE '+02'", "not an offset"),
    ],
)
def test_an_unclear_form_is_refused(session, form, cause):
    with pytest.raises(psycopg.Error, match=cause):
        session.execute(f"SELECT {form}")


def test_a_rewritten_column_keeps_its_name_over_http(shared_cluster):
    percentile = "percentile_cont(0) WITHIN GROUP (ORDER BY pi() DESC)"
    statement = f"DESCRIBE SELECT 1 = ANY(NULL), (1, 2) IS NULL, {percentile}"
    assert [row[0] for row in shared_cluster.rows(statement)] == [
        "(1 = ANY(SELECT unnest(NULL)))",
        '(main."row"(1, 2) IS NULL)',
        "quantile_cont(0 ORDER BY pi() DESC)",
    ]


def test_a_parameters_first_use_gives_its_type(session):
    def described(statement, types=None):
        session.pgconn.prepare(b"", statement.encode(), types)
        return session.pgconn.describe_prepared(b"")

    def type_in(condition):
        oid = described(f"SELECT 1 FROM samples WHERE {condition}").param_type(0)
        return psycopg.postgres.types[oid].name

    assert type_in("time >= $1 AND time < $1::date + 1") == "timestamptz"
    assert type_in("time < $1::date + 1 AND time >= $1") == "date"
    assert type_in("$1 IS NULL OR time < $1::date") == "date"
    assert type_in("$1 = 0 OR value > $1::float8") == "numeric"
    unclear = "FROM samples WHERE time >= $1 - interval '1 hour' AND time < $1::date + 1"
    assert b"add explicit type casts" in described(unclear).error_message
    # JDBC fails on a value with more decimals than were described.
    columns = described("SELECT 3 * $1, round(1.2345, $2), 1.5", [1700, 23])
    assert [columns.fmod(index) for index in range(3)] == [-1, -1, (38 << 16 | 1) + 4]


@pytest.mark.parametrize(
    "condition, parameter, count",
    [
        ("ns > $1 AND ns < $1::float8 + 1e9", 1729900800123456789, 2),
        ("$1 = 0 OR value > $1::float8", 1.6, 1),
        ("$1 = 0 OR value > $1", 1.6, 1),
        ("value * $1 > 3 AND n < $1::int + 9", 1.6, 1),
        ("n % $1 = 0 AND value < $1::float8", 2, 1),
    ],
)
def test_a_parameter_that_meets_two_types_of_number_keeps_its_digits(
    shared_cluster, condition, parameter, count
):
    rows = "SELECT n, n + 0.5::float8 AS value, 1729900800123456789 + n AS ns FROM range(3) r(n)"

    async def ask():
        connection = await asyncpg.connect(shared_cluster.office[0].pg)
        try:
            statement = f"SELECT count(*) FROM ({rows}) WHERE {condition}"
            return await connection.fetchval(statement, parameter)
        finally:
            await connection.close()

    assert asyncio.run(ask()) == count


def test_parameters_that_are_equal_lengths_are_not_merged(session):
    statement = b"SELECT max(date '2024-01-01' + $1)::text, max(date '2024-01-01' + $2)::text"
    result = session.pgconn.exec_params(statement, [b"1 month", b"30 days"], [1186, 1186])
    assert b"as long as another" in result.error_message


def test_a_series_takes_a_quoted_step(session):
    statement = "SELECT count(*) FROM generate_series(now() - INTERVAL '2h', now(), '15 minutes')"
    assert session.execute(statement).fetchall() == [(9,)]


@pytest.mark.parametrize(
    "form, parameter, answer",
    [
        ("extract(epoch FROM now() - (now() - $1 * INTERVAL '1 hour'))", 1.5, 5400),
        ("extract(epoch FROM INTERVAL '1 hour' * $1)", 2, 7200),
        ("percentile_cont($1) WITHIN GROUP (ORDER BY n) FROM range(11) r(n)", 0.95, 9.5),
        ("percentile_disc($1) WITHIN GROUP (ORDER BY n DESC) FROM range(11) r(n)", 0.25, 8),
    ],
)
def test_a_factor_or_a_fraction_needs_no_type(shared_cluster, session, form, parameter, answer):
    async def ask():
        connection = await asyncpg.connect(shared_cluster.office[0].pg)
        try:
            return await connection.fetchval(f"SELECT {form}", parameter)
        finally:
            await connection.close()

    # psycopg sends a text without a type, as node-postgres sends all.
    untyped = session.execute(f"SELECT {form}".replace("$1", "%s"), [str(parameter)])
    assert (untyped.fetchone()[0], asyncio.run(ask())) == (answer, answer)


@pytest.mark.parametrize(
    "test, hours",
    [
        ("time::time = '06:00'", [4, 28]),
        ("time::time BETWEEN '23:00' AND '23:30'", [21, 45]),
        ("TRY_CAST(time AS time) < '01:00'", [22, 46]),
        ("field = ANY('{hour,b}') AND value = ANY('{3,4.5,7}')", [3, 7]),
        ("time = ANY('{2024-05-01 06:00,2024-05-02}')", [4, 22]),
        ("source = ANY('{s01}') AND field <> ALL('{b}') AND int_value = ANY('{5}')", [5]),
    ],
)
def test_a_clock_or_an_array_s_text_selects_samples(shared_cluster, test, hours):
    plant = shared_cluster.substations[0]
    lines = [f"day hour={hour}i {(1714521600 + 3600 * hour) * 10**9}" for hour in range(48)]
    plant.write("\n".join(lines), db="clocks")
    shared_cluster.wait_current(plant)
    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as connection:
        connection.execute("SET TIME ZONE 'Europe/Stockholm'")
        query = f"SELECT value FROM samples WHERE db = 'clocks' AND {test} ORDER BY time"
        assert [hour for (hour,) in connection.execute(query)] == hours


@pytest.mark.parametrize("binary", [False, True])
@pytest.mark.parametrize(
    "form, answer",
    [
        ("tags -> 'site'", "North"),
        ("tags -> %s", "North"),
        ("tags -> 'bay'", None),
        ("tags ->> 'site'", "North"),
        ("(tags -> 'site')::text", '"North"'),
        ("tags::text", '{"site":"North"}'),
        ("json_object('tags', tags)", {"tags": {"site": "North"}}),
        ("to_json('nan'::float)", "NaN"),
    ],
)
def test_a_json_value_is_sent_as_json(shared_cluster, session, form, answer, binary):
    shared_cluster.substations[0].write("feeder,site=North amps=1 1", db="json")
    shared_cluster.wait_current(shared_cluster.substations[0])
    query = f"SELECT {form} FROM series WHERE db = 'json'"
    parameters = ["site"] * form.count("%s")
    assert session.execute(query, parameters, binary=binary).fetchall() == [(answer,)]


def test_a_json_value_stays_a_text_over_http(shared_cluster):
    assert shared_cluster.rows("SELECT to_json('a')") == [['"a"']]


def test_a_formula_of_exact_numbers_is_the_nearest_float_over_http(shared_cluster):
    forms = [
        "n / 10 * m",
        "n / m + m / n",
        "0.1 - n / m",
        "n / m / 0.3 * -2",
        "1 / (n / m)",
        "n / m - 4 / m",
        "1 / (1 / n + 1 / m) + 5",
    ]
    numbers = "(SELECT unnest([-7, 0, 3, 1058300, NULL]))"
    for form in forms:
        floats = form.replace("n", "n::double").replace("m", "m::double")
        query = f"SELECT {form}, {floats} FROM {numbers} a(n), {numbers} b(m)"
        for got, roughly in shared_cluster.rows(query):
            assert got == pytest.approx(roughly, rel=1e-14), form
    exact = shared_cluster.rows("SELECT 1058300 / 1000 * 1.15, 1 / 10 + 2 / 10, 1 / 49 * 49")
    assert exact == [[1217.045, 0.3, 1]]


@pytest.mark.parametrize("price", [Decimal("1.15"), "1.15"])
@pytest.mark.parametrize("divisor", ["1000::numeric", "1000.0", "1e3"])
def test_a_quotient_from_a_subquery_loses_no_cent(session, divisor, price):
    query = f"SELECT round(kwh * %s, 2) FROM (SELECT 1058300 / {divisor} AS kwh)"
    assert session.execute(query, [price]).fetchone() == (Decimal("1217.05"),)


@pytest.mark.parametrize("binary", [False, True])
def test_sqlalchemy_gets_the_quotient_that_it_asks_for(session, binary):
    # SQLAlchemy 2 sends the first for `n // 2` of an integer column, and the last for `n / 2`.
    statement = (
        "SELECT n / %s::INTEGER, n // 2, n / 7.0, n / CAST(2 AS NUMERIC) FROM range(7, 8) r(n)"
    )
    row = session.execute(statement, [2], binary=binary).fetchone()
    assert [str(value) for value in row] == ["3", "3", "1", "3.5"]


@pytest.mark.parametrize("part", ["extract(hour FROM {})", "date_part('hour', {})"])
def test_a_list_that_is_compared_with_an_hour_keeps_its_fractions(shared_cluster, part):
    hour = part.format("timestamp '2024-01-01 01:00:00'")

    async def ask(hours):
        connection = await asyncpg.connect(shared_cluster.office[0].pg)
        try:
            return await connection.fetchval(f"SELECT {hour} = ANY($1)", hours)
        finally:
            await connection.close()

    assert [asyncio.run(ask(hours)) for hours in ([1.5], [1, 2])] == [False, True]


def test_an_arrow_after_a_comma_can_be_tested_for_null(shared_cluster, session):
    shared_cluster.substations[0].write("feeder,Site=North amps=1 1", db="arrows")
    shared_cluster.wait_current(shared_cluster.substations[0])
    items = "field, tags->'bay' IS NULL, (tags->'Site' IS NULL), tags.Site"
    rows = session.execute(f"SELECT {items} FROM series WHERE db = 'arrows'").fetchall()
    assert rows == [("amps", True, False, "North")]


@pytest.mark.parametrize(
    "table", ["samples", "read_samples()", "trend('2024-05-01', '2024-05-02', '1 hour')"]
)
@pytest.mark.parametrize(
    "key",
    ["time::date", "to_char(time, 'YYYY-MM-DD')", "date_bin('1 day', time, '2000-01-01')"],
)
def test_an_item_may_differ_from_a_table_s_column_only_in_case(shared_cluster, session, table, key):
    plant = shared_cluster.substations[0]
    plant.write("\n".join(f"m v=1 {(1714521600 + 3600 * h) * 10**9}" for h in range(24)), db="case")
    shared_cluster.wait_current(plant)
    query = f"""SELECT {key} AS "Time", count(*) FROM {table} WHERE db = 'case' GROUP BY "Time" """
    assert [count for _, count in session.execute(query)] == [24]


@pytest.mark.parametrize(
    "key",
    [
        "to_char(time, 'YYYY-MM')",
        "date_bin('15 minutes', time, '2000-01-01')",
        "extract(hour FROM time)",
        "floor(extract(epoch FROM time) / 300) * 300",
    ],
)
def test_the_replicas_aggregate_by_the_groups_that_tools_ask_for(session, key):
    plan = session.execute(f"EXPLAIN SELECT {key}, avg(value) FROM samples GROUP BY 1").fetchall()
    assert "Aggregates" in plan[0][1]


@pytest.mark.parametrize("zone", ["UTC", "Europe/Stockholm"])
def test_a_quoted_edge_of_a_series_takes_the_other_edges_type(agree, zone):
    statements = []
    for kind in ("timestamp", "timestamptz"):
        for start, end in ((kind, ""), ("", kind)):
            series = f"generate_series({start} '2024-10-26 22:00', {end} '2024-10-27 05:00', '1h')"
            statements += [f"SELECT t::text FROM {series} t", f"SELECT {series}::text"]
    agree(statements, zone)


def test_a_session_knows_its_process_id_and_is_no_standby(session):
    asked = "SELECT pg_catalog.pg_backend_pid(), pg_is_in_recovery()"
    assert session.execute(asked).fetchall() == [(session.info.backend_pid, False)]


def test_a_series_of_dates_is_one_of_instants(agree):
    series = "generate_series(date '2024-10-26', date '2024-11-28', interval '1 {}') d"
    steps = [
        f"SELECT extract(epoch FROM d) FROM {series.format(step)}" for step in ("day", "month")
    ]
    agree(steps, "Europe/Stockholm")


def test_classes_of_characters_know_all_letters(session):
    """As PostgreSQL under C.UTF-8. The server of these tests has the locale C."""
    left = {r"\w": " -]°", r"\W": "Öx_1", r"\s": "Öx_1-]°", r"[\w-]": " ]°", r"[^]\s]": " ]"}
    left |= {"[[:alpha:]]": "_1 -]°", "[[:upper:]]": "x_1 -]°", "[[:punct:]]": "Öx1 "}
    left |= {r"[[:digit:]\s]": "Öx_-]°", r"[\s\S]": ""}
    for one, rest in left.items():
        assert session.execute(
            f"SELECT regexp_replace('Öx_1 -]°', '{one}', '', 'g')"
        ).fetchone() == (rest,)
    assert session.execute("SELECT 'Öl' SIMILAR TO '[[:alpha:]]+'").fetchone() == (True,)


def test_a_number_with_an_exponent_keeps_its_digits(agree, session):
    agree(["SELECT 1.720951200123456789e18", "SELECT 12345678901234567891e-3 + 1"])
    small = Decimal("1E-7")
    statement = "SELECT 1000140 * %t, (%t)[1]"
    row = session.execute(statement, [small, [small]]).fetchone()
    assert row == (Decimal("0.100014"), small)


def test_a_type_may_be_quoted_or_stand_before_its_text(agree):
    casts = ['0.0004::"numeric"', """'abcdef'::"varchar"(3)""", "'abcdef'::bpchar(3)"]
    agree([f"SELECT {cast} AS a" for cast in [*casts, "varchar(3) 'abcdef'"]])


@pytest.mark.parametrize("key", ["/a", "", "*"])
def test_a_key_that_would_be_a_path_is_refused_wherever_it_comes_from(session, key):
    for form in ("%s", "%s::text", "(SELECT k FROM (VALUES (%s::text)) t(k))"):
        statement = """SELECT '{"a": "plain"}'::json ->> """ + form
        assert session.execute(statement, ["a"]).fetchall() == [("plain",)]
        with pytest.raises(psycopg.Error, match="#>>"):
            session.execute(statement, [key])


def test_substring_refuses_a_pattern_in_a_parameter(session):
    assert session.execute("SELECT substring('bay7' FROM %s)", [4]).fetchall() == [("7",)]
    with pytest.raises(psycopg.Error, match="regexp_extract"):
        session.execute("SELECT substring('bay7' FROM %s)", ["7"])


def test_only_spaces_are_trimmed(agree):
    agree([f"SELECT {side}trim(' \u00a0a\u00a0 ') AS a" for side in ("", "b", "l", "r")])


def test_a_group_is_refused_where_its_alternatives_overlap(agree, session):
    agree([r"SELECT regexp_replace('kWh_in', '(MW|kWh).*', '\1')"])
    with pytest.raises(psycopg.Error, match="alternative"):
        session.execute(r"SELECT regexp_replace('kWh_in', '(kW|kWh).*', '\1')")


def test_integers_are_divided_as_in_postgresql(agree):
    operands = ["n", "-n", "n::bigint", "n::smallint", "n::numeric", "n::float", "7.", "7e0", "'7'"]
    operands += [
        "sum(n)",
        "sum(n::smallint)",
        "sum(n::bigint)",
        "sum(n) OVER ()",
        "sum(DISTINCT n)",
    ]
    operands += [f"{name}(n)" for name in "count avg max abs round trunc floor ceil sign".split()]
    operands += ["round(n, 0)", "round(n * 1.0)", "sign(n * 1.0)", "sign(n::float)", "power(n, 1)"]
    operands += ["length('abc')", "rank() OVER (ORDER BY n)", "n % 4", "NULL", "nullif(n, 7)"]
    operands += ["extract(day FROM date '2024-05-07')", "date '2024-05-07' - date '2024-05-04'"]
    rows = "FROM (VALUES (7), (9)) v(n) GROUP BY n ORDER BY n"
    agree([f"SELECT {one} / {other} {rows}" for one in operands for other in ("2", "-4", "2.0")])
    agree(["SELECT 1714564800040000500 / 1", "SELECT 7 / '2'", "SELECT (-2147483648)::int / -1"])
    agree(["SELECT n / 2, count(*) FROM generate_series(1, 9) n GROUP BY n / 2 ORDER BY n / 2"])


@pytest.mark.parametrize("form", ["%t", "%b"])
def test_a_parameter_is_not_rounded_away_by_a_cast_to_numeric(session, form):
    def cast(number):
        return session.execute(f"SELECT {form}::numeric", [number]).fetchone()[0]

    for tiny in (Decimal("1e-19"), Decimal("-1.2345678e-15"), Decimal("1e-60"), 1e-19, "1e-19"):
        with pytest.raises(psycopg.Error, match="cast it to float"):
            cast(tiny)
    assert cast(Decimal(1) / 3) == Decimal("0." + "3" * 18)
    for exact in (Decimal("1e-18"), Decimal("0e-25"), None):
        assert cast(exact) == exact


def test_but_a_floats_residue_can_be_rounded(agree, session):
    agree(["SELECT round(cos(radians(90))::numeric, 4), trunc(cos(radians(90))::numeric)"])
    assert session.execute("SELECT round(%s::numeric, 2)", [5.5e-17]).fetchall() == [(0,)]
    for needs_its_digits in (
        "round(%s::numeric * 1000000000000000000, 2)",
        "round(%s::numeric, 22)",
    ):
        with pytest.raises(psycopg.Error, match="cast it to float"):
            session.execute(f"SELECT {needs_its_digits}", [Decimal("1.602e-19")])


def test_fewer_digits_of_floats_are_refused(shared_cluster):
    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as connection:
        for digits in ("0", "-3"):
            with pytest.raises(psycopg.Error, match="all their digits"):
                connection.execute(f"SET extra_float_digits = {digits}")
        for digits in ("1", "2", "'3'", "DEFAULT"):
            connection.execute(f"SET extra_float_digits = {digits}")


@known_bug("before 1970, the session's zone has one set of rules to print and one to reckon")
def test_a_time_before_1970_prints_the_hour_that_it_has(shared_cluster):
    time = datetime(1945, 7, 1, 10, tzinfo=timezone.utc)
    if time.astimezone(ZoneInfo("Europe/Stockholm")).hour != 11:
        pytest.skip("this machine's tzdata gives Stockholm the past of Berlin, as ICU does")
    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as connection:
        connection.execute("SET TIME ZONE 'Europe/Stockholm'")
        asked = f"SELECT t, extract(hour FROM t) FROM (SELECT timestamptz '{time}' t) v"
        printed, hour = connection.execute(asked).fetchone()
    assert printed == time
    expect(printed.hour == hour, f"{printed} is said to have the hour {hour}")


def test_a_parameter_divides_by_its_type(shared_cluster, session):
    async def divide(statement, divisor):
        connection = await asyncpg.connect(shared_cluster.office[0].pg)
        quotient = await connection.fetchval(statement, divisor)
        await connection.close()
        return quotient

    assert asyncio.run(divide("SELECT 7 / $1", 2)) == 3
    assert asyncio.run(divide("SELECT 7.0 / $1", 2)) == 3.5
    for divisor, quotient in ((2, 3), ("2", 3), (2.0, 3.5), (Decimal(2), 3.5), (None, None)):
        assert session.execute("SELECT 7 / %s", [divisor]).fetchone() == (quotient,)


def test_readings_and_duckdbs_macros_keep_their_fractions(shared_cluster, session):
    plant = shared_cluster.substations[0]
    readings = [f"meter wh={7 * (n + 1)}i {n * 900 * 10**9}" for n in range(9)]
    plant.write("\n".join(readings), db="fractions")
    shared_cluster.wait_current(plant)
    statement = "SELECT int_value / 2, value / 2 FROM samples WHERE db = 'fractions' LIMIT 1"
    assert session.execute(statement).fetchall() == [(3.5, 3.5)]
    statement = """SELECT energy / 1000 FROM energy('1970-01-01 00:15Z', '1970-01-01 00:30Z')
        WHERE db = 'fractions'"""
    assert session.execute(statement).fetchall() == [(Decimal("0.007"),)]
    statement = "SELECT wavg(n, 1), fdiv(-7, 2) FROM (VALUES (3), (4)) v(n)"
    assert session.execute(statement).fetchall() == [(3.5, -4)]


def test_a_sum_of_lengths_or_days_is_divided_as_an_integer(agree):
    counts = ["length(t)", "char_length(t)", "strpos(t, 'c')", "position('c' IN t)"]
    counts += ["array_length(ARRAY[t, t, t], 1)", "d - date '2024-05-04'"]
    rows = "FROM (VALUES ('abc', date '2024-05-07')) v(t, d)"
    agree([f"SELECT sum({count}) / 2 {rows}" for count in counts])


def test_a_sum_of_a_series_is_divided_as_an_integer(agree):
    bounds = ["1, 4", "9, 1, -3", "1::smallint, 5000", "1, 4::bigint", "1, NULL::int"]
    bounds += ["2147483646, 2147483647", "2147483647, 2147483650"]
    rows = [f"generate_series({each}) n" for each in bounds]
    rows += [f"(SELECT generate_series({each}) AS n) s" for each in bounds]
    rows += ["(VALUES (3), (4000), (NULL)) v(m), generate_series(1, m) n"]
    rows += ["generate_series(1, 4) WITH ORDINALITY s(n, place) WHERE place < 3"]
    agree([f"SELECT floor(sum(n) / 2 * 2)::text AS even FROM {row}" for row in rows])
    twice = "WITH s AS (SELECT n FROM generate_series(1, 2) n) "
    agree([twice + "SELECT sum(a.n) / 4 AS mean FROM s a, s b"])


def test_lag_and_lead_have_the_type_of_their_default_too(agree, session):
    values = ["n", "n::bigint", "n * 1.0", "n::float8", "sum(n::bigint)"]
    defaults = ["0", "0::bigint", "0.0", "7::float8", "'0'", "NULL", "n", "count(*)"]
    rows = "FROM (VALUES (1), (3)) v(n) GROUP BY n ORDER BY n"
    for function in ("lag", "lead"):
        calls = [f"{function}({one}, 1, {other})" for one in values for other in defaults]
        agree([f"SELECT ({call} OVER (ORDER BY n) / 2)::float8 AS half {rows}" for call in calls])
    agree([f"SELECT lag(n, 1, 0.0) OVER (ORDER BY n), lag('a'::text, 1, 'b') OVER () {rows}"])
    with_parameter = f"SELECT lag(n, 1, %s) OVER (ORDER BY n) / 2 {rows}"
    assert session.execute(with_parameter, [7.0]).fetchall() == [(3.5,), (0.5,)]
    assert session.execute(with_parameter, [7]).fetchall() == [(3,), (0,)]


def test_a_column_of_using_has_the_type_of_both_sides(agree):
    sides = [f"(SELECT x::{kind} FROM (VALUES (7), (%d)) v(x))" for kind in ("int", "numeric")]
    sides.append("(SELECT x::float8 FROM (VALUES (7), (%d)) v(x))")
    joins = [
        f"{left % 1} a {kind} JOIN {right % 3} b USING (x)"
        for left in sides
        for right in sides
        for kind in ("INNER", "LEFT", "RIGHT", "FULL")
    ]
    joins.append(f"{sides[0] % 1} a NATURAL JOIN {sides[1] % 3} b JOIN {sides[0] % 5} c USING (x)")
    half = "(x / 2)::float8 AS half"
    agree([f"SELECT {half} FROM {join} GROUP BY x ORDER BY x" for join in joins])
    agree([f"SELECT {half} FROM (SELECT * FROM {join}) t ORDER BY x" for join in joins])


def test_it_is_still_the_column_of_a_side_that_has_that_type(agree, session):
    floats = "(SELECT x::float8 FROM (VALUES (1), (3)) v(x)) s"
    using = "(VALUES (1), (2)) c(x) USING (x)"
    agree([f"SELECT x, count(*) FROM {floats} JOIN {using} GROUP BY s.x ORDER BY 1"])
    agree([f"SELECT s.x, count(*) FROM {floats} LEFT JOIN {using} GROUP BY x ORDER BY 1"])
    asof = "SELECT x FROM (SELECT 1.5::float8 x) c ASOF RIGHT JOIN (SELECT 1 x) s USING (x)"
    for more in ("", " CROSS JOIN (SELECT 2 y) o"):
        assert session.execute(asof + more).fetchall() == [(1,)]


def test_counts_that_are_integers_in_postgresql_divide_as_such(agree):
    rows = "FROM generate_series(1, 3) x"
    agree(
        [
            f"SELECT sum(n) / 4 AS q FROM (SELECT ntile(3) OVER (ORDER BY x) n {rows}) t",
            f"SELECT ntile(2) OVER (ORDER BY x), x {rows} ORDER BY ntile(2) OVER (ORDER BY x), x",
            f"SELECT sum(g) / 2 AS q FROM (SELECT grouping(x) g {rows} GROUP BY ROLLUP (x)) t",
            f"SELECT grouping(x), x {rows} GROUP BY ROLLUP (x) HAVING grouping(x) < 2 "
            "ORDER BY grouping(x), x",
            "SELECT json_array_length('[1,2,3]') / 2 AS q, json_array_length('[]')",
        ]
    )


def test_nullif_gives_the_type_in_which_it_compares(agree, session):
    numbers = ["2", "2::bigint", "count(*)", "2.0", "2::float8", "sum(n::bigint)"]
    others = ["0", "0::bigint", "0.0", "0::float8", "0::float4", "'0'", "NULL", "2", "2.0"]
    calls = [f"nullif({one}, {other})" for one in numbers for other in others]
    rows = "FROM (VALUES (1), (1)) v(n)"
    agree([f"SELECT (7 / {call})::float8 AS share, max(n) {rows}" for call in calls])
    agree(["SELECT nullif('a', 'b'), nullif(1, 0.0), nullif(date '2024-05-01', '2024-05-02')"])
    assert session.execute("SELECT 7 / nullif(2, %s)", [0.0]).fetchall() == [(3.5,)]
    assert session.execute("SELECT 7 / nullif(2, %s)", ["0"]).fetchall() == [(3,)]
