"""Wall clocks that a test can set, for one node at a time."""

import struct
from collections.abc import Iterable
from pathlib import Path

from harness.node import Node
from harness.program import ROOT, preloadable


class Clocks:
    """Restarts `nodes`, each with a clock of its own that is `ahead_s` at first."""

    def __init__(self, nodes: Iterable[Node], folder: Path, ahead_s: int = 0):
        self._library = preloadable(ROOT / "tests/checker/wrong_clock.c", folder)
        self._files = {node: folder / f"{node.name}.clock" for node in nodes}
        for node, file in self._files.items():
            file.write_bytes(struct.pack("<q", ahead_s))
            node.kill()
        for node in self._files:
            node.start(env=self.environment(node))

    def environment(self, node: Node) -> dict[str, str]:
        return {"LD_PRELOAD": str(self._library), "WRONG_CLOCK": str(self._files[node])}

    def set(self, nodes: Iterable[Node], ahead_s: int) -> None:
        for node in nodes:
            with self._files[node].open("r+b") as file:
                file.write(struct.pack("<q", ahead_s))
