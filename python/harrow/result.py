"""The value of a network, which may be far beyond the range of a float.

This file has a result's operators and labels. values/numbers.py has its numbers, and every way by
which they leave it.
"""

import numbers
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import replace
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .earlier_claims import job_has_relative_errors
from .old_pickles import numbers_of
from .values import arithmetic, plain_calls, rule
from .values.entries import Entries, Mask, Selection
from .values.labels import (
    Labels,
    MovedLabels,
    NumberedLabels,
    axis_of,
    left_after,
    matched,
    transposed,
)
from .values.numbers import Numbers
from .values.operands import entries_of, instances_in, is_taken_by_item
from .values.shared import Shared

ASSURANCES_WEAKEST_FIRST = ("unchecked", "measured", "certified", "bounded")
# What numpy calls for `array * result` and the like, with the method for either side.
_OPERATORS_BY_UFUNC: dict[Any, tuple[str, str]] = {
    np.add: ("__add__", "__radd__"),
    np.divide: ("__truediv__", "__rtruediv__"),
    np.equal: ("__eq__", "__eq__"),
    np.greater: ("__gt__", "__lt__"),
    np.greater_equal: ("__ge__", "__le__"),
    np.less: ("__lt__", "__gt__"),
    np.less_equal: ("__le__", "__ge__"),
    np.multiply: ("__mul__", "__rmul__"),
    np.not_equal: ("__ne__", "__ne__"),
    np.subtract: ("__sub__", "__rsub__"),
}
_LOGARITHMS = (np.log, np.log2, np.log10)
# numpy's functions that only use a result's own methods and attributes.
_FUNCTIONS_OF_METHODS = {
    *(np.sum, np.transpose, np.moveaxis, np.rollaxis, np.flip, np.real, np.imag),
    *(np.shape, np.ndim, np.size, np.result_type, np.iscomplexobj, np.isrealobj),
}


class Stats(dict[str, float]):
    """What a job cost. Read a figure as `stats.flops` or as `stats["flops"]`.

    The figures are `flops`, `bytes_sent`, `checkpoint_bytes`, `runs`, `recoveries`,
    `peak_node_bytes`, `planning_seconds`, `queued_seconds` and `running_seconds`.
    """

    def __getattr__(self, name: str) -> float:
        if name not in self:
            raise AttributeError(name)
        return self[name]

    @classmethod
    def total(cls, parts: list["Stats"]) -> "Stats":
        """Of the jobs of one call."""
        total = cls({name: sum(one[name] for one in parts) for name in parts[0]})
        if total:
            total["peak_node_bytes"] = max(one.peak_node_bytes for one in parts)
        return total


