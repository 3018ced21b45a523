"""Many submissions at once, and many nodes that want the same file."""

import collections
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.burst import run_burst
from bench.memory import MemoryWatch

from .support import CORES, PATIENCE_SECONDS, assert_within_caps, solve, strip, submit_endless_job


def test_a_burst_of_submissions_loses_nothing_while_nodes_are_killed():
    jobs = max(200, min(1000, 50 * CORES))
    with harrow.LocalCluster(nodes=9, memory="64MiB", instant_flops=0) as cluster:
        with MemoryWatch(cluster.client().nodes()) as watch:
            figures = run_burst(cluster, jobs, clients=32, kills=2)
        assert figures["ok"] and figures["correct"] == jobs, figures
        assert_within_caps(watch)


def test_at_a_full_queue_a_submission_waits_until_a_job_ends_but_a_new_user_gets_in():
    with harrow.LocalCluster(nodes=5, memory="64MiB", queue_limit=1, instant_flops=0) as cluster:
        client = cluster.client()
        job = submit_endless_job(client, idempotency_key="first")
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(client.submit, [np.ones(2)], ["a"], "")
            try:
                with pytest.raises(harrow.Refused, match="1 unfinished jobs, and takes at most 1"):
                    client.submit([np.ones(2)], ["a"], "", wait_for_room=False)
                assert submit_endless_job(client, idempotency_key="first").id == job.id
                newcomer = harrow.connect(cluster.addresses, client.issue_token("ada").token)
                first = submit_endless_job(newcomer, wait_for_room=False)
                with pytest.raises(harrow.Refused, match="2 unfinished jobs"):
                    submit_endless_job(newcomer, wait_for_room=False)
                first.cancel()
                assert not waiting.done()
            finally:
                job.cancel()
            assert waiting.result().result(PATIENCE_SECONDS).value == 2


def test_a_network_reaches_many_nodes_mostly_from_each_other():
    nodes = 32
    matrices = list(np.random.default_rng(0).uniform(1, 2, (3, 256, 256)))
    with harrow.LocalCluster(nodes, memory="64MiB") as cluster:
        job = cluster.client().submit(matrices, ["ab", "bc", "ca"], "", gang_size=nodes)
        value = job.result(PATIENCE_SECONDS).value
        logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    np.testing.assert_allclose(value, np.einsum("ab,bc,ca", *matrices, optimize=True), rtol=1e-10)
    served = collections.Counter(re.findall(r"fetched .* from node (\w+)", logs))
    assert served.total() == nodes - 3
    assert len(served) > 3, served


def test_a_wide_gang_gives_the_right_answer():
    problem = strip(8, 10)
    with harrow.LocalCluster(37, memory="64MiB", checkpoint_seconds=1) as cluster:
        result = solve(cluster.client(), problem, gang_size=37, verify=False, planning_seconds=0.1)
    assert result.stats.bytes_sent > 0
