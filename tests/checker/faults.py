"""Seeded faults. Each is a context manager that yields its description and heals on exit."""

import contextlib
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from threading import Event as Flag

from checker.history import Recorder
from checker.machines import VOLUME_BYTES, Machines
from harness import Node, Substation, wait_until

Fault = Iterator[str]

FALLING_BEHIND_S = 2
SCRUB_PERIOD_S = 5
MENDING_MAX_S = 120
OF_MANY_NODES = ("blackout", "amnesia", "mistype_all")
NOT_READ_AT_THE_START = {"reserve", "spool"}
CLEAN_LINK = dict.fromkeys(("truncate", "corrupt", "duplicate", "reorder", "delay_ms"), 0)
CLEAN_LINK |= {"drop": 0.002, "burst": 1, "mode": "pass"}
CLEAN_LINK |= {"rename": False, "slow_write_ms": 0, "scan_s": 0}
LINK_FAULTS = [
    {"drop": 0.1, "burst": 5},
    {"drop": 0.5},
    {"truncate": 0.2, "corrupt": 0.2},
    {"duplicate": 0.3, "reorder": 0.3, "delay_ms": 200},
    {"replay": 100},
    {"mode": "blackhole"},
    {"mode": "stall"},
    {"mode": "queue", "queue_mb": 20},
]
FOLDER_FAULTS = [{"rename": True, "slow_write_ms": 300}, {"scan_s": 3}]


def is_superseded(span: Path) -> bool:
    """Whether a later file holds its whole range, by their names: AFTER-LAST-SERIAL-THINNED."""

    def numbers(path: Path) -> list[int]:
        return [int(part) for part in path.name.split("-")[:3]]

    after, last, serial = numbers(span)
    others = map(numbers, span.parent.glob("*.span"))
    return any(a <= after and last <= b and serial < later for a, b, later in others)


def spans_in_use(folder: Path) -> list[Path]:
    spans = [path for path in folder.rglob("*.span") if path.parent.name != "pool"]
    return [path for path in spans if not is_superseded(path)]


class Storm:
    """Breaks one part of the system again and again, for up to `longest_s` each time."""

    def __init__(self, where: str, chance: random.Random, longest_s: float):
        self.where = where
        self.chance = chance
        self.longest_s = longest_s
        self.blows = True  # false for a part that is spared
        self.turn = threading.RLock()  # held during a fault, and while an operator handles a node

    def draw(self) -> list[contextlib.AbstractContextManager[str]]:
        raise NotImplementedError

    def set_clocks_right(self) -> None:
        """Wrong clocks outlast the storm, since the system must heal without this."""

    def run(self, record: Recorder, stop: Flag) -> None:
        while self.blows and not stop.wait(self.chance.uniform(0, self.longest_s * 0.7)):
            self.strike(record, stop)

    def strike(self, record: Recorder, stop: Flag) -> None:
        with self.own_turn(record) as what, contextlib.ExitStack() as healing:
            what += [healing.enter_context(fault) for fault in self.draw()]
            stop.wait(self.chance.uniform(0, self.longest_s))

    @contextlib.contextmanager
    def own_turn(self, record: Recorder) -> Iterator[list[str]]:
        """Keeps other faults off this part, and records what the caller adds to the list."""
        with self.turn:
            start, what = time.monotonic(), []
            try:
                yield what
            finally:
                record.add("fault", where=self.where, what=what, start=start, end=time.monotonic())


class LinkStorm(Storm):
    def __init__(self, plant: Substation, chance: random.Random, longest_s: float, diode: int = 1):
        super().__init__(f"{plant.name} {'link' if diode == 1 else 'twin link'}", chance, longest_s)
        self.plant = plant
        self.diode = diode
        self.faults = list(LINK_FAULTS)

    def draw(self) -> list[contextlib.AbstractContextManager[str]]:
        return [self.spoil(self.chance.choice(self.faults))]

    @contextlib.contextmanager
    def spoil(self, changes: dict[str, object]) -> Fault:
        self.plant.faults(self.diode, **changes)
        yield "link " + " ".join(f"{key}={value}" for key, value in changes.items())
        self.plant.faults(self.diode, **CLEAN_LINK)


