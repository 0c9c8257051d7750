"""What a restored or rebuilt plant leaves behind: marks, and replicas of release 0.2.0."""

import shutil
import time

from test_store import span_files

from harness import wait_until, weir
from harness.clocks import Clocks
from harness.releases import SECOND

VALUES = "SELECT value FROM samples WHERE key = 'm' ORDER BY time"


def with_all_stopped(nodes, act):
    for node in nodes:
        node.kill()
    for node in nodes:
        act(node)
    for node in nodes:
        node.start()


def rule(cluster, declared=("--order", "after")):
    cluster.wait_for_state("s01", "forked")
    words = ("source", "new-lineage", "s01", "--reason", "restored", *declared)
    wait_until(lambda: weir(*words, *cluster.office[0].target), "a ruling")


def test_a_mark_of_another_history_is_refused(cluster, tmp_path):
    plant = cluster.substations[0]
    at_plant, at_office = plant.nodes[0], cluster.office[0]

    def mark_of(node):
        return wait_until(lambda: node.sql("SELECT mark()"))["rows"][0][0]

    def query(mark, key="m"):
        return f"SELECT value FROM read_samples(as_of := '{mark}') WHERE key = '{key}'"

    def assert_refused(node, statement):
        def answer():
            reply = node.post("/sql", statement)
            return reply.status != 503 and reply

        reply = wait_until(answer)
        assert reply.status >= 400 and "another history" in reply.text, reply.text

    plant.write("m value=1 1")
    cluster.wait_current(plant)
    monday = mark_of(at_plant)
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    plant.write("m value=2 1\ntuesday value=1 1")
    tuesday = mark_of(at_plant)
    cluster.wait_current(plant)

    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    plant.write("m value=3 1")
    rule(cluster)
    tuesday_position = int(tuesday.split(":")[1])
    while int(mark_of(at_plant).split(":")[1]) <= tuesday_position:
        plant.write("filler value=1")
    wednesday = mark_of(at_plant)
    cluster.wait_for_rows(VALUES, [[3]])
    cluster.wait_current(plant)

    assert wait_until(lambda: at_plant.sql(query(monday)))["rows"] == [[1]]
    assert cluster.rows(query(monday)) == [[1]]
    assert cluster.rows(query(tuesday)) == [[2]]
    assert cluster.rows(query(mark_of(at_office))) == [[3]]
    assert_refused(at_plant, query(tuesday))
    assert_refused(at_plant, query(tuesday, "tuesday"))
    assert_refused(at_office, query(wednesday))


def test_complete_through_does_not_go_back_at_a_ruling_for_a_restored_plant(cluster, tmp_path):
    plant = cluster.substations[0]
    for _ in range(40):  # so that the parting lies well inside a stored file
        plant.write("m value=1 1")
        time.sleep(0.1)
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    plant.write("m value=2 2")
    time.sleep(4)
    cluster.wait_current(plant)
    through = "SELECT complete_through_ns FROM chains"
    [[before_ns]] = cluster.rows(through)
    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    plant.write("m value=3 3")
    cluster.wait_for_state("s01", "forked")
    time.sleep(3)  # until the old history no longer counts as being sent
    plant.faults(mode="blackhole")  # to keep the moment after the ruling in view
    rule(cluster)
    wait_until(lambda: cluster.chain()["breaks"], "the break")
    assert min(cluster.rows(through)[0][0] or 0 for _ in range(20)) >= before_ns


def test_a_restored_plants_slow_clock_withholds_complete_through(cluster, tmp_path):
    plant, office = cluster.substations[0], cluster.office[0]
    clocks = Clocks(plant.nodes, tmp_path)

    def write_now(value):
        time_ns = time.time_ns()
        plant.write(f"m value={value} {time_ns}")
        time.sleep(2)
        cluster.wait_current(plant)
        return time_ns

    def value_at(time_ns, mark=None):
        as_of = f", as_of := '{mark}'" if mark else ""
        return f"SELECT value FROM values_at({time_ns}{as_of}) WHERE key = 'm'"

    shared_ns = write_now(1)
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    later_ns = write_now(2)
    through = "SELECT complete_through_ns FROM chains"
    [[before_ns]] = cluster.rows(through)
    [[earlier_mark]] = cluster.rows("SELECT mark()")
    assert cluster.rows(value_at(later_ns)) == [[2]]

    clocks.set(plant.nodes, -3600)
    for node in plant.nodes:
        node.kill()
    for node in plant.nodes:
        node.restore(tmp_path / node.name)
        node.start(env=clocks.environment(node))
    rule(cluster, ("--order", "after", "--accept", "late-files"))
    wait_until(lambda: cluster.chain()["breaks"], "the break")
    cluster.wait_current(plant)

    assert cluster.rows(through) == [[None]]
    assert cluster.chain()["complete_through"] is None
    [[mark]] = cluster.rows("SELECT mark()")
    trend = f"FROM trend({shared_ns}, {later_ns}, INTERVAL 1 SECOND)"
    for statement in (value_at(later_ns), value_at(later_ns, mark), trend):
        reply = office.post("/sql", statement)
        assert reply.status >= 400 and "its new lineage" in reply.text, reply.text
    assert cluster.rows(value_at(shared_ns)) == cluster.rows(value_at(shared_ns, mark)) == [[1]]
    assert cluster.rows(value_at(later_ns, earlier_mark)) == [[2]]
    for table in ("latest", f"read_latest(as_of := '{mark}')"):
        assert cluster.rows(f"SELECT value FROM {table} WHERE key = 'm'") == [[2]]

    clocks.set(plant.nodes, 0)
    assert int(wait_until(lambda: cluster.rows(through)[0][0])) >= int(before_ns)
    assert cluster.rows(value_at(later_ns)) == [[2]]


