"""No client of SQL can crash a node, fill its memory, or keep its workers."""

import asyncio
import concurrent.futures
import contextlib
import select
import socket
import struct
import subprocess
import sys
import threading
import urllib.parse

import asyncpg
import psycopg
import pytest

from harness import wait_until, weir

MIB = 1 << 20
ENDLESS_ROWS = "SELECT * FROM range(1000000000000000)"
NUMERIC_ARRAY_OID = 1231


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.office[0]


@pytest.fixture
def session(node):
    with contextlib.closing(psycopg.connect(node.pg, autocommit=True)) as connection:
        yield connection


@contextlib.contextmanager
def grows_less_than(node, size):
    before = node.peak_memory_bytes()
    yield
    assert node.peak_memory_bytes() - before < size


def post_raw(node, statement):
    address = urllib.parse.urlsplit(node.http)
    client = socket.create_connection((address.hostname, address.port), timeout=120)
    client.sendall(
        f"POST /sql HTTP/1.1\r\nHost: weir\r\nAuthorization: Token {node.token}\r\n"
        f"Connection: close\r\nContent-Length: {len(statement)}\r\n\r\n{statement}".encode()
    )
    return client


@pytest.mark.parametrize("statement", ["-::regtype- pg_class", "SELECT 1 /pg_catalog.* 2"])
def test_words_that_are_left_out_join_nothing_into_a_comment(session, statement):
    with pytest.raises(psycopg.Error) as refusal:
        session.execute(statement)
    assert "comment" not in str(refusal.value)
    assert session.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.parametrize(
    "statement",
    ["SELECT 1 " + "+" * 1_000_000 + " 1", "SELECT " + "extract(second from " * 50_000],
    ids=["signs", "brackets"],
)
def test_a_statement_that_is_slow_to_read_ends_at_its_timeout(session, statement):
    session.execute("SET statement_timeout = 500")
    session.pgconn.send_query(statement.encode())
    wait_until(lambda: session.pgconn.flush() == 0, "the statement to leave")
    assert select.select([session.pgconn.socket], [], [], 60)[0]
    assert session.pgconn.get_result().error_message


def test_a_wide_answer_passes_through_the_node_in_small_pieces(node):
    with grows_less_than(node, 100 * MIB):
        with post_raw(node, "SELECT repeat(chr(1), 20000) FROM range(2048)") as client:
            assert sum(map(len, iter(lambda: client.recv(MIB), b""))) > 2048 * 6 * 20000


@pytest.mark.parametrize("name", ["timezone", "TimeZone", "time-zone", "tz"])
def test_a_misspelt_zone_is_refused_and_not_ignored(node, name):
    response = node.post(f"/sql?{name}=Europe/Oslo", "SELECT current_date")
    assert response.status == 400 and "time_zone" in response.text


def test_a_zone_that_is_no_text_is_not_quoted(node):
    assert "ASCII" in node.post("/sql?time_zone=%ff", "SELECT 1").json()["error"]


def test_wide_rows_keep_their_values_and_order(node):
    rows = node.sql("SELECT range, repeat('x', range), MAP {'a': 'b'} FROM range(3000)")["rows"]
    assert rows == [[n, "x" * n, {"a": "b"}] for n in range(3000)]


def test_large_answers_at_once_take_turns(node):
    def ask(_):
        return node.post("/sql", "SELECT repeat('x', 8000000) FROM range(3)", timeout=60)

    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        answers = list(pool.map(ask, range(12)))
    assert [answer.ok().json()["rows"] == [["x" * 8000000]] * 3 for answer in answers] == [
        True
    ] * 12


def test_a_huge_row_or_error_stays_in_the_worker(node):
    with grows_less_than(node, 100 * MIB):
        response = node.post("/sql", "SELECT repeat('x', 120000000)")
        assert response.status == 413 and "a row of the answer" in response.text
        assert len(node.post("/sql", "SELECT error(repeat('é', 30000000))").text) < 100_000


def test_what_would_be_repeated_for_each_value_is_short(session):
    long = "x" * 100_000
    for statement in (f"SET search_path = '{long}'", f"COPY (SELECT 1) TO STDOUT NULL '{long}'"):
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            session.execute(statement)


def test_a_number_of_ten_bytes_is_not_spelled_in_a_hundred_thousand(node, session):
    array = struct.pack(">iiiii", 1, 0, 1700, 1000, 1)
    array += struct.pack(">ihhHHH", 10, 1, 32767, 0, 0, 1) * 1000
    with grows_less_than(node, 100 * MIB):
        result = session.pgconn.exec_params(b"SELECT len($1)", [array], [NUMERIC_ARRAY_OID], [1])
    assert b"too large" in result.error_message


