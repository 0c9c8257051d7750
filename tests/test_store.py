"""Stored files on running processes: rot is repaired from peers, and each side expires alone."""

import re
import shutil
import time
from pathlib import Path

import pytest

from harness import wait_until, weir
from harness.releases import FIRST
from test_upgrade import upgrade

SMALL_BUDGET = {"budget.outage": "5s", "budget.catch_up": "2s"}


def span_files(node):
    return sorted(Path(node.data).glob("**/era-0/*.span"))


def test_rot_on_both_sides_is_repaired_from_peers(start_cluster, start_load):
    scrub = {"plant.scrub_period": "2s", "office.scrub_period": "2s"}
    cluster = start_cluster(settings=SMALL_BUDGET | scrub)
    plant = cluster.substations[0]
    load = start_load(plant, rate=2000, duration="4s")
    load.wait()
    cluster.wait_current(plant)

    for node in (plant.followers()[0], cluster.replicas()[0]):
        wait_until(lambda: span_files(node), f"a sealed file on {node}")
        node.pause()
        rotten = max(span_files(node), key=lambda path: path.stat().st_size)
        with rotten.open("r+b") as file:
            file.seek(20)
            file.write(b"rot!")
        node.resume()
        wait_until(lambda: not rotten.exists(), f"the replacement of {rotten}")
    load.check(cluster)


def test_a_plants_expiry_deletes_nothing_at_the_office(start_cluster):
    retention = {"plant.retention": "1s", "office.retention": "brief *=3s"}
    cluster = start_cluster(settings=SMALL_BUDGET | retention)
    plant = cluster.substations[0]
    plant.write("brief v=1 1\nkept v=2 1")
    query = "SELECT measurement FROM samples WHERE time_ns = 1 ORDER BY 1"

    def expired_on_both_sides():
        plant.write("clock v=1")
        return plant.leader().sql(query)["rows"] == [] and cluster.rows(query) == [["kept"]]

    cluster.wait_current(plant)
    wait_until(expired_on_both_sides, "expiry")
    plant.faults(replay=100)
    plant.write("clock v=2")
    cluster.wait_current(plant)
    for node in cluster.replicas():
        wait_until(lambda: node.sql(query)["rows"] == [["kept"]], f"only 'kept' on {node}")


def test_a_retention_rule_in_a_config_file_may_name_tags(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET)
    for node in cluster.office:
        config = node.folder / "weir.toml"
        rule = 'retention = ["meter,bay=7 * = 3s", "3650d"]'
        config.write_text(config.read_text().replace("[sources.s01]", f"[sources.s01]\n{rule}"))
        node.restart()
    # Once there are rows, the rule would wait for a confirmation.
    for node in cluster.replicas():
        wait_until(lambda: "3650d. No change is waiting" in admin(node, "retention", "s01"))
    plant = cluster.substations[0]
    plant.write("meter,bay=7 v=7 1\nmeter,bay=8 v=8 1")
    cluster.wait_current(plant)

    def expired():
        plant.write("clock v=1")
        return cluster.rows("SELECT value FROM samples WHERE time_ns = 1") == [[8]]

    wait_until(expired, "expiry")


def admin(node, *arguments):
    return wait_until(lambda: weir(*arguments, *node.target), f"answer to {arguments}").stdout


def count_on(node):
    return node.sql("SELECT count(*) FROM samples WHERE measurement = 'old'")["rows"][0][0]


def wait_for_alarm(node, code):
    wait_until(lambda: code in node.get("/status").text, code)


