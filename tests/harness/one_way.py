"""Two machines on this one, joined by a wire on which nothing returns: not even ARP or ICMP."""

import contextlib
import ctypes
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Substation
from harness.load import Load
from harness.program import wait_until, weir
from harness.site import site_nodes

PLANT_ADDRESS, OFFICE_ADDRESS = "192.0.2.1", "192.0.2.2"
OFFICE_HARDWARE = "02:00:00:00:00:02"
_LIBC = ctypes.CDLL(None, use_errno=True)


def can_make_networks() -> bool:
    return subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0


def _enter(namespace: int) -> None:
    if _LIBC.setns(namespace, 0) != 0:
        raise OSError(ctypes.get_errno(), "setns")


class Side:
    """A network namespace, which lasts until `close`."""

    def __init__(self) -> None:
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.holder.stdout and self.holder.stdout.readline()

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """The sockets and processes that this thread makes meanwhile are on that side."""
        home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        there = os.open(f"/proc/{self.holder.pid}/ns/net", os.O_RDONLY)
        try:
            _enter(there)
            yield
        finally:
            _enter(home)
            os.close(home)
            os.close(there)

    def run(self, command: str) -> str:
        with self.entered():
            return subprocess.check_output(command.split(), text=True)

    def packets_received(self) -> int:
        return int(json.loads(self.run("ip -j -s link show wire"))[0]["stats64"]["rx"]["packets"])

    def close(self) -> None:
        self.holder.communicate()


@contextlib.contextmanager
def one_way_wire(mtu: int = 1500) -> Iterator[tuple[Side, Side]]:
    """The plant's side and the office's. On each, the interface is called `wire`."""
    with contextlib.closing(Side()) as near, contextlib.closing(Side()) as far:
        near.run(f"ip link add wire type veth peer name wire netns {far.holder.pid}")
        far.run(f"ip link set wire address {OFFICE_HARDWARE}")
        far.run("tc qdisc add dev wire root pfifo limit 0")
        for side, address in ((near, PLANT_ADDRESS), (far, OFFICE_ADDRESS)):
            side.run(f"ip address add {address}/24 broadcast + dev wire")
            side.run(f"ip link set wire mtu {mtu} up")
        yield near, far


class OneWaySites:
    """A plant and an office of one node each, made as the manual says, and not yet started."""

    def __init__(self, folder: Path, near: Side, far: Side):
        self.near, self.far = near, far
        common = ["--hosts", "127.0.0.1", "--plaintext"]
        plant, office = folder / "s01", folder / "office"
        outbox = ["--source", "s01", "--outbox", f"udp://{OFFICE_ADDRESS}:7070"]
        weir("init", "plant", "--dir", plant, "--data", folder / "plant-data", *common, *outbox)
        intake = ["--source", plant / "s01.pub", "--set", "office.udp=0.0.0.0:7070"]
        weir("init", "office", "--dir", office, "--data", folder / "office-data", *common, *intake)
        (self.plant,), (self.office,) = site_nodes(plant, "plant"), site_nodes(office, "office")
        self.substation = Substation("s01", [self.plant], self.plant)

    def __enter__(self) -> "OneWaySites":
        return self

    def __exit__(self, *_: object) -> None:
        self.plant.kill()
        self.office.kill()

    def give_hardware_address(self) -> None:
        self.near.run(f"ip neighbour replace {OFFICE_ADDRESS} lladdr {OFFICE_HARDWARE} dev wire")

    def check(self, load: Load, timeout: float = 120) -> None:
        """Stops the load, and waits until the office has exactly what was acknowledged."""
        report = load.stop()
        query = report["query"].replace("{where}", f"db = '{load.db}'")
        expected = set(map(tuple, report["series"]))
        assert expected, "nothing was acknowledged"
        with self.far.entered():
            wait_until(
                lambda: set(map(tuple, self.office.sql(query)["rows"])) == expected, "rows", timeout
            )
