"""A diode with an HTTP upload port, which can leave one upload unanswered."""

import http.server
import select
import socket
import threading

from harness.node import Node
from harness.program import wait_until


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "HangingDiode"

    def do_GET(self) -> None:
        self._answer(204)

    def do_PUT(self) -> None:
        diode = self.server
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if diode.hangs_wanted.acquire(blocking=False):
            diode.hanging = self.connection
            diode.closing.wait()
            self.close_connection = True
        else:
            self._answer(diode.relay.request("PUT", self.path, body).status)

    def _answer(self, status: int) -> None:
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *arguments: object) -> None:
        pass


class HangingDiode(http.server.ThreadingHTTPServer):
    """Passes files on to `relay`, all but the one that hangs. Ends with its `with` block."""

    def __init__(self, relay: Node):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.relay = relay
        self.hangs_wanted = threading.Semaphore(0)
        self.hanging: socket.socket | None = None
        self.closing = threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def hang_next_upload(self) -> None:
        """Returns once one hangs."""
        self.hangs_wanted.release()
        wait_until(lambda: self.hanging, "an upload")

    def upload_still_hangs(self) -> bool:
        """A sender that gives up closes the connection, which makes it readable."""
        assert self.hanging
        return not select.select([self.hanging], [], [], 0)[0]

    def server_close(self) -> None:
        self.closing.set()
        self.shutdown()
        super().server_close()
