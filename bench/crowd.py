#!/usr/bin/python3
"""Many writers of large requests at once: the peak memory of each plant node.

Each shape strains another limit on a request. Every answer must be 204 or 503.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import gzip
import random
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Node  # noqa: E402
from harness.lone_plant import LonePlant  # noqa: E402

FIELDS = ",".join(f"{name}=1" for name in "abcdefghijklmnopqrstuvwxyz")
SHAPES: dict[str, Callable[[int], str]] = {
    "typical": lambda n: f"volts,bay={n % 4000} value={n * 7919 % 100003 / 100} {10**18 + n}\n",
    "short": lambda n: f"m v={n % 10} {n}\n",
    "fields": lambda n: f"m {FIELDS.replace('=1', '=t')} {n}\n",
    "texts": lambda n: f'm v="{n:x}" {n}\n',
    "noise": lambda n: f'm v="{random.randbytes(600).hex()}" {n}\n',
    "series": lambda n: f"volts,sensor={n} value=1.5 {n}\n",
}
# Batches of about 1,000 lines from Telegraf's older output, which may pass those limits.
TELEGRAF_SHAPES: dict[str, Callable[[int], str]] = {
    "logs": lambda n: f'm v="{random.randbytes(15_000).hex()}" {n}\n',
    "wide": lambda n: f"m {','.join(f'f{field}=t' for field in range(4000))} {n}\n",
    "states": lambda n: "m " + ",".join(f'f{k}="{n}.{k}"' for k in range(2000)) + f" {n}\n",
}
SHAPES |= TELEGRAF_SHAPES
# As many as one request may have.
LINES_MAX = {"fields": 2_000_000 // 26, "texts": 249_999, "series": 250_000, "noise": 6_900}


def body_of(shape: str, size: int) -> bytes:
    lines: list[str] = []
    total = 0
    while total < size and len(lines) < LINES_MAX.get(shape, 2_000_000):
        lines.append(SHAPES[shape](len(lines)))
        total += len(lines[-1])
    return "".join(lines).encode()


def write_until(node: Node, body: bytes, headers: dict[str, str], end: float) -> list[int]:
    statuses = []
    while time.monotonic() < end:
        # A node that answers 503 before it has read the body may hang up on the rest.
        with contextlib.suppress(ConnectionError):
            statuses.append(node.post("/write", body, headers=headers, timeout=60).status)
        time.sleep(0.2)
    return statuses


def run(shape: str, options: argparse.Namespace) -> None:
    body = body_of(shape, int(options.megabytes * 1e6))
    headers = {"Content-Encoding": "gzip"} if options.gzip else {}
    if shape in TELEGRAF_SHAPES:
        headers["User-Agent"] = "Telegraf/1.33.0"
    body = gzip.compress(body, 1) if options.gzip else body
    with tempfile.TemporaryDirectory() as name, LonePlant(Path(name)) as plant:
        plant.start()
        nodes = [plant.leader(), *plant.followers()]
        end = time.monotonic() + options.seconds
        with concurrent.futures.ThreadPoolExecutor(options.writers) as pool:
            writers = [
                pool.submit(write_until, nodes[n % options.nodes], body, headers, end)
                for n in range(options.writers)
            ]
        statuses = collections.Counter(s for writer in writers for s in writer.result())
        peaks = [node.peak_memory_bytes() // 10**6 for node in nodes]
        print(f"{shape:8} peak MB {peaks}, answers {dict(statuses)}", flush=True)
        assert statuses[204] > 0 and set(statuses) <= {204, 503}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=list(SHAPES))
    parser.add_argument("--writers", type=int, default=48)
    parser.add_argument("--megabytes", type=float, default=30)
    parser.add_argument("--nodes", type=int, default=3, help="how many take the writes")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--gzip", action="store_true")
    options = parser.parse_args()
    for shape in options.shapes:
        run(shape, options)


if __name__ == "__main__":
    main()
