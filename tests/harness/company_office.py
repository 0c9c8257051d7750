"""An office of `weir init` under TLS, with one plant, whose settings a test chooses."""

import contextlib
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg

from harness.cluster import Cluster
from harness.node import Node
from harness.program import wait_until, weir
from harness.site import free_hosts, site_nodes

LINES = "meter,id=1 wh=10i 1000\nmeter,id=1 wh=20i 2000\nfeeder,bay=7 amps=3 1000"


def init_office(folder: Path, hosts: str, settings: dict[str, object], *more: object) -> str:
    if not (folder / "s01").exists():
        weir(
            *("init", "plant", "--dir", folder / "s01", "--hosts", free_hosts(1)),
            *("--source", "s01", "--data", folder / "data", "--outbox", folder / "diode"),
        )
    return weir(
        *("init", "office", "--dir", folder / "office", "--hosts", hosts),
        *("--data", folder / "data", "--source", folder / "s01/s01.pub", *more),
        *(part for key, value in settings.items() for part in ("--set", f"{key}={value}")),
    ).stdout


@contextlib.contextmanager
def running_office(folder: Path) -> Iterator[list[Node]]:
    """Once it shows LINES."""
    cluster = Cluster(folder)
    office, [plant] = site_nodes(folder / "office", "office"), site_nodes(folder / "s01", "plant")
    office[0].command += ["--set", f"office.landing={folder / 'diode'}"]
    cluster.office = [*office, plant]
    try:
        for node in cluster.office:
            node.start()
        wait_until(lambda: plant.post("/write", LINES).ok(), "the write")
        wait_until(lambda: len(office[-1].sql("FROM samples")["rows"]) == 3, "the rows")
        yield office
        assert not cluster.crashed()
    finally:
        cluster.stop()


def connect(node: Node, user: str, password: str, **options: Any) -> Any:
    port = (urllib.parse.urlsplit(node.http).port or 0) + 2
    usual = {"host": "127.0.0.1", "sslmode": "verify-full", "sslrootcert": node.authority}
    return psycopg.connect(
        port=port, user=user, password=password, autocommit=True, **(usual | options)
    )


def alarms_of(node: Node) -> set[str]:
    raised = (name for name, value in node.metrics().items() if value)
    return {name.split('code="')[1].split('"')[0] for name in raised if "weir_alarm{" in name}
