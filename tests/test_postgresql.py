"""PostgreSQL's own clients, unmodified, against the office."""

import asyncio
import csv
import datetime
import decimal
import io
import json
import socket
import struct
import subprocess
import threading
import urllib.parse
import zoneinfo

import asyncpg
import pandas
import psycopg
import psycopg2
import pyodbc
import pytest
import sqlalchemy

UTC = datetime.timezone.utc
NOON_NS = 1_783_000_000_123_456_789
NOON = datetime.datetime(2026, 7, 2, 13, 46, 40, 123456, UTC)
AWKWARD = 'a,"b"\tc\\d\né'
COLUMNS = (
    "source db key measurement tags field time time_ns type value int_value text_value".split()
)
BYTEA_OID = 17
BIGINT_OID = 20
TEXT_OID = 25
TIMESTAMPTZ_OID = 1184
TEXT_ARRAY_OID = 1009
ENDLESS = "SELECT count(*) FROM range(1000000000000) t(i) WHERE hash(i) = 1"


@pytest.fixture(scope="module")
def url(shared_cluster):
    text = AWKWARD.replace("\\", "\\\\").replace('"', '\\"')
    plant = shared_cluster.substations[0]
    plant.write(
        f'bay,n=1 volts=0.30000000000000004,wh={2**64 - 1}u,note="{text}" {NOON_NS}', db="pg"
    )
    shared_cluster.wait_current(plant)
    return shared_cluster.office[0].pg


def psql(url, *commands):
    arguments = [part for command in commands for part in ("-c", command)]
    done = subprocess.run(
        ["psql", "-XAt", "-v", "ON_ERROR_STOP=1", url, *arguments], capture_output=True, timeout=60
    )
    assert done.returncode == 0 and not done.stderr, done.stderr.decode()
    return done.stdout.decode()


def test_every_office_node_answers(shared_cluster, url):
    for node in shared_cluster.office:
        query = "SELECT value, time FROM samples WHERE db = 'pg' AND field = 'volts'"
        assert psql(node.pg, query) == "0.30000000000000004|2026-07-02 13:46:40.123456+00\n"


def test_psql_lists_and_describes_tables(url):
    for command in (r"\d", r"\dt", r"\dt+"):
        assert {"samples", "series", "chains"} <= {
            line.split("|")[1] for line in psql(url, command).splitlines()
        }
    for command in (r"\d samples", r"\d+ public.samples"):
        described = dict(line.split("|")[:2] for line in psql(url, command).splitlines())
        assert list(described) == COLUMNS
        assert described["time"] == "timestamp with time zone"
    assert psql(url, r"\l").startswith("weir|")
    assert psql(url, r"\dn") == "public|weir\n"


def test_psql_copies_awkward_text_out_whole(url, tmp_path):
    query = "SELECT text_value, NULL AS nothing, '' AS empty FROM samples WHERE field = 'note'"
    psql(url, rf"\copy ({query}) to '{tmp_path}/out.csv' csv header")
    text = (tmp_path / "out.csv").read_text()
    assert list(csv.reader(io.StringIO(text))) == [
        ["text_value", "nothing", "empty"],
        [AWKWARD, "", ""],
    ]
    assert text.endswith(',,""\n')
    assert psql(url, rf"\copy ({query}) to stdout") == 'a,"b"\\tc\\\\d\\né\t\\N\t\n'
    assert psql(url, "COPY (SELECT '=1+1', '-5 dB') TO STDOUT CSV") == "=1+1,-5 dB\n"


VALUES = [
    True,
    -(2**15),
    2**31 - 1,
    -(2**63),
    decimal.Decimal("-12345678.00901"),
    decimal.Decimal("0.00001"),
    decimal.Decimal(10**20),
    5e-324,
    float("inf"),
    AWKWARD,
    b"\x00\xff\\x",
    datetime.date(1969, 12, 31),
    datetime.time(23, 59, 59, 10),
    datetime.datetime(1969, 12, 31, 23, 59, 59, 999999),
    NOON,
    datetime.timedelta(days=-2, seconds=3, microseconds=5),
    None,
]


