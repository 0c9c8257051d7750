"""Checks a record against each promise that a record can show. It starts and asks nothing."""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator

from checker.history import Event
from checker.order import Violation, Writes, check_alone, check_order, describe
from checker.order import prefix_of, saved_at, size_of

LAG_MAX_S = 10
LAG_UNDERSTATED_MAX_S = 2
PLANT_RECOVERY_S = 15


class Record:
    def __init__(self, events: list[Event]):
        self.of: dict[str, list[Event]] = collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.marks = {mark["name"]: mark["at"] for mark in self.of["mark"]}
        self.sources = sorted({write["source"] for write in self.of["write"]})

    def disturbed(self, places: tuple[str, ...], start: float, end: float, after_s: float) -> bool:
        """Whether a fault there lasted, or had ended within `after_s`, and had not settled."""
        return start < self.marks.get("settled", math.inf) and any(
            fault["where"] in places and fault["start"] < end and start < fault["end"] + after_s
            for fault in self.of["fault"]
        )


def never_shorter(earlier: list[Event], later: list[Event]) -> Iterator[Violation]:
    """No read of `later` is behind one of `earlier` that ended before it began."""
    earlier = sorted(earlier, key=lambda read: read["end"])
    ends = [read["end"] for read in earlier]
    for measure in (size_of, lambda read: read["position"]):
        measured = [(measure(read), index) for index, read in enumerate(earlier)]
        furthest = list(itertools.accumulate(measured, max))
        for read in later:
            if count := bisect.bisect_left(ends, read["start"]):
                most, index = furthest[count - 1]
                if measure(read) < most:
                    yield "backward", f"{describe(read)} is behind {describe(earlier[index])}"


def freshness(record: Record, read: Event, writes: Writes) -> Iterator[Violation]:
    if read.get("state") == "forked":
        yield "forked", f"{describe(read)} claims a fork"
    final = read["start"] > record.marks.get("stopped", math.inf)
    if final and read["side"] == "office" and read["lag_s"] is None:
        yield "invisible", f"{describe(read)} has no lag, though the clocks are right again"
    missing = writes.first_missing(prefix_of(read))
    if not missing or saved_at(missing) >= read["start"]:
        return
    behind_s = read["start"] - saved_at(missing)
    evidence = f"{describe(read)} lacks {describe(missing)}"
    if final:
        yield "lost", evidence
    elif read["side"] == "plant":
        yield "stale", evidence
    elif read["lag_s"] is not None and behind_s > read["lag_s"] + LAG_UNDERSTATED_MAX_S:
        yield "lag hidden", f"{evidence}, yet shows a lag of {read['lag_s']} s"
    elif behind_s > LAG_MAX_S:
        places = (read["source"], f"{read['source']} link", "office")
        if not record.disturbed(places, missing["start"], read["start"], math.inf):
            yield "late", f"{evidence}, with no fault on its way"


def check_source(record: Record, source: str) -> Iterator[Violation]:
    writes = Writes([write for write in record.of["write"] if write["source"] == source])
    reads = []
    for read in record.of["read"]:
        if read["source"] == source and read["status"] == 200:
            violations = list(check_alone(read, writes))
            yield from violations
            reads += [] if violations else [read]
    yield from check_order(reads, writes)
    office = [read for read in reads if read["side"] == "office"]
    plant = [read for read in reads if read["side"] == "plant"]
    yield from never_shorter(office, office)
    yield from never_shorter(reads, plant)
    for read in reads:
        yield from freshness(record, read, writes)
    for side in (office, plant):
        if not any(r["start"] > record.marks.get("stopped", math.inf) and size_of(r) for r in side):
            yield "unfinished", f"{source} has no final read with data on one side"


def check_answers(record: Record) -> Iterator[Violation]:
    for event in record.of["write"] + record.of["read"]:
        evidence = f"{describe(event)} got {event['status']}: {event.get('error')}"
        if event["status"] not in (200, 204, 503, None):
            yield "refused", evidence
        elif event["kind"] == "write" and event["status"] != 204:
            place = (event["source"],)
            if not record.disturbed(place, event["start"], event["end"], PLANT_RECOVERY_S):
                yield "blocked", f"{evidence}, with no fault at the plant"
    for crash in record.of["crash"]:
        yield "crash", f"{crash['node']} ended by itself:\n{crash['log']}"


def check_status(record: Record) -> Iterator[Violation]:
    for status in record.of["status"]:
        where = f"status on {status['node']} at {status['start']:.3f}"
        if set(record.sources) - {chain["source"] for chain in status["chains"]}:
            yield "invisible", f"{where} leaves out a chain"
        for chain in status["chains"]:
            state = chain["state"]
            if state == "forked":
                yield "forked", f"{where}: {chain}"
            if state in ("halted", "silent") and not chain["alarms"]:
                yield "invisible", f"{where} has no alarm: {chain}"
            if state != "silent" and (state in ("halted", "repairing")) != bool(chain["gaps"]):
                yield "invisible", f"{where} has gaps that contradict its state: {chain}"
            if chain["lag_s"] is None and not chain["lag_unknown"]:
                yield "invisible", f"{where} has no lag, and no reason: {chain}"


def check_loads(record: Record) -> Iterator[Violation]:
    for load in record.of["load"]:
        sent, found = (collections.Counter(map(tuple, load[k])) for k in ("acknowledged", "found"))
        if sent != found:
            lacking, extra = list(sent - found), list(found - sent)
            yield "load", f"{load['source']}: {len(lacking)} series, {lacking[:2]}, are {extra[:2]}"
    if not record.sources or {e["source"] for e in record.of["load"]} != set(record.sources):
        yield "unfinished", "a load was never compared"


def check(events: list[Event]) -> list[Violation]:
    record = Record(events)
    violations = [*check_answers(record), *check_status(record), *check_loads(record)]
    for source in record.sources:
        violations += check_source(record, source)
    return violations


def summary(events: list[Event]) -> str:
    """How much the record has put to the test."""
    of = Record(events).of
    saved = sum(write["status"] == 204 for write in of["write"])
    answered = collections.Counter(read["side"] for read in of["read"] if read["status"] == 200)
    faults = collections.Counter(what.split()[0] for f in of["fault"] for what in f["what"])
    samples = sum(series[3] for load in of["load"] for series in load["acknowledged"])
    return (
        f"{saved} writes saved, {len(of['write']) - saved} unknown; {answered['office']} office "
        f"reads, {answered['plant']} plant reads, {len(of['read']) - answered.total()} failed; "
        f"{samples} load samples; {faults.total()} faults {dict(sorted(faults.items()))}"
    )
