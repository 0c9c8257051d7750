"""`weir collect` polls libmodbus's own server."""

import contextlib
import signal
import socket
import struct
import subprocess

import pytest

from harness import ROOT, wait_until
from harness.collect_service import Collector

POINTS = """device,address,name,kind,order,scale,every
meter,40001,volts,uint16,,0.1,
meter,holding:1,amps,int16,,,
meter,holding:2,hz,float32,,,
meter,30001,wh,uint32,CDAB,,250ms
meter,input:2,total,uint64,DCBA,,250ms
meter,holding:1.15,sign,,,,
meter,coil:5,closed,,,,
meter,10001,alarm,,,,
meter,holding:199,last,uint16,,,
meter,holding:200,beyond,uint16,,,
dead,40001,volts,uint16,,,
"""
EXPECTED = {"volts": 230.1, "amps": -5, "hz": 49.98, "wh": 100_000, "total": 2**63 + 1}
EXPECTED |= {"sign": 1, "closed": 1, "alarm": 0, "last": 9}


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    built, source = (
        tmp_path_factory.mktemp("meter") / "meter",
        ROOT / "tests/harness/modbus_meter.c",
    )
    subprocess.run(["gcc", "-I/usr/include/modbus", source, "-lmodbus", "-o", built], check=True)
    return built


@contextlib.contextmanager
def serving(program, frames):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with subprocess.Popen([program, frames], **pipes) as meter:
        port = int(meter.stdout.readline())
        holding = struct.unpack(">4H", struct.pack(">Hhf", 2301, -5, 49.98))
        inputs = (100_000 % 2**16, 1, *struct.unpack(">4H", struct.pack("<Q", 2**63 + 1)))
        lines = [f"h {at} {word}" for at, word in enumerate(holding)] + ["c 5 1", "h 199 9"]
        for line in lines + [f"i {at} {word}" for at, word in enumerate(inputs)]:
            print(line, file=meter.stdin, flush=True)
            meter.stdout.readline()
        try:
            yield meter, f"modbus{'+rtu' * (frames == 'rtu')}://127.0.0.1:{port}/1"
        finally:
            meter.kill()


@pytest.mark.parametrize("frames", ["tcp", "rtu"])
def test_every_point_is_read_beside_a_wrong_address_and_a_dead_device(
    shared_cluster, tmp_path, program, frames
):
    def latest(field, column):
        where = f"db = '{tmp_path.name}' AND field = '{field}' AND tags['device'] = 'meter'"
        return dict(shared_cluster.rows(f"SELECT measurement, {column} FROM latest WHERE {where}"))

    with serving(program, frames) as (meter, url), socket.create_server(("127.0.0.1", 0)) as dead:
        settings = {"devices.meter.address": url, "devices.meter.order": "ABCD"}
        settings["devices.dead.address"] = f"modbus://127.0.0.1:{dead.getsockname()[1]}/1"
        settings["devices.dead.timeout"] = "10m"
        with Collector(tmp_path, shared_cluster.substations[0], settings, POINTS) as collector:
            exact = "coalesce(int_value::VARCHAR, value::VARCHAR)"
            wait_until(lambda: latest("value", exact) == {k: str(v) for k, v in EXPECTED.items()})
            good = dict.fromkeys(EXPECTED, "good") | {"beyond": "invalid: illegal data address"}
            wait_until(lambda: latest("quality", "text_value") == good)

            meter.send_signal(signal.SIGSTOP)
            lost = dict.fromkeys(good, "invalid: no connection")
            wait_until(lambda: latest("quality", "text_value") == lost)
            assert collector.metrics()['weir_collect_device_up{device="meter"}'] == 0
            meter.send_signal(signal.SIGCONT)
            wait_until(lambda: latest("quality", "text_value") == good)
