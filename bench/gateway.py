#!/usr/bin/python3
"""One chain through a gateway: the end of a blind outage, and then a steady stretch.

Prints what the gateway and the WAN carry and cost in each, and the lag. Fails unless the office
then equals the plant. The outage is built as in outage.py, whose options these are too.
"""

import argparse
import contextlib
import sys
import tempfile
import time
import urllib.parse
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import outage  # noqa: E402
from harness import Cluster, Load, Node, Probe, wait_until  # noqa: E402
from harness.throttle import Proxy, Wan  # noqa: E402
from trial import Meter, check_history, print_lag  # noqa: E402


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.description = __doc__
    parser.add_argument("--wan-mbit", type=float, help="by default the office is next door")
    parser.add_argument("--round-trip-ms", type=float, default=40, help="of that WAN")
    parser.add_argument("--cache-dir", help="as --dir, for the gateway alone")
    parser.set_defaults(lag=60, gateways=1)


class Stretch:
    """What a gateway takes, sends and uses from now until `end`."""

    def __init__(self, gateway: Node, wan: Proxy | None):
        self.meter = Meter([gateway])
        self._gateway = gateway
        self._wan = wan
        self._began = time.monotonic()
        self._before = self._counts()

    def _counts(self) -> tuple[int, int]:
        """A WAN counts the bytes of HTTP and TLS too."""
        stats = self._gateway.get("/stats").ok().json()
        return stats["bytes_in"], self._wan.out.carried_bytes if self._wan else stats["bytes_out"]

    def end(self, name: str, stored_bytes: float) -> None:
        self.meter.look()
        seconds = time.monotonic() - self._began
        taken, sent = (now - then for now, then in zip(self._counts(), self._before))
        used_s = self.meter.used_s(self._gateway)
        print(
            f"{name}, {seconds:.1f} s: {taken * 8e-6 / seconds:.0f} Mbit/s in, "
            f"{sent * 8e-6 / seconds:.1f} out, or {sent / stored_bytes:.2f} for each byte stored; "
            f"{used_s / seconds:.2f} cores, {used_s / stored_bytes * 1e9:.1f} CPU-s a GB stored, "
            f"{self.meter.peak_bytes[self._gateway] / 1e6:.0f} MB",
            flush=True,
        )


def await_seal(gateway: Node) -> int:
    """Returns the bytes in its cache, once a new sealed span has come."""

    def cached() -> int:
        return int(gateway.status()["sources"][0]["cache_bytes"])

    before = cached()
    wait_until(lambda: cached() > before, "a seal", 180)
    return cached()


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    [plant] = cluster.substations
    gateway, settings, wan = plant.gateway, [], None
    assert gateway
    if options.wan_mbit:
        host = urllib.parse.urlsplit(gateway.http).hostname or ""
        ports = [urllib.parse.urlsplit(node.http).port or 0 for node in cluster.office]
        wan = stack.enter_context(Wan(ports, options.wan_mbit, options.round_trip_ms / 1000, host))
        urls = ",".join(f"https://{host}:{port}" for port in wan.ports)
        settings = ["--set", f"offices.main.urls={urls}"]
    if options.cache_dir:
        cache = stack.enter_context(tempfile.TemporaryDirectory(dir=options.cache_dir))
        stack.callback(gateway.kill)
        settings += ["--set", f"node.data={Path(cache).resolve()}"]
    gateway.wipe()
    bytes_per_s = outage.prepare(options, cluster)
    gateway.start(*settings)
    shape = {"rate": options.rate}
    shape |= {"incompressible": True} if options.incompressible else {}
    load = stack.enter_context(Load(plant, seed=options.seed, duration="24h", **shape))
    time.sleep(options.running)

    stretch = Stretch(gateway, wan)
    seconds = outage.catch_up(options, cluster, stretch.meter)[plant.name]
    stretch.end("catching up", (options.outage + seconds) * bytes_per_s)

    if options.lag:
        probe = stack.enter_context(Probe(cluster, plant, marks_per_s=10))
        cached, stretch = await_seal(gateway), Stretch(gateway, wan)
        time.sleep(options.lag)
        stretch.end("current", await_seal(gateway) - cached)
        print_lag([probe.finish()])

    load.stop()
    load.check(cluster, timeout=600)
    print(f"checked: the same {check_history(cluster, plant, timeout=900):,} rows on both sides")


if __name__ == "__main__":
    outage.run_on_fleet(outage.parse_arguments(add_arguments), run)
