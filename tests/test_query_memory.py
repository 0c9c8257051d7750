"""What a query makes the node itself hold or do is bounded too."""

import contextlib
import http.client
import resource
import time

import pytest

from harness import wait_until

RECORD = """SELECT 'pmu' || i % 1000 AS key, 'hz' AS field, to_timestamp(i) AS time,
    i / 2 AS value FROM range(20000) t(i)"""


def begin(node, format_name, statement):
    """The answer, with its body yet to be read."""
    link = http.client.HTTPConnection(node.http.removeprefix("http://"), timeout=300)
    link.request(
        "POST", f"/sql?format={format_name}", statement, {"Authorization": f"Token {node.token}"}
    )
    answer = link.getresponse()
    link.sock.close()  # the answer keeps it open
    return answer


def test_unread_comtrade_records_use_up_the_room_for_answers(shared_cluster):
    node = shared_cluster.office[0]
    with contextlib.ExitStack() as unread:
        statuses = [unread.enter_context(begin(node, "comtrade", RECORD)).status for _ in range(15)]
    assert (statuses[0], statuses[-1]) == (200, 503)
    wait_until(lambda: node.post("/sql?format=comtrade", RECORD).ok())


def test_so_a_node_outlives_many_of_them_under_a_cap_on_its_memory(cluster):
    node = cluster.office[0]
    resource.prlimit(node.pid, resource.RLIMIT_DATA, (2 << 30, 2 << 30))
    with contextlib.ExitStack() as unread:
        statuses = {unread.enter_context(begin(node, "comtrade", RECORD)).status for _ in range(40)}
        assert statuses == {200, 503}
        assert node.sql("SELECT 1")["rows"] == [[1]]
    assert node.peak_memory_bytes() < 1 << 30


def test_a_parquet_footer_cannot_outgrow_that_room(shared_cluster):
    columns = ", ".join(f'i AS "{"n" * 30_000}{number}"' for number in range(30))
    statement = f"SELECT {columns} FROM range(2000000) t(i)"
    with contextlib.suppress(ConnectionError):  # if it has begun to stream
        assert (
            shared_cluster.office[1].post("/sql?format=parquet", statement, timeout=300).status
            == 503
        )
    assert shared_cluster.office[1].sql("SELECT 1")["rows"] == [[1]]


def test_a_wide_table_has_few_enough_row_groups_for_that_room(shared_cluster):
    columns = ", ".join(f'i AS "{"n" * 1000}{number}"' for number in range(1000))
    statement = f"SELECT {columns} FROM range(30000) t(i)"
    answer = shared_cluster.office[1].post("/sql?format=parquet", statement, timeout=300)
    assert answer.status == 200 and answer.body.endswith(b"PAR1")


@pytest.mark.parametrize(
    "arguments", ["quality := 'q', good := repeat('[', 1001)", "fillers := range(1001)"]
)
def test_what_a_replica_applies_to_each_row_is_short(shared_cluster, arguments):
    statement = f"FROM trend('2024-01-01', '2024-01-02', '1 day', {arguments})"
    assert shared_cluster.office[0].post("/sql", statement).status == 413


def test_a_draft_keeps_no_rule_for_each_of_many_like_series(cluster):
    plant = cluster.substations[0]
    for first in range(0, 200_000, 50_000):
        plant.write("\n".join(f"m,id={first + n} v=1" for n in range(50_000)))
    cluster.wait_current(plant)
    node = next(node for node in cluster.office if node not in cluster.replicas())
    before = node.peak_memory_bytes()
    node.get("/sensors/suggest", timeout=300).ok()
    assert node.peak_memory_bytes() - before < 60 << 20


def test_a_query_does_not_wait_for_replicas_that_are_long_gone(cluster):
    cluster.wait_current(cluster.substations[0])
    cluster.last_replica().kill()
    left = next(node for node in cluster.office if node.running())

    def fails_at_once():
        began = time.monotonic()
        answer = left.post("/sql", "FROM samples")
        return "no replica can answer" in answer.text and time.monotonic() - began < 0.9

    wait_until(fails_at_once)
