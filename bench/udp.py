#!/usr/bin/python3
"""A full gigabit of UDP between two network namespaces, against a folder and Debian's udpcast.

The wire passes 1,000 Mbit/s with Ethernet's own bytes, one datagram at a time, and loses some at
random. A plant that has more to repeat than fits feeds an office of one node. Needs root.
"""

import argparse
import filecmp
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Load, Node, wait_until, weir  # noqa: E402
from harness.one_way import OneWaySites, Side, one_way_wire  # noqa: E402
from harness.process import process_stat  # noqa: E402

FULL = ["--set=budget.outage=10m", "--set=budget.catch_up=1s", "--set=link.share=1"]


def shape(near: Side, far: Side, options: argparse.Namespace) -> None:
    near.run("ip link set wire gso_max_segs 1")
    near.run("tc qdisc add dev wire root tbf rate 1gbit overhead 24 burst 400kb limit 1500kb")
    far.run("nft add table inet diode")
    far.run("nft add chain inet diode in {type filter hook input priority 0;}")
    lost = f"numgen random mod 1000000 < {round(options.loss * 1e6)}"
    far.run(f"nft add rule inet diode in iifname wire {lost} drop")


def cpu_s(node: Node) -> float:
    stat = process_stat(node.pid)
    return stat.user_s + stat.system_s


def is_live(office: Node) -> bool:
    return bool(office.status()["chains"][0]["state"] == "live")


def counts(sites: OneWaySites) -> list[float]:
    with sites.far.entered():
        files = [
            sum(n for key, n in sites.office.metrics().items() if f'fate="{fate}"' in key)
            for fate in ("whole", "broken", "arrived", "lost")
        ]
    sent = sites.plant.metrics()["weir_sender_bytes_total"]
    return [time.monotonic(), sent, cpu_s(sites.plant), cpu_s(sites.office), *files]


def run_weir(folder: Path, near: Side, far: Side, way: str, options: argparse.Namespace) -> str:
    plant, office = [*FULL, f"--set=link.mtu={options.mtu}"], []
    if way == "folder":
        plant += [f"--set=link.outbox={folder}/diode", "--set=link.mbit=870"]
        office += [f"--set=office.landing={folder}/diode"]
    with OneWaySites(folder, near, far) as sites, near.entered():
        sites.give_hardware_address()
        weir("history", sites.plant.data, "--source=s01", "--length=10m", *FULL, timeout=600)
        with far.entered():
            sites.office.start(*office)
        sites.plant.start(*plant)
        with Load(sites.substation, rate=150_000) as load:
            with far.entered():
                wait_until(lambda: is_live(sites.office), "a live chain", 300)
            time.sleep(10)
            before = counts(sites)
            time.sleep(options.seconds)
            spent = [after - first for after, first in zip(counts(sites), before, strict=True)]
            sites.check(load)
    seconds, sent, plant_s, office_s, whole, broken, arrived, lost = spent
    return (
        f"{8e-6 * sent / seconds:.0f} Mbit/s of files; {plant_s / seconds:.2f} cores at the plant, "
        f"{office_s / seconds:.2f} at the office; {broken:.0f} of {whole + broken:.0f} files "
        f"broken by the loss of {lost / max(arrived + lost, 1):.2%} of the datagrams"
    )


def run_udpcast(folder: Path, near: Side, far: Side, options: argparse.Namespace) -> str:
    size = 1_000_000_000
    (folder / "sent").write_bytes(os.urandom(size))
    common = ["--interface", "wire", "--nokbd", "--no-progress", "--file"]
    send = ["udp-sender", *common, f"{folder}/sent", "--async", "--broadcast", "--autostart", "1"]
    send += ["--fec", options.fec, "--max-bitrate", options.bitrate]
    with far.entered():
        receiver = subprocess.Popen(
            ["udp-receiver", *common, folder / "got", "--nosync", "--rcvbuf", "16777216"],
            stderr=subprocess.DEVNULL,
        )
    try:
        time.sleep(1)
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        with near.entered(), subprocess.Popen(send, stderr=subprocess.DEVNULL):
            wait_until(lambda: (folder / "got").stat().st_size, "the first bytes")
            began = time.monotonic()
        seconds = time.monotonic() - began
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        time.sleep(2)
        stat = process_stat(receiver.pid)
    finally:
        receiver.kill()
        receiver.wait()
    sender_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    is_whole = filecmp.cmp(folder / "sent", folder / "got", shallow=False)
    return (
        f"{8e-6 * size / seconds:.0f} Mbit/s; {sender_s / seconds:.2f} cores to send, "
        f"{(stat.user_s + stat.system_s) / seconds:.2f} to receive; "
        f"the file is {'whole' if is_whole else 'LOST'}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ways", nargs="*", default=["udp", "folder", "udpcast"])
    parser.add_argument("--loss", type=float, default=0.002)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--fec", default="8x8/128", help="for udpcast")
    parser.add_argument("--bitrate", default="970m", help="for udpcast")
    options = parser.parse_args()
    for way in options.ways:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            with one_way_wire(options.mtu) as (near, far):
                shape(near, far, options)
                if way == "udpcast":
                    outcome = run_udpcast(Path(folder), near, far, options)
                else:
                    outcome = run_weir(Path(folder), near, far, way, options)
        print(f"{way}: {outcome}", flush=True)


if __name__ == "__main__":
    main()
