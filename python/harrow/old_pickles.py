"""Reads the numbers of results that were pickled in formats 6 to 8."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .values.entries import Entries, normalised, quiet
from .values.rule import with_failures
from .values.shared import Shared


class Stored:
    """Takes the attributes of an object whose class is gone."""


@quiet
def numbers_of(state: dict[str, Any]) -> tuple[Shared | None, Entries | None]:
    """In one form or the other. The entries are problems."""
    whole = [state[name] for name in ("mantissa", "exp2", "error_estimate")]
    shared = Shared(whole[0], whole[1], whole[2], state.get("_log2_error"))
    if not (problems := state.get("_problems")):
        return shared, None

    if own := getattr(problems, "own", None):
        problems, entries = own, normalised(own.mantissa, own.exp2, own.log2_errors - own.exp2)
    elif isinstance(of := problems.log2_errors, Stored):
        axes, error = vars(of)["other_axes"], vars(of)["relative_error"]
        entries = Shared(whole[0], whole[1], whole[2], shared.log2_error, axes, error).entries()
    else:
        noise = np.minimum(problems.log2_errors - shared.exp2, shared.log2_noise)
        entries = normalised(shared.mantissa, shared.exp2, noise)

    failed, are_zeros = np.asarray(problems.inexact), getattr(problems, "are_zeros", False)
    return None, with_failures(entries, failed, problems.cause, problems.reason, are_zeros)


def with_head(records: NDArray[np.void], head: list[tuple[str, str]]) -> NDArray[np.void]:
    """Records of samples, with the fields that have taken the place of unused zeros."""
    names = records.dtype.names or ()
    outputs = [(name, records.dtype[name]) for name in names if name.isdigit()]
    return records.view([*head, *outputs])
