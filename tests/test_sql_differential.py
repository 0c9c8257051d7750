"""Random statements on an uneven history, against the same over a copy where no shortcut applies.

For a longer run: WEIR_SQL_SEED=7 WEIR_SQL_ROUNDS=100 pytest tests/test_sql_differential.py
"""

import datetime
import os
import random
import re
import urllib.parse

import psycopg

from harness import weir
from harness.times import rfc3339

SEED = int(os.environ.get("WEIR_SQL_SEED", 1))
ROUNDS = int(os.environ.get("WEIR_SQL_ROUNDS", 8))
SECOND = 10**9
EPOCH = datetime.datetime.fromtimestamp(0, datetime.timezone.utc)
START = 1_729_989_900 * SECOND  # a quarter of an hour before the summer time of 2024 ends
ZONES = ["UTC", "UTC", "Europe/Stockholm", "Asia/Kathmandu"]
FIELDS = ["volts", "count", "wild", "note", "mixed"]
DENSE = [f"pmu,bay={bay}" for bay in range(3)]
SLOW = [f"rtu,bay={bay},room={bay % 7}" for bay in range(40)] + ["it's,bay=é", "RTU,room=1"]
RARE = [f"meter,bay={n % 50},n={n}" for n in range(4200)]


def random_time(rng):
    if rng.random() < 0.1:
        return rng.randrange(-9, 9) * 900 * SECOND + rng.choice([-1, 0, 1, 999])
    return START + rng.randrange(1800) * SECOND + rng.choice([-1, 0, 0, 0, 1, 1000])


def random_value(rng, field):
    """Sums are exact in any order, except those of "wild"."""
    if field == "mixed":
        field = rng.choice(["volts", "count", "note", "on"])
    return {
        "volts": rng.randrange(-900, 900) / 4,
        "count": rng.randrange(-99, 9999),
        "wild": rng.choice([rng.uniform(-1, 1) * 10.0 ** rng.randrange(-9, 20), 2**63 - 1, -0.0]),
        "note": rng.choice(["", "open", "7", "é, " * 9]),
        "on": rng.random() < 0.5,
    }[field]


def spell(value):
    return {int: "{}i", str: '"{}"'}.get(type(value), "{}").format(value)


