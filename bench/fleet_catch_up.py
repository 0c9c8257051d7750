"""A fleet's catch-up after a blind outage, as its users and its operator see it."""

import argparse
import contextlib
import functools
import itertools
import math
import random
import threading
import time
from pathlib import Path
from typing import Any

from dashboard import Dashboard
from fleet_report import spread
from harness import Cluster, Load, Node, Probe, Substation, wait_until
from harness.node import Connection
from harness.probe import ProbeResult
from trial import Meter

POLL_S = 0.5
COUNTERS = {
    "dropped": ("weir_office_overflow_bytes_total", "weir_office_dropped_bytes_total"),
    "spilled": ("weir_office_spilled_bytes_total",),
    "wanted": ("weir_office_wanted_bytes_total",),
    "failed_spans": ("weir_office_failed_spans_total",),
}
BILLING_SCAN = """SELECT count(*), count(total) FROM energy_total(now() - INTERVAL 20 MINUTE,
    now() - INTERVAL 10 MINUTE) WHERE source = '{}' AND measurement = 'meter'"""


def forget_the_dead(fleet: Cluster) -> None:
    """Office machines may be lost on purpose."""

    def answers(node: Node) -> bool:
        with contextlib.suppress(OSError, AssertionError):
            return node.get("/status?source=none", timeout=3).status < 500
        return False

    fleet.office = [node for node in fleet.office if answers(node)]


@functools.cache
def connection_to(node: Node) -> Connection:
    """A new one for each poll would cost the office more than the answer does."""
    return node.connect(timeout=2)


def status_of(fleet: Cluster, source: str) -> Any:
    """From the first office node that answers, which then stays the first."""
    path = f"/status?source={source}"

    def ask() -> Any:
        try:
            return connection_to(fleet.office[0]).request("GET", path).ok().json()
        except OSError:
            fleet.office.append(fleet.office.pop(0))
            raise

    return wait_until(ask, "status")


def is_whole(chain: Any) -> bool:
    """Whether each replica that is up is within a few seconds of the others."""
    applied = [one["applied"] for one in chain["replica_details"] if one["state"] == "open"]
    return len(applied) >= 2 and min(applied) > chain["applied"] - 1000


def time_left_error(forecasts: list[tuple[float, float | None]], took_s: float) -> float:
    """The worst error of the forecast end from a tenth of the way on, as a share of the time left.
    The last fifth counts as a fifth, since the status is polled."""
    errors = [
        abs(at + left - took_s) / max(took_s - at, took_s / 5)
        for at, left in forecasts
        if at >= took_s / 10 and left is not None
    ]
    return max(errors, default=0)


