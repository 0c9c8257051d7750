"""A copy that `weir follow` keeps, set beside what the office shows as of the same marks."""

import collections
import contextlib
import json
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from threading import Event as Flag
from typing import IO

from checker.clients import Roamer
from checker.history import Event, Recorder
from harness import Node, Substation
from harness.program import BINARY

LIFE_MAX_S = 20
COMPARE_EVERY_S = 0.3
DIGEST = """
SELECT measurement, count(*), sum(time_ns)::TEXT,
  sum(coalesce(int_value, 0)::HUGEINT * (time_ns % 97 + 1))::TEXT
FROM read_samples(as_of := '{mark}') WHERE {where} GROUP BY ALL ORDER BY ALL"""


class Copy:
    """As the manual says, it keeps for each sample the change with the greatest `sequence`."""

    def __init__(self) -> None:
        self._newest: dict[tuple[str, int], Event] = {}

    def apply(self, change: Event) -> None:
        sample = change["key"], change["time_ns"]
        if self._newest.get(sample, change)["sequence"] <= change["sequence"]:
            self._newest[sample] = change

    def digest(self) -> list[list[object]]:
        sums: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
        for (key, at), change in self._newest.items():
            if change["op"] == "write":
                part = sums[key.partition(",")[0]]
                value = change["int_value"] or 0
                part[:] = part[0] + 1, part[1] + at, part[2] + value * (at % 97 + 1)
        return [[name, count, str(a), str(b)] for name, (count, a, b) in sorted(sums.items())]


@contextlib.contextmanager
def follower(
    nodes: list[Node], options: list[str], life_s: float, stop: Flag
) -> Iterator[IO[bytes]]:
    command = [BINARY, "follow", "--url", ",".join(node.http for node in nodes), *options]
    command += ["--token", nodes[0].token, "--ca", nodes[0].authority, "--marks"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        killer = threading.Thread(target=lambda: (stop.wait(life_s), process.kill()), daemon=True)
        killer.start()
        yield process.stdout


def follow(
    nodes: list[Node], plant: Substation, record: Recorder, stop: Flag, chance: random.Random
) -> None:
    """The follower is killed now and then. Its reader keeps the mark, with the rows before it."""
    roamer, copy, mark, compared = Roamer(nodes, chance), Copy(), "start", 0.0
    where = f"source = '{plant.name}' AND db = 'check'"
    while not stop.wait(0.2):
        options, changes = ["--since", mark, "--where", where], []
        with follower(nodes, options, chance.uniform(1, LIFE_MAX_S), stop) as output:
            for line in (line for line in output if line.endswith(b"\n") and not stop.is_set()):
                if not line.startswith(b"{"):
                    record.add("complaint", source=plant.name, said=line.decode())
                elif (change := json.loads(line))["op"] != "mark":
                    changes.append(change)
                else:
                    mark, step = change["mark"], [[c["key"], c["sequence"]] for c in changes]
                    for change in changes:
                        copy.apply(change)
                    changes = []
                    record.add("step", source=plant.name, mark=mark, changes=step)
                    if time.monotonic() > compared + COMPARE_EVERY_S:
                        event, answer = roamer.ask(
                            "POST", "/sql", DIGEST.format(mark=mark, where=where)
                        )
                        rows = dict(copy=copy.digest(), rows=answer and answer.json()["rows"])
                        record.add("copy", source=plant.name, mark=mark, **rows, **event)
                        compared = time.monotonic()
