"""Debian's VictoriaMetrics and InfluxDB, on loopback and on given cores."""

import contextlib
import datetime
import subprocess
import urllib.parse
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import BINARY, Connection, free_hosts, wait_until


@dataclass
class Peer:
    pid: int
    url: str
    http: Connection


def pinned(cores: list[int]) -> list[str]:
    return ["/usr/bin/taskset", "-c", ",".join(map(str, cores))]


def generated(
    start_s: float, options: str, body_bytes: int, reshape: str = "cat"
) -> Iterator[bytes]:
    """Requests from `weir generate`. Unsigned values become integers, for InfluxDB 1.6."""
    start = f"{datetime.datetime.fromtimestamp(start_s, datetime.UTC):%FT%TZ}"
    script = f"{BINARY} generate --url - --start {start} {options} | sed 's/u,/i,/' | {reshape}"
    command = ["/bin/bash", "-o", "pipefail", "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        while body := process.stdout.read(body_bytes) + process.stdout.readline():
            yield body
    assert process.returncode == 0


@contextlib.contextmanager
def _server(command: list[str], address: str, cores: list[int]) -> Iterator[Peer]:
    quiet, env = subprocess.DEVNULL, {"GOMAXPROCS": str(len(cores))}
    process = subprocess.Popen([*pinned(cores), *command], env=env, stdout=quiet, stderr=quiet)
    try:
        url = f"http://{address}"
        peer = Peer(process.pid, url, Connection(url, None, timeout=600))
        wait_until(lambda: peer.http.request("GET", "/ping"), command[0])
        yield peer
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def victoria(folder: Path, cores: list[int], *more_options: str) -> Iterator[Peer]:
    address = free_hosts(1)
    options = [f"-storageDataPath={folder}/victoria", f"-httpListenAddr={address}"]
    with _server(["/usr/bin/victoria-metrics", *options, *more_options], address, cores) as peer:
        yield peer


def influx_path(query: str) -> str:
    return "/query?" + urllib.parse.urlencode({"db": "load", "epoch": "ns", "q": query})


@contextlib.contextmanager
def influx(
    folder: Path, cores: list[int], data_settings: str = "", policy: str = ""
) -> Iterator[Peer]:
    """With an empty database, `load`, whose CREATE statement ends in `policy`."""
    address, backup_address = free_hosts(2).split(",")
    config = folder / "influxdb.conf"
    config.write_text(
        f'reporting-enabled = false\nbind-address = "{backup_address}"\n'
        f'[meta]\ndir = "{folder}/meta"\n[data]\ndir = "{folder}/tsm"\nwal-dir = "{folder}/wal"\n'
        f"{data_settings}\n"
        f'[monitor]\nstore-enabled = false\n[http]\nbind-address = "{address}"\n'
        "log-enabled = false\n"
    )
    with _server(["/usr/bin/influxd", "-config", str(config)], address, cores) as peer:
        peer.http.request("POST", influx_path(f"CREATE DATABASE load {policy}")).ok()
        yield peer
