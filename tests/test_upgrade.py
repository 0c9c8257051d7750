"""What each release has left in its folders opens whole (tests/harness/old_site.py)."""

import os
import re
import shutil
import time

import pytest

from harness import BINARY, Load, site_nodes, wait_until, weir
from harness.load import check_report
from harness.releases import FIFTH, FIRST, RELEASES

BUDGET = {"budget.outage": "30s", "budget.catch_up": "3s"}
BY_HAND = "FROM samples WHERE db = '' ORDER BY key, field, time_ns"
TABLES = [
    f"SELECT key, field, time_ns, type, value, int_value, text_value {BY_HAND}",
    "SELECT key, field, value FROM latest WHERE db = '' ORDER BY ALL",
    "SELECT key, old_value, new_value FROM corrections WHERE db = '' ORDER BY ALL",
    # An office adds its own upgrade to the audit.
    "SELECT action, actor, detail FROM audit WHERE action <> 'upgrade' ORDER BY ALL",
]


each_release = pytest.mark.parametrize("released", RELEASES, ids=repr)


def upgrade(nodes, program=BINARY):
    """All of them stop, and then all start."""
    for node in nodes:
        node.kill()
    for node in nodes:
        node.command[0] = str(program)
        node.start()


def blind_outage(plant, seconds):
    plant.faults(mode="blackhole")
    time.sleep(seconds)
    plant.faults(mode="pass")


def check_plant(plant, report):
    query = report["query"].replace("{where}", "db = 'load'")
    for node in plant.nodes:
        rows = wait_until(lambda: node.sql(query))["rows"]
        assert set(map(tuple, rows)) == set(map(tuple, report["series"])), node


def wait_until_sound(cluster):
    def sound():
        for node in cluster.office + cluster.substations[0].nodes:
            assert node.status()["alarms"] == [], node
        chain = cluster.chain()
        assert (chain["state"], chain["alarms"]) == ("live", [])
        return cluster.office[0].replica_states() == ["open"] * 3

    wait_until(sound, "a cluster without alarms")


def converted_aside(site, mark):
    """In a scene: what 0.4.1 makes of a mark. The office ends up stopped, and as it was."""
    office, aside = site.folder / "office", site.folder / "aside"
    for node in site.office:
        node.kill()
    shutil.copytree(office, aside)
    upgrade(site.office, FIFTH.program)
    [[converted]] = site.rows(f"SELECT convert_mark('{mark}')")
    for node in site.office:
        node.kill()
    shutil.rmtree(office)
    aside.rename(office)
    return converted


def as_of(mark):
    return f"SELECT key, value FROM values_at('2000-01-01', as_of := '{mark}') ORDER BY ALL"


def outages_tokens_and_backup(site, released):
    plant, office = site.substations[0], site.office[0]
    with Load(plant, rate=1000) as load:
        plant.write('m,id=a f=0.1,i=-7i,u=7u,b=t,s="ö" 1\nm,id=b f=2 1\nm,id=c f=3 1')
        blind_outage(plant, 5)
        plant.write("m,id=b f=2.5 1")
        period = ("--from", "1970-01-01T00:00:00Z", "--until", "1971-01-01T00:00:00Z")
        released("delete", "m,id=c", *period, "--confirm", *plant.nodes[0].target)
        secrets = {}
        for node in (office, plant.nodes[0]):
            secrets[node.name] = [
                released("token", "add", name, "--role", "read", *node.target).stdout.strip()
                for name in ("kept", "revoked")
            ]
            released("token", "revoke", "revoked", *node.target)
        site.wait_current(plant)
        facts = {"secrets": secrets, "tables": [site.rows(query) for query in TABLES]}
        released("backup", site.folder / "backup", *office.target)
        [[mark]] = site.rows("SELECT mark()")
        facts |= {"at_mark": site.rows(as_of(mark)), "position": site.chain()["applied"]}

        # The second outage is still going on at the upgrade.
        plant.faults(mode="blackhole")
        time.sleep(3)
        facts["report"] = load.stop()
    for node in plant.nodes:
        node.kill()
    return facts | {"mark": converted_aside(site, mark) if released in RELEASES[:2] else mark}


