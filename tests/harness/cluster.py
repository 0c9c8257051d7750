"""A running `weir demo`."""

import copy
import itertools
import json
import re
import subprocess
import time
import urllib.parse
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.node import Node, Response
from harness.program import BINARY, wait_until


def _first_verdict(nodes: list[Node], path: str, body: str | bytes, timeout: float) -> Response:
    """Posts to the nodes that are up, in turn, until one answers with less than 500."""
    turns = itertools.count()

    def attempt() -> Response:
        up = [node for node in nodes if node.up]
        assert up, "no node is up"
        response = up[next(turns) % len(up)].post(path, body, timeout=timeout)
        assert response.status < 500, f"{response.status}: {response.text}"
        return response

    return wait_until(attempt, f"answer to {path}", timeout)


class Substation:
    def __init__(self, name: str, nodes: list[Node], relay: Node, **more: Node):
        self.name = name
        self.nodes = nodes
        self.relay = relay
        self.relays = [relay, *(node for key, node in more.items() if key == "second_relay")]
        self.gateway = more.get("gateway")
        self.link_nodes = [relay, *more.values()]

    def write(self, lines: str | bytes, timeout: float = 60, **parameters: str) -> None:
        """Returns once the lines are saved. The parameters, such as `db`, go in the URL."""
        path = "/write?" + urllib.parse.urlencode(parameters)
        response = _first_verdict(self.nodes, path, lines, timeout)
        assert response.status == 204, f"{response.status}: {response.text}"

    def leader(self) -> Node:
        """Waits until exactly one of the nodes that are up says that it leads."""

        def find() -> Node | None:
            found = [node for node in self.nodes if node.up and node.status()["role"] == "leader"]
            return found[0] if len(found) == 1 else None

        return wait_until(find, f"leader of {self.name}")

    def position(self) -> int:
        """The end of a span, with every saved sample at or before it."""
        answer = _first_verdict(self.nodes, "/sql", "SELECT position FROM chains", 60)
        return int(answer.ok().json()["rows"][0][0])

    def outlast_repeats(self, timeout: float = 60) -> None:
        """Waits until the relay has taken the last file that repeats anything saved so far."""
        saved = self.position()
        wait_until(
            lambda: self.leader().status()["link"]["sending_after"] >= saved, "the window", timeout
        )
        self.wait_for_relay()

    def wait_for_relay(self) -> None:
        """Waits until it has taken the files that wait in the outboxes, and one being written."""
        waiting = sum(len(list(node.folder.glob("outbox/*.weir"))) for node in self.nodes)
        taken = self.stats()["files_in"]
        wait_until(lambda: self.stats()["files_in"] > taken + waiting, "the relay")

    def followers(self) -> list[Node]:
        leader = self.leader()
        return [node for node in self.nodes if node is not leader]

    def faults(self, diode: int = 1, **changes: object) -> None:
        self.relays[diode - 1].post("/faults", json.dumps(changes)).ok()

    def stats(self, diode: int = 1) -> Any:
        return self.relays[diode - 1].get("/stats").ok().json()


