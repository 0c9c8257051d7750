"""A node that has more statements than it can answer gives itself no further work."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

from test_crowds import hold_a_worker
from test_sql import send, workers

from harness import wait_until
from harness.workers import is_at_rest, trials

# No node answers it by itself.
OF_S01 = "SELECT range FROM samples, range(3) WHERE source = 's01' AND key = 'm'"


def started(node):
    return node.metrics()["weir_sql_workers_started_total"]


def stage_a_slow_chain(start_cluster, count):
    """A node with so many workers, and the one that its reads wait for."""
    cluster = start_cluster(settings={"sql.workers": count})
    plant = cluster.substations[0]
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    last = cluster.last_replica("s01")
    node = next(one for one in cluster.office if one.running() and one is not last)
    node.sql(OF_S01)
    return node, [last]


@contextlib.contextmanager
def paused(nodes):
    for node in nodes:
        node.pause()
    yield
    for node in nodes:
        node.resume()


def test_a_statement_that_gives_up_during_its_trial_begins_anew(start_cluster):
    node, slow = stage_a_slow_chain(start_cluster, 2)
    with ThreadPoolExecutor(4) as threads:
        with contextlib.ExitStack() as holders:
            hold_a_worker(node, holders)
            with paused(slow):
                asked = [threads.submit(node.post, "/sql", OF_S01)]
                hold_a_worker(node, holders)  # once that one has given up its own
                node.sql("SELECT 1")  # starts the spare
                before = trials(node)
                asked.append(threads.submit(node.post, "/sql", OF_S01))
                wait_until(lambda: trials(node) > before, "a trial")
                holders.close()
                time.sleep(0.3)
        for answer in (one.result() for one in asked):
            assert answer.status == 200 or "no replica can answer" in answer.text, answer.text


def test_clients_that_leave_cost_no_workers(start_cluster):
    node, slow = stage_a_slow_chain(start_cluster, 1)
    before = started(node)
    with paused(slow):
        for _ in range(3):
            with contextlib.closing(send(node, OF_S01)):
                time.sleep(0.3)
    wait_until(lambda: node.sql(OF_S01), "the chain's return")
    for _ in range(3):
        with contextlib.ExitStack() as stack:
            hold_a_worker(node, stack)
    assert node.sql("SELECT 1")["rows"] == [[1]]
    wait_until(lambda: all(map(is_at_rest, workers(node))), "rest")
    assert started(node) == before


def test_once_a_statement_has_waited_in_vain_the_excess_is_refused_without_a_wait(start_cluster):
    node = start_cluster(settings={"sql.workers": 1}).office[0]
    with ThreadPoolExecutor(3) as threads:
        with contextlib.ExitStack() as stack:
            hold_a_worker(node, stack)
            first = threads.submit(node.post, "/sql", "SELECT 1")
            time.sleep(7)
            waiting = threads.submit(node.post, "/sql", "SELECT 2")
            assert first.result().status == 503
            excess = threads.submit(node.post, "/sql", "SELECT 3")
            assert next(as_completed([waiting, excess])) is excess
            assert "workers are busy" in excess.result().text
        assert waiting.result().json()["rows"] == [[2]]
    assert node.sql("SELECT 4")["rows"] == [[4]]
