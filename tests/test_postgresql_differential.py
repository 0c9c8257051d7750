"""Where the manual says that the port follows PostgreSQL, a real server gives the same answers."""

import datetime
import decimal
import random

import pytest

from harness.postgresql import SEED

ZONES = ["UTC", "Europe/Stockholm", "America/St_Johns", "Asia/Kathmandu", "Australia/Lord_Howe"]
# Instants at which some of those zones changed their clocks.
CHANGES = ["2024-03-31 01:00", "2024-10-27 01:00", "2024-11-03 04:30", "2024-04-06 15:00"]
HOUR = datetime.timedelta(hours=1)


def test_patterns(compare):
    dice = random.Random(SEED)

    def some(pieces):
        return "".join(dice.choices(pieces, k=dice.randint(0, 3)))

    like = ["a", "B", "%", "_", r"\_", r"\%", "\\\\", "."]
    classes = ["[ab]", "[^a]", "[[:alpha:]_]", "[[:digit:]%]", "[]a]", "[^]_]", "(a|B)", "a+", "B?"]
    forms = [(operator, like) for operator in ("LIKE", "NOT ILIKE", "~~", "!~~*")]
    forms += [(operator, like[:-1] + classes) for operator in ("SIMILAR TO", "NOT SIMILAR TO")] * 2
    forms += [(operator, [*classes, "^", "$", ".", "a"]) for operator in ("~", "!~", "~*", "!~*")]
    cases = []
    for _ in range(600):
        operator, pieces = dice.choice(forms)
        texts, pattern = [some("aB1_%]\\.\n") for _ in range(12)], some(pieces)
        rows = ", ".join(f"({n}, '{text}')" for n, text in enumerate(texts))
        query = f"SELECT t {operator} {{}} FROM (VALUES {rows}) v(n, t) ORDER BY n"
        literal = (query.format(f"'{pattern}'"),)
        cases.append(dice.choice([literal, (query.replace("%", "%%").format("%s"), pattern)]))
    compare(cases)


def test_numbers(compare):
    dice = random.Random(SEED)
    forms = [
        "round({x}::numeric, 2)",
        "trunc({x}::decimal, 2)",
        "{x}::numeric(15, 2)",
        "round(({x} * 3)::numeric, 2)",
        "CAST({x} AS float)",
        "{n}::bigint * 0.1::real",
        "{n} = {n}::real",
        "{x} = ANY(ARRAY[{digits}, 1.5])",
        "({x} / 7) IN (VALUES ({seventh}), (0.5))",
        "percentile_cont(0.75) WITHIN GROUP (ORDER BY v) FROM (VALUES (1.0), (2.0)) t(v)",
    ]
    cases = []
    for _ in range(500):
        digits = f"{dice.randint(-(10**9), 10**9) // 10 ** dice.randint(0, 9)}."
        digits += dice.choice(["005", "89", "995", "5", str(dice.randint(0, 99999))])
        form = dice.choice(forms).format(
            x=f"('{digits}'::float8)",
            n=f"({dice.randint(-(2**26), 2**26)})",
            digits=digits,
            seventh=repr(float(digits) / 7),
        )
        cases.append((f"SELECT {form}",))
    fine = decimal.Decimal("0.123456789012345")
    cases.append(("SELECT 0.123456789012345 = ANY(%s), 0.1234567890 = ANY(%s)", [fine], [fine]))
    compare(cases)


def test_two_wide_decimals_keep_the_decimals_of_both(compare):
    forms = ["coalesce({}, {})", "CASE WHEN n > 0 THEN {} ELSE {} END", "greatest({}, {})"]
    forms += ["unnest(ARRAY[{}, {}])", "nullif({}, {})", "{} IN ({}, 0)"]
    forms += [f"{{}} FROM one {joined} SELECT {{}}" for joined in ("UNION ALL", "EXCEPT")]
    forms += ["(SELECT sum(x) FROM (VALUES ({}), ({})) v(x))"]
    fine, coarse = "n * 204.4::numeric(38, 6)", "n * 204::numeric(38, 0)"
    filled = [form.format(*both) for form in forms for both in ((fine, coarse), (coarse, fine))]
    compare(
        [(f"WITH one(n) AS (VALUES (1)) SELECT {form} FROM one ORDER BY 1",) for form in filled]
    )


def test_quotients_are_rounded_by_their_digits(compare):
    dice = random.Random(SEED)
    forms = [
        f"{dice.choice(['round', 'trunc'])}({dice.randint(-3000, 3000) * 5} / "
        f"{10 ** dice.randint(1, 4)}.0, {dice.randint(-1, 3)})"
        for _ in range(600)
    ]
    compare([("SELECT round(145 / 1000.0, 2), trunc(29 / 100.0, 2)",)])
    compare([("SELECT round(567.5, -3), round(-99.9, -2), round(499.9, -3), round(567.5, -1)",)])
    compare([(f"SELECT {form}",) for form in forms])


def test_a_formula_that_goes_on_from_a_quotient_loses_no_cent(compare):
    forms = ["n / 1000 * 1.15", "1.15 * (n / 1000)", "n / 10 / 100 * 1.15", "n / -1000.0 * 1.15"]
    forms += ["(n / 1000 * 1.15 + 24.9) * 1.25", "n / 1000 * 1.15 - n / 2000"]
    forms += [
        "n / 1000 * (SELECT 1.15)",
        "sum(n) / 1000 * 1.15::numeric",
        "n / 1000 * nullif(n, n)",
    ]
    totals = "FROM (SELECT g::numeric(20, 0) FROM generate_series(1000000, 1050000, 100) g) v(n)"
    cases = [(f"SELECT round({form}, 2) {totals} GROUP BY n ORDER BY n",) for form in forms]
    price = decimal.Decimal("1.15")
    compare([*cases, (f"SELECT round(n / 1000 * %s, 2) {totals} ORDER BY n", price)])


