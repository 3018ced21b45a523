"""The environments of a sweep whose open indices one more tensor has closed.

To the engine that is one problem, so what is faint beside the largest may be lost with no alarm.
But a network is linear in each tensor: its environment times itself must give each problem's value
again. Where it does not, or a value of zero shows nothing, the problems go to further jobs.
"""

import contextlib
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import Inexact
from .network import Labels
from .result import Result, of_problems
from .values import arithmetic
from .values.doubles import widened
from .values.entries import Entries, normalised

Array = NDArray[Any]
Job = Callable[[list[Array]], Result]  # Contracts those tensors, with their environments.

_SAFE_LOG2_SPAN = (
    600  # Of products that share an exponent. The rest of the range is for the engine.
)


@dataclass(frozen=True)
class ClosedSweep:
    arrays: list[Array]  # The last one closes the others.
    inputs: list[Labels]
    value: Array  # Of the others, with 0 where it cannot be told from that.
    problems: list[Hashable]  # The indices that run over them.

    def environments(self, wanted: list[int], job: Job, tolerance: float) -> dict[int, Result]:
        """By the number of their tensor."""
        if not self.problems:
            return dict(enumerate(self._of_one_job(wanted, job, tolerance)))
        return {
            number: of_problems(entries, "unchecked", None)
            for number, entries in self._entries(wanted, job, tolerance).items()
        }

    def _entries(self, wanted: list[int], job: Job, tolerance: float) -> dict[int, Entries]:
        sizes = dict(zip(self.inputs[-1], self.value.shape, strict=True))
        longest = max(self.problems, key=sizes.__getitem__)
        half = sizes[longest] // 2
        if not (half and self._may_hide_a_loss()):
            with contextlib.suppress(Inexact) if half else contextlib.nullcontext():
                found = self._of_one_job(wanted, job, tolerance)
                if not half or all(self._gives_values(n, found[n], tolerance) for n in wanted):
                    return {n: self._without_noise(n, found[n]) for n in wanted}
        first, second = (
            self._part(longest, part)._entries(wanted, job, tolerance)
            for part in (slice(half), slice(half, None))
        )
        return {n: _joined(first[n], second[n], self.inputs[n], longest) for n in wanted}

    def _may_hide_a_loss(self) -> bool:
        """Whether a problem that counts has no value, and a product of entries could underflow."""
        weights, labels = abs(self.arrays[-1]), self.inputs[-1]
        counts = _summed(weights != 0, labels, self.problems)
        shows = _summed((weights != 0) & (self.value != 0), labels, self.problems)
        if np.array_equal(counts, shows):
            return False
        sizes = (np.log2(abs(widened(one[one != 0]))) for one in self.arrays if one.any())
        return bool(sum(np.ptp(own) + np.log2(own.size) for own in sizes) > _SAFE_LOG2_SPAN)

    def _of_one_job(self, wanted: list[int], job: Job, tolerance: float) -> Sequence[Result]:
        """The last tensor may cancel a slope, as it does the value's if the loss has no scale.

        Unless all cancel, one passes if its error, times its tensor, is small beside those terms.
        """
        try:
            return job(self.arrays).environments or ()
        except Inexact as alarm:
            found: Sequence[Result] = alarm.result.environments or ()
            terms = abs(widened(self.value) * self.arrays[-1]).sum()
            doubted = [number for number in wanted if not found[number].error_estimate <= tolerance]
            if doubted and doubted == wanted:
                raise
            for number in doubted:
                size = abs(self.arrays[number]).max()
                with np.errstate(over="ignore", under="ignore"):
                    error = np.exp2(np.longdouble(found[number]._log2_error))
                if not (size and error * size <= tolerance * terms):
                    raise
            return found

    def _gives_values(self, number: int, environment: Result, tolerance: float) -> bool:
        labels = self.inputs[number]
        kept = [label for label in self.problems if label in labels]
        with np.errstate(all="ignore"):
            scale = np.ldexp(np.longdouble(1), environment.exp2)
            ours = widened(environment.mantissa) * self.arrays[number] * scale
            theirs = widened(self.value) * self.arrays[-1]
            both = (ours, labels), (-theirs, self.inputs[-1])
            difference = sum(_summed(terms, own, kept) for terms, own in both)
            size = sum(_summed(abs(terms), own, kept) for terms, own in both)
            allowed = max(tolerance, 4 * float(np.finfo(self.value.dtype).eps)) * size
        return bool(np.all(np.isfinite(size) & (abs(difference) <= allowed)))

    def _without_noise(self, number: int, environment: Result) -> Entries:
        """Its errors say what may become zero: an entry below the last digit of its problem's
        largest, and a problem that only the last tensor has made too small for the value's type."""
        labels, exp2 = self.inputs[number], environment.exp2
        others = tuple(axis for axis, label in enumerate(labels) if label not in self.problems)
        largest = np.abs(environment.mantissa).max(others, keepdims=True, initial=0)
        kept = [label for label in dict.fromkeys(labels) if label in self.problems]
        shape = [
            size if labels.index(labels[axis]) == axis else 1
            for axis, size in enumerate(largest.shape)
        ]
        weights = _summed(abs(self.arrays[-1]), self.inputs[-1], kept).reshape(shape)
        least = np.finfo(self.value.dtype).minexp - exp2
        with np.errstate(divide="ignore"):
            floor = np.where(np.log2(largest) >= least + np.log2(weights), least, -np.inf)
            log2_noise = np.maximum(np.log2(largest) - np.finfo(float).nmant, floor) - 2
        return normalised(environment.mantissa, environment.exp2, log2_noise)

    def _part(self, index: Hashable, part: slice) -> "ClosedSweep":
        def cut(array: Array, labels: Labels) -> Array:
            return np.asarray(array[tuple(part if one == index else slice(None) for one in labels)])

        arrays = list(map(cut, self.arrays, self.inputs))
        return replace(self, arrays=arrays, value=cut(self.value, self.inputs[-1]))


def _summed(terms: Array, labels: Labels, kept: list[Hashable]) -> Any:
    return np.einsum(terms, list(map(labels.index, labels)), list(map(labels.index, kept)))


def _joined(first: Entries, second: Entries, labels: Labels, index: Hashable) -> Entries:
    """The sum of two environments, each of which is zero at the other's values of `index`."""

    def padded(own: Entries, other: Entries, side: int) -> Entries:
        if index not in labels:
            return own
        widths = [
            (0, size * (label == index))[::side]
            for label, size in zip(labels, other.mantissa.shape, strict=True)
        ]
        return Entries(
            np.pad(own.mantissa, widths),
            np.pad(own.exp2, widths),
            np.pad(own.log2_errors, widths, constant_values=-np.inf),
        )

    return arithmetic.add(padded(first, second, 1), padded(second, first, -1))