def test_a_restored_office_gives_up_nothing_from_before_a_parting(start_cluster, tmp_path):
    cluster = start_cluster(settings={"budget.outage": "20s", "budget.catch_up": "4s"})
    plant, office = cluster.substations[0], cluster.office[0]
    plant.write("first value=1 1")
    wait_until(lambda: span_files(plant.leader()), "a seal")
    plant.write("m value=1 1")  # in the seal that is open at the backup
    cluster.wait_current(plant)
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    plant.write("m value=2 2")
    cluster.wait_current(plant)
    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    plant.write("m value=3 3")
    rule(cluster)
    cluster.wait_for_rows(VALUES, [[1], [2], [3]])

    def lose_the_old_history(node):
        shutil.rmtree(node.data / "chains/s01/store/era-0", ignore_errors=True)

    def follow_the_runbook():
        for alarm in cluster.chain()["alarms"]:
            if alarm["code"] == "gap_unsent":
                weir("resend", alarm["resend_code"], *plant.leader().target)
            if alarm["code"] == "gap_lost":
                weir("source", "new-lineage", "s01", "--reason", "lost", *office.target)
        time.sleep(1)
        return len(cluster.chain()["breaks"]) == 2

    with_all_stopped(cluster.office, lose_the_old_history)
    wait_until(lambda: weir("override", "s01", "--confirm", *office.target), "the override")
    wait_until(follow_the_runbook, "the gap's break")
    cluster.wait_for_rows(VALUES, [[1], [3]])
    plant.write("m value=4 4")
    cluster.wait_for_rows(VALUES, [[1], [3], [4]])
    cluster.wait_for_state("s01", "live")


def break_with_a_longer_new_era(cluster, released):
    plant = cluster.substations[0]
    plant.write("m value=1 1")
    cluster.wait_current(plant)
    with_all_stopped(plant.nodes, lambda node: node.wipe())
    plant.write("m value=2 2")
    rule(cluster, declared=())
    cluster.wait_for_rows(VALUES, [[1], [2]])
    old_end = cluster.chain()["breaks"][0]["ended_at"]
    while at_most(plant, old_end):
        plant.write("filler value=1")
    cluster.wait_current(plant)
    right, *wrong = cluster.replicas()
    for node in wrong:
        wait_until(lambda node=node: position_on(cluster, node) > 2 * old_end, "its new era")
    return [node.name for node in wrong], right.name


def test_replicas_that_release_0_2_0_left_with_the_wrong_history_are_mended(old_site):
    cluster = old_site(SECOND, break_with_a_longer_new_era)
    wrong, right = cluster.facts

    def take_the_new_history_for_the_old(node):
        store = node.data / "chains/s01/store"
        if node.name in wrong:
            shutil.rmtree(store / "era-0")
            shutil.copytree(next(store.glob("era-1-*")), store / "era-0")

    with_all_stopped(cluster.office, take_the_new_history_for_the_old)
    for node in cluster.substations[0].nodes:
        node.start()
    wait_until(lambda: states_of(cluster) == ["open"] * 3, "three open replicas")
    next(node for node in cluster.office if node.name == right).kill()
    assert cluster.rows(VALUES) == [[1], [2]]


def at_most(plant, position):
    return (
        wait_until(lambda: plant.nodes[0].sql("SELECT position FROM chains"))["rows"][0][0]
        <= position
    )


def position_on(cluster, node):
    details = cluster.chain()["replica_details"]
    return next(replica["applied"] for replica in details if replica["node"] == node.name)


def states_of(cluster):
    return [replica["state"] for replica in cluster.chain()["replica_details"]]


def test_admitting_an_older_history_names_its_gap(start_cluster, tmp_path):
    cluster = start_cluster(
        settings={"budget.outage": "3s", "budget.catch_up": "2s", "budget.outages": 1}
    )
    plant = cluster.substations[0]

    def swap(keep, restore):
        def act(node):
            node.back_up(tmp_path / keep / node.name)
            node.restore(tmp_path / restore / node.name)

        with_all_stopped(plant.nodes, act)

    def answer():
        words = ("source", "new-lineage", "s01", "--reason", "late", "--order", "before")
        done = weir(*words, *cluster.office[0].target, check=False)
        return (done.returncode == 0 or "old-gap" in done.stderr) and done

    plant.write("m value=1 1")
    cluster.wait_current(plant)
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / "monday" / node.name))
    plant.faults(mode="blackhole")
    plant.write("m value=2 2")
    time.sleep(8)
    plant.outlast_repeats()
    time.sleep(5)
    swap("old", "monday")
    time.sleep(1)
    plant.faults(mode="pass")
    plant.write("m value=3 3")
    cluster.wait_current(plant)
    swap("new", "old")
    plant.write("m value=4 4")
    cluster.wait_for_state("s01", "forked")
    time.sleep(6)
    swap("ended", "new")
    time.sleep(4)
    if wait_until(answer, "a ruling").returncode == 0:
        wait_until(lambda: [4] in cluster.rows(VALUES), "the admission")
        assert [2] in cluster.rows(VALUES), "a saved sample is missing, and no risk was named"
