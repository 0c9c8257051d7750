"""changes() and `weir follow`."""

import contextlib
import json
import random
import socket
import subprocess
import time

from test_forks import rule, with_all_stopped

from harness import BINARY, wait_until, weir
from harness.examples import Examples

STATE = "SELECT source, key, field, time_ns, value, text_value FROM samples WHERE db = '{}'"


def mark_of(site):
    return site.rows("SELECT mark()")[0][0]


def delete(plant, key, start, stop, db=""):
    times = ("--from", start, "--until", stop)
    weir("delete", key, "--db", db, *times, "--confirm", *plant.leader().target)


def replay(lines):
    """In the order in which they came, as the plainest consumer would."""
    state = {}
    for change in map(json.loads, lines):
        sample = tuple(change[name] for name in ("source", "key", "field", "time_ns"))
        if change["op"] == "write":
            state[sample] = (change["value"], change["text_value"])
        else:
            state.pop(sample, None)
    return state


def state_of(site, db):
    return {tuple(row[:4]): tuple(row[4:]) for row in site.rows(STATE.format(db))}


def follow_once(node, *options):
    return weir("follow", "--once", *options, *node.target).stdout.splitlines()


@contextlib.contextmanager
def following(node, folder, db):
    command = [BINARY, "follow", "--cursor", folder / "cursor", "--where", f"db = '{db}'"]
    with (folder / "lines").open("ab") as out:
        with subprocess.Popen([*command, *node.target], stdout=out) as process:
            try:
                yield process
            finally:
                process.kill()


def test_the_examples_of_the_manual(shared_cluster):
    site, examples = shared_cluster, Examples("changes.md")
    plant = site.substations[0]
    plant.write("meter v=1 10\nmeter v=2 20")
    site.wait_current(plant)
    since = mark_of(site)
    plant.write("meter v=3 5\nmeter v=4 20\nmeter v=5 20")
    delete(plant, "meter", 8, 30)
    plant.write("meter v=6 10")
    site.wait_current(plant)
    [[until]] = examples.rows(site.office[1], "The mark for the next million rows", since)
    plant.write("meter v=7 40")
    site.wait_current(plant)
    assert examples.rows(site.office[2], "What has changed between two marks", since, until) == [
        ["meter", 5, "write", 3],
        ["meter", 10, "delete", None],
        ["meter", 10, "write", 6],
        ["meter", 20, "write", 4],
        ["meter", 20, "write", 5],
        ["meter", 20, "delete", None],
    ]
    assert site.rows(f"SELECT value FROM changes(since := '{until}') WHERE db = ''") == [[7]]
    narrowed = f"SELECT op FROM changes(since := '{since}') WHERE time_ns = 10"
    assert site.rows(narrowed) == [["delete"], ["write"]]
    swapped = site.office[0].post("/sql", f"FROM changes(since := '{until}', until := '{since}')")
    assert swapped.status == 409 and "after their end" in swapped.text
    assert site.office[0].post("/sql", f"FROM changes(since := '{since[1:]}')").status == 400
    assert examples.unused_in("tests/test_follow.py") == []


def test_each_series_comes_in_the_order_of_its_plant(shared_cluster, tmp_path):
    site, dice = shared_cluster, random.Random(1)
    options = ("--cursor", tmp_path / "cursor", "--where", "db = 'order'", "--tags")
    lines = []
    for _ in range(3):
        for step in range(24):
            plant, key = dice.choice(site.substations), f"m,bay={dice.randrange(3)}"
            start = dice.randrange(20)
            plant.write(f'{key} v={step},note="å \\"{step}" {start}', db="order")
            if step % 6 == 0:
                delete(plant, key, start - 3, start + 3, db="order")
        for plant in site.substations:
            site.wait_current(plant)
        lines += follow_once(dice.choice(site.office), *options)
        assert replay(lines) == state_of(site, "order")
    sequences = {}
    for change in map(json.loads, lines):
        series = (change["source"], change["tags"]["bay"], change["field"])
        sequences.setdefault(series, []).append(change["sequence"])
    assert all(numbers == sorted(numbers) for numbers in sequences.values())
    assert sum('"op":"write"' in line for line in lines) == 3 * 24 * 2
    assert follow_once(site.office[0], *options) == []
    [now] = follow_once(site.office[0], "--since", "now", "--marks")
    assert json.loads(now)["mark"].startswith("s01:")


