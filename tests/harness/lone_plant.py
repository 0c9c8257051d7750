"""A substation with no relay and no office."""

import threading
from collections.abc import Mapping
from pathlib import Path

from harness.cluster import Substation
from harness.program import BINARY, weir
from harness.site import free_hosts, site_nodes


class LonePlant(Substation):
    """Its nodes start on `start`, and end with the `with` block. A thread empties the outbox."""

    def __init__(
        self, folder: Path, settings: Mapping[str, object] | None = None, binary: Path = BINARY
    ):
        self.name = "s01"
        self.outbox = folder / "outbox"
        self.outbox.mkdir(parents=True)
        options = ["--source", self.name, "--outbox", self.outbox, "--dir", folder / "site"]
        options += ["--hosts", free_hosts(3), "--data", folder.absolute() / "data", "--plaintext"]
        for key, value in (settings or {}).items():
            options += ["--set", f"{key}={value}"]
        weir("init", "plant", *options)
        self.nodes = site_nodes(folder / "site", "plant", binary)
        self._done = threading.Event()
        self._diode = threading.Thread(target=self._lose_files)

    def __enter__(self) -> "LonePlant":
        self._diode.start()
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.kill()
        self._done.set()
        self._diode.join()

    def start(self) -> None:
        for node in self.nodes:
            node.start()
        self.leader()

    def _lose_files(self) -> None:
        while not self._done.wait(0.02):
            for file in self.outbox.glob("*.weir"):
                file.unlink(missing_ok=True)