@pytest.mark.parametrize("zone", ZONES)
def test_adding_a_length_across_a_change_of_the_clocks(compare, zone):
    dice = random.Random(SEED)
    forms = [
        "{t} + {i}, {i} + {t}",
        "{t} - -{i}",
        "g FROM generate_series({t}, {t} + 3 * {i}, {i}) g",
        "generate_series({t}, {t} + 3 * {i}, {i})",
    ]
    cases = [("SELECT timestamptz '2023-03-01' + interval '1 month -1 second'",)]
    for _ in range(150):
        form = dice.choice(forms)
        days, hours = dice.choice([1, -1, 2, -2]), dice.choice([0, 0, 1, 2])
        hours *= days // abs(days) if "series" in form else dice.choice([1, -1])
        months = 0 if "series" in form else dice.choice([0, 0, 1, -1])
        time = datetime.datetime.fromisoformat(dice.choice(CHANGES))
        time += datetime.timedelta(days=-days - 30 * months, minutes=dice.randrange(-120, 120, 15))
        length = f"interval '{months} months {days} days {hours} hours'"
        cases.append(("SELECT " + form.format(t=f"timestamptz '{time}Z'", i=length),))
    compare(cases, zone)


def test_lengths_as_texts(compare):
    dice = random.Random(SEED)
    units = ["years", "months", "weeks", "days", "hours", "minutes", "seconds"]
    texts = ["0.123456789 hours", "2 hours -00:30", "01:30:00 ago", "10:00:00 2 days"]
    for _ in range(300):
        parts = [
            f"{dice.choice(['', '-', '+'])}{dice.randint(0, 40)}"
            f"{dice.choice(['', '.05', '.99', '.3333333', '.123456789'])} {unit}"
            for unit in dice.sample(units, dice.randint(1, 3))
        ]
        texts.append(" ".join(parts) + dice.choice(["", "", " ago"]))
    compare([(f"SELECT timestamp '2024-01-31' + interval '{text}'",) for text in texts])


def test_a_list_that_is_null(compare):
    rows = "(VALUES (1, ARRAY[1, 2]), (2, NULL), (3, ARRAY[]::int[]), (4, ARRAY[NULL, 5])) v(n, l)"
    tests = [f"n {test}({of})" for test in ("= ANY", "<> ALL", "< ALL") for of in ("l", "NULL")]
    tests += ["n <> ALL(SELECT unnest(l))", "n <> ALL(ARRAY[1, 2])"]
    cases = [(f"SELECT {test} FROM {rows} ORDER BY n",) for test in tests]
    cases += [(f"SELECT n FROM {rows} WHERE {test} ORDER BY n",) for test in tests]
    compare([*cases, (f"SELECT n FROM {rows} WHERE n <> ALL(%s::int[])", None)])


def test_an_array_as_a_text(compare):
    texts = ["a", "b c", "it''s", "", "NULL", "x,y", 'q"', "[1]", "\\", " a"]
    arrays = ["{a,b c}", '{ a , "" }', "{it''s,[1]}", "{NULL,a}", '{"NULL"}', "{null}", "{ }"]
    arrays += [r'{"x,y","q\"",\\}', r'{" a",x\,y}']
    kinds = {
        "text": (texts, arrays),
        "int": (["1", "10", "-2"], ["{01,-2}", "{10,NULL}", '{"1"}', "{}"]),
        "bigint": ([2**53, 2**53 + 1], [f"{{{2**53 + 1},1}}"]),
        "double precision": ([0.1, 1e-7, 2], ["{0.1,2}", "{1e-7}"]),
        "numeric(5, 1)": ([1.5, 2], ["{1.50,3}", "{2}"]),
        "boolean": (["t", "f"], ["{t}", "{false,NULL}"]),
        "date": (["2024-05-01", "2024-05-02"], ["{2024-05-01}"]),
        "timestamp with time zone": (["2024-05-01 08:00"], ['{"2024-05-01 08:00",2024-05-01}']),
    }
    forms = ["x = ANY('{0}')", "x<>ALL('{0}')", "NOT x = SOME ('{0}')", "x != ALL('{0}') IS NULL"]
    forms += ["x = ANY('{0}'::{1}[])", "x > ALL(CAST('{0}' AS {1}[]))", "('{0}'::{1}[])[1]"]
    cases = [("SELECT '{a}'::text, '{a}' AS b, '{a}' = ANY(ARRAY['{a}']), 'a' = ANY('{a,b}')",)]
    for kind, (values, given) in kinds.items():
        rows = ", ".join(f"({n}, '{value}'::{kind})" for n, value in enumerate(values))
        source = f"FROM (VALUES {rows}, (99, NULL)) v(n, x) ORDER BY n"
        cases += [(f"SELECT {f.format(one, kind)} {source}",) for f in forms for one in given]
    compare(cases, "Europe/Stockholm")


@pytest.mark.parametrize("zone", ZONES)
def test_the_time_of_day_of_an_instant(compare, zone):
    forms = [
        "t::time FROM v ORDER BY v.t",
        "CAST(t + interval '0.5 s' AS time), t::time::time FROM v ORDER BY v.t",
        "t FROM v WHERE t::time >= '02:30' AND t::time < time '12:00' ORDER BY v.t",
        "t::time, count(*) FROM v GROUP BY t::time HAVING t::time > '01:00' ORDER BY t::time",
        "DISTINCT t::time FROM v ORDER BY t::time",
        "max(t)::time, min(t::time), (SELECT min(t) FROM v)::time FROM v",
        "(SELECT count(*) FROM v w WHERE w.t::time < v.t::time) FROM v ORDER BY v.t",
        "(lag(t) OVER (ORDER BY t))::time, ('06:' || '30')::time FROM v ORDER BY v.t",
        "generate_series(min(t), min(t) + interval '1h', interval '30 min')::time FROM v",
    ]
    cases = []
    for change in [*CHANGES, "1969-12-31 23:00"]:
        start = f"timestamptz '{change}:00Z'"
        series = f"generate_series({start} - interval '2h', {start} + interval '2h', '30 min') t"
        cases += [(f"WITH v AS (SELECT t FROM {series}) SELECT {form}",) for form in forms]
        cases.append((f"SELECT {start}::time, %s::time, (%s + {start})::time", "06:00", HOUR))
    compare(cases, zone)


