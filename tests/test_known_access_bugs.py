"""Known bugs in which a restore or a wrong clock revives a token, or ends one."""

import contextlib

from test_scoped_tokens import add
from test_token_ends import final_status, renew_machines, restore

from harness import wait_until, weir
from harness.clocks import Clocks
from harness.known import expect, known_bug


@known_bug("a list that leaves out a revoked token hides its revocation from the next restore")
def test_a_second_restore_keeps_what_was_revoked_before_the_first(cluster, tmp_path):
    node = cluster.office[0]
    token = add(node, "eve")
    wait_until(lambda: weir("backup", tmp_path, *node.target), "a backup")
    wait_until(lambda: weir("token", "revoke", "eve", *node.target), "the revocation")
    # Too few notes are left to be sure of every revocation, so the list decides.
    for other in cluster.office:
        assert final_status(other, token) == 401
    renew_machines(cluster.office[1:])
    restore(cluster.office, tmp_path, "demo,s01")
    for other in cluster.office:
        assert final_status(other, cluster.token) == 200
    assert final_status(node, token) == 401
    wait_until(lambda: b"token:demo" in (node.folder / "access").read_bytes(), "the list's note")

    try:
        restore(cluster.office, tmp_path, "demo,eve,s01")
    except AssertionError as refusal:
        assert "eve is not in that list" in str(refusal)
    else:
        expect(final_status(node, token) != 200, "the revoked token reads")


@known_bug("the note of a drill at the office's own addresses passes for the office's")
def test_the_note_of_a_drill_at_the_same_addresses_revokes_nothing(cluster, tmp_path):
    node, backup = cluster.office[0], tmp_path / "backup"
    token = add(node, "billing")
    wait_until(lambda: weir("backup", backup, *node.target), "a backup")
    for one in cluster.office:
        one.back_up(tmp_path / one.name)
    own_notes = {one: (one.folder / "access").read_bytes() for one in cluster.office[1:]}
    renew_machines(cluster.office)
    restore(cluster.office, backup, "demo")
    wait_until(lambda: b"token:demo" in (node.folder / "access").read_bytes(), "the drill's note")

    for one in cluster.office:
        one.restore(tmp_path / one.name)
    for one, note in own_notes.items():
        (one.folder / "access").write_bytes(note)
    for one in cluster.office:
        one.start()
    assert final_status(node, cluster.token) == 200
    expect(final_status(node, token) == 200, "the drill has revoked a token of the real office")


@known_bug("a node that starts while all clocks are far ahead ends read and admin tokens for good")
def test_a_start_under_fast_clocks_ends_no_token(cluster, tmp_path):
    node = cluster.office[0]
    tokens = [add(node, f"{role}s", "--expires", "30d", role=role) for role in ("read", "admin")]
    clocks = Clocks(cluster.office, tmp_path)
    assert [final_status(node, token) for token in tokens] == [200, 200]
    for one in cluster.office:
        one.kill()
    clocks.set(cluster.office, 365 * 86400)
    for one in cluster.office:
        one.start(env=clocks.environment(one))
    assert final_status(node, cluster.token) == 200

    def statuses():
        return {node.get("/status", token=token).status for token in tokens}

    assert statuses() <= {401, 503}
    # An office that only doubts the tokens answers 503 until the time is up.
    with contextlib.suppress(AssertionError):
        wait_until(lambda: statuses() == {401}, "the expiry", 30)
    clocks.set(cluster.office, 0)
    after = [final_status(node, token) for token in tokens]
    expect(after == [200, 200], f"with the clocks put right, the tokens get {after}")
