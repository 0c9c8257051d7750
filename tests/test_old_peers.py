"""An office node or gateway of the last release is refused, and says why."""

from harness import BINARY, wait_until
from harness.releases import PREVIOUS


def install(nodes, binary):
    for node in nodes:
        node.stop()
        node.command[0] = str(binary)
    for node in nodes:
        node.start()


def alarms_of(node):
    return str(node.status()["alarms"])


def test_an_office_node_that_was_missed_is_named_and_takes_no_part(start_cluster):
    cluster = start_cluster(binary=PREVIOUS.program)
    plant, (*upgraded, missed) = cluster.substations[0], cluster.office
    plant.write("m v=1 1")
    cluster.wait_current(plant)
    install(upgraded, BINARY)
    for node in upgraded[0], missed:
        wait_until(lambda: "mixed_releases" in alarms_of(node), f"the alarm at {node}")
    assert missed.post("/sql", "SELECT count(*) FROM samples").status == 503

    install([missed], BINARY)
    plant.write("m v=2 2")
    cluster.wait_for_rows("SELECT value FROM samples WHERE key = 'm' ORDER BY time", [[1], [2]])
    wait_until(lambda: "mixed_releases" not in alarms_of(upgraded[0]), "the alarm's end")
    assert upgraded[0].metrics()["weir_upgrade_unfinished"] == 0
    audited = "SELECT detail FROM audit WHERE action = 'upgrade' AND actor = 'office'"
    cluster.wait_for_rows(audited, [["formats of level 6"]])

    missed.stop()
    missed.command[0] = str(PREVIOUS.program)
    missed.start(wait=False)
    wait_until(lambda: not missed.running(), "the refusal")
    assert "Install the release that the other nodes run" in missed.log_tail(3)
    missed.kill()


def test_a_gateway_and_an_office_of_different_releases_refuse_each_other(start_cluster):
    cluster = start_cluster(binary=PREVIOUS.program, options=["--gateways"])
    plant = cluster.substations[0]
    install([plant.gateway], BINARY)
    wait_until(lambda: "runs another release" in plant.gateway.get("/status").text, "the cause")
    install([plant.gateway], PREVIOUS.program)
    install(cluster.office, BINARY)
    wait_until(lambda: "Mixed releases" in plant.gateway.get("/status").text, "the cause")

    plant.write("m v=1 1")
    install([plant.gateway], BINARY)
    cluster.wait_for_rows("SELECT value FROM samples WHERE key = 'm'", [[1]])
