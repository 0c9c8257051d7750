"""PostgreSQL's port checks a company's passwords at a real LDAP server."""

import json
import socket
import ssl
import struct
import time
import types
import urllib.parse

import psycopg
import pytest

from harness import free_hosts, wait_until, weir
from harness.company import MANAGER, SLAPD, SUFFIX, Authority, Directory
from harness.company_office import alarms_of, connect, init_office, running_office

pytestmark = pytest.mark.skipif(not SLAPD, reason="needs `tools/install servers`")

LASTS_S = 9
KEYS = "SELECT DISTINCT measurement FROM samples ORDER BY 1"


@pytest.fixture(scope="module")
def company(tmp_path_factory):
    folder = tmp_path_factory.mktemp("company")
    authority = Authority(folder)
    directory = Directory(folder / "ldap", authority)
    try:
        for group in ("engineers", "meters"):
            directory.add_group(group)
        settings = {
            "signin.ldap": directory.url,
            "signin.ldap_user": MANAGER,
            "signin.ldap_password_file": directory.folder / "password",
            "signin.ldap_people": f"ou=people,{SUFFIX}",
            "signin.ldap_groups": f"ou=groups,{SUFFIX}",
            "signin.authority": authority.certificate,
            "signin.lasts": f"{LASTS_S}s",
            "groups.engineers.role": "read",
            "groups.meters.role": "read",
            "groups.meters.match": "meter*",
        }
        init_office(folder, free_hosts(1), settings)
        with running_office(folder) as [node]:
            yield types.SimpleNamespace(directory=directory, node=node, folder=folder)
    finally:
        directory.stop()


def hire(company, name, *groups):
    company.directory.add_person(name, "pässword")
    for group in groups:
        company.directory.change_group(group, "add", name)


def keys(session):
    return [key for key, in session.execute(KEYS)]


def test_a_person_sees_what_their_groups_allow_and_the_log_names_them(company):
    node = company.node
    hire(company, "anna", "engineers")
    hire(company, "bo (a*b)\\", "meters")
    hire(company, "guest")
    with connect(node, "ANNA", "pässword") as session:
        assert keys(session) == ["feeder", "meter"]
    with connect(node, "bo (a*b)\\", "pässword") as session:
        assert keys(session) == ["meter"]
    with pytest.raises(psycopg.OperationalError, match="person:guest is in no group"):
        connect(node, "guest", "pässword")
    log = weir("access-log", "--name", "person:anna", *node.target, "--ca", node.authority).stdout
    assert KEYS in [json.loads(line).get("statement") for line in log.splitlines()]


def test_a_wrong_password_and_a_name_that_is_a_filter_are_refused(company):
    hire(company, "carl", "engineers")
    tries = [("carl", "wrong"), ("carl", " "), ("nobody", "pässword"), ("x" * 300, "pässword")]
    tries += [(name, "pässword") for name in ("car*", "*", "carl)(uid=carl", "c\\61rl")]
    for name, password in tries:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            connect(company.node, name, password)


def test_an_empty_password_is_refused_though_the_server_would_take_it(company):
    hire(company, "dora", "engineers")
    # No client library sends one.
    port = urllib.parse.urlsplit(company.node.http).port + 2
    with socket.create_connection(("127.0.0.1", port)) as plain:
        plain.sendall(struct.pack("!II", 8, 80877103))
        assert plain.recv(1) == b"S"
        tls = ssl.create_default_context(cafile=company.node.authority)
        with tls.wrap_socket(plain, server_hostname="127.0.0.1") as secure:
            startup = b"user\0dora\0\0"
            secure.sendall(struct.pack("!II", 8 + len(startup), 3 << 16) + startup)
            assert secure.recv(9) == b"R" + struct.pack("!II", 8, 3)
            secure.sendall(b"p" + struct.pack("!I", 5) + b"\0")
            assert b"password authentication failed" in secure.recv(1000)


def test_the_secret_of_an_unknown_token_never_reaches_the_directory(company):
    hire(company, "erik", "engineers")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect(company.node, "erik", company.node.token)
    assert 'BIND dn="uid=erik' not in (company.directory.folder / "log").read_text()


def seconds_answered(session):
    """Until the last statement that got an answer was sent."""
    began = answered = time.monotonic()
    with pytest.raises(psycopg.Error, match="rights have changed|has not confirmed"):
        while (asked := time.monotonic()) < began + LASTS_S + 30:
            keys(session)
            answered = asked
            time.sleep(0.1)
    return answered - began


@pytest.mark.parametrize("way", ["removed", "disabled", "ungrouped", "narrowed"])
def test_an_open_session_ends_in_time_once_its_person_is(company, way):
    directory = company.directory
    hire(company, way, "engineers", *["meters"] * (way == "narrowed"))
    with connect(company.node, way, "pässword") as session:
        assert keys(session) == ["feeder", "meter"]
        if way in ("removed", "disabled"):
            (directory.remove if way == "removed" else directory.disable)(way)
        else:
            directory.change_group("engineers", "delete", way)
        assert seconds_answered(session) <= LASTS_S
    if way != "narrowed":
        with pytest.raises(psycopg.OperationalError):
            connect(company.node, way, "pässword")


def test_a_session_lasts_while_the_directory_vouches_and_tokens_outlast_it(company):
    node = company.node
    hire(company, "frida", "engineers")
    with connect(node, "frida", "pässword") as session:
        end = time.monotonic() + LASTS_S + 1
        while time.monotonic() < end:
            assert keys(session)
            time.sleep(0.2)
        company.directory.stop()
        with pytest.raises(psycopg.OperationalError, match="the LDAP directory"):
            connect(node, "frida", "pässword")
        assert seconds_answered(session) <= LASTS_S
    with connect(node, "admin", node.token, channel_binding="require") as session:
        assert keys(session)
    wait_until(lambda: "sign_in_down" in alarms_of(node), "the alarm")
    company.directory.start()
    connect(node, "frida", "pässword").close()


@pytest.mark.parametrize("scheme", ["url", "plain_url"])
def test_no_password_goes_to_a_server_that_is_not_trusted(company, scheme):
    node, name = company.node, f"gus-{scheme}"
    hire(company, name, "engineers")
    url = ("--set", f"signin.ldap={getattr(company.directory, scheme)}")
    node.restart(*url, "--set", f"signin.authority={node.authority}")
    with pytest.raises(psycopg.OperationalError, match="trust its certificate"):
        connect(node, name, "pässword")
    assert f'BIND dn="uid={name}' not in (company.directory.folder / "log").read_text()
    node.restart(*url)
    connect(node, name, "pässword").close()
    assert f'BIND dn="uid={name}' in (company.directory.folder / "log").read_text()


@pytest.mark.parametrize("scheme", ["ldaps", "ldap"])
def test_a_server_that_hangs_is_passed_over(company, scheme):
    node, name = company.node, f"hans-{scheme}"
    hire(company, name, "engineers")
    with socket.create_server(("127.0.0.1", 0)) as hung:
        first = f"{scheme}://127.0.0.1:{hung.getsockname()[1]}"
        node.restart("--set", f"signin.ldap={first} {company.directory.url}")
        connect(node, name, "pässword", connect_timeout=30).close()
