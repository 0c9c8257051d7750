"""The console shows and exports what SQL gives."""

import json
from urllib.parse import urlencode

import pytest
from selenium.webdriver.support.select import Select
from test_console import (
    INKED_TENTHS,
    MAY_1_NS,
    PLOT,
    RECORD_DRAWING,
    download,
    drawn,
    each_second,
    run,
)
from test_sensors import declare

from harness import wait_until
from harness.browser import open_data, open_page
from harness.examples import ns


@pytest.fixture
def page(shared_cluster, tmp_path):
    with open_page(tmp_path) as opened:
        open_data(opened, shared_cluster.office[0])
        opened.driver.execute_script(RECORD_DRAWING)
        yield opened


@pytest.fixture
def show(shared_cluster, page, tmp_path):
    """Plots the sensors, each as "KEY FIELD", on one chart."""

    def write_and_plot(lines, catalog, sensors, seconds=100, start_ns=MAY_1_NS, zone="UTC"):
        plant, db = shared_cluster.substations[0], tmp_path.name
        plant.write("\n".join(lines), db=db)
        shared_cluster.wait_current(plant)
        declare(shared_cluster.office[0], catalog or "pattern,hold\n")
        view = {
            "from_us": start_ns // 1000,
            "to_us": start_ns // 1000 + seconds * 10**6,
            "zone": zone,
        }
        view |= {"charts": "one", "sensor": [json.dumps(["s01", db, *s.split()]) for s in sensors]}
        page.driver.execute_script("location.hash = arguments[0]", "data?" + urlencode(view, True))
        page.wait_for("#trend-note", "samples from")
        wait_until(lambda: drawn(page, "times"), "the chart")

    return write_and_plot


def exported(page, folder):
    """The counts of channels, and each line's values."""
    page.find("#trend-comtrade").click()
    lines = wait_until((folder / "weir.cff").read_text, "the download").splitlines()
    data = lines[lines.index("--- file type: DAT ASCII ---") + 1 :]
    return lines[2], [line.split(",")[2:] for line in data]


@pytest.mark.parametrize("hold, start_ns", [("1h", MAY_1_NS), ("forever", ns("2200-01-01T00:00Z"))])
def test_a_state_that_has_run_out_or_is_not_delivered_is_not_exported(
    show, page, tmp_path, hold, start_ns
):
    lines = [f"a shut=true {MAY_1_NS - 10**14}", f"b v=1.5 {start_ns}"]
    show(lines, f"pattern,hold\n*,{hold}\n", ["a shut", "b v"], start_ns=start_ns)
    assert exported(page, tmp_path) == ("1,1A,0D", [["1.5"]])


def test_nor_is_one_of_a_sensor_that_died_within_its_hold(show, page, tmp_path):
    lines = [f"a shut=true {MAY_1_NS - 10**12}", f"b v=1.5 {MAY_1_NS}"]
    show(lines, "pattern,hold\n*,1d\n", ["a shut", "b v"])
    assert exported(page, tmp_path) == ("1,1A,0D", [["1.5"]])


def test_nor_is_one_kept_past_its_end_within_the_record(show, page, tmp_path):
    lines = each_second("a shut", ["true"]) + each_second("b v", range(4))
    show(lines, "pattern,hold\n*,2s\n", ["a shut", "b v"])
    assert exported(page, tmp_path) == ("2,2A,0D", [["1", "0"], ["", "1"], ["", "2"], ["", "3"]])


def test_fillers_and_bad_samples_are_blank_in_the_record(show, page, tmp_path):
    lines = each_second("a v", [1, -9999, 3, 4]) + each_second("a q", ["0i", "0i", "9i", "0i"])
    show(lines, "pattern,fillers,quality,good\na v,-9999,q,0\n", ["a v"])
    assert exported(page, tmp_path)[1] == [["1"], [""], [""], ["4"]]


