"""`harrow.correlations`: one job for each row, none of them wider than the norm.

With the operator s + a on site i, the environment of an identity on site j gives
<(s + a_i) b_j> / <s + a_i>, for all j at once. The shift s is twice the norm of a, so that the
network's value cannot vanish, as <a_i> may.
"""

from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np

from ..client.client import Client
from ..errors import Inexact, Refused
from ..result import Result, weakest_assurance
from ..symmetry.states import SymmetricState
from .densities import Density, identities, read_density
from .expectations import read_state
from .jobs import ROUNDING, Estimate, Task, jobs_of_call
from .states import Array, Sites
from .sweeps import Sweep
from .terms import read_matrix, require_even


def correlations(
    state: Any,
    a: Any,
    b: Any,
    client: Client | None = None,
    *,
    sites: Iterable[Hashable] | None = None,
    **options: Any,
) -> Result:
    """The matrix of <a_i b_j>, with i and j in the order of `state.sites`.

    Args:
        state, client, **options: As for `expectations`.
        a, b: Operators on one site: matrices, or "X", "Y" or "Z". Where i is j, it is <a @ b>.
            For a state of symmray's they are its arrays, which must keep the parity of fermions.
        sites: Those i for which to give a row. By default all. Each takes a job.

    Raises Inexact if a value may be off by more than `tolerance` times the two operators' norms.
    """
    plain, symmetric, fermions = read_state(state)
    columns = list(plain.dimensions)
    rows = columns if sites is None else list(sites)
    if not rows or not all(site in plain.dimensions for site in rows):
        raise Refused(f"`sites` must be a list of the state's sites, unlike {rows!r:.80}")
    if symmetric:
        a, b = _dense(a, columns, symmetric, "`a`"), _dense(b, columns, symmetric, "`b`")
    for dimension in set(plain.dimensions.values()):
        a, b = read_matrix(a, dimension, "`a`"), read_matrix(b, dimension, "`b`")
    norm_a, norm_b = (float(np.linalg.norm(one, 2)) or 1 for one in (a, b))
    shift = 2 * norm_a

    groups: list[Sites] = [(site,) for site in columns]
    norm: list[Any] = (
        fermions.norm_with_identities(groups)
        if fermions
        else plain.around(identities(plain, Sweep(groups)))
    )

    def task(row: Hashable, tolerance: float) -> Task:
        """All rows have one structure, and so one plan."""
        network = list(norm)
        if row is not None:
            place = columns.index(row)
            matrix = shift * np.eye(len(a)) + a
            network[place] = matrix if fermions else matrix.T, norm[place][1]
        return network, {"environments": True, "tolerance": tolerance}

    def densities(row: Hashable, result: Result) -> dict[Hashable, Density]:
        own = zip(columns, result.environments or (), strict=False)
        return {site: read_density(one, (site,), (), fermions) for site, one in own if site != row}

    found = []
    with jobs_of_call(client, options) as jobs:
        # Each of `_unshifted`'s inputs has up to d^1.5 + d times the error of its job.
        growth = 8 * (len(a) ** 1.5 + len(a))
        tasks = (task(row, jobs.tolerance / growth) for row in [None, *rows])
        results = jobs.run(tasks, 1 + len(rows))
        alone = densities(None, next(results))
        means = {site: one.expectation((site,), b) for site, one in alone.items()}
        for row, result in zip(rows, results, strict=True):
            shifted, mean_a = densities(row, result), alone[row].expectation((row,), a)
            for site in columns:
                if site == row:
                    own = alone[row].expectation((row,), a @ b)
                else:
                    own = _unshifted(
                        shifted[site].expectation((site,), b), mean_a, means[site], shift
                    )
                rounding = 4 * len(a) * ROUNDING * norm_a * norm_b
                found.append(Estimate(own.value, own.error + rounding, own.assurance))
    result = jobs.result(found, (len(rows), len(columns)))
    if doubtful := [one for one in found if not one.error <= jobs.tolerance * norm_a * norm_b]:
        reason = f"{len(doubtful)} values are in doubt: one may be off by {doubtful[0].error:.1e}"
        raise Inexact(result, "cancellation", reason)
    return result


def _dense(operator: Any, sites: list[Hashable], state: SymmetricState, what: str) -> Array:
    matrix, *others = (state.matrix(operator, (site,), what) for site in sites)
    if not all(np.array_equal(matrix, other) for other in others):
        raise Refused(
            "the sites have different charges; give `expectations` terms on pairs of them"
        )
    if state.fermionic:
        require_even(matrix, (sites[0],), state, what)
    return matrix


def _unshifted(ratio: Estimate, a: Estimate, b: Estimate, shift: float) -> Estimate:
    """<a b>, from <(shift + a) b> / <shift + a>, <a> and <b>."""
    weight = shift + a.value
    error = ratio.error * abs(weight) + (abs(ratio.value) + ratio.error) * a.error + shift * b.error
    assurance = weakest_assurance(one.assurance for one in (ratio, a, b))
    return Estimate(ratio.value * weight - shift * b.value, error, assurance)
