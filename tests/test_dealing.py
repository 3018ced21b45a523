"""A gang with one member to a host hands blocks from a slow member to the others as it goes."""

import os
import signal
from pathlib import Path

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow

from .support import PATIENCE_SECONDS, assert_right, eventually, strip, submit
from .test_eigenvalues import ising, kaufman
from .test_first_voters import cut_power, running
from .test_following import with_flags

RATES = {"core_flops": 1e8, "network_rate": 1e9, "disk_rate": 1e9, "instant_flops": 0}


@pytest.fixture
def hosts(request):
    """Each node is held to the test's flops a second, and the last to a third of them."""
    flops = request.param
    settings = {"threads": 1, "max_flops": flops, "checkpoint_seconds": 3, **RATES}
    with harrow.LocalCluster(6, "128MiB", **settings) as cluster:
        cut_power(cluster)
        *sound, slow = nodes = cluster.layout["nodes"]
        commands = [*map(with_flags, sound), with_flags(slow, max_flops=flops / 3)]
        pairs = zip(commands, nodes, strict=True)
        with running([[*command, "--host", node["id"]] for command, node in pairs]):
            client = cluster.client()
            eventually(lambda: len({node.host for node in client.nodes() if node.alive}) == 6)
            yield cluster


def has_dealt(cluster):
    return any("has dealt" in Path(node["log"]).read_text() for node in cluster.layout["nodes"])


@pytest.mark.parametrize("hosts", [2e8], indirect=True)
def test_a_slow_member_is_relieved_and_a_later_checkpoint_outlives_the_gang(hosts):
    client, problem, slow = hosts.client(), strip(8, 60), hosts.layout["nodes"][-1]["id"]
    job = submit(client, problem, gang_size=6, symmetry=False, verify=False)
    [first] = eventually(lambda: job.status().gangs)
    [gang] = eventually(lambda: [gang for gang in job.status().gangs if gang.shares])
    assert gang.epoch == first.epoch
    assert gang.shares[gang.nodes.index(slow)] == min(gang.shares)
    step = gang.current_step
    eventually(lambda: any(one.checkpoint_step > step for one in job.status().gangs))

    os.kill(next(node.pid for node in client.nodes() if node.id == slow), signal.SIGKILL)
    [resumed] = eventually(lambda: [gang for gang in job.status().gangs if gang.resumed_at])
    assert resumed.resumed_at > step
    assert_right(problem, job.result(PATIENCE_SECONDS))


@pytest.mark.parametrize("hosts", [1e7], indirect=True)
def test_the_basis_of_a_search_for_eigenvalues_changes_hands(hosts):
    found = ising(16).eigenvalues(2, client=hosts.client(), gang_size=6)
    assert found.log().real == pytest.approx(kaufman(16)[:2], rel=1e-10)
    assert has_dealt(hosts)


@pytest.mark.parametrize("hosts", [1e8], indirect=True)
def test_the_state_of_a_quench_changes_hands(hosts):
    qubits, steps = 17, 12
    step = qtn.Circuit(qubits)
    step.apply_gates([("RX", 0.3, qubit) for qubit in range(qubits)])
    step.apply_gates([("RXX", 0.4, qubit, (qubit + 1) % qubits) for qubit in range(qubits)])
    means = harrow.evolve("0" * qubits, step, steps, {3: "Z"}, hosts.client(), gang_size=6)
    count = np.arange(steps + 1)
    assert np.allclose(means.value[:, 0], np.cos(0.3 * count) * np.cos(0.4 * count) ** 2, 0, 1e-10)
    assert has_dealt(hosts)
