"""What a chain cannot get over by itself, and the runbook's way out of each."""

import itertools
import random
import shutil
import time
from pathlib import Path
from threading import Event as Flag

from checker.clients import Roamer, read_status
from checker.faults import ClusterStorm, LinkStorm
from checker.history import Recorder
from checker.operators import Desk
from harness import Substation, wait_until

SILENCE_S = 10
TELEPHONE_S = 3


def outlast_budget(storm: LinkStorm, office: Desk, record: Recorder, stop: Flag) -> None:
    """Loses every file for half as long again as the carousels reach back."""
    stop.wait(storm.chance.uniform(0, storm.longest_s))
    source = storm.plant.name

    def budgets() -> list[dict[str, float]]:
        return [chain["budget"] for chain in office.chains(source) if chain["budget"]]

    budget = wait_until(budgets, f"budget of {source}", office.patience_s)[0]
    start, overdue_s = time.monotonic(), 2 * max(budget["catch_up_s"], budget["catch_up_wanted_s"])
    with storm.own_turn(record) as what, storm.spoil({"mode": "blackhole"}):
        what.append("outage")
        time.sleep(1.5 * (budget["outage_s"] + overdue_s))
    within_s = overdue_s + SILENCE_S
    record.add("outage", source=source, start=start, end=time.monotonic(), alarm_within_s=within_s)


def pass_codes_on(
    office: Desk, plant: Desk, disk: Path, record: Recorder, stop: Flag, chance: random.Random
) -> None:
    """Reads each resend code to the plant, which sends the range or puts it on a disk."""
    roamer = Roamer(office.nodes, chance)
    ways = itertools.cycle(chance.sample(["resend", "export"], 2))
    while not stop.wait(0.5):
        chains = [chain for chain in read_status(roamer, record) if chain["source"] == plant.where]
        if codes := [a["resend_code"] for c in chains for a in c["alarms"] if a.get("resend_code")]:
            time.sleep(TELEPHONE_S)
            if next(ways) == "resend":
                plant.insist("resend", ["resend", codes[0]], chance)
            else:
                plant.insist("export", ["export", codes[0], str(disk)], chance)
                office.insist("", ["import", str(disk)], chance)
                shutil.rmtree(disk)
            stop.wait(TELEPHONE_S)


def back_up_plant(storm: ClusterStorm, within_s: float, record: Recorder, stop: Flag) -> None:
    stop.wait(storm.chance.uniform(0, within_s))
    with storm.own_turn(record) as what, storm.down(storm.nodes):
        what.append("backup")
        for node in storm.nodes:
            node.back_up(node.folder / "backup-disk")


def restore_plant(plant: Substation, storm: ClusterStorm, record: Recorder) -> None:
    record.add("mark", name="restored", source=plant.name, at=time.monotonic())
    with storm.own_turn(record) as what, storm.down(storm.nodes):
        what.append("restore_plant")
        for node in storm.nodes:
            node.restore(node.folder / "backup-disk")


def follow_new_lineage(source: str, office: Desk, chance: random.Random) -> None:
    def forked() -> bool:
        return any(chain["state"] == "forked" for chain in office.chains(source))

    wait_until(forked, f"fork of {source}", office.patience_s)
    time.sleep(TELEPHONE_S)
    words = ["source", "new-lineage", source, "--order", "after", "--reason", "restored"]
    office.insist("new-lineage", words, chance, done="is neither halted nor forked")
