"""Records a history of real processes under faults, or checks one.

    python3 tests/checker record DIR --seed 7       starts a system in DIR, and breaks it
    python3 tests/checker watch FLEET_DIR FILE      a running fleet, whose machines you break
    python3 tests/checker check DIR/history.jsonl   exits with 1 if a promise was broken
"""

import argparse
import collections
import contextlib
import shutil
import sys
import time
from pathlib import Path

sys.path[:1] = [str(Path(__file__).resolve().parents[2] / part) for part in ("tests", "bench")]

from checker import catch_ups, cold, extras, wiring  # noqa: E402
from checker.faults import ClusterStorm, LinkStorm, Storm  # noqa: E402
from checker.gateways import GatewayStorm  # noqa: E402
from checker.history import Recorder, read_history  # noqa: E402
from checker.liars import Liar  # noqa: E402
from checker.machines import Machines, isolate  # noqa: E402
from checker.promises import check  # noqa: E402
from checker.run import CALM_S, Plan, record_run  # noqa: E402
from checker.summary import outside_faults, summary  # noqa: E402
from fleet_site import read_fleet  # noqa: E402
from harness import Cluster  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    steps = parser.add_subparsers(dest="step", required=True)
    record, watch, checking = map(steps.add_parser, ("record", "watch", "check"))
    for step in (record, watch):
        step.add_argument("dir", type=lambda text: Path(text).resolve())
        step.add_argument("--seed", type=int, default=1)
        step.add_argument("--seconds", type=float, default=120, help="of faults")
        step.add_argument("--longest", type=float, default=8, help="seconds that one fault lasts")
        step.add_argument("--patience", type=float, default=660, help="seconds to heal in")
        step.add_argument("--rate", type=int, default=150_000, help="of each substation's load")
        step.add_argument("--writers", type=int, default=8, help="at each substation")
        step.add_argument("--readers", type=int, default=6, help="of each, at the office")
        step.add_argument(
            "--spare", action="append", default=[], help="'office', 's01' or 's01 link': no faults"
        )
    for step, known in (
        (record, extras.ANYWHERE | extras.ON_ONE_MACHINE),
        (watch, extras.ANYWHERE),
    ):
        described = "\n".join(f"{name}: {what}" for name, what in known.items())
        step.add_argument(
            "--also", nargs="+", default=[], choices=known, metavar="NAME", help=described
        )
    record.add_argument("--substations", type=int, default=1)
    record.add_argument("--history", metavar="5m", help="that each plant has sent in vain before")
    record.add_argument("--incompressible", action="store_true", help="that history is")
    record.add_argument("--fill", action="store_true", help="disks are in memory, and get full")
    record.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    for step in (watch, checking):
        step.add_argument("history", type=Path)
    checking.add_argument(
        "--struck",
        nargs="+",
        action="append",
        default=[],
        metavar=("SITE", "UNIX_TIME"),
        help="when you broke a watched site's machines, for the summary to count",
    )
    options = parser.parse_args()
    if {"replace", "restore"} <= set(getattr(options, "also", [])):
        parser.error("a backup does not know of later replacements: choose replace or restore")
    if getattr(options, "fill", False) and "outage" in options.also:
        parser.error("with a small budget, a full plant drops history: choose --fill or outage")
    if options.step == "record":
        also = set(options.also)
        if "one-landing" in also and {"moves", "folders"} & also:
            parser.error("one-landing needs uploads to a node that stays: not moves or folders")
        if "gateways" in also and {"one-landing", "folders"} & also:
            parser.error("a gateway gets its diode's uploads: not with one-landing or folders")
        if {"liars", "second-office"} & also and "gateways" not in also:
            parser.error("liars and second-office need gateways")
        if "second-office" in also and {"enrol", "keys", "restore"} & also:
            parser.error("no command is given to a second office: not with enrol, keys or restore")
        if {"udp", "two-diodes"} & also and {"one-landing", "folders"} & also:
            parser.error("udp and two-diodes have their own ways: not one-landing or folders")
        if {"udp", "two-diodes", "gateways"} & also and "moves" in also:
            parser.error("udp, two-diodes and gateways need office nodes that stay: not moves")
        if {"two-diodes", "outage"} <= also:
            parser.error("an outage is of one diode, and its twin would hide it")
        if "retention" in also and {"enrol", "catch-ups"} & also:
            parser.error("a chain with no rows takes any retention: not with enrol or catch-ups")
        if "backups" in also and ({"enrol", "moves", "restore"} & also or options.fill):
            parser.error("backups go back on the same office: no enrol, moves, restore or --fill")
        if options.history and "catch-ups" not in also:
            parser.error("--history needs --also catch-ups")
    return options


