"""Forms that DuckDB alone answers wrongly, most of them at the limits of their types."""

import fnmatch
import itertools
import random
from fractions import Fraction

import pytest

NUL = "('a' || chr(0) || 'b')"
NANS = "FROM (VALUES (1::DOUBLE), ('nan'), ('nan'), ('nan'), (1), (2)) v(x)"
FIRST, LAST = "DATE '-5877641-06-25'", "DATE '5881580-07-10'"
HUGE = f"{10**38}::HUGEINT"


@pytest.fixture(scope="module")
def ask(shared_cluster):
    return lambda form: shared_cluster.office[0].post("/sql", f"SELECT {form}")


def filled(kind, rows):
    """The row without a value, as a text."""
    return (
        f"f::VARCHAR FROM (SELECT y, fill(y::{kind}) OVER (ORDER BY x) f "
        f"FROM (VALUES {rows}) v(x, y)) WHERE y IS NULL"
    )


@pytest.mark.parametrize(
    "form, cause",
    [
        (f"{NUL} ILIKE {NUL}", "needs an ESCAPE"),
        (f"{NUL} NOT LIKE {NUL} ESCAPE ''", "needs an ESCAPE"),
        ("'a' LIKE 'a%%' ESCAPE '%'", "take another"),
        ("'a%' ILIKE 'aX%' ESCAPE 'X'", "take another"),
        (f"mode(x) {NANS}", "NaN cannot be counted"),
        (f"mode(x) OVER (ROWS 2 PRECEDING) {NANS}", "NaN cannot be counted"),
        (f"entropy(x::FLOAT) {NANS}", "NaN cannot be counted"),
        (f"histogram(x) {NANS}", "NaN cannot be counted"),
        (f"histogram(x, [1, 2]) {NANS}", "NaN cannot be counted"),
        (f"list_distinct(list(x)) {NANS}", "NaN cannot be counted"),
        (f"list_mode(list(x)) {NANS}", "NaN cannot be counted"),
        ("approx_quantile(n, 'nan'::FLOAT) FROM range(9) r(n)", "cannot be NaN"),
        ("approx_quantile(n * 0.5, [0.5, 0 / 0]::FLOAT[]) FROM range(9) r(n)", "cannot be NaN"),
        ("reservoir_quantile(n, 0 / 0, 10) OVER () FROM range(9) r(n)", "cannot be NaN"),
        ("list_aggregate([1, 2], 'approx_quantile', 'nan'::FLOAT)", "cannot be NaN"),
        (f"datediff('week', {FIRST}, {LAST})", "50000 years"),
        ("date_sub('second', TIMESTAMPTZ '-290000-01-01', '290000-01-01')", "50000 years"),
        (f"date_trunc('week', {FIRST})", "50000 years"),
        ("time_bucket(INTERVAL 106751991 DAY, DATE '1800-01-01', DATE '1900-01-01')", "50000 y"),
        (f"TIME '12:00' - to_microseconds({-(2**63)})", "50000 years"),
        (f"sum(x) FROM (SELECT {HUGE} x UNION ALL SELECT {HUGE})", "overflows"),
        (f"0::UHUGEINT - {2**128 - 1}::UHUGEINT", "Overflow"),
        ("(-1)::BIGNUM::UTINYINT", "Could not convert"),
        (f"'{2**128 + 1}'::BIGNUM::BIGINT", "Could not convert"),
        ("{a: 1, b: 2}::VARIANT = {b: 2, a: 1}", "cast a VARIANT"),
        ("max(n::VARIANT) FROM range(300) r(n)", "cast a VARIANT"),
        ("n::VARIANT v FROM range(300) r(n) ORDER BY v", "cast a VARIANT"),
        ("DISTINCT unnest([1::VARIANT, 1::BIGINT::VARIANT])", "cast a VARIANT"),
        ("1::VARIANT UNION SELECT 1::BIGINT::VARIANT", "cast a VARIANT"),
    ],
)
def test_a_form_that_would_be_wrong_is_refused_with_the_cause(ask, form, cause):
    got = ask(form)
    assert got.status in (400, 409) and cause in got.text, got.text


