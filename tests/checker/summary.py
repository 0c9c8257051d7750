"""How much a record has put to the test."""

import collections

from checker.history import Event
from checker.promises import Record


def faults_in_catch_ups(faults: list[Event], statuses: list[Event]) -> int:
    """Those on nodes that overlap a status in which several chains have a gap."""
    busy = [s["end"] for s in statuses if sum(bool(c["gaps"]) for c in s.get("chains", [])) > 1]
    return sum(
        len(fault["what"])
        for fault in faults
        if "link" not in fault["where"] and any(fault["start"] < at < fault["end"] for at in busy)
    )


def summary(events: list[Event]) -> str:
    of = Record(events).of
    saved = sum(write["status"] == 204 for write in of["write"])
    answered = collections.Counter(read["side"] for read in of["read"] if read["status"] == 200)
    faults = collections.Counter(what.split()[0] for f in of["fault"] for what in f["what"])
    samples = sum(series[3] for load in of["load"] for series in load["acknowledged"])
    deletes = sum(entry["status"] == 200 for entry in of["entry"])
    lookups = sum(lookup["status"] == 200 for lookup in of["lookup"])
    orders = collections.Counter(order["verb"] or order["words"][0] for order in of["order"])
    postgresql = sum("protocol" in read and read["status"] == 200 for read in of["read"])
    built = sum(history["acknowledged"][0][0] for history in of["history"])
    uses = collections.Counter(use["status"] for use in of["use"])
    return (
        f"{saved} writes saved, {len(of['write']) - saved} unknown; {answered['office']} office "
        f"reads ({postgresql} by PostgreSQL), {answered['plant']} plant reads, "
        f"{len(of['read']) - answered.total()} failed; "
        f"{deletes} deletes; {lookups} lookups, {len(of['lookup']) - lookups} failed; "
        f"{samples} load samples, {built} of built history; uses of tokens {dict(uses)}; "
        f"{faults.total()} faults {dict(sorted(faults.items()))}, "
        f"{faults_in_catch_ups(of['fault'], of['status'])} on nodes in joint catch-ups; "
        f"{orders.total()} commands {dict(sorted(orders.items()))}"
    )