@pytest.mark.parametrize("side", ["office", "plant"])
def test_a_shorter_retention_erases_nothing_until_it_is_confirmed(start_cluster, side):
    cluster = start_cluster(settings=SMALL_BUDGET | {f"{side}.retention": "5y"})
    plant = cluster.substations[0]
    nodes = cluster.replicas() if side == "office" else plant.nodes
    plant.write("\n".join(f"old v={time} {time}" for time in range(100)))
    cluster.wait_current(plant)
    assert "5y. No change is waiting" in admin(nodes[0], "retention")

    marked = "SELECT count(*) FROM read_samples(as_of := '{}') WHERE measurement = 'old'"
    marked = marked.format(nodes[0].sql("SELECT mark()")["rows"][0][0])

    for node in nodes:
        node.restart("--set", f"{side}.retention=2s")
    wait_for_alarm(nodes[0], "retention_unconfirmed")

    def all_would_go():
        plant.write("clock v=1")
        erased = re.search(r"would at once erase (\d+) of", admin(nodes[0], "retention"))
        return erased and int(erased[1]) > 100

    wait_until(all_would_go, "a preview of the rows that are past the new retention")
    nodes[1].wipe()
    nodes[1].start("--set", f"{side}.retention=2s")
    for node in nodes:
        wait_until(lambda: count_on(node) == 100, f"all rows on {node}")
    assert wait_until(lambda: nodes[0].sql(marked))["rows"] == [[100]]
    assert weir("retention", "--confirm", *nodes[0].target, check=False).returncode != 0

    assert "old v" in admin(nodes[1], "retention", "s01", "--confirm")
    for node in nodes:
        wait_until(lambda: plant.write("clock v=1") or count_on(node) == 0, f"expiry on {node}")
    wait_until(lambda: 400 <= nodes[0].post("/sql", marked).status < 500, "the mark's refusal")
    audit = "SELECT detail FROM audit WHERE action = 'retention'"
    assert "going from 5y to" in wait_until(lambda: cluster.rows(audit), "an audit row")[0][0]


def test_a_retention_for_a_mistyped_source_erases_nothing(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "1h"})
    plant, nodes = cluster.substations[0], cluster.replicas()
    plant.write("old v=1 1")
    cluster.wait_current(plant)
    for node in nodes:
        node.restart("--set", "office.retention=2s", "--set", "sources.s1.retention=5y")
    wait_for_alarm(nodes[0], "retention_without_source")
    wait_for_alarm(nodes[0], "retention_unconfirmed")
    assert "sources.s1.retention" in admin(nodes[0], "retention", "s01")
    refusal = weir("retention", "s01", "--confirm", *nodes[0].target, check=False)
    assert refusal.returncode != 0 and "sources.s1.retention" in refusal.stderr
    assert cluster.rows("SELECT detail FROM audit WHERE action = 'retention'") == []

    for node in nodes:
        node.restart("--set", "office.retention=2s", "--set", "sources.s01.retention=5y")
    wait_until(lambda: "5y. No change is waiting" in admin(nodes[0], "retention", "s01"))
    assert wait_until(lambda: count_on(nodes[0])) == 1


def test_a_mark_is_refused_only_where_its_rows_are_gone(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "old *=3s"})
    plant = cluster.substations[0]
    next_month_ns = time.time_ns() + 30 * 86400 * 10**9
    plant.write(f"old v=1 1\nmeter v=2 1\nold forecast=3 {next_month_ns}")
    cluster.wait_current(plant)
    mark = cluster.rows("SELECT mark()")[0][0]
    for node in cluster.replicas():
        wait_until(lambda: plant.write("clock v=1") or count_on(node) == 0, "expiry")

    query = "SELECT value FROM read_samples(as_of := '{}') WHERE measurement = '{}'"
    assert cluster.rows(query.format(mark, "meter")) == [[2]]
    refusal = cluster.office[0].post("/sql", query.format(mark, "old"))
    assert refusal.status // 100 == 4 and "retention has erased" in refusal.text

    # A node that starts empty gets only files that no longer have the forecast.
    cluster.replicas()[0].wipe()
    cluster.replicas()[0].start()
    wait_until(lambda: cluster.office[0].replica_states() == ["open"] * 3, "three open replicas")
    ahead = query.format(mark, "old") + " AND time_ns >= {}"
    for node in cluster.replicas():
        assert wait_until(lambda: node.sql(ahead.format(next_month_ns + 1)))["rows"] == []
        assert "retention has erased" in node.post("/sql", ahead.format(next_month_ns)).text

    def a_new_mark_works():
        return cluster.rows(query.format(cluster.rows("SELECT mark()")[0][0], "old"), 1) == []

    wait_until(a_new_mark_works)


