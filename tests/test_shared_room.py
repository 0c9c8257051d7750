"""No client keeps the connections or the memory that others need."""

import contextlib
import os
import select
import socket
import struct
import urllib.parse

import pytest
from test_scoped_tokens import add, ask, connect

from harness import wait_until

MIB = 1 << 20


@pytest.fixture
def send():
    """Opens a connection that lasts for the test, and sends a request's head."""
    with contextlib.ExitStack() as links:

        def send_head(node, start, token, *headers):
            address = urllib.parse.urlsplit(node.http)
            link = links.enter_context(
                socket.create_connection((address.hostname, address.port), 60)
            )
            link.sendall(
                "\r\n".join([start, f"Authorization: Token {token}", *headers, "\r\n"]).encode()
            )
            return link

        yield send_head


def test_stalled_bodies_stop_no_other_writer_and_end_with_their_token(shared_cluster, send):
    node = shared_cluster.substations[0].leader()
    slow, links = add(node, "slow", role="write"), []
    for size in [24 * MIB] * 2 + [MIB] * 12:
        links.append(
            send(
                node,
                "POST /write HTTP/1.1",
                slow,
                "Expect: 100-continue",
                f"Content-Length: {size}",
            )
        )
        assert links[-1].recv(1000)
    assert node.post("/write", "m v=1 1").status == 204
    node.request("DELETE", "/admin/tokens?name=slow").ok()
    assert b"204" not in links[1].makefile("rb").readline()


def test_connections_with_an_expired_token_give_way(start_cluster, send):
    node = start_cluster(settings={"node.connections_max": 20}).substations[0].leader()
    old = add(node, "old", "--expires", "1s")
    wait_until(lambda: node.get("/status", token=old).status == 401, "the expiry")
    for _ in range(25):
        assert b" 401 " in send(node, "GET /status HTTP/1.1", old).recv(1000)
    assert node.post("/write", "m v=1 1").status == 204


def test_unfinished_postgresql_messages_stop_no_other_query(shared_cluster):
    node = shared_cluster.office[0]
    slow = add(node, "slow")
    with contextlib.ExitStack() as sessions:
        for size in [MIB] * 44 + [MIB // 8] * 10 + [MIB // 64] * 25:
            session = sessions.enter_context(contextlib.closing(connect(node, "slow", slow)))
            os.write(session.fileno(), b"Q" + struct.pack(">i", size) + b"SELECT")
        assert ask(node, node.token, "SELECT range, range / 7 FROM range(30000)").status == 200


def test_an_idle_postgresql_session_outlasts_the_timeout_for_stalls(start_cluster):
    node = start_cluster(settings={"sql.time_limit": "10s"}).office[0]
    with (
        contextlib.closing(connect(node, "demo", node.token)) as idle,
        contextlib.closing(connect(node, "demo", node.token)) as stalled,
    ):
        os.write(stalled.fileno(), b"Q")
        assert select.select([stalled], [], [], 240)[0]
        assert not select.select([idle], [], [], 3)[0]


def test_a_client_of_http_1_0_gets_a_long_answer_without_chunks(shared_cluster, send):
    node, statement = shared_cluster.office[0], b"FROM range(400000)"
    link = send(
        node, "POST /sql?format=csv HTTP/1.0", node.token, f"Content-Length: {len(statement)}"
    )
    link.sendall(statement)
    lines = link.makefile("rb").read().partition(b"\r\n\r\n")[2].split()
    assert (len(lines), lines[0], lines[-1]) == (400001, b"range", b"399999")


def test_bodies_that_were_just_announced_stop_no_large_write(shared_cluster, send):
    node = shared_cluster.substations[0].leader()
    token = add(node, "eager", role="write")
    for _ in range(2):
        headers = ("Expect: 100-continue", f"Content-Length: {24 * MIB}")
        assert send(node, "POST /write HTTP/1.1", token, *headers).recv(1000)
    assert node.post("/write", "m v=1 1\n" * (MIB // 4)).status == 204
