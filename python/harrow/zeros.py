"""Whether the problems that failed in a job are all zeros, such as forbidden amplitudes.

A zero has cancelled to nothing: it is noise both beside its own terms and beside the largest
problem. values/rule.py says when those may leave a result.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .old_pickles import Stored
from .values.entries import Entries, Mask, may_be_zero
from .values.rule import LOG2_TOLERANCE
from .values.shared import on_one_exponent

# Relative to the largest entry. One below it cannot be told from zero. The rounded angles of a
# transpiled circuit leave about 1e-14 of it.
_LEAST_NOISE = 2.0**-43
_NOISE_PER_ESTIMATE = 2.0**-7  # An estimate is usually 1,024 times the noise.
_FURTHER_BITS_OF_WIDE = 46

Yardstick = Stored  # Earlier pickles name it.


def are_zeros_of_job(summary: dict[str, Any], sizes: NDArray[Any], failed: Mask) -> bool:
    """For problems on one exponent, whose largest entries have those `sizes`."""
    log2_error = summary["problems"]["log2_error_of_inexact"]
    if summary["inexact_cause"] != "cancellation" or log2_error is None:
        return False
    if summary["problems"].get("one_is_no_zero"):
        return False
    # What wide numbers have left with a few digits, doubles could not have told from zero.
    spare_bits = _FURTHER_BITS_OF_WIDE if summary.get("precision") == "wide" else 0
    log2_error += spare_bits
    # Of n zeros, one may by luck have an estimate that is n times smaller than usual.
    least_error = summary["problems"].get("least_error_of_inexact")
    if (
        least_error is not None
        and 4 * least_error * summary["problems"]["inexact"] < 2.0**-spare_bits
    ):
        return False
    with np.errstate(divide="ignore"):
        log2_size = np.log2(sizes[failed].max()) + summary["exp2"]
    noise = _is_noise(sizes, summary["error_estimate"] or 0)
    return bool(log2_size <= log2_error + 2 and noise[failed].all())


def are_zeros_of_samples(entries: Entries, failed: Mask) -> bool:
    """For problems that have cancelled, each on its own exponent."""
    if failed.all() or not failed.any():
        return False
    whole = on_one_exponent(entries)
    are_noise = may_be_zero(entries) & _is_noise(whole.mantissa, 0)
    return bool(are_noise[failed].all() and whole.error_estimate < 2**LOG2_TOLERANCE)


def _is_noise(mantissa: NDArray[Any], error_estimate: float) -> Mask:
    """Which entries are zero, to within the rounding of the largest."""
    sizes, noise = np.abs(mantissa), max(_LEAST_NOISE, error_estimate * _NOISE_PER_ESTIMATE)
    with np.errstate(invalid="ignore"):
        return np.asarray(~(sizes > noise * sizes.max(initial=0)))
