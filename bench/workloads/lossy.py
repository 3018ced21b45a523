"""Strips that lose digits in different ways, or only look as if they might.

Each is gates on a few wires, real or complex, with a random gauge on every bond. The reference is
the same sweep in long double, of the very arrays that are submitted.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np
from numpy.random import Generator

from .disguise import apply_to_axis, gaussian
from .lattice import Lattice
from .peps import peps_norm
from .problem import Cost, Problem, Scaled

WIDTH = 5


class Field:
    """Random arrays of real or of complex numbers."""

    def __init__(self, name: str, rng: Generator):
        self.name, self.rng = name, rng

    def gaussian(self, *shape: int) -> np.ndarray:
        array = gaussian(self.rng, *shape)
        return array.real if self.name == "real" else array / math.sqrt(2)

    def unitary(self, size: int) -> np.ndarray:
        q, r = np.linalg.qr(self.gaussian(size, size))
        return q * (r.diagonal() / np.abs(r.diagonal()))

    def square(self, size: int) -> np.ndarray:
        return self.gaussian(size, size) / math.sqrt(size)


class Wires:
    """Starts from a product of vectors. A gate's rows are its inputs, as one index."""

    def __init__(self, starts: list[np.ndarray], draw_gauge: Callable[[int], np.ndarray]):
        self.draw_gauge, self.numbers = draw_gauge, itertools.count()
        self.sizes = [len(start) for start in starts]
        self.labels, self.inverses = [None] * len(starts), [None] * len(starts)
        self.arrays, self.inputs = [], []
        self.state = np.ones((), np.clongdouble)
        for wire, start in enumerate(starts):
            self.arrays.append(start @ self._new_bond(wire))
            self.inputs.append((self.labels[wire],))
            self.state = np.multiply.outer(self.state, self.arrays[-1])

    def apply(self, gate: np.ndarray, *wires: int) -> None:
        count, before = len(wires), [self.labels[wire] for wire in wires]
        gate = gate.reshape(2 * [self.sizes[wire] for wire in wires])
        for axis, wire in enumerate(wires):
            gate = apply_to_axis(gate, axis, self.inverses[wire].T)
            gate = apply_to_axis(gate, count + axis, self._new_bond(wire))
        self.arrays.append(gate)
        self.inputs.append((*before, *(self.labels[wire] for wire in wires)))
        product = np.tensordot(self.state, gate, (wires, range(count)))
        self.state = np.moveaxis(product, range(-count, 0), wires)

    def row(self, draw: Callable[[], np.ndarray], first: int = 0) -> None:
        for wire in range(first, len(self.sizes) - 1):
            self.apply(draw(), wire, wire + 1)

    def close(self, ends: list[np.ndarray]) -> Problem:
        for label, inverse, end in zip(self.labels, self.inverses, ends, strict=True):
            self.arrays.append(inverse @ end)
            self.inputs.append((label,))
            self.state = np.tensordot(self.arrays[-1], self.state, 1)
        exp2 = int(np.frexp(np.abs(self.state))[1])
        mantissa = np.asarray(self.state * np.ldexp(np.longdouble(1), -exp2), complex)
        return Problem(self.arrays, self.inputs, (), Scaled(mantissa, exp2), Cost(0, 0))

    def _new_bond(self, wire: int) -> np.ndarray:
        gauge = self.draw_gauge(self.sizes[wire])
        self.labels[wire], self.inverses[wire] = f"w{next(self.numbers)}", np.linalg.inv(gauge)
        return gauge


def widen(problem: Problem, size: int) -> Problem:
    """Adds a wire that no gate touches, and a path that takes it through every step.

    That multiplies the flops and the width by `size`, a power of two, and keeps the reference.
    """
    signs = np.random.default_rng(0).choice([-1.0, 1.0], size)
    arrays = [signs, *problem.arrays, signs / size]
    count = len(arrays)
    path = [(0, 1), *((count + step, step + 2) for step in range(count - 2))]
    inputs = [("wide",), *problem.inputs, ("wide",)]
    return replace(problem, arrays=arrays, inputs=inputs, ssa_path=path)


def with_slices(problem: Problem, slices: int) -> Problem:
    """Adds a last factor of 1, as a sum over the index "sliced". Cutting that costs little."""
    count, path = len(problem.arrays), problem.ssa_path
    if path:
        path = [tuple(tensor + 2 * (tensor >= count) for tensor in step) for step in path]
        path += [(count, count + 1), (2 * count, 2 * count + 1)]
    arrays = [*problem.arrays, np.ones(slices), np.ones(slices) / slices]
    inputs = [*problem.inputs, ("sliced",), ("sliced",)]
    return replace(problem, arrays=arrays, inputs=inputs, ssa_path=path)


