"""For national.py: a tenth of the diodes come back from an outage, and an office node dies."""

import collections
import concurrent.futures
import contextlib
import random
import statistics
import threading
import time

from harness import Node
from national_fleet import Fleet
from users import Request, crowd

WATCH_S = 60
LOSS_AFTER_S = 3
PAUSE_MS = 5000  # of a reader, between two queries
PROBES_PER_S = 10
PROBE_PATIENCE_S = 30


def probed(fleet: Fleet, site: int, value: int) -> str:
    key = f"probe,site={fleet.sites.index(site)}"
    return f"SELECT count(*) FROM samples WHERE key = '{key}' AND time_ns = {value}"


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def print_lags(what: str, lags: list[float]) -> None:
    cuts = statistics.quantiles(lags, n=100, method="inclusive")
    print(f"{what}: p50 {cuts[49]:.2f} s, p99 {cuts[98]:.2f} s, worst {max(lags):.2f} s")


def readers_queries(fleet: Fleet, series: list[str]) -> list[Request]:
    """A few sites are read far more than the rest. One query in ten names no source."""
    rng, requests = random.Random(1), []
    for turn in range(2000):
        site = fleet.sites[int(len(fleet.sites) * rng.random() ** 3)]
        statement = (
            f"SELECT sign(max(time_ns)) FROM samples WHERE source = '{fleet.names[site]}'"
            f" AND db = 'load' AND key = '{series[0]}' AND field = '{series[1]}'"
        )
        requests.append(("/sql", statement if turn % 10 else probed(fleet, site, site), "[[1]]"))
    return requests


class LagProbe:
    """Times samples from their acknowledgement until a query shows them."""

    def __init__(self, fleet: Fleet, nodes: list[Node]):
        self.fleet, self.nodes, self.own = fleet, nodes, threading.local()

    def lag_s(self, site: int, value: int) -> float:
        if not hasattr(self.own, "http"):
            self.own.http = random.choice(self.nodes).connect()
        statement = probed(self.fleet, site, value) + f" AND source = '{self.fleet.names[site]}'"
        self.fleet.order("probe", site, value)
        began = time.monotonic()
        while time.monotonic() - began < PROBE_PATIENCE_S:
            with contextlib.suppress(OSError):
                if b'"rows":[[1]]' in self.own.http.request("POST", "/sql", statement).body:
                    break
            time.sleep(0.025)
        return time.monotonic() - began

    def watch(self, sites: list[int]) -> None:
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            probes = []
            for _ in range(WATCH_S * PROBES_PER_S):
                probes.append(pool.submit(self.lag_s, random.choice(sites), time.time_ns()))
                time.sleep(1 / PROBES_PER_S)
        print_lags("lag until a query shows it", [probe.result() for probe in probes])


def watch_status(fleet: Fleet, patience_s: int) -> None:
    """Its lag does not include a query's wait for a worker, as the probes' does."""
    began, live_since, cut = time.monotonic(), None, {fleet.names[one] for one in cut_sites(fleet)}
    most: collections.Counter[str] = collections.Counter()
    lags = []
    while time.monotonic() - began < (WATCH_S if live_since else patience_s):
        time.sleep(1)
        chains = fleet.office[0].get("/status").ok().json()["chains"]
        lags += [chain["lag_s"] or 0 for chain in chains if chain["source"] not in cut]
        states = collections.Counter(chain["state"] for chain in chains)
        most |= states
        live_since = (live_since or time.monotonic()) if set(states) == {"live"} else None
    ending = f"after {live_since - began:.0f} s" if live_since else "at no time"
    print(f"all were live {ending}; the most at once: {dict(most)}")
    print_lags("lag in the status", lags)


def cut_sites(fleet: Fleet) -> set[int]:
    return set(random.Random(1).sample(range(len(fleet.names)), len(fleet.names) // 10))


def write_first_probes(fleet: Fleet) -> None:
    """The readers ask for these."""
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        lags = pool.map(LagProbe(fleet, fleet.office).lag_s, fleet.sites, fleet.sites)
        late = [
            fleet.names[site] for site, lag in zip(fleet.sites, lags) if lag >= PROBE_PATIENCE_S
        ]
    assert not late, f"the office does not show the probes of {late}"


def lose_node_in_catch_up(fleet: Fleet, series: list[str], mend_at: float, readers: int) -> None:
    """The outage begins now. The last office node is killed, if it runs on this machine."""
    cut = cut_sites(fleet) & set(fleet.sites)
    others = sorted(set(fleet.sites) - cut)
    *survivors, lost = fleet.office
    token = (fleet.folder / "office" / "read.token").read_text().strip()
    requests, probe = readers_queries(fleet, series), LagProbe(fleet, survivors)

    def read() -> None:
        here = [node for node in survivors if node.pid]
        _, failures = crowd(token, here, survivors, readers, requests, WATCH_S, PAUSE_MS)
        print(f"{failures} queries failed")

    def watch(patience_s: int) -> list[concurrent.futures.Future[None]]:
        status = [pool.submit(watch_status, fleet, patience_s)] if 0 in fleet.sites else []
        return [pool.submit(read), pool.submit(probe.watch, others), *status]

    for site in cut:
        fleet.order("cut", site)
    print("in the outage:")
    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        tasks = watch(WATCH_S)
        sleep_until(mend_at)
        for site in cut:
            fleet.order("mend", site)
        print("in the catch-up, with a node lost:")
        tasks += watch(3 * WATCH_S)
        time.sleep(LOSS_AFTER_S)
        if lost.pid:
            lost.kill()
    for task in tasks:
        task.result()
