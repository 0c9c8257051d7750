"""The sites and the office of national.py."""

import argparse
import collections
import concurrent.futures
import contextlib
import functools
import itertools
import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from fleet_site import FIRST_PORT, nodes_of
from harness import BINARY, Node, weir

T = TypeVar("T")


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


def add_fleet_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--chains", type=int, default=1000)
    parser.add_argument("--cut", type=int, default=50, help="divides the sizes; 0: all small")
    parser.add_argument("--all-series", action="store_true", help="cuts rates and links only")
    parser.add_argument("--mbit", type=int, default=1000, help="no link is faster")
    parser.add_argument("--batch", default="1s", help="the time in one write")
    parser.add_argument("--outage", type=int, default=960, help="the budget, in seconds")
    parser.add_argument("--seconds", type=int, default=30, help="to measure the cost for")
    parser.add_argument("--plants", default=str(BINARY.with_name("weir_plants")))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--readers", type=int, default=1000)


def kind_of(number: int, cut: int) -> Kind:
    """Each hundred sites have the fleet's mix. None is cut to less than a small one."""
    kind = [kind for kind in FLEET for _ in range(kind.in_a_hundred)][number * 37 % 100]
    least = SMALL if kind == SMALL else SMALL._replace(mbit=4)  # that keeps its rate of files
    return Kind(0, *(max(size // cut, floor) for size, floor in zip(kind[1:], least[1:])))


def at_once(work: Callable[[int], T], sites: range) -> list[T]:
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return list(pool.map(work, sites))


class Fleet:
    """`sites` are the numbers of the plants that run on this machine."""

    def __init__(self, options: argparse.Namespace, folder: Path, sites: range):
        self.options, self.folder, self.sites = options, folder, sites
        self.names = [f"s{number:04}" for number in range(1, options.chains + 1)]
        self.telling = threading.Lock()

    @functools.cached_property
    def office(self) -> list[Node]:
        return nodes_of(self.folder / "office", "office")

    def kind(self, site: int) -> Kind:
        kind = kind_of(site, self.options.cut) if self.options.cut else SMALL
        return kind._replace(series=kind_of(site, 1).series) if self.options.all_series else kind

    def write_sites(self, hosts: list[str], office_data: Path, plants_data: Path) -> None:
        """`hosts` has one for each office node."""
        office = [f"{host}:{FIRST_PORT + 3 * place}" for place, host in enumerate(hosts)]

        def write_plant(site: int) -> list[str]:
            name, place = self.names[site], site % len(office)
            self.init(
                *("plant", name, plants_data),
                [f"127.0.0.1:{FIRST_PORT}"],  # it opens no port
                *(f"--source={name}", f"--outbox=https://{office[place]}/files/"),
                f"--set=link.mbit={min(self.kind(site).mbit, self.options.mbit)}",
                "--set=plant.series_max=2000000",  # the history has series of its own
                f"--set=link.outbox_token_file={self.folder}/office/write.token",
                f"--set=link.outbox_authority={self.folder}/office/authority.crt",
            )
            landing = f"--set=sources.{name}.lands_on=office{place + 1}"
            return [f"--source={self.folder / name / name}.pub", landing]

        sources = itertools.chain(*at_once(write_plant, self.sites))
        self.init("office", "office", office_data, office, *sources)

    def init(self, role: str, name: str, data: Path, hosts: list[str], *options: str) -> None:
        site = self.folder / name
        settings = [f"budget.outage={self.options.outage}s", "budget.catch_up=fastest"]
        weir(
            *("init", role, f"--dir={site}", f"--data={data / name}-data"),
            f"--hosts={','.join(hosts)}",
            *(*options, *(f"--set={setting}" for setting in settings + self.options.set)),
        )
        (site / "addresses").write_text(" ".join(hosts))

    def write_history(self, site: int) -> str:
        """Gives the plant's argument to weir_plants."""
        name, kind = self.names[site], self.kind(site)
        [node] = nodes_of(self.folder / name, "plant")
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

    def start_office(self, stack: contextlib.ExitStack, nodes: list[Node]) -> None:
        for node in nodes:
            node.pid = None
            stack.callback(node.kill)
            node.start()

    def start_plants(self, stack: contextlib.ExitStack) -> None:
        plants = at_once(self.write_history, self.sites)
        command = [str(self.options.plants), self.options.batch, *plants]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        stack.enter_context(self.process)
        stack.callback(self.process.kill)

    def tell_plants(self, command: str, lines: int = 1) -> list[str]:
        assert self.process.stdin and self.process.stdout
        with self.telling:
            print(command, file=self.process.stdin, flush=True)
            return [self.process.stdout.readline().strip() for _ in range(lines)]

    def order(self, verb: str, site: int, *values: int) -> None:
        [answer] = self.tell_plants(" ".join(map(str, (verb, self.sites.index(site), *values))))
        assert answer == "done", answer