class ClusterStorm(Storm):
    """One or two faults at once, mostly on the nodes that matter. One disk at a time is lost."""

    def __init__(
        self,
        where: str,
        nodes: list[Node],
        machines: Machines,
        chance: random.Random,
        longest_s: float,
    ):
        super().__init__(where, chance, longest_s)
        self.nodes = [node for node in nodes if node not in machines.spares]
        self.machines = machines
        self.lost: Node | None = None
        self.deck: list[str] = []
        self.further_kinds: list[str] = []
        self.directory_changes = False

    def draw(self) -> list[contextlib.AbstractContextManager[str]]:
        if not self.deck:
            self.deck = ["kill", "pause", "wipe", "restore", "clock", "blackout", "mistype"]
            if self.machines.isolated:
                self.deck += ["cut", "cut_one_way", "cut_pair", "amnesia"]
            if self.machines.volumes:
                self.deck += ["fill", "fill_all", "fill_and_restart"] * 2
            self.deck += self.further_kinds
            self.chance.shuffle(self.deck)
        if len(self.nodes) < 3:  # one has been destroyed
            return [self.chance.choice([self.kill, self.pause])(self.chance.choice(self.nodes))]
        kinds = [self.deck.pop()]
        if kinds[0] not in OF_MANY_NODES and self.chance.random() < 0.3:
            kinds.append(self.chance.choice(["kill", "pause", "cut"][: 2 + self.machines.isolated]))
        victims = self.chance.sample(self.nodes, len(self.nodes))
        if self.chance.random() < 0.7:
            victims.sort(key=lambda node: not self.matters(node))
        return [getattr(self, kind)(node) for kind, node in zip(kinds, victims)]

    def set_clocks_right(self) -> None:
        for node in self.nodes:
            self.machines.set_clock(node, 0)

    def own_states(self, node: Node) -> list[str]:
        """Its role at a plant, or the states of its replicas, in its own words."""
        try:
            status = node.get("/status", timeout=1).ok().json()
        except (OSError, AssertionError):
            return ["down"]
        if "role" in status:
            return [status["role"]]
        details = [replica for chain in status["chains"] for replica in chain["replica_details"]]
        return [r["state"] for r in details if r["node"] == node.name] if details else ["down"]

    def matters(self, node: Node) -> bool:
        return bool({"leader", "open", "joining", "leaving"} & set(self.own_states(node)))

    def has_recovered(self, node: Node) -> bool:
        if not set(self.own_states(node)) <= {"leader", "follower", "open"}:
            return False
        try:
            return not self.directory_changes or bool(node.status()["directory"]["leader"])
        except (OSError, AssertionError):
            return False

    def take_turn_if_whole(self, holder: contextlib.ExitStack) -> bool:
        with self.turn:
            time.sleep(0.5)
            if whole := all(map(self.has_recovered, {*self.nodes, self.lost} - {None})):
                holder.enter_context(self.turn)
            return whole

    def may_lose_disk(self, node: Node) -> bool:
        if self.lost in (None, node) or self.has_recovered(self.lost):
            self.lost = node
        return self.lost is node

    def others(self, node: Node) -> list[Node]:
        return [other for other in self.nodes if other is not node]

    @contextlib.contextmanager
    def down(self, nodes: list[Node]) -> Iterator[None]:
        for node in nodes:
            assert node.running(), f"{node} ended by itself"
            node.kill()
        yield
        for node in nodes:
            self.machines.start(node)

    @contextlib.contextmanager
    def kill(self, node: Node) -> Fault:
        with self.down([node]):
            yield f"kill {node}"

    @contextlib.contextmanager
    def blackout(self, _: Node) -> Fault:
        with self.down(self.nodes):
            yield "blackout"

    @contextlib.contextmanager
    def pause(self, node: Node) -> Fault:
        node.pause()
        yield f"pause {node}"
        node.resume()

    @contextlib.contextmanager
    def wipe(self, node: Node) -> Fault:
        allowed = self.may_lose_disk(node)
        with self.down([node]):
            if allowed:
                node.wipe()
        yield f"{'wipe' if allowed else 'restart'} {node}"

    @contextlib.contextmanager
    def restore(self, node: Node) -> Fault:
        """Ends by putting back its disk as it was when this began, or at an earlier time."""
        copy = node.folder / "old-disk"
        if not copy.exists() or self.chance.random() < 0.5:
            shutil.rmtree(copy, ignore_errors=True)
            with self.down([node]):
                node.back_up(copy)
        yield f"restore {node}"
        if self.may_lose_disk(node):
            with self.down([node]):
                node.restore(copy)

    def flip_a_bit(self, path: Path) -> None:
        with path.open("r+b") as file:
            offset = self.chance.randrange(file.seek(0, 2))
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1 << self.chance.randrange(8)]))

    @contextlib.contextmanager
    def rot(self, node: Node, files_in: Callable[[Path], list[Path]] = spans_in_use) -> Fault:
        """Of a span file, under a running node. Its disk counts as lost until that is mended."""
        allowed = self.may_lose_disk(node) and self.has_recovered(node)
        folders = [node.data / "store"]
        with contextlib.suppress(OSError, AssertionError):
            chains = node.status().get("chains", [])
            kept = [chain["source"] for chain in chains if node.http in chain["replicas"]]
            folders += [node.data / "chains" / source for source in kept]
        node.pause()
        spans = sorted(path for folder in folders for path in files_in(folder))
        rotten = self.chance.choice(spans) if allowed and spans else None
        try:
            if rotten:
                self.flip_a_bit(rotten)
                damaged = rotten.read_bytes()
        except FileNotFoundError:  # a removal that had begun ends in spite of the pause
            rotten = None
        node.resume()
        yield f"rot {node} {rotten.relative_to(node.data)}" if rotten else f"pause {node}"

        def mended() -> bool:
            """A read may keep it beside its replacement, and a chain that moves leaves it."""
            if not rotten or not rotten.exists() or rotten.read_bytes() != damaged:
                return True
            if rotten.parent.name != "pool" and is_superseded(rotten):
                return True
            chains = [c for c in node.status().get("chains", []) if c["source"] in rotten.parts]
            return any(node.http not in chain["replicas"] for chain in chains)

        wait_until(mended, f"mending of {rotten}", MENDING_MAX_S)

    @contextlib.contextmanager
    def damage(self, node: Node) -> Fault:
        """Of a file that is read at the start: a log, a journal, or a node's or a chain's state."""
        allowed = self.may_lose_disk(node)
        with self.down([node]):
            files = [path for path in sorted(node.data.rglob("*")) if path.is_file()]
            files = [path for path in files if path.suffix != ".span" and path.stat().st_size]
            files = [path for path in files if not NOT_READ_AT_THE_START & set(path.parts)]
            # Damage to a span is a fault of its own, under whichever of its names.
            spans = {path.stat().st_ino for path in node.data.rglob("*.span")}
            files = [path for path in files if path.stat().st_ino not in spans]
            damaged = self.chance.choice(files) if allowed and files else None
            if damaged:
                self.flip_a_bit(damaged)
        yield f"damage {node} {damaged.relative_to(node.data)}" if damaged else f"restart {node}"

    @contextlib.contextmanager
    def bad_disk(self, node: Node) -> Fault:
        fault = self.chance.choice(["hung", "syncs", "writes", "reads"])
        with self.machines.bad_disk(node, fault):
            yield f"bad_disk {node} {fault}"

    @contextlib.contextmanager
    def clock(self, node: Node) -> Fault:
        offset_s = self.chance.choice([-1, 1]) * self.chance.choice([3, 90, 7200, 400 * 86400])
        self.machines.set_clock(node, offset_s)
        yield f"clock {node} {offset_s:+} s"

    def restart_with_retention(self, node: Node, seconds: int) -> None:
        """Which it has until its next restart."""
        key = "office.retention" if node.name.startswith("office") else "plant.retention"
        assert node.running(), f"{node} ended by itself"
        node.kill()
        self.machines.start(node, "--set", f"{key}={seconds}s")

    @contextlib.contextmanager
    def mistype(self, node: Node) -> Fault:
        """A retention that no other node shares."""
        self.restart_with_retention(node, self.nodes.index(node) + 2)
        yield f"mistype {node}"

    @contextlib.contextmanager
    def mistype_all(self, _: Node) -> Fault:
        """A retention that all nodes share, and that nobody confirms."""
        for node in self.nodes:
            self.restart_with_retention(node, 1)
        yield "mistype_all"

    @contextlib.contextmanager
    def full(self, nodes: list[Node]) -> Iterator[None]:
        """Each has a little room left, so that they stop at different places."""
        for node in nodes:
            self.machines.leave_free(node, self.chance.choice([4096, 100_000, 1_000_000]))
        yield
        for node in nodes:
            self.machines.leave_free(node, VOLUME_BYTES)

    @contextlib.contextmanager
    def fill(self, node: Node) -> Fault:
        with self.full([node]):
            yield f"fill {node}"

    @contextlib.contextmanager
    def fill_all(self, _: Node) -> Fault:
        with self.full(self.nodes):
            yield "fill_all"

    @contextlib.contextmanager
    def fill_and_restart(self, node: Node) -> Fault:
        with self.full(self.chance.choice([[node], self.nodes])):
            time.sleep(FALLING_BEHIND_S)
            with self.down([node]):
                pass
            yield f"fill_and_restart {node}"

    @contextlib.contextmanager
    def losing(self, *directions: tuple[list[Node], list[Node]]) -> Iterator[None]:
        for senders, receivers in directions:
            self.machines.rules("add", senders, receivers)
        yield
        for senders, receivers in directions:
            self.machines.rules("delete", senders, receivers)

    def apart(self, side: list[Node]) -> contextlib.AbstractContextManager[None]:
        rest = [other for other in self.nodes if other not in side]
        return self.losing((side, rest), (rest, side))

    @contextlib.contextmanager
    def cut(self, node: Node) -> Fault:
        """In a large cluster, it may take some others with it."""
        side = [node, *self.chance.sample(self.others(node), self.chance.randrange(3))]
        side = side[: len(self.nodes) // 2]
        with self.apart(side):
            yield f"cut {side}"

    @contextlib.contextmanager
    def cut_one_way(self, node: Node) -> Fault:
        senders, receivers = self.chance.sample([[node], self.others(node)], 2)
        with self.losing((senders, receivers)):
            yield f"cut_one_way {senders} to {receivers}"

    @contextlib.contextmanager
    def cut_pair(self, node: Node) -> Fault:
        other = self.chance.choice(self.others(node))
        with self.losing(([node], [other]), ([other], [node])):
            yield f"cut_pair {node} {other}"

    @contextlib.contextmanager
    def amnesia(self, node: Node) -> Fault:
        """Leaves a majority that has forgotten: one node that was cut off, and one just wiped."""
        peers = self.chance.sample(self.others(node), len(self.nodes) - 1)
        behind, witness, *_ = sorted(peers, key=lambda peer: not self.matters(peer))
        with self.apart([behind]):
            time.sleep(FALLING_BEHIND_S)
            allowed = self.may_lose_disk(node)
            witness.pause()
            with self.down([node]):
                if allowed:
                    node.wipe()
        time.sleep(FALLING_BEHIND_S)
        yield f"{'amnesia' if allowed else 'restart'} {node}, {behind} behind, {witness} paused"
        witness.resume()
