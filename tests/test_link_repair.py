"""Beyond the budget: the ways out of a halt, and the tools around the link."""

import shutil
import time

import pytest

from harness import ROOT, wait_until, weir

TINY = {"budget.outage": "3s", "budget.catch_up": "2s", "budget.outages": 1}
GOLDEN = ROOT / "tests/golden/diode-file-1.weir"
GOLDEN_KEY = (ROOT / "tests/golden/diode-file-1.pub").read_text().strip()


def resend_code(cluster):
    def codes():
        return [a["resend_code"] for a in cluster.chain()["alarms"] if a.get("resend_code")]

    return wait_until(codes, "resend code")[0]


def halt(cluster, start_load):
    """Loses more than the budget allows. Returns the finished load and the office's code."""
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    load = start_load(plant, rate=5000, duration="14s")
    load.wait()
    plant.faults(mode="pass", drop=0.02)
    cluster.wait_for_state("s01", "halted")
    return load, resend_code(cluster)


def test_a_code_read_over_the_telephone_ends_a_halt(start_cluster, start_load):
    cluster = start_cluster(settings=TINY)
    load, code = halt(cluster, start_load)
    follower = cluster.substations[0].followers()[0]

    mistyped = code[:-1] + str((int(code[-1]) + 1) % 10)
    refused = weir("resend", mistyped, *follower.target, check=False)
    assert refused.returncode == 1 and "mistyped" in refused.stderr

    refused = weir("resend", code, "--mbit", "fast", *follower.target, check=False)
    assert refused.returncode == 1 and "mbit" in refused.stderr

    assert "Sending positions" in weir("resend", *code.split("-"), *follower.target).stdout
    load.check(cluster)
    cluster.wait_for_state("s01", "live")


def test_a_resend_at_a_given_rate_gets_through_a_diode_that_drops_the_excess(
    start_cluster, start_load
):
    cluster = start_cluster(settings=TINY)
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    load = start_load(plant, rate=20_000, duration="3s", incompressible=True)
    load.wait()
    time.sleep(12)  # until the plant no longer repeats it
    plant.faults(mode="pass", mbit=1.2, buffer_mb=0.2)
    weir("resend", resend_code(cluster), "--mbit", 0.9, *plant.followers()[0].target)
    assert plant.leader().status()["link"]["resend_mbit"] == pytest.approx(0.9)
    load.check(cluster)


def test_a_disk_ends_a_halt(start_cluster, start_load, tmp_path):
    cluster = start_cluster(settings=TINY)
    load, code = halt(cluster, start_load)
    weir(
        "export", *code.split("-"), tmp_path / "disk", *cluster.substations[0].followers()[0].target
    )
    stranger = next(node for node in cluster.office if node not in cluster.replicas())

    torn = shutil.copytree(tmp_path / "disk", tmp_path / "torn")
    first = min(torn.iterdir())
    first.write_bytes(first.read_bytes()[:-1])
    refused = weir("import", torn, *stranger.target, check=False)
    assert refused.returncode == 1 and "truncated" in refused.stderr

    for _ in range(2):
        weir("import", tmp_path / "disk", *stranger.target)
    load.check(cluster)


def test_a_new_office_is_seeded_from_a_disk(start_cluster, start_load, tmp_path):
    cluster = start_cluster(settings=TINY)
    plant = cluster.substations[0]
    history = start_load(plant, rate=5000, duration="3s")
    history.check(cluster)
    for node in cluster.office:
        node.wipe()
    live = start_load(plant, db="live", rate=5000)
    time.sleep(10)  # until the carousels have let go of the history
    for node in cluster.office:
        node.start()
    for voter in cluster.office[:3]:
        weir("override", "--confirm", *voter.target)

    assert cluster.wait_for_state("s01", "halted")["applied"] == 0
    weir("export", resend_code(cluster), tmp_path / "disk", *plant.leader().target)
    weir("import", tmp_path / "disk", *cluster.office[0].target)
    history.check(cluster)
    live.stop()
    live.check(cluster)
    cluster.wait_for_state("s01", "live")