class Cluster:
    """Starts on `start` or `with`. After `stop`, `start` resumes it with new Node objects."""

    def __init__(
        self,
        folder: Path,
        substations: int = 1,
        rate: float = 0,
        settings: Mapping[str, object] | None = None,
        binary: Path = BINARY,
        options: Sequence[str] = (),
    ):
        self.folder = Path(folder)
        self.command = [str(binary), "demo", "--dir", str(folder), "--rate", str(rate)]
        self.command += ["--substations", str(substations), *options]
        for key, value in (settings or {}).items():
            self.command += ["--set", f"{key}={value}"]
        self.process: subprocess.Popen[bytes] | None = None
        self.token = ""
        self.substations: list[Substation] = []
        self.office: list[Node] = []
        self.second_office: list[Node] = []

    def __enter__(self) -> "Cluster":
        return self if self.process else self.start()

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self) -> "Cluster":
        self.folder.mkdir(parents=True, exist_ok=True)
        listing, log = self.folder / "cluster.json", self.folder / "demo.log"
        listing.unlink(missing_ok=True)
        with log.open("wb") as out:
            process = self.process = subprocess.Popen(self.command, stdout=out, stderr=out)
        try:
            wait_until(lambda: listing.exists() or process.poll() is not None, "demo", 330)
            assert listing.exists(), log.read_text()
        except BaseException:
            self.stop()
            raise
        return self.adopt(json.loads(listing.read_text()))

    def adopt(self, described: Any) -> "Cluster":
        """Takes its nodes from what cluster.json says."""
        token = self.token = described["token"]
        self.office = [Node(entry, token) for entry in described["office"]]
        self.second_office = [Node(entry, token) for entry in described.get("second_office", [])]
        self.substations = [
            Substation(
                s["name"],
                [Node(n, token) for n in s["nodes"]],
                **{
                    key: Node(s[key], token)
                    for key in ("relay", "second_relay", "gateway")
                    if key in s
                },
            )
            for s in described["substations"]
        ]
        return self

    def stop(self) -> None:
        if self.process:
            self.process.terminate()
            self.process.wait()
            self.process = None
        for node in self.nodes():
            node.kill()

    def nodes(self) -> list[Node]:
        remote = [n for s in self.substations for n in (*s.nodes, *s.link_nodes)]
        return self.office + self.second_office + remote

    def at_second_office(self) -> "Cluster":
        """The same cluster, with its queries put to the other office."""
        other = copy.copy(self)
        other.office, other.second_office = self.second_office, self.office
        return other

    def crashed(self) -> list[Node]:
        """The nodes that have ended without being killed."""
        return [node for node in self.nodes() if node.pid is not None and not node.running()]

    def sql(self, query: str, timeout: float = 60) -> Any:
        """The answer of the first office node that can give one."""
        return _first_verdict(self.office, "/sql", query, timeout).ok().json()

    def rows(self, query: str, timeout: float = 60) -> Any:
        return self.sql(query, timeout)["rows"]

    def wait_for_rows(self, query: str, expected: list[list[Any]], timeout: float = 60) -> None:
        def matches() -> bool:
            rows = self.rows(query)
            assert rows == expected, f"{len(rows)} rows, {rows[:5]}, not {expected[:5]}"
            return True

        wait_until(matches, query, timeout)

    def chain(self, source: str = "s01") -> Any:
        """Its entry in /status, on the first office node that is up."""
        chains = next(node for node in self.office if node.up).status()["chains"]
        return next(chain for chain in chains if chain["source"] == source)

    def wait_for_state(self, source: str, state: str, timeout: float = 60) -> Any:
        def reached() -> Any:
            chain = self.chain(source)
            assert chain["state"] == state, chain
            return chain

        return wait_until(reached, f"{source} {state}", timeout)

    def replicas(self, source: str = "s01") -> list[Node]:
        urls = self.chain(source)["replicas"]
        return [node for node in self.office if node.http in urls]

    def last_replica(self, source: str = "s01") -> Node:
        """Kills two replicas, and waits until the office can do without the third as well."""
        *lost, last = replicas = self.replicas(source)
        others = [node for node in self.office if node not in replicas]
        for node in others:  # so that none makes a new copy
            (node.data / "chains").mkdir(exist_ok=True)
            (node.data / "chains" / source).touch()
        for node in lost:
            node.kill()

        def has_four_keepers(node: Node) -> bool:
            return re.findall("keepers are (.*)", node.log.read_text())[-1].count(",") == 3

        wait_until(lambda: all(map(has_four_keepers, others)), "four keepers")
        return last

    def wait_current(self, plant: Substation, timeout: float = 60) -> None:
        """Waits until the office has all that `plant` has saved. Adds a sample to db "harness"."""
        mark = time.time_ns()
        plant.write(f"mark value=1 {mark}", db="harness")
        where = f"source = '{plant.name}' AND db = 'harness' AND time_ns = {mark}"
        self.wait_for_rows(f"SELECT count(*) FROM samples WHERE {where}", [[1]], timeout)
