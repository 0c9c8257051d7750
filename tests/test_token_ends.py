"""A token that has been revoked or has expired stays so, whatever was under way."""

import contextlib
import http.client
import http.server
import json
import shutil
import threading
import time
import urllib.parse

import psycopg
import pytest
from test_plant_restore import verdict
from test_scoped_tokens import add, ask

from harness import free_hosts, wait_until, weir
from harness.clocks import Clocks
from harness.releases import SECOND

LONG = "SELECT 'long', range FROM range(20000000)"


def begin_long_answer(node, token):
    address = urllib.parse.urlsplit(node.http)
    link = http.client.HTTPConnection(address.hostname, address.port, timeout=60)
    link.request("POST", "/sql?format=csv", LONG, {"Authorization": f"Token {token}"})
    answer = link.getresponse()
    assert answer.status == 200
    return answer


def final_status(node, token):
    return wait_until(lambda: (status := ask(node, token, "SELECT 1").status) < 500 and status)


def restore(nodes, backup, keep, run=weir):
    for node in nodes:
        node.wipe()
    for node in nodes:
        run("restore", backup, "--confirm", "--keep", keep, "--config", node.folder / "weir.toml")
    for node in nodes:
        node.start()


def renew_machines(nodes):
    for node in nodes:
        node.wipe()
        (node.folder / "access").unlink()


def test_a_revocation_cuts_an_answer_that_is_under_way(shared_cluster):
    node = shared_cluster.office[0]
    answer = begin_long_answer(node, add(node, "leaver"))
    weir("token", "revoke", "leaver", *node.target)
    with pytest.raises((http.client.IncompleteRead, ConnectionError)):
        answer.read()


def test_a_node_that_is_cut_off_resumes_no_cursor_gives_no_span_and_denies_no_token(cluster):
    node, *others = cluster.office
    gateway = add(node, "gateway", role="gateway")
    with psycopg.connect(
        node.pg, user="ada", password=add(node, "ada"), autocommit=True
    ) as session:
        session.execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM range(10)")
        for other in others:
            other.pause()
        wait_until(lambda: ask(node, node.token, "SELECT 1").status == 503, "the peers to stop")
        with pytest.raises(psycopg.Error, match="revoked token"):
            session.execute("FETCH 1 FROM c")
    assert "revoked token" in node.post("/door/fetch", token=gateway).text
    assert ask(node, "weir_" + "0" * 48, "SELECT 1").status == 503
    with pytest.raises(psycopg.Error, match="may not know"):
        psycopg.connect(node.pg, user="newcomer", password="weir_0")


@pytest.mark.parametrize("site", ["office", "plant"])
def test_one_clock_neither_ends_a_token_nor_revives_it(cluster, tmp_path, site):
    nodes = cluster.office if site == "office" else cluster.substations[0].nodes
    node = nodes[0]
    token = add(node, "guest", "--expires", "30m")
    distant = add(node, "distant", "--expires", "5h", role="write")
    clocks = Clocks(nodes, tmp_path)
    clocks.set([node], 3600)
    assert node.get("/status", token=token).status == 503
    clocks.set([node], 0)
    assert final_status(node, token) == 200
    clocks.set(nodes[1:], 6 * 3600)
    wait_until(lambda: node.get("/status", token=token).status == 401, "the expiry")
    clocks.set(nodes, 0)
    wait_until(
        lambda: node.get("/status", token=distant).status == 403, "the token beyond the leap"
    )
    assert node.get("/status", token=token).status == 401


def test_a_step_of_its_own_clock_counts_at_once_on_a_node_that_has_run_for_a_while(
    cluster, tmp_path
):
    node = cluster.office[0]
    token = add(node, "guest", "--expires", "30m")
    clocks = Clocks([node], tmp_path)
    settled_at = time.monotonic() + 3
    wait_until(lambda: final_status(node, token) == 200 and time.monotonic() > settled_at)
    clocks.set([node], 3600)
    assert node.get("/status", token=token).status == 503


def test_a_start_under_fast_clocks_ends_no_token(cluster, tmp_path):
    node = cluster.office[0]
    tokens = [add(node, f"{role}s", "--expires", "30d", role=role) for role in ("read", "admin")]
    clocks = Clocks(cluster.office, tmp_path)
    assert [final_status(node, token) for token in tokens] == [200, 200]
    for one in cluster.office:
        one.kill()
    clocks.set(cluster.office, 365 * 86400)
    for one in cluster.office:
        one.start(env=clocks.environment(one))
    assert final_status(node, cluster.token) == 200

    def statuses():
        return {node.get("/status", token=token).status for token in tokens}

    assert statuses() <= {401, 503}
    # An office that only doubts the tokens answers 503 until the time is up.
    with contextlib.suppress(AssertionError):
        wait_until(lambda: statuses() == {401}, "the expiry", 30)
    clocks.set(cluster.office, 0)
    assert [final_status(node, token) for token in tokens] == [200, 200]