def test_a_stall_far_beyond_the_budget_heals_across_a_restart_of_the_whole_plant(
    start_cluster, start_load
):
    cluster = start_cluster(settings=TINY | {"budget.loss": 0.1})
    plant = cluster.substations[0]
    plant.faults(mode="stall", drop=0.1)
    load = start_load(plant, rate=5000, duration="16s")
    time.sleep(8)
    for node in plant.nodes:
        node.kill()
    for node in plant.nodes:
        node.start()
    load.wait()
    assert all(len(list(node.folder.glob("outbox/*.weir"))) < 40 for node in plant.nodes)
    plant.faults(mode="pass")
    load.check(cluster)


def test_a_key_rotates_with_no_file_refused(cluster, tmp_path):
    plant = cluster.substations[0]
    old_file, new_file = plant.nodes[0].folder / "link.key", tmp_path / "next.key"
    old = weir("key", "show", old_file).stdout.strip()
    new = weir("key", "new", new_file).stdout.strip()
    assert new_file.stat().st_mode & 0o077 == 0
    assert weir("key", "new", new_file, check=False).returncode == 1

    for node in plant.nodes:
        node.restart("--set", f"link.next_key_file={new_file}")
    cluster.wait_current(plant)
    weir("source", "add-key", "s01", new, *cluster.office[0].target)
    weir("source", "revoke-key", "s01", old, *cluster.office[0].target)
    cluster.wait_current(plant)
    for node in plant.nodes:
        node.restart("--set", f"link.key_file={new_file}")
    cluster.wait_current(plant)
    for node in cluster.office[0].status()["nodes"]:
        assert not node["files"].get("unknown_key"), node


def test_a_leader_that_cannot_write_its_outbox_hands_over(cluster):
    plant = cluster.substations[0]
    leader = plant.leader()
    outbox = leader.folder / "outbox"
    outbox.rename(leader.folder / "unmounted")
    wait_until(
        lambda: shutil.rmtree(outbox, ignore_errors=True) or outbox.touch() or outbox.is_file()
    )
    cluster.wait_current(plant)
    assert plant.leader() is not leader


def test_plan_says_what_to_change_and_the_change_works():
    assert "Each of 6 office nodes, with up to 3 diodes and 7 replicas" in weir("plan").stdout
    weir("plan", "--bytes-per-sample", 9.3)
    noisy = ["plan", "--bytes-per-sample", 9.3, "--set", "link.share=0.5"]
    advice = weir(*noisy, check=False)
    assert advice.returncode == 1
    changes = advice.stderr.rpartition(": ")[2].strip().split(", ")
    assert len(changes) == 4
    for change in changes:
        weir(*noisy, "--set", change)
    assert "budget.loss" in weir("plan", "--set", "budget.loss=2", check=False).stderr
    assert "three and more" in weir("plan", "--office-nodes", 2, check=False).stderr


def test_inspect_explains_a_file_and_fails_for_what_is_wrong(tmp_path):
    shown = weir("inspect", GOLDEN, "--key", GOLDEN_KEY, "--rows").stdout
    assert "good, by" in shown and '"s01"' in shown and "230.1" in shown
    assert "NOT CHECKED" in weir("inspect", GOLDEN).stdout

    whole = GOLDEN.read_bytes()
    for contents, key, cause in [
        (whole, "ab" * 32, "unknown_key"),
        (whole[:-3], GOLDEN_KEY, "truncated"),
        (whole[:-1] + bytes([whole[-1] ^ 1]), GOLDEN_KEY, "corrupt"),
        (whole + b"stowaway", GOLDEN_KEY, "8 bytes follow"),
        (b"", GOLDEN_KEY, "neither"),
    ]:
        (tmp_path / "file").write_bytes(contents)
        result = weir("inspect", tmp_path / "file", "--key", key, check=False)
        assert result.returncode == 1 and cause in result.stderr
