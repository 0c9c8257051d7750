"""`weir collect`, against made-up PMUs."""

import contextlib
import http.server
import math
import os
import re
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
import types

import pytest

from harness import BINARY, wait_until, weir
from harness.pmu import FIRST_SECOND, Pmu, Unit, frame
from harness.program import ROOT, preloadable

# In the order of a frame, as tshark prints them.
DISSECTED = re.compile(
    r'" *, *(\S+)V ∠ *(\S+)°.*?" *, *(\S+)V ∠ *(\S+)°.*?ctual frequency(?: value)?: ([-.\d]+)'
    r'.*?of frequency: ([-.\de]+).*?"MW *", *(\S+).*?word #1: (\S+)',
    re.S,
)
FIELDS = ("VA_mag", "VA_ang", "I 1_mag", "I 1_ang", "freq", "rocof", "MW", "digital1")


@contextlib.contextmanager
def collecting(plant, db, *urls, exit_code=0, env=None, cwd=None):
    target = ("--url", ",".join(node.http for node in plant.nodes), "--token", plant.nodes[0].token)
    command = [BINARY, "collect", *urls, "--db", db, *target]
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen(command, env=env, cwd=cwd or folder) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()
    assert process.returncode == exit_code


def count_frames(site, db):
    return site.rows(f"SELECT count(*) FROM samples WHERE db = '{db}' AND field = 'stat'")[0][0]


def dissect(frames):
    dump = "".join(f"000000 {whole.hex(' ')}\n" for whole in frames).encode()
    capture = subprocess.check_output("text2pcap -q -u 4713,4713 - -".split(), input=dump)
    return subprocess.check_output("tshark -n -r - -O synphasor".split(), input=capture).decode(
        errors="replace"
    )


@pytest.mark.parametrize("udp", [False, True])
def test_every_format_reads_as_in_tshark_also_after_changes(shared_cluster, udp):
    site, db = shared_cluster, f"forms{udp}"
    pmu = Pmu([Unit(form, form) for form in range(16)], stream=7, udp=udp)
    with collecting(site.substations[0], db, pmu.url):
        assert pmu.started.wait(60)
        for number, status in enumerate((0, 0x0400, 0, 0)):
            if number == 2:  # its frames keep their size
                pmu.units = [Unit(form, form ^ 1, scale=45776) for form in range(16)]
            if number == 3:  # with no flag
                pmu.units = [Unit(form) for form in range(16)]
            data = pmu.data(number, status)
            # The collector connects anew if this test keeps it waiting.
            wait_until(lambda: pmu.send(data) or count_frames(site, db) == 16 * (number + 1))
            rows = site.rows(
                f"SELECT map(list(field), list(value)) FROM samples WHERE db = '{db}' "
                "AND time_ns = "
                f"{FIRST_SECOND * 10**9 + number * 20 * 10**6} AND tags['station'] = 'Söder,A' "
                "GROUP BY tags['id'] ORDER BY tags['id']::INT"
            )
            units = DISSECTED.findall(dissect([pmu.configuration(), data]))
            assert len(units) == len(rows) == 16
            for [fields], (*numbers, word) in zip(rows, units):
                ours = [math.degrees(fields[n]) if "_ang" in n else fields[n] for n in FIELDS]
                assert ours == pytest.approx([*map(float, numbers), int(word, 16)], 1e-7, 1e-3)
                assert (fields["stat"], fields["valid"]) == (status, 1)
    assert dissect(pmu.commands[:2]).count("Command Frame [correct]") == 2


def test_a_cfg_3_gives_long_names_scales_and_offsets_also_in_fragments(shared_cluster):
    site, name = shared_cluster, "The voltage of the northern busbar"
    body = struct.pack(">HHhhhhH", 0, 1000, -30000, 10, 0, 20, 1)
    for count in (1, 50):
        pmu = Pmu([Unit(n, 1, 250_000, (name,), angle_offset=0.5) for n in range(count)])
        db, data = f"third{count}", frame(0, 1, 0, body * count)
        assert len(pmu.configuration_3()) == (1 if count == 1 else 3)
        with collecting(site.substations[0], db, pmu.url + "?cfg=3"):
            assert pmu.started.wait(60)
            wait_until(lambda: pmu.send(data) or count_frames(site, db) == count)
        rows = site.rows(f"SELECT DISTINCT field, value FROM samples WHERE db = '{db}'")
        phasor = {f"{name}_mag": 2500, f"{name}_ang": 2 * math.pi - 3.5}
        others = dict(stat=0, valid=1, time_quality=0, freq=50.01, rocof=0, MW=17, digital1=1)
        assert len(rows) == 9 and dict(rows) == pytest.approx(phasor | others)
        if count == 1:  # tshark joins no fragments, and leaves an angle beyond half a turn
            assert re.search(r"2500.000V ∠ *-200.535°", dissect([*pmu.configuration_3(), data]))


