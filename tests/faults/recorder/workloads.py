"""The jobs that are submitted: light, of every shape, and each with an answer of its own."""

import io
import json
import zipfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cache, cached_property, partial

import numpy as np
from numpy.random import Generator

from bench.accuracy.decimals import in_decimals
from bench.workloads import lossy, low_rank
from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.disguise import gaussian, shuffle
from bench.workloads.lattice import Bond, Lattice
from bench.workloads.physical.night import physical_job
from bench.workloads.problem import Cost, Problem, Scaled
from bench.workloads.standard import Recipe, Shape
from bench.workloads.symmetric.circuits import HalfFilled
from bench.workloads.symmetric.states import SymmetricState, symmetric_norm

from .shortcuts import SAMPLE, frustrated_rings, skewed

PLANNING_SECONDS = 0.5
RING_TENSORS = 16
RING_BOND = 16
UNKNOWN_COST = Cost(flops=0, largest=0)
ENVIRONMENTS = {"environments": True}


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


def _large_product(rng: Generator) -> Problem:
    """Its result is 23 MiB, a third of a small node, and has no side that is a power of two."""
    left, right = gaussian(rng, 30, 37, 6, 10), gaussian(rng, 6, 10, 1350)
    inputs = [("a", "b", "s", "k"), ("s", "k", "c")]
    reference = Scaled(np.tensordot(left, right).transpose(1, 2, 0))
    return Problem([left, right], inputs, ("b", "c", "a"), reference, UNKNOWN_COST)


class Diluted(Lattice):
    """A quarter of the bonds are missing, and a fifth of the others are larger by one."""

    @cached_property
    def sizes(self) -> dict[Bond, int]:
        rng = np.random.default_rng(0)
        whole = Lattice(self.kind, self.width, self.length, self.bond_sizes).sizes
        kept = [bond for bond in whole if rng.random() < 0.75]
        return {bond: whole[bond] + (rng.random() < 0.2) for bond in kept}


def _losing(rng: Generator, digits: float, lattice: Lattice) -> Problem:
    """A norm that loses about so many digits to cancellation, a little in each row."""
    field = lossy.Field("complex", rng)
    return shuffle(lossy.woven_into_peps(field, digits, lattice, column=0), rng)


def _doubtful_if_split(rng: Generator) -> Problem:
    narrow = low_rank.doubtful_only_if_split(lossy.Field("complex", rng), digits=11)
    return shuffle(low_rank.with_ballast(narrow), rng)


def _beyond_doubles(rng: Generator) -> Problem:
    """It loses twelve digits, so its reference is made in decimals."""
    narrow = lossy.second_eigenvector(lossy.Field("complex", rng), digits=12)
    real, imaginary = (part.astype(float) for part in in_decimals(narrow).parts)
    return lossy.widen(replace(narrow, reference=Scaled(real + 1j * imaginary)), 2**14)


def _without_path(make: Callable[[Generator], Problem]) -> Callable[[Generator], Problem]:
    """Only a job whose order is left to the planner can be proved."""
    return lambda rng: replace(make(rng), ssa_path=None)


def _plain(shape: Shape, opened: int = 0) -> Callable[[Generator], Problem]:
    recipe = Recipe("faults", shape, opened, plain=True)
    return lambda rng: recipe.make(seed=int(rng.integers(1 << 30)))


def _standard(shape: Shape, opened: int = 0) -> Callable[[Generator], Problem]:
    return lambda rng: Recipe("faults", shape, opened).make(seed=int(rng.integers(1 << 30)))


def _real_lattice(shape: Lattice) -> Callable[[Generator], Problem]:
    recipe = Recipe("faults", shape, plain=True, real=True)
    return lambda rng: recipe.make(seed=int(rng.integers(1 << 30)))


def _physical(name: str) -> Callable[[Generator], Problem]:
    return lambda rng: physical_job(name, small=True)


def _symmetric(
    group: str, width: int, length: int, bond: int, opened: int = 0, skew: bool = False
) -> Callable[[Generator], Problem]:
    state = SymmetricState(group, Lattice("square", width, length, (bond,)))

    def make(rng: Generator) -> Problem:
        from bench.record_values import density_matrix  # Only this needs numba.

        norm = symmetric_norm(state, density_matrix(state, opened), rng, opened)
        return shuffle(skewed(norm) if skew else norm, rng)

    return make


