"""Backups of the office that are taken in a storm, and what each shows once it is restored."""

import random
import shutil
import time
from pathlib import Path
from threading import Event as Flag

from checker import clients
from checker.faults import ClusterStorm
from checker.history import Recorder
from checker.operators import Desk
from harness import Cluster, wait_until, weir

REST_MAX_S = 6


class Backups:
    """All runs write to one folder, of which each that succeeds leaves a copy."""

    def __init__(self, cluster: Cluster, office: Desk, storm: ClusterStorm):
        self.cluster = cluster
        self.office = office
        self.storm = storm
        self.taken: list[tuple[Path, float, float]] = []  # each copy, and its run's start and end

    def take(self, _: Recorder, stop: Flag, chance: random.Random) -> None:
        """The last run is in the calm, and must succeed."""
        folder = self.cluster.folder / "office-backup-disk"
        folder.mkdir()

        def attempt() -> bool:
            start = time.monotonic()
            _, code, said = self.office.try_once(["backup", str(folder)], chance)
            assert code == 0, said
            copy = self.cluster.folder / f"office-backup-{len(self.taken)}-disk"
            self.taken.append((copy, start, time.monotonic()))
            shutil.copytree(folder, copy)
            return True

        while not stop.wait(chance.uniform(0, REST_MAX_S)):
            try:
                attempt()
            except AssertionError:
                continue
        wait_until(attempt, "a backup", self.office.patience_s)

    def read_each(self, record: Recorder, chance: random.Random) -> None:
        """Each counts as a read that lasted as long as its run. No plant adds to it."""
        for plant in self.cluster.substations:
            for diode in range(1, len(plant.relays) + 1):
                plant.faults(diode, mode="blackhole")
            if plant.gateway:
                plant.gateway.kill()
        for copy, start, end in self.taken:
            weir("verify-backup", copy)
            with self.storm.down(self.storm.nodes):
                for node in self.storm.nodes:
                    node.wipe()
                    weir("restore", copy, "--confirm", "--config", node.folder / "weir.toml")
            roamer = clients.Roamer(self.storm.nodes, chance)
            for source in (plant.name for plant in self.cluster.substations):

                def read() -> bool:
                    event = clients.ask_query(roamer, source)
                    assert event["status"] == 200, event
                    event |= {"start": start, "end": end, "node": copy.name}
                    record.add("read", source=source, side="backup", **event)
                    return True

                wait_until(read, f"an answer from {copy}", self.office.patience_s)
