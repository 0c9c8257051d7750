#!/usr/bin/python3
"""What an office's machines can take: run it on all of them at once.

Each sends bare TCP to all the others at the same time, and then writes and syncs a file. Prints the
megabytes a second into this machine and onto its disk.
"""

import argparse
import concurrent.futures
import os
import socket
import tempfile
import time

BLOCK = os.urandom(1 << 20)
SECONDS = 10
FILE_BLOCKS = 2048


def send(host: str, port: int, until: float) -> None:
    with socket.create_connection((host, port)) as connection:
        while time.time() < until:
            connection.sendall(BLOCK)


def receive(listener: socket.socket, until: float) -> int:
    total, buffer = 0, bytearray(len(BLOCK))
    with listener.accept()[0] as connection:
        while size := connection.recv_into(buffer):
            total += size if time.time() < until else 0
    return total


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
    parser.add_argument("others", nargs="+", help="the other machines")
    parser.add_argument("--at", type=float, required=True, help="the Unix time to begin")
    parser.add_argument("--port", type=int, default=8085)
    parser.add_argument("--dir", required=True, help="on the data disk")
    options = parser.parse_args()
    until = options.at + SECONDS
    with (
        socket.create_server(("", options.port)) as listener,
        concurrent.futures.ThreadPoolExecutor(2 * len(options.others)) as pool,
    ):
        time.sleep(options.at - time.time())
        sending = [pool.submit(send, host, options.port, until) for host in options.others]
        receiving = [pool.submit(receive, listener, until) for _ in sending]
        received = sum(one.result() for one in receiving)
    disk = disk_bytes_per_s(options.dir)
    print(f"network {received / SECONDS / 1e6:.0f} MB/s, disk {disk / 1e6:.0f} MB/s")


if __name__ == "__main__":
    main()
