#!/usr/bin/python3
"""Queries at the office.

`peers` gives Weir, VictoriaMetrics and InfluxDB the same samples, and asks them in turn. Each has
the same four cores, which Weir's whole demo cluster shares. Weir's answers must equal InfluxDB's,
and those of VictoriaMetrics, which keeps milliseconds and rounds values, to nine digits.
A time runs from sending the request to having the answer's last byte; no client decodes it.
`tasks` times billing, a trend and an export, and checks them against what was written.
Needs the packages in tools/packages-bench.txt.
"""

import argparse
import collections
import json
import math
import random
import statistics
import sys
import tempfile
import time
import urllib.parse
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import peers  # noqa: E402
import psycopg  # noqa: E402

from harness import BINARY, Connection, Node  # noqa: E402
from office_tasks import tasks  # noqa: E402
from racing import (  # noqa: E402
    CORES,
    Contestants,
    asking,
    cluster_on_four_cores,
    race,
    race_rounds,
    send,
    settle,
    without_replica,
)


def close(ours: float, theirs: float | str) -> bool:
    return math.isclose(ours, float(theirs), abs_tol=1e-9)


def in_device_order(rows: list[Any]) -> list[float]:
    return [value for _, _, value in sorted(rows, key=lambda row: (row[0][-6:], row[1]))]


def matrix_values(answer: Any) -> list[float]:
    by_device = {each["metric"]["device"]: each["values"] for each in answer["data"]["result"]}
    return [float(value) for device in sorted(by_device) for _, value in by_device[device]]


