"""Restoring a plant's data folders brings back no revoked token, on old machines or new."""

import shutil

import pytest

from harness import BINARY, wait_until, weir
from harness.known import expect, known_bug
from harness.releases import RELEASES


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
    for node in plant.nodes:
        (node.folder / "revoked").unlink()
        refusal = weir("plant", "--config", node.folder / "weir.toml", check=False, timeout=10)
        assert refusal.returncode != 0 and "weir token keep" in refusal.stderr
        for mistake in ("demo,metre", "meter"):
            assert "meter (write)" in keep(node, mistake).stderr
        assert "revoked eve" in keep(node, "demo,meter").stdout
        assert "weir token revoke" in keep(node, "demo").stderr
    for node in plant.nodes:
        node.start()
    expect_only_eve_revoked(plant, secrets)


def test_new_machines_may_take_the_file_of_one_that_survived(restored):
    plant, secrets = restored
    for node in plant.nodes[1:]:
        shutil.copy(plant.nodes[0].folder / "revoked", node.folder)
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
    assert file.read_text() == (plant.nodes[1].folder / "revoked").read_text()


@pytest.mark.parametrize("released", RELEASES, ids=repr)
def test_a_token_made_again_after_a_rollback_outlasts_the_next_upgrade(
    released, start_cluster, tmp_path
):
    plant = start_cluster(binary=released.program).substations[0]
    first = plant.nodes[0]

    def run(program):
        for node in plant.nodes:
            node.kill()
        for node in plant.nodes:
            node.command[0] = str(program)
            node.start()
        plant.write("a b=1 1")

    def renew():
        wait_until(lambda: first.request("DELETE", "/admin/tokens?name=rtu").status in (204, 404))
        return first.post("/admin/tokens?name=rtu&role=write").ok().json()["token"]

    renew()
    for node in plant.nodes:
        node.back_up(tmp_path / node.name)
    run(BINARY)
    for _ in range(500):
        plant.write("a b=1 1")
    renew()
    for node in plant.nodes:
        node.restore(tmp_path / node.name)
    run(released.program)
    secret = renew()
    run(BINARY)
    assert [verdict(node, secret) for node in plant.nodes] == [204] * 3


@known_bug("a plant whose machines are all reverted takes a revoked token again")
def test_reverting_every_machine_revives_no_token(restored):
    plant, secrets = restored
    for node in plant.nodes:
        (node.folder / "revoked").write_text("\n")
    for node in plant.nodes:
        node.start()
    plant.write("a b=2 2")
    expect(verdict(plant.leader(), secrets["eve"]) == 401, "the revoked token writes")
