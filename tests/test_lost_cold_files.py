"""Cold objects of which no copy is left."""

import shutil

from test_cold import SOON, alarms, confirm, while_writing
from test_follow import follow_once, replay, state_of
from test_store import admin, span_files

from harness import wait_until, weir

ROWS = "SELECT key, value FROM samples WHERE db = '' AND time_ns < 100 ORDER BY ALL"
COUNTS = """SELECT key, samples FROM trend(to_timestamp(0), to_timestamp(3600), '1 hour')
    WHERE db = '' AND samples > 0 ORDER BY ALL"""


def test_a_range_whose_cold_object_is_lost_can_be_given_up(start_cluster, tmp_path):
    cold, backup = tmp_path / "cold", tmp_path / "backup"
    cold.mkdir()
    settings = {"office.cold": cold, "plant.retention": "3s", "office.rollup_seals": "8"}
    cluster = start_cluster(
        settings=SOON | settings | {"office.scrub_period": "2s", "budget.outages": "1"}
    )
    plant, node = cluster.substations[0], cluster.office[0]
    confirm(cluster)

    def write_and_let_go_cold(lines):
        """Gives the objects that this has added."""
        before = set(cold.glob("spans/*/s01/*"))
        plant.write(lines)
        position = plant.position()

        def is_cold(replica):
            files = [file for file in span_files(replica) if int(file.name[13:25]) >= position]
            return files and files[0].read_bytes().startswith(b"WEIRCOLD")

        while_writing(cluster, lambda: all(map(is_cold, cluster.replicas())), "eviction")
        return set(cold.glob("spans/*/s01/*")) - before

    def give_up(*words):
        ruling = ("source", "new-lineage", "s01", "--reason", "lost", *words)
        return weir(*ruling, *node.target, check=False)

    def is_missed(query):
        return "missing from the cold store" in node.post("/sql", query).text

    write_and_let_go_cold("early v=1 1\ndeleted v=2 1")
    deletion = ("deleted", "--from=0", "--until=9", "--confirm", "--accept", "uncounted")
    weir("delete", *deletion, *plant.leader().target)
    lost = write_and_let_go_cold("lost v=3 1\nlate v=4 1")
    write_and_let_go_cold("late v=5 2")
    lost_through = max(int(file.name.split("-")[2]) for file in lost)

    def has_expired_them(machine):
        return min(int(file.name[:12]) for file in span_files(machine)) >= lost_through

    while_writing(cluster, lambda: all(map(has_expired_them, plant.nodes)), "expiry at the plant")
    plant.wait_for_relay()
    cluster.wait_current(plant)
    [[mark]] = cluster.rows("SELECT mark()")
    marked = ROWS.replace("samples", f"read_samples(as_of := '{mark}')")
    assert "neither halted nor forked" in give_up().stderr
    for one in cluster.office:  # whose caches would mend the loss
        one.kill()
        shutil.rmtree(one.data / "cache", ignore_errors=True)
    for file in lost:
        file.unlink()
    for one in cluster.office:
        one.start()
    wait_until(lambda: is_missed(ROWS), "the loss")
    wait_until(
        lambda: "missing or damaged" in weir("backup", backup, *node.target, check=False).stderr
    )

    def names_the_risk():
        said = give_up().stderr
        assert "--accept lost-rows" in said, said
        return True

    wait_until(names_the_risk, "the risk")

    def has_given_up_all():
        give_up("--accept", "lost-rows")
        return node.post("/sql", ROWS).status == 200 and not alarms(cluster)

    wait_until(has_given_up_all, "the ruling")
    plant.write("late v=6 3")
    assert cluster.rows("SELECT count(*) FROM audit WHERE action = 'delete'") == [[1]]

    def check():
        cluster.wait_for_rows(ROWS, [["early", 1], ["late", 5], ["late", 6]])
        assert cluster.rows(COUNTS) == [["early", 1], ["late", 2]]
        wait_until(lambda: is_missed(marked), "a refusal of the old mark")

    check()
    assert cluster.rows("SELECT DISTINCT reason FROM lineage_breaks") == [["lost"]]
    cluster.wait_current(plant)
    feed = ("--cursor", tmp_path / "cursor", "--where", "db = ''")
    assert replay(follow_once(node, *feed)) == state_of(cluster, "")
    assert "; pruned" in admin(node, "backup", backup, "--prune")
    assert "only in the cold store" not in weir("verify-backup", backup).stdout

    emptied = cluster.replicas()[0]
    emptied.wipe()
    emptied.start()
    wait_until(lambda: node.replica_states() == ["open"] * 3, "the copy")
    check()
    for one in cluster.office:
        one.wipe()
        weir("restore", backup, "--confirm", *one.command[2:])
    for one in cluster.office:
        one.start()
    check()
