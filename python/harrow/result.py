"""The value of a network, which may be far beyond the range of a float."""

import decimal
import itertools
import math
import numbers
import operator
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from . import scaled
from .errors import Inexact
from .network import has_masked_entries
from .problems import OwnExponents, Problems, is_noise, read_problems, underflowed
from .scaled import Scaled

_WIDE_DECIMALS = decimal.Context(prec=20, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)
ASSURANCES_WEAKEST_FIRST = ("unchecked", "measured", "bounded")
_DEFAULT_FORMAT = ".6g"
# Relative to its entry. However poor a result is, printing it hides no more than this.
_LARGEST_HIDDEN_PART = 1e-10
# What numpy calls for `array * result` and the like.
_OPERATORS_BY_UFUNC: dict[np.ufunc, Callable[..., Any]] = {
    np.add: operator.add,
    np.divide: operator.truediv,
    np.equal: operator.eq,
    np.greater: operator.gt,
    np.greater_equal: operator.ge,
    np.less: operator.lt,
    np.less_equal: operator.le,
    np.multiply: operator.mul,
    np.not_equal: operator.ne,
    np.subtract: operator.sub,
}
# With the operator that says the same of swapped operands.
_COMPARISONS: dict[np.ufunc, Callable[..., Any]] = {
    np.equal: operator.eq,
    np.greater: operator.lt,
    np.greater_equal: operator.le,
    np.less: operator.gt,
    np.less_equal: operator.ge,
    np.not_equal: operator.ne,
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


@dataclass(frozen=True, eq=False, repr=False)
class Result:
    """The tensor `mantissa * 2**exp2`, with one axis for each index of the output.

    It adds, multiplies, divides, compares and indexes like a numpy array, with other results and
    with plain numbers, and never overflows. What comes out is a Result again, whose error covers
    those of the operands, whose `assurance` is the weakest of theirs, and which has no `stats`.
    Two results with labels are matched by those, and not by the order of their axes; but after
    `.T` or numpy's `transpose`, axes meet by position, as in numpy.
    """

    mantissa: np.ndarray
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

    @property
    def value(self) -> Any:
        """The tensor in doubles: an array, or a number if there is no open index.

        Raises OverflowError rather than give infinity or a false zero.
        """
        if not self._problems and (plain := scaled.in_range(self.mantissa, self.exp2)) is not None:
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
        return self.mantissa.shape

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def dtype(self) -> np.dtype:
        return self.mantissa.dtype

    @property
    def real(self) -> "Result":
        return self._part(self.mantissa.real)

    @property
    def imag(self) -> "Result":
        return self._part(self.mantissa.imag)

    def conj(self) -> "Result":
        return self._part(self.mantissa.conj())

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
        total = _derived(scaled.total(self._scaled(), axis), self.assurance, labels)
        if self._problems:
            total = replace(total, _problems=underflowed(np.zeros(total.shape, bool)))
        if not keepdims:
            return total
        shape = [1 if place in summed else size for place, size in enumerate(self.shape)]
        return total._with_entries(total.mantissa.reshape(shape), self.labels)

    def trace(self) -> "Result":
        """Of a matrix, as in `rho / rho.trace()`."""
        if self.ndim != 2:
            raise ValueError(f"only a matrix has a trace, and this has the shape {self.shape}")
        return self._with_entries(self.mantissa.diagonal(), None).sum()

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
        return len(self.mantissa)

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
        return int(float(self))

    def __round__(self, digits: int | None = None) -> float:
        """`round(result)` is the nearest integer, as for a network that counts something."""
        return round(float(self), digits)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        return np.asarray(self.value, dtype=dtype)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        """Arithmetic and logarithms work at any scale. numpy's other functions get `.value`."""
        if method == "__call__" and not options:
            if ufunc in _LOGARITHMS:
                mantissa, exp2 = self._digits()
                return ufunc(mantissa) + exp2 * ufunc(2)
            if ufunc in _OPERATORS_BY_UFUNC:
                operands = list(map(_as_result, inputs))
                if any(operand is None for operand in operands):
                    return NotImplemented
                if ufunc in _COMPARISONS:  # The other operand is compared as it was given.
                    left, right = inputs
                    if isinstance(left, Result):
                        return _OPERATORS_BY_UFUNC[ufunc](left, right)
                    return _COMPARISONS[ufunc](right, left)
                return _OPERATORS_BY_UFUNC[ufunc](*operands)
        plain = (one.value if isinstance(one, Result) else one for one in inputs)
        return getattr(ufunc, method)(*plain, **options)

    def __neg__(self) -> "Result":
        return self._part(-self.mantissa)

    def __pos__(self) -> "Result":
        return self

    def __abs__(self) -> "Result":
        moduli = _derived(scaled.magnitude(self._scaled()), self.assurance, self.labels)
        return _judged(moduli, self)

    def __add__(self, other: Any) -> "Result":
        return self._combine(other, scaled.add)

    __radd__ = __add__

    def __sub__(self, other: Any) -> "Result":
        return self._combine(other, scaled.subtract)

    def __rsub__(self, other: Any) -> "Result":
        return self._combine(other, lambda a, b: scaled.subtract(b, a))

    def __mul__(self, other: Any) -> "Result":
        return self._combine(other, scaled.multiply, is_product=True)

    __rmul__ = __mul__

    def __truediv__(self, other: Any) -> "Result":
        return self._combine(other, scaled.divide, is_product=True)

    def __rtruediv__(self, other: Any) -> "Result":
        return self._combine(other, lambda a, b: scaled.divide(b, a), is_product=True)

    def __pow__(self, exponent: float) -> "Result":
        """Any real power of what is not negative, as in `norm**0.5`; whole powers of anything."""
        if not isinstance(exponent, numbers.Real):
            return NotImplemented
        base = self._as_real() if exponent % 1 else self
        if exponent % 1 and (base.mantissa < 0).any():
            raise ValueError(f"{self} is negative, so it has no real power {exponent}")
        base = base._scaled()
        if exponent % 1:  # The imaginary part was dropped. Near 0 that may move a root by more.
            dropped = scaled.shifted(scaled.largest(self.mantissa.imag), self.exp2 - base.exp2)
            base = Scaled(base.mantissa, base.exp2, base.error + 2 * float(dropped))
        power = _derived(scaled.power(base, float(exponent)), self.assurance, self.labels)
        return _judged(power, self, is_product=True)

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

    def _part(self, entries: np.ndarray) -> "Result":
        return replace(self._with_entries(entries, self.labels), _problems=self._problems)

    def _taken(self, select: Selection, labels: tuple[Hashable, ...] | None) -> "Result":
        """The selected entries with their own error, whether or not they are inexact."""
        if self._problems and self._problems.own:
            return of_problems(self._problems.own.taken(select), self.assurance, labels)
        taken = self._with_entries(select(self.mantissa), labels)
        if self._problems is None:
            return taken
        problems, own = self._problems.taken(select), taken._scaled()
        with np.errstate(over="ignore"):
            error = float(np.exp2(problems.log2_errors.max(initial=-math.inf) - own.exp2))
        if error < own.error:
            taken = _derived(Scaled(own.mantissa, own.exp2, error), self.assurance, labels)
        return replace(taken, _problems=problems)

    def _rearranged(self, select: Selection, labels: tuple[Hashable, ...]) -> "Result":
        """The same job's result, with its entries in other places."""
        return replace(self._taken(select, labels), stats=self.stats)._guarded()

    def _is_noise(self) -> np.ndarray:
        return is_noise(self.mantissa, self.error_estimate)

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
        accepted = replace(self._problems, inexact=np.broadcast_to(False, self.shape), own=None)
        return Inexact(replace(self, _problems=accepted), accepted.cause, accepted.reason)

    def _guarded(self) -> "Result":
        problems = self._problems
        is_spoilt = problems and problems.inexact.any() and not problems.are_zeros
        return _PartlyInexact(self) if is_spoilt else self

    def _as_real(self) -> "Result":
        noise = max(self.error_estimate, _LARGEST_HIDDEN_PART) * scaled.largest(self.mantissa)
        if scaled.largest(self.mantissa.imag) > noise:
            raise TypeError(f"{self} is not real; take its `.real`, or use complex() or abs()")
        return self.real

    def _compared_with(self, other: Any) -> np.ndarray:
        """The sign of each difference. Raises TypeError unless those are real."""
        (self - other)._as_real()
        return self._signs_against(other).real

    def _signs_against(self, other: Any) -> np.ndarray:
        if isinstance(other, Result):
            return self._combine(other, scaled.signs_of_difference).mantissa
        if _as_result(other) is None:
            return NotImplemented
        return _signs_of_difference(self._scaled(), other)

    def _axis_of(self, label: Hashable) -> int:
        if label not in (self.labels or ()):
            raise KeyError(f"no axis is labelled {label!r}; the labels are {self.labels}")
        return self.labels.index(label)

    def _combine(
        self, other: Any, operation: Callable[[Scaled, Scaled], Scaled], is_product: bool = False
    ) -> "Result":
        if (other := _as_result(other)) is None:
            return NotImplemented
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
        weakest = weakest_assurance([self.assurance, other.assurance])
        labels = _MovedLabels(labels) if any_moved else labels
        if any(one._problems and one._problems.own for one in (self, other)):
            return _entry_by_entry(lambda a, b: a._combine(b, operation), [self, other], labels)
        value = operation(self._scaled(), other._scaled())
        result = _derived(value, weakest, labels if len(labels) == value.mantissa.ndim else None)
        return _judged(result, self, other, is_product=is_product)

    def _text(self, spec: str, prefix: str = "") -> str:
        return _array_text(
            self.mantissa, lambda one: self._format_entry(complex(one), spec), prefix
        )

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


class _PartlyInexact(Result):
    """Some of its problems have lost their digits, so its numbers are had only by indexing."""

    _whole: Result
    _problems: Problems

    def __init__(self, whole: Result):
        vars(self).update(vars(whole), _whole=whole)

    @property
    def mantissa(self) -> np.ndarray:  # type: ignore[override]
        raise self._alarm()

    def _alarm(self) -> Inexact:
        return self._whole._alarm()

    @property
    def shape(self) -> tuple[int, ...]:
        return self._whole.shape

    @property
    def dtype(self) -> np.dtype:
        return self._whole.dtype

    def __len__(self) -> int:
        return len(self._whole)

    def _taken(self, select: Selection, labels: tuple[Hashable, ...] | None) -> Result:
        return self._whole._taken(select, labels)

    def _mapped(self, operation: Callable[[Result], Result]) -> Result:
        self._digits()
        return _entry_by_entry(operation, [self], self.labels)

    @property
    def real(self) -> Result:
        return self._mapped(operator.attrgetter("real"))

    @property
    def imag(self) -> Result:
        return self._mapped(operator.attrgetter("imag"))

    def conj(self) -> Result:
        return self._mapped(Result.conj)

    conjugate = conj

    def __neg__(self) -> Result:
        return self._mapped(operator.neg)

    def __abs__(self) -> Result:
        return self._mapped(abs)

    def __pow__(self, exponent: float) -> Result:
        return self._mapped(lambda entry: entry**exponent)

    def sum(self, axis: Any = None, out: None = None, **options: Any) -> Any:
        """Entries that are too small for the largest one's exponent are lost in its error too."""
        self._digits()
        if axis is not None and np.size(axis) < self.ndim:
            raise self._alarm()
        return replace(self._whole, _problems=None).sum(axis, out, **options)

    def _text(self, spec: str, prefix: str = "") -> str:
        if own := self._problems.own:

            def text(place: Any) -> str:
                entry = self._taken(lambda entries: entries.flat[place], None)
                return "inexact" if own.inexact.flat[place] else entry._text(spec)

            places = np.arange(self.size).reshape(self.shape)
            return _array_text(places, text, prefix)
        entries = np.where(self._problems.inexact, np.nan, self._whole.mantissa)
        return replace(self._whole, mantissa=entries)._text(spec, prefix).replace("NaN", "inexact")


def _array_text(entries: np.ndarray, text: Callable[[Any], str], prefix: str) -> str:
    return np.array2string(
        entries, formatter={"all": text}, separator=", ", prefix=prefix, threshold=16, edgeitems=2
    )


def of_problems(own: OwnExponents, assurance: str, labels: tuple[Hashable, ...] | None) -> Result:
    """It is yet to be guarded."""
    mantissa, exp2, problems = own.on_one_exponent()
    log2_error = float(own.log2_errors.max(initial=-math.inf))
    with np.errstate(over="ignore", divide="ignore", invalid="ignore"):
        estimate = float(np.exp2(log2_error - exp2 - np.log2(scaled.largest(mantissa))))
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


def _entry_by_entry(
    operation: Callable[..., Result], operands: list[Result], labels: tuple[Hashable, ...] | None
) -> Result:
    """For operands whose entries are too far apart to share an exponent."""

    def entry(result: Result, place: int) -> Result:
        return result[np.unravel_index(place, result.shape)]

    places = np.broadcast(*(np.arange(one.size).reshape(one.shape) for one in operands))
    outcomes = [operation(*map(entry, operands, own))._scaled() for own in places]
    mantissa, exp2, errors = (
        np.reshape([getattr(one, part) for one in outcomes], places.shape)
        for part in ("mantissa", "exp2", "error")
    )
    with np.errstate(divide="ignore"):
        log2_errors = np.log2(errors) + exp2
    own = OwnExponents(mantissa, exp2, log2_errors, np.zeros(places.shape, bool), places.size)
    weakest = weakest_assurance(one.assurance for one in operands)
    return of_problems(own, weakest, labels if len(labels or ()) == places.nd else None)._guarded()


def _judged(outcome: Result, *operands: Result, is_product: bool = False) -> Result:
    """Arithmetic on problems gives problems. A product may spread them beyond one exponent."""
    if not any(operand._problems for operand in operands):
        return outcome
    lost = is_product & (np.abs(outcome.mantissa) < np.finfo(float).tiny)
    for operand in operands:
        lost = lost & (operand.mantissa != 0)
    problems = underflowed(np.asarray(lost))
    for operand in operands if not lost.any() else ():
        if operand._problems and operand._problems.are_zeros:
            zeros = problems.inexact | (operand._problems.inexact & outcome._is_noise())
            problems = replace(operand._problems, inexact=zeros, log2_errors=problems.log2_errors)
    return replace(outcome, _problems=problems)._guarded()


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


def _as_result(operand: Any) -> Result | None:
    """A plain number or array is exact. None stands for anything else."""
    if isinstance(operand, Result):
        return operand
    if has_masked_entries(operand):
        raise ValueError("a result has no mask, so fill the operand's masked entries first")
    if _is_taken_by_item(operand):
        parts = list(map(_as_result, operand))
        if any(part is None for part in parts):
            return None
        weakest = weakest_assurance(part.assurance for part in parts)
        return _derived(scaled.stack([part._scaled() for part in parts]), weakest, None)
    plain = scaled.exact(operand)
    return None if plain is None else _derived(plain, "bounded", None)


def _signs_of_difference(own: Scaled, operand: Any) -> np.ndarray:
    """The operand is not brought to one exponent, since its small items would underflow."""
    whole = _as_result(operand)
    if isinstance(operand, Result):
        return scaled.signs_of_difference(own, whole._scaled()).mantissa
    if not _is_taken_by_item(operand):
        plain = np.asarray(operand)
        other = Scaled(plain, 0, 0) if plain.dtype.kind in "fc" else whole._scaled()
        return scaled.signs_of_difference(own, other).mantissa
    entries = np.broadcast_to(own.mantissa, np.broadcast_shapes(own.mantissa.shape, whole.shape))
    signs = [
        _signs_of_difference(Scaled(part, own.exp2, 0), item)
        for part, item in zip(np.moveaxis(entries, -whole.ndim, 0), itertools.cycle(operand))
    ]
    return np.stack(signs, -whole.ndim) if signs else entries


def _is_taken_by_item(operand: Any) -> bool:
    """numpy has no type for some numbers, such as 10**400, and keeps them as objects."""
    if _holds_results(operand):
        return True
    plain = np.asarray(operand)
    return plain.dtype == object and plain.ndim > 0 and plain.size > 0


def _holds_results(operand: Any) -> bool:
    """numpy would take their values, and forget their errors."""
    if isinstance(operand, str) or not isinstance(operand, Sequence):
        return isinstance(operand, Result)
    return any(map(_holds_results, operand))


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
