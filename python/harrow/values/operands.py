"""Reads operands without what `np.asarray` would do to them: drop a mask, or a result's error."""

from collections.abc import Iterator, Sequence
from typing import Any, TypeVar

import numpy as np

from . import arithmetic
from .entries import Entries
from .numbers import Numbers

_Kind = TypeVar("_Kind")


def instances_in(values: Any, kind: type[_Kind]) -> Iterator[_Kind]:
    """At any depth of sequences and of arrays of objects."""
    if isinstance(values, kind):
        yield values
    if isinstance(values, np.ndarray) and values.dtype == object:
        values = values.ravel().tolist()
    if isinstance(values, Sequence) and not isinstance(values, str | bytes | memoryview):
        holders = (kind, np.ndarray, Sequence)
        if any(issubclass(one, holders) for one in set(map(type, values))):
            for item in values:
                yield from instances_in(item, kind)


def has_masked_entries(values: Any) -> bool:
    return any(map(np.ma.is_masked, instances_in(values, np.ma.MaskedArray)))


def entries_of(operand: Any) -> Entries | None:
    """Plain numbers are exact, and a sequence may hold results. What is no number gives None."""
    if isinstance(operand, Numbers):
        return operand._operand()
    if not is_taken_by_item(operand):
        return arithmetic.exact(operand)
    parts = [part for part in map(entries_of, operand) if part]
    return arithmetic.stack(parts) if len(parts) == len(operand) else None


def is_taken_by_item(operand: Any) -> bool:
    """numpy would forget the errors of results. And it has no type for numbers such as 10**400."""
    if any(True for _ in instances_in(operand, Numbers)):
        return True
    if has_masked_entries(operand):
        raise ValueError("a result has no mask, so fill the operand's masked entries first")
    plain = np.asarray(operand)
    return plain.dtype == object and plain.ndim > 0 and plain.size > 0
