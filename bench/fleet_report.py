"""The tables that say where the time went in a run of fleet.py."""

import collections
import json
import math
import os
import statistics
import urllib.parse
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
GATEWAY_PHASES = {
    "is solved": "weir_gateway_cache_bytes",
    "has left the gateway": "weir_gateway_sent_bytes_total",
}


@dataclass
class Machine:
    seconds: list[dict[str, Any]]  # each `t` counts from the links' return
    chain: dict[str, Any] | None
    backlog_bytes: int

    def between(self, begin: float, end: float) -> list[dict[str, Any]]:
        return [second for second in self.seconds if begin <= second["t"] <= end]

    def reached(self, metric: str, share: float) -> float:
        amount = share * self.backlog_bytes
        return first(s["t"] for s in self.seconds if s["metrics"].get(metric, 0) >= amount)


def read_machine(folder: Path, at: float) -> Machine:
    lines = (folder / "machine.jsonl").read_text().splitlines()
    seconds = [json.loads(line) for line in lines if line.endswith("}")]
    drive = folder / "drive.json"
    return Machine(
        [second | {"t": second["t"] - at} for second in seconds],
        json.loads(drive.read_text()) if drive.exists() else None,
        sum(json.loads(file.read_text())["bytes"] for file in folder.glob("history-*.json")),
    )


def first(times: Iterable[float]) -> float:
    return next(iter(times), math.inf)


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[max(math.ceil(share * len(values)) - 1, 0)] if values else math.nan


def print_phases(sites: list[Machine], chains: list[dict[str, Any]]) -> None:
    def phase(name: str, times: list[float]) -> None:
        if min(times) < math.inf:
            print(f"{name:<42}" + "".join(f"{quantile(times, q):9.1f}" for q in (0.5, 0.9, 1)))

    print(f"{'seconds until':<42}{'half':>9}{'90%':>9}{'last':>9}")
    phase("the link has carried a backlog's bytes", list(map(carried_s, sites)))
    for label, metric in GATEWAY_PHASES.items():
        for share in (0.5, 0.85, 0.99):
            phase(f"{share:.0%} {label}", [site.reached(metric, share) for site in sites])
    courses = [chain["course"] for chain in chains]
    tenths = [first(r["t"] for r in c if r["applied"] >= c[-1]["applied"] / 10) for c in courses]
    phase("queries see a tenth", tenths)
    phase("current", [chain.get("current_s", math.inf) for chain in chains])
    phase("all replicas have it", [chain.get("whole_s", math.inf) for chain in chains])


def carried_s(site: Machine) -> float:
    course = site.chain["course"] if site.chain else []
    return first(r["t"] for r in course if r["sent"] - course[0]["sent"] >= site.backlog_bytes)


def use_of(before: dict[str, Any], after: dict[str, Any]) -> dict[str, float]:
    """Shares of the machine's processors, and rates of its busiest port and disk."""
    ticks = [b - a for a, b in zip(before["cpu"], after["cpu"])]
    idle, on_disk, withheld = ticks[3], ticks[4], ticks[7]
    own = TICKS_PER_S * sum(by_role(before, after, "cpu_s").values())
    other = sum(ticks) - own - idle - on_disk - withheld
    shares = {"weir": own, "other": other, "disk": on_disk, "withheld": withheld, "idle": idle}
    use = {f"{name} %": 100 * value / sum(ticks) for name, value in shares.items()}
    for kind, labels in (("net", ("in", "out")), ("disk", ("read", "written"))):
        moved = [
            [b - a for a, b in zip(before[kind].get(name, now), now)]
            for name, now in after[kind].items()
        ]
        for label, amount in zip(labels, max(moved, key=sum, default=[])):
            use[f"{label} MB/s"] = amount / (after["t"] - before["t"]) / 1e6
    return use


def by_role(before: dict[str, Any], after: dict[str, Any], counter: str) -> dict[str, float]:
    sums: dict[str, float] = collections.defaultdict(float)
    for name in after["process"].keys() & before["process"].keys():
        grown = after["process"][name][counter] - before["process"][name][counter]
        sums[name.split("-")[0]] += grown
    return sums