@pytest.mark.parametrize("is_late", [False, True], ids=["in time", "late"])
def test_a_backup_keeps_what_retention_erases_until_it_is_pruned(start_cluster, tmp_path, is_late):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "4s"})
    plant, node, backup = cluster.substations[0], cluster.replicas()[0], tmp_path / "backup"

    def rows_in_backup():
        return sum(map(int, re.findall(r"(\d+) rows", weir("verify-backup", backup).stdout)))

    plant.write("\n".join(f"old v={time} {time}" for time in range(10_000)))
    cluster.wait_current(plant)
    [[written]] = cluster.rows("SELECT position FROM chains")
    admin(node, "backup", backup)
    if is_late:  # for this row, so the next run sets the older ones aside
        plant.write("missed v=1")
        written = plant.position()

    # Queries leave rows out before they are erased, and only what is erased can be pruned.
    def has_erased(replica):
        plant.write("clock v=1")
        starts = [int(path.name.split("-")[0]) for path in span_files(replica)]
        return count_on(replica) == 0 and starts and min(starts) >= written

    for replica in cluster.replicas():
        wait_until(lambda: has_erased(replica), "erasure")
    admin(node, "backup", backup)
    assert rows_in_backup() >= 10_000

    admin(node, "backup", backup, "--prune")
    assert rows_in_backup() > 0
    assert rows_in_backup() < 10_000
    rotten = next(backup.glob("**/*.span"))
    rotten.write_bytes(rotten.read_bytes()[:-1])
    verdict = weir("verify-backup", backup, check=False)
    assert verdict.returncode != 0 and rotten.name in verdict.stdout
    rotten.unlink()
    admin(node, "backup", backup)
    assert rows_in_backup() > 0


def test_a_rare_backup_restores_no_value_that_was_corrected(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_BUDGET)
    plant, replicas, backup = cluster.substations[0], cluster.replicas(), tmp_path / "backup"

    def write_until_filed(lines, is_done):
        """Returns once each replica has the lines in a file whose last number `is_done` accepts."""
        plant.write(lines)
        cluster.wait_current(plant)
        position = cluster.chain()["applied"]

        def filed(node):
            names = [list(map(int, path.stem.split("-"))) for path in span_files(node)]
            return any(last >= position and is_done(thinned) for _, last, _, thinned in names)

        wait_until(lambda: plant.write("clock v=1") or all(map(filed, replicas)), "files")

    write_until_filed("old v=1 1\nmeter v=1 1", lambda thinned: True)
    admin(replicas[0], "backup", backup)
    plant.write("old v=2 1")
    for node in replicas:
        node.restart("--set", "office.retention=old *=2s")
    wait_for_alarm(replicas[0], "retention_unconfirmed")
    admin(replicas[0], "retention", "s01", "--confirm")
    write_until_filed("meter v=2 1", lambda thinned: thinned != 0)
    said = admin(replicas[0], "backup", backup)

    for node in cluster.office:
        node.wipe()
    for node in cluster.office:
        weir("restore", backup, "--confirm", "--config", node.folder / "weir.toml")
        node.start()
    assert cluster.rows("SELECT key, value FROM samples WHERE time_ns = 1") == [["meter", 2]]
    assert "earlier" in said


def hundred_rows(site, released):
    plant = site.substations[0]
    plant.write("\n".join(f"old v={time} {time}" for time in range(100)))
    site.wait_current(plant)
    wait_until(lambda: all(map(span_files, plant.nodes)), "a seal")
    return site.chain()["replicas"]


