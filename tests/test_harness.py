"""The harness signals only the processes that it knows."""

import subprocess

from harness import Node


def test_a_node_whose_id_has_gone_to_a_stranger_kills_nothing(monkeypatch, tmp_path):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        entry = {"http": "", "command": [], "data": tmp_path, "log": tmp_path / "weir.log"}
        assert Node(entry | {"pid": stranger.pid}, "").running()
        with monkeypatch.context() as earlier:
            earlier.setattr("harness.node.started_at_tick", lambda pid: 0)
            node = Node(entry | {"pid": stranger.pid}, "")
        assert not node.running()
        node.kill()
    assert stranger.returncode == 0
