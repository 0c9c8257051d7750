#!/usr/bin/python3
"""How an office node starts and answers with years of history.

`aged_store` makes the files, which take 600 MB of disk a year; its first comment says what is real
in them. The chains are hard links to one set. Each program starts twice, since the first start of
one that keeps a manifest has to write it. Figures are of the second.

With --phasor or --meters, one chain has whole files of only the series that are queried. The node
makes their rollups, and queries are timed before and after that. A year of the phasor takes 1.5 GB.

With --real, `weir history` makes that much of a whole substation, to show what its rollups cost.

With --cold, such a chain goes to a MinIO. Queries are then timed with 20 ms added to each request,
and so is the return of a node with an empty disk.
"""

import argparse
import contextlib
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Node, free_hosts, site_nodes, wait_until  # noqa: E402
from harness.bucket import running_bucket  # noqa: E402
from harness.process import process_stat  # noqa: E402

FILES_A_YEAR = 8219
HOT_FILES = 160
KINDS_OF_BYTES = ("file", "rollup", "cold", "cold_rollup")
ANALOG = "FROM samples WHERE source = 's01' AND key = 'probe' AND field = 'analog'"
YEAR = "'2010-01-01 00:00Z', '2011-01-01 00:00Z'"
PHASOR = "WHERE source = 's01' AND key = 'probe' AND field = 'phasor'"
BREAKER = "WHERE source = 's01' AND key = 'probe' AND field = 'breaker'"
QUERIES = {
    "ten seconds": f"SELECT value {ANALOG} AND time BETWEEN '2010-01-02' AND '2010-01-02 00:00:10'",
    "a year by day": f"SELECT time::date, avg(value) {ANALOG} AND time < '2011-01-01' GROUP BY 1",
    "a quiet breaker": f"SELECT value FROM values_at('{{end}}') {BREAKER}",
    "ten seconds of the phasor": f"SELECT value FROM samples {PHASOR} "
    "AND time BETWEEN '2010-01-09' AND '2010-01-09 00:00:10'",
    "its trend by day": f"SELECT time_ns, mean, min, max FROM trend({YEAR}, '1 day') {PHASOR}",
    "its trend by hour": f"SELECT time_ns, mean, min, max FROM trend({YEAR}, '1 hour') {PHASOR}",
    "a month's bill": "SELECT key, total, flags, reason FROM energy_total('2010-02-01 00:00Z', "
    "'2010-03-03 00:00Z') WHERE source = 's01' AND measurement = 'meter' ORDER BY key",
}
# A file counts as 512 seals, so these rollups have as many files as real ones.
NO_ROLLUPS, ROLLUPS = "--set=office.rollup_seals=0", "--set=office.rollup_seals=512"
NO_SCRUB = "--set=office.scrub_period=0"


def make_files(folder: Path, count: int, *options: str) -> None:
    builder = next(BINARY.parent.glob("**/aged_store"))
    subprocess.run([builder, folder, "--files", str(count), *options], check=True)


def make_office(folder: Path, binary: Path, nodes: int, chains: int) -> list[Node]:
    command: list[str | Path] = [binary, "init", "office", "--dir", folder / "site"]
    command += ["--data", folder / "data", "--hosts", free_hosts(nodes)]
    for chain in range(chains):
        command += ["--source", f"s{chain + 1:02}={secrets.token_hex(32)}"]
    subprocess.run(command, check=True, capture_output=True)
    made: list[Node] = site_nodes(folder / "site", "office", binary)
    return made


def link_files(files: Path, node: Node, chains: int) -> list[Path]:
    eras = [node.data / f"chains/s{chain + 1:02}/store/era-0" for chain in range(chains)]
    for era in eras:
        shutil.copytree(files, era, copy_function=os.link)
    return eras


def wait_until_open(node: Node) -> None:
    def all_open() -> bool:
        chains = node.status()["chains"]
        return all(r["state"] == "open" for c in chains for r in c["replica_details"])

    wait_until(all_open, "open replicas", 3600)


def cpu_s(node: Node) -> float:
    stat = process_stat(node.pid)
    return float(stat.user_s + stat.system_s)


