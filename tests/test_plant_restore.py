"""Restoring a plant's data folders brings back no revoked token, on old machines or new."""

import shutil

import pytest

from harness import BINARY, wait_until, weir
from harness.releases import FIFTH, FIRST, PREVIOUS, RELEASES


@pytest.fixture
def restored(cluster, tmp_path):
    """A stopped plant on copies from before `eve` was revoked, and the secrets of two tokens."""
    plant = cluster.substations[0]
    target = plant.nodes[0].target
    secrets = {
        name: weir("token", "add", name, "--role", "write", *target).stdout.strip()
        for name in ("eve", "meter")
    }
    for node in plant.nodes:
        assert verdict(node, secrets["meter"]) == 204
    for node in plant.nodes:
        node.back_up(tmp_path / node.name)
    for node in plant.nodes:
        node.start()
    wait_until(lambda: weir("token", "revoke", "eve", *target), "the revocation")
    for node in plant.nodes:
        node.restore(tmp_path / node.name)
    return plant, secrets


def verdict(node, secret):
    def answer():
        status = node.post("/write", "a b=3 3", token=secret).status
        return status < 500 and status

    return wait_until(answer, "a verdict")


def keep(node, names):
    return weir("token", "keep", names, "--config", node.folder / "weir.toml", check=False)


def expect_only_eve_revoked(plant, secrets):
    plant.write("a b=2 2")
    for node in plant.nodes:
        wait_until(lambda: verdict(node, secrets["meter"]) == 204, "the kept token")
        assert verdict(node, secrets["eve"]) == 401


def test_new_machines_start_only_with_a_list_of_tokens(restored):
    plant, secrets = restored
    first, second, third = (node.folder / "revoked" for node in plant.nodes)
    shutil.move(first, second)  # a peer's may lack a revocation
    third.write_text("#file:0123456789abcdef\n")  # of a machine that has run empty
    for node in plant.nodes:
        for command in ("check", "plant"):
            refusal = weir(command, "--config", node.folder / "weir.toml", check=False, timeout=10)
            assert refusal.returncode != 0 and "weir token keep" in refusal.stderr
        for mistake in ("demo,metre", "meter"):
            assert "meter (write)" in keep(node, mistake).stderr
        assert "revoked eve" in keep(node, "demo,meter").stdout
        assert "weir token revoke" in keep(node, "demo").stderr
    for node in plant.nodes:
        node.start()
    expect_only_eve_revoked(plant, secrets)


def test_a_damaged_mark_stops_no_node(restored):
    plant, secrets = restored
    mark = plant.nodes[0].data / "revoked-file-id"
    mark.write_text(mark.read_text()[:-1] + "x")
    for node in plant.nodes:
        node.start()
    expect_only_eve_revoked(plant, secrets)


def test_a_machine_that_joins_later_learns_what_only_the_files_knew(restored):
    plant, secrets = restored
    for node in plant.nodes:
        node.start()
    expect_only_eve_revoked(plant, secrets)
    heir = plant.nodes[2]
    heir.wipe()
    (heir.folder / "revoked").unlink()
    heir.start()
    expect_only_eve_revoked(plant, secrets)


def test_a_machine_that_joins_at_once_learns_thousands_of_revocations(restored):
    plant, secrets = restored
    for node in plant.nodes:
        with open(node.folder / "revoked", "a") as file:
            file.writelines(f"{number:064x}\n" for number in range(3000))  # sort before eve's
        node.start()
    expect_only_eve_revoked(plant, secrets)
    heir = plant.nodes[2]
    heir.wipe()
    (heir.folder / "revoked").unlink()
    heir.start()
    expect_only_eve_revoked(plant, secrets)


def test_a_revocation_is_noted_as_soon_as_its_file_can_be_written(cluster):
    plant = cluster.substations[0]
    node = plant.nodes[0]
    file = node.folder / "revoked"
    weir("token", "add", "eve", "--role", "write", *node.target)
    file.unlink(missing_ok=True)
    (file / "in the way").mkdir(parents=True)
    weir("token", "revoke", "eve", *node.target)
    wait_until(lambda: "access_unsaved" in str(node.status()["alarms"]), "the alarm")
    shutil.rmtree(file)
    wait_until(lambda: "access_unsaved" not in str(node.status()["alarms"]), "its end")
    assert [len(item) for item in file.read_text().split() if ":" not in item] == [64]


def switch(plant, program):
    for node in plant.nodes:
        node.kill()
    for node in plant.nodes:
        node.command[0] = str(program)
        node.start()
    plant.write("a b=1 1")


def revoke(plant):
    node = plant.nodes[0]
    wait_until(lambda: node.request("DELETE", "/admin/tokens?name=rtu").status in (204, 404))


def renew(plant):
    revoke(plant)
    return plant.nodes[0].post("/admin/tokens?name=rtu&role=write").ok().json()["token"]


def renew_in_a_rollback(plant, copies, earlier, later):
    renew(plant)
    for node in plant.nodes:
        node.back_up(copies / node.name)
    switch(plant, later)
    for _ in range(500):
        plant.write("a b=1 1")
    renew(plant)
    for node in plant.nodes:
        node.restore(copies / node.name)
    shutil.rmtree(copies)
    switch(plant, earlier)
    return renew(plant)


