#!/usr/bin/python3
"""What `weir collect` costs for many PMUs at 50 frames a second, each on its own connection.

The plant's leader is killed halfway. Fails unless the office ends with every frame.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import BINARY, Cluster  # noqa: E402
from harness.pmu import Pmu, Unit, frame  # noqa: E402
from harness.process import process_stat  # noqa: E402

PHASORS = tuple(kind + phase for kind in "VI" for phase in "ABC1")


def run(cluster: Cluster, count: int, seconds: int) -> None:
    plant = cluster.substations[0]
    pmus = [Pmu([Unit(n, phasors=PHASORS)], stream=n) for n in range(1, count + 1)]
    bodies = [pmus[0].units[0].data(pmus[0].dice) for _ in range(9973)]
    target = ["--url", ",".join(node.http for node in plant.nodes), "--token", cluster.token]
    target += ["--spool", str(cluster.folder / f"spool-{count}")]
    leader = plant.leader()
    collector = subprocess.Popen([str(BINARY), "collect", *(pmu.url for pmu in pmus), *target])
    try:
        assert all(pmu.started.wait(60) for pmu in pmus)
        began = time.monotonic()
        for number in range(50 * seconds):
            time.sleep(max(0, began + number / 50 - time.monotonic()))
            for pmu in pmus:
                body = bodies[(number + 31 * pmu.stream) % len(bodies)]
                pmu.link.sendall(frame(0, pmu.stream, number, body))
            if number == 25 * seconds:
                leader.kill()
        frames = 50 * seconds * count
        cluster.wait_for_rows("SELECT count(*) FROM samples WHERE field = 'stat'", [[frames]])
        used = process_stat(collector.pid)
        print(f"{frames:,} frames: {(used.user_s + used.system_s) / seconds:.2f} cores")
    finally:
        collector.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pmus", type=int, default=300)
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as running:
        run(running, options.pmus, options.seconds)
