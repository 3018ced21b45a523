"""Bad input is refused by name, while the cluster's other jobs go on undisturbed."""

import io
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import harrow

from .support import request, solve, strip

A, B, C = np.ones((2, 3)), np.ones((3, 4)), np.ones((4, 2))
RING = ["ab", "bc", "ca"]


def with_entry(array, value):
    array = array.astype(complex)
    array[1, 1] = value
    return array


# By name: arrays, inputs, output, options, and what the refusal must say.
BAD_NETWORKS = {
    "mismatched sizes": ([A, B, B], RING, "", {}, r"t2\b.*size 3.*'c'.*size 4"),
    "mismatched diagonal": ([A], ["aa"], "a", {}, r"t0\b.*'a'"),
    "too few labels": ([A, B], ["ab", "b"], "", {}, r"tensor 1\b"),
    "too few arrays": ([A, B], RING, "", {}, "2 arrays.*3"),
    "no tensors": ([], [], "", {}, "no tensors"),
    "empty axis that is long elsewhere": ([np.ones(0), np.ones(1)], ["b", "b"], "", {}, "'b'"),
    "unknown output": ([A, B], ["ab", "bc"], ["a", "ghost"], {}, "'ghost'"),
    "repeated output": ([A, B], ["ab", "bc"], "aa", {}, "'a'"),
    "NaN": ([A, with_entry(B, np.nan), C], RING, "", {}, r"t1\b.*NaN"),
    "infinity": ([A, B, with_entry(C, complex(0, -np.inf))], RING, "", {}, r"t2\b.*infinity"),
    "not numbers": ([A, np.array(["x", "y", "z"])], ["ab", "b"], "", {}, r"tensor 1\b"),
    "path reuses a tensor": ([A, B, C], RING, "", {"optimize": [(0, 1), (1, 3)]}, "step 1"),
    "path out of range": ([A, B, C], RING, "", {"optimize": [(0, 9), (1, 2)]}, "step 0"),
    "path too short": ([A, B, C], RING, "", {"optimize": [(0, 1)]}, "leaves 2"),
    "unknown sliced index": ([A, B, C], RING, "", {"sliced_indices": ["ghost"]}, "ghost"),
    "result that no disk holds": ([np.ones(4096)] * 5, list("abcde"), "abcde", {}, r"\d"),
}


@pytest.fixture(scope="module", autouse=True)
def bystander(cluster):
    """Keeps a gang busy with real jobs, which must all be right without a single recovery."""
    finished, client, problem = threading.Event(), cluster.client(), strip(8, 30)

    def keep_busy():
        while not finished.is_set():
            assert solve(client, problem, gang_size=3).stats.recoveries == 0

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(keep_busy)
        yield
        finished.set()
        future.result()


@pytest.mark.parametrize("name", BAD_NETWORKS)
def test_a_bad_network_is_refused_with_its_fault(client, name):
    arrays, inputs, output, options, complaint = BAD_NETWORKS[name]
    with pytest.raises(harrow.Refused, match=complaint):
        client.submit(arrays, inputs, output, name=name, **options)
    assert not client.jobs(name=name)
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.contract(arrays, inputs, output, **options)


def test_a_job_that_can_never_fit_is_refused_with_the_figures(client):
    problem = strip(18, 60)
    with pytest.raises(harrow.Refused, match=r"\d.*[MGT]iB"):
        client.submit(problem.arrays, problem.inputs, problem.output, planning_seconds=1)


def npz(structure=None, **arrays) -> bytes:
    structure = structure or {"inputs": [["a", "b"]], "output": [], "size_dict": {"a": 2, "b": 3}}
    file = io.BytesIO()
    np.savez(file, network=json.dumps(structure), **arrays)
    return file.getvalue()


GOOD = npz(t0=A)
PAIR = npz({"inputs": [["a"], ["a"]], "output": [], "size_dict": {"a": 3}}, t0=A[0], t1=A[0])
BAD_BODIES = {
    "empty": (b"", ""),
    "junk": (bytes(range(256)) * 1000, "npz"),
    "truncated": (GOOD[: len(GOOD) // 2], "truncated"),
    "damaged": (GOOD.replace(A.tobytes(), (2 * A).tobytes()), "t0"),
    "missing array": (npz(), "t0"),
    "pickled array": (npz(t0=A.astype(object)), "t0"),
    "missing size": (npz({"inputs": [["a", "b"]], "output": [], "size_dict": {}}, t0=A), "'a'"),
    "options not JSON": (b"{oops\n" + GOOD, ""),
    "unknown option": (b'{"colour": "red"}\n' + GOOD, "colour"),
    "empty axis": (
        npz({"inputs": [["b"]], "output": [], "size_dict": {"b": 0}}, t0=A[0, :0]),
        "'b'",
    ),
    "option of the wrong type": (b'{"min_slices": "many"}\n' + GOOD, "min_slices"),
    "path with a loop": (b'{"path": [[0, 2]]}\n' + PAIR, "path"),
    "path with a repeat": (b'{"path": [[0, 0]]}\n' + PAIR, "path"),
    "path too long": (b'{"path": [[0, 1], [2, 0]]}\n' + PAIR, "path"),
}


@pytest.mark.parametrize("name", BAD_BODIES)
def test_a_bad_upload_is_refused_with_its_fault(cluster, name):
    body, complaint = BAD_BODIES[name]
    replies = (request(cluster, "POST", "/v1/jobs", node, content=body) for node in range(13))
    reply = next(reply for reply in replies if reply.status_code != 429)
    assert reply.status_code == 400
    assert complaint in reply.json()["error"]
