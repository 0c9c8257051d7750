"""Many clients, many chains, and statements that are long or large."""

import concurrent.futures
import contextlib
import copy
import json
import os

import psycopg
from harness import wait_until
from harness.browser import open_page
from harness.workers import trials, wait_for_work
from test_sql import send
from test_status_command import show

# It ends only when its client has read all, and meanwhile takes no processor.
UNREAD = "SELECT repeat('x', 1000) FROM range(1000000000)"


def threads_of(node):
    return len(os.listdir(f"/proc/{node.pid}/task"))


def hold_a_worker(node, stack):
    connection = stack.enter_context(contextlib.closing(send(node, UNREAD)))
    assert stack.enter_context(connection.getresponse()).status == 200


def test_idle_connections_keep_no_threads(shared_cluster):
    node = shared_cluster.office[0]
    before = threads_of(node)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(node.connect())) for _ in range(500)]
        for _ in range(2):
            for client in clients:
                client.request("POST", "/sql", "SELECT 1").ok()
            wait_until(lambda: threads_of(node) < before + 150, "few threads")
            assert not any(client.hung_up() for client in clients)


def test_idle_postgresql_sessions_keep_no_threads_and_all_their_state(shared_cluster):
    node = shared_cluster.office[0]
    before = threads_of(node)
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(psycopg.connect(node.pg)) for _ in range(300)]
        for number, session in enumerate(sessions):
            session.execute(f"SET application_name = 'client{number}'")
        wait_until(lambda: threads_of(node) < before + 100, "few threads")
        for number, session in enumerate(sessions):
            assert session.execute("SHOW application_name").fetchall() == [(f"client{number}",)]


def test_a_statement_that_misses_its_first_trial_gets_a_longer_one(start_cluster):
    node = start_cluster(settings={"sql.workers": 2}).office[0]
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            hold_a_worker(node, stack)
        assert node.sql("SELECT 1")["rows"] == [[1]]
        before = trials(node)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            endless = pool.submit(
                node.post, "/sql", "SELECT sum(hash(range)) FROM range(1e15::BIGINT)"
            )
            wait_until(lambda: trials(node) >= before + 2, "its second trial")
            assert node.sql("SELECT 2")["rows"] == [[2]]
            assert endless.result().status == 503


def test_a_crowd_without_sources_sees_every_source_and_never_less_than_before(start_cluster):
    cluster = start_cluster(substations=3)
    for plant in cluster.substations:
        plant.write(f"m,site={plant.name} v=0 0\nm,site=all v=1 0")
        cluster.wait_current(plant)
    names = {plant.name for plant in cluster.substations}

    def follow(user):
        plant = cluster.substations[user % 3]
        key = f"m,site={plant.name},user={user}"
        count = f"SELECT count(*) FROM samples WHERE key = '{key}'"
        for turn in range(1, 6):
            plant.write(f"{key} v=1 {turn}")
            named = f"{count} AND source = '{plant.name}'"
            wait_until(lambda: cluster.office[1].sql(named)["rows"] == [[turn]], "the sample")
            answer = cluster.office[0].sql(count)
            assert answer["rows"] == [[turn]] and list(answer["sources"]) == [plant.name]
            assert all(seen["position"] > 0 for seen in answer["sources"].values())
            everywhere = "SELECT source FROM latest WHERE tags['site'] = 'all' ORDER BY 1"
            assert cluster.office[0].sql(everywhere)["rows"] == [[name] for name in sorted(names)]

    with concurrent.futures.ThreadPoolExecutor(9) as pool:
        list(pool.map(follow, range(9)))


def test_short_statements_pass_long_ones_that_hold_all_workers(start_cluster):
    cluster = start_cluster(settings={"sql.workers": 8})
    node, plant = cluster.office[0], cluster.substations[0]
    plant.write("m v=7 1")
    cluster.wait_current(plant)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with contextlib.ExitStack() as stack:
            for _ in range(8):
                hold_a_worker(node, stack)
            short = wait_until(lambda: node.sql("SELECT max(value) FROM samples"), "a short answer")
            assert short["rows"] == [[7]]
            wait_until(lambda: node.post("/sql", "FROM nowhere").status == 404, "its error")
            # Too large for a trial, so it waits for its turn and starts again.
            before = trials(node)
            large = pool.submit(node.sql, "FROM range(500000)")
            wait_until(lambda: trials(node) >= before + 2, "the end of its first trial")
            assert not large.done()
        assert large.result()["rows"] == [[n] for n in range(500000)]


def test_windows_and_joins_that_outgrow_their_memory_use_the_disk(start_cluster):
    node = start_cluster(settings={"sql.memory": "300MiB", "sql.threads": 2}).office[0]
    count = 6_000_000
    rows = f"(SELECT range % 100 AS key, range // 100 AS time, range AS value FROM range({count}))"
    step = "value - lag(value) OVER (PARTITION BY key ORDER BY time)"

    def answer(statement):
        connection = send(node, statement)
        wait_for_work(node, connection)
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)

    steps = answer(f"SELECT sum(step)::BIGINT FROM (SELECT {step} AS step FROM {rows})")
    assert steps["rows"] == [[100 * (count - 100)]]
    joined = answer(
        f"SELECT sum(a.value - b.value)::BIGINT FROM {rows} a ASOF JOIN {rows} b"
        " ON a.key = b.key AND a.time > b.time"
    )
    assert joined["rows"] == steps["rows"]
    assert not list(node.data.glob("*spill*"))
    for path in ("/weir-spill/../etc/hostname", "/weir-spill/*", "/weir-spill/a.csv"):
        assert node.post("/sql", f"FROM read_csv('{path}')").status == 403


def test_among_a_thousand_chains_the_sick_come_first(shared_cluster, tmp_path):
    node = shared_cluster.office[0]
    wait_until(lambda: show(node.status(), tmp_path).returncode == 0, "a sound office")
    status = wait_until(lambda: (now := node.status())["chains"][0]["state"] == "live" and now)
    chain = status["chains"][0]
    status["chains"] = [copy.deepcopy(chain) | {"source": f"site{n:04}"} for n in range(1000)]
    alarm = {
        "code": "silent",
        "message": "nothing is heard",
        "action": "Look.",
        "resend_code": None,
    }
    for silent in status["chains"][500:530]:
        silent.update(state="silent", alarms=[alarm])
    status["chains"][900].update(state="halted", alarms=[alarm | {"code": "halted"}])

    shown = show(status, tmp_path).stdout
    assert [line.split()[0] for line in shown.splitlines()[1:3]] == ["site0900", "site0500"]
    assert "969 live" in shown and shown.count("ALARM silent") == 5 and "25 more" in shown
    assert len(shown.splitlines()) < 100

    with open_page(tmp_path) as page:
        page.driver.get(f"{node.http}/#token={shared_cluster.token}")
        page.wait_for("#headline", "chains are live")
        page.driver.execute_script(
            "const status = arguments[0]; Response.prototype.json = async () => status", status
        )
        page.wait_for("#headline", "31 of 1000 chains: site0900 halted")
        page.wait_for("#chains-listed", "50 of 1000")
        page.type("#chain-filter", "0777")
        page.wait_for("#chain-rows", "site0777")
