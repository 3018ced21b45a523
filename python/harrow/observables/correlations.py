"""`harrow.correlations`: one job for each row.

With the operator s + a on site i, the environment of an identity on site j gives
<(s + a_i) b_j> / <s + a_i>, for all j at once. The shift s is twice the norm of a, so that the
network's value cannot vanish, as <a_i> may. No such job is wider than the norm.

Odd operators of fermions cannot be shifted, and take the way of odd_pairs.py.
"""

from collections.abc import Hashable, Iterable
from dataclasses import replace
from typing import Any

import numpy as np

from ..client.client import Client
from ..errors import Refused
from ..result import Result, weakest_assurance
from ..symmetry.arrays import in_own_basis
from ..symmetry.states import SymmetricState
from .densities import Density, identities, read_density
from .expectations import read_state
from .jobs import ROUNDING, Estimate, Jobs, Task, jobs_of_call
from .odd_pairs import odd_pairs
from .states import Array, Sites, State
from .sweeps import Sweep
from .terms import LARGEST_NORM, Pair, finite, norm_of, read_matrix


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
            For a state of symmray's they are its arrays. For fermions both are even, or both odd:
            c† and c give the one-particle density matrix, with the signs of symmray's Hamiltonians.
        sites: Those i for which to give a row. By default all. Each takes a job.

    Raises Inexact if a value may be off by more than `tolerance` times the two operators' norms.
    """
    plain, symmetric, fermions = read_state(state)
    columns = list(plain.dimensions)
    rows = columns if sites is None else list(sites) if isinstance(sites, Iterable) else []
    if not rows or not all(_is_site(one, plain) for one in rows):
        raise Refused(f"`sites` must be a list of the state's sites, unlike {rows or sites!r:.80}")
    of_a, norm_a = _read_operator(a, plain, symmetric, "`a`")
    of_b, norm_b = _read_operator(b, plain, symmetric, "`b`")
    if not all(1 / LARGEST_NORM < one < LARGEST_NORM for one in (norm_a, norm_b, norm_a * norm_b)):
        raise Refused(
            "`a`, `b` or their product is near or beyond the range of doubles; scale them"
        )
    if fermions and a.parity != b.parity:
        raise Refused(
            "only one of `a` and `b` changes the fermions' parity, so every <a_i b_j> is zero; "
            "give two odd operators, or two even ones"
        )
    pairs = {
        site: Pair(
            of_a[site],
            of_b[site],
            symmetric.product(a, b, site) if symmetric else of_a[site] @ of_b[site],
        )
        for site in columns
    }
    with jobs_of_call(client, options) as jobs:
        if fermions and a.parity:
            found = odd_pairs(fermions, pairs, rows, jobs)
        else:
            found = _by_a_shift(plain, fermions, pairs, rows, 2 * norm_a, jobs)
    rounding = 4 * max(plain.dimensions.values()) * ROUNDING * norm_a * norm_b
    found = [replace(one, error=one.error + rounding) for one in found]
    result = jobs.result(found, (len(rows), len(columns)))
    if doubtful := [one for one in found if not one.error <= jobs.tolerance * norm_a * norm_b]:
        reason = f"{len(doubtful)} values are in doubt: one may be off by {doubtful[0].error:.1e}"
        raise jobs.alarm(result, reason)
    return result


def _is_site(site: Any, state: State) -> bool:
    """The entries of a mask would pass for the sites 0 and 1."""
    is_name = isinstance(site, Hashable) and not isinstance(site, bool | np.bool_)
    return is_name and site in state.dimensions


def _read_operator(
    operator: Any, state: State, symmetric: SymmetricState | None, what: str
) -> tuple[dict[Hashable, Array], float]:
    """Its matrix on each site, which may have only some of its charges; and its norm."""
    matrices = {
        site: read_matrix(
            symmetric.matrix(operator, (site,), what) if symmetric else operator, size, what
        )
        for site, size in state.dimensions.items()
    }
    whole = (
        finite(in_own_basis(operator, what), what) if symmetric else next(iter(matrices.values()))
    )
    return matrices, norm_of(whole) or 1


def _by_a_shift(
    state: State,
    fermions: SymmetricState | None,
    pairs: dict[Hashable, Pair],
    rows: list[Hashable],
    shift: float,
    jobs: Jobs,
) -> list[Estimate]:
    columns = list(pairs)
    groups: list[Sites] = [(site,) for site in columns]
    norm: list[Any] = (
        fermions.norm_with_identities(groups)
        if fermions
        else state.around(identities(state, Sweep(groups)))
    )

    def task(row: Hashable, tolerance: float) -> Task:
        """All rows have one structure, and so one plan."""
        network = list(norm)
        if row is not None:
            place, a = columns.index(row), pairs[row].a
            matrix = shift * np.eye(len(a)) + a
            network[place] = matrix if fermions else matrix.T, norm[place][1]
        return network, {"environments": True, "tolerance": tolerance}

    def densities(row: Hashable, result: Result) -> dict[Hashable, Density]:
        own = zip(columns, result.environments or (), strict=False)
        return {site: read_density(one, (site,), (), fermions) for site, one in own if site != row}

    # Each of `_unshifted`'s inputs has up to d^1.5 + d times the error of its job.
    growth = 8 * max(size**1.5 + size for size in state.dimensions.values())
    tasks = (task(row, jobs.tolerance / growth) for row in [None, *rows])
    results = jobs.run(tasks, 1 + len(rows))
    alone = densities(None, next(results))
    means = {site: one.expectation((site,), pairs[site].b) for site, one in alone.items()}
    found = []
    for row, result in zip(rows, results, strict=True):
        shifted, mean_a = densities(row, result), alone[row].expectation((row,), pairs[row].a)
        for site, (_, b, product) in pairs.items():
            if site == row:
                found.append(alone[row].expectation((row,), product))
            else:
                ratio = shifted[site].expectation((site,), b)
                found.append(_unshifted(ratio, mean_a, means[site], shift))
    return found


def _unshifted(ratio: Estimate, a: Estimate, b: Estimate, shift: float) -> Estimate:
    """<a b>, from <(shift + a) b> / <shift + a>, <a> and <b>."""
    weight = shift + a.value
    error = ratio.error * abs(weight) + (abs(ratio.value) + ratio.error) * a.error + shift * b.error
    assurance = weakest_assurance(one.assurance for one in (ratio, a, b))
    return Estimate(ratio.value * weight - shift * b.value, error, assurance)
