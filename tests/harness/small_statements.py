"""Draws samples, and statements about them of the forms that a node answers by itself."""

import random
from collections.abc import Callable, Sequence
from datetime import datetime, timedelta, timezone

# The end of summer time in Europe lies an hour into the samples.
START = datetime(2024, 10, 27, tzinfo=timezone.utc)
START_NS = int(START.timestamp()) * 10**9
SPAN_S = 3 * 3600
KEYS = ["m,bay=1", "m,bay=2,phase=a", "m,bay=2,phase=b", "lone", r"it's\ odd,bay=Ö\,\=\"x"]
FIELDS = ["v", "n", "Quality"]
NAMES = ["source", "db", "key", "measurement", "field"]
VALUES = ["type", "value", "int_value", "text_value"]
TREND = "mean mean_linear coverage samples min min_time max max_time reason".split()
AGGREGATES = [
    *(f"{call}(value)" for call in "count sum avg min max".split()),
    *(f"{call}(int_value)" for call in "count sum min max".split()),
    *(f"{call}({column})" for call in ("min", "max") for column in ("time", "time_ns")),
    "count(*)",
]
BUCKETS = [
    "time_bucket(INTERVAL 7 MINUTE, time)",
    "time_bucket('300s', \"time\")",
    "time_bucket(INTERVAL '1 hour', time)",
    "time_bucket(INTERVAL '2 days', time)",
    "date_trunc('hour', time)",
    "date_trunc('day', time)",
    "time_ns // 600000000000",
    "time_ns // 900000000000 * 900",
]


def draw_lines(chance: random.Random, keys: Sequence[str]) -> str:
    """Their sums are exact in any order. Some lie within a microsecond, and some before 1970."""
    lines = []
    for key in keys:
        times = [
            START_NS + second * 10**9 for second in range(0, SPAN_S, chance.choice([60, 97]))
        ]
        times += [chance.choice(times) + chance.randrange(2000) for _ in range(9)]
        times += [chance.randrange(-(10**13), 10**13) for _ in range(4)]
        for time_ns in times:
            number = chance.choice(["true", "5u", f"{2**40}i", f"{chance.randrange(-99, 99)}i"])
            value = '"off, \\"really\\""' if chance.random() < 0.03 else chance.randrange(400) / 4
            quality = f',Quality="{chance.choice(["good", "bad"])}"' * (chance.random() < 0.1)
            lines.append(f"{key} v={value},n={number}{quality} {time_ns}")
    return "\n".join(lines)


