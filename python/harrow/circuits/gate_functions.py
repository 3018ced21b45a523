"""Exponentials and fractional powers of matrices, each with the error of every entry.

These gates are the only ones whose entries Harrow adds up itself, outside a job's check. A library
routine makes an error relative to the largest entry, which ruins an amplitude that rests on a small
one. A power series keeps the digits of an entry that is small because its terms are. What an entry
loses where its terms cancel is estimated along the way, and `Gate.doubt` shows it to the check.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import scipy.linalg
import scipy.sparse
from scipy.sparse.csgraph import connected_components

from .gates import DOUBT_OF_ROUNDING, LAST_BIT, ROUNDING, Gate

_MOST_ROWS_WITHOUT_BLAS = 128  # Long doubles have none, so their products are slow.
_MOST_ROWS_IN_LONG_DOUBLES = 16  # Each copy of such a gate takes memory of its own.
_LEADING_BITS = 25  # Two such numbers multiply exactly in a double, and leave room for their sum.
_VARIANCE_FOR_EACH_TERM = 1 / 32  # Of a long sum, in squared roundings of its terms' total size.
_DENSEST_SPARSE_MATRIX = 1 / 16  # Beyond this share of its entries, BLAS is the faster.
_LARGEST_NORM_OF_A_BINOMIAL = 1 / 8  # Its series then ends after about 20 terms.
_ROUNDINGS_OF_A_SCHUR_FORM = 16
_BRANCH_CUT = 1e-12 * math.pi  # qiskit turns it by so much, away from the eigenvalue -1.
_MOST_OFF_DIAGONAL = 1e-13  # In the Schur form of a matrix that is unitary but for its rounding.
_LEAST_DISTINCT_ANGLE = 1e-6
LONG_ROUNDING = float(np.finfo(np.longdouble).eps) / 2
SAFETY = 8  # In standard deviations.


@dataclass(frozen=True)
class Computed:
    """`variance` is that of each entry's error, in squared roundings of the matrix's type."""

    matrix: Any
    variance: Any

    def __matmul__(self, other: "Computed") -> "Computed":
        if other.matrix.dtype == np.clongdouble and isinstance(self.matrix, np.ndarray):
            return _product_in_parts(self, other)
        product = self.matrix @ other.matrix
        variance = squared(self.matrix) @ other.variance + self.variance @ squared(other.matrix)
        return Computed(product, variance + squared(product))

    def as_gate(self, qubits: list[int]) -> Gate:
        """With no doubt about an entry that is right to its last bit."""
        is_small = len(self.matrix) <= _MOST_ROWS_IN_LONG_DOUBLES
        matrix = self.matrix if is_small else self.matrix.astype(complex)
        errors = SAFETY * _rounding_of(self.matrix) * np.sqrt(self.variance)
        sizes = _sizes(matrix)
        doubt = np.where(errors > LAST_BIT * sizes, errors, 0)
        slight = errors - doubt + (0 if is_small else DOUBT_OF_ROUNDING * sizes)
        return Gate(matrix, qubits, doubt=doubt if doubt.any() else None, slight_doubt=slight)


def squared(matrix: Any) -> Any:
    """Each entry's modulus. `matrix` may be sparse."""
    return abs(matrix.astype(complex, copy=False)) ** 2


def _product_in_parts(left: Computed, right: Computed) -> Computed:
    """Of long doubles. Their leading bits multiply exactly, and only the rest's share is rounded.

    So large entries are rounded once, and tiny ones keep the digits of the rest's type.
    """
    kind = complex if len(right.matrix) > _MOST_ROWS_WITHOUT_BLAS else np.clongdouble
    left_lead, left_rest = _parted(left.matrix, 1, kind)
    right_lead, right_rest = _parted(right.matrix, 0, kind)
    rest = left_lead @ right_rest + left_rest @ right.matrix.astype(kind)
    product = (left_lead @ right_lead).astype(np.clongdouble) + rest
    variance = squared(left.matrix) @ right.variance + left.variance @ squared(right.matrix)
    # A symmetry makes terms equal, and their roundings too. So their sizes are added in full.
    terms = _sizes(left_lead) @ _sizes(right_rest) + _sizes(left_rest) @ _sizes(right.matrix)
    terms *= _rounding_of(rest) / _rounding_of(product)
    variance += len(right_rest) * _VARIANCE_FOR_EACH_TERM * terms**2
    return Computed(product, variance + squared(product))


def _sizes(matrix: np.ndarray) -> np.ndarray:
    return abs(matrix.astype(complex, copy=False))


def _parted(matrix: np.ndarray, axis: int, kind: type) -> tuple[np.ndarray, np.ndarray]:
    """The leading bits, counted from the norm of each row or column, and what is left."""
    doubles = matrix.astype(complex)
    exponents = np.frexp(np.linalg.norm(doubles, axis=axis, keepdims=True))[1]
    unit = np.ldexp(1.0, exponents - _LEADING_BITS)
    lead = np.round(doubles / unit) * unit
    return lead, (matrix - lead).astype(kind)


