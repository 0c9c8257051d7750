"""The office's own duties, on running processes: outages, forks, moves, keys and backups."""

import shutil
import threading
import time

import pytest

from harness import Node, free_hosts, wait_until, weir

SMALL_BUDGET = {"budget.outage": "5s", "budget.catch_up": "2s", "budget.outages": 1}


def command(cluster, *arguments, check=True):
    node = next(node for node in cluster.office if node.up)

    def attempt():
        result = weir(*arguments, *node.target, check=False)
        assert "no leader" not in result.stderr and "replicas of" not in result.stderr
        return result

    result = wait_until(attempt, f"answer to {arguments}")
    assert not check or result.returncode == 0, result.stderr
    return result


def values(cluster):
    query = "SELECT value FROM samples WHERE db = '' ORDER BY time_ns"
    return [row[0] for row in cluster.rows(query)]


def alarm_codes(chain):
    return [alarm["code"] for alarm in chain["alarms"]]


def wait_all_open(cluster):
    def all_open():
        chains = next(node for node in cluster.office if node.up).status()["chains"]
        return all([r["state"] for r in c["replica_details"]] == ["open"] * 3 for c in chains)

    wait_until(all_open, "three open replicas of each chain")


class Reader(threading.Thread):
    """Asks the given nodes in turn. No query may fail or go backward."""

    def __init__(self, nodes):
        super().__init__()
        self.nodes, self.answers, self.faults, self.ending = nodes, 0, [], threading.Event()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.ending.set()
        self.join()
        assert not self.faults
        assert self.answers > 0

    def run(self):
        seen = {}
        while not self.ending.wait(0.05):
            node = self.nodes[self.answers % len(self.nodes)]
            try:
                sources = node.sql("SELECT count(*) FROM samples")["sources"]
                for name, source in sources.items():
                    assert source["position"] >= seen.get(name, 0), f"{name} went backward"
                    seen[name] = source["position"]
            except (AssertionError, OSError) as error:
                self.faults.append(f"{node}: {error}")
            self.answers += 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_losing_a_node_stops_neither_intake_nor_queries(cluster, start_load, fault):
    load = start_load(cluster.substations[0], rate=2000)
    wait_all_open(cluster)
    victim = cluster.replicas()[0]
    with Reader([node for node in cluster.office if node is not victim]):
        getattr(victim, fault)()
        cluster.wait_current(cluster.substations[0])
        other = next(node for node in cluster.office if node.up)
        wait_until(lambda: "office_node_down" in alarm_codes(other.status()), "an alarm")
        victim.start() if fault == "kill" else victim.resume()
        wait_all_open(cluster)
    load.stop()
    load.check(cluster)


def test_status_and_metrics_are_alike_on_every_node(shared_cluster):
    shared_cluster.wait_current(shared_cluster.substations[0])
    for node in shared_cluster.office:

        def knows_all(node=node):
            chains = node.get("/status?history=1").json()["chains"]
            assert [(c["source"], c["state"]) for c in chains] == [("s01", "live"), ("s02", "live")]
            assert all(c["lag_s"] is not None and c.get("history") for c in chains)
            assert chains[0]["plant"]["nodes"] == 3 and len(chains[0]["replicas"]) == 3
            return node.metrics()['weir_chain_state{source="s02",state="live"}'] == 1

        wait_until(knows_all, f"status on {node}")
        assert node.get("/status", token="").status == 401
        assert node.request("PUT", "/files/x", b"x" * 99, token="").status == 401
        assert node.request("PUT", "/files/x", b"x" * 99).status == 400


def test_a_survivor_that_restarts_answers_again_without_the_dead_node(cluster):
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    dead, restarted, _ = cluster.replicas()
    dead.kill()
    wait_until(lambda: "office_node_down" in alarm_codes(restarted.status()), "the alarm")
    restarted.restart()
    query = "SELECT value FROM samples WHERE db = ''"
    assert wait_until(lambda: restarted.sql(query), "answer")["rows"] == [[1]]


def test_so_it_does_if_a_further_node_restarts_with_it(cluster):
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    dead, restarted, _ = cluster.replicas()
    further = next(node for node in cluster.office if node not in cluster.replicas())
    for node in (dead, restarted, further):
        node.kill()
    for node in (restarted, further):
        node.start()
    assert values(cluster) == [1]


