"""One job gives a network's value and its derivative by every tensor."""

import math
import os
import re
import signal
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.memory import MemoryWatch
from bench.workloads.disguise import gaussian
from bench.workloads.lattice import Lattice
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe

from .holding import held_job
from .networks import BULKY, SMALL, WIDE, closed_network, contract_with_numpy
from .support import (
    CORES,
    PATIENCE_SECONDS,
    assert_right,
    assert_within_caps,
    contract,
    eventually,
    for_each_seed,
    real_strip,
    strip,
    submit,
    submit_endless_job,
)

THREADS = min(CORES, 4)


def assert_environments_right(problem: Problem, result: harrow.Result, most: int = 100) -> None:
    """The value is linear in each tensor, so a random one in its place tests its derivative."""
    assert_right(problem, result)
    assert [one.mantissa.shape for one in result.environments] == [a.shape for a in problem.arrays]
    rng = np.random.default_rng(0)
    for number in rng.permutation(len(problem.arrays))[:most]:
        arrays = list(problem.arrays)
        arrays[number] = np.array(gaussian(rng, *arrays[number].shape))
        terms = result.environments[number].value * arrays[number]
        expected = contract_with_numpy(replace(problem, arrays=arrays))
        assert abs(terms.sum() - expected) <= 1e-10 * np.linalg.norm(terms), f"tensor {number}"


def assert_each_gives_the_value(problem: Problem, result: harrow.Result) -> None:
    """For networks too large for numpy: every environment times its own tensor is the value."""
    assert_right(problem, result)
    for array, environment in zip(problem.arrays, result.environments, strict=True):
        assert environment.assurance == result.assurance
        total = np.asarray(np.sum(environment.mantissa * array))
        assert problem.reference.error_of(total, environment.exp2) < 1e-10


def test_random_networks_have_the_right_environments_on_this_machine():
    def check(seed: int) -> None:
        problem = closed_network(seed, WIDE if seed % 8 == 0 else SMALL)
        result = contract(problem, environments=True, threads=1 + seed % 3, planning_seconds=0)
        assert_environments_right(problem, result, most=6)

    for_each_seed(check, range(80), THREADS)


def test_random_networks_have_the_right_environments_in_slices_on_odd_gangs(client):
    def check(seed: int) -> None:
        problem = closed_network(seed, [SMALL, WIDE, SMALL, BULKY, SMALL][seed % 5])
        slices = min(1 + seed % 4 * 3, math.prod(problem.size_dict.values()))
        options = {"gang_size": [2, 3, 5][seed % 3], "min_slices": slices, "planning_seconds": 0}
        job = submit(client, problem, environments=True, **options)
        assert_environments_right(problem, job.result(PATIENCE_SECONDS), most=3)

    for_each_seed(check, range(100, 130), THREADS)


def test_fat_steps_have_the_right_environments(client):
    a, b, c = gaussian(np.random.default_rng(0), 3, 840, 840)
    job = client.submit([a, b, c], ["ij", "jk", "ki"], (), environments=True, gang_size=5)
    environments = job.result(PATIENCE_SECONDS).environments
    for environment, expected in zip(environments, [b @ c, c @ a, a @ b], strict=True):
        np.testing.assert_allclose(environment.value, expected.T, atol=1e-9)
    assert environments[1].labels == ("j", "k")


def test_each_environment_has_its_own_exponent():
    arrays = [np.full(2, 1e300), np.full(2, 1e300), np.full(2, 1e-300)]
    result = harrow.contract(arrays, ["a"] * 3, (), environments=True)
    assert [one.log10()[0] for one in result.environments] == pytest.approx([0, 0, 600])


def test_a_complex_norm_gives_the_environments_of_its_own_tensors():
    problem = Recipe("plain", Lattice("square", 8, 30), plain=True).make(seed=0)
    assert_each_gives_the_value(problem, contract(problem, environments=True, verify=False))


@pytest.mark.usefixtures("in_doubles")
def test_an_environment_that_has_lost_its_digits_raises_inexact_though_the_value_has_not():
    rng = np.random.default_rng(0)
    a, b = rng.standard_normal((2, 64))
    b -= a * (a @ b) / (a @ a) * (1 - 1e-11)
    # A factor of 0 makes the value exact, and is the only tensor whose environment is a.b.
    with pytest.raises(harrow.Inexact) as alarm:
        harrow.contract([np.array(0.0), a, b], ["", "i", "i"], (), environments=True)
    assert alarm.value.result.value == 0
    errors = [one.error_estimate for one in alarm.value.result.environments]
    assert errors[0] > 1e-10 > max(errors[1:])


