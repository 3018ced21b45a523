"""Expectation values in a circuit's state, each from only the gates that can affect it.

Going backwards, each gate G turns the operator O into G'OG. If G is unitary and commutes with O,
that is O again, and the gate is left out. They commute if, on every qubit, both commute with the
same Pauli matrix, or one does not act: then they are block diagonal in one basis of the qubits that
they share. So a set of Pauli matrices for each qubit is all that must be known of O.

Commuting is decided exactly, from equal entries. No matrix of doubles is exactly unitary, so each
gate adds its distance from that, its *defect*, to the error. But in a product state, the defect of
a gate that nothing on the cone's qubits can reach changes the value and the norm by one factor,
to first order. So a wide circuit is charged only for the gates near the cone.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from ..circuits.gates import Circuit, Gate, on_qubits, used_qubits
from ..circuits.state import exact_state
from .jobs import Estimate, Jobs, Task
from .overlaps import SHARE_OF_TOLERANCE, Overlaps, accuracy, tensors_of
from .state_vectors import beats_light_cones, from_state_vector
from .states import Array, State
from .terms import Term

_X, _Y, _Z = 1, 2, 4
_ALL = _X | _Y | _Z  # On a qubit on which it does not act.
# Of G'G - 1, for each row. Gates that were computed in doubles stay well below it.
_MOST_ROUNDING = 2.0**-48
_HIGHER_ORDERS = 8  # Times the square of all defects, it bounds what pairs of them do.


@dataclass(frozen=True)
class _Traits:
    paulis: list[tuple[int, int]]  # Each of a gate's qubits, and those that it commutes with there.
    defect: float  # A bound on the norm of G'G - 1.


def state_of(circuit: Circuit) -> State:
    tensors = [(tensor.data, tensor.inds) for tensor in exact_state(circuit)]
    return State(tensors, {qubit: f"k{qubit}" for qubit in range(circuit.qubits)})


def from_light_cones(circuit: Circuit, terms: list[Term], jobs: Jobs) -> list[Estimate]:
    share = jobs.tolerance * SHARE_OF_TOLERANCE
    # The value and the norm each move by the defects, and those get a share of the tolerance.
    most_defect = min(share, 0.01) / 2
    tail = _unitary_tail(circuit.gates)
    totals = np.cumsum([0, *(traits.defect for traits in tail)])
    defects = [totals[-1]] * len(terms)
    if totals[-1] > most_defect and len(tail) == len(circuit.gates) and _starts_as_product(circuit):
        beyond_first_order = _HIGHER_ORDERS * totals[-1] ** 2
        defects = [_defect_near(tail, term) + beyond_first_order for term in terms]
    if max(defects) > most_defect:
        tail = tail[: np.count_nonzero(totals[1:] <= most_defect)]
        defects = [totals[len(tail)]] * len(terms)

    def each_cone() -> Iterator[list[Gate]]:
        return (_light_cone(circuit.gates, tail, term) for term in terms)

    if beats_light_cones(circuit, terms, each_cone()) and (
        at_once := from_state_vector(circuit, terms, jobs)
    ):
        return at_once
    cones = each_cone()
    if len(tail) == len(circuit.gates) and _starts_from_zeros(circuit):
        tasks = (_alone(cone, term, share) for cone, term in zip(cones, terms, strict=True))
        found = [Estimate.of(result) for result in jobs.run(tasks, len(terms))]
    else:
        found = []
        for cone, term in zip(cones, terms, strict=True):
            part = Circuit(circuit.qubits, circuit.initial)
            part.gates = cone
            found += Overlaps(state_of(part), jobs).of_terms([term])
    return [
        replace(one, error=one.error + 2 * math.expm1(defect) * term.norm)
        for one, term, defect in zip(found, terms, defects, strict=True)
    ]


def _light_cone(gates: list[Gate], tail: list[_Traits], term: Term) -> list[Gate]:
    """`tail` has the traits of those last gates that may be left out, the last first."""
    kept = list(itertools.compress(reversed(gates), _reached(_paulis_of(term), tail)))
    return gates[: len(gates) - len(tail)] + kept[::-1]


def _defect_near(tail: list[_Traits], term: Term) -> float:
    """Of the gates that an operator on the qubits of the term's cone reaches, from the start."""
    cone = _paulis_of(term)
    _reached(cone, tail)
    near = itertools.compress(tail[::-1], _reached(dict.fromkeys(cone, 0), tail[::-1]))
    return sum(traits.defect for traits in near)


