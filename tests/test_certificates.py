"""A company's certificate, and the change of a site's authority and secret."""

import concurrent.futures
import http.client
import shutil
import socket
import ssl
import threading
import urllib.parse

import pytest

from harness import free_hosts, wait_until, weir
from harness.company import Authority
from harness.company_office import alarms_of, connect, init_office, running_office


def serial_shown(node, name, authority):
    address = ("127.0.0.1", urllib.parse.urlsplit(node.http).port)
    tls = ssl.create_default_context(cafile=authority)
    with tls.wrap_socket(socket.create_connection(address), server_hostname=name) as secure:
        return secure.getpeercert()["serialNumber"]


def test_a_company_certificate_serves_its_names_and_is_renewed_without_a_restart(tmp_path):
    company, stem = Authority(tmp_path), tmp_path / "weir"
    company.certify(stem, "DNS:localhost", days=20)
    files = {"tls.company_certificate": f"{stem}.crt", "tls.company_key_file": f"{stem}.key"}
    init_office(tmp_path, free_hosts(3), files)
    with running_office(tmp_path) as office:
        node = office[1]
        first = serial_shown(node, "localhost", company.certificate)
        assert serial_shown(node, "127.0.0.1", node.authority) != first
        trust = {"host": "localhost", "sslrootcert": company.certificate}
        connect(node, "admin", node.token, channel_binding="require", **trust).close()
        wait_until(lambda: "certificate_expiring" in alarms_of(node), "the warning")

        key = stem.with_suffix(".key").read_text()
        stem.with_suffix(".key").write_text((tmp_path / "office/office1/node.key").read_text())
        wait_until(lambda: "certificate_unusable" in alarms_of(node), "the alarm")
        assert serial_shown(node, "localhost", company.certificate) == first
        stem.with_suffix(".key").write_text(key)

        company.certify(stem, "DNS:localhost", days=90)
        wait_until(lambda: serial_shown(node, "localhost", company.certificate) != first)
        wait_until(lambda: not {a for a in alarms_of(node) if "certificate" in a}, "no alarm")


def test_check_refuses_a_servers_certificate_as_the_nodes_own(tmp_path):
    company = Authority(tmp_path)
    company.certify(tmp_path / "weir")
    own = {"tls.certificate": tmp_path / "weir.crt", "tls.key": tmp_path / "weir.key"}
    init_office(tmp_path, free_hosts(3), {})
    settings = [f"--set={k}={v}" for k, v in (own | {"tls.authority": company.certificate}).items()]
    checked = weir(
        "check", "--config", tmp_path / "office/office1/weir.toml", *settings, check=False
    )
    assert "tls.company_certificate" in checked.stderr


def test_the_authority_and_secret_change_while_queries_go_on(tmp_path):
    hosts = free_hosts(3)
    init_office(tmp_path, hosts, {})
    old = shutil.copytree(tmp_path / "office/office1", tmp_path / "old")
    for step, fault in (("use", "begin with"), ("finish", "use first"), ("all", "takes trust")):
        with pytest.raises(AssertionError, match=fault):
            init_office(tmp_path, hosts, {}, "--update", "--rotate", step)

    with running_office(tmp_path) as office, concurrent.futures.ThreadPoolExecutor() as threads:

        def keep_asking(node, stop):
            answers = [node.post("/sql", "FROM samples")]
            while not stop.wait(0.05):
                answers.append(node.post("/sql", "FROM samples"))
            return {len(answer.ok().json()["rows"]) for answer in answers}

        for step in ("trust", "trust", "use", "finish"):
            init_office(tmp_path, hosts, {}, "--update", "--rotate", step)
            if step == "trust":
                both = shutil.copy(tmp_path / "office/office1/authority.crt", tmp_path / "both.crt")
                for node in office:
                    node.authority = both
            for index, node in enumerate(office):
                other, stop = office[index - 1], threading.Event()
                weir("upgrade", "wait", *other.target, "--ca", other.authority)
                asking = threads.submit(keep_asking, other, stop)
                try:
                    node.stop()
                    node.start()
                    wait_until(lambda: node.sql("FROM samples"), "its answer")
                finally:
                    stop.set()
                assert asking.result() == {3}

        node, own = office[0], tmp_path / "office/office2"
        assert serial_shown(node, "127.0.0.1", tmp_path / "office/authority.crt")
        with pytest.raises(ssl.SSLCertVerificationError):
            serial_shown(node, "127.0.0.1", old / "authority.crt")

        def call_as_a_peer(keys, secrets):
            tls = ssl.create_default_context(cafile=node.authority)
            tls.load_cert_chain(keys / "node.crt", keys / "node.key")
            port = urllib.parse.urlsplit(node.http).port + 1
            peer = http.client.HTTPSConnection("127.0.0.1", port, context=tls)
            secret = (secrets / "cluster.secret").read_text().strip()
            peer.request("GET", "/nothing", headers={"Authorization": f"Token {secret}"})
            return peer.getresponse().status

        assert call_as_a_peer(own, own) == 404
        assert call_as_a_peer(own, old) == 401
        with pytest.raises(OSError):
            call_as_a_peer(old, own)
