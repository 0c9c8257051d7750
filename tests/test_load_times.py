"""Files in which a row's time cell alone would give a wrong time."""

from datetime import datetime, timedelta

import pytest

from harness import weir
from harness.loading import UTC, load, ns

STOCKHOLM = ["--zone", "Europe/Stockholm"]


@pytest.fixture
def run(shared_cluster, tmp_path):
    return lambda text, options: load(shared_cluster.substations[0], tmp_path, text, options)


def zoned(name, cell):
    return f"Time,{name},kW\n" + "".join(f"2024-07-13 0{h}:00,{cell},{h}.5\n" for h in range(3))


@pytest.mark.parametrize(
    "text",
    [
        zoned("Timezone", "UTC"),
        zoned("Base", "GMT"),
        zoned("UTC Offset", "+01:00"),
        zoned("UTC offset (min)", "0"),
        zoned("Site", "Europe/Helsinki"),
        "Time zone: UTC\n" + zoned("kV", "1.5"),
        "Tidszon,UTC\n" + zoned("kV", "1.5"),
        "Time zone: UTC" + "," * 300 + "\n" + zoned("kV", "1.5"),
    ],
)
def test_a_file_that_names_another_zone_stops_the_load(run, text):
    done, rows = run(text, STOCKHOLM)
    assert (done.returncode, rows) == (1, []) and "but --zone says" in done.stderr, done.stderr


@pytest.mark.parametrize(
    "text, options",
    [
        (zoned("Timezone", "CEST"), []),
        (zoned("Timezone", "CET"), []),
        (zoned("Timezone", "Europe/Oslo"), []),
        (zoned("UTC Offset", "+02:00"), []),
        (zoned("tz", "-120"), []),
        (zoned("Delay", "-00:15"), []),
        (zoned("Axis", "Z"), []),
        (zoned("Runtime Zone 1", "12.5"), []),
        (zoned("T_z", "12.5"), []),
        (zoned("TimeZone", "110"), []),
        (zoned("utc_offset_ms", "7200000"), []),
        ("Time zone: CET (UTC offset +1)\n" + zoned("kV", "1.5"), []),
        (zoned("Timezone", "UTC"), ["--text-column", "Timezone"]),
    ],
)
def test_one_that_agrees_or_names_no_zone_is_loaded(run, text, options):
    done, rows = run(text, STOCKHOLM + options)
    assert done.returncode == 0, done.stderr
    assert min(time_ns for _, _, time_ns, _ in rows) == ns("2024-07-12T22:00Z")


@pytest.mark.parametrize("name", ["GMT Standard Time", "GMT/BST", "GMT (UK)"])
def test_a_title_may_name_british_local_time(run, name):
    done, rows = run(f"Time zone: {name}\n" + zoned("kV", "1.5"), ["--zone", "Europe/London"])
    assert done.returncode == 0, done.stderr
    assert min(time_ns for _, _, time_ns, _ in rows) == ns("2024-07-12T23:00Z")


@pytest.mark.parametrize(
    "title",
    [
        "Time zone: Europe/Helsinki",
        "Meter 7\nTimezone,Europe/Helsinki,",
        "# tz=US/Eastern",
        "Meter 7; time zone: Europe/Helsinki (UTC+02:00)",
        "Tidszon: Europe/Helsinki.",
        "Time zone: -05:00",
        "Time zone: Europe/Helsinki (EET)",
        "Time zone-Europe/Helsinki",
        "Time zone: Europe/Helsinki\nExported 2024-01-20 10:00 (+0100)",
        "Time zone: (UTC) Coordinated Universal Time",
        "Time zone: UTC;Interval: 15 min",
        "Time zone: GMT (no daylight saving)",
        "Time zone: Europe/London (times in UTC+01:00)",
        "Time zone: (UTC-05:00) Eastern Time",
        "Time zone: Europe/Nowhere",
    ],
)
def test_a_title_that_names_another_place_stops_the_load(run, title):
    done, rows = run(f"{title}\n" + zoned("kV", "1.5"), STOCKHOLM)
    assert (done.returncode, rows) == (1, []) and "a title says" in done.stderr, done.stderr


