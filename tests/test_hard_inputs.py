"""Inputs that every arithmetic path must get right, or refuse with `Inexact`.

Each is a chain of small matrices, whose value is found in fractions. It rides along the sites of a
lattice of zeros and ones, which decides the path and multiplies that value by a power of two.
A new path belongs in PATHS, and a new kind of input in CHAINS.
"""

import functools
import itertools
from fractions import Fraction

import numpy as np
import pytest

import harrow
from bench.accuracy.plain_numpy import sweep_path

STEPS = 72  # The matrices of a chain.
TOLERANCE = 1e-10
FIRST_MARGIN = 1024  # The estimate over the distance of a single check.
MEMORY_FOR_PARTS = {16: "30MiB", 24: "40MiB", 48: "64MiB"}  # By the bytes of a chain's vector.


def dropped_terms(rng, place=0, phase=1):
    """One entry gains a quarter of a last place from each other one, and then nearly cancels."""
    add = np.eye(6) * phase
    add[np.arange(6) != place, place] = 2.0**-54 * phase
    last = np.zeros(6)
    last[place], last[2] = 1, 2.0**-18 - 1
    return np.full(6, rng.uniform(1, 1.5)), [add] * STEPS, last


def dropped_parts(rng):
    """The same loss, in the products of imaginary parts."""
    first = np.array([1, 1, 1j, 1j, 1j, 1j]) * rng.uniform(1, 1.5)
    add = np.eye(6, dtype=complex)
    add[2:, 0] = -(2.0**-54) * 1j
    return first, [add] * STEPS, np.array([1, 2.0**-18 - 1, 0, 0, 0, 0])


def selected_remainder(rng):
    """A sum cancels beside one that does not, and only the last vector picks it."""
    first = rng.uniform(1, 2, 2)
    cancel = np.array([[1 / first[0], 1], [(2.0**-40 - 1) / first[1], 1]])
    return first, [cancel], np.array([1.0, 0])


def lost_sector(rng):
    """A small part x becomes (x + x / loss) - x, which is zero in doubles, and then grows back."""
    loss = 2.0**55
    copy = np.array([[1.0, 0, 0], [0, 1, 1], [0, 0, 0]])
    add = np.array([[1, 0, 0], [0, 1, 0], [0, 1 / loss, 1]])
    subtract = np.array([[1.0, 0, 0], [0, 1, 0], [0, -1, 0]])
    enlarge = [np.diag([1, 2.0, 1])] * 55
    first = np.array([1, 1e-6 * rng.uniform(1, 2), 0])
    return first, [copy, add, subtract, *enlarge], np.array([1.0, 1, 0])


def sector_that_returns(rng):
    """One part sinks to 2^-1,200 of the other, and is half of the value in the end."""
    sink, rise = np.diag([1, -(2.0**-40)]), np.diag([1, 2.0**40])
    return rng.uniform(1, 2, 2), [sink] * 30 + [rise] * 30, np.ones(2)


def _rotations(rng):
    return [np.linalg.qr(np.eye(3) + 0.02 * rng.normal(size=(3, 3)))[0] for _ in range(STEPS)]


def steep_gauges(rng):
    gauges = [np.ones(3), *2.0 ** rng.integers(-40, 41, (STEPS - 1, 3)), np.ones(3)]
    pairs = zip(_rotations(rng), itertools.pairwise(gauges), strict=True)
    matrices = [matrix * after / before[:, None] for matrix, (before, after) in pairs]
    return np.eye(3)[0], matrices, np.eye(3)[0]


def extreme_scales(rng):
    scales = 2.0 ** rng.choice([-900, 0, 900], STEPS)
    return np.eye(3)[0], list(np.array(_rotations(rng)) * scales[:, None, None]), np.eye(3)[0]


def noise_for_zeros(rng):
    """As in a real state, whose forbidden entries are rounding noise."""
    phases = np.exp(1j * rng.normal(size=(STEPS, 3)))
    matrices = [np.diag(own) + 1e-17 * rng.normal(size=(3, 3)) for own in phases]
    return np.eye(3)[0], matrices, np.ones(3)


