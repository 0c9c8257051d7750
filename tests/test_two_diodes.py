"""A plant with two diodes."""

import pytest

from harness import free_hosts, wait_until, weir

SMALL = {"budget.outage": "120s", "budget.catch_up": "4s", "office.silence": "3s"}


def await_diodes(cluster, *states):
    def reached():
        chain = cluster.chain()
        assert tuple(diode["state"] for diode in chain["diodes"]) == states, chain
        said = " ".join(a["message"] for a in chain["alarms"] if a["code"] == "diode_silent")
        for number, state in enumerate(states, 1):
            assert (f"diode {number}:" in said) == (state == "silent"), chain
        return chain

    return wait_until(reached, f"diodes that are {states}")


@pytest.mark.parametrize("kind", [[], ["--udp"]], ids=["files", "udp"])
def test_a_dead_twin_shows_and_either_diode_heals_an_outage(start_cluster, start_load, kind):
    slower = {"diode.2.mbit": 50, "diode.2.files_per_hour": 20_000}
    cluster = start_cluster(settings=SMALL | slower, options=["--diodes", "2", *kind])
    plant = cluster.substations[0]
    load = start_load(plant, rate=5000)
    await_diodes(cluster, "live", "live")
    for survivor, states in ((2, ("silent", "live")), (1, ("live", "silent"))):
        for diode in (1, 2):
            plant.faults(diode, mode="blackhole")
        plant.leader().restart()
        cluster.wait_for_state("s01", "silent")
        plant.faults(survivor, mode="pass")
        cluster.wait_current(plant)
        await_diodes(cluster, *states)
    node = cluster.office[0]
    wait_until(lambda: node.metrics()['weir_diode_silent{diode="2",source="s01"}'] == 1)
    assert "diode 2    silent" in weir("status", *node.target, check=False).stdout

    plant.faults(2, mode="pass", drop=0.3, burst=50 if kind else 1)  # longer than the parity
    wait_until(lambda: cluster.chain()["diodes"][1]["loss"] > 0.02, "loss on the second")
    first, second = await_diodes(cluster, "live", "live")["diodes"]
    assert first["loss"] < second["loss"]
    load.stop()
    load.check(cluster)


def test_the_lead_goes_only_to_a_node_that_can_write_more_outboxes(start_cluster):
    cluster = start_cluster(settings=SMALL, options=["--diodes", "2"])
    plant = cluster.substations[0]
    for node in plant.nodes:
        (node.folder / "file").touch()
        node.restart("--set=link.outbox=outbox,file/outbox")
    wait_until(lambda: "diode 2: cannot write the outbox" in str(cluster.chain()["alarms"]))
    cluster.wait_current(plant)
    mended = plant.followers()[0]
    mended.restart()
    wait_until(lambda: plant.leader() is mended, "a hand-over")
    await_diodes(cluster, "live", "live")


@pytest.mark.parametrize(
    ("setting", "words"),
    [
        ("diode.3.mbit=10", "link.outbox names 2"),
        ("diode.2.mtu=100", "diode 2: link.mtu: must be 576 to 9216"),
        ("link.outbox=udp://a:1,udp://a:1", "names udp://a:1 twice"),
        ("link.outbox=udp://nowhere", "is not udp://HOST:PORT"),
    ],
)
def test_check_names_a_mistake_in_the_diodes(tmp_path, setting, words):
    site = ["--dir", tmp_path / "site", "--data", tmp_path / "data", "--hosts", free_hosts(1)]
    outboxes = ["--outbox", tmp_path / "out", "--outbox", "udp://127.0.0.1:7070"]
    weir("init", "plant", "--source", "s01", *site, *outboxes)
    check = ["check", "--config", tmp_path / "site/plant1/weir.toml"]
    weir(*check)
    assert words in weir(*check, "--set", setting, check=False).stderr