def _samples(shape: Shape, count: int) -> Callable[[Generator], Problem]:
    """Two tensors have a factor for each sample, so that no sample passes for another."""

    def make(rng: Generator) -> Problem:
        problem = _standard(shape)(rng)
        factors = gaussian(rng, 2, count)
        for number, own in zip((1, -1), factors, strict=True):
            problem.arrays[number] = np.multiply.outer(own, problem.arrays[number])
            problem.inputs[number] = (SAMPLE, *problem.inputs[number])
        return replace(problem, reference=problem.reference.times(factors.prod(axis=0)))

    return make


# By kind: how to make the network, and the options that it is submitted with.
KINDS: dict[str, tuple[Callable[[Generator], Problem], dict]] = {
    "long": (_standard(Lattice("square", 9, 130)), {"gang_size": 3}),
    "long-odd": (_standard(Lattice("square", 5, 300, (3,)), opened=2), {"gang_size": 4}),
    # On an idle machine the others end in a second or two: before a deposed node can return.
    "longest": (_standard(Lattice("square", 10, 160)), {"gang_size": 3}),
    # One run of it outlasts the wait for a checkpoint, even on three fast cores.
    "long-runs": (_standard(Lattice("square", 10, 640)), {"gang_size": 3}),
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
    "irregular": (_standard(Diluted("triangular", 7, 70), opened=1), {"gang_size": 3}),
    "irregular-real": (
        _real_lattice(Diluted("cylinder", 12, 80)),
        {"gang_size": 2, "verify": True},
    ),
    # These two are contracted in real numbers: the first with merged sites, the second without.
    "small-bonds-norm": (_plain(Lattice("square", 10, 100), opened=1), {"gang_size": 3}),
    "large-bonds-norm": (_plain(Lattice("square", 4, 60, (4, 5))), {}),
    "large-result": (_large_product, {"sliced_indices": ["s"]}),
    # These three give every tensor's environment too. The first keeps snapshots and computes again.
    "long-environments": (_standard(Lattice("square", 9, 40)), {"gang_size": 3, **ENVIRONMENTS}),
    "sliced-environments": (
        _standard(Grid(6, 6, 10)),
        {"min_slices": 64, "gang_size": 2, **ENVIRONMENTS},
    ),
    "environments-of-norm": (
        _plain(Lattice("square", 9, 70)),
        {"gang_size": 4, **ENVIRONMENTS},
    ),
    # On nodes of 64 MiB this one keeps snapshots on disk, which a new gang must compute again.
    "environments-on-disk-norm": (
        _plain(Lattice("square", 10, 40)),
        {"gang_size": 3, **ENVIRONMENTS},
    ),
    # The first check leaves a doubt, which further runs settle.
    "doubtful": (partial(_losing, digits=4, lattice=Lattice("square", 9, 40)), {"gang_size": 3}),
    # Its answer is wrong, and must say so.
    "lossy": (partial(_losing, digits=9, lattice=Lattice("square", 8, 40)), {"gang_size": 2}),
    # The gates of these two are split with rounding. The second then falls back to whole tensors.
    "split": (_standard(Grid(7, 7, 11), opened=2), {}),
    "falling-back": (_doubtful_if_split, {}),
    # Its gates are in their own basis, so their indices are joined. Any option would prevent that.
    "joined": (_plain(Grid(3, 7, 120), opened=2), {}),
    # These conserve charges, and so are stored by sectors.
    "symmetric-spin-norm": (_symmetric("u1", 6, 30, bond=3), {"gang_size": 3}),
    "symmetric-hubbard-norm": (_symmetric("u1xu1", 5, 66, bond=4, opened=2), {"gang_size": 2}),
    "symmetric-fermions": (_symmetric("fermionic", 9, 70, bond=2), {"gang_size": 4}),
    "symmetric-skewed-norm": (
        _symmetric("u1", 4, 100, bond=4, skew=True),
        {"gang_size": 2, "symmetry": True},
    ),
    "symmetric-circuit": (_standard(HalfFilled(Grid(4, 6, 26))), {}),
    "symmetric-environments-norm": (
        _symmetric("u1", 5, 20, bond=3),
        {"gang_size": 3, **ENVIRONMENTS},
    ),
    # Samples that share the kernels' lanes, that each take a node, and that each take a gang.
    "tiny-samples": (_samples(Lattice("square", 3, 40), 3000), {}),
    "short-samples": (_samples(Lattice("square", 6, 20), 100), {}),
    "long-samples": (_samples(Lattice("square", 9, 30), 3), {"gang_size": 2}),
    "cold-lossy-samples": (partial(frustrated_rings, count=300), {}),
    # These have the values of real states, as in the physical night.
    "physical-ipeps-norm": (_physical("ipeps-d2"), {}),
    "physical-ising-real": (_physical("ising-ordered"), {}),
    "physical-circuit": (_physical("trotter-xx"), {}),
    # These two run once, with a proof; the second only with `--clients proofs`, which forces it.
    # With no gang size, they also follow their cluster and keep a narrow checkpoint.
    "proved-norm": (_without_path(_physical("ipeps-d2")), {}),
    "proved-circuit": (_without_path(_plain(Grid(2, 10, 160))), {}),
    # It begins again in wide arithmetic.
    "wide": (_beyond_doubles, {"gang_size": 3}),
    # The middle of a row takes 128 MiB, twice over, so each row runs in parts.
    "rows-in-parts": (_standard(Lattice("cylinder", 10, 12)), {}),
    # A node first tries these as instant jobs. It must give the last two up, and queue them.
    "instant-norm": (_plain(Lattice("square", 4, 6)), {}),
    "instant-circuit": (_standard(Grid(3, 4, 6), opened=2), {}),
    "instant-samples": (_samples(Lattice("square", 3, 4), 8), {}),
    "instant-too-long": (_standard(Lattice("square", 7, 30)), {}),
    "instant-too-large": (_standard(Lattice("square", 4, 4), opened=4), {}),
}


