"""Looking at a trip in the console, and handing it on as a link or as COMTRADE."""

import pytest
from selenium.webdriver.support.select import Select
from test_sensors import declare

from harness import wait_until, weir
from harness.browser import open_data, open_page
from harness.examples import ns

TRIP = ns("2024-07-01T14:00:00+02:00")
CONFIGURATION = """s01,Weir,2013
3,2A,1D
1,pmu bay=7 hz,,s01,NONE,1,0,0,0,50,1,1,P
2,pmu bay=7 ia,,s01,A,1,0,0,0,4200.25,1,1,P
1,breaker bay=7 closed,,s01,0

0
0,4
01/07/2024,12:00:00.000000
01/07/2024,12:00:00.000000
ASCII
1
0,0
0,3
"""
DATA = "1,0,50,310.5,1\n2,20000,,4200.25,1\n3,35000,,,0\n4,40000,49.9,0,0\n"


@pytest.fixture(scope="module")
def node(shared_cluster):
    plant = shared_cluster.substations[0]
    plant.write(
        f"breaker,bay=7 closed=true {TRIP - 10**12}\n"
        f"breaker,bay=7 closed=false {TRIP + 35 * 10**6}\n"
        f"pmu,bay=7 ia=310.5,hz=50 {TRIP}\npmu,bay=7 ia=4200.25 {TRIP + 20 * 10**6}\n"
        f"pmu,bay=7 ia=0,hz=49.9 {TRIP + 40 * 10**6}"
    )
    shared_cluster.wait_current(plant)
    declare(shared_cluster.office[0], "pattern,unit,description\n*bay=7 *,,North line\n* ia,A,\n")
    return shared_cluster.office[0]


def test_a_view_is_found_typed_linked_and_saved(node, tmp_path):
    note = "6 samples from 2024-07-01 14:00:00 +02:00"
    with open_page(tmp_path) as page:
        open_data(page, node)
        page.type("#search", "north")
        page.wait_for("#search-note", "3 found")
        assert "ia (A) pmu,bay=7" in page.text("#sensors")
        page.driver.execute_script(
            "document.querySelectorAll('#sensors input').forEach(b => b.click())"
        )
        Select(page.find("#zone")).select_by_visible_text("Europe/Stockholm")
        page.find("#one-chart").click()
        page.wait_for("#trend-note", "0 samples")
        for to, outcome in (("13:00", "From must be before To"), ("14:00:00.1", note)):
            page.type("#from", "2024-07-01 14:00")
            page.type("#to", f"2024-07-01 {to}")
            page.find("#show-times").click()
            page.wait_for("#trend-note", outcome)
        link = page.driver.current_url
    assert node.token not in link

    with open_page(tmp_path) as page:
        page.driver.get(link)
        page.type("#token", node.token + "\n")
        page.wait_for("#trend-note", note)
        assert page.find("#to").get_attribute("value") == "2024-07-01 14:00:00.100"
        charts = "return document.querySelectorAll('#trend-chart canvas').length"
        assert page.driver.execute_script(charts) == 1
        page.point_at("#trend-chart .u-over", 0.21).perform()
        page.wait_for("#trend-chart .u-legend", "4200.25")
        assert "14:00:00.020+02:00" in page.text("#trend-chart .u-legend")
        page.find("#trend-comtrade").click()
        record = wait_until((tmp_path / "weir.cff").read_text, "the download")
    assert record.startswith("--- file type: CFG ---\n" + CONFIGURATION)
    assert record.endswith("--- file type: DAT ASCII ---\n" + DATA)


def test_the_command_writes_a_pair_of_files(node, tmp_path):
    statement = """SELECT source, key, field, unit, type, value,
            greatest(time, '2024-07-01 12:00:00Z') AS time
        FROM samples JOIN series USING (source, db, key, field) WHERE db = ''"""
    weir("query", statement, "--output", tmp_path / "trip.cfg", *node.target)
    assert (tmp_path / "trip.cfg").read_bytes() == CONFIGURATION.replace("\n", "\r\n").encode()
    assert (tmp_path / "trip.dat").read_text() == DATA


def test_a_state_that_is_unknown_at_the_start_is_not_made_up(node):
    since = f"FROM samples WHERE db = '' AND time_ns >= {TRIP}"
    record = node.post("/sql?format=comtrade", since).ok().text
    assert "3,3A,0D" in record and "\n1,0,,50,310.5\r" in record


@pytest.mark.parametrize(
    "statement,status",
    [
        ("FROM chains", 400),
        ("FROM samples WHERE false", 409),
        ("SELECT key, field, now() AS time, value FROM samples", 409),
        (
            "SELECT 'a' AS key, 'b' AS field, make_timestamptz(range) AS time, range / 2 AS value "
            "FROM range(2000000)",
            413,
        ),
    ],
)
def test_what_makes_no_record_is_refused(node, statement, status):
    assert node.post("/sql?format=comtrade", statement).status == status


def record_of(node, rows):
    """Each row has a key, a field, a second and a value."""
    columns = "key, field, to_timestamp(second) AS time, value::DOUBLE AS value"
    statement = f"SELECT {columns} FROM (VALUES {str(rows)[1:-1]}) t(key, field, second, value)"
    return node.post("/sql?format=comtrade", statement)


def test_channels_of_a_long_key_keep_their_fields(node):
    lines = record_of(node, [("k" * 200, field, 0, 1) for field in ("ia", "ib")]).text.splitlines()
    names = [line.split(",")[1] for line in lines[3:5]]
    assert [(len(name), name[-2:]) for name in names] == [(128, "ia"), (128, "ib")]


def test_a_large_register_keeps_its_digits_or_is_refused(node):
    rows = [("meter", "wh", at, 12345678901428 + at) for at in range(3)]
    lines = record_of(node, rows).text.splitlines()
    offset = float(lines[3].split(",")[6])
    assert [float(line.split(",")[2]) + offset for line in lines[-3:]] == [row[3] for row in rows]
    assert record_of(node, [*rows, ("meter", "wh", 3, 0)]).status == 409


def test_a_true_99999_is_not_written_as_the_mark_of_a_missing_value(node):
    assert record_of(node, [("meter", "wh", 0, 99999)]).text.splitlines()[-1] == "1,0,99999.0"
    near = record_of(node, [("meter", "wh", 0, 99999.00000000001)])
    assert near.text.splitlines()[-1] == "1,0,99999.0"
