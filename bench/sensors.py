#!/usr/bin/python3
"""How many meters and sensors get an answer, and what a large sensor catalog costs.

`answers` compares release 0.3.0 with this program, before and after `weir sensors suggest` and
`import`. The made-up site has known truths. The real data has none, so there it counts answers.
"""

import argparse
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from size import OPTIONS  # noqa: E402

from harness import BINARY, SHARED_DATA, Cluster, Node, weir  # noqa: E402
from harness.releases import THIRD  # noqa: E402
from harness.sensor_site import DAY, NS, judge, made_up_site  # noqa: E402

REAL_SETS = ("indsl-process", "nrel-pv", "openstef-substations", "solar-thermal")
REGISTERS = "(field LIKE 'Betriebssekunden%' OR field LIKE 'W_rme%')"
Verdicts = dict[str, Counter[str]]


def declare_as_suggested(node: Node) -> None:
    draft = weir("sensors", "suggest", *node.target).stdout
    node.request("PUT", "/admin/sensors?replace=true", draft.encode()).ok()


def load_real_data(cluster: Cluster) -> None:
    for name in REAL_SETS:
        files = sorted((SHARED_DATA / name).glob("*.csv"))
        target = cluster.substations[0].leader().target
        weir("load", *files, "--db", name, *OPTIONS[name].split(), *target)


def count_real_answers(node: Node) -> Verdicts:
    """Of each hour in which a series has samples, and each day in which a register has."""
    verdicts: Verdicts = {}
    spans = (
        f"SELECT db, min(time_ns), max(time_ns) FROM samples WHERE db IN {REAL_SETS} GROUP BY db"
    )
    for db, first, last in node.sql(spans + " ORDER BY db")["rows"]:
        period = f"{first - first % (DAY * NS)}, {last - last % (DAY * NS) + DAY * NS}"
        hours = f"trend({period}, '1 hour') WHERE db = '{db}' AND min IS NOT NULL"
        days = f"energy({period}, step := '1 day') WHERE db = '{db}' AND {REGISTERS}"
        for name, query in (
            (f"{db}: hours", f"SELECT count(mean), count(*) FROM {hours}"),
            (f"{db}: days", f"SELECT count_if(exact), count(*) FROM {days} AND readings >= 1400"),
        ):
            [[given, asked]] = node.sql(query)["rows"]
            if asked:
                verdicts[name] = Counter(right=given, withheld=asked - given)
    return verdicts


def answers(folder: Path, of_each_kind: int) -> None:
    site = made_up_site(of_each_kind)
    columns: list[Verdicts] = []
    for program in (THIRD.program, BINARY):
        with Cluster(folder / str(len(columns)), binary=program) as cluster:
            plant, node = cluster.substations[0], cluster.office[0]
            for series in site:
                plant.write(series.lines())
            if SHARED_DATA.exists():
                load_real_data(cluster)
            cluster.wait_current(plant)
            columns.append(judge(node, site) | count_real_answers(node))
            if program == BINARY:
                declare_as_suggested(node)
                columns.append(judge(node, site) | count_real_answers(node))
    print("| Answered, of asked | 0.3.0 | Undeclared | As suggested |\n|---|---|---|---|")
    for kind in columns[0]:
        cells = [
            f"{c['right'] + c['wrong']} of {c.total()}"
            + (f", {c['wrong']} wrong" * (c["wrong"] > 0))
            for c in (column[kind] for column in columns)
        ]
        print(f"| {kind} | {' | '.join(cells)} |")


def milliseconds(act: Callable[[], object], repeats: int = 1) -> str:
    def once() -> float:
        began = time.perf_counter()
        act()
        return (time.perf_counter() - began) * 1000

    return f"{statistics.median(once() for _ in range(repeats)):.1f} ms"


def cost(folder: Path, series: int, rules: int) -> None:
    """Half of the rules name one series each, and half have wildcards."""
    rows = [
        f'"meter,bay={n % 97},id={n} wh",{n % 50 + 1}h' if n % 2 else f'"*,id={n} *",{n % 9 + 1}m'
        for n in range(rules)
    ]
    text = "pattern,hold\n" + "\n".join(rows)
    with Cluster(folder) as cluster:
        plant, node = cluster.substations[0], cluster.office[0]
        for first in range(0, series, 20_000):
            numbers = range(first, min(series, first + 20_000))
            plant.write("\n".join(f"meter,bay={n % 97},id={n} wh=1i 1" for n in numbers))
        cluster.wait_current(plant)
        trend = "SELECT count(mean) FROM trend(0, 1000, '1 s')"
        names = (f"token{n}" for n in range(1000))

        def report(state: str) -> None:
            print(state)
            print("  first trend of all:", milliseconds(lambda: node.sql(trend)))
            print("  trend of all:", milliseconds(lambda: node.sql(trend), 7))
            one = trend + " WHERE key = 'meter,bay=1,id=1'"
            print("  trend of one:", milliseconds(lambda: node.sql(one), 300))
            path = "/admin/tokens?role=read&name="
            print("  a new token:", milliseconds(lambda: node.post(path + next(names)).ok(), 9))
            print("  the directory:", (node.data / "directory").stat().st_size, "bytes")

        report(f"{series} series, no rules")
        print(
            "import:",
            milliseconds(lambda: node.request("PUT", "/admin/sensors?replace=true", text).ok()),
        )
        report(f"{rules} rules")
        print("suggest:", milliseconds(lambda: weir("sensors", "suggest", *node.target)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["answers", "cost"])
    parser.add_argument("--of-each-kind", type=int, default=10)
    parser.add_argument("--series", type=int, default=560_000)
    parser.add_argument("--rules", type=int, default=50_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        if arguments.what == "answers":
            answers(Path(folder), arguments.of_each_kind)
        else:
            cost(Path(folder), arguments.series, arguments.rules)


if __name__ == "__main__":
    main()
