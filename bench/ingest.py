#!/usr/bin/python3
"""Line-protocol ingest: a Weir plant against Debian's VictoriaMetrics and InfluxDB.

In the cases `mixed`, `narrow` and `gzip`, each system gets the same requests from the same client
on the same four cores, which Weir's three nodes share. In the others, they have four cores each,
and what they hold at the end is checked bit for bit.
Needs 16 cores (8 for the first three cases), and the packages in tools/packages-bench.txt.
"""

import argparse
import concurrent.futures
import contextlib
import functools
import gzip
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Connection, wait_until, weir  # noqa: E402
from harness.lone_plant import LonePlant  # noqa: E402
from harness.process import peak_memory_bytes, process_stat  # noqa: E402
from peers import generated, influx, influx_path, pinned, victoria  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))[-16:]
CLIENT_CORES = CORES[-4:]
Figures = dict[str, float]
Send = Callable[[list[str], str | None], Any]


def cpu_seconds(pid: int | None) -> float:
    stat = process_stat(pid)
    return stat.user_s + stat.system_s


def generate(urls: list[str], token: str, **options: object) -> Any:
    command = [*pinned(CLIENT_CORES), str(BINARY), "generate", "--db", "load"]
    command += ["--url", ",".join(urls), "--token", token]
    command += [f"--{name}={value}" for name, value in options.items()]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


class Recording:
    """The generator's samples as ready requests, which several connections send at full speed.

    The shape `narrow` gives each numeric field a line of its own, as many collectors do, and `gzip`
    also compresses that.
    """

    def __init__(self, shape: str, body_bytes: int):
        split = 'n = split($2, fields, ","); for (i = 1; i <= n; i++) print $1, fields[i], $3'
        reshape = "cat" if shape == "mixed" else f"awk '/\"/ {{ print; next }} {{ {split} }}'"
        options = f"--duration {ARGUMENTS.recorded}s"
        self.bodies = list(generated(time.time() - 3600, options, body_bytes, reshape))
        self.lines = statistics.mean(body.count(b"\n") for body in self.bodies)
        self.headers = {"Content-Encoding": "gzip"} if shape == "gzip" else {}
        if self.headers:
            with concurrent.futures.ThreadPoolExecutor(8) as pool:
                self.bodies = list(pool.map(lambda body: gzip.compress(body, 6), self.bodies))

    def send(self, connections: int, urls: list[str], token: str | None) -> Any:
        bodies = iter(self.bodies)
        waits_ms = []

        def collect(index: int) -> None:
            os.sched_setaffinity(0, CLIENT_CORES)
            connection = Connection(urls[index % len(urls)], token)
            for body in bodies:
                sent = time.monotonic()
                connection.request("POST", "/write?db=load", body, self.headers).ok()
                waits_ms.append((time.monotonic() - sent) * 1000)

        began = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(connections) as pool:
            list(pool.map(collect, range(connections)))
        cuts = statistics.quantiles(waits_ms, n=100)
        return {"seconds": time.monotonic() - began, "ack_ms": {"p50": cuts[49], "p99": cuts[98]}}


def measure(pids: list[int | None], write: Callable[[], Any], settle: Callable[[], int]) -> Any:
    """`settle` waits until all that was written is stored, and counts the samples."""
    before = [cpu_seconds(pid) for pid in pids]
    began = time.monotonic()
    report = write()
    busy = max(cpu_seconds(pid) - start for pid, start in zip(pids, before))
    busy /= time.monotonic() - began
    samples = report["stored"] = settle()
    used = sum(cpu_seconds(pid) - start for pid, start in zip(pids, before))
    report["figures"] = {
        "M samples/s": samples / report["seconds"] / 1e6,
        "M samples/CPU-s": samples / used / 1e6,
        "ack p50 ms": report["ack_ms"]["p50"],
        "ack p99 ms": report["ack_ms"]["p99"],
        "cores, busiest node": busy,
        "MB, largest node": max(map(peak_memory_bytes, pids)) / 2**20,
    }
    return report


@contextlib.contextmanager
def running_plant(
    folder: Path, cores_each: bool, history: str = "", binary: Path = BINARY
) -> Iterator[LonePlant]:
    with LonePlant(folder, binary=binary) as plant:
        if history:
            weir("history", *(n.data for n in plant.nodes), "--source=s01", f"--length={history}")
        for index, node in enumerate(plant.nodes):
            first = 4 * index if cores_each else 0
            node.command[:0] = pinned(CORES[first : first + 4])
        plant.start()
        yield plant


def measure_plant(plant: LonePlant, write: Callable[[list[str], str], Any], seal: bool) -> Any:
    leader = plant.leader()
    rows_before = leader.status()["rows"]

    def settle() -> int:
        leader.sql("SELECT count(*) FROM chains")
        last = leader.status()["applied"]
        while any(node.status()["sealed" if seal else "applied"] < last for node in plant.nodes):
            time.sleep(1)
        (rows,) = {node.status()["rows"] for node in plant.nodes}
        return int(rows - rows_before)

    urls = [node.http for node in (*plant.followers(), leader)]
    return measure([node.pid for node in plant.nodes], lambda: write(urls, leader.token), settle)