@pytest.mark.parametrize("binary", [False, True])
@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_psycopg3_values_come_back_unchanged(url, placeholder, binary):
    with psycopg.connect(url) as connection:
        for value in VALUES:
            row = connection.execute(f"SELECT {placeholder}", [value], binary=binary).fetchone()
            assert row == (value,)


def test_psycopg3_prepares_passes_lists_and_rolls_back(url):
    query = (
        "SELECT int_value FROM samples WHERE field = ANY(%s) AND time >= %s AND time_ns = ANY(%s)"
    )
    with psycopg.connect(url) as connection:
        for _ in range(8):
            rows = connection.execute(query, [["wh", "it's [x]"], NOON, [1, NOON_NS]]).fetchall()
            assert rows == [(2**64 - 1,)]
        with pytest.raises(psycopg.ProgrammingError):
            connection.execute("SELEKT 1")
        connection.rollback()
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "array, elements",
    [
        ("{a, b c , null}", ["a", "b c", None]),
        (
            r""" { "a " , "NULL",it's,"",c\,d,e\ ,"\"\\"} """,
            ["a ", "NULL", "it's", "", "c,d", "e ", '"\\'],
        ),
        ("{ }", []),
        ("{{a},{b}}", None),
        ("{a,,b}", None),
        ('{"a}', None),
        ('{"a"b}', None),
    ],
)
def test_an_array_in_text_is_read_as_postgresql_reads_it(url, array, elements):
    with psycopg.connect(url) as connection:
        result = connection.pgconn.exec_params(b"SELECT $1", [array.encode()], [TEXT_ARRAY_OID])
        assert (json.loads(result.get_value(0, 0)) if result.ntuples else None) == elements


def test_a_bytea_in_the_old_escape_format_is_refused_and_not_misread(url):
    with psycopg.connect(url) as connection:
        result = connection.pgconn.exec_params(b"SELECT $1", [rb"a\001"], [BYTEA_OID])
        assert b"hex format" in result.error_message


def test_binary_copy(url):
    with psycopg.connect(url) as connection:
        with connection.cursor().copy("COPY (FROM range(3)) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["int8"])
            assert list(copy.rows()) == [(0,), (1,), (2,)]


@pytest.mark.parametrize("driver", [psycopg, psycopg2])
def test_named_cursor_streams_a_result_too_large_to_hold(url, driver):
    with driver.connect(url) as connection, connection.cursor("big") as cursor:
        cursor.execute("SELECT * FROM range(%s)", [10**12])
        assert cursor.fetchmany(3) == [(0,), (1,), (2,)]
        assert cursor.fetchmany(5000)[-1] == (5002,)
    connection.close()


@pytest.mark.parametrize("driver", [psycopg, psycopg2])
def test_cancel_ends_the_statement_and_not_the_connection(url, driver):
    connection = driver.connect(url)
    cursor, over = connection.cursor(), threading.Event()

    def cancel():
        while not over.wait(0.2):
            connection.cancel()

    canceller = threading.Thread(target=cancel)
    canceller.start()
    try:
        with pytest.raises(driver.errors.QueryCanceled):
            cursor.execute(ENDLESS)
    finally:
        over.set()
        canceller.join()
    connection.rollback()
    cursor.execute("SELECT 2")
    assert cursor.fetchall() == [(2,)]
    connection.close()


def test_statement_timeout_is_honoured(url):
    with psycopg.connect(url, options="-c statement_timeout=200") as connection:
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(ENDLESS)


def test_time_zone_belongs_to_the_session(url):
    day = "SELECT date_trunc('day', time) FROM samples WHERE db = 'pg' LIMIT 1"
    assert psql(url, "SET TIME ZONE 'Asia/Kolkata'", day) == "SET\n2026-07-02 00:00:00+05:30\n"
    assert psql(url, day) == "2026-07-02 00:00:00+00\n"
    with psycopg.connect(url, options="-c TimeZone=Europe/Stockholm") as connection:
        connection.execute("SET LOCAL timezone = 'UTC'")
        connection.commit()
        stockholm = zoneinfo.ZoneInfo("Europe/Stockholm")
        assert connection.execute(day).fetchone() == (
            datetime.datetime(2026, 7, 2, tzinfo=stockholm),
        )


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE t(i INT)",
        "COPY samples TO '/tmp/weir-test-copy'",
        "COPY samples FROM STDIN",
        "SET memory_limit = '100GB'",
        "SET timezone = '../../etc/passwd'",
        "SET client_encoding = 'LATIN1'",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
    ],
)
def test_what_cannot_be_honoured_is_refused(url, statement):
    with psycopg.connect(url, autocommit=True) as connection:
        with pytest.raises(psycopg.DatabaseError):
            connection.execute(statement)
        assert connection.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.parametrize("credentials", [{"password": "wrong"}, {"user": "nobody"}])