@pytest.mark.parametrize("site", ["office", "plant"])
def test_a_slow_clock_serves_no_token_whose_end_is_yet_to_be_recorded(cluster, tmp_path, site):
    slow, *others = nodes = cluster.office if site == "office" else cluster.substations[0].nodes
    token = add(slow, "locum", "--expires", "5h", role="admin")
    clocks = Clocks(nodes, tmp_path)
    clocks.set(others, 10 * 3600)
    wait_until(lambda: "site's clocks" in slow.get("/status", token=token).text, "the refusal")
    for node in [slow, *others[1:]]:
        node.kill()
    slow.start(env=clocks.environment(slow))
    if site == "plant":
        assert slow.get("/status", token=token).status == 503
    wait_until(lambda: "site's clocks" in slow.get("/status", token=token).text, "one peer's word")


def test_an_alarm_comes_before_a_writers_token_expires(shared_cluster):
    node = shared_cluster.substations[0].nodes[0]
    for name, length in [("lasting", "30d"), ("brief", "6d")]:
        assert verdict(node, add(node, name, "--expires", length, role="write")) == 204
    [alarm] = wait_until(
        lambda: [one for one in node.status()["alarms"] if one["code"] == "token_expiring"]
    )
    assert "brief" in alarm["message"] and "lasting" not in alarm["message"]
    weir("token", "revoke", "brief", *node.target)
    wait_until(lambda: "token_expiring" not in str(node.status()["alarms"]), "its end")


class TokensWithoutLimits(http.server.BaseHTTPRequestHandler):
    """As a node of 0.3.0 or earlier, which ignores the parameters that it does not know."""

    def answer(self):
        given = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        tokens = reply = self.server.tokens
        if self.command == "POST":
            tokens[given["name"]], reply = given["role"], {"token": "weir_secret"}
        if self.command == "DELETE":
            del tokens[given["name"]]
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())

    do_GET = do_POST = do_DELETE = answer


def test_a_limit_that_an_earlier_release_would_drop_is_refused():
    with http.server.HTTPServer(("127.0.0.1", 0), TokensWithoutLimits) as node:
        node.tokens = {}
        threading.Thread(target=node.serve_forever, daemon=True).start()
        target = ("--url", f"http://127.0.0.1:{node.server_port}", "--token", "admin")
        done = weir(
            "token", "add", "acme", "--role", "read", "--match", "m *", *target, check=False
        )
        node.shutdown()
    assert (done.returncode, done.stdout) == (1, "") and "cannot limit" in done.stderr
    assert node.tokens == {}


def test_sensors_copy_sends_no_token_to_an_office_that_it_is_not_for(shared_cluster):
    one, other = shared_cluster.office[:2]
    assert (
        "--to-token" in weir("sensors", "copy", "--to", other.http, *one.target, check=False).stderr
    )


@pytest.mark.parametrize("site", ["office", "plant"])
def test_a_revocation_that_most_machines_cannot_note_fails(cluster, site):
    nodes = cluster.office if site == "office" else cluster.substations[0].nodes
    token = add(nodes[0], "eve")
    for node in nodes[1:]:
        file = node.folder / ("access" if site == "office" else "revoked")
        wait_until(lambda: file.unlink(missing_ok=True) or file.mkdir() or True)
    done = weir("token", "revoke", "eve", *nodes[0].target, check=False)
    assert done.returncode == 1 and "a restore could undo it" in done.stderr
    assert final_status(nodes[0], token) == 401


def test_a_restored_plant_node_that_missed_a_revocation_never_obeys_that_token(cluster, tmp_path):
    *others, absent = nodes = cluster.substations[0].nodes
    token = add(absent, "eve", role="write")
    for node in nodes:
        node.back_up(tmp_path / node.name)
    for node in nodes:
        node.start()
    for node in nodes:
        assert verdict(node, token) == 204
    absent.stop()
    wait_until(lambda: others[0].request("DELETE", "/admin/tokens?name=eve").status in (204, 404))
    for node in nodes:
        node.restore(tmp_path / node.name)
    absent.start()
    starting = threading.Thread(target=lambda: [node.start() for node in others])
    starting.start()
    status = verdict(absent, token)
    starting.join()
    assert status in (401, 403)


def test_a_second_restore_keeps_what_was_revoked_after_the_first(cluster, tmp_path):
    node = cluster.office[0]
    token, key = add(node, "eve"), cluster.chain()["keys"][0]
    wait_until(lambda: weir("backup", tmp_path, *node.target))
    renew_machines(cluster.office)
    restore(cluster.office, tmp_path, "demo,eve,s01")
    wait_until(lambda: weir("token", "revoke", "eve", *node.target))
    weir("source", "revoke-key", "s01", key, *node.target)
    with pytest.raises(AssertionError, match="eve is not in that list"):
        restore(cluster.office, tmp_path, "demo,eve,s01")
    restore(cluster.office, tmp_path, "demo,s01")
    assert final_status(node, token) == 401
    assert cluster.chain()["keys"] == []


