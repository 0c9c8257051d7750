"""Office nodes that change their addresses, which the simulated network does not have."""

import contextlib
import tomllib

import pytest

from harness import free_hosts, site_nodes, wait_until, weir


def replace_with_itself(node, through):
    peer = tomllib.loads((node.folder / "weir.toml").read_text())["peers"][node.name]
    address = ("--peer-url", peer["url"], "--http", peer["http"])
    target = (*through.target, "--ca", through.authority)
    done = weir("node", "replace", node.name, node.name, *address, *target, check=False)
    return done.returncode == 0


def answers(node):
    return node.post("/sql", "SELECT count(*) FROM audit").status == 200


def wait_for_answers(nodes):
    wait_until(lambda: all(map(answers, nodes)), "an answer from each node")


def has_noted_all(node):
    return b"office3" in (node.data / "addresses").read_bytes()


@pytest.mark.parametrize("moving", [1, 2, 3])
def test_nodes_that_were_replaced_move_together_by_their_settings(tmp_path, moving):
    plant, site = tmp_path / "s01", tmp_path / "office"
    weir("init", "plant", "--dir", plant, "--source", "s01", "--hosts", "a", "--outbox", tmp_path)
    init = ("init", "office", "--dir", site, "--source", plant / "s01.pub")
    init += ("--data", tmp_path / "data")
    hosts = free_hosts(6).split(",")

    with contextlib.ExitStack() as stack:

        def start():
            nodes = site_nodes(site, "office")
            for node in nodes:
                stack.callback(node.kill)
                node.start()
            return nodes

        def record_addresses(nodes):
            wait_for_answers(nodes)
            for node in nodes:
                wait_until(lambda: replace_with_itself(node, nodes[0]), "a replacement")
            wait_for_answers(nodes)

        weir(*init, "--hosts", ",".join(hosts[:3]))
        # From then on their addresses come from the directory, like those of added nodes.
        record_addresses(nodes := start())
        wait_until(lambda: all(map(has_noted_all, nodes)), "the notes of the settings")
        for node in nodes:
            node.kill()
        weir(*init, "--hosts", ",".join(hosts[: 3 - moving] + hosts[-moving:]), "--update")
        record_addresses(start())
