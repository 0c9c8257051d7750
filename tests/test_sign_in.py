"""People sign in at a real OpenID Connect issuer, as docs/operate/sign-in.md tells it."""

import base64
import hashlib
import hmac
import json
import time
import types

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from harness import Connection, free_hosts, wait_until, weir
from harness.browser import open_page
from harness.company import Authority, Issuer
from harness.company_office import alarms_of, init_office, running_office

LASTS_S = 8
GROUPS = {
    "groups.engineers.role": "read",
    "groups.billing.role": "editor",
    "groups.billing.name": "Billing Team",
    "groups.operators.role": "admin",
    "groups.meters.role": "read",
    "groups.meters.match": "meter*",
    "groups.bay7.role": "read",
    "groups.bay7.match": "*,bay=7 *",
    "groups.north.role": "read",
    "groups.north.sources": "s02",
}
KEYS = "SELECT DISTINCT measurement FROM samples ORDER BY 1"


@pytest.fixture(scope="module")
def company(tmp_path_factory):
    folder = tmp_path_factory.mktemp("company")
    authority = Authority(folder)
    issuer = Issuer(folder / "issuer", authority)
    hosts = free_hosts(3)
    issuer.redirects = [f"https://{host}/" for host in hosts.split(",")]
    settings = {"signin.issuer": issuer.url, "signin.client_id": "weir"}
    settings |= {"signin.authority": authority.certificate, "signin.lasts": f"{LASTS_S}s"}
    init_office(folder, hosts, settings | GROUPS)
    issuer.start()
    try:
        with running_office(folder) as office:
            yield types.SimpleNamespace(issuer=issuer, office=office, folder=folder)
    finally:
        issuer.stop()


def ask(node, token, statement=KEYS):
    return node.post("/sql", statement, token=token)


@pytest.mark.parametrize(
    "signed", [{}, {"algorithm": "PS256"}, {"kid": "curve", "algorithm": "ES256"}]
)
def test_a_person_reads_at_every_node(company, signed):
    for node in company.office:
        token = company.issuer.token("anna", ["other", "engineers"], signed)
        assert ask(node, token).ok().json()["rows"] == [["feeder"], ["meter"]]


def test_groups_give_roles_and_scopes(company):
    node, token = company.office[1], company.issuer.token
    assert ask(node, token("bo", "meters")).ok().json()["rows"] == [["meter"]]
    assert ask(node, token("bo", "bay7")).ok().json()["rows"] == [["feeder"]]
    assert ask(node, token("bo", ["north"])).ok().json()["rows"] == []
    assert len(ask(node, token("bo", ["meters", "engineers"])).ok().json()["rows"]) == 2
    mixed = ask(node, token("bo", ["meters", "north"]))
    assert (mixed.status, "cannot be combined" in mixed.text) == (403, True)
    for none in (None, [], ["billing"], ["Engineers"], {"engineers": 1}):
        assert ask(node, token("bo", none)).status == 403
    for groups, status in (("engineers", 403), ("Billing Team", 403), ("operators", 200)):
        assert node.get("/admin/tokens", token=token("bo", groups)).status == status


def test_an_editor_amends_and_declares_and_the_logs_name_them(company, tmp_path):
    node = company.office[2]
    name = "Åsa O'Neil/../x\n<b>"
    logged = "person:Åsa%20O%27Neil%2F..%2Fx%0A%3Cb%3E"

    def run(group, *command):
        target = ("--url", node.http, "--ca", node.authority)
        return weir(*command, *target, "--token", company.issuer.token(name, group), check=False)

    (tmp_path / "sensors.csv").write_text("pattern,unit\nmeter* wh,Wh\n")
    amend = ("amend", "s01", "meter,id=1", "wh", "--at", "2024-11-01T00:00:00Z", "--value", 30)
    for command in (("sensors", "import", tmp_path / "sensors.csv"), (*amend, "--reason", "read")):
        assert "lacks the role" in run("engineers", *command).stderr
        done = run("Billing Team", *command)
        assert done.returncode == 0, done.stderr
    assert "lacks the role" in run("Billing Team", "token", "add", "x", "--role", "admin").stderr
    assert node.sql("SELECT actor FROM amendments")["rows"] == [[logged]]
    assert node.sql("SELECT actor FROM audit WHERE action = 'sensors'")["rows"] == [[logged]]
    lines = weir("access-log", "--name", logged, *node.target, "--ca", node.authority).stdout
    assert {json.loads(line)["event"] for line in lines.splitlines()} >= {"login", "refusal"}


def coded(part):
    raw = part if isinstance(part, bytes) else json.dumps(part).encode()
    return base64.urlsafe_b64encode(raw).decode().rstrip("=")


def signed_with_the_public_key(issuer):
    public = issuer.keys["first"].public_key()
    pem = public.public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    claims = issuer.token("anna", "operators").split(".")[1]
    text = f"{coded({'alg': 'HS256', 'kid': 'first'})}.{claims}"
    return f"{text}.{coded(hmac.digest(pem, text.encode(), hashlib.sha256))}"


def with_other_claims(issuer):
    head, _, signature = issuer.token("anna", "engineers").split(".")
    return f"{head}.{issuer.token('anna', 'operators').split('.')[1]}.{signature}"


