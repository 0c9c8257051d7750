"""The relay alone, between plain folders and mock office nodes."""

import itertools
import json
import os
import time

import pytest

from harness import free_hosts, site_nodes, wait_until, weir
from harness.mock_office import MockOffice


@pytest.fixture
def start_relay(tmp_path):
    nodes = []

    def start(deliver=tmp_path / "out"):
        (tmp_path / "office.token").write_text(MockOffice.TOKEN + "\n")
        weir(
            *("init", "relay", "--dir", tmp_path / "site", "--hosts", free_hosts(1)),
            *("--data", tmp_path / "data", "--copy", tmp_path / "office.token"),
            *("--set", f"relay.inbox={tmp_path}/in", "--set", f"relay.deliver={deliver}"),
            *("--set", "relay.deliver_token_file=office.token"),
        )
        nodes.extend(site_nodes(tmp_path / "site", "relay"))
        nodes[0].start()
        return nodes[0]

    yield start
    for node in nodes:
        node.kill()


def faults(relay, **changes):
    relay.post("/faults", json.dumps(changes)).ok()


def stats(relay):
    return relay.get("/stats").ok().json()


def drop_in(folder, name, contents=b"contents"):
    (folder / ".staged").write_bytes(contents)
    (folder / ".staged").rename(folder / name)


def contents_of(folder):
    return {path.name: path.read_bytes() for path in folder.glob("[!.]*") if path.is_file()}


def test_files_from_a_folder_and_an_upload_arrive_whole(start_relay, tmp_path):
    relay = start_relay()
    large = os.urandom(5_000_000)
    (tmp_path / "in/half.tmp").write_bytes(b"half")
    (tmp_path / "in/folder").mkdir()
    drop_in(tmp_path / "in", "a", large)
    relay.request("PUT", "/files/b", b"").ok()
    wait_until(lambda: contents_of(tmp_path / "out") == {"a": large, "b": b""})
    wait_until(lambda: sorted(os.listdir(tmp_path / "in")) == ["folder", "half.tmp"])
    assert stats(relay).items() >= {"files_in": 2, "files_out": 2, "bytes_out": len(large)}.items()


def test_bad_requests_are_refused_and_change_nothing(start_relay):
    relay = start_relay()
    before = relay.get("/faults").json()
    assert relay.post("/faults", '{"drop": 1}', token="").status == 401
    for body in ('{"drop": 1, "mode": "off"}', '{"drop": 1, "replay": -1}', "[]", "{"):
        assert relay.post("/faults", body).status == 400, body
    for name in ("", "..%2Fweir.toml", ".hidden", "a/b"):
        assert relay.request("PUT", f"/files/{name}", b"x").status in (400, 404), name
    assert relay.get("/faults").json() == before
    assert stats(relay)["files_in"] == 0


def test_a_stall_takes_nothing_and_a_queue_holds_what_fits(start_relay, tmp_path):
    relay = start_relay()
    faults(relay, mode="stall")
    for number in range(10):
        drop_in(tmp_path / "in", f"f{number}", bytes([number]) * 1000)
    assert relay.request("PUT", "/files/b", b"x").status == 503
    time.sleep(0.3)
    assert stats(relay)["files_in"] == 0

    faults(relay, mode="queue", queue_mb=0.004)
    wait_until(lambda: not os.listdir(tmp_path / "in"))
    assert stats(relay)["files_out"] == 0
    faults(relay, mode="pass", mbit=0.1)
    expected = {f"f{number}": bytes([number]) * 1000 for number in range(4)}
    wait_until(lambda: contents_of(tmp_path / "out") == expected)


def test_an_awkward_diode_renames_writes_in_place_and_never_deletes(start_relay, tmp_path):
    relay = start_relay()
    faults(relay, rename=True, slow_write_ms=3000, never_delete=True, file_mb=0.01)
    drop_in(tmp_path / "in", "large", bytes(20_000))
    drop_in(tmp_path / "in", "small", bytes(4000))
    wait_until(lambda: [1 for b in contents_of(tmp_path / "out").values() if 0 < len(b) < 4000])
    wait_until(lambda: list(contents_of(tmp_path / "out").values()) == [bytes(4000)])
    assert "small" not in contents_of(tmp_path / "out")
    assert sorted(os.listdir(tmp_path / "in")) == ["large", "small"]
    assert stats(relay)["files_in"] == 2


