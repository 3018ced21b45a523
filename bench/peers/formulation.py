"""The workloads as an expert would hand them to a library that does one pairwise step at a time.

Such a library pays several passes over memory for each step, so small tensors are first merged
into operands of a chosen size. The networks are the generators' own, before shuffling, so the order
is known and the answer can be checked.
"""

import math
from collections import defaultdict
from dataclasses import replace

import cotengra
import numpy as np

from ..workloads.chain import Chain, matrix_chain
from ..workloads.circuit import Grid, circuit_amplitude
from ..workloads.lattice import Lattice
from ..workloads.peps import TENSOR_SCALE, peps_norm, plain_peps_norm
from ..workloads.problem import Problem
from ..workloads.standard import Shape
from .merging import merge_groups


def formulate(shape: Shape, seed: int, operand_elements: int, real: bool = False) -> Problem:
    """The network with a path. `real` makes a lattice real, as `bench/run --real` does."""
    rng = np.random.default_rng(seed)
    match shape:
        case Chain():
            return matrix_chain(shape, rng)
        case Lattice():
            problem = _sites(
                plain_peps_norm(shape, rng, real=True) if real else peps_norm(shape, rng)
            )
            after = [{site - 1} - {-1} for site in range(len(problem.inputs))]
        case Grid():
            problem = _gates(circuit_amplitude(shape, rng))
            after = _earlier_neighbours(problem)
    groups = merge_groups(problem, after, operand_elements)
    sweep = [(len(groups) + step - 1 if step else 0, step + 1) for step in range(len(groups) - 1)]
    merged = _fuse_bonds(_contract_groups(problem, groups))
    return replace(merged, ssa_path=sweep)


def _sites(problem: Problem) -> Problem:
    """Each ket with its bra, scaled so that the sweep needs no exponents."""
    count = len(problem.arrays) // 2
    problem = _contract_groups(problem, [[site, count + site] for site in range(count)])
    reference = problem.reference
    for _ in range(count):
        reference = reference.times(TENSOR_SCALE**-2)
    arrays = [array * TENSOR_SCALE**-2 for array in problem.arrays]
    return replace(problem, arrays=arrays, reference=reference)


def _gates(problem: Problem) -> Problem:
    """The two-qubit gates in time order, each with the smaller tensors nearest to it."""
    groups = [[tensor] for tensor, labels in enumerate(problem.inputs) if len(labels) == 4]
    group_at = {label: group for group in groups for label in problem.inputs[group[0]]}
    waiting = [tensor for tensor, labels in enumerate(problem.inputs) if len(labels) < 4]
    while waiting:
        tensor = waiting.pop(0)
        labels = problem.inputs[tensor]
        if group := next((group_at[label] for label in labels if label in group_at), None):
            group.append(tensor)
            group_at |= dict.fromkeys(labels, group)
        else:
            waiting.append(tensor)
    return _contract_groups(problem, groups)


def _ends(problem: Problem) -> dict:
    """By label, the tensors that have it, in order."""
    ends = defaultdict(tuple)
    for tensor, labels in enumerate(problem.inputs):
        for label in labels:
            ends[label] += (tensor,)
    return ends


def _earlier_neighbours(problem: Problem) -> list[set[int]]:
    ends = _ends(problem)
    return [
        {ends[label][0] for label in labels} - {tensor}
        for tensor, labels in enumerate(problem.inputs)
    ]


def _contract_groups(problem: Problem, groups: list[list[int]]) -> Problem:
    arrays, inputs = [], []
    for group in groups:
        terms = [problem.inputs[tensor] for tensor in group]
        labels = [label for term in terms for label in term]
        inputs.append(tuple(label for label in labels if labels.count(label) == 1))
        members = [problem.arrays[tensor] for tensor in group]
        arrays.append(cotengra.array_contract(members, terms, inputs[-1], optimize="greedy"))
    return replace(problem, arrays=arrays, inputs=inputs)


def _fuse_bonds(problem: Problem) -> Problem:
    """All bonds between two tensors become one, so that transposes move long runs."""
    ends, sizes = _ends(problem), problem.size_dict
    rank = {label: (pair, number) for number, (label, pair) in enumerate(ends.items())}
    arrays, inputs = [], []
    for array, labels in zip(problem.arrays, problem.inputs, strict=True):
        pairs = sorted({ends[label] for label in labels})
        shape = [math.prod(sizes[x] for x in labels if ends[x] == pair) for pair in pairs]
        axes = [labels.index(label) for label in sorted(labels, key=rank.get)]
        arrays.append(array.transpose(axes).reshape(shape))
        inputs.append(tuple(pairs))
    return replace(problem, arrays=arrays, inputs=inputs)
