"""Each example of docs/use/billing.md, against what the meters really consumed."""

import itertools
import json
import random
import struct
import time

import pytest

from harness import wait_until, weir
from harness.examples import SECOND, Examples, ns

EXAMPLES = Examples("billing.md")  # in UTC, as when pasted into the console
QUARTER = 900 * SECOND
START, STOP = ns("2024-10-01T00:00:00+02:00"), ns("2024-11-01T00:00:00+01:00")
EDGES = range(START, STOP + 1, QUARTER)
QUARTERS = len(EDGES) - 1
MODULUS = 100_000_000


def consumption(meter):
    rng = random.Random(meter)
    return [rng.randrange(200, 900) for _ in range(QUARTERS)]


def register(meter, first):
    return list(itertools.accumulate(consumption(meter), initial=first))


def readings():
    """By meter, (edge, register, serial). Meter 1 is sound, and each other has one trouble."""
    troubled = {
        1: register(1, 2**63 + 5),
        2: [value % MODULUS for value in register(2, MODULUS - 500_000)],
        3: [0 if i == 100 else value for i, value in enumerate(register(3, 7000))],
        4: [None if 50 <= i < 60 else value for i, value in enumerate(register(4, 7000))],
        5: [value + (300 if i >= 700 else 0) for i, value in enumerate(register(5, 7000))],
    }
    return {
        meter: [
            (i, value, "B" if meter == 5 and i >= 700 else "A")
            for i, value in enumerate(values)
            if value is not None
        ]
        for meter, values in troubled.items()
    }


def source_of(meter):
    return f"s0{meter % 2 + 1}"


def write_meters(cluster):
    rng = random.Random(0)
    for meter, taken in readings().items():
        jitter = (lambda: rng.randrange(-9 * SECOND, 9 * SECOND)) if meter == 2 else int
        lines = (
            f'meter,id={meter} wh={value}u,serial="{serial}" {EDGES[i] + jitter()}'
            for i, value, serial in taken
        )
        cluster.substations[meter % len(cluster.substations)].write("\n".join(lines))
    for plant in cluster.substations:
        cluster.wait_current(plant)


@pytest.fixture(scope="module")
def node(shared_cluster):
    write_meters(shared_cluster)
    return shared_cluster.office[1]


def test_every_example_is_tested():
    assert EXAMPLES.unused_in("tests/test_billing.py", "tests/test_amendments.py") == []


def test_quarter_hours_are_exact_or_flagged(node):
    rows = EXAMPLES.rows(node, "Energy per quarter hour")
    expected = {m: [[wh, "ok"] for wh in consumption(m)] for m in range(1, 6)}
    wrap = next(i for i, value in enumerate(register(2, MODULUS - 500_000)) if value >= MODULUS)
    expected[2][wrap - 1] = [None, "reset"]
    expected[3][99:101] = [[None, "missing,stray_zero"], [sum(consumption(3)[99:101]), "gap"]]
    expected[4][49:60] = [[None, "missing"]] * 10 + [[sum(consumption(4)[49:60]), "gap"]]
    expected[5][699] = [None, "exchange"]  # only its serial number tells
    assert rows == [
        [source_of(meter), f"meter,id={meter}", start, *quarter]
        for meter in sorted(expected, key=source_of)
        for start, quarter in zip(EDGES, expected[meter])
    ]


def test_local_days_have_92_to_100_quarters(node):
    used = consumption(1)[25 * 96 :]
    local = Examples("billing.md", "Europe/Stockholm")
    assert local.rows(node, "Local days, with the session's zone set") == [
        ["s02", "2024-10-26", sum(used[:96]), True],
        ["s02", "2024-10-27", sum(used[96:196]), True],
        ["s02", "2024-10-28", sum(used[196:292]), True],
    ]
    spring = "SELECT count(*) FROM energy('2024-03-31', '2024-04-01') WHERE key = 'meter,id=1'"
    answer = node.post("/sql?time_zone=Europe/Stockholm", spring + " AND field = 'wh'")
    assert answer.ok().json()["rows"] == [[92]]


def test_each_total_is_right_or_withheld_with_its_reason(node):
    def bills(title):
        return {int(key[-1]): bill for _, _, key, *bill, _ in EXAMPLES.rows(node, title)}

    right = {meter: [sum(consumption(meter)), None] for meter in range(1, 5)}
    plain = bills("Invoice")
    assert [plain[meter] for meter in (1, 3, 4)] == [right[meter] for meter in (1, 3, 4)]
    assert plain[2][0] is None and "fell from 99999" in plain[2][1]
    assert plain[5][0] is None and "serial number changed" in plain[5][1]
    assert bills("Invoice for meters with eight digits") == right | {5: plain[5]}


def test_a_total_names_its_readings_exactly(node):
    registers = register(1, 2**63 + 5)
    rows = node.sql(
        f"""SELECT start_register::TEXT, end_register::TEXT, end_time, flags
        FROM energy_total({START}, {STOP}) WHERE key = 'meter,id=1' AND field = 'wh'"""
    )["rows"]
    ends = [f"{registers[0]}.000000", f"{registers[-1]}.000000"]
    assert rows == [[*ends, "2024-10-31T23:00:00Z", "ok"]]


