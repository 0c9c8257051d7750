"""An office in three racks, from `weir init` to the loss of one."""

import contextlib
import secrets

from harness import free_hosts, site_nodes, wait_until, weir


def init(folder, zones, check=True):
    sources = [f"--source=s{number:02}={secrets.token_hex(32)}" for number in range(8)]
    return weir(
        *("init", "office", "--dir", folder / "site", "--data", folder / "data"),
        *("--hosts", free_hosts(6), "--plaintext", "--zones", zones, *sources),
        check=check,
    )


def test_each_host_needs_a_zone_with_a_plain_name(tmp_path):
    assert "one for each of the 6 hosts" in init(tmp_path, "a,b,c", check=False).stderr
    assert "--zones" in init(tmp_path, "a,a,b,b,c,rack 3", check=False).stderr
    assert not (tmp_path / "site").exists()


def test_the_office_says_that_it_would_survive_a_rack_and_does(tmp_path):
    init(tmp_path, "a,a,b,b,c,c")
    nodes = site_nodes(tmp_path / "site", "office")
    asked = nodes[-1]

    def may_stop(zone, timeout):
        command = ("upgrade", "wait", "--zone", zone, "--timeout", timeout)
        return weir(*command, *asked.target, check=False)

    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.callback(node.kill)
            node.start(wait=False)
        wait_until(asked.status, "the office")
        assert may_stop("a", "60s").stdout == "It is safe to stop all nodes of zone a.\n"
        assert "to erase its disk" in weir("upgrade", "wait", "--disk", *asked.target).stdout
        assert "no node is in zone 'd'" in may_stop("d", "60s").stderr
        shown = " ".join(weir("status", *asked.target, check=False).stdout.split())
        assert "any one node yes any two nodes yes" in shown
        assert "office1 active in a" in shown and "zone a yes" in shown
        zones = {node["name"]: node["zone"] for node in asked.status()["nodes"]}
        for chain in asked.status()["chains"]:
            assert sorted(zones[one["node"]] for one in chain["replica_details"]) == list("abc")

        for node in nodes[:2]:
            node.kill()
        assert wait_until(lambda: asked.sql("SELECT count(*) FROM samples"))["rows"] == [[0]]
        wait_until(lambda: weir("token", "add", "ada", "--role", "read", *asked.target))
        assert may_stop("b", "1s").returncode == 1
        wait_until(lambda: not asked.status()["losses"][3]["survived"], "the risk in zone b")
