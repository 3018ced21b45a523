"""Narrow networks whose gates have low rank only up to rounding, where that rounding matters.

Harrow splits gates only if it saves much work, so these are submitted `with_ballast`.
"""

import math
from dataclasses import replace
from functools import reduce

import numpy as np

from .circuit import ISWAP
from .lossy import Field, Wires
from .problem import Cost, Problem, Scaled

CZ = np.diag([1.0, 1, 1, -1])
PAULI_Y = np.array([[0, -1j], [1j, 0]])


def with_ballast(problem: Problem, length: int = 18, wider_by: int = 0) -> Problem:
    """Times a lattice whose value is exactly 1. It is tens of GFlop, unless its sites are split.

    They have rank 1 only up to rounding. Neighbours share only the first value of their bond.
    """
    width = wider_by + (13 if any(map(np.iscomplexobj, problem.arrays)) else 14)
    arrays, inputs = list(problem.arrays), list(problem.inputs)
    for row, column in np.ndindex(length, width):
        bonds = [("down", r, column) for r in (row - 1, row) if 0 <= r < length - 1]
        bonds += [("right", row, c) for c in (column - 1, column) if 0 <= c < width - 1]
        vector = np.array([1, 1 / 3, 0] if (row + column) % 2 else [1, 0, 1 / 3])
        arrays.append(reduce(np.multiply.outer, [vector] * len(bonds)))
        inputs.append(tuple(map(str, bonds)))
    return replace(problem, arrays=arrays, inputs=inputs, ssa_path=None)


def dressed(field: Field, gate: np.ndarray) -> np.ndarray:
    before, after = (np.kron(field.unitary(2), field.unitary(2)) for _ in range(2))
    return before @ gate.reshape(4, 4) @ after


def between(gate: np.ndarray, left: np.ndarray, right: np.ndarray) -> Problem:
    value = np.asarray(left.astype(np.clongdouble) @ gate @ right, complex)
    arrays = [gate.reshape(2, 2, 2, 2), left.reshape(2, 2), right.reshape(2, 2)]
    return Problem(arrays, [tuple("abcd"), tuple("ab"), tuple("cd")], (), Scaled(value), Cost(0, 0))


def cancelling_on_both_sides(field: Field, digits: float) -> Problem:
    """Each half loses only half of the digits, but the whole gate's rounding counts in full."""
    rows, columns = field.unitary(4), field.unitary(4)
    mix = np.array([10 ** (-digits / 2), 0, 1, 0])
    return between(rows[:, :2] @ columns[:2], mix @ rows.conj().T, columns.conj().T @ mix)


def _picked_out(field: Field, weight: float, cancelling: list[tuple[bool, bool]]) -> Problem:
    """A sum of two products over gates, of which the first has a weight.

    In that one, each gate's left or right half gives nothing but rounding, as `cancelling` says.
    """
    terms = np.array([weight, 1], np.clongdouble)
    arrays, inputs = [np.diag([weight, 1])], [("s", "t")]
    for number, sides in enumerate(cancelling):
        rows, columns = field.unitary(4), field.unitary(4)
        gate = rows[:, :2] @ columns[:2]
        left, right = rows.conj().T[[2 * sides[0], 0]], columns.conj()[[2 * sides[1], 0]]
        terms *= (left.astype(np.clongdouble) @ gate @ right.T).diagonal()
        a, b, c, d = (f"{axis}{number}" for axis in "abcd")
        arrays += [gate.reshape(2, 2, 2, 2), left.reshape(2, 2, 2), right.reshape(2, 2, 2)]
        inputs += [(a, b, c, d), ("s", a, b), ("t", c, d)]
    return Problem(arrays, inputs, (), Scaled(np.asarray(terms.sum(), complex)), Cost(0, 0))


def cancelling_and_picked_out_later(field: Field, digits: float) -> Problem:
    """Both halves give nothing to a term, so no small change to either shows in it."""
    return _picked_out(field, 10.0**digits, [(True, True)])


def picked_out_of_three_gates(field: Field, digits: float) -> Problem:
    """What is dropped shows only in the third order."""
    return _picked_out(field, 10.0 ** (32 + digits), [(True, True)] * 3)


def doubtful_only_if_split(field: Field, digits: float) -> Problem:
    """It loses nothing, but shifts of two different gates' halves meet under a large weight."""
    return _picked_out(field, 10.0**digits, [(True, False), (False, True)])


def equal_gates(field: Field, count: int) -> Problem:
    """What splitting rounds away is the same in each."""
    gate = dressed(field, ISWAP if field.name == "complex" else CZ)
    wires = Wires(list(field.gaussian(3, 2)), np.eye)
    for _ in range(count // 2):
        wires.row(lambda: gate)
    return wires.close(list(field.gaussian(3, 2)))


def equal_gates_and_a_small_overlap(field: Field, digits: float) -> Problem:
    """The last vector of 200 equal gates is nearly orthogonal to their state."""
    gate, wires = dressed(field, CZ), Wires(list(field.gaussian(3, 2)), np.eye)
    for _ in range(100):
        wires.row(lambda: gate)
    ends = list(field.gaussian(2, 2))
    x, y = np.einsum("abc,a,b->c", wires.state, *ends).astype(complex)
    x, y = (x, y) if field.name == "complex" else (x.real, y.real)
    return wires.close([*ends, np.array([y, -x]) + 10**-digits * np.array([x, y]).conj()])


def weak_quench(field: Field, digits: float) -> Problem:
    """In a rotated basis. Its amplitude is a product of six small overlaps."""
    steps, coupling = 12, 10 ** (-digits / 3) / 50
    angle = math.acos(10 ** (-digits / 6) / 2) / steps
    turn = (math.cos(angle) * np.eye(2) - 1j * math.sin(angle) * PAULI_Y).real
    signs = np.array([1, -1, -1, 1]) * (1j if field.name == "complex" else 1)
    wires = Wires([np.array([1.0, 0])] * 6, field.unitary)
    for _ in range(steps):
        wires.row(lambda: np.diag(np.exp(coupling * signs)))
        for wire in range(6):
            wires.apply(turn, wire)
    return wires.close([np.array([1.0, 0])] * 6)


FAMILIES = {
    "cancelling on both sides of a gate": cancelling_on_both_sides,
    "cancelling, and picked out later": cancelling_and_picked_out_later,
    "picked out of three gates": picked_out_of_three_gates,
    "doubtful only if split": doubtful_only_if_split,
    "equal gates and a small overlap": equal_gates_and_a_small_overlap,
    "weak quench": weak_quench,
}