# With the least precision that must give a number, if any must.
CHAINS = {
    "small terms after a large one": (dropped_terms, "wide"),
    "small terms before a large one": (functools.partial(dropped_terms, place=5), "wide"),
    "small imaginary terms": (functools.partial(dropped_terms, phase=1j), "wide"),
    "small products of parts": (dropped_parts, "wide"),
    "selected remainder": (selected_remainder, "wide"),
    "lost sector": (lost_sector, "wide"),
    "sector that returns": (sector_that_returns, None),
    "steep gauges": (steep_gauges, "double"),
    "extreme scales": (extreme_scales, "double"),
    "noise for zeros": (noise_for_zeros, "double"),
}


def fractions_of(array):
    """The real and the imaginary part."""
    exact = np.vectorize(Fraction, otypes=[object])
    return exact(np.real(array)), exact(np.imag(array))


@functools.cache
def chain_of(name):
    """Its STEPS + 2 tensors, and the parts of their product."""
    first, matrices, last = CHAINS[name][0](np.random.default_rng(0))
    tensors = [first, *matrices, *[np.eye(len(last))] * (STEPS - len(matrices)), last]
    real, imag = fractions_of(first)
    for more_real, more_imag in map(fractions_of, tensors[1:]):
        real, imag = real @ more_real - imag @ more_imag, real @ more_imag + imag @ more_real
    return tensors, (real, imag)