def time_queries(nodes: list[Node], count: int, settings: list[str], repeats: int = 3) -> None:
    """The first run of each query is the first after a start, and so finds no cache of Weir's."""
    end = datetime(2010, 1, 1, tzinfo=timezone.utc) + (count - 1) * timedelta(minutes=64)
    for name, query in QUERIES.items():
        for node in nodes:
            node.restart(*settings)
        wait_until_open(nodes[0])
        # No plant is heard, so an operator must vouch for the clocks.
        wait_until(lambda: nodes[0].post("/admin/clock?source=s01&reason=aged").status < 500)
        wait_until(lambda: bool(nodes[0].sql(f"FROM values_at('2000-01-01') {BREAKER}")))
        times, cpu_before_s = [], sum(map(cpu_s, nodes))
        for _ in range(repeats):
            began = time.monotonic()
            rows = nodes[0].sql(query.format(end=end), timeout=600)["rows"]
            times.append(f"{time.monotonic() - began:.3f}")
        if rows:
            each_s = (sum(map(cpu_s, nodes)) - cpu_before_s) / repeats
            answer = f"{len(rows)} rows, checksum {zlib.crc32(repr(sorted(rows)).encode()):08x}"
            print(f"  {name}: {' '.join(times)} s, {each_s:.2f} CPU-s, {answer}", flush=True)


def metric(node: Node, name: str) -> float:
    return float(node.metrics().get(f'weir_store_{name}{{source="s01"}}', 0))


def roll_up(node: Node, files: float) -> None:
    node.restart(NO_SCRUB, ROLLUPS)
    wait_quietly(lambda: metric(node, "rolled_up_files") >= files)
    share = metric(node, "rollup_bytes") / metric(node, "file_bytes")
    each_ns = cpu_s(node) / metric(node, "rows") * 1e9
    print(f"with rollups, which took {share:.2%} more disk and {each_ns:.1f} ns a row:")


def wait_quietly(condition: Callable[[], bool]) -> None:
    """Asks seldom, since that costs the node time too."""
    while not condition():
        time.sleep(0.5)


def measure_cost(folder: Path, length: str, threads: int) -> None:
    command = [str(BINARY), "history", f"{folder}/plant", "--source=s01", f"--length={length}"]
    subprocess.run(
        [*command, f"--threads={threads}", "--set=link.files_per_hour=48000"], check=True
    )
    [node] = make_office(folder, BINARY, 1, 1)
    [era] = link_files(next(folder.glob("plant/**/era-0")), node, 1)
    shutil.rmtree(folder / "plant")
    try:
        large = (len(list(era.glob("*.span"))) - 9) // 64  # files, once they are compacted
        node.start(NO_SCRUB, NO_ROLLUPS)
        wait_quietly(lambda: len(list(era.glob("*.span"))) < large + 8)
        node.restart(NO_SCRUB)
        made = (era.parent / "rollups").glob
        wait_quietly(
            lambda: metric(node, "rolled_up_files") >= large
            and len(list(made("*"))) <= sum(divmod(large, 8))
        )
        files = sorted(era.glob("*.span"))[: int(metric(node, "rolled_up_files"))]
        size = sum(file.stat().st_size for file in files)
        rows = metric(node, "rows") * size / metric(node, "file_bytes")
        print(
            f"the rollups of {size / 1e9:.1f} GB took {metric(node, 'rollup_bytes') / size:.2%} "
            f"more disk, and {cpu_s(node) / rows * 1e9:.1f} ns a row on one replica"
        )
    finally:
        node.kill()


def measure_rollups(folder: Path, files: Path, count: int, against: Path | None) -> None:
    for binary in filter(None, [against, BINARY]):
        [node] = make_office(folder / str(binary == BINARY), binary.absolute(), 1, 1)
        link_files(files, node, 1)
        try:
            print(f"{binary}, from raw rows:")
            time_queries([node], count, [NO_SCRUB] + [NO_ROLLUPS] * (binary == BINARY), 1)
            if binary != BINARY:
                continue
            roll_up(node, count - 1)
            time_queries([node], count, [NO_SCRUB, ROLLUPS])
        finally:
            node.kill()