@pytest.mark.parametrize("kind", ["LEFT", "RIGHT", "FULL", "INNER"])
def test_the_whole_row_of_an_outer_join(compare, kind):
    join = f"FROM (VALUES (1), (2)) a(n) {kind} JOIN (VALUES (1, 2), (5, 5)) b(k, m) ON n = k"
    forms = [
        f"count(a), count(b), count(DISTINCT b), count(a.*) + 10 * count(b.*) {join}",
        f"n, b IS NULL, a IS NOT NULL, row_to_json(b) IS NULL, count(b) OVER () {join} ORDER BY n",
        f"n {join} GROUP BY n HAVING count(b.*) = 0",
        f"count(b) FROM (SELECT b {join} GROUP BY b) g",
        f"count(c) {join} LEFT JOIN (SELECT NULL::int) c(z) ON b IS NULL",
        f"(n, m) IS NULL, (n, m) IS NOT NULL, (k, m) IS NULL {join} ORDER BY n",
        f'count(ALL b.*), count((b.*)), "count"(b.*) {join}',
        f"(n, (k, m)) IS NOT NULL {join} ORDER BY n",
        "count(b) FROM (VALUES (1), (2)) a(n) LEFT JOIN LATERAL (SELECT 7 WHERE n > 1) b ON true",
        "count(g.*) FROM generate_series(1, 5) g WHERE left('ab', 1) = 'a'",
    ]
    forms += [
        f"count(b) FROM (VALUES (1), (2)) a(n) LEFT JOIN LATERAL (SELECT {what} "
        f"FROM (VALUES (1, 5)) v(k, m) WHERE k = n {grouping}) b ON true"
        for what in ("7", "max(m)", "count(*)")
        for grouping in ("", "GROUP BY k")
    ]
    compare([(f"SELECT {form}",) for form in forms])


@pytest.mark.parametrize("zone", ZONES)
def test_times(compare, zone):
    dice = random.Random(SEED)

    def instant():
        time = datetime.datetime.fromisoformat(dice.choice(CHANGES))
        seconds = dice.choice([3600, 3 * 86400]) * dice.uniform(-1, 1)
        return f"'{time + datetime.timedelta(seconds=seconds)}Z'::timestamptz"

    forms = [
        "extract(epoch FROM date_trunc('{unit}', {a}))",
        "date_trunc('{unit}', {a} AT TIME ZONE 'UTC')",
        "date_trunc('day', {a} AT TIME ZONE 'UTC') < '2024-10-27 12:00:00'",
        "{a} - {b}",
        "round(extract(epoch FROM {a} - {b})::numeric, 3)",
        "{a} - {b} > interval '24 hours'",
        "{a}::date, {a}::timestamp",
        "extract({part} FROM {a})",
        "extract('{part}' FROM {a})",
        "round(date_part('{part}', {a})::numeric, 6)",
        "round(date_part(p, {a})::numeric, 6) FROM (VALUES ('{part}')) v(p)",
        "{a} IN (SELECT {a}::timestamp)",
    ]
    units = ["second", "minute", "hour", "day", "week", "month", "quarter", "year"]
    parts = ["second", "seconds", "sec", "ms", "milliseconds", "minute", "hour", "dow", "doy"]
    cases = []
    for _ in range(250):
        words = {"unit": dice.choice(units), "part": dice.choice(parts)}
        cases.append(("SELECT " + dice.choice(forms).format(a=instant(), b=instant(), **words),))
    compare(cases, zone)


@pytest.mark.parametrize("step", ["0.02", "0.1", "0.2", "0.007", "1", "300"])
def test_samples_on_the_edges_of_grafanas_buckets(compare, step):
    samples = """(SELECT '2024-05-01 12:00:00Z'::timestamptz + n * interval '20 ms' AS t
        FROM generate_series(0, 499) n) samples"""
    epoch = "extract(epoch FROM t)"
    bucket, gap = f"floor({epoch}/{step})*{step}", f"{epoch} - lag({epoch}) OVER (ORDER BY t)"
    compare(
        [
            (f"SELECT count(*) FROM {samples} GROUP BY {bucket} ORDER BY min(t)",),
            (f"SELECT {epoch} * 1000, {gap} > 0.02 FROM {samples}",),
            (f"SELECT count(*) FROM {samples} WHERE mod(extract(second FROM t), {step}) = 0",),
        ]
    )


def test_lengths_of_time(compare):
    dice = random.Random(SEED)

    def length():
        months, days = dice.choice([0, 0, 0, 1, -1]), dice.choice([0, 1, -1, 2, 30, -29])
        return f"interval '{months} months {days} days {dice.randint(-60, 60)} hours'"

    forms = [
        "{a} < {b}, {a} = {b}, {a} BETWEEN {b} AND {c}",
        "n FROM {rows} ORDER BY i, n",
        "min(i) <= {b}, max(i) >= {c}, count(DISTINCT i) FROM {rows}",
        "greatest({a}, {b}) > {a}, least({a}, {b}) < {a}",
        "round(extract(epoch FROM avg(i))) FROM {rows}",
        "count(*) OVER (ORDER BY i RANGE interval '30 hours' PRECEDING) FROM {rows} ORDER BY n",
        "count(*) OVER (ORDER BY i DESC RANGE BETWEEN interval '2 days' PRECEDING AND "
        "interval '30 hours' FOLLOWING) FROM {rows} ORDER BY n",
        "count(*) OVER (PARTITION BY i), rank() OVER (ORDER BY i) FROM {rows} ORDER BY n",
    ]
    cases = []
    for _ in range(400):
        a, b, c = length(), length(), length()
        rows = f"(VALUES (1, {a}), (2, {b}), (3, {c})) v(n, i)"
        cases.append(("SELECT " + dice.choice(forms).format(a=a, b=b, c=c, rows=rows),))
    compare(cases)


def test_a_correlated_aggregate_has_a_row_of_nothing(compare):
    totals = [
        f"SELECT {what} FROM (VALUES (1, 5), (1, 6)) v(k, m) WHERE k = n {tail}"
        for what in ("n + 0 * count(*)", "max(m)", "regr_count(m, k)", "1 IN (1, max(m))")
        for tail in ("", "HAVING max(m) IS NULL", "LIMIT 1")
    ]
    rows = "FROM (VALUES (1), (2), (NULL)) a(n)"
    cases = [(f"SELECT n, ({total}) {rows} ORDER BY n",) for total in totals]
    for total in totals:
        wider = total.replace("SELECT", "SELECT 7, n AS own,")
        cases.append(
            (f"SELECT *, b IS NULL {rows} LEFT JOIN LATERAL ({wider}) b ON true ORDER BY n",)
        )
    compare(cases)


