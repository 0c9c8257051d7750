"""Queries that name no source find each series of a chain that has a lineage break."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from test_admission import admit, deliver, rebuild_the_plant_and_keep_its_last_files
from test_forks import rule

from harness.cluster import Cluster


def by_name(key: str) -> str:
    return f"SELECT value FROM latest WHERE key = '{key}' AND field = 'value'"


@contextlib.contextmanager
def dashboards(cluster: Cluster) -> Iterator[None]:
    """Each node fetches names for its index only while it is asked for some."""
    done = threading.Event()

    def ask(index: int) -> None:
        while not done.wait(0.005):
            answer = cluster.office[index].post("/sql", by_name("m"))
            assert answer.status in (200, 503), answer.text

    with ThreadPoolExecutor(len(cluster.office)) as pool:
        tasks = [pool.submit(ask, index) for index in range(len(cluster.office))]
        try:
            yield
        finally:
            done.set()
    for task in tasks:
        task.result()


def assert_all_find(cluster: Cluster, key: str) -> None:
    cluster.wait_for_rows(f"{by_name(key)} AND source = 's01'", [[7]])
    for node in cluster.office:
        assert node.sql(by_name(key))["rows"] == [[7]], node


def test_new_and_admitted_series_are_found_by_name(cluster: Cluster) -> None:
    plant = cluster.substations[0]
    plant.write("\n".join(f"old,k={k} value=1 1" for k in range(100)))
    late = rebuild_the_plant_and_keep_its_last_files(cluster, "admitted value=7 1")
    plant.write("m value=3 3")
    with dashboards(cluster):
        rule(cluster)
        cluster.wait_for_rows(by_name("m"), [[3]])
        plant.write("fresh value=7 1")
        assert_all_find(cluster, "fresh")
        deliver(cluster, late)
        admit(cluster)
        assert_all_find(cluster, "admitted")
