"""A made-up site whose true consumption and true means are known, to judge answers by."""

import bisect
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from datetime import UTC, datetime

from harness.node import Node

MINUTE, QUARTER, HOUR, DAY = 60, 900, 3600, 86400
NS = 10**9


def seconds(date: str) -> int:
    return int(datetime.fromisoformat(date).replace(tzinfo=UTC).timestamp())


MONTHS = [seconds(f"2025-{month:02}-01") for month in range(3, 10)]
METERED = (MONTHS[0] - 33 * DAY, MONTHS[-1] + 33 * DAY)
DAYS = [MONTHS[0] + day * DAY for day in range(15)]
SENSED = (DAYS[0] - 7 * DAY, DAYS[-1] + 7 * DAY)

Samples = list[tuple[int, float]]  # seconds since 1970, and the value


@dataclass
class Series:
    kind: str
    number: int
    samples: Samples
    truths: list[float | None]  # for each month of a meter or day of a sensor; None if dead
    is_meter: bool
    is_healthy: bool

    @property
    def key(self) -> str:
        return f"{'meter' if self.is_meter else 'sensor'},id={self.number},kind={self.kind}"

    def lines(self) -> str:
        return "\n".join(f"{self.key} v={value} {at * NS}" for at, value in self.samples)


def sun(at: float) -> float:
    return max(0.0, math.sin((at % DAY / HOUR - 6) / 12 * math.pi))


