"""Operators who follow the manual while the storms go on. Each finishes what it has begun."""

import contextlib
import random
import re
import subprocess
import time
import urllib.parse
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event as Flag
from typing import Any

from checker.faults import ClusterStorm
from checker.history import Recorder
from checker.orders import state_of, states_in
from checker.run import running
from harness import Node, Substation, wait_until, weir

COMMAND_TIMEOUT_S = 20
RISKS_OF_A_RESTORE = {"old-gap", "lost-start"}
RETRY_S = 0.3
FIRST_SPANS_S = 15
Chore = Callable[[], None]


def peer_url(node: Node) -> str:
    address = urllib.parse.urlsplit(node.http)
    return f"https://{address.hostname}:{address.port + 1}"


class Desk:
    """Where commands are given to one site, through any node that is meant to run."""

    def __init__(self, where: str, nodes: list[Node], record: Recorder, patience_s: float):
        self.where = where
        self.nodes = nodes
        self.record = record
        self.patience_s = patience_s

    def statuses(self) -> list[Any]:
        answers = []
        for node in self.nodes:
            with contextlib.suppress(OSError, AssertionError):
                answers += [node.get("/status", timeout=1).ok().json()] if node.up else []
        return answers

    def chains(self, source: str) -> list[Any]:
        """As each office node that answers sees it."""
        return [c for status in self.statuses() for c in status["chains"] if c["source"] == source]

    def _run(self, words: list[str], node: Node) -> list[Any]:
        options = (*node.target, "--ca", node.authority)
        try:
            result = weir(*words, *options, check=False, timeout=COMMAND_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return [repr(node), None, ""]
        return [repr(node), result.returncode, (result.stdout + result.stderr)[-1000:]]

    def _any_node(self, chance: random.Random) -> Node:
        return chance.choice([node for node in self.nodes if node.up] or self.nodes)

    @contextlib.contextmanager
    def _recording(self, verb: str, words: list[str]) -> Iterator[list[Any]]:
        start, tries = time.monotonic(), []
        try:
            yield tries
        finally:
            keys = dict(verb=verb, words=words, start=start, end=time.monotonic(), tries=tries)
            self.record.add("order", where=self.where, **keys)

    def try_once(self, words: list[str], chance: random.Random, node: Node | None = None) -> Any:
        with self._recording("", words) as tries:
            tries.append(self._run(words, node or self._any_node(chance)))
        time.sleep(RETRY_S)
        return tries[0]

    def insist(self, verb: str, words: list[str], chance: random.Random, done: str = "") -> None:
        """Repeats a command until it succeeds, or is refused with `done` after an earlier try.

        A try accepts only the risks that the last refusal has named, and only those that a
        restored plant can cause. A refusal for any other must end by itself.
        """

        def attempt() -> bool:
            time.sleep(RETRY_S if tries else 0)
            named = re.search(r"use --accept (\S+)", tries[-1][2]) if tries else None
            risks = RISKS_OF_A_RESTORE.intersection(named[1].split(",") if named else [])
            accept = ["--accept", ",".join(sorted(risks))] if risks else []
            tries.append(self._run(words + accept, self._any_node(chance)))
            _, code, said = tries[-1]
            assert code == 0 or (done and done in said and len(tries) > 1), said
            return True

        with self._recording(verb, words) as tries:
            wait_until(attempt, " ".join(words), self.patience_s)


class Operator:
    """Does its chores in turn. `storm` is None where it cannot handle the machines."""

    REST_MAX_S = 3

    def __init__(self, desk: Desk, storm: ClusterStorm | None, chance: random.Random):
        self.desk = desk
        self.storm = storm
        self.chance = chance
        self.chores: list[Chore] = []
        self.spares = [node for node in desk.nodes if storm and node in storm.machines.spares]
        self.stop = Flag()

    def run(self, _: Recorder, stop: Flag) -> None:
        self.stop = stop
        while self.chores:
            for chore in self.chance.sample(self.chores, len(self.chores)):
                if stop.wait(self.chance.uniform(0, self.REST_MAX_S)):
                    return
                chore()

    def order(self, verb: str, *words: str, done: str = "") -> None:
        """What a command sets off is often over in a second, so a fault may follow at once."""
        self.desk.insist(verb, list(words), self.chance, done)
        if self.storm and self.storm.blows and self.chance.random() < 0.6:
            if not self.stop.wait(self.chance.expovariate(5)):
                self.storm.strike(self.desk.record, self.stop)

    def switch_on(self, node: Node) -> None:
        with self.storm.own_turn(self.desk.record) as what:
            what.append(f"install {node}")
            self.storm.machines.start(node)
            self.storm.nodes.append(node)

    def switch_off(self, node: Node) -> None:
        with self.storm.own_turn(self.desk.record) as what:
            what.append(f"retire {node}")
            assert node.running(), f"{node} ended by itself"
            node.kill()
            self.storm.nodes.remove(node)

    def override_gates(self, gone: Node) -> None:
        raise NotImplementedError

    @contextlib.contextmanager
    def without(self, node: Node) -> Iterator[None]:
        """Destroys it. Survivors that restart then wait for it, and are overridden as the runbook
        says. That risks nothing, since this is the one lost disk of their cluster."""

        def destroyed() -> bool:
            with self.storm.turn:
                if allowed := self.storm.may_lose_disk(node):
                    self.switch_off(node)
                return allowed

        def watch_gates(_: Recorder, stop: Flag) -> None:
            while not stop.wait(1):
                self.override_gates(node)

        wait_until(destroyed, f"chance to destroy {node}", self.desk.patience_s)
        record, start = self.desk.record, time.monotonic()
        with running([watch_gates], record):
            yield
        what = [f"destroy {node}"]
        record.add("fault", where=self.desk.where, what=what, start=start, end=time.monotonic())


class OfficeOperator(Operator):
    def allow_moves(self) -> None:
        self.chores += [self.drain_and_add_back]
        if self.storm:
            self.storm.directory_changes = True
            self.chores += [self.add_and_retire, self.replace]

    def busy_node(self) -> Node:
        """One that has a replica."""

        def find() -> list[Node]:
            urls = {url for s in self.desk.statuses() for c in s["chains"] for url in c["replicas"]}
            return [node for node in self.desk.nodes if node.http in urls and node.pid is not None]

        return self.chance.choice(wait_until(find, "replica", self.desk.patience_s))

    def wait_for_drained(self, node: Node) -> None:
        """Most nodes must say so and none deny it, since one that is cut off tells old news."""

        def drained() -> bool:
            states = [state_of(node.name, states_in(status)) for status in self.desk.statuses()]
            most = sum(other.pid is not None for other in self.desk.nodes) // 2 + 1
            assert set(states) == {"drained"} and len(states) >= most, states
            return True

        wait_until(drained, f"end of the drain of {node}", self.desk.patience_s)

    def override_gates(self, gone: Node) -> None:
        def waits(part: Any, code: str, named: str = "") -> bool:
            return any(a["code"] == code and re.search(named, a["message"]) for a in part["alarms"])

        # Every node is asked, since one that has not yet joined knows of no gate.
        statuses, gone_name = self.desk.statuses(), rf"\b{gone.name}\b"
        chains = [chain for status in statuses for chain in status["chains"]]
        for source in {c["source"] for c in chains if waits(c, "chain_inherited", gone_name)}:
            self.desk.try_once(["override", source, "--confirm"], self.chance)
        waiting = {n["http"] for s in statuses for n in s["nodes"] if waits(n, "directory_waiting")}
        for node in (node for node in self.desk.nodes if node.http in waiting):
            self.desk.try_once(["override", "--confirm"], self.chance, node)

    def addresses(self, node: Node) -> list[str]:
        return [node.name, "--peer-url", peer_url(node), "--http", node.http]

    def drain(self) -> Node:
        node = self.busy_node()
        self.order("drain-node", "node", "drain", node.name)
        self.wait_for_drained(node)
        return node

    def retire(self, node: Node) -> None:
        with self.storm.turn:
            if node in self.storm.nodes:
                self.switch_off(node)
            if self.storm.lost is node:
                self.storm.lost = None

    def drain_and_add_back(self) -> None:
        self.order("add-node", "node", "add", *self.addresses(self.drain()))

    def add_and_retire(self) -> None:
        if self.spares:
            self.switch_on(spare := self.spares.pop(0))
            self.order("add-node", "node", "add", *self.addresses(spare))
            self.retire(self.drain())

    def replace(self) -> None:
        if self.spares:
            old, spare = self.busy_node(), self.spares.pop(0)
            with self.without(old) if self.chance.random() < 0.7 else contextlib.nullcontext():
                self.switch_on(spare)
                self.order("replace-node", "node", "replace", old.name, *self.addresses(spare))
                self.wait_for_drained(old)
            self.retire(old)

    def enrol(self, plant: Substation, within_s: float, record: Recorder, stop: Flag) -> None:
        """Behind the back of one node, which stays cut off until the others show the new chain."""

        def is_shown() -> bool:
            return any(chain["applied"] for chain in self.desk.chains(plant.name))

        start, storm = time.monotonic(), self.storm
        stop.wait(self.chance.uniform(0, within_s))
        public = plant.nodes[0].folder.parent / f"{plant.name}.pub"
        words = ["source", "enrol", plant.name, public.read_text().strip().partition("=")[2]]
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as healing:
            wait_until(
                lambda: storm.take_turn_if_whole(healing), "whole office", self.desk.patience_s
            )
            what = healing.enter_context(storm.own_turn(record))
            if storm.blows and storm.machines.isolated:
                node = self.chance.choice(storm.nodes)
                healing.enter_context(storm.apart([node]))
                what.append(f"cut [{node}]")
            order = pool.submit(self.desk.insist, "enrol", words, self.chance, "already enrolled")
            wait_until(order.done, "enrolment", self.desk.patience_s)
            with contextlib.suppress(AssertionError):
                wait_until(is_shown, timeout=FIRST_SPANS_S)
            time.sleep(1)
        order.result()
        link, end = f"{plant.name} link", time.monotonic()
        record.add("fault", where=link, what=["unenrolled"], start=start, end=end)


class PlantOperator(Operator):
    REST_MAX_S = 20

    def __init__(self, desk: Desk, office: Desk, storm: ClusterStorm, chance: random.Random):
        super().__init__(desk, storm, chance)
        self.office = office
        self.rotations = 0
        self.key_file: Path | None = None  # once it is no longer the first

    def replace(self) -> None:
        """A dead node, by one at another address."""
        if self.spares:
            heir = self.spares.pop(0)
            with self.without(next(node for node in self.storm.nodes if node.name == heir.name)):
                words = ["replace", heir.name, peer_url(heir)]
                steps = [partial(self.desk.insist, "replace", words, self.chance)]
                for step in self.chance.sample([*steps, partial(self.switch_on, heir)], 2):
                    step()
            self.storm.lost = heir

    def override_gates(self, gone: Node) -> None:
        for node in [node for node in self.storm.nodes if node.name != gone.name and node.up]:
            with contextlib.suppress(OSError, AssertionError):
                if node.status()["waiting_for"] == [gone.name]:
                    self.desk.try_once(["override", "--confirm"], self.chance, node)

    def restart_each(self) -> None:
        for node in list(self.storm.nodes):
            with self.storm.own_turn(self.desk.record) as what, self.storm.down([node]):
                what.append(f"restart {node}")
            time.sleep(self.chance.uniform(0, 2))

    def rotate_key(self) -> None:
        """Each key keeps its own file, since a node that is just starting may still want it."""
        nodes, source = self.storm.nodes + self.spares, self.desk.where
        self.rotations += 1
        old_file = self.key_file or nodes[0].folder / "link.key"
        self.key_file = self.storm.machines.cluster.folder / source / f"{self.rotations}.key"
        old = weir("key", "show", old_file).stdout.strip()
        new = weir("key", "new", self.key_file).stdout.strip()
        for node in nodes:
            node.command = [*node.command, "--set", f"link.next_key_file={self.key_file}"]
        self.restart_each()
        self.office.insist("add-key", ["source", "add-key", source, new], self.chance)
        words = ["source", "revoke-key", source, old]
        self.office.insist("revoke-key", words, self.chance, done="has no key")
        for node in nodes:
            node.command = [*node.command[:-1], f"link.key_file={self.key_file}"]
        self.restart_each()
