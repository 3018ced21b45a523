"""Disks that damage what was just written, or have no room, under a running cluster."""

import contextlib
import hashlib
import io
import json
import os
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.workloads.disguise import gaussian

from .support import PATIENCE_SECONDS, assert_right, eventually, request, strip, submit
from .test_care import restart
from .test_identity import newcomer

LARGE_FILE_BYTES = 1 << 20
SIDE = 1500  # Of a result large enough to be caught while it is written.


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        yield cluster


def leaf_files(scratch: Path) -> list[Path]:
    return [file for file in scratch.glob("harrow-*/leaves") if file.stat().st_size]


def sums(scratch: Path) -> list[Path]:
    return [file for file in scratch.glob("[0-9]*") if file.stat().st_size > LARGE_FILE_BYTES]


def uploads(scratch: Path) -> list[Path]:
    """One that has begun to arrive."""

    def is_archive(file: Path) -> bool:
        with file.open("rb") as opened:
            return opened.read(2) == b"PK"

    return [file for file in sums(scratch) if is_archive(file)]


def results(scratch: Path) -> list[Path]:
    """One that is still being written, beside the total that it is made from."""
    files = sums(scratch) if any(scratch.glob("harrow-*/total")) else []
    return [file for file in files if file.stat().st_size < 16 * SIDE**2]


@contextlib.contextmanager
def damage_once(cluster: harrow.LocalCluster, find: Callable[[Path], list[Path]]) -> Iterator[None]:
    """Flips a bit in the first such file to appear in any node's scratch folder."""
    folders = [Path(node["data"], "store", "scratch") for node in cluster.layout["nodes"]]
    over, damaged = threading.Event(), threading.Event()

    def watch() -> None:
        while not over.wait(0.001):
            with contextlib.suppress(FileNotFoundError):
                for path in (path for folder in folders for path in find(folder)):
                    with path.open("r+b") as file:
                        (byte,) = os.pread(file.fileno(), 1, 6)
                        os.pwrite(file.fileno(), bytes([byte ^ 8]), 6)
                    return damaged.set()

    threading.Thread(target=watch).start()
    try:
        yield
    finally:
        over.set()
    assert damaged.is_set(), "no such file was seen"


def test_leaves_damaged_during_planning_are_not_accepted(cluster, client):
    problem = strip(6, 20)
    with damage_once(cluster, leaf_files):
        job = submit(client, problem, planning_seconds=1)
    assert_right(problem, job.result(PATIENCE_SECONDS))


@pytest.mark.parametrize("find", [uploads, leaf_files])
def test_a_node_whose_disk_damages_a_submission_sends_the_client_elsewhere(cluster, find):
    structure = {"inputs": [["a"]], "output": [], "size_dict": {"a": SIDE**2}}
    np.savez(npz := io.BytesIO(), network=json.dumps(structure), t0=np.ones(SIDE**2, complex))
    headers = {
        "Authorization": f"Bearer {cluster.token}",
        "Harrow-SHA256": hashlib.sha256(npz.getvalue()).hexdigest(),
    }
    with damage_once(cluster, find):
        reply = request(cluster, "POST", "/v1/jobs", headers=headers, content=npz.getvalue())
    assert reply.status_code == 503, reply.text


@pytest.mark.parametrize("find", [sums, results])
def test_a_file_damaged_before_it_is_stored_is_made_again(cluster, client, find):
    vector = np.arange(1.0, SIDE + 1)
    with damage_once(cluster, find):
        result = client.submit([vector, vector], ["a", "b"], "ab").result(PATIENCE_SECONDS)
    np.testing.assert_array_equal(result.value, np.outer(vector, vector))


def lose_writes(path: Path, size: int) -> bool:
    """Puts a sum of this size back to an earlier version, if it is being added to."""
    with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b", 0) as file:
        earlier = file.read()
        if size < len(earlier) < 1.05 * size:
            time.sleep(0.01)
            if os.pread(file.fileno(), len(earlier), 0) != earlier:
                os.pwrite(file.fileno(), earlier, 0)
                return path.exists()
    return False