def test_wrong_password_and_unknown_user_look_alike(url, credentials):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(url, **credentials)


def test_oversized_message_is_refused_at_once(url):
    address = urllib.parse.urlsplit(url)
    with socket.create_connection((address.hostname, address.port), timeout=30) as raw:
        raw.sendall(struct.pack(">I", 2**31))
        assert b"past the limit" in raw.recv(1000)


def test_parameters_without_a_type_mean_what_they_do_in_postgresql(url):
    """As node-postgres sends all of them."""
    query = rb"""SELECT 1000::HUGEINT * $1, 'b' = ANY($2::text[]), 7 = ANY($3::int[]),
        'power_kw' LIKE $4 || '%'"""
    with psycopg.connect(url) as connection:
        result = connection.pgconn.exec_params(query, [b"0.25", b'{a,"b"}', b"{7}", rb"power\_"])
        assert result.error_message == b""
        assert [result.get_value(0, n) for n in range(4)] == [b"250.00", b"t", b"t", b"t"]


def test_a_parameter_that_was_described_keeps_its_fraction(url):
    with psycopg.connect(url) as connection:
        connection.pgconn.prepare(b"s", b"SELECT count(*) FROM range(24) WHERE range > $1")
        assert connection.pgconn.describe_prepared(b"s").param_type(0) == BIGINT_OID
        assert connection.pgconn.exec_prepared(b"s", [b"6.5"]).get_value(0, 0) == b"17"


def test_asyncpg_pools_connections_and_passes_lists(url):
    query = """SELECT time, int_value FROM samples
        WHERE field = ANY($1::text[]) AND time_ns = $2 AND time >= $3 AND key LIKE $4"""

    async def read_twice():
        async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
            return [await pool.fetch(query, ["wh"], NOON_NS, NOON, "bay%") for _ in range(2)]

    for rows in asyncio.run(read_twice()):
        assert [tuple(row) for row in rows] == [(NOON, 2**64 - 1)]


def test_lists_without_a_type_hold_what_they_are_compared_with(url):
    query = """SELECT value * $5 FROM samples WHERE time_ns = ANY($1) AND value <> ALL($2)
        AND time = ANY($3) AND 7 = ANY($4::int[])"""

    async def read():
        connection = await asyncpg.connect(url)
        rows = await connection.fetch(query, [1, NOON_NS], [0.1 + 0.2], [NOON], [7], 0.5)
        await connection.close()
        return [tuple(row) for row in rows]

    assert asyncio.run(read()) == [(2.0**63,)]
    with psycopg.connect(url) as connection:
        texts = [f"{{{NOON_NS}}}", "{0.30000000000000004}", f'{{"{NOON}"}}', "{7}", "0.5"]
        result = connection.pgconn.exec_params(query.encode(), [text.encode() for text in texts])
        assert (result.error_message, result.ntuples) == (b"", 1)


