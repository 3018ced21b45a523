"""Reads the result of a job of samples (docs/formats/samples.md)."""

import math
import operator
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .counts import Counting
from .earlier_claims import sample_has_relative_errors
from .environments import as_given, element_type
from .errors import Inexact
from .network import Structure
from .old_pickles import with_head
from .problems import CAUSES, atol_of, reason_of_loss, with_own_axes, with_own_verdicts
from .result import Result, Stats
from .values import plain_calls
from .values.entries import Atol, normalised, quiet

# By their numbers in a record. No sample is certified.
_ASSURANCES = ("unchecked", "measured", "bounded")
_STRONGEST = len(_ASSURANCES) - 1
_HEAD = [("assurance", "u1"), ("inexact", "u1"), ("wide", "u1"), ("claims", "u1"), ("runs", "<u4")]
_NOTHING_CANCELS_OR_UNDERFLOWS = 0b110  # Among the claims.
_PRECISIONS = ("double", "wide")
_OUTPUT_HEAD = [("exp2", "<i8"), ("error_estimate", "<f8"), ("log2_error", "<f8")]


@dataclass(frozen=True, eq=False, repr=False)
class Results(Sequence[Result]):
    """A Result for each sample, with its own exponent and error.

    `results[i]` raises Inexact if that sample has lost its digits. A slice, a list or a mask gives
    Results again, so `results[~results.inexact]` are the sound ones.
    """

    _records: NDArray[np.void]  # By sample, and then by any problems within it.
    _axes: list[int]  # Of a sample's result: those that run over such problems.
    _structure: Structure | None
    stats: Stats  #: Of the whole job.
    _atol: Atol | None = None
    _counting: Counting | None = None

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _records=with_head(state["_records"], _HEAD))

    def __len__(self) -> int:
        return len(self._records)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice | list) or getattr(index, "ndim", 0) == 1:
            return replace(self, _records=self._records[index])
        return self._result_of(self._records[operator.index(index)], f"sample {index}")

    def __iter__(self) -> Iterator[Result]:
        return (self[sample] for sample in range(len(self)))

    def __repr__(self) -> str:
        return f"Results({len(self)} samples, {np.count_nonzero(self.inexact)} inexact)"

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        return plain_calls.call(function, arguments, options)

    def __eq__(self, other: Any) -> Any:
        return self._together() == other

    def __ne__(self, other: Any) -> Any:
        return self._together() != other

    def __lt__(self, other: Any) -> Any:
        return self._together() < other

    def __le__(self, other: Any) -> Any:
        return self._together() <= other

    def __gt__(self, other: Any) -> Any:
        return self._together() > other

    def __ge__(self, other: Any) -> Any:
        return self._together() >= other

    @property
    def inexact(self) -> NDArray[np.bool_]:
        """Which samples have lost their digits."""
        return np.asarray(self._worst(self._records["inexact"]) > 0)

    @property
    def error_estimates(self) -> NDArray[np.float64]:
        """Each relative to its own sample."""
        return self._worst(self._records["0"]["error_estimate"])

    @property
    def runs(self) -> NDArray[np.uint32]:
        """How often each sample was contracted."""
        return self._worst(self._records["runs"])

    @property
    def value(self) -> NDArray[Any]:
        """All samples in doubles, along the first axis. Raises Inexact or OverflowError."""
        return np.asarray(self._together().value)

    def log(self) -> NDArray[np.complex128]:
        """The complex natural logarithm of each, however large or small. Raises Inexact."""
        return np.asarray(self._together().log())

    def _worst(self, figures: NDArray[Any]) -> NDArray[Any]:
        return np.asarray(figures.max(tuple(range(1, figures.ndim))))

    def _together(self) -> Result:
        for sample in np.flatnonzero(self.inexact)[:1]:
            self[sample].log()  # It raises.
        axes = [0, *(axis + 1 for axis in self._axes)]
        return _as_problems(self._records, axes, None, self._atol)

    def _result_of(self, record: Any, name: str) -> Result:
        labels = self._structure.output if self._structure else None
        if self._axes:
            whole = _as_problems(record, self._axes, labels, self._atol)
            stats = Stats(self.stats, runs=int(record["runs"].max()))
            is_relative = sample_has_relative_errors(whole.assurance, int(stats.runs))
            return self._proved(whole._with(stats=stats, _has_relative_errors=is_relative))

        level, cause, is_wide, claims, runs, value, *environments = record.item()
        assurance = _ASSURANCES[level]
        result = _output(value, assurance, Stats(self.stats, runs=runs), labels)
        result = result._with(precision=_PRECISIONS[is_wide], _atol=self._atol)
        is_claimed = claims & _NOTHING_CANCELS_OR_UNDERFLOWS == _NOTHING_CANCELS_OR_UNDERFLOWS
        if is_claimed or sample_has_relative_errors(assurance, runs):
            result = result._with(_has_relative_errors=True)
        if environments:
            outputs = [_output(one, assurance, Stats(), None) for one in environments]
            outputs = [one._with(_atol=self._atol) for one in outputs]
            result = result._with(environments=as_given(outputs, self._structure))
        if cause:
            reason = reason_of_loss(f"{name} has lost digits", CAUSES[cause], result.error_estimate)
            raise Inexact(result, CAUSES[cause], reason)
        return self._proved(result)

    def _proved(self, result: Result) -> Result:
        return self._counting.proved(result) if self._counting else result