def test_unasked_datagrams_wait_for_their_configuration_and_lose_only_a_nan(shared_cluster):
    site, pmu = shared_cluster, Pmu([Unit(1, phasors=("VA",))], udp=True)
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        pmu.peer = probe.getsockname()
    with collecting(site.substations[0], "nan", f"c37118+listen://127.0.0.1:{pmu.peer[1]}"):

        def fields():
            pmu.send(frame(0, 1, 0, struct.pack(">H5fH", 0, 230.1, math.nan, 50, math.inf, 3, 1)))
            pmu.send(pmu.configuration())
            return dict(site.rows("SELECT field, value FROM samples WHERE db = 'nan'"))

        assert wait_until(fields) == dict(
            stat=0, valid=1, time_quality=0, VA_mag=230.1, freq=50, MW=3, digital1=1
        )


def test_no_frame_is_lost_while_the_plant_is_down_or_after_a_pmu_hangs_up(cluster):
    plant, pmu = cluster.substations[0], Pmu([Unit(1), Unit(2)])
    with collecting(plant, "", pmu.url.removesuffix("/1")):
        for turn, fault in enumerate([node.kill for node in plant.nodes] + [pmu.hang_up]):
            assert pmu.started.wait(60)
            fault()
            assert pmu.started.wait(60)
            for number in range(500):
                pmu.send(pmu.data(500 * turn + number))
        for node in plant.nodes:
            node.start(wait=False)
        wait_until(lambda: count_frames(cluster, "") == 4000, "every frame")


def test_frames_that_waited_are_saved_however_many_they_are(shared_cluster):
    site, pmu = shared_cluster, Pmu([Unit(n, 0, phasors=("V",) * 20) for n in range(50)])
    body = pmu.data(0, 0x0400)[14:-2]
    with collecting(site.substations[0], "waited", pmu.url):
        assert pmu.started.wait(60)
        pmu.send(pmu.data(0))
        with pmu.sending:  # so that the configuration comes only after over two million samples
            pmu.send(b"".join(frame(0, 1, number, body) for number in range(1, 1000)))
        wait_until(lambda: count_frames(site, "waited") == 50 * 1000, "every frame")


def test_lines_that_the_plant_refuses_show_in_the_exit_status(shared_cluster, capfd):
    pmu, said = Pmu([Unit(1)]), []
    with collecting(shared_cluster.substations[0], "long" * 100, pmu.url, exit_code=1):
        assert pmu.started.wait(60)
        pmu.send(pmu.data(0))
        wait_until(lambda: said.append(capfd.readouterr().err) or "for good" in "".join(said))
    assert "dropped: 1 lines that the plant refused" in capfd.readouterr().err


def test_a_pause_of_the_collector_is_no_silence_of_the_pmu(shared_cluster):
    site, pmu = shared_cluster, Pmu([Unit(1)])
    with collecting(site.substations[0], "paused", pmu.url) as collector:
        assert pmu.started.wait(60)
        collector.send_signal(signal.SIGSTOP)
        time.sleep(5.5)
        pmu.send(b"".join(map(pmu.data, range(100))))
        collector.send_signal(signal.SIGCONT)
        wait_until(lambda: count_frames(site, "paused") == 100, "every frame")


def test_datagrams_that_the_kernel_drops_show_in_the_exit_status(shared_cluster, capfd):
    site, pmu = shared_cluster, Pmu([Unit(1)], udp=True)
    with collecting(site.substations[0], "overflow", pmu.url, exit_code=1) as collector:
        assert pmu.started.wait(60)
        collector.send_signal(signal.SIGSTOP)
        for data in [pmu.data(0)] * 100_000:
            pmu.send(data)
        collector.send_signal(signal.SIGCONT)
        wait_until(lambda: count_frames(site, "overflow"))
    assert "faster than they were read" in capfd.readouterr().err


