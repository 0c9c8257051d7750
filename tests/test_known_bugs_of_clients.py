"""Known issues of SQL and billing. Each is expected to fail."""

import asyncio

import asyncpg
import pytest

from harness.known import expect, known_bug
from harness.loading import ns

JULY_NS = ns("2024-07-01T00:00:00Z")
LONG_LIST = "IN (1, 3, 5, 7, 9, 11, 13)"


@pytest.fixture(scope="module")
def many_series(shared_cluster):
    plant = shared_cluster.substations[0]
    for series in range(40):
        lines = (f"m,id={series:02} v={at % 50} {JULY_NS + at * 10**9}" for at in range(5000))
        plant.write("\n".join(lines), db="order")
    shared_cluster.wait_current(plant)
    return shared_cluster.office[0]


def is_in_order(node, table, condition):
    statement = f"SELECT key, time_ns FROM {table} WHERE db = 'order' AND field = 'v' {condition}"
    answers = [node.sql(statement)["rows"] for _ in range(5)]
    assert all(answers)
    return all(rows == sorted(rows) for rows in answers)


@known_bug("a scan that filters with a list or a subquery can lose its order", strict=False)
@pytest.mark.parametrize(
    "condition",
    [
        f"AND value {LONG_LIST} AND time > (SELECT min(time) FROM samples)",
        "AND value = ANY([1, 2, 3])",
        "AND value IN (1, 3, 5) AND key IN (SELECT key FROM latest)",
    ],
)
def test_a_scan_with_a_list_keeps_its_order(many_series, condition):
    assert is_in_order(many_series, "samples", "AND value IN (1, 3, 5)")
    expect(is_in_order(many_series, "samples", condition), "the rows are out of order")


@known_bug("`trend` loses its order under a long list", strict=False)
def test_a_trend_with_a_long_list_keeps_its_order(many_series):
    trend = "trend('2024-07-01 00:00Z', '2024-07-01 01:00Z', '1 second')"
    assert is_in_order(many_series, trend, "AND max IN (1, 3, 5)")
    expect(is_in_order(many_series, trend, f"AND max {LONG_LIST}"), "the rows are out of order")


@known_bug("`epoch_ms(n)` is taken for a local time behind `generate_series` or `unnest`")
@pytest.mark.parametrize(
    "rows", ["FROM generate_series({0}, {0}, INTERVAL 1 HOUR)", "SELECT unnest([{0}])"]
)
def test_a_clock_of_utc_is_not_local_in_a_series(shared_cluster, rows):
    def ask(start):
        statement = f"SELECT t = to_timestamp(1719792000) FROM ({rows.format(start)}) r(t)"
        return shared_cluster.office[0].post("/sql?time_zone=Europe/Stockholm", statement)

    assert ask("epoch_ms(1719792000000) AT TIME ZONE 'UTC'").ok().json()["rows"] == [[True]]
    response = ask("epoch_ms(1719792000000)")
    if "AT TIME ZONE" not in response.text:
        expect(response.ok().json()["rows"] == [[True]], response.text)


@known_bug("a local time plus the difference of two `epoch_ms` is refused as a time in UTC")
def test_a_difference_of_two_clocks_of_utc_is_no_clock(shared_cluster):
    def ask(length):
        statement = f"""SELECT TIMESTAMP '2024-07-01 01:00' + {length}
                = TIMESTAMPTZ '2024-07-01 00:00:00Z'
            FROM (SELECT epoch_ms(0) AS began, epoch_ms(3600000) AS ended)"""
        return shared_cluster.office[0].post("/sql?time_zone=Europe/Stockholm", statement)

    assert ask("INTERVAL 1 HOUR").ok().json()["rows"] == [[True]]
    response = ask("(ended - began)")
    expect(response.status == 200 and response.json()["rows"] == [[True]], response.text)


@known_bug("asyncpg cannot give an integer for a parameter in integer arithmetic")
def test_asyncpg_gives_an_integer_for_integer_arithmetic(shared_cluster):
    async def ask(parameter):
        connection = await asyncpg.connect(shared_cluster.office[0].pg)
        try:
            return await connection.fetchval(f"SELECT n % {parameter} FROM range(7, 8) r(n)", 4)
        except asyncpg.DataError as error:
            return str(error)
        finally:
            await connection.close()

    assert asyncio.run(ask("$1::BIGINT")) == 3
    answer = asyncio.run(ask("$1"))
    expect(answer == 3, answer)
