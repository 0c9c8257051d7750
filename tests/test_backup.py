"""Backing up, verifying and restoring when nodes or files have failed or moved."""

import shutil

from test_store import span_files

from harness import ROOT, free_hosts, site_nodes, small_volume, wait_until, weir
from harness.program import preloadable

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


def test_a_backup_goes_round_a_replica_whose_mount_hangs(start_cluster, tmp_path):
    cluster, backup = start_cluster(), tmp_path / "volume"
    library = preloadable(ROOT / "tests/harness/failing_reads.c", tmp_path)
    first = next(node for node in cluster.office if node.http == cluster.chain()["replicas"][0])
    other = next(node for node in cluster.office if node is not first)
    first.kill()
    first.start(env={"LD_PRELOAD": str(library), "FAILING_READS": str(backup), "READS_HANG": "1"})
    cluster.wait_current(cluster.substations[0])

    def has_met_it():
        done = weir("backup", backup, *other.target, check=False, timeout=180)
        return f"{first.http} has made no progress" in done.stdout + done.stderr

    wait_until(has_met_it, "a backup that gives up on that replica", 240)
    wait_until(lambda: weir("backup", backup, *other.target), "a backup beside that replica")
    weir("verify-backup", backup)


def test_a_backup_to_an_empty_name_is_refused(cluster):
    refused = weir("backup", "", *cluster.office[0].target, check=False)
    assert refused.returncode == 1 and "name the backup's folder" in refused.stderr


def test_verifying_finds_that_a_folder_of_earlier_is_missing(start_cluster, tmp_path):
    cluster = start_cluster(settings={**SMALL_BUDGET, "office.retention": "3s"})
    plant, backup = cluster.substations[0], tmp_path / "backup"

    def back_up():
        return wait_until(lambda: weir("backup", backup, *cluster.office[0].target), "a backup")

    cluster.wait_current(plant)
    back_up()
    plant.write("missed v=1 1")
    missed = plant.leader().status()["committed"]

    def has_erased_it(node):
        plant.write("clock v=1")
        starts = [int(file.name.split("-")[0]) for file in span_files(node)]
        return min(starts, default=0) > missed

    for node in cluster.replicas():
        wait_until(lambda: has_erased_it(node), "expiry")
    assert "earlier" in back_up().stdout
    weir("verify-backup", backup)
    shutil.rmtree(backup / "earlier")
    verdict = weir("verify-backup", backup, check=False)
    assert verdict.returncode == 1 and "earlier/s01/1" in verdict.stdout


def test_an_office_whose_nodes_had_moved_is_restored_at_new_addresses(tmp_path):
    plant = tmp_path / "plant"
    init = ("init", "plant", "--source", "s01", "--outbox", tmp_path, "--hosts", free_hosts(1))
    weir(*init, "--plaintext", "--dir", plant, "--data", plant / "data")

    def make_office(name):
        site = tmp_path / name
        init = ("init", "office", "--source", plant / "s01.pub", "--hosts", free_hosts(3))
        weir(*init, "--plaintext", "--dir", site, "--data", site / "data")
        return site_nodes(site, "office")

    old, new, backup = make_office("old"), make_office("new"), tmp_path / "backup"
    try:
        for node in old:
            node.start()
        for node in old[1:]:
            port = int(node.http.rpartition(":")[2])
            move = ("node", "replace", node.name, node.name, "--http", f"http://localhost:{port}")
            move += ("--peer-url", f"http://localhost:{port + 1}")
            wait_until(lambda: weir(*move, *old[0].target), "the move")
        wait_until(lambda: weir("backup", backup, *old[0].target), "a backup")
        for node in old:
            node.kill()
        for node in new:
            config = node.folder / "weir.toml"
            weir("restore", backup, "--confirm", "--keep", "admin,s01", "--config", config)
            node.start()
        for node in new:
            answer = wait_until(lambda: node.sql("SELECT action FROM audit"), "an answer")
            assert answer["rows"] == [["replace-node"]] * 2
    finally:
        for node in old + new:
            node.kill()


def test_a_running_copy_makes_no_node_that_is_down_seem_up(tmp_path):
    plant, site = tmp_path / "plant", tmp_path / "office"
    init = ("init", "plant", "--source", "s01", "--outbox", tmp_path, "--hosts", free_hosts(1))
    weir(*init, "--plaintext", "--dir", plant, "--data", plant / "data")
    *hosts, elsewhere = free_hosts(4).split(",")
    init = ("init", "office", "--source", plant / "s01.pub", "--hosts", ",".join(hosts))
    weir(*init, "--plaintext", "--dir", site, "--data", site / "data")
    shutil.copytree(site / "office3", site / "office3-copy")
    config = site / "office3-copy" / "weir.toml"
    text = config.read_text().replace("data/office3", "data/copy")
    for step in range(3):
        old, new = (int(host.rpartition(":")[2]) + step for host in (hosts[2], elsewhere))
        text = text.replace(f":{old}", f":{new}")
    config.write_text(text)
    first, second, _, copy = site_nodes(site, "office")
    try:
        for node in (first, second, copy):
            node.start()

        def is_noticed():
            status = first.status()
            assert not status["nodes"][2]["up"]
            return "in the name of office3" in str(status)

        wait_until(is_noticed, "an alarm")
    finally:
        for node in (first, second, copy):
            node.kill()


def test_a_backup_that_runs_out_of_room_says_what_it_has_set_aside(start_cluster, tmp_path):
    cluster = start_cluster(settings={**SMALL_BUDGET, "office.retention": "pmu *=3s"})
    plant = cluster.substations[0]
    with small_volume(tmp_path / "volume", 8 << 20) as volume:
        backup, ballast = volume / "backup", volume / "ballast"
        command = ("backup", backup, *cluster.office[0].target)
        plant.write("pmu v=1 1")
        cluster.wait_current(plant)
        wait_until(lambda: weir(*command), "a backup")

        def has_erased_since_the_backup(node):
            plant.write("pmu v=2")
            thinned = [file for file in span_files(node) if not file.name.endswith("-0.span")]
            return any(int(file.name.split("-")[0]) > backed_up for file in thinned)

        backed_up = plant.leader().status()["committed"]
        for node in cluster.replicas():
            wait_until(lambda: has_erased_since_the_backup(node), "expiry")
        for pages in range(4, 400, 2):
            ballast.write_bytes(bytes(shutil.disk_usage(volume).free - 4096 * pages))
            done = weir(*command, check=False)
            ballast.unlink()
            if aside := next(backup.glob("earlier/s01/*/chains/s01"), None):
                break
        assert str(aside.parent.parent) in done.stdout + done.stderr
