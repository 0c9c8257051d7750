"""Watching a node's SQL workers."""

import contextlib
import http.client
import select
import time
from pathlib import Path

from harness.node import Node
from harness.process import children_of, waited_for_a_core_s

REAL_TIME_MAX_S = 180


def wait_for_work(node: Node, connection: http.client.HTTPConnection, timeout: float = 60) -> None:
    """Until it has an answer.

    A worker yields to all others, so its waits for a core count only toward `REAL_TIME_MAX_S`.
    """
    began, waited_s, answered = time.monotonic(), 0.0, select.poll()
    answered.register(connection.sock, select.POLLIN)
    before_s = {pid: waited_for_a_core_s(pid) for pid in children_of(node.pid)}
    while not answered.poll(100):
        for pid in children_of(node.pid):
            waited_s = max(waited_s, waited_for_a_core_s(pid) - before_s.get(pid, 0))
        limit_s = min(timeout + waited_s, REAL_TIME_MAX_S)
        assert time.monotonic() - began < limit_s, f"it waited {waited_s} s for a core"


def is_at_rest(pid: int) -> bool:
    """Whether the process has gone, or none of its threads wants a core for 0.2 s."""
    for _ in range(20):
        for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
            with contextlib.suppress(OSError):
                if stat.read_text().rpartition(")")[2].split()[0] in "RD":
                    return False
        time.sleep(0.01)
    return True


def trials(node: Node) -> float:
    return node.metrics()["weir_sql_trials_total"]
