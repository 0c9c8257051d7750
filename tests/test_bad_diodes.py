"""Damaged, forged and stray files, and diodes with awkward habits, against running nodes."""

import ctypes
import random
import re
import struct
import tempfile
import time
from pathlib import Path

import pytest

from harness import wait_until, weir


def capture(plant):
    """A genuine file with samples. The relay is left delivering to a folder, not the office."""
    folder = plant.relay.folder / "captured"
    plant.relay.restart("--set", f"relay.deliver={folder}")
    plant.write("\n".join(f"bulk,n={n} value={random.Random(n).random()} 1" for n in range(2000)))

    def large():
        return [path for path in folder.glob("*.weir") if path.stat().st_size > 10_000]

    return min(wait_until(large, "file with the samples")).read_bytes()


def signed_size(file):
    """The offsets are those of docs/internals/formats/diode-file.md."""
    manifest_at = 16 + file[10]
    return manifest_at + 4 + struct.unpack_from("<I", file, manifest_at)[0]


def with_head_checksum(file):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64
    end = struct.unpack_from("<I", file, 12)[0] - 8
    return file[:end] + struct.pack("<Q", xxh3(file[:end], ctypes.c_size_t(end))) + file[end + 8 :]


def flipped(file, offset):
    return file[:offset] + bytes([file[offset] ^ 1]) + file[offset + 1 :]


def signed_again(file, key_file):
    sodium = ctypes.CDLL("libsodium.so.23")
    public, secret, signature = (ctypes.create_string_buffer(64) for _ in range(3))
    sodium.crypto_sign_seed_keypair(
        public, secret, bytes.fromhex(key_file.read_text().strip()[-64:])
    )
    size = signed_size(file)
    signed = file[:size]
    sodium.crypto_sign_detached(signature, None, signed, ctypes.c_uint64(size), secret)
    return with_head_checksum(signed + file[size : size + 8] + signature.raw + file[size + 72 :])


def from_a_later_release(file, key_file):
    [version] = struct.unpack_from("<H", file, 8)
    return signed_again(file[:8] + struct.pack("<H", version + 1) + file[10:], key_file)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def test_bad_files_are_counted_by_cause_and_change_nothing(start_cluster):
    with start_cluster(substations=2) as other_utility:
        namesake, stranger = map(capture, other_utility.substations)
    cluster = start_cluster()
    plant, node = cluster.substations[0], cluster.replicas()[0]
    cluster.wait_current(plant)
    genuine = capture(plant)
    bad = {
        "truncated": [genuine[:20], genuine[: signed_size(genuine)]],
        "corrupt": [b"PK\3\4" + bytes(5000), flipped(genuine, 30)],
        "unsigned": [with_head_checksum(flipped(genuine, 30))],
        "unknown_key": [namesake],
        "misdelivered": [stranger],
        "too_new": [from_a_later_release(genuine, plant.nodes[0].folder / "link.key")],
    }
    for cause, files in bad.items():
        for number, file in enumerate(files):
            assert node.request("PUT", f"/files/{cause}{number}.weir", file).status < 500

    def counted():
        [counts] = [
            entry["files"] for entry in node.status()["nodes"] if entry["http"] == node.http
        ]
        assert {cause: counts.get(cause) for cause in bad} == {c: len(f) for c, f in bad.items()}
        return True

    wait_until(counted, "counts")
    assert cluster.rows("SELECT count(*) FROM samples WHERE measurement = 'bulk'") == [[0]]
    assert cluster.chain()["state"] in ("live", "silent")

    dice = random.Random(1)
    for number in range(300):
        offset = int(len(genuine) ** dice.random()) - 1
        file = flipped(genuine, offset) if number % 2 else genuine[:offset]
        assert dice.choice(cluster.office).request("PUT", f"/files/{number}", file).status < 500
    plant.relay.restart()
    cluster.wait_current(plant)
    expected = [[f"bulk,n={n}", random.Random(n).random()] for n in range(2000)]
    found = cluster.rows("SELECT key, value FROM samples WHERE measurement = 'bulk'")
    assert sorted(found) == sorted(expected)
    assert cluster.wait_for_state(plant.name, "live")["gaps"] == []