@each_release
def test_the_released_folders_open_whole_with_outages_in_them(released, old_site):
    site = old_site(released, outages_tokens_and_backup, BUDGET)
    plant, facts, backup = site.substations[0], site.facts, site.folder / "backup"
    tables, report = facts["tables"], facts["report"]
    assert [len(rows) for rows in tables] == [6, 6, 1, 7]
    plant.faults(mode="blackhole")
    upgrade(site.office)
    upgrade(plant.nodes)
    assert [site.rows(query) for query in TABLES] == tables
    assert site.chain()["applied"] >= facts["position"]
    plant.faults(mode="pass")
    check_report(report, "load", plant, site)
    assert site.rows(as_of(facts["mark"])) == facts["at_mark"] != []
    check_plant(plant, report)
    assert plant.nodes[0].sql(TABLES[0])["rows"] == tables[0]
    for node in (site.office[0], plant.nodes[0]):
        answers = [node.get("/status", token=secret) for secret in facts["secrets"][node.name]]
        assert [answer.status for answer in answers] == [200, 401]
    wait_until_sound(site)

    # Empty nodes copy the old files from their peers.
    site.replicas()[0].wipe()
    plant.followers()[0].wipe()
    for node in site.nodes():
        if not node.up:
            node.start()
    wait_until_sound(site)
    check_plant(plant, report)

    weir("verify-backup", backup)
    for node in site.office:
        node.wipe()
    for node in site.office:
        weir("restore", backup, "--confirm", "--config", node.folder / "weir.toml")
        node.start()
    assert [site.rows(query) for query in TABLES] == tables


def idle_chain(site, released):
    plant = site.substations[0]
    plant.write("m v=1 1")
    site.wait_current(plant)
    idle_until_ns = time.time_ns() + 10 * 10**9
    wait_until(lambda: through_ns(site) > idle_until_ns)
    return idle_until_ns


def through_ns(site):
    return int(site.rows("SELECT complete_through_ns FROM chains")[0][0] or 0)


@each_release
def test_an_upgrade_gives_no_earlier_complete_through_of_an_idle_chain(released, old_site):
    site = old_site(released, idle_chain, BUDGET)
    idle_until_ns = site.facts
    upgrade(site.office)
    # Before 0.3.0, a heartbeat's time was only in memory.
    if released in RELEASES[:2]:
        assert through_ns(site) == 0
        answer = site.office[0].post("/sql", f"FROM values_at({idle_until_ns})")
        assert answer.status == 503 and "an upgrade" in answer.text, answer.text
        assert site.rows("SELECT value FROM values_at('2020-01-01') WHERE key = 'm'") == [[1]]
        upgrade(site.substations[0].nodes)
    assert wait_until(lambda: through_ns(site)) > idle_until_ns


def history_beyond_the_repeats(site, released):
    plant = site.substations[0]
    with Load(plant, rate=200, series=20, duration="5s", incompressible=True) as load:
        load.check(site)
    position = plant.position()
    time.sleep(20)  # the outage, and the four catch-ups after it
    return position, load.report


@each_release
def test_an_upgraded_plant_does_not_count_its_history_as_unsent(released, old_site):
    settings = {"budget.outage": "5s", "budget.catch_up": "2s"}
    site = old_site(released, history_beyond_the_repeats, settings)
    plant, (position, report) = site.substations[0], site.facts
    plant.relay.kill()
    upgrade(site.office + plant.nodes)
    # The first file says from where the plant will send.
    first = wait_until(
        lambda: sorted(site.folder.glob("s01/*/outbox/*.weir"), key=os.path.getmtime)
    )[0]
    assert (
        int(re.search(r"sending +from position (\d+)", weir("inspect", first).stdout)[1]) > position
    )
    plant.relay.start()
    check_report(report, "load", plant, site)
    wait_until_sound(site)


