"""Calls numpy's functions, which know nothing of exponents and errors, on the values of results.

Two things could go wrong unseen. A function may enlarge a batch's zeros, so it gets those only if
it is known not to, or if what it makes of them can be bounded. And it may leave the range of
doubles on its way, as a norm does when it squares 1e-200, so it is then repeated in long doubles.
"""

import contextlib
import functools
import math
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import Inexact
from . import rule
from .doubles import TINY, largest, shifted, widened
from .numbers import Numbers
from .operands import instances_in

# They move, round or compare numbers, or let the large ones outweigh the small.
_KEEP_ZEROS_SMALL = {
    *(np.absolute, np.conjugate, np.negative, np.positive, np.square, np.rint, np.round, np.around),
    *(np.allclose, np.isclose, np.isfinite, np.isinf, np.isnan, np.max, np.amax, np.argmax),
    *(np.copy, np.ravel, np.reshape, np.squeeze, np.expand_dims, np.swapaxes, np.roll),
    *(np.atleast_1d, np.atleast_2d, np.concatenate, np.stack, np.hstack, np.vstack),
    *(np.real_if_close, np.sort, np.argsort, np.empty_like, np.zeros_like, np.ones_like),
    *(np.argpartition, np.array_equal),
    *(np.array2string, np.copyto, np.save, np.savez, np.savez_compressed, np.savetxt),
}
# They enlarge no zero, but may drop the rest of its batch. So their outcome must outweigh it.
_CHOOSE = {
    *(np.where, np.take, np.compress, np.delete, np.diag, np.diagonal, np.triu, np.tril, np.clip),
    *(np.column_stack, np.append, np.tile, np.repeat, np.pad, np.broadcast_to, np.partition),
    *(np.split, np.array_split, np.maximum, np.minimum, np.add, np.subtract),
}
# Likewise, but they add zeros up. They take a single batch, since one row must excuse no other.
_GATHER = {np.bincount, np.histogram, np.diff, np.ptp, np.std, np.var, np.fft.fft, np.fft.ifft}
# Their first argument chooses entries or bins, which the least error can change.
_BRANCH = {np.where, np.compress, np.bincount, np.histogram}
# Sums of products, with the places of their operands. `average` also divides by its weights' sum.
_PRODUCTS: dict[Any, Any] = {
    **dict.fromkeys(
        (np.dot, np.vdot, np.inner, np.outer, np.matmul, np.tensordot, np.kron), (0, 1)
    ),
    **dict.fromkeys((np.convolve, np.correlate, getattr(np, "vecdot", np.dot)), (0, 1)),
    **dict.fromkeys((np.sum, np.nansum, np.add.reduce, np.mean, np.cumsum, np.trace), (0,)),
    np.average: (0, 2),
    np.einsum: range(sys.maxsize),  # Its labels are text, or numbers that are not negative.
}
# What these make of zeros alone lies among the rest of its batch, and so is a zero again.
_KEEP_BATCHES = {np.outer, np.kron, np.cumsum}
# They may use their first argument as scratch, or replace infinities, which no result has.
_MAY_OVERWRITE = {
    *(np.median, np.percentile, np.quantile, np.nanmedian, np.nanpercentile, np.nanquantile),
    np.nan_to_num,
}
_NAMES_OF_OPERANDS = ("a", "b", "v", "weights", "initial")
_SAFE_LOG2_SPAN = 900  # Of a product. The rest of the range is for the length of a sum.


@dataclass(frozen=True)
class _Plain:
    """Stands for a result among a function's arguments."""

    value: Any
    are_problems: bool
    # If it has zeros: their errors (and 0 elsewhere), the tolerance, and what to raise.
    zeros: tuple[NDArray[Any], float, Callable[[], Inexact]] | None
    result: Numbers


def _replaced(values: Any, change: Callable[[Any], Any]) -> Any:
    """With `change` applied to all that lies in its lists, tuples and dicts."""
    if type(values) is dict:
        return {name: _replaced(one, change) for name, one in values.items()}
    if type(values) in (list, tuple):
        return type(values)(_replaced(one, change) for one in values)
    return change(values)