def print_use(name: str, group: list[Machine], begin: float, end: float, backlog: int) -> None:
    parts = [part for machine in group if len(part := machine.between(begin, end)) > 1]
    if not parts:
        return
    uses = [use_of(part[0], part[-1]) for part in parts]
    columns = {key: [use.get(key, 0) for use in uses] for key in uses[0]}
    means = (f"{key} {statistics.mean(v):.0f} ({max(v):.0f})" for key, v in columns.items())
    print(f"\n{name}, {begin:.0f} to {end:.0f} s, mean (most):", ", ".join(means))

    def line(label: str, amounts: Iterable[dict[str, float]], scale: float) -> None:
        sums: dict[str, float] = collections.defaultdict(float)
        for key, value in (item for amount in amounts for item in amount.items()):
            sums[key] += value * scale
        largest = sorted(sums.items(), key=lambda item: -item[1])[:9]
        print(f"  {label}:", ", ".join(f"{key} {value:.2f}" for key, value in largest))

    line("CPU-s a GB of backlog", (by_role(p[0], p[-1], "cpu_s") for p in parts), 1e9 / backlog)
    line("bytes written for each", (by_role(p[0], p[-1], "written") for p in parts), 1 / backlog)
    seconds = [second for part in parts for second in part[1:]]
    line("cores by thread", (s["threads"] for s in seconds), 1 / TICKS_PER_S / len(seconds))
    line("threads that wait for a disk", (s["on_disk"] for s in seconds), 1 / len(seconds))
    syncs_ms = [took * 1e3 for second in seconds for took in second["syncs_s"]]
    print(
        "  a small sync, p50 and p99, ms:", *(f"{quantile(syncs_ms, q):.1f}" for q in (0.5, 0.99))
    )


def print_chains(machines: list[Machine], end: float) -> None:
    """Beside each machine stands the share of its time that its host withheld."""
    withheld = {
        part[0]["host"]: use_of(part[0], part[-1])["withheld %"]
        for machine in machines
        if len(part := machine.between(0, end)) > 1
    }
    print("\nchain, current, all replicas, site and replicas (% withheld), alarms")
    sites = [(m.seconds[0]["host"], m.chain) for m in machines if m.chain]
    for host, chain in sorted(sites, key=lambda site: site[1].get("current_s", math.inf)):
        hosts = [host, *(urllib.parse.urlsplit(url).hostname for url in chain["replicas"])]
        print(
            f"  {chain['source']}",
            *(f"{chain.get(key, math.inf):6.1f}" for key in ("current_s", "whole_s")),
            *(f"{one} ({withheld.get(one, math.nan):.0f})" for one in hosts),
            *sorted({code for row in chain["course"] for code in row["alarms"]}),
        )


def print_readers(chains: list[dict[str, Any]], begin: float, end: float) -> None:
    print(f"\nqueries from {begin:.0f} to {end:.0f} s: count, p50, p99 and most in ms, failures")
    queries = [query for chain in chains for query in chain["queries"] if begin <= query[0] < end]
    for kind in sorted({query[1] for query in queries}):
        ours = [query for query in queries if query[1] == kind]
        waits = [query[2] * 1e3 for query in ours if query[3] == 200]
        print(
            f"  {kind:<20}{len(ours):6}",
            *(f"{quantile(waits, share):8.1f}" for share in (0.5, 0.99, 1)),
            dict(collections.Counter(query[3] for query in ours if query[3] != 200)),
        )


def print_report(folders: list[Path]) -> None:
    drives = (folder / "drive.json" for folder in folders)
    at = next(json.loads(drive.read_text())["at"] for drive in drives if drive.exists())
    machines = [read_machine(folder, at) for folder in folders]
    sites = [machine for machine in machines if machine.chain]
    office = [m for m in machines if any(n.startswith("office") for n in m.seconds[0]["process"])]
    chains = [site.chain for site in sites if site.chain]
    backlog = sum(machine.backlog_bytes for machine in machines)
    checked = [chain["checked"] for chain in chains if "checked" in chain]
    print(f"{len(chains)} chains, {backlog / 1e9:.1f} GB, {len(office)} office machines")
    print(f"{sum(checked):,} rows were equal, in {len(checked)} chains")
    print_phases(sites, chains)

    ended = min(chain["course"][-1]["t"] for chain in chains)
    current = [min(chain.get("current_s", ended), ended) for chain in chains]
    whole = max(min(chain.get("whole_s", ended), ended) for chain in chains)
    stages = [0, quantile(current, 0.9), whole, ended]
    for begin, end in zip(stages, stages[1:]):
        print_use("sites", sites, begin, end, backlog)
        print_use("office", office, begin, end, backlog)
    print_chains(machines, max(current))
    print_readers(chains, 0, max(current))
    print_readers(chains, max(current), ended)
    lags = [lag for chain in chains for lag in chain.get("lags_s", [])]
    print("\nlag once current: p50, p99, most:", *(quantile(lags, q) for q in (0.5, 0.99, 1)))
    assert len(checked) == len(chains), "some chains' rows were not compared"
