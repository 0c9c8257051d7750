"""What an operator does at a substation, and what its nodes do by themselves."""

import json
import threading

import pytest

from harness import free_hosts, wait_until, weir
from harness.lone_plant import LonePlant

SMALL_BUDGET = {"budget.outage": "10s", "budget.catch_up": "4s"}
VALUES = "SELECT value FROM samples WHERE db = '' ORDER BY key, time_ns"
AUDIT = "SELECT action FROM audit ORDER BY time"


@pytest.fixture
def plant(tmp_path):
    with LonePlant(tmp_path, SMALL_BUDGET) as lone:
        yield lone


def command(node, *arguments, check=True):
    return weir(*arguments, *node.target, check=check)


def rows(node, query):
    return wait_until(lambda: node.sql(query), query)["rows"]


def test_without_a_quorum_writes_get_503_and_health_fails(plant):
    plant.start()
    survivor = plant.leader()
    for node in plant.followers():
        node.kill()
    response = survivor.post("/write", "m v=1 1\nbad")
    assert response.status == 503
    # Telegraf would drop the batch for either phrase.
    assert "partial write" not in response.text and "unable to parse" not in response.text
    wait_until(lambda: survivor.get("/health").status == 503)


def move(node, host):
    node.command += ["--set", f"node.peer_listen={host}"]
    node.command += ["--set", f"peers.{node.name}.url=http://{host}"]


@pytest.mark.parametrize("starts_first", [False, True])
def test_a_dead_node_is_replaced_at_a_new_address(plant, starts_first):
    plant.start()
    plant.write("m v=1 1")
    leader = plant.leader()
    dead, other = plant.followers()
    new_port = free_hosts(1)
    assert (
        "running" in command(leader, "replace", dead.name, f"http://{new_port}", check=False).stderr
    )

    dead.wipe()
    plant.write("m v=2 2")
    replace = ("replace", dead.name, f"http://{new_port}")
    move(dead, new_port)
    if starts_first:
        dead.start()
    wait_until(lambda: command(leader, *replace))
    if not starts_first:
        dead.start()
    wait_until(lambda: dead.status()["role"] == "follower")

    # The new address outlives a restart, and the new node makes a quorum.
    other.restart()
    wait_until(lambda: other.status()["role"] == "follower")
    leader.kill()
    plant.write("m v=3 3")
    assert rows(dead, VALUES) == [[1], [2], [3]]
    assert rows(dead, AUDIT) == [["replace"]]


def test_a_replaced_nodes_address_outlives_a_blackout_and_an_emptied_survivor(plant):
    plant.start()
    plant.write("m v=1 1")
    leader = plant.leader()
    dead, other = plant.followers()
    new_port = free_hosts(1)
    dead.wipe()
    move(dead, new_port)
    wait_until(lambda: command(leader, "replace", dead.name, f"http://{new_port}"))
    for node in plant.nodes:
        node.kill()
    for node in plant.nodes:
        node.start()
    plant.write("m v=2 2")
    assert wait_until(lambda: rows(dead, VALUES)) == [[1], [2]]

    other.wipe()
    other.start()
    assert wait_until(lambda: rows(other, VALUES)) == [[1], [2]]


def test_a_gated_node_says_whom_it_waits_for_and_can_be_overridden(plant):
    plant.start()
    plant.write("m v=1 1")
    dead, *survivors = plant.nodes
    for node in plant.nodes:
        node.kill()
    for node in survivors:
        node.start()
    for node in survivors:
        wait_until(lambda: any(dead.name in alarm["message"] for alarm in node.status()["alarms"]))
        assert command(node, "override", check=False).returncode == 1
        assert node.status()["role"] == "gated"
    for node in survivors:
        said = command(node, "override", "--confirm").stdout
        assert "Overridden" in said and "empty the peer" not in said
    plant.write("m v=2 2")
    assert rows(survivors[0], VALUES) == [[1], [2]]
    wait_until(lambda: rows(survivors[0], AUDIT) == [["override"]] * 2)


def test_a_revoked_token_stays_revoked_on_an_emptied_node(plant):
    plant.start()
    node = plant.followers()[0]
    kept, revoked = (
        command(node, "token", "add", name, "--role", "write").stdout.strip() for name in "ab"
    )
    command(node, "token", "revoke", "b")
    node.wipe()
    node.start()
    wait_until(lambda: node.post("/write", "m v=1", token=kept).status == 204)
    verdicts = wait_until(lambda: {node.post("/write", "m v=1", token=revoked).status} - {503})
    assert verdicts == {401}


def miss_a_revocation(plant):
    """Gives a revoked admin token, a node that still has it, and its two paused peers."""
    plant.start()
    plant.write("m v=1 1")
    leader, (other, lone) = plant.leader(), plant.followers()
    secret = command(leader, "token", "add", "eve", "--role", "admin").stdout.strip()
    wait_until(lambda: b"token/eve" in (lone.data / "checkpoint").read_bytes(), "a checkpoint")
    lone.kill()
    wait_until(lambda: leader.status()["nodes_down"], "the node's silence")
    said = command(leader, "token", "revoke", "eve").stderr
    for node in (leader, other):
        node.pause()
    lone.start()
    assert lone.get("/status", token=secret).status == 200
    return secret, lone, (leader, other), said


