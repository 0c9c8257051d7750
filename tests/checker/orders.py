"""What an operator was told had been done must have been done, on every node, and audited."""

import collections
import fnmatch
import math
from collections.abc import Iterator

from checker.history import Event
from checker.order import Violation


def states_in(status: Event) -> dict[str, str]:
    return {node["name"]: node["state"] for node in status["nodes"]}


def state_of(name: str, states: dict[str, str]) -> str:
    """The status leaves out a drained node once that is switched off."""
    return states.get(name, "drained")


def wishes_of(orders: list[Event]) -> tuple[dict[str, str], dict[tuple[str, str], bool]]:
    """The state of each node that was named, and whether each source has each key."""
    states, keys = {}, {}
    for order in sorted(orders, key=lambda order: order["end"]):
        match order["words"]:
            case ["node", "add", name, *_]:
                states[name] = "active"
            case ["node", "drain", name]:
                states[name] = "drained"
            case ["node", "replace", old, new, *_]:
                states |= {old: "drained", new: "active"}
            case ["source", "enrol" | "add-key" | "revoke-key" as verb, source, key]:
                keys[source, key] = verb != "revoke-key"
    return states, keys


def check_tokens(orders: list[Event], uses: list[Event], settled: float) -> Iterator[Violation]:
    """A repeated revocation may find that a failed one took effect. That binds once all is calm."""
    revoked = {
        (order["where"], order["words"][2]): settled if order["tries"][-1][1] else order["end"]
        for order in orders
        if order["words"][:2] == ["token", "revoke"]
    }
    scopes = {o["words"][2]: o["words"][-3::2] for o in orders if "--match" in o["words"]}
    for use in uses:
        evidence = f"{use['token']} got {use['status']} from {use['node']} at {use['start']:.3f}"
        revoked_at = revoked.get((use["where"], use["token"]), math.inf)
        if use["status"] not in (200, 401, 503):
            yield "refused", evidence
        elif use["status"] == 200 and use["start"] > revoked_at:
            yield "revoked", f"{evidence}, though it was revoked by {revoked_at:.3f}"
        for source, key in use.get("shown", []):
            own_source, pattern = scopes[use["token"]]
            if source != own_source or not fnmatch.fnmatchcase(key, pattern):
                yield "leaked", f"{evidence}, with {key} of {source}"
    if scopes and not any(use.get("shown") for use in uses):
        yield "unfinished", "no token with a scope ever saw a series"
    unscoped = {name for _, name in revoked} - scopes.keys()
    if unscoped and not any(use["status"] == 200 and use["token"] in unscoped for use in uses):
        yield "unfinished", "no token ever worked"


def check_orders(orders: list[Event], rosters: list[Event]) -> Iterator[Violation]:
    states, keys = wishes_of(orders)
    confirmed = collections.Counter(
        ("" if order["where"] == "office" else order["where"], order["verb"])
        for order in orders
        if order["verb"] and order["tries"][-1][1] == 0
    )
    if orders and not rosters:
        yield "unfinished", "no node was asked what became of the operator's commands"
    for roster in rosters:
        where = f"in the end, on {roster['node']}"
        for name, state in states.items():
            if (found := state_of(name, roster["nodes"])) != state:
                yield "undone", f"{where}, {name} is {found}, not {state}"
        for (source, key), wanted in keys.items():
            if (key in roster["keys"].get(source, [])) != wanted:
                yield "undone", f"{where}, {source} {'lacks' if wanted else 'has'} the key {key}"
        for source, names in roster["replicas"].items():
            if len({name for name in names if state_of(name, roster["nodes"]) == "active"}) != 3:
                yield "undone", f"{where}, {source} is not on three active nodes: {names}"
        audited = collections.Counter({(source, verb): n for source, verb, n in roster["audit"]})
        if lacking := confirmed - audited:
            yield "undone", f"{where}, the audit table lacks {dict(lacking)}"
