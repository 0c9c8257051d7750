#!/usr/bin/python3
"""The main job and a blind outage on many machines, under TLS.

    fleet.py DIR init --data PATH --office O1,O2,O3 --plant P1,P2,P3@R1 --plant P4@P4 ...
    fleet.py DIR start HOST [--history 8h]     on every machine, each with a copy of DIR
    fleet.py DIR drive HOST --at UNIX_TIME     on every machine; prints JSON lines
    fleet.py DIR check HOST                    the same, after all have ended
    fleet.py DIR report FILE...                on those lines

The links lose everything until --at, while the plants take writes. `drive` times each chain until
it is current. It then measures lag, first while the office settles and then in the steady state,
and checks the office against what was acknowledged. `check` compares every row of the history with
the plant's. DIR holds every secret of every site, so this is for trials only. On one machine,
outage.py measures the catch-up in more detail.
"""

import argparse
import concurrent.futures
import itertools
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from dashboard import Dashboard  # noqa: E402
from fleet_report import print_report  # noqa: E402
from fleet_site import host_of, read_fleet, write_sites  # noqa: E402
from harness import Cluster, Load, Node, Probe, Substation, wait_until, weir  # noqa: E402
from trial import Meter, check_history  # noqa: E402

PATIENCE_S = 3600
HISTORIES_AT_ONCE = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("dir", type=lambda text: Path(text).resolve())
    steps = parser.add_subparsers(dest="step", required=True)
    init, start, drive, check, report = map(
        steps.add_parser, ("init", "start", "drive", "check", "report")
    )
    init.add_argument("--data", required=True)
    init.add_argument("--office", required=True)
    init.add_argument("--plant", action="append", required=True)
    init.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    for step in (start, drive):
        step.add_argument("host")
        step.add_argument("--rate", type=int, default=150_000)
        step.add_argument("--logs", type=Path, required=True)
    start.add_argument("--incompressible", action="store_true", help="8.4 bytes a sample")
    start.add_argument("--history", help="how much each plant has sent in vain before it starts")
    drive.add_argument("--at", type=float, required=True)
    drive.add_argument("--seconds", type=int, default=120, help="of the steady state")
    drive.add_argument("--after", type=int, required=True, help="seconds from --at until that")
    drive.add_argument("--marks", type=float, default=20, help="lag readings a second, each chain")
    drive.add_argument("--burst", type=float, default=1)
    drive.add_argument("--damage", type=float, default=0, help="as in main_job.py")
    check.add_argument("host")
    report.add_argument("files", nargs="+", type=Path)
    return parser.parse_args()


def file_of(node: Node, logs: Path, suffix: str) -> Path:
    return logs / f"{node.folder.parent.name}-{node.name}.{suffix}"


def launch(node: Node, logs: Path) -> None:
    with file_of(node, logs, "log").open("ab") as log:
        process = subprocess.Popen(node.command, stdout=log, stderr=log)
    file_of(node, logs, "pid").write_text(str(process.pid))


def start(options: argparse.Namespace, fleet: Cluster) -> None:
    def here(nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if host_of(node) == options.host]

    for node in here(fleet.office):
        launch(node, options.logs)
    for relay in here([plant.relay for plant in fleet.substations]):
        launch(relay, options.logs)
        wait_until(lambda: relay.post("/faults", '{"mode": "blackhole"}').ok(), "the relay")

    def build_history(seed: int, plant: Substation) -> None:
        # Nodes on other machines fetch the history from the first.
        if options.history and here(plant.nodes[:1]):
            built = weir(
                *("history", *(node.data for node in here(plant.nodes)), "--source", plant.name),
                *["--incompressible"] * options.incompressible,
                *("--length", options.history, "--rate", options.rate, "--seed", seed),
                *("--config", plant.nodes[0].folder / "weir.toml"),
                timeout=PATIENCE_S,
            )
            print(plant.name, built.stdout, end="", flush=True)

    with concurrent.futures.ThreadPoolExecutor(HISTORIES_AT_ONCE) as pool:
        list(pool.map(build_history, itertools.count(1), fleet.substations))
    for plant in fleet.substations:
        for node in here(plant.nodes):
            wait_until(lambda: "blackhole" in plant.relay.get("/faults").text, "the outage")
            launch(node, options.logs)


def measure_nodes(options: argparse.Namespace, fleet: Cluster) -> list[dict[str, Any]]:
    """What this machine's nodes use in the steady state, SQL workers included."""
    sides = {node: "office" for node in fleet.office}
    sides |= {node: "plant" for plant in fleet.substations for node in plant.nodes}
    nodes = [node for node in sides if host_of(node) == options.host]
    for node in nodes:
        node.pid = int(file_of(node, options.logs, "pid").read_text())
    time.sleep(options.at + options.after - time.time())
    meter = Meter(nodes)
    while time.time() < options.at + options.after + options.seconds:
        time.sleep(1)
        meter.look()
    return [
        {
            "side": sides[node],
            "cores": meter.used_s(node) / options.seconds,
            "own_bytes": meter.own_peak_bytes[node],
            "bytes": meter.peak_bytes[node],
        }
        for node in nodes
    ]