def register(step: int, use: Callable[[int], float], digit: int = 1) -> Samples:
    """`use` gives what is taken in the step that begins at a time."""
    times = range(METERED[0], METERED[1] + 1, step)
    totals = itertools.accumulate(map(use, times), initial=50_000.0)
    return [(at, int(total // digit) * digit) for at, total in zip(times, totals)]


def healthy_meters(rng: random.Random) -> dict[str, Samples]:
    weather = {day: rng.uniform(0.2, 1) for day in range(METERED[0], METERED[1] + 1, DAY)}

    def hour(at: int) -> float:
        return at % DAY / HOUR

    def is_open(at: int) -> bool:
        return (at // DAY + 3) % 7 < 5 and 8 <= hour(at) < 18

    def boiler(at: int) -> float:
        return 0 if hour(at) < 6 else rng.uniform(200, 300) * (8 if hour(at) == 6 else 1)

    return {
        "busy": register(QUARTER, lambda at: rng.uniform(200, 900)),
        "solar": register(QUARTER, lambda at: 1500 * sun(at) * weather[at - at % DAY]),
        "solar_daily": register(DAY, lambda at: 0 if rng.random() < 1 / 6 else rng.uniform(2, 40)),
        "charger_daily": register(DAY, lambda at: rng.uniform(15, 50) * (rng.random() < 0.4)),
        "shop": register(QUARTER, lambda at: rng.uniform(300, 600) * is_open(at)),
        "boiler": register(QUARTER, boiler),
        "pump": register(QUARTER, lambda at: rng.uniform(480, 520) * (2 <= hour(at) % 8 < 4)),
        "coarse": register(QUARTER, lambda at: rng.uniform(50, 300), digit=1000),
    }


def frozen(samples: Samples, is_frozen: Callable[[int], bool]) -> Samples:
    shown = samples[:1]
    for at, value in samples[1:]:
        shown.append((at, shown[-1][1] if is_frozen(at) else value))
    return shown


def meters(number: int) -> Iterator[Series]:
    rng = random.Random(number)
    sound = healthy_meters(rng)

    def series(kind: str, truth: Samples, shown: Samples, is_healthy: bool) -> Series:
        at = dict(truth)
        totals: list[float | None] = [at[b] - at[a] for a, b in itertools.pairwise(MONTHS)]
        return Series(kind, number, shown, totals, True, is_healthy)

    for kind, samples in sound.items():
        yield series(kind, samples, samples, True)
    busy, edge = sound["busy"], MONTHS[rng.randrange(1, 6)]
    yield series("rolling", busy, [(at, value % 10**7) for at, value in busy], True)

    before, after = rng.randrange(2, 30) * HOUR, rng.randrange(2, 30) * HOUR
    faults: dict[str, tuple[Samples, Callable[[int], bool]]] = {
        "frozen_once": (busy, lambda at: edge - before < at < edge + after),
        "frozen_nightly": (busy, lambda at: (at + HOUR) % DAY < 2 * HOUR),
        "frozen_for_good": (busy, lambda at: at > edge - before),
        "refreshed_hourly": (busy, lambda at: at % HOUR != QUARTER),
        "solar_frozen_for_days": (sound["solar"], lambda at: edge - 3 * DAY < at < edge + DAY),
        "solar_frozen_overnight": (sound["solar"], lambda at: -12 < (at - edge) / HOUR < 7),
    }
    for kind, (truth, is_frozen) in faults.items():
        yield series(kind, truth, frozen(truth, is_frozen), False)


def polled(step: int, signal: Callable[[int], float]) -> Samples:
    return [(at, round(signal(at), 3)) for at in range(*SENSED, step)]


def changes(scans: Samples, deadband: float, heartbeat: float = math.inf) -> Samples:
    sent = scans[:1]
    for at, value in scans:
        if abs(value - sent[-1][1]) >= deadband or at - sent[-1][0] >= heartbeat:
            sent.append((at, value))
    return sent


def daily_means(samples: Samples, dead: tuple[int, int]) -> list[float | None]:
    """Each value lasts until the next. A day that is dead in part has the mean of the rest."""
    times = [at for at, _ in samples] + [SENSED[1]]
    means: list[float | None] = []
    for start, stop in itertools.pairwise(DAYS):
        area = length = 0.0
        for index in range(bisect.bisect(times, start) - 1, bisect.bisect_left(times, stop)):
            begin, end = max(start, times[index]), min(stop, times[index + 1])
            live = end - begin - max(0, min(end, dead[1]) - max(begin, dead[0]))
            area, length = area + samples[index][1] * live, length + live
        means.append(area / length if length else None)
    return means


def sensors(number: int) -> Iterator[Series]:
    rng = random.Random(number)

    def load(at: int) -> float:
        return 100 + 80 * sun(at) + rng.gauss(0, 3)

    def at_random(mean_gap: float, value: Callable[[int], float]) -> Samples:
        gaps = (1 + int(rng.expovariate(1 / mean_gap)) for _ in itertools.count())
        times = itertools.accumulate(gaps, initial=SENSED[0])
        moments = itertools.takewhile(lambda at: at < SENSED[1], times)
        return [(at, value(index)) for index, at in enumerate(moments)]

    burst = [(DAYS[3] + 7 + second, 100.0 + second % 9) for second in range(40)]
    solar = polled(20, lambda at: 1000 * sun(at))
    sound = {
        "polled": polled(MINUTE, load),
        "lossy": [sample for sample in polled(MINUTE, load) if rng.random() > 0.05],
        "with_burst": sorted(polled(5 * MINUTE, load) + burst),
        "breaker": at_random(3 * DAY, lambda index: (index + 1) % 2),
        "time_switch": changes(polled(HOUR, lambda at: sun(at) > 0.1), 1),
        "tap_changer": at_random(3 * HOUR, lambda index: 9 + index % 4 + index // 7 % 3),
        "setpoint": at_random(DAY, lambda index: round(rng.uniform(220, 240), 1)),
        "solar_deadband": changes(solar, 20),
        "load_deadband": changes(polled(20, load), 10),
        "heartbeat": changes(solar, 20, heartbeat=HOUR),
    }
    for kind, samples in sound.items():
        yield Series(kind, number, samples, daily_means(samples, (0, 0)), False, True)

    died = DAYS[rng.randrange(2, 6)] + 12 * HOUR
    faults = {
        "polled_with_outage": (sound["polled"], (died, died + 3 * DAY)),
        "polled_dead": (sound["polled"], (died, SENSED[1])),
        "deadband_with_outage": (sound["load_deadband"], (died, died + 5 * DAY + 12 * HOUR)),
    }
    for kind, (samples, dead) in faults.items():
        left = [(at, value) for at, value in samples if not dead[0] <= at < dead[1]]
        yield Series(kind, number, left, daily_means(left, dead), False, False)


def made_up_site(of_each_kind: int) -> list[Series]:
    numbers = range(of_each_kind)
    return [one for number in numbers for one in (*meters(number), *sensors(number))]


def judge(node: Node, site: Iterable[Series], as_of: str = "") -> dict[str, Counter[str]]:
    """By kind: how many monthly totals or daily means are `right`, `withheld` and `wrong`."""
    marked = f", as_of := '{as_of}'" if as_of else ""
    answers: dict[str, list[float | None]] = {}
    queries = [
        f"SELECT key, total::DOUBLE FROM energy_total({a * NS}, {b * NS}{marked}) "
        "WHERE measurement = 'meter'"
        for a, b in itertools.pairwise(MONTHS)
    ]
    queries.append(
        f"SELECT key, mean FROM trend({DAYS[0] * NS}, {DAYS[-1] * NS}, '1 day'{marked}) "
        "WHERE measurement = 'sensor' ORDER BY key, time"
    )
    for query in queries:
        for key, answer in node.sql(query)["rows"]:
            answers.setdefault(key, []).append(answer)

    verdicts: dict[str, Counter[str]] = {}
    for series in site:
        tolerance = 0 if series.is_meter else 0.03
        for answer, truth in zip(answers[series.key], series.truths, strict=True):
            if answer is None:
                verdict = "withheld"
            else:
                is_right = truth is not None and math.isclose(answer, truth, rel_tol=tolerance)
                verdict = "right" if is_right else "wrong"
            verdicts.setdefault(series.kind, Counter())[verdict] += 1
    return verdicts