def watch(options: argparse.Namespace, fleet: Cluster, plant: Substation) -> dict[str, Any]:
    result: dict[str, Any] = {"source": plant.name}
    alarms, states, forecasts = set(), set(), []
    while "third_copy_s" not in result:
        time.sleep(POLL_S)
        status, elapsed = status_of(fleet, plant.name), time.time() - options.at
        [chain] = status["chains"]
        assert elapsed < options.patience or "catch_up_s" in result, chain
        states.add(chain["state"])
        alarms |= {alarm["code"] for alarm in status["alarms"] + chain["alarms"]}
        if "catch_up_s" in result:
            if is_whole(chain) or elapsed > options.patience:
                result["third_copy_s"] = elapsed if is_whole(chain) else math.inf
        elif chain["state"] == "live" and chain["lag_s"] is not None and chain["lag_s"] < 2:
            fleet.wait_current(plant)
            result["catch_up_s"] = time.time() - options.at
            result["link_bytes"] = plant.stats()["bytes_out"]
            result["promised_s"] = chain["budget"]["catch_up_s"]
        elif chain["catch_up"]:
            forecasts.append((round(elapsed, 1), chain["catch_up"]["left_s"]))
    result["time_left_error"] = time_left_error(forecasts, result["catch_up_s"])
    result["forecasts"] = forecasts[:: max(len(forecasts) // 10, 1)]
    return result | {"alarms": sorted(alarms), "states": sorted(states)}


def scan_bills(fleet: Cluster, source: str, stop: threading.Event, seconds: list[float]) -> None:
    """One after the other. One that fails counts as endless."""
    for node in itertools.cycle(fleet.office):
        if stop.is_set():
            return
        began = time.monotonic()
        try:
            node.sql(BILLING_SCAN.format(source), timeout=30)
            seconds.append(time.monotonic() - began)
        except (OSError, AssertionError):
            seconds.append(math.inf)
            time.sleep(1)


def use_meanwhile(options: argparse.Namespace, fleet: Cluster, plant: Substation) -> dict[str, Any]:
    """Measures the lag of a chain that had no outage, until no chain is catching up."""
    stop, scans_s = threading.Event(), list[float]()
    scanner = threading.Thread(target=scan_bills, args=(fleet, plant.name, stop, scans_s))
    with Probe(fleet, plant, marks_per_s=10) as probe, contextlib.ExitStack() as stack:
        stack.callback(stop.set)
        dashboards = [stack.enter_context(Dashboard(fleet, plant)) for _ in range(options.viewers)]
        if options.viewers:
            scanner.start()
        wait_for_all(options, fleet, lambda chain: bool(chain["state"] == "live"))
        lag = probe.finish()
    assert not lag.backward, lag.backward
    failed = lag.failed_reads + sum(dashboard.failures for dashboard in dashboards)
    return {"spared": plant.name, "lags_s": lag.lags_s, "failed": failed, "scans_s": scans_s}


def wait_for_all(options: argparse.Namespace, fleet: Cluster, done: Any, each: Any = None) -> None:
    """Every chain's client does this, so it watches one late chain rather than poll them all."""
    late: list[str] = []
    while time.time() < options.at + options.patience:
        time.sleep(1)
        each() if each else None
        if time.time() < options.at + 5:
            continue
        if late and not done(status_of(fleet, late[0])["chains"][0]):
            continue
        late = [chain["source"] for chain in status_of(fleet, "")["chains"] if not done(chain)]
        if not late:
            return
        random.shuffle(late)


def wait_for_steady_end(options: argparse.Namespace) -> None:
    time.sleep(max(options.at + options.after + options.seconds - time.time(), 0))


def drive_chain(options: argparse.Namespace, fleet: Cluster, index: int) -> dict[str, Any]:
    plant = fleet.substations[index]
    spared = index >= len(fleet.substations) - options.spare
    shape: dict[str, Any] = {"incompressible": True} if options.incompressible else {}
    shape["batch"] = options.batch
    link = {
        "mode": "pass",
        "drop": 0.002,
        "burst": 5,
        "mbit": options.mbit,
        "seed": int(options.at),
    }
    with Load(plant, seed=index + 1, rate=options.rate, duration="0", **shape) as load:
        if spared:
            plant.faults(**link)
        time.sleep(max(options.at - time.time(), 0))
        plant.faults(**link | {"seed": int(options.at) + index})
        result = (use_meanwhile if spared else watch)(options, fleet, plant)
        # The checks would slow the other chains.
        wait_for_all(options, fleet, is_whole)
        wait_for_steady_end(options)
        result["checked"] = load.stop()["samples"]
        if not options.victim:
            forget_the_dead(fleet)
        load.check(fleet, options.patience)
    return result


def network_bytes() -> int:
    """Received on this machine's busiest interface."""
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    return max(int(line.split(":")[1].split()[0]) for line in lines)


def measure_office(options: argparse.Namespace, fleet: Cluster, nodes: list[Node]) -> list[Any]:
    if not nodes:
        return []
    time.sleep(max(options.at - time.time(), 0))
    meter, received = Meter(nodes), network_bytes()
    wait_for_all(options, fleet, lambda chain: chain["state"] == "live", meter.look)
    seconds = time.time() - options.at
    rate = (network_bytes() - received) / seconds
    results = [
        {"office": node.name, "cores": meter.used_s(node) / seconds, "received_per_s": rate}
        for node in nodes
    ]
    wait_for_all(options, fleet, is_whole, meter.look)
    for node, result in zip(nodes, results):
        metrics = node.metrics().items()
        for name, counters in COUNTERS.items():
            result[name] = sum(value for key, value in metrics if key.startswith(counters))
        result["own_bytes"] = meter.own_peak_bytes[node]
        result["threads"] = len(list(Path(f"/proc/{node.pid}/task").iterdir()))
    if options.seconds:
        time.sleep(max(options.at + options.after - time.time(), 0))
        meter, began = Meter(nodes), time.time()
        wait_for_steady_end(options)
        meter.look()
        samples = options.rate * len(fleet.substations) * (time.time() - began)
        for node, result in zip(nodes, results):
            result["steady_ns"] = meter.used_s(node) / samples * 1e9
    return results


def print_catch_up(lines: list[dict[str, Any]]) -> None:
    chains, offices = ([line for line in lines if kind in line] for kind in ("source", "office"))
    for label, key in (
        ("promised, s", "promised_s"),
        ("third copy after, s", "third_copy_s"),
        ("error of the time left", "time_left_error"),
    ):
        spread(label, [chain[key] for chain in chains])
    spread("link, Mbit/s", [c["link_bytes"] * 8e-6 / c["catch_up_s"] for c in chains])
    spread("office node, cores", [node["cores"] for node in offices])
    spread("office node, MB", [node["own_bytes"] / 1e6 for node in offices])
    spread("office node, threads", [node["threads"] for node in offices])
    spread("into an office machine, MB/s", [node["received_per_s"] / 1e6 for node in offices])
    for line in (line for line in lines if "spared" in line):
        lag, scans = ProbeResult(line["lags_s"]), line["scans_s"]
        print(
            f"{line['spared']}, current throughout: lag p50 {lag.quantile_s(0.5):.2f} s, "
            f"p99 {lag.quantile_s(0.99):.2f} s, {line['failed']} reads failed; "
            f"{len(scans)} billing scans, {scans.count(math.inf)} failed"
        )
    if steady_ns := sum(node.get("steady_ns", 0) for node in offices):
        print(f"the office afterward, with no clients: {steady_ns:.0f} CPU ns a sample")
    totals = {name: sum(node[name] for node in offices) for name in COUNTERS}
    print(", ".join(f"{name} {total:,.0f}" for name, total in totals.items()))
    print("alarms:", sorted({code for chain in chains for code in chain["alarms"]}))
    print("halted:", [chain["source"] for chain in chains if "halted" in chain["states"]])
    spread("current after, s", [chain["catch_up_s"] for chain in chains])