@contextlib.contextmanager
def made_up_plant(status_for):
    """Its `saved` has the lines of each request that `status_for` gives 204."""
    saved = set()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response_only(status := status_for(body))
            saved.update(body.splitlines() if status == 204 else ())
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node = types.SimpleNamespace(http=f"http://127.0.0.1:{server.server_port}", token="t")
        yield types.SimpleNamespace(nodes=[node], saved=saved)
        server.shutdown()


def test_lines_that_the_plant_holds_back_delay_no_others():
    pmu, refused, has_room = Pmu([Unit(1)]), threading.Event(), threading.Event()

    def status_for(body):
        is_held = f" {FIRST_SECOND}000000000".encode() in body and not has_room.is_set()
        return (refused.set() or 503) if is_held else 204

    with made_up_plant(status_for) as plant, collecting(plant, "", pmu.url):
        assert pmu.started.wait(60)
        pmu.send(pmu.data(0) + pmu.data(50 * (int(time.time()) - FIRST_SECOND)))
        assert refused.wait(60)
        wait_until(lambda: len(plant.saved) == 1)
        has_room.set()
    assert len(plant.saved) == 2


def test_a_backlog_crosses_a_slow_line_and_does_not_keep_the_collector_from_stopping():
    pmu = Pmu([Unit(n) for n in range(100)])
    with made_up_plant(lambda body: time.sleep(len(body) / 50_000) or 204) as plant:
        with collecting(plant, "", pmu.url, exit_code=1):
            assert pmu.started.wait(60)
            pmu.send(b"".join(map(pmu.data, range(500))))
            counts = set()
            wait_until(lambda: counts.add(len(plant.saved)) or len(counts) > 4, "progress")
    assert len(plant.saved) < 100 * 500


def present_frame():
    return 50 * (int(time.time()) - FIRST_SECOND)


