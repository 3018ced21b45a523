import os
from collections.abc import Iterator
from typing import Any

import pytest

import harrow
from bench.idle import lost_leases
from bench.memory import MemoryWatch

pytest.register_assert_rewrite("tests.support")

from .failure_logs import pytest_runtest_makereport  # noqa: E402, F401
from .in_memory import spare_the_disk  # noqa: E402, F401
from .support import SANITIZED, assert_within_caps  # noqa: E402

# On no processor may a job end before its test has struck it (journal/decisions/speed-limit.md).
os.environ.setdefault("HARROW_MAX_FLOPS", "35e9")
# That limit alone would turn instant jobs off, and tests are to take the path that users' jobs do.
# A test whose tiny network stands for a large one turns them off for itself: by `instant_flops=0`,
# or on the shared cluster by the mark `queued`.
os.environ.setdefault("HARROW_INSTANT_FLOPS", "1e9")

# The files that take over a minute and a half, longest first. They start first, so that no worker
# is still busy with one when the others have finished.
LONGEST_FILES = [
    "test_hangs",
    "test_archive",
    "test_standstills",
    "test_script",
    "test_care",
    "test_uneven_nodes",
    "test_promises",
    "test_shortcuts",
    "test_cliffs",
    "test_memory_bound",
    "test_failing_nodes",
    "test_operating",
    "test_crowded_host",
    "test_restore",
    "test_preemption",
]


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    place = {name: number for number, name in enumerate(LONGEST_FILES)}
    items.sort(key=lambda item: place.get(item.path.stem, len(place)))


def shared_cluster(**options: Any) -> Iterator[harrow.LocalCluster]:
    """None of its nodes may die, lose its lease or exceed its cap."""
    with harrow.LocalCluster(13, "64MiB", checkpoint_seconds=1, **options) as cluster:
        client = cluster.client()
        before = client.nodes()
        with MemoryWatch(before) as watch:
            yield cluster
        assert len(watch.nodes) == 13
        assert_within_caps(watch)
        assert SANITIZED or not lost_leases(cluster)
        assert {node.pid for node in client.nodes() if node.alive} == {node.pid for node in before}


@pytest.fixture(scope="session")
def instant_cluster() -> Iterator[harrow.LocalCluster]:
    yield from shared_cluster()


@pytest.fixture(scope="session")
def queued_cluster() -> Iterator[harrow.LocalCluster]:
    yield from shared_cluster(instant_flops=0)


@pytest.fixture(scope="module")
def cluster(request: pytest.FixtureRequest) -> harrow.LocalCluster:
    """For tests that harm no node."""
    of_module = "queued" if request.node.get_closest_marker("queued") else "instant"
    path = getattr(request, "param", of_module)
    cluster: harrow.LocalCluster = request.getfixturevalue(f"{path}_cluster")
    return cluster


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    for mark, paths in ("queued", ["queued"]), ("instant_and_queued", ["instant", "queued"]):
        if "cluster" in metafunc.fixturenames and metafunc.definition.get_closest_marker(mark):
            metafunc.parametrize("cluster", paths, indirect=True)
            return


@pytest.fixture
def in_doubles(monkeypatch: pytest.MonkeyPatch) -> None:
    """For a test of the check in doubles. It is as if every job had `precision="double"`."""
    monkeypatch.setattr(harrow.network.Structure, "doubles_only", True)


@pytest.fixture(scope="module")
def module_in_doubles() -> Iterator[None]:
    """The same for a whole file, with its own fixtures."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(harrow.network.Structure, "doubles_only", True)
        yield


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client
