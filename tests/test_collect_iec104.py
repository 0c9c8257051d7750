"""`weir collect` reads an RTU by IEC 60870-5-104."""

import ssl
import subprocess

import pytest
from test_collect import made_up_plant
from test_sensors import declare

from harness import wait_until, weir
from harness.collect_service import Collector
from harness.examples import ns
from harness.rtu import INTERROGATED, Rtu, unit

NOON = dict(year=24, month=7, day_of_month=1, hours=14, su=1, minutes=0)
NOON_NS = ns("2024-07-01T12:00:00Z")
POINTS = """Device;Address;Name;Tags;Kind;Scale;Unit
rtu;1;Breaker;bay=7;state;;
rtu;2;Bus voltage;;measurement;0,1;kV
rtu;2/3;Energy;;counter;;kWh
"""
# For the types without a time tag, with a short one and with a whole one.
VALUES = [
    ((1, 2, 30), dict(spi_value=1), 1),
    ((3, 4, 31), dict(dpi_value=2), 2),
    ((5, 6, 32), dict(value=-17), -17),
    ((7, 8, 33), dict(bsi=0x01000001), 0x01000001),
    ((9, 10, 34), dict(normed_value=-16384), -0.5),
    ((11, 12, 35), dict(scaled_value=-1234), -1234),
    ((13, 14, 36), dict(scaled_value=49.98), 49.98),
    ((15, 16, 37), dict(counter_value=123456789), 123456789),
    ((None, 17, 38), dict(es=2), 2),
    ((None, 18, 39), dict(gs=1, sl2=1), 5),
    ((None, 19, 40), dict(gc=1, cl3=1), 9),
    ((21, None, None), dict(normed_value=8192), 0.25),
]


def settings_of(rtu, **more):
    own = {"address": rtu.urls, "zone": "Europe/Oslo"} | more
    return {f"devices.rtu.{key}": value for key, value in own.items()}


def breaker(is_closed, millisecond):
    return unit(30, dict(address=1, spi_value=is_closed, sec_milli=millisecond, **NOON))


def values_in(site, folder, columns, where):
    return site.rows(
        f"SELECT {columns} FROM samples WHERE db = '{folder.name}' AND {where} ORDER BY key, time"
    )


def test_each_monitor_type_gives_its_value_quality_and_time(shared_cluster, tmp_path):
    rtu, expected = Rtu(), {}
    for types, fields, value in VALUES:
        for type_id in filter(None, types):
            time = NOON | {"sec_milli": 5} if type_id >= 30 else {}
            rtu.report(unit(type_id, dict(address=100 + type_id, **fields, **time)))
            expected[100 + type_id] = [value, "good", type_id >= 30]
    words = {"iv": "invalid", "nt": "questionable: not topical", "sb": "substituted"}
    words |= {"bl": "questionable: blocked", "ov": "questionable: overflow"}
    rtu.report(unit(11, *({"address": 200 + n, flag: 1} for n, flag in enumerate(words))))
    expected |= {200 + n: [0, word, False] for n, word in enumerate(words.values())}
    statement = f"""SELECT tags['address']::INT, max(value), max(text_value),
            max(time_ns) = {NOON_NS + 5 * 10**6} FROM samples
        WHERE db = '{tmp_path.name}' AND measurement = 'unlisted' AND field <> 'time_quality'
        GROUP BY 1 ORDER BY 1"""
    with Collector(tmp_path, shared_cluster.substations[0], settings_of(rtu)) as collector:
        shared_cluster.wait_for_rows(statement, [[k, *expected[k]] for k in sorted(expected)])
        assert not collector.alarms()


