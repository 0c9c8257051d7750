"""Those of the README's known issues that have no better place. Each is expected to fail."""

import time


from harness import wait_until
from harness.clocks import Clocks
from harness.known import expect, known_bug
from harness.lone_plant import LonePlant


@known_bug("a sample that is saved while a whole plant's clocks are days slow is never `latest`")
def test_a_whole_plant_that_was_days_slow_hides_nothing_from_latest(tmp_path):
    with LonePlant(tmp_path / "plant") as plant:
        plant.start()
        clocks = Clocks(plant.nodes, tmp_path)
        plant.write(f"breaker closed=1 {time.time_ns()}")
        assert plant.leader().sql("SELECT value FROM latest")["rows"] == [[1]]

        def set_all(ahead_s):
            clocks.set(plant.nodes, ahead_s)
            through = "SELECT complete_through_ns / 1e9 FROM chains"
            for node in plant.nodes:
                wait_until(
                    lambda: abs(node.sql(through)["rows"][0][0] - time.time() - ahead_s) < 600
                )

        set_all(-2 * 86400)
        plant.write(f"breaker closed=0 {time.time_ns()}")
        assert plant.leader().sql("SELECT count(*) FROM samples")["rows"] == [[2]]
        set_all(0)
        latest = plant.leader().sql("SELECT value FROM latest")["rows"]
        expect(latest == [[0]], f"latest is {latest}")
