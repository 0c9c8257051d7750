"""A WAN on one machine: TCP proxies that share one rate each way, and add a round trip."""

import asyncio
import contextlib
import socket
import threading

PIECE_BYTES = 16 << 10
QUEUE_S = 0.05  # of the router before the narrow line


class Direction:
    def __init__(self, mbit: float, delay_s: float):
        self.carried_bytes = 0
        self._bytes_per_s = mbit * 1e6 / 8
        self._delay_s = delay_s
        self._free_at = 0.0

    async def copy(self, reader: asyncio.StreamReader, to: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while piece := await reader.read(PIECE_BYTES):
                self.carried_bytes += len(piece)
                self._free_at = max(self._free_at, loop.time()) + len(piece) / self._bytes_per_s
                loop.call_at(self._free_at + self._delay_s, to.write, piece)
                await asyncio.sleep(self._free_at - loop.time() - QUEUE_S)
        loop.call_at(max(self._free_at, loop.time()) + self._delay_s + 0.001, to.close)


class Wan:
    """`ports` has the near end of each of the local `far_ports`. It loses no packet."""

    def __init__(self, far_ports: list[int], mbit: float, round_trip_s: float):
        self.out, self.back = (Direction(mbit, round_trip_s / 2) for _ in range(2))
        self._listeners = {port: socket.create_server(("127.0.0.1", 0)) for port in far_ports}
        self.ports = [listener.getsockname()[1] for listener in self._listeners.values()]
        self._stop = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve()))

    def __enter__(self) -> "Wan":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    async def _serve(self) -> None:
        servers = [await self._listen(port, near) for port, near in self._listeners.items()]
        await asyncio.to_thread(self._stop.wait)
        for server in servers:
            server.close()

    async def _listen(self, far_port: int, listener: socket.socket) -> asyncio.Server:
        async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                answers, onward = await asyncio.open_connection("127.0.0.1", far_port)
                await asyncio.gather(self.out.copy(reader, onward), self.back.copy(answers, writer))
            except (OSError, asyncio.CancelledError):
                writer.close()

        return await asyncio.start_server(connect, sock=listener)
