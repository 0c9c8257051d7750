"""The list of a restore hides no revocation, and that of a drill ends nothing in the office."""

import contextlib
import shutil

import pytest
from test_scoped_tokens import add
from test_token_ends import final_status, renew_machines, restore

from harness import wait_until, weir
from harness.known import expect, known_bug
from harness.releases import FOURTH, PREVIOUS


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

    with pytest.raises(AssertionError, match="eve is not in that list"):
        restore(cluster.office, tmp_path, "demo,eve,s01")


@contextlib.contextmanager
def drill_at_the_same_addresses(cluster, tmp_path, keep):
    """Afterward the office is back, but its first machine has the drill's note."""
    node, backup = cluster.office[0], tmp_path / "backup"
    wait_until(lambda: weir("backup", backup, *node.target), "a backup")
    for one in cluster.office:
        one.back_up(tmp_path / one.name)
    own_notes = {one: (one.folder / "access").read_bytes() for one in cluster.office[1:]}
    renew_machines(cluster.office)
    restore(cluster.office, backup, keep)
    wait_until(lambda: b"token:demo" in (node.folder / "access").read_bytes(), "the drill's note")
    yield
    for one in cluster.office:
        one.restore(tmp_path / one.name)
    for one, note in own_notes.items():
        (one.folder / "access").write_bytes(note)
    for one in cluster.office:
        one.start()
    assert final_status(node, cluster.token) == 200


def test_the_note_of_a_drill_at_the_same_addresses_revokes_nothing(cluster, tmp_path):
    node = cluster.office[0]
    token = add(node, "billing")
    with drill_at_the_same_addresses(cluster, tmp_path, keep="demo"):
        pass
    assert final_status(node, token) == 200


@known_bug("its note is the same as after a real restore, where the revocation must hold")
def test_nor_does_a_revocation_in_that_drill(cluster, tmp_path):
    node = cluster.office[0]
    token = add(node, "billing")
    with drill_at_the_same_addresses(cluster, tmp_path, keep="demo,billing"):
        note = (node.folder / "access").read_bytes
        assert final_status(node, token) == 200
        before = note()
        wait_until(lambda: weir("token", "revoke", "billing", *node.target), "the revocation")
        wait_until(lambda: note() != before, "its note")
    expect(final_status(node, token) == 200, "the drill's revocation counts in the office")


def test_old_data_on_new_machines_does_not_outvote_the_notes_of_a_restore(cluster, tmp_path):
    node = cluster.office[0]
    token = add(node, "eve")
    wait_until(lambda: weir("backup", tmp_path / "backup", *node.target), "a backup")
    for one in cluster.office:
        one.back_up(tmp_path / one.name)
    renew_machines(cluster.office)
    restore(cluster.office, tmp_path / "backup", "demo,s01")
    wait_until(lambda: b"token:demo" in (node.folder / "access").read_bytes(), "the list's note")
    for one in cluster.office:
        one.restore(tmp_path / one.name)
    for one in cluster.office[1:]:
        (one.folder / "access").unlink(missing_ok=True)
    for one in cluster.office:
        one.start()
    wait_until(lambda: final_status(node, token) == 401, "the end of the token")


def test_a_drill_with_the_offices_own_list_changes_nothing_in_it(start_cluster, tmp_path):
    site, drill = start_cluster(), start_cluster()
    node, spare = site.office[0], drill.office[0]
    token = add(node, "billing")
    wait_until(lambda: weir("backup", tmp_path, *node.target), "a backup")
    for cluster in (site, drill):
        renew_machines(cluster.office)
        restore(cluster.office, tmp_path, "demo,billing,s01")
        assert final_status(cluster.office[0], token) == 200
    wait_until(lambda: spare.request("DELETE", "/admin/tokens?name=billing").status in (204, 404))
    trainee = add(spare, "trainee")
    node.kill()
    shutil.copy(spare.folder / "access", node.folder)
    node.start()
    assert [final_status(node, one) for one in (token, trainee)] == [200, 401]


def key_revoked_after_a_backup(site, released):
    old = wait_until(lambda: site.chain()["keys"])[0]
    wait_until(lambda: released("backup", site.folder / "backup", *site.office[0].target))
    released("source", "revoke-key", "s01", old, *site.office[-1].target)


@pytest.mark.parametrize("released", [FOURTH, PREVIOUS], ids=repr)
@pytest.mark.parametrize("keeps_its_data", [True, False])
def test_a_key_added_after_a_restore_revives_none_that_the_last_release_revoked(
    old_site, tmp_path, keeps_its_data, released
):
    cluster = old_site(released, key_revoked_after_a_backup)
    *renewed, survivor = cluster.office
    node, backup = renewed[0], cluster.folder / "backup"
    renew_machines(renewed)
    restore(renewed, backup, "demo,s01")
    new = weir("key", "new", tmp_path / "next.key").stdout.strip()

    def add_key():
        for one in renewed:
            weir("override", "--confirm", *one.target, check=False)
        return weir("source", "add-key", "s01", new, *node.target)

    wait_until(add_key, "the new key")
    if not keeps_its_data:
        survivor.wipe()
        weir("restore", backup, "--confirm", "--config", survivor.folder / "weir.toml")
    survivor.start()
    wait_until(lambda: [key[:16] for key in node.status()["chains"][0]["keys"]] == [new[:16]])
