"""A call of the library on symmray's fermionic arrays, with a weight that is not Hermitian."""

from functools import cache

import numpy as np
import quimb.tensor as qtn
import symmray as sr
from numpy.random import Generator

import harrow

ROWS, COLUMNS, BOND = 5, 8, 4
SITE = 2, 3


def _weighted(empty: complex, full: complex) -> qtn.TensorNetwork:
    state = sr.PEPS_fermionic_rand(
        "U1", ROWS, COLUMNS, BOND, 2, site_charge=lambda site: sum(site) % 2, seed=1
    )
    weights = sr.BlockVector(dict(enumerate(np.array([[empty], [full]]))))
    return state.make_norm() | qtn.Tensor(weights, [state.site_ind(*SITE)])


@cache
def parts() -> np.ndarray:
    """With the site empty, and full. Both are real, and are contracted here, without sectors."""
    networks = _weighted(1.0, 0.0), _weighted(0.0, 1.0)
    return np.array([harrow.contract(one, output=(), symmetry=False).value for one in networks])


def weighted_fermions(client: harrow.Client, name: str, rng: Generator) -> float:
    """The weights are those of counting statistics, one real and one imaginary."""
    weights = rng.uniform(1, 2, 2) * [1, 1j]
    job = client.submit(_weighted(*weights), output=(), name=name, gang_size=2, symmetry=True)
    return float(abs(job.result(progress=False).value / (weights @ parts()) - 1))
