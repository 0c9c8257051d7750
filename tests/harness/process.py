"""What the kernel says about a process. One that has gone raises an OSError."""

import contextlib
import glob
import os
from dataclasses import dataclass
from pathlib import Path


@dataclass
class ProcessStat:
    zombie: bool
    parent: int
    user_s: float
    system_s: float
    ended_children_s: float
    resident_bytes: int
    started_at_tick: int


def process_stat(pid: int | None) -> ProcessStat:
    # The name, in brackets, may hold spaces and brackets itself.
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_s, system_s, *children_s = (int(t) / os.sysconf("SC_CLK_TCK") for t in fields[11:15])
    resident_bytes = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
    return ProcessStat(
        fields[0] == "Z",
        int(fields[1]),
        user_s,
        system_s,
        sum(children_s),
        resident_bytes,
        int(fields[19]),
    )


def started_at_tick(pid: int | None) -> int | None:
    """Tells a process from a later one with the same id. None if there is none."""
    try:
        return process_stat(pid).started_at_tick
    except OSError:
        return None


def peak_memory_bytes(pid: int | None) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024


def _of_each_thread(pid: int | None, file: str) -> list[list[str]]:
    words = []
    for task in glob.glob(f"/proc/{pid}/task/*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # the thread has ended
            words.append(Path(task, file).read_text().split())
    return words


def children_of(pid: int | None) -> list[int]:
    return [int(child) for children in _of_each_thread(pid, "children") for child in children]


def waited_for_a_core_s(pid: int | None) -> float:
    """In all, by the thread that has waited longest."""
    return max((int(stat[1]) for stat in _of_each_thread(pid, "schedstat")), default=0) / 1e9
