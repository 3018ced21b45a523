"""Families of trials from matrix product states and PEPS, with ket and bra apart.

Each takes the number of `digits` that it should lose to cancellation, and aims at that roughly.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from ..workloads.disguise import apply_to_axis
from ..workloads.lattice import Lattice, Site
from ..workloads.lossy import Field
from ..workloads.problem import Problem
from .dynamics import X, Z
from .plain_numpy import in_double, unsolved

State = dict[Site, np.ndarray]  # A site's axes are its bonds, and last its physical index.
RAISING = np.array([[0.0, 1], [0, 0]])
PEPS_LATTICES = [
    Lattice("square", 4, 8),
    Lattice("square", 6, 7),
    Lattice("square", 7, 8),
    Lattice("square", 3, 9, (3,)),
    Lattice("square", 3, 7, (2, 3, 4)),
    Lattice("cylinder", 4, 7),
    Lattice("honeycomb", 6, 8),
    Lattice("triangular", 3, 8),
    Lattice("square", 2, 8, (5,)),
]


def chain(field: Field) -> Lattice:
    return Lattice("square", 1, int(field.rng.integers(40, 80)), (int(field.rng.integers(3, 17)),))


def patch(field: Field) -> Lattice:
    return PEPS_LATTICES[field.rng.integers(len(PEPS_LATTICES))]


def random_state(field: Field, lattice: Lattice) -> State:
    return {
        site: field.gaussian(*(lattice.sizes[bond] for bond in bonds), 2)
        for site, bonds in lattice.bonds_at.items()
    }


def sandwich(
    lattice: Lattice,
    ket: State,
    operators: dict[Site, np.ndarray] | None = None,
    opened: tuple[Site, ...] = (),
    bra: State | None = None,
) -> Problem:
    """<bra|operators|ket>, but for the `opened` sites. By default the bra is the ket."""
    operators, bra, tensors = operators or {}, bra or ket, []
    for site, bonds in lattice.bonds_at.items():
        lower, upper = ("ket", site), ("bra" if site in (*operators, *opened) else "ket", site)
        tensors.append((ket[site], (*(("ket", bond) for bond in bonds), lower)))
        if site in operators:
            tensors.append((operators[site], (upper, lower)))
        tensors.append((bra[site].conj(), (*(("bra", bond) for bond in bonds), upper)))
    return unsolved(tensors, tuple((layer, site) for layer in ("ket", "bra") for site in opened))


def _less_its_mean(lattice: Lattice, ket: State, site: Site, operator: np.ndarray) -> np.ndarray:
    density = in_double(sandwich(lattice, ket, opened=(site,))).mantissa
    mean = np.trace(operator @ density) / np.trace(density)
    return operator - np.eye(2) * (mean.real if np.array_equal(operator, operator.T) else mean)


def connected_correlation(
    shape: Callable[[Field], Lattice], operator: np.ndarray, field: Field, digits: float
) -> Problem:
    """<(O - <O>) Z> of a random state, with Z so far from O that `digits` cancel."""
    lattice = shape(field)
    ket, first = random_state(field, lattice), lattice.sites[0]
    if lattice.width == 1:
        far = lattice.sites[min(1 + round(5.5 * digits), lattice.length - 1)]
    else:  # A patch is short, so its correlations must be too: the state is nearer to a product.
        far, lean = lattice.sites[-1], max(0, digits - 2) / 4
        ket = {site: array + lean * field.gaussian(2) for site, array in ket.items()}
    return sandwich(lattice, ket, {first: _less_its_mean(lattice, ket, first, operator), far: Z})


def order_parameter(field: Field, digits: float) -> Problem:
    """<X> of a PEPS whose Z2 symmetry is broken only slightly, and which is in a random gauge."""
    lattice = patch(field)
    ket = random_state(field, lattice)
    for array in ket.values():
        array[np.indices(array.shape).sum(axis=0) % 2 == 1] *= 10**-digits
    ket = _gauged(lattice, ket, field.unitary)
    return sandwich(lattice, ket, {lattice.sites[len(lattice.sites) // 2]: X})


def _gauged(lattice: Lattice, ket: State, draw: Callable[[int], np.ndarray]) -> State:
    ket = dict(ket)
    for bond, size in lattice.sizes.items():
        gauge = draw(size)
        for site, matrix in zip(bond, (gauge, np.linalg.inv(gauge).T), strict=True):
            ket[site] = apply_to_axis(ket[site], lattice.bonds_at[site].index(bond), matrix)
    return ket


def badly_gauged(field: Field, digits: float, open_sites: int = 0) -> Problem:
    """A norm or a density matrix, in the ill-conditioned gauge that an optimisation may leave."""
    lattice = patch(field)

    def gauge(size: int) -> np.ndarray:
        weights = np.logspace(0, -digits / 7, size)
        return (field.unitary(size) * weights) @ field.unitary(size)

    ket = _gauged(lattice, random_state(field, lattice), gauge)
    middle = len(lattice.sites) // 2
    return sandwich(lattice, ket, opened=tuple(lattice.sites[middle : middle + open_sites]))


def nearly_orthogonal(shape: Callable[[Field], Lattice], field: Field, digits: float) -> Problem:
    """The overlap of a state with a local excitation of it, made orthogonal but for `digits`."""
    lattice = shape(field)
    ket, site = random_state(field, lattice), lattice.sites[len(lattice.sites) // 2]
    operator = _less_its_mean(lattice, ket, site, field.square(2)) + 10**-digits * np.eye(2)
    return sandwich(lattice, ket | {site: ket[site] @ operator.T}, bra=ket)


def fidelity(field: Field, digits: float) -> Problem:
    """The overlap of two unrelated PEPS, which falls with their area. It loses few digits."""
    lattice = patch(field)
    ket, other = random_state(field, lattice), random_state(field, lattice)
    return sandwich(lattice, ket, bra={s: ket[s] + digits / 3 * other[s] for s in ket})


def distance(field: Field, digits: float) -> Problem:
    """The squared norm of the difference of two close matrix product states, as one such state."""
    size = int(field.rng.integers(2, 7))
    ket = random_state(field, Lattice("square", 1, 30, (size,)))
    near = {s: a + 0.2 * 10 ** (-digits / 2) * field.gaussian(*a.shape) for s, a in ket.items()}
    first, *middle, last = ket
    both = {first: np.vstack([ket[first], -near[first]]), last: np.vstack([ket[last], near[last]])}
    for site in middle:
        both[site] = np.zeros((2 * size, 2 * size, 2), ket[site].dtype)
        both[site][:size, :size], both[site][size:, size:] = ket[site], near[site]
    return sandwich(Lattice("square", 1, 30, (2 * size,)), both)


def rare_outcome(field: Field, digits: float) -> Problem:
    """The probability of a measurement's rare outcome, on a site that is nearly in a pure state.

    All of the cancellation is between one site's ket, the projector and that site's bra.
    """
    lattice = patch(field)
    ket, site = random_state(field, lattice), lattice.sites[len(lattice.sites) // 2]
    basis = field.unitary(2)
    ket[site] = (ket[site] * [1, 10 ** (-digits / 2)]) @ basis
    return sandwich(lattice, ket, {site: np.outer(basis[1], basis[1].conj())})


FAMILIES_OF_BOTH_FIELDS: dict[str, Callable[[Field, float], Problem]] = {
    "MPS correlation": partial(connected_correlation, chain, Z),
    "PEPS correlation": partial(connected_correlation, patch, Z),
    "PEPS correlation, not Hermitian": partial(connected_correlation, patch, RAISING),
    "PEPS order parameter": order_parameter,
    "badly gauged PEPS norm": badly_gauged,
    "badly gauged density matrix": partial(badly_gauged, open_sites=2),
    "nearly orthogonal MPS": partial(nearly_orthogonal, chain),
    "nearly orthogonal PEPS": partial(nearly_orthogonal, patch),
    "PEPS fidelity": fidelity,
    "distance between MPS": distance,
    "rare outcome": rare_outcome,
}
