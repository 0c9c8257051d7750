"""Reads over PostgreSQL's protocol, recorded as those over HTTP are."""

import random
import time
import urllib.parse
from threading import Event as Flag

import psycopg

from checker.clients import QUERY, SHUN_S, TIMEOUT_S, shown_by
from checker.history import Event, Recorder
from harness import Node, Substation

NO_ANSWER_NOW = ("58", "57", "53")  # the classes of SQLSTATE that stand for 503


def connect(node: Node) -> psycopg.Connection:
    address = urllib.parse.urlsplit(node.http)
    return psycopg.connect(
        **dict(host=address.hostname, port=address.port + 2, user="admin", password=node.token),
        **dict(sslmode="verify-full", sslrootcert=node.authority, autocommit=True),
        **dict(connect_timeout=TIMEOUT_S, tcp_user_timeout=1000 * TIMEOUT_S),
        keepalives_idle=1,  # or an answer is awaited for ever from a machine that lost power
        keepalives_interval=1,
    )


def read(
    node: Node, plant: Substation, record: Recorder, stop: Flag, chance: random.Random
) -> None:
    """One session for as long as it lasts, so that prepared statements outlive their snapshots."""
    session = None
    while not stop.wait(chance.expovariate(5)):
        event: Event = {"node": repr(node), "start": time.monotonic(), "protocol": "postgresql"}
        try:
            session = connect(node) if not session or session.closed else session
            how = {"prepare": chance.random() < 0.5, "binary": chance.random() < 0.5}
            rows = session.execute(QUERY.format(plant.name), **how).fetchall()
            event |= {"end": time.monotonic(), "status": 200, **shown_by(rows)}
        except psycopg.Error as error:
            status = error.sqlstate and (503 if error.sqlstate[:2] in NO_ANSWER_NOW else 500)
            event |= {"end": time.monotonic(), "status": status, "error": str(error)[:300]}
            stop.wait(SHUN_S)
        record.add("read", source=plant.name, side="office", **event)
    if session:
        session.close()