def wait_until_current(fleet: Cluster, plant: Substation, node: Node) -> None:
    while True:
        [chain] = node.get(f"/status?source={plant.name}").ok().json()["chains"]
        if chain["state"] == "live" and chain["lag_s"] is not None and chain["lag_s"] < 2:
            return fleet.wait_current(plant)
        time.sleep(1)


def fleet_from(options: argparse.Namespace, index: int) -> Cluster:
    """Each chain's client asks another office node first."""
    fleet = read_fleet(options.dir)
    turn = index % len(fleet.office)
    fleet.office = fleet.office[turn:] + fleet.office[:turn]
    return fleet


def drive_one(options: argparse.Namespace, index: int) -> dict[str, Any]:
    fleet = fleet_from(options, index)
    plant = fleet.substations[index]
    with Load(plant, seed=index + 1, rate=options.rate, duration="0") as load:
        time.sleep(options.at - time.time())
        damage = dict.fromkeys(("truncate", "corrupt", "duplicate", "reorder"), options.damage)
        plant.faults(mode="pass", drop=0.002, burst=options.burst, mbit=1000, **damage)
        wait_until_current(fleet, plant, fleet.office[0])
        result: dict[str, Any] = {"source": plant.name, "catch_up_s": time.time() - options.at}
        print(result, file=sys.stderr, flush=True)
        with Probe(fleet, plant, options.marks) as probe, Dashboard(fleet, plant) as dashboard:
            time.sleep(options.at + options.after - time.time())
            steady_from, sent = time.monotonic(), plant.stats()["bytes_in"]
            time.sleep(options.seconds)
            result["mbit"] = (plant.stats()["bytes_in"] - sent) * 8e-6 / options.seconds
            lag, result["queries_s"] = probe.finish(), dashboard.finish()
        marks = list(zip(lag.acknowledged_at, lag.lags_s))
        result["settling_lags_s"] = [round(s, 4) for at, s in marks if at < steady_from]
        result["lags_s"] = [round(s, 4) for at, s in marks if at >= steady_from]
        result["failed_reads"] = lag.failed_reads + dashboard.failures
        time.sleep(5)  # the checks would slow the other chains' last marks
        report = load.stop()
        result |= {"rate": report["samples"] / report["seconds"], "ack_ms": report["ack_ms"]}
        load.check(fleet, PATIENCE_S)
    return result | {"checked": report["samples"]}


def driven_here(options: argparse.Namespace, fleet: Cluster) -> list[int]:
    return [i for i, plant in enumerate(fleet.substations) if host_of(plant.relay) == options.host]


def drive(options: argparse.Namespace, fleet: Cluster) -> None:
    here = driven_here(options, fleet)
    with concurrent.futures.ProcessPoolExecutor(len(here) or 1) as pool:
        chains = pool.map(drive_one, [options] * len(here), here)
        for result in itertools.chain(measure_nodes(options, fleet), chains):
            print(json.dumps(result), flush=True)


def check(options: argparse.Namespace, fleet: Cluster) -> None:
    def check_one(index: int) -> dict[str, Any]:
        plant, began = fleet.substations[index], time.monotonic()
        rows = check_history(fleet, plant, PATIENCE_S)
        return {"history": plant.name, "checked": rows, "seconds": time.monotonic() - began}

    with concurrent.futures.ThreadPoolExecutor(HISTORIES_AT_ONCE) as pool:
        for result in pool.map(check_one, driven_here(options, fleet)):
            print(json.dumps(result), flush=True)


def report(options: argparse.Namespace, fleet: Cluster) -> None:
    lines = [json.loads(line) for path in options.files for line in path.read_text().splitlines()]
    chains, histories, nodes = (
        [line for line in lines if kind in line] for kind in ("source", "history", "side")
    )
    assert len(chains) == len(fleet.substations), f"only {len(chains)} chains finished"
    assert len(histories) == len(chains), f"only {len(histories)} histories were checked"
    print(f"checked: {sum(line['checked'] for line in chains + histories):,} samples equal")
    print_report(chains, nodes)


def main() -> None:
    options = parse_arguments()
    if options.step == "init":
        write_sites(options.dir, options.data, options.office, options.plant, options.set)
    else:
        steps = {"start": start, "drive": drive, "check": check, "report": report}
        steps[options.step](options, read_fleet(options.dir))


if __name__ == "__main__":
    main()
