#!/usr/bin/python3
"""Bytes a sample on the real data sets: a sealed span against InfluxDB and VictoriaMetrics.

All get the same numeric samples, since VictoriaMetrics drops strings. A peer is weighed twice: its
sample files alone, and with its index, which a span holds within itself. Its samples are then read
back, to count those whose value it changed. Weir's are checked bit for bit by `span_bench`.
"""

import argparse
import json
import math
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import peers  # noqa: E402

from harness import BINARY, SHARED_DATA, Connection, wait_until, weir  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))[-4:]
OPTIONS = {
    "indsl-process": "--zone UTC",
    "lbnl-pmu": "",
    "nrel-pv": "--zone UTC",
    "openstef-substations": "",
    "solar-thermal": "--zone +01:00 --encoding latin1 --date-order dmy --measurement solar",
    "telegraf-lp": "",
}
PEERS = ("InfluxDB", "VictoriaMetrics")
NS_PER_MS = 1_000_000
UNESCAPED_SPACE = re.compile(r"(?<!\\) ")

Sample = tuple[int, float]  # the time in ms, which is all that VictoriaMetrics keeps, and the value


@dataclass
class Weight:
    sample_bytes: int
    all_bytes: int
    returned: list[Sample]

    def cells(self, sent: list[Sample]) -> str:
        changed = (signed(self.returned) - signed(sent)).total()
        count = len(sent)
        return f"{self.sample_bytes / count:#.3g} | {self.all_bytes / count:#.3g} | {changed:,}"


def signed(samples: list[Sample]) -> Counter[tuple[int, float, float]]:
    """Tells the two zeros apart."""
    return Counter((time_ms, value, math.copysign(1, value)) for time_ms, value in samples)


def parse_json(text: str) -> Any:
    return json.loads(text, parse_int=lambda digits: -0.0 if digits == "-0" else int(digits))


def parse_value(text: str) -> float:
    if text in ("true", "false"):
        return text == "true"
    return int(text[:-1]) if text[-1] in "iu" else float(text)


def samples_of(lines: list[str]) -> Iterator[Sample]:
    for line in lines:
        _, fields, time_ns = UNESCAPED_SPACE.split(line)
        for text in re.findall(r"(?<!\\)=([^,]+)", fields):
            yield int(time_ns) // NS_PER_MS, parse_value(text)


def bytes_under(folder: Path, pattern: str = "*") -> int:
    """Leaves out the holes of sparse files, and the file system's rounding."""
    files = (file.stat() for file in folder.rglob(pattern) if file.is_file())
    return sum(min(file.st_size, file.st_blocks * 512) for file in files)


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


def weigh_weir(folder: Path, lines: list[str]) -> float:
    (folder / "lines").write_text("".join(lines))
    command = [BINARY.with_name("span_bench"), folder / "lines"]
    words = subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()
    return float(words[3])


def read_influx(http: Connection) -> Iterator[Sample]:
    answer = http.request("GET", peers.influx_path("SELECT * FROM /.*/ GROUP BY *")).ok()
    for series in parse_json(answer.text)["results"][0]["series"]:
        for time_ns, *values in series["values"]:
            yield from ((time_ns // NS_PER_MS, value) for value in values if value is not None)


def read_victoria(http: Connection) -> Iterator[Sample]:
    answer = http.request("GET", '/api/v1/export?start=1&match[]={__name__!=""}').ok()
    for series in map(parse_json, answer.text.splitlines()):
        yield from zip(series["timestamps"], series["values"], strict=True)


def weigh_influx(folder: Path, lines: list[str]) -> Weight:
    flush_soon = 'cache-snapshot-write-cold-duration = "3s"'
    with peers.influx(folder, CORES, flush_soon, "WITH SHARD DURATION 5200w") as peer:
        post(peer.http, lines)
        wait_until(lambda: not any(log.stat().st_size for log in folder.rglob("*.wal")), "flush")
        data = folder / "tsm"
        return Weight(bytes_under(data, "*.tsm"), bytes_under(data), list(read_influx(peer.http)))


def weigh_victoria(folder: Path, lines: list[str], samples: int) -> Weight:
    with peers.victoria(folder, CORES, "-retentionPeriod=99y") as peer:
        http = peer.http

        def total(metric: str, part: str = "storage") -> int:
            text = http.request("GET", "/metrics").text
            return sum(map(int, re.findall(rf'{metric}{{type="{part}.* (\d+)', text)))

        def is_merged() -> bool:
            http.request("GET", "/internal/force_flush").ok()
            http.request("GET", "/internal/force_merge").ok()
            partitions = len(list((folder / "victoria/data/small").glob("20*")))
            return total("vm_rows") == samples and total("vm_parts") <= partitions

        post(http, lines)
        wait_until(is_merged, "merge")
        size = "vm_data_size_bytes"
        return Weight(total(size), total(size) + total(size, "indexdb"), list(read_victoria(http)))


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    columns = " | ".join(f"{peer} | with index | changed" for peer in PEERS)
    print(f"| Data set | Samples | Weir | {columns} |\n{'|---' * 9}|")
    for name in OPTIONS:
        lines = numeric_lines(name)
        sent = list(samples_of(lines))
        with tempfile.TemporaryDirectory() as temporary:
            folder = Path(temporary)
            own = weigh_weir(folder, lines)
            weights = (weigh_influx(folder, lines), weigh_victoria(folder, lines, len(sent)))
        cells = " | ".join(weight.cells(sent) for weight in weights)
        print(f"| {name} | {len(sent):,} | {own:#.3g} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
