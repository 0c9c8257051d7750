"""A gateway that lies: the real one, behind a go-between that alters what it tells the office."""

import contextlib
import http.server
import random
import select
import ssl
import threading
from collections.abc import Iterator

from checker.faults import Fault, Storm
from checker.machines import Machines
from checker.wiring import assign
from fleet_site import host_of
from harness import Node, Substation

FIRST_PORT = 7100
REMEMBERED_MAX = 2000
TIMEOUT_S = 5
PROTOCOL = "Weir-Protocol"
# The requests that carry what a plant has made. Of `lend`, that is all that the gateway then sends.
SIGNED = {f"/door/{verb}" for verb in ("hear", "put-live", "lend", "put-sealed")}
Request = tuple[str, bytes]


class Liar(Storm):
    def __init__(
        self, plant: Substation, machines: Machines, chance: random.Random, longest_s: float
    ):
        super().__init__(f"{plant.name} liar", chance, longest_s)
        self._lie = ""
        self._earlier: list[Request] = []
        self._dice = random.Random(chance.random())
        # The router's address in the gateway's network, or the gateway's own loopback address.
        host = host_of(plant.gateway)[:-1] + "1"
        self._doors = {(host, FIRST_PORT + n): o for n, o in enumerate(machines.cluster.office)}
        urls = ",".join(f"http://{host}:{port}" for host, port in self._doors)
        assign([plant.gateway], f"offices.main.urls={urls}", "tls.plaintext=true")

    def draw(self) -> list[contextlib.AbstractContextManager[str]]:
        return [self._lying(self.chance.choice(["alter", "splice", "replay"]))]

    @contextlib.contextmanager
    def _lying(self, lie: str) -> Fault:
        self._lie = lie
        yield lie
        self._lie = ""

    def _requests_for(self, path: str, body: bytes) -> list[Request]:
        """What the office gets in the place of this one. The gateway hears the last reply."""
        if path not in SIGNED:
            return [(path, body)]
        dice, lie = self._dice, self._lie
        if len(self._earlier) < REMEMBERED_MAX:
            self._earlier.append((path, body))
        else:
            self._earlier[dice.randrange(REMEMBERED_MAX)] = (path, body)
        if lie == "replay":
            return [*dice.choices(self._earlier, k=3), (path, body)]
        at = dice.randrange(len(body))
        if lie == "alter" and dice.random() < 0.7:
            body = body[:at] + bytes([body[at] ^ 1 << dice.randrange(8)]) + body[at + 1 :]
        if lie == "splice" and dice.random() < 0.7:
            others = [old for verb, old in self._earlier if verb == path] or [body]
            body = body[:at] + (dice.choice(others)[at:] + body[at:])[: len(body) - at]
        return [(path, body)]

    def _handler_for(self, node: Node) -> type[http.server.BaseHTTPRequestHandler]:
        liar = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle(self) -> None:
                """A failure on either side closes the other."""
                with contextlib.closing(node.connect(TIMEOUT_S)) as self.office:
                    with contextlib.suppress(OSError):
                        super().handle()

            def do_POST(self) -> None:
                size = int(self.headers["Content-Length"])
                if len(body := self.rfile.read(size)) < size:
                    raise ConnectionError("the gateway hung up")
                protocol = {PROTOCOL: self.headers[PROTOCOL]}
                for path, told in liar._requests_for(self.path, body):
                    reply = self.office.request("POST", path, told, protocol)
                self.send_response_only(reply.status)
                self.send_header(PROTOCOL, reply.headers.get(PROTOCOL, ""))
                self.send_header("Content-Length", str(len(reply.body)))
                self.end_headers()
                self.wfile.write(reply.body)

            def do_GET(self) -> None:
                """A connection for the pieces of spans."""
                self.close_connection = True
                office = self.office.upgrade(self.path, self.headers["Upgrade"])
                gateway, path = self.connection, self.path.partition("?")[0]
                while True:
                    is_pending = isinstance(office, ssl.SSLSocket) and office.pending()
                    ready = [office] if is_pending else select.select([office, gateway], [], [])[0]
                    if not (data := ready[0].recv(1 << 16)):
                        return
                    if ready[0] is office:
                        gateway.sendall(data)
                    else:
                        office.sendall(b"".join(told for _, told in liar._requests_for(path, data)))

        return Handler

    @contextlib.contextmanager
    def listening(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for address, node in self._doors.items():
                server = http.server.ThreadingHTTPServer(address, self._handler_for(node))
                stack.enter_context(server)
                threading.Thread(target=server.serve_forever, daemon=True).start()
                stack.callback(server.shutdown)
            yield