@pytest.mark.parametrize(
    "title, heading, zone, first",
    [
        ("Time zone: Europe/Oslo", "Time", "Europe/Stockholm", "2024-07-12T22:00Z"),
        ("Time zone: Europe/Helsinki", "Time", "+03:00", "2024-07-12T21:00Z"),
        ("Time zone: Europe/Helsinki", "Time (UTC)", "UTC", "2024-07-13T00:00Z"),
        ("Time zone: (UTC) Coordinated Universal Time", "Time", "UTC", "2024-07-13T00:00Z"),
        ("Time zone: UTC (+2 h)", "Time", "+02:00", "2024-07-12T22:00Z"),
        ("Site time zone: Europe/Helsinki", "Time", "UTC", "2024-07-13T00:00Z"),
    ],
)
def test_a_title_that_agrees_or_may_mean_the_site_is_no_obstacle(run, title, heading, zone, first):
    done, rows = run(f"{title}\n" + zoned("kV", "1.5").replace("Time", heading), ["--zone", zone])
    assert done.returncode == 0, done.stderr
    assert min(time_ns for _, _, time_ns, _ in rows) == ns(first)


@pytest.mark.parametrize("second", ["Exported 2024-08-01 10:00 UTC", "UTC offset: +03:00"])
def test_a_second_title_that_only_mentions_utc_excuses_nothing(run, second):
    text = f"Time zone: Europe/Helsinki\n{second}\n" + zoned("kV", "1.5")
    done, rows = run(text, ["--zone", "UTC"])
    assert (done.returncode, rows) == (1, []) and "a title says" in done.stderr, done.stderr


def headed(heading, month):
    return f'"{heading}",kW\n2024-{month:02}-15 00:00,1.5\n2024-{month:02}-15 01:00,2.5\n'


@pytest.mark.parametrize(
    "heading, month, zone",
    [
        ("Time (Europe/Stockholm)", 1, "UTC"),
        ("Time (Europe/Stockholm, UTC+1)", 7, "Europe/London"),
        ("Time (CET)", 1, "UTC"),
        ("time_cet", 1, "Europe/Helsinki"),
        ("Time (CET/CEST)", 7, "Europe/Helsinki"),
        ("Time (CET/CEST)", 1, "Europe/Helsinki"),
        ("Time (EET/EEST)", 7, "Europe/Stockholm"),
        ("Time (EET/EEST)", 4, "Europe/Stockholm"),
        ("Time Europe/Stockholm (CET)", 7, "+01:00"),
        ("Time (+0100)", 1, "UTC"),
        ("Time [+01:00]", 1, "UTC"),
        ("Time EET (UTC+2)", 1, "Europe/Stockholm"),
        ("Time (+01:00)", 1, "UTC"),
        ("Time (UTC+1)", 1, "UTC"),
        ("Time (UTC+1)", 1, "+02:00"),
        ("Time (UTC-1)", 1, "UTC"),
        ("Time (UTC +1)", 1, "EET"),
        ("Date Time, GMT+01:00", 1, "Europe/Helsinki"),
        ("Time (Z)", 1, "Europe/Stockholm"),
        ("Tid (normaltid)", 7, "Europe/Stockholm"),
        ("Tid (CET normaltid)", 7, "Europe/Stockholm"),
        ("Tid (normaltid ej sommartid)", 7, "Europe/Stockholm"),
        ("Time (standard time - no daylight saving)", 7, "Europe/Stockholm"),
        ("Time (local standard time)", 7, "America/New_York"),
    ],
)
def test_a_heading_that_names_another_zone_stops_the_load(run, heading, month, zone):
    done, rows = run(headed(heading, month), ["--zone", zone])
    assert (done.returncode, rows) == (1, []) and "heading says" in done.stderr, done.stderr


