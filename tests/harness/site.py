"""Nodes from the folders that `weir init` writes, on this machine."""

import random
import socket
import tomllib
from pathlib import Path

from harness.node import Node
from harness.program import BINARY

_BLOCKS = range(2100, 8000, 20)
_HOSTS_PER_BLOCK = 6
_guards: list[socket.socket] = []


def _free_block() -> list[str]:
    for first in random.SystemRandom().sample(_BLOCKS, len(_BLOCKS)):
        try:
            # Listening on a block's first port keeps other tests off it, until `release_hosts`.
            _guards.append(socket.create_server(("127.0.0.1", first)))
            for port in range(first + 1, first + 20):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return [f"127.0.0.1:{first + 1 + 3 * index}" for index in range(_HOSTS_PER_BLOCK)]
    raise AssertionError("no free ports")


def free_hosts(count: int) -> str:
    """For --hosts, on ports below those of demos and outgoing connections."""
    hosts = [host for _ in range(0, count, _HOSTS_PER_BLOCK) for host in _free_block()]
    return ",".join(hosts[:count])


def release_hosts() -> None:
    """Lets other tests have all that `free_hosts` has given. A whole run needs more than exist."""
    while _guards:
        _guards.pop().close()


def site_nodes(site: Path, role: str, binary: Path = BINARY) -> list[Node]:
    """Not yet started, and spoken to with the site's admin token."""
    token = (site / "admin.token").read_text().strip()
    authority = site / "authority.crt" if (site / "authority.crt").exists() else None
    nodes = []
    for config in sorted(site.glob("*/weir.toml")):
        settings = tomllib.loads(config.read_text())["node"]
        entry = {
            "http": f"{'https' if authority else 'http'}://{settings['listen']}",
            "command": [str(binary), role, "--config", str(config)],
            "data": config.parent / settings["data"],
            "log": config.with_suffix(".log"),
        }
        nodes.append(Node(entry, token, authority))
    return nodes
