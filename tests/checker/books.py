"""Deletes, and the small statements whose plans are reused: a model, and the rule that applies it.

A book is a few series (its pages) that one client changes, one request at a time, so that each
prefix of those requests has one right answer to every question. A lookup must give the answer of a
prefix that fits all that the record shows of its position.
"""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from checker.history import Event, value_of
from checker.order import Violation, describe, saved_at

PAGES, TIMES = 3, 8
Rows = list[list[object]]

_PAGE = "db = 'check' AND key = 'book,id={book},page={page}'"
_RANGE = "time_ns >= {first} AND time_ns <= {last}"
_BY_TAGS = "measurement = 'book' AND tags['id'] = '{book}' AND tags['page'] = '{page}'"
_POINTS = "SELECT time_ns, int_value FROM {} WHERE source = '{{source}}' AND {} ORDER BY time_ns"
QUESTIONS = {
    "points": _POINTS.format("samples", f"{_PAGE} AND field = 'v' AND {_RANGE}"),
    "points by tags": _POINTS.format("samples", f"{_BY_TAGS} AND {_RANGE}"),
    "points as of": _POINTS.format("read_samples(as_of := '{mark}')", f"{_PAGE} AND {_RANGE}"),
    "latest": _POINTS.format("latest", _PAGE),
    "value at": _POINTS.format("values_at({last})", f"{_PAGE} AND int_value IS NOT NULL"),
    "trend": "SELECT samples, min::BIGINT, max::BIGINT FROM trend({first}, {last} + 1, '1 second') "
    f"WHERE source = '{{source}}' AND {_PAGE} AND samples > 0",
    "sum": "SELECT count(*), sum(int_value) FROM samples "
    f"WHERE source = '{{source}}' AND {_PAGE} AND {_RANGE}",
    "corrections": "SELECT time_ns, old_int_value, new_int_value FROM corrections "
    f"WHERE source = '{{source}}' AND {_PAGE} AND {_RANGE} ORDER BY ALL",
    "deletions": "SELECT from_ns, to_ns FROM deletions "
    f"WHERE source = '{{source}}' AND {_PAGE} ORDER BY ALL",
}


@dataclass
class Page:
    shown: dict[int, int] = field(default_factory=dict)
    written: dict[int, int] = field(default_factory=dict)  # what a delete has hidden too
    corrections: list[list[int]] = field(default_factory=list)
    deletions: list[list[int]] = field(default_factory=list)

    def apply(self, entry: Event, page: int) -> None:
        value = value_of(entry["book"], entry["number"] * PAGES + page)
        for at in (at for on, at in entry["cells"] if on == page):
            if at in self.written:
                self.corrections.append([at, self.written[at], value])
            self.shown[at] = self.written[at] = value
        for first, last in (times for on, *times in entry["deletes"] if on == page):
            self.shown = {at: v for at, v in self.shown.items() if not first <= at <= last}
            self.deletions.append([first, last])

    def answer(self, lookup: Event) -> Rows:
        times = range(lookup["first"], lookup["last"] + 1)
        points: Rows = [[at, self.shown[at]] for at in times if at in self.shown]
        match lookup["question"]:
            case "latest":
                return [list(pair) for pair in sorted(self.shown.items())[-1:]]
            case "value at":
                until = [[at, v] for at, v in sorted(self.shown.items()) if at <= lookup["last"]]
                return until[-1:]
            case "trend":
                values = [self.shown[at] for at in times if at in self.shown]
                return [[len(values), min(values), max(values)]] if values else []
            case "sum":
                return [[len(points), sum(self.shown.get(at, 0) for at in times) or None]]
            case "corrections":
                return [list(row) for row in sorted(self.corrections) if row[0] in times]
            case "deletions":
                return [list(row) for row in sorted(self.deletions)]
        return points


class Moments:
    """What a position must hold, and what it cannot."""

    def __init__(self, floors: list[tuple[int, float]], reads: list[Event]):
        """Each floor is a position, and a time such that it holds all that was saved earlier."""
        floors = sorted([(-1, -math.inf), *floors])
        self._floor_positions = [position for position, _ in floors]
        self._floors = list(itertools.accumulate((at for _, at in floors), max))
        ends = sorted((read["position"], read["end"]) for read in reads)
        self._end_positions = [position for position, _ in ends]
        self._ends = list(itertools.accumulate((at for _, at in reversed(ends)), min))[::-1]

    def lengths(self, entries: list[Event], position: int) -> range:
        """Of the prefixes of `entries` that a read at that position may show."""
        floor = self._floors[bisect.bisect_right(self._floor_positions, position) - 1]
        ceiling = self._ends[bisect.bisect_left(self._end_positions, position)]
        least = sum(saved_at(entry) < floor for entry in entries)
        return range(least, sum(entry["start"] <= ceiling for entry in entries) + 1)


def explains(entries: list[Event], lookup: Event) -> bool:
    page = Page()
    for entry in entries:
        page.apply(entry, lookup["page"])
    return bool(page.answer(lookup) == lookup["rows"])


def check_book(entries: list[Event], lookups: list[Event], moments: Moments) -> Iterator[Violation]:
    """The shortest prefix that explains one position rules out the least for the next."""
    shortest = 0
    for position, group in itertools.groupby(lookups, lambda lookup: lookup["position"]):
        lengths = [n for n in moments.lengths(entries, position) if n >= shortest]
        for lookup in group:
            if fitting := [n for n in lengths if explains(entries[:n], lookup)]:
                lengths = fitting
            else:
                asked = {
                    k: lookup[k] for k in ("question", "book", "page", "first", "last", "rows")
                }
                yield "lookup", f"{describe(lookup)}: no prefix among {lengths} gives {asked}"
        shortest = min(lengths, default=shortest)


def check_books(
    entries: list[Event], lookups: list[Event], moments: Moments
) -> Iterator[Violation]:
    entries_of, lookups_of = collections.defaultdict(list), collections.defaultdict(list)
    for entry in sorted(entries, key=lambda entry: entry["number"]):
        entries_of[entry["book"]].append(entry)
    for lookup in sorted(lookups, key=lambda lookup: lookup["position"]):
        lookups_of[lookup["book"]].append(lookup)
    for book, asked in lookups_of.items():
        yield from check_book(entries_of[book], asked, moments)