@pytest.mark.parametrize(
    "form, answer",
    [
        (f"{NUL} LIKE {NUL} AND {NUL} ILIKE {NUL} ESCAPE '!' AND {NUL} ILIKE 'A_B'", True),
        (f"mode(nullif(x, 'nan')) {NANS}", 1),
        (f"mode(x) FILTER (NOT isnan(x)) {NANS}", 1),
        ("approx_quantile(n * 0.5, [0, 1]) FROM range(9) r(n)", [0, 4]),
        ("approx_quantile(x, 0.5) FROM (VALUES (1234567.25)) v(x)", 1234567.25),
        ("reservoir_quantile(x, 0.5) FROM (VALUES (1234567.25)) v(x)", 1234567.25),
        ("reservoir_quantile(x, [0.1, 0.9]) FROM (VALUES (1234567.01)) v(x)", [1234567.01] * 2),
        ("reservoir_quantile(n, 0.5, 10) FROM range(9) r(n)", 4),
        (f"list_count(list(x)) {NANS}", 6),
        ("list_unique(l[2:]) FROM (VALUES (['nan'::DOUBLE, 1, NULL, 1])) v(l)", 1),
        ("datediff('day', DATE '0001-01-01', DATE '9999-12-31')", 3652058),
        ("date_trunc('week', DATE 'infinity')", "infinity"),
        ("(-42)::BIGNUM::HUGEINT::INT + coalesce(TRY_CAST(256::BIGNUM AS UTINYINT), 0)", -42),
        ("variant_extract({a: 1}::VARIANT, 'a')::INT = 1", True),
        ("list_cosine_similarity([0, 0], [1, 1])", "NaN"),
        (
            "list(list_cosine_similarity([a, b]::FLOAT[], if(a = 9, NULL, [1, 0]::FLOAT[]))) "
            "FROM (VALUES (3, 4), (9, 9), (-4, 3), (0, 2)) v(a, b)",
            pytest.approx([0.6, None, -0.8, 0]),
        ),
        ("[1e308, 0] <=> [1e308, 0]", 0),
        ("array_cosine_similarity([3, 4]::FLOAT[2], [-3, -4]::FLOAT[2])", -1),
        (
            f"(SELECT count(*) FROM (FROM range(9) r(n) WHERE n >= x LIMIT {2**63 - 1} OFFSET 1)) "
            "FROM (VALUES (3)) v(x)",
            5,
        ),
        (filled("DOUBLE", "(-1e308, 1), (0, NULL), (1e308, 3)"), "2.0"),
        (filled("DOUBLE", f"({2**60}, 0), ({2**60 + 100}, NULL), ({2**60 + 400}, 4)"), "1.0"),
        (filled("BIGINT", f"(0, {2**63 - 1}), (1, NULL), (2, {1 - 2**63})"), "0"),
        (filled("HUGEINT", f"(0, {2**70 + 1}), (1, NULL), (2, {2**70 + 3})"), str(2**70 + 2)),
        (filled("INT", "(0::DOUBLE, 0), (0.3, NULL), (1, 10)"), "3"),
        (filled("DECIMAL(3, 1)", "(100::DOUBLE, 1), (100.6, NULL), (101, 0)"), "0.4"),
        (filled("INT", "(0::DOUBLE, 0), (0.39, NULL), (1, 10)"), "3"),
        (
            "f FROM (SELECT y, fill(y ORDER BY x) OVER () f "
            "FROM (VALUES (-1e308, 1::DOUBLE), (0, NULL), (1e308, 3)) v(x, y)) WHERE y IS NULL",
            2,
        ),
        (filled("UINTEGER", "(1, 10), (2, NULL), (3, 4)"), "7"),
        (filled("INT", "(1, 19), (2, 5), (3, NULL)"), "-9"),
        (filled("DECIMAL(3, 1)", "(1, NULL), (2, 19.5), (3, 5)"), "34.0"),
        (filled("DECIMAL(3, 1)", "(1, 0), (2, 90), (3, NULL)"), None),
        (filled("TIME", "(1, '23:00'), (2, '23:59'), (3, NULL)"), None),
        (filled("DATE", "(1, '2024-01-01'), (2, NULL), (3, '2024-01-05')"), "2024-01-03"),
    ],
)
def test_a_form_near_those_is_right(ask, form, answer):
    got = ask(form)
    assert got.status == 200 and got.json()["rows"] == [[answer]], got.text


def test_glob_goes_by_characters(ask):
    parts = ["a", "é", "?", "*", "[aé]", "[!é]", "[b-ü]", "[]€]"]
    patterns = ["".join(each) for n in range(4) for each in itertools.product(parts, repeat=n)]
    texts = ["".join(each) for n in range(4) for each in itertools.product("aé€]", repeat=n)]
    got = ask(f"t, p FROM unnest({texts}) a(t), unnest({patterns}) b(p) WHERE t GLOB p")
    assert {tuple(row) for row in got.json()["rows"]} == {
        (text, pattern)
        for pattern in patterns
        for text in texts
        if fnmatch.fnmatchcase(text, pattern)
    }


def on_the_line(points, x):
    if len(points) < 2:
        return points[0][1] if points else None
    after = min(max(sum(at < x for at, _ in points), 1), len(points) - 1)
    (x0, y0), (x1, y1) = points[after - 1 : after + 1]
    return float(y0 + Fraction((y1 - y0) * (x - x0), x1 - x0))


@pytest.mark.parametrize(
    "call",
    [
        "fill(y) OVER (PARTITION BY p ORDER BY x)",
        "fill(y) OVER (PARTITION BY p ORDER BY x DESC RANGE 1 PRECEDING)",
        "fill(y ORDER BY x) OVER (PARTITION BY p ORDER BY x)",
        "fill(y ORDER BY x) OVER (PARTITION BY p ORDER BY -x RANGE 1 PRECEDING)",
    ],
)
def test_fill_gives_the_line_through_the_nearest_two_rows(ask, call):
    draw = random.Random(1)
    sizes = [(2500, 0), (5000, 1), (5000, 3), *((9, draw.randrange(6)) for _ in range(40))]
    rows, expected = [], []
    for part, (size, known) in enumerate(sizes):
        points = [(x, draw.randrange(-99, 99)) for x in sorted(draw.sample(range(size), known))]
        rows.append(f"({part}, {size}, {[x for x, _ in points]}, {[y for _, y in points]})")
        expected += [on_the_line(points, x) for x in range(size)]
    got = ask(
        f"{call} FROM (SELECT p, unnest(range(n)) x, ys[list_position(xs, x)]::DOUBLE y "
        f"FROM (VALUES {', '.join(rows)}) v(p, n, xs, ys)) ORDER BY p, x"
    )
    assert [value for (value,) in got.json()["rows"]] == pytest.approx(expected)
