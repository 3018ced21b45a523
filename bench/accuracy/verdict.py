"""What a set of trials must show, and the table that reports them."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from statistics import median

from .trials import TOLERANCE, Outcome

SOUND_ERROR = 1e-12  # An alarm on a smaller error is a false one.
MOST_FALSE_ALARMS = 0.01
MOST_TOO_LOW = 0.001  # The share of measured estimates that may be below the error.
MOST_TIMES_NUMPY = 3
ONE_ROUNDING = 2.0**-53  # A smaller error is luck, and counts as this much in a ratio.
# A family's errors span ten decades on purpose. With fewer trials than this its median rests on two
# or three of them, and is often 3 times another's by chance.
TRIALS_FOR_MEDIANS = 200
# A whole run must be this hard, or passing it would mean little.
LEAST_TRIALS, LEAST_BORDERLINE = 3000, 500

Outcomes = Sequence[Outcome]


def misses(outcomes: Outcomes) -> list[Outcome]:
    return [o for o in outcomes if o.error > o.tolerance and not o.alarm]


def too_low(outcomes: Outcomes) -> list[Outcome]:
    """Those that were given out with an estimate below their error."""
    return [o for o in outcomes if o.estimate < o.error and not o.alarm]


def sound(outcomes: Outcomes) -> list[Outcome]:
    return [o for o in outcomes if o.error < SOUND_ERROR]


def borderline(outcomes: Outcomes) -> int:
    return sum(TOLERANCE / 10 <= o.error <= 10 * TOLERANCE for o in outcomes)


def ratio_of_medians(outcomes: Outcomes) -> float:
    """Harrow's median error over numpy's."""
    ours = median(_clipped(o.error) for o in outcomes)
    return ours / median(_clipped(o.numpy_error) for o in outcomes)


def median_ratio(outcomes: Outcomes) -> float:
    """The median of Harrow's error over numpy's, taken trial by trial. It needs fewer trials."""
    return median(_clipped(o.error) / _clipped(o.numpy_error) for o in outcomes)


def times_numpy(outcomes: Outcomes) -> float:
    """The worse of those two, where there are enough trials for both."""
    enough = len(outcomes) >= TRIALS_FOR_MEDIANS
    return max(median_ratio(outcomes), ratio_of_medians(outcomes) if enough else 0)


def _clipped(error: float) -> float:
    """An error of 1 is as wrong as any larger one."""
    return min(max(error, ONE_ROUNDING), 1)


def by_family(outcomes: Outcomes) -> dict[str, list[Outcome]]:
    families: dict[str, list[Outcome]] = {}
    for outcome in outcomes:
        families.setdefault(outcome.family, []).append(outcome)
    return families


def failures(outcomes: Outcomes) -> list[str]:
    found = [
        f"no alarm for an error of {o.error:.1e}, estimated at {o.estimate:.1e}: "
        f"{o.family}, trial {o.number} ({o.way}), where numpy is off by {o.numpy_error:.1e}"
        for o in misses(outcomes)
    ]
    low = [o for o in too_low(outcomes) if o.error <= o.tolerance]  # The others are named above.
    found += [
        f"a bound of {o.estimate:.1e} on an error of {o.error:.1e}: {o.family}, trial {o.number}"
        for o in low
        if o.assurance == "bounded"
    ]
    if len(low) > math.ceil(MOST_TOO_LOW * len(outcomes)):
        found.append(f"{len(low)} of {len(outcomes)} estimates are below the error")
    false_alarms, right = sum(o.alarm for o in sound(outcomes)), len(sound(outcomes))
    if false_alarms > MOST_FALSE_ALARMS * right:
        found.append(f"{false_alarms} false alarms among {right} errors below {SOUND_ERROR}")
    for family, its in by_family(outcomes).items():
        if times_numpy(its) > MOST_TIMES_NUMPY:
            found.append(f"{family} has {times_numpy(its):.1f} times numpy's error, in the median")
    return found


def shortfalls(outcomes: Outcomes) -> list[str]:
    """The ways in which a whole run was too easy."""
    counts = [
        ("trials", len(outcomes), LEAST_TRIALS),
        ("errors between 1e-11 and 1e-9", borderline(outcomes), LEAST_BORDERLINE),
        ("trials that sent data between nodes", sum(o.bytes_sent > 0 for o in outcomes), 100),
    ]
    return [f"only {count} {what}, not {least}" for what, count, least in counts if count < least]


HEADING = (
    "| family | trials | 1e-11 to 1e-9 | misses | false alarms | median error | numpy's "
    "| their ratio | median ratio | least estimate / error |\n" + "|---" * 10 + "|"
)


def row(name: str, outcomes: Outcomes) -> str:
    """The last column is the margin of the alarms, among errors from 1e-13 to 1e-7."""
    margins = [o.estimate / o.error for o in outcomes if 1e-13 < o.error < 1e-7]
    cells = [
        name,
        len(outcomes),
        borderline(outcomes),
        f"{len(misses(outcomes))}/{sum(o.error > o.tolerance for o in outcomes)}",
        f"{sum(o.alarm for o in sound(outcomes))}/{len(sound(outcomes))}",
        f"{median(o.error for o in outcomes):.0e}",
        f"{median(o.numpy_error for o in outcomes):.0e}",
        f"{ratio_of_medians(outcomes):.2f}",
        f"{median_ratio(outcomes):.2f}",
        f"{min(margins):.2g}" if margins else "",
    ]
    return f"| {' | '.join(map(str, cells))} |"


def worst_families(outcomes: Outcomes) -> str:
    families = by_family(outcomes)

    def worst(measure: Callable[[Outcomes], float]) -> str:
        name = max(families, key=lambda name: measure(families[name]))
        return f"{measure(families[name]):.2f}, in {name}"

    return (
        f"Against numpy, the worst ratio of medians is {worst(ratio_of_medians)}; "
        f"and the worst median ratio is {worst(median_ratio)}."
    )


def ways(outcomes: Outcomes) -> str:
    counts = Counter(outcome.way for outcome in outcomes)
    return "; ".join(f"{count} {way}" for way, count in counts.most_common())
