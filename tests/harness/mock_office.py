"""Stands in for an office node's upload port."""

import http.server
import threading
import time


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "MockOffice"

    def do_PUT(self) -> None:
        office, name = self.server, self.path.removeprefix("/files/")
        body = self.rfile.read(int(self.headers["Content-Length"]))
        office.awake.wait()
        if office.status == 204 and self.headers["Authorization"] == f"Token {office.TOKEN}":
            office.files.append((name, body))
            office.arrived_at.setdefault(name, time.monotonic())
        self.send_response(office.status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *arguments: object) -> None:
        pass


class MockOffice(http.server.ThreadingHTTPServer):
    """Keeps what is uploaded. With `awake` cleared it answers nothing, like a paused node."""

    TOKEN = "secret"

    def __init__(self, status: int = 204):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.status = status
        self.awake = threading.Event()
        self.awake.set()
        self.clear()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def clear(self) -> None:
        self.files: list[tuple[str, bytes]] = []
        self.arrived_at: dict[str, float] = {}
