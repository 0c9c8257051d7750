"""`weir collect --config`, as a service that a test can kill and start again."""

import json
import socket
import subprocess
from pathlib import Path

from harness.cluster import Substation
from harness.node import Node
from harness.program import BINARY

TOKEN = "a-token-for-the-collectors-port"


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Collector(Node):
    """`settings` are by their dotted keys, and `points` is the point list."""

    def __init__(self, folder: Path, plant: Substation, settings: dict, points: str = ""):
        address, self.config = f"127.0.0.1:{free_port()}", folder / "collect.toml"
        for name, secret in (("plant.token", plant.nodes[0].token), ("own.token", TOKEN)):
            (folder / name).touch(0o600)
            (folder / name).write_text(secret)
        (folder / "points.csv").write_text(points or "device,address,name\n")
        own = {"name": "c1", "urls": [node.http for node in plant.nodes], "db": folder.name}
        own |= {"token_file": "plant.token", "spool": "spool", "points": "points.csv"}
        own |= {"listen": address, "listen_token_file": "own.token"}
        settings = {f"collect.{key}": value for key, value in own.items()} | settings
        self.config.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        command = [str(BINARY), "collect", "--config", str(self.config)]
        entry = {"http": f"http://{address}", "command": command}
        super().__init__(entry | {"data": folder / "spool", "log": folder / "log"}, TOKEN)

    def __enter__(self) -> "Collector":
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        print(self.log_tail())

    def alarms(self) -> set[str]:
        return {alarm["code"] for alarm in self.status()["alarms"]}

    def check(self) -> subprocess.CompletedProcess[str]:
        command = [BINARY, "check", "--config", self.config]
        return subprocess.run(command, capture_output=True, text=True)
