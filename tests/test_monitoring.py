"""Alarms reach people: Prometheus with the shipped rules, the webhook, the log and the runbook."""

import contextlib
import http.server
import json
import queue
import re
import subprocess
import threading
import time
import urllib.parse

import pytest

from harness import ROOT, Connection, free_hosts, wait_until
from harness.lone_plant import LonePlant


def promtool(*arguments, text=None):
    done = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@contextlib.contextmanager
def webhook():
    notices = queue.Queue()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            notices.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/hook", notices
        server.shutdown()


@contextlib.contextmanager
def prometheus(cluster, folder):
    """Gives a function from a query to its results' labels."""
    targets = [urllib.parse.urlsplit(node.http).netloc for node in cluster.office]
    job = {
        "job_name": "weir",
        "authorization": {"credentials": cluster.token},
        "static_configs": [{"targets": targets}],
    }
    config = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
        "rule_files": [str(ROOT / "monitoring/alerts.yml")],
        "scrape_configs": [job],
    }
    (folder / "prometheus.yml").write_text(json.dumps(config))
    address = free_hosts(1)
    flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb"]
    with subprocess.Popen(["prometheus", *flags, f"--web.listen-address={address}"]) as process:

        def query(text):
            path = "/api/v1/query?" + urllib.parse.urlencode({"query": text})
            answer = Connection(f"http://{address}", None).request("GET", path).ok().json()
            return [result["metric"] for result in answer["data"]["result"]]

        try:
            yield query
        finally:
            process.kill()


def test_shipped_rules_do_what_they_say():
    promtool("check", "config", "--syntax-only", ROOT / "monitoring/prometheus.yml")
    promtool("test", "rules", ROOT / "tests/alerts_test.yml")


def test_every_alarm_has_a_runbook_entry():
    sources = [path for path in (ROOT / "src").rglob("*.cc") if "_test" not in path.name]
    made = r"(?:Alarm\{|alarms\.push_back\(\s*\{+|_alarm\(|return \{[\s{]*)"
    made += r'\s*"([a-z_]+)",\s*(?:fmt|"(?!\w+"\})|message|hearing)'  # not a pair of words
    codes = {code for path in sources for code in re.findall(made, path.read_text())}
    codes |= set(
        re.findall(
            r"alert: (Weir(?!Alarm|NodeAlarm)\w+)", (ROOT / "monitoring/alerts.yml").read_text()
        )
    )
    headings = re.findall(
        r"^### (.*)", (ROOT / "docs/operate/runbook.md").read_text(), re.MULTILINE
    )
    assert {"silent", "log_no_leader", "WeirBehind"} <= codes
    assert codes <= set(re.findall(r"\w+", " ".join(headings)))


def test_dead_link_alerts_and_repaired_loss_does_not(start_cluster, tmp_path):
    with webhook() as (url, notices):
        cluster = start_cluster(rate=500, settings={"alarms.webhook": url, "budget.loss": 0.1})
        plant = cluster.substations[0]
        for node in (cluster.office[0], plant.leader(), plant.relay):
            promtool("check", "metrics", text=node.get("/metrics").text)

        with prometheus(cluster, tmp_path) as query:
            plant.faults(drop=0.05)
            wait_until(lambda: query("min(weir_chain_files_lost_total) > 3"), "lost files")
            for panel in json.loads((ROOT / "monitoring/grafana.json").read_text())["panels"][2:]:
                wait_until(lambda: query(panel["targets"][0]["expr"]), panel["title"])
            assert query('ALERTS{alertstate="firing"}') == []
            assert notices.empty(), notices.get()

            plant.faults(mode="blackhole")
            [alert] = wait_until(lambda: query('ALERTS{alertstate="firing"}'), "an alert")
            assert (alert["alertname"], alert["subject"], alert["code"]) == (
                "WeirAlarm",
                "s01",
                "silent",
            )

        notice = notices.get(timeout=60)
        assert (notice["state"], notice["subject"], notice["code"]) == ("firing", "s01", "silent")
        plant.faults(mode="pass")
        wait_until(lambda: notices.get(timeout=60)["state"] == "resolved", "the alarm's end")
        assert any(
            re.search(r"alarm silent on s01: .*\. Check", node.log.read_text())
            for node in cluster.office
        )


def test_any_one_node_is_enough_to_hear_of_a_chain(cluster):
    with webhook() as (url, notices):
        last = cluster.office[-1]
        last.restart("--set", f"alarms.webhook={url}")
        cluster.substations[0].faults(mode="blackhole")
        wait_until(lambda: notices.get(timeout=60)["code"] == "silent", "a notice")
        assert 'weir_alarm{code="silent",subject="s01"} 1' in last.get("/metrics").text


def next_notice(notices, code):
    while (notice := notices.get(timeout=60))["code"] != code:
        pass
    return notice


def test_the_webhook_hears_the_end_of_an_alarm_that_a_restart_mends(tmp_path):
    with webhook() as (url, notices):
        with LonePlant(tmp_path, {"alarms.webhook": url, "plant.series_max": 10}) as plant:
            plant.start()
            plant.write("\n".join(f"m,id={number} v=1" for number in range(10)))
            name = next_notice(notices, "series_limit")["node"]
            node = next(node for node in plant.nodes if node.name == name)
            node.restart("--set", "plant.series_max=1000")
            while (notice := next_notice(notices, "series_limit"))["node"] != name:
                pass
            assert notice["state"] == "resolved"


def test_the_webhook_hears_no_end_from_a_node_that_reaches_no_replica(start_cluster):
    with webhook() as (url, notices):
        cluster = start_cluster()
        holders = cluster.replicas()
        watcher = next(node for node in cluster.office if node not in holders)
        watcher.restart("--set", f"alarms.webhook={url}")
        for node in cluster.substations[0].nodes:
            node.kill()
        assert next_notice(notices, "silent")["state"] == "firing"
        for node in holders:
            node.kill()
        heard = [notices.get(timeout=60)]
        while heard[-1]["code"] != "chain_unreadable":
            heard.append(notices.get(timeout=60))
        assert [notice["text"] for notice in heard if notice["code"] == "silent"] == []


@pytest.mark.parametrize("code", ["silent", "plant_no_quorum"])
def test_the_webhook_hears_no_end_from_replicas_that_have_not_heard_the_plant(start_cluster, code):
    with webhook() as (url, notices):
        cluster = start_cluster(settings={"plant.series_max": 20})
        plant, holders = cluster.substations[0], cluster.replicas()
        watcher = next(node for node in cluster.office if node not in holders)
        watcher.restart("--set", f"alarms.webhook={url}")
        plant.write("\n".join(f"m,id={number} v=1" for number in range(18)))
        next_notice(notices, "series_limit")
        if code == "silent":
            plant.faults(mode="blackhole")
        for node in plant.followers() if code == "plant_no_quorum" else []:
            node.kill()
        next_notice(notices, code)
        for node in holders:
            node.restart()
            time.sleep(3)  # for it to open and hear the link, but not yet to raise the alarm
        # An end would have been posted before this alarm.
        wait_until(lambda: code in [a["code"] for a in cluster.chain()["alarms"]], "the alarm")
        holders[0].kill()
        heard = [notices.get(timeout=60)]
        while heard[-1]["code"] != "office_node_down":
            heard.append(notices.get(timeout=60))
        ends = {notice["code"] for notice in heard if notice["state"] == "resolved"}
        assert ends & {code, "series_limit"} == set()
