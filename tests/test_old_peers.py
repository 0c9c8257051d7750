"""A node of a release that this one cannot work with is refused, and says why."""

import http.server
import threading
import tomllib
from http.client import HTTPConnection

import pytest

from harness import BINARY, wait_until
from harness.lone_plant import LonePlant
from harness.releases import PREVIOUS


def install(nodes, binary):
    for node in nodes:
        node.stop()
        node.command[0] = str(binary)
    for node in nodes:
        node.start()


def alarms_of(node):
    return str(node.status()["alarms"])


def test_an_office_node_that_was_missed_is_named_and_takes_no_part(start_cluster):
    cluster = start_cluster(binary=PREVIOUS.program)
    plant, (*upgraded, missed) = cluster.substations[0], cluster.office
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    install(upgraded, BINARY)
    for node in upgraded[0], missed:
        wait_until(lambda: "mixed_releases" in alarms_of(node), f"the alarm at {node}")
    assert missed.post("/sql", "SELECT count(*) FROM samples").status == 503

    install([missed], BINARY)
    plant.write("m v=2 2")
    cluster.wait_for_rows("SELECT value FROM samples WHERE key = 'm' ORDER BY time", [[1], [2]])
    wait_until(lambda: "mixed_releases" not in alarms_of(upgraded[0]), "the alarm's end")
    assert upgraded[0].metrics()["weir_upgrade_unfinished"] == 0
    audited = "SELECT detail FROM audit WHERE action = 'upgrade' AND actor = 'office'"
    cluster.wait_for_rows(audited, [["formats of level 6"]])

    missed.stop()
    missed.command[0] = str(PREVIOUS.program)
    missed.start(wait=False)
    wait_until(lambda: not missed.running(), "the refusal")
    assert "Install the release that the other nodes run" in missed.log_tail(3)
    missed.kill()


def test_a_gateway_and_an_office_of_different_releases_refuse_each_other(start_cluster):
    cluster = start_cluster(binary=PREVIOUS.program, options=["--gateways"])
    plant = cluster.substations[0]
    install([plant.gateway], BINARY)
    wait_until(lambda: "runs another release" in plant.gateway.get("/status").text, "the cause")
    install([plant.gateway], PREVIOUS.program)
    install(cluster.office, BINARY)
    wait_until(lambda: "Mixed releases" in plant.gateway.get("/status").text, "the cause")

    plant.write("m v=1 1")
    install([plant.gateway], BINARY)
    cluster.wait_for_rows("SELECT value FROM samples WHERE key = 'm'", [[1]])


class EarlyPlantNode(http.server.BaseHTTPRequestHandler):
    """Answers a peer's call in its own protocol, as releases 0.1.0 to 0.3.0 did."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.secret = self.headers["Authorization"]
        self.send_response(101 if self.server.protocol == "weir/1" else 426)
        self.send_header("Upgrade", self.server.protocol)
        self.end_headers()
        self.close_connection = True


def peer_address(node):
    listen = tomllib.loads((node.folder / "weir.toml").read_text())["node"]["peer_listen"]
    return "127.0.0.1", int(listen.rpartition(":")[2])


@pytest.mark.parametrize("protocol", ["weir/1", "weir/2", "weir/3"])
def test_a_plant_names_a_node_of_release_0_3_or_earlier_and_goes_on_without_it(tmp_path, protocol):
    with LonePlant(tmp_path) as plant:
        plant.start()
        missed, *upgraded = plant.nodes
        missed.kill()
        with http.server.ThreadingHTTPServer(peer_address(missed), EarlyPlantNode) as early:
            early.protocol = protocol
            threading.Thread(target=early.serve_forever, daemon=True).start()
            plant.write("m v=1 1")
            wait_until(lambda: f"it speaks {protocol}" in alarms_of(plant.leader()), "the alarm")
            assert "mixed_releases" in alarms_of(plant.leader())
            early.shutdown()

        path = f"/messages?from={missed.name}&to={upgraded[0].name}&channel=log"
        headers = {"Authorization": early.secret, "Connection": "Upgrade", "Upgrade": protocol}
        call = HTTPConnection(*peer_address(upgraded[0]), timeout=30)
        call.request("GET", path, headers=headers)
        answer = call.getresponse()
        assert answer.status == 426 and answer.reason.startswith("Mixed releases"), answer.reason
        call.close()
