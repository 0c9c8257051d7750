"""One node at a time, by the manual. The later release is made by tools/next-release.py."""

import pytest

from harness import Probe, wait_until, weir
from harness.program import BINARY

NEXT = BINARY.with_name("weir_next")
NEW_MESSAGE = "a greeting of the later release"


def install(node, binary):
    node.stop()
    node.command[0] = str(binary)
    node.start()
    assert "safe to stop" in weir("upgrade", "wait", *node.target).stdout


def have_had_the_new_message(nodes):
    return any(NEW_MESSAGE in node.log.read_text() for node in nodes)


def refuses_to_run(node):
    node.start(wait=False)
    wait_until(lambda: not node.running(), "refusal")
    said = node.exit_code(), "Install the release that the other nodes run" in node.log_tail(3)
    node.kill()
    return said == (1, True)


@pytest.mark.parametrize("site", ["plant", "office"])
def test_a_site_is_upgraded_under_load_and_can_go_back_until_that_is_finished(
    cluster, start_load, site
):
    plant = cluster.substations[0]
    first, *others = nodes = plant.nodes if site == "plant" else cluster.office
    load = start_load(plant, rate=5000)
    with Probe(cluster, plant) as probe:
        weir("upgrade", "wait", *first.target)
        install(first, NEXT)
        for asked in (first, others[0]):
            assert (
                "upgrade it first" in weir("upgrade", "finish", *asked.target, check=False).stderr
            )
        install(first, BINARY)
        for node in nodes:
            install(node, NEXT)
        assert not have_had_the_new_message(nodes)

        assert "now uses formats of level 7" in weir("upgrade", "finish", *first.target).stdout
        wait_until(lambda: have_had_the_new_message(nodes), "new message")
        wait_until(lambda: first.get("/status/upgrade").json()["formats"] == 7, "new level")
        first.stop()
        first.command[0] = str(BINARY)
        assert refuses_to_run(first)
        first.command[0] = str(NEXT)
        first.start()
        probe.finish()
    load.stop()
    load.check(cluster)
    assert cluster.rows("SELECT count(*) FROM audit WHERE action = 'upgrade'") == [[1]]


def test_a_gateway_works_with_an_office_of_the_release_before_or_after_its_own(
    start_cluster, start_load
):
    cluster = start_cluster(options=["--gateways"])
    plant, first = cluster.substations[0], cluster.office[0]
    load = start_load(plant, rate=5000)

    def install_on_gateway(binary):
        plant.gateway.command[0] = str(binary)
        plant.gateway.restart()
        cluster.wait_current(plant)

    install_on_gateway(NEXT)
    install_on_gateway(BINARY)
    for node in cluster.office:
        install(node, NEXT)
        cluster.wait_current(plant)
    cluster.office[-1].kill()
    assert "is not heard" in weir("upgrade", "finish", *first.target, check=False).stderr
    cluster.office[-1].start()
    wait_until(lambda: weir("upgrade", "finish", *first.target), "the end of the upgrade")
    cluster.wait_current(plant)
    install_on_gateway(NEXT)
    load.stop()
    load.check(cluster)


def test_the_status_says_when_it_is_safe_to_stop_the_next_node(cluster):
    for stopped, asked, *_ in (cluster.substations[0].nodes, cluster.office[::-1]):
        wait_until(lambda: "safe to stop" in weir("status", *asked.target).stdout, "consent")
        stopped.stop()
        assert "is not heard" in weir("upgrade", "finish", *asked.target, check=False).stderr
        said = weir("upgrade", "wait", "--timeout", "1s", *asked.target, check=False)
        assert said.returncode == 1 and stopped.name in said.stderr
        assert "stop no other node yet" in weir("status", *asked.target, check=False).stdout


def test_a_plant_node_may_crash_while_another_is_stopped_and_stop_after_a_crash(cluster):
    plant = cluster.substations[0]
    away, restarted = plant.leader(), plant.followers()[0]
    for first, second in ((away.stop, restarted.kill), (away.kill, restarted.stop)):
        weir("upgrade", "wait", *away.target)
        first()
        second()
        restarted.start()
        plant.write("m v=1 1")
        away.start()
