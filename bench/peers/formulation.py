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
from ..workloads.circuit import Grid, circuit_amplitude, plain_circuit_amplitude
from ..workloads.lattice import Lattice
from ..workloads.peps import peps_norm, plain_peps_norm
from ..workloads.physical.cells import VALUES_FILE
from ..workloads.physical.circuits import Evolution, return_amplitude
from ..workloads.physical.strips import Strip, strip_problem
from ..workloads.problem import Problem
from ..workloads.standard import Recipe
from ..workloads.symmetric.instance import recorded_value
from .merging import merge_groups


def in_order(recipe: Recipe, seed: int) -> Problem:
    """The network, neither padded nor shuffled. A gate's inputs come before its outputs."""
    rng, opened = np.random.default_rng(seed), recipe.opened
    match recipe.shape:
        case Chain() as chain:
            return matrix_chain(chain, rng)
        case Lattice() as lattice if recipe.plain:
            return plain_peps_norm(lattice, rng, opened, real=recipe.real)
        case Lattice() as lattice:
            return peps_norm(lattice, rng, opened)
        case Grid() as grid:
            make = plain_circuit_amplitude if recipe.plain else circuit_amplitude
            return make(grid, rng, opened)
        case Strip() as strip if not strip.classical:
            value = recorded_value(strip.name(opened), VALUES_FILE)
            return strip_problem(strip, strip.cells(), value, rng, opened)
        case Evolution() as circuit:
            value = recorded_value(circuit.name(opened), VALUES_FILE)
            return _inputs_first(return_amplitude(circuit, value, opened))
    raise ValueError(f"{recipe.name} has no formulation for the peers")


def formulate(recipe: Recipe, seed: int, operand_elements: int) -> Problem:
    """The network with a path."""
    problem = in_order(recipe, seed)
    match recipe.shape:
        case Chain():
            return problem
        case Grid() | Evolution():
            problem = _gates(problem)
            after = _earlier_neighbours(problem)
        case _:
            problem = _sites(problem)
            after = [{site - 1} - {-1} for site in range(len(problem.inputs))]
    groups = merge_groups(problem, after, operand_elements)
    sweep = [(len(groups) + step - 1 if step else 0, step + 1) for step in range(len(groups) - 1)]
    merged = _fuse_bonds(_contract_groups(problem, groups))
    return replace(merged, ssa_path=sweep)


def _inputs_first(problem: Problem) -> Problem:
    """Exchanges the two halves of each gate's axes."""
    arrays, inputs = [], []
    for array, labels in zip(problem.arrays, problem.inputs, strict=True):
        axes = np.roll(range(array.ndim), array.ndim // 2)
        arrays.append(array.transpose(axes))
        inputs.append(tuple(labels[axis] for axis in axes))
    return replace(problem, arrays=arrays, inputs=inputs)


def _sites(problem: Problem) -> Problem:
    """Each ket with its bra, scaled so that the sweep needs no exponents."""
    count = len(problem.arrays) // 2
    problem = _contract_groups(problem, [[site, count + site] for site in range(count)])
    reference = problem.reference
    factor = 2.0 ** (-reference.exp2 / count)
    for _ in range(count):
        reference = reference.times(factor)
    arrays = [array * factor for array in problem.arrays]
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
    for number, label in enumerate(problem.output):  # An open index is fused with no other.
        ends[label] += (len(problem.inputs) + number,)
    rank = {label: (pair, number) for number, (label, pair) in enumerate(ends.items())}
    arrays, inputs = [], []
    for array, labels in zip(problem.arrays, problem.inputs, strict=True):
        pairs = sorted({ends[label] for label in labels})
        shape = [math.prod(sizes[x] for x in labels if ends[x] == pair) for pair in pairs]
        axes = [labels.index(label) for label in sorted(labels, key=rank.get)]
        arrays.append(array.transpose(axes).reshape(shape))
        inputs.append(tuple(pairs))
    output = tuple(ends[label] for label in problem.output)
    return replace(problem, arrays=arrays, inputs=inputs, output=output)
