"""The released programs, which tools/build-released builds."""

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
        assert program.exists(), "run tools/build-released first, as `make test` does"
        return program

    def __call__(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs one of its commands, which must succeed."""
        done = subprocess.run([self.program, *map(str, arguments)], capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done


# A site of one of these stops as a whole for its upgrade.
RELEASES = FIRST, SECOND, THIRD = Release("0.1.0"), Release("0.2.0"), Release("0.3.0")
# The release whose nodes work side by side with this one's.
PREVIOUS = Release("0.4.1")
