"""What stays open of the marks of release 0.2.0, which do not name their history."""

from test_forks import RELEASED, rule, with_all_stopped

from harness import BINARY, wait_until
from harness.known import expect, known_bug


@known_bug("a restored plant's mark of 0.2.0 reads the old history at the office")
def test_a_mark_of_release_0_2_0_holds_or_is_refused_at_the_other_site(start_cluster, tmp_path):
    cluster = start_cluster(binary=RELEASED)
    plant, office = cluster.substations[0], cluster.office[0]
    plant.write("m value=1 1")
    with_all_stopped(plant.nodes, lambda node: node.back_up(tmp_path / node.name))
    for _ in range(200):  # so that the old history has the mark's position too
        plant.write("m value=2 1")
    cluster.wait_current(plant)

    def upgrade(node):
        node.command[0] = str(BINARY)

    with_all_stopped(cluster.office, upgrade)
    with_all_stopped(plant.nodes, lambda node: node.restore(tmp_path / node.name))
    plant.write("m value=3 1")
    [[mark]] = wait_until(lambda: plant.nodes[0].sql("SELECT mark()"))["rows"]
    query = f"SELECT value FROM read_samples(as_of := '{mark}') WHERE key = 'm'"
    assert wait_until(lambda: plant.nodes[0].sql(query))["rows"] == [[3]]
    rule(cluster)
    wait_until(lambda: cluster.chain()["breaks"], "the break")
    answer = wait_until(lambda: (a := office.post("/sql", query)).status != 503 and a)
    expect(answer.status != 200 or answer.json()["rows"] == [[3]], answer.text)
