"""One replica dies while another has a full disk."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness import small_volume, wait_until

SEEN = """SELECT (SELECT list(value ORDER BY time) FROM samples WHERE key = 'm'),
(SELECT list(key ORDER BY key) FROM series WHERE key IN ('m', 'm2')),
(SELECT value FROM latest WHERE key = 'm'), complete_through_ns, lag_s FROM chains"""


def test_a_death_beside_a_full_disk_stops_no_query(cluster, tmp_path):
    plant, (dying, full, _) = cluster.substations[0], cluster.replicas()
    with small_volume(tmp_path / "volume", 96 << 20) as volume, contextlib.ExitStack() as stack:
        stack.callback(full.kill)
        full.kill()
        full.command += ["--set", f"node.data={volume}/data"]
        full.start()
        wait_until(lambda: dying.replica_states() == ["open"] * 3, "three replicas")
        plant.write("m value=1 1")
        cluster.wait_current(plant)

        def applied():
            return [replica["applied"] for replica in cluster.chain()["replica_details"]]

        def falls_behind():
            with open(volume / "ballast", "ab", buffering=0) as file, contextlib.suppress(OSError):
                while True:
                    file.write(bytes(1 << 20))
            plant.write("\n".join(f"filler value={n * n % 9973} {n}" for n in range(50_000)))
            time.sleep(1)
            return max(applied()) - min(applied()) > 20

        wait_until(falls_behind, "a stuck replica")
        plant.write("m value=2 2")
        cluster.wait_current(plant)
        [[*_, before_ns, _]] = cluster.rows(SEEN)
        [[mark]] = cluster.rows("SELECT mark()")

        dying.kill()
        died_at = time.monotonic()
        plant.write("m value=3 3\nm2 value=1 1")
        survivors = [node for node in cluster.office if node is not dying]

        def read_meanwhile():
            nonlocal before_ns
            turns = itertools.cycle(survivors)
            while time.monotonic() < died_at + 5:
                answer = next(turns).post("/sql", SEEN)
                if answer.status != 503:
                    [[values, keys, latest, through_ns, _]] = answer.ok().json()["rows"]
                    assert (values, keys, latest) == ([1, 2], ["m"], 2)
                    assert int(through_ns) >= int(before_ns)
                    before_ns = through_ns

        # Apart, or one of those that waits in vain would give the ones below more time.
        early = stack.enter_context(ThreadPoolExecutor(1)).submit(read_meanwhile)
        time.sleep(5)
        marked = f"SELECT value FROM read_samples(as_of := '{mark}') WHERE key = 'm' ORDER BY time"
        for node in survivors:
            waited_s, earlier_ns = time.monotonic() - died_at, before_ns
            [[values, keys, latest, through_ns, lag_s]] = (
                node.post("/sql", SEEN).ok().json()["rows"]
            )
            assert (values, keys, latest) == ([1, 2], ["m"], 2)
            assert int(through_ns) >= int(earlier_ns) and lag_s > waited_s - 1
            assert node.sql(marked)["rows"] == [[1], [2]]
            [chain] = node.status()["chains"]
            assert [[chain["applied"]]] == node.sql("SELECT position FROM chains")["rows"]
            assert (chain["state"], chain["gaps"][0][0]) == ("repairing", chain["applied"] + 1)
        early.result()

        (volume / "ballast").unlink()
        cluster.wait_for_rows("SELECT value FROM latest WHERE key = 'm'", [[3]])
