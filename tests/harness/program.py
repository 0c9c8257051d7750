"""The program under test, and waiting for it."""

import os
import subprocess
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("WEIR_BINARY", ROOT / "build/release/weir")).resolve()
SHARED_DATA = Path(os.environ.get("WEIR_SHARED_DATA", ROOT.parent / "shared/data"))
# Under tools/record-released, the whole run has a clock that is set back, and so must its nodes.
RECORDING = "WEIR_RECORD" in os.environ
CLOCK = {name: os.environ[name] for name in ("LD_PRELOAD", "WRONG_CLOCK") if RECORDING}

T = TypeVar("T")


def weir(
    *arguments: object, check: bool = True, timeout: float = 120
) -> subprocess.CompletedProcess[str]:
    """Runs one command to its end, and captures what it prints."""
    command = [str(BINARY), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    assert not check or result.returncode == 0, f"weir {arguments[0]}: {result.stderr}"
    return result


def preloadable(source: Path, folder: Path) -> Path:
    """Compiles a C file into a library in `folder`, for LD_PRELOAD."""
    library = folder / source.with_suffix(".so").name
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


def wait_until(probe: Callable[[], T | None], what: str = "", timeout: float = 60) -> T:
    """The first true value of `probe`. A failed assertion or connection counts as not yet."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            if value := probe():
                if timeout >= 10 and deadline - time.monotonic() < timeout / 2:
                    warnings.warn(
                        f"{what or 'a wait'} took over half its {timeout} s", stacklevel=2
                    )
                return value
            last = repr(value)
        except (AssertionError, OSError) as error:
            last = str(error)
        assert time.monotonic() < deadline, f"no {what or 'success'} in {timeout} s; last: {last}"
        time.sleep(0.05)
