"""POST /sql and `weir query`: exact answers, containment, and losing a replica."""

import csv
import http.client
import json
import random
import struct
import urllib.parse

import pytest

from harness import wait_until, weir
from harness.process import children_of, process_stat
from harness.times import rfc3339
from harness.workers import is_at_rest, wait_for_work

ENDLESS = "SELECT count(*) FROM range(1000000000000000)"
GREEDY = [
    "SELECT length(repeat('x', 2000000000))",
    "SELECT count(DISTINCT range) FROM range(10000000000)",
]


def workers(node):
    return children_of(node.pid)


def ended(pid):
    try:
        return process_stat(pid).zombie
    except (FileNotFoundError, ProcessLookupError):
        return True


def send(node, statement):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.http).netloc, timeout=60)
    connection.request("POST", "/sql", statement, {"Authorization": f"Token {node.token}"})
    return connection


def busy_worker(node):
    def busy():
        return next((pid for pid in workers(node) if process_stat(pid).user_s > 0.5), None)

    return wait_until(busy, "work")


def query(node, statement, *options, check=True):
    return weir("query", statement, *node.target, *options, check=check)


def test_every_type_arrives_exactly(shared_cluster):
    plant = shared_cluster.substations[0]
    fields = r'b=t,f=-0.0,g=5e-324,i=-9223372036854775808i,s="é \"q\" \\",u=18446744073709551615u'
    plant.write(rf"a\ b,z=1,k\,=v\=w {fields} -1", db="types")
    shared_cluster.wait_current(plant)
    answer = shared_cluster.sql("SELECT * FROM samples WHERE db = 'types' ORDER BY field")
    columns = "source db key measurement tags field time time_ns type value int_value text_value"
    assert answer["columns"] == columns.split()
    assert set(answer["sources"]) == {"s01"}
    names = ["s01", "types", r"a\ b,k\,=v\=w,z=1", "a b", {"k,": "v=w", "z": "1"}]
    times = ["1969-12-31T23:59:59.999999Z", -1]
    assert answer["rows"] == [
        [*names, "b", *times, "boolean", 1.0, 1, None],
        [*names, "f", *times, "float", -0.0, None, None],
        [*names, "g", *times, "float", 5e-324, None, None],
        [*names, "i", *times, "integer", -(2.0**63), -(2**63), None],
        [*names, "s", *times, "string", None, None, 'é "q" \\'],
        [*names, "u", *times, "unsigned", 2.0**64, 2**64 - 1, None],
    ]
    assert struct.pack("d", answer["rows"][1][9]) == struct.pack("d", -0.0)
    assert list(shared_cluster.sql("FROM samples WHERE source = 's02'")["sources"]) == ["s02"]


def test_a_plant_node_reads_its_own_writes(shared_cluster):
    plant = shared_cluster.substations[1]
    for number, node in enumerate(plant.nodes * 3):
        plant.write(f"counter n={number}i 1", db="own")
        answer = node.sql("SELECT source, int_value FROM samples WHERE db = 'own'")
        assert answer["rows"] == [["s02", number]]


@pytest.mark.parametrize(
    "statement, status",
    [
        ("", 400),
        ("SELEC 1", 400),
        ("SELECT 1; SELECT 2", 400),
        ("SELECT $1", 400),
        (b"SELECT '\xff'", 400),
        ("FROM trend(now(), now() - INTERVAL 1 DAY, '1 hour')", 400),
        ("FROM energy('2024-01-01', '2024-02-01', as_of := 'yesterday')", 400),
        ("FROM nowhere", 404),
        ("SELECT error('no')", 409),
        ("FROM read_samples(as_of := 's01:999999999999:1/' || md5('s01:999999999999:1')[:8])", 409),
        ("FROM read_samples(as_of := 's09:1:1/' || md5('s09:1:1')[:8])", 409),
        ("FROM trend('2000-01-01', '2024-01-01', '1 second')", 413),
        ("DROP VIEW samples", 403),
        ("SELECT 1; CREATE TABLE t (n INT)", 403),
        ("EXPLAIN ANALYZE CREATE TABLE t (n INT)", 403),
        ("ATTACH ':memory:' AS other", 403),
        ("SET threads = 1", 403),
        ("PRAGMA enable_profiling", 403),
        ("LOAD httpfs", 403),
        ("FROM enable_logging()", 403),
        ("FROM query('FROM checkpoint()')", 403),
    ],
)
def test_a_bad_statement_is_refused(shared_cluster, statement, status):
    response = shared_cluster.office[0].post("/sql", statement)
    assert (response.status, bool(response.json()["error"])) == (status, True), response.text


