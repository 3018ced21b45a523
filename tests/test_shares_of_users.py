"""One user's tensors, downloads and records of jobs keep no other user's job out.

The last takes some hundred jobs, and is tried by `python -m tests.test_shares_of_users`.
"""

import io
import itertools
import json
import os
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually, request, strip
from .test_bounded_acceptance import MIB, user_of


def submit_anothers_job(cluster: harrow.LocalCluster) -> harrow.Job:
    bob = user_of(cluster, "bob", patience=PATIENCE_SECONDS)
    return bob.submit([np.ones((900, 900))], ["ab"], "")


def test_one_users_tensors_leave_room_for_anothers_job():
    nodes, problem = 8, strip(6, 30)
    with harrow.LocalCluster(nodes, memory="64MiB", disk=96 * MIB) as cluster:
        token = cluster.client().issue_token("ada").token
        packed, zeros = io.BytesIO(), np.zeros(80 * MIB // 16, complex)
        structure = {"inputs": [["a"]], "output": [], "size_dict": {"a": zeros.size}}
        np.savez_compressed(packed, network=json.dumps(structure), t0=zeros)
        headers = {"Authorization": f"Bearer {token}"}

        def is_turned_away() -> bool:
            reply = request(cluster, "POST", "/v1/jobs", content=packed.getvalue(), headers=headers)
            assert reply.status_code in (429, 503)
            return "free for them" in reply.text

        eventually(is_turned_away)
        ada = harrow.connect(cluster.addresses, token)
        ballast = np.full((64, 128, 128), 1j)  # 16 MiB, which every member will hold.
        with pytest.raises(harrow.Refused, match="only half of the"):
            for _ in range(4):
                ada.submit(
                    [*problem.arrays, ballast],
                    [*problem.inputs, ["x", "y", "z"]],
                    problem.output,
                    min_slices=1 << 24,
                    gang_size=nodes,
                    planning_seconds=0.1,
                )
        submit_anothers_job(cluster)


def test_one_users_downloads_leave_room_for_anothers_job():
    nodes = 8
    with harrow.LocalCluster(nodes, memory="64MiB", disk=96 * MIB) as cluster:
        token = cluster.client().issue_token("ada").token
        ada, vector, jobs = harrow.connect(cluster.addresses, token), np.arange(1.0, 1001), []
        with pytest.raises(harrow.Refused, match="only half of the"):
            for _ in range(100):
                jobs.append(
                    ada.submit([vector, vector], ["a", "b"], "ab", verify=False, gang_size=1)
                )
                jobs[-1].wait(PATIENCE_SECONDS)
        headers = {"Authorization": f"Bearer {token}"}
        for job, node in itertools.product(jobs, range(nodes)):
            reply = request(cluster, "GET", f"/v1/jobs/{job.id}/result", node, headers=headers)
            assert reply.status_code in (200, 503)
        matrix = np.random.default_rng(0).random((1000, 1000))
        bob = user_of(cluster, "bob", patience=PATIENCE_SECONDS / 3)
        total = bob.submit([matrix], ["ab"], "").result(PATIENCE_SECONDS).value
        assert total == pytest.approx(matrix.sum())
        for job in jobs:
            assert (job.result(PATIENCE_SECONDS).value == np.outer(vector, vector)).all()


def fill_a_small_ledger(programs: Path) -> None:
    etcd = programs / "etcd"
    etcd.write_text(
        f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes={3 * MIB}\n'
    )
    etcd.chmod(0o755)
    os.environ["PATH"] = f"{programs}:{os.environ['PATH']}"
    with harrow.LocalCluster(5, memory="64MiB") as cluster:
        ada, bob, vector = user_of(cluster, "ada"), user_of(cluster, "bob"), np.ones(200)
        with pytest.raises(harrow.Refused, match="one user may have only as much as is free"):
            for _ in range(5000):
                ada.submit([vector], ["a"], "a", name=200 * "x").wait(PATIENCE_SECONDS)
        assert bob.submit([vector], ["a"], "").result(PATIENCE_SECONDS).value == vector.size


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        fill_a_small_ledger(Path(folder))
    print("one user was refused, and another's job ran")
