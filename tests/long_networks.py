"""Seeded networks that are hundreds of rows long, and a dense sweep in numpy to compare with."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bench.workloads.problem import Scaled

Array = NDArray[Any]
Network = tuple[list[Array], list[list[str]], list[str]]
U1 = 2**30


@dataclass(frozen=True)
class LongState:
    """A PEPS on a strip. With a modulus of 1 it has no symmetry."""

    width: int
    length: int
    charges: Sequence[int]  # Of a bond's values.
    modulus: int
    physical: Sequence[int] = (0, 1)  # Charges. If all are 0, the kets conserve one by themselves.
    dtype: type = complex
    skew: float = 0.35  # Of each bond's gauge, whose condition is then about 2.
    spread: float = 1  # The gauge also scales a bond's last value by this, and its first by 1.
    uniform: bool = False  # All inner rows are equal, so a sector that grows faster always does.
    corner_charge: int = 0  # Is added to the first site's, and so chooses the sector.
    noise: float = 0  # In the entries that the charges forbid.
    fugacity: float = 1  # The weight of each unit of charge on a bond.
    seed: int = 0

    def ket(self, row: int, column: int) -> tuple[Array, list[str]]:
        around = [
            (column > 0, f"h{row},{column - 1}", -1),
            (row > 0, f"v{row - 1},{column}", -1),
            (row < self.length - 1, f"v{row},{column}", 1),
            (column < self.width - 1, f"h{row},{column}", 1),
        ]
        signs = {label: sign for exists, label, sign in around if exists}
        is_repeated = self.uniform and 0 < row < self.length - 1
        rng = np.random.default_rng([self.seed, 1 if is_repeated else row, column])
        charges = np.array(self.charges)
        total = reduce(np.add.outer, [*(sign * charges for sign in signs.values()), self.physical])
        corners = {(0, 0): 1, (self.length - 1, self.width - 1): -1}
        own = self.physical[column % 2] + self.corner_charge * corners.get((row, column), 0)
        ket = rng.normal(size=total.shape)
        if self.dtype is complex:
            ket = ket + 1j * rng.normal(size=total.shape)
        ket *= np.where((total - own) % self.modulus == 0, 1, self.noise)
        same = (charges[:, None] - charges) % self.modulus == 0
        gauge = np.where(np.eye(len(charges), dtype=bool), 1, self.skew * same)
        ends = {1: gauge * self.fugacity**charges, -1: np.linalg.inv(gauge) * same}
        scales = np.geomspace(1, self.spread, len(charges))[:, None]
        for axis, sign in enumerate(signs.values()):
            ket = np.moveaxis(np.tensordot(scales**sign * ends[sign], ket, (1, axis)), 0, axis)
        return ket, list(signs)

    def norm(self) -> Network:
        """Site after site, each ket before its bra. A site's own index is called as in "p3,1"."""
        arrays, inputs = [], []
        for row, column in np.ndindex(self.length, self.width):
            ket, bonds = self.ket(row, column)
            arrays += [ket, ket.conj()]
            inputs += [[*(layer + bond for bond in bonds), f"p{row},{column}"] for layer in "kb"]
        return arrays, inputs, []


def long_circuit(wires: int, depth: int, hidden: bool) -> Network:
    """Diagonal gates, each followed by matrices. Those are multiplied into it if it is `hidden`."""
    rng = np.random.default_rng(0)

    def near(plain: Array) -> Array:
        return np.asarray(plain + rng.normal(0, 0.15, (*plain.shape, 2)) @ [1, 1j])

    ends = [f"{wire}" for wire in range(wires)]
    arrays, inputs = [near(np.ones(2)) for _ in ends], [[end] for end in ends]
    for layer in range(depth):
        for wire in range(layer % 2, wires - 1, 2):
            inner, outer = ([f"{wire + n},{layer}{side}" for n in (0, 1)] for side in "io")
            gate = np.diag(near(np.ones(4))).reshape(2, 2, 2, 2)
            matrices = [near(np.eye(2)), near(np.eye(2))]
            if hidden:
                arrays.append(np.einsum("abcd,ce,df->abef", gate, *matrices))
                inputs.append(ends[wire : wire + 2] + outer)
            else:
                arrays += [gate, *matrices]
                inputs += [
                    ends[wire : wire + 2] + inner,
                    *map(list, zip(inner, outer, strict=True)),
                ]
            ends[wire : wire + 2] = outer
    return arrays + [near(np.ones(2)) for _ in ends], inputs + [[end] for end in ends], []


def dense_sweep(arrays: list[Array], inputs: list[list[str]], output: list[str]) -> Scaled:
    """Absorbs the tensors in their order, in plain doubles."""
    left = Counter(label for labels in [*inputs, output] for label in labels)
    running, exp2 = np.ones(()), 0
    legs: list[str] = []
    for array, labels in zip(arrays, inputs, strict=True):
        left.subtract(labels)
        numbers = {label: n for n, label in enumerate(dict.fromkeys([*legs, *labels]))}
        after = [label for label in numbers if left[label] > 0]
        first, second, third = ([numbers[one] for one in own] for own in (legs, labels, after))
        running, legs = np.einsum(running, first, array, second, third, optimize=True), after
        shift = int(np.frexp(abs(running).max())[1])
        running, exp2 = running * 2.0**-shift, exp2 + shift
    return Scaled(running.transpose([legs.index(label) for label in output]), exp2)
