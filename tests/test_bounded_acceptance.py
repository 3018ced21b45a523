"""Accepting a job takes bounded memory, and no running job or kept result can prevent it."""

import io
import json
import struct
import zlib
from functools import reduce

import numpy as np
import pytest

import harrow
from bench.memory import MemoryWatch
from harrow.network import as_network

from . import hostile
from .support import (
    PATIENCE_SECONDS,
    SANITIZED,
    assert_within_caps,
    eventually,
    for_each_seed,
    real_strip,
    request,
    solve,
    strip,
    submit,
)

NODES = 5
MIB = 1 << 20


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(NODES, memory="32MiB") as cluster:
        with MemoryWatch(cluster.client().nodes()) as watch:
            yield cluster
        assert_within_caps(watch)


def user_of(cluster: harrow.LocalCluster, name: str, **options) -> harrow.Client:
    return harrow.connect(cluster.addresses, cluster.client().issue_token(name).token, **options)


def ring_of_outer_products(sides: int, size: int) -> bytes:
    """Asks for the environments of a trace of matrices of size^4 x size^4, in a fixed order."""
    inputs = [[4 * s + k, 4 * ((s + 1) % sides) + k] for s in range(sides) for k in range(4)]
    path = []

    def join(left: int, right: int) -> int:
        path.append([left, right])
        return len(inputs) + len(path) - 1

    reduce(join, [reduce(join, range(4 * side, 4 * side + 4)) for side in range(sides)])
    options = {"environments": True, "path": path}
    return hostile.with_options(options, hostile.network(inputs, [], size))


def clauses(count: int, variables: int) -> bytes:
    """Each variable is an index on dozens of tensors."""
    rng = np.random.default_rng(0)
    inputs = [rng.choice(variables, 10, replace=False).tolist() for _ in range(count)]
    return hostile.with_options({"planning_seconds": 0.1}, hostile.network(inputs, [], 2))


def entries_that_share_a_stream(tensors: int) -> bytes:
    """Each inflates megabytes of empty blocks, to yield one number."""
    structure = json.dumps({"inputs": [[]] * tensors, "output": [], "size_dict": {}})
    scalar = hostile.npy("<f8", (), struct.pack("<d", 1.0))
    body, listing = b"", []
    for names, content, padding in (
        ([b"network.npy"], hostile.text(structure), b""),
        ([b"t%d.npy" % n for n in range(tensors)], scalar, b"\x02\x08\x20\x80\x00" * 400_000),
    ):
        packer = zlib.compressobj(wbits=-15)
        stream = padding + packer.compress(content) + packer.flush()
        facts = (0, 8, 0, 33, zlib.crc32(content), len(stream), len(content))
        for name in names:
            fields = (b"PK\1\2", 20, 20, *facts, len(name), *[0] * 5, len(body))
            listing.append(struct.pack("<4s6H3I5H2I", *fields) + name)
        body += struct.pack("<4s5H3I2H", b"PK\3\4", 20, *facts, len(names[0]), 0)
        body += names[0] + stream
    directory = b"".join(listing)
    counts = (len(listing), len(listing), len(directory), len(body), 0)
    return body + directory + struct.pack(hostile.END_RECORD, b"PK\5\6", 0, 0, *counts)


@pytest.mark.parametrize(
    ("make", "complaint"),
    [
        (lambda: ring_of_outer_products(4, 48), "makes a tensor of"),
        (lambda: ring_of_outer_products(250, 45), "makes a tensor of"),
        (lambda: clauses(4000, 660), "no order"),
        (lambda: entries_that_share_a_stream(500), "shares its bytes with another entry"),
    ],
    ids=["environments for millions of nodes", "many such", "hyper-indices", "overlapping entries"],
)
def test_a_costly_upload_is_refused_within_the_cap(cluster, make, complaint):
    with MemoryWatch(cluster.client().nodes()) as watch:
        reply = request(cluster, "POST", "/v1/jobs", content=make())
    assert_within_caps(watch)
    assert reply.status_code == 400
    assert complaint in reply.text


@pytest.mark.skipif(SANITIZED, reason="a sanitizer has its own operator new")
def test_planning_that_outgrows_its_estimate_is_refused_within_the_cap(cluster):
    with MemoryWatch(cluster.client().nodes()) as watch:
        reply = request(cluster, "POST", "/v1/jobs", content=clauses(6000, 1000))
    assert_within_caps(watch)
    assert reply.status_code == 400
    assert "planning this network takes over" in reply.text


def test_a_job_on_every_node_gives_one_up_to_plan_anothers(cluster):
    ada, bob = user_of(cluster, "ada"), user_of(cluster, "bob", patience=PATIENCE_SECONDS / 3)
    endless = submit(
        ada, real_strip(10, 60), min_slices=1 << 10, gang_size=NODES, planning_seconds=0.1
    )
    eventually(lambda: endless.status().steps_done)
    solve(bob, strip(4, 160), environments=True)
    steps = endless.status().steps_done
    eventually(lambda: endless.status().steps_done > steps)
    endless.cancel()


def test_large_networks_sent_to_one_node_of_a_full_cluster_are_all_accepted(cluster):
    client = cluster.client()
    endless = submit(
        client, real_strip(10, 60), min_slices=1 << 10, gang_size=NODES, planning_seconds=0.1
    )
    eventually(lambda: endless.status().steps_done)
    problem = strip(4, 160)
    as_network(problem.arrays, problem.inputs, problem.output, None).write(npz := io.BytesIO())
    body = hostile.with_options({"environments": True, "planning_seconds": 0.1}, npz.getvalue())

    def post(_: int) -> int:
        return request(cluster, "POST", "/v1/jobs", content=body).status_code

    try:
        assert for_each_seed(post, range(4), threads=4) == [200] * 4
    finally:
        for job in client.jobs():
            client.job(job.id).cancel()


def test_one_users_results_leave_room_for_anothers_job():
    with harrow.LocalCluster(NODES, memory="64MiB", disk=64 * MIB) as cluster:
        ada, bob = user_of(cluster, "ada"), user_of(cluster, "bob")
        vector, jobs = np.arange(1.0, 901), []

        def outer_product() -> None:
            jobs.append(ada.submit([vector, vector], ["a", "b"], "ab", verify=False))
            jobs[-1].result(PATIENCE_SECONDS)

        with pytest.raises(harrow.Refused, match="only half of the"):
            for _ in range(100):
                outer_product()
        matrix = np.ones((700, 700))
        assert bob.submit([matrix], ["ab"], "").result(PATIENCE_SECONDS).value == matrix.size
        for job in jobs[:3]:
            job.delete()
        outer_product()
