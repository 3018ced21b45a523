"""Reads operators in the forms that users have, and refuses any that does not fit the state."""

import functools
import math
import numbers
from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from ..errors import Refused
from ..network import as_doubles
from ..symmetry.states import SymmetricState
from .states import Array, Sites

Dimensions = Mapping[Hashable, int]  # Of each site, in the state's order.

LARGEST_NORM = 1e290  # Of a product. Its value and its error are kept in doubles.

PAULIS: dict[str, Array] = {
    "I": np.eye(2),
    "X": np.array([[0.0, 1], [1, 0]]),
    "Y": np.array([[0, -1j], [1j, 0]]),
    "Z": np.diag([1.0, -1]),
}


def alike_everywhere(size: float) -> float:
    """Without its last bits, in which processors differ. A key must find the same jobs."""
    mantissa, exponent = math.frexp(size)
    return math.ldexp(float(np.float32(mantissa)), exponent)


def norm_of(matrix: Array) -> float:
    return alike_everywhere(float(np.linalg.norm(matrix, 2)))


@dataclass(frozen=True)
class Term:
    """A product of matrices, each on sites of its own."""

    factors: list[tuple[Sites, Array]]

    @functools.cached_property
    def sites(self) -> Sites:
        return tuple(site for sites, _ in self.factors for site in sites)

    @functools.cached_property
    def matrix(self) -> Array:
        """Its size is exponential in the number of sites."""
        return functools.reduce(np.kron, [matrix for _, matrix in self.factors])

    @functools.cached_property
    def norm(self) -> float:
        return math.prod(norm_of(matrix) for _, matrix in self.factors)


class Pair(NamedTuple):
    """The two operators of a correlation, as matrices on one site."""

    a: Array
    b: Array
    product: Array


def read_terms(
    terms: Any, dimensions: Dimensions, symmetric: SymmetricState | None = None
) -> tuple[list[Term], Array | None]:
    """With their coefficients if they are a Pauli sum, whose total is wanted."""
    _refuse_sparse_observable(terms)
    if isinstance(getattr(terms, "terms", None), Mapping):  # One of quimb's local Hamiltonians.
        terms = terms.terms
    if (strings := _pauli_sum(terms)) is not None:
        sites = tuple(dimensions)
        read = [_read_term(sites, string, dimensions, symmetric) for string, _ in strings]
        coefficients = finite([coefficient for _, coefficient in strings], "the Pauli sum")
    elif isinstance(terms, Mapping):
        read = [_read_term(where, one, dimensions, symmetric) for where, one in terms.items()]
        coefficients = None
    else:
        raise TypeError(f"give a dict of terms, a Pauli sum, an MPO or a PEPO, not {terms!r:.80}")
    if not read:
        raise Refused("there are no terms")
    return read, coefficients


