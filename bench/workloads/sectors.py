"""Networks whose boundary is in a global symmetry sector that another outgrows.

No single bond shows the sector, and a gauge on every bond hides the symmetry.
"""

import itertools
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from .lossy import WIDTH, Field, Wires
from .problem import Problem

FLIP = np.array([[0, 1], [1, 0]])
SWAP = np.eye(4)[[0, 2, 1, 3]]
DAMPING = np.diag([1, 0.55])
ISING = (np.eye(4) + 0.15 * np.kron(FLIP, FLIP)) @ np.kron(DAMPING, DAMPING)
ROWS_PER_DIGIT = 4.5  # Of the Ising gate.


def _one_charge(size: int, gauge: Callable) -> Wires:
    return Wires([np.eye(size)[int(wire == WIDTH // 2)] for wire in range(WIDTH)], gauge)


def _finish(field: Field, wires: Wires, rows: float, draw: Callable[[], np.ndarray]) -> Problem:
    for _ in range(round(rows)):
        wires.row(draw)
    return wires.close([field.gaussian(size) for size in wires.sizes])


def odd_parity(field: Field, digits: float, breaking: float = 0) -> Problem:
    """The Ising model above its critical point, in the sector that is odd under flipping all spins.

    Each gate breaks the symmetry by `breaking`.
    """

    def gate() -> np.ndarray:
        return ISING + breaking * field.square(4) if breaking else ISING

    return _finish(field, _one_charge(2, field.unitary), ROWS_PER_DIGIT * digits, gate)


def _conserving(field: Field, charges: list[int], modulus: int) -> np.ndarray:
    """A random gate that conserves the charge, and damps any that there is."""
    totals = np.add.outer(charges, charges).ravel() % modulus
    damping = np.where(charges, 0.55, 1)
    gate = np.eye(len(totals)) + 0.3 * field.square(len(totals)) * np.equal.outer(totals, totals)
    return gate * np.kron(damping, damping)


def charged(field: Field, digits: float, charges: list[int], modulus: int = 1000) -> Problem:
    """One unit of a Z_n charge, or by default of a U(1) charge, in a strip of random gates."""
    wires = _one_charge(len(charges), field.unitary)
    return _finish(field, wires, 4 * digits, partial(_conserving, field, charges, modulus))


def singlet(field: Field, digits: float) -> Problem:
    """A ferromagnet with SU(2) symmetry, less than fully polarised. Every bond alone is white."""
    wires = Wires([np.eye(2)[0]] * WIDTH, field.unitary)
    wires.apply(np.outer([1, 0, 0, 0], [0, 1, -1, 0]), 1, 2)
    return _finish(field, wires, 9 * digits, lambda: np.eye(4) + 0.4 * SWAP)


def damped_circuit(field: Field, digits: float) -> Problem:
    """Unitary gates that conserve parity. All the loss is in matrices on the wires."""
    wires, gate = _one_charge(2, field.unitary), np.cos(0.15) * np.eye(4)
    gate = gate + np.sin(0.15) * np.kron(FLIP, np.array([[0, 1], [-1, 0]]))
    for _ in range(round(4 * digits)):
        wires.row(lambda: gate)
        for wire in range(WIDTH):
            wires.apply(DAMPING, wire)
    return wires.close([field.gaussian(2) for _ in range(WIDTH)])


def spin_basis(field: Field, digits: float) -> Problem:
    """Odd parity with no gauge, but in the basis of the spins, where no zeros enforce it."""
    turn = np.array([[1, 1], [1, -1]]) / np.sqrt(2)
    phase = np.exp(0.3j) if field.name == "complex" else 1
    wires = _one_charge(2, lambda _: turn)
    return _finish(field, wires, ROWS_PER_DIGIT * digits, lambda: phase * ISING)


def peps_correlation(field: Field, digits: float, width: int = 3) -> Problem:
    """The norm of a PEPS with Z2 symmetry, ket and bra apart, with a charge in the ket's first row.

    Wires 0 to `width` - 1 are the ket's bonds along the strip, and the next as many the bra's. One
    more for each carries the bonds across, and the last the physical index.
    """
    across, physical = 2 * width, 2 * width + 2
    starts = [np.eye(2)[int(wire == 1)] for wire in range(physical + 1)]
    wires, parity = Wires(starts, field.unitary), np.indices([2] * 5).sum(axis=0)
    for _, column in itertools.product(range(round(2.5 * digits)), range(width)):
        ket = (field.gaussian(*[2] * 5) + 2) * 0.45**parity * (parity % 2 == 0)
        zero = np.eye(2)[0]
        gate = np.einsum("ulpdr,q->ulqdrp", ket, zero)
        wires.apply(gate, column, across, physical)
        gate = np.einsum("ulpdr,q->ulpdrq", ket.conj(), zero)
        wires.apply(gate, width + column, across + 1, physical)
    return wires.close([field.gaussian(2) for _ in starts])


def postselected(field: Field, digits: float) -> Problem:
    """Every tensor is unitary. Each wire is damped by an ancilla, which starts and ends in 0."""
    problem = damped_circuit(field, digits)
    arrays, inputs = [], []
    for number, (array, labels) in enumerate(zip(problem.arrays, problem.inputs, strict=True)):
        if array.ndim == 2:
            left, weights, right = np.linalg.svd(array)
            rest = left * np.sqrt(np.maximum(0, 1 - weights**2)) @ right
            ancilla = (f"in{number}", f"out{number}")
            array, labels = np.array([[array, rest], [-rest, array]]), ancilla + labels
            arrays += [np.eye(2)[0]] * 2
            inputs += [(label,) for label in ancilla]
        arrays.append(array)
        inputs.append(labels)
    return replace(problem, arrays=arrays, inputs=inputs)


class _Skewed(Field):
    """Its gauges are a unitary plus `skew` times a Gaussian matrix."""

    def __init__(self, field: Field, skew: float):
        super().__init__(field.name, field.rng)
        self.skew = skew

    def unitary(self, size: int) -> np.ndarray:
        return super().unitary(size) + self.skew * self.square(size)


def _skewed(family: Callable[[Field, float], Problem], skew: float) -> Callable:
    return lambda field, digits: family(_Skewed(field, skew), digits)


FAMILIES: dict[str, Callable[[Field, float], Problem]] = {
    "odd parity": odd_parity,
    "odd parity, broken by 1e-12": partial(odd_parity, breaking=1e-12),
    "odd parity, broken by 1e-8": partial(odd_parity, breaking=1e-8),
    "odd parity, broken by 1e-5": partial(odd_parity, breaking=1e-5),
    "odd parity in the spin basis": spin_basis,
    "Z3": partial(charged, charges=[0, 1, 2], modulus=3),
    "U(1)": partial(charged, charges=[0, 1]),
    "U(1), sectors of 1, 2 and 1": partial(charged, charges=[0, 1, 1, 2]),
    "SU(2)": singlet,
    "damped circuit": damped_circuit,
    "postselected circuit": postselected,
    "PEPS with Z2": peps_correlation,
}
FAMILIES["odd parity, skewed by 0.01"] = _skewed(odd_parity, 0.01)
FAMILIES |= {
    f"{name}, skewed by 0.3": _skewed(FAMILIES[name], 0.3)
    for name in ("odd parity", "Z3", "U(1)", "SU(2)", "damped circuit", "PEPS with Z2")
}