def test_a_drained_machine_restores_only_with_a_list(cluster, tmp_path):
    first, *_, last = cluster.office
    wait_until(lambda: weir("backup", tmp_path, *first.target))
    weir("node", "drain", last.name, *first.target)
    wait_until(lambda: last.status()["nodes"][-1]["state"] == "drained", "the drain")
    last.wipe()
    words = ("restore", tmp_path, "--confirm", "--config", last.folder / "weir.toml")
    assert "--keep" in weir(*words, check=False).stderr


@pytest.mark.parametrize("was_restored", [False, True])
def test_the_note_of_a_drill_changes_nothing_in_the_office(start_cluster, tmp_path, was_restored):
    site, drill = start_cluster(), start_cluster()
    node = site.office[0]
    token = add(node, "billing")
    wait_until(lambda: weir("backup", tmp_path, *node.target))
    renew_machines(drill.office)
    restore(drill.office, tmp_path, "demo")
    note = drill.office[0].folder / "access"
    wait_until(note.exists, "the drill's note")
    if was_restored:
        renew_machines(site.office)
        restore(site.office, tmp_path, "demo,billing,s01")
        assert final_status(node, token) == 200
    node.kill()
    shutil.copy(note, node.folder)
    node.start()
    assert final_status(node, token) == 200
    assert node.status()["chains"][0]["keys"]


def test_what_a_drill_left_out_can_be_kept_in_a_later_restore(cluster, tmp_path):
    node = cluster.office[0]
    token = add(node, "billing")
    wait_until(lambda: weir("backup", tmp_path, *node.target))
    renew_machines(cluster.office)
    restore(cluster.office, tmp_path, "demo")
    wait_until((node.folder / "access").exists, "the drill's note")
    restore(cluster.office, tmp_path, "demo,billing,s01")
    assert final_status(node, token) == 200
    assert cluster.chain()["keys"]


def test_a_note_from_after_a_change_of_addresses_counts_at_the_former_ones(cluster, tmp_path):
    node = cluster.office[0]
    token = add(node, "eve")
    node.back_up(tmp_path / "copy")
    node.start()
    wait_until(lambda: weir("token", "revoke", "eve", *node.target))
    node.kill()
    written = (node.folder / "access").read_bytes()
    node.start(*[f"--set=peers.{one.name}.url=http://{free_hosts(1)}" for one in cluster.office])
    wait_until(lambda: (node.folder / "access").read_bytes() != written, "the new note")
    for one in cluster.office:
        one.kill()
    node.restore(tmp_path / "copy")
    node.start()
    assert node.get("/status", token=token).status == 401


def newer_data_after_a_rollback(site, released):
    node, backup = site.office[0], site.folder / "backup"
    wait_until(lambda: add(node, "eve"))
    wait_until(lambda: released("backup", backup, *node.target))
    node.back_up(site.folder / "aside")
    renew_machines(site.office)
    restore(site.office, backup, "demo,eve,s01", released)
    wait_until(lambda: released("token", "revoke", "eve", *node.target))
    node.restore(site.folder / "aside")


def test_newer_data_does_not_start_over_what_was_revoked_during_a_rollback(old_site):
    node = old_site(SECOND, newer_data_after_a_rollback).office[0]
    refusal = weir("office", "--config", node.folder / "weir.toml", check=False, timeout=60)
    assert "revoked the token eve" in refusal.stderr


def plant_with_a_token(site, released):
    site.substations[0].write("m v=1 1")
    return add(site.substations[0].nodes[0], "eve", role="write")


def test_a_copy_of_an_early_release_on_new_machines_revives_no_token(old_site, tmp_path):
    site = old_site(SECOND, plant_with_a_token)
    nodes, token = site.substations[0].nodes, site.facts
    for node in nodes:
        node.back_up(tmp_path / node.name)
    for node in nodes:
        node.start()
    wait_until(lambda: nodes[0].request("DELETE", "/admin/tokens?name=eve").status in (204, 404))
    for node in nodes:
        node.restore(tmp_path / node.name)
        (node.folder / "revoked").unlink()
        config = ("--config", node.folder / "weir.toml")
        assert "weir token keep" in weir("plant", *config, check=False, timeout=60).stderr
        assert "revoked eve" in weir("token", "keep", "demo", *config).stdout
    for node in nodes:
        node.start()
    assert verdict(nodes[0], token) == 401
    assert verdict(nodes[0], nodes[0].token) == 204


def test_nor_does_a_mirror_whose_folders_are_older_than_its_data(start_cluster):
    plant = start_cluster().substations[0]
    node = plant.nodes[0]
    plant.write("m v=1 1")
    node.kill()
    # No archive keeps the ages of folders. Up to 0.2.0, a node had neither of these files.
    (node.data / "revoked-file-id").unlink()
    (node.folder / "revoked").unlink()
    config = ("--config", node.folder / "weir.toml")
    assert "starts without a list" in weir("token", "keep", "demo", *config, check=False).stderr
    time.sleep(0.1)
    for segment in list((node.data / "log/entries").iterdir()):
        shutil.copy(segment, segment.with_suffix(".new")).rename(segment)
    assert "weir token keep" in weir("plant", *config, check=False, timeout=60).stderr
