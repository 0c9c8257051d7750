"""A volume that really fills."""

import contextlib
import subprocess
import unittest
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def small_volume(folder: Path, size_bytes: int, inodes: int | None = None) -> Iterator[Path]:
    """A tmpfs at `folder`. Skips the test where mounting is not allowed."""
    folder.mkdir()
    options = f"size={size_bytes}" + (f",nr_inodes={inodes}" if inodes else "")
    command = ["mount", "-t", "tmpfs", "-o", options, "tmpfs", str(folder)]
    mounted = subprocess.run(command, capture_output=True, text=True)
    if mounted.returncode != 0:
        raise unittest.SkipTest(f"no volume to fill: {mounted.stderr}")
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", str(folder)], check=True)
