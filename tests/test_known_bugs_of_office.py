"""Known issues of marks and clocks at the office. Each is expected to fail."""

import time

from test_store import SMALL_BUDGET

from harness import wait_until, weir
from harness.clocks import Clocks
from harness.known import expect, known_bug


@known_bug("with a slow plant, one slow office clock hides `latest` on the other nodes too")
def test_one_slow_office_clock_hides_nothing_from_latest_on_other_nodes(start_cluster, tmp_path):
    cluster = start_cluster()
    plant, (slow, peer, third) = cluster.substations[0], cluster.replicas()
    # The true time is an hour past this machine's, so the plant and `slow` are an hour slow.
    right = [node for node in cluster.office if node is not slow]
    Clocks(right, tmp_path).set(right, 3600)
    now_ns = time.time_ns() + 3600 * 10**9
    plant.write(f"breaker closed=1 {now_ns - 3600 * 10**9}\nbreaker closed=0 {now_ns}")
    cluster.wait_current(plant)
    wait_until(lambda: peer.replica_states() == ["open"] * 3, "open replicas")
    third.kill()  # only so that the read's second replica is certain
    query = "SELECT value FROM latest WHERE key = 'breaker'"
    latest = wait_until(lambda: peer.sql(query))["rows"]
    expect(latest == [[0]], f"latest is {latest}")


@known_bug("a restored plant is taken to have run beside the old one", strict=False)
def test_complete_through_does_not_go_back_at_a_ruling_for_a_restored_plant(
    start_cluster, tmp_path
):
    cluster = start_cluster(settings=SMALL_BUDGET)
    plant = cluster.substations[0]

    def write_for(seconds):
        for _ in range(4 * seconds):
            plant.write("clock v=1")
            time.sleep(0.25)
        cluster.wait_current(plant)

    def stopped(act):
        for node in plant.nodes:
            node.kill()
        for node in plant.nodes:
            act(node, tmp_path / node.name)
        for node in plant.nodes:
            node.start()

    write_for(8)
    stopped(lambda node, copy: node.back_up(copy))
    write_for(8)
    through = "SELECT complete_through_ns FROM chains"
    [[before_ns]] = cluster.rows(through)
    stopped(lambda node, copy: node.restore(copy))
    plant.write("clock v=2")
    cluster.wait_for_state("s01", "forked")
    words = ("source", "new-lineage", "s01", "--reason", "restored", *cluster.office[0].target)
    wait_until(lambda: weir(*words), "a ruling", 30)
    plant.faults(mode="blackhole")  # only to keep the moment after the ruling in view
    after_ns = min(cluster.rows(through)[0][0] or 0 for _ in range(20))
    expect(after_ns >= before_ns, f"it went back by {(before_ns - after_ns) / 1e9} s")
