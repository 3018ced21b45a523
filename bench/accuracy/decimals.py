"""Contraction in decimals of 70 digits and of any size. It judges results in wide arithmetic."""

import decimal
from collections import Counter
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np

import harrow

from ..workloads.problem import Labels, Problem, SsaPath
from .plain_numpy import grouped, multiply, sweep_path

_CONTEXT = decimal.Context(prec=70, Emin=decimal.MIN_EMIN, Emax=decimal.MAX_EMAX)
_as_decimals = np.frompyfunc(Decimal, 1, 1)


class Decimals(NamedTuple):
    """The tensor `parts[0] + i parts[1]`. A real one has one part."""

    parts: list[np.ndarray]
    labels: Labels

    def error_of(self, result: harrow.Result) -> float:
        """Of all its digits, over the largest entry here."""
        with decimal.localcontext(_CONTEXT):
            in_decimals = np.frompyfunc(lambda one: Decimal(one.numerator) / one.denominator, 1, 1)
            theirs = [in_decimals(result.as_fraction(part)) for part in ("real", "imag")]
            errors = sum(
                (one - own) ** 2 for one, own in zip(theirs, [*self.parts, 0], strict=False)
            )
            error, largest = max(np.ravel(errors)), max(np.ravel(sum(one**2 for one in self.parts)))
            return float((error / largest).sqrt()) if largest else float(error > 0)


def in_decimals(problem: Problem, path: SsaPath | None = None) -> Decimals:
    uses = Counter(label for labels in (*problem.inputs, problem.output) for label in labels)
    is_complex = any(map(np.iscomplexobj, problem.arrays))

    def leaf(array: np.ndarray, labels: Labels) -> Decimals:
        parts = [array.real, array.imag] if is_complex else [array]
        return Decimals(
            [np.asarray(_as_decimals(one.astype(float)), object) for one in parts], labels
        )

    tensors: list[Any] = list(map(leaf, problem.arrays, problem.inputs))
    with decimal.localcontext(_CONTEXT):
        for left, right in path or sweep_path(len(tensors)):
            tensors.append(_product(tensors[left], tensors[right], uses))
            tensors[left] = tensors[right] = None
        parts, labels = tensors[-1]
        rest = [label for label in labels if label not in problem.output]
        shape = [problem.size_dict[label] for label in problem.output]
        sums = [grouped(one, labels, problem.output, rest).sum(axis=1) for one in parts]
    return Decimals([one.reshape(shape) for one in sums], problem.output)


def _product(left: Decimals, right: Decimals, uses: Counter[Any]) -> Decimals:
    before = uses.copy()
    products: list[Any] = []
    for a in left.parts:
        for b in right.parts:
            counts = before.copy() if products else uses
            product, labels = multiply((a, left.labels), (b, right.labels), counts)
            products.append(product)
    if len(products) > 1:
        products = [products[0] - products[3], products[1] + products[2]]
    return Decimals([np.asarray(part, object) for part in products], labels)