def on_lattice(chain, width, along=2, across=2, physical=False):
    """Returns the arrays, their labels, and the lattice's factor. It conserves a parity.

    With `physical` legs, the factor is that of each setting of them whose parity is even.
    """
    sites = list(np.ndindex(STEPS // width, width))
    bonds = {((r, c), (r + 1, c)): along for r, c in sites if (r + 1, c) in sites}
    bonds |= {((r, c), (r, c + 1)): across for r, c in sites if (r, c + 1) in sites}
    arrays, inputs = [chain[0]], [(0,)]
    for step, site in enumerate(sites):
        legs = {bond: size for bond, size in bonds.items() if site in bond}
        legs |= {f"site {step}": 2} if physical else {}
        is_even = np.indices(list(legs.values())).sum(0) % 2 == 0
        arrays.append(np.multiply.outer(chain[step + 1], is_even))
        inputs.append((step, step + 1, *legs))
    halves = sum(size.bit_length() - 2 for size in bonds.values())
    return [*arrays, chain[-1]], [*inputs, (STEPS,)], 2 ** (len(bonds) - len(sites) + 1 + halves)


def sweep(arrays, inputs, options, planned="", symmetry=False, **own):
    """The plan's report must have the words `planned`."""
    own |= {"optimize": sweep_path(len(arrays)), "symmetry": symmetry, "threads": 1}
    assert not planned or planned in str(harrow.plan(arrays, inputs, (), **own))
    return harrow.contract(arrays, inputs, (), **own, **options)


# Each of these returns its result, and the parts of the exact value.


def on_a_lattice(chain, value, options, lattice, **own):
    arrays, inputs, factor = on_lattice(chain, *lattice)
    return sweep(arrays, inputs, options, **own), [part * factor for part in value]


def as_a_norm(chain, value, options):
    """A nearly diagonal chain has a symmetry in each layer, and gets sectors without the mirror."""
    planned = "the mirror" if np.count_nonzero(chain[-2]) > len(chain[-2]) else "Z2"
    kets, labels, factor = on_lattice(chain, 6, physical=True)
    arrays = [array for ket in kets for array in (ket, ket.conj())]
    inputs = [
        [label if isinstance(label, str) else (layer, label) for label in own]
        for own in labels
        for layer in ("ket", "bra")
    ]
    norm = sum(part**2 for part in value) * factor**2 * 2 ** (STEPS - 1)
    return sweep(arrays, inputs, options, planned, symmetry=True), [norm, 0]


def as_a_sample(chain, value, options):
    arrays, inputs, factor = on_lattice(chain, 2)
    stacks = [np.stack([np.ones_like(array), array] * 8) for array in arrays]
    path = sweep_path(len(arrays))
    results = harrow.contract_many(stacks, inputs, (), optimize=path, threads=1, **options)
    return results[5], [part * factor for part in value]


def in_parts(chain, value, options):
    boundary = np.result_type(*chain).itemsize * len(chain[0])
    if boundary not in MEMORY_FOR_PARTS:
        pytest.skip("it would take too long")
    memory = MEMORY_FOR_PARTS[boundary]
    return on_a_lattice(chain, value, options, (18, 2, 4), planned="parts:", memory=memory)


DENSE_PATHS = {
    "small steps": functools.partial(on_a_lattice, lattice=(1,)),
    "tiles": functools.partial(on_a_lattice, lattice=(12,)),
    "large operands": functools.partial(on_a_lattice, lattice=(2, 16, 8)),
    "slices": functools.partial(on_a_lattice, lattice=(6,), sliced_indices=[1, STEPS // 2]),
    "lanes": as_a_sample,
}
PATHS = DENSE_PATHS | {
    "sectors": functools.partial(on_a_lattice, lattice=(12,), planned="Z2", symmetry=True),
    "mirror": as_a_norm,
    "parts": in_parts,
}


def error_of(result, exact):
    """Relative to the largest entry."""
    scale = Fraction(2) ** int(result.exp2)
    pairs = zip(fractions_of(result.mantissa), exact, strict=True)
    distances = sum((ours * scale - true) ** 2 for ours, true in pairs)
    return float(min(np.max(distances) / np.max(sum(part**2 for part in exact)), 1)) ** 0.5


@pytest.mark.parametrize("name", CHAINS)
@pytest.mark.parametrize(
    "path, precision",
    [*itertools.product(PATHS, ["double"]), *itertools.product(DENSE_PATHS, ["wide"])],
)
def test_a_hard_input_is_right_or_raises(path, precision, name):
    try:
        result, exact = PATHS[path](*chain_of(name), {"precision": precision, "progress": False})
    except harrow.Inexact:
        assert CHAINS[name][1] not in ("double", precision), "a false alarm"
        return
    assert error_of(result, exact) <= result.error_estimate <= TOLERANCE


@pytest.mark.parametrize("path", ["small steps", "tiles", "large operands", "lanes", "sectors"])
def test_the_first_check_sees_the_whole_loss_of_small_terms(path):
    """A check that dropped them too would differ only by its noise, which is several times less."""
    options = {"precision": "double", "tolerance": 1e-2, "progress": False}
    result, exact = PATHS[path](*chain_of("small terms after a large one"), options)
    assert result.error_estimate / FIRST_MARGIN > error_of(result, exact) / 2 > TOLERANCE


@pytest.mark.parametrize("bits", [2, 10, 20, 40])
@pytest.mark.parametrize("phase", [1, 1j])
def test_a_lone_product_that_drops_terms_and_cancels_is_right(bits, phase):
    row = np.array([1, *[2.0**-54] * 300, 2.0**-bits - 1])
    left, right = np.tile(row * phase, (128, 1)), np.ones((len(row), 128))
    result = harrow.contract([left, right], ["ab", "bc"], "ac", progress=False)
    exact = [part.sum() for part in fractions_of(left[0])]
    assert error_of(result[:2], exact) <= result.error_estimate <= TOLERANCE


def test_equal_sums_do_not_hide_their_small_terms():
    """Each entry of a product is v +- 2^-56, on a checkerboard, and the weights pick the +-."""
    rows, columns = np.resize([1.0, -1], 64), np.resize([1.0, -1], 192)
    inputs = [("r", "k"), ("k", "c"), ("r", "c", "pick"), ("pick",)]
    for value in np.random.default_rng(0).uniform(1, 2, 100):
        left = np.stack([np.full(len(rows), value), rows * 2.0**-56], 1)
        right = np.stack([np.ones(len(columns)), columns])
        picking = np.outer(rows, columns) * 2 * TOLERANCE * value * 2.0**56
        weights = np.stack([np.ones_like(picking), picking], -1)
        with pytest.raises(harrow.Inexact):
            sweep([left, right, weights, np.ones(2)], inputs, {"precision": "double"})
