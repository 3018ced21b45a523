"""Hostile uploads are refused by name, and cost a node no more memory than it has to spare."""

import re
import zipfile
from itertools import repeat

import pytest

import harrow
from bench.memory import MemoryWatch

from . import hostile
from .hostile import archive, filled, listed, network, npy, ring, text, with_options, zip64
from .support import assert_within_caps, eventually, request, solve, strip

MIB = 1 << 20
EMPTY_FIELDS = b"\x99\x99\0\0" * 1000

# By name: what makes the body, and what the refusal must say.
UPLOADS = {
    "structure bomb": (lambda: archive({"network": text(" " * 100 * MIB)}), "`network`.*100 MiB"),
    "wide text bomb": (
        lambda: archive(
            {"network": npy("<U20000000", (), "\U0001f600".encode("utf-32-le") * 20_000_000)}
        ),
        "`network`.*the limit is",
    ),
    "header bomb": (lambda: archive({"network": b"\x93NUMPY\2\0" + b"\xff" * MIB}), "header"),
    "value bomb": (lambda: network([["a", "b"]], [], 1 << 24), "tensors take 4.* PiB"),
    "costly compression": (lambda: ring(method=zipfile.ZIP_BZIP2), "compress"),
    "a million entries": (lambda: listed(1 << 20), "list of arrays"),
    "a million entries in zip64": (
        lambda: zip64(hostile.directory(1 << 20), 1 << 20, plain_size=100),
        "list of arrays",
    ),
    "zip64 that only claims entries": (
        lambda: zip64(bytes(100), 1 << 25, plain_size=100),
        "list of arrays",
    ),
    "entries behind a decoy": (
        lambda: listed(1 << 20) + hostile.end_record(0, 0),
        "list of arrays",
    ),
    "entries full of extra fields": (lambda: listed(2000, EMPTY_FIELDS), "list of arrays"),
    "sizes beyond 64 bits": (lambda: network([["a"]], [], 1 << 70), "size of index 'a'"),
    "a product beyond 64 bits": (lambda: network([list("abcd")], [], 1 << 16), "tensors take"),
    "a product beyond a double": (lambda: network([[*range(60)]], [], 1 << 40), "tensors take"),
    "a shape beyond 64 bits": (
        lambda: archive({"network": npy("|u1", (1 << 64,), b"")}),
        "`network` has a malformed header",
    ),
    "thousands of axes": (lambda: network([[*range(9000)]], [], 1), "t0 has 9000 axes"),
    "thousands of open indices": (
        lambda: network([[i] for i in range(3000)], [*range(3000)], 1),
        "output has 3000",
    ),
    "too many tensors to plan": (lambda: ring(45_000), "planning 45000 tensors"),
    "too many modes to plan": (
        lambda: network([[i] for i in range(40_000)], [], 4096),
        "planning 40000 tensors",
    ),
    "enormous min_slices": (lambda: with_options({"min_slices": 2**64 - 1}), "slices"),
    "min_slices beyond 64 bits": (lambda: with_options({"min_slices": 2**64}), "min_slices"),
    "enormous gang": (lambda: with_options({"gang_size": 2**32 - 1}), "gang"),
    "a long path": (lambda: with_options({"path": [[0, 1]] * 50_000}), "path"),
    "an enormous path": (lambda: with_options({"path": [[0, 1]] * 3_000_000}), "options"),
    "a path of half steps": (lambda: with_options({"path": [[0]] * 75_000}), "path"),
    "a flat path": (lambda: with_options({"path": [0] * 150_000}), "options"),
    "a path of objects": (lambda: with_options({"path": [{}, 0] * 60_000}), "options"),
    "options of tabs": (lambda: with_options(filled("{", repeat("\t"), "x", 300_000)), "options"),
}

# Structures that take the most memory for their length: a head, the nth part, and a tail.
STRUCTURES = {
    "tensors": ('{"inputs":[', lambda n: "[],", '[]],"output":[]}'),
    "labels": ('{"inputs":[[', lambda n: f"{n},", "0]]}"),
    "sizes": ('{"size_dict":{', lambda n: f'"{n:x}":1,', '"":1}}'),
    "outputs": ('{"output":[', lambda n: "0,", "0]}"),
    "one label": ('{"inputs":[["', lambda n: "x" * 100, '"]],"output":[]}'),
    "line breaks": ("{", lambda n: "\n" * 100, "oops"),
}


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        # While a node times its rates it has lent its memory, and rightly answers 429.
        eventually(lambda: all(node.rates for node in cluster.client().nodes()))
        bomb = UPLOADS["structure bomb"][0]()
        eventually(lambda: request(cluster, "POST", "/v1/jobs", content=bomb).status_code != 429)
        yield cluster
        solve(cluster.client(), strip(5, 10))


def refusal(cluster: harrow.LocalCluster, body: bytes) -> str:
    with MemoryWatch(cluster.client().nodes()) as watch:
        reply = request(cluster, "POST", "/v1/jobs", content=body)
    assert_within_caps(watch)
    assert reply.status_code == 400, reply.text
    return reply.json()["error"]


@pytest.mark.parametrize("name", UPLOADS)
def test_a_hostile_upload_is_refused_by_name_within_the_cap(cluster, name):
    make, complaint = UPLOADS[name]
    assert re.search(complaint, refusal(cluster, make()))


@pytest.mark.parametrize("length", [5_000_000, 20_000_000])
@pytest.mark.parametrize("name", STRUCTURES)
def test_a_structure_of_millions_of_parts_is_refused_within_the_cap(cluster, name, length):
    error = refusal(cluster, hostile.structure_of(*STRUCTURES[name], length))
    assert re.search("network.*the limit is", error)
