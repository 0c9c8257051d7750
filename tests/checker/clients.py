"""Writers and readers that record all that they send and get, and judge nothing."""

import itertools
import random
import time
from collections.abc import Callable
from threading import Event as Flag
from typing import Any

from checker.history import Event, Recorder, value_of
from checker.order import PATIENCE_S
from harness import Node, Response, Substation

HOT_KEYS, HOT_TIMES = 3, 2
TIMEOUT_S = 6
SHUN_S = 1
HASTY_TIMEOUTS_S = (0.003, 0.01, 0.03, 0.1, 0.3, 1)
INTAKE_METRICS = {
    "overflow": "weir_office_overflow_bytes_total",
    "dropped": "weir_office_dropped_bytes_total",
    "handed over": "weir_office_handed_over_bytes_total",
    "diode wait": "weir_office_diode_wait_seconds",
}

QUERY = """
SELECT 'receipt', key, count(*), max(time_ns), sum(int_value), NULL::DOUBLE FROM samples
WHERE source = '{0}' AND db = 'check' AND measurement = 'receipt' GROUP BY key
UNION ALL SELECT 'cell', key, time_ns, int_value, NULL, NULL FROM samples
WHERE source = '{0}' AND db = 'check' AND measurement = 'hot'
UNION ALL SELECT 'chain', state, complete_through_ns, position, NULL, lag_s FROM chains
WHERE source = '{0}'"""

_sessions = itertools.count(1)


class Roamer:
    """Asks a node at random, avoiding for a moment any that has just failed it."""

    def __init__(self, nodes: list[Node], chance: random.Random, timeout_s: float = TIMEOUT_S):
        self._connections = {node: node.connect(timeout_s) for node in nodes}
        self._shunned_until = dict.fromkeys(nodes, 0.0)
        self._seen_open = 0.0
        self._pids: dict[Node, int | None] = {}  # of the process that each was last asked
        self.timeout_s = timeout_s
        self._chance = chance

    def ask(self, method: str, path: str, body: str | None = None) -> tuple[Event, Response | None]:
        """Tries until a node lets it connect; a refused connection has carried nothing. Nor is
        anything sent on one that its node has closed. The event notes both in `shut_out`. The
        timeout is for connecting and asking together, as a collector's is."""
        shut_out = []
        while True:
            time.sleep(max(min(self._shunned_until.values()) - time.monotonic(), 0))
            start = time.monotonic()
            node = self._chance.choice([n for n, t in self._shunned_until.items() if t <= start])
            for peer, connection in self._connections.items():
                if connection.hung_up():
                    connection.close()
                    how = "closed" if peer.pid == self._pids[peer] else "killed"
                    shut_out.append([repr(peer), how, self._seen_open, time.monotonic()])
            response, refused, self._seen_open = None, False, start
            try:
                self._connections[node].connect_within(self.timeout_s)
                self._pids[node] = node.pid
                response = self._connections[node].request(method, path, body)
            except OSError as error:
                refused = isinstance(error.__cause__, ConnectionRefusedError)
            end, status = time.monotonic(), response.status if response else None
            if refused and node.up:  # not a spare, nor one that was retired
                shut_out.append([repr(node), "refused", start, end])
            event: Event = {"node": repr(node), "start": start, "end": end, "status": status}
            if not response or response.status >= 300:
                self._shunned_until[node] = end + SHUN_S
                event["error"] = response.text[:300] if response else None
                response = None
            if not refused or all(until > end for until in self._shunned_until.values()):
                return event | ({"shut_out": shut_out} if shut_out else {}), response


def request_lines(session: str, number: int, cells: list[str], chance: random.Random) -> str:
    """Each cell first gets a decoy, which the later line must replace."""

    def lines(value: int) -> list[str]:
        return ["hot,key={} v={value}i {}".format(*c.split("@"), value=value) for c in cells]

    value = value_of(session, number)
    body = lines(-value) + lines(value)
    body.insert(chance.randint(0, len(body)), f"receipt,session={session} n={number}i {number}")
    return "\n".join(body)


