"""Demos that a released program has run, kept as archives in tests/released.

A *scene* is a function that takes a running site and its release, does something to it, and may
return facts for the test, as JSON. It runs once, under tools/record-released. From then on a test
gets the folders that it left. Only the relay runs, and every node is set to today's program.
"""

import io
import json
import lzma
import re
import shutil
import socket
import tarfile
import time
import zlib
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.program import BINARY, ROOT, wait_until
from harness.releases import FIRST, SECOND, Release

Scene = Callable[["OldSite", Release], Any]

# Offices store their nodes' addresses, so an archive keeps its ports. Those lie above the ports of
# demos and of outgoing connections. A test listens on the first of its block, to keep others off.
_BLOCKS = range(61_000, 65_480, 40)
_FOLDER = "@FOLDER@"


class OldSite(Cluster):
    """One substation and its office. No demo runs, and the harness starts each node."""

    def __init__(self, folder: Path, release: Release, name: str):
        super().__init__(folder)
        self.release = release
        self.archive = ROOT / "tests/released" / release.version / f"{name}.tar.xz"
        self.first_port = _BLOCKS[zlib.crc32(f"{release}/{name}".encode()) % len(_BLOCKS)]
        self.facts: Any = None
        self.ended_at_s = 0
        self._guard = wait_until(
            lambda: socket.create_server(("127.0.0.1", self.first_port)), "ports", 500
        )

    def stop(self) -> None:
        super().stop()
        self._guard.close()

    def spare_hosts(self) -> list[str]:
        """For `weir init --hosts`, in a scene."""
        return [f"127.0.0.1:{self.first_port + offset}" for offset in (31, 34, 37)]

    def unpack(self) -> "OldSite":
        assert self.archive.exists(), f"tools/record-released makes {self.archive}"
        with tarfile.open(self.archive) as archive:
            archive.extractall(self.folder)
        self._edit_texts(lambda text: text.replace(_FOLDER, str(self.folder)))
        self.ended_at_s, self.facts = json.loads((self.folder / "scene.json").read_text())
        self._adopt_with(BINARY)
        self.substations[0].relay.start()
        return self

    def _edit_texts(self, edit: Callable[[str], str]) -> None:
        for file in [*self.folder.rglob("weir.toml"), self.folder / "cluster.json"]:
            file.write_text(edit(file.read_text()))

    def _adopt_with(self, program: Path) -> None:
        self.adopt(json.loads((self.folder / "cluster.json").read_text()))
        for node in self.nodes():
            node.pid, node.command[0] = None, str(program)

    def record(self, scene: Scene, settings: Mapping[str, object], options: Sequence[str]) -> None:
        self._lay_out(settings, options)
        for node in self.nodes():
            node.start()
        facts = scene(self, self.release)
        assert not self.crashed(), self.crashed()[0].obituary()
        plant = self.substations[0]
        for node in plant.nodes:
            node.kill()
        if plant.relay.up:
            wait_until(lambda: not any(self.folder.glob("s01/*/outbox/*.weir")), "empty outboxes")
        self.stop()
        (self.folder / "scene.json").write_text(json.dumps([int(time.time()), facts]))
        self._edit_texts(lambda text: text.replace(str(self.folder), _FOLDER))
        self._pack()

    def _lay_out(self, settings: Mapping[str, object], options: Sequence[str]) -> None:
        """The release's demo writes the settings and keys. What its nodes stored is dropped."""
        (self.folder / "cold").mkdir()  # for a scene with office.cold = "../../cold"
        with Cluster(self.folder, 1, 0, settings, self.release.program, options) as demo:
            pass
        for node in demo.nodes():
            for stored in (node.data, node.folder / "outbox"):
                if stored.exists():
                    shutil.rmtree(stored)
                    stored.mkdir()
            for note in (*node.folder.glob("access*"), *node.folder.glob("revoked*")):
                note.unlink()
        ports = json.loads((self.folder / "ports.json").read_text())["ports"]

        def move(address: re.Match[str]) -> str:
            return f"127.0.0.1:{self.first_port + 1 + ports.index(int(address[1]))}"

        self._edit_texts(lambda text: re.sub(r"127\.0\.0\.1:(\d+)", move, text))
        self._adopt_with(self.release.program)
        # Later releases tell a copy of these two's data by the age of its folders, which no archive
        # keeps. So each node gets the note that it would make on finding the original.
        for node in self.substations[0].nodes if self.release in (FIRST, SECOND) else []:
            (node.folder / "revoked").write_text("#upgraded:\n")

    def _pack(self) -> None:
        def plain(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
            entry.mtime = int(time.time())
            entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
            return None if re.search(r"(\.so|/\D[^/]*\.log)$", entry.name) else entry

        whole = io.BytesIO()
        with tarfile.open(fileobj=whole, mode="w") as archive:
            archive.add(self.folder, ".", filter=plain)
        self.archive.parent.mkdir(parents=True, exist_ok=True)
        # The largest dictionary reaches back to the other nodes' copies of each file.
        self.archive.write_bytes(lzma.compress(whole.getvalue(), preset=9))