def test_a_search_of_names_does_not_pass_from_one_dialect_to_the_other(shared_cluster, url):
    query = """SELECT count(*) FROM series WHERE tags::text = '{"n":"1"}'"""
    assert shared_cluster.office[0].sql(query)["rows"] == [[0]]
    assert psql(url, query) == "3\n"


def test_the_kinds_of_statement_that_jdbc_sends(url):
    """It looks up the type of a column such as `age`, and asks each table for its keys."""
    kind = """SELECT typname, typinput = 'array_in'::regproc FROM pg_type
        JOIN pg_namespace n ON n.oid = typnamespace AND nspname = ANY(current_schemas(true))
        WHERE pg_type.oid = 1186 AND array_upper(current_schemas(false), 1) = 1"""
    assert psql(url, kind) == "interval|f\n"
    assert psql(url, "SELECT (information_schema._pg_expandarray(indkey)).n FROM pg_index") == ""
    with psycopg.connect(url, options="-c TimeZone=Europe/Oslo") as connection:
        setting = "SELECT setting FROM pg_catalog.pg_settings WHERE name=%s"
        assert connection.execute(setting, ["max_index_keys"]).fetchall() == [("32",)]
        assert connection.execute(setting, ["TimeZone"]).fetchall() == [("Europe/Oslo",)]
        keys = connection.execute(
            """SELECT NULL::text AS PKTABLE_CAT, pos.n AS "Seq", (SELECT 1 FROM t), con.conname
            FROM pg_catalog.pg_constraint con, pg_catalog.generate_series(1, 32) pos(n)"""
        )
        names = [column.name for column in keys.description]
        assert (names, keys.fetchall()) == (["pktable_cat", "Seq", "?column?", "conname"], [])


@pytest.mark.parametrize("oid", [0, TEXT_OID, TIMESTAMPTZ_OID])
@pytest.mark.parametrize(
    "argument",
    [
        "$1",
        "$1::TIMESTAMPTZ",
        "CAST($1::TIMESTAMP AS TIMESTAMPTZ)",
        "INTERVAL '1 day' + $1::TIMESTAMPTZ - INTERVAL '24 hours'",
        "$1::TIMESTAMP AT TIME ZONE 'UTC'",
    ],
)
def test_a_parameter_keeps_its_nanoseconds_in_an_argument(url, argument, oid):
    query = f"SELECT time_ns FROM values_at({argument}) WHERE db = 'pg' AND field = 'wh'".encode()
    with psycopg.connect(url) as connection:
        for nanos, rows in ((788, 0), (789, 1)):
            time = f"2026-07-02T13:46:40.123456{nanos}Z".encode()
            result = connection.pgconn.exec_params(query, [time], [oid])
            assert (result.error_message, result.ntuples) == (b"", rows)


def test_an_argument_is_refused_only_if_it_would_lose_nanoseconds(url):
    query = "SELECT count(*) FROM values_at({}) WHERE db = 'pg' AND field = 'wh'"
    time = "'2026-07-02 13:46:40.123456789Z'"
    for argument in (f"least({time}, now())", f"epoch_ns({time}::TIMESTAMPTZ)"):
        with psycopg.connect(url) as connection, pytest.raises(psycopg.Error, match="nanoseconds"):
            connection.execute(query.format(argument))
    assert psql(url, query.format(f"epoch_ns({time}::TIMESTAMP_NS)")) == "1\n"
    assert psql(url, query.format(f"date_trunc('second', {time}::TIMESTAMPTZ)")) == "0\n"


def test_pandas_reads_through_sqlalchemy(url):
    engine = sqlalchemy.create_engine(url)
    query = "SELECT time, time_ns, value FROM samples WHERE db = %(db)s AND field = 'volts'"
    frame = pandas.read_sql_query(query, engine, params={"db": "pg"})
    assert frame.values.tolist() == [[pandas.Timestamp(NOON), NOON_NS, 0.1 + 0.2]]
    assert len(pandas.read_sql("SELECT * FROM chains", engine)) == 2
    assert list(pandas.read_sql("chains", engine)["source"]) == ["s01", "s02"]
    for table in sqlalchemy.inspect(engine).get_table_names():
        assert pandas.read_sql_table(table, engine).columns[0] == "source"
    assert len(pandas.read_sql_table("chains", engine, schema="public")) == 2
    engine.dispose()


