"""The cold tier as docs/operate/cold.md describes it, in a real MinIO and in a shared folder."""

import base64
import contextlib
import random
import re
import shutil

import pytest
from test_store import SMALL_BUDGET, admin

from harness import free_hosts, wait_until, weir
from harness.bucket import MINIO, running_bucket

SOON = SMALL_BUDGET | {"office.hot": "2s"}
OLD = "SELECT key, time_ns, value FROM samples WHERE db = '' AND time_ns < 100 ORDER BY ALL"
ROWS = [["brief", 1, 1], ["kept", 1, 3], ["kept", 2, 4]]


@pytest.fixture
def bucket(tmp_path):
    if not MINIO:
        pytest.skip("there is no MinIO: install micromamba, and run tools/install test")
    with running_bucket(tmp_path / "minio") as running:
        yield running


def alarms(cluster):
    status = cluster.office[0].status()
    return {alarm["code"] for part in (status, *status["chains"]) for alarm in part["alarms"]}


def while_writing(cluster, condition, what):
    plant = cluster.substations[0]
    return wait_until(lambda: plant.write("clock v=1") or condition(), what, 120)


def confirm(cluster):
    wait_until(lambda: admin(cluster.office[0], "cold", "confirm", "--redundant"), "confirmation")


def stubs_of(node):
    """Their bytes, joined. Each has its object's name."""
    contents = []
    for path in node.data.glob("chains/s01/store/era-0/*.span"):
        with contextlib.suppress(FileNotFoundError):
            contents.append(path.read_bytes())
    return b"".join(one for one in contents if one.startswith(b"WEIRCOLD"))


def write_and_let_go_cold(cluster):
    """Gives a mark from before a correction."""
    plant = cluster.substations[0]
    plant.write("brief v=1 1\nkept v=2 1\nkept v=4 2")
    cluster.wait_current(plant)
    [[mark]] = cluster.rows("SELECT mark()")
    plant.write("kept v=3 1")
    cluster.wait_current(plant)
    position = cluster.sql(OLD)["sources"]["s01"]["position"]

    def is_cold(node):
        files = [
            f
            for f in node.data.glob("chains/s01/store/era-0/*.span")
            if int(f.name[:12]) < position
        ]
        is_sealed = any(int(f.name[13:25]) >= position for f in files)
        return is_sealed and all(f.read_bytes().startswith(b"WEIRCOLD") for f in files)

    while_writing(cluster, lambda: all(map(is_cold, cluster.replicas())), "eviction")
    return mark


def test_old_files_reach_a_faulty_bucket_and_its_outage_hides_only_them(bucket, start_cluster):
    cluster = start_cluster(settings=SOON | bucket.settings)
    plant, office = cluster.substations[0], cluster.office[0]
    wait_until(lambda: "cold_unconfirmed" in alarms(cluster))
    wait_until(lambda: "--redundant" in weir("cold", "confirm", *office.target, check=False).stderr)
    assert not bucket.spans()
    confirm(cluster)
    assert cluster.rows("SELECT count(*) FROM audit WHERE detail LIKE '%redundant'") == [[1]]
    bucket.fault_share = 0.15
    mark = write_and_let_go_cold(cluster)
    assert bucket.spans() and cluster.chain()["cold_bytes"] > 0

    bucket.fault_share, bucket.is_down = 0, True
    emptied = cluster.replicas()[-1]
    emptied.wipe()
    emptied.start()
    wait_until(lambda: emptied.replica_states() == ["open"] * 3, "a copy without the bucket")
    cluster.wait_current(plant)
    answer = office.post("/sql", OLD)
    assert answer.status == 503 and "cold store" in answer.text, answer.text
    wait_until(lambda: "cold_unavailable" in alarms(cluster))

    bucket.is_down = False
    assert cluster.rows(OLD) == ROWS
    then = OLD.replace("samples", f"read_samples(as_of := '{mark}')")
    assert cluster.rows(then) == [["brief", 1, 1], ["kept", 1, 2], ["kept", 2, 4]]
    wait_until(lambda: not alarms(cluster), "the end of the alarms")


def test_a_bucket_that_has_lost_its_files_gets_them_back_from_a_backup(
    bucket, start_cluster, tmp_path
):
    cluster = start_cluster(settings=SOON | bucket.settings)
    office, whole, thin = cluster.office[0], tmp_path / "whole", tmp_path / "thin"
    confirm(cluster)
    write_and_let_go_cold(cluster)
    assert "does not protect them" in admin(office, "backup", thin, "--without-cold")
    assert "only in the cold store" in weir("verify-backup", thin).stdout
    assert "It has copies of" in admin(office, "backup", whole)
    assert "only in the cold store" not in weir("verify-backup", whole).stdout

    saved = {path.name for path in whole.glob("cold/spans/*/s01/*")}
    lost = [span for span in bucket.spans() if span.name in saved]
    stubs = [stubs_of(node) for node in cluster.replicas()]
    only_cold = [span for span in lost if all(span.name.encode() in own for own in stubs)]
    assert only_cold
    for span in lost:
        shutil.rmtree(span)
    answer = office.post("/sql", "SELECT count(value) FROM samples")
    assert answer.status >= 500 and "missing from the cold store" in answer.text, answer.text
    wait_until(lambda: "cold_damaged" in alarms(cluster))
    assert "no sound copy" in weir("cold", "put-back", thin, *office.target, check=False).stderr
    assert re.search(r"[1-9]\d* files were put back", admin(office, "cold", "put-back", whole))
    assert all(span.exists() for span in only_cold)
    # A replica that still had one of the others uploads it again when its own turn comes.
    wait_until(lambda: all(span.exists() for span in lost), "the other objects")
    assert cluster.rows(OLD) == ROWS
    wait_until(lambda: not alarms(cluster), "the end of the alarms")


