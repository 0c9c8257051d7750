"""Measures one chain's lag as a client sees it, and checks that no read goes backward."""

import multiprocessing
import multiprocessing.connection
import multiprocessing.synchronize
import random
import threading
import time
from dataclasses import dataclass, field

from harness.cluster import Cluster, Substation
from harness.node import Connection, Node

POLL_PAUSE_S = 0.01
PATIENCE_AFTER_STOP_S = 60


@dataclass
class ProbeResult:
    lags_s: list[float] = field(default_factory=list)
    acknowledged_at: list[float] = field(default_factory=list)  # on time.monotonic()
    never_seen: int = 0
    reads: int = 0
    failed_reads: int = 0
    backward: list[str] = field(default_factory=list)

    def quantile_s(self, share: float) -> float:
        return sorted(self.lags_s)[min(int(share * len(self.lags_s)), len(self.lags_s) - 1)]


class _Prober:
    """Marks are written at their own pace, seen or not, so a long wait counts many times."""

    def __init__(self, office: list[Node], plant: Substation, marks_per_s: float):
        self.readers = [node.connect(timeout=5) for node in office]
        self.writers = [node.connect(timeout=5) for node in plant.nodes]
        self.source = plant.name
        self.marks_per_s = marks_per_s
        self.marks: list[tuple[int, float]] = []  # the sample's time, and when it was acknowledged
        self.position = 0
        self.result = ProbeResult()

    def write_marks(self, stop: multiprocessing.synchronize.Event) -> None:
        mark = 0
        while not stop.wait(random.uniform(0, 2 / self.marks_per_s)):
            mark = max(mark + 1, time.time_ns())
            line = f"mark value=1 {mark}"
            try:
                if self.writers[0].request("POST", "/write?db=probe", line).status == 204:
                    self.marks.append((mark, time.monotonic()))
                    continue
            except OSError:
                pass
            self.writers.append(self.writers.pop(0))

    def read_marks(self, reader: Connection) -> None:
        """Asks from the last mark that any node has shown, which must still be there."""
        result, seen = self.result, len(self.result.lags_s)
        floor = self.marks[max(seen - 1, 0)][0]
        where = f"source = '{self.source}' AND db = 'probe' AND time_ns >= {floor}"
        result.reads += 1
        try:
            answer = reader.request("POST", "/sql", f"SELECT time_ns FROM samples WHERE {where}")
            body = answer.ok().json()
        except (OSError, AssertionError):
            result.failed_reads += 1
            return
        now, shown = time.monotonic(), {row[0] for row in body["rows"]}
        position = body["sources"][self.source]["position"]
        if position < self.position or (seen > 0 and floor not in shown):
            result.backward.append(f"position {position} after {self.position}, mark {floor}")
        self.position = max(position, self.position)
        for mark, acknowledged in self.marks[seen:]:
            if mark in shown:
                result.lags_s.append(max(now - acknowledged, 0))
                result.acknowledged_at.append(acknowledged)
                continue
            if max(shown, default=0) > mark:
                result.backward.append(f"mark {mark} is skipped at position {position}")
            break

    def run(
        self, stop: multiprocessing.synchronize.Event, out: multiprocessing.connection.Connection
    ) -> None:
        writer = threading.Thread(target=self.write_marks, args=(stop,))
        writer.start()
        deadline = 0.0
        while writer.is_alive() or (self.waiting() and time.monotonic() < deadline):
            if writer.is_alive():
                deadline = time.monotonic() + PATIENCE_AFTER_STOP_S
            if self.waiting():
                self.read_marks(random.choice(self.readers))
            time.sleep(POLL_PAUSE_S)
        self.result.never_seen = self.waiting()
        out.send(self.result)

    def waiting(self) -> int:
        return len(self.marks) - len(self.result.lags_s)


class Probe:
    """Writes marks to db "probe", and reads them from office nodes at random, in its own process.

    A lag runs from the 204 to the end of the first query that shows the mark, so it errs high.
    """

    def __init__(self, cluster: Cluster, plant: Substation, marks_per_s: float = 5):
        self._stop = multiprocessing.Event()
        self._result, out = multiprocessing.Pipe(duplex=False)
        prober = _Prober(cluster.office, plant, marks_per_s)
        self._process = multiprocessing.Process(target=prober.run, args=(self._stop, out))
        self._process.start()
        out.close()

    def __enter__(self) -> "Probe":
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.join()

    def request_stop(self) -> None:
        self._stop.set()

    def finish(self) -> ProbeResult:
        """Fails unless every mark arrived, and every read showed a prefix that never shrank."""
        self.request_stop()
        result: ProbeResult = self._result.recv()
        assert not result.backward, result.backward[:5]
        assert result.lags_s and not result.never_seen, f"{result.never_seen} marks never arrived"
        return result
