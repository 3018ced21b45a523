"""What it takes for a small trial to be sent in 48 bits: slow links, and many exchanges."""

import contextlib
import ipaddress
import itertools
import math
import subprocess
import time
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from numpy.random import Generator

import harrow

from ..workloads.problem import Problem
from .plain_numpy import Tensor, sweep_path

TRAFFIC_PER_LEAF = 600  # Harrow narrows only a job that sends far more than its input.
TURN = np.kron([[1, 1], [1, -1]], [[1, 1], [1, -1]]).reshape(2, 2, 2, 2) / 2


@contextlib.contextmanager
def cluster_of_two_hosts() -> Iterator[harrow.LocalCluster]:
    with harrow.LocalCluster(5, "128MiB", threads=1, core_flops=3e10, network_rate=2e7) as cluster:
        last, home = cluster.layout["nodes"][-1], cluster.directory / "nodes" / "far"
        ip, port = last["address"].split(":")
        home.mkdir()
        command = [*last["command"], "--host", "another-host"]
        own = {"--id": "far", "--address": f"{ipaddress.ip_address(ip) + 1}:{port}"}
        own |= {"--data": f"{home}/data", "--log": f"{home}/log", "--pid-file": f"{home}/pid"}
        for flag, value in own.items():
            command[command.index(flag) + 1] = value
        node = subprocess.Popen(command, process_group=0)  # It is taken down with the cluster.
        with cluster.client() as client:
            while len(client.nodes()) < 6:
                if node.poll() is not None:
                    raise RuntimeError(f"the sixth node ended with code {node.returncode}")
                time.sleep(0.2)
        yield cluster


def with_exchanges(problem: Problem, width: float, rng: Generator) -> Problem:
    """Adds a ring of qubits whose value is exactly 1. Rows of gates on it lie all along the sweep.

    Each row turns each qubit twice, which leaves it as it was. Its last gate also has one of the
    problem's open bonds, or the planner would put all the rows together.
    """
    rows = min(max(len(problem.arrays) // 3, 12), 48)
    leaves = sum(array.size for array in problem.arrays) + 200 * rows
    qubits = max(round(math.log2(TRAFFIC_PER_LEAF * leaves / rows) - width), 6)
    starts = [np.array([1.0, rng.integers(-1, 2)]) for _ in range(qubits)]
    wires = [("ring", qubit, 0) for qubit in range(qubits)]
    tensors: list[Tensor] = [(start, (wire,)) for start, wire in zip(starts, wires, strict=True)]
    sizes, cuts = problem.size_dict, np.linspace(0, len(problem.arrays), rows + 1).astype(int)
    for first, cut in itertools.pairwise(cuts):
        tensors += zip(problem.arrays[first:cut], problem.inputs[first:cut], strict=True)
        for qubit in range(qubits):
            before = wires[qubit - 1], wires[qubit]
            wires[qubit - 1], wires[qubit] = ((ring, q, turns + 1) for ring, q, turns in before)
            tensors.append((TURN, (*before, wires[qubit - 1], wires[qubit])))
        later = set().union(*problem.inputs[cut:])
        earlier = itertools.chain(*problem.inputs[:cut])
        if bonds := [label for label in earlier if label in later and sizes[label] <= 16]:
            bond = bonds[rng.integers(len(bonds))]
            tensors[-1] = np.stack([TURN] * sizes[bond]), (bond, *tensors[-1][1])
    tensors += [(end / (end @ end), (wire,)) for end, wire in zip(starts, wires, strict=True)]
    arrays, inputs = map(list, zip(*tensors, strict=True))
    return replace(problem, arrays=arrays, inputs=inputs, ssa_path=sweep_path(len(arrays)))
