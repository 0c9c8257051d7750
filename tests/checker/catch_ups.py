"""Blind outages of all links at once, so that the storms meet an office that is catching up."""

import concurrent.futures
import contextlib
import random
import shutil
import time
from threading import Event as Flag

from checker.faults import LinkStorm
from checker.history import Recorder
from checker.operators import Desk
from harness import Cluster, Substation, weir

CATCH_UP_MAX_S = 30  # after which the next outage begins anyway


def build_histories(cluster: Cluster, length: str, rate: int) -> None:
    """Before the start: each plant has already sent that much in vain."""

    def build(seed: int, plant: Substation) -> None:
        nodes = plant.nodes[:3]
        weir(
            *("history", *(node.data for node in nodes), "--source", plant.name),
            *("--length", length, "--rate", rate, "--seed", seed, "--threads", 2),
            *("--config", nodes[0].folder / "weir.toml"),
            timeout=3600,
        )
        for node in nodes[1:]:  # they share files by hard links, so one bad bit would hit all
            linked = node.data.rename(node.data.with_suffix(".linked"))
            shutil.copytree(linked, node.data)
            shutil.rmtree(linked)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(build, range(1, len(cluster.substations) + 1), cluster.substations))


def blind_all_links(
    links: list[LinkStorm],
    office: Desk,
    longest_s: float,
    chance: random.Random,
    record: Recorder,
    stop: Flag,
) -> None:
    """Again and again. The first is short, since the office may lack a built history anyway."""

    def is_behind() -> bool:
        return any(chain["gaps"] for status in office.statuses() for chain in status["chains"])

    length_s = longest_s / 5
    while not stop.is_set():
        with contextlib.ExitStack() as healing:
            whats = [healing.enter_context(link.own_turn(record)) for link in links]
            for link, what in zip(links, whats):
                healing.enter_context(link.spoil({"mode": "blackhole"}))
                what.append("blind")
            stop.wait(length_s)
        length_s = chance.uniform(longest_s / 2, longest_s)
        deadline = time.monotonic() + CATCH_UP_MAX_S
        while not stop.wait(2) and is_behind() and time.monotonic() < deadline:
            pass