def call(function: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
    """Raises Inexact, and OverflowError rather than give infinity or a false zero."""
    arguments, options = _replaced((arguments, options), _plain)
    results = [one for one in _leaves((arguments, options)) if isinstance(one, _Plain)]
    if with_zeros := [one.zeros for one in results if one.zeros]:
        _, tolerance, alarm = min(with_zeros, key=lambda zeros: zeros[1])
        if function in _CHOOSE or function in _GATHER:
            if not _outweighs_zeros(function, arguments, options, tolerance):
                raise alarm()
        elif not _keeps_zeros_small(function, arguments, options, tolerance):
            raise alarm()

    if function in _PRODUCTS:
        _require_within_atol(function, arguments, options, [one.result for one in results])

    def run(convert: Callable[[Any], Any]) -> tuple[Any, bool]:
        """With whether anything overflowed or underflowed."""
        given, named = _replaced(
            (arguments, options), lambda one: convert(one.value) if isinstance(one, _Plain) else one
        )
        if function in _MAY_OVERWRITE and arguments and isinstance(arguments[0], _Plain):
            given = (np.array(given[0]), *given[1:])
        mishaps = []
        with np.errstate(over="call", under="call", call=lambda kind, _: mishaps.append(kind)):
            return function(*given, **named), bool(mishaps)

    # numpy then refuses to write into what is only a copy. But a view of that is the caller's own.
    outcome, has_mishap = run(_read_only)
    if any(isinstance(one, np.ndarray) and not one.flags.writeable for one in _leaves(outcome)):
        outcome, has_mishap = run(lambda value: value)
    if not isinstance(outcome, np.ndarray | np.generic) or outcome.dtype.kind not in "fc":
        return outcome
    is_product = function in _PRODUCTS or function is np.linalg.norm  # BLAS may report nothing.
    if not (has_mishap or (is_product and _may_leave_range(function, arguments))):
        return outcome

    wide = None
    if not any(outcome is one for one in _leaves((arguments, options))):  # It is not `out`.
        with contextlib.suppress(TypeError):  # LAPACK has no long doubles.
            wide, has_mishap = run(widened)
    exact = outcome if wide is None else wide
    sizes = np.abs(exact)
    with np.errstate(over="ignore", under="ignore"):
        outcome = outcome if wide is None else wide.astype(outcome.dtype)
    is_tiny = (sizes < TINY) & (has_mishap | (sizes > 0))
    each_counts = any(one.are_problems or np.size(one.value) == 1 for one in results)
    is_lost = is_tiny.any() and (each_counts or largest(outcome) < TINY)
    if is_lost or not np.isfinite(outcome).all():
        raise OverflowError("the outcome is beyond the range of a float; use operators instead")
    return outcome


def _read_only(value: Any) -> Any:
    if isinstance(value, np.ndarray):
        value = value.view()
        value.flags.writeable = False
    return value


def _plain(one: Any) -> Any:
    if not isinstance(one, Numbers):  # Other sequences than lists may hold results too.
        holds_any = not isinstance(one, np.ndarray) and any(
            True for _ in instances_in(one, Numbers)
        )
        return list(map(_plain, one)) if holds_any else one
    value, own = one.value, one._own
    if (inexact := one._inexact()) is None:
        return _Plain(value, one._are_problems, None, one)
    assert own and own.doubts
    errors = shifted(np.exp2(widened(np.where(inexact, own.log2_errors, -math.inf))), own.exp2)
    return _Plain(value, True, (errors, 2**own.doubts.failure.log2_tolerance, one._alarm), one)


def _leaves(values: Any) -> Iterator[Any]:
    if type(values) in (dict, list, tuple):
        for one in values.values() if type(values) is dict else values:
            yield from _leaves(one)
    else:
        yield values


def _may_leave_range(function: Any, arguments: tuple[Any, ...]) -> bool:
    span = 0.0
    for one in arguments:
        values = np.asarray(
            _replaced(one, lambda own: own.value if isinstance(own, _Plain) else own)
        )
        if values.dtype.kind in "fc":
            sizes = np.abs(values)
            if math.isfinite(most := float(sizes.max(initial=1))):
                span += max(math.log2(most), -np.log2(sizes.min(initial=1, where=sizes > 0)))
    return span * (2 if function is np.linalg.norm else 1) > _SAFE_LOG2_SPAN


def _outweighs_zeros(
    function: Any, arguments: tuple[Any, ...], options: dict[str, Any], tolerance: float
) -> bool:
    """Whether the zeros' errors are within the tolerance of the outcome's largest entry."""

    def errors_in(values: Any) -> list[NDArray[Any]]:
        return [one.zeros[0] for one in _leaves(values) if isinstance(one, _Plain) and one.zeros]

    errors = errors_in((arguments, options))
    if function in _BRANCH and (not arguments or errors_in(arguments[0])):
        return False
    if function is np.histogram and (len(arguments) > 3 or options.get("density")):
        return False
    if function in _GATHER and any(one.ndim > 1 for one in errors):
        return False
    given, named = _replaced(
        (arguments, {name: one for name, one in options.items() if name != "out"}),
        lambda one: one.value if isinstance(one, _Plain) else one,
    )
    with np.errstate(all="ignore"):
        outcome = function(*given, **named)
    parts = _leaves(outcome[0] if function is np.histogram else outcome)
    size = max(map(largest, parts), default=0) ** (0.5 if function is np.var else 1)
    add_up = np.sum if function in _GATHER else np.max
    return all(bool(add_up(one) <= tolerance * size) for one in errors)


def _keeps_zeros_small(
    function: Any, arguments: tuple[Any, ...], options: dict[str, Any], tolerance: float
) -> bool:
    if function is np.linalg.norm:
        order = options.get("ord", arguments[1] if len(arguments) > 1 else None)
        return order is None or isinstance(order, str) or order >= 1
    if function not in _PRODUCTS or options.get("out") is not None or options.get("returned"):
        return function in _KEEP_ZEROS_SMALL

    of = functools.partial(_of_sizes, function, arguments, options)

    # By how much the sizes of the terms grow, from the zeros' absence to their worst.
    def sound(one: _Plain) -> Any:
        return np.where(one.zeros[0] > 0, 0, np.abs(one.value)) if one.zeros else np.abs(one.value)

    least = of(sound)
    most = of(lambda one: np.abs(one.value) + (one.zeros[0] if one.zeros else 0))
    scale = least
    if function in _KEEP_BATCHES:
        scale = np.where(least == 0, least.max(initial=0), least)
    return bool(np.all(np.abs(most - least) <= tolerance * scale))


def _require_within_atol(
    function: Any, arguments: tuple[Any, ...], options: dict[str, Any], results: list[Numbers]
) -> None:
    """Raises Inexact if a sum of products enlarges what an `atol` has accepted, as operators do."""
    errors, allowances = {}, []
    for result in results:
        if not (result._atol or (result._own and result._own.doubts)):
            continue
        own = result._operand()
        if own.doubts and (has_any := (allowed := rule.allowed(own)) > -math.inf).any():
            log2_doubts = np.where(has_any, own.doubts.log2_errors + own.exp2, -math.inf)
            errors[id(result)] = np.exp2(widened(log2_doubts))
            allowances.append(np.exp2(widened(allowed)))
            culprit, log2_tolerance = result._with(_own=own), own.doubts.failure.log2_tolerance
    if not errors:
        return
    options = {
        name: one for name, one in options.items() if name not in ("out", "returned", "dtype")
    }
    least = _of_sizes(function, arguments, options, lambda one: np.abs(one.value))
    most = _of_sizes(
        function, arguments, options, lambda one: np.abs(one.value) + errors.get(id(one.result), 0)
    )
    # Each term brings its allowance, and the entries of the outcome share them.
    allowance = sum(max(one.max(), one.sum() / max(np.size(least), 1)) for one in allowances)
    if not np.all(np.abs(most - least) <= np.maximum(2**log2_tolerance * least, allowance)):
        raise Inexact(culprit._accepted(), "cancellation", rule.BEYOND_ATOL)


def _of_sizes(
    function: Any,
    arguments: tuple[Any, ...],
    options: dict[str, Any],
    size_of: Callable[[_Plain], Any],
) -> Any:
    """A sum of products, with the sizes of all its operands in their place."""

    def size(one: Any) -> Any:
        if isinstance(one, _Plain):
            return widened(size_of(one))
        return one if one is None or one is ... or isinstance(one, str) else np.abs(one)

    places = _PRODUCTS[function]
    given = [_replaced(one, size) if n in places else one for n, one in enumerate(arguments)]
    named = {name: _replaced(options[name], size) for name in _NAMES_OF_OPERANDS if name in options}
    return np.abs(function(*given, **options | named))
