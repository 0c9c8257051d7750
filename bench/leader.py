#!/usr/bin/python3
"""What the repeats cost a plant's leader: processor time, memory and reads.

One plant node starts on a full window, takes no writes, and uploads under TLS to a relay that drops
all. So all that it does is for the link. Reads are
those that it asks the kernel for, so they are its disk's if it has no page cache. The window takes
10 GB of disk. WEIR_BINARY names another build.
"""

import argparse
import contextlib
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import read_fleet, write_sites  # noqa: E402
from harness import Cluster, wait_until, weir  # noqa: E402
from trial import Meter, link_total  # noqa: E402

NOISY_RATE = 40_000  # samples a second that take as many bytes as the usual 150,000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--history", default="510m")
    parser.add_argument("--settle", type=int, default=60, help="seconds")
    parser.add_argument("--seconds", type=int, default=40, help="to measure for")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    return parser.parse_args()


def figure(path: Path, name: str) -> int:
    return int(path.read_text().split(f"{name}:")[1].split()[0])


def totals(cluster: Cluster, process: Path) -> tuple[int, int]:
    return link_total(cluster, "bytes_in"), figure(process / "io", "rchar")


def measure(cluster: Cluster, seconds: int) -> None:
    leader = cluster.substations[0].nodes[0]
    process = Path(f"/proc/{leader.pid}")
    before, meter = totals(cluster, process), Meter([leader])
    print(f"measuring process {leader.pid}", flush=True)
    time.sleep(seconds)
    meter.look()
    sent, read = (now - then for now, then in zip(totals(cluster, process), before))
    peak_mb = figure(process / "status", "VmHWM") * 1024e-6
    print(
        f"{sent * 8e-6 / seconds:.0f} Mbit/s: {meter.used_s(leader) / sent * 1e9:.2f} CPU-s/GB; "
        f"read {read / seconds / 1e6:.0f} MB/s, {read / sent:.2f} a byte; peak {peak_mb:.0f} MB"
    )


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        host = "127.{}.{}.1".format(*random.SystemRandom().sample(range(1, 250), 2))
        write_sites(folder, str(folder / "data"), host, [f"{host}@{host}"], options.set)
        cluster = read_fleet(folder)
        plant = cluster.substations[0]
        weir(
            *("history", plant.nodes[0].data, "--source=s01", f"--length={options.history}"),
            *(f"--rate={NOISY_RATE}", "--incompressible", *(f"--set={one}" for one in options.set)),
            timeout=900,
        )
        for node in set(cluster.nodes()) - set(cluster.office):
            node.pid = None
            node.start(wait=False)
            stack.callback(node.kill)
            wait_until(lambda: node.get("/status"), f"start of {node}")
        plant.faults(mode="blackhole")
        time.sleep(options.settle)
        measure(cluster, options.seconds)


if __name__ == "__main__":
    main()
