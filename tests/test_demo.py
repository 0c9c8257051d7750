"""`weir demo` keeps its side of the interface."""

import json
import signal
import subprocess
from pathlib import Path

from harness import BINARY, wait_until, weir


def test_every_node_is_described_and_wants_the_token(cluster):
    assert [len(cluster.office), len(cluster.substations[0].nodes)] == [6, 3]
    for node in cluster.nodes():
        assert node.data.is_relative_to(cluster.folder)
        command = Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[:-1]
        assert command == node.command
        assert node.get("/metrics").status == 200
        assert node.get("/metrics", token="").status == 401
    assert all(node.pg.startswith("postgresql://") for node in cluster.office)
    assert cluster.rows("SELECT count(*) FROM samples") == [[0]]


def test_it_restarts_nothing_stops_everything_and_resumes(cluster):
    cluster.substations[0].write("volts value=230.1 1")
    cluster.office[5].kill()
    cluster.wait_for_rows("SELECT value FROM samples", [[230.1]])
    assert "another process" in weir("demo", "--dir", cluster.folder, check=False).stderr
    listed = json.loads((cluster.folder / "cluster.json").read_text())
    assert not Path(f"/proc/{listed['office'][5]['pid']}").exists()

    before = [(node.http, node.token) for node in cluster.nodes()]
    cluster.office[0].pause()
    cluster.process.send_signal(signal.SIGINT)
    assert cluster.process.wait(timeout=30) == 0
    assert not any(node.running() for node in cluster.nodes())

    refused = weir("demo", "--dir", cluster.folder, "--substations", 3, check=False)
    assert "--substations 1" in refused.stderr
    cluster.start()
    assert [(node.http, node.token) for node in cluster.nodes()] == before
    assert cluster.rows("SELECT value FROM samples") == [[230.1]]


def test_a_mistake_is_named_and_nothing_is_left_running(tmp_path):
    unknown = weir("demo", "--dir", tmp_path, "--set", "budget.los=0.1", check=False)
    assert unknown.returncode == 1 and "budget.los: no such setting" in unknown.stderr
    impossible = weir("demo", "--dir", tmp_path, "--set", "budget.loss=2", check=False)
    assert impossible.returncode == 1 and "budget.loss" in impossible.stderr
    assert not (tmp_path / "cluster.json").exists()


def test_the_query_that_it_prints_shows_its_load(tmp_path):
    output = tmp_path / "output"
    with output.open("w") as out:
        command = [
            BINARY,
            "demo",
            "--dir",
            tmp_path / "new/demo",
            "--rate",
            "500",
            "--drop",
            "0.01",
        ]
        demo = subprocess.Popen(command, stdout=out)
    try:
        wait_until(lambda: "rebuilt" in output.read_text(), "table", 120)
        curl = output.read_text().partition("Ask the office:\n")[2].partition("  psql")[0]

        def sources():
            answer = subprocess.run(curl, shell=True, capture_output=True, check=True).stdout
            return sorted(row[0] for row in json.loads(answer)["rows"])

        wait_until(lambda: sources() == ["s01", "s02"])
    finally:
        demo.terminate()
        demo.wait()


def test_the_generator_prints_its_lines_when_the_url_is_a_dash():
    lines = weir("generate", "--url", "-", "--rate", 1000, "--duration", "1s").stdout.splitlines()
    assert len(lines) > 100 and all(line.rpartition(" ")[2].isdigit() for line in lines)
