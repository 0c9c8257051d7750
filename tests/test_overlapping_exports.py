import subprocess

from harness import BINARY, wait_until, weir


def test_two_exports_to_one_file_each_publish_their_own_answer(cluster, tmp_path):
    output, slow = tmp_path / "a.csv", cluster.substations[0].followers()[0]
    slow.pause()
    try:
        first = subprocess.Popen([BINARY, "query", "SELECT 1 n", "--output", output, *slow.target])
        wait_until(lambda: list(tmp_path.glob("*.partial")), "the first export")
        weir("query", "SELECT 23456 n", "--output", output, *cluster.office[0].target)
        assert output.read_text().split() == ["n", "23456"]
    finally:
        slow.resume()
    assert first.wait() == 0
    assert output.read_text().split() == ["n", "1"]