def numbers_of(lines):
    """Of the frames that these lines come from."""
    return [int(line.split()[-1]) // 20_000_000 - 50 * FIRST_SECOND for line in lines]


@contextlib.contextmanager
def streaming(pmu):
    assert pmu.started.wait(60)
    done = threading.Event()

    def stream(number):
        while not done.wait(0.02):
            pmu.send(pmu.data(number := number + 1))

    thread = threading.Thread(target=stream, args=[present_frame()])
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_a_slow_node_is_left_for_one_that_keeps_up():
    pmu = Pmu([Unit(n) for n in range(30)])
    with (
        made_up_plant(lambda body: time.sleep(1.1) or 204) as slow,
        made_up_plant(lambda body: 204) as sound,
    ):
        slow.nodes += sound.nodes
        with collecting(slow, "", pmu.url), streaming(pmu):
            wait_until(lambda: len(sound.saved) > 2 * len(slow.saved) > 0, "a change of node")


def test_requests_grow_though_every_answer_is_slow():
    pmu = Pmu([Unit(n) for n in range(30)])
    with made_up_plant(lambda body: time.sleep(1.1) or 204) as plant:
        with collecting(plant, "", pmu.url):
            assert pmu.started.wait(60)
            pmu.send(b"".join(map(pmu.data, range(100))))
            wait_until(lambda: plant.saved)
    assert len(plant.saved) == 30 * 100


def test_a_request_that_failed_is_not_overtaken():
    pmu, first, bodies, saved = Pmu([Unit(n) for n in range(30)]), present_frame(), [], []

    def status_for(body):
        bodies.append(body)
        return 503 if len(bodies) % 3 else saved.extend(body.splitlines()) or 204

    with made_up_plant(status_for) as plant, collecting(plant, "", pmu.url):
        assert pmu.started.wait(60)
        pmu.send(b"".join(pmu.data(first + number) for number in range(100)))
        wait_until(lambda: len(saved) == 30 * 100, "every frame")
    assert numbers_of(saved) == sorted(numbers_of(saved))


def test_a_full_buffer_drops_the_lines_that_have_waited_longest():
    pmu, first, is_up = Pmu([Unit(1), Unit(2)]), present_frame(), threading.Event()
    refusals = threading.Semaphore(0)
    with made_up_plant(lambda body: 204 if is_up.is_set() else refusals.release() or 503) as plant:
        with collecting(plant, "", pmu.url, "--buffer", "128KiB", exit_code=1):
            assert pmu.started.wait(60)
            for turn in range(20):
                pmu.send(b"".join(pmu.data(first + 50 * turn + number) for number in range(50)))
                assert refusals.acquire(timeout=60)
            is_up.set()
            wait_until(lambda: first + 999 in numbers_of(plant.saved.copy()), "the last frame")
    saved = set(numbers_of(plant.saved))
    assert min(saved) > first and saved == set(range(min(saved), first + 1000))


def test_lines_that_are_held_back_turn_no_live_ones_to_another_node():
    pmu, refused, asked = Pmu([Unit(1)]), [], []

    def status_for(body):
        is_held = f" {FIRST_SECOND}000000000".encode() in body and len(refused) < 20
        return (refused.append(body) or 503) if is_held else 204

    with (
        made_up_plant(status_for) as plant,
        made_up_plant(lambda body: asked.append(body) or 503) as other,
    ):
        plant.nodes += other.nodes
        with collecting(plant, "", pmu.url), streaming(pmu):
            pmu.send(pmu.data(0))
            wait_until(lambda: len(refused) == 20)
    assert len(asked) < 10  # a busy machine may hold up the live lines now and then


def test_lines_that_have_grown_old_while_waiting_delay_no_live_ones(tmp_path):
    pmu, first, clock = Pmu([Unit(1)]), present_frame(), tmp_path / "clock"
    refused, has_room = threading.Event(), threading.Event()
    clock.write_bytes(bytes(8))
    library = preloadable(ROOT / "tests/checker/wrong_clock.c", tmp_path)
    env = os.environ | {"LD_PRELOAD": str(library), "WRONG_CLOCK": str(clock)}

    def status_for(body):
        is_held = first in numbers_of(body.splitlines()) and not has_room.is_set()
        return (refused.set() or 503) if is_held else 204

    with made_up_plant(status_for) as plant, collecting(plant, "", pmu.url, env=env):
        assert pmu.started.wait(60)
        pmu.send(pmu.data(first))
        assert refused.wait(60)
        with clock.open("r+b") as file:
            file.write(struct.pack("<q", 7200))
        pmu.send(pmu.data(first + 50 * 7200))
        wait_until(lambda: len(plant.saved) == 1)
        has_room.set()
    assert len(plant.saved) == 2


def test_frames_wait_on_disk_while_the_collector_restarts(tmp_path):
    pmu, refused, is_up = Pmu([Unit(1)]), set(), threading.Event()

    def status_for(body):
        return 204 if is_up.is_set() else refused.update(body.splitlines()) or 503

    with made_up_plant(status_for) as plant:
        with collecting(plant, "", pmu.url, cwd=tmp_path, exit_code=-9) as collector:
            assert pmu.started.wait(60)
            pmu.send(b"".join(map(pmu.data, range(100))))
            wait_until(lambda: len(refused) == 100, "every frame")
            collector.kill()
        is_up.set()
        with collecting(plant, "", pmu.url, cwd=tmp_path):
            wait_until(lambda: plant.saved == refused, "every frame")


def free_udp_port():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def test_commands_may_go_by_tcp_and_data_by_udp_from_that_device_alone():
    pmu, data = Pmu([Unit(1)]), ("127.0.0.1", free_udp_port())
    with (
        made_up_plant(lambda body: 204) as plant,
        collecting(plant, "", f"{pmu.url}?data=127.0.0.1:{data[1]}"),
        socket.socket(type=socket.SOCK_DGRAM) as own,
        socket.socket(type=socket.SOCK_DGRAM) as stranger,
    ):
        stranger.bind(("127.0.0.2", 0))
        assert pmu.started.wait(60)
        for number in range(100):
            (stranger if number % 2 else own).sendto(pmu.data(number), data)
        wait_until(lambda: len(plant.saved) == 50, "every frame")
    assert sorted(numbers_of(plant.saved)) == list(range(0, 100, 2))


def test_two_collectors_hear_one_multicast_group():
    pmu, group = Pmu([Unit(1)]), ("239.255.47.13", free_udp_port())
    url = f"c37118+listen://{group[0]}:{group[1]}?interface=lo"
    with (
        made_up_plant(lambda body: 204) as first,
        made_up_plant(lambda body: 204) as second,
        collecting(first, "", url),
        collecting(second, "", url),
        socket.socket(type=socket.SOCK_DGRAM) as out,
    ):
        out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("127.0.0.1"))
        out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_TTL, 0)
        frames = pmu.configuration() + pmu.data(0)
        wait_until(lambda: out.sendto(frames, group) and first.saved and second.saved)
    assert first.saved == second.saved


def test_a_wrong_address_is_refused(shared_cluster):
    target = shared_cluster.substations[0].nodes[0].target
    assert "HOST:PORT" in weir("collect", "c37118://127.0.0.1", *target, check=False).stderr
