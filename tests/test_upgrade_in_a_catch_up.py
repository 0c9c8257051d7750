"""An office is upgraded with packets in its queue, its solvers, or its deferred uploads."""

import shutil
import subprocess

import pytest

from harness import BINARY, wait_until
from harness.releases import PREVIOUS, THIRD
from test_upgrade import upgrade

BUDGET = {"budget.outage": "25m", "budget.catch_up": "8s"}
DIGEST = "SELECT count(*), bit_xor(hash(key, field, time_ns, value)) FROM samples"
SPOOL = "chains/s01/spool/*"


def bytes_in(node, folder):
    return sum(file.stat().st_size for file in node.data.glob(f"{folder}/*"))


def metric(node, name):
    return sum(value for key, value in node.metrics().items() if key.startswith(f"{name}{{"))


# The folder, the bytes to wait for, the metric that shows them afterward, and the plant's history.
CASES = {
    "queue": ("queue/s01", 4096, "wanted_bytes_total", "--length=1m --rate=20000"),
    # Each span takes many files. One alone might be as good as finished.
    "partial": (f"{SPOOL}/partial", 2e6, "spool_bytes", "--length=12s --rate=200000"),
    # Only spans of different ages are XORed.
    "unsolved": (f"{SPOOL}/unsolved", 1e5, "unsolved_bytes", "--length=20m --rate=500"),
}


@pytest.mark.parametrize("case", CASES)
def test_what_it_had_not_solved_is_taken_over(start_cluster, case):
    folder, least_bytes, shown_by, shape = CASES[case]
    # Packets stay in the queue only while the replicas have no room for them.
    room = {"office.spool_max": "100kB"} if case == "queue" else {}
    cluster = start_cluster(binary=THIRD.program, settings=BUDGET | room)
    [plant] = cluster.substations
    stores = [*plant.nodes, *cluster.office]
    for node in stores:
        node.renew()
    wait_until(lambda: not any(any(node.folder.glob("outbox/*.weir")) for node in plant.nodes))
    plant.relay.restart()
    history = [THIRD.program, "history", *(node.data for node in plant.nodes), "--source=s01"]
    history += [*shape.split(), *(f"--set={k}={v}" for k, v in BUDGET.items())]
    subprocess.run(history, check=True, capture_output=True)
    plant.faults(drop=0.5)
    for node in stores:
        node.start()

    def freeze_one_that_has_some():
        for node in cluster.office:
            node.pause()
        found = [node for node in cluster.office if bytes_in(node, folder) > least_bytes]
        if not found:
            for node in cluster.office:
                node.resume()
        return found

    node = wait_until(freeze_one_that_has_some, "waiting packets")[0]
    plant.faults(mode="blackhole")
    for one in cluster.office:
        one.kill()
    plant.relay.kill()
    for one in cluster.office:
        # Uploads that it kept while out of touch would be a second source of packets.
        shutil.rmtree(one.data / "deferred", ignore_errors=True)
        one.command[0] = str(BINARY)
        one.start("--set", "office.spool_max=1GB")
    wait_until(lambda: not bytes_in(node, folder), "end of the old folder")
    wait_until(lambda: metric(node, f"weir_office_{shown_by}") > 0, shown_by)
    assert metric(node, "weir_office_files_total") == 0
    plant.relay.start()
    written = plant.leader().sql(DIGEST)["rows"]
    assert written[0][0] > 0
    wait_until(lambda: cluster.rows(DIGEST) == written, "the plant's rows")


@pytest.mark.parametrize("released", [THIRD, PREVIOUS], ids=repr)
def test_the_uploads_that_a_cut_off_node_has_kept_are_taken_over(start_cluster, released):
    cluster = start_cluster(binary=released.program, settings=BUDGET)
    [plant], host = cluster.substations, cluster.office[0]
    plant.relay.restart("--set", f"relay.deliver={host.http}")
    cluster.wait_current(plant)
    for node in cluster.office:
        node.kill()
    host.start(wait=False)

    wait_until(lambda: host.metrics(), "the lone node")
    plant.write("kept value=7 1")

    def has_kept_later_files():
        plant.write("filler value=1")
        return len(list(host.data.glob("deferred/s01/*.weir"))) > 40

    wait_until(has_kept_later_files, "kept uploads")
    plant.relay.kill()
    upgrade(cluster.office)
    cluster.wait_for_rows("SELECT value FROM samples WHERE key = 'kept'", [[7]])
    wait_until(lambda: not bytes_in(host, "deferred/s01"), "an empty folder")