def test_correlated_subqueries(compare):
    a, b = "(VALUES (1), (2), (NULL)) a(n)", "(VALUES (1, 5), (1, 6)) b(k, m)"
    cases = [
        f"* FROM {a}, LATERAL (SELECT k, {total} FROM {b} WHERE k = n GROUP BY ROLLUP(k)) r"
        for total in ("count(*)", "grouping(k)")
    ]
    cases += [
        f"n, 0 FROM {a} WHERE {test} (SELECT 1 FROM {tables} {condition})"
        for test in ("EXISTS", "NOT EXISTS")
        for tables in (f"{b} WHERE", f"{b} JOIN c d(j) ON")
        for condition in ("k IS DISTINCT FROM n", "NOT k IS NOT DISTINCT FROM n", "k <> n")
    ]
    cases.append(
        "* FROM c a(n), LATERAL (SELECT k, count(*) FROM c WHERE k = n GROUP BY ROLLUP(k)) r"
    )
    compare([(f"WITH c(k) AS (VALUES (1), (2)) SELECT {case} ORDER BY 1, 2",) for case in cases])


def test_a_subquery_with_several_conditions_on_its_query(compare):
    dice = random.Random(SEED)
    rows = [[dice.choice(["NULL::int", 0, 1, 1, 2, 3]) for _ in "xy"] for _ in range(16)]
    values = ", ".join(f"({x}, {y})" for x, y in rows)
    tests = ["=", "<>", "<", ">=", "IS NOT DISTINCT FROM", "IS DISTINCT FROM"]
    shapes = [
        "* FROM a o WHERE EXISTS ({})",
        "* FROM a o WHERE NOT EXISTS ({})",
        "*, EXISTS ({}) FROM a o",
        "* FROM a o LEFT JOIN LATERAL ({}) s ON true",
    ]
    inner = [
        f"SELECT DISTINCT o.y FROM a t WHERE t.x {first} o.x AND t.y {second} o.{column}"
        for first in tests
        for second in tests
        for column in "xy"
    ]
    queries = [shape.format(each) for shape in shapes for each in inner]
    compare([(f"WITH a(x, y) AS (VALUES {values}) SELECT {q} ORDER BY 1, 2",) for q in queries])


def test_equal_or_both_null(compare):
    same = "(a = b OR (a IS NULL AND b IS NULL))"
    pairs = "FROM (VALUES (1, 1), (1, 2), (1, NULL), (NULL, NULL)) v(a, b)"
    compare([(f"SELECT {same} {pairs}",), (f"SELECT * {pairs} WHERE NOT {same}",)])


def test_statistics(compare):
    rows = "FROM (VALUES (1::float, 5::float), (2, 5), (4, 5)) v(x, flat)"
    forms = ["corr(x, flat)", "regr_slope(x, flat)", "regr_intercept(x, flat)", "regr_r2(x, flat)"]
    forms += ["round(corr(x, -x))", "regr_slope(flat, x)", "corr(x, flat) OVER ()"]
    forms += [
        f"percentile_{kind}({fraction}) WITHIN GROUP (ORDER BY x {order})"
        for kind in ("disc", "cont")
        for fraction in ("0", "0.0", "0.5", "1", "0.5 * 0.5", "ARRAY[0, 0.5]")
        for order in ("ASC", "DESC")
    ]
    compare([(f"SELECT {form} {rows}",) for form in forms])


def test_a_series_of_dates_has_every_hour_of_a_long_day(compare):
    series = "generate_series(date '2024-10-27', {}, interval '1 {}')"
    cases = [
        (shape.format(series.format(stop, unit)),)
        for shape in ("SELECT count(*) FROM {}", "SELECT count(*) FROM (SELECT {}) s")
        for stop in ("date '2024-10-28'", "timestamp '2024-10-28'")
        for unit in ("hour", "day")
    ]
    by_column = "generate_series(date '2024-10-27', date '2024-10-28', step)"
    cases.append((f"SELECT count(*) FROM (VALUES (interval '1 hour')) v(step), {by_column}",))
    compare(cases, "Europe/Oslo")


@pytest.mark.parametrize(
    "zone",
    ["GMT-04:30", "GMT-05:30", "GMT-06:30", "GMT-09:30", "GMT+09:30"]
    + ["GMT-05:45", "GMT+03:30", "GMT-00:20", "GMT+13:00", "GMT+00:00"],
)
def test_a_zone_that_is_an_offset_counts_westward(compare, zone):
    forms = [
        "'2024-05-01 12:00'::timestamptz",
        "extract(hour FROM '2024-05-01 0:0:0Z'::timestamptz)",
    ]
    forms += ["date_trunc('day', '2024-05-01 00:00:00Z'::timestamptz)", "to_timestamp(0)::text"]
    forms += ["to_timestamp(0) AT TIME ZONE current_setting('TimeZone')"]
    compare([(f"SELECT {form}",) for form in forms], zone)


def test_rows(compare):
    rows = """(VALUES ('a', 4::bigint, '2024-05-01 12:00:00Z'::timestamptz, 1.5::float),
        ('b', 5, '2024-05-01 13:00:00Z', NULL)) v(k, n, t, x)"""
    conditions = [
        "(k, t) = ('a', '2024-05-01T12:00:00Z')",
        "(k, t) IN (('a', '2024-05-01 14:00:00'), ('b', '2024-05-01 14:00:00'))",
        "(k, t) NOT IN (('a', '2024-05-01T12:00:00Z'))",
        "(k, n) = ('a', 4.4)",
        "(k, n) IN (('a', '04'), ('b', '6'))",
        "(k, n) NOT IN (VALUES ('a', 4), ('c', 5))",
        "(k, x) IN (VALUES ('a', 1.5), ('b', NULL))",
        "timestamptz '2024-05-01 01:00:00' <= ANY (SELECT t::date FROM (SELECT t) u)",
        "timestamptz '2024-05-01 01:00:00' <= ANY (SELECT date '2024-05-01' FROM pg_type)",
    ]
    cases = [(f"SELECT k FROM {rows} WHERE {condition} ORDER BY k",) for condition in conditions]
    for test in (
        "(k, n) IN (VALUES ('a', 4), ('b', 6))",
        f"(k, n) IN (SELECT k, n FROM {rows})",
    ):
        cases.append(
            (f"SELECT {test}, count(*) FILTER (WHERE {test}) FROM {rows} GROUP BY k, n ORDER BY k",)
        )
    for default in ("'2024-05-02'", "date '2024-05-02'", "timestamp '2024-05-02 01:00'"):
        cases.append((f"SELECT lead(t, 1, {default}) OVER (ORDER BY t) FROM {rows} ORDER BY k",))
    compare(cases, "Europe/Stockholm")


