"""The console's search, charts and answers, in Chromium."""

import csv
import time

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from harness import wait_until
from harness.browser import open_data, open_page

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def page(tmp_path):
    with open_page(tmp_path) as opened:
        yield opened


def plot(page, plant, cluster, db, lines, period="All time"):
    """Writes the lines, and plots all their sensors."""
    plant.write("\n".join(lines), db=db)
    cluster.wait_current(plant)
    open_data(page, cluster.office[0])
    page.driver.execute_script(RECORD_DRAWING)
    Select(page.find("#period")).select_by_visible_text(period)
    sensors = len({line.split("=")[0] for line in lines})
    page.type("#search", db)
    wait_until(lambda: page.text("#search-note") == f"{sensors} found.", "the sensors")
    page.driver.execute_script(
        "document.querySelectorAll('#sensors input').forEach(b => b.click())"
    )
    page.wait_for("#trend-note", "samples from")
    wait_until(lambda: len(drawn(page, "labels")) == sensors, "the charts")


def run(page, statement, outcome):
    page.type("#sql", statement)
    page.find("#run").click()
    page.wait_for("#sql-note", outcome)


def download(page, folder):
    page.find("#download").click()
    # Chromium reserves the name with an empty file, and then renames the whole one over it.
    file = folder / "weir.csv"
    wait_until(lambda: file.exists() and file.stat().st_size > 0, "the download")
    with open(folder / "weir.csv", encoding="utf-8-sig", newline="") as saved:
        rows = list(csv.reader(saved))
    (folder / "weir.csv").unlink()
    return rows


# Keeps, on each canvas, the labels and the strokes of the line that it last drew.
RECORD_DRAWING = """
    const spy = (type, name, note) => {
      const real = type.prototype[name];
      type.prototype[name] = function (...given) {
        note(this, ...given);
        return real.apply(this, given);
      };
    };
    const Pen = CanvasRenderingContext2D;
    spy(Pen, "clearRect", ({ canvas }) => {
      Object.assign(canvas, { labels: [], times: [], lines: null });
    });
    spy(Pen, "fillText", (pen, text, x) => {
      const left = x - pen.measureText(text).width;
      if (pen.textAlign === "right") pen.canvas.labels.push([text, left]);
      else pen.canvas.times.push(text);
    });
    spy(Path2D, "lineTo", (path, x, y) => (path.corners ??= []).push([x, y]));
    spy(Pen, "stroke", (pen, path) => { if (path?.corners) pen.canvas.lines = path.corners; });
"""
# Whether the line crosses the middle of each tenth of the plot's width.
INKED_TENTHS = """
    const canvas = document.querySelector("#trend-chart canvas");
    const area = document.querySelector("#trend-chart .u-over");
    return [...Array(10).keys()].map((tenth) => {
      const x = area.offsetLeft + (area.offsetWidth * (tenth + 0.5)) / 10;
      const pixels = canvas.getContext("2d").getImageData(x, 0, 1, area.offsetHeight).data;
      return pixels.some((red, i) => i % 4 === 0 && pixels[i + 2] > red + 100);
    });
"""
PLOT = "#trend-chart .u-over"
MAY_1_NS = 1714521600 * 10**9


def drawn(page, what):
    """For each chart."""
    script = (
        "return [...document.querySelectorAll('#trend-chart canvas')].map(c => c[arguments[0]])"
    )
    return [found for found in page.driver.execute_script(script, what) if found]


def test_search_plot_query_and_download_keep_text_as_text(cluster, page, tmp_path):
    now_ns, node = time.time_ns(), cluster.office[0]
    tag = MARKUP.replace(" ", "\\ ").replace("=", "\\=")
    lines = [f"feeder,name={tag}' amps={i} {now_ns - i * 10**9}" for i in range(100)]
    cluster.substations[0].write("\n".join([*lines, f'log note="=1+1" {2**60 + 1}']))
    cluster.wait_current(cluster.substations[0])

    page.driver.get(f"{node.http}/#token={cluster.token}")
    page.find("a[href='#data']").click()
    page.type("#search", "AMPS <img '")
    page.wait_for("#search-note", "1 found")
    page.wait_for("#sensors", "<img")
    page.find("#sensors input").click()
    page.wait_for("#trend-note", "100 samples")
    assert page.find("#trend-chart canvas").is_displayed()

    page.type("#sql", "SELEKT")
    page.find("#run").click()
    page.wait_for("#sql-note", "syntax error")
    page.type(
        "#sql",
        f"SELECT time_ns, text_value, -1.5 AS \"{MARKUP}\" FROM samples WHERE field = 'note'",
    )
    page.find("#run").click()
    page.wait_for("#sql-result", MARKUP)
    assert download(page, tmp_path) == [
        ["time_ns", "text_value", MARKUP],
        [str(2**60 + 1), "'=1+1", "-1.5"],
    ]

    assert not page.driver.find_elements(By.TAG_NAME, "img")
    fetched = page.driver.execute_script(
        "return performance.getEntriesByType('resource').map(r => r.name)"
    )
    assert fetched and all(address.startswith(node.http) for address in fetched)


