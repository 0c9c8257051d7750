"""Arrow, Parquet and CSV from POST /sql."""

import csv
import io
import json
import subprocess
from datetime import datetime, timedelta, timezone

import pandas
import pytest

from harness import ROOT, weir

EVERY_TYPE = """SELECT range AS n, nullif(range % 3, 0) = 1 AS n, (-range % 9)::SMALLINT AS small,
    18446744073709551615 + range AS huge, range / 4 AS real,
    nullif(repeat('é', range % 3), '') AS text,
    make_timestamptz(range * 1000) AS time, DATE '1970-01-02' AS date, INTERVAL 3 DAY AS length,
    'ab'::BLOB AS blob, MAP {'bay': '7'} AS tags FROM range(100000)"""
PYARROW = ROOT / ".deps/pyarrow/bin/python"


def fetch(node, name, statement, *options):
    command = ["curl", "-sf", *options, "-H", f"Authorization: Token {node.token}", "-d", statement]
    return subprocess.run([*command, f"{node.http}/sql?format={name}"], capture_output=True)


def read_arrow(stream, last=3):
    reader = ["node", ROOT / "tests/harness/read_arrow.js", str(last)]
    return json.loads(subprocess.run(reader, input=stream, capture_output=True, check=True).stdout)


def test_arrows_own_library_reads_every_type(shared_cluster):
    node = shared_cluster.office[0]
    table = read_arrow(fetch(node, "arrow", EVERY_TYPE).stdout)
    assert "; ".join(table["types"]) == (
        "n: Int64; n_1: Bool; small: Int16; huge: Decimal[38e0]; real: Float64; text: Utf8; "
        "time: Timestamp<MICROSECOND, UTC>; date: Date32<DAY>; length: Utf8; blob: Binary; "
        "tags: Dictionary<Int32, Utf8>"
    )
    same = ["86400000", "3 days", "97,98", '{"bay":"7"}']
    assert table["count"] == 100000 and table["last"] == [
        ["99997", "true", "-7", "18446744073709651612", "24999.25", "é", "99997", *same],
        ["99998", "false", "-8", "18446744073709651613", "24999.5", "éé", "99998", *same],
        ["99999", None, "0", "18446744073709651614", "24999.75", None, "99999", *same],
    ]
    empty = read_arrow(fetch(node, "arrow", "SELECT 1 AS one WHERE false").stdout)
    assert (empty["types"], empty["count"]) == (["one: Int32"], 0)


@pytest.mark.skipif(not PYARROW.exists(), reason="tools/install needs micromamba for pyarrow")
@pytest.mark.parametrize("name", ["arrow", "parquet"])
def test_pyarrow_reads_the_true_values(shared_cluster, name):
    node, plant = shared_cluster.office[0], shared_cluster.substations[0]

    def read(statement):
        reader = [PYARROW, "-I", ROOT / "tests/harness/read_with_pyarrow.py", name]
        answer = fetch(node, name, statement).stdout
        return json.loads(subprocess.check_output(reader, input=answer))

    def row(n):
        time = datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=n)
        values = [n, (None, True, False)[n % 3], -(n % 9), str(2**64 - 1 + n), n / 4]
        same = ["1970-01-02", "3 days", "b'ab'", '{"bay":"7"}']
        return [*values, "é" * (n % 3) or None, str(time), *same]

    assert read(EVERY_TYPE) == [row(n) for n in range(100000)]
    assert read(EVERY_TYPE + " WHERE false") == []
    edges = {
        "-0.001::DECIMAL(9, 3)": "-0.001",
        f"{1 - 10**38}::HUGEINT": str(1 - 10**38),
        f"({-(2**63)})::BIGINT": -(2**63),
        "4294967295::UINTEGER": 2**32 - 1,
        "(-128)::TINYINT": -128,
        "1.5::FLOAT": 1.5,
        "'-inf'::DOUBLE": float("-inf"),
        "TIME '23:59:59.999999'": "23:59:59.999999",
        "TIMESTAMP '1969-12-31 23:59:59.5'": "1969-12-31 23:59:59.500000",
        "DATE '1677-09-21'": "1677-09-21",
        "''": "",
        "NULL": None,
    }
    assert read("SELECT " + ", ".join(edges)) == [list(edges.values())]
    lines = (f'm,bay={n // 500} v={n / 7},n={-n}i,s="é{n % 9}" {n}' for n in range(70000))
    plant.write("\n".join(lines), db=name)
    shared_cluster.wait_current(plant)
    stored = "SELECT source, key, field, type, time_ns, value, int_value::BIGINT, text_value "
    stored += f"FROM samples WHERE db = '{name}'"
    assert read(stored) == shared_cluster.rows(stored) != []


