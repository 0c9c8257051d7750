"""A plant keeps its data, and answers rightly, through full disks and changes of tokens."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from harness import small_volume, wait_until, weir
from harness.lone_plant import LonePlant
from harness.program import ROOT, preloadable
from harness.releases import FIRST

COUNT = "SELECT count(*) FROM samples"


def give_volume(stack, node, folder):
    volume = stack.enter_context(small_volume(folder / node.name, 64 << 20))
    stack.callback(node.kill)
    node.command += ["--set", f"node.data={volume}/data"]
    node.data = volume / "data"


def fill(node, free_bytes=0):
    """Another program takes the room. The node is paused, or that could take its headroom too."""
    wait_until(lambda: (node.data / "headroom").stat().st_size == 4 << 20, "the headroom")
    node.pause()
    ballast = node.data.parent / "ballast"
    with open(ballast, "wb", buffering=0) as file, contextlib.suppress(OSError):
        file.write(bytes(shutil.disk_usage(node.data).free - free_bytes))
    node.resume()
    return ballast


def test_a_plant_with_full_disks_refuses_writes_and_goes_on_answering(tmp_path):
    with contextlib.ExitStack() as stack:
        plant = stack.enter_context(LonePlant(tmp_path))
        for node in plant.nodes:
            give_volume(stack, node, tmp_path)
        plant.start()
        plant.write("meter v=1 1")
        ballasts = [fill(node) for node in plant.nodes]
        for node in plant.nodes:
            wait_until(lambda: "disk is full" in node.get("/health").text, "a failing /health")
            assert node.post("/write", "meter v=2 2").status == 503
        # More entries than the log's last page had room for.
        for _ in range(60):
            assert wait_until(lambda: plant.nodes[0].sql(COUNT))["rows"] == [[1]]
        for ballast in ballasts:
            ballast.unlink()
        plant.write("meter v=2 2")


def test_a_node_that_has_dropped_files_answers_with_the_rows_that_its_peers_have(tmp_path):
    with contextlib.ExitStack() as stack:
        budget = {"budget.outage": "2s", "budget.catch_up": "4s"}
        plant = stack.enter_context(LonePlant(tmp_path, budget))
        cramped = plant.nodes[0]
        give_volume(stack, cramped, tmp_path)
        plant.start()
        plant.write("meter v=1 1")
        written = wait_until(lambda: cramped.sql(COUNT))["sources"]["s01"]["position"]
        ballast = fill(cramped, 4 << 20)
        wait_until(lambda: cramped.status()["kept_after"] >= written, "an eviction", 120)
        ballast.unlink()
        assert wait_until(lambda: cramped.sql(COUNT))["rows"] == [[1]]
        preview = "/delete?key=meter&from=0&until=2024-01-01T00:00:00Z"
        assert wait_until(lambda: cramped.post(preview).ok()).json()["samples"] == 1


def test_a_query_that_reaches_into_what_all_disks_have_dropped_is_refused(tmp_path):
    with contextlib.ExitStack() as stack:
        budget = {"budget.outage": "2s", "budget.catch_up": "4s"}
        plant = stack.enter_context(LonePlant(tmp_path, budget))
        for node in plant.nodes:
            give_volume(stack, node, tmp_path)
        plant.start()
        plant.write("meter v=1")
        first = plant.nodes[0]
        written = wait_until(lambda: first.sql(COUNT))["sources"]["s01"]["position"]
        for node in plant.nodes:
            ballast = fill(node, 4 << 20)
            wait_until(lambda: node.status()["kept_after"] >= written, "an eviction", 120)
            ballast.unlink()
        later_ns = time.time_ns()
        plant.write(f"meter v=2 {later_ns}")
        for node in plant.nodes:
            node.kill()
        plant.start()

        answer = wait_until(lambda: (said := first.post("/sql", COUNT)).status != 503 and said)
        assert answer.status == 409 and "full disks" in answer.text, answer.text
        assert wait_until(lambda: first.sql(f"{COUNT} WHERE time_ns >= {later_ns}"))["rows"] == [
            [1]
        ]
        assert wait_until(lambda: first.sql("SELECT value FROM latest"))["rows"] == [[2]]
        delete = f"/delete?key=meter&from=0&until={later_ns + 1}&confirm=true&accept=uncounted"
        assert wait_until(lambda: first.post(delete).ok()).json()["samples"] == 1


def test_rows_that_only_a_dead_node_keeps_are_not_left_out(tmp_path):
    with contextlib.ExitStack() as stack:
        budget = {"budget.outage": "2s", "budget.catch_up": "4s"}
        plant = stack.enter_context(LonePlant(tmp_path, budget))
        *cramped, keeper = plant.nodes
        for node in cramped:
            give_volume(stack, node, tmp_path)
        plant.start()
        plant.write("meter v=1 1")
        written = wait_until(lambda: keeper.sql(COUNT))["sources"]["s01"]["position"]
        for node in cramped:
            ballast = fill(node, 4 << 20)
            wait_until(lambda: node.status()["kept_after"] >= written, "an eviction", 120)
            ballast.unlink()
        keeper.pause()
        preview = "/delete?key=meter&from=0&until=2024-01-01T00:00:00Z"
        assert cramped[0].post(preview, timeout=30).status == 503
        keeper.kill()

        def settled_answer():
            answer = cramped[0].post("/sql", COUNT)
            return (answer.status == 200 or f"bring {keeper.name} back" in answer.text) and answer

        assert wait_until(settled_answer, "an answer, or the cause").status == 503
        assert cramped[0].sql(f"{COUNT} WHERE time > now() + INTERVAL 2 DAY")["rows"] == [[0]]
        keeper.start()
        assert wait_until(lambda: cramped[0].sql(COUNT))["rows"] == [[1]]


def test_a_new_token_works_on_every_node_at_once(tmp_path):
    with LonePlant(tmp_path) as plant:
        plant.start()
        for node in plant.nodes:
            wait_until(lambda: node.sql(COUNT), "every node")
        for number in range(5):
            added = plant.leader().post(f"/admin/tokens?name=t{number}&role=write").ok()
            for node in plant.nodes:
                assert node.post("/write", "m v=1", token=added.json()["token"]).status != 401


def test_a_renewed_admin_token_works_though_the_first_was_revoked(tmp_path):
    with LonePlant(tmp_path) as plant:
        plant.start()
        node, site = plant.leader(), tmp_path / "site"
        heir = node.post("/admin/tokens?name=ada&role=admin").ok().json()["token"]
        node.request("DELETE", "/admin/tokens?name=admin", token=heir).ok()
        for stopped in plant.nodes:
            stopped.kill()

        (site / "admin.token").unlink()
        hosts = ",".join(urlsplit(node.http).netloc for node in plant.nodes)
        options = ["--source", "s01", "--outbox", plant.outbox, "--dir", site, "--hosts", hosts]
        weir("init", "plant", *options, "--data", tmp_path / "data", "--plaintext", "--update")
        revoked = node.token
        for restarted in plant.nodes:
            restarted.token = (site / "admin.token").read_text().strip()
        plant.start()
        assert "ada" in wait_until(lambda: node.get("/admin/tokens").ok().json())
        assert node.get("/admin/tokens", token=revoked).status == 401


def test_a_bad_sector_is_mended_and_a_disk_that_reads_nothing_is_left_alone(tmp_path):
    library = preloadable(ROOT / "tests/harness/failing_reads.c", tmp_path)
    with LonePlant(tmp_path, {"budget.catch_up": "4s"}) as plant:
        plant.start()
        plant.write("m v=1 1")
        node = plant.followers()[0]
        wait_until(lambda: node.status()["log_first"] > 2, "a checkpoint")
        node.kill()

        node.start(wait=False, env={"LD_PRELOAD": str(library), "FAILING_READS": str(node.data)})
        wait_until(node.exit_code, "a refusal to start")
        assert "Input/output error" in node.log_tail(3)
        node.kill()

        file = min(node.data.rglob("*.span"))
        node.start(env={"LD_PRELOAD": str(library), "FAILING_READS": str(file)})
        wait_until(lambda: not file.exists(), "a peer's copy")
        assert wait_until(lambda: node.sql(COUNT))["rows"] == [[1]]


def at_once(*calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        return list(pool.map(lambda call: call(), calls))


def test_of_two_changes_of_tokens_that_exclude_each_other_one_at_most_succeeds(tmp_path):
    with LonePlant(tmp_path) as plant:
        plant.start()
        one, other = plant.followers()
        for node in plant.nodes:
            wait_until(lambda: node.sql(COUNT), "every node")
        for number in range(5):
            path = f"/admin/tokens?name=t{number}&role=read"
            answers = at_once(lambda: one.post(path), lambda: other.post(path))
            assert sum(answer.status == 200 for answer in answers) <= 1

        add_ada = "/admin/tokens?name=ada&role=admin"
        tokens = [one.token, wait_until(lambda: one.post(add_ada).ok()).json()["token"]]
        at_once(
            lambda: one.request("DELETE", "/admin/tokens?name=admin", token=tokens[0]),
            lambda: other.request("DELETE", "/admin/tokens?name=ada", token=tokens[1]),
        )
        wait_until(lambda: any(one.get("/admin/tokens", token=t).status == 200 for t in tokens))


def copy_disks(plant, folder):
    for node in plant.nodes:
        node.kill()
    for node in plant.nodes:
        shutil.copytree(node.data, folder / node.name)


def put_disks_back(plant, folder):
    for node in plant.nodes:
        node.wipe()
    for node in plant.nodes:
        shutil.copytree(folder / node.name, node.data, dirs_exist_ok=True)


def revoke_after_a_copy(plant, folder, away=None):
    """Returns the secret, once the revocation has left the logs of all nodes but `away`."""
    node = plant.nodes[1]
    wait_until(lambda: node.sql(COUNT), "the node")
    secret = node.post("/admin/tokens?name=rtu&role=write").ok().json()["token"]
    copy_disks(plant, folder)
    start_all(plant)
    if away:
        away.wipe()
    wait_until(lambda: node.request("DELETE", "/admin/tokens?name=rtu").status in (204, 404))
    revoked_at = node.status()["committed"]

    def is_trimmed():
        plant.write("m v=1")
        return all(each.status()["log_first"] > revoked_at for each in plant.nodes if each.up)

    wait_until(is_trimmed, "a checkpoint")
    return secret


def start_all(plant):
    for node in plant.nodes:
        node.start()
    plant.leader()


def expect_no_revival_from_the_copy(plant, folder, secret):
    away, node, _ = plant.nodes
    for each in plant.nodes:
        each.kill()
    start_all(plant)
    wait_until(lambda: away.sql(COUNT), "the node")
    put_disks_back(plant, folder)
    start_all(plant)
    for each in plant.nodes:
        wait_until(lambda: each.sql(COUNT), "the node")
        assert each.post("/write", "m v=1", token=secret).status in (401, 503)
    renewed = node.post("/admin/tokens?name=rtu&role=write").ok().json()["token"]
    wait_until(lambda: away.post("/write", "m v=1", token=renewed).status == 204)


def test_a_restore_revives_no_token_that_went_while_a_node_was_away(tmp_path):
    with LonePlant(tmp_path, {"budget.catch_up": "4s"}) as plant:
        plant.start()
        secret = revoke_after_a_copy(plant, tmp_path / "copy", plant.nodes[0])
        expect_no_revival_from_the_copy(plant, tmp_path / "copy", secret)


def token_revoked_after_a_copy(site, released):
    return revoke_after_a_copy(site.substations[0], site.folder / "copy")


def test_a_restore_revives_no_token_that_an_earlier_release_revoked(old_site):
    site = old_site(FIRST, token_revoked_after_a_copy, {"budget.catch_up": "4s"})
    expect_no_revival_from_the_copy(site.substations[0], site.folder / "copy", site.facts)


def test_a_node_without_a_quorum_refuses_no_series_for_good(tmp_path):
    with LonePlant(tmp_path, {"plant.series_max": 1}) as plant:
        plant.start()
        plant.write("known v=1 1")
        node, *others = plant.nodes
        wait_until(lambda: node.post("/write", "new v=1 1").status == 400, "the limit")
        for other in others:
            other.kill()
        assert node.post("/write", "new v=1 1").status == 503
