"""Nodes from the folders that `weir init` writes, on this machine."""

import random
import socket
import tomllib
from pathlib import Path

from harness.node import Node
from harness.program import BINARY

_guards: list[socket.socket] = []


def free_hosts(count: int) -> str:
    """For --hosts: up to six nodes, on ports below those of demos and outgoing connections."""
    for first in random.SystemRandom().sample(range(6100, 8000, 20), 95):
        try:
            # Listening on a block's first port keeps other tests off it, until this process ends.
            _guards.append(socket.create_server(("127.0.0.1", first)))
            for port in range(first + 1, first + 20):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return ",".join(f"127.0.0.1:{first + 1 + 3 * index}" for index in range(count))
    raise AssertionError("no free ports")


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