def test_the_kinds_of_statement_that_npgsql_sends(url):
    """It loads the types, knows an array by its receiving function, and resets pooled sessions."""
    types = """SELECT t.typname, p.proname = 'array_recv', e.typname, r.rngsubtype, t.typcategory
        FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive
        LEFT JOIN pg_type e ON e.oid = t.typelem LEFT JOIN pg_range r ON r.rngtypid = t.oid
        WHERE t.oid IN (25, 1009) AND r.rngmultitypid IS NULL ORDER BY t.oid"""
    assert psql(url, types) == "text|f|||S\n_text|t|text||A\n"
    assert psql(url, "SELECT t.oid FROM pg_enum JOIN pg_type t ON true ORDER BY oid") == ""
    columns = """SELECT column_name FROM information_schema.columns
        WHERE table_name = 'samples' AND udt_schema = 'pg_catalog' AND datetime_precision IS NULL"""
    assert psql(url, columns).split() == COLUMNS
    assert psql(url, "SET SESSION AUTHORIZATION DEFAULT", "DISCARD ALL") == "SET\nDISCARD ALL\n"


def test_the_kinds_of_statement_that_dbeaver_sends(url):
    """It reads whole catalog rows, each with its comment."""
    tables = """SELECT c.relname, d.description, pg_catalog.pg_get_partkeydef(c.oid),
          pg_catalog.pg_total_relation_size(c.oid)
        FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_description d
          ON d.objoid = c.oid AND d.classoid = 'pg_class'::regclass"""
    assert "samples|||" in psql(url, tables).split()
    assert psql(url, "SELECT rolname FROM pg_roles r LEFT JOIN pg_shdescription ON objoid = r.oid")


@pytest.mark.parametrize("options", ["", "UseDeclareFetch=1;Fetch=2"])
def test_odbc_browses_and_queries(url, options):
    address = urllib.parse.urlsplit(url)
    connection = pyodbc.connect(
        f"Driver={{PostgreSQL Unicode}};Server={address.hostname};Port={address.port};"
        f"Database=weir;Uid={address.username};Pwd={address.password};{options}"
    )
    cursor = connection.cursor()
    assert "samples" in [table.table_name for table in cursor.tables()]
    assert [column.column_name for column in cursor.columns("samples")] == COLUMNS
    assert cursor.primaryKeys("samples").fetchall() == []
    query = """SELECT value, int_value, text_value FROM "public"."samples"
        WHERE db = ? AND time_ns = ? ORDER BY field"""
    assert [tuple(row) for row in cursor.execute(query, "pg", NOON_NS)] == [
        (None, None, AWKWARD),
        (0.1 + 0.2, None, None),
        (float(2**64), 2**64 - 1, None),
    ]
    connection.close()


def test_the_kinds_of_statement_that_grafana_sends(url):
    path = "string_to_array(current_setting('search_path'), ',')"
    on_path = f"""quote_ident(table_schema) IN (
        SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
        FROM generate_series(array_lower({path}, 1), array_upper({path}, 1)) as i, {path} s)"""
    tables = f"SELECT quote_ident(table_name) FROM information_schema.tables WHERE {on_path}"
    columns = f"""SELECT quote_ident(column_name) FROM information_schema.columns
        WHERE array_length(parse_ident('public.samples'), 1) = 2
          AND quote_ident(table_name) = (parse_ident('public.samples'))[2] AND {on_path}"""
    panel = """SELECT floor(extract(epoch from time)/300)*300 AS "time", avg(value) FROM samples
        WHERE time BETWEEN '2026-07-02T00:00:00Z' AND '2026-07-03T00:00:00Z' AND field = 'volts'
        GROUP BY 1 ORDER BY 1"""
    assert float(psql(url, "SELECT current_setting('server_version_num')::int/100")) == 1500
    assert psql(url, "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'") == ""
    assert "samples" in psql(url, tables).split()
    assert psql(url, columns).split() == COLUMNS
    assert "at replicas" in psql(url, f"EXPLAIN {panel}")
    assert psql(url, panel) == "1782999900|0.30000000000000004\n"


