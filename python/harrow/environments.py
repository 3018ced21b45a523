"""Reads the result of a job with environments or readings (docs/formats/environments.md)."""

import math
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .network import Labels, Structure
from .problems import atol_of, precision_of, unless_inexact, with_own_axes, with_own_verdicts
from .result import Result, Stats
from .sweeps.means import Legend
from .values.entries import normalised, quiet

_REMEDY_FOR_EIGENVALUES = (
    "an eigenvalue that is tiny or very sensitive needs an `atol` or a higher `tolerance`, and one "
    "that has no right digit may need more `krylov_vectors` or `most_products`"
)
_REMEDY_FOR_VECTORS = (
    "an eigenvector needs its eigenvalue, and `k` must include all of that one's copies; if "
    "another eigenvalue is close, raise `tolerance`"
)
_ROUNDING_OF_VECTORS = 2.0**-49  # Of their scaling here, relative to the largest entry.


def element_type(summary: dict[str, Any]) -> np.dtype:
    return np.dtype(summary["dtype"]).newbyteorder("<")


def read_environments(
    summary: dict[str, Any], content: bytes, structure: Structure | None
) -> Result:
    """`structure` has the user's labels, if they are known. Raises Inexact."""
    value, *environments = outputs = list(_outputs(summary, content))
    words = np.frombuffer(content, "<i8")
    verdicts = words[sum(one.mantissa.nbytes for one in outputs) // 8 : -1 - words[-1]]
    verdicts, legend = verdicts[: len(outputs)], verdicts[len(outputs) :].view("<f8")
    if verdicts.size and value.shape:  # It lists eigenvalues, each of which follows by itself.
        k, verdicts = value.size, verdicts[1:]
        values = _as_readings(environments[:k], verdicts[:k], summary, _REMEDY_FOR_EIGENVALUES)
        if not environments[k:]:
            return values
        verdicts = np.maximum(verdicts[:k], verdicts[k:])  # A result of format 9 has them apart.
        return values._with(vectors=_as_vectors(environments[k:], verdicts, summary))
    if verdicts.size:
        verdicts = np.roll(verdicts, -1)
        readings = _as_readings([*environments, value], verdicts, summary)
        return Legend.read(legend).means(readings, verdicts) if legend.size else readings
    given = as_given(environments, structure)
    result = value._with(stats=Stats(summary["stats"]), labels=(), environments=given)
    result = result._with(precision=precision_of(summary))
    return unless_inexact(summary, result)


@quiet
def _as_readings(
    outputs: list[Result],
    verdicts: NDArray[Any],
    summary: dict[str, Any],
    remedy: str | None = None,
) -> Result:
    """One entry for each, which raises Inexact by itself."""
    exp2 = np.array([one.exp2 for one in outputs])
    log2_errors = np.array([one._shared.log2_noise for one in outputs], float)
    entries = normalised(np.array([one.mantissa for one in outputs]), exp2, log2_errors)
    result = with_own_verdicts(
        entries, verdicts, verdicts > 0, [0], summary["assurance"], None, remedy
    )
    atol = with_own_axes(atol_of(summary), range(1, result.ndim))
    return result._with(stats=Stats(summary["stats"]), _atol=atol)


@quiet
def _as_vectors(outputs: list[Result], verdicts: NDArray[Any], summary: dict[str, Any]) -> Result:
    """Each has norm 1, and its largest entry is positive."""
    rows = np.array([one.mantissa for one in outputs]).reshape(len(outputs), -1)
    peaks = np.take_along_axis(rows, np.abs(rows).argmax(1)[:, None], 1)
    rows = rows / np.where(peaks == 0, 1, peaks)
    norms = np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1)
    errors = np.array([[one.error_estimate] for one in outputs]) + _ROUNDING_OF_VECTORS
    if atol := atol_of(summary):  # A result of format 9 may have passed only by that.
        verdicts = np.maximum(verdicts, ~(np.log2(errors[:, 0]) <= atol.log2_tolerance))
    shape = (len(outputs), *outputs[0].shape)
    entries = normalised(rows / norms, 0, np.log2(errors / norms))
    failed = np.broadcast_to(verdicts[:, None] > 0, rows.shape).reshape(shape)
    entries = entries.taken(lambda numbers: numbers.reshape(shape))
    return with_own_verdicts(
        entries, verdicts, failed, [0], summary["assurance"], None, _REMEDY_FOR_VECTORS
    )


def as_given(environments: list[Result], structure: Structure | None) -> tuple[Result, ...]:
    if structure is None:
        return tuple(environments)
    # Any further ones are of fermions' signs, or of scalars for a quimb network's exponent.
    pairs = zip(environments, structure.given, strict=False)
    return tuple(_with_labels(one, axes, structure.sizes) for one, axes in pairs)


def _with_labels(environment: Result, axes: Labels, sizes: Mapping[Hashable, int]) -> Result:
    """With its tensor's labels. The engine took an axis of size 0 for one of size 1."""
    return Result(
        environment.mantissa[(*(slice(sizes[label]) for label in axes), ...)],
        environment.exp2,
        environment.error_estimate,
        environment.stats,
        environment.assurance,
        labels=tuple(axes) if len(set(axes)) == len(axes) else None,
        _log2_error=environment._shared.log2_error,
    )._with(_atol=environment._atol)


def _outputs(summary: dict[str, Any], content: bytes) -> Iterator[Result]:
    words = np.frombuffer(content, "<i8")
    table = words[-1 - words[-1] : -1]
    element, offset = element_type(summary), 0
    while table.size:
        exp2, (error, log2_error), axes = table[0], table[1:3].view("<f8"), table[3]
        shape, table = table[4 : 4 + axes].tolist(), table[4 + axes :]
        mantissa = np.frombuffer(content, element, math.prod(shape), offset).reshape(shape).copy()
        offset += mantissa.nbytes
        yield Result(
            mantissa,
            int(exp2),
            float(error),
            Stats(),
            summary["assurance"],
            _log2_error=float(log2_error) if math.isfinite(log2_error) else None,
        )._with(_atol=atol_of(summary))
