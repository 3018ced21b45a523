"""numpy's einsum, in all its forms."""

import contextlib
import numbers
from collections import Counter
from collections.abc import Callable, Hashable
from functools import partial
from typing import Any, Literal

import numpy as np

from .client.client import Client
from .embedded import contract
from .errors import Refused
from .options import DEFAULT_TOLERANCE
from .parts import Role, as_parts, further_job, with_key
from .result import Result
from .symmetry.arrays import is_symmray
from .values.doubles import largest, shifted
from .values.entries import may_be_zero

Term = list[Hashable]  # Labels, and at most one Ellipsis.

_FROM_ANOTHER_PACKAGE = 2  # The `isbuiltin` of a type such as bfloat16.
_HARMLESS_TO_INTEGERS = 0.01  # An error that rounding to a whole number is sure to remove.
_LOG2_ERROR_OF_A_FALSE = -3  # A count within a few such errors of 0 is 0.


def einsum(
    *operands: Any,
    out: np.ndarray | None = None,
    dtype: Any = None,
    order: str = "K",
    casting: Literal["no", "equiv", "safe", "same_kind", "unsafe"] = "safe",
    optimize: Any = None,
    client: Client | None = None,
    **options: Any,
) -> Any:
    """Like `numpy.einsum`, on this machine or through `client`, always in double precision.

    Takes `einsum("ab,bc->ac", a, b)` with any Unicode letters, or `einsum(a, [0, 1], b, [1, 2])`
    with any hashable labels; an implicit output; and ellipses, which broadcast, and are summed if
    the output has none. `out`, `dtype`, `order` and `casting` apply to the result. Without them,
    booleans give booleans, integers give int64, and anything else float64 or complex128. The other
    options are those of `contract`.

    Raises OverflowError for a value beyond the range of a float: `contract` can give that.
    It does so too for an integer that doubles do not give to the last unit (`dtype=float` gives it
    rounded), and if the result is beyond the range of the type that was asked for.
    """
    if isinstance(operands[0], str):
        arrays, (terms, output) = operands[1:], _parse(operands[0])
    else:
        arrays, terms = operands[:-1:2], [list(term) for term in operands[1::2]]
        output = list(operands[-1]) if len(operands) % 2 else None
    if len(terms) != len(arrays):
        raise Refused(f"the equation has {len(terms)} terms, but there are {len(arrays)} arrays")

    shapes = [np.shape(array) for array in arrays]
    inputs, output = _expand(terms, output, shapes)
    inputs = _broadcast(inputs, arrays)
    if out is not None and out.ndim != len(output):
        raise ValueError(f"`out` has {out.ndim} axes, but the result has {len(output)}")
    types = [_with_a_type(array).dtype for array in arrays]
    are_booleans = all(one.kind == "b" for one in types)
    are_integers = all(map(_holds_integers, arrays))
    if dtype is None and out is None and are_integers:
        dtype, casting = bool if are_booleans else np.int64, "unsafe"
    asked = np.dtype(dtype) if out is None else out.dtype
    # We could not tell what such a type holds.
    if asked.isbuiltin == _FROM_ANOTHER_PACKAGE or asked.kind not in "biufcO":
        raise TypeError(f"as in numpy, einsum gives no {asked}; convert its result with `astype`")
    if asked.kind in "biuO" and are_integers:
        options.setdefault("atol", _HARMLESS_TO_INTEGERS)
    options = with_key(options, client)
    is_part = client is not None and asked.kind == "b"  # Its job gives counts.
    with as_parts(options) if is_part else contextlib.nullcontext(options) as own:
        result = contract(arrays, inputs, output, optimize=optimize, client=client, **own)
    result = _allowing_for_chance(result, arrays, options.get("tolerance"))
    if are_booleans and asked.kind == "b":
        value = _truths(result, arrays, inputs, output, options | {"client": client})
        return _delivered(value, out, asked, order, casting)
    if asked.kind in "iuO" and are_integers and not result._has_last_unit():
        again = partial(contract, inputs=inputs, output=output, optimize=optimize, client=client)
        result = _exact_if_small(result, again, arrays, options)
    # Nobody else will see this mantissa, so a large one is not copied.
    value = (
        result.mantissa[()]
        if result.exp2 == 0 and not result._own and not client
        else _in_doubles(result)
    )
    if any(np.iscomplexobj(array) for array in arrays):
        value = value.astype(complex, copy=False)  # As in numpy, even if no imaginary part is used.
    target = np.dtype(dtype or value.dtype) if out is None else out.dtype
    # numpy judges a cast by the operands' type, which may be narrower than the one we compute in.
    if all(np.can_cast(one, target, casting) for one in types):
        if target.kind in "biuO" and are_integers:
            value, casting = _whole_numbers(result, target), "unsafe"
        elif target.kind in "iu" and all(map(_has_whole_entries, arrays)):
            value = _whole_numbers(result, target)
        elif target.kind in "iu":
            _require_held(np.trunc(value.real), result, target)
        elif target.kind in "fc":
            casting = "unsafe"
    may_round = target.kind in "fc" and target != value.dtype
    if may_round and not all(_fits(value, part, target) for part in (np.real, np.imag)):
        raise OverflowError(f"{target} does not hold {result}")
    if may_round and _flushes_a_problem(value, result, inputs, target):
        raise OverflowError(f"{target} does not hold the smallest of the problems {result}")
    return _delivered(value, out, target, order, casting)


