"""Families of trials from classical statistical mechanics: Ising models with a spin for an index.

Each takes the number of `digits` that it should lose, and aims at that roughly. The spin glasses
have positive weights and lose nothing but to underflow, so there `digits` sets the temperature.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from ..workloads.lattice import Bond, Lattice, Site
from ..workloads.lossy import Field
from ..workloads.problem import Problem
from .dynamics import UP
from .plain_numpy import in_double, unsolved

SPIN = np.array([1.0, -1])


def ising(
    lattice: Lattice, coupling: Callable[[Bond], complex], weights: dict[Site, np.ndarray]
) -> Problem:
    """The sum over all spins of exp(coupling s s') for each bond, times the sites' `weights`."""
    tensors = []
    for site, bonds in lattice.bonds_at.items():
        earlier = (bond for bond in bonds if bond[1] == site)
        tensors += [(np.exp(coupling(bond) * np.outer(SPIN, SPIN)), bond) for bond in earlier]
        if site in weights:
            tensors.append((weights[site], (site,)))
    return unsolved(tensors)


def _strip(field: Field, widths: range, length: int) -> Lattice:
    kind = field.rng.choice(["square", "cylinder", "triangular"])
    return Lattice(str(kind), int(field.rng.choice(widths)), length)


def _inverse_temperature(digits: float) -> float:
    return 2 * 1.75**digits  # From 2 to 300.


def spin_glass(field: Field, digits: float) -> Problem:
    """The partition function of the +-J model."""
    beta = _inverse_temperature(digits)
    return ising(_strip(field, range(8, 13), 14), lambda _: beta * field.rng.choice(SPIN), {})


def gaussian_spin_glass(field: Field, digits: float) -> Problem:
    """The weights of one spin's two states, with Gaussian couplings and random fields."""
    lattice, rng, beta = _strip(field, range(6, 12), 14), field.rng, _inverse_temperature(digits)

    def draw(_: object) -> float:
        return beta * rng.standard_normal() / 2.5

    problem = ising(lattice, draw, {site: np.exp(draw(site) * SPIN) for site in lattice.sites})
    return replace(problem, output=(lattice.sites[-1],))


def spin_glass_correlation(field: Field, digits: float) -> Problem:
    """The numerator of <s s'> between the ends of a cold strip."""
    lattice, beta = _strip(field, range(5, 10), 16), _inverse_temperature(digits)
    spins = {lattice.sites[0]: SPIN, lattice.sites[-1]: SPIN}
    return ising(lattice, lambda _: beta * field.rng.standard_normal() / 2.5, spins)


def distant_spins(field: Field, digits: float, widths: range = range(4, 10)) -> Problem:
    """The paramagnet's response to a pinned spin, far from it, at a real or complex temperature."""
    beta = field.rng.uniform(0.1, 0.16)
    if field.name == "complex":
        beta *= np.exp(1j * field.rng.uniform(0.2, 0.8))
    distance = 1 + round(1.6 * digits)
    lattice = _strip(field, widths, distance + 6)
    # Without a stray field, opposite configurations would be rounded alike and lose nothing.
    weights = {site: 1 + 1e-12 * field.rng.standard_normal(2) for site in lattice.sites}
    return ising(lattice, lambda _: beta, weights | {(2, 1): SPIN, (2 + distance, 1): UP})


def lee_yang(field: Field, digits: float) -> Problem:
    """A ferromagnet in an imaginary field, where one spin's field is tuned to near a zero of Z."""
    lattice, beta = _strip(field, range(10, 14), 14), field.rng.uniform(0.2, 0.5)
    weights = dict.fromkeys(lattice.sites, np.exp(1j * field.rng.uniform(0.01, 0.1) * SPIN))
    site = lattice.sites[len(lattice.sites) // 2]
    up, _ = in_double(replace(ising(lattice, lambda _: beta, weights), output=(site,))).mantissa
    weights[site] = weights[site] * np.exp(1j * (np.pi / 2 - np.angle(up) + 10**-digits) * SPIN)
    return ising(lattice, lambda _: beta, weights)


def complex_couplings(field: Field, digits: float) -> Problem:
    """A wide lattice with a sign problem, which grows with `digits`: its couplings have phases."""
    lattice, rng = _strip(field, range(10, 14), 18), field.rng
    beta = rng.uniform(0.1, 0.4) + 1j * digits / 11
    field_weights = np.exp((rng.uniform(0, 0.1) + 1j * rng.uniform(0, 1.5)) * SPIN)
    return ising(lattice, lambda _: beta, dict.fromkeys(lattice.sites, field_weights))


REAL_FAMILIES: dict[str, Callable[[Field, float], Problem]] = {
    "cold spin glass": spin_glass,
    "cold Gaussian spin glass": gaussian_spin_glass,
    "cold spin glass correlation": spin_glass_correlation,
}
COMPLEX_FAMILIES: dict[str, Callable[[Field, float], Problem]] = {
    "wide lattice, distant spins": lambda field, digits: distant_spins(
        field, digits, range(11, 14)
    ),
    "wide lattice, Lee-Yang zero": lee_yang,
    "wide lattice, complex couplings": complex_couplings,
}
FAMILIES_OF_BOTH_FIELDS: dict[str, Callable[[Field, float], Problem]] = {
    "distant spins": distant_spins
}
