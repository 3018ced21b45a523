"""`harrow.moments`: the powers of a sum of one-site terms, from one network.

A *counter*, an index of size order + 1, runs through the terms one after another. Where it has the
value n, the network so far holds the nth power of the sum of the earlier terms. Terms on different
sites commute, so the binomial theorem gives each next tensor. The counter follows the order in
which a lattice is swept, so a cut crosses it once, and each tensor is only order + 1 times larger.
"""

import math
import operator
from collections.abc import Hashable
from typing import Any

import numpy as np

from ..client.client import Client
from ..errors import Refused
from ..network import as_network
from ..problems import CAUSES, with_own_verdicts
from ..result import Result
from ..values.entries import normalised, quiet
from .expectations import read_state
from .jobs import ROUNDING, Jobs, ZeroNorm, jobs_of_call
from .lattice import Lattice
from .states import Array, State, Tensor, is_state, neighbours_in
from .terms import Term, finite, norm_of, read_terms

_HIGHEST_ORDER = 16
_SHARE_OF_TOLERANCE = 0.25  # A quotient has the errors of two entries.


def moments(
    state: Any, terms: Any, order: int = 4, client: Client | None = None, **options: Any
) -> Result:
    """Entry n is the normalised mean of the nth power of the terms' sum, for n = 0 to `order`.

    `state` and `terms` are as for `expectations`, but each term is on one site. It is one job. The
    options are those of `contract`, but `tolerance` is relative to the nth power of the sum of the
    terms' norms, so a moment that vanishes raises no alarm.
    """
    if not (hasattr(order, "__index__") and 1 <= operator.index(order) <= _HIGHEST_ORDER):
        raise Refused(
            f"`order` must be a whole number from 1 to {_HIGHEST_ORDER}, not {order!r:.60}"
        )
    with jobs_of_call(client, options) as jobs:
        plain, symmetric, fermions = read_state(state)
        if fermions:
            raise Refused("`moments` takes no state of fermions; use `correlations`")
        read, coefficients = read_terms(terms, plain.dimensions, symmetric)
        matrices = _by_site(read, coefficients)
        listed = {site: np.ones(len(matrix), bool) for site, matrix in matrices.items()}
        if symmetric:  # A power passes through the charges that its site lacks.
            for site, operators in _operators_by_site(terms, read).items():
                matrix, listed[site] = symmetric.whole_sum(operators, site)
                matrices[site] = finite(matrix, f"the term on {site!r:.80}")
        scale = math.fsum(map(norm_of, matrices.values())) or 1.0
        if not math.isfinite(scale):
            raise Refused("the terms' norms add up to more than a double holds; scale them")
        neighbours = neighbours_in(state) if is_state(state) else None
        sites = Lattice(tuple(plain.dimensions), neighbours).snake()
        chain = {site: matrices[site] / scale for site in sites if site in matrices}
        arrays, inputs = zip(*plain.around(_counter(plain, chain, listed, order)), strict=True)
        network = as_network(arrays, inputs, [("counter", len(chain))])
        [found] = jobs.run([(network, {"tolerance": jobs.tolerance * _SHARE_OF_TOLERANCE})])
        are_real = all(np.array_equal(one, one.conj().T) for one in matrices.values())
        return _normalised(found, scale, are_real, jobs)


def _by_site(terms: list[Term], coefficients: Array | None) -> dict[Hashable, Array]:
    matrices: dict[Hashable, Array] = {}
    for number, term in enumerate(terms):
        if len(term.sites) > 1:
            raise Refused(
                f"each term of `moments` must be on one site, unlike that on {term.sites}"
            )
        factor = 1 if coefficients is None else coefficients[number]
        matrices[term.sites[0]] = matrices.get(term.sites[0], 0) + factor * term.matrix
    return matrices


def _operators_by_site(terms: Any, read: list[Term]) -> dict[Hashable, list[Any]]:
    """As the caller gave them: each is an array, or a product of one."""
    operators: dict[Hashable, list[Any]] = {}
    for term, given in zip(read, getattr(terms, "terms", terms).values(), strict=True):
        own = given if isinstance(given, list | tuple) else [given]
        operators.setdefault(term.sites[0], []).extend(own)
    return operators


def _counter(
    state: State, matrices: dict[Hashable, Array], listed: dict[Hashable, Array], order: int
) -> list[Tensor]:
    """`listed` says which of a matrix's states its site has."""
    tensors: list[Tensor] = [(np.eye(order + 1)[0], (("counter", 0),))]
    for place, (site, matrix) in enumerate(matrices.items()):
        on_site: Any = (..., *np.ix_(listed[site], listed[site]))
        legs = state.operator((site,), matrix[on_site])[1]
        powers = np.array([np.linalg.matrix_power(matrix, n) for n in range(order + 1)])[on_site]
        if len(matrix) == 2 == listed[site].sum() and (
            matrix[0, 1] or matrix[1, 0]
        ):  # The engine sees a diagonal.
            pair, powers = _in_two_matrices(matrix, order)
            tensors.append((pair, (("choice", place), *legs)))
            legs = (("choice", place),)
        array = np.zeros((order + 1, *powers.shape), powers.dtype)
        for after, before in zip(*np.tril_indices(order + 1), strict=True):
            array[before, after] = math.comb(after, before) * powers[after - before]
        tensors.append((array, (("counter", place), ("counter", place + 1), *legs)))
    return tensors


def _in_two_matrices(matrix: Array, order: int) -> tuple[Array, Array]:
    """The identity and the traceless part, and each power of the matrix as their coefficients.

    A site's step is then made twice for each value of the counter, and not for each pair of values.
    """
    mean = np.trace(matrix) / 2
    rest = matrix - mean * np.eye(2)
    step = np.array([[mean, (rest @ rest)[0, 0]], [1, mean]])
    step = step.real if np.array_equal(matrix, matrix.conj().T) else step
    powers = [np.linalg.matrix_power(step, n)[:, 0] for n in range(order + 1)]
    return np.stack([np.eye(2), rest]), np.array(powers)


@quiet
def _normalised(found: Result, scale: float, are_real: bool, jobs: Jobs) -> Result:
    """`found` has the moments of the sum over `scale`, times the norm. None exceeds the first."""
    entries = found.mantissa
    if entries[0] == 0:
        raise ZeroNorm
    values = entries / entries[0]
    error = found.error_estimate * np.abs(values).max()
    orders = np.arange(len(values))
    errors = (error * (1 + abs(values)) / max(1 - error, 0) + 4 * orders * ROUNDING) * (orders > 0)
    errors[0], values[0] = 0, 1
    failed = ~(errors <= jobs.tolerance)
    base, exp2 = math.frexp(scale)
    values = (values.real if are_real else values) * base**orders
    scaled = normalised(values, exp2 * orders, np.log2(errors * base**orders))
    verdicts = failed * CAUSES.index("underflow" if jobs.underflow else "cancellation")
    result = with_own_verdicts(scaled, verdicts, failed, [0], found.assurance, None)
    return result._with(stats=jobs.stats())
