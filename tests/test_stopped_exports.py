"""`weir query --output` cleans up when it is stopped."""

import signal
import subprocess

import pytest

from harness import BINARY, wait_until


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
def test_a_stopped_export_leaves_no_file(shared_cluster, tmp_path, name):
    command = [BINARY, "query", *shared_cluster.office[0].target, "--output", tmp_path / name]
    with subprocess.Popen([*command, "FROM range(10000000000000)"]) as export:
        try:
            wait_until(lambda: any(tmp_path.iterdir()), "the export to begin")
        finally:
            export.terminate()
    assert export.returncode == -signal.SIGTERM
    assert not list(tmp_path.iterdir())
