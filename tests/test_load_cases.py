"""Small files through the real `weir load` into a real plant: the rows stored, or the refusal."""

import datetime

import pytest

from harness import weir

UTC = ["--zone", "UTC"]
T0, T1, T2, T3 = (f"2024-03-14T1{hour}:00:00Z" for hour in range(4))


def ns(text):
    return int(datetime.datetime.fromisoformat(text).timestamp()) * 10**9


def series(field, *values, key="m", times=(T0, T1, T2, T3)):
    """The rows of one series. None is no sample."""
    return [(key, field, ns(t), value) for t, value in zip(times, values) if value is not None]


def table(header, *rows, delimiter=","):
    """A file whose first column holds T0, T1 and so on."""
    lines = [f"{time}{delimiter}{row}" for time, row in zip((T0, T1, T2, T3), rows)]
    return "\n".join([header, *lines, ""])


def flux(*values, kind="double", bay=7):
    head = (
        "#group,false,false,false,false,true,true,true\n"
        f"#datatype,string,long,dateTime:RFC3339,{kind},string,string,string\n"
        "#default,_result,,,,,,\n,result,table,_time,_value,_field,_measurement,bay\n"
    )
    return head + "".join(f",,0,{t},{v},kw,meter,{bay}\n" for t, v in zip((T0, T1, T2), values))


# A name, then the text of m.csv or files by name, the options, and the rows to be stored.
LOADED = {
    "decimals: a version does not change the readings": (
        table("Time;kWh;Firmware", "1,234;2.1", "2,5;2.1", delimiter=";"),
        [],
        series("kWh", 1.234, 2.5) + series("Firmware", 2.1, 2.1),
    ),
    "decimals: semicolons and another decimal comma": (
        table("Time;Hz;kW", "49,987;12,5", delimiter=";"),
        [],
        series("Hz", 49.987) + series("kW", 12.5),
    ),
    "decimals: tabs and a series of decimal points": (
        table("Time\tHz\tkW", "49.987\t1.5", "50.012\t2.5", "50.003\t3.5", delimiter="\t"),
        [],
        series("Hz", 49.987, 50.012, 50.003) + series("kW", 1.5, 2.5, 3.5),
    ),
    "decimals: a number with both marks": (
        table("Time,Wh,kW", '"12,345","1,234.5"'),
        [],
        series("Wh", 12345.0) + series("kW", 1234.5),
    ),
    "decimals: an address as text": (
        table("Time,Address,Hz", "192.168.100.101,49.987"),
        ["--text-column", "Address"],
        series("Address", "192.168.100.101") + series("Hz", 49.987),
    ),
    "first rows: units are left out": (
        table("Time,kW,Status\nUTC+00:00,kW,text\n,Avg,", "1.5,Good"),
        [],
        series("kW", 1.5) + series("Status", "Good"),
    ),
    "influx 2: several rows and types": (
        flux(1.5, 2.5, 3.5) + "\n" + flux(4, 5, kind="long", bay=8),
        [],
        series("kw", 1.5, 2.5, 3.5, key="meter,bay=7") + series("kw", 4, 5, key="meter,bay=8"),
    ),
}

# A name, then the text of m.csv or files by name, the options, and words of the refusal.
REFUSED = {
    "decimals: a version beside commas": (
        table("Time;kWh;Firmware", "1,234;2.1", "2,500;2.1", delimiter=";"),
        [],
        ["line 2: '1,234' in column 'kWh'", "--decimal"],
    ),
    "decimals: a version beside points": (
        table("Time;Wh;Firmware", "1.234;2.1", "2.500;2.2", delimiter=";"),
        [],
        ["line 2: '1.234' in column 'Wh'", "--decimal"],
    ),
    "decimals: a version among a long table's values": (
        table("Time;Tag;Value", "kWh;1,234", "Firmware;2.1", delimiter=";"),
        [],
        ["line 2: '1,234'", "--decimal"],
    ),
    "decimals: a list of phases": (
        table("Time,Hz,Phases", "49.987,", '50.012,"1,2"'),
        [],
        ["line 2: '49.987'", "--decimal"],
    ),
    "decimals: an address": (
        table("Time,Address,Hz", "192.168.100.101,49.987"),
        [],
        ["line 2: '192.168.100.101'", "--text-column"],
    ),
    "first rows: a month that is not English": (
        "Tid;Status\n30 okt 2024 10:00;Open\n31 okt 2024 10:00;Closed\n1 nov 2024 10:00;Open\n",
        UTC,
        ["line 2: '30 okt 2024 10:00'", "--skip-bad-rows"],
    ),
    "first rows: a time that a spreadsheet hid": (
        table("Time,Tripped\n########,true", "false"),
        [],
        ["line 2: '########'", "--skip-bad-rows"],
    ),
    "first rows: no time": (table("Time,Status\n,Open", "Closed"), [], ["line 2: it has no time"]),
}


@pytest.fixture
def load(shared_cluster, tmp_path, request):
    """Loads files into a db of the test's own. Gives the finished process and the db's rows."""
    plant, db = shared_cluster.substations[0], tmp_path.name + str(abs(hash(request.node.name)))

    def run(files, options):
        files = files if isinstance(files, dict) else {"m.csv": files}
        for name, text in files.items():
            (tmp_path / name).write_bytes(text if isinstance(text, bytes) else text.encode())
        node = plant.leader()
        paths = [tmp_path / name for name in files]
        done = weir("load", *paths, *options, *node.target, "--db", db, check=False)
        columns = "key, field, time_ns, type, value, int_value, text_value"
        rows = []
        for *place, kind, value, whole, text in node.sql(
            f"SELECT {columns} FROM samples WHERE db = '{db}'"
        )["rows"]:
            kinds = {"float": float(value or 0), "string": text, "boolean": bool(whole)}
            rows.append((*place, kinds.get(kind, whole)))
        return done, rows

    return run


@pytest.mark.parametrize("name", LOADED)
def test_a_file_is_stored_as_it_reads(load, name):
    files, options, expected = LOADED[name]
    done, rows = load(files, options)
    assert done.returncode == 0, done.stderr
    # By their spelling, so that 1, 1.0 and True differ.
    assert sorted(map(repr, rows)) == sorted(map(repr, expected))
    assert f"Saved {len(expected)} samples" in done.stdout


@pytest.mark.parametrize("name", REFUSED)
def test_an_unclear_file_stops_the_load_before_it_writes(load, name):
    files, options, words = REFUSED[name]
    done, rows = load(files, options)
    assert (done.returncode, rows) == (1, [])
    assert [word for word in words if word not in done.stderr] == [], done.stderr