@pytest.mark.parametrize("mark", ["valid={}", 'Quality="{}"'])
def test_so_are_those_that_their_own_key_marks_as_bad(show, page, tmp_path, mark):
    good, bad = ("true", "false") if "valid" in mark else ("Good", "Bad")
    lines = each_second("a v", [230, 0, 231]) + each_second("a shut", ["true", "false", "true"])
    for at, word in enumerate((good, bad, good)):
        lines.append(f"a {mark.format(word)} {MAY_1_NS + at * 10**9}")
    show(lines, "", ["a v", "a shut"])
    assert exported(page, tmp_path) == ("2,2A,0D", [["1", "230"], ["", ""], ["1", "231"]])


def test_every_held_value_is_exported_and_a_sensor_without_one_is_named(show, page, tmp_path):
    hour_ago = MAY_1_NS - 3600 * 10**9
    lines = [f"held tap=7i {hour_ago}", f"old shut=true {hour_ago}", f"dead v=1 {hour_ago}"]
    lines += [f"held shut=false {MAY_1_NS + 10**9}", *each_second("b v", [1.5, 2.5])]
    catalog = "pattern,hold,alias\nheld *,forever,\nheld shut,,old shut\n"
    show(lines, catalog, ["held tap", "held shut", "dead v", "b v"])
    assert exported(page, tmp_path) == ("3,2A,1D", [["1.5", "7", "1"], ["2.5", "", "0"]])
    assert "dead v has no value in this period" in page.text("#trend-notices")


def test_a_state_whose_first_sample_has_nanoseconds_is_a_status_channel(show, page, tmp_path):
    show([f"a shut=true {MAY_1_NS + 500}", f"a shut=false {MAY_1_NS + 10**9}"], "", ["a shut"])
    assert exported(page, tmp_path) == ("1,0A,1D", [["1"], ["0"]])


def test_a_held_state_reaches_the_end_of_a_shared_chart(show, page):
    lines = each_second("a shut", ["false", "true"]) + each_second("b v", [1.5, 2.5])
    show(lines, "pattern,hold\na *,forever\n", ["a shut", "b v"])
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 10


def test_a_set_point_keeps_its_value_until_it_changes(show, page):
    lines = [f"a v=10.5 {MAY_1_NS - 10**12}", f"a v=90.5 {MAY_1_NS + 65 * 10**9}"]
    show(lines, "pattern,hold\n*,forever\n", ["a v"])
    (corners,) = drawn(page, "lines")
    assert all(x0 == x1 or y0 == y1 for (x0, y0), (x1, y1) in zip(corners, corners[1:]))


def test_bad_samples_are_a_hole(show, page):
    is_bad = [40 <= at < 70 for at in range(101)]
    lines = each_second("a v", (0.5 if bad else 100 for bad in is_bad)) + each_second("a q", is_bad)
    show(lines, "pattern,hold,quality,good\na v,3s,q,false\n", ["a v"])
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 4 + [False] * 3 + [True] * 3
    assert page.text("#trend-note").startswith("71 samples")


def test_samples_under_a_former_name_are_drawn_and_saved(show, page, tmp_path):
    lines = each_second("old v", [10.5] * 20 + [90.5] * 40) + each_second("a v", [50] * 101)[60:]
    show(lines, "pattern,hold,alias\na v,3s,old v\n", ["a v"])
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 10
    page.point_at(PLOT, 0.4).perform()
    page.wait_for("#trend-chart .u-legend", "90.5")
    values = [["10.5"]] * 20 + [["90.5"]] * 40 + [["50"]] * 41
    assert exported(page, tmp_path) == ("1,1A,0D", values)
    page.find("#trend-sql").click()
    page.wait_for("#sql-note", "101 rows")
    Select(page.find("#period")).select_by_visible_text("All time")
    page.wait_for("#trend-note", "101 samples from 2024-05-01 00:00:00 UTC to 2024-05-01 00:01:40")