class Statement:
    """Those with the same `form` differ only in their literals and parameters."""

    def __init__(self, form: int, values: random.Random):
        self.form, self.values = random.Random(form), values
        self.parameters: list[object] = []
        self.uses_parameters = self.form.random() < 0.3
        self.zone = self.form.choice(["UTC", "UTC", "Europe/Stockholm", "Asia/Kathmandu"])
        self.is_ordered = True
        self.is_of_now = False
        draw: Callable[[], None] = self.form.choice([self._rows, self._rows, self._groups])
        draw()

    def text(self, in_a_worker: bool = False) -> str:
        return f"{self._head} WHERE {'true AND ' * in_a_worker}{self._tail}"

    def _given(self, value: object) -> str:
        if not self.uses_parameters or self.form.random() < 0.3:
            return str(value) if isinstance(value, int) else "'%s'" % str(value).replace("'", "''")
        self.parameters.append(value)
        return f"${len(self.parameters)}"

    def _instant(self, second: int, is_argument: bool = False) -> str:
        at = START + timedelta(seconds=second, microseconds=self.values.choice([0, 0, 1, 500_000]))
        offset = timezone(timedelta(minutes=self.values.choice([0, 120, -210])))
        spelled = self.values.choice(
            [at.astimezone(offset).isoformat(), f"{at:%F %T.%f}Z", f"{at:%F %T}+00"]
            + [f"{at:%F %H:%M}", f"{at:%FT%T}"] * (self.zone == "UTC")
        )
        style = self.form.randrange(6)
        if style == 0:
            return f"to_timestamp({self._given(START_NS // 10**9 + second)})"
        if style == 1:
            return f"TIMESTAMPTZ '{spelled}' - INTERVAL '{self.values.randrange(1, 9)} minutes'"
        if style == 2:
            seconds = self.values.randrange(1, 9)
            return f"{self._given(spelled)}::timestamptz + INTERVAL {seconds} SECOND"
        if style == 3 and is_argument:
            return self.values.choice(
                [str(START_NS + second * 10**9 + 7), f"'{at:%F %T.%f}123Z'"]
            )
        return self._given(spelled)

    def _one_of(self, column: str, texts: Sequence[str]) -> str:
        chosen = [
            self._given(self.values.choice(texts)) for _ in range(self.form.choice([1, 1, 3]))
        ]
        return (
            f"{column} = {chosen[0]}" if len(chosen) == 1 else f"{column} IN ({', '.join(chosen)})"
        )

    def _times(self) -> list[str]:
        first, last = self.values.randrange(SPAN_S // 120) * 60, self.values.randrange(90, 200) * 60
        above, below = self.form.choice([">", ">="]), self.form.choice(["<", "<="])
        style = self.form.randrange(7)
        if style == 0:
            return [f"time BETWEEN {self._instant(first)} AND {self._instant(last)}"]
        if style == 1:
            return [f"time {above} {self._instant(first)}", f'"time" {below} {self._instant(last)}']
        if style == 2:
            return [f"time_ns {above} {self._given(START_NS + first * 10**9)}"]
        if style == 3:
            return [f"time {below} now() - INTERVAL 1 HOUR", f"time_ns {above} -5000000000000"]
        return [f"time = {self._instant(first)}"] if style == 4 else []

    def _conditions(self, has_times: bool) -> str:
        choices = [
            ("key", [*KEYS, "absent"]),
            ("tags['bay']", ["1", "2", 'Ö,="x', "9"]),
            ("measurement", ["m", "lone", "it's odd"]),
        ]
        conditions = [self._one_of(*self.form.choice(choices))]
        for column, texts in (
            ("field", FIELDS),
            ("db", ["a", "b"]),
            ("source", ["s01", "s02", "x"]),
        ):
            if self.form.random() < 0.35:
                conditions.append(self._one_of(column, texts))
        conditions += self._times() if has_times else []
        self.form.shuffle(conditions)
        return self.form.choice(["%s", "(%s)"]) % " AND ".join(conditions)

    def _table(self) -> tuple[str, list[str]]:
        kind = self.form.choice(["samples", "samples", "latest", "values_at", "trend"])
        if kind in ("samples", "latest"):
            self.is_of_now = kind == "latest"
            return kind, VALUES + ["age", "passed_over"] * self.is_of_now
        start = self.values.randrange(-600, SPAN_S)
        arguments = [self._instant(start, True)]
        if kind == "trend":
            arguments.append(self._instant(start + self.values.randrange(900, 3000), True))
            step = self.values.choice(["5 minutes", "97s", "1h", "450000 ms"])
            arguments.append(self.form.choice([f"'{step}'", f"INTERVAL '{step}'"]))
            if self.form.random() < 0.5:
                hold = self.values.choice(["forever", "90 seconds", "1 day"])
                arguments.append(f"hold := {self._given(hold)}")
        if self.form.random() < 0.2:
            arguments.append(f"quality := 'Quality', good := {self._given('go*')}")
        return f"{kind}({', '.join(arguments)})", TREND if kind == "trend" else [*VALUES, "age"]

    def _order(self, terms: list[str]) -> str:
        """`terms` tell all rows apart."""
        order = ", ".join(term + self.form.choice(["", " ASC", " DESC"]) for term in terms)
        return f" ORDER BY {order}" + self._limit()

    def _limit(self) -> str:
        return f" LIMIT {self.values.randrange(1, 30)}" if self.form.random() < 0.4 else ""

    def _rows(self) -> None:
        table, own = self._table()
        columns = [*NAMES, "tags", "tags['phase']", "time", "time_ns", *own, *own]
        picks = ", ".join(self.form.sample(columns, self.form.randrange(1, 6)))
        self._head = self.form.choice([f"SELECT {picks}"] * 4 + ["select *"]) + f" FROM {table}"
        self._tail = self._conditions(table == "samples")
        terms = ["time", "time_ns", *NAMES]
        if self.form.random() < 0.5:
            self.form.shuffle(terms)
        self._tail += self._order(terms) if self.form.random() < 0.6 else self._limit()

    def _groups(self) -> None:
        groups = self.form.sample([*NAMES, "tags['phase']", "tags"], self.form.randrange(3))
        groups += [self.form.choice(BUCKETS)] * (self.form.random() < 0.7)
        calls = self.form.sample(AGGREGATES, self.form.randrange(1, 4))
        if self.form.random() < 0.2:  # a tie between series could go either way
            groups, calls = [*groups, "source", "db", "key", "field"], ["arg_max(value, time_ns)"]
        named = self.form.random() < 0.5
        picks = [f"{pick} AS c{n}" if named else pick for n, pick in enumerate(groups + calls)]
        self._head = f"SELECT {', '.join(picks)} FROM samples"
        self._tail = self._conditions(True)
        if not groups:
            return
        places = [str(n + 1) for n in range(len(groups))]
        aliases = [f"c{n}" for n in range(len(groups))] if named else places
        self._tail += f" GROUP BY {', '.join(self.form.choice([places, aliases, groups, ['ALL']]))}"
        self.is_ordered = not any("tags" in group for group in groups) and self.form.random() < 0.7
        if self.is_ordered:
            self._tail += self._order(self.form.choice([places, aliases]))
