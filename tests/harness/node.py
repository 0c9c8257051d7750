"""One process: talking to it, and doing things to it."""

import http.client
import json
import os
import select
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.parse
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.process import peak_memory_bytes, started_at_tick
from harness.program import CLOCK, wait_until


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def text(self) -> str:
        return self.body.decode()

    def json(self) -> Any:
        return json.loads(self.body)

    def ok(self) -> "Response":
        assert 200 <= self.status < 300, f"{self.status}: {self.body[:500]!r}"
        return self


class Connection:
    """Stays open between requests, for one thread. Every failure is an OSError."""

    def __init__(
        self, url: str, token: str | None, timeout: float = 30, authority: Path | None = None
    ):
        address = urllib.parse.urlsplit(url)
        self._headers = {"Authorization": f"Token {token}"} if token else {}
        self._http = http.client.HTTPConnection(address.netloc, timeout=timeout)
        if address.scheme == "https":
            tls = ssl.create_default_context(cafile=authority)
            self._http = http.client.HTTPSConnection(address.netloc, timeout=timeout, context=tls)

    def request(
        self,
        method: str,
        path: str,
        body: str | bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Response:
        data = body.encode() if isinstance(body, str) else body
        try:
            self._http.request(method, path, data, {**self._headers, **(headers or {})})
            response = self._http.getresponse()
            return Response(response.status, response.headers, response.read())
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise ConnectionError(f"port {self._http.port} {path}: {error!r}") from error

    def upgrade(self, path: str, protocol: str) -> socket.socket:
        """Asks for another protocol. The caller reads the answer, and all that follows it."""
        headers = {**self._headers, "Connection": "Upgrade", "Upgrade": protocol}
        self._http.request("GET", path, headers=headers)
        return self._http.sock

    def connect_within(self, timeout: float) -> None:
        """Opens it if need be. The next request then has only what is left of that time."""
        deadline = time.monotonic() + timeout
        try:
            if self._http.sock is None:
                self._http.connect()
        except OSError as error:
            self.close()
            raise ConnectionError(f"port {self._http.port}: {error!r}") from error
        self._http.sock.settimeout(max(deadline - time.monotonic(), 1e-3))

    def hung_up(self) -> bool:
        """Whether the other end has closed it since the last answer."""
        if self._http.sock is None:
            return False
        watch = select.poll()
        watch.register(self._http.sock, select.POLLRDHUP)
        return bool(watch.poll(0))

    def close(self) -> None:
        self._http.close()


class Node:
    """Made from a node's entry in cluster.json. `pid` is None while it is down."""

    def __init__(self, entry: Mapping[str, Any], token: str, authority: Path | None = None):
        self.http: str = entry["http"]
        self.pg: str | None = entry.get("pg")
        self.pid = entry.get("pid")
        self.command: list[str] = entry["command"]
        self.data = Path(entry["data"])
        self.log = Path(entry["log"])
        self.folder = self.log.parent  # has weir.toml, the keys and a plant node's outbox
        self.name = self.folder.name
        self.token = token
        self.authority = authority
        self.paused = False
        self._child: subprocess.Popen[bytes] | None = None

    def __repr__(self) -> str:
        return f"{self.folder.parent.name}/{self.name}"

    @property
    def pid(self) -> int | None:
        return self._pid

    @pid.setter
    def pid(self, pid: int | None) -> None:
        self._pid, self._started_at_tick = pid, started_at_tick(pid)

    @property
    def up(self) -> bool:
        """Whether this harness has left it running."""
        return self.pid is not None and not self.paused

    @property
    def target(self) -> list[str]:
        """The options that point a `weir` command at this node."""
        return ["--url", self.http, "--token", self.token]

    def connect(self, timeout: float = 30) -> Connection:
        return Connection(self.http, self.token, timeout, self.authority)

    def request(
        self,
        method: str,
        path: str,
        body: str | bytes | None = None,
        headers: Mapping[str, str] | None = None,
        token: str | None = None,
        timeout: float = 30,
    ) -> Response:
        """One try, whatever the status. `token=""` sends none."""
        secret = self.token if token is None else token
        connection = Connection(self.http, secret, timeout, self.authority)
        try:
            return connection.request(method, path, body, headers)
        finally:
            connection.close()

    def get(self, path: str, **options: Any) -> Response:
        return self.request("GET", path, **options)

    def post(self, path: str, body: str | bytes = b"", **options: Any) -> Response:
        return self.request("POST", path, body, **options)

    def status(self) -> Any:
        return self.get("/status", timeout=5).ok().json()

    def replica_states(self) -> list[str]:
        """Of the first chain, as this office node sees them."""
        return [replica["state"] for replica in self.status()["chains"][0]["replica_details"]]

    def sql(self, query: str, timeout: float = 60) -> Any:
        """One try: {"columns", "rows", "sources"}."""
        return self.post("/sql", query, timeout=timeout).ok().json()

    def metrics(self) -> dict[str, float]:
        """By name and labels as printed, such as 'weir_relay_files_total{end="in"}'."""
        lines = self.get("/metrics").ok().text.splitlines()
        pairs = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
        return {name: float(value) for name, _, value in pairs}

    def kill(self) -> None:
        """SIGKILL. Returns once the process has gone."""
        if self.pid is None:
            return
        if self._child:
            self._child.kill()
            self._child.wait()
        elif self.running():
            os.kill(self.pid, signal.SIGKILL)
            wait_until(lambda: not self.running(), f"end of {self}")
        self.pid, self._child, self.paused = None, None, False

    def stop(self) -> None:
        """SIGTERM, as systemd sends. Returns once the process has gone."""
        self._signal(signal.SIGTERM)
        wait_until(lambda: not self.running(), f"end of {self}")
        self.kill()

    def running(self) -> bool:
        """Whether the process exists. Its id may since have gone to a stranger."""
        if self._child:
            return self._child.poll() is None
        started = started_at_tick(self.pid)
        return started is not None and started == self._started_at_tick

    def exit_code(self) -> int | None:
        """Of a process that `start` began. A signal's number is negative."""
        return self._child.poll() if self._child else None

    def obituary(self) -> str:
        """If the demo began the process, the demo has added its exit status to the log."""
        status = f" with status {self.exit_code()}" if self._child else ""
        return f"{self} has ended{status}:\n{self.log_tail()}"

    def peak_memory_bytes(self) -> int:
        return peak_memory_bytes(self.pid)

    def _signal(self, number: signal.Signals) -> None:
        assert self.pid is not None and self.running(), self.obituary()
        os.kill(self.pid, number)

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)
        self.paused = True

    def resume(self) -> None:
        self._signal(signal.SIGCONT)
        self.paused = False

    def start(self, *arguments: str, wait: bool = True, env: dict[str, str] | None = None) -> None:
        """Runs its command, with no environment but `env`, and waits until its port answers."""
        assert self.pid is None, f"{self} is running"
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(
                [*self.command, *arguments], stdout=log, stderr=log, env=env or CLOCK
            )
        self.pid = self._child.pid
        if wait:
            wait_until(lambda: not self.running() or self.get("/status"), f"start of {self}")
            assert self.running(), self.obituary()

    def restart(self, *arguments: str) -> None:
        self.kill()
        self.start(*arguments)

    def wipe(self) -> None:
        """Kills it and empties its disk."""
        self.kill()
        shutil.rmtree(self.data)
        self.data.mkdir()

    def renew(self) -> None:
        """Makes it a new machine, which does not remember that it has been part of an office."""
        self.wipe()
        (self.folder / "access").unlink(missing_ok=True)

    def back_up(self, copy: Path) -> None:
        """Kills it and copies its disk."""
        self.kill()
        shutil.copytree(self.data, copy)

    def restore(self, copy: Path) -> None:
        """Kills it and puts that copy back."""
        self.wipe()
        shutil.copytree(copy, self.data, dirs_exist_ok=True)

    def log_tail(self, lines: int = 20) -> str:
        return "\n".join(self.log.read_text(errors="replace").splitlines()[-lines:])
