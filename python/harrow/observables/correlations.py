"""`harrow.correlations`: one job for each row, none of them wider than the norm.

With the operator s + a on site i, the environment of an identity on site j gives
<(s + a_i) b_j> / <s + a_i>, for all j at once. The shift s is twice the norm of a, so that the
network's value cannot vanish, as <a_i> may.
"""

from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np

from ..client import Client
from ..errors import Inexact, Refused
from ..result import Result, weakest_assurance
from .densities import Density, identities, read_density
from .expectations import plain_state
from .jobs import ROUNDING, Estimate, Task, jobs_of_call
from .sweeps import Sweep
from .terms import read_matrix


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
        sites: Those i for which to give a row. By default all. Each takes a job.

    Raises Inexact if a value may be off by more than `tolerance` times the two operators' norms.
    """
    plain = plain_state(state, "`correlations`")
    columns = list(plain.dimensions)
    rows = columns if sites is None else list(sites)
    if not rows or not all(site in plain.dimensions for site in rows):
        raise Refused(f"`sites` must be a list of the state's sites, unlike {rows!r:.80}")
    for dimension in set(plain.dimensions.values()):
        a, b = read_matrix(a, dimension, "`a`"), read_matrix(b, dimension, "`b`")
    norm_a, norm_b = (float(np.linalg.norm(one, 2)) or 1 for one in (a, b))
    shift = 2 * norm_a

    def others(row: Hashable) -> list[Hashable]:
        return [site for site in columns if site != row]

    def task(row: Hashable, tolerance: float) -> Task:
        operators = identities(plain, Sweep([(site,) for site in others(row)]))
        if row is not None:
            operators.append(plain.operator((row,), shift * np.eye(len(a)) + a))
        return plain.around(operators), {"environments": True, "tolerance": tolerance}

    def densities(row: Hashable, result: Result) -> dict[Hashable, Density]:
        own = zip(others(row), result.environments or (), strict=False)
        return {site: read_density(environment, (site,)) for site, environment in own}

    found = []
    with jobs_of_call(client, options) as jobs:
        # Each of `_unshifted`'s inputs has up to d^1.5 + d times the error of its job.
        growth = 8 * (len(a) ** 1.5 + len(a))
        results = jobs.run(task(row, jobs.tolerance / growth) for row in [None, *rows])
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


def _unshifted(ratio: Estimate, a: Estimate, b: Estimate, shift: float) -> Estimate:
    """<a b>, from <(shift + a) b> / <shift + a>, <a> and <b>."""
    weight = shift + a.value
    error = ratio.error * abs(weight) + (abs(ratio.value) + ratio.error) * a.error + shift * b.error
    assurance = weakest_assurance(one.assurance for one in (ratio, a, b))
    return Estimate(ratio.value * weight - shift * b.value, error, assurance)