def export_of_a_gap(site, released):
    plant = site.substations[0]
    site.wait_current(plant)
    plant.faults(mode="blackhole")
    plant.write("\n".join(f"m value={time} {time}" for time in range(1000)))
    time.sleep(1)
    plant.outlast_repeats()
    plant.faults(mode="pass")

    def codes():
        return [
            alarm["resend_code"] for alarm in site.chain()["alarms"] if alarm.get("resend_code")
        ]

    code = wait_until(lambda: plant.write("clock value=1", db="clock") or codes())[0]
    released("export", code, site.folder / "export", *plant.leader().target)


@each_release
def test_a_released_plants_export_fills_its_gap(released, old_site):
    settings = {"budget.outage": "3s", "budget.catch_up": "2s"}
    settings |= {} if released in RELEASES[:4] else {"budget.outages": 1}
    site = old_site(released, export_of_a_gap, settings)
    query = "SELECT count(*), sum(value) FROM samples WHERE key = 'm'"
    upgrade(site.office)
    assert site.rows(query) == [[0, None]]
    weir("import", site.folder / "export", *site.office[0].target)
    site.wait_for_rows(query, [[1000, 499500]])


def init_small_office(site, run, hosts, *more):
    folder = site.folder / "small"
    key = weir("key", "show", site.folder / "s01/link.key").stdout.split()[0]
    words = ("init", "office", "--dir", folder, "--data", site.folder / "small-data", "--plaintext")
    run(*words, "--source", f"s01={key}", "--hosts", ",".join(site.spare_hosts()[:hosts]), *more)


def start_small_office(site, program):
    """Its nodes that are not yet there."""
    for node in site_nodes(site.folder / "small", "office", program)[len(site.office) :]:
        site.office.append(node)
        node.start()


def use_small_office(site, program):
    for node in site.office:
        node.kill()
    site.office = []
    start_small_office(site, program)
    site.substations[0].relay.restart(
        *("--set", f"relay.deliver={site.office[0].http}"),
        *("--set", f"relay.deliver_token_file={site.folder / 'small/write.token'}"),
    )


@pytest.mark.parametrize("began_with, grew_to", [(1, 1), (2, 2), (1, 3)])
def test_a_small_released_office_opens(old_site, began_with, grew_to):
    def small_office(site, released):
        init_small_office(site, released, began_with)
        use_small_office(site, released.program)
        plant, first = site.substations[0], site.office[0]
        plant.write("m value=1 1")
        site.wait_current(plant)
        if grew_to > began_with:
            init_small_office(site, released, 3, "--update")
            start_small_office(site, released.program)
            for number, node in enumerate(site.office[1:], 2):
                peer = f"http://127.0.0.1:{int(node.http.rpartition(':')[2]) + 1}"
                add = ("node", "add", f"office{number}", "--peer-url", peer, "--http", node.http)
                wait_until(lambda: released(*add, *first.target))
            wait_until(lambda: first.replica_states() == ["open"] * 3, "three replicas")

    site = old_site(FIRST, small_office, variant=f"{began_with}-{grew_to}")
    if grew_to == 2:
        refusal = weir("check", "--config", site.folder / "small/office1/weir.toml", check=False)
        assert refusal.returncode == 1 and "three and more" in refusal.stderr
        init_small_office(site, weir, 3, "--update")
    use_small_office(site, BINARY)
    plant, first = site.substations[0], site.office[0]
    site.wait_for_rows(f"SELECT value {BY_HAND}", [[1]])
    upgrade(plant.nodes)
    plant.write("m value=2 2")
    site.wait_for_rows(f"SELECT value {BY_HAND}", [[1], [2]])
    if grew_to > 1:
        wait_until(lambda: first.replica_states() == ["open"] * 3, "three replicas")
        first.kill()
        assert site.rows(f"SELECT value {BY_HAND}") == [[1], [2]]
        add = ("token", "add", "ada", "--role", "read", *site.office[1].target)
        wait_until(lambda: weir(*add), "a command without the first node")
