#!/usr/bin/python3
"""Bytes a sample on the real data sets: a sealed span against InfluxDB and VictoriaMetrics.

Each figure is all that the system keeps for the samples, names included, but for the peers'
separate indexes. All get the same numeric samples, since VictoriaMetrics drops strings.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import peers  # noqa: E402

from harness import BINARY, SHARED_DATA, Connection, free_hosts, wait_until, weir  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))[-4:]
OPTIONS = {
    "indsl-process": "--zone UTC",
    "lbnl-pmu": "",
    "nrel-pv": "--zone UTC",
    "openstef-substations": "",
    "solar-thermal": "--zone +01:00 --encoding latin1 --date-order dmy --measurement solar",
    "telegraf-lp": "",
}


def numeric_lines(name: str) -> list[str]:
    files = [
        file for file in sorted((SHARED_DATA / name).rglob("*")) if file.suffix in (".csv", ".lp")
    ]
    text = weir("preview", *files, "--lines", *OPTIONS[name].split()).stdout
    lines = (re.sub(r',\w+="[^"]*"', "", line) for line in text.splitlines(keepends=True))
    return [line for line in lines if '="' not in line]


def post(http: Connection, lines: list[str]) -> None:
    for start in range(0, len(lines), 5000):
        http.request("POST", "/write?db=load", "".join(lines[start : start + 5000]).encode()).ok()


def weigh_weir(folder: Path, lines: list[str]) -> tuple[int, float]:
    (folder / "lines").write_text("".join(lines))
    command = [BINARY.with_name("span_bench"), folder / "lines"]
    words = subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()
    return int(words[1]), float(words[3])


def weigh_influx(folder: Path, lines: list[str]) -> int:
    address, backup_address = free_hosts(2).split(",")
    (folder / "influxdb.conf").write_text(
        f'reporting-enabled = false\nbind-address = "{backup_address}"\n'
        f'[meta]\ndir = "{folder}/meta"\n[data]\ndir = "{folder}/tsm"\nwal-dir = "{folder}/wal"\n'
        'cache-snapshot-write-cold-duration = "3s"\n'
        f'[monitor]\nstore-enabled = false\n[http]\nbind-address = "{address}"\n'
    )
    command = ["/usr/bin/influxd", "-config", str(folder / "influxdb.conf")]
    with peers._server(command, address, CORES) as peer:
        create = peers.influx_path("CREATE DATABASE load WITH SHARD DURATION 5200w")
        peer.http.request("POST", create).ok()
        post(peer.http, lines)
        wait_until(lambda: not any(log.stat().st_size for log in folder.rglob("*.wal")), "flush")
        return sum(file.stat().st_size for file in folder.rglob("*.tsm"))


def weigh_victoria(folder: Path, lines: list[str], samples: int) -> int:
    address = free_hosts(1)
    command = ["/usr/bin/victoria-metrics", f"-storageDataPath={folder}/victoria"]
    command += ["-retentionPeriod=99y", f"-httpListenAddr={address}"]
    with peers._server(command, address, CORES) as peer:
        http = peer.http

        def total(metric: str) -> int:
            text = http.request("GET", "/metrics").text
            return sum(map(int, re.findall(metric + r'\{type="storage.* (\d+)', text)))

        def is_merged() -> bool:
            http.request("GET", "/internal/force_flush").ok()
            http.request("GET", "/internal/force_merge").ok()
            partitions = len(list((folder / "victoria/data/small").glob("20*")))
            return total("vm_rows") == samples and total("vm_parts") <= partitions

        post(http, lines)
        wait_until(is_merged, "merge")
        return total("vm_data_size_bytes")


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    print("| Data set | Samples | Weir | InfluxDB | VictoriaMetrics |\n|---|---|---|---|---|")
    for name in OPTIONS:
        lines = numeric_lines(name)
        with tempfile.TemporaryDirectory() as temporary:
            folder = Path(temporary)
            samples, own = weigh_weir(folder, lines)
            sizes = (weigh_influx(folder, lines), weigh_victoria(folder, lines, samples))
        figures = " | ".join(f"{size / samples:.3f}" for size in sizes)
        print(f"| {name} | {samples:,} | {own:.3f} | {figures} |", flush=True)


if __name__ == "__main__":
    main()
