"""A planned change of key, as docs/operate/security.md tells it, strands no span at a gateway."""

from harness import wait_until, weir

VALUES = "SELECT value FROM samples WHERE key = 'm' ORDER BY time"


def test_a_retired_key_proves_the_spans_that_a_gateway_has_kept(start_cluster, tmp_path):
    budget = {"budget.outage": "5s", "budget.catch_up": "2s", "budget.outages": 1}
    cluster = start_cluster(settings=budget, options=["--gateways"])
    [plant], office = cluster.substations, cluster.office[0]
    cluster.wait_current(plant)
    old = weir("key", "show", plant.nodes[0].folder / "link.key").stdout.split()[0]
    new = weir("key", "new", tmp_path / "next.key").stdout.split()[0]

    def source(verb, key):
        return weir("source", verb, "s01", key, *office.target, check=False)

    def sign_with(setting):
        for node in plant.nodes:
            node.restart("--set", f"link.{setting}={tmp_path / 'next.key'}")

    def save(line):
        wait_until(lambda: plant.nodes[0].post("/write", line).ok())
        return plant.leader().status()

    assert source("add-key", new).returncode == 0
    assert "another key" in source("retire-key", old[:16]).stderr

    # Only this gateway's disk gets the first value, under the old key alone.
    for node in cluster.office:
        node.kill()
    written = save("m value=1 1")["applied"]
    wait_until(lambda: save("filler value=1")["link"]["sending_after"] > written + 10, timeout=90)
    plant.wait_for_relay()
    plant.gateway.back_up(tmp_path / "gateway")
    plant.gateway.wipe()
    for node in (*cluster.office, plant.gateway):
        node.start()

    sign_with("next_key_file")
    wait_until(lambda: source("retire-key", old[:16]).returncode == 0, "the key's retirement")
    sign_with("key_file")
    save("m value=2 2")
    assert cluster.rows(VALUES) == []
    plant.gateway.restore(tmp_path / "gateway")
    plant.gateway.start()
    wait_until(lambda: cluster.rows(VALUES)[:1] == [[1]], "the value under the retired key")
    assert f"{old[:16]}" in str(cluster.chain()["keys"]) and "@" in str(cluster.chain()["keys"])