def plan_of(o: argparse.Namespace) -> Plan:
    return Plan(o.seed, o.seconds, o.rate, o.writers, o.readers, o.patience)


def run(
    cluster: Cluster, storms: list[Storm], options: argparse.Namespace, recorder: Recorder
) -> None:
    """Adds a storm for each link."""
    plan = plan_of(options)
    for plant in cluster.substations:
        storms.append(LinkStorm(plant, plan.chance(f"{plant.name} link"), options.longest))
        if "two-diodes" in options.also:
            storms.append(LinkStorm(plant, plan.chance(f"{plant.name} twin"), options.longest, 2))
    for storm in storms:
        storm.blows = storm.where not in options.spare
    named = {storm.where: storm for storm in storms}
    script = extras.write_script(cluster, named, options.also, plan, recorder)
    record_run(cluster, script, plan, recorder)


def record(options: argparse.Namespace) -> None:
    isolated, plan = isolate(), plan_of(options)
    if not isolated:
        print("Without namespaces, the run has no partitions, slow ports or full disks.")
    options.dir.mkdir(parents=True)
    late, settings = int("enrol" in options.also), extras.settings_for(options.also) + options.set
    if "cold" in options.also:
        settings += cold.settings(options.dir)
    machines = Machines(options.dir, options.substations + late, late, settings, isolated)
    machines.add_spares(to_office="moves" in options.also, to_plants="replace" in options.also)
    if "folders" in options.also:
        machines.use_folders()
    if "gateways" in options.also:
        machines.use_gateways()
    if "second-office" in options.also:
        wiring.add_second_office(machines)
    if "two-diodes" in options.also:
        wiring.add_second_diodes(machines)
    if "udp" in options.also:
        wiring.use_udp(machines)
    if "one-landing" in options.also:
        machines.use_one_landing_node()
    if options.history:
        catch_ups.build_histories(
            machines.cluster, options.history, options.rate, options.incompressible
        )
    if options.fill and isolated:
        machines.use_volumes()
    cluster = machines.cluster
    liars = [
        Liar(plant, machines, plan.chance(f"{plant.name} liar"), options.longest)
        for plant in (cluster.substations if "liars" in options.also else [])
    ]
    recorder = Recorder(options.dir / "history.jsonl")
    with contextlib.closing(recorder), machines, contextlib.ExitStack() as stack:
        for liar in liars:
            stack.enter_context(liar.listening())
        groups = {"office": cluster.office} | {p.name: p.nodes for p in cluster.substations}
        groups |= {"standby": cluster.second_office} if cluster.second_office else {}
        storms = [
            ClusterStorm(name, nodes, machines, plan.chance(name), options.longest)
            for name, nodes in groups.items()
        ]
        for plant in cluster.substations if "gateways" in options.also else []:
            name, nodes = f"{plant.name} gateway", [plant.gateway]
            storms.append(GatewayStorm(name, nodes, machines, plan.chance(name), options.longest))
        try:
            run(cluster, storms + liars, options, recorder)
        finally:
            for node in cluster.crashed():
                log = f"{node.log_tail()}\nexit code {node.exit_code()}"
                recorder.add("crash", node=repr(node), log=log)
    shutil.rmtree(options.dir / "data", ignore_errors=bool(machines.volumes))
    for copy in list(options.dir.glob("**/*-disk")):
        shutil.rmtree(copy)


def watch(options: argparse.Namespace) -> None:
    cluster, start = read_fleet(options.dir), time.monotonic()
    with contextlib.closing(Recorder(options.history)) as recorder:
        recorder.add("mark", name="unix epoch", at=start - time.time())
        for where in {"office", *(plant.name for plant in cluster.substations)} - {*options.spare}:
            end = start + CALM_S + options.seconds
            recorder.add("fault", where=where, what=[], start=start, end=end)
        run(cluster, [], options, recorder)


def report(options: argparse.Namespace) -> None:
    events = read_history(options.history)
    print(summary(events + outside_faults(events, options.struck)))
    by_rule = collections.defaultdict(list)
    for rule, evidence in check(events):
        by_rule[rule].append(evidence)
    for rule, cases in by_rule.items():
        print(f"BROKEN: {rule}, {len(cases)} times", *cases[:3], sep="\n    ")
    sys.exit(1 if by_rule else 0)


if __name__ == "__main__":
    arguments = parse_arguments()
    {"record": record, "watch": watch, "check": report}[arguments.step](arguments)