def test_small_steps_list_each_change_once(shared_cluster):
    site = shared_cluster
    mark = mark_of(site)
    for request in range(6):
        for plant in site.substations:
            plant.write("\n".join(f"m v=1 {100 * request + n}" for n in range(100)), db="steps")
            site.wait_current(plant)
    counts = []
    while sum(counts) < 1200:
        since, [[mark]] = mark, site.rows(f"SELECT next_mark('{mark}', 150)")
        table = f"changes(since := '{since}', until := '{mark}')"
        counts += site.rows(f"SELECT count(*) FROM {table} WHERE db = 'steps'")[0]
        assert len(counts) < 100
    assert sum(counts) == 1200 and max(counts) < 1200


def test_a_follower_misses_nothing_while_it_and_its_nodes_die(cluster, start_load, tmp_path):
    plant, lines = cluster.substations[0], tmp_path / "lines"
    load = start_load(plant, rate=1000, series=100)

    def cursor():
        return int((tmp_path / "cursor").read_text().split(":")[1])

    def goes_on():
        reached = cluster.chain()["applied"]
        wait_until(lambda: cursor() > reached)

    with following(cluster.office[0], tmp_path, "load"):
        goes_on()
        twin = weir("follow", "--cursor", tmp_path / "cursor", *plant.nodes[0].target, check=False)
        assert "another `weir follow`" in twin.stderr
        cluster.office[0].kill()
        goes_on()
        cluster.office[0].start()
    with lines.open("a") as out:
        out.write('{"source":"s0')
    wait_until(lambda: set(cluster.office[0].replica_states()) == {"open"})
    with following(cluster.office[1], tmp_path, "load") as follower:
        goes_on()
        cluster.office[1].pause()
        goes_on()
        cluster.office[1].resume()
        load.stop()
        cluster.wait_current(plant)
        [[end]] = cluster.rows("SELECT position FROM chains")  # the status may trail a query
        wait_until(lambda: cursor() >= end)
        follower.terminate()
        assert follower.wait() == 0
    assert replay(lines.read_text().splitlines()) == state_of(cluster, "load")


def test_the_feed_crosses_a_ruling_and_a_restored_plant_refuses_its_old_cursor(cluster, tmp_path):
    plant = cluster.substations[0]
    at_office, at_plant = (("--cursor", tmp_path / n, "--where", "db = ''") for n in "op")
    plant.write("m v=1 1\nm v=1 2")
    cluster.wait_current(plant)
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    plant.write("m v=2 1\nm v=2 3")
    cluster.wait_current(plant)
    lines = follow_once(cluster.office[0], *at_office)
    assert follow_once(plant.nodes[0], *at_plant) == lines

    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    plant.write("m v=3 1")
    delete(plant, "m", 2, 3)
    rule(cluster)
    marked = int((tmp_path / "p").read_text().split(":")[1])
    while plant.nodes[0].sql("SELECT position FROM chains")["rows"][0][0] <= marked:
        plant.write("filler v=1", db="filler")
    cluster.wait_current(plant)
    lines += follow_once(cluster.office[0], *at_office)
    assert replay(lines) == state_of(cluster, "") and len(lines) == 6
    refused = weir("follow", *at_plant, *plant.nodes[0].target, check=False)
    assert refused.returncode == 1 and "another history" in refused.stderr


def test_a_mark_in_a_first_catch_up_names_every_source(shared_cluster):
    for plant in shared_cluster.substations:
        plant.write("m v=1 1\nm v=1 2", db="named")
        shared_cluster.wait_current(plant)
    [[mark]] = shared_cluster.rows("SELECT next_mark('start', 1)")
    assert mark.startswith("s01:") and ",s02:" in mark


