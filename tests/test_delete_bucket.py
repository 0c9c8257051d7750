"""`weir delete --db` takes a bucket's name as a collector gives it."""

from harness import weir

PERIOD = ["--from", "2024-01-01T00:00:00Z", "--until", "2025-01-01T00:00:00Z", "--confirm"]
LINE = "m a=1 1714564800000000000"


def test_the_default_policy_is_dropped_unless_a_db_has_that_name(cluster):
    node = cluster.substations[0].leader()
    for path in ("/api/v2/write?bucket=a/autogen", "/write?db=b", "/write?db=b/autogen"):
        node.post(path, LINE).ok()
    for db in ("a/autogen", "b/autogen", "b/autogen"):
        weir("delete", "m", "--db", db, *PERIOD, *node.target)
    assert node.sql("SELECT db FROM samples")["rows"] == [["b"]]
