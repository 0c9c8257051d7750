"""A made-up RTU of IEC 60870-5-104. Scapy builds and reads its frames."""

import contextlib
import socket
import ssl
import threading

from scapy.contrib.scada import iec104

WINDOW = 12
SPONTANEOUS, CONFIRMED, INTERROGATED = 3, 7, 20


def unit(type_id: int, *objects: dict, cot: int = SPONTANEOUS, station: int = 1, **more: int):
    """Each object has its `address`, and Scapy's names for the rest."""
    kind = iec104.IEC104_IO_WITH_IOA_CLASSES[type_id]
    built = [
        kind(information_object_address=(one := dict(o)).pop("address"), **one) for o in objects
    ]
    return iec104.IEC104_I_Message_SingleIOA(
        type_id=type_id, cot=cot, common_asdu_address=station, io=built, **more
    )


class Rtu:
    """Keeps each of its `events` until it is acknowledged, and sends it again after a break."""

    def __init__(self, values=(), ports: int = 1, tls: ssl.SSLContext | None = None):
        self.values, self.events, self.acknowledged = list(values), [], 0
        self.received: list[bytes] = []
        self.connections = 0
        self._tls, self._lock = tls, threading.RLock()
        self._active: socket.socket | None = None
        self._under_way: list[bool] = []  # whether each frame is of an event
        self._sent = self._heard = 0
        self.servers = [socket.create_server(("127.0.0.1", 0)) for _ in range(ports)]
        scheme = "iec104+tls" if tls else "iec104"
        self.urls = [f"{scheme}://localhost:{one.getsockname()[1]}/1" for one in self.servers]
        for server in self.servers:
            threading.Thread(target=self._serve, args=[server], daemon=True).start()

    def report(self, *events) -> None:
        with self._lock, contextlib.suppress(OSError):
            self.events += events
            self._send_events()

    def hang_up(self, for_good: bool = False) -> None:
        """Ends the connection that takes the data."""
        with self._lock:
            port = self._active.getsockname()[1]
            for server in self.servers if for_good else ():
                if server.getsockname()[1] == port:
                    server.shutdown(socket.SHUT_RDWR)
            self._active.shutdown(socket.SHUT_RDWR)
            self._active = None

    def _send(self, frame, is_event: bool = False) -> None:
        frame.tx_seq_num, frame.rx_seq_num = self._sent, self._heard
        self._sent += 1
        self._under_way.append(is_event)
        self._active.sendall(bytes(frame))

    def _send_events(self) -> None:
        while self._active and len(self._under_way) < WINDOW:
            if (index := self.acknowledged + sum(self._under_way)) == len(self.events):
                return
            self._send(self.events[index], is_event=True)

    def _take(self, link: socket.socket, whole: bytes) -> None:
        self.received.append(whole)
        frame = iec104.iec104_decode(whole)
        if isinstance(frame, iec104.IEC104_U_Message):
            answer = {"startdt_con": frame.startdt_act, "testfr_con": frame.testfr_act}
            link.sendall(bytes(iec104.IEC104_U_Message(**answer)))
            if frame.startdt_act:
                self._active, self._under_way, self._sent, self._heard = link, [], 0, 0
        elif link is self._active:
            while len(self._under_way) > self._sent - frame.rx_seq_num:
                self.acknowledged += self._under_way.pop(0)
            if not isinstance(frame, iec104.IEC104_S_Message):
                self._heard += 1
                frame.cot = CONFIRMED
                self._send(frame)
                for value in self.values:
                    is_asked = (value.type_id == 15) == (frame.type_id == 101)
                    if is_asked and value.common_asdu_address == frame.common_asdu_address:
                        self._send(value)
        self._send_events()

    def _serve(self, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while link := server.accept()[0]:
                with contextlib.suppress(OSError):
                    link = self._tls.wrap_socket(link, server_side=True) if self._tls else link
                    self.connections += 1
                    with link, link.makefile("rb") as reader:
                        while len(head := reader.read(2)) == 2:
                            whole = head + reader.read(head[1])
                            with self._lock:
                                self._take(link, whole)