def test_the_cursor_stays_if_the_reader_of_a_socket_leaves_lines_unread(shared_cluster, tmp_path):
    shared_cluster.wait_current(shared_cluster.substations[0])
    command = [BINARY, "follow", "--once", "--cursor", tmp_path / "c", "--where", "db = 'harness'"]
    for end in (subprocess.Popen.terminate, lambda _: None):
        ours, theirs = socket.socketpair()
        with subprocess.Popen([*command, *shared_cluster.office[0].target], stdout=theirs) as run:
            assert ours.recv(1, socket.MSG_PEEK)
            end(run)
            ours.close()
        assert run.returncode == 1 and not (tmp_path / "c").exists()


def test_a_query_takes_the_followers_list_of_addresses(shared_cluster):
    nodes = shared_cluster.office
    target = ("--url", f"{nodes[0].http},{nodes[1].http}", "--token", nodes[0].token)
    assert weir("query", "SELECT 7 AS n", "--format", "csv", *target).stdout.split() == ["n", "7"]


def test_a_follower_asks_every_node_before_it_gives_up(shared_cluster):
    node = shared_cluster.office[0]
    with socket.create_server(("127.0.0.1", 0)) as hung:
        urls = 2 * f"http://127.0.0.1:{hung.getsockname()[1]}," + node.http
        done = weir(
            "follow", "--once", "--since", "now", "--marks", "--url", urls, "--token", node.token
        )
    assert '"op":"mark"' in done.stdout


def test_a_slow_reader_gets_past_a_large_write_and_a_large_delete(start_cluster, tmp_path):
    cluster, rows = start_cluster(settings={"sql.time_limit": "4s"}), 450_000
    plant, office = cluster.substations[0], cluster.office[0]
    plant.write("".join(f"m,id={n % 50} v={random.Random(n).random()} {n}\n" for n in range(rows)))
    delete(plant, "m", "1970-01-01T00:00:00Z", "1970-01-02T00:00:00Z")
    plant.write("m v=2 5")
    cluster.wait_current(plant)
    command = [BINARY, "follow", "--once", "--where", "db = ''", *office.target]
    lines = []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        for line in follower.stdout:
            lines.append(line)
            if b'"time_ns":9000,' in line:  # each statement that waits for this passes its limit
                time.sleep(5)
    assert follower.returncode == 0 and len(set(lines)) == 2 * rows + 1
    assert replay(lines) == state_of(cluster, "")


def test_an_expired_cursor_is_refused_with_what_to_do(start_cluster, tmp_path):
    budget = {"budget.outage": "3s", "budget.catch_up": "2s"}
    cluster = start_cluster(settings=budget | {"office.retention": "3s"})
    plant, cursor = cluster.substations[0], tmp_path / "cursor"
    cursor.write_text(mark := mark_of(cluster))
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    begun = mark_of(cluster)

    def has_expired():
        plant.write("clock v=1")
        return not cluster.rows("SELECT value FROM samples WHERE key = 'm'")

    wait_until(has_expired, "expiry")
    refused = weir("follow", "--cursor", cursor, *cluster.office[0].target, check=False)
    assert "have expired. Take a new mark" in refused.stderr
    assert (refused.returncode, refused.stdout, cursor.read_text()) == (1, "", mark)
    since = f"FROM changes(since := '{mark}')"
    wait_until(
        lambda: plant.write("clock v=1")
        or "some changes" in cluster.office[0].post("/sql", since).text
    )
    assert follow_once(cluster.office[0], "--cursor", cursor, "--where", "source = 's02'") == []
    office = cluster.office[0]
    assert follow_once(office, "--since", mark, "--where", "key = 'meter'") == []
    as_of = f"FROM read_samples(as_of := '{begun}') WHERE key = "
    wait_until(
        lambda: plant.write("clock v=1") or "has expired" in office.post("/sql", as_of + "'m'").text
    )
    assert cluster.rows(as_of + "'meter'") == cluster.rows(as_of + "'clock'") == []


