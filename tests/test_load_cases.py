"""Small files through the real `weir load` into a real plant: the rows stored, or the refusal."""

import pytest

from harness import weir
from harness.loading import T0, T1, T2, T3, UTC, check_loaded, layout, load, ns, save, series, table

MINUTES = [f"2024-03-14T10:{minute:02}Z" for minute in range(30)]
IN_ORDER = ["--zone", "Europe/Stockholm", "--repeated-hour", "in-order"]


def flux(*values, kind="double", bay=7):
    head = (
        "#group,false,false,false,false,true,true,true\n"
        f"#datatype,string,long,dateTime:RFC3339,{kind},string,string,string\n"
        "#default,_result,,,,,,\n,result,table,_time,_value,_field,_measurement,bay\n"
    )
    return head + "".join(f",,0,{t},{v},kw,meter,{bay}\n" for t, v in zip((T0, T1, T2), values))


def pivot(groups):
    """`groups` marks the measurement and the bay."""
    return (
        f"#group,false,false,false,{groups},false,false\n"
        "#datatype,string,long,dateTime:RFC3339,string,string,double,string\n"
        "#default,_result,,,,,,\n,result,table,_time,_measurement,bay,kw,quality\n"
        f",,0,{T0},meter,7,1.5,good\n"
    )


def autumn(header, *rows):
    """A file of the night on which Europe's clocks went back."""
    return "\n".join([header, *(f"2024-10-27 {row}" for row in rows), ""])


def that_night(*clocks):
    return [f"2024-10-27T{clock}Z" for clock in clocks]