def _paulis_of(term: Term) -> dict[Any, int]:
    paulis: dict[Any, int] = {}
    for sites, matrix in term.factors:
        paulis.update(zip(sites, _commuting_paulis(matrix), strict=True))
    return paulis


def _reached(paulis: dict[Any, int], gates: list[_Traits]) -> list[bool]:
    """Which gates change an operator that passes them. `paulis` become those that it then has."""
    reached = []
    for traits in gates:
        pairs = [(paulis.get(qubit, _ALL), own) for qubit, own in traits.paulis]
        reached.append(not all(_ALL in pair or pair[0] & pair[1] for pair in pairs))
        if reached[-1]:
            paulis |= {qubit: paulis.get(qubit, _ALL) & own for qubit, own in traits.paulis}
    return reached


def _alone(gates: list[Gate], term: Term, tolerance: float) -> Task:
    """The term in the state that these gates make of zeros, without the qubits that stay so."""
    sites: tuple[Any, ...] = term.sites
    used = sorted(used_qubits(gates).union(sites))
    state = state_of(on_qubits(gates, used))
    state = State(state.tensors, {qubit: state.indices[own] for own, qubit in enumerate(used)})
    return state.around(tensors_of(term, state)), accuracy(tolerance, term.norm)


def _starts_as_product(circuit: Circuit) -> bool:
    if (initial := circuit.initial) is None:
        return True
    # Each qubit's index has size 2, so such tensors have one each.
    return [array.size for array, _ in initial.tensors] == [2] * circuit.qubits


def _starts_from_zeros(circuit: Circuit) -> bool:
    tensors = circuit.initial.tensors if circuit.initial else []
    are_zeros = all(np.array_equal(array.ravel(), [1, 0]) for array, _ in tensors)
    return are_zeros and _starts_as_product(circuit)


def _unitary_tail(gates: list[Gate]) -> list[_Traits]:
    """Of the last gates, as far back as each is unitary to within rounding, the last first."""
    tail = []
    known: dict[Any, tuple[list[int], float]] = {}
    for gate in reversed(gates):
        matrix = np.asarray(gate.matrix, complex)
        rows, columns = matrix.shape[-2:]
        if rows != columns:  # It prepares a state.
            break
        if (key := (matrix.shape, matrix.tobytes())) not in known:
            known[key] = list(_commuting_paulis(matrix)), _defect(matrix)
        paulis, defect = known[key]
        doubt = 0 if gate.doubt is None else float(np.linalg.norm(gate.doubt))
        if defect > _MOST_ROUNDING * rows:
            break
        diagonal = [(qubit, _Z) for qubit in (*gate.controls, *gate.selectors)]
        tail.append(
            _Traits([*zip(gate.qubits, paulis, strict=True), *diagonal], defect + 2 * doubt)
        )
    return tail


def _defect(matrix: Array) -> float:
    """Wide numbers keep the rounding of this product below that of the entries."""
    wide, rows = matrix.astype(np.clongdouble), matrix.shape[-1]
    excess = (wide.conj().swapaxes(-1, -2) @ wide - np.eye(rows)).astype(complex)
    return float(
        np.linalg.norm(excess, 2, axis=(-2, -1)).max() + rows**2 * np.finfo(wide.dtype).eps
    )


def _commuting_paulis(matrix: Array) -> Iterator[int]:
    """For each of its qubits. Leading axes run over several matrices, which must all commute."""
    rows = matrix.shape[-1]
    for qubit in range(rows.bit_length() - 1):
        sides = (1 << qubit, 2, rows >> qubit + 1)
        (a, b), (c, d) = np.moveaxis(matrix.reshape(-1, *sides, *sides), (2, 5), (0, 1))
        level = np.array_equal(a, d)
        yield (
            _X * (level and np.array_equal(b, c))
            | _Y * (level and np.array_equal(b, -c))
            | _Z * (not b.any() and not c.any())
        )
