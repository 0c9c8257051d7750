"""Checks a record against each promise that a record can show. It starts and asks nothing."""

import bisect
import collections
import itertools
import math
from collections.abc import Callable, Iterator

from checker.books import Moments, check_books
from checker.history import Event
from checker.order import Violation, Writes, check_alone, check_order, describe
from checker.order import prefix_of, saved_at, size_of

Measure = Callable[[Event], int]

LAG_MAX_S = 10
LAG_UNDERSTATED_MAX_S = 2
PLANT_RECOVERY_S = 15
CLOCK_DRIFT_MAX_S = 0.01
CLOCKS_APART_MAX_S = 0.09  # within one plant
# No fault of the checker's damages a file or outlasts the budget. A node that raises one of these
# may have mended the harm, and so hidden a bug from every other rule.
HARM = {"replicas_differ", "seal_mismatch", "span_damaged", "replicas_disagree", "log_diverged"}
HARM |= {"spans_evicted", "gap_lost"}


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

    def answered(self, kind: str, source: str) -> list[Event]:
        return [e for e in self.of[kind] if e["source"] == source and e["status"] == 200]

    def clocks_right(self, source: str, at: float) -> bool:
        """Whether none of that plant's clocks had been stepped by then."""
        return not any(
            fault["where"] == source and fault["start"] < at and "clock" in str(fault["what"])
            for fault in self.of["fault"]
        )


def never_shorter(
    earlier: list[Event], later: list[Event], measure: Measure
) -> Iterator[Violation]:
    """No read of `later` is behind one of `earlier` that ended before it began."""
    earlier = sorted(earlier, key=lambda read: read["end"])
    ends = [read["end"] for read in earlier]
    measured = [(measure(read), index) for index, read in enumerate(earlier)]
    furthest = list(itertools.accumulate(measured, max))
    for read in later:
        if count := bisect.bisect_left(ends, read["start"]):
            most, index = furthest[count - 1]
            if measure(read) < most:
                yield "backward", f"{describe(read)} is behind {describe(earlier[index])}"


def never_backward(reads: list[Event], measure: Measure) -> Iterator[Violation]:
    office = [read for read in reads if read["side"] == "office"]
    yield from never_shorter(office, office, measure)
    yield from never_shorter(reads, [read for read in reads if read["side"] == "plant"], measure)


def check_lookups(
    record: Record, source: str, reads: list[Event], writes: Writes
) -> Iterator[Violation]:
    lookups = record.answered("lookup", source)
    current = reads + [lookup for lookup in lookups if "mark" not in lookup]
    yield from never_backward(current, lambda read: read["position"])
    floors = [(read["position"], writes.newest_start(prefix_of(read))) for read in reads]
    floors += [(read["position"], read["start"]) for read in current if read["side"] == "plant"]
    entries = [entry for entry in record.of["entry"] if entry["source"] == source]
    yield from check_books(entries, lookups, Moments(floors, reads + lookups))


def freshness(record: Record, read: Event, writes: Writes) -> Iterator[Violation]:
    if read.get("state") == "forked":
        yield "forked", f"{describe(read)} claims a fork"
    final = read["start"] > record.marks.get("stopped", math.inf)
    if final and read["side"] == "office" and read["lag_s"] is None:
        yield "invisible", f"{describe(read)} has no lag, though the clocks are right again"
    missing = writes.first_missing(prefix_of(read))
    if missing and record.clocks_right(read["source"], read["end"]):
        clocks = [c["ahead_s"] for c in record.of["clock"] if c["source"] == read["source"]]
        ahead_s = min(max(clocks, default=0), min(clocks, default=0) + CLOCKS_APART_MAX_S)
        claimed = read["complete_through"] - ahead_s
        if saved_at(missing) < claimed - CLOCK_DRIFT_MAX_S:
            evidence = f"{describe(read)} lacks {describe(missing)}"
            yield "incomplete", f"{evidence}, yet is complete through {claimed:.3f}"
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
    for read in record.answered("read", source):
        violations = list(check_alone(read, writes))
        yield from violations
        reads += [] if violations else [read]
    yield from check_order(reads, writes)
    yield from never_backward(reads, size_of)
    yield from check_lookups(record, source, reads, writes)
    for read in reads:
        yield from freshness(record, read, writes)
    final = [read for read in reads if read["start"] > record.marks.get("stopped", math.inf)]
    if {read["side"] for read in final if size_of(read)} != {"office", "plant"}:
        yield "unfinished", f"{source} has no final read with data on one side"


def check_answers(record: Record) -> Iterator[Violation]:
    for event in (e for kind in ("write", "entry", "read", "lookup") for e in record.of[kind]):
        evidence = f"{describe(event)} got {event['status']}: {event.get('error')}"
        if event["status"] not in (200, 204, 503, None):
            yield "refused", evidence
        elif event["kind"] in ("write", "entry") and saved_at(event) == math.inf:
            place = (event["source"],)
            if not record.disturbed(place, event["start"], event["end"], PLANT_RECOVERY_S):
                yield "blocked", f"{evidence}, with no fault at the plant"
    for crash in record.of["crash"]:
        yield "crash", f"{crash['node']} ended by itself:\n{crash['log']}"


def check_status(record: Record) -> Iterator[Violation]:
    for status in record.of["status"]:
        where = f"status on {status['node']} at {status['start']:.3f}"
        if harm := HARM & set(status["alarms"]):
            yield "harm", f"{where} raises {harm}"
        if "chains" not in status:
            continue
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
        sent = collections.Counter(map(tuple, load["acknowledged"]))
        for nodes, series in load["found"]:
            if sent != (found := collections.Counter(map(tuple, series))):
                lacking, extra = list(sent - found), list(found - sent)
                where = f"{load['source']} on {nodes}"
                yield "load", f"{where}: {len(lacking)} series, {lacking[:2]}, are {extra[:2]}"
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
    deletes = sum(entry["status"] == 200 for entry in of["entry"])
    lookups = sum(lookup["status"] == 200 for lookup in of["lookup"])
    return (
        f"{saved} writes saved, {len(of['write']) - saved} unknown; {answered['office']} office "
        f"reads, {answered['plant']} plant reads, {len(of['read']) - answered.total()} failed; "
        f"{deletes} deletes; {lookups} lookups, {len(of['lookup']) - lookups} failed; "
        f"{samples} load samples; {faults.total()} faults {dict(sorted(faults.items()))}"
    )
