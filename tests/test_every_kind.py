"""Every guard covers every kind of job: each hard input goes through each kind, from one table.

An input is a list of tensors that loses digits if it is contracted from left to right, with its
exact value. A new kind of job belongs in KINDS. If a guard skips it, the reason belongs in GAPS.
test_hard_inputs.py does the same for the arithmetic paths within a closed job.
"""

import functools
import itertools
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
import pytest

import harrow
from bench.accuracy.narrow import cluster_of_two_hosts, with_exchanges
from bench.accuracy.plain_numpy import sweep_path, unsolved

from .test_hard_inputs import CHAINS, TOLERANCE, chain_of, error_of

SEEDS = 400  # Without its guard, 1 to 10 checks in 100 repeat such a loss.


@dataclass(frozen=True)
class Input:
    tensors: list
    exact: tuple  # The real and the imaginary part.
    needs: str | None = None  # The least precision that must give a number, if any must.

    def cut(self, place):
        """The indices between the tensors before this place and the others, with their sizes."""
        later = {label for _, labels in self.tensors[place:] for label in labels}
        pairs = (zip(labels, array.shape, strict=True) for array, labels in self.tensors[:place])
        return {label: size for label, size in itertools.chain(*pairs) if label in later}

    def times(self, factor):
        return tuple(part * factor for part in self.exact)


def chain(name):
    arrays, exact = chain_of(name)
    labels = [(0,), *itertools.pairwise(range(len(arrays) - 1)), (len(arrays) - 2,)]
    return [Input(list(zip(arrays, labels, strict=True)), exact, CHAINS[name][1])]


def columns_that_round_alike(seed):
    """Two columns lose the same small terms. Their noise must not cancel in their difference."""
    signs, loss = np.multiply.outer([1.0, -1, 0], [1, -1, 0]), 2.0**-57
    matrix, difference = np.ones((3, 16)), np.zeros((2, 16))
    matrix[1, 1], matrix[2, 1:], difference[1, :2] = -1, 0, [1, -1]
    rows = np.zeros((2, 3, 3, 3))
    rows[1, ..., 0] = abs(signs) * (1 + np.random.default_rng(seed).random())
    rows[1, ..., 1] = 2.0**-60 * signs
    rows.reshape(2, -1)[:, -1] = 1, 1e9 * loss
    ends = [(np.array([1.0, -1, 1]), leg) for leg in "ab"]
    tensors = [(rows, "tabk"), (matrix, "kn"), *ends, (difference, "tn")]
    return Input(tensors, (Fraction(1e9 * loss) + Fraction(loss), 0), "wide")


def lost_difference(seed):
    """(x y + tiny) - x y + 1e7 tiny, whose `tiny` even wide numbers lose."""
    tiny, (x, y) = 2.0**-125, 1 + np.random.default_rng(seed).random(2)
    first = np.zeros((2, 2, 2, 2))
    first[0, 1, 0, 0] = 1
    first[1, 0, :, 0], first[1, 0, 0, 1], first[1, 1, 0, 0] = x, tiny, 1e7 * tiny
    tensors = [(first, "tsnk"), (np.array([y, 1]), "k"), (np.array([[1.0, -1]] * 2), "tn")]
    exact = Fraction(tiny) + Fraction(1e7 * tiny) * Fraction(y)
    return Input([*tensors, (np.array([[0.0, 0], [1, 1]]), "ts")], (exact, 0))


INPUTS = {name: functools.partial(chain, name) for name in CHAINS} | {
    "columns that round alike": lambda: map(columns_that_round_alike, range(SEEDS)),
    "lost difference": lambda: map(lost_difference, range(SEEDS)),
}


def contract(tensors, output=(), call=harrow.contract, **options):
    options = {"precision": "double", "optimize": sweep_path(len(tensors))} | options
    options |= {} if "client" in options else {"threads": 1}
    return call(*zip(*tensors, strict=True), output, progress=False, **options)


# Each kind returns its result, and the parts of the exact value.


def closed(given, **options):
    return contract(given.tensors, **options), given.exact


def batch(given, **options):
    """Its other problem is far larger, and loses nothing."""
    tensors = list(given.tensors)
    for place in 0, -1:
        array, labels = tensors[place]
        tensors[place] = np.stack([1 + abs(array), array]), ("problem", *labels)
    return contract(tensors, ["problem"], **options)[1], given.exact


def samples(given, **options):
    tensors = [(np.stack([np.ones_like(array), array]), labels) for array, labels in given.tensors]
    return contract(tensors, call=harrow.contract_many, **options)[1], given.exact


