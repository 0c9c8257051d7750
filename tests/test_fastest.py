"""`budget.catch_up=fastest`, and the window code across a plant's upgrade."""

import time

from harness import Load, wait_until, weir
from harness.load import check_report
from test_upgrade import each_release, upgrade

FASTEST = {"budget.outage": "1h", "budget.catch_up": "fastest", "link.mbit": 20}


def test_it_fills_its_share_and_heals_through_heavy_loss_and_a_failover(start_cluster):
    cluster = start_cluster(settings=FASTEST)
    plant = cluster.substations[0]
    plant.faults(mode="blackhole")
    nodes = plant.nodes + cluster.office
    for node in nodes:
        node.renew()
    wait_until(lambda: not any(cluster.folder.glob("*/*/outbox/*.weir")), "an empty outbox")
    settings = [f"--set={key}={value}" for key, value in FASTEST.items()]
    shape = ["--source", plant.name, "--length", "1h", "--rate", 300, "--incompressible"]
    weir("history", *(node.data for node in plant.nodes), *shape, *settings)
    for node in nodes:
        node.start()

    plant.faults(mode="pass", drop=0.3)
    wait_until(lambda: cluster.chain()["gaps"], "a gap")
    plant.leader().restart()
    cluster.wait_current(plant)
    query = "SELECT count(*), bit_xor(hash(key, field, time_ns, value)) FROM samples WHERE db = ''"
    assert cluster.rows(query) == plant.leader().sql(query)["rows"]
    assert cluster.rows(query)[0][0] > 1_000_000

    # About 9 MB cross in 4 s, where the default budget would allow 10 minutes.
    wait_until(lambda: 4 < cluster.chain()["budget"]["catch_up_s"] < 10, "a true statement")
    planned = weir("plan", "--rate", 300, "--bytes-per-sample", 8.5, *settings).stdout
    assert "Link use        90.0% of 20 Mbit/s" in planned


def outage_under_way(site, released):
    plant = site.substations[0]
    with Load(plant, rate=1000) as load:
        site.wait_current(plant)
        plant.faults(mode="blackhole")
        time.sleep(4)
        return load.stop()


@each_release
def test_an_outage_heals_though_the_plant_is_upgraded_in_it(released, old_site, start_load):
    site = old_site(released, outage_under_way, {"budget.outage": "2m", "budget.catch_up": "4s"})
    plant = site.substations[0]
    plant.faults(mode="blackhole")
    upgrade(site.office + plant.nodes)
    later = start_load(plant, db="later", rate=5000)
    plant.write("m v=1")
    plant.faults(mode="pass")
    check_report(site.facts, "load", plant, site)
    later.stop()
    later.check(site)


def test_a_plant_with_a_gateway_is_set_up_for_it_and_others_are_not(tmp_path):
    for flags, use in (([], "22."), (["--gateway"], "98.0%")):
        folder = tmp_path / f"site{len(flags)}"
        site = ["--source", "s01", "--outbox", tmp_path, "--hosts", "127.0.0.1"]
        weir("init", "plant", "--dir", folder, *site, *flags)
        planned = weir("plan", "--config", next(folder.glob("*/weir.toml"))).stdout
        assert f"Link use        {use}" in planned