@pytest.fixture
def show(shared_cluster, page):
    """show(lines) plots them, and show(lines, hold="1h") first declares that for every sensor."""
    plant, db = shared_cluster.substations[0], f"db{time.time_ns()}"

    def declare_and_plot(lines, hold="", fillers="", **options):
        catalog = "pattern,hold,fillers\n" + (f"*,{hold},{fillers}\n" if hold else "")
        shared_cluster.office[0].request("PUT", "/admin/sensors?replace=true", catalog).ok()
        plot(page, plant, shared_cluster, db, lines, **options)

    return declare_and_plot


def each_second(name, values):
    return [f"{name}={value} {MAY_1_NS + i * 10**9}" for i, value in enumerate(values)]


@pytest.mark.parametrize("first, step", [(71_000_000_000, 7), (1e-6, 1e-7)])
def test_a_trend_labels_its_axis_whole_and_distinctly(show, page, first, step):
    show(each_second("meter wh", (first + i * step for i in range(9))))
    (labels,) = drawn(page, "labels")
    assert len({text for text, _ in labels}) > 2
    assert min(left for _, left in labels) >= 0


def test_a_zoom_ends_when_another_period_is_picked(show, page, tmp_path):
    show(each_second("feeder amps", range(1000)))
    run(page, "SELECT 'earlier' AS a", "1 row")
    width = page.find(PLOT).size["width"]
    page.point_at(PLOT, 0.25).click_and_hold().move_by_offset(width // 4, 0).release().perform()
    page.wait_for("#trend-note", "from 2024-05-01 00:04")
    zoomed = int(page.text("#trend-note").split()[0])
    assert 245 < zoomed < 255
    page.find("#trend-sql").click()
    page.wait_for("#sql-note", f"{zoomed} rows")
    assert len(download(page, tmp_path)) == 1 + zoomed

    page.find("#zoom-out").click()
    page.wait_for("#trend-note", "1,000 samples")
    for somewhere in ("#sql", PLOT, "#search", "#trend-sql"):
        page.find(somewhere).click()
    page.wait_for("#sql-note", "1,000 rows")
    assert "1,000 samples" in page.text("#trend-note")
    header, *rows = download(page, tmp_path)
    assert [float(row[header.index("value")]) for row in rows] == list(range(1000))
    page.find("#sql").send_keys(" LIMIT 1")
    assert not page.find("#download").is_enabled()


def test_raw_samples_cannot_be_saved_once_the_charts_show_others(show, page):
    show(each_second("feeder amps", range(1000)))
    page.find("#trend-sql").click()
    page.wait_for("#sql-note", "1,000 rows")
    page.point_at(PLOT, 0.25).click_and_hold().move_by_offset(50, 0).release().perform()
    page.wait_for("#sql-note", "The charts have changed")
    assert not page.find("#download").is_enabled()
    run(page, "SELECT 'my own' AS a", "1 row")
    page.find("#zoom-out").click()
    page.wait_for("#trend-note", "1,000 samples")
    assert page.find("#download").is_enabled()


def test_numbers_keep_every_digit(show, page, tmp_path):
    show(each_second("meter wh", (f"{2**60 + i}i" for i in range(1, 10))))
    page.point_at(PLOT, 0.5).perform()
    page.wait_for("#trend-chart .u-legend", str(2**60 + 5))
    assert f"{2**60 + 5:,}" in [text for text, _ in drawn(page, "labels")[0]]

    exact = ["9007199254740993", "12345678901234567.890", "0.100000000000000000001", str(2**100)]
    odd = """[9007199254740993], 'a"],\\', NULL, {'rows': [1]}"""
    run(page, f"SELECT {', '.join(exact)}, {odd}", "1 row")
    cells = [*exact, "[9007199254740993]", 'a"],\\', "", '{"rows":[1]}']
    assert page.text("#sql-result tr:last-child").split("\t") == cells
    assert download(page, tmp_path)[1] == cells


@pytest.mark.parametrize("shut, opened", [("true", "false"), ("2i", "1i")])
def test_a_breaker_is_drawn_in_steps_and_keeps_its_state(show, page, shut, opened):
    changes = {0: shut, 1: opened, 2: shut, 3: opened, 500: shut, 1000: opened}
    show(
        [f"breaker shut={value} {MAY_1_NS + at * 10**9}" for at, value in changes.items()],
        hold="forever",
    )
    (corners,) = drawn(page, "lines")
    assert len({y for _, y in corners}) == 2
    assert all(x0 == x1 or y0 == y1 for (x0, y0), (x1, y1) in zip(corners, corners[1:]))
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 10

    page.point_at(PLOT, 0.2).click_and_hold().move_by_offset(50, 0).release().perform()
    page.wait_for("#trend-note", "0 samples from 2024-05-01 00:03")
    wait_until(lambda: page.driver.execute_script(INKED_TENTHS) == [True] * 10, "the held state")


def test_a_polled_sensor_that_reads_zero_is_not_held_through_its_hole(show, page):
    show(
        [line for at, line in enumerate(each_second("feeder amps", [0] * 101)) if not 40 < at < 70]
    )
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 4 + [False] * 3 + [True] * 3


@pytest.mark.parametrize("hold", [None, "10s", "forever"])
@pytest.mark.parametrize(
    "values",
    [
        ["true"] * 50,  # a polled breaker
        [n % 2 for n in range(40)],  # a watchdog
        ["true"] * 20 + [None] * 40 + ["true"],  # a relay whose last answer came late
        [0, 1, 0, 2],  # a breaker of floats
        ["1i", "2i", "255i", "1i", "2i"],  # one that gave a fault code
        ["400i", "400i", "0i"],  # a current that fell to zero
    ],
)
def test_a_silent_sensor_is_drawn_for_just_as_long_as_its_hold(show, page, values, hold):
    lines = each_second("m v", [*values, *[None] * (999 - len(values)), values[0]])
    show([line for line in lines if "None" not in line], hold=hold)
    page.point_at(PLOT, 0.4).click_and_hold().move_by_offset(50, 0).release().perform()
    page.wait_for("#trend-note", "0 samples from 2024-05-01 00:06")
    if hold == "forever":
        wait_until(lambda: page.driver.execute_script(INKED_TENTHS) == [True] * 10, "the state")
    else:
        page.wait_for("#trend-chart", "No numbers")
    assert ("declare its hold" in page.text("#trend-chart")) == (hold is None)


def test_a_breaker_that_is_polled_hourly_has_its_state_in_the_last_minutes(show, page):
    last_ns = time.time_ns() - 1200 * 10**9
    lines = [f"breaker shut=true {last_ns - hour * 3600 * 10**9}" for hour in range(30)]
    show(lines, period="Last 5 minutes")
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 10


@pytest.mark.parametrize("failed_polls", [1, 3])
def test_a_polled_breaker_is_not_drawn_through_a_text(show, page, failed_polls):
    show(
        each_second(
            "b shut", ['"Comm Fail"' if 4 <= at < 4 + failed_polls else "1i" for at in range(11)]
        )
    )
    inked = [not 4 <= tenth < 4 + failed_polls for tenth in range(10)]
    assert page.driver.execute_script(INKED_TENTHS) == inked


def test_a_filler_is_a_hole_and_does_not_set_the_axis(show, page):
    values = [-9999 if 40 < at < 70 else 230 + at % 3 for at in range(101)]
    show(each_second("bus volts", values), hold="3s", fillers="65535 -9999")
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 4 + [False] * 3 + [True] * 3
    assert not any("-" in text for text, _ in drawn(page, "labels")[0])


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_text_ends_a_breakers_state(show, page, comes_back):
    samples = {0: "0i", 7: "1i", 11: "0i", 22: "1i", 40: '"Comm Fail"', 100: '"Comm Fail"'}
    if comes_back:
        samples[70] = "1i"
    show(
        [f"breaker shut={v} {MAY_1_NS + at * 3600 * 10**9}" for at, v in samples.items()],
        hold="forever",
    )
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 4 + [False] * 3 + [comes_back] * 3


@pytest.mark.parametrize("hold, inked", [(None, False), ("forever", True)])
def test_a_busy_relay_has_holes_unless_its_state_is_declared_to_last(show, page, hold, inked):
    lines = each_second("fan running", [at % 2 == 0 for at in range(12_000)])
    show(lines[:4800] + lines[8400:], hold=hold)
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 4 + [inked] * 3 + [True] * 3


@pytest.mark.parametrize("spike", [3.4028235e38, 1.7976931348623157e308])
def test_a_huge_value_hides_neither_the_axis_nor_itself(show, page, spike):
    show(each_second("bus volts", [230.5] * 50 + [spike] + [230.5] * 49))
    assert len({text for text, _ in drawn(page, "labels")[0] if "e" in text}) > 1
    assert len({round(y) for _, y in drawn(page, "lines")[0]}) == 2


def test_a_huge_cell_is_cut_on_the_page_and_whole_in_the_file(shared_cluster, page, tmp_path):
    open_data(page, shared_cluster.office[0])
    run(page, "SELECT repeat('ab ', 40000) AS long", "1 row")
    assert len(page.text("#sql-result")) < 3000
    assert download(page, tmp_path)[1] == ["ab " * 40000]


@pytest.mark.parametrize("step_s", [60, 3600])
def test_three_days_show_their_dates_and_their_hole(show, page, step_s):
    end_s = 3 * 86400
    times_s = [at for at in range(0, end_s + 1, step_s) if not 0.4 < at / end_s < 0.7]
    show([f"feeder amps={100.5 + at % 7} {MAY_1_NS + at * 10**9}" for at in times_s])
    assert page.driver.execute_script(INKED_TENTHS) == [True] * 4 + [False] * 3 + [True] * 3
    assert {"2024-05-01", "2024-05-02", "2024-05-03"} <= set(drawn(page, "times")[0])


def test_six_sensors_have_an_axis_each_and_fit_a_phone(show, page):
    screen = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False}
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    show([line for n in range(6) for line in each_second(f"m f{n}", (10**n, 2 * 10**n))])
    for n, labels in enumerate(drawn(page, "labels")):
        ticks = [float(text.replace(",", "")) for text, _ in labels if text]
        assert 0.9 * 10**n <= min(ticks) < max(ticks) <= 2.1 * 10**n
    for statement, outcome in (("FROM chains", "2 rows"), (f"SELECT {'1 + ' * 40} FRM", "^")):
        run(page, statement, outcome)
        assert page.driver.execute_script("return document.documentElement.scrollWidth") <= 360