@pytest.mark.parametrize(
    "heading, month, zone",
    [
        ("Time (Europe/Stockholm)", 7, "CET"),
        ("Time (CET)", 7, "Europe/Stockholm"),
        ("Time (CET)", 7, "+01:00"),
        ("Time (Z)", 7, "UTC"),
        ("Tid (normaltid)", 7, "+01:00"),
        ("Tid (normaltid)", 1, "Europe/Stockholm"),
        ("Tid (CET normaltid)", 7, "+01:00"),
        ("Tid (sommartid/vintertid)", 7, "Europe/Stockholm"),
        ("Zeit (Sommer-/Winterzeit)", 7, "Europe/Berlin"),
        ("Time (standard time)", 1, "Europe/Dublin"),
        ("Time (CEST)", 1, "Europe/Stockholm"),
        ("Time (CEST)", 1, "Etc/GMT-2"),
        ("Time (UTC+5.5)", 1, "Asia/Kolkata"),
        ("Time (GMT+0530)", 1, "Asia/Kolkata"),
        ("Time (Etc/GMT-1)", 1, "+01:00"),
        ("Date/Time of sheet", 1, "UTC"),
    ],
)
def test_a_heading_that_can_mean_the_given_zone_is_no_obstacle(run, heading, month, zone):
    done, rows = run(headed(heading, month), ["--zone", zone])
    assert (done.returncode, len(rows)) == (0, 2), done.stderr


def clocked(clocks):
    return "Time,kW\n" + "".join(f"2024-03-14 {clock},1.5\n" for clock in clocks.split(","))


@pytest.mark.parametrize(
    "clocks, words",
    [
        ("11:00,12:00,01:00,02:00", "AM and PM"),
        ("12:46:10,12:53:10,1:00:10", "AM and PM"),
        ("10:00:00.3,10:00:00.45,10:00:00.66,10:00:00.87,10:00:00.108", "leading zeros"),
    ],
)
def test_a_clock_that_has_lost_a_part_stops_the_load(run, clocks, words):
    done, rows = run(clocked(clocks), UTC)
    assert (done.returncode, rows) == (1, []) and words in done.stderr, done.stderr


@pytest.mark.parametrize(
    "clocks",
    [
        "01:00,02:00,12:00",
        "12:00,01:00,12:30,13:00",
        "12:00 AM,01:00 AM,02:00 AM",
        "10:00:00.1,10:00:00.12,10:00:00.125,10:00:00.2",
        "10:00:00.9,10:00:00.87,10:00:00.108",
        "10:00:00.05,10:00:00.66,10:00:00.87,10:00:00.108",
    ],
)
def test_rows_that_are_only_out_of_order_are_loaded(run, clocks):
    done, rows = run(clocked(clocks), UTC)
    assert (done.returncode, len(rows)) == (0, clocks.count(",") + 1), done.stderr


def test_columns_that_take_turns_hide_no_clock_of_twelve_hours(run):
    lines = ["11:00,,2.5", "12:00,1.5,", "01:00,,2.5", "02:00,1.5,"]
    done, rows = run("Time,A,B\n" + "".join(f"2024-03-14 {line}\n" for line in lines), UTC)
    assert (done.returncode, rows) == (1, []) and "AM and PM" in done.stderr, done.stderr


def hours(*numbers):
    return [datetime(2024, 7, 13) + timedelta(hours=number) for number in numbers]


def dated(times, day_starts=None):
    """With `day_starts`, the hours up to that one have the date of the day before."""
    back = timedelta(hours=0 if day_starts is None else day_starts + 1)
    return "Date;Time;Wh\n" + "".join(
        f"{time - back:%d.%m.%Y};{time:%H:%M};{time:%d%H}.5\n" for time in times
    )


@pytest.mark.parametrize(
    "text",
    [
        dated(hours(*range(1, 25)), 0),
        dated(hours(*range(1, 60)), 0),
        dated(hours(0)) + dated(hours(*range(1, 60)), 0).partition("\n")[2],
        dated(hours(*range(60, 0, -1)), 0),
        dated(hours(*range(7, 60)), 6),
        dated(hours(*range(14, 100, 8)), 6),
    ],
    ids=["one day", "days", "from midnight", "newest first", "gas days", "shifts"],
)
def test_a_day_that_ends_under_its_own_date_stops_the_load(run, text):
    done, rows = run(text, UTC)
    assert (done.returncode, rows) == (1, []) and "a whole day off" in done.stderr, done.stderr


