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


class Tokens:
    """Those of one site."""

    def __init__(self, desk: Desk):
        self._desk = desk
        self._given: list[tuple[str, str]] = []  # names and secrets

    def give_and_revoke(self, record: Recorder, stop: Flag, chance: random.Random) -> None:
        """A secret is printed only once, so an `add` that fails is not repeated under its name."""
        for name in (f"holder{number}" for number in itertools.count(1)):
            if stop.is_set():
                return
            _, code, said = self._desk.try_once(["token", "add", name, "--role", "read"], chance)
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
            try:
                status = connection.request("POST", "/sql", "SELECT 1", headers).status
            except OSError:
                continue
            keys = dict(node=repr(node), start=start, end=time.monotonic(), status=status)
            record.add("use", where=self._desk.where, token=name, **keys)
