#!/usr/bin/python3
"""How an office node starts and answers with years of history.

`aged_store` makes the files, which take 600 MB of disk a year; its first comment says what is real
in them. The chains are hard links to one set. Each program starts twice, since the first start of
one that keeps a manifest has to write it. Figures are of the second.

With --cold, one chain of small, whole files goes to a MinIO. Queries are then timed with 20 ms
added to each request, and so is the return of a node with an empty disk.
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
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Node, free_hosts, site_nodes, wait_until  # noqa: E402
from harness.bucket import running_bucket  # noqa: E402
from harness.process import process_stat  # noqa: E402

FILES_A_YEAR = 8219
HOT_FILES = 160
ANALOG = "FROM samples WHERE source = 's01' AND key = 'probe' AND field = 'analog'"
QUERIES = {
    "ten seconds": f"SELECT value {ANALOG} AND time BETWEEN '2010-01-02' AND '2010-01-02 00:00:10'",
    "a year by day": f"SELECT time::date, avg(value) {ANALOG} AND time < '2011-01-01' GROUP BY 1",
}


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


def time_queries(node: Node) -> None:
    wait_until(lambda: bool(node.sql("SELECT count(*) FROM series WHERE source = 's01'")))
    for name, query in QUERIES.items():
        began = time.monotonic()
        rows = len(node.sql(query, timeout=600)["rows"])
        print(f"  {name}: {time.monotonic() - began:.3f} s, {rows} rows")


def measure(folder: Path, binary: Path, files: Path, chains: int) -> None:
    [node] = make_office(folder, binary, 1, chains)
    eras = link_files(files, node, chains)
    try:
        node.start("--set", "office.scrub_period=0")
        wait_until_open(node)
        if binary == BINARY:
            wait_until(lambda: all((era / "manifest").exists() for era in eras), "manifests", 600)
        began = time.monotonic()
        node.restart("--set", "office.scrub_period=0")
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
        time_queries(node)
    finally:
        node.kill()


def measure_cold(folder: Path, files: Path, count: int) -> None:
    nodes = make_office(folder, BINARY, 3, 1)
    with running_bucket(folder / "minio") as bucket, contextlib.ExitStack() as stack:
        delayed = [f"--set={key}={value}" for key, value in bucket.settings.items()]
        delayed += ["--set=office.scrub_period=0"]
        direct = [*delayed, f"--set=office.cold_endpoint=http://{bucket.minio_address}"]
        for node in nodes:
            link_files(files, node, 1)
            stack.callback(node.kill)
            node.start(*direct)
        wait_until(lambda: nodes[0].post("/admin/cold?do=confirm&confirm=true").status == 200)
        cold = 'weir_store_cold_files{source="s01"}'
        for node in nodes:
            wait_until(lambda: node.metrics().get(cold, 0) >= count - HOT_FILES, "eviction", 3600)

        bucket.delay_s = 0.02
        for node in nodes:
            node.restart(*delayed)
        wait_until_open(nodes[0])
        time_queries(nodes[0])
        nodes[2].wipe()
        began = time.monotonic()
        nodes[2].start(*delayed)
        wait_until_open(nodes[2])
        stat = process_stat(nodes[2].pid)
        cpu_s = stat.user_s + stat.system_s
        print(f"  an emptied node: {time.monotonic() - began:.1f} s, {cpu_s:.1f} CPU-s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--years", type=float, default=10)
    parser.add_argument("--chains", type=int, default=7)
    parser.add_argument("--against", type=Path, help="another program, to run in turn")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--cold", action="store_true")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        files = Path(folder) / "files"
        count = round(options.years * FILES_A_YEAR)
        make_files(files, count, *["--whole"] * options.cold)
        if options.cold:
            return measure_cold(Path(folder), files, count)
        for binary in options.repeats * [*filter(None, [options.against]), BINARY]:
            with tempfile.TemporaryDirectory() as office:
                measure(Path(office), binary.absolute(), files, options.chains)


if __name__ == "__main__":
    main()
