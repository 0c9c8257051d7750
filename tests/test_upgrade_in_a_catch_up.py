"""An office is upgraded with packets in its queue, its solvers, or its deferred uploads, and a
gateway with spans that no office has."""

import shutil
import time

import pytest
from test_upgrade import upgrade

from harness import wait_until
from harness.releases import FOURTH, PREVIOUS, THIRD

BUDGET = {"budget.outage": "25m", "budget.catch_up": "8s"}
DIGEST = "SELECT count(*), bit_xor(hash(key, field, time_ns, value)) FROM samples"
SPOOL = "chains/s01/spool/*"
KEPT = "SELECT value FROM samples WHERE key = 'kept'"


def bytes_in(node, folder):
    return sum(file.stat().st_size for file in node.data.glob(f"{folder}/*"))


def metric(node, name):
    return sum(value for key, value in node.metrics().items() if key.startswith(f"{name}{{"))


# The folder, the bytes to wait for, the metric that shows them afterward, and the plant's history.
CASES = {
    "queue": ("queue/s01", 4096, "wanted_bytes_total", "--length=1m --rate=2000"),
    # Each span takes many files. One alone might be as good as finished.
    "partial": (f"{SPOOL}/partial", 1e5, "spool_bytes", "--length=12s --rate=25000"),
    # Only spans of different ages are XORed. Nothing solves those now, so the plant's repeats must.
    "unsolved": (f"{SPOOL}/unsolved", 1e4, None, "--length=20m --rate=50"),
}


@pytest.mark.parametrize("case", CASES)
def test_what_it_had_not_solved_is_taken_over(old_site, case):
    folder, least_bytes, shown_by, shape = CASES[case]

    def catch_up(site, released):
        [plant] = site.substations
        stores = [*plant.nodes, *site.office]
        for node in stores:
            node.renew()
        wait_until(lambda: not any(any(node.folder.glob("outbox/*.weir")) for node in plant.nodes))
        plant.relay.restart()
        history = ["history", *(node.data for node in plant.nodes), "--source=s01"]
        released(*history, *shape.split(), *(f"--set={k}={v}" for k, v in BUDGET.items()))
        plant.faults(drop=0.5)
        for node in stores:
            node.start()

        def freeze_one_that_has_some():
            for node in site.office:
                node.pause()
            found = [node for node in site.office if bytes_in(node, folder) > least_bytes]
            if not found:
                for node in site.office:
                    node.resume()
            return found

        node = wait_until(freeze_one_that_has_some, "waiting packets")[0]
        plant.faults(mode="blackhole")
        for one in site.office:
            one.kill()
            # Uploads that it kept while out of touch would be a second source of packets.
            shutil.rmtree(one.data / "deferred", ignore_errors=True)
        return node.name, wait_until(lambda: plant.leader().sql(DIGEST))["rows"]

    # Packets stay in the queue only while the replicas have no room for them.
    room = {"queue": {"office.spool_max": "10kB"}, "partial": {"link.file_max": "256kB"}}
    site = old_site(THIRD, catch_up, BUDGET | room.get(case, {}), variant=case)
    name, written = site.facts
    node = next(node for node in site.office if node.name == name)
    assert bytes_in(node, folder) > least_bytes
    for one in site.office:
        one.start("--set", "office.spool_max=1GB")
    wait_until(lambda: not bytes_in(node, folder), "end of the old folder")
    if shown_by:
        wait_until(lambda: metric(node, f"weir_office_{shown_by}") > 0, shown_by)
    assert metric(node, "weir_office_files_total") == 0
    upgrade(site.substations[0].nodes)
    assert written[0][0] > 0
    wait_until(lambda: site.rows(DIGEST) == written, "the plant's rows")


def uploads_at_a_cut_off_node(site, released):
    [plant], host = site.substations, site.office[0]
    plant.relay.restart("--set", f"relay.deliver={host.http}")
    site.wait_current(plant)
    for node in site.office:
        node.kill()
    host.start(wait=False)

    wait_until(lambda: host.metrics(), "the lone node")
    plant.write("kept value=7 1")

    def has_kept_later_files():
        plant.write("filler value=1")
        return len(list(host.data.glob("deferred/s01/*.weir"))) > 40

    wait_until(has_kept_later_files, "kept uploads")


@pytest.mark.parametrize("released", [THIRD, FOURTH, PREVIOUS], ids=repr)
def test_the_uploads_that_a_cut_off_node_has_kept_are_taken_over(old_site, released):
    site = old_site(released, uploads_at_a_cut_off_node, BUDGET)
    upgrade(site.office)
    site.wait_for_rows(KEPT, [[7]])
    wait_until(lambda: not bytes_in(site.office[0], "deferred/s01"), "an empty folder")


def spans_only_at_the_gateway(site, released):
    [plant] = site.substations
    site.wait_current(plant)
    for node in site.office:
        node.kill()
    plant.write("kept value=7 1")
    plant.outlast_repeats()
    plant.write("kept value=8 2")
    time.sleep(0.5)
    plant.wait_for_relay()


@pytest.mark.parametrize("released", [FOURTH, PREVIOUS], ids=repr)
def test_what_only_a_gateway_has_reaches_the_office(old_site, released):
    settings = {"budget.outage": "5s", "budget.catch_up": "2s"}
    site = old_site(released, spans_only_at_the_gateway, settings, ["--gateways"])
    upgrade([*site.office, site.substations[0].gateway])
    site.wait_for_rows(KEPT + " ORDER BY time", [[7], [8]])
