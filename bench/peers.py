"""Debian's VictoriaMetrics and InfluxDB, on loopback and on given cores."""

import contextlib
import subprocess
import urllib.parse
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import Connection, free_hosts, wait_until


@dataclass
class Peer:
    pid: int
    url: str
    http: Connection


def pinned(cores: list[int]) -> list[str]:
    return ["/usr/bin/taskset", "-c", ",".join(map(str, cores))]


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
def victoria(folder: Path, cores: list[int]) -> Iterator[Peer]:
    address = free_hosts(1)
    options = [f"-storageDataPath={folder}/victoria", f"-httpListenAddr={address}"]
    with _server(["/usr/bin/victoria-metrics", *options], address, cores) as peer:
        yield peer


def influx_path(query: str) -> str:
    return "/query?" + urllib.parse.urlencode({"db": "load", "epoch": "ns", "q": query})


@contextlib.contextmanager
def influx(folder: Path, cores: list[int]) -> Iterator[Peer]:
    """With an empty database, `load`."""
    address, backup_address = free_hosts(2).split(",")
    config = folder / "influxdb.conf"
    config.write_text(
        f'reporting-enabled = false\nbind-address = "{backup_address}"\n'
        f'[meta]\ndir = "{folder}/meta"\n[data]\ndir = "{folder}/tsm"\nwal-dir = "{folder}/wal"\n'
        f'[monitor]\nstore-enabled = false\n[http]\nbind-address = "{address}"\n'
        "log-enabled = false\n"
    )
    with _server(["/usr/bin/influxd", "-config", str(config)], address, cores) as peer:
        peer.http.request("POST", influx_path("CREATE DATABASE load")).ok()
        yield peer
