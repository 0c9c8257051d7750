"""What the console and `weir status` say of the chains, and of a node that is away."""

import re
import subprocess
import time
from pathlib import Path

import pytest

from harness import BINARY, wait_until
from harness.browser import open_data, open_page

# Changes the second chain in every status from now on.
CHANGE_STATUS = """
    const real = (window.real ??= Response.prototype.json);
    Response.prototype.json = async function () {
      const status = await real.call(this);
      Object.assign(status.chains[1], change);
      return status;
    };
    const change = arguments[0];
"""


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
        substations=2,
        settings={"budget.outage": "5s", "budget.catch_up": "2s", "budget.outages": 1},
    )
    node, plant = cluster.office[0], cluster.substations[1]
    page.driver.get(node.http)
    for wrong in ("wrong", f"“{cluster.token}”"):
        page.driver.refresh()
        page.type("#token", wrong + "\n")
        page.wait_for("#sign-in-problem", "unknown")
    page.type("#token", cluster.token + "\n")
    page.wait_for("#headline", "All 2 chains are live")
    [code] = wait_until(lambda: {status(node)[0]} - {1}, "three open replicas of each chain")
    assert code == 0

    plant.faults(mode="blackhole")
    for second in range(15):
        plant.write(f"volts value=1 {second}")
        time.sleep(1)
    plant.faults(mode="pass")
    page.wait_for("#headline", "s02 halted")

    def all_show_one_code():
        """It changes while the plant's repeats fill the end of the gap."""
        alarms = cluster.chain("s02")["alarms"]
        codes = {alarm["resend_code"] for alarm in alarms if alarm.get("resend_code")}
        exit_code, printed = status(node)
        assert len(codes) == 1 and exit_code == 2, (codes, printed)
        [code] = codes
        return code in printed and code in page.text("#detail .resend")

    wait_until(all_show_one_code, "the resend code")
    page.wait_for("#detail", "no longer sent")

    node.kill()
    page.wait_for("#unreachable", "does not answer")
    assert status(node)[0] == 3


def test_a_chain_whose_replicas_are_down_says_so_and_spares_the_others(start_cluster, page):
    cluster = start_cluster(substations=2)
    for plant in cluster.substations:
        plant.write("feeder amps=1")
        cluster.wait_current(plant)
    doomed = cluster.replicas("s01")
    node = next(node for node in cluster.replicas("s02") if node not in doomed)
    open_data(page, node)
    page.type("#search", "amps")
    page.wait_for("#search-note", "2 found")
    cluster.last_replica("s01").kill()
    page.wait_for("#search-notices", "s01 is left out")
    page.wait_for("#search-note", "1 found")
    page.find("a[href='#chains']").click()
    page.wait_for("#headline", "s01 replicas down")
    assert "never heard" not in page.text("#chains") + status(node)[1]


def test_a_chain_that_is_behind_or_alarmed_is_not_green(shared_cluster, page):
    node = shared_cluster.office[0]
    page.driver.get(f"{node.http}/#token={node.token}")
    page.wait_for("#headline.good", "All 2 chains are live")
    page.driver.execute_script(CHANGE_STATUS, {"lag_s": 90})
    page.wait_for("#headline.warn", "s02 behind")
    page.wait_for(".tile.warn", "s02")
    alarms = [{"code": "any", "message": "m", "action": "a"}]
    for state in ("live", "repairing"):
        page.driver.execute_script(CHANGE_STATUS, {"state": state, "alarms": alarms})
        page.wait_for("#chain-rows .pill.bad", f"{state}, alarm")
        page.wait_for("#headline.bad", "s02")


GREEN_SHARE = """
    const bar = document.querySelector("#chain-rows .bar");
    const green = [...bar.querySelectorAll(".good")];
    return green.length && green.reduce((sum, part) => sum + part.offsetWidth, 1) / bar.offsetWidth;
"""


def test_nothing_stale_stays_once_the_node_is_back(cluster, page):
    node, plant = cluster.office[0], cluster.substations[0]
    plant.write("feeder amps=1,volts=2")
    cluster.wait_current(plant)
    open_data(page, node)
    page.type("#search", "amps")
    page.wait_for("#search-note", "1 found")
    node.kill()
    page.wait_for("#unreachable", "does not answer")
    page.type("#search", "volts")
    page.wait_for("#search-note.problem", "does not answer")
    assert "amps" not in page.text("#sensors")
    node.start()
    page.wait_for("#sensors", "volts")
    page.find("a[href='#chains']").click()
    assert wait_until(lambda: page.driver.execute_script(GREEN_SHARE), "a history") < 0.2


def test_a_search_is_tried_again_though_no_chain_has_changed(shared_cluster, page):
    open_data(page, shared_cluster.office[0])
    fail_once = """
        const real = window.fetch;
        window.fetch = (path, options) => {
          if (!path.startsWith("sql")) return real(path, options);
          window.fetch = real;
          return Promise.reject(new TypeError("Failed to fetch"));
        };
    """
    page.driver.execute_script(fail_once)
    page.driver.execute_script("search.value = 'no-such-sensor'; search.oninput()")
    wait_until(lambda: page.driver.execute_script("return /native/.test(fetch)"), "the failure")
    page.wait_for("#search-note", "0 found")


