#!/usr/bin/python3
"""What a large office costs before any file or query comes: its reports and its planning.

WEIR_BINARY chooses the program.
"""

import argparse
import contextlib
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Node, free_hosts, site_nodes, wait_until  # noqa: E402
from harness.process import process_stat  # noqa: E402

SETTLE_S = 15  # until the chains count as silent, and the news of that has spread


def cpu_seconds(node: Node) -> float:
    stat = process_stat(node.pid)
    return float(stat.user_s + stat.system_s)


def make_site(folder: Path, options: argparse.Namespace) -> list[Node]:
    command: list[str | Path] = [BINARY, "init", "office", "--dir", folder / "site"]
    command += ["--data", folder / "data", "--hosts", free_hosts(options.nodes)]
    for chain in range(options.chains):
        command += ["--source", f"s{chain:03}={secrets.token_hex(32)}"]
    subprocess.run(command, check=True, capture_output=True)
    nodes: list[Node] = site_nodes(folder / "site", "office")
    return nodes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--chains", type=int, default=140)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        nodes = make_site(Path(folder), options)
        for node in nodes:
            stack.callback(node.kill)
            node.start(wait=False)

        def all_open() -> bool:
            chains = nodes[0].status()["chains"]
            return all(r["state"] == "open" for c in chains for r in c["replica_details"])

        wait_until(all_open, "open replicas")
        time.sleep(SETTLE_S)
        before = [cpu_seconds(node) for node in nodes]
        time.sleep(options.seconds)
        cores = [(cpu_seconds(n) - spent) / options.seconds for n, spent in zip(nodes, before)]
    print(f"cores a node: median {statistics.median(cores):.3f}, most {max(cores):.3f}")
    print(f"cores a chain: {sum(cores) / options.chains:.5f}")


if __name__ == "__main__":
    main()