def test_prepared_statements_share_a_bound_and_leave_room_for_answers(node, session):
    statement = b"SELECT '" + b"x" * 1_000_000 + b"'"
    with contextlib.closing(psycopg.connect(node.pg)) as greedy:
        for number in range(1000):
            if greedy.pgconn.prepare(b"s%d" % number, statement).error_message:
                break
        assert number < 300
        assert len(session.execute("FROM range(%s)", [100_000]).fetchall()) == 100_000
    wait_until(lambda: not session.pgconn.prepare(b"s", statement).error_message, "room again")


def test_an_open_cursor_works_and_ends_while_others_keep_all_they_may(node, session):
    session.execute("BEGIN; DECLARE c CURSOR FOR FROM range(1000000); FETCH 10 FROM c")
    with contextlib.closing(psycopg.connect(node.pg)) as greedy:
        for size in (1_000_000, 10_000, 100, 0):
            statement = b"SELECT '" + b"x" * size + b"'"
            for number in range(1000):
                refusal = greedy.pgconn.prepare(b"s%d_%d" % (size, number), statement).error_message
                if refusal:
                    break
            assert b"memory for SQL clients" in refusal
        for statement in (b"FETCH 10 FROM c", b"CLOSE c", b"ROLLBACK"):
            assert session.pgconn.exec_params(statement, []).error_message == b""
    large = b"SELECT '" + b"x" * 1_000_000 + b"'"
    wait_until(lambda: not session.pgconn.prepare(b"s", large).error_message, "room again")


def test_refused_time_zones_are_forgotten(cluster):
    node = cluster.office[0]
    with psycopg.connect(node.pg, autocommit=True) as session, grows_less_than(node, 20 * MIB):
        for number in range(40_000):
            statement = f"SET TimeZone = 'Z{number}{'z' * 1000}'"
            assert session.pgconn.exec_(statement.encode()).error_message


@pytest.mark.parametrize("statement", [b"FETCH ALL FROM c", b"SELECT error('secret')"])
def test_a_revoked_script_gets_neither_a_cursors_rows_nor_an_error(node, statement):
    name = f"eve{len(statement)}"
    secret = weir("token", "add", name, "--role", "read", *node.target).stdout.strip()
    with contextlib.closing(psycopg.connect(node.pg, user=name, password=secret)) as session:
        # The second answer is more than the sockets hold, so the last statement waits for us.
        script = b"DECLARE c CURSOR FOR SELECT 1; SELECT repeat('x', 1000) FROM range(50000); "
        session.pgconn.send_query(script + statement)
        assert select.select([session.pgconn.socket], [], [], 30)[0]
        weir("token", "revoke", name, *node.target)
        *_, last = iter(session.pgconn.get_result, None)
        assert b"revoked" in last.error_message


def test_a_client_that_asks_for_one_row_keeps_no_worker(start_cluster):
    node = start_cluster(settings={"sql.workers": 1}).office[0]

    async def ask():
        connection = await asyncpg.connect(node.pg)
        await connection.execute("BEGIN")
        assert await connection.fetchval("SELECT 7") == 7
        assert node.post("/sql", "SELECT 1").status == 200
        await connection.close()

    asyncio.run(ask())


def test_a_worker_that_was_stopped_at_its_time_limit_frees_its_place(start_cluster):
    node = start_cluster(settings={"sql.workers": 1, "sql.time_limit": "4s"}).office[0]

    def answers():
        return node.post("/sql", "SELECT 1").status == 200

    with contextlib.closing(psycopg.connect(node.pg)) as idle:
        idle.execute(f"DECLARE c CURSOR FOR {ENDLESS_ROWS}")
        wait_until(answers, "a worker beside an idle cursor")
        with pytest.raises(psycopg.Error, match="sql.time_limit"):
            idle.execute("FETCH ALL FROM c")
    with post_raw(node, ENDLESS_ROWS) as stalled:
        assert stalled.recv(12) == b"HTTP/1.1 200"
        wait_until(answers, "a worker beside a client that does not read")