def token_made_in_a_rollback(site, released):
    plant, copies = site.substations[0], site.folder / "copies"
    plant.leader()
    return renew_in_a_rollback(plant, copies, released.program, FIFTH.program)


@pytest.mark.parametrize("released", RELEASES[:3], ids=repr)
def test_a_token_made_again_after_a_rollback_outlasts_the_next_upgrade(released, old_site):
    site = old_site(released, token_made_in_a_rollback)
    switch(plant := site.substations[0], BINARY)
    assert [verdict(node, site.facts) for node in plant.nodes] == [204] * 3


def test_so_does_one_made_after_a_rollback_from_this_release(start_cluster, tmp_path):
    plant = start_cluster(binary=PREVIOUS.program).substations[0]
    secret = renew_in_a_rollback(plant, tmp_path / "copies", PREVIOUS.program, BINARY)
    switch(plant, BINARY)
    assert [verdict(node, secret) for node in plant.nodes] == [204] * 3


def token_late_in_the_log(site, released):
    for _ in range(2000):
        site.substations[0].write("a b=1 1")
    return renew(site.substations[0])


def test_a_token_that_the_first_release_made_late_in_its_log_works(old_site):
    site = old_site(FIRST, token_late_in_the_log)
    switch(plant := site.substations[0], BINARY)
    assert [verdict(node, site.facts) for node in plant.nodes] == [204] * 3


def plant_rebuilt_after_an_upgrade(site, released):
    token_late_in_the_log(site, released)
    switch(plant := site.substations[0], FIFTH.program)
    for node in plant.nodes:
        node.wipe()
    switch(plant, released.program)
    return renew(plant)


def test_a_token_made_in_a_plant_that_was_rebuilt_between_two_upgrades_works(old_site):
    site = old_site(FIRST, plant_rebuilt_after_an_upgrade)
    switch(plant := site.substations[0], BINARY)
    verdicts = [verdict(node, site.facts) for node in plant.nodes]
    assert verdict(plant.leader(), renew(plant)) == 204
    assert verdicts == [204] * 3


def token_in_a_copy(site, released):
    plant = site.substations[0]
    plant.write("a b=1 1")
    secret = renew(plant)
    for node in plant.nodes:
        node.back_up(site.folder / "copies" / node.name)
    return secret


def token_replaced_after_a_copy(site, released):
    plant, secret = site.substations[0], token_in_a_copy(site, released)
    switch(plant, released.program)
    renew(plant)
    replaced_at = plant.nodes[0].status()["committed"]

    def is_trimmed():
        plant.write("a b=1 1")
        return all(node.status()["log_first"] > replaced_at for node in plant.nodes)

    wait_until(is_trimmed, "a checkpoint")
    return secret


def test_a_secret_that_the_first_release_replaced_stays_dead(old_site):
    site = old_site(FIRST, token_replaced_after_a_copy, {"budget.catch_up": "4s"})
    plant, secret = site.substations[0], site.facts
    switch(plant, BINARY)
    for node in plant.nodes:
        node.restore(site.folder / "copies" / node.name)
    switch(plant, BINARY)
    for node in plant.nodes:
        wait_until(lambda: node.sql("SELECT 1"), "the node")
        assert verdict(node, secret) == 401


def expect_revoked(plant, secret):
    for node in plant.nodes:
        wait_until(lambda: verdict(node, secret) == 401, "the revocation")


def test_one_machine_that_was_not_reverted_keeps_a_token_revoked_on_all(restored):
    plant, secrets = restored
    for node in plant.nodes[1:]:
        file = node.folder / "revoked"
        file.write_text(file.read_text().split()[0])  # its id, as before the revocation
    for node in plant.nodes:
        node.start()
    expect_revoked(plant, secrets["eve"])


def test_one_old_machine_keeps_a_token_of_an_earlier_releases_copy_revoked(old_site):
    site = old_site(FIRST, token_in_a_copy)
    plant, secret = site.substations[0], site.facts
    switch(plant, BINARY)
    revoke(plant)
    for node in plant.nodes:
        node.restore(site.folder / "copies" / node.name)
    for node in plant.nodes[1:]:
        (node.folder / "revoked").unlink()
        assert keep(node, "demo,rtu").stderr == ""
    switch(plant, BINARY)
    expect_revoked(plant, secret)


def test_a_revocation_that_cannot_be_noted_raises_an_alarm_until_it_is(cluster, tmp_path):
    plant = cluster.substations[0]
    secret = renew(plant)
    for node in plant.nodes:
        node.back_up(tmp_path / node.name)
    switch(plant, BINARY)
    for node in plant.nodes:
        (node.folder / "revoked").unlink()
        (node.folder / "revoked" / "in the way").mkdir(parents=True)
    revoke(plant)
    for node in plant.nodes:
        wait_until(lambda: "access_unsaved" in str(node.status()["alarms"]), "the alarm")
    for node in plant.nodes:
        shutil.rmtree(node.folder / "revoked")
    for node in plant.nodes:
        wait_until(lambda: "access_unsaved" not in str(node.status()["alarms"]), "its end")
    for node in plant.nodes:
        node.restore(tmp_path / node.name)
    switch(plant, BINARY)
    assert verdict(plant.leader(), secret) == 401
