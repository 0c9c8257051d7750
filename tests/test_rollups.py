"""Rollups as docs/operate/rollups.md describes them."""

import shutil

from test_cold import confirm, while_writing
from test_store import SMALL_BUDGET, admin

from harness import wait_until, weir

SOON = SMALL_BUDGET | {"office.rollup_seals": "8"}
START_S = 1_700_000_100  # on a quarter hour
PERIOD = f"to_timestamp({START_S}), to_timestamp({START_S + 6 * 3600})"
TREND = f"SELECT samples, min, max, mean FROM trend({PERIOD}, '1 hour') WHERE key = 'fast'"
RAW = f"""SELECT count(*), min(value), max(value), avg(value) FROM samples WHERE key = 'fast'
    AND time < to_timestamp({START_S + 6 * 3600})
    GROUP BY (time_ns // 1000000000 - {START_S}) // 3600 ORDER BY min(time)"""
BREAKER = "SELECT value FROM latest WHERE key = 'breaker'"


def metric(node, name):
    return sum(value for key, value in node.metrics().items() if key.startswith(f"weir_{name}"))


def write_and_let_roll_up(cluster):
    plant = cluster.substations[0]
    lines = [f"fast v={s * s % 1009} {START_S + s}" for s in range(6 * 3600 + 1)]
    plant.write("\n".join([f"breaker v=1 {START_S}", *lines]), precision="s")
    cluster.wait_current(plant)
    position = cluster.sql(RAW)["sources"]["s01"]["position"]

    def is_rolled_up(node):
        rollups = node.data.glob("chains/s01/store/rollups/*[0-9]")
        return any(int(file.name[13:25]) >= position for file in rollups)

    while_writing(cluster, lambda: all(map(is_rolled_up, cluster.replicas())), "rollups")


def test_a_trend_uses_rollups_unasked_and_heeds_what_comes_later(start_cluster):
    cluster = start_cluster(settings=SOON)
    plant = cluster.substations[0]
    write_and_let_roll_up(cluster)
    before = cluster.rows(RAW)
    [[mark]] = cluster.rows("SELECT mark()")

    def rows_spared():
        assert cluster.rows(TREND + " ORDER BY time") == cluster.rows(RAW)
        return sum(metric(node, "rollup_rows_total") for node in cluster.office)

    wait_until(lambda: rows_spared() > 5 * 3600, "the use of rollups")
    plant.write(f"fast v=5000 {START_S + 7300}", precision="s")
    cluster.wait_current(plant)
    assert cluster.rows(RAW) != before and rows_spared()
    then = TREND.replace("'1 hour'", f"'1 hour', as_of := '{mark}'") + " ORDER BY time"
    assert cluster.rows(then) == before

    for node in cluster.replicas():
        node.kill()
        shutil.rmtree(node.data / "chains/s01/store/rollups")
        node.start()
        wait_until(lambda: metric(node, "store_rolled_up_files"), "new rollups")
    wait_until(rows_spared, "the use of new rollups")


def test_a_quiet_breaker_has_its_value_while_the_cold_store_is_down(start_cluster, tmp_path):
    cold = tmp_path / "cold"
    cold.mkdir()
    cluster = start_cluster(settings=SOON | {"office.hot": "2s", "office.cold": str(cold)})
    confirm(cluster)
    write_and_let_roll_up(cluster)

    def is_cold():
        return all(metric(node, "store_cold_bytes") > 5000 for node in cluster.replicas())

    while_writing(cluster, is_cold, "eviction")
    cold.rename(tmp_path / "away")
    for node in cluster.replicas():
        node.restart()
    wait_until(lambda: "cold store" in cluster.office[0].post("/sql", RAW).text, "the outage")
    cluster.wait_for_rows(BREAKER, [[1]])


def test_a_rule_keeps_rollups_through_copies_and_a_restore(start_cluster, tmp_path):
    cold, backup = tmp_path / "cold", tmp_path / "backup"
    cold.mkdir()
    rule = {"office.retention": "fast *=5s+rollups", "office.hot": "2s", "office.cold": cold}
    cluster = start_cluster(settings=SOON | rule)
    confirm(cluster)
    plant = cluster.substations[0]
    write_and_let_roll_up(cluster)
    hours = [[s * s % 1009 for s in range(h * 3600, (h + 1) * 3600)] for h in range(6)]
    expected = [[3600, min(hour), max(hour), sum(hour) / 3600] for hour in hours]
    assert cluster.rows(TREND + " ORDER BY time") == expected

    def is_erased():
        return all(metric(node, "store_rows") < 6 * 3600 for node in cluster.replicas())

    while_writing(cluster, is_erased, "thinning")
    while_writing(
        cluster,
        lambda: any(b"WEIRROLL" in f.read_bytes() for f in cold.rglob("*.span")),
        "eviction",
    )
    for node in cluster.replicas():
        node.wipe()
        node.start()
        wait_until(lambda: node.replica_states() == ["open"] * 3, "a new copy")
    assert cluster.rows(RAW) == []
    assert cluster.rows(TREND + " ORDER BY time") == expected
    admin(cluster.office[0], "backup", backup)
    for node in cluster.office:
        node.wipe()
    for node in cluster.office:
        weir("restore", backup, "--confirm", "--config", node.folder / "weir.toml")
        node.start()
    admin(cluster.office[0], "retention", "s01", "--confirm")
    assert cluster.rows(TREND + " ORDER BY time") == expected

    def is_refused(query):
        return "has only its rollups left" in cluster.office[0].post("/sql", query).text

    wait_until(lambda: is_refused(TREND.replace("1 hour", "1 minute")), "a refusal")
    plant.write(f"fast v=5000 {START_S + 7300}", precision="s")
    cluster.wait_current(plant)
    wait_until(lambda: is_refused(TREND), "a refusal after a late write")


def test_a_rule_keeps_the_trend_of_repeats_late_writes_and_deletes(start_cluster):
    cluster = start_cluster(settings=SOON)
    plant = cluster.substations[0]
    write_and_let_roll_up(cluster)
    late = [f"fast v={7300**2 % 1009} {START_S + 7300}", f"fast v=5000 {START_S + 12_000}"]
    plant.write("\n".join(late), precision="s")
    period = [f"--from={START_S + 18_010}000000000", f"--until={START_S + 18_012}000000000"]
    weir("delete", "fast", *period, "--confirm", *plant.leader().target)
    cluster.wait_current(plant)
    expected = cluster.rows(TREND + " ORDER BY time")
    assert expected[3][2] == 5000 and expected[5][0] == 3598

    for node in cluster.replicas():
        node.restart("--set", "office.retention=fast *=2s+rollups")
    wait_until(lambda: "has gone" in admin(node, "retention", "s01", "--confirm"), "the rule")

    def is_erased():
        return all(metric(node, "store_rows") < 6 * 3600 for node in cluster.replicas())

    while_writing(cluster, lambda: is_erased() and cluster.rows(RAW) == [], "thinning")
    cluster.wait_for_rows(TREND + " ORDER BY time", expected)
