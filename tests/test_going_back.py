"""Until an upgrade is finished, the previous release works with all that this one stores."""

import re

from test_aliases import PERIOD, readings, write
from test_cold import while_writing
from test_rollups import RAW, SOON, START_S, TREND, write_and_let_roll_up
from test_scoped_tokens import add
from test_sensors import declare
from test_store import SMALL_BUDGET, span_files
from test_token_ends import final_status

from harness import BINARY, wait_until, weir
from harness.releases import PREVIOUS


def install_all(nodes, binary):
    for node in nodes:
        node.stop()
        node.command[0] = str(binary)
    for node in nodes:
        node.start()


def restore_with_previous(cluster, backup):
    for node in cluster.office:
        node.wipe()
        node.command[0] = str(PREVIOUS.program)
        PREVIOUS("restore", backup, "--confirm", *node.command[2:])
    for node in cluster.office:
        node.start()


def test_kept_rollups_are_read_by_both_releases_wherever_they_were_made(start_cluster, tmp_path):
    (tmp_path / "cold").mkdir()
    cold = {"office.cold": tmp_path / "cold", "office.hot": "2s"}
    cluster = start_cluster(settings=SOON | cold, binary=PREVIOUS.program)
    plant, (first, *others) = cluster.substations[0], cluster.replicas()
    write_and_let_roll_up(cluster)
    plant.write(f"fast v=5000 {START_S + 12_000}", precision="s")
    cluster.wait_current(plant)
    written = plant.position()
    whole = TREND + " ORDER BY time"
    untouched = whole.replace(str(START_S + 6 * 3600), str(START_S + 3 * 3600))
    expected = cluster.rows(whole)

    def check(refusals):
        """The previous release cannot read the rows that were spared for the late write."""
        for node in cluster.office:
            assert wait_until(lambda: node.sql(untouched))["rows"] == expected[:3]
            reply = wait_until(lambda: (r := node.post("/sql", whole)).status != 503 and r)
            if reply.status == 200 or not refusals:
                assert reply.ok().json()["rows"] == expected
            else:
                assert "only its rollups" in reply.text

    for node in cluster.office:
        node.command += ["--set", "office.retention=fast *=2s+rollups"]
    install_all(cluster.office, BINARY)
    wait_until(lambda: "has gone" in weir("retention", "s01", "--confirm", *first.target).stdout)

    def is_thinned(node):
        names = [list(map(int, path.stem.split("-"))) for path in span_files(node)]
        return any(last >= written and stage for _, last, _, stage in names)

    while_writing(cluster, lambda: all(map(is_thinned, [first, *others])), "thinning")
    assert cluster.rows(RAW) == []
    check(refusals=False)
    install_all(others, PREVIOUS.program)
    wait_until(lambda: PREVIOUS("cold", "confirm", "--redundant", *others[0].target))

    def is_cold(node):
        return span_files(node)[0].read_bytes().startswith(b"WEIRCOLD")

    while_writing(cluster, lambda: all(map(is_cold, [first, *others])), "eviction")
    check(refusals=True)
    install_all([first], PREVIOUS.program)
    wait_until(lambda: PREVIOUS("backup", tmp_path / "backup", *first.target))
    PREVIOUS("verify-backup", tmp_path / "backup")
    check(refusals=True)
    install_all(cluster.office, BINARY)
    check(refusals=False)


def test_each_release_bills_through_the_other_beside_an_alias_of_another_source(start_cluster):
    cluster = start_cluster(substations=2, binary=PREVIOUS.program)
    write(cluster, 0, readings("plain") + readings("former", 0, 5))
    write(cluster, 1, readings("later", 5, 10))
    rules = "source,pattern,alias,alias_source\ns02,later wh,former wh,s01\n"
    declare(cluster.office[0], rules)
    query = f"SELECT key, total FROM energy_total({PERIOD}) WHERE key != 'former' AND field = 'wh'"
    expected = sorted(cluster.rows(query))
    assert [key for key, total in expected if total] == ["later", "plain"]
    install_all(cluster.replicas(), BINARY)
    for node in cluster.office:
        assert sorted(wait_until(lambda: node.sql(query), f"bills at {node}")["rows"]) == expected


