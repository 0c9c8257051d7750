#!/usr/bin/python3
"""The console in Chromium, and the search for a sensor, at an office with many chains.

Each plant is one idle node that uploads straight to the office.
"""

import argparse
import contextlib
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Cluster, Node, free_hosts, site_nodes, wait_until, weir  # noqa: E402
from harness.browser import Page, open_page  # noqa: E402

FIELDS = ("volts", "amps", "watts", "quality")


def make_sites(folder: Path, chains: int) -> tuple[list[Node], list[Node]]:
    office_hosts = free_hosts(6)
    hosts = free_hosts(chains).split(",")
    plants, sources = [], []
    for number, host in enumerate(hosts):
        name, office = f"s{number + 1:03}", office_hosts.split(",")[number % 6]
        weir(
            *("init", "plant", "--dir", folder / name, "--source", name, "--hosts", host),
            *("--data", folder / "data" / name, "--outbox", f"http://{office}/files/"),
            *("--set", f"link.outbox_token_file={folder}/office/write.token"),
            *("--set", "link.files_per_hour=3600", "--plaintext"),
        )
        plants += site_nodes(folder / name, "plant")
        sources += ["--source", str(folder / name / f"{name}.pub")]
    weir(
        *("init", "office", "--dir", folder / "office", "--hosts", office_hosts),
        *("--data", folder / "data", "--plaintext", *sources),
    )
    return site_nodes(folder / "office", "office"), plants


def add_sensors(plant: Node, first: int, count: int) -> None:
    fields = ",".join(f"{field}=1" for field in FIELDS)
    lines = (f"feeder,bay={n % 40},device=ied{n:06} {fields}" for n in range(first, first + count))
    body = "\n".join(lines)
    wait_until(lambda: plant.post("/write", body).ok(), "write")


def report(what: str, action: Callable[[], object]) -> None:
    times_ms = []
    for _ in range(7):
        began = time.monotonic()
        action()
        times_ms.append((time.monotonic() - began) * 1000)
    print(f"{what:36} first {times_ms[0]:5.0f} ms, median {statistics.median(times_ms):5.0f}")


def time_searches(node: Node, devices: int) -> None:
    def count(where: str, expected: int) -> None:
        assert node.sql(f"SELECT count(*) FROM series WHERE {where}")["rows"] == [[expected]]

    report("count of all sensors", lambda: count("true", devices * len(FIELDS)))
    report("one device by its tag", lambda: count("tags['device'] = 'ied001234'", len(FIELDS)))
    report("one device by LIKE", lambda: count("key LIKE '%ied001234%'", len(FIELDS)))


def time_console(page: Page, node: Node, chains: int) -> None:
    def load() -> None:
        page.driver.get("about:blank")
        page.driver.get(f"{node.http}/#token={node.token}")
        page.wait_for("#headline", f"All {chains} chains are live")

    def search() -> None:
        for words, found in (("ied001234", "4 found"), ("ied001234 amps", "1 found")):
            page.type("#search", words)
            page.wait_for("#search-note", found)

    report(f"/status, {len(node.get('/status').body) // 1000} kB", node.status)
    report("the console until its headline", load)
    page.find("a[href='#data']").click()
    report("two searches typed in the console", search)
    page.find("a[href='#chains']").click()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chains", type=int, default=140)
    parser.add_argument("--sensors", type=int, default=560_000)
    parser.add_argument("--screenshot", type=Path, help="a PNG file, taken with one plant dead")
    options = parser.parse_args()
    devices = options.sensors // len(FIELDS) // options.chains
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        cluster = Cluster(Path(name))
        cluster.office, plants = make_sites(Path(name), options.chains)
        for node in cluster.office + plants:
            stack.callback(node.kill)
            node.start()
        for number, plant in enumerate(plants):
            add_sensors(plant, number * devices, devices)
        sensors = devices * options.chains * len(FIELDS)
        cluster.wait_for_rows("SELECT count(*) FROM series", [[sensors]], 120)

        time_searches(cluster.office[0], devices * options.chains)
        page = stack.enter_context(open_page(Path(name)))
        time_console(page, cluster.office[0], options.chains)
        plants[-2].kill()
        page.wait_for("#headline", f"s{options.chains - 1:03}")
        if options.screenshot:
            page.driver.save_screenshot(str(options.screenshot))


if __name__ == "__main__":
    main()