def _in_doubles(result: Result) -> Any:
    """As in numpy, an entry may underflow if it is below the last digit of its tensor's largest."""
    try:
        return result.value
    except OverflowError:
        if result._are_problems:
            raise
        value, limits = shifted(result.mantissa, result.exp2), np.finfo(float)
        if not limits.tiny <= largest(value) <= limits.max:
            raise
        return value


def _delivered(
    value: Any, out: np.ndarray | None, target: np.dtype, order: str, casting: Any
) -> Any:
    if out is not None:
        np.copyto(out, value, casting=casting)
        return out
    return value.astype(target, order=order, casting=casting, copy=False)


def _truths(
    counts: Result, arrays: Any, inputs: list[Term], output: Term, options: dict[str, Any]
) -> Any:
    """Which counts are not 0. Those that the error of the largest hides are counted without it."""
    options = {name: one for name, one in options.items() if name not in ("path", "tolerance")}
    options["atol"] = _HARMLESS_TO_INTEGERS
    truths, open_ = np.zeros(counts.shape, bool), np.ones(counts.shape, bool)
    recounts = 0
    while True:
        entries = counts._released(with_zeros=True)._entries()
        are_true = (entries.mantissa != 0) & ~may_be_zero(entries)
        are_known = are_true | (entries.log2_errors + entries.exp2 < _LOG2_ERROR_OF_A_FALSE)
        if recounts and not are_known[open_].any():
            raise OverflowError(f"doubles do not show which of the counts {counts!r} are 0")
        truths |= open_ & are_true
        open_ &= ~are_known
        if not open_.any():
            return truths[()]
        recounts += 1
        with further_job(options, f"recount/{recounts}", Role.ASIDE) as own:
            counts = contract([*arrays, open_], [*inputs, output], output, **own)


def _allowing_for_chance(result: Result, arrays: Any, tolerance: float | None) -> Result:
    """Raises Inexact if a problem of a batch has lost more digits than chance explains.

    One batch in a hundred of n random sums has one that is 100 n times smaller than their median,
    and so may miss the tolerance. Its error is still within the tolerance of that median.
    Sums of whole numbers are often exactly zero.
    """
    if (losses := result._losses) and result._withheld is not None:
        alarm = result._alarm()
        tolerance = DEFAULT_TOLERANCE if tolerance is None else tolerance
        sizes = np.abs(alarm.result.mantissa)
        usual = np.median(sizes)
        is_chance = 100 * losses.problems * sizes[result._withheld].min() >= usual > 0
        is_chance &= 2 ** (losses.log2_error - alarm.result.exp2) <= tolerance * usual
        most = min(tolerance * losses.problems, tolerance**0.5)
        if is_chance and losses.error <= most:
            return alarm.result
        if result._has_last_unit() and all(map(_has_whole_entries, arrays)):
            return alarm.result
        raise alarm
    return result


def _exact_if_small(
    result: Result, again: Callable[..., Result], arrays: Any, options: dict[str, Any]
) -> Result:
    """If the sizes of whole terms add up to less than 2^53, no sum that counts is ever rounded.

    That holds for a plain run of the tensors as they were given, which the first may not have been.
    """

    def is_small(one: Result) -> bool:
        return bool(np.all(abs(one._with(_atol=None)) * (1 + one.error_estimate) < 2**53))

    if not is_small(result):
        return result
    with further_job(options, "sizes", Role.ASIDE) as own:
        if not is_small(again([np.abs(np.asarray(array, float)) for array in arrays], **own)):
            return result
    with further_job(options, "plain", Role.ASIDE) as own:
        plain = again(arrays, **own | {"whole_tensors": True, "verify": True})
    plain = _allowing_for_chance(plain, arrays, options.get("tolerance"))
    return plain._as_exact()


def _fits(value: Any, part: Callable[[Any], Any], target: np.dtype) -> bool:
    """Whether the cast only rounds that part, judged by the largest entry."""
    limits = np.finfo(target)
    most = max(largest(np.real(value)), largest(np.imag(value)))
    with np.errstate(over="ignore", under="ignore"):
        change = np.asarray(part(value)).astype(limits.dtype).astype(float) - part(value)
    return largest(change) <= float(limits.eps) * most


