"""Tokens that are given and revoked in the storm, and holders who go on trying them."""

import itertools
import random
import time
from threading import Event as Flag

from checker.clients import TIMEOUT_S
from checker.history import Recorder
from checker.operators import Desk
from harness import Node

LIFE_MAX_S = 4
SCOPE = ("--source", "s01", "--match", "hot,*")
TABLES = ("samples", "series", "latest", "corrections", "changes(since := 'start')")


class Tokens:
    """Those of one site."""

    def __init__(self, desk: Desk, scope: tuple[str, ...] = ()):
        self._desk = desk
        self._scope = scope
        self._given: list[tuple[str, str]] = []  # names and secrets

    def give_and_revoke(self, record: Recorder, stop: Flag, chance: random.Random) -> None:
        """A secret is printed only once, so an `add` that fails is not repeated under its name."""
        kind = "contractor" if self._scope else "holder"
        for name in (f"{kind}{number}" for number in itertools.count(1)):
            if stop.is_set():
                return
            words = ["token", "add", name, "--role", "read", *self._scope]
            _, code, said = self._desk.try_once(words, chance)
            if code == 0:
                self._given.append((name, said.split()[0]))
                stop.wait(chance.uniform(0, LIFE_MAX_S))
                self._desk.insist("", ["token", "revoke", name], chance, done="no token named")

    def hold(self, node: Node, record: Recorder, stop: Flag, chance: random.Random) -> None:
        """Stays with one node, and mostly tries the newest tokens, which it may not know of yet."""
        connection = node.connect(TIMEOUT_S)
        while not stop.wait(chance.expovariate(10)):
            if not self._given:
                continue
            name, secret = chance.choice(self._given[-chance.choice([1, 2, 3, len(self._given)]) :])
            start, headers = time.monotonic(), {"Authorization": f"Token {secret}"}
            query = "SELECT 1"
            if self._scope:
                query = f"SELECT DISTINCT source, key FROM {chance.choice(TABLES)} LIMIT 50"
            try:
                response = connection.request("POST", "/sql", query, headers)
            except OSError:
                continue
            keys = dict(node=repr(node), start=start, end=time.monotonic(), status=response.status)
            if self._scope and response.status == 200:
                keys["shown"] = response.json()["rows"]
            record.add("use", where=self._desk.where, token=name, **keys)
