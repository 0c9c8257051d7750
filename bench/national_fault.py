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
PROBED = "SELECT count(*) FROM samples WHERE key = 'probe,site={}' AND time_ns = {}"


def readers_queries(fleet: Fleet, series: list[str]) -> list[Request]:
    """A few sites are read far more than the rest. One query in ten names no source."""
    rng, requests = random.Random(1), []
    for turn in range(2000):
        site = int(len(fleet.names) * rng.random() ** 3)
        statement = (
            f"SELECT sign(max(time_ns)) FROM samples WHERE source = '{fleet.names[site]}'"
            f" AND db = 'load' AND key = '{series[0]}' AND field = '{series[1]}'"
        )
        requests.append(("/sql", statement if turn % 10 else PROBED.format(site, 0), "[[1]]"))
    return requests


class LagProbe:
    """Times samples from their acknowledgement until a query shows them."""

    def __init__(self, fleet: Fleet, nodes: list[Node]):
        self.fleet, self.nodes, self.own = fleet, nodes, threading.local()

    def lag_s(self, site: int, value: int) -> float:
        if not hasattr(self.own, "http"):
            self.own.http = random.choice(self.nodes).connect()
        statement = PROBED.format(site, value) + f" AND source = '{self.fleet.names[site]}'"
        self.fleet.order(f"probe {site} {value}")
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
        lags = [probe.result() for probe in probes]
        cuts = statistics.quantiles(lags, n=100, method="inclusive")
        print(f"lag: p50 {cuts[49]:.2f} s, p99 {cuts[98]:.2f} s, worst {max(lags):.2f} s")


def watch_states(fleet: Fleet) -> None:
    began, live_since = time.monotonic(), None
    most: collections.Counter[str] = collections.Counter()
    while time.monotonic() - began < (WATCH_S if live_since else 3 * WATCH_S):
        time.sleep(1)
        states = fleet.states()
        most |= states
        live_since = (live_since or time.monotonic()) if set(states) == {"live"} else None
    ending = f"after {live_since - began:.0f} s" if live_since else "at no time"
    print(f"all were live {ending}; the most at once: {dict(most)}")


def lose_node_in_catch_up(fleet: Fleet, series: list[str], outage_s: int, readers: int) -> None:
    sites = list(range(len(fleet.names)))
    cut = random.Random(1).sample(sites, len(sites) // 10)
    others = sorted(set(sites) - set(cut))
    *survivors, lost = fleet.office
    token = (fleet.folder / "office" / "read.token").read_text().strip()
    requests, probe = readers_queries(fleet, series), LagProbe(fleet, survivors)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(probe.lag_s, sites, [0] * len(sites)))

    def read() -> None:
        _, failures = crowd(token, survivors, survivors, readers, requests, WATCH_S, PAUSE_MS)
        print(f"{failures} queries failed")

    for site in cut:
        fleet.order(f"cut {site}")
    print("in the outage:")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        tasks = [pool.submit(read), pool.submit(probe.watch, others)]
        time.sleep(outage_s)
    for site in cut:
        fleet.order(f"mend {site}")
    print("in the catch-up, with a node lost:")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        tasks += [pool.submit(read), pool.submit(probe.watch, others)]
        tasks.append(pool.submit(watch_states, fleet))
        time.sleep(LOSS_AFTER_S)
        lost.kill()
    for task in tasks:
        task.result()