def test_a_time_with_a_zone_needs_no_seconds(compare):
    texts = [
        f"2024-05-01{clock}"
        for clock in (" 06:00Z", "T00:30+02:00", " 23:30-05", " 6:00 +0530", " 06:00 ")
    ]
    cases = [
        (f"SELECT '{text}'::{kind}",)
        for text in [*texts, "2024-05-01 +02"]
        for kind in ("timestamptz", "timestamp", "date")
    ]
    texts += ["2024-05-01 06:00 Asia/Tokyo", "2024-05-01 Asia/Tokyo"]
    cases += [("SELECT timestamptz '2024-05-01 04:00:00Z' < %s", text) for text in texts]
    rows = ", ".join(f"('{text}')" for text in [*texts, "2024-05-01 06:00"])
    cases.append((f"SELECT t::timestamptz FROM (VALUES {rows}) v(t) ORDER BY 1",))
    cases.append(("SELECT TIMESTAMPTZ '2024-05-01 06:00Z'::time = '08:00'",))
    compare(cases, "Europe/Stockholm")


NUMBERS = "(VALUES (1), (2), (3)) v(n)"
TIMES = (
    "(VALUES (timestamptz '2024-01-01 09:00Z', 70), ('2024-01-02 08:00Z', 160), "
    "('2024-01-02 07:00Z', 20)) t(time, value)"
)


def test_columns_have_their_names(agree):
    items = ["n::text", "(n + 1)::text", "1::float", "'2024-05-01'::date", "n::varchar(3)", "true"]
    items += ["count(*)", "max(n)::bigint", "n + 1", "-n", "N AS Total", 'n AS "Total"', "V.N"]
    items += ["coalesce(n, 1)", "nullif(n, 1)", "CASE WHEN n > 1 THEN 1 END", "greatest(n, 1)"]
    items += ["CASE WHEN n > 1 THEN 1 ELSE n END", "(SELECT 1 AS one)", "(SELECT max(2))::text"]
    items += ["EXISTS (SELECT 1)", "n IN (SELECT 1)", "(ARRAY[n])[1]", "rank() OVER ()", "1::bool"]
    items += ["trim(' a')", "substring('abc' FROM 2)", "position('b' IN 'abc')", "'a' || 'b'"]
    items += ["extract(year FROM date '2024-05-01')", "date_part('year', date '2024-05-01')"]
    items += ["interval '1 day'", r"'a_' LIKE 'a\_'", "'a' SIMILAR TO 'a'", "(n, n) IS NULL"]
    items += ["percentile_cont(0) WITHIN GROUP (ORDER BY n DESC)", "1 = ANY(ARRAY[n])", "1e3"]
    items += ["timestamp '2024-05-01' AT TIME ZONE 'UTC'", "count(*) OVER ()", "2::numeric"]
    listed = [f"SELECT {item} FROM (VALUES (2)) v(n) GROUP BY n" for item in items]
    agree([*listed, "VALUES (1, 2)", "SELECT column2 FROM (VALUES (1, 2)) v"])


def test_a_name_means_the_column_that_it_does_in_postgresql(agree):
    statements = [
        f'SELECT -n AS "N" FROM {NUMBERS} ORDER BY n',
        f'SELECT -n AS n, n AS "N" FROM {NUMBERS} ORDER BY n',
        f'SELECT DISTINCT ON (n) n % 2 AS "N" FROM {NUMBERS} ORDER BY n',
        f'SELECT n % 2 AS "N", count(*) FROM {NUMBERS} GROUP BY "N" ORDER BY "N"',
        f'SELECT n % 2 AS "N", count(*) FROM {NUMBERS} GROUP BY ROLLUP("N") ORDER BY 1',
        f"SELECT n % 2 AS n, count(*) FROM {NUMBERS} GROUP BY n ORDER BY 1",
        f"SELECT n * 10 AS n FROM {NUMBERS} GROUP BY n * 10 HAVING n * 10 < 25 ORDER BY 1",
        f"SELECT max(n) AS n FROM {NUMBERS} HAVING max(n) > 1",
        f"SELECT sum(n) AS n FROM {NUMBERS} HAVING n > 1",
        f"SELECT n FROM {NUMBERS} WHERE n IN (SELECT n FROM (SELECT n::int FROM "
        f"{NUMBERS} WHERE n = 2) u)",
        f"SELECT n FROM {NUMBERS} WHERE EXISTS (SELECT 5 AS n FROM (VALUES (1)) w(m) WHERE n = 2)",
        f"SELECT (SELECT n + 1 AS n) FROM {NUMBERS} ORDER BY 1",
        f"SELECT * FROM {NUMBERS}, LATERAL (SELECT 5 AS n, n AS m) l ORDER BY 1",
        f'SELECT (SELECT n FROM (SELECT 7 AS "N") u) FROM {NUMBERS} ORDER BY 1',
        f'SELECT n FROM (SELECT 7 AS "N") u, {NUMBERS} ORDER BY 1',
        f'SELECT n AS m, -n AS "M" FROM {NUMBERS} UNION SELECT 9, 9 ORDER BY m',
        f"SELECT time::time FROM {TIMES} ORDER BY time",
        f"SELECT (time + interval '1h')::time FROM {TIMES} ORDER BY time",
        f'SELECT time::time AS "Time" FROM {TIMES} ORDER BY time',
        f"SELECT time, time::date FROM {TIMES} ORDER BY time",
        f"SELECT *, time::date FROM {TIMES} ORDER BY time",
        f"SELECT *, time FROM {TIMES} ORDER BY time",
        f"SELECT time FROM (SELECT time::date, time FROM {TIMES}) u",
        f"SELECT time::date, count(*) FROM {TIMES} GROUP BY time::date "
        "HAVING time::date > '2024-01-01' ORDER BY time",
        f"SELECT time::date, count(*) FROM {TIMES} GROUP BY 1 ORDER BY count DESC",
        f"SELECT time::date FROM {TIMES} WHERE time > '2024-01-02 07:30Z' ORDER BY time::date",
        f"SELECT floor(value / 50.0) AS value FROM {TIMES} GROUP BY 1 "
        "HAVING floor(value / 50.0) >= 1 ORDER BY 1",
        f"WITH s AS (SELECT * FROM {TIMES}), hot AS (SELECT time::date FROM s WHERE value > 100) "
        "SELECT value FROM s WHERE time::date IN (SELECT time FROM hot) ORDER BY 1",
        f"WITH s AS (SELECT * FROM {TIMES}) SELECT value / 100.0 AS value FROM s "
        "GROUP BY value / 100.0 HAVING value / 100.0 > 1",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 AS n FROM r WHERE n < 3) "
        'SELECT -n AS "N" FROM r ORDER BY n',
        f"SELECT w.n FROM {NUMBERS} JOIN (VALUES (9), (8)) w(n) ON v.n + w.n = 10 ORDER BY n",
        f"SELECT (SELECT (SELECT n) AS n FROM (VALUES (1)) w(k)) FROM {NUMBERS} ORDER BY 1",
        f"SELECT n FROM {NUMBERS} WHERE EXISTS (SELECT 7 AS n WHERE (SELECT n = 2))",
        "SELECT b AS a FROM (VALUES ('x', 'z'), ('y', 'w')) v(a, b) ORDER BY a COLLATE \"C\"",
        'SELECT -g AS "G" FROM generate_series(1, 3) g ORDER BY g',
        f"SELECT * FROM {NUMBERS} JOIN (VALUES (2, 1)) w(n, m) USING (n) ORDER BY n",
        f"SELECT n, count(*) FROM {NUMBERS} NATURAL FULL JOIN (VALUES (7)) w(n) "
        "GROUP BY n HAVING n > 1 ORDER BY n",
    ]
    agree(statements)