def test_a_disk_that_loses_writes_to_a_running_sum_drops_no_slice(cluster, client):
    random = np.random.default_rng(0)
    a, b, w, v = (random.random((256, columns)) for columns in (256, 256, 4096, 4096))
    path = [(1, 2), (4, 3), (0, 5)]
    job = client.submit(
        [a, w, v, b], ["ik", "ks", "js", "kj"], "ij", optimize=path, sliced_indices=["s"]
    )
    folders = [Path(node["data"], "store", "scratch") for node in cluster.layout["nodes"]]
    while not any(lose_writes(file, a.nbytes) for one in folders for file in one.iterdir()):
        assert not job.status().ended, "no sum was seen to change"
    np.testing.assert_allclose(job.result(PATIENCE_SECONDS).value, a @ (b * (w @ v.T)), rtol=1e-10)


def test_a_result_that_no_disk_could_hold_is_refused_before_it_fills_them():
    with harrow.LocalCluster(nodes=5, memory="64MiB", disk="64MiB") as small:
        client = small.client()
        with pytest.raises(harrow.Refused, match=r"result .*64 TiB.*largest .*64 MiB"):
            client.submit([np.ones(64)] * 7, "abcdefg", "abcdefg")
        assert not client.jobs()
        fitting = client.submit([np.ones(64)] * 3, "abc", "abc")
        assert fitting.result(PATIENCE_SECONDS).value.sum() == 64**3


def test_a_result_is_refused_if_it_would_fit_the_disks_only_without_its_sums():
    with harrow.LocalCluster(nodes=5, memory="64MiB", disk="160MiB") as small:
        with pytest.raises(harrow.Refused, match=r"result .*64 MiB.*sums.*largest has 160 MiB"):
            small.client().submit([1j * np.ones(2048)] * 2, "ab", "ab")
        assert not small.client().jobs()


def test_a_job_gets_fewer_ranges_if_their_sums_would_fill_the_disks():
    """Each sum takes 4 MiB. Sixteen of them would fill the disk of the node that adds them up."""
    left, right = gaussian(np.random.default_rng(0), 2, 512, 64)
    with harrow.LocalCluster(nodes=5, memory="64MiB", disk="64MiB") as small:
        job = small.client().submit([left, right], ["ak", "bk"], "ab", sliced_indices=["k"])
        result = job.result(PATIENCE_SECONDS)
    np.testing.assert_allclose(result.value, left @ right.T, atol=1e-10)


def test_a_node_whose_disk_takes_nothing_lists_all_jobs_in_shorter_pages():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as own:
        client = own.client("n0", patience=5)
        ids = [client.submit([np.ones(2)], ["a"], "", name=200 * "x").id for _ in range(100)]
        scratch = Path(own.layout["nodes"][0]["data"], "store", "scratch")
        while scratch.is_dir():  # The node may make it again at once.
            scratch.rename(scratch.with_name(f"aside-{time.monotonic_ns()}"))
            scratch.touch()
        assert request(own, "GET", "/v1/jobs").status_code == 503
        assert [job.id for job in client.jobs()] == ids


def test_what_only_the_planners_disk_holds_keeps_no_job_waiting():
    settings = {"disk": "64MiB", "max_flops": 1e6, "instant_flops": 0}
    with harrow.LocalCluster(nodes=5, memory="64MiB", **settings) as cluster:
        node = newcomer(cluster, "large", 1, id="large", disk="256MiB")
        restart(node)
        eventually(lambda: sum(one.alive for one in cluster.client().nodes()) == 6)
        with Path(node["data"], "store", "other-files").open("wb") as file:
            file.truncate(100 << 20)
        client = harrow.connect([node["address"]], cluster.token, pinned=True)

        long, vector = strip(8, 100), np.arange(1000.0)
        arrays, inputs = [*long.arrays, vector], [*long.inputs, ["open"]]
        first = client.submit(arrays, inputs, ["open"], gang_size=1, planning_seconds=0.1)
        eventually(lambda: first.status().gangs)
        second = client.submit([vector], ["a"], "a")
        eventually(lambda: (status := second.status()).ended or "for disk" in status.reason)
        assert second.status().state == "done"