def _with_leg(field: Field, start: np.ndarray, gates: list[np.ndarray], end: np.ndarray) -> Problem:
    """A Gaussian strip whose first wire is a leg fused with a qubit. Each row has one of `gates`,
    which act on that wire and the next."""
    others = partial(field.gaussian, 2)
    wires = Wires([np.kron(start, others()), *(others() for _ in range(1, WIDTH))], field.unitary)
    for gate in gates:
        wires.apply(gate, 0, 1)
        wires.row(partial(field.square, 4), first=1)
    return wires.close([np.kron(end, others()), *(others() for _ in range(1, WIDTH))])


def _riding(field: Field, matrices: list[np.ndarray]) -> list[np.ndarray]:
    return [np.kron(matrix, field.square(4)) for matrix in matrices]


def _weights(digits: float, rows: int) -> np.ndarray:
    return np.diag([1, 10 ** (-digits / rows), 0])


def second_eigenvector(field: Field, digits: float, rows: int = 40, calm_rows: int = 0) -> Problem:
    gates = _riding(field, [_weights(digits, rows)] * rows + [np.eye(3)] * calm_rows)
    return _with_leg(field, np.eye(3)[1], gates, field.gaussian(3))


def second_at_both_ends(field: Field, digits: float, rows: int = 100) -> Problem:
    """The error is of second order: one rounding leads out of the sector, and another back."""
    gates = _riding(field, [_weights(16 + digits, rows)] * rows)
    return _with_leg(field, np.eye(3)[1], gates, np.eye(3)[1])


def coupled_sector(field: Field, digits: float, rows: int = 40) -> Problem:
    """The leg's sector chooses which gate the strip gets."""
    sectors = [np.diag(weights) for weights in _weights(digits, rows)]
    gates = [sum(np.kron(sector, field.square(4)) for sector in sectors) for _ in range(rows)]
    return _with_leg(field, np.eye(3)[1], gates, field.gaussian(3))


def alternating_signs(field: Field, digits: float, points: int = 16) -> Problem:
    """High-order finite differences of a sampled wave."""
    wave = np.cos(field.rng.random() + 2 * np.pi * np.arange(points) / points)
    difference = np.eye(points) - np.roll(np.eye(points), 1, axis=1)
    rows = round(digits / -math.log10(math.sin(math.pi / points)))
    return _with_leg(field, wave, _riding(field, [difference] * rows), field.gaussian(points))


def picked_later(field: Field, digits: float) -> Problem:
    """A small part hides in the gauges for 20 rows, and then is picked out gently."""
    matrices = [np.eye(2)] * 20 + [np.diag([0.3, 1])] * 40
    return _with_leg(field, np.array([1, 10**-digits]), _riding(field, matrices), np.ones(2))


def woven_into_peps(field: Field, digits: float, lattice: Lattice, column: int) -> Problem:
    """A PEPS norm whose kets in one column are multiplied by a chain in its second eigenvector.

    The reference is from before those products are rounded.
    """
    wires = Wires([np.eye(3)[1]], field.unitary)
    for _ in range(lattice.length - 2):
        wires.apply(_weights(digits, lattice.length - 2), 0)
    chain, peps = wires.close([field.gaussian(3)]), peps_norm(lattice, field.rng)
    for row, (array, labels) in enumerate(zip(chain.arrays, chain.inputs, strict=True)):
        ket = lattice.sites.index((row, column))
        peps.arrays[ket] = np.multiply.outer(peps.arrays[ket], array)
        peps.inputs[ket] += labels
    factor = chain.reference.mantissa * 2.0**chain.reference.exp2
    return replace(peps, reference=peps.reference.times(factor))


def _plain_strip(field: Field, rows: int, gate: Callable, gauge: Callable) -> Problem:
    wires = Wires([field.gaussian(2) for _ in range(WIDTH)], gauge)
    for _ in range(rows):
        wires.row(partial(gate, 4))
    return wires.close([field.gaussian(2) for _ in range(WIDTH)])


def gaussian_strip(field: Field, digits: float) -> Problem:
    """Loses nothing. In this and the next two, `digits` only sets the length."""
    return _plain_strip(field, 20 + round(30 * digits), field.square, field.unitary)


def unitary_strip(field: Field, digits: float) -> Problem:
    return _plain_strip(field, 20 + round(30 * digits), field.unitary, field.unitary)


def gaussian_gauges(field: Field, digits: float) -> Problem:
    return _plain_strip(field, 20 + round(30 * digits), field.square, field.square)


FAMILIES: dict[str, Callable[[Field, float], Problem]] = {
    "second eigenvector, 10 rows": partial(second_eigenvector, rows=10),
    "second eigenvector, 40 rows": second_eigenvector,
    "second eigenvector, 400 rows": partial(second_eigenvector, rows=400),
    "second at both ends": second_at_both_ends,
    "coupled sector": coupled_sector,
    "alternating signs": alternating_signs,
    "picked later": picked_later,
    "Gaussian strip": gaussian_strip,
    "unitary strip": unitary_strip,
    "Gaussian gauges": gaussian_gauges,
}
