"""What a catch-up costs each node, and how true the office's forecast of it was."""

import collections
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import Node
from trial import Meter


def file_bytes(node: Node) -> tuple[int, int]:
    """Read and written by system calls on files, whether or not they reached the disk."""
    lines = Path(f"/proc/{node.pid}/io").read_text().splitlines()
    counts = dict(line.split(": ") for line in lines)
    return int(counts["rchar"]), int(counts["wchar"])


def counters(nodes: list[Node]) -> collections.Counter[str]:
    """Each metric, summed over its labels and the nodes that are up."""
    sums: collections.Counter[str] = collections.Counter()
    for node in filter(lambda node: node.up, nodes):
        for key, value in node.metrics().items():
            if (name := key.partition("{")[0]).endswith("_total"):
                sums[name.replace("weir_gateway_", "weir_office_")] += int(value)
    return sums


class Costs:
    """Counts from its making. A node that is killed meanwhile is left out."""

    def __init__(self, nodes: list[Node]):
        self.meter = Meter(nodes)
        self._before = {node: (node.pid, file_bytes(node)) for node in nodes if node.up}

    def describe(self, nodes: list[Node], size: float) -> str:
        nodes = [n for n in nodes if n in self._before and n.pid == self._before[n][0]]
        read, written = (
            sum(file_bytes(node)[way] - self._before[node][1][way] for node in nodes)
            for way in (0, 1)
        )
        peak = max((self.meter.own_peak_bytes[node] for node in nodes), default=0)
        return (
            f"{sum(map(self.meter.used_s, nodes)) / size * 1e9:.2f} CPU-s a GB, "
            f"{read / size:.2f} read and {written / size:.2f} written a byte, {peak / 1e6:.0f} MB"
        )


@dataclass
class Course:
    """What the status showed of one chain, by the seconds since the outage ended."""

    current_s: float | None = None
    whole_s: float | None = None  # each replica that is up has the backlog
    forecasts: list[tuple[float, float]] = field(default_factory=list)
    looks: int = 0  # until it was current, with or without a forecast
    alarms: set[str] = field(default_factory=set)

    def note(self, chain: Any, elapsed: float) -> None:
        self.alarms |= {alarm["code"] for alarm in chain["alarms"]}
        self.alarms |= {"halted"} & {chain["state"]}
        if self.current_s is None:
            self.looks += 1
            if chain["catch_up"] and chain["catch_up"]["left_s"] is not None:
                self.forecasts.append((elapsed, chain["catch_up"]["left_s"]))
        elif self.whole_s is None:
            applied = [one["applied"] for one in chain["replica_details"] if one["state"] == "open"]
            if 2 * len(applied) > len(chain["replicas"]) and min(applied) > chain["applied"] - 1000:
                self.whole_s = elapsed

    def time_left_error(self) -> float:
        """The worst error of the forecast end from a tenth of the way on, as a share of the time
        left. The last fifth counts as a fifth, since the status is polled."""
        took = self.current_s or 0
        errors = [
            abs(at + left - took) / max(took - at, took / 5)
            for at, left in self.forecasts
            if at >= took / 10
        ]
        return max(errors, default=0)

    def forecast_ends(self) -> str:
        some = self.forecasts[:: max(len(self.forecasts) // 10, 1)]
        return " ".join(f"{at:.0f}:{at + left:.0f}" for at, left in some)