def sweep(given, is_quadratic=False):
    """It has readings after the first step and before the last, and the value is its last one."""
    tensors, readings = [], []
    for place, tensor in enumerate(given.tensors):
        if place in (2, len(given.tensors) - 1):
            cut = given.cut(place)
            readings.append((len(tensors), len(tensors) + 1, *["quadratic"] * is_quadratic))
            label, size = next(iter(cut.items()))
            matrix = np.eye(size), (label, label)
            tensors.append(matrix if is_quadratic else (np.ones(list(cut.values())), list(cut)))
        tensors.append(tensor)
    readings.append((len(tensors) - 1, len(tensors)))
    return contract(tensors, optimize=None, readings=readings)[2], given.exact


def eigenvalue(given):
    """The input is a factor of the row, which the planner may contract in any order."""
    tensors = [*given.tensors, (np.diag([1, 0.5, 0.25]), ("before", "after"))]
    arrays, inputs = zip(*tensors, strict=True)
    own = {"eigenvalues": 1, "before": ["before"], "after": ["after"], "threads": 1}
    return harrow.contract(arrays, inputs, (), **own)[0], given.exact


def environments(given, **options):
    """Each is far smaller than the value, so an `atol` keeps it from raising the alarm."""
    scale = 2**100
    tensors = [(array * float(scale), labels) for array, labels in given.tensors]
    exact = given.times(scale ** len(tensors))
    size = max(map(abs, exact))
    exp2 = size.numerator.bit_length() - size.denominator.bit_length()
    atol = harrow.Result(np.array(1e-12), exp2, 0, harrow.Stats())
    return contract(tensors, environments=True, atol=atol, **options), exact


