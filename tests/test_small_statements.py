"""A node answers small statements by itself, and just as a worker would."""

import collections
import contextlib
import http.client
import os
import random
import re
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from test_crowds import hold_a_worker
from test_scoped_tokens import add, logged
from test_sensors import declare
from test_sql_formats import read_arrow

from harness import Connection, wait_until
from harness.small_statements import KEYS, START_NS, Statement, draw_lines

FORMS = int(os.environ.get("WEIR_SMALL_FORMS", 120))
LATEST = "SELECT source, value FROM latest WHERE key = 'lone' AND field = 'v' AND db = 'a'"


def answered_by_itself(node):
    return node.metrics()["weir_sql_small_statements_total"]


def by_itself(node, ask):
    """The first answer that no worker gave."""

    def attempt():
        before, answer = answered_by_itself(node), ask()
        return answered_by_itself(node) > before and [answer]

    return wait_until(attempt, "an answer without a worker")[0]


@pytest.fixture(scope="module")
def node(shared_cluster):
    chance = random.Random(1)
    for plant, keys in zip(shared_cluster.substations, (KEYS[:4], KEYS[2:])):
        plant.write(draw_lines(chance, keys), db="a")
        plant.write(draw_lines(chance, keys[:2]), db="b")
        plant.write(f"{keys[0]} v=1 {START_NS * 2}", db="b")  # which `latest` passes over
        shared_cluster.wait_current(plant)
    declare(shared_cluster.office[0], "pattern,hold\nlone *,2m\n")
    return shared_cluster.office[0]


def compare(node, seed, ask):
    """`ask` gives a statement's rows, or nothing for an error, and all else that it answers."""
    values, before, answers = random.Random(seed), answered_by_itself(node), 0
    for form in range(seed * FORMS, (seed + 1) * FORMS):
        for _ in range(4):
            statement = Statement(form, values)
            (rows, rest), (expected, expected_rest) = (
                ask(statement, statement.text(in_a_worker)) for in_a_worker in (False, True)
            )
            if rows is not None and expected is not None and not statement.is_ordered:
                rows, expected = sorted(rows, key=repr), sorted(expected, key=repr)
            assert (rest, rows) == (expected_rest, expected), (
                statement.text(),
                statement.parameters,
                statement.zone,
            )
            answers += bool(rows)
    assert answers > FORMS and answered_by_itself(node) - before > 2 * FORMS


def without_ages(statement, names, rows):
    """They grow from one statement to the next."""
    varies = [statement.is_of_now and name == "age" for name in names]
    return [[cell is None if odd else cell for cell, odd in zip(row, varies)] for row in rows]


def post(http, statement, text, **options):
    options |= {f"param{n + 1}": value for n, value in enumerate(statement.parameters)}
    query = urllib.parse.urlencode(options | {"time_zone": statement.zone})
    return http.request("POST", f"/sql?{query}", text)


@pytest.mark.parametrize("seed, scope", enumerate([(), ("--source", "s02"), ("--match", "m,* v")]))
def test_random_statements_get_a_workers_answer_over_http(node, seed, scope):
    http = Connection(node.http, add(node, f"reader{seed}", *scope))

    def ask(statement, text):
        got = post(http, statement, text)
        if got.status != 200:
            return None, got.status
        body = got.json()
        rows = without_ages(statement, body["columns"], body["rows"])
        return rows, (body["columns"], list(body["sources"]), body["notices"])

    compare(node, seed, ask)


def test_arrows_own_library_reads_a_workers_answer(node):
    http = node.connect()
    for text in (
        "FROM samples WHERE tags['bay'] IN ('2', 'Ö,=\"x') AND time_ns < 9",
        "FROM trend('2024-10-27', '2024-10-27 01:00', '20 minutes') WHERE key = 'lone'",
        "SELECT key, sum(int_value) FROM samples WHERE measurement = 'm' GROUP BY 1 ORDER BY 1",
    ):
        own = by_itself(node, lambda: http.request("POST", "/sql?format=arrow", text).ok().body)
        workers = http.request("POST", "/sql?format=arrow", text.replace("WHERE", "WHERE true AND"))
        table = read_arrow(own, last=99)
        assert table["count"] > 1 and table == read_arrow(workers.ok().body, last=99)


@pytest.mark.parametrize("seed, binary", [(4, False), (5, True)])
def test_random_statements_get_a_workers_answer_when_prepared_for_postgresql(node, seed, binary):
    with psycopg.connect(node.pg, autocommit=True) as session:

        def ask(statement, text):
            session.execute(f"SET TimeZone = '{statement.zone}'")
            named = {f"p{n + 1}": value for n, value in enumerate(statement.parameters)}
            try:
                cursor = session.execute(
                    re.sub(r"\$(\d+)", r"%(p\1)s", text), named, prepare=True, binary=binary
                )
            except psycopg.Error as error:
                return None, error.sqlstate
            columns = [(column.name, column.type_code) for column in cursor.description]
            return without_ages(statement, [name for name, _ in columns], cursor), columns

        compare(node, seed, ask)


def test_sources_are_those_that_are_named_or_have_a_series_that_matches(node):
    for condition, sources in (
        (f"key = '{KEYS[0]}'", ["s01"]),
        ("key = 'absent'", []),
        ("key = 'absent' AND source = 's02'", ["s02"]),
        ("key = 'lone' AND time_ns = 5", ["s01", "s02"]),
    ):
        statement = f"SELECT value FROM samples WHERE {condition}"
        assert list(by_itself(node, lambda: node.sql(statement))["sources"]) == sources
        assert list(node.sql(f"{statement} AND value < 9")["sources"]) == sources
    assert list(node.sql("SELECT mark()")["sources"]) == ["s01", "s02"]


