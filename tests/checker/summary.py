"""How much a record has put to the test."""

import collections

from checker.history import Event
from checker.promises import Record

DIODE_WAIT_HARMLESS_S = 0.15  # beyond it, a node holds its peers back
JUST_SEEN_S = 2


def outside_faults(events: list[Event], struck: list[list[str]]) -> list[Event]:
    """Each of `struck` is a site, and the Unix times at which its machines were broken."""
    marks = Record(events).marks
    return [
        dict(kind="fault", where=site, what=["machine"], start=at, end=at)
        for site, *times in struck
        for at in (marks["unix epoch"] + float(time) for time in times)
    ]


def faults_meeting(faults: list[Event], moments: list[float]) -> int:
    """Those on nodes, during or just after one of the moments. Slow ports only set the scene."""
    return sum(
        sum(not what.startswith("slow_") for what in fault["what"])
        for fault in faults
        if "link" not in fault["where"]
        and any(fault["start"] - JUST_SEEN_S < at < fault["end"] for at in moments)
    )


def joint_catch_ups(statuses: list[Event]) -> list[float]:
    """The moments at which several chains had a gap."""
    return [s["end"] for s in statuses if sum(bool(c["gaps"]) for c in s.get("chains", [])) > 1]


def deep_paths(polls: list[Event], faults: list[Event]) -> str:
    """How far each path for deep queues ran, and how many faults struck the office meanwhile."""
    rises: dict[str, dict[float, float]] = collections.defaultdict(dict)  # by path and moment
    earlier: dict[str, dict[str, float]] = collections.defaultdict(dict)
    for poll in polls:
        for name, value in poll["figures"].items():
            before = earlier[poll["node"]].get(name, 0)
            if name == "diode wait":
                rise = value if value > DIODE_WAIT_HARMLESS_S else 0
            else:
                rise = value - before if value >= before else value
            rises[name] |= {poll["end"]: rise} if rise else {}
        earlier[poll["node"]] = poll["figures"]
    at_office = [fault for fault in faults if fault["where"] == "office"]
    parts = []
    for name, seen in rises.items():
        most, total = max(seen.values(), default=0), sum(seen.values())
        size = f"{most:.1f} s" if name == "diode wait" else f"{total / 1e6:.0f} MB"
        parts.append(f"{name} {size} ({faults_meeting(at_office, list(seen))} faults)")
    return ", ".join(parts)


def summary(events: list[Event]) -> str:
    of = Record(events).of
    saved = sum(write["status"] == 204 for write in of["write"])
    hasty = sum("hasty" in write and write["status"] is None for write in of["write"])
    answered = collections.Counter(read["side"] for read in of["read"] if read["status"] == 200)
    faults = collections.Counter(what.split()[0] for f in of["fault"] for what in f["what"])
    samples = sum(series[3] for load in of["load"] for series in load["acknowledged"])
    deletes = sum(entry["status"] == 200 for entry in of["entry"])
    lookups = sum(lookup["status"] == 200 for lookup in of["lookup"])
    orders = collections.Counter(order["verb"] or order["words"][0] for order in of["order"])
    postgresql = sum("protocol" in read and read["status"] == 200 for read in of["read"])
    built = sum(history["acknowledged"][0][0] for history in of["history"])
    uses = collections.Counter(use["status"] for use in of["use"])
    joint = faults_meeting(of["fault"], joint_catch_ups(of["status"]))
    return (
        f"{saved} writes saved, {len(of['write']) - saved} unknown ({hasty} given up early); "
        f"{answered['office']} office reads ({postgresql} by PostgreSQL), "
        f"{answered['standby']} at a second office, {answered['plant']} plant reads, "
        f"{len(of['read']) - answered.total()} failed; "
        f"{deletes} deletes; {lookups} lookups, {len(of['lookup']) - lookups} failed; "
        f"{sum(copy['status'] == 200 for copy in of['copy'])} copies from the feed; "
        f"{samples} load samples, {built} of built history; uses of tokens {dict(uses)}; "
        f"{faults.total()} faults {dict(sorted(faults.items()))}, "
        f"{joint} on nodes in joint catch-ups; "
        f"{deep_paths(of['intake'], of['fault'])}; "
        f"{orders.total()} commands {dict(sorted(orders.items()))}"
    )