@pytest.mark.parametrize("is_renamed", [False, True])
def test_each_value_that_is_pointed_at_has_its_own_time(show, page, is_renamed):
    values = {"a v": lambda at: at * 7 % 1009, "b v": lambda at: at * 389 % 1013}
    lines = [
        line for name, of in values.items() for line in each_second(name, map(of, range(6000)))
    ]
    if is_renamed:
        lines[6000:-1] = (line.replace("b v", "old v") for line in lines[6000:-1])
    show(lines, "pattern,alias\nb v,old v\n" * is_renamed, list(values), seconds=6000)
    for share in range(1, 10) if not is_renamed else (step / 4 for step in range(2, 39)):
        page.point_at(PLOT, share / 10).perform()
        time, *cells = (
            cell.text for cell in page.driver.find_elements("css selector", "#trend-chart .u-value")
        )
        for cell, of in zip(cells, values.values(), strict=True):
            value, _, clock = cell.partition(" at ")
            at = ns(f"2024-05-01T{clock}Z" if clock else time) - MAY_1_NS
            assert float(value) == of(at // 10**9)


def test_sensors_without_a_unit_have_an_axis_each(show, page):
    show(
        each_second("a value", [50, 51]) + each_second("b value", [4e5, 5e5]),
        "",
        ["a value", "b value"],
    )
    assert {"50", "51"} <= {text for text, _ in drawn(page, "labels")[0]}


def test_typed_times_outlast_a_change_of_zone(show, page):
    show(each_second("a v", [1]), "", ["a v"], zone="Europe/Kyiv")
    assert "+03:00" in page.text("#trend-note")
    page.type("#from", "2024-06-01 10:00")
    page.type("#to", "2024-06-01 11:00")
    Select(page.find("#zone")).select_by_visible_text("Europe/Stockholm")
    page.wait_for("#trend-note", "+02:00")
    assert page.find("#from").get_attribute("value") == "2024-06-01 10:00"
    page.find("#show-times").click()
    page.wait_for("#trend-note", "from 2024-06-01 10:00:00 +02:00 to 2024-06-01 11:00:00 +02:00")


def test_a_time_that_comes_twice_keeps_its_offset_in_its_box(show, page):
    start_ns = ns("2024-10-27T02:10+02:00")
    show([f"a v=1 {start_ns}"], "", ["a v"], 1800, start_ns, "Europe/Stockholm")
    page.type("#to", page.find("#to").get_attribute("value").replace(":40", ":45"))
    page.find("#show-times").click()
    page.wait_for("#trend-note", "02:45")
    assert "02:45:00 +02:00" in page.text("#trend-note")


@pytest.mark.parametrize(
    "typed,shown",
    [
        ("2024-10-27 02:30:00 +02:00", "to 2024-10-27 02:30:00 +02:00"),
        ("2024-10-27T00:30Z", "to 2024-10-27 02:30:00 +02:00"),
        ("2024-10-27 2:30", "to 2024-10-27 02:30:00 +01:00"),
        ("2025-03-30 02:30", "skip 2025-03-30 02:30"),
        ("2025-02-30", "is not a time"),
    ],
)
def test_a_typed_time_is_read_by_the_rules_that_print_it(show, page, typed, shown):
    show(each_second("a v", [1]), "", ["a v"], zone="Europe/Stockholm")
    page.type("#to", typed)
    page.find("#show-times").click()
    page.wait_for("#trend-note", shown)


def test_a_formula_after_a_control_character_stays_a_text(page, tmp_path):
    run(page, "SELECT chr(1) || '=1+1'", "1 row")
    assert download(page, tmp_path)[1] == ["'\x01=1+1"]


def test_a_plant_is_unknown_while_most_replicas_are_down(shared_cluster, page):
    shared_cluster.wait_current(shared_cluster.substations[0])
    chain = wait_until(lambda: shared_cluster.chain()["plant"] and shared_cluster.chain())
    for replica in chain["replica_details"][:2]:
        replica["state"] = "down"
    script = """const main = document.querySelector('script[type=module]').src;
        return import(new URL('health.js', main))
            .then(m => m.plantSummary(arguments[0]).textContent)"""
    assert page.driver.execute_script(script, chain | {"state": "silent"}) == "unknown"
