"""Whether one order of a source's write requests explains every read of it.

The reads must nest, so they cut the order into stretches. Within a stretch, the order is found
backward: a request can be the last if no other began after it had its place, and it owns each of
its cells that no later request wrote. Taking such a request never rules out another, so no search
is needed, and the verdict is exact.
"""

import math
from collections.abc import Iterator

from checker.history import Event, value_of

Violation = tuple[str, str]  # the rule's name, and the evidence
Prefix = dict[str, int]  # how many requests of each session
PATIENCE_S = 5  # a request lives 4 s, and may take 1 s to reach its node


def describe(event: Event) -> str:
    what = f"read at {event.get('position')}"
    if event["kind"] == "write":
        what = f"write {event['session']}.{event['number']}"
    if event["kind"] == "entry":
        what = f"entry {event['book']}.{event['number']}"
    return f"{event['source']} {what} on {event['node']} [{event['start']:.3f}, {event['end']:.3f}]"


def saved_at(write: Event) -> float:
    """A request with no 204, or 200 for a delete, may show at any later time."""
    return write["end"] if write["status"] in (200, 204) else math.inf


def placed_by(write: Event) -> float:
    """No request that began after this precedes it: its answer, or its client's giving up."""
    if write.get("restored"):
        return math.inf
    return write["end"] if write["status"] is not None else write["start"] + PATIENCE_S


def prefix_of(read: Event) -> Prefix:
    return {session: count for session, (count, _, _) in read["receipts"].items()}


def size_of(read: Event) -> int:
    return sum(count for count, _, _ in read["receipts"].values())


class Writes:
    def __init__(self, writes: list[Event]):
        self.sessions: dict[str, list[Event]] = {}
        for write in sorted(writes, key=lambda write: write["number"]):
            self.sessions.setdefault(write["session"], []).append(write)

    def last_of(self, prefix: Prefix) -> list[Event]:
        return [self.sessions[session][count - 1] for session, count in prefix.items()]

    def newest_start(self, prefix: Prefix) -> float:
        return max((write["start"] for write in self.last_of(prefix)), default=-math.inf)

    def first_missing(self, prefix: Prefix) -> Event | None:
        """The earliest saved request that is not in the prefix."""
        missing = [
            writes[count]
            for session, writes in self.sessions.items()
            if (count := prefix.get(session, 0)) < len(writes) and writes[count]["status"] == 204
        ]
        return min(missing, key=saved_at, default=None)


def check_alone(read: Event, writes: Writes) -> Iterator[Violation]:
    if len(dict(read["cells"])) != len(read["cells"]):
        yield "duplicate", f"{describe(read)} has a cell twice: {read['cells']}"
    for session, (count, highest, total) in read["receipts"].items():
        sent = writes.sessions.get(session, [])
        if not 0 < highest <= len(sent) or sent[highest - 1]["start"] > read["end"]:
            yield "invented", f"{describe(read)} has {session}.{highest}, which was not yet sent"
        elif count != highest or total != count * (count + 1) // 2:
            rule = "duplicate" if count > highest else "skipped"
            yield rule, f"{describe(read)} has {count} of session {session}'s first {highest}"


def check_stretch(before: Event, read: Event, writes: Writes) -> Iterator[Violation]:
    """`before` is the next shorter read, or one as long."""
    floor, prefix = prefix_of(before), prefix_of(read)
    if any(prefix.get(session, 0) < count for session, count in floor.items()):
        yield "diverged", f"{describe(read)} and {describe(before)} each have what the other lacks"
        return
    if read["position"] <= before["position"] and prefix != floor:
        yield "position", f"{describe(read)} has more than {describe(before)}"
    newest = max(writes.last_of(prefix), key=lambda write: write["start"], default=None)
    missing = writes.first_missing(prefix)
    if newest and missing and saved_at(missing) < newest["start"]:
        yield "skipped", f"{describe(read)} has {describe(newest)}, not {describe(missing)}"

    left = {session: count for session, count in prefix.items() if count > floor.get(session, 0)}
    newest_before = writes.newest_start(floor)
    for write in writes.last_of(left):
        if saved_at(write) == math.inf and placed_by(write) < newest_before:
            yield "revived", f"{describe(write)} had expired, and is new in {describe(read)}"
    shown, owned = dict(read["cells"]), set()
    while left:
        candidates = writes.last_of(left)
        latest_start = max(write["start"] for write in candidates)
        for write in candidates:
            session, value = write["session"], value_of(write["session"], write["number"])
            if placed_by(write) >= latest_start and all(
                cell in owned or shown.get(cell) == value for cell in write["cells"]
            ):
                owned.update(write["cells"])
                left[session] -= 1
                if left[session] == floor.get(session, 0):
                    del left[session]
                break
        else:
            yield "value", f"no order of whole requests gives {shown} in {describe(read)}"
            return
    earlier = dict(before["cells"])
    for cell in (shown.keys() | earlier.keys()) - owned:
        if shown.get(cell) != earlier.get(cell):
            yield "value", f"{describe(read)}: {cell} became {shown.get(cell)} with no write"


def check_order(reads: list[Event], writes: Writes) -> Iterator[Violation]:
    """Of reads that passed `check_alone`."""
    reads = sorted(reads, key=lambda read: (size_of(read), read["position"]))
    empty = [{**read, "receipts": {}, "cells": [], "position": -1} for read in reads[:1]]
    for before, read in zip(empty + reads, reads):
        yield from check_stretch(before, read, writes)
