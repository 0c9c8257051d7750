#!/usr/bin/python3
"""national.py with its lost node, on many machines whose clocks agree.

    national_apart.py DIR init --office O1,O2,... --data PATH --cut 1
    national_apart.py DIR office N --at UNIX_TIME     on each office machine, counted from 0
    national_apart.py DIR plants N --at UNIX_TIME     on each of the --machines with plants

Each needs a copy of DIR at the same path. All chains should be live by --at, when the measuring
begins. The plants' machines are the readers too, and each checks its own sites at the end. The
office runs until it is stopped. DIR holds every secret of every site, so this is for trials only.
"""

import argparse
import contextlib
import json
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from national import check, common_series, measure_reads  # noqa: E402
from national_fault import (  # noqa: E402
    LOSS_AFTER_S,
    WATCH_S,
    lose_node_in_catch_up,
    sleep_until,
    write_first_probes,
)
from national_fleet import Fleet, add_fleet_arguments  # noqa: E402
from trial import Meter  # noqa: E402
from users import threads_of  # noqa: E402

ONE_READER_S = 20
OUTAGE_S = WATCH_S + 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("dir", type=lambda text: Path(text).resolve())
    steps = parser.add_subparsers(dest="step", required=True)
    init = steps.add_parser("init")
    add_fleet_arguments(init)
    init.add_argument("--office", required=True)
    init.add_argument("--data", type=Path, required=True)
    init.add_argument("--machines", type=int, default=10, help="that run plants")
    for step in map(steps.add_parser, ("office", "plants")):
        step.add_argument("number", type=int)
        step.add_argument("--at", type=float, required=True)
    return parser.parse_args()


def run_office(fleet: Fleet, number: int, at: float, stack: contextlib.ExitStack) -> None:
    node = fleet.office[number]

    def measure(phase: str, begin: float, seconds: int) -> None:
        sleep_until(begin)
        meter = Meter([node])
        while time.time() < begin + seconds:
            time.sleep(1)
            meter.look()
        print(
            f"{phase}: {meter.used_s(node) / (time.time() - begin):.2f} cores, "
            f"{meter.own_peak_bytes[node] / 1e6:.0f} MB, {meter.peak_bytes[node] / 1e6:.0f} MB "
            f"with its workers, {threads_of(node)} threads"
        )

    fleet.start_office(stack, [node])
    cut_at = at + fleet.options.seconds + ONE_READER_S
    measure("steady", at, fleet.options.seconds)
    measure("readers", cut_at, WATCH_S)
    if node is fleet.office[-1]:
        sleep_until(cut_at + OUTAGE_S + LOSS_AFTER_S)
        node.kill()
    else:
        measure("catch-up", cut_at + OUTAGE_S, WATCH_S)
        signal.pause()


def run_plants(fleet: Fleet, at: float, stack: contextlib.ExitStack) -> None:
    fleet.start_plants(stack)
    print(f"started {at - time.time():.0f} s before the measuring")
    if 0 in fleet.sites:
        fleet.await_live(int(at - time.time()))
    sleep_until(at + fleet.options.seconds)
    series = common_series(fleet)
    write_first_probes(fleet)
    if 0 in fleet.sites:
        measure_reads(fleet, series)
    cut_at = at + fleet.options.seconds + ONE_READER_S
    sleep_until(cut_at)
    print(f"the outage begins {time.time() - cut_at:.0f} s late")
    readers = fleet.options.readers // fleet.options.machines
    lose_node_in_catch_up(fleet, series, cut_at + OUTAGE_S, readers)
    check(fleet)


def main() -> None:
    own = parse_arguments()
    saved = own.dir / "options.json"
    if own.step == "init":
        fleet = Fleet(own, own.dir, range(own.chains))
        fleet.write_sites(own.office.split(","), own.data, own.data)
        saved.write_text(json.dumps(vars(own), default=str))
        return
    options = argparse.Namespace(**json.loads(saved.read_text()))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with contextlib.ExitStack() as stack:
        if own.step == "office":
            run_office(Fleet(options, own.dir, range(0)), own.number, own.at, stack)
        else:
            ends = (options.chains * n // options.machines for n in (own.number, own.number + 1))
            run_plants(Fleet(options, own.dir, range(*ends)), own.at, stack)


if __name__ == "__main__":
    main()
