"""Known issues of SQL and of `weir query`. Each is expected to fail."""

import subprocess

from harness import BINARY, wait_until
from harness.known import expect, known_bug


@known_bug("`epoch_ms(n)` is taken for a local time behind a window function")
def test_a_clock_of_utc_is_not_local_behind_a_window(shared_cluster):
    statement = """SELECT t = TIMESTAMPTZ '2024-07-01 00:00:00Z'
        FROM (SELECT max(epoch_ms(1719792000000)) OVER () AS t)"""
    response = shared_cluster.office[0].post("/sql?time_zone=Europe/Stockholm", statement)
    if "AT TIME ZONE" not in response.text:
        expect(response.ok().json()["rows"] == [[True]], response.text)


@known_bug("an export that is stopped by a signal leaves its partial file")
def test_a_stopped_export_leaves_no_file(shared_cluster, tmp_path):
    folder = tmp_path / "exports"
    folder.mkdir()
    command = [BINARY, "query", *shared_cluster.office[0].target, "--output", folder / "a.csv"]
    with subprocess.Popen([*command, "SELECT sum(hash(range)) FROM range(10000000000000)"]) as run:
        try:
            wait_until(lambda: any(folder.iterdir()), "the export to begin")
        finally:
            run.terminate()
    expect(not any(folder.iterdir()), list(folder.iterdir()))