def on_a_lattice(given, width, has_sites=False):
    """It rides on a lattice that keeps a parity. Returns the tensors, and the lattice's factor.

    With sites, that is the factor of each setting of them whose parity is even.
    """
    sites = list(np.ndindex(max(-(-len(given.tensors) // width), width), width))
    bonds = [(a, b) for a in sites for b in ((a[0] + 1, a[1]), (a[0], a[1] + 1)) if b in sites]
    tensors = []
    for site, (array, labels) in itertools.zip_longest(sites, given.tensors, fillvalue=(1, ())):
        legs = [bond for bond in bonds if site in bond] + [f"site {site}"] * has_sites
        is_even = np.indices([2] * len(legs)).sum(0) % 2 == 0
        tensors.append((np.multiply.outer(array, is_even), (*labels, *legs)))
    return tensors, 2 ** (len(bonds) - len(sites) + 1)


def sectors(given):
    tensors, factor = on_a_lattice(given, 3)
    return contract(tensors, symmetry=True), given.times(factor)


def as_a_norm(given):
    kets, factor = on_a_lattice(given, 6, has_sites=True)
    tensors = [
        (own, [label if str(label).startswith("site") else (layer, label) for label in labels])
        for ket, labels in kets
        for layer, own in (("ket", ket), ("bra", ket.conj()))
    ]
    return tensors, factor**2 * 2 ** (len(kets) - 1)


def mirror(given):
    tensors, factor = as_a_norm(given)
    norm = sum(part**2 for part in given.exact) * factor
    return contract(tensors, symmetry=True), (norm, 0)


def narrow(given, client):
    width = max(np.log2(list(given.cut(n).values())).sum() for n in range(len(given.tensors)))
    problem = with_exchanges(unsolved(given.tensors), width, np.random.default_rng(0))
    tensors = list(zip(problem.arrays, problem.inputs, strict=True))
    return contract(tensors, client=client, gang_size=4, probe=False), given.exact


def narrow_sectors(given, client, **options):
    tensors, factor = on_a_lattice(given, 18)
    result = contract(tensors, client=client, gang_size=4, symmetry=True, **options)
    return result, given.times(factor)


def wide(kind):
    return functools.partial(kind, precision="wide")


KINDS = {
    "closed": closed,
    "batch": batch,
    "samples": samples,
    "sweep": sweep,
    "sweep with means": functools.partial(sweep, is_quadratic=True),
    "eigenvalue": eigenvalue,
    "environments": environments,
    "sectors": sectors,
    "mirror": mirror,
    "48-bit exchanges": narrow,
    "48-bit sectors": narrow_sectors,
    "wide": wide(closed),
    "wide batch": wide(batch),
    "wide samples": wide(samples),
    "wide environments": wide(environments),
}
# Their jobs are large.
FEWER_SEEDS = {"mirror": 100, "48-bit exchanges": 2, "48-bit sectors": 1}

# Where a guard is left out, and why. The kind must pass every input all the same.
GAPS = {
    "eigenvalue": "The bonds between rows have no gauge: it would make a normal row non-normal.",
    "environments": "A real form's outer products have no gauge: they are loaded as marginals.",
    "samples": "Lanes have no gauge: they add noise to each sum, which is on no grid.",
    "wide": "Likewise. Sweeps, sectors, the mirror and 48 bits have no wide form at all.",
    "48-bit exchanges": "They have no loud run: a job that needs one begins again with all bits.",
    "48-bit sectors": "Likewise.",
}


@pytest.fixture(scope="module")
def slow_links():
    with cluster_of_two_hosts() as cluster, cluster.client() as client:
        yield client


@pytest.mark.parametrize("name", INPUTS)
@pytest.mark.parametrize("kind", KINDS)
def test_a_hard_input_is_right_or_raises_in_every_kind_of_job(request, kind, name):
    inputs, run = itertools.islice(INPUTS[name](), FEWER_SEEDS.get(kind)), KINDS[kind]
    if run in (narrow, narrow_sectors):
        run = functools.partial(run, client=request.getfixturevalue("slow_links"))
    must_answer = ("double", "wide") if kind.startswith("wide") else ("double",)
    beyond = 0
    for given in inputs:
        try:
            result, exact = run(given)
        except harrow.Inexact:
            assert given.needs not in must_answer, "a false alarm"
            continue
        beyond += error_of(result, exact) > min(10 * result.error_estimate, TOLERANCE)
    assert beyond == 0, GAPS.get(kind)


@pytest.mark.parametrize("name", ["steep gauges", "columns that round alike"])
def test_sectors_and_the_mirror_are_really_used(name):
    given = next(iter(INPUTS[name]()))
    for (tensors, _), words in (on_a_lattice(given, 3), "Z2"), (as_a_norm(given), "the mirror"):
        path = sweep_path(len(tensors))
        plan = harrow.plan(*zip(*tensors, strict=True), (), optimize=path, symmetry=True, threads=1)
        assert words in str(plan)


def test_sectors_really_send_48_bits(slow_links):
    given = Input([(np.array([1.0, -2.0]), "a"), (np.array([3.0, 1.0]), "a")], (Fraction(1), 0))
    (fewer, exact), (whole, _) = (
        narrow_sectors(given, slow_links, tolerance=tolerance) for tolerance in (1e-10, 9e-11)
    )
    assert error_of(fewer, exact) < fewer.error_estimate
    assert fewer.stats.bytes_sent < 0.8 * whole.stats.bytes_sent


# A gauge that failed to cancel would be off by several percent, and raise a false alarm.


@pytest.mark.parametrize("where", [{}, {"gang_size": 3}], ids=str)
@pytest.mark.parametrize("factor", [1, 1j])
@pytest.mark.parametrize("sizes", [(2, 3, 2), (6, 67, 48), (64, 4, 64, 4), (3, 4096)], ids=str)
def test_the_gauge_of_a_sweep_changes_no_reading(client, sizes, factor, where):
    """With bonds that pass several readings, lie on many tensors, are padded or span chunks."""
    rng = np.random.default_rng(0)
    bonds, tensors, readings = [(0, wire) for wire in range(len(sizes))], [], []

    def add(*labels):
        shape = [sizes[wire] for _, wire in labels]
        tensors.append((factor * (rng.random(shape) - 0.1), labels))

    def read(*groups, is_quadratic=False):
        begin = len(tensors)
        for labels in groups:
            add(*labels)
        readings.append((begin, len(tensors), *["quadratic"] * is_quadratic))

    add(*bonds)
    for step in range(1, 4):
        read(*([bond] for bond in bonds), bonds[:1])
        read([("row", 0), bonds[0]], is_quadratic=True)
        add(bonds[-1])
        add(bonds[0], (step, 0), bonds[1])
        bonds[0] = step, 0
    read(*([bond] for bond in bonds))
    options = where and where | {"client": client}
    result = contract(tensors, optimize=None, readings=readings, verify=True, **options)
    assert all(one.error_estimate < 1e-10 for one in result)


@pytest.mark.parametrize("options", [{}, {"sliced_indices": ["i", "k"]}, {"gang_size": 3}], ids=str)
def test_nor_does_it_change_an_environment(client, options):
    """With an index on three tensors, a diagonal, a lone index, padding and Fortran's order."""
    rng = np.random.default_rng(0)
    sizes = {"i": 6, "j": 67, "k": 3, "l": 2, "m": 16, "n": 12, "o": 5}
    inputs = ["ijmn", "ikko", "ijl", "kmno"]
    arrays = [1j * (rng.random([sizes[i] for i in axes]) - 0.2) for axes in inputs]
    arrays[3] = np.asfortranarray(arrays[3])
    where = {"client": client} if "gang_size" in options else {}
    result = harrow.contract(arrays, inputs, (), environments=True, verify=True, **where, **options)
    assert result.precision == "double"
    assert all(one.error_estimate < 1e-10 for one in result.environments)
