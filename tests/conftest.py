"""Fixtures for end-to-end tests. A node that ends by itself fails the test that it was in."""

import contextlib
import shutil

import pytest

from harness import Cluster, Load
from harness.old_site import OldSite
from harness.postgresql import agree, compare, postgresql  # noqa: F401
from harness.program import RECORDING
from harness.site import release_hosts

# Each takes minutes, and would otherwise be left running alone at the end.
LONG_FILES = {"test_upgrade", "test_slow_office", "test_store", "test_office", "test_monitoring"}


def pytest_collection_modifyitems(items):
    if RECORDING:
        items[:] = [item for item in items if "old_site" in item.fixturenames]
    items.sort(key=lambda item: item.path.stem not in LONG_FILES)


@pytest.fixture(scope="module", autouse=True)
def _ports_of_a_file():
    yield
    release_hosts()


@contextlib.contextmanager
def _watching():
    started = []
    try:
        yield started
        crashed = [node for cluster in started for node in cluster.crashed()]
        assert not crashed, "\n".join(node.obituary() for node in crashed)
    finally:
        for cluster in started:
            cluster.stop()
            for node in cluster.nodes():
                # pytest shows this only for a test that failed.
                print(f"--- {node}\n{node.log_tail(8) if node.log.exists() else ''}")
                shutil.rmtree(node.data, ignore_errors=True)


@contextlib.contextmanager
def _clusters(folders):
    with _watching() as started:

        def start(**options):
            started.append(Cluster(folders.mktemp("demo"), **options))
            return started[-1].start()

        yield start


@pytest.fixture
def old_site(tmp_path_factory):
    """old_site(release, scene, settings={...}) gives the OldSite that the scene has left."""
    with _watching() as started:

        def open_site(release, scene, settings=None, options=(), variant=""):
            name = "-".join(filter(None, [scene.__name__, variant]))
            started.append(site := OldSite(tmp_path_factory.mktemp("site"), release, name))
            if not RECORDING:
                return site.unpack()
            if not site.archive.exists():
                site.record(scene, settings or {}, options)
            pytest.skip("recorded")

        yield open_site


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster(substations=1, rate=0, settings={...}) gives a running Cluster."""
    with _clusters(tmp_path_factory) as start:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """One substation and the office, for this test alone."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Two substations for a whole file of tests, which keep apart by `db` and break nothing."""
    with _clusters(tmp_path_factory) as start:
        yield start(substations=2)


@pytest.fixture
def start_load():
    """start_load(plant, rate=2000, duration="5s") gives a running Load."""
    with contextlib.ExitStack() as stack:
        yield lambda plant, **options: stack.enter_context(Load(plant, **options))