# A name, then the text of m.csv or files by name, the options, and the rows to be stored.
LOADED = {
    "encoding: a byte order mark of UTF-8 goes before --encoding": (
        f"\ufeffMeter,Time,kW\nÅs,{T0},1\n",
        ["--encoding", "windows-1252"],
        [("m,Meter=Ås", "kW", ns(T0), 1.0)],
    ),
    "sensors: a name that describes the given tag stays a field": (
        f"Tag,Name,Time,kW\nT1,Pump,{T0},1\n",
        ["--tag-column", "Tag"],
        [("m,Tag=T1", "Name", ns(T0), "Pump"), ("m,Tag=T1", "kW", ns(T0), 1.0)],
    ),
    "sensors: an empty column names none": (
        f"Bay,Point,Time,kW\nA1,,{T0},1.5\n",
        ["--tag-column", "Bay"],
        series("kW", 1.5, key="m,Bay=A1"),
    ),
    "sensors: --text-column says that a name only describes the given tag": (
        f"UUID,Name,Time,kW\nA1,Pump,{T0},1.5\n",
        ["--tag-column", "UUID", "--text-column", "Name"],
        series("Name", "Pump", key="m,UUID=A1") + series("kW", 1.5, key="m,UUID=A1"),
    ),
    "sensors: --integer-column says so of a number": (
        f"Tag,Channel,Time,kW\nA1,7,{T0},1.5\n",
        ["--tag-column", "Tag", "--integer-column", "Channel"],
        series("Channel", 7, key="m,Tag=A1") + series("kW", 1.5, key="m,Tag=A1"),
    ),
    "date order: the given one makes a row of the other a bad row": (
        "Time,a\n15.03.2024 10:00,1\n03.30.2024 10:00,2\n",
        [*UTC, "--skip-bad-rows", "--date-order", "dmy"],
        [("m", "a", ns("2024-03-15T10:00:00Z"), 1.0)],
    ),
    "texts: None is a word in a column of texts, and else no sample": (
        f"Time,Alarm,a,b,c\n{T0},None,1,None,NaN\n{T1},None,None,None,NaN\n",
        ["--float-column", "b", "--text-column", "Alarm"],
        series("Alarm", "None", "None") + series("a", 1.0),
    ),
    **{
        f"titles: one has a date above the times of {head!r}": (
            f"Site;North\nExported;{T3}\n\n{head}\nM1;{T0};1\nM1;{T1};2\n",
            [],
            series("Value", 1.0, 2.0, key="m,Meter=M1"),
        )
        for head in ("Meter;Time;Value\n;;kWh", "Meter;Period;Value")
    },
    "titles: one that names a date stands above --header-line": (
        f"Start date;2024-01-01\nPeriod;kWh\n{T0};1\n",
        ["--header-line", "2"],
        series("kWh", 1.0),
    ),
    "titles: those above --header-line differ only in their dates": (
        {
            f"{day}.csv": f"Exported 2024-03-{day}\nTIMESTAMP,kWh\nTS,Tot\n{time},1\n"
            for day, time in ((15, T0), (16, T1))
        },
        ["--header-line", "2", "--measurement", "m"],
        series("kWh", 1.0, 1.0),
    ),
    "zone: a column that names its offset from UTC": (
        "Time (UTC+1),v\n2024-01-01 01:00,1.5\n",
        ["--zone", "Europe/Stockholm"],
        series("v", 1.5, times=["2024-01-01T00:00Z"]),
    ),
    "strays: a word among booleans is left out": (
        table("Time,closed", "true", "false", "Bad Input", "true"),
        ["--stray-text", "skip"],
        series("closed", True, False, None, True),
    ),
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
    "time column: a date, a clock and the same as a count": (
        f"Date,Time,epoch\n2024-03-14,10:00,{ns(T0) // 10**9}\n",
        UTC,
        series("epoch", ns(T0) / 10**9),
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
    "repeated hour: two rows in one second": (
        autumn("Time,a,b", "02:10,1,", "02:10,,2", "02:10,1,", "02:40,3,", "02:20,4,", "03:20,5,"),
        IN_ORDER,
        series("a", 1.0, 3.0, 4.0, 5.0, times=that_night("00:10", "00:40", "01:20", "02:20"))
        + series("b", 2.0, times=that_night("00:10")),
    ),
    "repeated hour: a sensor that was silent in the first run": (
        autumn("Time,Tag,a", "02:30,x,1", "02:00,x,2", "02:00,y,3"),
        IN_ORDER,
        series("a", 1.0, 2.0, key="m,Tag=x", times=that_night("00:30", "01:00"))
        + series("a", 3.0, key="m,Tag=y", times=that_night("01:00")),
    ),
    "repeated hour: a late row, and sensors with one row each": (
        autumn("Time,Tag,a", "01:50,x,1", "02:40,y,2", "02:39,x,3", "02:20,z,4"),
        IN_ORDER,
        series("a", 1.0, 3.0, key="m,Tag=x", times=["2024-10-26T23:50Z", "2024-10-27T00:39Z"])
        + series("a", 2.0, key="m,Tag=y", times=that_night("00:40"))
        + series("a", 4.0, key="m,Tag=z", times=that_night("01:20")),
    ),
    "repeated hour: hourly readings, sorted by sensor": (
        autumn("Time,Tag,a", "02:00,x,1", "02:00,x,1", "03:00,x,2", "02:00,y,3", "02:00,y,4"),
        IN_ORDER,
        series("a", 1.0, 1.0, 2.0, key="m,Tag=x", times=that_night("00:00", "01:00", "02:00"))
        + series("a", 3.0, 4.0, key="m,Tag=y", times=that_night("00:00", "01:00")),
    ),
    "stray text: a message that begins with a number": (
        table("Time,amps,Message", "1.5,Opened", "Bad Input,3 phase fault", "2.5,Closed"),
        ["--stray-text", "skip"],
        series("amps", 1.5, None, 2.5) + series("Message", "Opened", "3 phase fault", "Closed"),
    ),
    "stray text: a message that is a number": (
        table("Time,Message", "Opened", "404", "Closed"),
        ["--stray-text", "skip"],
        series("Message", "Opened", 404.0, "Closed"),
    ),
    "time column: two spellings of one time": (
        table("Date,epoch,a", f"{ns(T0) // 10**9},1"),
        [],
        series("a", 1.0) + series("epoch", ns(T0) / 10**9),
    ),
    "time column: one sensor's own": (
        f"a Time,a,b Time,b\n{T0},1,{T2},3\n{T1},2,,\n",
        ["--ignore-column", "a Time", "--ignore-column", "a", "--skip-bad-rows"],
        series("b", None, None, 3.0),
    ),
    "clock: the column named so, and not a duration": (
        "Time;Date;Duration;a\n10:00:00;2024-03-14;00:12:00;1\n",
        UTC,
        series("a", 1.0) + series("Duration", "00:12:00"),
    ),
    "clock: a whole time at midnight takes none from another column": (
        "Day,kWh,Start\n2024-05-01T00:00:00+02:00,10,7:30\n",
        ["--time-column", "Day", *UTC],
        [
            ("m", "kWh", ns("2024-04-30T22:00:00Z"), 10.0),
            ("m", "Start", ns("2024-04-30T22:00:00Z"), "7:30"),
        ],
    ),
    "clock: beside a date at midnight": (
        "Date,Time,a\n2024-03-14 00:00:00,10:00,1\n3/14/2024 12:00:00 AM,11:00,2\n",
        UTC,
        series("a", 1.0, 2.0),
    ),
    "clock: beside midnight, and named by the user": (
        "Date,Hour,a\n2024-03-14 00:00:00,10:00,1\n",
        [*UTC, "--time-column", "Hour"],
        series("a", 1.0),
    ),
    "clock: beside midnight, and a text by the user's word": (
        "Date,Start,a\n2024-03-14 00:00:00,10:00,1\n",
        [*UTC, "--text-column", "Start"],
        series("a", 1.0, times=["2024-03-14T00:00Z"])
        + series("Start", "10:00", times=["2024-03-14T00:00Z"]),
    ),
    "counts: only some read as dates": (
        "Time,a\n1403241000,1\n1403241060,2\n",
        [],
        series("a", 1.0, 2.0, times=["2014-06-20T05:10Z", "2014-06-20T05:11Z"]),
    ),
    "counts: by the user's word": (
        "Time,a\n1403241000,1\n",
        ["--precision", "s"],
        series("a", 1.0, times=["2014-06-20T05:10Z"]),
    ),
    "short rows: a last name that begins another, and has come before": (
        table("Time,a,Meter", "1,M1", "2,M10", "3,M1").rstrip(),
        [],
        series("a", 1.0, None, 3.0, key="m,Meter=M1") + series("a", None, 2.0, key="m,Meter=M10"),
    ),
    "clock: named by the user": (
        "Date,From,To,a\n2024-03-14,09:00,10:00,1\n",
        [*UTC, "--time-column", "To"],
        series("a", 1.0) + series("From", "09:00"),
    ),
    "clock: ignored by the user": (
        "Date,Downtime,a\n2024-03-14,10:30:00,1\n",
        [*UTC, "--ignore-column", "Downtime"],
        series("a", 1.0, times=["2024-03-14T00:00Z"]),
    ),
    "clock: the year first, before a month's name": (
        "Time,a\n24-Mar-14 10:00,1\n",
        [*UTC, "--date-order", "ymd"],
        series("a", 1.0),
    ),
    "period: an offset that stays while the clock moves": (
        "Time,a\n2024-03-14 05:00-05:00,1\n2024-03-14 06:00-05:00,2\n",
        [],
        series("a", 1.0, 2.0),
    ),
    "period: an offset that the zone has": (
        "Time,a\n2024-03-14 03:00-07:00,1\n",
        ["--zone", "America/Los_Angeles"],
        series("a", 1.0),
    ),
    "CET: in winter, and beside CEST": (
        autumn("Time,a", "02:30 CEST,1", "02:30 CET,2"),
        [],
        series("a", 1.0, 2.0, times=that_night("00:30", "01:30")),
    ),
    "CET: local time": (
        autumn("Time,a", "01:00 CET,1", "01:30,2"),
        ["--zone", "cet"],
        series("a", 1.0, 2.0, times=["2024-10-26T23:00Z", "2024-10-26T23:30Z"]),
    ),
    "CET: a fixed offset": (
        autumn("Time,a", "01:00 CET,1"),
        ["--zone", "+01:00"],
        series("a", 1.0, times=that_night("00:00")),
    ),
    "short rows: no cell for an empty comment, and no last line end": (
        table("Time,a,Comment", "1", "2,new", "3", "4").rstrip(),
        [],
        series("a", 1.0, 2.0, 3.0, 4.0) + series("Comment", None, "new"),
    ),
    "short rows: a cut one is skipped": (
        table("Time,a,b", "100,2", "1").rstrip(),
        ["--skip-bad-rows"],
        series("a", 100.0) + series("b", 2.0),
    ),
    "names: a column that is blank throughout": (
        table("Time,Meter,Channel,Value", "#1,,5"),
        [],
        series("Value", 5.0, key="m,Meter=#1"),
    ),
    "second table: the same header and units again, and remarks at both ends": (
        f"# log\nTime,a\n,kW\n{T0},1\n{T1},2\nTime,a\n,kW\n{T2},3\n# end\n",
        [],
        series("a", 1.0, 2.0, 3.0),
    ),
    "files: they meet at one value": (
        {"jan.csv": table("Time,a", "1", "2"), "feb.csv": f"Time,a\n{T1},2.0\n{T2},3\n"},
        ["--measurement", "m"],
        series("a", 1.0, 2.0, 3.0),
    ),
    "files: titles that differ only in whole dates and clocks": (
        {
            "a.csv": "Meter: M1\nMade 01.07.2024 9:00\n" + table("Time,a", "1"),
            "b.csv": f"Meter: M1\nMade 01.12.2024 15:00\nTime,a\n{T1},2\n",
        },
        ["--measurement", "m"],
        series("a", 1.0, 2.0),
    ),
    **{
        f"readings: {name} beside the value that follows it": (
            table(f"Time,{name},kW", "40,40.1", "40,40.3", "60,60.2", "60,60.4"),
            [],
            series(name, 40.0, 40.0, 60.0, 60.0) + series("kW", 40.1, 40.3, 60.2, 60.4),
        )
        for name in ("Set Point", "SP", "Schedule")
    },
    **{
        f"readings: row numbers under {name}": (
            f"{name},Time,kW\n7,{T0},1\n8,{T1},2\n",
            [],
            series(name, 7.0, 8.0) + series("kW", 1.0, 2.0),
        )
        for name in ("id", "SeqNo", "#")
    },
    "readings: weekdays and wind directions": (
        table("Time,Day,Wind dir,kW", "Thu,NNE,1", "Friday,S,2"),
        [],
        series("Day", "Thu", "Friday") + series("Wind dir", "NNE", "S") + series("kW", 1.0, 2.0),
    ),
    "date order: a short year that is no day of its month": (
        "Time,a\n14-Mar-98,1\n14-Mar-24,2\n",
        UTC,
        series("a", 1.0, 2.0, times=["1998-03-14T00:00Z", "2024-03-14T00:00Z"]),
    ),
    "influx 1: numbers as it spells them": (
        f"name,tags,time,a\nm,,{ns(T0)},1.5e+06\nm,,{ns(T1)},0.30000000000000004\n"
        f"m,,{ns(T2)},-120000000000000000000000\n",
        [],
        series("a", 1.5e6, 0.1 + 0.2, -1.2e23),
    ),
    "files: other titles over other series": (
        {
            "a.csv": "Meter: 7\n" + table("Time,a", "1"),
            "b.csv": "Meter: 8\n" + table("Time,a", "2"),
        },
        [],
        series("a", 1.0, key="a") + series("a", 2.0, key="b"),
    ),
    "influx 1: a field that holds a time": (
        f"name,tags,time,boot_time\nkernel,host=a,{ns(T0)},1710000000\n",
        [],
        series("boot_time", 1710000000.0, key="kernel,host=a"),
    ),
    "influx 1: a string that reads as no value, and its own numbers": (
        f"name,tags,time,s,a\nm,,{ns(T0)},null,-0.5\nm,,{ns(T1)},-,1e+30\nm,,{ns(T2)},,100\n",
        [],
        series("s", "null", "-") + series("a", -0.5, 1e30, 100.0),
    ),
    "huge: a whole number with a decimal zero": (
        table("Time,a", "9007199254740993.0"),
        [],
        series("a", 9007199254740993),
    ),
    "influx 1: fields with the names of tags": (
        f"name,tags,time,signal,device,value\nups,site=a,{ns(T0)},-71,SMT ,1.5\n",
        [],
        series("signal", -71.0, key="ups,site=a")
        + series("device", "SMT ", key="ups,site=a")
        + series("value", 1.5, key="ups,site=a"),
    ),
    "influx 1: one field's type differs by measurement, and by a further tag": (
        f'name,tags,time,v\na,x=1,{ns(T0)},1\nb,x=1,{ns(T0)},on\nb,"x=1,y=2",{ns(T0)},2\n',
        [],
        series("v", 1.0, key="a,x=1")
        + series("v", "on", key="b,x=1")
        + series("v", 2.0, key="b,x=1,y=2"),
    ),
    "influx 1: no tags": (
        f"name,time,hz\ngrid,{ns(T0)},50.5\n",
        [],
        series("hz", 50.5, key="grid"),
    ),
    "influx 1: without a list of tags, a tag has a column": (
        f"name,time,kwh,sensor\nenergy,{ns(T0)},500,heatpump\n",
        [],
        series("kwh", 500.0, key="energy,sensor=heatpump"),
    ),
    "influx 1: a tag that ends in a space": (
        f"name,tags,time,a\nm,t=x,{ns(T0)},1\nm,t=x\\ ,{ns(T1)},2\n",
        [],
        series("a", 1.0, key="m,t=x") + series("a", None, 2.0, key="m,t=x\\ "),
    ),
    "influx 2: a tag called table, and spaces": (
        flux("a ", kind="string", bay="7 ").replace(",bay", ",table"),
        [],
        series("kw", "a ", key="meter,table=7\\ "),
    ),
    "influx 2: a string of one space": (
        flux(" ", kind="string"),
        [],
        series("kw", " ", key="meter,bay=7"),
    ),
    "influx 2: a pivot": (
        pivot("true,true"),
        [],
        series("kw", 1.5, key="meter,bay=7") + series("quality", "good", key="meter,bay=7"),
    ),
    "influx 2: a regrouped pivot, with its tags named": (
        pivot("false,false"),
        ["--tag-column=bay", "--measurement=meter"]
        + [f"--ignore-column={name}" for name in (1, "table", "_measurement")],
        series("kw", 1.5, key="meter,bay=7") + series("quality", "good", key="meter,bay=7"),
    ),
    "influx 2: several rows and types": (
        flux(1.5, 2.5, 3.5) + "\n" + flux(4, 5, kind="long", bay=8),
        [],
        series("kw", 1.5, 2.5, 3.5, key="meter,bay=7") + series("kw", 4, 5, key="meter,bay=8"),
    ),
}

# A name, then the text of m.csv or files by name, the options, and words of the refusal.
REFUSED = {
    "sensors: meters' numbers are left out of --tag-column": (
        f"Meter,Direction,Time,kWh\n1001,Import,{T0},1\n1001,Export,{T0},2\n",
        ["--tag-column", "Direction"],
        ["Meter", "--tag-column"],
    ),
    "sensors: a column that ends in id is no sensor's name": (
        f"Meter,Grid,Time,kWh\nM1,A,{T0},1\nM1,B,{T0},2\n",
        ["--tag-column", "Grid"],
        ["Meter", "--tag-column for each"],
    ),
    "sensors: a logger's serial number does not name its meters": (
        f"Serial,Meter,Time,kWh\nG77,M1,{T0},1.5\n",
        ["--tag-column", "Serial"],
        ["Meter", "--tag-column for each"],
    ),
    **{
        f"sensors: {other} may tell apart those of one {given}": (
            f"{given},{other},Time,kWh\nA1,{cell},{T0},1.5\n",
            ["--tag-column", given],
            [other, "--tag-column"],
        )
        for given, other, cell in (
            ("Site ID", "Name", "M1"),
            ("Asset ID", "Meter", "M1"),
            ("Meter", "Channel", "1"),
            ("Channel", "Meter", "1001"),
            ("Channel", "Meter", "M1"),
            ("Parameter", "Device", "M1"),
            ("ID", "Meter", "M1"),
            ("Tag", "Meter", "17"),
            ("AssetID", "Name", "Oil"),
        )
    },
    "sensors: one name stands beside two numbered channels": (
        f"Name,Channel,Time,kWh\nM1,1,{T0},1.5\nM1,2,{T0},7.5\n",
        ["--tag-column", "Channel"],
        ["Name", "--tag-column for each"],
    ),
    **{
        f"date order: {dates} have both": (
            "Time,a\n" + "".join(f"{date}.2024 10:00,1\n" for date in dates.split()),
            [*UTC, "--skip-bad-rows"],
            [
                "'13.01.2024 10:00' has the day first",
                "'01.30.2024 10:00' the month",
                "--date-order",
            ],
        )
        for dates in ("02.01 13.01 14.01 01.30", "01.30 02.01 13.01 14.01")
    },
    **{
        f"titles: {title} is no header": (
            f"Meter;M1\n{title}\nPeriod;kWh\n{T0};1\n{T1};2\n",
            [],
            ["lines 2 and 3", "--header-line"],
        )
        for title in ("Start date;2024-01-01", "Time zone;UTC", "Time step;15 min")
    },
    "titles: they are the only rows that fit": (
        f"Site;Time\nExported;{T0}\nMeter;Period;Value\n" + f"M1;{T1};1\n" * 10,
        ["--skip-bad-rows"],
        ["only 1 of 12 rows", "--header-line"],
    ),
    "sensors: a sensor stands beside its numbered channel": (
        f"Channel,Sensor,Time,kW\n1,T1,{T0},1.5\n",
        ["--tag-column", "Channel"],
        ["Sensor", "--tag-column for each"],
    ),
    "texts: a series has nothing but None": (
        f"Time,a,b\n{T0},1,None\n{T1},2,NaN\n",
        [],
        ["column 'b'", "--text-column", "--float-column"],
    ),
    "titles: a row of data above a remark is none": (
        "2024-01-01 00:00,3.5,4\nlogger,was,restarted\n2024-01-01 01:00,1.5,2\n",
        UTC,
        ["no row above line 1 names the columns"],
    ),
    "sensors: a given tag has two channels": (
        f"Tag,Channel,Time,kWh\nA1,1,{T0},1.5\nA1,2,{T1},7.5\n",
        ["--tag-column", "Tag"],
        ["Channel", "--tag-column"],
    ),
    "encoding: a byte order mark stands before another encoding": (
        "\ufeffExport\nMeter,Time,kW\n".encode() + f"Ås,{T0},1\n".encode("cp1252"),
        ["--encoding", "windows-1252"],
        ["line 3", "byte order mark"],
    ),
    "sensors: a column of meters is left out of --tag-column": (
        f"Meter,Direction,Time,kWh\nM1,Import,{T0},1\nM1,Export,{T0},2\n",
        ["--tag-column", "Direction"],
        ["Meter", "--tag-column for each"],
    ),
    "sensors: so is one of meters beside their channels": (
        f"Meter,Channel,Time,kWh\nM1,A,{T0},1\nM2,A,{T1},2\n",
        ["--tag-column", "Channel"],
        ["Meter", "--tag-column for each"],
    ),
    "titles: those above --header-line differ": (
        {
            f"{name}.csv": f"Meter: {name}\nTIMESTAMP,kWh\nTS,Tot\n{time},1\n"
            for name, time in (("A", T0), ("B", T1))
        },
        ["--header-line", "2", "--measurement", "m"],
        ["the title"],
    ),
    "titles: one above --header-line gives another zone": (
        "Time zone: UTC\nTime,v\n2024-01-01 00:00,1.5\n",
        ["--header-line", "2", "--zone", "Europe/Stockholm"],
        ["says UTC"],
    ),
    **{
        f"zone: {head!r} under another zone": (
            f"{head}\n2024-01-01{',' if 'Date' in head else ' '}00:00,1.5\n",
            ["--zone", "Europe/Stockholm"],
            ["says UTC", "but --zone says Europe/Stockholm"],
        )
        for head in (
            "Time (UTC),v",
            "Date (UTC),Time,v",
            "Time (UTC+00:00),v",
            "Time UTC (ISO 8601),v",
            "start_utc_time,v",
            "Time (GMT),v",
            "Time,v\n[UTC],[kW]",
        )
    },
    "strays: a word among booleans": (
        table("Time,closed", "true", "false", "Bad Input", "true"),
        [],
        ["'Bad Input'", "--stray-text"],
    ),
    "decimals: one slip does not outweigh the file": (
        "Time,x,V\n"
        + "".join(f'{t},"1,{23 if i == 3 else 100 + i}",230.{i}\n' for i, t in enumerate(MINUTES)),
        [],
        ["--decimal"],
    ),
    "decimals: one cell of another column makes no thousands": (
        table("Time,x,Cost", '1.101,"1.250,00"', "1.102,"),
        [],
        ["--decimal"],
    ),
    "decimals: a version beside commas": (
        table("Time;kWh;Firmware", "1,234;2.1", "2,500;2.1", delimiter=";"),
        [],
        ["line 2: '1,234' in column 'kWh'", "--decimal"],
    ),
    "decimals: a version between tabs": (
        table("Time\tWh\tFirmware", "1.234\t2.1", delimiter="\t"),
        [],
        ["line 2: '1.234' in column 'Wh'", "--decimal"],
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
    "decimals: a slip among the readings": (
        table("Time;kWh", "1,234", "2.5", "12,075", delimiter=";"),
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
    "repeated hour: newest first": (
        autumn("Time,a", "03:00,1", "02:30,2", "02:00,3", "01:30,4"),
        IN_ORDER,
        ["line 3", "oldest first"],
    ),
    "repeated hour: batches by sensor, one of which has a gap": (
        autumn("Time,Tag,a", "01:30,x,1", "01:00,y,2", "02:30,x,3", "02:00,y,4", "02:30,y,5"),
        IN_ORDER,
        ["line 4", "--repeated-hour first or second"],
    ),
    "repeated hour: only one run": (
        autumn("Time,a", "02:00,1", "02:30,2", "03:00,3"),
        IN_ORDER,
        ["line 2", "--repeated-hour first or second"],
    ),
    "time column: counts beside dates": (
        f"timestamp,a,received\n{ns(T0) // 10**9},1,{T3}\n",
        [],
        ["'timestamp' and 'received'", "--time-column"],
    ),
    "time column: serial dates beside dates": (
        f"Time,a,received\n45365.5,1,{T3}\n",
        [*UTC, "--precision", "excel"],
        ["'Time' and 'received'", "--time-column"],
    ),
    "time column: each sensor has its own": (
        "a Time,a,b Time,b\n1700000000,1,1700009000,5\n1700000060,2,,\n1700000120,3,,\n",
        [],
        ["'a Time' and 'b Time'", "--ignore-column"],
    ),
    "clock: two that could be": (
        "Date,From,To,a\n2024-03-14,09:00,10:00,1\n",
        UTC,
        ["line 2: '09:00' in column 'From'", "--time-column"],
    ),
    "clock: a duration": ("Date,Downtime,a\n2024-03-14,10:30:00,1\n", UTC, ["'Downtime'"]),
    "clock: with a point": ("Date;Time;a\n2024-03-14;11.20;1\n", UTC, ["line 2: '11.20'"]),
    "clock: without its hour": ("Date,Time,a\n2024-03-14,15:30.5,1\n", UTC, ["line 2: '15:30.5'"]),
    "clock: PM in a column of its own": ("Time,Half,a\n2024-03-14 01:00,PM,1\n", UTC, ["'Half'"]),
    "period: peak hours": (
        "Period,a\n2024-01-15 08:00-09:00,1\n2024-02-12 10:00-11:00,2\n",
        [],
        ["line 2: '2024-01-15 08:00-09:00' could be a period"],
    ),
    "period: an outage": ("Time,a\n2024-01-15 13:02-13:47,1\n", UTC, ["line 2", "is a period"]),
    "period: until midnight": ("Time,a\n2024-01-15 23:00-00:00,1\n", [], ["is a period"]),
    "CET: in summer": ("Time,a\n2024-07-15 12:00 CET,1\n", [], ["line 2", "--zone CET"]),
    "CET: in summer, with another zone": ("Time,a\n2024-07-15 12:00 CET,1\n", UTC, ["--zone CET"]),
    "quotes: rows without the last cell": (
        table("Time,a,Comment", '1,"new pipe', "2", "3", '4,valve 3"'),
        [],
        ["line 2: a quote in column 'Comment'"],
    ),
    "quotes: padded cells, and carriage returns": (
        f'Tag, Time, a, Comment\rA, {T0}, 1, "new\rA, {T1}, 2, 3"\r',
        [],
        ["line 2: a quote in column 'Comment'"],
    ),
    "quotes: before the time": (
        f'Comment,Time,a\n"new,{T0},1\n3",{T1},2\n',
        [],
        ["line 2: a quote in column 'Comment'"],
    ),
    "names: merged cells": (
        table("Time,Device,Sensor,Value", "A,t,1", ",t,2", "B,t,3"),
        [],
        ["line 3: column 'Device' names no sensor"],
    ),
    "names: rounded": (table("Time,Meter,Value", "7.35999e+17,1"), [], ["line 2", "rounded"]),
    "names: NULL": (table("Time,Meter,Value", "NULL,1"), [], ["line 2: 'NULL'", "--tag-column"]),
    "names: a row that is commented out": (
        f"Meter,Time,Value\nM1,{T0},1\n#M1,{T1},2\n",
        [],
        ["line 3: '#M1'"],
    ),
    "names: plus and minus": (
        table("Time,Direction,kWh", "+,8000", "-,10", "+,8001", "-,11"),
        [],
        ["'+' on line 2 and '-' on line 3", "--tag-column"],
    ),
    "field name: a backslash before a space": (
        {"a.csv": table("Time,a", "1"), "b.csv": table("Time,C:\\ free", "2")},
        [],
        ["b.csv: line 1", "backslash"],
    ),
    "files: they meet at two values": (
        {"feb.csv": f"Time,a\n{T1},5.5\n{T2},3\n", "jan.csv": table("Time,a", "1", "0.1")},
        ["--measurement", "m"],
        ["feb.csv: m a=5.5", "jan.csv: m a=0.1", "--keep-last"],
    ),
    "files: two exports of InfluxDB 2": (
        {"north.csv": flux(1, 2), "south.csv": flux(3, 4)},
        [],
        ["south.csv fill the same series", "--tag"],
    ),
    "influx 2: a regrouped pivot": (pivot("false,false"), [], ["line 5: column 'bay'", "group()"]),
    "influx 2: a pivot regrouped by one tag": (pivot("false,true"), [], ["column 'quality'"]),
    "short rows: the file was cut": (
        table("Time,a,b", "100,2", "1").rstrip(),
        [],
        ["line 3: the file ends in the middle"],
    ),
    "short rows: cut in its time": (
        "a,Time\n1,1700000000\n2,17000",
        [],
        ["line 3: '17000' seems cut"],
    ),
    "short rows: cut in its last number": (
        table("Time,kWh", "1234561.5", "1234562.5", "1234563.5", "123").rstrip(),
        [],
        ["line 5: '123' seems cut"],
    ),
    "short rows: a cell is missing": (
        table("Time,a,b", "1,230", "230", "3,230", "4,230"),
        [],
        ["line 3: it has 2 cells"],
    ),
    "short rows: line protocol cut in its time": (
        {"m.lp": f"m a=1 {ns(T0)}\nm a=2 {ns(T1) // 10}"},
        [],
        ["line 2: the file may end in the middle"],
    ),
    "line protocol: two units of time": (
        {"m.lp": f"m a=1 1700000000\nm a=2 {ns(T1)}\n"},
        [],
        ["line 1", "another unit"],
    ),
    "second table: named in comments": (
        f"Time,a\n# North\n{T0},1\n# South\n{T1},2\n",
        [],
        ["line 4 could be a remark, or the title"],
    ),
    "second table: named as the title is": (
        f"Meter A\nTime,a\n{T0},1\nMeter B\n{T1},2\n",
        ["--skip-bad-rows"],
        ["line 4 could be a remark, or the title"],
    ),
    "second table: swapped columns under an unnamed time": (
        f",a,b\n{T0},1,2\n,b,a\n{T1},2,1\n",
        ["--skip-bad-rows"],
        ["line 3 names other columns"],
    ),
    "second table: other units": (
        f"Time,a\n,kW\n{T0},1000\nTime,a\n,MW\n{T1},1\n",
        ["--skip-bad-rows"],
        ["line 5 gives other units"],
    ),
    "second table: another retention policy": (
        {
            "m.lp": "".join(
                f"# CONTEXT-DATABASE:d\n# CONTEXT-RETENTION-POLICY:{policy}\nm a=1 {ns(T0)}\n"
                for policy in ("raw", "means")
            )
        },
        [],
        ["line 6", "'d/means'", "--db"],
    ),
    "first rows: a bad row is no header": (
        table("When,Status\n\n#VALUE!,Open", "Closed"),
        [],
        ["line 3: '#VALUE!'"],
    ),
    "first rows: nor is one that speaks of a date": (
        f"When,Status\n{T0},Open\nno date,Open\n{T1},Closed\n",
        [],
        ["line 3: 'no date'"],
    ),
    "first rows: a state beside a bad reading": (
        table("Time,a,Status\n,Bad Input,Open", "1,Open"),
        [],
        ["line 2: it has no time"],
    ),
    "repeated hour: the next sensor's rows begin": (
        autumn("Time,Tag,a", "02:10,x,1", "02:40,x,2", "02:20,y,3", "03:20,y,4"),
        IN_ORDER,
        ["line 2", "oldest first"],
    ),
    "repeated hour: a row was only logged late": (
        autumn("Time,a", "01:50,1", "02:10,2", "02:09,3", "02:30,4", "03:20,5"),
        IN_ORDER,
        ["line 3", "oldest first"],
    ),
    "period: one end, in another zone": (
        "Time,a\n2024-01-15 07:00-09:00,1\n2024-01-16 08:00-09:00,2\n",
        ["--zone", "Europe/Stockholm"],
        ["line 2", "could be a period"],
    ),
    "period: after a T": ("Time,a\n2024-01-15T13:02-13:47,1\n", [], ["line 2", "is a period"]),
    "repeated hour: a row of the first run may have been logged after the turn": (
        autumn("Time,Tag,a", "01:50,x,1", "02:20,x,2", "02:00,x,3", "02:59,y,4", "03:10,x,5"),
        IN_ORDER,
        ["line 5", "oldest first"],
    ),
    "short rows: cut in its last name": (
        table("Time,kW,Meter", "1,M10", "5,M12", "1,M10", "5,M12")[:-2],
        [],
        ["line 5: 'M1' seems cut"],
    ),
    "short rows: cut in its last state": (
        table("Time,kW,Status", "1,Good", "5,Bad", "1,Good")[:-2],
        [],
        ["line 4: 'Goo' seems cut"],
    ),
    "second table: the first has no title": (
        f"Time,kW\n{T0},1\n# Meter B\nTime,kW\n{T1},50\n",
        [],
        ["line 3 could be a remark, or the title"],
    ),
    "counts: the day first": (
        "Time,kW\n903242345,1\n1003240000,2\n",
        [],
        ["line 2", "DDMMYYhhmm", "--precision"],
    ),
    "counts: a long year": ("Time,kW\n1403199923,1\n1503199900,2\n", [], ["DDMMYYYYhh"]),
    "clock: beside midnight, when the user names the dates": (
        "Date,Time,a\n2024-05-01 00:00:00,11:30,1\n",
        [*UTC, "--time-column", "Date"],
        ["line 2: '11:30' in column 'Time'", "--text-column"],
    ),
    "clock: beside midnight, under another name": (
        "Date,Hour,a\n2024-05-01 00:00:00,11:30,1\n",
        UTC,
        ["line 2: '11:30' in column 'Hour'", "--time-column"],
    ),
    "decimals: between tabs, one cell of another column makes no thousands": (
        table("Time\tx\tCost", "1.101\t1.250,00", "1.102\t", delimiter="\t"),
        [],
        ["line 2: '1.101'", "--decimal"],
    ),
    "files: titles name other meters": (
        {"a.csv": "Meter: 7\n" + table("Time,a", "1"), "b.csv": f"Meter: 8\nTime,a\n{T3},2\n"},
        ["--measurement", "m"],
        ["the title is 'Meter: 7' in one and 'Meter: 8'", "--tag"],
    ),
    **{
        f"files: the titles {one} and {other}": (
            {"a.csv": f"{one}\n" + table("Time,a", "1"), "b.csv": f"{other}\nTime,a\n{T3},2\n"},
            ["--measurement", "m"],
            ["but the title is", "--tag"],
        )
        for one, other in [
            ("Tag: FT-101", "Tag: FT-102"),
            ("Flow FT-2023", "Flow FT-2024"),
            ("Meter: 12-01", "Meter: 12-02"),
            ("Meter name: 7", "Meter name: 8"),
            ("OBIS 1.8.0", "OBIS 2.8.0"),
            ("Energy A+", "Energy A-"),
            ("Pump 1 readings", "Pump 2 readings"),
            ("Tank 1 March 2024", "Tank 2 March 2024"),
            ("Pump #1 July 2024", "Pump #2 July 2024"),
            ("Pump - 1 samples", "Pump - 2 samples"),
            ("Meter readings 4711", "Meter readings 4712"),
            ("FT_2023", "FT_2024"),
            ("OBIS 1.8.10", "OBIS 2.8.10"),
            ("S/N 21030511", "S/N 21030512"),
        ]
    },
    **{
        f"date order: {other} says nothing of {unsure}": (
            f"Time,a\n{unsure},1\n{other},2\n",
            UTC,
            [f"line 2: '{unsure}' could have the day or the month first"],
        )
        for unsure, other in [
            ("10/11/2024 10:00 AM", "13/10/2024 10:00"),
            ("11/3/2024 10:00", "13/03/2024 10:00"),
        ]
    },
    "date order: a day that fits two spellings proves neither": (
        "Time,a\n01/10/2024 10:00,1\n30/10/2024 10:00,2\n11/1/2024 10:00,3\n",
        UTC,
        ["could have the day or the month first"],
    ),
    "counts: thirteen digits that read as dates": (
        "Time,a\n1152024101500,1\n1162024000000,2\n",
        UTC,
        ["a date as MMDDYYYYhhmmss", "--precision"],
    ),
    "influx 1: the string TRUE": (
        f"name,tags,time,s\nrelay,bay=7,{ns(T0)},TRUE\n",
        [],
        ["line 2: InfluxDB writes no boolean as 'TRUE'", "--text-column"],
    ),
    "influx 2: cut in its last number": (
        "#datatype,string,long,dateTime:RFC3339,double\n,result,table,_time,volts\n"
        + "".join(f",,0,{t},{227.5 + i}\n" for i, t in enumerate(MINUTES[:4]))[:-4],
        [],
        ["line 6: '23' seems cut"],
    ),
    "files: other units": (
        {"a.csv": table("Time,a\n,kWh", "2000"), "b.csv": f"Time,a\n,MWh\n{T3},3\n"},
        ["--measurement", "m"],
        ["the unit of 'a' is 'kWh' in one and 'MWh'"],
    ),
    "files: other retention policies": (
        {
            f"{name}.lp": f"# CONTEXT-DATABASE:d\n# CONTEXT-RETENTION-POLICY:{name}\nm a=1 {ns(T0)}"
            for name in ("raw", "means")
        },
        [],
        ["'d/raw' in one and 'd/means'", "--db"],
    ),
    "date order: points say nothing of slashes": (
        "Time,a\n3/12/2024 10:00,1\n13.03.2024 10:00,2\n",
        UTC,
        ["line 2: '3/12/2024 10:00' could have the day or the month first"],
    ),
    **{
        f"influx 1: the string {text}": (
            f'name,tags,time,s\nrelay,bay=7,{ns(T0)},"{text}"\n',
            [],
            [f"line 2: InfluxDB writes no number as '{text}'", "--text-column"],
        )
        for text in ("0042", "2.10", "(1)", "1,5", "12E3", "89460612345678901234")
    },
    "influx 2: cut in its last tag": (flux(1, 2, bay=17)[:-2], [], ["line 6: '1' seems cut"]),
    "first rows: a last line under a date and a clock": (
        "Date,Time,a\n2024-03-14,10:00,1\n//END\n",
        UTC,
        ["line 3: '//END'", "--skip-bad-rows"],
    ),
    "sensors: numbers under id that do not count the rows": (
        f"id,Time,kW\n17,{T0},1\n42,{T1},2\n",
        [],
        ["'17' on line 2 and '42'", "--tag-column"],
    ),
    "sensors: points of the compass that are no wind": (
        table("Time,Feeder side,kW", "N,1", "S,2"),
        [],
        ["'N' on line 2 and 'S'", "--tag-column"],
    ),
    **{
        f"time column: a meter's number stands before {name}": (
            f"MPAN,{name},kWh\n1200000000000,{cell},5.5\n",
            UTC,
            ["'1200000000000' in column 'MPAN'", f"'{cell}' in column '{name}'", "--time-column"],
        )
        for name, cell in {
            "Date": "45717",
            "Month": "2025-03",
            "Day": "20250314",
            "Read time": "03/14/2025 10:00 EDT",
            "t_stamp": "1741910400000",
        }.items()
    },
    "time column: an unnamed count stands before another date": (
        ",Date,kWh\n1200000000000,45717,5.5\n",
        UTC,
        ["'Date' could both", "--time-column"],
    ),
    **{
        f"time column: counts under {own!r} stand before {name}": (
            f"{own},{name},kWh\n1200000000000,{cell},5.5\n",
            UTC,
            [f"'{name}' could both", "--time-column"],
        )
        for own, name, cell in [("", "Month", "2025-03"), ("Operating time", "Day", "20250314")]
    },
    "date order: another file does not show it": (
        {"a.csv": "Time,a\n26.03.2017,1\n", "b.csv": "Time,a\n01.06.2017,1\n"},
        UTC,
        ["b.csv", "no date in this file", "--date-order"],
    ),
    "first rows: no time": (table("Time,Status\n,Open", "Closed"), [], ["line 2: it has no time"]),
}


@pytest.mark.parametrize("name", LOADED)
def test_a_file_is_stored_as_it_reads(shared_cluster, tmp_path, name):
    check_loaded(shared_cluster.substations[0], tmp_path, *LOADED[name])


@pytest.mark.parametrize("name", [name for name in LOADED if not name.startswith("files:")])
def test_a_files_draft_reads_it_as_its_options_do(tmp_path, name):
    files, options, _ = LOADED[name]
    file = save(tmp_path, files)[0]
    draft = weir("preview", "--draft", file, *options).stdout
    by_layout = weir("preview", "--lines", file, *layout(tmp_path, draft)).stdout
    assert by_layout == weir("preview", "--lines", file, *options).stdout


@pytest.mark.parametrize("name", [name for name in REFUSED if isinstance(REFUSED[name][0], str)])
def test_the_draft_of_an_unclear_file_does_not_load_it(tmp_path, name):
    files, options, _ = REFUSED[name]
    [file] = save(tmp_path, files)
    draft = weir("preview", "--draft", file, *options, check=False).stdout
    assert weir("preview", file, *layout(tmp_path, draft), check=False).returncode == 1, draft


def test_the_default_policy_is_no_part_of_a_dbs_name(shared_cluster, tmp_path):
    node = shared_cluster.substations[0].leader()
    node.post("/api/v2/write?bucket=scada/autogen", f"m a=1 {ns(T0)}").ok()
    (tmp_path / "m.csv").write_text(table("Time,a", "2"))
    weir("load", tmp_path / "m.csv", "--db", "scada/autogen", *node.target)
    assert node.sql("SELECT db, value FROM samples WHERE db LIKE 'scada%'")["rows"] == [
        ["scada", 2]
    ]


@pytest.mark.parametrize("name", REFUSED)
def test_an_unclear_file_stops_the_load_before_it_writes(shared_cluster, tmp_path, name):
    files, options, words = REFUSED[name]
    done, rows = load(shared_cluster.substations[0], tmp_path, files, options)
    assert (done.returncode, rows) == (1, [])
    assert [word for word in words if word not in done.stderr] == [], done.stderr


def load_named(cluster, tmp_path, names):
    rows = "".join(f"{name},{time},1.5\n" for name, time in zip(names.split(","), MINUTES))
    text = "Meter,Time,kW\n" + rows
    return load(cluster.substations[0], tmp_path, text, ["--tag-column", "Meter"])


@pytest.mark.parametrize("names", ["A,,B,", "A,,", "A,,,B", "A,,B,,A,,B,", "A,7.35999E+17"])
def test_blank_or_rounded_names_in_a_given_tag_column_are_not_merged(
    shared_cluster, tmp_path, names
):
    done, stored = load_named(shared_cluster, tmp_path, names)
    assert (done.returncode, stored) == (1, []) and "line 3" in done.stderr, done.stderr


@pytest.mark.parametrize("names", ["A,A,,,B,B,,", ",A,,B,", "1.5E3,NULL"])
def test_a_given_tag_may_be_blank_for_a_series_of_its_own(shared_cluster, tmp_path, names):
    done, stored = load_named(shared_cluster, tmp_path, names)
    assert done.returncode == 0, done.stderr
    assert len({key for key, *_ in stored}) == len(set(names.split(",")))