def measure(folder: Path, binary: Path, files: Path, chains: int) -> None:
    [node] = make_office(folder, binary, 1, chains)
    eras = link_files(files, node, chains)
    settings = [NO_SCRUB] + [NO_ROLLUPS] * (binary == BINARY)
    try:
        node.start(*settings)
        wait_until_open(node)
        if binary == BINARY:
            wait_until(lambda: all((era / "manifest").exists() for era in eras), "manifests", 600)
        began = time.monotonic()
        node.restart(*settings)
        wait_until_open(node)
        stat = process_stat(node.pid)
        io = dict(
            line.split(": ") for line in Path(f"/proc/{node.pid}/io").read_text().splitlines()
        )
        print(
            f"{binary}: open in {time.monotonic() - began:.1f} s, "
            f"{stat.user_s + stat.system_s:.1f} CPU-s, {stat.resident_bytes / 1e6:.0f} MB in use, "
            f"{node.peak_memory_bytes() / 1e6:.0f} at most, "
            f"{int(io['rchar']) / 1e6:.0f} MB in {io['syscr']} reads"
        )
        time_queries([node], len(list(files.iterdir())), settings, 1)
    finally:
        node.kill()


def measure_cold(folder: Path, files: Path, count: int) -> None:
    nodes = make_office(folder, BINARY, 3, 1)
    with running_bucket(folder / "minio") as bucket, contextlib.ExitStack() as stack:
        delayed = [f"--set={key}={value}" for key, value in bucket.settings.items()]
        delayed += [NO_SCRUB, ROLLUPS]
        direct = [*delayed, f"--set=office.cold_endpoint=http://{bucket.minio_address}"]
        for node in nodes:
            link_files(files, node, 1)
            stack.callback(node.kill)
            node.start(*direct)
        wait_until(lambda: nodes[0].post("/admin/cold?do=confirm&confirm=true").status == 200)
        for node in nodes:
            wait_until(lambda: metric(node, "cold_files") >= count - HOT_FILES, "eviction", 3600)
            wait_until(lambda: metric(node, "rolled_up_files") >= count - 1, "rollups", 3600)
        kept = {name: metric(nodes[0], f"{name}_bytes") for name in KINDS_OF_BYTES}
        print("  MB:", ", ".join(f"{name} {size / 1e6:.1f}" for name, size in kept.items()))

        bucket.delay_s = 0.02
        time_queries(nodes, count, delayed)
        nodes[2].wipe()
        began = time.monotonic()
        nodes[2].start(*delayed)
        wait_until_open(nodes[2])
        print(f"  an emptied node: {time.monotonic() - began:.1f} s, {cpu_s(nodes[2]):.1f} CPU-s")
        wait_until(lambda: metric(nodes[2], "rolled_up_files") >= count - 1, "rollups", 3600)
        print(f"  it has its rollups after {time.monotonic() - began:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--years", type=float, default=10)
    parser.add_argument("--chains", type=int, default=7)
    parser.add_argument("--against", type=Path, help="another program, to run in turn")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--cold", action="store_true")
    parser.add_argument(
        "--real", choices=["75m", "523m"], help="75m gives one rollup, and 523m a merged one"
    )
    parser.add_argument("--phasor", action="store_true")
    parser.add_argument("--meters", type=int, default=0, help="a bill needs --years 0.25")
    parser.add_argument("--meter-seconds", type=int, default=1, help="between readings")
    parser.add_argument("--file-minutes", type=int, default=64, help="a slow chain has 512")
    parser.add_argument("--threads", type=int, default=4, help="that make the files")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        if options.real:
            return measure_cost(Path(folder), options.real, options.threads)
        files = Path(folder) / "files"
        count = round(options.years * FILES_A_YEAR * 64 / options.file_minutes)
        is_whole = options.cold or options.phasor or options.meters > 0
        series = ["--whole", f"--meters={options.meters}", *["--phasor"] * options.phasor]
        series += [f"--meter-seconds={options.meter_seconds}"]
        series += [f"--file-minutes={options.file_minutes}"]
        make_files(files, count, f"--threads={options.threads}", *series * is_whole)
        if options.cold:
            return measure_cold(Path(folder), files, count)
        if is_whole:
            return measure_rollups(Path(folder), files, count, options.against)
        for binary in options.repeats * [*filter(None, [options.against]), BINARY]:
            with tempfile.TemporaryDirectory() as office:
                measure(Path(office), binary.absolute(), files, options.chains)


if __name__ == "__main__":
    main()