def test_of_the_newest_samples_in_one_microsecond_both_ways_take_the_same(shared_cluster, node):
    plant = shared_cluster.substations[0]
    plant.write("tie,n=1 v=1 5001\ntie,n=2 v=2 5002", db="ties")
    shared_cluster.wait_current(plant)
    text = "SELECT arg_max(value, time), arg_max(value, time_ns) FROM samples WHERE db = 'ties'"
    assert by_itself(node, lambda: node.sql(text))["rows"] == node.sql(f"{text} AND true")["rows"]


def test_it_is_logged_and_needs_no_worker(start_cluster):
    cluster = start_cluster(settings={"sql.workers": 1})
    node, plant = cluster.office[0], cluster.substations[0]
    plant.write("lone v=7 1", db="a")
    cluster.wait_current(plant)
    token = add(node, "ada")
    node.sql(LATEST)
    with contextlib.ExitStack() as stack:
        hold_a_worker(node, stack)
        assert node.post("/sql", LATEST, token=token).ok().json()["rows"] == [["s01", 7]]
    [line] = [line for line in logged(node, "--name", "ada") if line["event"] == "statement"]
    assert (line["statement"], line["rows"]) == (LATEST, 1)


def test_a_chain_that_cannot_be_read_refuses_only_the_statements_that_need_it(start_cluster):
    cluster = start_cluster(substations=2)
    for plant in cluster.substations:
        plant.write(f"of_{plant.name},bay=1 in_{plant.name}=1i 1")
        cluster.wait_current(plant)
    node = next(one for one in cluster.office if one not in cluster.replicas("s01"))
    forms = [
        "SELECT int_value FROM samples WHERE key = 'of_{0},bay=1'",
        "SELECT count(DISTINCT key) FROM samples WHERE measurement = 'of_{0}'",
        "SELECT count(*) FROM samples a JOIN latest b USING (key) "
        "WHERE a.field = 'in_{0}' AND b.field = 'in_{0}'",
    ]

    def ask_all(source):
        return [node.post("/sql", form.format(source)) for form in forms]

    def are_right(answers):
        return all(answer.ok().json()["rows"] == [[1]] for answer in answers)

    assert are_right(ask_all("s01"))
    last = cluster.last_replica("s01")
    assert are_right(ask_all("s01"))
    last.kill()
    assert are_right(ask_all("s02"))
    for answer in (*ask_all("s01"), node.post("/sql", "SELECT count(*) FROM samples")):
        assert answer.status == 503 and "no replica can answer for s01" in answer.text


def crowd_in(node, stack):
    """So many requests are under way that the next ones wait without a thread."""
    for _ in range(70):
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.http).netloc)
        stack.callback(connection.close)
        headers = {"Authorization": f"Token {node.token}", "Content-Length": "1"}
        connection.request("POST", "/sql", headers=headers)


@pytest.mark.parametrize("crowded", [False, True])
def test_while_nodes_fail_no_read_goes_back_or_misses_a_new_series(start_cluster, crowded):
    """Each write adds a series, and raises a counter in the same request."""
    cluster = start_cluster(substations=3)
    done, written, shown, lock = threading.Event(), [0] * 3, [0] * 3, threading.Lock()
    answers = collections.Counter()

    def write(site):
        while not done.wait(0.02):
            turn = written[site] + 1
            written[site] = turn
            cluster.substations[site].write(
                f"count,site={site} v={turn}i {turn}\nnew,site={site},turn={turn} v={turn}i 1"
            )

    def read(seed):
        chance = random.Random(seed)
        while not done.is_set():
            site, node = chance.randrange(3), chance.choice(cluster.office)
            floor = shown[site]
            names = chance.choice([f"'count,site={site}'", f"'new,site={site},turn={floor}'"])
            try:
                got = node.post("/sql", f"SELECT max(int_value) FROM samples WHERE key = {names}")
            except ConnectionError:
                continue
            assert got.status in (200, 503), got.text
            if got.status == 200:
                value = got.json()["rows"][0][0] or 0
                assert floor <= value <= written[site], (node, names, floor, value)
                with lock:
                    shown[site] = max(shown[site], value)
                    answers[node] += 1

    def let_each_answer(nodes):
        before, floors = answers.copy(), list(shown)

        def has_gone_on():
            grown = all(now > then for now, then in zip(shown, floors))
            return grown and all(answers[node] > before[node] + 20 for node in nodes)

        wait_until(lambda: has_gone_on() or any(task.done() for task in tasks), "answers")

    with ThreadPoolExecutor(11) as pool, contextlib.ExitStack() as stack:
        for node in cluster.office if crowded else []:
            crowd_in(node, stack)
        tasks = [pool.submit(write, site) for site in range(3)]
        tasks += [pool.submit(read, seed) for seed in range(8)]
        try:
            for victim in (cluster.replicas("s01")[0], cluster.replicas("s02")[1]):
                let_each_answer(cluster.office)
                victim.pause()
                time.sleep(1.5)
                victim.resume()
                let_each_answer(cluster.office)
                victim.kill()
                let_each_answer(set(cluster.office) - {victim})
                victim.start()
            let_each_answer(cluster.office)
        finally:
            done.set()
    for task in tasks:
        task.result()
    assert sum(map(answered_by_itself, cluster.office)) > answers.total() / 4
