"""Those of the README's known issues that have no better place. Each is expected to fail."""

import subprocess
import time

import pytest
from test_postgresql import psql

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


@known_bug("over PostgreSQL, some forms answer as in DuckDB, or fail")
@pytest.mark.parametrize(
    "statement, answer",
    [
        ("SELECT 7 / 2", "3"),
        ("SELECT 1e-12::float8::numeric > 0", "t"),
        ("SELECT INTERVAL (n) HOUR FROM (VALUES (0.5), (0.5)) t(n) LIMIT 1", "00:30:00"),
        ("SELECT count(*) FROM series WHERE field = 'v' AND tags->>'bay' = '7'", "1"),
        ("SELECT generate_series(1, 2) ORDER BY generate_series(1, 2) DESC", "2\n1"),
        ("SELECT extract(epoch FROM now()) * 1000::numeric * 1000::numeric > 0", "t"),
        ("SET TimeZone = 'GMT+05:30'", "SET"),
        ("COPY (SELECT '=1+1') TO STDOUT (FORMAT csv)", "'=1+1"),
    ],
)
def test_a_statement_means_what_a_user_of_postgresql_expects(shared_cluster, statement, answer):
    plant, url = shared_cluster.substations[0], shared_cluster.office[0].pg
    plant.write("feeder,bay=7 v=1 1")
    shared_cluster.wait_current(plant)
    assert psql(url, "SELECT count(*) FROM series WHERE tags['bay'] = '7'") == "1\n"
    done = subprocess.run(["psql", "-XAt", url, "-c", statement], capture_output=True, text=True)
    expect(done.stdout.strip() == answer, done.stdout + done.stderr)


@known_bug("after an internal error of DuckDB's, the next statement may get 503", strict=False)
def test_one_statements_internal_error_does_not_fail_the_next(shared_cluster):
    node = shared_cluster.office[0]
    for _ in range(20):
        node.post("/sql", "SELECT date_part(u, now()) FROM (VALUES ('hour'), ('epoch')) t(u)")
        answer = node.post("/sql", "SELECT 1")
        expect(answer.status == 200, answer.text)
