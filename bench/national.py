#!/usr/bin/python3
"""Many uneven sites into one office on one machine: what a chain costs, and a query over all.

The plants have one node each, and share a process (src/bench/plants_main.cc). Each starts on a
history that fills the budget, fills its link with repeats, and uploads to an office node under TLS.
One file in 500 is lost. With --lose-node, an office node then dies in a catch-up, beside readers.
Fails unless the office ends with exactly what each plant saved. WEIR_BINARY names another build,
and --plants its weir_plants.
"""

import argparse
import contextlib
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import wait_until  # noqa: E402
from harness.process import process_stat  # noqa: E402
from national_fault import lose_node_in_catch_up, probed, write_first_probes  # noqa: E402
from national_fleet import Fleet, add_fleet_arguments  # noqa: E402
from trial import Meter  # noqa: E402
from users import crowd, threads_of  # noqa: E402

NEWEST = (
    "SELECT source, max(time_ns) FROM samples WHERE db = 'load' AND key = '{}' AND field = '{}'"
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_fleet_arguments(parser)
    parser.add_argument("--office", type=int, default=24, help="nodes")
    parser.add_argument("--settle", type=int, default=45, help="seconds to wait before measuring")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    parser.add_argument("--plants-dir", help="the same for the plants' data, if elsewhere")
    parser.add_argument("--lose-node", type=int, metavar="SECONDS", help="of the outage before it")
    parser.add_argument("--users", type=int, help="so many ask short queries without a pause")
    return parser.parse_args()


def measure_cost(fleet: Fleet, seconds: int) -> float:
    """Gives the cores that the office uses."""
    meter, began = Meter(fleet.office), time.monotonic()
    before = process_stat(fleet.process.pid)
    time.sleep(seconds)
    after = process_stat(fleet.process.pid)
    plants_s = after.user_s + after.system_s - before.user_s - before.system_s
    meter.look()
    cores = sum(map(meter.used_s, fleet.office)) / (time.monotonic() - began)
    size_mb = sum(meter.own_peak_bytes.values()) / 1e6
    threads = sum(map(threads_of, fleet.office))
    chains = fleet.office[0].status()["chains"]
    lags = [chain["lag_s"] or 0 for chain in chains]
    print(f"{dict(fleet.states())}; lag {statistics.median(lags):.2f} s, at most {max(lags):.2f}")
    files, mbit = (sum(chain["link"][key] for chain in chains) for key in ("files_per_s", "mbit"))
    print(f"{files:.0f} files and {mbit:.0f} Mbit a second; plants: {plants_s / seconds:.1f} cores")
    count = len(chains)
    print(
        f"a chain costs the office {cores / count:.4f} cores, {size_mb / count:.1f} MB and "
        f"{threads / count:.1f} threads"
    )
    return cores


def measure_crowd(fleet: Fleet, users: int, idle_cores: float, seconds: int = 10) -> None:
    """Each query is for one site's own series, and names no source."""
    sites = [random.choice(fleet.sites) for _ in range(5000)]
    requests = [("/sql", probed(fleet, site, site), "[[1]]") for site in sites]
    token = (fleet.folder / "office" / "read.token").read_text().strip()
    for _ in range(3):  # the first also fills the index of names
        meter, began = Meter(fleet.office), time.monotonic()
        count, failures = crowd(token, [], fleet.office, users, requests, seconds)
        meter.look()
        used_s = sum(map(meter.used_s, fleet.office)) - idle_cores * (time.monotonic() - began)
        print(f"{used_s / count * 1e6:.0f} CPU-us each beyond the writes; {failures} failed")


def time_calls(what: str, call: Callable[[], object], count: int) -> None:
    waits_ms = []
    for _ in range(count):
        began = time.monotonic()
        call()
        waits_ms.append((time.monotonic() - began) * 1e3)
        time.sleep(0.05)
    low, median, high = min(waits_ms), statistics.median(waits_ms), max(waits_ms)
    print(f"{what}: {median:.1f} ms ({low:.1f} to {high:.1f})")


def common_series(fleet: Fleet) -> list[str]:
    """The key and field of one that every plant writes."""
    first = f"""SELECT key, field FROM samples WHERE source = '{fleet.names[-1]}' AND db = 'load'
        GROUP BY ALL HAVING count(*) > 1 ORDER BY min(tags['device']), key, field LIMIT 1"""
    return list(fleet.office[0].sql(first)["rows"][0])


def measure_reads(fleet: Fleet, series: list[str]) -> None:
    http = fleet.office[0].connect()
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


def check(fleet: Fleet) -> None:
    by_series, *ledgers = fleet.tell_plants("stop", 1 + len(fleet.sites))
    saved = [list(map(int, ledger.split())) for ledger in ledgers]
    for site, expected in zip(fleet.sites, saved):
        name, node = fleet.names[site], fleet.office[site % (len(fleet.office) - 1)]
        series = by_series.replace("{where}", f"source = '{name}' AND db = 'load'")
        total = f"SELECT sum(n), bit_xor(x) FROM ({series}) AS each(key, field, type, n, x)"
        wait_until(lambda: bool(node.sql(total)["rows"] == [expected]), name)
    print(f"{sum(count for count, _ in saved):,} samples, all checked")


def run(options: argparse.Namespace, fleet: Fleet) -> None:
    print("started", flush=True)
    fleet.await_live(120)
    time.sleep(options.settle)  # the office compacts the history that it has just been sent
    cores = measure_cost(fleet, options.seconds)
    series = common_series(fleet)
    measure_reads(fleet, series)
    if options.users or options.lose_node:
        write_first_probes(fleet)
    if options.users:
        measure_crowd(fleet, options.users, cores)
    if options.lose_node:
        lose_node_in_catch_up(fleet, series, time.time() + options.lose_node, options.readers)
    check(fleet)


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        places = (options.dir, options.plants_dir or options.dir)
        folder, plants_data = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=one))) for one in places
        )
        fleet = Fleet(options, folder, range(options.chains))
        # A loopback address of its own keeps this run off the ports of any other.
        host = "127.{}.{}.1".format(*random.SystemRandom().sample(range(1, 250), 2))
        fleet.write_sites([host] * options.office, folder, plants_data)
        fleet.start_office(stack, fleet.office)
        fleet.start_plants(stack)
        run(options, fleet)


if __name__ == "__main__":
    main()
