"""Rows that have expired stay gone, and a mark repeats its answer or is refused."""

import time

import pytest
from test_store import SMALL_BUDGET, admin, span_files
from test_upgrade import converted_aside, upgrade

from harness import wait_until, weir
from harness.releases import FIRST, SECOND

DAY_NS = 86400 * 10**9
OLD = "SELECT value FROM samples WHERE key = 'old'"
# A seal is then far longer than the rule, so the row is hidden and not erased.
HIDING = {"office.retention": "old *=3s", "budget.catch_up": "1h"}


def verdict(node, query):
    return wait_until(lambda: (answer := node.post("/sql", query)).status != 503 and answer)


def write_and_outlive(cluster):
    plant = cluster.substations[0]
    plant.write("old v=1 1\nkept v=2 1")
    cluster.wait_current(plant)
    wait_until(lambda: plant.write("clock v=1") or cluster.rows(OLD) == [], "expiry")


def confirm(cluster):
    wait_until(lambda: admin(cluster.office[0], "retention", "s01", "--confirm"), "a confirmation")
    for node in cluster.replicas():
        wait_until(lambda: "No change is waiting" in admin(node, "retention", "s01"))


def assert_refused_until_confirmed(cluster):
    for node in cluster.office:
        answer = verdict(node, OLD)
        assert answer.status == 409 and "weir retention s01" in answer.text, answer.text
    confirm(cluster)
    assert cluster.rows(OLD) == []


def hidden_rows(site, released):
    write_and_outlive(site)


def test_rows_that_the_first_release_had_hidden_stay_gone_after_the_upgrade(old_site):
    cluster = old_site(FIRST, hidden_rows, HIDING)
    upgrade(cluster.office)
    assert cluster.rows("SELECT value FROM samples WHERE key = 'kept'") == [[2]]
    assert_refused_until_confirmed(cluster)


def test_rows_that_the_second_release_hid_in_an_open_seal_stay_gone(old_site):
    cluster = old_site(SECOND, hidden_rows, HIDING)
    upgrade(cluster.office)
    assert cluster.rows(OLD) == []
    assert cluster.rows("SELECT value FROM samples WHERE key = 'kept'") == [[2]]


def test_a_whole_restore_shows_no_row_that_has_expired(start_cluster, tmp_path):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "8s"})
    plant, office, backup = cluster.substations[0], cluster.office[0], tmp_path / "backup"
    plant.write("old v=1 1")
    cluster.wait_current(plant)
    weir("backup", backup, *office.target)
    wait_until(
        lambda: plant.write("clock v=1")
        or weir("backup", backup, *office.target)
        and cluster.rows(OLD) == [],
        "expiry",
    )
    weir("backup", backup, *office.target)
    for node in cluster.office:
        node.wipe()
    for node in cluster.office:
        config = node.folder / "weir.toml"
        weir("restore", backup, "--confirm", "--config", config)
        node.start()
    cluster.wait_current(plant)
    assert_refused_until_confirmed(cluster)


def test_the_rows_of_an_idle_plant_expire_at_the_office(start_cluster):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "20s"})
    plant = cluster.substations[0]
    plant.write("old v=1 1")
    cluster.wait_for_rows(OLD, [[1]])
    # An idle plant tells the time once a minute at most.
    wait_until(lambda: cluster.rows(OLD) == [], "expiry", 150)


# The first takes effect at once. The second shortens the rest, and so waits to be confirmed.
@pytest.mark.parametrize("later, state", [("0", "for ever. No change"), ("10y", "--confirm")])
def test_a_mark_outlives_a_rule_that_matched_nothing(start_cluster, later, state):
    cluster = start_cluster(settings=SMALL_BUDGET | {"office.retention": "debug*=4s"})
    plant = cluster.substations[0]
    plant.write("meter v=1")
    has_acted = "SELECT erasure <> 0 FROM chains"
    wait_until(lambda: plant.write("clock v=1") or cluster.rows(has_acted) == [[True]], "the rule")
    [[mark]] = cluster.rows("SELECT mark()")
    query = f"SELECT value FROM read_samples(as_of := '{mark}') WHERE key = 'meter'"
    assert cluster.rows(query) == [[1]]
    for node in cluster.office:
        node.kill()
    for node in cluster.office:
        node.start("--set", f"office.retention={later}")
    for node in cluster.replicas():
        wait_until(lambda: state in admin(node, "retention", "s01"))
    assert cluster.rows(query) == [[1]]


def erased_forecast(cluster, released):
    # It is still a forecast when the test runs.
    plant, forecast_ns = cluster.substations[0], time.time_ns() + 100 * 365 * DAY_NS
    plant.write(f"forecast v=1 {forecast_ns}\nmeter v=2 {forecast_ns}")
    cluster.wait_current(plant)
    [[mark]] = cluster.rows("SELECT mark()")

    def has_erased(node):
        plant.write("clock v=1")
        files = sorted(span_files(node))
        return len(files) > 3 and not any(path.name.endswith("-0.span") for path in files[:3])

    for node in cluster.replicas():
        wait_until(lambda: has_erased(node), "expiry")
    return converted_aside(cluster, mark), forecast_ns


def test_a_first_release_mark_is_refused_for_an_erased_forecast(old_site):
    cluster = old_site(FIRST, erased_forecast, SMALL_BUDGET | {"office.retention": "forecast *=5s"})
    plant, (mark, forecast_ns) = cluster.substations[0], cluster.facts
    upgrade(cluster.office + plant.nodes)
    cluster.wait_current(plant)
    query = f"SELECT value FROM read_samples(as_of := '{mark}') WHERE time_ns >= {forecast_ns}"
    assert verdict(cluster.office[0], query).status == 409
    confirm(cluster)
    answer = verdict(cluster.office[0], query)
    assert answer.status == 409 and "0.1.0 did not note" in answer.text, answer.text
    assert cluster.rows(query + " AND key = 'meter'") == [[2]]


def test_accepting_revived_rows_is_audited_and_is_for_the_office_alone(cluster):
    plant, words = cluster.substations[0], ("retention", "s01", "--accept")
    cluster.wait_current(plant)
    assert "revived-rows" in weir(*words, "all", *cluster.office[0].target, check=False).stderr
    assert "office" in weir(*words, "revived-rows", *plant.leader().target, check=False).stderr
    assert "for a day" in wait_until(lambda: admin(cluster.office[0], *words, "revived-rows"))
    audited = "SELECT count(*) > 0 FROM audit WHERE detail LIKE '%takes resent files%'"
    cluster.wait_for_rows(audited, [[True]])


def test_expired_series_leave_their_room_at_the_plant_and_stay_at_the_office(start_cluster):
    cluster = start_cluster(
        settings=SMALL_BUDGET | {"plant.retention": "3s", "plant.series_max": 50}
    )
    plant = cluster.substations[0]
    old, new = ("\n".join(f"{name},n={n} v=1 1" for n in range(49)) for name in ("old", "new"))
    plant.write(f"clock v=1 1\n{old}")
    assert "limit of 50 series" in plant.nodes[0].post("/write", new).text
    wait_until(
        lambda: plant.write("clock v=1 1") or plant.nodes[0].post("/write", new).status == 204,
        "room for new series",
        120,
    )
    plant.write("old,n=7 v=1 2")
    counts = "SELECT measurement, count(DISTINCT key), count(*) FROM samples GROUP BY 1 ORDER BY 1"
    cluster.wait_for_rows(counts, [["clock", 1, 1], ["new", 49, 49], ["old", 49, 50]])
