"""`weir generate` against one substation, and the proof that it all arrived."""

import json
import subprocess
import tempfile
from typing import Any

from harness.cluster import Cluster, Substation
from harness.program import BINARY, CLOCK


class Load:
    """Starts at once. Options are those of the command: Load(plant, rate=2000, duration="5s").

    Nothing else may write to its `db` at that substation.
    """

    def __init__(self, plant: Substation, db: str = "load", **options: object):
        self.plant = plant
        self.db = db
        self.report: Any = None
        command = [str(BINARY), "generate", "--db", db]
        command += ["--url", ",".join(node.http for node in plant.nodes)]
        if plant.nodes[0].authority:
            command += ["--ca", str(plant.nodes[0].authority)]
        for name, value in options.items():
            command += [f"--{name}"] if value is True else [f"--{name}", str(value)]
        self._output = tempfile.TemporaryFile()
        self.process = subprocess.Popen(
            command,
            stdout=self._output,
            stderr=subprocess.PIPE,
            env={"WEIR_TOKEN": plant.nodes[0].token} | CLOCK,
        )

    def __enter__(self) -> "Load":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def wait(self, timeout: float = 120) -> Any:
        """Waits for the end of its duration, and returns its report."""
        if self.report is None:
            _, errors = self.process.communicate(timeout=timeout)
            assert self.process.returncode == 0, errors.decode()
            with self._output as output:
                output.seek(0)
                self.report = json.load(output)
        return self.report

    def stop(self) -> Any:
        self.process.terminate()
        return self.wait()

    def check(self, cluster: Cluster, timeout: float = 120) -> None:
        """After the end: the office has exactly what was acknowledged, bit for bit."""
        check_report(self.wait(), self.db, self.plant, cluster, timeout)


def check_report(
    report: Any, db: str, plant: Substation, cluster: Cluster, timeout: float = 120
) -> None:
    cluster.wait_current(plant, timeout)
    where = f"source = '{plant.name}' AND db = '{db}'"
    rows = cluster.rows(report["query"].replace("{where}", where), timeout)
    found, expected = set(map(tuple, rows)), set(map(tuple, report["series"]))
    assert expected, "nothing was acknowledged"
    assert found == expected, (
        f"{plant.name}: {len(expected - found)} of {len(expected)} series differ; "
        f"acknowledged {sorted(expected - found)[:3]}, found {sorted(found - expected)[:3]}"
    )