class History:
    """What one plant was sent."""

    def __init__(self, plant, rng):
        self.plant, self.rng, self.correction_count = plant, rng, 0
        self.rows = {}
        self.written = {}  # with the deleted, since writing one of them again is a correction too

    def write(self, db, places):
        lines = []
        for key, field, at in dict.fromkeys(places):
            value = random_value(self.rng, field)
            earlier = self.written.get((db, key, field, at), value)
            self.correction_count += spell(earlier) != spell(value)
            self.rows[db, key, field, at] = self.written[db, key, field, at] = value
            lines.append(f"{key} {field}={spell(value)} {at}")
        self.plant.write("\n".join(lines), db=db)

    def delete(self, db, key):
        begin = random_time(self.rng)
        end = begin + self.rng.randrange(1, 200) * SECOND
        span = [f"--from={rfc3339(begin)}", f"--until={rfc3339(end)}", f"--db={db}", "--confirm"]
        weir("delete", key, *span, *self.plant.leader().target)
        for place in [p for p in self.rows if p[:2] == (db, key) and begin <= p[3] < end]:
            del self.rows[place]

    def grow(self, round_number):
        rng = self.rng
        if round_number == 0:
            self.write("b", [(key, "count", random_time(rng)) for key in RARE])
        first = START + round_number % 8 * 225 * SECOND
        for key, field in zip(DENSE, FIELDS):
            if round_number < 8 or rng.random() < 0.05:
                self.write("a", [(key, field, first + n * SECOND // 4) for n in range(900)])
        keys = DENSE + SLOW + RARE[:: 1 + round_number]
        for db in "ab":
            picks = [rng.choice(keys[: rng.choice([3, 45, len(keys)])]) for _ in range(150)]
            self.write(db, [(key, rng.choice(FIELDS), random_time(rng)) for key in picks])
        if rng.random() < 0.4:
            self.delete("a", rng.choice(DENSE))

    def check(self, node, ask):
        where = f"WHERE source = '{self.plant.name}' AND db <> 'harness'"
        columns = "time, db, key, field, time_ns, type, value, int_value, text_value"
        found, shown = ask(node, "UTC", f"SELECT {columns} FROM samples {where}", []), {}
        for stamp, *place, kind, real, whole, text in found:
            since_1970 = datetime.timedelta(microseconds=place[-1] // 1000)
            assert datetime.datetime.fromisoformat(str(stamp)) == EPOCH + since_1970
            value = {"float": real, "integer": int(whole or 0), "boolean": bool(whole)}
            shown[tuple(place)] = spell(value.get(kind, text))
        assert len(found) == len(self.rows)
        assert shown == {place: spell(value) for place, value in self.rows.items()}
        [[count]] = ask(node, "UTC", f"SELECT count(*) FROM corrections {where}", [])
        assert count == self.correction_count


def random_stamp(rng):
    at = EPOCH + datetime.timedelta(seconds=random_time(rng) // SECOND)
    return at.strftime("%Y-%m-%d %H:%M:%S") + rng.choice(["Z", "Z", ".000001Z", ""])


# What may stand for each @name in a statement.
LITERALS = {
    "key": lambda rng: rng.choice(rng.choice([DENSE, DENSE, SLOW, SLOW[-2:], RARE, ["none"]])),
    "field": lambda rng: rng.choice(FIELDS),
    "db": lambda rng: rng.choice("aabc"),
    "source": lambda rng: rng.choice(["s01", "s02"]),
    "name": lambda rng: rng.choice(["pmu", "rtu", "RTU", "meter", "it's"]),
    "tag": lambda rng: rng.choice(["bay", "room", "n"]),
    "digit": lambda rng: rng.choice("0123é"),
    "like": lambda rng: rng.choice(["pmu%", "%=1", "rtu,bay=_,%", "%"]),
    "small": lambda rng: rng.choice([1, 2, 5, 15, 127, 128, 3000]),
    "days": lambda rng: rng.choice([0, 9000, 40_000]),
    "ns": random_time,
    "s": lambda rng: random_time(rng) // SECOND,
    "stamp": random_stamp,
}
ON_NAMES = """key = @key; key = @key; @key = key; key IN (@key, @key, @key); key IN (@key, NULL)
key = @key AND field = @field AND db = @db AND source = @source; key = @key AND key IN (@key, @key)
key NOT IN (@key, @key); field = @field; field IN (@field, @field); db = @db; source = @source
measurement = @name; measurement COLLATE nocase = @name; tags[@tag] = @digit; tags['bay'] = @digit
tags['room'] IN (@digit, @digit); TRY_CAST(tags['bay'] AS INT) < @small; tags[@tag] IS NULL
key LIKE @like; key BETWEEN @key AND @key; (key = @key OR field = @field); source > @source
key IN (SELECT key FROM series WHERE tags['room'] = @digit); hash(key) % 7 = 0"""
ON_TIMES = """time >= @stamp; time < @stamp; @stamp < time; time BETWEEN @stamp AND @stamp
time_ns > @ns; time_ns <= @ns; time_ns BETWEEN @ns AND @ns; time <= to_timestamp(@s)
time > now() - INTERVAL (@days) DAY; time < @stamp::TIMESTAMPTZ + INTERVAL (@small) MINUTE
time > @stamp::TIMESTAMP; time_ns >= @s::BIGINT * 1000000000; time_ns <> @ns
(time_ns < @ns OR key = @key)"""
ON_VALUES = """value > @small; int_value IN (@small, 1, 2, 3, 4, 7); text_value = 'open'
value NOT BETWEEN -@small AND @small; (value < @small OR value = 9223372036854775807)"""
GROUPS = """'all'; key; source, field; tags['bay']; time_bucket(INTERVAL '15 minutes', time)
key, time_bucket(INTERVAL (@small) MINUTE, time); date_trunc('hour', time), measurement
time::DATE; floor(epoch(time) / 60); type"""
AGGREGATES = """count(*); count(value); min(value) + 0; max(value) + 0; min(time); max(time_ns)
sum(value) FILTER (field <> 'wild'); avg(value) FILTER (field <> 'wild'); sum(int_value)
min(int_value); count(DISTINCT key); 'NaN'::DOUBLE * count(*)"""
# Where a statement has an order, that is by its first column.
SHAPES = """SELECT * FROM samples WHERE {any} AND {names}
SELECT time_ns, value, text_value FROM samples WHERE {series} AND {times} ORDER BY time_ns
SELECT time, key, type FROM samples WHERE {names} AND {any} ORDER BY time
SELECT time_ns, int_value FROM samples WHERE {any} ORDER BY ALL DESC LIMIT @small
SELECT time, key, value FROM samples WHERE {names} AND {times} ORDER BY ALL LIMIT @small
SELECT {group}, {sum}, {sum} FROM samples WHERE {any} AND {any} GROUP BY ALL
SELECT {group}, {sum} FROM samples WHERE {names} AND {times} GROUP BY ALL
SELECT {sum}, {sum} FROM (FROM samples WHERE {any}) WHERE {any}
SELECT field, db, source, arg_max(value, time_ns) FROM samples WHERE key = @key GROUP BY ALL
SELECT time_ns - lag(time_ns) OVER (ORDER BY time_ns) FROM samples WHERE {series} AND {any}
SELECT count(*) FROM (FROM samples WHERE {names}) JOIN (FROM latest WHERE {names}) \
USING (source, db, key, field)
SELECT * EXCLUDE (age) FROM latest WHERE {names} AND {any}
FROM series WHERE {names} AND {names}
FROM values_at(@stamp) WHERE {names}
SELECT time, * FROM trend('2024-10-27', '2024-10-28', '13 hours') WHERE {names} ORDER BY 1
SELECT time_ns, * FROM corrections WHERE {names} AND {times} ORDER BY 1
SELECT from_time, * FROM deletions WHERE {names} ORDER BY 1"""


def random_pattern(rng):
    choices = {
        "names": ON_NAMES,
        "times": ON_TIMES,
        "any": f"{ON_NAMES}; {ON_TIMES}; {ON_TIMES}; {ON_VALUES}",
        "series": "key = @key AND field = @field AND db = 'a' AND source = @source; key = @key",
        "group": GROUPS,
        "sum": AGGREGATES,
    }
    shape = rng.choice(SHAPES.splitlines())
    return re.sub(r"{(\w+)}", lambda hole: rng.choice(re.split("; |\n", choices[hole[1]])), shape)


def fill_in(pattern, rng, as_parameters):
    parameters = []

    def literal(hole):
        value = LITERALS[hole[1]](rng)
        if as_parameters and hole[1] not in ("small", "days", "s"):
            parameters.append(value)
            return f"${len(parameters)}"
        return "'{}'".format(value.replace("'", "''")) if isinstance(value, str) else str(value)

    return re.sub(r"@(\w+)", literal, pattern), parameters


def over_copies(statement):
    """Nothing is pushed through a list, and a text that is not ASCII gets DuckDB's own planning."""
    copy = r"FROM (SELECT unnest(s) FROM (SELECT unnest(list(s)) AS s FROM \1 s))"
    return "/* é */ " + re.sub(r"FROM (\w+(\(.*?\))?)", copy, statement)


def ask_http(node, zone, statement, parameters):
    query = {f"param{n}": value for n, value in enumerate(parameters, 1)} | {"time_zone": zone}
    return node.post("/sql?" + urllib.parse.urlencode(query), statement).ok().json()["rows"]


def ask_postgresql(node, zone, statement, parameters):
    order = [parameters[int(number) - 1] for number in re.findall(r"\$(\d+)", statement)]
    with psycopg.connect(node.pg, autocommit=True) as connection:
        connection.execute(f"SET TIME ZONE '{zone}'")
        statement = re.sub(r"\$\d+", "%s", statement.replace("%", "%%"))
        return connection.execute(statement, order).fetchall()


def compare_statements(node, rng):
    """Gives how many of the answers had rows."""
    pattern, ask = random_pattern(rng), rng.choice([ask_http, ask_postgresql])
    as_parameters, zones, answered = rng.random() < 0.4, rng.sample(ZONES, 2), 0
    for zone in [zones[0]] * 3 + [zones[1]]:
        statement, parameters = fill_in(pattern, rng, as_parameters)
        rows = ask(node, zone, statement, parameters)
        plain = ask(node, zone, over_copies(statement), parameters)
        same = sorted(map(repr, rows)) == sorted(map(repr, plain))
        if re.search(r"ORDER BY [^)]*$", statement):
            same = same and [row[0] for row in rows] == [row[0] for row in plain]
        assert same, (ask.__name__, zone, statement, parameters, rows[:3], plain[:3])
        answered += bool(rows)
    return answered


def test_no_shortcut_changes_an_answer(start_cluster):
    cluster = start_cluster(
        substations=2, settings={"budget.outage": "5m", "budget.catch_up": "8s"}
    )
    rng, answered = random.Random(SEED), 0
    histories = [History(plant, rng) for plant in cluster.substations]
    for round_number in range(ROUNDS):
        for history in histories:
            history.grow(round_number)
        for history in histories:
            cluster.wait_current(history.plant)
        node = rng.choice(cluster.office)
        answered += sum(compare_statements(node, rng) for _ in range(6))
        for history in histories:
            history.check(node, [ask_http, ask_postgresql][round_number % 2])
    print(f"{answered} of {24 * ROUNDS} answers had rows")
    assert answered > 8 * ROUNDS
