#!/usr/bin/python3
"""Many uneven sites into one office on one machine: what a chain costs, and a query over all.

The plants have one node each, and share a process (src/bench/plants_main.cc). Each uploads
straight to an office node, under TLS and with no loss, and starts on a history that fills the
budget. Fails unless the office ends with exactly what each plant saved. WEIR_BINARY names another
build, and --plants its weir_plants.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import FIRST_PORT, nodes_of  # noqa: E402
from harness import BINARY, Node, wait_until, weir  # noqa: E402
from trial import Meter  # noqa: E402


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
NEWEST = (
    "SELECT source, max(time_ns) FROM samples WHERE db = 'load' AND key = '{}' AND field = '{}'"
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chains", type=int, default=1000)
    parser.add_argument("--office", type=int, default=24, help="nodes")
    parser.add_argument("--cut", type=int, default=1000, help="divides the larger sites' sizes")
    parser.add_argument("--batch", default="1s", help="the time in one write")
    parser.add_argument("--outage", type=int, default=960, help="the budget, in seconds")
    parser.add_argument("--seconds", type=int, default=30, help="to measure for")
    parser.add_argument("--plants", type=Path, default=BINARY.with_name("weir_plants"))
    parser.add_argument("--settle", type=int, default=45, help="seconds to wait before that")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    return parser.parse_args()


def kind_of(number: int, cut: int) -> Kind:
    """Each hundred sites have the fleet's mix. None is cut to less than a small one."""
    kind = [kind for kind in FLEET for _ in range(kind.in_a_hundred)][number * 37 % 100]
    return Kind(0, *(max(size // cut, least) for size, least in zip(kind[1:], SMALL[1:])))


class Fleet:
    def __init__(self, options: argparse.Namespace, folder: Path):
        self.options, self.folder = options, folder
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
        outage = self.options.outage
        settings = [f"budget.outage={outage}s", f"budget.catch_up={outage // 48}s"]
        weir(
            *("init", role, f"--dir={site}", f"--data={site}-data", f"--hosts={','.join(hosts)}"),
            *(*options, *(f"--set={setting}" for setting in settings + self.options.set)),
        )
        (site / "addresses").write_text(" ".join(hosts))
        return nodes_of(site, role)

    def make_plant(self, number: int) -> str:
        """Gives its argument to weir_plants."""
        name, kind = self.names[number], kind_of(number, self.options.cut)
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

    def is_live(self) -> bool:
        time.sleep(1)  # a status of this size is a load of its own
        return set(self.states()) == {"live"}


def measure_cost(fleet: Fleet, seconds: int) -> None:
    meter, began = Meter(fleet.office), time.monotonic()
    time.sleep(seconds)
    meter.look()
    cores = sum(map(meter.used_s, fleet.office)) / (time.monotonic() - began)
    size_mb = sum(meter.own_peak_bytes.values()) / 1e6
    threads = sum(len(list(Path(f"/proc/{node.pid}/task").iterdir())) for node in fleet.office)
    chains = fleet.office[0].status()["chains"]
    lags = [chain["lag_s"] or 0 for chain in chains]
    print(f"{dict(fleet.states())}; lag {statistics.median(lags):.2f} s, at most {max(lags):.2f}")
    print(f"one link: {chains[0]['link']}")
    count = len(chains)
    print(
        f"a chain costs the office {cores / count:.4f} cores, {size_mb / count:.1f} MB and "
        f"{threads / count:.1f} threads"
    )


def time_calls(what: str, call: Callable[[], object], count: int) -> None:
    waits_ms = []
    for _ in range(count):
        began = time.monotonic()
        call()
        waits_ms.append((time.monotonic() - began) * 1e3)
        time.sleep(0.05)
    low, median, high = min(waits_ms), statistics.median(waits_ms), max(waits_ms)
    print(f"{what}: {median:.1f} ms ({low:.1f} to {high:.1f})")


def measure_reads(fleet: Fleet) -> None:
    node, http = fleet.office[0], fleet.office[0].connect()
    busiest = f"""SELECT key, field FROM samples WHERE source = '{fleet.names[0]}' AND db = 'load'
        GROUP BY ALL HAVING count(*) > 1 ORDER BY min(tags['device']), key, field LIMIT 1"""
    [series] = node.sql(busiest)["rows"]
    statement = NEWEST.format(*series) + " GROUP BY source"
    answers: list[bytes] = []
    time_calls(
        "one series of each chain",
        lambda: answers.append(http.request("POST", "/sql", statement).ok().body),
        40,
    )
    assert all(answer.count(b'["s') > len(fleet.names) for answer in answers), answers[-1][:500]
    absent = NEWEST.format("absent", "value") + " GROUP BY source"
    time_calls("a series of none", lambda: http.request("POST", "/sql", absent).ok(), 40)
    for path in ("/status", "/metrics"):
        time_calls(path, lambda: http.request("GET", path).ok(), 5)


def check(fleet: Fleet, plants: subprocess.Popen[str]) -> None:
    assert plants.stdin and plants.stdout
    print(file=plants.stdin, flush=True)
    by_series = plants.stdout.readline()
    saved = [list(map(int, plants.stdout.readline().split())) for _ in fleet.names]
    for name, expected in zip(fleet.names, saved):
        series = by_series.replace("{where}", f"source = '{name}' AND db = 'load'")
        total = f"SELECT sum(n), bit_xor(x) FROM ({series}) AS each(key, field, type, n, x)"
        wait_until(lambda: bool(fleet.office[0].sql(total)["rows"] == [expected]), name)
    print(f"{sum(count for count, _ in saved):,} samples, all checked")


def run(options: argparse.Namespace, fleet: Fleet, stack: contextlib.ExitStack) -> None:
    for node in fleet.office:
        node.pid = None
        stack.callback(node.kill)
        node.start()
    command = [str(options.plants), options.batch, *fleet.plants]
    plants = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    stack.enter_context(plants)
    stack.callback(plants.kill)
    began = time.monotonic()
    print("started", flush=True)
    wait_until(fleet.is_live, "live chains", 300)
    print(f"all were live after {time.monotonic() - began:.0f} s", flush=True)
    time.sleep(options.settle)  # the office compacts the history that it has just been sent
    measure_cost(fleet, options.seconds)
    measure_reads(fleet)
    check(fleet, plants)


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        run(options, Fleet(options, folder), stack)


if __name__ == "__main__":
    main()
