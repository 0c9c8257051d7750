"""The sites and the office of national.py."""

import argparse
import collections
import concurrent.futures
import contextlib
import os
import random
import subprocess
import threading
import time
from pathlib import Path
from typing import Any, NamedTuple

from fleet_site import FIRST_PORT, nodes_of
from harness import Node, weir


class Kind(NamedTuple):
    in_a_hundred: int
    rate: int
    series: int
    mbit: int


SMALL = Kind(70, 1_000, 2_000, 2)
FLEET = [
    Kind(1, 1_000_000, 10_000, 1_000),
    Kind(1, 50_000, 500_000, 100),
    Kind(6, 150_000, 40_000, 1_000),
    Kind(22, 15_000, 4_000, 30),
    SMALL,
]


def kind_of(number: int, cut: int) -> Kind:
    """Each hundred sites have the fleet's mix. None is cut to less than a small one."""
    kind = [kind for kind in FLEET for _ in range(kind.in_a_hundred)][number * 37 % 100]
    least = SMALL if kind == SMALL else SMALL._replace(mbit=4)  # that keeps its rate of files
    return Kind(0, *(max(size // cut, floor) for size, floor in zip(kind[1:], least[1:])))


class Fleet:
    def __init__(self, options: argparse.Namespace, folder: Path, plants_folder: Path):
        self.options, self.folder, self.telling = options, folder, threading.Lock()
        self.data_folders = {"office": folder, "plant": plants_folder}
        # A loopback address of its own keeps this run off the ports of any other.
        self.host = "127.{}.{}.1".format(*random.SystemRandom().sample(range(1, 250), 2))
        self.names = [f"s{number:04}" for number in range(1, options.chains + 1)]
        with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0)) // 2) as pool:
            self.plants = list(pool.map(self.make_plant, range(options.chains)))
        sources = [f"--source={folder / name / name}.pub" for name in self.names]
        for number, name in enumerate(self.names):
            sources.append(f"--set=sources.{name}.lands_on=office{number % options.office + 1}")
        self.office = self.init("office", "office", range(options.office), *sources)

    def address(self, place: int) -> str:
        return f"{self.host}:{FIRST_PORT + 3 * place}"

    def init(self, role: str, name: str, places: range, *options: str) -> list[Node]:
        site, hosts = self.folder / name, list(map(self.address, places))
        data = self.data_folders[role] / f"{name}-data"
        settings = [f"budget.outage={self.options.outage}s", "budget.catch_up=fastest"]
        weir(
            *("init", role, f"--dir={site}", f"--data={data}", f"--hosts={','.join(hosts)}"),
            *(*options, *(f"--set={setting}" for setting in settings + self.options.set)),
        )
        (site / "addresses").write_text(" ".join(hosts))
        return nodes_of(site, role)

    def make_plant(self, number: int) -> str:
        """Gives its argument to weir_plants."""
        name, kind = (
            self.names[number],
            kind_of(number, self.options.cut) if self.options.cut else SMALL,
        )
        place = self.options.office
        outbox = f"https://{self.address(number % place)}/files/"
        [node] = self.init(
            *("plant", name),
            range(place, place + 1),
            *(f"--source={name}", f"--outbox={outbox}", f"--set=link.mbit={kind.mbit}"),
            f"--set=link.outbox_token_file={self.folder}/office/write.token",
            f"--set=link.outbox_authority={self.folder}/office/authority.crt",
        )
        weir(
            *("history", node.data, f"--source={name}", f"--config={node.folder}/weir.toml"),
            *(f"--length={self.options.outage}s", f"--rate={kind.rate}", f"--series={kind.series}"),
        )
        return f"{node.folder}/weir.toml,{kind.rate},{kind.series}"

    def states(self) -> collections.Counter[str]:
        return collections.Counter(chain["state"] for chain in self.office[0].status()["chains"])

    def await_live(self, patience_s: int) -> None:
        """Goes on without those that are late, since the last check finds any that stay so."""
        began = time.monotonic()
        late: list[dict[str, Any]] = [{}]
        while late and time.monotonic() - began < patience_s:
            time.sleep(5)  # a status of this size is a load of its own
            with contextlib.suppress(AssertionError, OSError):
                late = [one for one in self.office[0].status()["chains"] if one["state"] != "live"]
                print(len(late), end=" ", flush=True)
        print(f"chains were not live after {time.monotonic() - began:.0f} s")
        for chain in late[:2]:
            print({key: chain.get(key) for key in ("source", "gaps", "catch_up", "at_fault")})

    def start(self, stack: contextlib.ExitStack) -> None:
        for node in self.office:
            node.pid = None
            stack.callback(node.kill)
            node.start()
        command = [str(self.options.plants), self.options.batch, *self.plants]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        stack.enter_context(self.process)
        stack.callback(self.process.kill)

    def tell_plants(self, command: str, lines: int = 1) -> list[str]:
        assert self.process.stdin and self.process.stdout
        with self.telling:
            print(command, file=self.process.stdin, flush=True)
            return [self.process.stdout.readline().strip() for _ in range(lines)]

    def order(self, command: str) -> None:
        [answer] = self.tell_plants(command)
        assert answer == "done", answer
