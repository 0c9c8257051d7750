"""An office goes on with the cold store, rollups, backups and rules of an earlier release. A plant
can also go back, until its upgrade is finished."""

import re

import pytest
from test_aliases import PERIOD, readings, write
from test_cold import OLD, ROWS, while_writing, write_and_let_go_cold
from test_follow import follow_once, replay, state_of
from test_rollups import RAW, SOON, START_S, TREND, write_and_let_roll_up
from test_scoped_tokens import add
from test_sensors import declare
from test_store import SMALL_BUDGET, span_files
from test_token_ends import final_status

from harness import BINARY, wait_until, weir
from harness.releases import FOURTH, PREVIOUS

COLD = {"office.cold": "../../cold", "office.hot": "2s"}
WHOLE = TREND + " ORDER BY time"
with_a_cold_store = pytest.mark.parametrize("released", [FOURTH, PREVIOUS], ids=repr)


def install_all(nodes, binary):
    for node in nodes:
        if node.up:
            node.stop()
        node.command[0] = str(binary)
    for node in nodes:
        node.start()


def restore(cluster, backup):
    for node in cluster.office:
        node.wipe()
        weir("restore", backup, "--confirm", *node.command[2:])
    for node in cluster.office:
        node.start()


def cold_files_and_a_cursor(site, released):
    office = site.office[0]
    wait_until(lambda: released("cold", "confirm", "--redundant", *office.target))
    marked = OLD.replace("samples", f"read_samples(as_of := '{write_and_let_go_cold(site)}')")
    feed = ("--cursor", site.folder / "cursor", "--where", "db = ''")
    lines = released("follow", "--once", *feed, *office.target).stdout.splitlines()
    wait_until(lambda: released("backup", site.folder / "backup", *office.target))
    return marked, site.rows(marked), lines


@with_a_cold_store
def test_a_cold_store_a_cursor_and_a_backup_go_on(old_site, released):
    site = old_site(released, cold_files_and_a_cursor, SMALL_BUDGET | COLD)
    plant, office, (marked, at_mark, lines) = site.substations[0], site.office[0], site.facts
    install_all(site.office + plant.nodes, BINARY)
    plant.write("kept v=5 100")
    site.wait_current(plant)
    assert (site.rows(OLD), site.rows(marked)) == (ROWS, at_mark)
    feed = ("--cursor", site.folder / "cursor", "--where", "db = ''")
    assert replay(lines + follow_once(office, *feed)) == state_of(site, "")
    wait_until(lambda: weir("backup", site.folder / "backup", *office.target))
    weir("verify-backup", site.folder / "backup")


def rollups_and_a_late_write(site, released):
    plant = site.substations[0]
    write_and_let_roll_up(site)
    plant.write(f"fast v=5000 {START_S + 12_000}", precision="s")
    site.wait_current(plant)
    return plant.position(), site.rows(WHOLE)


@with_a_cold_store
def test_rollups_of_an_earlier_release_are_kept_when_their_rows_go(old_site, released):
    site = old_site(released, rollups_and_a_late_write, SOON | COLD)
    written, expected = site.facts
    for node in site.office:
        node.command += ["--set", "office.retention=fast *=2s+rollups"]
    install_all(site.office + site.substations[0].nodes, BINARY)
    replicas = wait_until(site.replicas)
    target = replicas[0].target
    wait_until(lambda: "has gone" in weir("retention", "s01", "--confirm", *target).stdout)

    def check():
        for node in site.office:
            assert wait_until(lambda: node.sql(WHOLE))["rows"] == expected

    def is_thinned(node):
        names = [list(map(int, path.stem.split("-"))) for path in span_files(node)]
        return any(last >= written and stage for _, last, _, stage in names)

    def is_cold(node):
        return span_files(node)[0].read_bytes().startswith(b"WEIRCOLD")

    while_writing(site, lambda: all(map(is_thinned, replicas)), "thinning")
    assert site.rows(RAW) == []
    check()
    wait_until(lambda: weir("cold", "confirm", "--redundant", *target))
    while_writing(site, lambda: all(map(is_cold, replicas)), "eviction")
    check()


def test_bills_stay_the_same_beside_an_alias_of_another_source(start_cluster):
    cluster = start_cluster(substations=2, binary=PREVIOUS.program)
    write(cluster, 0, readings("plain") + readings("former", 0, 5))
    write(cluster, 1, readings("later", 5, 10))
    rules = "source,pattern,alias,alias_source\ns02,later wh,former wh,s01\n"
    declare(cluster.office[0], rules)
    query = f"SELECT key, total FROM energy_total({PERIOD}) WHERE key != 'former' AND field = 'wh'"
    expected = sorted(cluster.rows(query))
    assert [key for key, total in expected if total] == ["later", "plain"]
    install_all(cluster.office, BINARY)
    for node in cluster.office:
        assert sorted(wait_until(lambda: node.sql(query), f"bills at {node}")["rows"]) == expected


