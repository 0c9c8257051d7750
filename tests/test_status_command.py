"""What `weir status` says before an operator stops the next node."""

import functools
import http.server
import json
import threading

import pytest

from harness import wait_until, weir


def unready_in(shown):
    return shown.stdout.partition("NOT READY")[2].partition("ALARM")[0]


def show(status, folder):
    """Runs `weir status` against a server that answers with `status`."""
    (folder / "status").write_text(json.dumps(status))
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=folder)
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            return weir("status", "--url", f"http://127.0.0.1:{server.server_port}", check=False)
        finally:
            server.shutdown()


@pytest.mark.parametrize("side", ["plant", "office"])
def test_a_site_is_not_well_while_a_node_is_gated(side, cluster, tmp_path):
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    emptied, away, asked = plant.nodes if side == "plant" else cluster.replicas()

    def well_status():
        status = json.loads(weir("status", "--json", *asked.target).stdout)
        assert not unready_in(show(status, tmp_path))
        return status

    def gated_status():
        status = asked.status()
        if side == "plant":
            assert emptied.name in status["nodes_not_ready"]
            return emptied.name not in status["nodes_down"] and status
        return "gated" in asked.replica_states() and status

    well = wait_until(well_status, "a site that is well")
    away.kill()  # which holds the gate shut
    emptied.wipe()
    emptied.start()
    gated = wait_until(gated_status, "a gated node")
    assert emptied.name in unready_in(show(gated, tmp_path))

    # A node that copies from two peers is gated too, but raises no alarm.
    if side == "plant":
        well["nodes_not_ready"] = [emptied.name]
    else:
        replicas = well["chains"][0]["replica_details"]
        next(one for one in replicas if one["node"] == emptied.name)["state"] = "gated"
    shown = show(well, tmp_path)
    assert shown.returncode == 1 and emptied.name in unready_in(shown)

    away.start()
    wait_until(well_status, "the end of the copy")


def test_commands_take_the_list_of_nodes_that_the_collector_takes(cluster, tmp_path):
    plant = cluster.substations[0]
    dead, *_ = plant.nodes
    dead.kill()
    plant.leader()
    target = ["--url", ",".join(node.http for node in plant.nodes), "--token", dead.token]
    (tmp_path / "a.lp").write_text("m v=7 1700000000000000000\n")
    weir("load", tmp_path / "a.lp", "--db", "d", *target)
    assert "7" in weir("query", "SELECT value FROM samples", *target).stdout
    assert dead.name in weir("status", *target, check=False).stdout
