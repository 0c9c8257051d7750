"""Known issues of SQL. Each is expected to fail."""

from harness.known import expect, known_bug


@known_bug("`epoch_ms(n)` is taken for a local time behind a window function")
def test_a_clock_of_utc_is_not_local_behind_a_window(shared_cluster):
    statement = """SELECT t = TIMESTAMPTZ '2024-07-01 00:00:00Z'
        FROM (SELECT max(epoch_ms(1719792000000)) OVER () AS t)"""
    response = shared_cluster.office[0].post("/sql?time_zone=Europe/Stockholm", statement)
    if "AT TIME ZONE" not in response.text:
        expect(response.ok().json()["rows"] == [[True]], response.text)