def test_quotients_and_means_have_their_digits(agree):
    dice = random.Random(SEED)

    def number():
        size = 10 ** dice.randint(1, 7)
        return f"({dice.randint(-size, size)}.{dice.choice(['0', '5', '125', '07'])})"

    forms = ["round({a} / {b}, 20)", "floor({a} / 7 * 7)", "round({a} / {b} * ({c} / 7.0), 6)"]
    forms += [
        "({a} / 1000)::int",
        "({a} / 8)::numeric(7, 2)",
        "ceil({a} / 4), trunc({a} / 4), trunc({a} / 7, 3)",
        "round(-({a} / 1e3) * {b}, 2)",
        "{a} % {b}",
        "{a} / ({b} - {b})",
    ]
    forms += [
        "round(q * 1.15, 2), round(sum(q) * 1.15, 2) FROM (SELECT {a} / 1000 AS q) s GROUP BY q"
    ]
    forms += [
        "round(avg(x), 20), round(avg(x::int)) FROM (VALUES ({a}), ({b}), ({c}), (NULL)) v(x)"
    ]
    forms += [
        "avg(x) OVER (ORDER BY x ROWS 1 PRECEDING) FROM (VALUES ({a}), ({b})) v(x) ORDER BY x"
    ]
    forms += ["round({a}::numeric * {b}::numeric * 0.001::numeric, 9)", "{a}::float / {b}"]
    statements = [dice.choice(forms).format(a=number(), b=number(), c=number()) for _ in range(700)]
    statements += [
        "round(kwh * 1.15, 2) FROM (SELECT 1058300 / 1000.0 AS kwh) s",
        "floor(3 / 7.0 * 7)",
    ]
    statements += ["1714564800040000500 / 1e9", "1714564800040000500::numeric / 1000000000"]
    statements += ["avg(n) FROM (VALUES (1714564800040000500), (1714564800040000502)) v(n)"]
    statements += ["round(avg(n)) FROM (VALUES (2), (3)) v(n)", "0.123456789012::numeric", "1.5e-3"]
    statements += [
        "1 / NULL::numeric",
        "NULL::numeric / 0",
        "avg(n) FROM (SELECT 1 WHERE false) v(n)",
    ]
    agree([f"SELECT {statement}" for statement in statements])


def test_floats_and_division_by_zero(agree):
    forms = [
        f"round({half}::float8), round({half})" for half in ("0.5", "1.5", "2.5", "-2.5", "2.6")
    ]
    for kind in ("int", "bigint", "smallint", "numeric", "float8", "real"):
        forms += [f"1::{kind} / 0::{kind}", f"(NULL::{kind} / 0::{kind})::text"]
        forms += [f"(6::{kind} / nullif(n, 0))::int FROM (VALUES (0), (2)) v(n) ORDER BY n"]
        forms += [
            f"CASE WHEN n <> 0 THEN 6::{kind} / n END::int FROM (VALUES (0), (2)) v(n) ORDER BY n"
        ]
        forms += [f"n FROM (VALUES (0), (2)) v(n) WHERE n <> 0 AND 6::{kind} / n > 1"]
    forms += [
        "5 % 0",
        "mod(5.5, 0)",
        "interval '1 hour' / 0",
        "interval '1 hour' / 4",
        "'nan'::float / 0",
    ]
    forms += [
        f"'{x}'::{kind}::text"
        for kind in ("float8", "real")
        for x in (
            "3",
            "-0",
            "0.1",
            "1e15",
            "123456789012345",
            "1e-5",
            "0.0001",
            "1e6",
            "123456",
            "inf",
            "-inf",
            "nan",
            "1.5e30",
        )
    ]
    forms += [
        "'kW ' || 3::float",
        "concat(true, 2::float, NULL), concat_ws(',', false, 1), 'a' || true",
    ]
    agree([f"SELECT {form}" for form in forms])