@pytest.mark.parametrize(
    "numbers",
    [
        [*range(24), *range(48, 72), 96],
        [*range(48), *range(24, 72)],
        [*range(24, 48), *range(24), *range(48, 72)],
        [*range(48, 72), *range(24, 48), *range(24)],
    ],
    ids=["days missing", "a day twice", "days out of order", "days backwards"],
)
def test_whole_days_in_any_order_are_loaded(run, numbers):
    done, rows = run(dated(hours(*numbers)), UTC)
    assert done.returncode == 0 and len(rows) == len(set(numbers)), done.stderr


def test_a_total_may_follow_each_day_under_its_first_time(run):
    text = "Time,kW,kWh\n"
    for day in (13, 14, 15):
        text += "".join(f"2024-07-{day} {hour:02}:00,1.5,\n" for hour in range(24))
        text += f"2024-07-{day} 00:00,,36.5\n"
    done, rows = run(text, UTC)
    assert done.returncode == 0 and len(rows) == 75, done.stderr


def test_a_last_row_may_correct_one_that_is_a_day_back(run):
    done, rows = run(dated(hours(*range(1, 25), 1)), [*UTC, "--keep-last"])
    assert done.returncode == 0 and len(rows) == 24, done.stderr


DAILY = "Date,Hour,kWh\n2024-07-13,6,1.5\n2024-07-14,06,2.5\n"
LOGGED = "Date,Time,Millitm,kW\n2024-07-13,10:00:00,120,1.5\n2024-07-13,10:00:01,0,2.5\n"


@pytest.mark.parametrize(
    "text",
    [
        DAILY,
        "Date,Hour Ending,kWh\n2024-07-13 00:00:00,24,1.5\n2024-07-14 00:00:00,24,2.5\n",
        LOGGED,
        "Time,msec,kW\n1720864800,120,1.5\n1720864801,340,2.5\n",
    ],
)
def test_a_column_with_a_part_that_the_times_lack_stops_the_load(run, text):
    done, rows = run(text, UTC)
    assert (done.returncode, rows) == (1, []) and "a part of the samples' times" in done.stderr


@pytest.mark.parametrize(
    "text, options, first, extra_ms",
    [
        (DAILY, ["--integer-column", "Hour"], "00:00", 0),
        (DAILY.replace("Hour", "Hours"), [], "00:00", 0),
        (LOGGED, ["--ignore-column", "Millitm"], "10:00", 0),
        ("Time,Hour,kWh\n2024-07-13 00:00,1,1.5\n2024-07-13 01:00,2,2.5\n", [], "00:00", 0),
        ("Date,Time,Hour,kWh\n2024-07-13,00:00,1,1.5\n", [], "00:00", 0),
        ("Date,Time,Millitm,kW\n2024-07-13,10:00:00.120,120,1.5\n", [], "10:00", 120),
        ("Time,millis,kW\n2024-07-13 10:00,86000,1.5\n", [], "10:00", 0),
    ],
)
def test_one_that_adds_nothing_to_them_is_loaded(run, text, options, first, extra_ms):
    done, rows = run(text, [*UTC, *options])
    assert done.returncode == 0, done.stderr
    assert (
        min(time_ns for _, _, time_ns, _ in rows) == ns(f"2024-07-13T{first}Z") + extra_ms * 10**6
    )


@pytest.mark.parametrize("title, status", [("Plot 12:3", 1), ("Made 2024-08-01 at 12:3", 0)])
def test_titles_may_differ_in_a_clock_only_beside_a_date(tmp_path, title, status):
    files = [tmp_path / f"{day}.csv" for day in (3, 4)]
    for file in files:
        file.write_text(f"{title}{file.stem}\nTime,kW\n2024-07-1{file.stem}T10:00Z,1\n")
    assert weir("preview", *files, "--measurement", "m", check=False).returncode == status
