"""A reader cannot keep what it has read out of the access log."""

import json
import shutil

from test_scoped_tokens import add, ask, logged
from test_token_ends import LONG, begin_long_answer

from harness import wait_until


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


def test_statements_are_logged_once_though_their_node_crashes(shared_cluster):
    node = shared_cluster.office[-1]
    token = add(node, "carol")
    ask(node, token, "SELECT 'earlier'").ok()
    with begin_long_answer(node, token):
        node.get("/admin/access-log?name=carol").ok()  # which writes the lines that wait
        ask(node, token, "SELECT 'just now'").ok()
        node.kill()
    for _ in range(2):
        node.start()
        text = wait_until(lambda: node.get("/admin/access-log?name=carol").ok()).text
        lines = [line for line in map(json.loads, text.splitlines()) if "statement" in line]
        errors = [(line["statement"], line.get("error")) for line in lines]
        assert errors.count(("SELECT 'earlier'", None)) == 1
        assert errors.count((LONG, "the node crashed")) == 1
        assert "SELECT 'just now'" in dict(errors)
        node.kill()
    node.start()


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


def test_a_name_in_hexadecimal_is_logged(shared_cluster):
    node, digits = shared_cluster.office[0], b"meter,id=1".hex()
    ask(node, add(node, "mallory"), f"SELECT decode(unhex('weir_{digits}'[6:]))").ok()
    assert digits in node.get("/admin/access-log?name=mallory").ok().text


def test_a_name_made_from_an_id_may_stand_before_any_word(shared_cluster):
    for digits in (32, 64):
        statement = f"SELECT 1 AS weir_{'a' * digits} from range(1)"
        assert shared_cluster.office[0].post("/sql", statement).status == 200


def test_a_statement_with_what_may_be_another_sites_secret_is_not_run(shared_cluster):
    node, secret = shared_cluster.office[0], "weir_" + b"meter,id=123456789012345".hex()
    token = add(node, "trudy")
    for path, statement in [("/sql", f"SELECT '{secret}'"), (f"/sql?param1={secret}", "SELECT $1")]:
        assert "cannot show" in node.post(path, statement, token=token).text
    assert secret not in node.get("/admin/access-log?name=trudy").ok().text


def test_nor_is_one_with_its_own_secret_even_if_that_is_broken_over_lines(shared_cluster):
    node = shared_cluster.office[0]
    token = add(node, "paster")
    before_a_time = [f"{token}{gap}1714521600000000000" for gap in ("", " ", "\n")]
    for text in (token, token[:45], f"{token[:25]}\n  {token[25:]}", *before_a_time):
        assert "cannot show" in ask(node, token, f"SELECT '{text}'").text
    log = node.get("/admin/access-log?name=paster").ok().text
    assert token[:25] not in log and token[25:] not in log


def test_a_log_that_cannot_be_written_raises_an_alarm(cluster):
    node = cluster.office[0]
    folder = node.data / "access-log"
    wait_until(folder.exists, "the first line")
    shutil.move(folder, node.data / "aside")
    wait_until(lambda: "access_log_unwritten" in str(node.status()), "the alarm")
    shutil.move(node.data / "aside", folder)
    wait_until(lambda: "access_log_unwritten" not in str(node.status()), "its end")