def test_nulls_in_orders_and_rows(agree):
    rows = "(VALUES (1, 1), (1, NULL), (2, NULL), (NULL, 1), (0, 5), (NULL, NULL)) v(a, b)"
    forms = [
        f"a, b FROM {rows} ORDER BY a DESC, b {way}" for way in ("", "DESC", "DESC NULLS LAST")
    ]
    forms += [f"a FROM {rows} UNION SELECT 7 ORDER BY a DESC LIMIT 2"]
    forms += [f"string_agg(coalesce(a, 9)::text, '' ORDER BY a DESC) FROM {rows}"]
    forms += [f"(ARRAY(SELECT a FROM {rows} ORDER BY a DESC))[1] AS first"]
    tests = [
        f"(a, b) {test} {other}"
        for test in ("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM")
        for other in ("(1, 1)", "(1, NULL::int)", "(b, a)")
    ]
    tests += [
        "(a, b) IN ((1, 1), (2, NULL))",
        "(a, b) NOT IN ((1, 1), (0, NULL))",
        "(a, b) IN ((1, 1))",
    ]
    tests += ["(a, b) BETWEEN (0, 9) AND (2, 0)", "v IS NULL", "v IS NOT NULL"]
    tests += ["rank() OVER (ORDER BY a DESC)", "rank() OVER w"]
    forms += [f"{test} FROM {rows} WINDOW w AS (ORDER BY b DESC) ORDER BY a, b" for test in tests]
    forms += [f"a FROM {rows} WHERE (a, b) IN (VALUES (1, 1), (2, NULL))"]
    agree([f"SELECT {form}" for form in forms])


def test_texts_and_arrays(agree):
    forms = [
        f"substr('gödsel', {first}{count})"
        for first in (-9, -2, 0, 1, 3, 9)
        for count in ("", ", 0", ", 4", ", -1")
    ]
    forms += ["'gödsel'::varchar(3)", "CAST(12345 AS character varying(2))", "'ab'::varchar(9)"]
    forms += [
        "'abc'::char",
        "'abc'::char(2)",
        "NULL::char(3)",
        "btrim('  a '), btrim('xaxy', 'yx')",
    ]
    forms += ["format('%s kWh, 5%%', 5)", "format('%s%s %s', NULL, true, 2::float)", "format('%s')"]
    forms += ["format('{}')", "format(NULL, 1)", "split_part('a,b', ',', -1)", "'a' || NULL"]
    forms += [
        f"regexp_replace({arguments})"
        for arguments in (
            "'abcd', 'a|ab|abc', '-'",
            r"E'a\nb', 'a.b', '-'",
            r"'abc', '(b)', '[\&\1\\]'",
            "'a,b,c', '^.*?,', ''",
            "'aAa', 'a', '-', 'gi'",
            r"'a  b', '\s*', '', 'g'",
        )
    ]
    lists = ["ARRAY[1, 2]", "ARRAY[1, NULL]", "ARRAY[]::int[]", "NULL::int[]"]
    for one in lists:
        forms += [f"array_length({one}, 1)", f"array_to_string({one}, ',')", f"({one})[0]"]
        forms += [f"array_position({one}, 2)", f"array_to_string(array_append({one}, 3), ',') AS a"]
        forms += [f"({one})[n] FROM {NUMBERS} ORDER BY n", f"array_length(({one})[0:1], 1)"]
        for other in lists:
            forms += [f"{one} {test} {other}" for test in ("@>", "<@", "&&", "=")]
            forms += [f"array_to_string({one} || {other}, ','), array_cat({one}, {other}) IS NULL"]
    forms += [
        f"array_length(string_to_array({text}, {glue}), 1)"
        for text in ("'a,b'", "''", "NULL")
        for glue in ("','", "''", "NULL")
    ]
    document = """'{"a": {"b": [5, "x"], "c/d": 1}}'::json"""
    forms += [f"{document} #>> '{path}'" for path in ("{a,b,1}", "{a,c/d}", "{/a}")]
    forms += [f"1, j -> 'z' IS NULL, (j -> 'a' -> 'b' ->> 0 || 'x') FROM (SELECT {document}) v(j)"]
    agree([f"SELECT {form}" for form in forms])


@pytest.mark.parametrize("zone", ZONES)
def test_times_are_written_and_binned(agree, zone):
    dice = random.Random(SEED)
    patterns = (
        "YYYY YYY YY Y IYYY IYY IY IW ID Q MM MONTH Month MON Mon WW W DAY Day DY Dy DDD DD D J"
    )
    patterns += " HH24 HH12 HH AM PM MI SS SSSS SSSSS MS US FF1 FF4 FF6 OF TZH TZM"
    pieces = [*patterns.split(), *patterns.lower().split()]
    pieces += [f"FM{piece}" for piece in patterns.split()]
    marks = ["-", " ", ":", ", ", '"T"', '" of "', "/", ".", "", "é"]
    forms = []
    for _ in range(300):
        time = datetime.datetime.fromisoformat(
            dice.choice([*CHANGES, "2021-01-01 00:00", "2024-12-30 12:00"])
        )
        time += datetime.timedelta(seconds=dice.choice([3600, 400 * 86400]) * dice.uniform(-1, 1))
        given = f"'{time}Z'::{dice.choice(['timestamptz', 'timestamptz', 'timestamp', 'date'])}"
        pattern = "".join(
            dice.choice(pieces) + dice.choice(marks) for _ in range(dice.randint(0, 4))
        )
        stride = dice.choice(["15 minutes", "1 day", "7 days", "0.7 seconds", "1 month", "0"])
        origin = dice.choice(["'2000-01-01'", "timestamptz '2030-01-01 00:07Z'"])
        forms += [
            f"to_char({given}, '{pattern}')",
            f"date_bin('{stride}', '{time}Z'::timestamptz, {origin})",
        ]
    forms += ["date_bin('1 hour', timestamp '1969-05-01 10:20', timestamp '2000-01-01 00:30')"]
    forms += ["date_bin('1 day', date '2024-05-03', '2024-01-01 06:00')", "to_char(now(), '\"\"')"]
    forms += ["date_trunc('month', date '2024-05-07') AT TIME ZONE 'Asia/Tokyo'"]
    agree([f"SELECT {form}" for form in forms], zone, refusals=0.02)


