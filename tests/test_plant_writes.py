"""The write API, as InfluxDB's clients rely on it."""

import base64
import concurrent.futures
import contextlib
import csv
import gzip
import socket
import subprocess
import time
import urllib.parse

import influxdb
import pytest

from harness import ROOT, SHARED_DATA, wait_until
from harness.lone_plant import LonePlant

COLUMNS = "key, field, time_ns, type, value, int_value, text_value"


@pytest.fixture
def plant(shared_cluster):
    return shared_cluster.substations[0]


def select(db, columns=COLUMNS):
    return f"SELECT {columns} FROM samples WHERE db = '{db}' ORDER BY key, field, time_ns"


def port_of(node):
    return urllib.parse.urlsplit(node.http).port


def test_every_node_takes_all_five_types_and_reads_them_at_once(shared_cluster, plant):
    for turn, node in enumerate(plant.nodes):
        line = rf'm\ 1,z=\,,a=1 f=0.1,i=-{turn}i,u=7u,b=t,s="\"å\"" 5'
        assert node.post("/write?db=types", line).status == 204
        key = r"m\ 1,a=1,z=\,"
        expected = [
            [key, "b", 5, "boolean", 1, 1, None],
            [key, "f", 5, "float", 0.1, None, None],
            [key, "i", 5, "integer", -turn, -turn, None],
            [key, "s", 5, "string", None, None, '"å"'],
            [key, "u", 5, "unsigned", 7, 7, None],
        ]
        assert plant.nodes[turn - 1].sql(select("types"))["rows"] == expected
    shared_cluster.wait_for_rows(select("types"), expected)


def test_a_bad_line_is_named_and_counted_and_the_rest_is_kept(shared_cluster, plant):
    node = plant.followers()[0]
    before = plant.leader().status()["refused_lines"]
    response = node.post("/write?db=partial", "m v=1 1\nm v=oops 2\nm v=3 3")
    assert response.status == 400
    assert response.json()["error"].startswith(
        "partial write: unable to parse 'm v=oops 2' (line 2)"
    )
    shared_cluster.wait_for_rows(select("partial", "value"), [[1], [3]])
    wait_until(lambda: plant.leader().status()["refused_lines"] == before + 1)


def test_version_2_takes_a_bucket_gzip_and_a_precision(plant):
    node = plant.nodes[0]
    path = "/api/v2/write?org=any&bucket=v2&precision=ms"
    response = node.post(path, gzip.compress(b"m v=1 7"), headers={"Content-Encoding": "gzip"})
    assert response.status == 204
    assert node.sql(select("v2", "time_ns"))["rows"] == [[7_000_000]]
    assert node.post("/api/v2/write?precision=days", "m v=1 7").json()["code"] == "invalid"


def test_retention_policies_keep_series_apart(plant):
    targets = ["/write?db=rp", "/write?db=rp&rp=autogen", "/api/v2/write?bucket=rp/autogen"]
    targets += [
        "/api/v2/write?bucket=rp/",
        "/write?db=rp&rp=means",
        "/api/v2/write?bucket=rp/means",
    ]
    node = plant.nodes[0]
    for value, target in enumerate(targets):
        assert node.post(target, f"m v={value} 1").status == 204
    rows = node.sql("SELECT db, value FROM samples WHERE db LIKE 'rp%' ORDER BY db")["rows"]
    assert rows == [["rp", 3], ["rp/means", 5]]


def test_telegrafs_requests(plant):
    node = plant.nodes[1]
    basic = base64.b64encode(f"telegraf:{node.token}".encode()).decode()
    headers = {"Authorization": f"Basic {basic}"}
    form = {**headers, "Content-Type": "application/x-www-form-urlencoded"}
    created = node.post("/query", "q=CREATE+DATABASE+%22telegraf%22", headers=form)
    assert (created.status, created.json()) == (200, {"results": [{"statement_id": 0}]})

    body = gzip.compress(b'opcua,id=ns\\=2 Quality="OK (0x0)",v=1 1\n')
    chunks = iter([body[:10], body[10:]])
    headers["Content-Encoding"] = "gzip"
    assert node.post("/write?db=telegraf", chunks, headers=headers).status == 204
    assert len(node.sql(select("telegraf"))["rows"]) == 2


def test_only_ping_and_health_need_no_token(plant):
    node = plant.nodes[2]
    assert node.get("/ping", token="").headers["X-Influxdb-Version"]
    assert node.get("/health", token="").json()["status"] == "pass"
    for path in ("/write", "/api/v2/write", "/query", "/delete", "/resend", "/admin/override"):
        assert node.post(path, "m v=1", token="").status == 401


def test_a_body_past_the_limit_is_refused_whole(plant):
    node = plant.nodes[0]
    bomb = gzip.compress(b"m v=1 1\n" * (5 << 20))
    assert node.post("/write?db=big", bomb, headers={"Content-Encoding": "gzip"}).status == 413
    with socket.create_connection(("127.0.0.1", port_of(node)), timeout=30) as raw:
        head = f"POST /write?p={node.token} HTTP/1.1\r\nContent-Length: {1 << 30}\r\n\r\n"
        raw.sendall(head.encode())
        assert raw.recv(100).startswith(b"HTTP/1.1 413")
    assert node.sql(select("big"))["rows"] == []


