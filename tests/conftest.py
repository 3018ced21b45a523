import os

import pytest

import harrow
from bench.idle import lost_leases
from bench.memory import MemoryWatch

pytest.register_assert_rewrite("tests.support")

from .support import SANITIZED, assert_within_caps  # noqa: E402

# Most tests let tiny networks stand for large ones, which are queued, stored and run by gangs.
# Those of instant jobs give their clusters `instant_flops`.
os.environ.setdefault("HARROW_INSTANT_FLOPS", "0")
# On no processor may a job end before its test has struck it (journal/decisions/speed-limit.md).
os.environ.setdefault("HARROW_MAX_FLOPS", "35e9")


@pytest.fixture(scope="session")
def cluster():
    """For tests that harm no node. None may die, lose its lease or exceed its cap."""
    with harrow.LocalCluster(nodes=13, memory="64MiB", checkpoint_seconds=1) as cluster:
        client = cluster.client()
        before = client.nodes()
        with MemoryWatch(before) as watch:
            yield cluster
        assert len(watch.nodes) == 13
        assert_within_caps(watch)
        assert SANITIZED or not lost_leases(cluster)
        assert {node.pid for node in client.nodes() if node.alive} == {node.pid for node in before}


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client