def changed(signed=None, **claims):
    def make(issuer):
        now = int(time.time())
        shifted = {k: now + v if isinstance(v, int) else v for k, v in claims.items()}
        return issuer.token("anna", "operators", signed, **shifted)

    return make


BAD_TOKENS = {
    "expired": (changed(exp=-1), "has expired"),
    "older than a sign-in lasts": (changed(iat=-LASTS_S), "has expired"),
    "not valid yet": (changed(nbf=600), "not valid yet"),
    "issued ahead": (changed(iat=600), "not valid yet"),
    "endless": (changed(exp=None), "when it ends"),
    "undated": (changed(iat=None), "when it ends"),
    "for another program": (changed(aud=["mail", "weir2"]), "another program"),
    "for nobody": (changed(aud=None), "another program"),
    "of another issuer": (changed(iss="https://127.0.0.1:1"), "another issuer"),
    "nameless": (changed(preferred_username=None), "lacks the claim"),
    "unsigned": (changed({"algorithm": "none", "key": None}), "signed"),
    "under another key": (changed({"key": rsa.generate_private_key(65537, 2048)}), "signature"),
    "signed with the public key": (signed_with_the_public_key, "not signed with RSA"),
    "changed after signing": (with_other_claims, "signature"),
    "no token": (lambda issuer: "a.b.c", "signed"),
}


@pytest.mark.parametrize("kind", BAD_TOKENS)
def test_a_bad_token_is_refused_with_its_fault(company, kind):
    make, fault = BAD_TOKENS[kind]
    answer = ask(company.office[0], make(company.issuer))
    assert (answer.status, fault in answer.text) == (401, True), answer.text


def test_a_token_ends_on_a_connection_that_stays_open(company):
    made = time.time()
    node = company.office[0]
    connection = Connection(
        node.http, company.issuer.token("anna", "engineers"), 30, node.authority
    )
    while (answer := connection.request("POST", "/sql", KEYS)).status == 200:
        assert time.time() < made + LASTS_S + 30
        last_asked = time.time()
        time.sleep(0.1)
    assert "has expired" in answer.text and time.time() > made + LASTS_S - 1
    assert last_asked < made + LASTS_S + 1


def sign_in(page, node, name):
    page.driver.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    page.driver.get(node.http + "/#data")
    wait_until(page.find("#company").is_displayed, "the button")
    page.find("#company").click()
    page.wait_for("h1", "Sign-in")
    page.type("[name=login]", name)
    page.type("[name=password]", "any")
    page.find("button").click()
    page.wait_for("h1", "Authorize")
    page.find("button").click()


def test_the_console_keeps_a_person_signed_in_until_they_are_removed(company, tmp_path):
    company.issuer.set_people({"anna": ["engineers"]})
    with open_page(tmp_path) as page:
        sign_in(page, company.office[1], "anna")
        page.wait_for("#search-note", "found")
        assert "code" not in page.driver.current_url

        def token():
            return page.driver.execute_script("return sessionStorage.getItem('token')")

        first = token()
        wait_until(lambda: ask(company.office[0], first).status == 401, "the first token's end")
        assert ask(company.office[0], token()).status == 200

        company.issuer.set_people({})
        page.wait_for("#sign-in-problem", "has expired")
        assert not token()


def test_the_console_says_why_a_person_without_a_group_is_refused(company, tmp_path):
    company.issuer.set_people({"<i>eve</i>": ["guests"]})
    with open_page(tmp_path) as page:
        sign_in(page, company.office[0], "<i>eve</i>")
        page.wait_for("#sign-in-problem", "person:%3Ci%3Eeve%3C%2Fi%3E is in no group")
        page.driver.get(company.office[0].http + "/?state=forged&code=1")
        page.wait_for("#sign-in-problem", "did not begin in this tab")


def test_the_issuer_changes_its_key_and_is_down_meanwhile(company):
    issuer, node = company.issuer, company.office[0]
    issuer.stop()
    old_key = issuer.keys.pop("first")
    issuer.keys["second"] = rsa.generate_private_key(65537, 2048)

    def under(kid, **key):
        return ask(node, issuer.token("anna", "engineers", {"kid": kid, **key})).status

    assert under("second") == 503
    assert node.post("/sign-in", token="", headers={"Weir-Refresh": "x"}).status == 503
    wait_until(lambda: "sign_in_down" in alarms_of(node), "the alarm")
    assert ask(node, node.token).status == 200

    issuer.start()
    wait_until(lambda: under("second") == 200, "the new key")
    wait_until(lambda: under("first", key=old_key) == 401, "the old key's end")
    wait_until(lambda: "sign_in_down" not in alarms_of(node), "the alarm's end")


@pytest.mark.parametrize(
    "setting, fault",
    [
        ("signin.issuer=http://127.0.0.1:1", "https://"),
        ("signin.client_id=", "must be set"),
        ("signin.ldap=ldaps://127.0.0.1:1", "signin.ldap_user"),
        ("groups.meters.role=editor", "only readers"),
        ("groups.meters.match=", "is empty"),
        ("groups.new.name=x", "its role must be"),
        ("groups.north.role=write", "its role must be"),
    ],
)
def test_check_names_a_mistake_in_the_settings(company, setting, fault):
    config = ("--config", company.folder / "office/office1/weir.toml")
    weir("check", *config)
    assert fault in weir("check", *config, "--set", setting, check=False).stderr
