"""Each format, spelling and option of docs/use/loading.md, through `weir load` into a plant."""

import random

import pytest

from harness import weir
from harness.loading import T0, T1, T2, UTC, check_loaded, load, ns, series, table

ONE = series("a", 1.0)
SECONDS = ns(T0) // 10**9
STOCKHOLM = ["--zone", "Europe/Stockholm"]


def at(time):
    return f"Time;a\n{time};1\n"


# A name, then the text of m.csv or files by name, the options, and the rows to be stored.
CASES = {
    **{
        f"cells parted by {name}": (table(f"Time{mark}a", ' "1" ', delimiter=mark), [], ONE)
        for name, mark in {"commas": ",", "semicolons": ";", "tabs": "\t", "bars": "|"}.items()
    },
    **{
        f"lines ended by {end!r}": (table("Time,a", "1").replace("\n", end), [], ONE)
        for end in ("\r\n", "\r")
    },
    "titles, units, rules, comments and a second header": (
        f"Bay 7\n\nTime,a\n,kW\n---,---\n{T0},1\n\n{T1},2\nTime,a\n{T2},3\n# note\n",
        [],
        series("a", 1.0, 2.0, 3.0),
    ),
    **{
        f"the number {cell}": (table("Time;a", cell, delimiter=";"), [], series("a", value))
        for cell, value in {
            "1,5": 1.5,
            "1,234.5": 1234.5,
            "1.234,5": 1234.5,
            "1 234,5": 1234.5,
            "1'234.5": 1234.5,
            "1e-3": 0.001,
            "\u22121": -1.0,
            "1-": -1.0,
            "(1)": -1.0,
            "9007199254740993": 9007199254740993,
        }.items()
    },
    **{
        f"the time {time}": (at(time), UTC, ONE)
        for time in (
            "2024-03-14T11:00:00.0+01:00",
            "14.03.2024 10:00",
            "3/14/2024 10:00 AM",
            "14-Mar-2024 10:00",
            "March 14, 2024 10:00",
            "20240314T100000Z",
            "202403141000",
        )
    },
    "the time 24:00": (at("2024-03-13 24:00"), ["--zone=-10:00"], ONE),
    **{f"a count of {10**n} a second": (at(SECONDS * 10**n), [], ONE) for n in (0, 3, 6, 9)},
    "row numbers, booleans, texts and missing cells": (
        f",Time,a,on,Note\n0,{T0},1,true,N/A\n1,{T1},NaN,false,x\n2,{T2},-,,\n",
        [],
        ONE + series("on", True, False) + series("Note", "N/A", "x"),
    ),
    "a column of names": (table("Time,TagName,a", "x,1"), [], series("a", 1.0, key="m,TagName=x")),
    "InfluxDB 1": (
        f'name,tags,time,a\nmeter,"bay=7,phase=a",{ns(T0)},1\n',
        ["--integer-column", "a"],
        series("a", 1, key="meter,bay=7,phase=a"),
    ),
    "InfluxDB 2's types": (
        "#group,false,false,false,true,false,false,false,false\n"
        "#datatype,string,long,dateTime:RFC3339,string,long,unsignedLong,boolean,string\n"
        f",result,table,_time,_measurement,a,b,c,d\n,_result,0,{T0},m,-1,2,true,3\n",
        [],
        series("a", -1) + series("b", 2) + series("c", True) + series("d", "3"),
    ),
    "line protocol by its name": ({"x.lp": f"m a=0 {ns(T0)}\nm a=1 {ns(T0)}\n"}, [], ONE),
    "line protocol by its first line": ({"x.txt": f"m a=1 {ns(T0)}\n"}, [], ONE),
    "--format lp": (f"m a=1 {SECONDS}\n", ["--format=lp", "--precision=s"], ONE),
    "--format csv": ({"m.lp": at(T0)}, ["--format=csv"], ONE),
    **{
        f"--precision {unit}": (at(ns(T0) // size), ["--precision", unit], ONE)
        for unit, size in {
            "ns": 1,
            "us": 10**3,
            "ms": 10**6,
            "s": 10**9,
            "m": 60 * 10**9,
            "h": 3600 * 10**9,
        }.items()
    },
    "--precision excel": (at("45365.4583333333"), ["--precision=excel", *STOCKHOLM], ONE),
    **{
        f"--encoding {name}": (
            table("Time,ä", "1").encode(name),
            ["--encoding", name],
            series("ä", 1.0),
        )
        for name in ("windows-1252", "UTF-16")
    },
    "--measurement and --tag": (
        at(T0),
        ["--measurement=a b", "--tag=x=1", "--tag=y=2"],
        series("a", 1.0, key="a\\ b,x=1,y=2"),
    ),
    **{
        f"--date-order {order}": (
            at(f"{date} 10:00"),
            [*UTC, "--date-order", order],
            series("a", 1.0, times=["2024-03-04T10:00Z"]),
        )
        for order, date in {"dmy": "04/03/24", "mdy": "03/04/24", "ymd": "24/03/04"}.items()
    },
    **{
        f"--repeated-hour {run}": (
            at("2024-10-27 02:30"),
            [*STOCKHOLM, "--repeated-hour", run],
            series("a", 1.0, times=[f"2024-10-27T{clock}Z"]),
        )
        for run, clock in {"first": "00:30", "second": "01:30"}.items()
    },
    **{
        f"--decimal {mark}": (f"Time;a\n{T0};1,234\n", ["--decimal", mark], series("a", value))
        for mark, value in {"point": 1234.0, "comma": 1.234}.items()
    },
    "--delimiter": (table("Time~a", "1", delimiter="~"), ["--delimiter=~"], ONE),
    "--header-line": (table("TIMESTAMP,a\nTS,Volts", "1"), ["--header-line=1"], ONE),
    "--time-column and --ignore-column": (
        f"From,To,a\n{T1},{T0},1\n",
        ["--time-column=To", "--ignore-column=1"],
        ONE,
    ),
    "--tag-column": (
        table("Time,Bay,a", "7,1", "8,2"),
        ["--tag-column=Bay"],
        series("a", 1.0, key="m,Bay=7") + series("a", None, 2.0, key="m,Bay=8"),
    ),
    **{
        f"--{kind}-column": (
            table("Time,Bay,a", "7,1", "8,"),
            [f"--{kind}-column=Bay"],
            ONE + series("Bay", make(7), make(8)),
        )
        for kind, make in {"float": float, "integer": int, "text": str}.items()
    },
    "--stray-text skip": (table("Time,a", "1", "Bad"), ["--stray-text=skip"], ONE),
    "--stray-text keep": (
        table("Time,a", "1", "Bad"),
        ["--stray-text=keep"],
        series("a", 1.0, "Bad"),
    ),
    "--skip-bad-rows": (table("Time,a", "1", "2,3") + "Total,3\n", ["--skip-bad-rows"], ONE),
    "--keep-last": (f"Time,a\n{T0},0\n{T0},1\n", ["--keep-last"], ONE),
    "--keep-last, with two files": (
        {"x.csv": table("Time,a", "0"), "y.csv": table("Time,a", "1")},
        ["--keep-last", "--measurement=m", "--retry-for=1m"],
        ONE,
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_what_the_manual_names_is_stored(shared_cluster, tmp_path, name):
    check_loaded(shared_cluster.substations[0], tmp_path, *CASES[name])


def test_all_that_is_left_out_is_named(shared_cluster, tmp_path):
    text = table("Bay 7\n\nTime,a\n,kW", "1", "Bad", "2") + "Total,3\n"
    options = ["--stray-text=skip", "--skip-bad-rows"]
    done, _ = load(shared_cluster.substations[0], tmp_path, text, options)
    for words in ("'Bay 7'", "line 4, left out", "'Bad' on line 6", "line 8: 'Total'"):
        assert words in done.stdout


def test_any_text_arrives_as_it_stands(shared_cluster, tmp_path):
    dice = random.Random(1)
    pieces = ["\n", "\r\n", '"', "\\", ",", " ", "=", "#", "a", "b=", " 1", "m v="]

    def text():
        return "x" + "".join(dice.choices(pieces, k=dice.randrange(8))) + dice.choice('x"\\=')

    cells = [(text(), text()) for _ in range(3000)]
    rows = [
        ",".join([str(SECONDS + i), *('"' + cell.replace('"', '""') + '"' for cell in pair)])
        for i, pair in enumerate(cells)
    ]
    expected = [
        ("m", field, (SECONDS + i) * 10**9, cell)
        for i, pair in enumerate(cells)
        for field, cell in zip("ab", pair)
    ]
    file, options = "\n".join(["Time,a,b", *rows, ""]), ["--text-column=a", "--text-column=b"]
    check_loaded(shared_cluster.substations[0], tmp_path, file, options, expected)


def test_the_preview_prints_what_would_be_sent(tmp_path):
    (tmp_path / "m.csv").write_text(table("Time,a", "1"))
    assert weir("preview", "--lines", tmp_path / "m.csv").stdout == f"m a=1 {ns(T0)}\n"