def test_a_delete_of_expired_samples_comes_as_a_range(start_cluster):
    budget = {"budget.outage": "3s", "budget.catch_up": "2s"}
    cluster = start_cluster(settings=budget | {"office.retention": "m *=3s,10y"})
    plant = cluster.substations[0]
    plant.write("m v=1 1000000001\nm v=1 1000000002")
    cluster.wait_current(plant)
    gone = "FROM samples WHERE key = 'm'"
    wait_until(lambda: plant.write("clock v=1") or not cluster.rows(gone), "expiry")
    mark = mark_of(cluster)
    delete(plant, "m", "1970-01-01T00:00:01Z", "1970-01-01T00:00:02Z")
    cluster.wait_current(plant)

    def told(condition):
        lines = follow_once(cluster.office[0], "--since", mark, "--where", condition)
        deletes = [change for change in map(json.loads, lines) if change["op"] == "delete"]
        return [(change["time_ns"], change["through_ns"]) for change in deletes]

    for condition in (
        "key = 'm'",
        "key = 'm' AND time_ns % 10 = 2",
        "key = 'other' OR changes.time_ns > 1000000001 -- a remark",
        "NOT (key <> 'm' OR time_ns % 10 <> 2)",
        "CASE WHEN microsecond(time) = 1000007 THEN true ELSE false END",
        "time_ns IN (SELECT 1000000002)",
        "EXISTS (FROM range(2, 3) WHERE range = time_ns % 10)",
        "len(list_filter([2], lambda last: time_ns % 10 = last))",
    ):
        assert told(condition) == [(10**9, 2 * 10**9 - 1)], condition
    assert told("time_ns BETWEEN 1000000001 AND 1000000005 AND time_ns % 10 = 2") == [
        (10**9 + 1, 10**9 + 5)
    ]
    for condition in ("key = 'other' AND time_ns % 10 = 2", "time > '2000-01-01'", "NULL"):
        assert told(condition) == [], condition


def test_a_follower_of_a_sound_source_does_not_wait_for_another(start_cluster):
    cluster = start_cluster(substations=2)
    for plant in cluster.substations:
        cluster.wait_current(plant)
    sound = cluster.replicas("s01")
    for node in [node for node in cluster.replicas("s02") if node not in sound][-2:]:
        node.kill()
    wait_until(lambda: sound[0].sql("FROM changes(since := 'start') WHERE source = 's01'"))
    command = [BINARY, "follow", "--where", "source = 's01'", *sound[0].target]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as follower:
        first = next(line for line in follower.stdout if not line.startswith(b"notice"))
        follower.kill()
    assert first.startswith(b"{"), first
    either = "source = 's01' AND value > 0 OR source = 's01' AND key = 'm' OR source = 's03'"
    assert follow_once(sound[0], "--where", either)


def test_a_cursor_does_not_pass_a_source_that_was_left_out(shared_cluster, tmp_path):
    node, plant, cursor = shared_cluster.office[0], shared_cluster.substations[0], tmp_path / "c"
    plant.write("m v=1 1", db="left_out")
    shared_cluster.wait_current(plant)
    assert follow_once(node, "--cursor", cursor, "--where", "source = 'none'") == []
    answer = node.post("/sql", f"FROM read_samples(as_of := '{cursor.read_text().strip()}')")
    assert "leaves this source out" in answer.text
    lines = follow_once(node, "--cursor", cursor, "--where", "db = 'left_out'")
    assert replay(lines) == state_of(shared_cluster, "left_out") != {}


def test_since_now_holds_for_a_source_that_passes_only_later(shared_cluster, tmp_path):
    node, plant = shared_cluster.office[0], shared_cluster.substations[0]
    condition = "source IN (SELECT source FROM series WHERE db = 'later' AND key = 'pmu')"
    options = (
        "--cursor",
        tmp_path / "c",
        "--since",
        "now",
        "--where",
        condition + " AND db = 'later'",
    )
    for key, printed in (("old", []), ("pmu", ["pmu"])):
        plant.write(f"{key} v=1 1", db="later")
        shared_cluster.wait_current(plant)
        assert [json.loads(line)["key"] for line in follow_once(node, *options)] == printed


def test_a_source_that_was_not_asked_at_now_is_not_read_from_its_start(shared_cluster):
    node, plant = shared_cluster.office[0], shared_cluster.substations[0]
    shared_cluster.wait_current(plant)
    [[mark]] = shared_cluster.rows("SELECT mark FROM weir_step_without('now', 1, ['s01'])")
    assert follow_once(node, "--since", mark, "--where", "source = 's02'") == []
    run = weir("follow", "--once", "--since", mark, "--where", "true", *node.target, check=False)
    assert run.stdout == "" and "its place is unknown" in run.stderr
