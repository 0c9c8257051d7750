"""Slow networks without root: TCP proxies whose connections share one rate. No packet is lost."""

import asyncio
import contextlib
import math
import re
import socket
import threading
from collections.abc import Mapping

PIECE_BYTES = 16 << 10


class Direction:
    """With `queue_s`, all connections wait in one queue of that length, as behind a shaper."""

    def __init__(self, bytes_per_s: float = math.inf, queue_s: float = 0, delay_s: float = 0):
        self.carried_bytes = 0
        self._bytes_per_s = bytes_per_s
        self._queue_s = queue_s
        self._delay_s = delay_s
        self._free_at = 0.0

    async def copy(
        self, reader: asyncio.StreamReader, to: asyncio.StreamWriter, first: bytes = b""
    ) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.closing(to), contextlib.suppress(OSError):
            while piece := first or await reader.read(PIECE_BYTES):
                first = b""
                self.carried_bytes += len(piece)
                self._free_at = max(self._free_at, loop.time()) + len(piece) / self._bytes_per_s
                loop.call_at(self._free_at + self._delay_s, to.write, piece)
                await asyncio.sleep(self._free_at - loop.time() - self._queue_s)
                await to.drain()
            await asyncio.sleep(max(self._free_at - loop.time(), 0) + self._delay_s + 0.001)


class Proxy:
    """Each route is a local port, or 0 for any, and the one that it leads to."""

    def __init__(self, routes: list[tuple[int, int]], out: Direction, back: Direction, host: str):
        self._host = host
        self.out, self.back = out, back
        self._listeners = {far: socket.create_server((host, near)) for near, far in routes}
        self.ports = [listener.getsockname()[1] for listener in self._listeners.values()]
        self._stop = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve()))

    def __enter__(self) -> "Proxy":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def _way_back(self, request: bytes) -> Direction:
        return self.back

    async def _serve(self) -> None:
        servers = [await self._listen(far, near) for far, near in self._listeners.items()]
        await asyncio.to_thread(self._stop.wait)
        for server in servers:
            server.close()

    async def _listen(self, far_port: int, listener: socket.socket) -> asyncio.Server:
        async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
                answers, onward = await asyncio.open_connection(self._host, far_port)
                request = await reader.read(PIECE_BYTES)
                back = self._way_back(request)
                await asyncio.gather(
                    self.out.copy(reader, onward, request), back.copy(answers, writer)
                )

        return await asyncio.start_server(connect, sock=listener)


class Throttle(Proxy):
    """Stands at one node's peer port. `into` has the way into each node, by its name.

    The pieces of spans flow back to the node that asks for them, so they take the way into that
    one. Other answers flow back freely.
    """

    def __init__(self, name: str, port: int, to_port: int, into: Mapping[str, Direction]):
        super().__init__([(port, to_port)], into[name], Direction(), "127.0.0.1")
        self._into = into

    def _way_back(self, request: bytes) -> Direction:
        asker = re.match(rb"GET /pieces\?from=([^&]+)", request)
        return self._into[asker[1].decode()] if asker else self.back


class Wan(Proxy):
    """`ports` has the near end of each of `far_ports`."""

    def __init__(self, far_ports: list[int], mbit: float, round_trip_s: float, host: str):
        out, back = (Direction(mbit * 1e6 / 8, 0.05, round_trip_s / 2) for _ in range(2))
        super().__init__([(0, port) for port in far_ports], out, back, host)
