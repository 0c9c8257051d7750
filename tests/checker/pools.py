"""Rot in the pools of an office's replicas."""

import contextlib
import random
from pathlib import Path
from threading import Event as Flag

from checker.faults import ClusterStorm, Storm
from checker.history import Recorder
from harness import Node

LOOK_EVERY_S = 0.5


def pooled_files(chain: Path) -> list[Path]:
    """Sealed spans and runs of live ones, but no draft, and none that is known to be damaged."""
    return [path for path in chain.glob("store/pool/*") if path.suffix in (".span", ".live")]


class PoolStorm(Storm):
    """A pool is mostly empty, so this waits until one has a file, and then takes a turn in the
    office's storm."""

    def __init__(self, office: ClusterStorm, chance: random.Random):
        super().__init__(office.where, chance, office.longest_s)
        self.office = office

    def victims(self) -> list[Node]:
        found = []
        for node in list(self.office.nodes):
            with contextlib.suppress(FileNotFoundError):  # its disk is being wiped
                if any(map(pooled_files, node.data.glob("chains/*"))):
                    found.append(node)
        return found

    def run(self, record: Recorder, stop: Flag) -> None:
        while self.office.blows and not stop.wait(LOOK_EVERY_S):
            if self.victims():
                self.strike(record, stop)

    def strike(self, record: Recorder, stop: Flag) -> None:
        with self.office.turn:
            if victims := self.victims():
                rot = self.office.rot(self.chance.choice(victims), pooled_files)
                with self.office.own_turn(record) as what, rot as described:
                    what.append(described.replace("rot ", "rot_pool "))