def test_both_releases_take_turns_at_one_backup(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_BUDGET, binary=PREVIOUS.program)
    plant, node, backup = cluster.substations[0], cluster.office[0], tmp_path / "backup"

    def back_up(program, *options):
        cluster.wait_current(plant)
        wait_until(lambda: program("backup", backup, *options, *node.target), "a backup")
        counts = [re.findall(r"(\d+) rows", one("verify-backup", backup).stdout) for one in both]
        assert counts[0] == counts[1]
        return sum(map(int, counts[0]))

    both = PREVIOUS, weir
    plant.write("\n".join(f"old v={time} {time}" for time in range(1000)))
    assert back_up(PREVIOUS) >= 1000
    for one in cluster.office:
        one.command += ["--set", "office.retention=3s"]
    install_all(cluster.office, BINARY)
    wait_until(lambda: "has gone" in weir("retention", "s01", "--confirm", *node.target).stdout)
    plant.write("missed v=1")
    missed = plant.position()

    def has_erased(replica):
        return min(int(path.name[:12]) for path in span_files(replica)) >= missed

    while_writing(cluster, lambda: all(map(has_erased, cluster.replicas())), "erasure")
    assert back_up(weir) >= 1000 and (backup / "earlier/s01/1").exists()
    install_all(cluster.office, PREVIOUS.program)
    assert back_up(PREVIOUS) >= 1000
    install_all(cluster.office, BINARY)
    assert back_up(weir) >= 1000
    for one in cluster.office:
        del one.command[-2:]
    restore_with_previous(cluster, backup / "earlier/s01/1")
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

    install_all(cluster.office + plant.nodes, BINARY)
    tokens = {at: [add(at, "gone"), add(at, "renewed")] for at in sites}
    for at in sites:
        command("token", "revoke", "gone", at=at)
        command("token", "revoke", "renewed", at=at)
    for key in revoked, again:
        command("source", "add-key", "s01", key)
        command("source", "revoke-key", "s01", key)
    command("backup", tmp_path / "backup")

    install_all(plant.nodes + cluster.office, PREVIOUS.program)
    for at in sites:
        tokens[at].append(add(at, "renewed"))
    command("source", "add-key", "s01", again)
    check()
    restore_with_previous(cluster, tmp_path / "backup")
    check()
    install_all(cluster.office + plant.nodes, BINARY)
    check()


def test_a_pattern_keeps_its_old_meaning_until_the_new_one_is_confirmed(start_cluster):
    settings = SMALL_BUDGET | {"office.retention": "[ÅÄ]*=5s"}
    cluster = start_cluster(settings=settings, binary=PREVIOUS.program)
    plant, node = cluster.substations[0], cluster.office[0]
    values = "SELECT value FROM samples WHERE key = 'Örebro'"

    def confirm(program):
        wait_until(lambda: program("retention", "s01", "--confirm", *node.target), "confirmation")

    def write_and_outlast_the_rule(value):
        plant.write(f"Örebro v={value} 1\nÅre v=1 1")
        cluster.wait_current(plant)
        [[mark]] = cluster.rows("SELECT mark()")
        witness = "SELECT value FROM samples WHERE key = 'Åre'"
        while_writing(cluster, lambda: cluster.rows(witness) == [], "expiry")
        return mark

    confirm(PREVIOUS)
    mark = write_and_outlast_the_rule(1)
    marked = values.replace("samples", f"read_samples(as_of := '{mark}')")

    def check(expected):
        for one in cluster.office:
            assert wait_until(lambda: one.sql(values))["rows"] == expected
        reply = wait_until(lambda: (r := node.post("/sql", marked)).status != 503 and r)
        assert "retention has erased" in reply.text

    install_all(cluster.office, BINARY)
    write_and_outlast_the_rule(2)
    check([])
    wait_until(lambda: weir("upgrade", "finish", *node.target), "the end of the upgrade")
    wait_until(lambda: "by bytes" in str(cluster.chain()["alarms"]), "the alarm")
    check([])
    confirm(weir)
    write_and_outlast_the_rule(3)
    check([[3]])