def test_a_large_file_goes_in_parts_with_a_new_key_and_retention_frees_its_versions(
    bucket, start_cluster
):
    enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    bucket.ask("PUT", "versioning=", enabled)
    key_file = bucket.folder / "key"
    right_key = key_file.read_text()
    key_file.write_text("former\nsecret\n")
    cluster = start_cluster(settings=SOON | bucket.settings)
    plant, office = cluster.substations[0], cluster.office[0]
    wait_until(lambda: "cold_unavailable" in alarms(cluster))
    key_file.write_text(right_key)
    confirm(cluster)

    dice = random.Random(1)
    texts = [f'"{base64.b64encode(dice.randbytes(30_000)).decode()}"' for _ in range(200)]
    values = texts + [f"{dice.getrandbits(63)}i" for _ in range(450_000)]
    plant.write("\n".join(f"noise v={value} {100 + time}" for time, value in enumerate(values)))
    write_and_let_go_cold(cluster)
    query = "SELECT count(*), sum(length(text_value)) FROM samples WHERE key = 'noise'"
    assert list(map(int, cluster.rows(query)[0])) == [len(values), 200 * 40_000]

    def versions():
        return bucket.ask("GET", "prefix=history%2Fspans%2F&versions=")

    # The tag of an object that came in parts ends in their count.
    large = re.findall(r"<Key>([^<]*)</Key>(?:(?!<Key>).)*?-2&#34;</ETag>", versions())
    assert large
    for node in cluster.replicas():
        node.restart("--set", "office.retention=3s")
    wait_until(lambda: "has gone" in admin(office, "retention", "s01", "--confirm"))
    while_writing(cluster, lambda: large[0] not in versions(), "the deletion of every version")
    assert "version" not in admin(office, "cold", "status")


def test_a_restored_office_deletes_nothing_that_others_name_until_they_let_go(
    start_cluster, tmp_path
):
    cold, backup = tmp_path / "cold", tmp_path / "backup"
    cold.mkdir()
    cluster = start_cluster(settings=SOON | {"office.cold": cold})
    office = cluster.office[0]
    confirm(cluster)
    write_and_let_go_cold(cluster)
    [first] = (cold / "spans").iterdir()
    oldest = min(first.glob("s01/*"))
    admin(office, "backup", backup, "--without-cold")
    for node in cluster.office:
        node.wipe()
    for node in cluster.office:
        weir("restore", backup, "--confirm", "--config", node.folder / "weir.toml")
        node.start()
    assert cluster.rows(OLD) == ROWS
    wait_until(lambda: "cold_unconfirmed" in alarms(cluster))
    confirm(cluster)
    status = admin(office, "cold", "status")
    second = cold / "spans" / re.search(r" as (\w+)\.", status)[1]
    assert second != first and first.name in status and str(backup) in status

    own = while_writing(cluster, lambda: sorted(second.glob("s01/*")), "a file of its own")[0]
    for node in cluster.replicas():
        node.restart("--set", "office.retention=3s")
    wait_until(lambda: "has gone" in admin(office, "retention", "s01", "--confirm"))
    while_writing(cluster, lambda: not own.exists(), "the deletion of its own file")
    assert cluster.rows(OLD) == [] and oldest.exists()
    admin(office, "cold", "release", first.name, "--confirm")
    admin(office, "backup", backup, "--prune", "--without-cold")
    while_writing(cluster, lambda: not oldest.exists(), "the deletion of the inherited file")


@pytest.mark.parametrize(
    "settings, cause",
    [
        (["office.cold=s3://weir"], "office.cold_endpoint"),
        (
            ["office.cold=s3://weir", "office.cold_endpoint=http://127.0.0.1"],
            "office.cold_key_file",
        ),
        (["office.hot=0"], "a second or more"),
    ],
)
def test_incomplete_settings_are_refused_with_the_cause(tmp_path, settings, cause):
    weir(
        "init",
        "office",
        "--dir",
        tmp_path / "site",
        "--data",
        tmp_path / "data",
        "--hosts",
        free_hosts(1),
    )
    [config] = tmp_path.glob("site/*/weir.toml")
    refusal = weir("office", "--config", config, *(f"--set={s}" for s in settings), check=False)
    assert refusal.returncode == 1 and cause in refusal.stderr
