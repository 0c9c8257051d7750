"""An office whose network or processor is far too slow for a catch-up is only slower."""

import contextlib
import os
import subprocess
import sys
import time
import tomllib

from harness import wait_until
from harness.site import free_hosts
from harness.throttle import Direction, Throttle

# The backlog is about 40 MB, so the link brings it five times as fast as a peer port takes it.
BACKLOG = {"rate": 20_000, "duration": "230s", "incompressible": True}
BUDGET = {"budget.outage": "10m", "budget.catch_up": "5s"}
PEER_BYTES_PER_S = 2e6
DROPPED = ("weir_office_overflow_bytes_total", "weir_office_dropped_bytes_total")


def slow_down(nodes, stack, queue_s=0):
    """Moves each node's peer port, and puts a throttle where the others still look for it."""
    into = {node.name: Direction(PEER_BYTES_PER_S, queue_s) for node in nodes}
    for node, hidden in zip(nodes, free_hosts(len(nodes)).split(",")):
        known = tomllib.loads((node.folder / "weir.toml").read_text())["node"]["peer_listen"]
        node.restart("--set", f"node.peer_listen={hidden}")
        ports = (int(address.rpartition(":")[2]) for address in (known, hidden))
        stack.enter_context(Throttle(node.name, *ports, into))


def build_backlog(cluster, start_load):
    """Writes it during an outage, which then ends. Gives the load and its last position."""
    [plant] = cluster.substations
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    load = start_load(plant, start="2026-01-01T00:00:00Z", batch="1s", **BACKLOG)
    load.wait()
    time.sleep(5)  # until the live spans' repeats are over, which do not queue
    saved = plant.leader().status()["applied"]
    plant.faults(mode="pass")
    return load, saved


def query_until_it_has(cluster, position):
    deadline = time.monotonic() + 240
    while cluster.chain()["applied"] < position:
        assert time.monotonic() < deadline
        for node in cluster.office:
            answer = node.post("/sql", "SELECT count(*) FROM latest")
            assert answer.status == 200, answer.text


def test_slow_peer_ports_delay_a_catch_up_and_lose_nothing(start_cluster, start_load):
    cluster = start_cluster(settings=BUDGET)
    with contextlib.ExitStack() as stack:
        slow_down(cluster.office, stack)
        load, saved = build_backlog(cluster, start_load)
        states, alarms, limits = set(), set(), set()

        def two_replicas_have_it():
            status = cluster.office[0].status()
            [chain] = status["chains"]
            states.add(chain["state"])
            alarms.update(alarm["code"] for alarm in status["alarms"] + chain["alarms"])
            limits.add((chain["catch_up"] or {}).get("limited_by"))
            return sum(one["applied"] >= saved for one in chain["replica_details"]) >= 2

        wait_until(two_replicas_have_it, "end of the catch-up", 240)
        assert "halted" not in states and "office" in limits
        assert "office_too_slow" in alarms and "packets_dropped" not in alarms
        load.check(cluster)
        for node in cluster.office:
            assert not any(n for name, n in node.metrics().items() if name.startswith(DROPPED))


def test_a_catch_up_leaves_the_chain_readable_behind_a_long_queue(start_cluster, start_load):
    cluster = start_cluster(settings=BUDGET)
    with contextlib.ExitStack() as stack:
        slow_down(cluster.office, stack, queue_s=8)
        query_until_it_has(cluster, build_backlog(cluster, start_load)[1])


@contextlib.contextmanager
def on_one_core():
    """The processes that start meanwhile share it."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def test_a_catch_up_leaves_the_chain_readable_on_a_busy_processor(start_cluster, start_load):
    cluster = start_cluster(settings=BUDGET)
    with on_one_core():
        for node in cluster.office:
            node.restart()
    load, saved = build_backlog(cluster, start_load)
    with contextlib.ExitStack() as stack:
        with on_one_core():
            for _ in range(6):
                rival = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while 1: 0"]))
                stack.callback(rival.kill)
        query_until_it_has(cluster, saved)
    load.check(cluster)
