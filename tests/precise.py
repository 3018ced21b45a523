"""Complex numbers of 60 digits and any range, which know how much has cancelled in them."""

import decimal
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction

import numpy as np

CONTEXT = decimal.Context(prec=60, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN, traps=[])
_ENDLESS, _ZERO = Decimal("inf"), Decimal(0)


def _decimal(number) -> Decimal:
    numerator, denominator = number.as_integer_ratio()
    return Decimal(numerator) / denominator


@dataclass
class Precise:
    re: Decimal
    im: Decimal
    terms: Decimal  # A relative change of the inputs changes it by at most so many times as much.

    @classmethod
    def of(cls, number, exp2: int = 0) -> "Precise":
        number = number.item() if isinstance(number, np.generic | np.ndarray) else number
        re, im = (_decimal(part) * Decimal(2) ** exp2 for part in (number.real, number.imag))
        return cls(re, im, abs(re) + abs(im))

    @property
    def size(self) -> Decimal:
        return (self.re**2 + self.im**2).sqrt() if self.im else abs(self.re)

    @property
    def has_cancelled(self) -> bool:
        return not self.terms <= 1000 * self.size

    def real_part(self):
        return Precise(self.re, _ZERO, self.terms)

    def imaginary_part(self):
        return Precise(self.im, _ZERO, self.terms)

    def conjugate(self):
        return Precise(self.re, -self.im, self.terms)

    def __neg__(self):
        return Precise(-self.re, -self.im, self.terms)

    def __pos__(self):
        return self

    def __abs__(self):
        return Precise(self.size, _ZERO, self.terms)

    def __add__(self, other):
        return Precise(self.re + other.re, self.im + other.im, self.terms + other.terms)

    def __sub__(self, other):
        return self + -other

    def __mul__(self, other):
        second_order = self.terms * other.terms / 10**16
        return Precise(
            self.re * other.re - self.im * other.im,
            self.re * other.im + self.im * other.re,
            self.terms * other.size + other.terms * self.size + second_order,
        )

    def __truediv__(self, other):
        square = other.re**2 + other.im**2
        terms = _ENDLESS if other.has_cancelled else other.terms / square
        return self * Precise(other.re / square, -other.im / square, terms)

    def __pow__(self, exponent):
        if exponent <= 0:
            return Precise.of(1) / self**-exponent if exponent else Precise.of(1)
        if exponent % 1 == 0:
            return self * self ** (exponent - 1)
        power = self.size ** _decimal(Fraction(exponent))
        if self.has_cancelled:
            return Precise(power, _ZERO, _ENDLESS)
        return Precise(power, _ZERO, power and power * self.terms / self.size * int(exponent + 1))
