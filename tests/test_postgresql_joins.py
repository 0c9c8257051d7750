"""Joins and windows that DuckDB runs in ways of its own give what PostgreSQL does the plain way."""

import random

import psycopg
import pytest

from harness.postgresql import SEED


def table(dice, name, count):
    def some(values):
        return dice.choice(["NULL::int", *values])

    places = {(some([1, 1, 2]), some(range(12))) for _ in range(count)}
    rows = [
        f"({i}, {k}, {t}, {some(range(4))})" for i, (k, t) in enumerate(sorted(places, key=str))
    ]
    return f"{name}(i, k, t, v) AS (VALUES {', '.join(rows)})"


@pytest.mark.parametrize("kind", ["", "LEFT", "RIGHT", "FULL", "ANTI"])
def test_an_asof_join_takes_the_nearest_row(compare, kind):
    dice = random.Random(SEED)
    cases = []
    for _ in range(150):
        later = dice.choice([">=", ">", "<=", "<"])
        equal = dice.choice(["a.k = b.k", "a.k = b.k AND a.v IS NOT DISTINCT FROM b.v"])
        on = " AND ".join(dice.sample([equal, f"a.t {later} b.t"], 2))
        further = dice.choice(
            ["abs(a.t - b.t) < 3", "2 >= abs(b.t - a.t) AND a.v <> 0", "a.v > 1", None]
        )
        further = further if kind in ("", "LEFT") else None
        order = "DESC" if ">" in later else "ASC"
        nearest = f"SELECT * FROM b WHERE {on} ORDER BY b.t {order} LIMIT 1"
        pairs = f"SELECT a.i, b.i AS j FROM a JOIN LATERAL ({nearest}) b ON {further or 'true'}"
        plain = f"a LEFT JOIN ({pairs}) p USING (i) "
        plain += "WHERE j IS NULL" if kind == "ANTI" else f"{kind} JOIN b ON b.i = j"
        asof = f"a ASOF {kind} JOIN b ON {on}" + (f" AND {further}" if further else "")
        # A left side of under 64 rows is joined in another way.
        times = f"generate_series(1, {dice.choice([1, 9])}) g(n)"
        copies = f"a AS (SELECT i + 100 * n AS i, k, t, v FROM one, {times})"
        columns = "a.i, 0, 0" if kind == "ANTI" else "a.i, b.i, b.v"
        head = f"WITH {table(dice, 'one', 20)}, {copies}, {table(dice, 'b', 20)} SELECT {columns}"
        cases.append([f"{head} FROM {rows} ORDER BY 1, 2" for rows in (asof, plain)])
    compare([(asof,) for asof, _ in cases], plain=dict(cases))


@pytest.mark.parametrize(
    "join, cause",
    [
        ("FULL JOIN range(9) b(t) ON a.t >= b.t AND a.t - b.t < 2", "after the join"),
        ("JOIN range(9) b(t) ON a.t >= b.t AND a.t - b.t > 2", "after the join"),
        ("JOIN (VALUES (1, 2)) b(t, v) ON a.t >= b.t AND a.t - v < 2", "after the join"),
        ("JOIN range(9) b(t) ON a.t >= b.t AND a.t - b.t IN (SELECT 1)", "cannot have a subquery"),
    ],
)
def test_an_asof_join_that_cannot_test_its_condition_is_refused(shared_cluster, join, cause):
    with psycopg.connect(shared_cluster.office[0].pg) as session:
        with pytest.raises(psycopg.Error, match=cause):
            session.execute(f"SELECT * FROM range(9) a(t) ASOF {join}")


def test_an_unmatched_row_takes_no_null_from_a_matched_one(shared_cluster):
    right = "SELECT n, CASE WHEN n >= 3000 THEN 1 END AS v FROM range(6000) r(n)"
    joined = f"SELECT count(v) FROM range(3000) a(m) ASOF RIGHT JOIN ({right}) b ON m >= n"
    assert shared_cluster.rows(joined) == [[3000]]


@pytest.mark.parametrize("test", ["true", "n % 600 = 0", "n % 3000 < 2"])
def test_a_window_without_an_order_follows_its_rows(compare, test):
    calls = [f"{call}(n, {rows}) OVER ()" for call in ("lag", "lead") for rows in (1, 6, -3)]
    frames = ["6 PRECEDING", "UNBOUNDED PRECEDING", "BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"]
    calls += [f"first_value(n) OVER (ROWS {frame})" for frame in frames]
    rows = f"FROM generate_series(1, 20000) g(n) WHERE {test} ORDER BY 1"
    compare([(f"SELECT n, {call} {rows}",) for call in calls])


def test_rare_windows(compare):
    rows = "FROM (VALUES (1, 1), (1, 2), (1, 3), (2, 4), (1, 5)) v(a, b) ORDER BY b"
    cases = [f"SELECT count(*) OVER (PARTITION BY a, a), count(*) OVER (PARTITION BY a, b) {rows}"]
    cases += [
        f"SELECT count(*) OVER (ORDER BY b {unit} BETWEEN {frame}) {rows}"
        for unit in ("ROWS", "RANGE", "GROUPS")
        for frame in ("1 PRECEDING AND 3 PRECEDING", "3 FOLLOWING AND 1 FOLLOWING")
    ]
    cases += [
        f"SELECT count(*) OVER (ORDER BY a RANGE BETWEEN {frame}) {rows}"
        for frame in ("1 PRECEDING AND 0 PRECEDING", "0 FOLLOWING AND 1 FOLLOWING")
    ]
    compare([(case,) for case in cases])


