"""The jobs that are submitted: light, of every shape, and each with an answer of its own."""

import io
import json
import zipfile
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

import numpy as np
from numpy.random import Generator

from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.disguise import gaussian
from bench.workloads.lattice import Lattice
from bench.workloads.problem import Cost, Problem, Scaled
from bench.workloads.standard import Recipe, Shape

RING_TENSORS = 16
RING_BOND = 16
UNKNOWN_COST = Cost(flops=0, largest=0)


def ring_of_slices(rng: Generator) -> Problem:
    """The trace of 16 matrices, each chosen from two by a sliced index: 65,536 slices.

    All are positive, unequal, and near their mean. So to drop or double any one moves the sum by
    about 1e-5 of itself, and to do both does not cancel.
    """
    arrays, inputs, product = [], [], np.eye(RING_BOND)
    for k in range(RING_TENSORS):
        pair = rng.uniform(0.5, 1.5, (2, RING_BOND, RING_BOND)) / RING_BOND
        weights = rng.uniform(0.95, 1.05, 2)
        arrays += [pair, weights]
        inputs += [(f"s{k}", f"b{k}", f"b{(k + 1) % RING_TENSORS}"), (f"s{k}",)]
        product = product @ np.tensordot(weights, pair, axes=1)
    return Problem(arrays, inputs, (), Scaled(np.asarray(product.trace())), UNKNOWN_COST)


def _open_product(rng: Generator) -> Problem:
    """Its result, and the sum of each range of slices, is 2 MiB: too large for the ledger."""
    left, right = gaussian(rng, 360, 16, 8), gaussian(rng, 16, 8, 360)
    inputs = [("a", "s", "k"), ("s", "k", "b")]
    return Problem(
        [left, right], inputs, ("a", "b"), Scaled(np.tensordot(left, right)), UNKNOWN_COST
    )


def _standard(shape: Shape, opened: int = 0) -> Callable[[Generator], Problem]:
    return lambda rng: Recipe("faults", shape, opened).make(seed=int(rng.integers(1 << 30)))


def _real_lattice(shape: Lattice) -> Callable[[Generator], Problem]:
    recipe = Recipe("faults", shape, plain=True, real=True)
    return lambda rng: recipe.make(seed=int(rng.integers(1 << 30)))


# By kind: how to make the network, and the options that it is submitted with. None limits the
# planner by the clock, which on a busy machine can make a job a thousand times dearer.
KINDS: dict[str, tuple[Callable[[Generator], Problem], dict]] = {
    "long": (_standard(Lattice("square", 9, 130)), {"gang_size": 3}),
    "long-odd": (_standard(Lattice("square", 5, 300, (3,)), opened=2), {"gang_size": 4}),
    # On an idle machine the others end in a second or two: before a deposed node can return.
    "longest": (_standard(Lattice("square", 10, 160)), {"gang_size": 3}),
    "long-large": (_standard(Lattice("square", 10, 36)), {}),
    "needs-most-nodes": (_standard(Lattice("square", 11, 13)), {}),
    "long-real": (_real_lattice(Lattice("square", 10, 160)), {"gang_size": 3}),
    "fat": (_standard(Chain((8, 10, 12), 8)), {"gang_size": 4}),
    "fat-long": (_standard(Chain((10, 12, 12), 8)), {"gang_size": 4}),
    # Neighbouring slices share work, so a gang resumes in the middle of what they share.
    "small-slices": (_standard(Grid(6, 7, 11)), {"min_slices": 2048}),
    "sliced": (_standard(Grid(6, 7, 10)), {"min_slices": 256}),
    "sliced-gangs": (_standard(Grid(6, 7, 10), opened=2), {"min_slices": 16, "gang_size": 2}),
    "65536-slices": (ring_of_slices, {"sliced_indices": [f"s{k}" for k in range(RING_TENSORS)]}),
    "open": (_open_product, {"sliced_indices": ["s"]}),
    "tiny": (_standard(Lattice("square", 3, 4), opened=1), {}),
}


@dataclass(frozen=True)
class Submission:
    key: str  # Its idempotency key, and its name.
    kind: str
    body: bytes
    reference: Scaled


def make_submission(kind: str, key: str, rng: Generator) -> Submission:
    """The first tensor takes a random factor, so that no job's answer passes for another's."""
    problem, all_but_first = prepared(kind)
    draw = rng.random()
    factor = 1 + draw if kind.endswith("-real") else np.exp(2j * np.pi * draw)
    npz = io.BytesIO(all_but_first)
    with zipfile.ZipFile(npz, "a") as archive, archive.open("t0.npy", "w") as entry:
        np.save(entry, problem.arrays[0] * factor)
    options = {"name": key, "path": problem.ssa_path, **KINDS[kind][1]}
    body = json.dumps(options).encode() + b"\n" + npz.getvalue()
    return Submission(key, kind, body, problem.reference.times(factor))


@cache
def prepared(kind: str) -> tuple[Problem, bytes]:
    """The problem, and its file without the first tensor."""
    problem = KINDS[kind][0](np.random.default_rng(0))
    structure = {"inputs": problem.inputs, "output": problem.output, "size_dict": problem.size_dict}
    arrays = {f"t{number}": array for number, array in enumerate(problem.arrays) if number}
    npz = io.BytesIO()
    np.savez(npz, network=json.dumps(structure), **arrays)
    return problem, npz.getvalue()