def evolution(hamiltonian: np.ndarray, time: float) -> Computed:
    """exp(-iHt), by squaring the Taylor series of a short step."""
    exponent = hamiltonian.astype(np.clongdouble) * time * -1j
    squarings = max(0, math.frexp(np.abs(exponent).sum(0).max())[1])
    exponent *= 2.0**-squarings
    with np.errstate(over="ignore", invalid="ignore"):  # `Circuit` refuses what is not finite.
        step = _series(Computed(exponent, squared(exponent)), lambda k: (1, k))
        for _ in range(squarings):
            step = step @ step
            # Both factors have the same errors, which so may add up in full.
            step = Computed(step.matrix, 2 * step.variance)
    return step


def fractional_power(unitary: Computed, power: float) -> Computed:
    """Of long doubles. On qiskit's branch, which gives the eigenvalue -1 the angle pi."""
    from qiskit.quantum_info import Operator

    offset = unitary.matrix - np.eye(len(unitary.matrix))
    if np.abs(offset).sum(0).max() * max(1, abs(power)) <= _LARGEST_NORM_OF_A_BINOMIAL:
        return _series(Computed(offset, unitary.variance), lambda k: (power - (k - 1), k))

    # An error anywhere may reach any entry, but for those between states that nothing connects.
    error = _ROUNDINGS_OF_A_SCHUR_FORM + math.sqrt(unitary.variance.sum(0).max())
    doubles = unitary.matrix.astype(complex, copy=False)
    error *= _condition_of_power(doubles, power)
    _, groups = connected_components(unitary.variance + np.abs(doubles) > 0, directed=False)
    connected = groups[:, None] == groups
    if (found := _long_power(unitary.matrix, power)) is None:
        found = Operator(doubles).power(power).data
    return Computed(found * connected, error**2 * connected)


def _long_power(unitary: np.ndarray, power: float) -> np.ndarray | None:
    """Corrects a Schur form in doubles to first order. None unless the matrix is unitary."""
    basis = scipy.linalg.schur(unitary.astype(complex), output="complex")[1].astype(np.clongdouble)
    basis = _times(basis, (3 * np.eye(len(basis)) - _times(basis.conj().T, basis)) / 2)
    form = _times(_times(basis.conj().T, unitary), basis)
    values = form.diagonal()
    rest = form - np.diag(values)
    if (
        np.abs(rest).max() > _MOST_OFF_DIAGONAL
        or np.abs(abs(values) - 1).max() > _MOST_OFF_DIAGONAL
    ):
        return None
    turn = 1j * np.longdouble(_BRANCH_CUT)
    logs = np.log(values * np.exp(-turn)) + turn
    powers = np.exp(power * logs)
    gaps = values[:, None] - values
    are_apart = (np.abs(logs[:, None] - logs) > _LEAST_DISTINCT_ANGLE) & (gaps != 0)
    quotients = (powers[:, None] - powers) / np.where(are_apart, gaps, 1)
    slopes = np.where(are_apart, quotients, power * powers / values)
    return _times(_times(basis, np.diag(powers) + rest * slopes), basis.conj().T)


def _times(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Of long doubles, by BLAS. It is right to their last bit of the rows' and columns' norms."""
    left_lead, left_rest = _parted(left, 1, complex)
    right_lead, right_rest = _parted(right, 0, complex)
    rest = left_lead @ right_rest + left_rest @ right.astype(complex)
    return np.asarray((left_lead @ right_lead).astype(np.clongdouble) + rest)


def _condition_of_power(unitary: np.ndarray, power: float) -> float:
    """It is large if two eigenvalues are close, with the branch cut between them."""
    angles = np.angle(np.linalg.eigvals(unitary) * np.exp(-1j * _BRANCH_CUT))
    gap = 2 * math.pi - np.ptp(angles)
    return max(1, abs(power), math.pi / max(gap, ROUNDING))


def _series(x: Computed, ratio: Callable[[int], tuple[float, int]]) -> Computed:
    """It begins with 1, and term k is the one before times `x` and the fraction `ratio(k)`.

    It ends only when a term changes no entry, however small that is.
    """
    rows, rounding = len(x.matrix), _rounding_of(x.matrix)
    term = Computed(np.eye(rows, dtype=x.matrix.dtype), np.zeros((rows, rows)))
    total, variance, sizes = term.matrix.copy(), np.eye(rows), np.eye(rows)
    if np.count_nonzero(x.variance) <= _DENSEST_SPARSE_MATRIX * rows**2:
        x = Computed(scipy.sparse.csr_array(x.matrix), scipy.sparse.csr_array(x.variance))
    for k in itertools.count(1):
        above, below = ratio(k)
        term = x @ term
        term = Computed(term.matrix * above / below, term.variance * (above / below) ** 2)
        total += term.matrix
        variance += term.variance
        size = np.abs(term.matrix.astype(complex, copy=False))
        sizes += size
        if not (size > rounding * sizes).any():
            break
    return Computed(total, variance + sizes**2)


def _rounding_of(matrix: np.ndarray) -> float:
    return float(np.finfo(matrix.dtype).eps) / 2
