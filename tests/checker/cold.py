"""The office's cold store: a folder that files go to within seconds, and that vanishes at times."""

import random
import threading
import time
from pathlib import Path

from checker.history import Recorder

NOTICED_WITHIN_S = 3


def settings(run: Path) -> list[str]:
    (run / "cold-volume").mkdir()
    (run / "cold").symlink_to("cold-volume")
    return [f"office.cold={run / 'cold'}", "office.hot=2s"]


def interrupt(run: Path, chance: random.Random, record: Recorder, stop: threading.Event) -> None:
    while not stop.wait(chance.uniform(5, 10)):
        start = time.monotonic()
        (run / "cold-volume").rename(run / "cold-away")
        stop.wait(chance.uniform(0, 2))
        (run / "cold-away").rename(run / "cold-volume")
        end = time.monotonic() + NOTICED_WITHIN_S
        record.add("fault", where="office", what=["cold store down"], start=start, end=end)