@pytest.mark.parametrize("zone", ZONES[:3])
def test_times_are_read_by_their_format(agree, zone):
    dice = random.Random(SEED)
    formats = {
        "YYYY-MM-DD HH24:MI:SS": "%Y-%m-%d %H:%M:%S",
        "YYYYMMDDHH24MI": "%Y%m%d%H%M",
        'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM': "%Y-%m-%dT%H:%M:%S.%f-03:30",
        "YYYY-MM-DD HH24:MI:SS.MS TZH": "%Y-%m-%d %H:%M:%S.5 +02",
        "DD/MM/YY HH12:MI AM": "%-d/%-m/%y %I:%M %p",
        "Dy, DD Mon YYYY": "%a, %d %b %Y",
        "FMMonth FMDD, YYYY HH24": "%B %-d, %Y",
        "yyyy-mm": "%Y/%m",
    }
    plain, mangled = [], []
    for _ in range(300):
        time = datetime.datetime.fromisoformat(dice.choice(CHANGES))
        time += datetime.timedelta(seconds=dice.choice([7200, 9000 * 86400]) * dice.uniform(-1, 1))
        pattern, own = dice.choice(list(formats.items()))
        text, function = time.strftime(own), dice.choice(["to_timestamp", "to_date"])
        plain.append(f"SELECT {function}('{text}', '{pattern}')")
        at = dice.randrange(len(text))
        text = text[:at] + dice.choice(["", *"0139 -+:x"]) + text[at + dice.choice([0, 1, 1, 99]) :]
        mangled.append(f"SELECT {function}('{text}', '{pattern}')")
    agree(plain, zone)
    agree(plain + mangled, zone, refusals=0.3)


def test_numbers_and_lengths_are_written_and_bucketed(agree):
    dice = random.Random(SEED)
    forms = []
    for _ in range(600):
        whole = dice.choice(["9999999", "9,999,990", "9G999G999", "0000000", "9,990,999"])
        fraction = (
            dice.choice(["", "", ".99", ".00", ".09", ".909"])
            if "G" not in whole
            else dice.choice(["", "D99"])
        )
        number = dice.choice(
            [0, 0.5, -0.004, 12.005, dice.randint(-(10**6), 10**6) / dice.choice([1, 8, 1000])]
        )
        given = f"({number})::{dice.choice(['numeric', 'float8', 'int'])}"
        forms.append(f"to_char({given}, '{dice.choice(['', 'FM'])}{whole}{fraction}')")
    forms += [
        f"to_char({given}, '{pattern}')"
        for pattern in ("HH24:MI:SS.MS", "HH12 AM SSSS", "FMHH24")
        for given in ("interval '2 days 30 hours 5.25 seconds'", "time '00:07:09'")
    ]
    forms += ["to_char(interval '14 months 3 days', 'YYYY-MM DD')", "to_char(NULL::date, 'YYYY')"]
    forms += [
        f"width_bucket(({x})::{kind}, {bounds}, 5)"
        for x in (-1, 0, 2, 5.5, 10, 11, "NULL")
        for kind in ("numeric", "float8")
        for bounds in ("0, 10", "10, 0", "1, 1")
    ]
    forms += ["make_interval(days => 3, secs => 1.5)", "make_interval(0, 0, 1, 2, 3, 4)"]
    agree([f"SELECT {form}" for form in forms])


def test_parts_of_a_time_have_their_types(agree):
    time = "timestamptz '2024-05-01 10:20:30.5Z'"
    parts = ["year", "hour", "dow", "isodow", "week", "second", "epoch", "century", "microseconds"]
    forms = [f"extract({part} FROM {time}), date_part('{part}', {time})" for part in parts]
    forms += [
        f"extract(minute FROM {time}) / 8",
        f"{time} + floor(extract(minute FROM {time}) / 15) * interval '15 min'",
    ]
    forms += [
        f"{time} - extract(dow FROM {time}) * interval '1 day'",
        f"extract(hour FROM {time})::text",
    ]
    agree([f"SELECT {form}" for form in forms], "Europe/Stockholm")


def test_other_forms(compare):
    compare(
        [
            ("SELECT generate_series(1, 3) ORDER BY generate_series(1, 3) DESC",),
            ("SELECT -generate_series(1, 3) AS n ORDER BY -generate_series(1, 3)",),
            ("SELECT extract(epoch FROM timetz '12:00:00.5+02')",),
            ("SELECT 9007199254740993::numeric(38, 0) % 1000::numeric",),
            ("SELECT floor(sum(9007199254740993::bigint)) % 10",),
            ("SELECT extract(epoch FROM date '2024-05-01') * 1000::numeric * 1000::numeric",),
            ("SELECT generate_series(1, 3)",),
            ("WITH g AS (SELECT generate_series(1, 3) * 2 AS n) SELECT sum(n) FROM g",),
            ("SELECT t FROM generate_series(1, 3) t",),
            (
                "WITH RECURSIVE r(n, s) AS (SELECT 1, 100::numeric UNION ALL "
                "SELECT n + 1, s * 1.05 FROM r WHERE n < 20) SELECT round(max(s), 6) FROM r",
            ),
            (
                "SELECT (SELECT count(*) FROM generate_series(1, 40) n WHERE n * interval '1d' < w)"
                " FROM (VALUES (interval '1 month'), ('1 mon'), ('2d'), (NULL)) v(w) ORDER BY w",
            ),
            (
                "WITH RECURSIVE r(d) AS (SELECT timestamp '2024-01-01' UNION ALL "
                "SELECT (d::date + 1)::timestamp FROM r WHERE d < '2024-01-04') "
                "SELECT max(d) FROM r",
            ),
            ("SELECT t::text FROM unnest(ARRAY[1, 2]) t",),
            (r"SELECT '\x00ff41'::bytea",),
            ("SELECT current_setting(%s::varchar), current_setting('nothing', true)", "TimeZone"),
            ("SELECT count(*) FROM pg_enum",),
            ("SELECT 1 AS pg_enum",),
            ("SELECT date '2024-05-01' = %s", "2024-05-01T10:00:00.000+02:00"),
            ("SELECT date_trunc('month', date '2024-05-07') < '2024-05-01 12:00:00'",),
            ("SELECT extract(epoch FROM interval '14 months -3 days 0.25 seconds')",),
            ("SELECT extract(epoch FROM date '2024-05-01'), extract(epoch FROM time '1:2:3.5')",),
            ("SELECT typname FROM pg_type t LEFT JOIN pg_enum ON false WHERE t.oid = 25",),
            ("SELECT 3 * %s, 1.5::float8 * %s", "2", "0.1"),
            ("SELECT '2024-05-01 +02'::timestamptz",),
        ]
    )
    compare([("SELECT '2024-05-01 12:00'::timestamptz::text LIKE '%12:00:00+05'",)], "GMT-05:00")
