"""`weir collect --config`: its checks, and line protocol through its spool."""

import gzip
import http.server
import re
import threading
import time

import pytest
from test_collect import made_up_plant

from harness import ROOT, weir
from harness.collect_service import Collector


def test_lines_that_got_204_survive_kills_and_keep_their_order(cluster, tmp_path):
    plant, second = cluster.substations[0], int(time.time())
    for node in plant.nodes[:2]:
        node.kill()
    with Collector(tmp_path, plant, {}) as collector:
        for value in range(30):
            tags = "b=2,a=1" if value % 2 else "a=1,b=2"
            lines = f'm,{tags} v={value}i,s="x\ny {value}" {second}\r\nn v={value} {second + value}'
            assert collector.post("/write?db=d&rp=p&precision=s", lines).status == 204
            if value % 10 == 9:
                collector.restart()
        zipped = dict(headers={"Content-Encoding": "gzip"})
        partial = collector.post("/api/v2/write?bucket=d/p", gzip.compress(b"o v=1\nbad"), **zipped)
        assert partial.status == 400 and "partial write: line 2" in partial.text
        for node in plant.nodes[:2]:
            node.start(wait=False)
        cluster.wait_for_rows(
            "SELECT key, field, count(*), max(value), max(text_value) FROM samples "
            "WHERE db = 'd/p' GROUP BY ALL ORDER BY ALL",
            [
                ["m,a=1,b=2", "s", 1, None, "x\ny 29"],
                ["m,a=1,b=2", "v", 1, 29, None],
                ["n", "v", 30, 29, None],
                ["o", "v", 1, 1, None],
            ],
        )
        assert cluster.rows("SELECT count(*) FROM corrections WHERE new_value < old_value") == [[0]]
        collector.stop()


def test_a_request_that_a_proxy_holds_undoes_no_correction(shared_cluster, tmp_path):
    plant, held = shared_cluster.substations[0], []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            held.append((self.path, body, {k: v for k, v in self.headers.items() if "Weir" in k}))

        def do_GET(self):
            self.send_response_only(204)
            self.send_header("Weir-Ticket", plant.nodes[0].get("/ping").headers["Weir-Ticket"])
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{proxy.server_port}", plant.nodes[0].http]
        settings, now = {"collect.urls": urls, "collect.db": "other"}, time.time_ns()
        statement = "SELECT value FROM samples WHERE db = 'held'"
        with Collector(tmp_path, plant, settings) as collector:
            collector.post("/write?db=held", f"m v=1 {now}\nm v=2 {now}").ok()
            shared_cluster.wait_for_rows(statement, [[2]])
        proxy.shutdown()
    assert [plant.nodes[0].post(path, body, headers=h).status for path, body, h in held] == [412]


def test_its_port_needs_the_token_and_its_spool_serves_one_collector(tmp_path):
    with made_up_plant(lambda body: 204) as plant, Collector(tmp_path, plant, {}) as collector:
        assert collector.post("/write", "m v=1", token="wrong").status == 401
        assert collector.get("/status", token="").status == 401
        assert collector.post("/write?db=" + "d" * 256, "m v=1").status == 400
        second = weir("collect", "--config", collector.config, check=False)
        assert "another collector uses" in second.stderr


@pytest.mark.parametrize(
    "settings, row, cause",
    [
        ({}, "rut,1,a", "points.csv: line 2: device: the config has no [devices.rut]"),
        ({}, "rtu,x,a", "points.csv: line 2: address: 'x' is not"),
        ({}, "rtu,1,a\nrtu,1/1,b", "line 3: line 2 has the same device and address"),
        ({"devices.rtu.zone": ""}, "", "devices.rtu.zone: must be that of its clock"),
        ({"devices.rtu.address": "iec104://rtu"}, "", "is not iec104://HOST[:PORT]/STATION"),
        ({"devices.m.address": "modbus://m/1"}, "m,40001,a,int32", "line 2: order: give ABCD"),
        ({"collect.listen": "0.0.0.0:8186"}, "", "collect.listen: needs collect.certificate"),
    ],
)
def test_check_names_each_mistake(tmp_path, settings, row, cause):
    sound = {"devices.rtu.address": "iec104://rtu/1", "devices.rtu.zone": "UTC"}
    with made_up_plant(lambda body: 204) as plant:
        assert "a sound collector" in Collector(tmp_path, plant, sound).check().stdout
        points = f"device,address,name,kind\n{row}\n"
        assert cause in Collector(tmp_path, plant, sound | settings, points).check().stderr


def test_the_example_of_the_manual_is_sound(tmp_path):
    page = (ROOT / "docs/use/collecting.md").read_text()
    blocks = dict(re.findall(r"```(toml|csv)\n(.*?)```", page, re.S)[:2])
    (tmp_path / "collect.toml").write_text(blocks["toml"])
    (tmp_path / "points.csv").write_text(blocks["csv"])
    (tmp_path / "write.token").write_text("a-token-of-the-plant")
    checked = weir("check", "--config", tmp_path / "collect.toml", "--set", "collect.authority=")
    assert "3 devices and 5 listed points" in checked.stdout
