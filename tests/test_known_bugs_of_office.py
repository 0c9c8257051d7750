"""Known issues of the office that need real addresses. Each is expected to fail."""

import contextlib
import time
import tomllib

from harness import free_hosts, site_nodes, wait_until, weir
from harness.known import expect, known_bug


def replace_with_itself(node, through):
    peer = tomllib.loads((node.folder / "weir.toml").read_text())["peers"][node.name]
    address = ("--peer-url", peer["url"], "--http", peer["http"])
    target = (*through.target, "--ca", through.authority)
    return weir("node", "replace", node.name, node.name, *address, *target, check=False)


def answers(node):
    return node.post("/sql", "SELECT count(*) FROM audit").status == 200


@known_bug("only a majority can record a new address, and it cannot meet at the old ones")
def test_two_of_three_nodes_change_their_addresses_together(tmp_path):
    plant, site = tmp_path / "s01", tmp_path / "office"
    weir("init", "plant", "--dir", plant, "--source", "s01", "--hosts", "a", "--outbox", tmp_path)
    init = (
        "init",
        "office",
        "--dir",
        site,
        "--source",
        plant / "s01.pub",
        "--data",
        tmp_path / "data",
    )
    hosts = free_hosts(5).split(",")

    with contextlib.ExitStack() as stack:

        def start(nodes):
            for node in nodes:
                stack.callback(node.kill)
                node.start()
            return nodes

        weir(*init, "--hosts", ",".join(hosts[:3]))
        staying, *moving = start(site_nodes(site, "office"))
        # From now on their addresses come from the directory, like those of added nodes.
        for node in moving:
            wait_until(lambda: replace_with_itself(node, staying).returncode == 0, "a replacement")
        wait_until(lambda: all(map(answers, [staying, *moving])), "an answer from each node")

        for node in moving:
            node.kill()
        weir(*init, "--hosts", ",".join([hosts[0], *hosts[3:]]), "--update")
        moved = start(site_nodes(site, "office")[1:])
        deadline = time.monotonic() + 10
        while True:
            refusals = [replace_with_itself(node, staying).stderr for node in moved]
            if (works := not any(refusals) and answers(staying)) or time.monotonic() > deadline:
                break
        assert all(node.running() for node in [staying, *moved])
        expect(works, refusals)