def test_a_mark_that_was_cut_or_mistyped_is_refused(node):
    [[mark]] = EXAMPLES.rows(node, "Take a mark")
    for text in (mark.split(",")[0], mark.split(",")[1], mark.replace("s01:", "s01:0"), mark[:-1]):
        refusal = node.post("/sql", f"FROM energy('2024-10-01', '2024-10-02', as_of := '{text}')")
        assert refusal.status == 400 and "whole and unchanged" in refusal.text


def test_troubles_at_the_edges_give_no_wrong_total(start_cluster):
    cluster = start_cluster(substations=2)
    first, second = cluster.substations
    sound = register(1, 7000)
    kwh = [struct.unpack("f", struct.pack("f", wh / 1000))[0] for wh in sound]
    meters = {
        "1": sound,
        "float32": kwh,
        "higher": [wh + (60_193 if i > 700 else 0) for i, wh in enumerate(sound)],
        "idle": [1421] + [15_000_000] * QUARTERS,
        "wild": [*sound[:-1], 4_294_967_295],
    }
    for name, values in meters.items():
        first.write("\n".join(f"meter,id={name} wh={v} {t}" for v, t in zip(values, EDGES)))
    first.write("\n".join(f"meter,id=idle wh=15000000 {START - i * QUARTER}" for i in (1, 2)))
    second.write("\n".join(f"meter,id=1 wh={v}i {t}" for v, t in zip(register(2, 9), EDGES)))
    for plant in cluster.substations:
        cluster.wait_current(plant)

    node, used = cluster.office[0], sum(consumption(1))
    assert [(row[0], row[2], row[3]) for row in EXAMPLES.rows(node, "Invoice")] == [
        ("s01", "meter,id=1", used),
        ("s01", "meter,id=float32", pytest.approx(used / 1000, abs=1e-4)),
        ("s01", "meter,id=higher", None),
        ("s01", "meter,id=idle", None),
        ("s01", "meter,id=wild", None),
        ("s02", "meter,id=1", sum(consumption(2))),
    ]
    idle = f"energy_total({START}, {STOP}, rests := '40 days') WHERE tags['id'] = 'idle'"
    assert node.sql(f"SELECT total FROM {idle}")["rows"] == [[0]]
    month = f"SELECT energy FROM energy({START}, {STOP}, step := '32 days', scale := 1000)"
    picked = "WHERE tags['id'] IN ('float32', 'wild') ORDER BY key"
    assert node.sql(f"{month} {picked}")["rows"] == [[used], [None]]


def test_readings_of_bad_quality_are_not_billed(cluster):
    lines = (
        f'meter,id=1 wh={7000 + 500 * i + (90 if i == 2 else 0)}i,q="{"bad" if i == 2 else "ok"}"'
        f" {EDGES[i]}"
        for i in range(5)
    )
    cluster.substations[0].write("\n".join(lines))
    cluster.wait_current(cluster.substations[0])

    def good(function, column, stop):
        call = f"{function}({START}, {EDGES[stop]}, quality := 'q', good := 'ok')"
        return cluster.office[0].sql(f"SELECT {column}, flags FROM {call} WHERE field = 'wh'")

    assert good("energy_total", "total", 4)["rows"] == [[2000, "bad_quality"]]
    assert good("energy_total", "total", 2)["rows"] == [[None, "gap,bad_quality"]]
    assert good("energy", "energy", 3)["rows"] == [
        [500, "ok"],
        [None, "missing,bad_quality"],
        [1000, "gap"],
    ]


def test_an_invoice_is_reproduced_after_corrections_and_deletes(cluster):
    write_meters(cluster)
    plant, node = cluster.substations[0], cluster.office[0]
    [[mark]] = EXAMPLES.rows(node, "Take a mark")
    billed = EXAMPLES.rows(node, "Bill as of a mark", mark)
    assert billed[0] == ["s01", "", "meter,id=1", sum(consumption(1)), None, "ok"]
    assert billed == EXAMPLES.rows(node, "Invoice")

    began = time.time_ns() // SECOND * SECOND
    old = register(1, 2**63 + 5)[-1]
    plant.write(f"meter,id=1 wh={old + 7}u {STOP}\nmeter,id=6 wh=1u {START}")
    plant.write(f"meter,id=1 wh={old + 7}u {STOP}")
    target = [*plant.leader().target, "--confirm"]
    weir("delete", "meter,id=3", "--field=wh", f"--from={START}", f"--until={EDGES[9]}", *target)
    cluster.wait_current(plant)

    assert EXAMPLES.rows(node, "Bill as of a mark", mark) == billed
    [[now]] = EXAMPLES.rows(node, "Take a mark")
    rebilled = EXAMPLES.rows(node, "Bill as of a mark", now)
    assert rebilled[0][3] == billed[0][3] + 7
    assert rebilled[2][3] is None and "no good reading at the period's start" in rebilled[2][4]
    [[_, *corrected]] = EXAMPLES.rows(node, "What was corrected")
    assert corrected[:4] == ["meter,id=1", STOP, old, old + 7]
    assert began <= ns(corrected[4]) <= time.time_ns()
    [[_, *deleted]] = EXAMPLES.rows(node, "What was deleted")
    assert deleted[:4] == ["meter,id=3", "wh", START, EDGES[9] - 1] and deleted[4]