@contextlib.contextmanager
def sync_times(path: Path) -> Iterator[list[float]]:
    """What the disk alone takes for a small append meanwhile: no acknowledgement can beat it."""
    times_ms: list[float] = []
    done = threading.Event()

    def probe() -> None:
        with path.open("wb", buffering=0) as file:
            while not done.wait(0.05):
                began = time.monotonic()
                file.write(bytes(4096))
                os.fdatasync(file)
                times_ms.append((time.monotonic() - began) * 1000)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        pool.submit(probe)
        try:
            yield times_ms
        finally:
            done.set()


def run_generator(folder: Path, history: str = "", **load: object) -> Figures:
    with running_plant(folder, True, history) as plant:
        with sync_times(folder / "probe") as syncs_ms:
            report = measure_plant(plant, functools.partial(generate, **load), False)
        report["figures"]["bare sync p99 ms"] = statistics.quantiles(syncs_ms, n=100)[98]
        query = report["query"].replace("{where}", "db = 'load'")
        found = plant.followers()[0].sql(query, timeout=600)["rows"]
        assert sorted(found) == sorted(report["series"]), "Weir's samples differ"
        return dict(report["figures"])


def run_victoria(folder: Path, send: Send, samples: int) -> Figures:
    with victoria(folder, CORES[:4]) as peer:

        def has_all() -> bool:
            peer.http.request("GET", "/internal/force_flush").ok()
            lines = peer.http.request("GET", "/metrics").text.splitlines()
            stored = [line for line in lines if line.startswith('vm_rows{type="storage')]
            return sum(int(line.split()[1]) for line in stored) == samples

        write = functools.partial(send, [peer.url], None)
        return dict(measure([peer.pid], write, lambda: wait_until(has_all) and samples)["figures"])


def run_influx(folder: Path, send: Send, samples: int, distinct: int) -> Figures:
    with influx(folder, CORES[:4]) as peer:
        report = measure([peer.pid], lambda: send([peer.url], None), lambda: samples)
        answer = peer.http.request("POST", influx_path("SELECT count(*) FROM /.*/")).ok().json()
        tables = answer["results"][0]["series"]
        count = sum(cell or 0 for table in tables for cell in table["values"][0][1:])
        assert count == distinct, f"InfluxDB has {count} samples, and Weir {distinct}"
        return dict(report["figures"])


def compare(folder: Path, send: Send) -> Iterator[tuple[str, Figures]]:
    """The peers check Weir's counts: VictoriaMetrics that of writes, InfluxDB that of samples."""
    if ARGUMENTS.against:
        with running_plant(folder / "other", False, binary=ARGUMENTS.against) as plant:
            yield "other Weir x 3", measure_plant(plant, send, True)["figures"]
    with running_plant(folder, False) as plant:
        report = measure_plant(plant, send, True)
        distinct = plant.leader().sql("SELECT count(*) FROM samples")["rows"][0][0]
    yield "Weir x 3", report["figures"]
    peer = run_victoria(folder, send, report["stored"])
    yield "VictoriaMetrics", peer
    ratio = report["figures"]["M samples/CPU-s"] / peer["M samples/CPU-s"]
    yield "Weir x 3", {"times VictoriaMetrics' samples/CPU-s": ratio}
    if not ARGUMENTS.no_influx:
        yield "InfluxDB", run_influx(folder, send, report["stored"], distinct)


recorded = functools.lru_cache(1)(Recording)


def compare_all(shape: str, folder: Path) -> Iterator[tuple[str, Figures]]:
    for kb, connections in itertools.product(ARGUMENTS.request_kb, ARGUMENTS.connections):
        recording = recorded(shape, kb * 1000)
        print(f"{shape}: {recording.lines:.0f} lines a request, {connections} connections")
        with tempfile.TemporaryDirectory(dir=folder) as own:
            yield from compare(Path(own), functools.partial(recording.send, connections))


def run_case(name: str, folder: Path) -> Iterator[tuple[str, Figures]]:
    if name in ("mixed", "narrow", "gzip"):
        yield from compare_all(name, folder)
        return
    duration = f"{ARGUMENTS.seconds}s"
    loads: dict[str, dict[str, Any]] = {
        "peak": dict(start="2020-01-01T00:00:00Z", duration="40m", batch="1s", collectors=8),
        "steady": dict(history="30m", duration=duration, collectors=4),
        "single": dict(duration=duration, batch="20ms"),  # about 1,000 lines a request
        "wide": dict(duration=duration, rate=1_500_000, series=400_000, collectors=8),
    }
    yield "Weir x 3", run_generator(folder, **loads[name])


def main() -> None:
    for _ in range(ARGUMENTS.repeats):
        for name in ARGUMENTS.cases.split(","):
            with tempfile.TemporaryDirectory(dir=ARGUMENTS.dir) as folder:
                for system, figures in run_case(name, Path(folder)):
                    text = "; ".join(f"{value:.2f} {unit}" for unit, value in figures.items())
                    print(f"{name:7}{system:16}{text}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", default="mixed,narrow,gzip,peak,steady,single,wide")
    parser.add_argument("--no-influx", action="store_true", help="leave out the slowest system")
    parser.add_argument("--request-kb", type=int, nargs="+", default=[30, 300])
    parser.add_argument("--connections", type=int, nargs="+", default=[2, 8, 32])
    parser.add_argument(
        "--recorded", type=int, default=240, help="seconds of samples to compare on"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=70, help="the length of a paced case")
    parser.add_argument("--dir", help="a folder on the disk to measure")
    parser.add_argument("--against", type=Path, help="another build, to compare as a further peer")
    ARGUMENTS = parser.parse_args()
    main()
