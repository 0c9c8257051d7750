#!/usr/bin/python3
"""fleet.py on one machine: a blind outage, and then the main job with full carousels.

The budget heals the --outage in a 48th of its length, as the default one does with 8 hours, so the
links carry what they would then. The defaults need 16 cores and 35 GB of disk. Further options go
to `fleet.py drive`.

With --catch-up only that is run, and further options go to `fleet.py catch-up`. These imply it:
--peer-mbit gives the office's nodes that much into each peer port, in a network namespace, which
needs root. --victim kills an office node a third of the way through the budget.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import FIRST_PORT  # noqa: E402
from harness.process import children_of  # noqa: E402
from harness.slow_ports import OWN_NETWORK, slow_ports  # noqa: E402

HOST = "127.0.0.1"
RUNNING_S = 20  # the outage's last part passes in real time


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chains", type=int, default=14)
    parser.add_argument("--plant-nodes", type=int, default=3, choices=(1, 3))
    parser.add_argument("--office", type=int, default=6)
    parser.add_argument("--office-cores", type=int, default=0, help="each; 0 shares all cores")
    parser.add_argument("--rate", default="150000")
    parser.add_argument("--outage", type=int, default=1200, help="seconds")
    parser.add_argument("--catch-up", action="store_true")
    parser.add_argument("--spare", type=int, default=0, help="the last chains have no outage")
    parser.add_argument("--victim", help="such as office2")
    parser.add_argument("--peer-mbit", type=float)
    parser.add_argument("--own-network", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    return parser.parse_known_args()


def kill(pid_file: Path) -> None:
    pid = int(pid_file.read_text())
    # A node that has ended may have left its id to a stranger.
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if os.fsencode(pid_file.parent) in Path(f"/proc/{pid}/cmdline").read_bytes():
            os.kill(pid, signal.SIGKILL)


def run(options: argparse.Namespace, drive_options: list[str], folder: Path) -> None:
    def fleet(*arguments: object) -> str:
        command = [sys.executable, Path(__file__).with_name("fleet.py"), folder / "sites"]
        return subprocess.check_output(list(map(str, [*command, *arguments])), text=True)

    cores = sorted(os.sched_getaffinity(0))
    each = options.office_cores
    os.sched_setaffinity(0, cores[options.office * each :])
    catch_up_s = options.outage // 48
    budget = [f"budget.outage={options.outage}s", f"budget.catch_up={catch_up_s}s"]
    fleet(
        *("init", "--data", folder / "data", "--office", ",".join([HOST] * options.office)),
        *[f"--plant={','.join([HOST] * options.plant_nodes)}@{HOST}"] * options.chains,
        *(f"--set={assignment}" for assignment in budget + options.set),
    )
    common: tuple[object, ...] = (HOST, "--rate", options.rate, "--logs", folder)
    common += ("--spare", options.spare) if options.spare else ()
    fleet("start", *common, "--history", f"{options.outage - RUNNING_S}s")
    for i, pid_file in enumerate(folder.glob("office-*.pid") if each else ()):
        pid, own = pid_file.read_text(), ",".join(map(str, cores[i * each : (i + 1) * each]))
        for process in [pid, *map(str, children_of(int(pid)))]:
            subprocess.check_output(["taskset", "--all-tasks", "--pid", "--cpu-list", own, process])
    results = folder / "results"
    if options.victim:
        drive_options += ["--victim", options.victim]
        loss = threading.Timer(
            RUNNING_S + catch_up_s / 3, kill, [folder / f"office-{options.victim}.pid"]
        )
        loss.daemon = True
        loss.start()
    step = "catch-up" if options.catch_up or options.peer_mbit or options.victim else "drive"
    driven = fleet(step, *common, "--at", time.time() + RUNNING_S, *drive_options)
    results.write_text(driven + fleet("check", HOST))
    print(fleet("report", results), end="")


def main() -> None:
    options, drive_options = parse_arguments()
    if options.peer_mbit and not options.own_network:
        os.execvp(OWN_NETWORK[0], [*OWN_NETWORK, sys.executable, *sys.argv, "--own-network"])
    if options.peer_mbit:
        slow_ports((FIRST_PORT + 3 * node + 1 for node in range(options.office)), options.peer_mbit)
    with tempfile.TemporaryDirectory(dir=options.dir, ignore_cleanup_errors=True) as made:
        folder = Path(made).resolve()  # as in the nodes' command lines
        try:
            run(options, drive_options, folder)
        finally:
            for pid_file in folder.glob("*.pid"):
                kill(pid_file)


if __name__ == "__main__":
    main()
