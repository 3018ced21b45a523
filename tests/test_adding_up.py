"""Adding up a job's sums is saved, like any other work."""

import os
import signal
from pathlib import Path

import numpy as np

import harrow

from .support import PATIENCE_SECONDS, eventually


def mentions(node: dict[str, str], job: harrow.Job, words: str) -> int:
    return Path(node["log"]).read_text().count(f"job {job.id}: {words}")


def kill_adder_midway(nodes: list[dict[str, str]], job: harrow.Job) -> bool:
    """False if that came too late. A whole assembly saves at least four times."""
    saved = "its total is saved"
    adder = eventually(lambda: [node for node in nodes if mentions(node, job, saved)])[0]
    process = int(Path(adder["pid_file"]).read_text())
    os.kill(process, signal.SIGSTOP)
    is_midway = mentions(adder, job, saved) < 4
    os.kill(process, signal.SIGKILL if is_midway else signal.SIGCONT)
    return is_midway


def test_another_node_goes_on_from_the_total_that_a_killed_one_had_saved() -> None:
    rng = np.random.default_rng(0)
    left, right = rng.uniform(size=(1024, 16)), rng.uniform(size=(16, 512))
    with harrow.LocalCluster(6, "64MiB", checkpoint_seconds=0.001, instant_flops=0) as cluster:
        client, nodes = cluster.client(), cluster.layout["nodes"]

        def interrupted_job() -> harrow.Job | None:
            job = client.submit([left, right], ["ik", "kj"], "ij", sliced_indices=["k"])
            return job if kill_adder_midway(nodes, job) else None

        job = eventually(interrupted_job)
        np.testing.assert_allclose(job.result(PATIENCE_SECONDS).value, left @ right, rtol=1e-12)
        assert any(mentions(node, job, "adding up goes on from task") for node in nodes)
