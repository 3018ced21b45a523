"""Does again, in wide arithmetic, just those problems or samples whose digits doubles have lost.

The engine would do the whole job again. So the first job is kept in doubles, and a second one takes
the values of the problems' indices at which it failed.
"""

import copy
from collections.abc import Callable, Hashable, Mapping
from dataclasses import replace
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from .earlier_forms import is_about_a_key
from .errors import Inexact, Refused
from .network import Network, in_doubles_only
from .options import DEFAULT_TOLERANCE, LEAST_TOLERANCE_OF_DOUBLES, plain_scalar
from .parts import Role, further_job
from .problems import CAUSES, reason_of_loss, which_problems
from .result import Result, Stats, of_problems, weakest_assurance
from .sample_results import Results
from .samples import problem_indices
from .values.entries import Doubts, Entries, Mask

Job = Callable[[Network, dict[str, Any]], Any]  # Contracts a network, with those options.
Places = NDArray[np.intp]


def contract_problems_by(job: Job, network: Network, options: dict[str, Any]) -> Result:
    """The job's result, with its failed problems restored as far as they can be."""
    labels = list(problem_indices(network.structure))
    if not labels or not _may_go_wide(network, options):
        whole: Result = job(network, options)
        return whole
    try:
        first = _in_doubles(job, network, options)
    except Inexact as alarm:
        if alarm.cause != "cancellation":
            raise
        return _all_again(job, network, options, alarm)
    failed = first._inexact()
    if failed is None or first._alarm().cause != "cancellation":
        return first
    axes = [network.structure.output.index(label) for label in labels]
    places = _places_to_redo(first._entries(), failed, axes)
    part = _taken(network, {network.structure.output[axis]: places[axis] for axis in axes})
    try:
        return _merged(first, _in_wide(job, part, options, Role.PART), failed, places, axes)
    except (Refused, Inexact):
        return first


def contract_samples_by(job: Job, network: Network, options: dict[str, Any]) -> Results:
    """The job's results, with its failed samples restored as far as they can be."""
    first: Results = job(network, options)
    verdicts = first._worst(first._records["inexact"])
    places = np.flatnonzero(verdicts == CAUSES.index("cancellation"))
    if not places.size or not _may_go_wide(network, options):
        return first
    part = _taken(network, {network.structure.sample_index[0]: places})
    try:
        second = _in_wide(job, part, options, Role.PART)
    except Refused:
        return first
    records = first._records.copy()
    records[places] = second._records
    records["runs"][places] += first._records["runs"][places]
    return replace(first, _records=records, stats=Stats.total([first.stats, second.stats]))


def _may_go_wide(network: Network, options: dict[str, Any]) -> bool:
    tolerance = plain_scalar(options.get("tolerance"))
    tolerance = DEFAULT_TOLERANCE if tolerance is None else tolerance
    is_in_reach = isinstance(tolerance, int | float) and (
        tolerance >= LEAST_TOLERANCE_OF_DOUBLES or (tolerance == 0 and "atol" in options)
    )
    return is_in_reach and options.get("precision") is None and not network.structure.doubles_only


def _in_doubles(job: Job, network: Network, options: dict[str, Any]) -> Result:
    """Unless `submit` has already made the job of that key, which may go wide as a whole."""
    try:
        return cast(Result, job(in_doubles_only(network), options))
    except Refused as refusal:
        if not is_about_a_key(refusal):
            raise
        return cast(Result, job(network, options))


def _in_wide(job: Job, network: Network, options: dict[str, Any], role: Role) -> Any:
    """What has lost its digits once is not taken on trust."""
    is_renamed = role is Role.PART and options.get("name")  # A key holds for one name only.
    with further_job(options, "lost" if is_renamed else "wide/0", role) as own:
        return job(network, own | {"precision": "wide", "verify": options.get("verify") or None})


def _all_again(job: Job, network: Network, options: dict[str, Any], alarm: Inexact) -> Result:
    try:
        second: Result = _in_wide(job, network, options, Role.WHOLE)
    except Refused as refusal:
        reason = f"{alarm.reason}; it does not fit in wide arithmetic: {refusal}"
        raise Inexact(alarm.result, alarm.cause, reason) from None
    return second._with(stats=Stats.total([alarm.result.stats, second.stats]))


def _places_to_redo(entries: Entries, failed: Mask, axes: list[int]) -> list[Places]:
    """By axis. The largest problem is among them, since zeros are judged beside it."""
    wanted = failed.copy()
    wanted.flat[np.argmax(np.where(failed, -np.inf, entries.log2_sizes()))] = True
    places = [np.arange(size) for size in failed.shape]
    for axis in axes:
        others = tuple(other for other in range(failed.ndim) if other != axis)
        # With one value, an index would run over no problems.
        own = np.flatnonzero(wanted.any(others))
        places[axis] = own if own.size > 1 else np.union1d(own, [0, 1])
    return places


def _taken(network: Network, places: Mapping[Hashable, Places]) -> Network:
    """With only those values of some indices."""
    structure = copy.copy(network.structure)
    structure.sizes = {**structure.sizes, **{label: own.size for label, own in places.items()}}
    arrays = []
    for array, labels in zip(network.arrays, structure.inputs, strict=True):
        for axis, label in enumerate(labels):
            array = array.take(places[label], axis) if label in places else array
        arrays.append(array)
    return replace(network, structure=structure, arrays=arrays)


def _merged(
    first: Result, second: Result, failed: Mask, places: list[Places], axes: list[int]
) -> Result:
    """The first's entries, but the second's where those `failed`."""
    old, new, grid = first._entries(), second._entries(), np.ix_(*places)
    if old.doubts and old.doubts.are_zeros.any() and (unrestored := second._inexact()) is not None:
        # These remain the batch's zeros, even if wide numbers have found a few of their digits.
        failed = failed.copy()
        failed[grid] &= ~unrestored
        errors = np.where(failed, -np.inf, old.doubts.log2_errors)
        of_zeros = replace(old.doubts, log2_errors=errors, are_zeros=old.doubts.are_zeros & ~failed)
    else:
        of_zeros = None

    def mixed(ours: Any, theirs: NDArray[Any]) -> NDArray[Any]:
        whole = np.array(np.broadcast_to(ours, failed.shape))
        whole[grid] = np.where(failed[grid], theirs, whole[grid])
        return whole

    entries = Entries(
        mixed(old.mantissa, new.mantissa),
        mixed(old.exp2, new.exp2),
        mixed(old.log2_errors, new.log2_errors),
    )
    losses = None
    if of_zeros and (of_zeros.log2_errors > -np.inf).any():
        entries, losses = replace(entries, doubts=of_zeros), first._losses
    elif (doubts := new.doubts) and second._losses and first._losses:
        errors = mixed(-np.inf, doubts.log2_errors)
        if (still_failed := errors > -np.inf).any():
            losses = replace(second._losses, problems=first._losses.problems)
            own_axes = tuple(axis for axis in range(failed.ndim) if axis not in axes)
            which = which_problems(np.asarray(still_failed.any(own_axes)), axes)
            reason = reason_of_loss(which, doubts.failure.cause, losses.error)
            failure = replace(doubts.failure, reason=reason)
            are_zeros = mixed(False, doubts.are_zeros)
            entries = replace(
                entries, doubts=Doubts(errors, entries.log2_sizes(), are_zeros, failure)
            )
    assurance = weakest_assurance([first.assurance, second.assurance])
    stats = Stats.total([first.stats, second.stats])
    result = of_problems(entries, assurance, first.labels)
    return result._with(stats=stats, precision="wide", _losses=losses, _atol=first._atol)