def _flushes_a_problem(value: Any, result: Result, inputs: list[Term], target: np.dtype) -> bool:
    """Whether the cast does more than round one that is known not to be zero.

    The range of float16 is so short that ordinary batches lose some by chance, as they do in numpy.
    """
    if not result._are_problems or target == np.float16:
        return False
    sizes = np.abs(value)
    if not np.any((sizes > 0) & (sizes < (limits := np.finfo(target)).tiny)):
        return False
    holders = Counter(label for term in inputs for label in set(term))
    own = tuple(axis for axis, label in enumerate(result.labels or ()) if holders[label] == 1)
    is_known = (sizes > 0) & ~may_be_zero(result._entries())
    with np.errstate(under="ignore"):
        change = np.abs(value.astype(target) - value)
    return bool(np.any(is_known.any(own) & (change.max(own) > float(limits.eps) * sizes.max(own))))


def _with_a_type(array: Any) -> Any:
    """A result stays one, since it may be beyond the range of a float."""
    return array if isinstance(array, Result) else np.asarray(array)


def _holds_integers(array: Any) -> bool:
    array = _with_a_type(array)
    if array.dtype == object:
        return all(isinstance(entry, numbers.Integral) for entry in array.flat)
    return array.dtype.kind in "biu"


def _has_whole_entries(array: Any) -> bool:
    entries = np.asarray(array).astype(complex)
    return np.array_equal(entries, np.rint(entries))


def _require_held(whole: Any, result: Result, target: np.dtype) -> None:
    limits = np.iinfo(target)
    if np.any(whole < float(limits.min)) or np.any(whole >= float(limits.max + 1)):
        raise OverflowError(f"{target} does not hold {result}")
    _require_last_unit(whole, result)


def _require_last_unit(whole: Any, result: Result) -> None:
    if largest(whole) >= 2**53 or not result._has_last_unit():
        raise OverflowError(f"doubles do not give {result!r} to the last unit; ask for dtype=float")


def _whole_numbers(result: Result, target: np.dtype) -> Any:
    """Of a contraction of integers. A cast would truncate, and wrap around."""
    value = np.rint(result.value.real)
    _require_last_unit(value, result)
    if target.kind != "b" and np.any(value.astype(np.int64).astype(target) != value):
        raise OverflowError(f"{target} does not hold {result}")
    return value.astype(np.int64)


def _parse(equation: str) -> tuple[list[Term], Term | None]:
    left, arrow, right = equation.replace(" ", "").partition("->")
    return [_parse_term(text) for text in left.split(",")], _parse_term(right) if arrow else None


def _parse_term(text: str) -> Term:
    before, dots, after = text.partition("...")
    if set(before + after) & set(".,->"):
        raise Refused(f"{text!r} is not a term of an einsum equation")
    return [*before, ..., *after] if dots else list(text)


def _expand(
    terms: list[Term], output: Term | None, shapes: list[tuple[int, ...]]
) -> tuple[list[Term], Term]:
    """Labels the axes that ellipses stand for, from the right, and finds an implicit output."""
    hidden = [
        len(shape) - len(term) + 1 if ... in term else 0
        for term, shape in zip(terms, shapes, strict=True)
    ]
    if output is None:
        counts: Counter[Any] = Counter(
            label for term in terms for label in term if label is not ...
        )
        output = [..., *sorted(label for label, count in counts.items() if count == 1)]
    inputs = [_fill(term, axes) for term, axes in zip(terms, hidden, strict=True)]
    return inputs, _fill(output, max(hidden))


def _fill(term: Term, axes: int) -> Term:
    if ... not in term:
        return term
    if term.count(...) > 1:
        raise Refused("a term of an einsum equation may have only one ellipsis")
    at = term.index(...)
    return [*term[:at], *((..., axis) for axis in range(-axes, 0)), *term[at + 1 :]]


def _broadcast(inputs: list[Term], arrays: Any) -> list[Term]:
    """An axis of size 1 whose label is longer elsewhere gets a label of its own.

    One of symmray's does not: it only lists fewer charges than its other end.
    """
    long_by_tensor = [
        set(term)
        if is_symmray(array)
        else {label for label, size in zip(term, np.shape(array), strict=False) if size != 1}
        for term, array in zip(inputs, arrays, strict=True)
    ]
    long = set().union(*long_by_tensor)
    return [
        [(label, "of", tensor) if label in long and label not in here else label for label in term]
        for tensor, (term, here) in enumerate(zip(inputs, long_by_tensor, strict=True))
    ]
