"""The console in Chromium, and `weir status`."""

import csv
import subprocess
import time

import pytest
from selenium.webdriver.common.by import By

from harness import BINARY, wait_until
from harness.browser import open_page

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def page(tmp_path):
    with open_page(tmp_path) as opened:
        yield opened


def status(node):
    command = [BINARY, "status", *node.target]
    done = subprocess.run(command, capture_output=True, text=True)
    return done.returncode, done.stdout


def test_halted_chain_is_named_with_its_resend_code(start_cluster, page):
    cluster = start_cluster(
        substations=2, settings={"budget.outage": "5s", "budget.catch_up": "2s"}
    )
    node, plant = cluster.office[0], cluster.substations[1]
    page.driver.get(node.http)
    for wrong in ("wrong", f"“{cluster.token}”"):
        page.driver.refresh()
        page.type("#token", wrong + "\n")
        page.wait_for("#sign-in-problem", "unknown")
    page.type("#token", cluster.token + "\n")
    page.wait_for("#headline", "All 2 chains are live")
    assert status(node)[0] == 0

    plant.faults(mode="blackhole")
    for second in range(15):
        plant.write(f"volts value=1 {second}")
        time.sleep(1)
    plant.faults(mode="pass")
    page.wait_for("#headline", "s02 halted")
    (code,) = {a["resend_code"] for a in cluster.chain("s02")["alarms"] if a.get("resend_code")}
    page.wait_for("#detail .resend", code)
    page.wait_for("#detail", "no longer sent")
    exit_code, printed = status(node)
    assert exit_code == 2 and code in printed

    node.kill()
    page.wait_for("#unreachable", "does not answer")
    assert status(node)[0] == 3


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
    page.find("#download").click()
    wait_until((tmp_path / "weir.csv").exists, "the download")
    with open(tmp_path / "weir.csv", encoding="utf-8-sig", newline="") as saved:
        assert list(csv.reader(saved)) == [
            ["time_ns", "text_value", MARKUP],
            [str(2**60 + 1), "'=1+1", "-1.5"],
        ]

    assert not page.driver.find_elements(By.TAG_NAME, "img")
    fetched = page.driver.execute_script(
        "return performance.getEntriesByType('resource').map(r => r.name)"
    )
    assert fetched and all(address.startswith(node.http) for address in fetched)


RECORD_LABELS = """
    window.labels = [];
    const draw = CanvasRenderingContext2D.prototype.fillText;
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      if (this.textAlign === "right") labels.push([text, x - this.measureText(text).width]);
      draw.call(this, text, x, y);
    };
"""


@pytest.mark.parametrize("first, step", [(71_000_000_000, 7), (1e-6, 1e-7)])
def test_a_trend_labels_its_axis_whole_and_distinctly(cluster, page, first, step):
    now_ns, plant = time.time_ns(), cluster.substations[0]
    plant.write("\n".join(f"meter wh={first + i * step} {now_ns - i * 10**9}" for i in range(9)))
    cluster.wait_current(plant)
    page.driver.get(f"{cluster.office[0].http}/#token={cluster.token}")
    page.driver.execute_script(RECORD_LABELS)
    page.find("a[href='#data']").click()
    page.type("#search", "meter")
    page.wait_for("#search-note", "1 found")
    page.driver.execute_script("labels.length = 0")
    page.find("#sensors input").click()
    page.wait_for("#trend-note", "9 samples")
    labels = wait_until(lambda: page.driver.execute_script("return labels"), "labels")
    assert len({text for text, _ in labels}) > 2
    assert min(left for _, left in labels) >= 0