class Contest:
    def __init__(
        self,
        node: Node,
        victoria: Connection,
        influx: Connection,
        start_s: int,
        options: argparse.Namespace,
    ):
        self.options = options
        self.weir, self.victoria, self.influx = node.connect(600), victoria, influx
        self.postgresql = psycopg.connect(str(node.pg), autocommit=True).pgconn
        self.start_s, self.stop_s = start_s, start_s + 3600
        self.hour = f"time >= to_timestamp({start_s}) AND time < to_timestamp({self.stop_s})"
        self.influx_hour = f"time >= {start_s}s AND time < {self.stop_s}s"

    def contestants(self, sql: str, influxql: str, api: str, **promql: object) -> Contestants:
        """The result cache of VictoriaMetrics is off."""
        path = f"/api/v1/{api}?" + urllib.parse.urlencode({**promql, "nocache": 1})
        return {
            "Weir": asking(self.weir, "/sql", sql),
            "VictoriaMetrics": asking(self.victoria, path),
            "InfluxDB": asking(self.influx, peers.influx_path(influxql)),
        }

    def run(self, title: str, sql: str, influxql: str, api: str, **promql: object) -> Any:
        """Weir's rows, InfluxDB's series and the answer of VictoriaMetrics."""
        contestants = self.contestants(sql, influxql, api, **promql)
        ours, victoria, influx = map(
            json.loads, race(title, contestants, self.options.repeats).values()
        )
        return ours["rows"], influx["results"][0]["series"], victoria

    def rows(self, sql: str) -> Any:
        return self.weir.request("POST", "/sql", sql).ok().json()["rows"]

    def floor(self) -> None:
        """What the client and a round trip cost, and what a worker adds."""
        contestants = {
            "VictoriaMetrics": asking(self.victoria, "/ping"),
            "Weir": asking(self.weir, "/sql", "SELECT 1"),
        }
        race("/ping, and SELECT 1", contestants, 500)

    def series_round(self, key: str, field: str, start_s: int, by_tag: bool) -> Contestants:
        measurement, device = key.split(",")[0], key.split("device=")[1]
        series = f"measurement = '{measurement}' AND tags['device'] = '{device}'"
        sql = (
            f"SELECT time_ns, value FROM samples WHERE {series if by_tag else f'key = {key!r}'}"
            f" AND field = '{field}'"
            f" AND time >= to_timestamp({start_s}) AND time < to_timestamp({self.stop_s})"
            + (" ORDER BY time_ns" if by_tag else "")
        )
        contestants = self.contestants(
            sql,
            f"SELECT {field} FROM {measurement} WHERE device = '{device}'"
            f" AND time >= {start_s}s AND time < {self.stop_s}s",
            "export",
            **{"match[]": f'{measurement}_{field}{{device="{device}"}}'},
            start=start_s,
            end=self.stop_s - 0.001,
        )
        return {**contestants, "Weir, PostgreSQL": lambda: self.postgresql.exec_(sql.encode())}

    def one_series(self, measurement: str, field: str, count: int, by_tag: bool = False) -> None:
        """Each round asks for another series and another range."""
        where = f"measurement = '{measurement}' AND field = '{field}'"
        keys = self.rows(f"SELECT key FROM series WHERE {where}")
        rng = random.Random(self.options.seed)
        rounds = (
            self.series_round(rng.choice(keys)[0], field, self.start_s - turn, by_tag)
            for turn in range(count + 1)
        )
        sizes = []
        title = f"one {measurement} series by {'tag' if by_tag else 'key'}"
        # Checked afterwards, so that the servers do not fall asleep between rounds.
        for answers in list(race_rounds(title, rounds)):
            rows, text = json.loads(answers["Weir"])["rows"], answers["Weir, PostgreSQL"]
            assert rows == json.loads(answers["InfluxDB"])["results"][0]["series"][0]["values"]
            export = json.loads(answers["VictoriaMetrics"])
            kept = collections.defaultdict(list)  # VictoriaMetrics keeps both values of a rewrite
            for time_ms, value in zip(export["timestamps"], export["values"], strict=True):
                kept[time_ms].append(value)
            assert kept.keys() == {time_ns // 10**6 for time_ns, _ in rows}
            assert all(any(close(value, v) for v in kept[ns // 10**6]) for ns, value in rows)
            cells = [
                (text.get_value(row, 0), text.get_value(row, 1)) for row in range(text.ntuples)
            ]
            assert rows == [[int(time_ns), float(value)] for time_ns, value in cells]
            sizes.append(len(rows))
        print(f"{'':34}{statistics.median(sizes):.0f} rows ({min(sizes)} to {max(sizes)})")

    def newest(self) -> None:
        rows, influx, victoria = self.run(
            "newest value of all",
            "SELECT key, field, time_ns, value, text_value FROM latest WHERE db = 'load'",
            "SELECT last(*) FROM /.*/ GROUP BY *",
            "query",
            query='last_over_time({db="load"}[1h])',
            time=self.stop_s,
        )
        expected = {
            ("{name},bay={tags[bay]},device={tags[device]}".format(**series), column[5:]): value
            for series in influx
            for column, value in zip(series["columns"][1:], series["values"][0][1:])
            if value is not None
        }
        assert {(k, f): v if text is None else text for k, f, _, v, text in rows} == expected
        theirs = {
            "{__name__},bay={bay},device={device}".format(**each["metric"]): each["value"][1]
            for each in victoria["data"]["result"]
        }
        rewritten = set(map(tuple, self.rows("SELECT key, field, time_ns FROM corrections")))
        numbers = [row for row in rows if row[4] is None and tuple(row[:3]) not in rewritten]
        assert all(close(v, theirs[k.replace(",", f"_{f},", 1)]) for k, f, _, v, _ in numbers)
        print(f"{'':34}{len(rows)} rows, {len(numbers)} compared with VictoriaMetrics")

    def means(self) -> None:
        sql = (
            "SELECT key, time_bucket('15 minutes', time), {}(value) FROM samples"
            " WHERE measurement = 'analog' AND field = 'value' AND tags['device'] LIKE 'd00%'"
            f" AND {self.hour} GROUP BY ALL"
        )
        promql = '_over_time(analog_value{device=~"d00.*"}[15m])'
        # Its windows include their end, and not their start.
        windows = {"start": self.start_s + 899.999, "end": self.stop_s, "step": "15m"}
        rows, influx, victoria = self.run(
            "15-min means of 1,000 series",
            sql.format("avg"),
            f"SELECT mean(value) FROM analog WHERE device =~ /^d00/ AND {self.influx_hour}"
            " GROUP BY time(15m), device",
            "query_range",
            query="avg" + promql,
            **windows,
        )
        means = in_device_order(rows)
        expected = [mean for series in influx for _, mean in series["values"]]
        assert len(means) == len(expected) == 4000 and all(map(close, means, expected))

        # VictoriaMetrics counts a rewritten sample twice, and then has another mean.
        counting = self.contestants("", "", "query_range", query="count" + promql, **windows)
        counts = zip(
            in_device_order(self.rows(sql.format("count"))),
            matrix_values(json.loads(counting["VictoriaMetrics"]())),
        )
        compared = [
            close(mean, theirs)
            for mean, theirs, count in zip(means, matrix_values(victoria), counts, strict=True)
            if close(*count)
        ]
        assert len(compared) > 2000 and all(compared)
        print(f"{'':34}{len(means)} rows, {len(compared)} compared with VictoriaMetrics")


def against_peers(folder: Path, options: argparse.Namespace) -> None:
    loaded = folder / "start_s"
    start_s = int(loaded.read_text()) if loaded.exists() else int(time.time()) // 3600 * 3600 - 7200
    with (
        cluster_on_four_cores(folder, options.binary) as cluster,
        peers.victoria(folder, CORES[-4:]) as victoria,
        peers.influx(folder, CORES[-4:]) as influx,
    ):
        if not loaded.exists():
            plant = (cluster.substations[0].leader().http, cluster.token)
            hour = f"--duration 1h --rate {options.rate} --series 40000 --seed {options.seed}"
            bodies = peers.generated(start_s, hour, 4_000_000)
            send(bodies, [plant, (victoria.url, None), (influx.url, None)])
            victoria.http.close()  # idle for too long by now
            victoria.http.request("GET", "/internal/force_flush").ok()
            settle(cluster, options.settle)
            loaded.write_text(str(start_s))
        for peer in (victoria, influx):
            peer.http.close()
        contest = Contest(without_replica(cluster), victoria.http, influx.http, start_s, options)
        contest.floor()
        contest.one_series("analog", "value", 20 * options.repeats)
        contest.one_series("analog", "value", 20 * options.repeats, by_tag=True)
        contest.one_series("phasor", "frequency", options.repeats)
        contest.newest()
        contest.means()
        everything = asking(contest.weir, "/sql", "SELECT count(*), max(value) FROM samples")
        [[count, _]] = json.loads(race("count of all", {"Weir": everything}, 3)["Weir"])["rows"]
        print(f"{'':34}{count} samples", flush=True)
        time.sleep(options.linger)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", default="peers,tasks")
    parser.add_argument("--rate", type=int, default=20_000, help="samples a second, for an hour")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--settle", type=float, default=70, help="seconds to wait after writing")
    parser.add_argument("--linger", type=float, default=0, help="seconds to stay up, for profiling")
    parser.add_argument("--dir", help="a folder on the disk to measure")
    parser.add_argument("--keep", type=Path, help="a folder where `peers` keeps its data, to rerun")
    parser.add_argument("--binary", type=Path, default=BINARY, help="for Weir's nodes")
    options = parser.parse_args()
    for case in options.cases.split(","):
        with tempfile.TemporaryDirectory(dir=options.dir) as scratch:
            folder = options.keep if options.keep and case == "peers" else Path(scratch)
            {"peers": against_peers, "tasks": tasks}[case](folder, options)


if __name__ == "__main__":
    main()
