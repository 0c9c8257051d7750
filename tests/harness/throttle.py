"""A slow port without root: a TCP proxy whose connections share one rate."""

import asyncio
import contextlib
import socket
import threading

PIECE_BYTES = 16 << 10


class Throttle:
    """Passes what flows into the local port `port` on to `to_port`. Answers flow back freely.

    With `queue_s`, all connections wait in one queue of that length, as behind a traffic shaper.
    """

    def __init__(self, port: int, to_port: int, bytes_per_s: float, queue_s: float = 0):
        self._listener = socket.create_server(("127.0.0.1", port))
        self._to_port = to_port
        self._bytes_per_s = bytes_per_s
        self._turn = asyncio.Lock()  # first come, first served, so no connection starves another
        self._queue_s = queue_s
        self._queue_ends_at = 0.0
        self._stop = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve()))

    def __enter__(self) -> "Throttle":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    async def _serve(self) -> None:
        server = await asyncio.start_server(self._connect, sock=self._listener)
        await asyncio.to_thread(self._stop.wait)
        server.close()

    async def _connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            answers, onward = await asyncio.open_connection("127.0.0.1", self._to_port)
            await asyncio.gather(
                self._copy(reader, onward, True), self._copy(answers, writer, False)
            )

    async def _copy(
        self, reader: asyncio.StreamReader, to: asyncio.StreamWriter, slow: bool
    ) -> None:
        with contextlib.closing(to), contextlib.suppress(OSError):
            while piece := await reader.read(PIECE_BYTES):
                if slow and self._queue_s:
                    await self._enqueue(piece, to)
                    continue
                if slow:
                    async with self._turn:
                        await asyncio.sleep(len(piece) / self._bytes_per_s)
                to.write(piece)
                await to.drain()

    async def _enqueue(self, piece: bytes, to: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        self._queue_ends_at = max(self._queue_ends_at, loop.time()) + len(piece) / self._bytes_per_s
        loop.call_at(self._queue_ends_at, to.write, piece)
        await asyncio.sleep(self._queue_ends_at - loop.time() - self._queue_s)
