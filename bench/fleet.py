#!/usr/bin/python3
"""The main job on many machines, under TLS, with a record of where the time goes.

    fleet.py DIR init --data PATH --office O1,O2,O3 --plant P1,P1,P1@P1 --plant P2@P2 ...
    fleet.py DIR start HOST --out FOLDER             on each office machine, then on the others
    fleet.py DIR drive HOST --out FOLDER --at TIME   on each machine that has a relay
    fleet.py DIR report FOLDER...                    on all those folders

Every machine needs a copy of DIR at the same path, and a clock that agrees with the others'. Each
--plant names the plant's nodes, and after the @ its relay's machine, which no other relay may have.
`start` builds the history that the plants have sent in vain. `drive` writes live data, brings the
link back at the Unix time --at, and times the chain while readers query it. It fails unless every
row at the office then equals the plant's.

DIR holds every secret of every site, so this is for trials only. On one machine, outage.py
measures the catch-up in more detail.
"""

import argparse
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_drive import drive  # noqa: E402
from fleet_report import print_report  # noqa: E402
from fleet_site import add_gateways, host_of, read_fleet, write_sites  # noqa: E402
from harness import Cluster, Node, Substation, wait_until, weir  # noqa: E402

PATIENCE_S = 3600


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("dir", type=lambda text: Path(text).resolve())
    steps = parser.add_subparsers(dest="step", required=True)
    init, start, drive, report = map(steps.add_parser, ("init", "start", "drive", "report"))
    init.add_argument("--data", required=True)
    init.add_argument("--office", required=True)
    init.add_argument("--plant", action="append", required=True)
    init.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    for step in (start, drive):
        step.add_argument("host")
        step.add_argument("--out", type=Path, required=True, help="for logs and measurements")
        step.add_argument("--rate", type=int, default=150_000)
        step.add_argument("--incompressible", action="store_true", help="8.4 bytes a sample")
    start.add_argument("--history", default="28700s", help="live load makes up the 8 hours")
    start.add_argument("--gateway", metavar="PATH", help="run one beside the relay, on this data")
    start.add_argument("--withhold", type=float, default=0, help="this share of the nodes' time")
    drive.add_argument("--at", type=float, required=True)
    drive.add_argument("--mbit", type=float, default=1000)
    drive.add_argument("--watch", type=float, default=300, help="seconds from --at, at least")
    drive.add_argument("--patience", type=float, default=900, help="and at most")
    report.add_argument("folders", nargs="+", type=Path)
    return parser.parse_args()


def launch(node: Node, role: str, out: Path) -> None:
    with (out / f"{role}-{node.name}.log").open("ab") as log:
        process = subprocess.Popen(node.command, stdout=log, stderr=log)
    (out / f"{role}-{node.name}.pid").write_text(str(process.pid))


def start_link(options: argparse.Namespace, plant: Substation) -> None:
    """With the gateway beside it, only what is new crosses the office's network."""
    if options.gateway:
        site = read_fleet(options.dir)
        site.substations = [plant]
        [gateway] = add_gateways(site, options.gateway, [f"{options.host}:8070"], plant.name)
        launch(gateway, "gateway", options.out)
        wait_until(lambda: gateway.get("/status").ok(), "the gateway")
    launch(plant.relay, "relay", options.out)
    wait_until(lambda: plant.relay.post("/faults", '{"mode": "blackhole"}').ok(), "the relay")


def build_history(options: argparse.Namespace, plant: Substation, nodes: list[Node]) -> None:
    built = weir(
        *("history", *(node.data for node in nodes), "--source", plant.name),
        *["--incompressible"] * options.incompressible,
        *("--length", options.history, "--rate", options.rate, "--seed", int(plant.name[1:])),
        *("--threads", len(os.sched_getaffinity(0)), "--config", nodes[0].folder / "weir.toml"),
        timeout=PATIENCE_S,
    )
    (options.out / f"history-{plant.name}.json").write_text(built.stdout)


def start(options: argparse.Namespace, fleet: Cluster) -> None:
    def here(nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if host_of(node) == options.host]

    for node in here(fleet.office):
        launch(node, "office", options.out)
    for plant in fleet.substations:
        if here([plant.relay]):
            start_link(options, plant)
        # Nodes on other machines fetch the history from the first.
        if here(plant.nodes[:1]):
            build_history(options, plant, here(plant.nodes))
        for node in here(plant.nodes):
            wait_until(lambda: "blackhole" in plant.relay.get("/faults").text, "the outage")
            launch(node, "plant", options.out)
    recorder = [sys.executable, "-B", Path(__file__).with_name("fleet_machine.py")]
    recorder += [options.dir, options.host, options.out, str(options.withhold)]
    with (options.out / "recorder.log").open("ab") as log:
        subprocess.Popen(list(map(str, recorder)), stdout=log, stderr=log)


def main() -> None:
    options = parse_arguments()
    if options.step == "init":
        write_sites(options.dir, options.data, options.office, options.plant, options.set)
    elif options.step == "report":
        print_report(options.folders)
    else:
        options.out.mkdir(parents=True, exist_ok=True)
        (start if options.step == "start" else drive)(options, read_fleet(options.dir))


if __name__ == "__main__":
    main()