def test_an_undelivered_period_is_refused(start_cluster):
    cluster = start_cluster(substations=2)
    node, (good, cut) = cluster.office[0], cluster.substations
    cluster.wait_current(cut)
    cut.faults(mode="blackhole")
    # The state alone will not do: a replica that has just started is silent too.
    wait_until(lambda: "silent" in [alarm["code"] for alarm in cluster.chain("s02")["alarms"]])
    stop = time.time_ns() // SECOND - 2
    cluster.wait_current(good)

    states = wait_until(
        lambda: [
            r for r in EXAMPLES.rows(node, "How far each source has delivered") if r[1] != "live"
        ],
        "a silent source",
    )
    assert [row[:2] for row in states] == [["s02", "silent"]]
    period = f"to_timestamp({stop - 900}), to_timestamp({stop}), tolerance := '0s'"
    invoice = f"SELECT sum(energy) FROM energy({period}) WHERE measurement = 'meter'"
    refusal = node.post("/sql", invoice)
    assert refusal.status == 409 and "s02" in json.loads(refusal.body)["error"]
    total = node.post("/sql", f"FROM energy_total({period})")
    assert total.status == 409 and "s02" in total.text
    assert node.sql(invoice + " AND source <> 's02'")["notices"] == []
    [notice] = node.sql("SELECT count(*) FROM samples WHERE false OR key = 'none'")["notices"]
    assert notice.startswith("s02 is silent")


def test_a_boiler_with_a_daily_burst_is_billed_once_it_is_declared(shared_cluster):
    plant, true = shared_cluster.substations[0], {}
    for burst in (1000, 4000):
        day = [0] * 16 + [burst] + [100] * 47 + [0] * 32
        count, lines = 5_000_000, []
        for at in range(-8 * 96, 39 * 96):
            count += day[at % 96]
            lines.append(
                f"boiler,burst={burst} wh={count}i {ns('2024-07-01T00:00Z') + at * QUARTER}"
            )
        plant.write("\n".join(lines), db="boiler")
        true[burst] = 31 * sum(day)
    shared_cluster.wait_current(plant)
    bills = shared_cluster.rows(
        """SELECT total, reason FROM energy_total('2024-07-01 00:00Z', '2024-08-01 00:00Z',
                                                 rests := '13 hours', energy_max := 4000)
        WHERE source = 's01' AND db = 'boiler' ORDER BY key"""
    )
    assert bills == [[true[1000], None], [true[4000], None]]


def test_a_solar_meter_is_billed_once_its_rests_are_declared(shared_cluster):
    plant, node = shared_cluster.substations[0], shared_cluster.office[0]
    made = [wh if 30 < at % 96 < 66 else 0 for at, wh in enumerate(consumption(7))]
    shown = list(itertools.accumulate(made, initial=900_000))
    shown[1000:1200] = [65535] * 200
    plant.write("\n".join(f"solar wh={wh}i {time}" for wh, time in zip(shown, EDGES)))
    shared_cluster.wait_current(plant)
    assert EXAMPLES.rows(node, "Invoice for solar meters") == [
        ["s01", "", "solar", sum(made), None, "filler"]
    ]

    bill = (
        f"SELECT total, reason FROM energy_total({START}, {STOP}, {{}}) WHERE key = 'solar'".format
    )
    [[total, reason]] = node.sql(bill("fillers := 65535"))["rows"]
    assert total is None and reason.endswith("declare rests")
    given = node.post("/sql?param1=18h&param2=%7B65535,0%7D", bill("rests := $1, fillers := $2"))
    assert given.ok().json()["rows"] == [[sum(made), None]]
    for argument, cause in (("fillers := ['x']", "numbers"), ("rests := '-1 day'", "negative")):
        refusal = node.post("/sql", bill(argument))
        assert refusal.status == 400 and cause in refusal.text


def test_an_estimated_reading_at_an_edge_is_not_billed(shared_cluster):
    plant = shared_cluster.substations[0]
    words = ["Good", "ok", "estimated", "The operation succeeded. StatusGood (0x0)", "GOOD"]
    lines = (f'site wh={500 * i}i,Quality="{word}" {EDGES[i]}' for i, word in enumerate(words))
    plant.write("\n".join(lines))
    shared_cluster.wait_current(plant)
    bills = [
        shared_cluster.rows(
            f"SELECT total, flags FROM energy_total({START}, {stop}) "
            "WHERE source = 's01' AND key = 'site' AND field = 'wh'"
        )[0]
        for stop in EDGES[1:5]
    ]
    assert bills == [[500, "ok"], [None, "unknown_quality"], [1500, "ok"], [2000, "ok"]]
