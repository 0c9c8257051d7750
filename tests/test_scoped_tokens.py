"""Tokens that see only some series or expire, and the log of what tokens do."""

import json

import psycopg2
import pytest
from test_sensors import declare

from harness import wait_until, weir

PERIOD = "'1970-01-01', '1970-01-02'"
TABLES = """samples series sensors latest corrections deletions conflicts chains lineage_breaks
    audit values_at(5) suggest_sensors() changes(since:='start')""".split()
TABLES += [f"trend({PERIOD}, '1 day')", f"energy({PERIOD})", f"energy_total({PERIOD})"]


def add(node, name, *limits, role="read"):
    return weir("token", "add", name, "--role", role, *limits, *node.target).stdout.strip()


def ask(node, token, statement):
    return node.post("/sql", statement, token=token)


def connect(node, name, secret):
    connection = psycopg2.connect(node.pg, user=name, password=secret)
    connection.autocommit = True
    return connection


def logged(node, *options):
    return [
        json.loads(line) for line in weir("access-log", *options, *node.target).stdout.splitlines()
    ]


@pytest.fixture(scope="module")
def site(shared_cluster):
    for plant in shared_cluster.substations:
        for value in (1, 2):
            plant.write(
                "\n".join(
                    f"{key} wh={value} {time}"
                    for key in ("hidden", "meter,id=1")
                    for time in (1, 2)
                )
            )
        weir("delete", "hidden", "--from", 2, "--until", 3, "--confirm", *plant.leader().target)
        shared_cluster.wait_current(plant)
    declare(shared_cluster.office[0], "source,pattern,unit\ns01,hidden *,A\ns02,*,V\n,*,W\n")
    return shared_cluster


@pytest.mark.parametrize(
    "limit,unseen", [(("--source", "s01"), "s02"), (("--match", "meter*"), "hidden")]
)
def test_nothing_outside_a_scope_shows_anywhere(site, limit, unseen):
    node, name = site.office[0], limit[0].strip("-")
    token = add(node, name, *limit)
    [[wide_mark]] = site.rows("SELECT mark()")
    statements = [f"FROM {table}" for table in TABLES] + [
        f"FROM read_samples(as_of := '{wide_mark}')",
        f"SELECT mark(), next_mark('{wide_mark}', 9) AS next",
        "FROM samples WHERE key IN ('hidden', 'meter,id=1')",
        "FROM samples WHERE source = 's02' AND key = 'hidden'",
        "FROM latest JOIN series USING (source, key) WHERE key LIKE '%e%'",
        f"FROM samples WHERE if(source || key LIKE '%' || reverse('{unseen[::-1]}') || '%', "
        "error(source || key), true)",
    ]
    cursor = connect(node, name, token).cursor()
    shown_to_admin = 0
    for statement in statements:
        # The workers keep names and plans from one token to the next.
        shown_to_admin += unseen in ask(node, node.token, statement).text
        answer = ask(node, token, statement).ok()
        cursor.execute(statement)
        rows = cursor.fetchall()
        assert unseen not in answer.text + str(rows), statement
        assert len(rows) == len(answer.json()["rows"])
    assert shown_to_admin >= len(statements) - 4

    own = "FROM samples WHERE source = 's01' AND key = 'meter,id=1'"
    assert ask(node, token, own).json()["rows"] == site.rows(own) != []
    assert ask(node, token, "FROM series WHERE field = 'volts'").json()["rows"] == []
    feed = weir("follow", "--once", "--url", node.http, "--token", token).stdout
    for text in (
        feed,
        *(node.get(path, token=token).ok().text for path in ("/status?history=1", "/metrics")),
    ):
        assert "s01" in text and unseen not in text
    assert unseen not in weir("status", "--url", node.http, "--token", token, check=False).stdout
    rules = node.get("/sensors", token=token)
    assert rules.status == (200 if name == "source" else 403) and unseen not in rules.text
    for path in ("/sensors/suggest", "/status/backup", "/admin/backup", "/admin/access-log"):
        assert node.get(path, token=token).status == 403


