"""`weir backup` and `weir verify-backup` when a node or the backup's files fail."""

import shutil

from harness import wait_until, weir

SMALL_BUDGET = {"budget.outage": "5s", "budget.catch_up": "2s"}


def test_a_backup_goes_round_a_frozen_replica(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_BUDGET)
    cluster.wait_current(cluster.substations[0])
    first = next(node for node in cluster.office if node.http == cluster.chain()["replicas"][0])
    other = next(node for node in cluster.office if node is not first)
    wait_until(lambda: weir("backup", tmp_path / "backup", *other.target), "a first backup")
    first.pause()  # so lately that the status still shows it as open
    assert "s01: through" in weir("backup", tmp_path / "backup", *other.target).stdout
    first.resume()
    weir("verify-backup", tmp_path / "backup")


def test_verifying_finds_that_a_folder_of_earlier_is_missing(start_cluster, tmp_path):
    cluster = start_cluster(settings={**SMALL_BUDGET, "office.retention": "3s"})
    plant, backup = cluster.substations[0], tmp_path / "backup"

    def back_up():
        return wait_until(lambda: weir("backup", backup, *cluster.office[0].target), "a backup")

    def write_until_erased(key):
        plant.write(f"{key} v=1 1")
        cluster.wait_current(plant)
        query = f"SELECT count(*) FROM samples WHERE key = '{key}'"
        wait_until(lambda: plant.write("clock v=1") or cluster.rows(query) == [[0]], "expiry")

    cluster.wait_current(plant)
    back_up()

    def has_set_aside():
        write_until_erased("missed")
        return "earlier" in back_up().stdout

    wait_until(has_set_aside, "a folder in earlier/", 120)
    weir("verify-backup", backup)
    shutil.rmtree(backup / "earlier")
    verdict = weir("verify-backup", backup, check=False)
    assert verdict.returncode == 1 and "earlier/s01/1" in verdict.stdout