@dataclass(frozen=True)
class Submission:
    key: str  # Its idempotency key, and its name.
    kind: str
    body: bytes
    reference: Scaled
    arrays: Sequence[np.ndarray] = ()  # Needed only to check environments.


def make_submission(kind: str, key: str, rng: Generator) -> Submission:
    """The first tensor takes a random factor, so that no job's answer passes for another's."""
    problem, other_tensors = prepared(kind)
    draw = rng.random()
    keeps_signs = kind.endswith(("-real", "-norm", "-lossy-samples"))
    factor = 1 + draw if keeps_signs else np.exp(2j * np.pi * draw)
    if kind == "wide":  # Any other factor would round, and its answer is that sensitive.
        factor = 2.0 ** int(400 * draw)
    scaled = _tensors_to_scale(kind, problem)
    arrays = [a * factor if n in scaled else a for n, a in enumerate(problem.arrays)]
    npz = io.BytesIO(other_tensors)
    with zipfile.ZipFile(npz, "a") as archive:
        for number in scaled:
            with archive.open(f"t{number}.npy", "w") as entry:
                np.save(entry, arrays[number])
    options = {"name": key, "path": problem.ssa_path, **KINDS[kind][1]}
    if kind != "tiny" and not kind.startswith("instant-"):
        options["planning_seconds"] = PLANNING_SECONDS
    body = json.dumps(options).encode() + b"\n" + npz.getvalue()
    return Submission(key, kind, body, problem.reference.times(factor ** len(scaled)), arrays)


def _tensors_to_scale(kind: str, problem: Problem) -> list[int]:
    """The first. In a norm its conjugate too, or the network would no longer be one."""
    if not kind.endswith("-norm"):
        return [0]
    largest = [np.abs(array).max() for array in problem.arrays]
    return [number for number, entry in enumerate(largest) if entry == largest[0]]


@cache
def prepared(kind: str) -> tuple[Problem, bytes]:
    """The problem, and its file without the tensors that take a factor."""
    problem = KINDS[kind][0](np.random.default_rng(0))
    structure = {"inputs": problem.inputs, "output": problem.output, "size_dict": problem.size_dict}
    if kind.endswith("-samples"):
        structure["sample_index"] = SAMPLE
    if kind == "lossy":  # Its reference has lost those digits too, and so cannot judge a wide run.
        structure["doubles_only"] = True
    scaled = _tensors_to_scale(kind, problem)
    arrays = {f"t{n}": array for n, array in enumerate(problem.arrays) if n not in scaled}
    npz = io.BytesIO()
    np.savez(npz, network=json.dumps(structure), **arrays)
    return problem, npz.getvalue()
