#!/usr/bin/python3
"""What a sample costs at one substation and the office: TLS, full carousels and no queries.

The budget has the default's ratio of outage to catch-up, and the plant starts on a history that
fills it. The last line has CPU-ns a sample, each site's nodes summed. Fails unless the office ends
with exactly what was acknowledged. WEIR_BINARY names another build.

The office compacts and sums up each 64 seals in two bursts of several CPU-seconds, and this budget
seals every 12 s. So by default it measures for 64 seals. A short run shows either none of that work
or many times its share. Takes about 14 minutes and 6 GB of disk.
"""

import argparse
import contextlib
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import read_fleet, write_sites  # noqa: E402
from harness import Cluster, Load, Node, wait_until, weir  # noqa: E402
from trial import Meter, link_total  # noqa: E402

SETTLE_S = 20  # the office compacts the history that it has just been sent, by eight seals


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=64 * 12, help="to measure for")
    parser.add_argument("--rate", type=int, default=150_000, help="samples a second")
    parser.add_argument("--collectors", type=int, default=1)
    parser.add_argument("--outage", type=int, default=720, help="the budget, in seconds")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    return parser.parse_args()


def start(options: argparse.Namespace, folder: Path, stack: contextlib.ExitStack) -> Cluster:
    # A loopback address of its own keeps this run off the ports of any other.
    host = "127.{}.{}.1".format(*random.SystemRandom().sample(range(1, 250), 2))
    budget = [f"budget.outage={options.outage}s", f"budget.catch_up={options.outage // 48}s"]
    hosts = [f"{','.join([host] * 3)}@{host}"]
    write_sites(folder, str(folder / "data"), ",".join([host] * 6), hosts, budget)
    cluster = read_fleet(folder)
    weir(
        *("history", *(node.data for node in cluster.substations[0].nodes), "--source=s01"),
        *(f"--length={options.outage}s", f"--rate={options.rate}"),
        *(f"--set={assignment}" for assignment in budget),
    )
    for node in cluster.nodes():
        node.pid = None
        node.start(wait=False)
        stack.callback(node.kill)
    for node in cluster.nodes():
        wait_until(lambda: node.get("/status"), f"start of {node}")
    return cluster


def run(options: argparse.Namespace, cluster: Cluster, stack: contextlib.ExitStack) -> None:
    plant = cluster.substations[0]
    plant.faults(drop=0.002, seed=1)
    load = stack.enter_context(Load(plant, rate=options.rate, collectors=options.collectors))
    cluster.wait_current(plant, timeout=120)
    time.sleep(SETTLE_S)
    leader = plant.leader()

    def reading() -> tuple[float, float, int]:
        saved = sum(node.metrics()["weir_plant_samples_total"] for node in plant.nodes)
        return time.monotonic(), saved, link_total(cluster, "bytes_in")

    before, meter = reading(), Meter(cluster.nodes())
    print("measuring", flush=True)
    time.sleep(options.seconds)
    meter.look()
    seconds, samples, link_bytes = (now - then for now, then in zip(reading(), before))
    acknowledged = load.stop()["ack_ms"]
    load.check(cluster)

    def cost_ns(nodes: list[Node]) -> int:
        return round(sum(map(meter.used_s, nodes)) / samples * 1e9)

    print(
        f"{samples / seconds:,.0f} samples/s, all checked; link {link_bytes * 8e-6 / seconds:.0f} "
        f"Mbit/s; acknowledged in {acknowledged['p50']} ms, p99 {acknowledged['p99']} ms"
    )
    print(
        f"CPU-ns a sample: leader {cost_ns([leader])}, plant {cost_ns(plant.nodes)}, "
        f"office {cost_ns(cluster.office)}"
    )


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        run(options, start(options, folder, stack), stack)


if __name__ == "__main__":
    main()
