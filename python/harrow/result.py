"""The value of a network, which may be far beyond the range of a float."""

import decimal
import math
import numbers
import sys
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from fractions import Fraction
from typing import Any

import numpy as np

from . import entrywise, scaled
from .entrywise import Entries
from .errors import Inexact
from .network import has_masked_entries
from .problems import OwnExponents, Problems, read_problems
from .scaled import Scaled
from .zeros import Yardstick

_WIDE_DECIMALS = decimal.Context(prec=20, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)
ASSURANCES_WEAKEST_FIRST = ("unchecked", "measured", "bounded")
_DEFAULT_FORMAT = ".6g"
# Relative to its entry. However poor a result is, printing it hides no more than this.
_LARGEST_HIDDEN_PART = 1e-10
# What numpy calls for `array * result` and the like, with the method for either side.
_OPERATORS_BY_UFUNC = {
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


Selection = Callable[[np.ndarray], Any]  # Takes entries from an array, and changes none.


class Stats(dict[str, float]):
    """What a job cost. Read a figure as `stats.flops` or as `stats["flops"]`.

    The figures are `flops`, `bytes_sent`, `checkpoint_bytes`, `runs`, `recoveries`,
    `peak_node_bytes`, `planning_seconds`, `queued_seconds` and `running_seconds`.
    """

    def __getattr__(self, name: str) -> float:
        if name not in self:
            raise AttributeError(name)
        return self[name]


class _MovedLabels(tuple):
    """Of axes that were moved by position, as in `rho.T`. Arithmetic must not move them back."""


class _NumberedLabels(tuple):
    """After `rho.transpose(1, 0)`, whose numbers are its labels but may be meant as positions."""


class _Withheld:
    """Stands in for the mantissa of a result, if that does not hold all its problems' digits.

    A subclass would not do: Python would swap a comparison's operands, and so the axes it gives.
    """

    def __get__(self, result: "Result | None", owner: type) -> np.ndarray:
        raise AttributeError("mantissa") if result is None else result._alarm()


@dataclass(frozen=True, eq=False, repr=False)
class Result:
    """The tensor `mantissa * 2**exp2`, with one axis for each index of the output.

    It adds, multiplies, divides, compares and indexes like a numpy array, with other results and
    with plain numbers, and never overflows. What comes out is a Result again, whose error covers
    those of the operands, whose `assurance` is the weakest of theirs, and which has no `stats`.
    Two results with labels are matched by those, and not by the order of their axes; but after
    `.T` or numpy's `transpose`, axes meet by position, as in numpy.

    If an operand holds separate problems, each entry is calculated with its own exponent and error.
    """

    mantissa: np.ndarray = _Withheld()  # type: ignore[assignment]
    exp2: int
    error_estimate: float  # Of the largest error, relative to the largest entry.
    stats: Stats
    assurance: str = "unchecked"
    #: Of each axis. None if they are unknown, as for a job that another program submitted.
    labels: tuple[Hashable, ...] | None = field(default=None, kw_only=True)
    #: With `environments=True`, by tensor: this value's derivative by it, not conjugated.
    environments: tuple["Result", ...] | None = field(default=None, kw_only=True)
    # Of the absolute error. It is needed if all entries are 0, since the relative one is infinite.
    _log2_error: float | None = field(default=None, kw_only=True)
    _problems: Problems | None = field(default=None, kw_only=True)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if "_whole" in state:  # Earlier pickles have a withheld mantissa here too.
            vars(self).pop("mantissa", None)

    @property
    def _whole(self) -> "Result":
        """The same, with its mantissa even if that is withheld."""
        return vars(self).get("_whole", self)

    @property
    def value(self) -> Any:
        """The tensor in doubles: an array, or a number if there is no open index.

        Raises OverflowError rather than give infinity or a false zero.
        """
        if self._problems and (own := self._problems.own) and own.are_usable:
            return own.value()
        if self._is_plain() and (plain := scaled.in_range(self.mantissa, self.exp2)) is not None:
            return plain
        value = scaled.shifted(self.mantissa, self.exp2)
        with np.errstate(over="ignore", under="ignore"):
            lost_digits = self.mantissa.any() and np.abs(value).max() < np.finfo(float).tiny
            if self._problems:
                lost_digits |= np.any((np.abs(value) < np.finfo(float).tiny) & (value != 0))
        if lost_digits or np.isinf(value).any() or np.any((value == 0) & (self.mantissa != 0)):
            raise OverflowError(
                f"{self!r} is beyond the range of a float; use `mantissa` and `exp2`, or `log()`"
            )
        return value[()]

    def log(self) -> Any:
        """The complex natural logarithm of each entry, however large or small."""
        mantissa, exp2 = self._digits()
        with np.errstate(divide="ignore"):
            return np.log(mantissa + 0j) + exp2 * math.log(2)

    def log10(self) -> Any:
        """The decimal logarithm of each entry's magnitude."""
        return self.log().real / math.log(10)

    @property
    def shape(self) -> tuple[int, ...]:
        return self._whole.mantissa.shape

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def dtype(self) -> np.dtype:
        return self._whole.mantissa.dtype

    @property
    def real(self) -> "Result":
        return self._part(np.real)

    @property
    def imag(self) -> "Result":
        return self._part(np.imag)

    def conj(self) -> "Result":
        return self._part(np.conj)

    conjugate = conj

    def transpose(self, *labels: Any) -> "Result":
        """The same tensor, with its axes in the order of `labels`.

        Without any it is `.T`. numpy's functions give one argument, which has the axes' positions.
        """
        if not labels:
            return self.T
        if len(labels) == 1 and isinstance(labels[0], list | tuple | range | np.ndarray | None):
            is_label = isinstance(labels[0], tuple | None) and self.labels == labels
            return self if is_label else self._moved(labels[0])
        axes = [self._axis_of(label) for label in labels]
        if set(labels) <= set(range(-self.ndim, self.ndim)):
            labels = _NumberedLabels(labels)
        return self._taken(lambda entries: entries.transpose(axes), labels)._guarded()

    @property
    def T(self) -> "Result":
        return self._moved(None)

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
            return np.sum(self.value, axis, out=out, keepdims=keepdims, **options)
        if out is not None:
            raise TypeError("the sum of a result is a new result, so it takes no `out`")
        summed = np.atleast_1d(np.arange(self.ndim) if axis is None else axis) % max(self.ndim, 1)
        labels = self.labels and type(self.labels)(
            label for place, label in enumerate(self.labels) if place not in summed
        )
        if self._problems:
            own = OwnExponents.calculated(entrywise.total(self._entries(), axis), [])
            if _has_zeros(self):
                own = own.judged(_yardstick_of(self).total(axis), self._apart())
            total = of_problems(own, self.assurance, labels)._guarded()
        else:
            total = _derived(scaled.total(self._scaled(), axis), self.assurance, labels)
        if not keepdims:
            return total
        shape = [1 if place in summed else size for place, size in enumerate(self.shape)]
        return total._taken(lambda entries: entries.reshape(shape), self.labels)._guarded()

    def trace(self) -> "Result":
        """Of a matrix, as in `rho / rho.trace()`."""
        if self.ndim != 2:
            raise ValueError(f"only a matrix has a trace, and this has the shape {self.shape}")
        return self._taken(np.diagonal, None).sum()

    def __getitem__(self, index: Any) -> "Result":
        """As in numpy, or by label: `result[{"k0": 1}]`.

        The absolute error stays the same, unless the entries are problems with errors of their own.
        Raises Inexact if one of those has lost its digits.
        """
        if isinstance(index, Mapping):
            by_axis = {self._axis_of(label): part for label, part in index.items()}
            index = tuple(by_axis.get(axis, slice(None)) for axis in range(self.ndim))
        taken = self._taken(lambda entries: entries[index], None)
        taken = replace(taken, labels=_labels_left(self.labels, index))
        taken._digits()
        return taken._guarded()

    def __len__(self) -> int:
        return len(self._whole.mantissa)

    def __iter__(self) -> Iterator["Result"]:
        return (self[position] for position in range(len(self)))

    def __bool__(self) -> bool:
        return bool(self.mantissa)

    def __complex__(self) -> complex:
        return complex(self.value)

    def __float__(self) -> float:
        """Raises TypeError if the imaginary part is more than rounding error."""
        return float(self._as_real().value)

    def __int__(self) -> int:
        return int(self._with_last_unit())

    def __round__(self, digits: int | None = None) -> float:
        """`round(result)` is the nearest integer, as for a network that counts something."""
        return round(self._with_last_unit() if digits is None else float(self), digits)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        return np.asarray(self.value, dtype=dtype)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        """Arithmetic and logarithms work at any scale. numpy's other functions get `.value`."""
        if method == "__call__" and not options:
            if ufunc in _LOGARITHMS:
                mantissa, exp2 = self._digits()
                return ufunc(mantissa) + exp2 * ufunc(2)
            if ufunc in _OPERATORS_BY_UFUNC:
                left, right = inputs
                direct, reflected = _OPERATORS_BY_UFUNC[ufunc]
                if isinstance(left, Result):
                    return getattr(left, direct)(right)
                return getattr(right, reflected)(left)
        plain = (one.value if isinstance(one, Result) else one for one in inputs)
        if any(one._problems or one.size == 1 for one in inputs if isinstance(one, Result)):
            return scaled.unless_out_of_range(getattr(ufunc, method), *plain, **options)
        return getattr(ufunc, method)(*plain, **options)

    def __neg__(self) -> "Result":
        return self._part(np.negative)

    def __pos__(self) -> "Result":
        return self

    def __abs__(self) -> "Result":
        return self._calculated(lambda rules, a: rules.magnitude(a))

    def __add__(self, other: Any) -> "Result":
        return self._combine(other, lambda rules, a, b: rules.add(a, b))

    __radd__ = __add__

    def __sub__(self, other: Any) -> "Result":
        return self._combine(other, lambda rules, a, b: rules.subtract(a, b))

    def __rsub__(self, other: Any) -> "Result":
        return self._combine(other, lambda rules, a, b: rules.subtract(b, a))

    def __mul__(self, other: Any) -> "Result":
        return self._combine(other, lambda rules, a, b: rules.multiply(a, b))

    __rmul__ = __mul__

    def __truediv__(self, other: Any) -> "Result":
        return self._combine(other, lambda rules, a, b: rules.divide(a, b))

    def __rtruediv__(self, other: Any) -> "Result":
        return self._combine(other, lambda rules, a, b: rules.divide(b, a))

    def __pow__(self, exponent: float) -> "Result":
        """Any real power of what is not negative, as in `norm**0.5`; whole powers of anything."""
        if not isinstance(exponent, numbers.Real):
            return NotImplemented
        ratio = Fraction(exponent if isinstance(exponent, int | Fraction) else float(exponent))
        if ratio % 1 and np.any(self._as_real()._signs_against(0).real < 0):
            raise ValueError(f"{self} is negative, so it has no real power {exponent}")
        return self._calculated(lambda rules, a: rules.power(a, ratio))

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

    def __repr__(self) -> str:
        text = self._text(_DEFAULT_FORMAT, prefix="Result(")
        return f"Result({text}, error_estimate={self.error_estimate:.1e}, {self.assurance})"

    def __str__(self) -> str:
        return self._text(_DEFAULT_FORMAT)

    def __format__(self, spec: str) -> str:
        """Each entry as a float would be: f"{result:.2e}" gives 3.14e+1737."""
        return self._text(spec or _DEFAULT_FORMAT)

    def _is_plain(self) -> bool:
        return not self._problems or self._problems.passed_in_engine

    def _scaled(self) -> Scaled:
        if largest := scaled.largest(self.mantissa):
            error = self.error_estimate * largest
        elif self._log2_error is not None:
            exp2 = math.floor(self._log2_error)
            return Scaled(self.mantissa, exp2, 2 ** (self._log2_error - exp2))
        else:
            error = math.inf if math.isinf(self.error_estimate) else 0
        return scaled.normalised(self.mantissa, self.exp2, error)

    def _with_entries(self, entries: Any, labels: tuple[Hashable, ...] | None) -> "Result":
        """Entries that are taken from the mantissa exactly keep its absolute error."""
        own = self._scaled()
        entries = scaled.shifted(entries, self.exp2 - own.exp2)
        return _derived(scaled.normalised(entries, own.exp2, own.error), self.assurance, labels)

    def _moved(self, axes: Any) -> "Result":
        moved, labels = self._taken(lambda entries: entries.transpose(axes), None), self.labels
        if labels and self.ndim > 1:
            labels = _MovedLabels(labels[::-1] if axes is None else (labels[i] for i in axes))
        return replace(moved, labels=labels)._guarded()

    def _apart(self) -> OwnExponents:
        """Its problems, whether or not they are inexact."""
        assert self._problems
        if self._problems.own:
            return self._problems.own
        whole = self._whole
        return self._problems.apart(whole.mantissa, self.exp2, whole._log2_noise() + self.exp2)

    def _log2_noise(self) -> float:
        """Of the mantissa's absolute error."""
        largest = scaled.largest(self.mantissa)
        if not largest and self._log2_error is not None:
            return self._log2_error - self.exp2
        if not (math.isfinite(self.error_estimate) and math.isfinite(largest)):
            return math.inf
        if not (largest and self.error_estimate):
            return -math.inf
        return math.log2(self.error_estimate) + math.log2(largest)

    def _entries(self) -> Entries:
        """Raises Inexact if a problem has lost its digits."""
        if not self._problems:
            return entrywise.normalised(self.mantissa, self.exp2, self._log2_noise())
        if not (own := self._apart()).are_usable:
            raise self._alarm()
        return own.entries()

    def _calculated(self, operation: Callable[[Any, Any], Any]) -> "Result":
        """`operation` gets `scaled`, `entrywise` or `Yardstick`, and this result in that form."""
        if self._problems:
            entries = operation(entrywise, self._entries())
            return _of_entries(entries, self.assurance, self.labels, operation, self)
        return _derived(operation(scaled, self._scaled()), self.assurance, self.labels)

    def _part(self, take: Callable[[np.ndarray], Any]) -> "Result":
        return self._calculated(lambda rules, a: rules.part(a, take))

    def _taken(self, select: Selection, labels: tuple[Hashable, ...] | None) -> "Result":
        """The selected entries with their own error, whether or not they are inexact."""
        if self._problems:
            return of_problems(self._apart().taken(select), self.assurance, labels)
        return self._with_entries(select(self.mantissa), labels)

    def _rearranged(self, select: Selection, labels: tuple[Hashable, ...]) -> "Result":
        """The same job's result, with its entries in other places. They count as problems."""
        whole = self if self._problems else replace(self, _problems=Problems.sound(self.shape))
        return replace(whole._taken(select, labels), stats=self.stats)._guarded()

    def _digits(self) -> tuple[np.ndarray, Any]:
        """The mantissa and its exponents, provided that every problem has kept its digits."""
        if self._problems and (own := self._problems.own) and not own.inexact.any():
            return own.mantissa, own.exp2
        if self._problems and self._problems.inexact.any():
            raise self._alarm()
        return self.mantissa, self.exp2

    def _alarm(self) -> Inexact:
        """For its inexact problems. The result that it carries gives out all its numbers."""
        assert self._problems
        accepted = replace(
            self._problems, inexact=np.broadcast_to(False, self.shape), own=None, yardstick=None
        )
        return Inexact(replace(self._whole, _problems=accepted), accepted.cause, accepted.reason)

    def _guarded(self) -> "Result":
        problems = self._problems
        if not problems or problems.are_zeros or not problems.inexact.any():
            return self
        guarded = replace(self)
        vars(guarded)["_whole"] = self
        del vars(guarded)["mantissa"]
        return guarded

    def _has_last_unit(self) -> bool:
        own = self._scaled()
        return bool(scaled.shifted(own.error, own.exp2) < 0.5)

    def _with_last_unit(self) -> float:
        if abs(number := float(self)) >= 2**53 or not self._has_last_unit():
            raise OverflowError(f"doubles do not give {self!r} to the last unit; use float() first")
        return number

    def _as_real(self) -> "Result":
        if self._problems:
            is_real = entrywise.are_real(self._entries(), _LARGEST_HIDDEN_PART)
        else:
            noise = max(self.error_estimate, _LARGEST_HIDDEN_PART) * scaled.largest(self.mantissa)
            is_real = not scaled.largest(self.mantissa.imag) > noise
        if not is_real:
            raise TypeError(f"{self} is not real; take its `.real`, or use complex() or abs()")
        return self.real

    def _compared_with(self, other: Any) -> np.ndarray:
        """The sign of each difference. Raises TypeError unless those are real."""
        difference = (self - other)._whole
        if _has_zeros(difference):  # It is not given out, so they need not be negligible in it.
            own = OwnExponents.calculated(difference._apart().entries(), [])
            difference = of_problems(own, self.assurance, None)._guarded()
        difference._as_real()
        return self._signs_against(other).real

    def _signs_against(self, other: Any) -> np.ndarray:
        if (entries := _entries_of(self._matched(other)[0])) is None:
            return NotImplemented
        return entrywise.signs_of_difference(self._entries(), entries)

    def _axis_of(self, label: Hashable) -> int:
        if label not in (self.labels or ()):
            raise KeyError(f"no axis is labelled {label!r}; the labels are {self.labels}")
        return self.labels.index(label)

    def _matched(self, other: Any) -> tuple[Any, tuple[Hashable, ...]]:
        """The operand with its axes in this result's order, and the labels of what they give."""
        if not isinstance(other, Result):
            return other, self.labels or ()
        labels = self.labels or other.labels or ()
        any_moved = _MovedLabels in (type(self.labels), type(other.labels))
        if self.labels and other.labels and self.labels != other.labels:
            if set(self.labels) != set(other.labels):
                raise ValueError(f"the labels {self.labels} and {other.labels} do not match")
            if any_moved:
                labels = ()  # Each axis has two.
            elif _NumberedLabels in (type(self.labels), type(other.labels)):
                raise ValueError(
                    "the numbers given to `transpose` may be labels or positions; for positions "
                    "use `np.transpose`, and for labels leave it out, since axes meet by those"
                )
            else:
                other = other.transpose(*self.labels)
        return other, _MovedLabels(labels) if any_moved else labels

    def _combine(self, other: Any, operation: Callable[[Any, Any, Any], Any]) -> "Result":
        """`operation` gets `scaled`, `entrywise` or `Yardstick`, and both operands in that form."""
        other, labels = self._matched(other)
        results = [self, *_results_in(other)]
        weakest = weakest_assurance(one.assurance for one in results)
        are_problems = self._gives_problems_with(other)
        if (operand := _entries_of(other) if are_problems else _scaled_of(other)) is None:
            return NotImplemented
        rules, own = (entrywise, self._entries()) if are_problems else (scaled, self._scaled())
        value = operation(rules, own, operand)
        labels = labels if len(labels) == value.mantissa.ndim else None
        if are_problems:
            return _of_entries(value, weakest, labels, operation, self, other)
        return _derived(value, weakest, labels)

    def _gives_problems_with(self, other: Any) -> bool:
        """The results in a sequence are problems, and so is what an array makes of one number."""
        if isinstance(other, Result):
            return bool(self._problems or other._problems)
        return bool(self._problems) or _is_taken_by_item(other) or self.size == 1 < np.size(other)

    def _text(self, spec: str, prefix: str = "") -> str:
        if self._whole is self:
            return _array_text(
                self.mantissa, lambda one: self._format_entry(complex(one), spec), prefix
            )
        own = self._apart()

        def text(place: Any) -> str:
            entry = own.taken(lambda entries: entries.flat[place])
            return (
                "inexact" if entry.inexact else f"{of_problems(entry, self.assurance, ()):{spec}}"
            )

        return _array_text(np.arange(self.size).reshape(self.shape), text, prefix)

    def _format_entry(self, entry: complex, spec: str) -> str:
        """Leaves out a real or imaginary part that is only the other's rounding error."""
        noise = abs(entry) * min(_LARGEST_HIDDEN_PART, self.error_estimate)
        if not math.isfinite(noise):
            noise = 0
        with decimal.localcontext(_WIDE_DECIMALS):
            scale = decimal.Decimal(2) ** self.exp2
            real, imag = (
                "" if abs(part) <= noise else format(decimal.Decimal(part) * scale, spec)
                for part in (entry.real, entry.imag)
            )
        if not imag:
            return real or format(0.0, spec)
        imag = imag.lstrip()
        return f"{real}{'+' if real and imag[0] not in '+-' else ''}{imag}j"


_PartlyInexact = Result  # Earlier pickles name it.


def _array_text(entries: np.ndarray, text: Callable[[Any], str], prefix: str) -> str:
    return np.array2string(
        entries, formatter={"all": text}, separator=", ", prefix=prefix, threshold=16, edgeitems=2
    )


def of_problems(own: OwnExponents, assurance: str, labels: tuple[Hashable, ...] | None) -> Result:
    """It is yet to be guarded."""
    mantissa, exp2, problems = own.on_one_exponent()
    log2_error = float(problems.log2_errors_of_entries().max(initial=-math.inf))
    with np.errstate(over="ignore", divide="ignore", invalid="ignore"):
        estimate = float(np.exp2(log2_error - exp2 - np.log2(scaled.largest(mantissa))))
    estimate = math.inf if math.isnan(estimate) else max(estimate, sys.float_info.min)
    return Result(
        mantissa,
        exp2,
        0.0 if log2_error == -math.inf else estimate,
        Stats(),
        assurance,
        labels=labels,
        _log2_error=log2_error if math.isfinite(log2_error) else None,
        _problems=problems,
    )


def _of_entries(
    entries: Entries,
    assurance: str,
    labels: tuple[Hashable, ...] | None,
    operation: Callable[..., Any],
    *operands: Any,
) -> Result:
    """Each is a problem, which `operation` calculated from the same place in the operands."""
    sources = [one._apart() for one in operands if _has_zeros(one)]
    own = OwnExponents.calculated(entries, sources)
    if sources:
        own = own.judged(operation(Yardstick, *map(_yardstick_of, operands)), sources[-1])
    return of_problems(own, assurance, labels)._guarded()


def _has_zeros(operand: Any) -> bool:
    """Arithmetic takes no other inexact problems than zeros."""
    if not isinstance(operand, Result) or not (problems := operand._problems):
        return False
    return bool(problems.yardstick or (problems.own or problems).inexact.any())


def _yardstick_of(operand: Any) -> Yardstick:
    if _has_zeros(operand):
        own = operand._apart()
        return own.yardstick or Yardstick.of_job(own.entries(), own.inexact)
    entries = _entries_of(operand)
    assert entries
    return Yardstick.of_sound(entries)


def weakest_assurance(assurances: Iterable[str]) -> str:
    return min(assurances, key=ASSURANCES_WEAKEST_FIRST.index)


def _derived(value: Scaled, assurance: str, labels: tuple[Hashable, ...] | None) -> Result:
    largest = scaled.largest(value.mantissa)
    estimate = value.error / largest if largest else math.inf if value.error else 0.0
    return Result(
        value.mantissa,
        value.exp2,
        math.inf if math.isnan(estimate) else estimate,
        Stats(),
        assurance,
        labels=labels,
        _log2_error=value.exp2 + math.log2(value.error) if 0 < value.error < math.inf else None,
    )


def _scaled_of(operand: Any) -> Scaled | None:
    """Plain numbers are exact. What is no number gives None."""
    return operand._scaled() if isinstance(operand, Result) else scaled.exact(_unmasked(operand))


def _entries_of(operand: Any) -> Entries | None:
    """Likewise, and it may be a sequence of results."""
    if isinstance(operand, Result):
        return operand._entries()
    if not _is_taken_by_item(operand):
        return entrywise.exact(operand)
    parts = list(map(_entries_of, operand))
    return None if any(part is None for part in parts) else entrywise.stack(parts)


def _unmasked(operand: Any) -> Any:
    if has_masked_entries(operand):
        raise ValueError("a result has no mask, so fill the operand's masked entries first")
    return operand


def _is_taken_by_item(operand: Any) -> bool:
    """numpy has no type for some numbers, such as 10**400, and keeps them as objects."""
    if _results_in(operand):
        return True
    plain = np.asarray(_unmasked(operand))
    return plain.dtype == object and plain.ndim > 0 and plain.size > 0


def _results_in(operand: Any) -> list[Result]:
    """At any depth. numpy would take their values, and forget their errors."""
    if isinstance(operand, np.ndarray) and operand.dtype == object:
        operand = list(operand.flat)
    if isinstance(operand, str) or not isinstance(operand, Sequence):
        return [operand] if isinstance(operand, Result) else []
    return [result for item in operand for result in _results_in(item)]


def _labels_left(labels: tuple[Hashable, ...] | None, index: Any) -> tuple[Hashable, ...] | None:
    """After numpy's basic indexing. A list, a mask or a new axis makes axes that have no label."""
    parts = list(index) if isinstance(index, tuple) else [index]
    basic = (
        type(part) in (int, slice, type(...)) or isinstance(part, np.integer) for part in parts
    )
    if labels is None or not all(basic):
        return None
    if ... not in parts:
        parts.append(...)
    at = parts.index(...)
    parts[at : at + 1] = [slice(None)] * (len(labels) - len(parts) + 1)
    kept = (label for label, part in zip(labels, parts, strict=True) if type(part) is slice)
    return type(labels)(kept)


def checked_result(
    summary: dict[str, Any], mantissa: np.ndarray, labels: tuple[Hashable, ...] | None
) -> Result:
    """From the JSON that the API and the command share. Raises Inexact."""
    estimate = math.inf if summary["error_estimate"] is None else summary["error_estimate"]
    result = Result(
        mantissa,
        summary["exp2"],
        estimate,
        Stats(summary["stats"]),
        summary["assurance"],
        labels=labels,
        _log2_error=summary["log2_error"],
        _problems=read_problems(summary, mantissa),
    )
    return result._guarded() if result._problems else unless_inexact(summary, result)


def unless_inexact(summary: dict[str, Any], result: Result) -> Result:
    if summary["inexact"]:
        raise Inexact(result, summary["inexact_cause"], summary["inexact_reason"])
    return result
