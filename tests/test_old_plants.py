"""The files of plants up to release 0.3 are refused and kept. Exports of every release import."""

import shutil

import pytest

from harness import ROOT, wait_until, weir

GOLDEN = ROOT / "tests/golden"
# A file of release 0.1.0, with one sample in a live span.
OLD_FILE, OLD_KEY = GOLDEN / "diode-file-1.weir", GOLDEN / "diode-file-1.pub"
# Each release's own program wrote these, of a chain whose series m has the values 0 to 299.
EXPORTS = sorted((GOLDEN / "exports").iterdir())


def office_without_a_plant(start_cluster, key, *options):
    """Its chain s01 is empty, and takes files under that key."""
    cluster = start_cluster(options=options)
    [plant] = cluster.substations
    rest = [*cluster.office, *([plant.gateway] if options else [])]
    for node in [*plant.nodes, plant.relay, *rest]:
        node.renew()
    for node in rest:
        node.start(wait=False)
    adding = ("source", "add-key", "s01", key.read_text().strip(), *cluster.office[0].target)
    wait_until(lambda: weir(*adding), "the key")
    return cluster


def alarms_of(node):
    return [a["message"] for a in node.status()["alarms"] if a["code"] == "plant_too_old"]


def move_to_an_office_node(folder, cluster):
    node = cluster.office[0]
    node.stop()
    shutil.copytree(folder, node.data / "deferred/s01", dirs_exist_ok=True)
    shutil.rmtree(folder)
    node.start()
    cluster.wait_for_rows("SELECT value FROM samples", [[230.1]])


@pytest.mark.parametrize("export", EXPORTS, ids=lambda folder: folder.name)
def test_an_export_of_an_earlier_release_imports_whole(start_cluster, export):
    cluster = office_without_a_plant(start_cluster, export / "key.pub")
    weir("import", export, *cluster.office[0].target)
    values = "SELECT value FROM samples WHERE key = 'm' ORDER BY time"
    cluster.wait_for_rows(values, [[value] for value in range(300)])


@pytest.mark.parametrize("options", [[], ["--gateways"]], ids=["office", "gateway"])
def test_an_old_plants_file_is_refused_and_kept_until_an_operator_moves_it(start_cluster, options):
    cluster = office_without_a_plant(start_cluster, OLD_KEY, *options)
    node = cluster.substations[0].gateway if options else cluster.office[1]

    def is_refused():
        answer = node.request("PUT", "/files/old.weir", OLD_FILE.read_bytes())
        return answer.status == 400 and "too_old: the plant s01 runs release 0.3" in answer.text

    wait_until(is_refused, "the refusal")
    assert "s01" in wait_until(lambda: alarms_of(node), "the alarm")[0]
    [kept] = wait_until(lambda: list(node.data.glob("too-old/*.weir")), "the kept file")
    assert kept.read_bytes() == OLD_FILE.read_bytes()
    assert cluster.rows("SELECT count(*) FROM samples") == [[0]]
    move_to_an_office_node(kept.parent, cluster)


def test_a_gateway_names_the_old_files_that_it_had_yet_to_deliver(start_cluster):
    cluster = office_without_a_plant(start_cluster, OLD_KEY, "--gateways")
    gateway = cluster.substations[0].gateway
    [office] = wait_until(lambda: list(gateway.data.glob("offices/*")), "the office's folder")
    queue = office / "packets/s01"
    queue.mkdir(parents=True)
    shutil.copy(OLD_FILE, queue)
    gateway.restart()
    assert str(queue) in wait_until(lambda: alarms_of(gateway), "the alarm")[0]
    move_to_an_office_node(queue, cluster)
