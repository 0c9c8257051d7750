"""`weir export` and `weir import`, when something goes wrong on the way."""

import base64
import contextlib
import random
import shutil
import time

from test_link_repair import TINY, resend_code
from test_plant_faults import fill, give_volume

from harness import wait_until, weir


def halt_behind_a_large_span(cluster):
    """The gap takes two files of an export, and a span lies in both. Returns the office's code."""
    plant = cluster.substations[0]
    cluster.wait_current(plant)
    plant.faults(mode="blackhole")
    noise = random.Random(1)
    texts = (base64.b85encode(noise.randbytes(4000)).decode() for _ in range(6000))
    lines = [f'log text="{text}" {time}' for time, text in enumerate(texts)]
    for first in range(0, len(lines), 1500):
        plant.write("\n".join(lines[first : first + 1500]))
    plant.outlast_repeats(90)
    plant.faults(mode="pass")
    return resend_code(cluster)


def test_an_import_fails_unless_its_spans_are_stored(start_cluster, tmp_path):
    cluster = start_cluster(settings=TINY)
    code, disk = halt_behind_a_large_span(cluster), tmp_path / "disk"
    weir("export", code, disk, *cluster.substations[0].leader().target)
    first, *others = sorted(disk.iterdir())
    assert others
    first.rename(tmp_path / first.name)

    refused = weir("import", disk, *cluster.office[0].target, check=False, timeout=120)
    assert refused.returncode != 0 and "import it again" in refused.stderr

    (tmp_path / first.name).rename(first)
    weir("import", disk, *cluster.office[0].target)
    cluster.wait_for_state("s01", "live")


def test_an_export_can_be_imported_in_several_lots(start_cluster, tmp_path):
    cluster = start_cluster(settings=TINY)
    code, disk = halt_behind_a_large_span(cluster), tmp_path / "disk"
    weir("export", code, disk, *cluster.substations[0].leader().target)
    for number, file in enumerate(sorted(disk.iterdir())):
        lot = tmp_path / f"lot{number}"
        lot.mkdir()
        file.rename(lot / file.name)
        weir("import", lot, *cluster.office[0].target, timeout=120)
    assert number > 0
    cluster.wait_for_state("s01", "live")


def test_an_export_that_meets_a_damaged_file_has_it_repaired(start_cluster, tmp_path):
    cluster = start_cluster(settings=TINY)
    code, node = halt_behind_a_large_span(cluster), cluster.substations[0].followers()[0]
    file = min(file for file in node.folder.rglob("*.span") if file.stat().st_size > 1e6)
    with file.open("r+b") as opened:
        opened.seek(file.stat().st_size // 2)
        opened.write(b"xxxx")

    def export():
        return weir("export", code, tmp_path / "disk", *node.target, check=False)

    assert "span_damaged" in export().stderr
    wait_until(lambda: export().returncode == 0, "an export from the repaired file")


def test_a_node_that_its_peers_have_outrun_still_exports_its_last_copies(start_cluster, tmp_path):
    cluster = start_cluster(settings=TINY)
    plant, office = cluster.substations[0], cluster.office[0]
    *cramped, keeper = plant.nodes
    values = "SELECT value FROM samples WHERE key = 'm' ORDER BY time"

    def write(line):
        plant.write(line)
        return wait_until(lambda: cramped[0].sql(values))["sources"]["s01"]["position"]

    with contextlib.ExitStack() as stack:
        for node in plant.nodes:
            node.kill()
        for node in cramped:
            former = node.data
            give_volume(stack, node, tmp_path)
            shutil.copytree(former, node.data, ignore=shutil.ignore_patterns("headroom"))
        for node in plant.nodes:
            node.start()
        cluster.wait_current(plant)
        plant.faults(mode="blackhole")
        kept = write("m value=1 1")
        wait_until(lambda: keeper.status()["sealed"] >= kept, "a file")
        keeper.kill()
        lost = write("m value=2 2")
        ballasts = [fill(node, 4 << 20) for node in cramped]
        for node in cramped:
            wait_until(lambda: node.status()["kept_after"] >= lost, "an eviction", 120)
        for ballast in ballasts:
            ballast.unlink()
        keeper.start()
        wait_until(lambda: keeper.status()["kept_after"] >= lost, "the catch-up")
        later_ns = time.time_ns()
        plant.write(f"m value=3 {later_ns}")
        plant.faults(mode="pass")

        export = ("export", resend_code(cluster), tmp_path / "disk", *keeper.target)
        wait_until(lambda: weir(*export, check=False).returncode == 0, "an export")
        weir("import", tmp_path / "disk", *office.target)
        cluster.wait_for_rows(values, [[1]])
        kept_times = f"SELECT value FROM samples WHERE key = 'm' AND time_ns >= {later_ns}"
        assert wait_until(lambda: keeper.sql(kept_times))["rows"] == [[3]]
        assert keeper.post("/sql", values).status == 409
