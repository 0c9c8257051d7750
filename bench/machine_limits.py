#!/usr/bin/python3
"""What an office's machines can take: run it on all of them at once.

Each sends bare TCP to the machines that it names, and prints the megabytes a second that it got
from each sender. To stand in for a diode, run it on a plant's machine with --mbit. With --dir, it
then writes and syncs a file.
"""

import argparse
import collections
import contextlib
import os
import socket
import tempfile
import threading
import time

BLOCK = os.urandom(1 << 20)
SECONDS = 10
FILE_BLOCKS = 2048


def send(host: str, options: argparse.Namespace) -> None:
    block_s = len(BLOCK) * 8e-6 * options.flows / options.mbit
    due = options.at
    with contextlib.suppress(OSError), socket.create_connection((host, options.port)) as flow:
        while time.time() < options.at + SECONDS:
            flow.sendall(BLOCK)
            due += block_s
            time.sleep(max(due - time.time(), 0))


def receive(listener: socket.socket, until: float, reads: list[tuple[str, int]]) -> None:
    flow, (sender, _) = listener.accept()
    threading.Thread(target=receive, args=(listener, until, reads), daemon=True).start()
    buffer = bytearray(len(BLOCK))
    while (size := flow.recv_into(buffer)) and time.time() < until:
        reads.append((sender, size))


def disk_bytes_per_s(folder: str) -> float:
    with tempfile.TemporaryFile(dir=folder) as file:
        began = time.monotonic()
        for _ in range(FILE_BLOCKS):
            file.write(BLOCK)
        file.flush()
        os.fsync(file.fileno())
        return FILE_BLOCKS * len(BLOCK) / (time.monotonic() - began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("others", nargs="*", help="the machines to send to")
    parser.add_argument("--at", type=float, required=True, help="the Unix time to begin")
    parser.add_argument("--flows", type=int, default=2, help="connections to each")
    parser.add_argument("--mbit", type=float, default=float("inf"), help="at most, to each")
    parser.add_argument("--port", type=int, default=8085)
    parser.add_argument("--dir", help="on the data disk")
    options = parser.parse_args()
    until, reads = options.at + SECONDS, list[tuple[str, int]]()
    listener = socket.create_server(("", options.port))
    threading.Thread(target=receive, args=(listener, until, reads), daemon=True).start()
    time.sleep(options.at - time.time())
    for host in options.others * options.flows:
        threading.Thread(target=send, args=(host, options), daemon=True).start()
    time.sleep(until - time.time())
    totals = collections.Counter[str]()
    for sender, size in list(reads):
        totals[sender] += size
    rates = [round(total / SECONDS / 1e6) for _, total in sorted(totals.items())]
    print(f"network {sum(rates)} MB/s {rates}")
    if options.dir:
        print(f"disk {disk_bytes_per_s(options.dir) / 1e6:.0f} MB/s")


if __name__ == "__main__":
    main()
