"""The history checker: it passes the real system, and fails every doctored history."""

import contextlib
import copy
import http.server
import os
import random
import subprocess
import sys
import threading
import types
from pathlib import Path

import pytest

from checker.books import PAGES
from checker.clients import Roamer
from checker.history import value_of
from checker.promises import check
from harness import Node

CHECKER = [sys.executable, str(Path(__file__).parent / "checker")]


def test_the_promises_hold_through_a_short_storm(tmp_path):
    run = tmp_path / "run"
    options = "--seed 1 --seconds 40 --longest 3 --rate 3000 --writers 4 --readers 2".split()
    options += "--patience 120 --set budget.outage=300s --set budget.catch_up=5s".split()
    options += "--history 20s --also catch-ups one-landing tokens".split()
    subprocess.run([*CHECKER, "record", run, *options], check=True)
    subprocess.run([*CHECKER, "check", run / "history.jsonl"], check=True)


def test_the_promises_hold_while_operators_work_in_a_storm(tmp_path):
    run = tmp_path / "run"
    options = "--seed 2 --seconds 15 --longest 2 --rate 3000 --writers 2 --readers 1".split()
    options += "--patience 120 --set budget.outage=5s --set budget.catch_up=2s".split()
    options += "--also moves outage restore postgresql rot folders retention".split()
    subprocess.run([*CHECKER, "record", run, *options], check=True)
    subprocess.run([*CHECKER, "check", run / "history.jsonl"], check=True)


def test_the_promises_hold_while_a_gateway_fails_in_a_storm(tmp_path):
    options = "--seed 5 --seconds 20 --longest 2 --rate 3000 --writers 2 --readers 1".split()
    options += "--patience 120 --set budget.outage=300s --set budget.catch_up=5s".split()
    subprocess.run([*CHECKER, "record", tmp_path / "run", *options, "--also=gateways"], check=True)
    subprocess.run([*CHECKER, "check", tmp_path / "run/history.jsonl"], check=True)


def test_the_promises_hold_for_two_diodes_a_lying_gateway_and_two_offices(tmp_path):
    options = "--seed 6 --seconds 20 --longest 2 --rate 3000 --writers 2 --readers 1".split()
    options += "--patience 120 --set budget.outage=300s --set budget.catch_up=5s".split()
    options += "--also two-diodes udp gateways liars second-office feed scopes".split()
    subprocess.run([*CHECKER, "record", tmp_path / "run", *options], check=True)
    subprocess.run([*CHECKER, "check", tmp_path / "run/history.jsonl"], check=True)


def test_a_follower_of_a_series_that_expires_misses_nothing(tmp_path):
    options = "--seed 8 --seconds 30 --longest 2 --rate 1000 --writers 1 --readers 1".split()
    options += "--patience 120 --also expiry --set budget.outage=300s".split()
    options += "--set budget.catch_up=5s".split()
    for step in (["record", tmp_path / "run", *options], ["check", tmp_path / "run/history.jsonl"]):
        subprocess.run([*CHECKER, *step], check=True)


def test_each_backup_that_is_taken_in_a_storm_is_whole(tmp_path):
    run = tmp_path / "run"
    options = "--seed 3 --seconds 15 --longest 2 --rate 3000 --writers 2 --readers 1".split()
    options += "--patience 120 --set budget.outage=300s --set budget.catch_up=5s".split()
    subprocess.run([*CHECKER, "record", run, *options, "--also", "backups", "disks"], check=True)
    subprocess.run([*CHECKER, "check", run / "history.jsonl"], check=True)


def test_the_promises_hold_while_files_go_cold_in_a_storm(tmp_path):
    run = tmp_path / "run"
    options = "--seed 4 --seconds 24 --longest 2 --rate 3000 --writers 2 --readers 1".split()
    # This budget closes a seal each second. The last eight stay hot.
    options += "--patience 120 --set budget.outage=60s --set budget.catch_up=4s".split()
    subprocess.run([*CHECKER, "record", run, *options, "--also", "cold"], check=True)
    subprocess.run([*CHECKER, "check", run / "history.jsonl"], check=True)
    assert list(run.glob("cold/spans/*/s01/*"))


