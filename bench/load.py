#!/usr/bin/python3
"""`weir load` into a running cluster: samples a second and peak memory, for three kinds of file.

Each run is checked at the office, by the count and the exact sum of its samples.
"""

import argparse
import datetime
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Cluster  # noqa: E402

SENSORS = 50
START = datetime.datetime(2026, 1, 13, tzinfo=datetime.timezone.utc)


def readings(samples: int) -> Iterator[tuple[datetime.datetime, list[int]]]:
    """A row a second, in hundredths."""
    dice = random.Random(1)
    levels = [dice.randrange(10 ** (2 + sensor % 5)) for sensor in range(SENSORS)]
    for second in range(samples // SENSORS):
        levels = [level + int(dice.random() * 41) - 20 for level in levels]
        yield START + datetime.timedelta(seconds=second), levels


def write_files(folder: Path, samples: int) -> int:
    """Returns the sum of all values, in hundredths."""
    total = 0
    names = [f"FIC{100 + sensor}.PV" for sensor in range(SENSORS)]
    with (
        (folder / "wide.csv").open("w") as wide,
        (folder / "long.csv").open("w") as long,
        (folder / "lines.lp").open("w") as lines,
    ):
        print("Time", *names, sep=";", file=wide)
        print("Tag,Timestamp,Value", file=long)
        for moment, levels in readings(samples):
            total += sum(levels)
            values = [str(level / 100) for level in levels]
            iso, time_ns = moment.isoformat(), int(moment.timestamp()) * 10**9
            print(
                f"{moment:%d.%m.%Y %H:%M:%S}",
                ";".join(values).replace(".", ","),
                sep=";",
                file=wide,
            )
            long.writelines(f"{name},{iso},{value}\n" for name, value in zip(names, values))
            lines.writelines(
                f"pi,tag={name} value={value} {time_ns}\n" for name, value in zip(names, values)
            )
    return total


def run(cluster: Cluster, file: Path, db: str, samples: int, total: int) -> None:
    node = cluster.substations[0].leader()
    command = [str(BINARY), "load", str(file), "--zone", "Europe/Stockholm", "--db", db]
    started = time.monotonic()
    process = subprocess.Popen([*command, *node.target], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - started
    assert status == 0
    query = (
        f"SELECT count(*), sum(round(value * 100)::BIGINT)::BIGINT FROM samples WHERE db = '{db}'"
    )
    cluster.wait_current(cluster.substations[0])
    assert cluster.rows(query) == [[samples, total]]
    cpu_ns = (usage.ru_utime + usage.ru_stime) / samples * 1e9
    print(f"{file.name:9} {samples / seconds / 1e6:5.2f}M samples/s", end=", ")
    print(f"loader {cpu_ns:4.0f} CPU-ns a sample, {usage.ru_maxrss / 1024:3.0f} MB", flush=True)


def post_prepared(cluster: Cluster, file: Path, db: str, samples: int) -> None:
    """The plant's own limit: the loader's requests, with nothing to read or check."""
    with file.open() as lines:
        requests = list(iter(lambda: lines.read(2 << 20) + lines.readline(), ""))
    bodies = [request.encode() for request in requests]
    node = cluster.substations[0].leader()
    started = time.monotonic()
    with ThreadPoolExecutor(4) as lanes:
        answers = lanes.map(lambda body: node.post(f"/write?db={db}", body).status, bodies)
        assert set(answers) == {204}
    print(f"prepared  {samples / (time.monotonic() - started) / 1e6:5.2f}M samples/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=10_000_000)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    samples = options.samples // SENSORS * SENSORS
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name) / "demo") as cluster:
        total = write_files(Path(name), samples)
        for turn in range(options.runs):
            for file in ("wide.csv", "long.csv", "lines.lp"):
                run(cluster, Path(name) / file, f"{file}{turn}", samples, total)
        # Last, since a child inherits this process as its peak of memory.
        for turn in range(options.runs):
            post_prepared(cluster, Path(name) / "lines.lp", f"prepared{turn}", samples)


if __name__ == "__main__":
    main()