def test_it_interrogates_each_station_and_sends_nothing_else(shared_cluster, tmp_path):
    site = shared_cluster
    voltage = unit(11, dict(address=2, scaled_value=1321), cot=INTERROGATED)
    rtu = Rtu([voltage, unit(15, dict(address=3, counter_value=77), cot=37, station=2)])
    with Collector(tmp_path, site.substations[0], settings_of(rtu), POINTS) as collector:
        found = [["Bus\\ voltage,device=rtu", 132.1], ["Energy,device=rtu", 77]]
        wait_until(lambda: values_in(site, tmp_path, "key, value", "field = 'value'") == found)
        declare(
            site.office[0], weir("collect", "--config", collector.config, "--draft-sensors").stdout
        )
        declared = f"SELECT unit, hold FROM sensors WHERE db = '{tmp_path.name}' AND unit = 'kV'"
        assert site.rows(declared) == [["kV", "30m"]]

        rtu.hang_up(for_good=True)
        wait_until(lambda: "device_lost" in collector.alarms())
        mean = f"""SELECT coverage FROM trend(now() - INTERVAL 1 SECOND, now(), '1 second')
            WHERE db = '{tmp_path.name}' AND measurement = 'Bus voltage' AND field = 'value'"""
        last = "field = 'quality' AND measurement = 'Bus voltage'"
        wait_until(lambda: len(values_in(site, tmp_path, "text_value", last)) == 2)
        site.wait_for_rows(mean, [[0]])
        wait_until(lambda: [0] in values_in(site, tmp_path, "value", "field = 'up'"))
    dump = "".join(f"000000 {whole.hex(' ')}\n" for whole in rtu.received).encode()
    capture = subprocess.check_output("text2pcap -q -T 40000,2404 - -".split(), input=dump)
    fields = [f"-eiec60870_asdu.{name}" for name in ("typeid", "causetx", "addr")]
    told = subprocess.check_output(["tshark", "-nr-", "-Tfields", *fields], input=capture).decode()
    asked = {tuple(line.split()) for line in told.splitlines() if line.strip()}
    assert asked == {(type_id, "6", station) for type_id in ("100", "101") for station in "12"}


def test_no_event_is_lost_or_doubled_by_kills_or_a_change_of_connection(cluster, tmp_path):
    plant, rtu = cluster.substations[0], Rtu(ports=2)
    for node in plant.nodes[:2]:
        node.kill()
    with Collector(tmp_path, plant, settings_of(rtu), POINTS) as collector:
        wait_until(lambda: rtu.connections == 2, "a standby connection")
        for turn, fault in enumerate((rtu.hang_up, collector.restart) * 2 + (rtu.hang_up,)):
            rtu.report(*(breaker(n % 2, 200 * turn + n) for n in range(200)))
            wait_until(lambda: rtu.acknowledged > 200 * turn + 20)
            fault()
        rtu.report(breaker(0, 1000), breaker(1, 1000), breaker(0, 1000))
        wait_until(lambda: rtu.acknowledged == 1003, "every event")
        collector.restart()
        for node in plant.nodes[:2]:
            node.start(wait=False)
        events = [[NOON_NS + n * 10**6, n % 2] for n in range(1001)]
        events += [[NOON_NS + 10**9 + 1, 1], [NOON_NS + 10**9 + 2, 0]]
        statement = "SELECT time_ns, value FROM samples WHERE field = 'value' ORDER BY time_ns"
        cluster.wait_for_rows(statement, events)


def test_a_full_spool_leaves_the_events_in_the_device(tmp_path):
    rtu, is_up = Rtu(), []
    with made_up_plant(lambda body: 204 if is_up else 503) as plant:
        settings = settings_of(rtu) | {"collect.spool_max": "1MiB"}
        with Collector(tmp_path, plant, settings, POINTS) as collector:
            for size in (2**14, 2**10, 2**6):
                while collector.post("/write", f'a v="{"x" * size}"').status == 204:
                    pass
            rtu.report(*(breaker(n % 2, n) for n in range(50)))
            wait_until(lambda: rtu.connections > 2)
            assert rtu.acknowledged < 3 and "plant_refuses" in collector.alarms()
            is_up.append(True)
            wait_until(
                lambda: sum(b"Breaker" in s and b"value=" in s for s in plant.saved.copy()) == 50
            )
            times = {int(s.split()[-1]) for s in plant.saved.copy() if b" value=" in s}
            assert times == {NOON_NS + n * 10**6 for n in range(50)}


@pytest.mark.parametrize("is_trusted", [True, False])
def test_tls_checks_the_device_and_shows_it_a_certificate(tmp_path, is_trusted):
    for name in ("rtu", "collector"):
        making = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split()
        making += ["-subj", f"/CN={name}", "-addext", "subjectAltName=DNS:localhost"]
        making += ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run(making, cwd=tmp_path, check=True, capture_output=True)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tmp_path / "collector.crt")
    tls.load_cert_chain(tmp_path / "rtu.crt", tmp_path / "rtu.key")
    tls.verify_mode = ssl.CERT_REQUIRED
    rtu = Rtu(tls=tls)
    rtu.report(breaker(1, 0))
    own = dict(certificate="collector.crt", key_file="collector.key")
    settings = settings_of(rtu, authority="rtu.crt" if is_trusted else "collector.crt", **own)
    with made_up_plant(lambda body: 204) as plant, Collector(
        tmp_path, plant, settings
    ) as collector:
        wait_until(lambda: rtu.acknowledged if is_trusted else "device_lost" in collector.alarms())
        assert rtu.acknowledged == is_trusted