class Result(Numbers):
    """The tensor `mantissa * 2**exp2`, with one axis for each index of the output.

    It adds, multiplies, divides, compares and indexes like a numpy array, with other results and
    with plain numbers, and never overflows. What comes out is a Result again, whose error covers
    those of the operands, whose `assurance` is the weakest of theirs, and which has no `stats`.
    Two results with labels are matched by those, and not by the order of their axes; but after
    `.T` or numpy's `transpose`, axes meet by position, as in numpy.

    Each entry is calculated with its own exponent and error. One that rests on a problem which has
    lost its digits raises Inexact when it is indexed, or turned into a plain number.
    """

    stats: Stats
    #: "wide" if any of it was contracted in wide arithmetic: see docs/wide-arithmetic.md.
    precision = "double"
    #: Of each axis. None if they are unknown, as for a job that another program submitted.
    labels: Labels | None
    #: With `environments=True`, by tensor: this value's derivative by it, not conjugated.
    environments: tuple["Result", ...] | None = None
    #: Of eigenvalues with `vectors=True`. Entry i is the eigenvector of value i.
    vectors: "Result | None" = None

    def __init__(
        self,
        mantissa: NDArray[Any],
        exp2: int,
        error_estimate: float,
        stats: Stats,
        assurance: str = "unchecked",
        *,
        labels: Labels | None = None,
        environments: tuple["Result", ...] | None = None,
        _log2_error: float | None = None,
    ):
        shared = Shared(np.asarray(mantissa), exp2, error_estimate, _log2_error)
        vars(self).update(_shared=shared, stats=stats, assurance=assurance)
        vars(self).update(labels=labels, environments=environments)

    @classmethod
    def _of(
        cls,
        shared: Shared | None,
        entries: Entries | None,
        are_problems: bool,
        assurance: str,
        labels: Labels | None,
    ) -> "Result":
        """From its numbers in either form, or in both."""
        result = cls.__new__(cls)
        forms = {"_shared": shared, "_own": entries}
        vars(result).update({name: form for name, form in forms.items() if form})
        vars(result).update(_are_problems=are_problems, assurance=assurance, labels=labels)
        vars(result).update(stats=Stats())
        return result

    def __setstate__(self, state: dict[str, Any]) -> None:
        if "_whole" in state:  # In format 7 or 8, it stood in for this one.
            state = vars(state["_whole"])
        elif "error_estimate" in state:
            shared, entries = numbers_of(state)
            assurance, labels = state.get("assurance", "unchecked"), state.get("labels")
            old = Result._of(shared, entries, entries is not None, assurance, labels)
            state = vars(old._with(stats=state["stats"], environments=state.get("environments")))
        is_of_a_job = "_low_parts" in state or state.get("labels") is not None
        if is_of_a_job and (form := state.get("_shared")) and not state.get("_own"):
            stats = state["stats"]
            if job_has_relative_errors(state["assurance"], form.error_estimate, stats):
                state = state | {"_has_relative_errors": True}
        vars(self).update(state)
        if (wide := self._low_parts) and self._are_problems and isinstance(wide.log2_error, float):
            own = self._entries()  # Format 9 gave each problem the error of the largest.
            errors = np.minimum(wide.log2_error, own.log2_errors + own.exp2)
            vars(self).update(_low_parts=replace(wide, log2_error=errors))

    # Taking entries and moving axes.

    def __getitem__(self, index: Any) -> "Result":
        """As in numpy, or by label: `result[{"k0": 1}]`.

        Each entry keeps its absolute error. Raises Inexact if one has lost its digits.
        """
        if isinstance(index, Mapping):
            by_axis = {axis_of(self.labels, label): part for label, part in index.items()}
            index = tuple(by_axis.get(axis, slice(None)) for axis in range(self.ndim))
        taken = self._taken(lambda entries: entries[index], None)
        return taken._with(labels=left_after(self.labels, index))._released(with_zeros=False)

    def __len__(self) -> int:
        return len((self._own or self._shared).mantissa)

    def __iter__(self) -> Iterator["Result"]:
        return (self[position] for position in range(len(self)))

    def transpose(self, *labels: Any) -> "Result":
        """The same tensor, with its axes in the order of `labels`.

        Without any it is `.T`. numpy's functions give one argument, which has the axes' positions.
        Raises ValueError if the labels are numbers that, as positions, would give another order.
        """
        if not labels:
            return self.T
        if len(labels) == 1 and isinstance(labels[0], list | tuple | range | np.ndarray | None):
            is_label = isinstance(labels[0], tuple | None) and self.labels == labels
            return self if is_label else self._moved(labels[0])
        return self._in_order(transposed(self.labels, labels))

    def _in_order(self, labels: Labels) -> "Result":
        axes = [axis_of(self.labels, label) for label in labels]
        return self._taken(lambda entries: entries.transpose(axes), labels)

    @property
    def T(self) -> "Result":
        return self._moved(None)

    def _moved(self, axes: Any) -> "Result":
        moved, labels = self._taken(lambda entries: entries.transpose(axes), None), self.labels
        if labels and self.ndim > 1:
            labels = MovedLabels(labels[::-1] if axes is None else (labels[i] for i in axes))
        return moved._with(labels=labels)

    def _taken(self, select: Selection, labels: Labels | None) -> "Result":
        taken = self._giving(self._operand(select), labels)
        low_parts = self._low_parts and self._low_parts.taken(select)
        return taken._with(precision=self.precision, _low_parts=low_parts)

    def _giving(self, entries: Entries, labels: Labels | None) -> "Result":
        return Result._of(None, entries, self._are_problems, self.assurance, labels)

    # Arithmetic.

    @property
    def real(self) -> "Result":
        return self._part(np.real)

    @property
    def imag(self) -> "Result":
        return self._part(np.imag)

    def conj(self) -> "Result":
        return self._part(np.conj)

    conjugate = conj

    def sum(
        self,
        axis: int | tuple[int, ...] | None = None,
        out: None = None,
        *,
        # Off as in numpy; turn it on to broadcast the sum against the result. It has no gain to
        # measure (journal/bugs/C13b-numpy-transpose.md).
        keepdims: bool = False,
        **options: Any,
    ) -> Any:
        """As in numpy, whose `sum` calls this. With its other options, the sum is plain numbers."""
        if any(option is not None for option in options.values()):
            return plain_calls.call(
                np.sum, (self, axis), {"out": out, "keepdims": keepdims, **options}
            )
        if out is not None:
            raise TypeError("the sum of a result is a new result, so it takes no `out`")
        summed = np.atleast_1d(np.arange(self.ndim) if axis is None else axis) % max(self.ndim, 1)
        labels = self.labels and type(self.labels)(
            label for place, label in enumerate(self.labels) if place not in summed
        )
        total = self._giving(arithmetic.total(self._operand(), axis), labels)
        if not keepdims:
            return total
        shape = [1 if place in summed else size for place, size in enumerate(self.shape)]
        return total._taken(lambda entries: entries.reshape(shape), self.labels)

    def trace(self) -> Any:
        """Of a matrix, as in `rho / rho.trace()`."""
        if self.ndim != 2:
            raise ValueError(f"only a matrix has a trace, and this has the shape {self.shape}")
        return self._taken(np.diagonal, None).sum()

    def __neg__(self) -> "Result":
        return self._part(np.negative)

    def __pos__(self) -> "Result":
        return self

    def __abs__(self) -> "Result":
        return self._giving(arithmetic.magnitude(self._operand()), self.labels)

    def __add__(self, other: Any) -> "Result":
        return self._combined(other, arithmetic.add)

    __radd__ = __add__

    def __sub__(self, other: Any) -> "Result":
        return self._combined(other, arithmetic.subtract)

    def __rsub__(self, other: Any) -> "Result":
        return self._combined(other, lambda a, b: arithmetic.subtract(b, a))

    def __mul__(self, other: Any) -> "Result":
        return self._combined(other, arithmetic.multiply)

    __rmul__ = __mul__

    def __truediv__(self, other: Any) -> "Result":
        return self._combined(other, self._ratio if isinstance(other, Result) else self._quotient)

    def __rtruediv__(self, other: Any) -> "Result":
        return self._combined(other, lambda a, b: self._quotient(b, a))

    def __pow__(self, exponent: Any) -> "Result":
        """Any real power of what is not negative, as in `norm**0.5`; whole powers of anything."""
        if not isinstance(exponent, numbers.Real):
            return NotImplemented
        ratio = Fraction(exponent if isinstance(exponent, int | Fraction) else float(exponent))
        entries = self._operand()
        if ratio < 0:
            self._require_digits(entries, entries.mantissa == 0)
        if ratio % 1:
            self._require_real()
            self._require_digits(entries, are_negative := entries.mantissa.real < 0)
            if are_negative.any():
                raise ValueError(f"{self} is negative, so it has no real power {exponent}")
        return self._giving(arithmetic.power(entries, ratio), self.labels)

    def _part(self, take: Callable[[Any], Any]) -> "Result":
        part = self._giving(arithmetic.part(self._operand(), take), self.labels)
        low_parts = self._low_parts and self._low_parts.part(take)
        return part._with(precision=self.precision, _low_parts=low_parts)

    def _quotient(self, a: Entries, b: Entries) -> Entries:
        self._require_digits(b, b.mantissa == 0)
        return arithmetic.divide(a, b)

    def _ratio(self, a: Entries, b: Entries) -> Entries:
        return rule.as_ratio(self._quotient(a, b))

    def _require_digits(self, entries: Entries, where: Mask) -> None:
        """An entry that has none must not be blamed for being zero or negative."""
        if entries.doubts and rule.inexact(entries)[where].any():
            raise self._giving(entries, None)._alarm()

    def _matched(self, other: Any) -> tuple[Entries | None, Labels]:
        """The operand with its axes in this result's order, and the labels of what they give."""
        if not isinstance(other, Result):
            return entries_of(other), self.labels or ()
        labels, must_turn = matched(self.labels, other.labels)
        return (other._in_order(labels) if must_turn else other)._operand(), labels

    def _combined(self, other: Any, operation: Callable[[Entries, Entries], Entries]) -> "Result":
        operand, labels = self._matched(other)
        if operand is None:
            return NotImplemented  # type: ignore[no-any-return]
        entries = operation(self._operand(), operand)
        results = [self, *instances_in(other, Result)]
        are_problems = any(one._are_problems for one in results)
        if not isinstance(other, Result):  # So are those of a list, or an array times one number.
            are_problems |= is_taken_by_item(other) or self.size == 1 < operand.mantissa.size
        weakest = weakest_assurance(one.assurance for one in results)
        has_labels = len(labels) == entries.mantissa.ndim
        return Result._of(None, entries, are_problems, weakest, labels if has_labels else None)

    # Comparisons.

    def __eq__(self, other: Any) -> Any:
        signs = self._signs_against(other)
        return signs if signs is NotImplemented else signs == 0

    def __ne__(self, other: Any) -> Any:
        signs = self._signs_against(other)
        return signs if signs is NotImplemented else signs != 0

    def __lt__(self, other: Any) -> Any:
        return self._compared_with(other) < 0

    def __le__(self, other: Any) -> Any:
        return self._compared_with(other) <= 0

    def __gt__(self, other: Any) -> Any:
        return self._compared_with(other) > 0

    def __ge__(self, other: Any) -> Any:
        return self._compared_with(other) >= 0

    def _compared_with(self, other: Any) -> Any:
        """The sign of each difference. Raises TypeError unless those are real."""
        difference = self - other
        difference._require_real()
        difference.real._require_signs()
        return self._signs_against(other).real

    def _signs_against(self, other: Any) -> Any:
        if (theirs := self._matched(other)[0]) is None:
            return NotImplemented
        ours = self._operand()
        if ours.doubts or theirs.doubts:
            (self - other)._require_signs()
        signs = arithmetic.signs_of_difference(ours, theirs)
        if not self._low_parts:
            return signs
        if isinstance(other, Result):
            labels, must_turn = matched(self.labels, other.labels)
            other = (other._in_order(labels) if must_turn else other)._low_parts
        if other is None or list(instances_in(other, Result)):
            return signs
        return self._low_parts.signs_against(other, signs, arithmetic.subtract(ours, theirs))

    # numpy.

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        """Arithmetic and logarithms work at any scale. The others give plain numbers."""
        if method == "__call__" and not options:
            if ufunc in _LOGARITHMS:
                return self._logarithm(ufunc)
            if ufunc in _OPERATORS_BY_UFUNC:
                left, right = inputs
                direct, reflected = _OPERATORS_BY_UFUNC[ufunc]
                if isinstance(left, Result):
                    return getattr(left, direct)(right)
                return getattr(right, reflected)(left)
            if ufunc is np.sqrt and self._inexact() is not None:
                (abs(self) ** 0.5)._released(with_zeros=True)
                return ufunc(self.value)
        written = inputs[:1] if method == "at" else options.get("out", ())
        if any(isinstance(one, Result) for one in written):
            return NotImplemented
        return plain_calls.call(
            ufunc if method == "__call__" else getattr(ufunc, method), inputs, options
        )

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        if function in _FUNCTIONS_OF_METHODS:  # An array's own handler just runs it.
            return np.empty(0).__array_function__(function, (np.ndarray,), arguments, options)
        return plain_calls.call(function, arguments, options)


# Earlier pickles name them.
_PartlyInexact, _MovedLabels, _NumberedLabels = Result, MovedLabels, NumberedLabels


def of_problems(entries: Entries, assurance: str, labels: Labels | None) -> Result:
    return Result._of(None, entries, True, assurance, labels)


def as_one_result(values: Any) -> Result | None:
    """From a result, or nested sequences that hold any; None from anything else."""
    if isinstance(values, Result):
        return values
    try:
        assurances = [one.assurance for one in instances_in(values, Result)]
        entries = entries_of(values) if assurances else None
    except (ValueError, RecursionError):  # It is no array.
        return None
    return of_problems(entries, weakest_assurance(assurances), None) if entries else None


def weakest_assurance(assurances: Iterable[str]) -> str:
    return min(assurances, key=ASSURANCES_WEAKEST_FIRST.index)