@contextlib.contextmanager
def forgetful_node():
    """Closes each connection after one answer. Also yields a way to have a client ask once."""

    class Forgetful(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.send_response(204)
            self.end_headers()
            self.close_connection = True

    def serve(roamer):
        serving = threading.Thread(target=server.handle_request)
        serving.start()
        event = roamer.ask("GET", "/")[0]
        serving.join()
        return event

    with http.server.HTTPServer(("127.0.0.1", 0), Forgetful) as server:
        server.timeout = 10
        entry = dict(http=f"http://127.0.0.1:{server.server_port}", command=[], data="", log="")
        yield Node(entry, ""), serve


def test_a_client_sends_nothing_on_a_connection_that_its_node_has_closed():
    with forgetful_node() as (node, serve):
        roamer = Roamer([node], random.Random(1))
        events = [serve(roamer), serve(roamer)]
    assert [event["status"] for event in events] == [204, 204]
    assert "shut_out" not in events[0]
    [(_, how, since, by)] = events[1]["shut_out"]
    assert (how, since) == ("closed", events[0]["start"])
    assert events[1]["start"] < by < events[1]["end"]


@pytest.mark.parametrize(
    "pid, noted",
    [
        (os.getpid(), ["closed", "refused"]),
        (os.getppid(), ["killed", "refused"]),
        (None, ["killed"]),
    ],
    ids=["left running", "restarted", "retired"],
)
def test_a_node_that_shuts_a_client_out_is_noted_though_another_answers(pid, noted):
    with forgetful_node() as (staying, serve_staying):
        with forgetful_node() as (leaving, serve_leaving):
            turns = iter([leaving, leaving, staying])
            chance = types.SimpleNamespace(choice=lambda _: next(turns))
            roamer = Roamer([leaving, staying], chance)
            leaving.pid = os.getpid()
            serve_leaving(roamer)
        leaving.pid = pid
        second = serve_staying(roamer)
    assert (second["status"], [how for _, how, *_ in second["shut_out"]]) == (204, noted)


def shut_out(how, since, by):
    return {"shut_out": [["plant1", how, since, by]]}


def drops(overflow=0, dropped=0):
    return {"figures": {"overflow": overflow, "dropped": dropped}}


def write(session, number, cells, start, end, status=204):
    keys = dict(session=session, number=number, cells=cells, start=start, end=end, status=status)
    return dict(kind="write", source="s01", node="plant1", **keys)


def read(side, start, position, writes):
    """What a right system shows after those writes, in that order."""
    counts = {w["session"]: w["number"] for w in writes}
    cells = {cell: value_of(w["session"], w["number"]) for w in writes for cell in w["cells"]}
    return {
        **dict(kind="read", source="s01", side=side, node=side, start=start, end=start + 0.5),
        **dict(status=200, position=position, state="live", lag_s=0.1, complete_through=0),
        "receipts": {session: [n, n, n * (n + 1) // 2] for session, n in counts.items()},
        "cells": [list(pair) for pair in cells.items()],
    }


def entry(number, start, end, cells=(), deletes=()):
    keys = dict(book="7", number=number, cells=cells, deletes=deletes, start=start, end=end)
    return dict(kind="entry", source="s01", node="plant1", status=200 if deletes else 204, **keys)


def lookup(side, start, position, question, rows):
    return {
        **dict(kind="lookup", source="s01", side=side, node=side, start=start, end=start + 0.1),
        **dict(status=200, position=position, question=question, rows=rows),
        **dict(book="7", page=0, first=0, last=1),
    }


FIRST, SECOND = (value_of("7", number * PAGES) for number in (1, 2))
BOOK = {
    "opening": entry(1, 0.1, 0.5, cells=[[0, 0], [0, 1], [0, 2], [1, 0]]),
    "correction": entry(2, 3, 4, cells=[[0, 1]]),
    "delete": entry(3, 9, 10, deletes=[[0, 1, 2]]),
    "points": lookup("office", 3.1, 10, "points", [[0, FIRST], [1, FIRST]]),
    "sum": lookup("office", 7.1, 20, "sum", [[2, FIRST + SECOND]]),
    "trend": lookup("office", 7.1, 20, "trend", [[2, FIRST, SECOND]]),
    "value at": lookup("office", 7.1, 20, "value at", [[1, SECOND]]),
    "corrections": lookup("office", 9.2, 21, "corrections", [[1, FIRST, SECOND]]),
    "deletions": lookup("office", 9.4, 22, "deletions", [[1, 2]]),
    "latest": lookup("plant", 11, 23, "latest", [[0, FIRST]]),
    "as of": lookup("office", 62, 10, "points as of", [[0, FIRST], [1, FIRST]]) | {"mark": "m"},
}

A1 = write("1", 1, ["x", "y"], 1, 2)
B1 = write("2", 1, ["x", "y"], 1, 2)
A2 = write("1", 2, ["x"], 3, 4)
UNKNOWN = write("3", 1, ["z"], 3, 4, status=None)
B2 = write("2", 2, ["x"], 5, 6)
A3 = write("1", 3, ["y"], 41, 42) | shut_out("killed", 3, 41)
ORDER = [A1, B1, A2, B2, UNKNOWN, A3]


def sound_history():
    chain = dict(source="s01", state="live", lag_s=0.1, lag_unknown=None, gaps=[], alarms=[])
    series = [["volts", "value", "float", 5, 77]]
    events = {f"write {index}": event for index, event in enumerate(ORDER)} | {
        "early": read("office", 2.5, 10, ORDER[:2]) | {"complete_through": 104},
        "middle": read("office", 7, 20, ORDER[:4]),
        "backup": read("backup", 7.5, 20, ORDER[:4]),
        "plant": read("plant", 8, 20, ORDER[:4]),
        "late": read("office", 60, 40, ORDER),
        "final": read("office", 71, 50, ORDER),
        "plant final": read("plant", 72, 50, ORDER),
        "standby": read("standby", 7.6, 10, ORDER[:2]) | {"lag_s": 4},
        "standby final": read("standby", 72, 50, ORDER),
        "step": dict(kind="step", source="s01", changes=[["x", 4], ["y", 2], ["x", 6], ["x", 4]]),
        "copy": read("office", 45, 0, []) | dict(kind="copy", mark="m", copy=[[1]], rows=[[1]]),
        "fault": dict(kind="fault", where="s01", what=["kill"], start=2, end=5),
        "settled": dict(kind="mark", name="settled", at=40),
        "stopped": dict(kind="mark", name="stopped", at=70),
        "status": dict(kind="status", node="office", start=9, end=9.1, chains=[chain], alarms=[]),
        "drops": dict(kind="intake", node="office", start=9, end=9.1, **drops()),
        "hasty": write("6", 1, ["x"], 50, 50.01, status=None) | {"hasty": True},
        "built": dict(kind="history", source="s01", acknowledged=[[5, 7]], found=[[[], [[5, 7]]]]),
        "clock": dict(kind="clock", source="s01", node="plant1", at=0, ahead_s=100),
        "load": dict(kind="load", source="s01", acknowledged=series, found=[[["o1"], series]]),
    }
    return copy.deepcopy(events | BOOK)


def broken_rules(events):
    return {rule for rule, _ in check(list(events))}


@pytest.mark.parametrize("gain", [0.0045, -0.0045])
def test_a_wall_clock_that_drifts_leaves_the_same_tolerance(gain):
    def rules_at(moment, gain):
        history = sound_history()
        history["early"]["complete_through"] = 100 + moment * (1 + gain)
        walls = [dict(kind="wall", at=at, ahead_s=50 + at * gain) for at in range(80)]
        return broken_rules([*history.values(), *walls])

    moments = [step / 200 for step in range(800, 1400)]
    limit = next(moment for moment in moments if rules_at(moment, 0))
    assert rules_at(limit + 0.002, gain) == {"incomplete"}
    assert rules_at(limit - 0.007, gain) == set()


def cells(x, y):
    return {"cells": [["x", value_of(*x)], ["y", value_of(*y)]]}


def chain_with(**changes):
    return {"chains": [sound_history()["status"]["chains"][0] | changes]}


DOCTORED = {
    "half a request": ("value", "early", cells(("1", 1), ("2", 1))),
    "an older value after a newer": ("value", "middle", cells(("1", 2), ("2", 1))),
    "a value that changes back": ("value", "plant", cells(("2", 2), ("1", 1))),
    "the earlier line of a request": ("value", "early", {"cells": [["x", -1], ["y", -1]]}),
    "a value with no receipt": ("value", "early", cells(("1", 2), ("2", 1))),
    "a cell that vanishes": ("value", "final", {"cells": []}),
    "a row twice": ("duplicate", "early", {"cells": [["x", 1], ["x", 1]]}),
    "a receipt twice": ("duplicate", "early", {"receipts": {"1": [2, 1, 2]}}),
    "a hole in one writer's requests": ("skipped", "middle", {"receipts": {"1": [1, 2, 2]}}),
    "a hole between writers": ("skipped", "middle", read("office", 7, 20, [A1, B1, B2])),
    "a write placed after its 503": ("revived", "write 4", {"status": 503}),
    "a write placed after its life": ("revived", "write 4", {"start": -0.5}),
    "a request never sent": ("invented", "middle", {"receipts": {"9": [1, 1, 1]}}),
    "a request not yet sent": ("invented", "early", read("office", 2.1, 10, ORDER[:3])),
    "two histories": ("diverged", "plant", read("plant", 4, 20, [A1, B1, A2, UNKNOWN])),
    "two states at one position": ("position", "early", {"position": 20}),
    "a shorter prefix": ("backward", "early", {"start": 7.6, "end": 7.7}),
    "a backup that is too old": ("backward", "backup", read("backup", 7.5, 10, ORDER[:2])),
    "a lower position": ("backward", "final", {"position": 39}),
    "a stale plant read": ("stale", "plant", read("plant", 6.5, 15, ORDER[:3])),
    "a saved write lost": ("lost", "final", read("office", 71, 45, ORDER[:5])),
    "lag understated": ("lag hidden", "late", read("office", 46, 30, ORDER[:5])),
    "lag in calm": ("late", "late", read("office", 60, 30, ORDER[:5]) | {"lag_s": 18}),
    "a write blocked by the link": ("blocked", "fault", {"where": "s01 link"}),
    "a connection closed in calm": ("blocked", "write 5", shut_out("closed", 30, 41)),
    "a connection closed just after a fault": ("blocked", "write 5", shut_out("closed", 4.9, 5.1)),
    "a node killed with no fault": ("blocked", "write 5", shut_out("killed", 30, 41)),
    "a connection closed before a fault": ("blocked", "write 5", shut_out("closed", 0.1, 0.2)),
    "a connection refused in calm": ("blocked", "write 5", shut_out("refused", 40, 41)),
    "a write that fails after a restart": ("blocked", "write 5", {"status": None}),
    "a hasty write refused in calm": ("blocked", "hasty", {"status": 503}),
    "a patient write unanswered in calm": ("blocked", "hasty", {"hasty": False}),
    "a good request refused": ("refused", "write 4", {"status": 500}),
    "a fork in an answer": ("forked", "late", {"state": "forked"}),
    "a fork in the status": ("forked", "status", chain_with(state="forked")),
    "a halt with no alarm": ("invisible", "status", chain_with(state="halted", gaps=[[1, 2]])),
    "silence with no alarm": ("invisible", "status", chain_with(state="silent")),
    "a gap not shown": ("invisible", "status", chain_with(state="repairing")),
    "no lag shown": ("invisible", "status", chain_with(lag_s=None)),
    "no lag at the end": ("invisible", "final", {"lag_s": None}),
    "a chain left out": ("invisible", "status", {"chains": []}),
    "one wrong bit": ("load", "load", {"found": [[["o1"], [["volts", "value", "float", 5, 76]]]]}),
    "a built history cut short": ("load", "built", {"found": [[["o1"], [[4, 6]]]]}),
    "bytes that a replica dropped": ("dropped", "drops", drops(dropped=1)),
    "bytes that a queue dropped": ("dropped", "drops", drops(overflow=1)),
    "an alarm of dropped packets": ("dropped", "status", {"alarms": ["packets_dropped"]}),
    "complete too soon": ("incomplete", "early", {"complete_through": 104.02}),
    "a span that a follower rejects": ("harm", "status", {"alarms": ["replicas_differ"]}),
    "another statement's range": ("lookup", "points", {"last": 2}),
    "another statement's series": ("lookup", "points", {"page": 1}),
    "a lookup behind its position": ("lookup", "sum", {"rows": [[2, 2 * FIRST]]}),
    "a lookup ahead of its position": ("lookup", "points", {"rows": [[0, FIRST], [1, SECOND]]}),
    "a trend without a correction": ("lookup", "trend", {"rows": [[2, FIRST, FIRST]]}),
    "a value from after its instant": ("lookup", "value at", {"rows": [[2, FIRST]]}),
    "a value withheld": ("lookup", "value at", {"rows": []}),
    "a correction left out": ("lookup", "corrections", {"rows": []}),
    "two answers at one position": (
        "lookup",
        "corrections",
        lookup("office", 9.2, 22, "latest", [[2, FIRST]]),
    ),
    "a delete that a plant lacks": ("lookup", "latest", {"rows": [[2, FIRST]]}),
    "a mark that moves": ("lookup", "as of", {"rows": [[0, FIRST]]}),
    "a lookup at a lower position": ("backward", "points", {"start": 8, "end": 8.1}),
    "a delete refused": ("refused", "delete", {"status": 500}),
    "a second office that goes back": ("backward", "standby", {"start": 73, "end": 74}),
    "a write that a second office lacks": (
        "lost",
        "standby final",
        read("standby", 72, 45, ORDER[:5]),
    ),
    "another history at a second office": ("value", "standby", cells(("1", 1), ("2", 1))),
    "no final read at a second office": ("unfinished", "standby final", {"status": 503}),
    "a change that the feed left out": ("feed", "copy", {"copy": [[0]]}),
    "a change out of order": ("feed", "step", {"changes": [["x", 4], ["x", 6], ["x", 5]]}),
    "a feed that stopped in the storm": ("unfinished", "copy", {"start": 30}),
    "a crash": ("crash", "status", {"kind": "crash", "log": ""}),
    "no final read": ("unfinished", "final", {"status": 503}),
    "no load": ("unfinished", "load", {"kind": "other"}),
}


def test_a_sound_history_passes_and_an_empty_one_does_not():
    assert broken_rules(sound_history().values()) == set()
    assert broken_rules([]) == {"unfinished"}


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_history_fails(name):
    rule, event, changes = DOCTORED[name]
    history = sound_history()
    history[event].update(changes)
    assert rule in broken_rules(history.values())


@pytest.mark.parametrize("stepped, broken", [(1, {"blocked"}), (2, set())])
def test_only_two_wrong_clocks_excuse_a_refused_line_without_a_time(stepped, broken):
    history = sound_history()
    history["fault"]["what"] = [f"clock plant{n} +90 s" for n in range(stepped)]
    history["hasty"] |= {"status": 503, "error": "no two clocks agree"}
    assert broken_rules(history.values()) == broken


def order(verb, words, start, where="office"):
    keys = dict(verb=verb, words=words.split(), start=start, end=start + 1, tries=[["o1", 0, ""]])
    return dict(kind="order", where=where, **keys)


def status(start, **changes):
    alarms = [alarm["code"] for alarm in changes.get("alarms", [])]
    times = dict(start=start, end=start + 0.1, alarms=alarms)
    return sound_history()["status"] | chain_with(**changes) | times


LOST_IN_ELECTION = write("4", 1, ["x"], 3, 4, status=503)
ANEW = write("5", 1, ["y"], 82, 83)
NODES = dict.fromkeys(["o1", "o2", "o4"], "active")
AUDIT = [["", verb, 1] for verb in ("enrol", "replace-node", "revoke-key")] + [["s01", "resend", 1]]
ECHO = {"code": "span_damaged", "message": "at the plant s01: 1 files are damaged"}
OWN_DAMAGE = ECHO | {"message": "1 files"}
HALT = dict(state="halted", gaps=[[1, 2]], alarms=[{"code": "gap_unsent", "resend_code": "1"}])


def eventful_history():
    """With an operator, an outage beyond the budget, rot, and in the end a restored plant."""
    sound = sound_history()
    roster = dict(kind="roster", node="o1", nodes=NODES, audit=AUDIT, keys={"s01": ["new"]})
    roster["replicas"] = {"s01": list(NODES)}
    anew = read("office", 101, 60, [*ORDER, LOST_IN_ELECTION | {"cells": []}, ANEW])
    events = sound | {
        "dropped": LOST_IN_ELECTION,
        "enrol": order("enrol", "source enrol s01 new", 0),
        "unenrolled": status(0.5) | {"chains": []},
        "replace": order("replace-node", "node replace o3 o4 --http U", 10),
        "revoke": order("revoke-key", "source revoke-key s01 old", 12),
        "token": order("", "token revoke eve", 14),
        "use": dict(
            kind="use", where="office", token="eve", node="o1", start=14.9, end=16, status=200
        ),
        "scope": order("", "token add acme --role read --source s01 --match hot,*", 14),
        "scoped use": dict(kind="use", where="office", token="acme", node="o1", start=16, end=17)
        | dict(status=200, shown=[["s01", "hot,key=1"]]),
        "fill": dict(kind="fault", where="office", what=["fill o1"], start=17, end=18),
        "drops": sound["drops"] | {"start": 19, "end": 20} | drops(dropped=1),
        "rot": dict(kind="fault", where="office", what=["rot o1 x.span"], start=10, end=12),
        "mending": status(11) | {"alarms": ["span_damaged"]},
        "plant rot": dict(
            kind="fault", where="s01", what=["rot plant1 x.span"], start=-30, end=-29
        ),
        "echo": status(35, alarms=[ECHO], lag_s=60),
        "outage": dict(kind="outage", source="s01", start=20, end=43, alarm_within_s=12),
        "halt": status(44, **HALT),
        "resend": order("resend", "resend 1", 50, "s01"),
        "roster": roster,
        "restored": dict(kind="mark", name="restored", source="s01", at=80),
        "restart": dict(kind="fault", where="s01", what=["restore_plant"], start=80, end=81),
        "anew": ANEW,
        "fork": status(84, state="forked", alarms=[{"code": "forked"}]),
        "frozen": read("office", 85, 50, ORDER) | {"state": "forked", "lag_s": 5},
        "ruling": order("new-lineage", "source new-lineage s01", 87),
        "settled again": sound["settled"] | {"at": 90},
        "stopped again": sound["stopped"] | {"at": 100},
        "final again": anew,
        "standby again": anew | {"side": "standby"},
        "copy again": sound["copy"] | {"start": 95, "end": 96},
        "load again": sound["load"],
        "roster again": roster | {"audit": [*AUDIT, ["", "new-lineage", 1]]},
    }
    return {name: copy.deepcopy(event) for name, event in events.items()}


EVENTFUL = {
    "a drain forgotten": ("undone", "roster", {"nodes": NODES | {"o3": "active"}}),
    "a new node forgotten": ("undone", "replace", order("", "node add o5 --http U", 10)),
    "a replica left behind": ("undone", "roster", {"replicas": {"s01": ["o1", "o2", "o3"]}}),
    "a revoked key kept": ("undone", "roster", {"keys": {"s01": ["new", "old"]}}),
    "an enrolment forgotten": ("undone", "roster", {"keys": {}}),
    "a command not audited": ("undone", "roster", {"audit": AUDIT[:-1]}),
    "a ruling not audited": ("undone", "roster again", {"audit": AUDIT}),
    "a revoked token answered": ("revoked", "use", {"start": 15.1}),
    "a token refused oddly": ("refused", "use", {"status": 500}),
    "a series beyond a scope": ("leaked", "scoped use", {"shown": [["s01", "book,id=1"]]}),
    "a source beyond a scope": ("leaked", "scoped use", {"shown": [["s02", "hot,key=1"]]}),
    "a scope that showed nothing": ("unfinished", "scoped use", {"shown": []}),
    "a token that never worked": ("unfinished", "use", {"status": 401}),
    "bytes dropped for a plant's full disk": ("dropped", "fill", {"where": "s01"}),
    "bytes dropped for another node's bad disk": ("dropped", "fill", {"what": ["bad_disk o2 x"]}),
    "no roster": ("unfinished", "roster", {"kind": "other"}),
    "an enrolled chain left out": ("invisible", "unenrolled", {"start": 50, "end": 51}),
    "an enrolled chain read as empty": ("backward", "late", read("office", 60, 0, [])),
    "damage long after the rot": ("harm", "mending", {"start": 30, "end": 31}),
    "damage at another site": ("harm", "mending", {"node": "s01/plant1", "chains": None}),
    "a plant's damage with no rot there": ("harm", "plant rot", {"where": "s02"}),
    "the office's own damage": ("harm", "echo", status(35, alarms=[OWN_DAMAGE], lag_s=60)),
    "an alarm that the plant has cleared": ("harm", "echo", status(35, alarms=[ECHO], lag_s=1)),
    "worse than damage": ("harm", "mending", {"alarms": ["span_damaged", "seal_mismatch"]}),
    "a halt with no code": ("unalarmed", "halt", status(44, **HALT | {"alarms": [{"code": "x"}]})),
    "a late alarm": ("unalarmed", "halt", {"start": 56, "end": 57}),
    "a fork with no alarm": ("unalarmed", "fork", status(84)),
    "a fork before the restore": ("forked", "fork", {"start": 75, "end": 76}),
    "a fork that stays": ("forked", "final again", {"state": "forked"}),
    "two histories with no ruling": ("mixed", "frozen", read("office", 85, 55, [*ORDER, ANEW])),
    "the backup's values again": ("value", "final again", cells(("1", 2), ("5", 1))),
    "a dropped request on top": ("value", "final again", cells(("4", 1), ("5", 1))),
    "a forgotten write gone": ("backward", "frozen", read("office", 85, 50, ORDER[:5])),
    "a position that starts over": ("backward", "final again", {"position": 5}),
    "the new history lost": ("lost", "final again", read("office", 101, 60, ORDER)),
    "no read after the ruling": ("unfinished", "final again", {"status": 503}),
}


def test_an_eventful_history_passes():
    assert check(list(eventful_history().values())) == []


@pytest.mark.parametrize("name", EVENTFUL)
def test_a_doctored_eventful_history_fails(name):
    rule, event, changes = EVENTFUL[name]
    history = eventful_history()
    history[event] = {k: v for k, v in (history[event] | changes).items() if v is not None}
    assert rule in broken_rules(history.values())


@pytest.mark.parametrize("later_count, broken", [(1, False), (2, True)])
def test_a_bad_disk_excuses_drops_only_while_it_lasts(later_count, broken):
    history = eventful_history()
    history["fill"]["what"] = ["bad_disk office writes"]
    for start, count in ((25, 1), (26, later_count)):
        history[start] = history["drops"] | {"start": start, "end": start} | drops(dropped=count)
    assert ("dropped" in broken_rules(history.values())) == broken


@pytest.mark.parametrize("seed", range(20))
def test_any_order_of_overlapping_requests_passes(seed):
    chance, counts, order = random.Random(seed), dict.fromkeys("12345", 0), []
    for _ in range(60):
        session = chance.choice("12345")
        counts[session] += 1
        order.append(write(session, counts[session], chance.sample("wxyz", 2), 1, 2))
    reads = [read("office", 2, n, order[:n]) for n in chance.sample(range(60), 8)]
    assert broken_rules(order + reads) == {"unfinished"}


@pytest.mark.parametrize("ahead_s, broken", [(-90, {"blocked"}), (3, {"blocked"}), (90, set())])
def test_that_excuse_ends_once_right_clocks_have_passed_what_was_given(ahead_s, broken):
    history = sound_history() | {"mended": dict(kind="mended", at=20)}
    history["fault"]["what"] = [f"clock plant{n} {ahead_s:+} s" for n in range(2)]
    history["hasty"] |= {"status": 503, "error": "no two clocks agree"}
    assert broken_rules(history.values()) == broken


@pytest.mark.parametrize("steps, through", [([90], 105), ([-90, -90], 105), ([90, 90], 110)])
def test_complete_through_is_judged_after_clocks_were_stepped(steps, through):
    history = sound_history()
    history["fault"]["what"] = [f"clock plant{n} {step:+} s" for n, step in enumerate(steps)]
    history["early"]["complete_through"] = through
    assert broken_rules(history.values()) == {"incomplete"}