def test_a_chain_shows_no_figures_that_contradict_its_state(shared_cluster, page):
    node = shared_cluster.office[0]
    page.driver.get(f"{node.http}/#token={node.token}")
    page.wait_for("#headline.good", "All 2 chains are live")
    gap = {"first": 1, "last": 2, "from": None, "to": None, "being_sent": False}
    catch_up = {"missing_s": 9, "progress": 0.5, "left_s": 7, "limited_by": "link"}
    change = {"state": "repairing", "gap_details": [gap], "catch_up": catch_up, "history": None}
    page.driver.execute_script(CHANGE_STATUS, change)
    page.wait_for("#detail", "time left: unknown")
    assert not page.find("#unreachable").is_displayed()

    replicas = [{"node": "n", "state": state} for state in ("open", "down", "down")]
    change = {"state": "silent", "lag_s": 0.046, "replica_details": replicas}
    page.driver.execute_script(CHANGE_STATUS, change)
    page.wait_for("#headline.bad", "s02 replicas down")
    assert "46 ms" not in page.text("#chain-rows tr") + page.text("#detail-top")

    copy = {"copied_bytes": 5 * 10**9, "total_bytes": 20 * 10**9, "left_s": 42}
    moving = {"node": "n", "state": "catching_up", "copy": copy}
    page.driver.execute_script(CHANGE_STATUS, {"replica_details": [*replicas, moving]})
    page.wait_for("#detail", "has copied 5 GB of 20 GB; time left: 42 s")

    live = {"state": "live", "lag_s": 0.05, "loss": 0.002, "mbit": 12.34}
    change = {"state": "repairing", "diodes": [live, live | {"state": "silent"}]}
    page.driver.execute_script(CHANGE_STATUS, change)
    page.wait_for("#detail", "Diode 1: lag 50 ms, loss 0.2%, 12.3 Mbit/s.")
    page.wait_for("#detail", "Diode 2: silent.")


def test_the_data_page_says_that_its_node_is_away_and_then_recovers(cluster, page):
    node, plant = cluster.office[0], cluster.substations[0]
    plant.write("feeder amps=1")
    cluster.wait_current(plant)
    open_data(page, node)
    page.type("#search", "amps")
    page.wait_for("#search-note", "1 found")
    page.find("#sensors input").click()
    page.wait_for("#trend-note", "1 samples")
    node.kill()
    # This banner pushes the buttons down, away from a click that is on its way.
    wait_until(page.find("#unreachable").is_displayed, "the banner")
    for button, note in (("#trend-refresh", "#trend-note"), ("#run", "#sql-note")):
        page.find(button).click()
        page.wait_for(note, "This node does not answer")
    node.start()
    page.wait_for("#sql-note", "The node answers again")
    wait_until(lambda: "does not answer" not in page.text("#trend-note"), "another try")


def test_a_dead_plant_is_not_shown_as_up(cluster, page):
    node = cluster.office[0]
    page.driver.get(f"{node.http}/#token={node.token}")
    page.wait_for("#chain-rows", "3 up")
    for dead in cluster.substations[0].nodes:
        dead.kill()
    page.wait_for("#detail", "Check that the plant is running")
    assert "3 up" not in page.text("#chains") + status(node)[1]


def test_a_node_that_has_just_started_calls_no_healthy_peer_down(cluster, page):
    node = cluster.office[0]
    for peer in cluster.office[1:]:
        peer.pause()
    node.restart()
    first = node.status()["nodes"]
    for peer in cluster.office[1:]:
        peer.resume()
    assert all(peer["up"] or peer["awaited"] for peer in first)
    wait_until(lambda: not any(peer["awaited"] for peer in node.status()["nodes"]), "its peers")

    page.driver.get(f"{node.http}/#token={node.token}")
    page.wait_for("#nodes", "office2")
    page.driver.execute_script(
        CHANGE_STATUS.replace("status.chains[1]", "status.nodes[1]"), {"up": False, "awaited": True}
    )
    page.wait_for("#unreachable", "has just started")
    assert "office2 down" not in page.text("#nodes")


def test_the_manuals_search_finds_sensors_in_the_demo(start_cluster, page):
    manual = (Path(__file__).parent.parent / "docs/use/console.md").read_text()
    cluster = start_cluster(rate=1000)
    cluster.wait_for_rows("SELECT count(*) > 200 FROM series", [[True]])
    page.driver.get(f"{cluster.office[0].http}/#token={cluster.token}")
    page.find("a[href='#data']").click()
    page.type("#search", re.search(r"from its name, such as `(.*?)`", manual)[1])
    page.wait_for("#search-note", "3 found")