def test_open_indices_and_too_little_memory_are_refused_with_the_figures():
    with pytest.raises(harrow.Refused, match="has 1 open"):
        harrow.contract([np.ones(2)], ["a"], "a", environments=True)
    problem = strip(11, 30)
    structure, cluster = (problem.inputs, (), problem.size_dict), {"nodes": 9, "memory": "64MiB"}
    path = harrow.plan(*structure, **cluster).ssa_path
    with pytest.raises(harrow.Refused, match=r"\d+ such nodes would fit it"):
        harrow.plan(*structure, **cluster, optimize=path, environments=True)


def test_a_plan_keeps_snapshots_on_disk_within_its_budget():
    problem = strip(10, 60)
    structure = (problem.inputs, (), problem.size_dict)
    options = {"nodes": 6, "memory": "128MiB", "environments": True}
    options["optimize"] = harrow.plan(*structure, nodes=6, memory="128MiB").ssa_path
    without, with_disk = (harrow.plan(*structure, **options, disk=d) for d in (None, "512MiB"))
    assert with_disk.flops < without.flops
    assert with_disk.checkpoints_fit
    assert without.node_disk_bytes < with_disk.node_disk_bytes <= 512 << 20


def test_a_long_sweep_computes_again_what_it_cannot_keep():
    problem = strip(8, 40)
    once = contract(problem, verify=False).stats.flops
    roomy = contract(problem, environments=True, verify=False, memory="2GiB", threads=1)
    tight = contract(problem, environments=True, verify=False, memory="80MiB", threads=1)
    assert roomy.stats.flops < 4.5 * once
    assert roomy.stats.flops < tight.stats.flops < 10 * once
    assert tight.stats.peak_node_bytes <= 80 << 20
    assert_each_gives_the_value(problem, tight)


def test_a_node_plans_a_large_job_in_the_memory_that_its_gang_leaves_free():
    """Its reserve is 10 MiB, and these 1,280 tensors are allowed 19."""
    with harrow.LocalCluster(5, "64MiB") as cluster, cluster.client() as client:
        endless = submit_endless_job(client)
        eventually(lambda: sum(len(gang.nodes) for gang in endless.status().gangs) == 5)
        with MemoryWatch(client.nodes()) as watch:
            problem = strip(8, 80)
            job = submit(cluster.client(client.nodes()[0].id), problem, environments=True)
        assert not endless.status().ended
        endless.cancel()
        assert_each_gives_the_value(problem, job.result(PATIENCE_SECONDS))
        assert_within_caps(watch)


def steps_resumed_from(cluster: harrow.LocalCluster) -> list[int]:
    logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    return list(map(int, re.findall(r"has resumed from step (\d+)", logs)))


# With no checkpoint, the snapshots that die with the node have to be computed again.
@pytest.mark.parametrize(
    ("checkpoint_seconds", "position"), [(0.05, "checkpoint_step"), (1e6, "current_step")]
)
def test_a_node_killed_in_the_backward_sweep_costs_only_the_work_since_a_checkpoint(
    checkpoint_seconds, position
):
    # Its snapshots do not all fit, and it has the work for hundreds of a hold's moves.
    problem = real_strip(9, 40)
    with harrow.LocalCluster(7, "64MiB", checkpoint_seconds=checkpoint_seconds) as cluster:
        client = cluster.client()
        nodes = client.nodes()
        with MemoryWatch(nodes) as watch:
            job = submit(client, problem, environments=True, gang_size=3, verify=False)

            def in_backward_sweep() -> list:
                gangs = job.status().gangs
                return [g for g in gangs if getattr(g, position) > 1.25 * len(problem.arrays)]

            with held_job(nodes) as hold:
                [gang] = hold.advance_until(in_backward_sweep)
                before = Counter(steps_resumed_from(cluster))
                # The first member also has the sums of the environments so far.
                [victim] = [node for node in nodes if node.id == gang.nodes[0]]
                os.killpg(victim.pid, signal.SIGKILL)
            result = job.result(PATIENCE_SECONDS)
        since = Counter(steps_resumed_from(cluster)) - before
        assert since and min(since) >= gang.checkpoint_step
        assert result.stats.recoveries >= 1
        eventually(lambda: [node.id for node in client.nodes() if not node.alive] == [victim.id])
        assert_each_gives_the_value(problem, result)
        assert_within_caps(watch)