def test_a_scope_holds_at_a_plant_and_takes_in_new_series(site):
    plant = site.substations[1]
    node = plant.leader()
    token = add(node, "meters", "--match", "meter,*", "--match", "pump *")
    keys = "SELECT key FROM series ORDER BY key"
    assert ask(node, token, keys).json()["rows"] == [["meter,id=1"]]
    plant.write("pump v=1\nfan v=1")
    assert ask(node, token, keys).json()["rows"] == [["meter,id=1"], ["pump"]]
    assert "read matching 'meter,*' or 'pump *'" in weir("token", "list", *node.target).stdout


@pytest.mark.parametrize(
    "options,cause",
    [
        (("--role", "read", "--source", ""), "source is empty"),
        (("--role", "read", "--source", "s1"), "no source s1"),
        (("--role", "read", "--match", "meter"), "matches no series"),
        (("--role", "admin", "--source", "s01"), "only a read token"),
        (("--role", "read", "--expires", "2020-01-01"), "has passed"),
        (("--role", "read", "--expires", "soon"), "such as 30d"),
        (("--role", "read", "--expires", "12h30d"), "such as 30d"),
    ],
)
def test_a_limit_that_cannot_be_meant_is_refused(site, options, cause):
    assert cause in weir("token", "add", "no", *options, *site.office[0].target, check=False).stderr


def test_a_token_expires_also_in_an_open_session(site):
    node = site.office[0]
    token = add(node, "brief", "--expires", "10s")
    cursor = connect(node, "brief", token).cursor()
    wait_until(lambda: "has expired" in node.get("/status", token=token).text)
    assert ask(node, token, "SELECT 1").status == 401
    with pytest.raises(psycopg2.OperationalError):
        cursor.execute("SELECT 1")
    assert logged(node, "--name", "brief")[-1]["error"] == "this token has expired"
    with pytest.raises(psycopg2.OperationalError, match="has expired"):
        connect(node, "brief", token)
    assert logged(node, "--name", "brief")[-1]["error"] == "the token 'brief' has expired"
    add(node, "locum", "--expires", "30d", role="admin")
    [lasting] = [
        name for name, rights in node.get("/admin/tokens").json().items() if rights == "admin"
    ]
    assert "last admin" in weir("token", "revoke", lasting, *node.target, check=False).stderr


def test_the_log_has_each_login_refusal_and_statement_and_no_secret(site):
    one, other = site.office[:2]
    token = add(one, "ada")
    wait_until(lambda: "ada" in other.get("/admin/tokens").json())
    one.post("/sql?param1=x", "SELECT $1 FROM range(3)", token=token).ok()
    assert one.post(f"/sql?param1={token}", "SELECT $1").status == 400
    one.get(f"/admin/tokens?p={token}", token="")
    with pytest.raises(psycopg2.Error):
        connect(other, "ada", token).cursor().execute("SELECT * FROM nowhere")
    one.get("/status", token=token + "0")
    with pytest.raises(psycopg2.Error):
        connect(other, token, "ada")

    own, strangers = logged(one, "--name", "ada"), logged(one, "--strangers")
    assert [(line["event"], line["protocol"], "error" in line) for line in own] == [
        ("login", "http", False),
        ("statement", "http", False),
        ("refusal", "http", True),
        ("login", "postgresql", False),
        ("statement", "postgresql", True),
    ]
    assert (own[1]["rows"], own[1]["address"], own[4]["node"]) == (3, "127.0.0.1", other.name)
    assert [line["request"] for line in strangers[-2:]] == ["GET /status", "user weir_..."]
    for node in (one, other):
        stored = "".join(file.read_text() for file in (node.data / "access-log").iterdir())
        assert "ada" in stored and token not in stored and node.token not in stored


def test_a_scope_outlasts_restarts_and_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(substations=2)
    node = cluster.office[0]
    token = add(node, "acme", "--source", "s01")
    wait_until(lambda: weir("backup", tmp_path, *node.target))
    for each in cluster.office:
        each.kill()
    for each in cluster.office:
        each.wipe()
        weir("restore", tmp_path, "--confirm", "--config", each.data.parent / "weir.toml")
    for each in cluster.office:
        each.start(wait=False)
    answer = wait_until(lambda: ask(node, token, "SELECT source FROM chains").ok())
    assert answer.json()["rows"] == [["s01"]]