def write(
    plant: Substation, record: Recorder, stop: Flag, chance: random.Random, hasty: bool = False
) -> None:
    """As Telegraf, it gives up after 5 s, and sends what was not saved to another node. A `hasty`
    one hangs up much sooner, often while its write is on its way to the leader."""
    roamer = Roamer(plant.nodes, chance, PATIENCE_S)
    hot = [f"{key}@{at}" for key in range(HOT_KEYS) for at in range(HOT_TIMES)]
    session, number = str(next(_sessions)), 1
    unsaved: list[str] = []
    while not stop.wait(chance.expovariate(3 if hasty else 20)):
        roamer.timeout_s = chance.choice(HASTY_TIMEOUTS_S) if hasty else PATIENCE_S
        cells = unsaved or chance.sample(hot, chance.randint(1, 3))
        lines = request_lines(session, number, cells, chance)
        event, saved = roamer.ask("POST", "/write?db=check", lines)
        event |= {"hasty": True} if hasty else {}
        record.add("write", source=plant.name, session=session, number=number, cells=cells, **event)
        session, number = (session, number + 1) if saved else (str(next(_sessions)), 1)
        unsaved = [] if saved else cells


def position_in(answer: Any, source: str) -> int:
    """An office that has not enrolled the source shows its empty prefix."""
    return int(answer["sources"].get(source, {"position": 0})["position"])


def shown_by(rows: list[Any]) -> Event:
    """What an answer to QUERY shows."""
    shown: Event = dict(position=0, receipts={}, cells=[], lag_s=None, complete_through=0)
    for kind, key, *values, lag_s in rows:
        name, numbers = key.partition("=")[2], [int(value or 0) for value in values]
        if kind == "receipt":
            shown["receipts"][name] = numbers
        elif kind == "cell":
            shown["cells"].append([f"{name}@{numbers[0]}", numbers[1]])
        else:
            shown.update(state=key, lag_s=lag_s, complete_through=numbers[0] / 1e9)
            shown["position"] = numbers[1]
    return shown


def ask_query(roamer: Roamer, source: str) -> Event:
    event, response = roamer.ask("POST", "/sql", QUERY.format(source))
    if response:
        answer = response.json()
        event |= shown_by(answer["rows"]) | {"position": position_in(answer, source)}
    return event


def read_once(roamer: Roamer, source: str, side: str, record: Recorder) -> bool:
    event = ask_query(roamer, source)
    record.add("read", source=source, side=side, **event)
    return bool(event["status"] == 200)


def reader(nodes: list[Node], side: str) -> Callable[..., None]:
    def read(plant: Substation, record: Recorder, stop: Flag, chance: random.Random) -> None:
        roamer = Roamer(nodes, chance)
        while not stop.wait(chance.expovariate(20)):
            read_once(roamer, plant.name, side, record)

    return read


def read_status(roamer: Roamer, record: Recorder) -> list[Event]:
    """Returns the chains."""
    event, response = roamer.ask("GET", "/status")
    if response:
        kept = ("source", "state", "lag_s", "lag_unknown", "applied", "gaps", "alarms")
        kept += ("replica_details",)
        status = response.json()
        if "chains" in status:
            event["chains"] = [{key: chain[key] for key in kept} for chain in status["chains"]]
        parts = [status, *status.get("chains", [])]
        codes = {alarm["code"] for part in parts for alarm in part["alarms"]}
        record.add("status", alarms=sorted(codes), **event)
    return event.get("chains", [])


def watch_intake(node: Node, record: Recorder, stop: Flag, chance: random.Random) -> None:
    """Counters start again with the node, so they are polled."""
    roamer = Roamer([node], chance)
    while not stop.wait(0.5):
        event, response = roamer.ask("GET", "/metrics")
        if response:
            lines = response.text.splitlines()
            figures = {
                name: sum(float(line.split()[-1]) for line in lines if line.startswith(metric))
                for name, metric in INTAKE_METRICS.items()
            }
            record.add("intake", figures=figures, **event)


def watch_status(nodes: list[Node], record: Recorder, stop: Flag, chance: random.Random) -> None:
    roamer = Roamer(nodes, chance)
    while not stop.wait(0.2):
        read_status(roamer, record)
