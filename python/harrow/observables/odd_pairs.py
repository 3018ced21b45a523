"""<a_i b_j> for two odd operators of fermions, such as c† and c, in one job for each i.

The sign of such a pair depends on all that lies between its sites. So a further fermionic mode, the
*thread*, runs through an identity on every site, and gets its signs like any bond:

    empty --[1]--[1]--[1 or a]--[1]--[1]-- empty

Only a, on site i, fills or empties it. Since both ends are empty, the network's value is still the
norm. But the environment of the identity on j has entries in which the thread changes there too,
and those give <a_i b_j> for any b.

The signs are those of symmray's Hamiltonians, from which its states come. Its builder writes the
term a_i b_j as the graded product of P a and b P, where P is a site's parity.
"""

import math
from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from ..result import Result
from ..symmetry.states import SymmetricState
from ..values.doubles import largest
from .jobs import ROUNDING, Estimate, Jobs, Task, ZeroNorm
from .states import Array
from .terms import Pair, norm_of

_EMPTY, _FULL = 0, 1


def odd_pairs(
    state: SymmetricState, pairs: Mapping[Hashable, Pair], rows: list[Hashable], jobs: Jobs
) -> list[Estimate]:
    """Row by row, with the columns in the order of `pairs`."""
    thread = state.in_order_of_sweep(tuple(pairs))
    places = {site: place for place, site in enumerate(thread)}
    norm: list[Any] = state.norm_with_thread(thread)
    parities = zip(thread, state.parities(thread) or (), strict=True)
    signs = {site: np.diag(np.where(odd, -1.0, 1.0)) for site, odd in parities}
    # An environment's entries share one error, so those with a get about the size of the others.
    scales = {row: 2.0 ** math.frexp(norm_of(pairs[row].a) / 2)[1] for row in rows}
    growth = 8 * max(len(one.b) ** 1.5 + len(one.b) for one in pairs.values())

    def task(row: Hashable) -> Task:
        network, a = list(norm), signs[row] @ pairs[row].a / scales[row]
        identity, labels = norm[places[row]]
        # A full thread does not pass here, so it may have opposite charges on the two sides.
        array = np.zeros(identity.shape, a.dtype)
        array[_EMPTY, :, :, _EMPTY] = np.eye(len(a))
        if row != thread[-1]:
            array[_EMPTY, :, :, _FULL] = a
        if row != thread[0]:
            array[_FULL, :, :, _EMPTY] = -a  # Here b comes first, and a b = -b a.
        network[places[row]] = array, labels
        return network, {"environments": True, "tolerance": jobs.tolerance / growth}

    found = []
    for row, result in zip(rows, jobs.run(map(task, rows), len(rows)), strict=True):
        environments = dict(zip(thread, result.environments or (), strict=False))
        for site, (_, b, product) in pairs.items():
            weights = np.zeros(environments[site].mantissa.shape, product.dtype)
            if site == row:
                weights[_EMPTY, :, :, _EMPTY] = product
            elif places[site] > places[row]:
                weights[_FULL, :, :, _EMPTY] = scales[row] * b @ signs[site]
            else:
                weights[_EMPTY, :, :, _FULL] = scales[row] * b @ signs[site]
            found.append(_over_the_norm(environments[site], weights))
    return found


def _over_the_norm(environment: Result, weights: Array) -> Estimate:
    """The network's value with `weights` in place of that identity, divided by its own."""
    entries = environment.mantissa
    norm = entries[_EMPTY, :, :, _EMPTY].trace()
    if norm == 0:
        raise ZeroNorm
    value = np.sum(weights * (entries / norm))
    error = environment.error_estimate * largest(entries) / abs(norm) + ROUNDING
    growth = np.abs(weights).sum() + abs(value) * entries.shape[1]
    return Estimate(value, float(growth * error), environment.assurance)
