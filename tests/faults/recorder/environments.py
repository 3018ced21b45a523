"""Checks a result with environments, read as docs/formats/environments.md describes it."""

import math
import struct

import numpy as np

from .workloads import Submission


def worst_error_of_outputs(content: bytes, result: dict, submission: Submission) -> float:
    """Every environment, summed against its own tensor, must give the network's value.

    What is missing from that sum is shared among its terms. So each figure is the least error,
    relative to the environment's largest entry, that would explain it.
    """
    try:
        (value, exp2), *environments = _read_outputs(content, np.dtype(result["dtype"]))
    except (ValueError, struct.error):
        return math.inf
    if [entries.shape for entries, _ in environments] != [a.shape for a in submission.arrays]:
        return math.inf

    errors = [submission.reference.error_of(value, exp2)]
    for (entries, exp2), array in zip(environments, submission.arrays, strict=True):
        total = np.asarray(np.sum(entries * array))
        if not total:
            return math.inf
        cancellation = np.abs(entries).max() * np.abs(array).sum() / abs(total)
        error = submission.reference.error_of(total, exp2)
        errors.append(error / cancellation if error < 1e-6 else error)
    return max(errors)


def _read_outputs(content: bytes, element: np.dtype) -> list[tuple[np.ndarray, int]]:
    (words,) = struct.unpack("<q", content[-8:])
    table = np.frombuffer(content[-8 * (words + 1) : -8], "<i8").tolist()
    outputs, offset = [], 0
    while table:
        exp2, _, _, axes = table[:4]
        shape, table = table[4 : 4 + axes], table[4 + axes :]
        entries = np.frombuffer(content, element, math.prod(shape), offset).reshape(shape)
        outputs.append((entries, exp2))
        offset += entries.nbytes
    return outputs