LEFT_EDGES = """
    const text = document.querySelector("#sql-note pre").firstChild;
    return [arguments[0], "^"].map((part) => {
      const range = new Range();
      range.setStart(text, text.data.indexOf(part));
      range.setEnd(text, text.data.indexOf(part) + 1);
      return range.getBoundingClientRect().left;
    });
"""


@pytest.mark.parametrize(
    "start", ["SELECT 'Will', 'mätare'", "\n  SELECT 1,\n" + "1 + " * 60 + "1"]
)
def test_the_caret_of_an_error_stands_under_its_word(shared_cluster, page, start):
    open_data(page, shared_cluster.office[0])
    run(page, f"{start}, wrong FROM samples WHERE key = 'a'", "^")
    word, caret = page.driver.execute_script(LEFT_EDGES, "wrong")
    assert abs(word - caret) < 1


def test_signing_out_leaves_nothing_behind(show, page):
    show(each_second("secret amps", range(9)))
    run(page, "SELECT 'secret'", "1 row")
    page.find("#sign-out").click()
    page.wait_for("#sign-in:not([hidden])", "Sign in")
    assert "secret" not in page.driver.page_source and "s01" not in page.driver.page_source
    assert page.find("#sql").get_property("value") == "SELECT * FROM chains"
    assert not page.find("#download").is_enabled()
    page.driver.back()
    assert "secret" not in page.driver.page_source


def test_a_large_answer_can_be_cancelled_or_saved(shared_cluster, page, tmp_path):
    open_data(page, shared_cluster.office[0])
    run(page, "SELECT range FROM range(100000000000)", "so far")
    page.find("#cancel").click()
    page.wait_for("#sql-note", "Cancelled")
    assert not page.find("#download").is_enabled()

    run(page, """SELECT range, 'å"' || range AS text FROM range(1000000)""", "1,000,000 rows")
    assert download(page, tmp_path)[1:] == [[str(n), f'å"{n}'] for n in range(1_000_000)]
    late = """SELECT if(range < 2e6, range, error('"rows":[late')) FROM range(3000000)"""
    run(page, late, '"rows":[late')
    assert not page.find("#download").is_enabled() and not page.text("#sql-result")


def test_the_file_has_minus_infinity_as_it_is(shared_cluster, page, tmp_path):
    open_data(page, shared_cluster.office[0])
    run(page, "SELECT '-inf'::DOUBLE, '-infinity'::DATE, '-Infinity+cmd|x'", "1 row")
    assert download(page, tmp_path)[1] == ["-Infinity", "-infinity", "'-Infinity+cmd|x"]