def test_files_are_out_of_reach(shared_cluster, tmp_path):
    (tmp_path / "in.csv").write_text("n\n1\n")
    for statement in (
        f"FROM read_csv('{tmp_path}/in.csv')",
        f"FROM '{tmp_path}/in.csv'",
        f"FROM read_text('{tmp_path}/in.csv')",
        f"FROM glob('{tmp_path}/*')",
        f"COPY (SELECT 1) TO '{tmp_path}/out.csv'",
    ):
        assert shared_cluster.office[0].post("/sql", statement).status == 403, statement
    assert [file.name for file in tmp_path.iterdir()] == ["in.csv"]


# One limit at a time: on a busy machine, a short time limit would come before the memory's.
@pytest.mark.parametrize(
    "limit, value, statements",
    [("sql.memory", "200MiB", GREEDY), ("sql.time_limit", "4s", [ENDLESS])],
)
def test_a_runaway_is_killed_and_replication_goes_on(start_cluster, limit, value, statements):
    cluster = start_cluster(settings={limit: value})
    node = cluster.replicas()[0]
    for statement in statements:
        connection = send(node, statement)
        cluster.wait_current(cluster.substations[0])
        if limit == "sql.memory":  # filling it and the spill files takes 10 s of processor time
            wait_for_work(node, connection)
        response = connection.getresponse()
        assert response.status == 413 and limit in json.load(response)["error"]
        assert node.sql("SELECT 1")["rows"] == [[1]]


def test_a_statement_ends_with_its_client_and_a_worker_with_its_node(start_cluster):
    node = start_cluster(settings={"sql.workers": 1}).office[0]
    connection = send(node, ENDLESS)
    worker = busy_worker(node)
    connection.close()
    wait_until(lambda: is_at_rest(worker), "the abandoned statement's end")
    assert node.sql("SELECT 1")["rows"] == [[1]]  # so its place is free

    used_s = sum(process_stat(pid).user_s for pid in workers(node))
    connection = send(node, ENDLESS)
    wait_until(
        lambda: sum(process_stat(pid).user_s for pid in workers(node)) > used_s + 0.5, "work"
    )
    all_workers = workers(node)
    node.kill()
    wait_until(lambda: all(map(ended, all_workers)), "the orphans' end")


def test_a_late_error_cuts_the_stream(shared_cluster, tmp_path):
    node = shared_cluster.office[0]
    late = "SELECT if(range < 3000000, range, error('late')) FROM range(4000000)"
    with pytest.raises(ConnectionError):
        node.post("/sql", late)
    run = query(node, late, "--output", tmp_path / "a.csv", check=False)
    assert run.returncode == 1 and "late" in run.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_scan_outlives_any_one_replica(cluster, fault):
    # Irregular times and values, or the whole answer would pack into the sockets' buffers.
    plant, series, bits = cluster.substations[0], 4, random.Random(1).getrandbits
    samples = [((row << 39) + bits(39), bits(63)) for row in range(310_000)]
    end = len(samples) << 39
    for n in range(series):
        plant.write("\n".join(f"m,n={n} v={value}i {at}" for at, value in samples))
    cluster.wait_current(plant)
    replicas = cluster.replicas()
    asked = next(node for node in cluster.office if node not in replicas)
    for victim in replicas:
        # The client reads nothing yet, so the scan waits in the middle.
        response = send(asked, "SELECT key, int_value FROM samples WHERE field = 'v'").getresponse()
        getattr(victim, fault)()
        plant.write(f"m,n={series - 1} v=-1i {end}")
        rows = json.load(response)["rows"]
        assert rows == [[f"m,n={n}", value] for n in range(series) for _, value in samples]
        assert asked.sql("SELECT count(*) > 0 FROM samples")["rows"] == [[True]]

        victim.resume() if fault == "pause" else victim.start()
        span = [f"--from={rfc3339(end)}", f"--until={rfc3339(end + 1)}", "--confirm"]
        weir("delete", "m", *span, *plant.leader().target)
        cluster.wait_current(plant)
        # Answering is no proof: a node that is still gated asks the other two.
        wait_until(lambda: victim.replica_states() == ["open"] * 3, "the replica's return")


def test_weir_query_writes_each_format(shared_cluster, tmp_path):
    node = shared_cluster.office[0]
    statement = (
        "FROM (VALUES (1.5::DOUBLE, '=1+1', ''), (NULL, 'a,\"b', e'\\n')) t(number, text, e)"
    )
    assert query(node, statement).stdout.splitlines() == [
        "number  text  e",
        "------  ----  ----",
        "   1.5  =1+1  ",
        '        a,"b  \\x0a',
        "(2 rows)",
    ]
    query(node, statement, "--output", tmp_path / "a.csv")
    with (tmp_path / "a.csv").open(newline="") as file:
        assert list(csv.reader(file))[1:] == [["1.5", "'=1+1", ""], ["", 'a,"b', "\n"]]
    assert json.loads(query(node, statement, "--format=json").stdout) == node.sql(statement)
    query(node, statement, "--output", tmp_path / "a.parquet")
    written = (tmp_path / "a.parquet").read_bytes()
    assert written[:4] == written[-4:] == b"PAR1"
