"""Killing a sender while it writes a diode file.

A file is staged for less time than a signal takes to arrive, so the sender has to kill itself.
"""

import signal
from pathlib import Path

from harness.cluster import Substation
from harness.node import Node
from harness.program import preloadable, wait_until


class MidFileKiller:
    """Restarts the plant's nodes with die_in_mid_file.c, which does nothing until `kill`."""

    def __init__(self, plant: Substation, folder: Path):
        self._plant = plant
        self._order = folder / "die"
        library = preloadable(Path(__file__).with_name("die_in_mid_file.c"), folder)
        self._env = {"LD_PRELOAD": str(library), "DIE_IN_MID_FILE": str(self._order)}
        for node in plant.nodes:
            node.kill()
            self.start(node)

    def start(self, node: Node) -> None:
        node.start(env=self._env)

    def kill(self) -> Node:
        """Whichever node sends the next file."""
        self._order.touch()
        [sender] = wait_until(lambda: [n for n in self._plant.nodes if not n.running()], "death")
        assert sender.exit_code() == -signal.SIGKILL
        [torn] = (sender.folder / "outbox").glob(".staging*/*")
        assert torn.read_bytes().startswith(b"WEIRFILE")
        sender.kill()
        return sender