def test_many_large_writes_at_once_are_each_saved_whole_or_deferred(shared_cluster):
    node = shared_cluster.substations[1].nodes[0]
    times = "".join(f"m,writer=@ v=0.5 {time}\n" for time in range(100_000))

    def write(writer):
        return node.post("/write?db=many", times.replace("@", str(writer))).status

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        statuses = list(pool.map(write, range(16)))
    assert 204 in statuses and set(statuses) <= {204, 503}
    query = "SELECT key, count(*) FROM samples WHERE db = 'many' GROUP BY key"
    counts = dict(wait_until(lambda: node.sql(query)["rows"]))
    assert set(counts.values()) == {100_000}
    assert all(f"m,writer={n}" in counts for n, status in enumerate(statuses) if status == 204)


def test_the_influx_command(shared_cluster, plant, tmp_path):
    node = plant.nodes[0]
    influx = ["influx", "-host", "127.0.0.1", "-port", str(port_of(node))]
    influx += ["-username", "anyone", "-password", node.token]

    def run(*arguments, **options):
        result = subprocess.run(
            [*influx, *arguments], capture_output=True, text=True, env=environment, **options
        )
        assert result.returncode == 0 and "ERR" not in result.stdout, result
        return result.stdout

    environment = {"HOME": str(tmp_path), "PATH": "/usr/bin"}
    export = tmp_path / "export.txt"
    export.write_text("# DDL\nCREATE DATABASE cli\n# DML\n# CONTEXT-DATABASE: cli\nm v=1 1\n")
    run("-import", "-path", export, "-precision", "s")
    run("-database", "cli", "-execute", "INSERT m v=2 2")
    assert "cli" in run("-execute", "SHOW DATABASES")
    run("-execute", "USE cli\nINSERT m v=3 3")
    shared_cluster.wait_for_rows(select("cli", "time_ns, value"), [[2, 2], [3, 3], [10**9, 1]])


def test_the_python_client(shared_cluster, plant):
    node = plant.nodes[1]
    client = influxdb.InfluxDBClient("127.0.0.1", port_of(node), "u", node.token, "py", gzip=True)
    assert client.ping()
    client.create_database("py")
    fields = {"a b": 1.5, "n": 2, "on": True, "text": 'say "hi"\\'}
    point = {"measurement": "m", "tags": {"bay": "7, east"}, "time": 3, "fields": fields}
    assert client.write_points([point], time_precision="u")
    key = r"m,bay=7\,\ east"
    shared_cluster.wait_for_rows(
        select("py"),
        [
            [key, "a b", 3000, "float", 1.5, None, None],
            [key, "n", 3000, "integer", 2, 2, None],
            [key, "on", 3000, "boolean", 1, 1, None],
            [key, "text", 3000, "string", None, None, 'say "hi"\\'],
        ],
    )


def test_the_javascript_client(shared_cluster, plant):
    node = plant.nodes[2]
    script = """
        const {InfluxDB, Point} = require(process.argv[1]);
        const client = new InfluxDB({url: process.argv[2], token: process.argv[3]});
        const api = client.getWriteApi('org', 'js', 'ms', {gzipThreshold: 0, maxRetries: 0});
        api.writePoint(new Point('m').tag('a b', 'c').uintField('u', 9).stringField('s', 'x\\ny')
            .timestamp(4));
        api.close().catch(() => process.exit(1));
    """
    library = ROOT / ".deps/influxdb-client"
    subprocess.run(["node", "-e", script, library, node.http, node.token], check=True)
    shared_cluster.wait_for_rows(
        select("js"),
        [
            [r"m,a\ b=c", "s", 4_000_000, "string", None, None, "x\ny"],
            [r"m,a\ b=c", "u", 4_000_000, "unsigned", 9, 9, None],
        ],
    )


@pytest.mark.skipif(not SHARED_DATA.exists(), reason="needs the recordings")
def test_phasor_recordings_arrive_bit_for_bit(shared_cluster, plant):
    expected = {}
    for number, path in enumerate(sorted(SHARED_DATA.glob("lbnl-pmu/**/*.csv"))):
        names, *records = csv.reader(path.read_text().splitlines())
        lines = []
        for moment, *cells in records:
            fields = {f"c{column}": cell for column, cell in enumerate(cells) if cell}
            lines.append(f"pmu,n={number} {','.join(map('='.join, fields.items()))} {moment}")
            for field, cell in fields.items():
                value = float(cell == "True") if cell.isalpha() else float(cell)
                expected[f"pmu,n={number}", field, int(moment)] = value.hex()
        plant.write("\n".join(lines), db="pmu")
    shared_cluster.wait_current(plant)
    rows = shared_cluster.rows(select("pmu", "key, field, time_ns, value"))
    assert len(expected) > 100_000
    assert {(key, field, time): float(value).hex() for key, field, time, value in rows} == expected


def test_a_crowd_of_large_writes_leaves_room_for_a_collector(tmp_path):
    body = b"".join(b"m v=%d %d\n" % (n % 10, n) for n in range(2_000_000))
    with LonePlant(tmp_path) as plant, concurrent.futures.ThreadPoolExecutor(48) as pool:
        plant.start()
        end = time.monotonic() + 4

        def flood(node):
            while time.monotonic() < end:
                with contextlib.suppress(ConnectionError):
                    assert node.post("/write", body).status in (204, 503)
                time.sleep(0.2)

        writers = [pool.submit(flood, node) for node in plant.nodes * 16]
        while time.monotonic() < end:
            answer = plant.nodes[0].post("/write", "collector v=1 1")
            assert "too many large" not in answer.text
        for writer in writers:
            writer.result()
        assert max(node.peak_memory_bytes() for node in plant.nodes) < 512e6
