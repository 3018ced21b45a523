"""The sum of i^q(x) over all bit strings x, exactly and in polynomial time.

Here q(x) = sum_v linear[v] x_v + 2 sum_{edges uv} x_u x_v (mod 4). Summing over one bit leaves a
sum of the same form, times a power of sqrt(2) and an eighth root of unity: all is done in integers.
"""

import cmath
from dataclasses import dataclass, field

import numpy as np


@dataclass
class QuadraticForm:
    linear: list[int] = field(default_factory=list)
    neighbours: list[set[int]] = field(default_factory=list)

    def add_bit(self, linear: int) -> int:
        self.linear.append(linear)
        self.neighbours.append(set())
        return len(self.linear) - 1

    def add_product(self, left: set[int], right: set[int]) -> None:
        """Adds 2 (sum of `left`) (sum of `right`)."""
        for bit in left:
            self.neighbours[bit] ^= right
        for bit in right:
            self.neighbours[bit] ^= left
        for bit in left & right:
            self.linear[bit] += 2

    def add_parity(self, bits: set[int], weight: int) -> None:
        """Adds `weight` (xor of `bits`). Mod 4, a xor is the sum less twice each pair's product."""
        for bit in bits:
            self.linear[bit] += weight
            if weight % 2:
                self.neighbours[bit] ^= bits - {bit}

    def remove(self, bit: int) -> tuple[int, set[int]]:
        """Takes out the terms that hold `bit`, and returns them."""
        neighbours, self.neighbours[bit] = self.neighbours[bit], set()
        for other in neighbours:
            self.neighbours[other].remove(bit)
        return self.linear[bit] % 4, neighbours

    def copy(self) -> "QuadraticForm":
        return QuadraticForm(list(self.linear), [set(bits) for bits in self.neighbours])


def gauss_sum(form: QuadraticForm, root_halves: int, angles: dict[int, float]) -> complex:
    """The sum, times ((1 + i) / 2)^`root_halves`. Uses `form` up.

    Each bit x among the `angles` also brings a factor exp(i angle x). Those bits are left to the
    end and summed term by term, so there can be only about twenty.
    """
    root_twos, eighths, skipped, conditions = -root_halves, root_halves, set(angles), []
    for bit in range(len(form.linear)):
        if bit in skipped:
            continue
        linear, neighbours = form.remove(bit)
        if linear % 2:
            # 1 + i^a (-1)^p = (1 + i^a) i^(-a p), where p is the parity of the neighbours.
            root_twos += 1
            eighths += 2 - linear
            form.add_parity(neighbours, -linear)
            continue
        # The sum is 2 if p = a / 2, and otherwise 0: that determines one of the neighbours.
        root_twos += 2
        if pivots := neighbours.difference(angles):
            pivot = min(pivots)
            eighths += _substitute(form, pivot, linear // 2, neighbours - {pivot})
            skipped.add(pivot)
        else:
            conditions.append((neighbours, linear // 2))
    rest = _sum_term_by_term(form, angles, conditions)
    return 2 ** (root_twos / 2) * cmath.exp(0.25j * cmath.pi * (eighths % 8)) * rest


def _sum_term_by_term(
    form: QuadraticForm, angles: dict[int, float], conditions: list[tuple[set[int], int]]
) -> complex:
    """Over the bits that have `angles`. A condition is a set of them, and the parity it needs."""
    values = dict(zip(angles, np.indices([2] * len(angles), np.int8, sparse=True), strict=True))
    terms = np.ones((), complex)
    for bit, angle in angles.items():
        earlier = sum(values[other] for other in form.neighbours[bit] if other < bit)
        phase = (1, 1j, -1, -1j)[form.linear[bit] % 4] * cmath.exp(1j * angle)
        terms = terms * np.where(values[bit], np.where(earlier % 2, -phase, phase), 1)
    for bits, parity in conditions:
        terms = terms * (sum(values[bit] for bit in bits) % 2 == parity)
    return complex(terms.sum())


def _substitute(form: QuadraticForm, bit: int, constant: int, others: set[int]) -> int:
    """Sets `bit` to `constant` xor `others`. Returns the phase left over, in eighths of a turn."""
    linear, neighbours = form.remove(bit)
    form.add_parity(others, linear * (1 - 2 * constant))
    form.add_parity(neighbours, 2 * constant)
    form.add_product(others, neighbours)
    return 2 * linear * constant
