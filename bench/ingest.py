#!/usr/bin/python3
"""Line-protocol ingest: a Weir plant against Debian's VictoriaMetrics and InfluxDB.

Each system gets the same samples from the same client, on the same four cores. Weir's three nodes
share those cores in `cost`, and have four each in the other cases. Every answer is checked.
Needs 16 cores, and the packages in tools/packages-bench.txt.
"""

import argparse
import contextlib
import datetime
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Connection, free_hosts, wait_until, weir  # noqa: E402
from harness.lone_plant import LonePlant  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))[-16:]
CLIENT_CORES = CORES[12:]
Figures = dict[str, float]


def pinned(cores: list[int]) -> list[str]:
    return ["/usr/bin/taskset", "-c", ",".join(map(str, cores))]


def cpu_seconds(pid: int | None) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_megabytes(pid: int | None) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def generate(urls: list[str], token: str, **options: object) -> Any:
    command = [*pinned(CLIENT_CORES), str(BINARY), "generate", "--db", "load"]
    command += ["--url", ",".join(urls), "--token", token]
    command += [f"--{name}={value}" for name, value in options.items()]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def backlog(seconds: int, **options: object) -> dict[str, object]:
    """Samples of the recent past, which the client sends as fast as they are taken."""
    start = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=seconds + 3600)
    return {"start": f"{start:%FT%TZ}", "duration": f"{seconds}s", "collectors": 8, **options}


def measure(pids: list[int | None], write: Callable[[], Any], settle: Callable[[], object]) -> Any:
    """CPU time runs on until `settle` has seen all that was written reach its final files."""
    before = [cpu_seconds(pid) for pid in pids]
    began = time.monotonic()
    report = write()
    settle()
    elapsed = time.monotonic() - began
    used = [cpu_seconds(pid) - start for pid, start in zip(pids, before)]
    report["figures"] = {
        "M samples/s": report["samples"] / report["seconds"] / 1e6,
        "M samples/CPU-s": report["samples"] / sum(used) / 1e6,
        "ack p50 ms": report["ack_ms"]["p50"],
        "ack p99 ms": report["ack_ms"]["p99"],
        "cores, busiest node": max(used) / elapsed,
        "MB, largest node": max(map(peak_megabytes, pids)),
    }
    return report


def run_weir(folder: Path, load: dict[str, object], shared: bool, history: str = "") -> Figures:
    with LonePlant(folder, binary=ARGUMENTS.binary) as plant:
        if history:
            weir("history", *(n.data for n in plant.nodes), "--source=s01", f"--length={history}")
        for index, node in enumerate(plant.nodes):
            node.command[:0] = pinned(CORES[:4] if shared else CORES[4 * index : 4 * index + 4])
        plant.start()
        leader = plant.leader()
        urls = [node.http for node in (*plant.followers(), leader)]

        def sealed() -> None:
            # Paced runs span several seals. A backlog's last seal must be waited for.
            if "start" in load:
                last = leader.status()["applied"]
                wait_until(lambda: all(n.status()["sealed"] >= last for n in plant.nodes), "", 90)

        pids = [node.pid for node in plant.nodes]
        report = measure(pids, lambda: generate(urls, leader.token, **load), sealed)
        query = report["query"].replace("{where}", "db = 'load'")
        found = plant.followers()[0].sql(query, timeout=600)["rows"]
        assert sorted(found) == sorted(report["series"]), "Weir's samples differ"
        return dict(report["figures"])


@contextlib.contextmanager
def server(command: list[str], url: str, env: dict[str, str]) -> Iterator[tuple[int, Connection]]:
    quiet = subprocess.DEVNULL
    process = subprocess.Popen([*pinned(CORES[:4]), *command], env=env, stdout=quiet, stderr=quiet)
    try:
        connection = Connection(url, None, timeout=600)
        wait_until(lambda: connection.request("GET", "/ping"), command[0])
        yield process.pid, connection
    finally:
        process.kill()
        process.wait()


def run_victoria(folder: Path, load: dict[str, object]) -> Figures:
    address = free_hosts(1)
    url = f"http://{address}"
    command = ["/usr/bin/victoria-metrics", f"-storageDataPath={folder}"]
    with server([*command, f"-httpListenAddr={address}"], url, {"GOMAXPROCS": "4"}) as (pid, http):
        report = measure(
            [pid],
            lambda: generate([url], "none", **load),
            lambda: http.request("GET", "/internal/force_flush").ok(),
        )

        def stored() -> int:
            lines = http.request("GET", "/metrics").text.splitlines()
            return sum(int(n.split()[1]) for n in lines if n.startswith('vm_rows{type="storage'))

        wait_until(lambda: stored() == report["samples"], "full count in VictoriaMetrics")
        return dict(report["figures"])


def run_influx(folder: Path, load: dict[str, object]) -> Figures:
    address, backup_address = free_hosts(2).split(",")
    url = f"http://{address}"
    config = folder / "influxdb.conf"
    config.write_text(
        f'reporting-enabled = false\nbind-address = "{backup_address}"\n'
        f'[meta]\ndir = "{folder}/meta"\n[data]\ndir = "{folder}/data"\nwal-dir = "{folder}/wal"\n'
        f'[monitor]\nstore-enabled = false\n[http]\nbind-address = "{address}"\nlog-enabled = false\n'
    )
    with server(["/usr/bin/influxd", "-config", str(config)], url, {}) as (pid, http):

        def query(text: str) -> Any:
            path = "/query?" + urllib.parse.urlencode({"db": "load", "q": text})
            return http.request("POST", path).ok().json()["results"][0]

        query("CREATE DATABASE load")
        report = measure([pid], lambda: generate([url], "none", **load), lambda: None)
        tables = query("SELECT count(*) FROM /.*/")["series"]
        count = sum(cell or 0 for table in tables for cell in table["values"][0][1:])
        assert count == sum(row[3] for row in report["series"]), "InfluxDB's count differs"
        return dict(report["figures"])


def cases(seconds: int) -> dict[str, Callable[[Path], Figures]]:
    cost = backlog(300, batch="250ms")
    paced: dict[str, object] = {"duration": f"{seconds}s"}
    wide = {**paced, "rate": 1_500_000, "series": 400_000, "collectors": 8}
    return {
        "cost weir": lambda folder: run_weir(folder, cost, shared=True),
        "cost victoria": lambda folder: run_victoria(folder, cost),
        "cost influx": lambda folder: run_influx(folder, cost),
        "peak": lambda folder: run_weir(folder, backlog(1200, batch="1s"), False),
        "steady": lambda folder: run_weir(folder, {**paced, "collectors": 4}, False, "30m"),
        "one collector": lambda folder: run_weir(folder, {**paced, "batch": "20ms"}, False),
        "wide": lambda folder: run_weir(folder, wide, False),
    }


def main() -> None:
    for _ in range(ARGUMENTS.repeats):
        for name, run in cases(ARGUMENTS.seconds).items():
            if ARGUMENTS.cases and not name.startswith(tuple(ARGUMENTS.cases)):
                continue
            with tempfile.TemporaryDirectory(dir=ARGUMENTS.dir) as folder:
                figures = run(Path(folder))
            print(f"{name:14}", "; ".join(f"{v:.2f} {k}" for k, v in figures.items()), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"the start of any of: {', '.join(cases(0))}")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=130, help="the length of a paced case")
    parser.add_argument("--dir", help="a folder on the disk to measure")
    parser.add_argument("--binary", type=Path, default=BINARY, help="for Weir's nodes")
    ARGUMENTS = parser.parse_args()
    main()
