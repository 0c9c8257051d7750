"""Tokens, roles, ports and limits, on running nodes."""

import concurrent.futures
import contextlib
import gzip
import json
import resource
import select
import socket
import ssl
import subprocess
import threading
import urllib.parse

import psycopg
import pytest
from test_forks import rule, with_all_stopped

from harness import Cluster, free_hosts, site_nodes, wait_until, weir


def admin(node, *arguments, check=True):
    return weir(*arguments, *node.target, check=check)


def test_no_port_serves_a_stranger(shared_cluster):
    plant = shared_cluster.substations[0]
    for node in shared_cluster.nodes():
        for path in ("/status", "/metrics", "/stats", "/admin/tokens"):
            assert node.get(path, token="").status == 401
    for node, path in [
        (plant.nodes[0], "/write"),
        (shared_cluster.office[0], "/sql"),
        (plant.relay, "/faults"),
    ]:
        assert node.post(path, "x", token="guess").status == 401


def test_token_works_on_every_node_until_revoked_and_both_acts_are_audited(cluster):
    plant, office = cluster.substations[0], cluster.office
    writer = admin(plant.nodes[0], "token", "add", "collector", "--role", "write").stdout.strip()
    reader = admin(office[0], "token", "add", "billing", "--role", "read").stdout.strip()
    for node in plant.nodes:
        wait_until(lambda: node.post("/write", "a b=1 1", token=writer).status == 204, "a write")
        assert node.post("/sql", "SELECT 1", token=writer).status == 403
    for node in office:
        wait_until(lambda: node.post("/sql", "SELECT 1", token=reader).status == 200, "a read")
        assert node.request("PUT", "/files/x", "x", token=reader).status == 403
        assert node.get("/admin/tokens", token=reader).status == 403
    assert "billing" in admin(office[5], "token", "list").stdout

    with contextlib.closing(
        psycopg.connect(office[1].pg, user="billing", password=reader)
    ) as session:
        admin(plant.nodes[1], "token", "revoke", "collector")
        admin(office[2], "token", "revoke", "billing")
        for node, token in [*((n, writer) for n in plant.nodes), *((n, reader) for n in office)]:
            wait_until(lambda: node.get("/status", token=token).status == 401, "the revocation")
        with pytest.raises(psycopg.Error, match="revoked"):
            session.execute("SELECT 1")

    for node, token in ((plant.nodes[2], writer), (office[3], reader)):
        node.restart()
        assert node.get("/status", token=token).status == 401
    cluster.wait_for_rows("SELECT count(*) FROM audit WHERE action LIKE '%token%'", [[4]])
    logs = "".join(node.log.read_text() for node in cluster.nodes())
    assert not any(secret in logs for secret in (writer, reader, cluster.token))