@pytest.mark.parametrize("port", ["http", "postgresql"])
def test_a_slow_reader_keeps_no_memory_from_others_past_its_time_limit(start_cluster, port):
    node = start_cluster(settings={"sql.workers": 2, "sql.time_limit": "4s"}).office[0]
    wide_rows = "SELECT repeat('x', 15000000) FROM range({})".format
    with contextlib.ExitStack() as stack:
        if port == "http":
            # On a busy machine, the time limit may come before the first row.
            wait_until(
                lambda: stack.enter_context(post_raw(node, wide_rows(4))).recv(12)
                == b"HTTP/1.1 200",
                "a reader that holds rows",
            )
        else:
            slow = stack.enter_context(contextlib.closing(psycopg.connect(node.pg))).pgconn
            slow.send_query(wide_rows(4).encode())
            assert select.select([slow.socket], [], [], 30)[0]
        wait_until(lambda: node.post("/sql", wide_rows(1)).status == 200, "memory", timeout=30)


def test_a_session_that_idles_in_a_transaction_ends_if_it_asked_for_that(session):
    session.execute("SET idle_in_transaction_session_timeout = 100; BEGIN")
    assert select.select([session.pgconn.socket], [], [], 60)[0]
    with pytest.raises(psycopg.Error):
        session.execute("SELECT 1")


def test_statement_timeout_ends_a_statement_whose_rows_flow(node):
    command = ["psql", "-X", node.pg, "-c", "SET statement_timeout = 500"]
    command += ["-c", rf"\copy ({ENDLESS_ROWS}) to /dev/null"]
    assert b"statement_timeout" in subprocess.run(command, capture_output=True, timeout=60).stderr


@contextlib.contextmanager
def cancelling(connection):
    over = threading.Event()

    def cancel():
        while not over.wait(0.2):
            connection.cancel()

    canceller = threading.Thread(target=cancel)
    canceller.start()
    try:
        yield
    finally:
        over.set()
        canceller.join()


def test_a_cancel_ends_the_wait_for_a_worker_and_spares_other_cursors(start_cluster):
    node = start_cluster(settings={"sql.workers": 1}).office[0]
    with contextlib.closing(psycopg.connect(node.pg)) as session:
        session.execute(f"DECLARE c CURSOR FOR {ENDLESS_ROWS}")
        with cancelling(session), pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("SELECT 1")
        assert len(session.execute("FETCH 100000 FROM c").fetchall()) == 100000
        session.execute("SET statement_timeout = 200")
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("SELECT 1")


def test_a_client_that_asks_for_one_row_is_told_of_a_silent_source(cluster):
    cluster.wait_current(cluster.substations[0])
    cluster.substations[0].faults(mode="blackhole")
    cluster.wait_for_rows("SELECT state FROM chains", [["silent"]])
    for query in ("SELECT count(*) FROM samples", "FROM chains, range(100000)"):
        notices = []
        with psycopg.connect(cluster.office[0].pg) as session, session.cursor("c") as cursor:
            session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
            cursor.execute(query).fetchone()
        assert len(notices) == 1 and "silent" in notices[0]


ODBC_CLIENT = """
import pyodbc, sys
query = "SELECT if(range < 3000000, range, error('late')) FROM range(4000000)"
try:
    for _ in pyodbc.connect(sys.argv[1]).execute(query):
        pass
except pyodbc.Error as error:
    print(error)
"""


def test_odbc_is_told_of_an_error_in_the_middle_of_a_cursor(node):
    address = urllib.parse.urlsplit(node.pg)
    source = (
        f"Driver={{PostgreSQL Unicode}};Server={address.hostname};Port={address.port};"
        f"Database=weir;Uid={address.username};Pwd={address.password};UseDeclareFetch=1;Fetch=9973"
    )
    done = subprocess.run([sys.executable, "-c", ODBC_CLIENT, source], capture_output=True)
    assert done.returncode == 0 and b"late" in done.stdout


def test_rolling_back_to_a_savepoint_undoes_a_set(session):
    def zone():
        return session.execute("SHOW TimeZone").fetchone()[0]

    session.execute("BEGIN; SET TIME ZONE 'Asia/Tokyo'; SAVEPOINT a; SAVEPOINT b")
    session.execute("SET TIME ZONE 'Europe/Oslo'; ROLLBACK TO SAVEPOINT a")
    assert zone() == "Asia/Tokyo"
    with pytest.raises(psycopg.Error, match="does not exist"):
        session.execute("RELEASE b")
    session.execute("COMMIT AND CHAIN; SET TIME ZONE 'Europe/Oslo'")
    session.execute("ROLLBACK")
    assert zone() == "Asia/Tokyo"


def test_one_statements_internal_error_does_not_fail_the_next(node):
    for _ in range(20):
        broken = node.post(
            "/sql", "SELECT date_part(u, now()) FROM (VALUES ('hour'), ('epoch')) t(u)"
        )
        assert "Unsupported ICU" in broken.text
        assert node.sql("SELECT 1")["rows"] == [[1]]