def test_a_seal_that_differs_from_the_plants_alarms_and_is_replaced(start_cluster, start_load):
    cluster = start_cluster(settings={"budget.outage": "5m", "budget.catch_up": "8s"})
    plant = cluster.substations[0]
    load = start_load(plant, rate=2000, duration="3s")
    load.check(cluster)

    def total(metric):
        return [node.metrics()[f'{metric}{{source="s01"}}'] for node in cluster.replicas()]

    def received():
        installed = total("weir_office_installed_bytes_total")
        copied = total("weir_office_copied_bytes_total")
        return dict(zip(cluster.replicas(), zip(installed, copied)))

    wait_until(lambda: total("weir_store_live_bytes") == [0, 0, 0], "seals")
    before = received()
    plant.faults(mode="stall")
    outbox = plant.leader().folder / "outbox"
    path = wait_until(lambda: sorted(outbox.glob("*.weir"))[2:], "waiting files")[0]
    file = path.read_bytes()
    # An empty seal has the checksum 0, which is found elsewhere in the file too.
    listed = re.findall(r"seal .*row checksum (\w+)", weir("inspect", path).stdout)
    checksum = next(filter(None, (int(text, 16) for text in listed)))
    plant.faults(mode="pass")

    # Every replica then differs from the plant, so that the plant must mend them. But they do not
    # hear of it in the same instant, and one may just copy the file from another in between.
    wrong = flipped(file, file.index(varint(checksum)))
    wrong = signed_again(wrong, plant.nodes[0].folder / "link.key")
    cluster.office[0].request("PUT", "/files/wrong.weir", wrong).ok()
    wait_until(lambda: "seal_mismatch" in cluster.office[0].get("/status").text, "alarm")

    def replaced():
        now = received()
        told = [node for node in now if any(node.data.glob("chains/s01/store/*/*.differs"))]
        assert told and all(now[node] != before[node] for node in told), (told, before, now)
        return total("weir_store_damaged_spans") == [0, 0, 0]

    wait_until(replaced, "repair", timeout=30)
    load.check(cluster)


@pytest.mark.parametrize(
    "faults, settings",
    [
        ({"rename": True, "slow_write_ms": 600}, {}),
        ({"scan_s": 10}, {}),
        ({"never_delete": True}, {"link.remove_after": "3s"}),
        ({"file_mb": 0.256}, {"link.file_max": "256kB"}),
        ({"files_per_s": 2}, {}),
    ],
    ids=["renames and writes in place", "polls", "never deletes", "limits size", "is slow"],
)
def test_an_awkward_diode_into_a_landing_folder(start_cluster, start_load, faults, settings):
    cluster = start_cluster(settings=settings)
    plant, landing = cluster.substations[0], cluster.folder / "landing"
    plant.relay.restart("--set", f"relay.deliver={landing}")
    cluster.office[2].restart("--set", f"office.landing={landing}")
    plant.faults(**faults)

    # Each batch is over 400 kB however it is packed.
    start_load(plant, rate=25_000, duration="6s", batch="2s", incompressible=True).check(cluster)
    assert plant.stats()["files_lost"] == 0
    plant.faults(mode="stall")
    wait_until(lambda: not list(landing.glob("[!.]*")), "empty landing folder")


def alarm(cluster, code):
    def firing():
        return [alarm for alarm in cluster.chain()["alarms"] if alarm["code"] == code]

    return wait_until(firing, code, timeout=120)[0]


def follow_advice(plant, action):
    """Restarts the plant with the first setting that an alarm names."""
    setting = re.search(r"set (link\.\w+=[\d.]*\d\w*)", action)[1]
    for node in plant.nodes:
        node.restart("--set", setting)
    return setting


def test_a_diode_that_queues_alarms_with_a_rate_that_mends_it(start_cluster, start_load):
    cluster = start_cluster()
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    plant.faults(mbit=2, buffer_mb=1000)
    load = start_load(plant, rate=5000, incompressible=True)
    setting = follow_advice(plant, alarm(cluster, "behind")["action"])
    assert 1 <= float(setting.removeprefix("link.mbit=")) <= 2
    load.stop()
    plant.faults(mbit=0)
    load.check(cluster)
    wait_until(lambda: not cluster.chain()["alarms"], "the alarm's end")


def test_a_diode_that_loses_large_files_alarms_with_a_size_that_mends_it(start_cluster, start_load):
    cluster = start_cluster(settings={"budget.outage": "5m", "budget.catch_up": "8s"})
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    plant.faults(file_mb=0.3)
    load = start_load(plant, rate=25_000, duration="8s", batch="2s", incompressible=True)
    action = alarm(cluster, "files_too_large")["action"]
    load.wait()
    assert re.fullmatch(r"link.file_max=(2[5-9]\d|300)kB", follow_advice(plant, action))
    load.check(cluster)


