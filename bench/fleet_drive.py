"""One substation's part in a run of fleet.py: its load, its link, its readers and its checks."""

import argparse
import json
import random
import threading
import time
from typing import Any

from dashboard import PANELS
from fleet_site import host_of
from harness import Cluster, Load, Node, Probe, Substation
from trial import check_history

CHECK_PATIENCE_S = 1800
QUERIES_PER_S = 5
# A replica that is this near the chain's position, in log entries, only trails live data.
TRAIL_MAX = 1000


class Office:
    """As a client sees it. A node that has not answered is avoided until it answers again."""

    def __init__(self, fleet: Cluster):
        self.fleet = fleet
        self.nodes = list(fleet.office)

    def answers(self, node: Node) -> bool:
        try:
            return node.get("/ping", timeout=2).status < 500
        except OSError:
            return False

    def call_the_roll(self) -> None:
        self.fleet.office = [node for node in self.nodes if self.answers(node)] or self.nodes

    def chain(self, source: str) -> Any:
        try:
            status = self.fleet.office[0].get(f"/status?source={source}", timeout=3).ok().json()
            return status["chains"][0]
        except (OSError, AssertionError):
            self.call_the_roll()
            return None


def read(office: Office, source: str, at: float, queries: list[Any], stop: threading.Event) -> None:
    """Status 0 means that the node gave no answer."""
    short = "SELECT count(*) FROM samples WHERE db = 'outage'"
    where = f"source = '{source}' AND db = 'load'"
    kinds = {"short": f"{short} AND source = '{source}'", "short, no source": short}
    kinds |= {name: text.format(where=where, bay="b03") for name, text in PANELS.items()}
    connections = {node: node.connect(timeout=30) for node in office.nodes}
    while not stop.wait(random.uniform(0, 2 / QUERIES_PER_S)):
        [kind] = random.choices(list(kinds), [6] + [1] * (len(kinds) - 1))
        began, connection = time.time(), connections[random.choice(office.fleet.office)]
        try:
            status = connection.request("POST", "/sql", kinds[kind]).status
        except OSError:
            status = 0
        queries.append([round(began - at, 2), kind, round(time.time() - began, 4), status])
        if status == 0:
            office.call_the_roll()


def follow(
    options: argparse.Namespace, office: Office, plant: Substation, mark: int, run: dict[str, Any]
) -> Probe | None:
    """A chain is current once its lag is under a second, and a query shows the outage's end."""
    where = f"source = '{plant.name}' AND db = 'outage' AND time_ns = {mark}"
    probe = None
    while (now := time.time() - options.at) < (
        options.watch if "whole_s" in run else options.patience
    ):
        time.sleep(0.5)
        if not (chain := office.chain(plant.name)):
            continue
        copies = [one["applied"] for one in chain["replica_details"] if one["state"] == "open"]
        run["replicas"] = chain["replicas"]
        run["course"].append(
            {"t": round(now, 1), "copies": copies, "sent": plant.stats()["bytes_in"]}
            | {key: chain[key] for key in ("state", "applied", "catch_up")}
            | {"alarms": sorted({alarm["code"] for alarm in chain["alarms"]})}
        )
        if probe is None:
            is_near = not chain["gaps"] and chain["lag_s"] is not None and chain["lag_s"] <= 1
            if is_near and office.fleet.rows(f"SELECT count(*) FROM samples WHERE {where}")[0][0]:
                run["current_s"] = time.time() - options.at
                print(plant.name, f"current after {run['current_s']:.1f} s", flush=True)
                probe = Probe(office.fleet, plant)
        elif len(copies) > 1 and min(copies) > chain["applied"] - TRAIL_MAX:
            run.setdefault("whole_s", now)
    return probe


def drive(options: argparse.Namespace, fleet: Cluster) -> None:
    [plant] = [plant for plant in fleet.substations if host_of(plant.relay) == options.host]
    number = int(plant.name[1:])
    turn = number % len(fleet.office)
    fleet.office = fleet.office[turn:] + fleet.office[:turn]
    office, stop = Office(fleet), threading.Event()
    run: dict[str, Any] = {"source": plant.name, "at": options.at, "course": [], "queries": []}
    shape: dict[str, Any] = {"incompressible": True} if options.incompressible else {}

    def save() -> None:
        (options.out / "drive.json").write_text(json.dumps(run))

    with Load(plant, seed=number, rate=options.rate, duration="24h", **shape) as load:
        time.sleep(options.at - 2 - time.time())
        mark = time.time_ns()
        plant.write(f"mark value=1 {mark}", db="outage")
        time.sleep(max(options.at - time.time(), 0))
        plant.faults(mode="pass", drop=0.002, burst=5, mbit=options.mbit, seed=number)
        reading = (office, plant.name, options.at, run["queries"], stop)
        threading.Thread(target=read, args=reading, daemon=True).start()
        probe = follow(options, office, plant, mark, run)
        stop.set()
        save()
        assert probe, f"{plant.name} was not current within {options.patience} s"
        run["lags_s"] = [round(lag, 4) for lag in probe.finish().lags_s]
        report = load.stop()
        run["ack_ms"] = report["ack_ms"]
        save()
        office.call_the_roll()
        load.check(fleet, CHECK_PATIENCE_S)
    run["checked"] = report["samples"] + check_history(fleet, plant, CHECK_PATIENCE_S)
    save()
    print(plant.name, f"has {run['checked']:,} equal rows", flush=True)