@pytest.mark.parametrize("condition", ["true", "hash(value) >= 0"])
def test_names_that_rows_share_come_out_for_each_row_in_order(shared_cluster, condition):
    node, plant = shared_cluster.office[0], shared_cluster.substations[0]
    samples = [(bay, time) for bay in range(600) for time in range((1, 7, 300)[bay % 3])]
    plant.write("\n".join(f"runs,bay={bay} v={time} {time}" for bay, time in samples), db="runs")
    shared_cluster.wait_current(plant)
    statement = "SELECT key, tags, time_ns, text_value AS op FROM samples WHERE db = 'runs' AND "
    statement += condition
    expected = [[f"runs,bay={bay}", f'{{"bay":"{bay}"}}', str(time), None] for bay, time in samples]
    assert read_arrow(fetch(node, "arrow", statement).stdout, len(samples))["last"] == expected
    lines = fetch(node, "csv", statement).stdout.decode().splitlines()
    assert list(csv.reader(lines[1:])) == [[*row[:3], ""] for row in expected]
    assert json.loads(fetch(node, "json", statement).stdout)["rows"] == [
        [key, json.loads(tags), int(time), None] for key, tags, time, _ in expected
    ]


@pytest.mark.parametrize("name", ["csv", "arrow", "parquet"])
def test_the_route_gives_what_the_command_writes(shared_cluster, tmp_path, name):
    node, file = shared_cluster.office[0], tmp_path / f"a.{name}"
    weir("query", EVERY_TYPE, "--output", file, *node.target)
    assert fetch(node, name, EVERY_TYPE).stdout == file.read_bytes() != b""


def test_an_error_in_mid_stream_leaves_no_whole_answer(shared_cluster):
    late = "SELECT hash(range), if(range < 2000000, 1, error('late')) FROM range(3000000)"
    cut = {
        name: fetch(shared_cluster.office[0], name, late) for name in ("csv", "arrow", "parquet")
    }
    assert all(run.returncode != 0 and len(run.stdout) > 10**6 for run in cut.values())
    with pytest.raises(pandas.errors.ParserError, match="EOF inside string"):
        pandas.read_csv(io.BytesIO(cut["csv"].stdout))
    assert not cut["parquet"].stdout.endswith(b"PAR1")
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_arrow(cut["arrow"].stdout)
    assert b"Expected to read" in failure.value.stderr[-2000:]


def test_a_header_has_the_notices(cluster):
    cluster.wait_current(cluster.substations[0])
    cluster.substations[0].faults(mode="blackhole")
    cluster.wait_for_rows("SELECT state FROM chains", [["silent"]])
    answer = cluster.office[0].post("/sql?format=csv", "FROM samples").ok()
    assert json.loads(answer.headers["Weir-Notices"])[0].startswith("s01 is silent")
    late = "SELECT hash(range) FROM range(2000000) UNION ALL SELECT hash(value) FROM samples"
    answer = cluster.office[0].post("/sql?format=csv", late).ok()
    assert json.loads(answer.headers["Weir-Notices"])[0].startswith("s01 is silent")
    keyed = late + " WHERE key IN (SELECT 'm')"
    assert b"s01 is silent" in fetch(cluster.office[0], "csv", keyed, "--include").stdout[:1000]
    joined = late + " JOIN (VALUES ('s01'), ('s02')) wanted(source) USING (source)"
    run = fetch(cluster.office[0], "csv", joined, "--include")
    is_cut = run.returncode != 0 and run.stdout.endswith(b"too late for the header")
    assert is_cut or b"s01 is silent" in run.stdout[:1000]


@pytest.mark.parametrize("name", ["arrow", "parquet"])
@pytest.mark.parametrize(
    "value", ["TIME '24:00:00'", f"{10**38}::HUGEINT", "DATE '-infinity'", "TIMESTAMPTZ 'infinity'"]
)
def test_a_value_that_its_type_cannot_hold_is_refused(shared_cluster, name, value):
    answer = shared_cluster.office[0].post(f"/sql?format={name}", f"SELECT {value} AS odd")
    assert answer.status == 400 and "column odd has" in answer.text


def test_no_part_of_a_text_in_csv_passes_for_a_formula(shared_cluster):
    statement = "SELECT chr(0) || '=1' AS a, 'ok;=2' AS b, 'ok' || chr(9) || '=3' AS c"
    line = fetch(shared_cluster.office[0], "csv", statement).stdout.splitlines()[1]
    assert line == b'"\'\0=1","ok;=2","ok\t=3"'