def test_answer_from_a_silent_source_comes_with_a_notice(cluster):
    cluster.wait_current(cluster.substations[0])
    cluster.substations[0].faults(mode="blackhole")
    cluster.wait_for_rows("SELECT state FROM chains", [["silent"]])
    notices = []
    with psycopg.connect(cluster.office[0].pg) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        assert connection.execute("SELECT count(*) FROM samples").fetchone() == (1,)
    assert len(notices) == 1 and "s01" in notices[0] and "silent" in notices[0]


@pytest.mark.parametrize(
    "expression, expected",
    [
        ("16777217::float = 16777217::float8", "t"),
        ("CAST(CAST(16777217 AS float) AS BIGINT)", "16777217"),
        ("round(0.123456::float8::numeric, 5)", "0.12346"),
        ("CAST(1799168693500000001 AS pg_catalog.numeric)::BIGINT", "1799168693500000001"),
        ("1.26::numeric(5, 1)", "1.3"),
        ('(SELECT "float" FROM (SELECT 1 AS float))', "1"),
        ("'feeder,bay=7' ~ 'bay=7|x'", "t"),
        ("'feeder,bay=7' ~ '^bay'", "f"),
        ("'feeder,bay=7' !~ E'bay=\\\\d$'", "f"),
        ("'FEEDER' ~ '(?i)eed'", "t"),
        ("'a ~ ''b''::float'", "a ~ 'b'::float"),
        ("~5", "-6"),
        ("MAP {'bay': '7'}::text", '{"bay":"7"}'),
        ("'feeder,bay=7' ~ ('bay')", "t"),
        ("'feeder,bay=7' !~ lower('BAY')", "f"),
        ("'feeder,bay=7' OPERATOR(pg_catalog.~) $$bay$$", "t"),
        ("'feeder' ~* 'EED' AND 'feeder' !~* 'X'", "t"),
        ("(SELECT 'feeder' ~ p FROM (VALUES ('eed')) t(p))", "t"),
        (r"(SELECT 'a_c' LIKE p FROM (VALUES ('a\_c')) t(p))", "t"),
        (r"'a_c' LIKE CASE WHEN 'x' LIKE lower('X') THEN 'a\_c' END", "t"),
        (r"'a_c' ~~ (ARRAY['a\_c'])[1] AND 'abc' !~~* text 'A\_C'", "t"),
        ("'feeder,bay=7' SIMILAR TO '%bay=(7|8)'", "t"),
        ("'abc' NOT SIMILAR TO 'a.c' AND 'abc' SIMILAR TO 'a' || '_[c%]'", "t"),
        ("'5%' SIMILAR TO '_#%' ESCAPE '#'", "t"),
        ("float '16777217' = 16777217 AND numeric '0.12345' = 0.12345::dec", "t"),
        ("extract(second FROM timestamptz '2024-05-01 12:00:56.789Z')", "56.789000"),
        ("'a' = ANY('{}') OR NOT 1 <> ALL('{}')", "f"),
        (r"'power_kw' LIKE 'power\_%'", "t"),
        (r"'powerXkw' NOT ILIKE 'POWER' || '\_%'::text AND true", "t"),
        (r"'5%' LIKE concat('_', '\%')", "t"),
        (r"'a\ b' LIKE 'a\\ b'", "t"),
        (r"'a\ b' LIKE 'a\ %'", "t"),
        (r"'a\b' LIKE 'a\_' ESCAPE '!'", "t"),
    ],
)
def test_casts_and_patterns_mean_what_they_do_in_postgresql(url, expression, expected):
    assert psql(url, f"SELECT {expression}").strip() == expected
