"""No SQL worker serves two scopes, and no token or chain keeps them all."""

import threading
from concurrent.futures import ThreadPoolExecutor

from test_scoped_tokens import add, ask
from test_sql import workers
from test_token_ends import begin_long_answer

from harness import wait_until

# More than a spare worker would answer.
MANY_ROWS = "range(100000)"


def test_a_worker_serves_only_one_scope(start_cluster):
    node = start_cluster(settings={"sql.workers": 1}).office[0]
    scopes = [(), ("--source", "s01"), ("--match", "m *")]
    served = []
    for number, scope in enumerate(scopes):
        for name in ("ada", "bob"):
            ask(node, add(node, f"{name}{number}", *scope), "SELECT 1").ok()
            served += workers(node)
    assert served[::2] == served[1::2] and len(set(served)) == len(scopes)


def test_a_token_that_holds_all_workers_keeps_no_other_out(start_cluster):
    node = start_cluster(settings={"sql.workers": 2}).office[0]
    greedy = add(node, "greedy")
    with begin_long_answer(node, greedy), begin_long_answer(node, greedy):
        assert ask(node, node.token, f"FROM {MANY_ROWS}").status == 200


def test_a_token_that_holds_half_of_the_workers_is_not_passed_for_ever(start_cluster):
    node = start_cluster(settings={"sql.workers": 4}).office[0]
    loader, done, answers = add(node, "loader"), threading.Event(), []

    def keep_asking():
        while not done.is_set():
            answers.append(ask(node, node.token, "SELECT sum(hash(range)) FROM range(2000000)"))

    with begin_long_answer(node, loader), begin_long_answer(node, loader):
        with ThreadPoolExecutor(8) as threads:
            try:
                for _ in range(8):
                    threads.submit(keep_asking)
                wait_until(lambda: len(answers) > 30, "a steady queue")
                assert ask(node, loader, f"FROM {MANY_ROWS}").status == 200
            finally:
                done.set()


def test_statements_that_wait_for_one_chain_leave_workers_for_another(start_cluster):
    cluster = start_cluster(substations=2, settings={"sql.workers": 4})
    for plant in cluster.substations:
        plant.write("m v=1 1")
        cluster.wait_current(plant)
    node = next(one for one in cluster.replicas("s02") if one not in cluster.replicas("s01"))
    last = cluster.last_replica("s01")

    def read(source):
        return node.post(
            "/sql", f"SELECT range FROM samples, {MANY_ROWS} WHERE source = '{source}'"
        )

    last.pause()
    with ThreadPoolExecutor(12) as threads:
        waiting = [threads.submit(read, "s01") for _ in range(12)]
        wait_until(lambda: len(workers(node)) > 4, "a queue for the workers")
        assert read("s02").status == 200
        # None has run out of time in the queue.
        assert all("no replica can answer for s01" in one.result().text for one in waiting)
    last.resume()
    wait_until(lambda: read("s01").ok(), "the chain's return")