@pytest.mark.parametrize("role", ["read", "write"])
def test_a_request_whose_body_comes_after_the_revocation_is_refused(cluster, role):
    node, path, body = {
        "read": (cluster.office[0], "/sql", "SELECT 1"),
        "write": (cluster.substations[0].leader(), "/write", "m value=1 1"),
    }[role]
    secret = admin(node, "token", "add", "eve", "--role", role).stdout.strip()
    address = urllib.parse.urlsplit(node.http)
    with socket.create_connection((address.hostname, address.port), timeout=30) as client:
        client.sendall(
            f"POST {path} HTTP/1.1\r\nHost: weir\r\nAuthorization: Token {secret}\r\n"
            f"Expect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        )
        assert client.recv(1000).startswith(b"HTTP/1.1 100")
        admin(node, "token", "revoke", "eve")
        client.sendall(body.encode())
        assert client.recv(1000).startswith(b"HTTP/1.1 401")


def test_a_revocation_stops_a_postgresql_script_in_mid_statement(cluster):
    node = cluster.office[0]
    secret = admin(node, "token", "add", "eve", "--role", "read").stdout.strip()
    with contextlib.closing(psycopg.connect(node.pg, user="eve", password=secret)) as session:
        # The first answer is more than the sockets hold, so it waits for us.
        session.pgconn.send_query(b"SELECT repeat('x', 1000) FROM range(50000); SELECT 42")
        assert select.select([session.pgconn.socket], [], [], 30)[0]
        admin(node, "token", "revoke", "eve")
        assert b"revoked" in session.pgconn.get_result().error_message
        assert session.pgconn.get_result() is None


def test_under_tls_peers_need_a_certificate_and_clients_cannot_go_plain(tmp_path):
    site, cluster = tmp_path / "office", Cluster(tmp_path)
    weir("init", "office", "--dir", site, "--hosts", free_hosts(3), "--data", tmp_path / "data")
    cluster.office = site_nodes(site, "office")
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        for node in cluster.office:
            node.start()
        node = cluster.office[0]
        port = urllib.parse.urlsplit(node.http).port

        tls = ssl.create_default_context(cafile=node.authority)
        with tls.wrap_socket(
            socket.create_connection(("127.0.0.1", port + 1)), server_hostname="127.0.0.1"
        ) as peer:
            with pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"):
                peer.recv(1)

        login = {"host": "127.0.0.1", "port": port + 2, "user": "read"}
        login["password"] = (site / "read.token").read_text().strip()
        strict = {
            "sslmode": "verify-full",
            "sslrootcert": node.authority,
            "channel_binding": "require",
        }
        with psycopg.connect(**login, **strict) as session:
            assert session.execute("SELECT 1").fetchone() == (1,)
        with pytest.raises(psycopg.OperationalError, match="needs TLS"):
            psycopg.connect(**login, sslmode="disable")
        with pytest.raises(psycopg.OperationalError, match="lacks the read role"):
            psycopg.connect(
                **login | {"user": "write", "password": (site / "write.token").read_text().strip()}
            )
        assert all(json.loads(line)["level"] for line in node.log.read_text().splitlines())


def test_node_refuses_to_serve_plain_text_off_loopback(shared_cluster):
    command = [*shared_cluster.office[0].command, "--set", "node.listen=0.0.0.0:1"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 1 and "in the clear" in done.stderr


def test_flood_of_large_requests_is_refused_within_a_memory_cap(cluster):
    plant = cluster.substations[0]
    node = plant.leader()
    resource.prlimit(node.pid, resource.RLIMIT_DATA, (2 << 30, 2 << 30))
    bomb = gzip.compress(b"a b=1\n" * 50_000_000, 1)
    large = gzip.compress(b"".join(b"flood v=%d %d\n" % (i, i) for i in range(700_000)), 1)

    def send(body):
        return node.post("/write", body, headers={"Content-Encoding": "gzip"}, timeout=120).status

    with concurrent.futures.ThreadPoolExecutor(48) as pool:
        statuses = list(pool.map(send, [bomb, large] * 24))
    assert set(statuses[::2]) <= {413, 503} and set(statuses[1::2]) <= {204, 503}
    assert send(bomb) == 413
    wait_until(lambda: send(large) == 204, "a large write")
    cluster.wait_for_rows("SELECT count(*) FROM samples", [[700_000]], timeout=120)


def test_a_node_that_missed_a_revocation_shows_its_status_but_obeys_no_admin(cluster, tmp_path):
    *others, lone = cluster.office
    secret = admin(others[0], "token", "add", "eve", "--role", "admin").stdout.strip()
    wait_until(lambda: lone.get("/admin/tokens", token=secret).status == 200, "the new token")
    lone.kill()
    wait_until(lambda: not others[0].status()["nodes"][-1]["up"], "the node's silence")
    said = admin(others[0], "token", "revoke", "eve").stderr
    for node in others:
        node.pause()
    lone.start()

    assert lone.get("/status", token=secret).status == 200
    for method, path in [
        ("GET", "/admin/tokens"),
        ("POST", "/admin/override"),
        ("POST", "/admin/override?source=s01"),
        ("POST", f"/admin/backup?source=s01&folder={tmp_path}"),
    ]:
        refusal = lone.request(method, path, token=secret)
        assert refusal.status == 503 and "revoked" in refusal.text, path
    assert lone.name in said


def kill_in_turn(nodes, asked):
    """Six keepers outlast a third death once they have become four."""
    for number, node in enumerate(nodes):
        if number == 2:
            wait_until(lambda: len(asked.status()["directory"]["keepers"]) == 4, "four keepers")
        node.kill()


def test_an_override_without_a_quorum_takes_the_clusters_secret(cluster, tmp_path):
    *lost, first, second = cluster.office
    secret = admin(first, "token", "add", "eve", "--role", "admin").stdout.strip()
    for node in lost:
        node.kill()
    wait_until(lambda: first.post("/sql", "SELECT 1").status == 503, "the loss of the quorum")
    override = ("override", "--confirm")
    assert "add --cluster-secret" in admin(first, *override, check=False).stderr
    (tmp_path / "guess").write_text("x" * 40)
    refusal = admin(first, *override, "--cluster-secret", tmp_path / "guess", check=False)
    assert "not this office's cluster secret" in refusal.stderr
    assert first.post("/sql", "SELECT 1").status == 503

    admin(first, *override, "--cluster-secret", first.folder / "cluster.secret")
    audited = "SELECT action FROM audit WHERE source = ''"
    expected = {("override",), ("quorum lost",)}
    wait_until(lambda: expected <= set(map(tuple, second.sql(audited)["rows"])), "the audit")
    said = admin(second, "token", "revoke", "eve", check=False).stderr
    assert "is in force, but too few machines" in said and lost[0].name in said
    assert first.post("/sql", "SELECT 1", token=secret).status == 401


@pytest.mark.parametrize("cut_off", [1, 3])
def test_a_revoked_admin_makes_no_token_as_the_office_is_joined_again(cluster, cut_off):
    rest, apart = cluster.office[:-cut_off], cluster.office[-cut_off:]
    secret = admin(rest[0], "token", "add", "eve", "--role", "admin").stdout.strip()
    for node in apart:
        wait_until(lambda: node.get("/status", token=secret).status == 200, "the new token")
    kill_in_turn(apart, rest[0])
    admin(rest[0], "token", "revoke", "eve")
    for node in rest:
        node.pause()
    for node in apart:
        node.start()
    threading.Timer(0.2, lambda: [node.resume() for node in rest]).start()
    assert apart[0].post("/admin/tokens?name=heir&role=admin", token=secret).status in (401, 503)
    assert "heir" not in wait_until(lambda: admin(rest[0], "token", "list").stdout)


def test_in_an_even_split_a_revoked_token_gets_no_answer_from_the_other_half(cluster):
    near, far = cluster.office[:2] + cluster.office[3:4], cluster.office[2:3] + cluster.office[4:]
    secret = admin(near[0], "token", "add", "eve", "--role", "read").stdout.strip()
    kill_in_turn(far, near[0])
    wait_until(lambda: admin(near[0], "token", "revoke", "eve"), "the revocation")
    for node in near:
        node.pause()
    for node in far:
        node.start()
    for node in far:
        assert node.get("/status", token=secret).status == 200
        assert node.post("/sql", "SELECT count(*) FROM samples", token=secret).status == 503


@pytest.mark.parametrize("machines", ["the same", "new"])
def test_a_restored_office_revives_no_token_and_no_key(cluster, tmp_path, machines):
    first, backup = cluster.office[0], tmp_path / "backup"
    key = cluster.chain()["keys"][0]
    kept, late = (admin(first, "token", "add", n, "--role", "read").stdout.strip() for n in "ab")
    early = admin(first, "token", "add", "early", "--role", "read").stdout.strip()
    admin(first, "token", "revoke", "early")
    wait_until(lambda: admin(first, "backup", backup), "a backup")
    admin(first, "token", "revoke", "b")
    admin(first, "source", "revoke-key", "s01", key)

    for node in cluster.office:
        node.wipe()
    refusal = weir("restore", backup, "--config", first.folder / "weir.toml", check=False)
    assert refusal.returncode == 1 and "--confirm" in refusal.stderr
    assert not (first.data / "directory").exists()
    for node in cluster.office:
        restore = ("restore", backup, "--confirm", "--config", node.folder / "weir.toml")
        if machines == "new":
            (node.folder / "access").unlink()
            refusal = weir(*restore, check=False)
            assert refusal.returncode == 1 and "--keep" in refusal.stderr
            assert all(text in refusal.stdout for text in ("token b", "demo (admin)", key[:16]))
            assert "early" not in refusal.stdout
            assert not (node.data / "directory").exists()
            restore += ("--keep", "demo,a")
        weir(*restore)
    for node in cluster.office:
        node.start()
        assert [node.get("/status", token=token).status for token in (early, late)] == [401, 401]
        assert node.status()["chains"][0]["keys"] == []
    for node in cluster.office:
        wait_until(lambda: node.post("/sql", "SELECT 1", token=kept).status == 200, "a read")


def test_a_restored_plant_revives_no_token(cluster, tmp_path):
    plant = cluster.substations[0]
    secret = admin(plant.nodes[0], "token", "add", "eve", "--role", "write").stdout.strip()
    for node in plant.nodes:
        node.back_up(tmp_path / node.name)
    for node in plant.nodes:
        node.start()
    wait_until(lambda: admin(plant.nodes[0], "token", "revoke", "eve"), "the revocation")
    for node in plant.nodes:
        wait_until(lambda: node.get("/status", token=secret).status == 401, "the revocation")

    for node in plant.nodes:
        node.restore(tmp_path / node.name)
    for node in plant.nodes:
        node.start()
    plant.write("a b=1 1")
    for node in plant.nodes:
        assert node.post("/write", "a b=2 2", token=secret).status in (401, 503)


def test_a_token_with_a_scope_sees_a_ruling_without_its_author_and_reason(cluster):
    plant, node = cluster.substations[0], cluster.office[0]
    token = admin(node, "token", "add", "acme", "--role", "read", "--match", "m *").stdout.strip()
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    with_all_stopped(plant.nodes, lambda one: one.wipe())
    plant.write("m v=2 2")
    rule(cluster)
    query = "SELECT * EXCLUDE (position, time) FROM lineage_breaks"
    cluster.wait_for_rows(query, [["s01", "demo", "restored"]])
    answer = wait_until(lambda: node.post("/sql", query, token=token).ok())
    assert answer.json()["rows"] == [["s01", "", ""]]
    [shown] = node.get("/status", token=token).json()["chains"][0]["breaks"]
    assert (shown["actor"], shown["reason"]) == ("", "")


def test_an_office_with_tls_adds_no_node_without_it(tmp_path, monkeypatch):
    site = tmp_path / "site"
    monkeypatch.setenv("WEIR_CA", str(site / "authority.crt"))
    weir("init", "office", "--dir", site, "--data", tmp_path / "data", "--hosts", free_hosts(3))
    nodes = site_nodes(site, "office")
    with contextlib.ExitStack() as running:
        for node in nodes:
            running.callback(node.kill)
            node.start()
        wait_until(lambda: admin(node, "token", "add", "ada", "--role", "read"), "the office")
        host = free_hosts(1)
        for peer, client in [("http", "https"), ("https", "http")]:
            urls = ("--peer-url", f"{peer}://{host}", "--http", f"{client}://{host}")
            assert "uses TLS" in admin(node, "node", "add", "office4", *urls, check=False).stderr