def test_dead_paused_and_refusing_nodes_lose_no_file(start_relay):
    paused, refusing, healthy = MockOffice(), MockOffice(status=503), MockOffice()
    paused.awake.clear()
    relay = start_relay(f"http://{free_hosts(1)},{paused.url},{refusing.url},{healthy.url}")
    sent = {(f"f{number}", os.urandom(1000)) for number in range(200)}
    for name, body in sent:
        relay.request("PUT", f"/files/{name}", body).ok()
    wait_until(lambda: set(healthy.files) == sent)
    paused.awake.set()


def test_files_go_to_one_node_until_it_fails_and_return_when_it_is_back(start_relay):
    first, second = MockOffice(), MockOffice()
    relay = start_relay(f"{first.url},{second.url}")
    names = (f"f{number}" for number in itertools.count())

    def send():
        name = next(names)
        relay.request("PUT", f"/files/{name}", bytes(100_000)).ok()
        wait_until(lambda: name in first.arrived_at | second.arrived_at)
        return name

    def goes_to_the_first_alone():
        batch = {send() for _ in range(20)}
        return batch.isdisjoint(list(second.arrived_at))

    wait_until(goes_to_the_first_alone)
    first.awake.clear()
    assert send() in second.arrived_at
    first.awake.set()
    wait_until(goes_to_the_first_alone)
    first.status = 503
    assert send() in second.arrived_at


def test_a_file_may_have_its_full_size_before_its_bytes(start_relay, tmp_path):
    relay = start_relay()
    faults(relay, slow_write_ms=3000, full_size_first=True, scan_s=0.2, two_scans=True)
    drop_in(tmp_path / "in", "a", b"x" * 4000)

    def arrived():
        return contents_of(tmp_path / "out").get("a", b"")

    partial = wait_until(arrived)
    assert len(partial) == 4000 and partial.endswith(bytes(1000))
    wait_until(lambda: arrived() == b"x" * 4000)


def test_a_diode_with_a_buffer_takes_every_file_and_loses_the_excess(start_relay, tmp_path):
    relay = start_relay()
    faults(relay, mbit=0.0001, buffer_mb=0.004)
    for number in range(10):
        relay.request("PUT", f"/files/f{number}", bytes(1000)).ok()
    faults(relay, mbit=0)
    wait_until(lambda: sorted(contents_of(tmp_path / "out")) == ["f0", "f1", "f2", "f3"])
    assert stats(relay)["files_lost"] == 6


def test_the_sending_side_cannot_tell_that_the_office_is_gone(start_relay):
    office = MockOffice()
    office.awake.clear()
    relay = start_relay(office.url)
    for number in range(40):
        assert relay.request("PUT", f"/files/f{number}", bytes(8_000_000)).status == 204
    wait_until(lambda: stats(relay)["files_out"] == 40)
    assert stats(relay)["files_lost"] == stats(relay)["bytes_waiting"] == 0
    office.awake.set()


def test_a_replay_repeats_delivered_files(start_relay):
    office = MockOffice()
    relay = start_relay(office.url)
    for number in range(20):
        relay.request("PUT", f"/files/f{number}", str(number)).ok()
    wait_until(lambda: len(office.files) == 20)
    faults(relay, replay=20)
    wait_until(lambda: len(office.files) == 40)
    assert office.files[:20] == [(f"f{number}", b"%d" % number) for number in range(20)]
    assert office.files[20:] != office.files[:20]
    assert sorted(office.files[20:]) == sorted(office.files[:20])


def test_a_flood_at_the_far_end_does_not_hold_up_the_near_end(start_relay):
    office = MockOffice()
    relay = start_relay(office.url)
    relay.request("PUT", "/files/first", b"x").ok()
    wait_until(lambda: office.files)
    office.awake.clear()
    for _ in range(5):
        faults(relay, replay=100_000)
    relay.request("PUT", "/files/second", b"x").ok()
    wait_until(lambda: stats(relay)["files_out"] == 500_002)
    office.awake.set()
