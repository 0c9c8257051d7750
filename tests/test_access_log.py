"""A reader cannot keep what it has read out of the access log."""

import json

from test_scoped_tokens import add, ask, logged
from test_token_ends import LONG, begin_long_answer

from harness import wait_until
from harness.known import expect, known_bug


def test_a_statement_and_its_parameters_are_logged_whole(shared_cluster):
    node = shared_cluster.office[0]
    statement, parameter = f"/*{' ' * 5000}*/ SELECT $1", "x" * 5000 + "y"
    node.post(f"/sql?param1={parameter}", statement, token=add(node, "ada")).ok()
    line = logged(node, "--name", "ada")[-1]
    assert (line["statement"], line["parameters"]) == (statement, f"$1 = {parameter}")


def test_a_statement_under_way_is_logged_as_its_node_stops(shared_cluster):
    node = shared_cluster.office[-1]
    with begin_long_answer(node, add(node, "bob")):
        node.stop()
    node.start()
    line = json.loads(
        wait_until(lambda: node.get("/admin/access-log?name=bob").ok()).text.splitlines()[-1]
    )
    assert line.get("statement") == LONG and line["rows"] > 0


def test_a_reader_that_pushes_out_its_own_lines_raises_an_alarm(start_cluster):
    node = start_cluster(settings={"auth.log_size": "100kB"}).office[0]
    token = add(node, "eve")
    for _ in range(40):
        ask(node, token, f"SELECT '{'x' * 4000}'")
    alarms = wait_until(
        lambda: [
            one
            for one in node.status()["nodes"][0]["alarms"]
            if one["code"] == "access_log_flooded"
        ]
    )
    assert "'eve'" in alarms[0]["message"]


@known_bug("a name that is spelled like a token's secret is left out of the access log")
def test_a_name_in_hexadecimal_is_logged(shared_cluster):
    node, digits = shared_cluster.office[0], b"meter,id=1".hex()
    ask(node, add(node, "mallory"), f"SELECT decode(unhex('weir_{digits}'[6:]))").ok()
    expect(digits in node.get("/admin/access-log?name=mallory").ok().text, "it is hidden")
