"""Bills of meters of which retention has expired some fields."""

import pytest
from test_cold import while_writing
from test_store import SMALL_BUDGET, admin

from harness import wait_until
from harness.examples import SECOND, ns
from harness.known import expect, known_bug

EDGES = [ns("2024-10-01T00:00Z") + quarter * 900 * SECOND for quarter in range(5)]


@known_bug("a total is given once the quality or serial number that withheld it has expired")
@pytest.mark.parametrize(
    "field, usual, last, flag",
    [("quality", "good", "bad", "unknown_quality"), ("serial", "A1", "B2", "exchange")],
    ids=["quality", "serial"],
)
def test_expiry_releases_no_withheld_total(start_cluster, field, usual, last, flag):
    cluster = start_cluster(settings=SMALL_BUDGET)
    plant, node = cluster.substations[0], cluster.office[0]
    for index, (time, text) in enumerate(zip(EDGES, [usual] * 4 + [last])):
        plant.write(f'meter wh={7000 + 500 * index}i,{field}="{text}" {time}')
    cluster.wait_current(plant)
    bill = f"SELECT total, flags FROM energy_total({EDGES[0]}, {EDGES[-1]}) WHERE field = 'wh'"
    cluster.wait_for_rows(bill, [[None, flag]])

    for replica in cluster.replicas():
        replica.restart("--set", f"office.retention=meter {field}=3s")
    wait_until(lambda: "has gone" in admin(node, "retention", "s01", "--confirm"), "the rule")
    fields = "SELECT DISTINCT field FROM samples WHERE key = 'meter'"
    while_writing(
        cluster,
        lambda: all(one.sql(fields)["rows"] == [["wh"]] for one in cluster.office),
        "expiry",
    )
    answer = wait_until(lambda: (reply := node.post("/sql", bill)).status < 500 and reply)
    rows = answer.json()["rows"] if answer.status == 200 else []
    expect(all(total is None for total, _ in rows), f"the bill is now {rows}")
