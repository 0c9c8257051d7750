"""A stand-in for Telegraf's `influxdb_v2` output, and HAProxy as the manual sets it up."""

import contextlib
import re
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Substation
from harness.node import Connection
from harness.program import ROOT, wait_until, weir
from harness.site import free_hosts, site_nodes

HAPROXY = Path("/usr/sbin/haproxy")


def _block(page: str, language: str, word: str) -> str:
    blocks: list[str] = re.findall(rf"```{language}\n(.*?)```", (ROOT / page).read_text(), re.S)
    return next(block for block in blocks if word in block)


@contextlib.contextmanager
def balanced_plant(folder: Path) -> Iterator[tuple[Substation, str]]:
    """A plant under TLS whose files go nowhere, and the URL of its balancer."""
    *hosts, front = free_hosts(4).split(",")
    site = ["--dir", folder / "s01", "--data", folder / "data", "--hosts", ",".join(hosts)]
    weir("init", "plant", "--source", "s01", "--outbox", folder / "outbox", *site)
    nodes = site_nodes(folder / "s01", "plant")
    config = _block("docs/use/writing.md", "haproxy", "listen").replace("127.0.0.1:8186", front)
    config = config.replace("/etc/haproxy/authority.crt", str(folder / "s01/authority.crt"))
    for number, host in enumerate(hosts, 1):
        config = config.replace(f"p{number}:8086", host)
    (folder / "haproxy.cfg").write_text(config)
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.callback(node.kill)
            node.start()
        command = [str(HAPROXY), "-q", "-db", "-f", str(folder / "haproxy.cfg")]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        url = f"http://{front}"
        wait_until(lambda: Connection(url, None).request("GET", "/health").ok(), "the balancer")
        yield Substation("s01", nodes, nodes[0]), url


class Collector(threading.Thread):
    """Sends whole batches one at a time. After a failure it waits for the next flush."""

    def __init__(self, url: str, token: str, lines_per_s: int, flush_s: float | None = None):
        super().__init__()
        agent = tomllib.loads(_block("docs/install.md", "toml", "[agent]"))["agent"]
        self.batch = agent["metric_batch_size"]
        self.flush_s = flush_s or float(agent["flush_interval"].removesuffix("s"))
        self.connection = Connection(url, token, timeout=5)
        self.lines_per_s = lines_per_s
        self.saved = self.waiting_max = self.batches_since_failure = 0
        self.ending = threading.Event()

    def __enter__(self) -> "Collector":
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.ending.set()
        self.join()

    def saves(self, count: int) -> bool:
        numbers = range(self.saved, self.saved + count)
        body = "\n".join(f"m,s={n % 40_000} v={n}i {n}" for n in numbers)
        with contextlib.suppress(OSError):
            return self.connection.request("POST", "/api/v2/write?bucket=scada", body).status == 204
        return False

    def run(self) -> None:
        began = time.monotonic()
        while not self.ending.is_set():
            waiting = int((time.monotonic() - began) * self.lines_per_s) + 1 - self.saved
            self.waiting_max = max(self.waiting_max, waiting)
            saved = self.saves(min(waiting, self.batch))
            self.saved += min(waiting, self.batch) if saved else 0
            self.batches_since_failure = self.batches_since_failure + 1 if saved else 0
            if not saved or waiting <= self.batch:
                self.ending.wait(self.flush_s - (time.monotonic() - began) % self.flush_s)

    def check(self, plant: Substation) -> None:
        """After its end: the plant has each line that was acknowledged."""
        query = f"SELECT count(*) FROM samples WHERE int_value = time_ns AND time_ns < {self.saved}"
        assert wait_until(lambda: plant.leader().sql(query))["rows"] == [[self.saved]]