def test_a_rebuilt_plant_forks_its_chain_until_a_new_lineage(cluster):
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    for node in plant.nodes:
        node.wipe()
    for node in plant.nodes:
        node.start()
    plant.write("m value=2 2")
    assert "forked" in alarm_codes(cluster.wait_for_state("s01", "forked"))
    for node in cluster.replicas():
        node.restart()
    assert values(cluster) == [1]
    assert cluster.sql("SELECT 1 FROM samples")["sources"]["s01"]["state"] == "forked"

    def ruled():
        arguments = ("source", "new-lineage", "s01", "--order", "after", "--reason", "new disks")
        return command(cluster, *arguments, check=False).returncode == 0

    wait_until(ruled, "a new lineage")
    cluster.wait_current(plant)
    assert values(cluster) == [1, 2]
    assert cluster.chain()["breaks"][0]["reason"] == "new disks"
    assert cluster.rows("SELECT count(*) FROM audit WHERE action = 'new-lineage'") == [[1]]


def test_a_restored_plant_undoes_no_correction_or_deletion(cluster, tmp_path):
    plant = cluster.substations[0]
    at_plant = ("--url", plant.nodes[0].http, "--token", cluster.token)

    def delete(key):
        period = ("--from", "1970-01-01T00:00:00Z", "--until", "1971-01-01T00:00:00Z")
        weir("delete", key, *period, "--confirm", *at_plant)

    def shown(what):
        return [row[0] for row in cluster.rows(f"SELECT {what} WHERE db = '' ORDER BY key, time")]

    def while_stopped(act):
        for node in plant.nodes:
            node.kill()
        for index, node in enumerate(plant.nodes):
            act(node.data, tmp_path / f"backup{index}")
        for node in plant.nodes:
            node.start()

    def restore(data, backup):
        shutil.rmtree(data)
        shutil.copytree(backup, data)

    plant.write("m,id=corrected value=100 1\nm,id=deleted value=7 1\nm,id=rewritten value=8 1")
    delete("m,id=rewritten")
    cluster.wait_current(plant)
    while_stopped(shutil.copytree)
    plant.write("m,id=corrected value=110 1\nm,id=rewritten value=9 1")
    delete("m,id=deleted")
    cluster.wait_current(plant)

    expected = [110, 9]
    for value in (2, 3):  # the same backup twice
        while_stopped(restore)
        plant.write(f"m,id=then value={value} {value}")
        expected.append(value)
        cluster.wait_for_state("s01", "forked")
        ruling = ("source", "new-lineage", "s01", "--order", "after", "--reason", "restored")
        wait_until(lambda r=ruling: command(cluster, *r, check=False).returncode == 0, "a ruling")
        wait_until(lambda v=value: v in values(cluster), "the new history")
        assert shown("value FROM samples") == expected
        assert shown("value FROM latest") == [110, 9, value]
        assert shown("new_value FROM corrections") == [110, 9]
        assert shown("revision FROM corrections") == [1, 1]
        assert cluster.rows("SELECT count(*) FROM audit WHERE action = 'delete'") == [[2]]


def new_office_node(cluster, name):
    """Set up as the first node is, at addresses of its own."""
    model = cluster.office[0]
    folder = model.folder.parent / name
    shutil.copytree(model.folder, folder, ignore=shutil.ignore_patterns("data", "*.log"))
    port = int(free_hosts(1).rpartition(":")[2])
    http, peer, pg = (f"127.0.0.1:{port + offset}" for offset in range(3))
    settings = {
        "node.name": name,
        "node.listen": http,
        "node.peer_listen": peer,
        "node.pg_listen": pg,
        f"peers.{name}.url": f"http://{peer}",
        f"peers.{name}.http": f"http://{http}",
    }
    argv = [model.command[0], "office", "--config", str(folder / "weir.toml")]
    for key, value in settings.items():
        argv += ["--set", f"{key}={value}"]
    entry = {"http": f"http://{http}", "command": argv, "data": folder / "data"}
    node = Node(entry | {"log": folder / "weir.log"}, cluster.token)
    cluster.office.append(node)
    node.start()
    return node, ["--peer-url", f"http://{peer}", "--http", node.http]