@pytest.mark.parametrize("side", ["office", "plant"])
def test_a_typo_made_with_the_upgrade_erases_nothing_when_it_comes_due(old_site, side):
    settings = SMALL_BUDGET | {f"{side}.retention": "12d"}
    cluster = old_site(FIRST, hundred_rows, settings, variant=side)
    plant = cluster.substations[0]
    replicas = [node for node in cluster.office if node.http in cluster.facts]
    nodes = replicas if side == "office" else plant.nodes
    for node in cluster.office if side == "office" else plant.nodes:
        node.command += ["--set", f"{side}.retention=12s"]
    upgrade(cluster.office)
    upgrade(plant.nodes)

    def all_would_go():
        plant.write("clock v=1")
        erased = re.search(r"would at once erase (\d+) of", said := admin(nodes[0], "retention"))
        assert erased, said
        return int(erased[1]) > 100

    wait_until(all_would_go, "a preview of the rows that are past the new retention")
    wait_for_alarm(nodes[0], "retention_unconfirmed")
    assert [count_on(node) for node in nodes] == [100] * 3


def erase_all_that_is_due(cluster, plant):
    """Under release 0.1, whose retention of 3 s advances only with a write. One last write makes
    every earlier file due, in both eras, and none falls due later."""
    cluster.wait_current(plant)

    def files_of(node):
        """Each as its last position and its stage of thinning."""
        return [path.stem.split("-")[1::2] for path in node.data.glob("**/era-*/*.span")]

    def sealed_everywhere():
        """The last seal takes a position of its own."""
        applied = plant.leader().status()["applied"]
        ends = [{int(end) for end, _ in files_of(node)} for node in cluster.replicas()]
        return all(applied in own for own in ends) and applied

    last = wait_until(sealed_everywhere, "the last seal")
    time.sleep(4)
    plant.write("clock v=1")
    for node in cluster.replicas():
        wait_until(
            lambda: all(stage != "0" for end, stage in files_of(node) if int(end) <= last),
            f"thinned files on {node}",
        )


OLD_AND_CORRECTED = "SELECT value FROM samples WHERE key IN ('old', 'm') ORDER BY time"


def break_and_hidden_rows(cluster, released):
    plant, office = cluster.substations[0], cluster.office[0]
    plant.write("old v=1 1\nm v=100 1")
    cluster.wait_current(plant)
    for step in ("back_up", "restore"):
        for node in plant.nodes:
            node.kill()
        for number, node in enumerate(plant.nodes):
            getattr(node, step)(cluster.folder / f"copies/{number}")
        for node in plant.nodes:
            node.start()
        plant.write("m v=110 1" if step == "back_up" else "m v=2 2")
        if step == "back_up":
            cluster.wait_current(plant)
    cluster.wait_for_state("s01", "forked")
    ruling = ("source", "new-lineage", "s01", "--reason", "restored", *office.target)
    wait_until(lambda: released(*ruling), "a ruling")
    shutil.rmtree(cluster.folder / "copies")

    def has_expired():
        plant.write("clock v=1")
        return cluster.rows(OLD_AND_CORRECTED) == [[110], [2]]

    wait_until(has_expired, "expiry")


def break_and_erased_rows(cluster, released):
    break_and_hidden_rows(cluster, released)
    erase_all_that_is_due(cluster, cluster.substations[0])


@pytest.mark.parametrize("erased", [False, True], ids=["at once", "once erased"])
def test_a_released_store_keeps_its_lineage_break_and_its_retention(old_site, erased):
    scene = break_and_erased_rows if erased else break_and_hidden_rows
    cluster = old_site(FIRST, scene, SMALL_BUDGET | {"office.retention": "old *=3s"})
    office, query = cluster.office[0], OLD_AND_CORRECTED
    upgrade(cluster.office)
    answer = wait_until(lambda: (answer := office.post("/sql", query)).status != 503 and answer)
    if erased or answer.status == 200:
        assert answer.ok().json()["rows"] == [[110], [2]]
    else:
        # The row was only hidden, and nothing then shows that the rule is the old one.
        assert answer.status == 409 and "weir retention s01" in answer.text
    assert cluster.rows(query.replace("'old', ", "")) == [[110], [2]]
    assert cluster.rows("SELECT new_value FROM corrections WHERE key = 'm'") == [[110]]
    assert "to 'old *' 3s, the rest for ever" in admin(office, "retention", "s01", "--confirm")
    assert cluster.rows(query) == [[110], [2]]