def test_a_diode_that_takes_too_few_files_keeps_its_rate_and_heals_an_outage(
    start_cluster, start_load
):
    settings = {"budget.outage": "30s", "budget.catch_up": "4s", "link.mbit": 100}
    cluster = start_cluster(settings=settings)
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    plant.faults(mbit=100, files_per_s=12, mode="blackhole")
    load = start_load(plant, rate=25_000, incompressible=True)
    lost = plant.stats()["files_lost"]
    wait_until(lambda: plant.stats()["files_lost"] > lost + 150, "an outage")
    plant.faults(mode="pass")
    cluster.wait_current(plant)
    found = "weir_sender_link_bytes_per_second"
    wait_until(lambda: plant.leader().metrics()[found] > 0.85 * 100e6 / 8, "the link's rate")
    load.stop()
    load.check(cluster)


def test_a_slow_diode_that_never_deletes_is_waited_for(start_cluster, start_load):
    cluster = start_cluster(settings={"link.remove_after": "5s", "link.mbit": 20})
    plant = cluster.substations[0]
    plant.faults(never_delete=True, mbit=1.5)
    start_load(plant, rate=5000, duration="15s", incompressible=True).check(cluster)
    assert cluster.chain()["link"]["files_lost"] == 0


def test_the_relay_keeps_a_file_that_it_read_just_before_a_stall(start_cluster):
    cluster = start_cluster(settings={"link.remove_after": "1s"})
    plant = cluster.substations[0]
    # Behind a cap, it has always read one file ahead.
    plant.faults(never_delete=True, files_per_s=3)
    taken = plant.stats()["files_in"]
    wait_until(lambda: plant.stats()["files_in"] > taken + 3, "a queue")
    plant.faults(mode="stall")
    time.sleep(2.5)
    plant.faults(mode="pass", files_per_s=0)
    heard = cluster.chain()["link"]["files"]
    wait_until(lambda: cluster.chain()["link"]["files"] > heard + 20, "files")
    wait_until(lambda: cluster.chain()["link"]["files_lost"] == 0, "every file", 10)


def test_a_stalled_diode_that_never_deletes_loses_no_file(start_cluster, start_load):
    cluster = start_cluster(settings={"link.remove_after": "2s"})
    plant = cluster.substations[0]
    plant.faults(never_delete=True)
    start_load(plant, rate=1000, duration="5s").check(cluster)
    plant.faults(mode="stall")
    load = start_load(plant, rate=1000, duration="6s", db="later")
    load.wait()
    plant.faults(mode="pass")
    load.check(cluster)

    def relay_has_read_all():
        read = plant.stats()["files_in"]
        return read == sum(node.metrics().get("weir_sender_files_total", 0) for node in plant.nodes)

    wait_until(relay_has_read_all, "moment at which the relay has read all that the plant wrote")
    assert cluster.chain()["link"]["files_lost"] == 0, "lost after the relay had read them"


def test_no_file_is_removed_before_a_diode_that_never_deletes_has_begun(start_cluster):
    cluster = start_cluster(settings={"link.remove_after": "1s"})
    plant = cluster.substations[0]
    plant.faults(never_delete=True, mode="stall")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as outbox:
        for node in plant.nodes:
            node.restart(f"--set=link.outbox={outbox}")
        unread = wait_until(lambda: list(Path(outbox).glob("*.weir")), "a file")
        time.sleep(4)
        assert all(path.exists() for path in unread)
        for node in plant.nodes:
            node.kill()


def test_a_cut_off_node_keeps_the_uploads_of_a_diode_that_knows_no_other(start_cluster):
    cluster = start_cluster(
        settings={"budget.outage": "3s", "budget.catch_up": "2s", "budget.outages": 1}
    )
    plant = cluster.substations[0]
    host, others = cluster.office[0], cluster.office[1:]
    file = capture(plant)
    plant.relay.restart("--set", f"relay.deliver={host.http}")
    cluster.wait_current(plant)
    for node in others:
        node.kill()
    wait_until(lambda: host.request("PUT", "/files/a.weir", file).status == 503, "a refusal")

    def deferred():
        return host.metrics()["weir_office_deferred_bytes"]

    for second in range(10):
        plant.write(f"kept value={second} {second}")
        time.sleep(1)
    plant.relay.kill()
    host.restart()
    wait_until(deferred, "the kept files")
    for node in others:
        node.start()
    query = "SELECT value FROM samples WHERE measurement = 'kept' AND time_ns < 7 ORDER BY time_ns"
    cluster.wait_for_rows(query, [[second] for second in range(7)])
    wait_until(lambda: deferred() == 0, "an empty folder")
