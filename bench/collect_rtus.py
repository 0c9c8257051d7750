#!/usr/bin/python3
"""One collector, many RTUs of IEC 104, and a plant of three nodes.

Prints the collector's processor time while the plant is up, and how fast it empties its spool after
the plant has been down. Fails unless the plant then has every value that was acknowledged.
"""

import argparse
import asyncio
import contextlib
import functools
import random
import struct
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, wait_until  # noqa: E402
from harness.collect_service import Collector  # noqa: E402
from trial import Meter  # noqa: E402

OBJECTS_IN_FRAME, POINTS, WINDOW = 30, 90, 12


class Rtus:
    """Each sends floats with no time tag, within the standard's window. A few are far busier."""

    def __init__(self, count: int, values_per_s: float):
        weights = [1 / (rank + 10) for rank in range(count)]
        self.rates = [values_per_s / OBJECTS_IN_FRAME * w / sum(weights) for w in weights]
        self.ports: list[int] = []
        self.acknowledged = self.sent = 0
        self.is_sending = True
        self.units = [
            self.unit(first % POINTS) for first in range(0, 300 * POINTS, OBJECTS_IN_FRAME)
        ]
        threading.Thread(target=asyncio.run, args=[self.serve()], daemon=True).start()
        wait_until(lambda: len(self.ports) == count)

    @staticmethod
    def unit(first: int) -> bytes:
        objects = (
            (first + n).to_bytes(3, "little") + struct.pack("<fB", random.gauss(230, 2), 0)
            for n in range(OBJECTS_IN_FRAME)
        )
        return struct.pack("<4BH", 13, OBJECTS_IN_FRAME, 3, 0, 1) + b"".join(objects)

    async def serve(self) -> None:
        for rate in self.rates:
            server = await asyncio.start_server(
                functools.partial(self.talk, rate=rate), "127.0.0.1"
            )
            self.ports.append(server.sockets[0].getsockname()[1])
        await asyncio.Event().wait()

    async def talk(
        self, reader: asyncio.StreamReader, out: asyncio.StreamWriter, rate: float
    ) -> None:
        sent = acknowledged = heard = 0

        async def listen() -> None:
            nonlocal acknowledged, heard
            with contextlib.suppress(asyncio.IncompleteReadError, OSError):
                while frame := await reader.readexactly((await reader.readexactly(2))[1]):
                    if frame[0] % 4 == 3:
                        out.write(bytes([0x68, 4, 0x0B if frame[0] == 7 else 0x83, 0, 0, 0]))
                        continue
                    heard += frame[0] % 2 == 0
                    more = (int.from_bytes(frame[2:4], "little") // 2 - acknowledged) % 2**15
                    acknowledged += more
                    self.acknowledged += more * OBJECTS_IN_FRAME

        listening, began = asyncio.create_task(listen()), time.monotonic()
        while not listening.done():
            await asyncio.sleep(0.1)
            due = min(int((time.monotonic() - began) * rate), acknowledged + WINDOW)
            frames = b""
            while heard and self.is_sending and sent < due:
                unit = self.units[sent % len(self.units)]
                frames += (
                    struct.pack("<BBHH", 0x68, 4 + len(unit), sent * 2 % 2**16, heard * 2) + unit
                )
                sent += 1
                self.sent += OBJECTS_IN_FRAME
            out.write(frames)


def run(options: argparse.Namespace, folder: Path, cluster: Cluster) -> None:
    plant, rtus = cluster.substations[0], Rtus(options.devices, options.rate / 2)
    settings: dict[str, object] = {}
    points = "device,address,name,tags\n"
    for number, port in enumerate(rtus.ports):
        settings |= {f"devices.d{number}.address": f"iec104://127.0.0.1:{port}/1"}
        settings |= {f"devices.d{number}.zone": "UTC"}
        points += "".join(f"d{number},{at},volts,point={at}\n" for at in range(POINTS))
    with Collector(folder, plant, settings, points) as collector:
        time.sleep(3)
        meter, before = Meter([collector]), rtus.acknowledged
        time.sleep(options.seconds)
        meter.look()
        samples = 2 * (rtus.acknowledged - before)
        print(f"{samples / options.seconds:,.0f} samples/s from {options.devices} devices:")
        print(meter.describe([collector], samples, options.seconds))

        for node in plant.nodes:
            node.kill()
        before = rtus.acknowledged
        time.sleep(options.outage)
        waiting, samples = collector.status()["waiting_bytes"], 2 * (rtus.acknowledged - before)
        on_disk = sum(file.stat().st_size for file in collector.data.rglob("*"))
        print(f"{samples:,} samples wait: {waiting / 1e6:.0f} MB, {on_disk / 1e6:.0f} on disk")
        for node in plant.nodes:
            node.start(wait=False)
        plant.leader()
        began = time.monotonic()
        wait_until(lambda: bool(collector.status()["waiting_bytes"] < 2e6), "an empty spool", 3600)
        took = time.monotonic() - began
        print(f"emptied in {took:.1f} s, or {took * 3600 / options.outage:.0f} s for an hour")

        rtus.is_sending = False
        wait_until(lambda: rtus.acknowledged == rtus.sent, "the last acknowledgements")
        count = "SELECT count(*) FROM samples WHERE field = 'value'"
        wait_until(lambda: bool(plant.nodes[0].sql(count)["rows"] == [[rtus.sent]]), "every value")
        print(f"all {rtus.sent:,} values are saved")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=200)
    parser.add_argument("--rate", type=int, default=150_000, help="a value and its quality are two")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--outage", type=int, default=120, help="seconds")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder, "site")) as cluster:
        run(options, Path(folder), cluster)


if __name__ == "__main__":
    main()