def test_a_node_that_missed_a_revocation_is_named_and_obeys_no_admin(plant):
    secret, lone, _, said = miss_a_revocation(plant)
    assert lone.get("/admin/tokens", token=secret).status == 503
    assert lone.name in said


@pytest.mark.parametrize(
    "path, body",
    [("/admin/tokens?name=heir&role=admin", ""), ("/sql", VALUES), ("/write", "m v=9 9")],
)
def test_a_revoked_admin_gets_nothing_as_the_plant_is_joined_again(plant, path, body):
    secret, lone, others, _ = miss_a_revocation(plant)
    threading.Timer(0.2, lambda: [node.resume() for node in others]).start()
    assert lone.post(path, body, token=secret).status in (401, 403, 503)
    assert [9] not in wait_until(lambda: others[0].sql(VALUES))["rows"]
    assert "heir" not in wait_until(lambda: command(others[0], "token", "list").stdout)


def test_a_revoked_admin_overrides_no_gate_after_a_blackout(tmp_path):
    with LonePlant(tmp_path, {}) as plant:  # whose seals, with their checkpoints, are rare
        plant.start()
        node = plant.leader()
        heir = command(node, "token", "add", "heir", "--role", "admin").stdout.strip()
        for name in node.get("/admin/tokens").json().keys() - {"heir"}:
            node.request("DELETE", f"/admin/tokens?name={name}", token=heir).ok()
        checkpoint = node.data / "checkpoint"
        wait_until(lambda: f"token/{name}".encode() in checkpoint.read_bytes(), "a checkpoint", 10)
        for stopped in plant.nodes:
            stopped.kill()
        node.start()
        assert node.post("/admin/override").status in (401, 503)
        wait_until(lambda: node.get("/status", token=heir).ok().json()["waiting_for"], "the gate")
        assert node.post("/admin/override").status == 401
        assert node.post("/admin/override", token=heir).status == 200


def test_a_node_that_has_yet_to_learn_a_token_does_not_make_telegraf_drop_its_batch(plant):
    plant.start()
    leader, (node, other) = plant.leader(), plant.followers()
    token = command(node, "token", "add", "collector", "--role", "write").stdout.strip()
    for stopped in (leader, other):
        stopped.kill()
    node.wipe()
    node.start()
    answers = {wait_until(lambda: node.post("/write", "m v=1", token=token).status)}
    for stopped in (leader, other):
        stopped.start()
    wait_until(
        lambda: answers.add(node.post("/write", "m v=1", token=token).status) or 204 in answers
    )
    assert answers == {503, 204}


def test_nodes_start_on_a_built_history_and_an_emptied_one_copies_its_spans(plant):
    settings = [f"--set={key}={value}" for key, value in SMALL_BUDGET.items()]
    folders = [node.data for node in plant.nodes[:2]]
    options = ["--source", "s01", "--length", "1m", "--rate", 50_000, *settings]
    built = json.loads(weir("history", *folders, *options).stdout)
    assert built["rows"] == pytest.approx(60 * 50_000, rel=0.02)
    plant.start()
    empty = plant.nodes[2]
    wait_until(lambda: empty.status()["rows"] == built["rows"])
    # The log moves on only after the spans are stored.
    wait_until(lambda: empty.status()["log_first"] > built["last"] / 2)
    query = "SELECT count(*), bit_xor(hash(key, field, time_ns, value, text_value)) FROM samples"
    assert rows(empty, query) == rows(plant.nodes[0], query)


def test_a_plant_that_starts_on_a_built_history_has_no_retention_to_confirm(plant):
    folders = [node.data for node in plant.nodes]
    weir("history", *folders, "--source", "s01", "--length", "5s", "--rate", 100)
    plant.start()

    def review_once_the_nodes_agree():
        said = command(plant.leader(), "retention", check=False).stdout
        return "30d" in said and said

    said = wait_until(review_once_the_nodes_agree)
    assert "--confirm" not in said
    for node in plant.nodes:
        assert "retention_unconfirmed" not in [alarm["code"] for alarm in node.status()["alarms"]]


def test_a_delete_is_a_dry_run_until_confirmed_and_then_crosses_in_order(cluster):
    plant = cluster.substations[0]
    node = plant.followers()[0]
    plant.write("m,bay=7 v=1 1\nm,bay=7 v=2 2\nm,bay=7 v=3 3\nm,bay=8 v=4 2")
    delete = ("delete", "m,bay=7", "--from", "1", "--until", "1970-01-01T00:00:00.000000003Z")
    assert "Would delete 2 samples of 1 series" in command(node, *delete).stdout
    assert node.post("/delete?key=m&feild=x&from=0&until=9&confirm=true").status == 400
    assert rows(node, VALUES) == [[1], [2], [3], [4]]

    assert "Deleted 2 samples" in command(node, *delete, "--confirm").stdout
    plant.write("m,bay=7 v=5 2")
    cluster.wait_for_rows(VALUES, [[5], [3], [4]])
    assert cluster.rows(AUDIT + " DESC LIMIT 1") == [["delete"]]
