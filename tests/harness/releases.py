"""The releases of Weir. Tests run only the last one's program, and open the others' folders."""

import subprocess
from pathlib import Path

from harness.program import ROOT


class Release:
    def __init__(self, version: str):
        self.version = version

    def __repr__(self) -> str:
        return self.version

    @property
    def program(self) -> Path:
        program = ROOT / "build/released" / self.version / "weir"
        assert program.exists(), f"run `tools/build-released {self.version}` first"
        return program

    def __call__(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs one of its commands, which must succeed."""
        done = subprocess.run([self.program, *map(str, arguments)], capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done


RELEASES = [Release(version) for version in ("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.4.1")]
FIRST, SECOND, THIRD, FOURTH, FIFTH = RELEASES
# `make test` builds this one.
PREVIOUS = RELEASES[-1]
