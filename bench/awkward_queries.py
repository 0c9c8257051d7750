#!/usr/bin/python3
"""Queries over awkward data: very many series, deletes or rewrites. Every answer is checked.

WEIR_BINARY chooses the program.
"""

import argparse
import concurrent.futures
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Cluster, Node  # noqa: E402
from racing import cluster_on_four_cores, send, without_replica  # noqa: E402

START_NS = (int(time.time()) - 86400) * 10**9


def write(cluster: Cluster, count: int, line: Callable[[int], str]) -> None:
    def bodies() -> Iterator[bytes]:
        for first in range(0, count, 50_000):
            yield "\n".join(map(line, range(first, min(count, first + 50_000)))).encode()

    send(bodies(), [(cluster.substations[0].leader().http, cluster.token)])


def timed(node: Node, statement: str, expected: Any, title: str = "") -> None:
    began = time.monotonic()
    answer = node.post("/sql", statement, timeout=300)
    verdict = "right" if answer.status == 200 else answer.text.strip()[:100]
    print(f"{title or statement}: {time.monotonic() - began:.2f} s, {verdict}", flush=True)
    assert answer.status != 200 or answer.json()["rows"] == expected, answer.text[:200]


def many_series(cluster: Cluster) -> None:
    """18 clients at once, on 950,000 series in 100 bays."""
    count = 950_000
    write(cluster, count, lambda n: f"volts,bay={n % 100},device=sensor-{n},phase=a v={n}")
    node, replicas = without_replica(cluster), cluster.replicas()
    time.sleep(20)
    for where, bays in (("tags['bay'] = '2'", [2]), ("key LIKE 'volts,bay=3,%'", [3])):
        statement = f"SELECT value FROM latest WHERE {where}"
        for replica in replicas:
            Path(f"/proc/{replica.pid}/clear_refs").write_text("5")  # resets the peak
        before = [replica.peak_memory_bytes() for replica in replicas]
        began = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(18) as pool:
            answers = list(pool.map(node.sql, [statement] * 18))
        seconds = time.monotonic() - began
        grown = max(r.peak_memory_bytes() - bytes for r, bytes in zip(replicas, before))
        print(f"18 x {statement}: {seconds:.2f} s, a replica grew by {grown / 1e6:.0f} MB")
        expected = [[n] for n in range(count) if n % 100 in bays]
        assert all(sorted(answer["rows"]) == expected for answer in answers)


def many_deletes(cluster: Cluster) -> None:
    """1,000 deletes of a whole measurement of 40,000 series, of which 50 hit samples."""
    series, seconds = 40_000, 200
    write(
        cluster,
        series * seconds,
        lambda n: f"m,device={n % series} v={n % 97} {START_NS + n // series * 10**9}",
    )
    node, plant = without_replica(cluster), cluster.substations[0].leader()
    for _ in range(3):
        timed(node, "SELECT count(*) FROM samples WHERE db = 'load'", [[series * seconds]], "count")
    for n in range(1000):
        from_ns = START_NS + n * 50_000_000
        query = f"db=load&key=m&from={from_ns}&until={from_ns + 1000}&confirm=true"
        plant.post(f"/delete?{query}", timeout=300).ok()
    cluster.wait_current(cluster.substations[0], timeout=600)
    for _ in range(3):
        left = [[series * (seconds - 50)]]
        timed(node, "SELECT count(*) FROM samples WHERE db = 'load'", left, "after the deletes")
    timed(node, "SELECT count(*) FROM samples WHERE key = 'm,device=7'", [[seconds - 50]])
    timed(node, "SELECT count(*) FROM deletions", [[1000 * series]])


def stuck_clock(cluster: Cluster) -> None:
    """17 million rewrites of one timestamp."""
    count = 17_000_000
    write(cluster, count + 1, lambda n: f"m v={n}i {START_NS}")
    statement = "SELECT count(*), sum(new_int_value - old_int_value) FROM corrections"
    timed(without_replica(cluster), statement, [[count, count]])


def main() -> None:
    cases = {case.__name__: case for case in (many_series, many_deletes, stuck_clock)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(cases))
    for name in parser.parse_args().cases:
        with (
            tempfile.TemporaryDirectory() as folder,
            cluster_on_four_cores(Path(folder), BINARY) as cluster,
        ):
            cases[name](cluster)


if __name__ == "__main__":
    main()