def test_a_window_that_sorts_takes_over_65536_partitions(shared_cluster):
    whole = "PARTITION BY n ORDER BY -n ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
    sums = f"SELECT n, sum(n::float8) OVER ({whole}) AS s FROM range(1200000) r(n)"
    # DuckDB plans a sort for each partition. That is 40 s of work, at a worker's low priority.
    counted = shared_cluster.rows(f"SELECT count(*) FROM ({sums}) WHERE s = n", timeout=400)
    assert counted == [[1200000]]


def test_an_empty_series_of_timestamps_empties_no_later_one(compare):
    days = "(SELECT timestamp '2024-05-01' AS t, n FROM generate_series(-5, 5) v(n)) d"
    series = "generate_series(t, t + n * interval '1 day', interval '1 day') g(one)"
    compare([(f"SELECT n, one FROM {days}, {series} ORDER BY 1, 2",)])


def test_a_recursive_query_waits_for_the_cte_that_its_subquery_reads(compare):
    slow = "SELECT n % 3 AS x, max(n) AS y FROM generate_series(1, 300000) g(n) GROUP BY 1"
    limit = "SELECT count(*) FROM b WHERE b.x >= m.x"
    steps = f"SELECT 1, 0 UNION ALL SELECT x, n + 1 FROM m WHERE n < ({limit})"
    both = f"WITH RECURSIVE b AS MATERIALIZED ({slow}), m(x, n) AS ({steps})"
    compare([(f"{both} SELECT count(*) FROM m",)] * 5)


def test_a_correlated_cte_is_refused_in_a_further_correlated_subquery(shared_cluster):
    own = "WITH own AS (SELECT m FROM range(9) b(m) WHERE m < n)"
    further = "SELECT (SELECT count(*) FROM own WHERE m < k) FROM range(2, 3) c(k)"
    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as session:
        plain = f"SELECT ({own} SELECT count(*) FROM own) FROM range(3) a(n) ORDER BY n"
        assert session.execute(plain).fetchall() == [(0,), (1,), (2,)]
        with pytest.raises(psycopg.Error, match="write it out in that subquery"):
            session.execute(f"SELECT ({own} {further}) FROM range(3) a(n)")


def test_a_union_that_does_not_read_itself_is_a_plain_one(compare):
    union = "SELECT * FROM (VALUES (1), (1), (2)) v(n) UNION {} SELECT 2"
    compare([(f"WITH RECURSIVE u AS ({union.format(x)}) TABLE u ORDER BY 1",) for x in ("", "ALL")])


def test_a_window_without_an_order_does_not_follow_anothers(shared_cluster):
    calls = "n, rank() OVER (ORDER BY -n) AS r, lag(n, 2) OVER () AS before"
    wrong = "r <> 100 - n OR before IS DISTINCT FROM nullif(greatest(n - 2, -1), -1)"
    statement = f"SELECT count(*) FROM (SELECT {calls} FROM range(100) t(n)) WHERE {wrong}"
    assert shared_cluster.rows(statement) == [[0]]


@pytest.mark.parametrize(
    "call, answer",
    [
        ("avg(n) OVER (ROWS 2 PRECEDING)", "greatest(n - 1, n / 2)"),
        ("last_value(n) OVER ()", "299999"),
        ("ntile(3) OVER ()", "n // 100000 + 1"),
        ("lag(n IGNORE NULLS) OVER ()", "nullif(n - 1, -1)"),
        ("row_number() OVER ()", "n + 1"),
    ],
)
def test_nor_does_any_other_kind_of_window(shared_cluster, call, answer):
    rows = f"SELECT n, rank() OVER (ORDER BY -n) AS r, {call} AS got FROM range(300000) t(n)"
    wrong = f"r <> 300000 - n OR got IS DISTINCT FROM {answer}"
    assert shared_cluster.rows(f"SELECT count(*) FROM ({rows}) WHERE {wrong}") == [[0]]


@pytest.mark.parametrize(
    "rows, count",
    [
        ("t a ASOF ANTI JOIN t b ON a.k = b.k AND a.n > b.n", 2),
        ("t a JOIN t b ON a.k = b.k AND (a.n = b.n OR (a.n IS NULL AND b.n IS NULL))", 1_500_000),
        ("t a JOIN t b ON a.n = b.n OR (a.n IS NULL AND b.n IS NULL)", 1_500_000),
        ("t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.n <> a.n)", 1_500_000),
    ],
)
def test_a_join_does_not_pair_all_rows(shared_cluster, rows, count):
    with psycopg.connect(shared_cluster.office[0].pg) as session:
        session.execute("SET statement_timeout = '60s'")
        table = "t AS (SELECT n, n % 2 AS k FROM range(1500000) r(n))"
        assert session.execute(f"WITH {table} SELECT count(*) FROM {rows}").fetchone() == (count,)