def test_nodes_are_drained_and_replaced_under_load(cluster, start_load):
    load = start_load(cluster.substations[0], rate=2000)
    wait_all_open(cluster)
    drained, dead, _ = cluster.replicas()

    def is_done_with(node):
        listed = next(n for n in cluster.office[-1].status()["nodes"] if n["name"] == node.name)
        return listed["state"] == "drained"

    with Reader([node for node in cluster.office if node not in (drained, dead)]):
        command(cluster, "node", "drain", drained.name)
        wait_until(lambda: is_done_with(drained), "the end of the drain")
        wait_all_open(cluster)
        drained.kill()

        dead.kill()
        heir, addresses = new_office_node(cluster, "office7")
        command(cluster, "node", "replace", dead.name, heir.name, *addresses)
        wait_until(lambda: dead.http not in cluster.chain()["replicas"], "the move")
        wait_all_open(cluster)
    load.stop()
    load.check(cluster)
    assert heir.sql("SELECT count(*) FROM audit WHERE action = 'replica moved'")["rows"] == [[2]]


def test_keys_and_tokens_change_on_every_node_without_a_restart(cluster):
    plant = cluster.substations[0]
    key = cluster.chain()["keys"][0]
    command(cluster, "source", "revoke-key", "s01", key[:16])
    for node in cluster.office:
        wait_until(lambda node=node: node.status()["chains"][0]["keys"] == [], "the revocation")
    plant.write("m value=1 1")
    wait_until(lambda: "files_not_enrolled" in alarm_codes(cluster.office[0].status()), "an alarm")
    assert values(cluster) == []
    command(cluster, "source", "add-key", "s01", key)
    cluster.wait_current(plant)
    assert values(cluster) == [1]

    command(cluster, "source", "enrol", "s02", f"s02={key}")
    cluster.wait_for_rows("SELECT source FROM chains ORDER BY 1", [["s01"], ["s02"]])
    assert "already" in command(cluster, "source", "enrol", "s02", key, check=False).stderr

    secret = command(cluster, "token", "add", "ada", "--role", "read").stdout.strip()
    last = cluster.office[-1]
    wait_until(lambda: last.get("/status", token=secret).status == 200, "the new token")
    assert last.post("/admin/office/drain-node?node=office1", token=secret).status == 403
    last.restart()
    assert last.get("/status", token=secret).status == 200


def test_a_node_that_slept_through_an_enrolment_never_answers_without_the_source(cluster):
    sleeper = cluster.office[-1]
    sleeper.sql("FROM chains")
    sleeper.pause()
    time.sleep(4)  # until the others take it for dead
    command(cluster, "source", "enrol", "s02", "s02=" + cluster.chain()["keys"][0])
    enrolled = [["s01"], ["s02"]]
    query = "SELECT source FROM chains ORDER BY 1"
    wait_until(lambda: cluster.office[0].sql(query)["rows"] == enrolled, "the new chain")
    sleeper.kill()

    for node in cluster.office[:-1]:
        node.pause()
    sleeper.start()
    refusal = sleeper.post("/sql", "SELECT * FROM samples WHERE source = 's02'")
    assert refusal.status == 503 and "every source" in refusal.text
    threading.Timer(0.3, lambda: [node.resume() for node in cluster.office[:-1]]).start()
    assert sleeper.sql(query)["rows"] == enrolled


def test_a_restored_office_rejoins_with_a_resend_code(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_BUDGET)
    plant, backup = cluster.substations[0], tmp_path / "backup"
    for value in (1, 2):
        plant.write(f"m value={value} {value}")
        cluster.wait_current(plant)
        time.sleep(3)  # for a seal, so that the second backup has a file to keep
        said = command(cluster, "backup", backup).stdout
    assert "s01: through position" in said and " 0 files kept" not in said
    assert "neither empty" in command(cluster, "backup", tmp_path, check=False).stderr
    config = cluster.office[0].folder / "weir.toml"
    assert weir("restore", backup, "--confirm", "--config", config, check=False).returncode != 0

    plant.write("m value=3 3")
    for node in cluster.office:
        node.wipe()
        weir("restore", backup, "--confirm", "--config", node.folder / "weir.toml")
    time.sleep(12)  # longer than the plant sends anything again unasked
    for node in cluster.office:
        node.start()
    halt = cluster.wait_for_state("s01", "halted")["alarms"][0]
    assert values(cluster) == [1, 2]

    weir("resend", halt["resend_code"], *plant.nodes[0].target)
    cluster.wait_for_state("s01", "live")
    assert values(cluster) == [1, 2, 3]
