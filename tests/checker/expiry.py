"""A follower of a series that soon expires. It may be refused, but only for a write that is old."""

import json
import random
import time
from threading import Event as Flag

from checker.clients import Roamer
from checker.followers import LIFE_MAX_S, follower
from checker.history import Recorder
from harness import Node, Substation

RETENTION_S = 10
SETTING = f"office.retention=fleeting *={RETENTION_S}s,10y"


class Fleeting:
    def __init__(self, nodes: list[Node], plant: Substation):
        self._nodes, self._plant = nodes, plant
        self._sent_at: list[float] = []  # by the sample's time
        self._saved: set[int] = set()

    def write(self, _record: Recorder, stop: Flag, chance: random.Random) -> None:
        roamer = Roamer(self._plant.nodes, chance)
        while not stop.wait(0.1):
            number = len(self._sent_at)
            self._sent_at.append(time.monotonic())
            event, _ = roamer.ask("POST", "/write?db=fleeting", f"fleeting v=1 {number}")
            if event["status"] == 204:
                self._saved.add(number)

    def follow(self, record: Recorder, stop: Flag, chance: random.Random) -> None:
        """Each saved write between two that it has printed must be among them."""
        source, mark, printed = f"{self._plant.name} fleeting", "start", set()
        where = f"source = '{self._plant.name}' AND db = 'fleeting'"

        def compare(copy: object, rows: object) -> None:
            event = dict.fromkeys(("start", "end"), time.monotonic()) | {"node": "its follower"}
            record.add("copy", source=source, mark=mark, copy=copy, rows=rows, status=200, **event)

        while not stop.wait(0.2):
            options, step = ["--since", mark, "--where", where], set()
            with follower(self._nodes, options, chance.uniform(1, LIFE_MAX_S), stop) as output:
                for line in (line for line in output if line.endswith(b"\n")):
                    if not line.startswith(b"{"):
                        record.add("complaint", source=source, said=line.decode())
                        if b"have expired" in line:
                            unread = self._sent_at[max(printed, default=-1) + 1 :]
                            if not unread or unread[0] > time.monotonic() - RETENTION_S / 2:
                                compare(line.decode(), "the changes, which are recent")
                            mark, printed = "now", set()
                    elif (change := json.loads(line))["op"] != "mark":
                        step.add(change["time_ns"])
                    else:
                        mark, printed, step = change["mark"], printed | step, set()
                        if printed:
                            between = set(range(min(printed), max(printed)))
                            compare(
                                {"missed": sorted(between & self._saved - printed)}, {"missed": []}
                            )
