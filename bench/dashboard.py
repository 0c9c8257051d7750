"""Someone who watches one substation: three panels on the generator's data, every ten seconds."""

import random
import threading
import time

from harness import Cluster, Substation

REFRESH_S = 10
RECENT = "time > now() - INTERVAL 5 MINUTE"
PANELS = {
    "one phasor channel": f"""SELECT time, value FROM samples WHERE {{where}} AND {RECENT}
        AND key = 'phasor,bay=b00,device=d00000' AND field = 'v_a' ORDER BY time""",
    "newest of a bay": "SELECT key, field, value FROM latest WHERE {where} AND tags.bay = '{bay}'",
    "a bay's power": f"""SELECT time_bucket('1 minute', time), avg(value) FROM samples
        WHERE {{where}} AND {RECENT} AND tags.bay = '{{bay}}' AND field = 'power_kw' GROUP BY 1""",
}


class Dashboard:
    """Stays with one office node, as a browser does. An empty panel counts as a failure."""

    def __init__(self, cluster: Cluster, plant: Substation):
        self.failures = 0
        self._seconds: dict[str, list[float]] = {panel: [] for panel in PANELS}
        self._node = cluster.office[0]
        self._where = f"source = '{plant.name}' AND db = 'load'"
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._watch)
        self._thread.start()

    def __enter__(self) -> "Dashboard":
        return self

    def __exit__(self, *_: object) -> None:
        self.finish()

    def _watch(self) -> None:
        while not self._stop.wait(random.uniform(0, 2 * REFRESH_S)):
            bay = f"b{random.randrange(24):02}"
            for panel, statement in PANELS.items():
                began = time.monotonic()
                try:
                    assert self._node.sql(statement.format(where=self._where, bay=bay))["rows"]
                    self._seconds[panel].append(round(time.monotonic() - began, 4))
                except (OSError, AssertionError):
                    self.failures += 1

    def finish(self) -> dict[str, list[float]]:
        """How long each panel took each time."""
        self._stop.set()
        self._thread.join()
        return self._seconds
