"""The table that sums up a fleet's run."""

import statistics
from typing import Any

from harness.probe import ProbeResult

QUANTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1.0}


def spread(label: str, values: list[float]) -> None:
    print(
        f"{label:<34} least {min(values):8.2f}  median {statistics.median(values):8.2f}"
        f"  most {max(values):8.2f}"
    )


def print_report(chains: list[dict[str, Any]], nodes: list[dict[str, Any]]) -> None:
    spread("current after, s", [chain["catch_up_s"] for chain in chains])
    spread("link, Mbit/s", [chain["mbit"] for chain in chains])
    for phase, key in (("settling", "settling_lags_s"), ("steady", "lags_s")):
        probes = [ProbeResult(chain[key]) for chain in chains if chain[key]]
        for label, share in QUANTILES.items() if probes else ():
            spread(f"{phase} lag {label}, ms", [probe.quantile_s(share) * 1e3 for probe in probes])
    for panel in chains[0]["queries_s"]:
        spread(f"{panel}, ms", [s * 1e3 for chain in chains for s in chain["queries_s"][panel]])
    spread("acknowledgement p99, ms", [chain["ack_ms"]["p99"] for chain in chains])
    for side in ("plant", "office"):
        ours = [node for node in nodes if node["side"] == side]
        spread(f"{side} node, cores", [node["cores"] for node in ours])
        spread(f"{side} node, MB", [node["own_bytes"] / 1e6 for node in ours])
        spread(f"{side} node with workers, MB", [node["bytes"] / 1e6 for node in ours])
    rate = sum(chain["rate"] for chain in chains)
    cores = sum(node["cores"] for node in nodes if node["side"] == "office")
    print(f"{rate:,.0f} samples/s, {rate / cores:,.0f} for each office core in use")
    print(f"{sum(chain['failed_reads'] for chain in chains)} queries failed")