def no_results(shape: Sequence[Any]) -> Results:
    """For a call with no samples."""
    return Results(np.empty(0, _record_type(np.dtype(float), [shape])), [], None, Stats())


def read_samples(
    summary: dict[str, Any],
    content: Any,
    structure: Structure | None,
    counting: Counting | None = None,
) -> Results | Result:
    """One Result if all the samples' indices are axes of the output."""
    words = np.frombuffer(content, "<i8")
    table, shapes = iter(words[-1 - words[-1] : -1].tolist()), []
    for axes in table:
        shapes.append([next(table) for _ in range(axes)])
    shape, axes = summary["samples"]["shape"], summary["samples"]["axes"]
    records = np.frombuffer(content, _record_type(element_type(summary), shapes), math.prod(shape))
    results = Results(
        records.reshape(shape), axes, structure, Stats(summary["stats"]), atol_of(summary), counting
    )
    return results._result_of(results._records, "") if len(axes) == len(shape) else results


def _record_type(element: np.dtype[Any], shapes: Sequence[Sequence[int]]) -> np.dtype[np.void]:
    """Output 0 is the value, and the environments follow."""
    outputs = [[*_OUTPUT_HEAD, ("mantissa", element, tuple(shape))] for shape in shapes]
    fields: list[Any] = [*_HEAD, *((str(number), one) for number, one in enumerate(outputs))]
    return np.dtype(fields)


def _output(fields: Any, assurance: str, stats: Stats, labels: Any) -> Result:
    exp2, error, log2_error, mantissa = fields
    log2_error = log2_error if math.isfinite(log2_error) else None
    return Result(
        np.array(mantissa), exp2, error, stats, assurance, labels=labels, _log2_error=log2_error
    )


@quiet
def _as_problems(
    records: NDArray[np.void], axes: list[int], labels: Any, atol: Atol | None
) -> Result:
    """The values as one tensor, in which the records' axes have these places."""
    values = records["0"]
    shape = values["mantissa"].shape

    def spread(figures: NDArray[Any]) -> NDArray[Any]:
        figures = figures.reshape(figures.shape + (1,) * (len(shape) - figures.ndim))
        return np.moveaxis(np.broadcast_to(figures, shape), range(len(axes)), axes)

    exp2, log2_errors = spread(values["exp2"]), spread(values["log2_error"])
    entries = normalised(spread(values["mantissa"]), exp2, log2_errors - exp2)
    assurance = _ASSURANCES[records["assurance"].min(initial=_STRONGEST)]
    verdicts = records["inexact"]
    result = with_own_verdicts(entries, verdicts, spread(verdicts > 0), axes, assurance, labels)
    atol = with_own_axes(atol, (axis for axis in range(len(shape)) if axis not in axes))
    return result._with(precision=_PRECISIONS[records["wide"].max(initial=0)], _atol=atol)