def read_matrix(operator: Any, dimension: int, what: str) -> Array:
    """From a dense or a sparse array, or the letter of a Pauli matrix."""
    _refuse_sparse_observable(operator)
    if isinstance(operator, str):
        if operator.upper() not in PAULIS:
            raise Refused(f"{what} has {operator!r:.20}, but Pauli matrices are I, X, Y and Z")
        operator = PAULIS[operator.upper()]
    is_sparse = hasattr(operator, "nnz") and hasattr(operator, "toarray")
    if not is_sparse:
        operator = as_doubles(operator, what)
    rows, columns = operator.shape[: operator.ndim // 2], operator.shape[operator.ndim // 2 :]
    if not math.prod(rows) == math.prod(columns) == dimension:
        raise Refused(
            f"{what} has shape {operator.shape}, but must be an operator on {dimension} states"
        )
    return finite(operator.toarray() if is_sparse else operator, what).reshape(dimension, -1)


def require_even(matrix: Array, sites: Sites, fermions: SymmetricState, what: str) -> None:
    parities = (
        functools.reduce(np.add.outer, fermions.parities(sites) or [], np.array(0)).ravel() % 2
    )
    if matrix[parities[:, None] != parities].any():
        raise Refused(f"{what} changes the fermions' parity; give the whole term as one array")


def finite(values: Any, what: str) -> Array:
    array = as_doubles(values, what)
    if not np.isfinite(array).all():
        raise Refused(f"{what} is not finite")
    return array.astype(np.result_type(array, float))


def _read_term(
    where: Any, operator: Any, dimensions: Dimensions, symmetric: SymmetricState | None
) -> Term:
    what = f"the term on {where!r:.80}"
    sites = (where,) if where in dimensions else where
    if not isinstance(sites, tuple) or not sites or not all(one in dimensions for one in sites):
        raise Refused(f"{what} names a site that the state lacks")
    if len(set(sites)) < len(sites):
        raise Refused(f"{what} must be on distinct sites")
    if symmetric and isinstance(operator, list | tuple) and len(operator) == len(sites):
        operator = [
            _symmetric_factor(*one, symmetric, what) for one in zip(operator, sites, strict=True)
        ]
    elif symmetric:
        operator = symmetric.matrix(operator, sites, what)
    if not _is_product(operator, sites):
        return _one_matrix(operator, sites, dimensions, what)
    if len(operator) != len(sites):
        letters = '; in a string each letter is one Pauli matrix, as in "XZ"'
        raise Refused(
            f"{what} has {len(operator)} factors for {len(sites)} sites"
            + (letters if isinstance(operator, str) else "")
        )
    given = list(zip(sites, operator, strict=True))
    acting = [
        (site, one) for site, one in given if not (isinstance(one, str) and one in ("I", "i"))
    ]
    term = Term(
        [((site,), read_matrix(one, dimensions[site], what)) for site, one in acting or given[:1]]
    )
    if not 1 / LARGEST_NORM < term.norm < LARGEST_NORM and all(
        one.any() for _, one in term.factors
    ):
        raise Refused(
            f"{what} has a norm beyond the range of doubles; scale its factors to about 1"
        )
    return term


def _one_matrix(operator: Any, sites: Sites, dimensions: Dimensions, what: str) -> Term:
    if any(str(kind.__module__).startswith("qiskit.") for kind in type(operator).__mro__):
        sites = sites[::-1]  # Its qubit 0 is the last factor of its matrix.
    sizes = tuple(dimensions[site] for site in sites)
    matrix, shape = read_matrix(operator, math.prod(sizes), what), np.shape(operator)
    if hasattr(operator, "input_dims"):  # qiskit's.
        shape = (*operator.input_dims(), *operator.output_dims())[::-1]
    if not all(_fits(half, sizes) for half in (shape[: len(shape) // 2], shape[len(shape) // 2 :])):
        raise Refused(f"{what} has shape {shape}, but its sites need {sizes * 2}")
    return Term([(sites, matrix)])


def _fits(axes: tuple[int, ...], sizes: tuple[int, ...]) -> bool:
    """Whether those axes are the sites', or only join them, or only split them."""
    if len(axes) == len(sizes):
        return axes == sizes
    given, needed = set(np.cumprod(axes)) - {1}, set(np.cumprod(sizes)) - {1}
    return given <= needed or needed <= given


def _symmetric_factor(operator: Any, site: Hashable, state: SymmetricState, what: str) -> Array:
    matrix = state.matrix(operator, (site,), what)
    if state.fermionic:
        require_even(matrix, (site,), state, f"a factor of {what}")
    return matrix


def _is_product(operator: Any, sites: Sites) -> bool:
    """A list of rows is one matrix, and a list of matrices is their product."""
    if isinstance(operator, list | tuple) and len(operator) == len(sites):
        return all(isinstance(one, str) or np.ndim(one) == 2 for one in operator)
    return isinstance(operator, str)


def _refuse_sparse_observable(operator: Any) -> None:
    if type(operator).__name__ == "SparseObservable":
        raise Refused(
            "Harrow does not read a SparseObservable; "
            "give `SparsePauliOp.from_sparse_observable` of it"
        )


def _from_qiskit(pauli: Any, coefficient: Any) -> tuple[str, Any]:
    """qiskit writes a phase first, and qubit 0 last."""
    return pauli.to_label().lstrip("-i")[::-1], coefficient * [1, -1j, -1, 1j][pauli.phase]


def _pauli_sum(terms: Any) -> list[tuple[str, Any]] | None:
    """Strings, with the first site first, and their coefficients."""
    if hasattr(terms, "to_list") and hasattr(terms, "paulis"):
        return list(map(_from_qiskit, terms.paulis, terms.coeffs))
    if hasattr(terms, "to_label") and hasattr(terms, "phase"):
        return [_from_qiskit(terms, 1)]
    if isinstance(terms, str):
        return [(terms, 1)]
    pairs = list(terms.items()) if isinstance(terms, Mapping) else terms
    if not isinstance(pairs, list | tuple):
        return None
    for pair in pairs:
        match pair:
            case (str(), numbers.Number()):
                continue
        return None
    return list(pairs)
