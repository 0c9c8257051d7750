"""Records each second of one machine in a run of fleet.py, until its nodes have ended."""

import collections
import contextlib
import json
import os
import signal
import sys
import threading
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import host_of, nodes_of, read_fleet  # noqa: E402
from harness import Node  # noqa: E402
from harness.process import children_of, process_stat, started_at_tick  # noqa: E402

WITHHOLD_PERIOD_S = 0.1
SECTOR_BYTES = 512


def table(path: str) -> list[list[str]]:
    return [row.replace(":", " ").split() for row in Path(path).read_text().splitlines()]


def machine_counters() -> dict[str, Any]:
    ports = (row for row in table("/proc/net/dev")[2:] if row[0] != "lo")
    disks = (row for row in table("/proc/diskstats") if int(row[9]))
    return {
        "t": time.time(),
        "cpu": list(map(int, table("/proc/stat")[0][1:9])),
        "net": {row[0]: [int(row[1]), int(row[9])] for row in ports},
        "disk": {row[2]: [int(row[5]) * SECTOR_BYTES, int(row[9]) * SECTOR_BYTES] for row in disks},
    }


def process_counters(pid: int) -> dict[str, float]:
    """Its SQL workers count with it."""
    counters = {"cpu_s": 0.0, "written": int(dict(table(f"/proc/{pid}/io"))["write_bytes"])}
    for one in (pid, *children_of(pid)):
        with contextlib.suppress(OSError):
            stat = process_stat(one)
            counters["cpu_s"] += stat.user_s + stat.system_s + stat.ended_children_s
    return counters | {"resident": process_stat(pid).resident_bytes}


class ThreadMeter:
    """Processor time since the last look, and threads that wait for a disk, by a thread's name."""

    def __init__(self) -> None:
        self._ticks: dict[str, int] = {}

    def look(self, pids: dict[str, int]) -> dict[str, Any]:
        used: collections.Counter[str] = collections.Counter()
        on_disk: collections.Counter[str] = collections.Counter()
        for process, pid in pids.items():
            for task in Path(f"/proc/{pid}/task").glob("*"):
                with contextlib.suppress(OSError):
                    name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(") ")
                    fields, key = rest.split(), f"{process.split('-')[0]}/{name.strip()}"
                    ticks = int(fields[11]) + int(fields[12])
                    used[key] += ticks - self._ticks.get(task.name, ticks)
                    on_disk[key] += fields[0] == "D"
                    self._ticks[task.name] = ticks
        return {"threads": +used, "on_disk": +on_disk}


def byte_metrics(nodes: list[Node]) -> dict[str, float]:
    """Summed over their labels."""
    sums: dict[str, float] = collections.defaultdict(float)
    for node in nodes:
        with contextlib.suppress(OSError, AssertionError):
            for row in node.get("/metrics", timeout=0.8).ok().text.splitlines():
                name = row.partition("{")[0].partition(" ")[0]
                if name.startswith("weir_") and "bytes" in name:
                    sums[name] += float(row.rpartition(" ")[2])
    return sums


def withhold(pids: list[int], share: float) -> None:
    """As a busy host does to a virtual machine."""
    with contextlib.suppress(ProcessLookupError):
        while True:
            for number, part in ((signal.SIGSTOP, share), (signal.SIGCONT, 1 - share)):
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(part * WITHHOLD_PERIOD_S)


def time_syncs(file: Path, took_s: list[float]) -> None:
    """What a small durable write waits on this disk, beside the nodes' own."""
    descriptor = os.open(file, os.O_CREAT | os.O_WRONLY)
    while True:
        began = time.monotonic()
        os.pwrite(descriptor, bytes(4096), 0)
        os.fdatasync(descriptor)
        took_s.append(round(time.monotonic() - began, 4))
        time.sleep(0.1)


def record(folder: Path, host: str, out: Path, withheld_share: float) -> None:
    nodes = read_fleet(folder).office
    nodes += [node for site in folder.glob("gateways*/") for node in nodes_of(site, "gateway")]
    nodes = [node for node in nodes if host_of(node) == host]
    pids = {file.stem: int(file.read_text()) for file in out.glob("*.pid")}
    if withheld_share:
        slowed = [pid for name, pid in pids.items() if not name.startswith("relay")]
        threading.Thread(target=withhold, args=(slowed, withheld_share), daemon=True).start()
    threads = ThreadMeter()
    syncs_s: list[float] = []
    threading.Thread(target=time_syncs, args=(out / "synced", syncs_s), daemon=True).start()
    with (out / "machine.jsonl").open("a") as lines:
        while any(map(started_at_tick, pids.values())):
            time.sleep(1 - time.time() % 1)
            line = machine_counters() | threads.look(pids)
            line |= {"host": host, "process": {}, "syncs_s": syncs_s[:]}
            del syncs_s[: len(line["syncs_s"])]
            for name, pid in pids.items():
                with contextlib.suppress(OSError):
                    line["process"][name] = process_counters(pid)
            print(json.dumps(line | {"metrics": byte_metrics(nodes)}), file=lines, flush=True)


if __name__ == "__main__":
    record(Path(sys.argv[1]), sys.argv[2], Path(sys.argv[3]), float(sys.argv[4]))