def backed_up_rows(site, released):
    plant, backup = site.substations[0], site.folder / "backup"
    plant.write("\n".join(f"old v={time} {time}" for time in range(1000)))
    site.wait_current(plant)
    wait_until(lambda: released("backup", backup, *site.office[0].target), "a backup")
    return rows_in(backup, released)


def rows_in(backup, program):
    return sum(map(int, re.findall(r"(\d+) rows", program("verify-backup", backup).stdout)))


@with_a_cold_store
def test_an_earlier_releases_backup_is_kept_when_the_next_cannot_join_it(old_site, released):
    cluster = old_site(released, backed_up_rows, SMALL_BUDGET)
    plant, node, backup = cluster.substations[0], cluster.office[0], cluster.folder / "backup"

    def back_up():
        cluster.wait_current(plant)
        wait_until(lambda: weir("backup", backup, *node.target), "a backup")
        return rows_in(backup, weir)

    assert rows_in(backup, weir) == cluster.facts >= 1000
    for one in cluster.office:
        one.command += ["--set", "office.retention=3s"]
    install_all(cluster.office + plant.nodes, BINARY)
    wait_until(lambda: "has gone" in weir("retention", "s01", "--confirm", *node.target).stdout)
    plant.write("missed v=1")
    missed = plant.position()

    def has_erased(replica):
        return min(int(path.name[:12]) for path in span_files(replica)) >= missed

    while_writing(cluster, lambda: all(map(has_erased, cluster.replicas())), "erasure")
    assert back_up() >= 1000 and (backup / "earlier/s01/1").exists()
    assert back_up() >= 1000
    for one in cluster.office:
        del one.command[-2:]
    restore(cluster, backup / "earlier/s01/1")
    cluster.wait_for_rows("SELECT count(*) FROM samples WHERE key = 'old'", [[1000]])


def test_what_either_release_ends_or_adds_again_holds_under_the_other(start_cluster, tmp_path):
    cluster = start_cluster(binary=PREVIOUS.program)
    plant, node = cluster.substations[0], cluster.office[0]
    sites = node, plant.nodes[0]
    revoked, again = (weir("key", "new", tmp_path / name).stdout.split()[0] for name in "ab")

    def command(*words, at=node):
        wait_until(lambda: weir(*words, *at.target), words[0])

    def keys():
        return str(cluster.chain()["keys"])

    def check():
        for at in sites:
            assert [final_status(at, token) for token in tokens[at]] == [401, 401, 200]
        wait_until(lambda: again[:16] in keys() and revoked[:16] not in keys(), "the keys")
        plant.write("clock v=1")
        cluster.wait_current(plant)

    install_all(plant.nodes, BINARY)
    tokens = {at: [add(at, "gone"), add(at, "renewed")] for at in sites}
    for at in sites:
        command("token", "revoke", "gone", at=at)
        command("token", "revoke", "renewed", at=at)
    for key in revoked, again:
        command("source", "add-key", "s01", key)
        command("source", "revoke-key", "s01", key)
    wait_until(lambda: PREVIOUS("backup", tmp_path / "backup", *node.target), "a backup")

    install_all(plant.nodes, PREVIOUS.program)
    install_all(cluster.office, BINARY)
    for at in sites:
        tokens[at].append(wait_until(lambda: add(at, "renewed")))
    command("source", "add-key", "s01", again)
    check()
    restore(cluster, tmp_path / "backup")
    check()
    install_all(plant.nodes, BINARY)
    check()


def confirm(site, program):
    wait_until(lambda: program("retention", "s01", "--confirm", *site.office[0].target))


def write_and_outlast_the_rule(site, value):
    plant = site.substations[0]
    plant.write(f"Örebro v={value} 1\nÅre v=1 1")
    site.wait_current(plant)
    [[mark]] = site.rows("SELECT mark()")
    witness = "SELECT value FROM samples WHERE key = 'Åre'"
    while_writing(site, lambda: site.rows(witness) == [], "expiry")
    return mark


def pattern_matched_by_bytes(site, released):
    confirm(site, released)
    return write_and_outlast_the_rule(site, 1)


def test_a_pattern_keeps_its_old_meaning_until_the_new_one_is_confirmed(old_site):
    settings = SMALL_BUDGET | {"office.retention": "[ÅÄ]*=5s"}
    cluster = old_site(FOURTH, pattern_matched_by_bytes, settings)
    node, mark = cluster.office[0], cluster.facts
    values = "SELECT value FROM samples WHERE key = 'Örebro'"
    marked = values.replace("samples", f"read_samples(as_of := '{mark}')")

    def check(expected):
        for one in cluster.office:
            assert wait_until(lambda: one.sql(values))["rows"] == expected
        reply = wait_until(lambda: (r := node.post("/sql", marked)).status != 503 and r)
        assert "retention has erased" in reply.text

    install_all(cluster.office + cluster.substations[0].nodes, BINARY)
    wait_until(lambda: "by bytes" in str(cluster.chain()["alarms"]), "the alarm")
    check([])
    confirm(cluster, weir)
    write_and_outlast_the_rule(cluster, 3)
    check([[3]])
