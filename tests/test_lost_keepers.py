"""Commands and tokens go on when two nodes of six die, a rack does, or the power fails."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Node, free_hosts, site_nodes, wait_until, weir


@pytest.fixture
def office(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[list[Node]]:
    zones = getattr(request, "param", "a,a,b,b,c,c")
    weir(
        *("init", "office", "--dir", tmp_path / "site", "--data", tmp_path / "data"),
        *("--hosts", free_hosts(len(zones.split(","))), "--plaintext", "--zones", zones),
    )
    nodes = site_nodes(tmp_path / "site", "office")
    try:
        start(nodes)
        await_all(nodes)
        yield nodes
    finally:
        kill(nodes)


def start(nodes: list[Node]) -> None:
    for node in nodes:
        node.start(wait=False)


def kill(nodes: list[Node]) -> None:
    """At one moment, so that none notices the death of another."""
    running = [node for node in nodes if node.running()]
    for node in running:
        node.pause()
    for node in running:
        node.kill()


def await_all(nodes: list[Node]) -> None:
    for node in nodes:
        wait_until(node.status, f"{node} to listen")
    weir("upgrade", "wait", "--timeout", "60s", *nodes[0].target)


def add_token(node: Node, name: str) -> str:
    return weir("token", "add", name, "--role", "read", *node.target).stdout.strip()


def answers(nodes: list[Node], token: str) -> set[int]:
    return {node.post("/sql", "SELECT 1", token=token).status for node in nodes}


def outlast(nodes: list[Node], dead: list[Node], name: str) -> str:
    """Each command and each statement is given once. Returns the token that was revoked."""
    living = [node for node in nodes if node not in dead]
    old = add_token(nodes[0], f"old-{name}")
    kill(dead)
    assert answers(living, old) == {200}
    weir("token", "revoke", f"old-{name}", *living[0].target)
    assert answers(living, old) == {401}
    assert answers(living, add_token(living[-1], f"new-{name}")) == {200}
    return old


def assert_no_override(node: Node) -> None:
    query = "SELECT action FROM audit WHERE action IN ('override', 'quorum lost')"
    assert node.sql(query)["rows"] == []


@pytest.mark.parametrize("part", range(3))
def test_whichever_two_of_six_die(office: list[Node], part: int) -> None:
    for number, pair in enumerate(list(itertools.combinations(office, 2))[part::3]):
        revoked = outlast(office, list(pair), str(number))
        start(list(pair))
        await_all(office)
        assert answers(office, revoked) == {401}
    assert_no_override(office[0])


@pytest.mark.parametrize("office", ["a,a,a,b,b,b,c,c,c"], indirect=True)
def test_a_rack_of_three_with_all_the_first_nodes_dies(office: list[Node]) -> None:
    weir("upgrade", "wait", "--zone", "a", "--timeout", "60s", *office[-1].target)
    outlast(office, office[:3], "rack")
    assert_no_override(office[-1])


@pytest.mark.parametrize("dead, old", [(0, 1), (4, 0)])
def test_after_a_power_cut_one_node_is_dead_and_one_has_an_old_disk(
    office: list[Node], tmp_path: Path, dead: int, old: int
) -> None:
    kept, revoked = add_token(office[0], "kept"), add_token(office[0], "revoked")
    office[old].back_up(tmp_path / "old")
    start([office[old]])
    await_all(office)
    weir("token", "revoke", "revoked", *office[0].target)
    kill(office)
    office[old].restore(tmp_path / "old")
    living = [node for node in office if node is not office[dead]]
    start(living)
    given: set[int] = set()

    def all_answer() -> bool:
        given.update(answers(living, revoked))
        return answers(living, kept) == {200}

    for node in living:
        wait_until(node.status, f"{node} to listen")
    wait_until(all_answer, "answers")
    assert 200 not in given
    weir("token", "revoke", "kept", *office[old].target)
    assert answers(living, kept) == answers(living, revoked) == {401}
    assert_no_override(office[old])
