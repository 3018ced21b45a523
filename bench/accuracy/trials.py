"""One trial: a network from a family, contracted by Harrow, by numpy and in long double."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.random import Generator

import harrow

from ..workloads import lossy, low_rank, sectors
from ..workloads.disguise import shuffle
from ..workloads.problem import Labels, Problem, Scaled, SsaPath
from . import biases, blind_spots, circuits, classical, dynamics, states
from .exact import exactly
from .narrow import with_exchanges
from .plain_numpy import in_double, in_long_double, sweep_path

# The share of a family's trials that aims to lose at most so many digits. Losing 4.5 to 6.5 gives
# an error near the tolerance, where an alarm is hardest to get right.
SHARES, DIGITS = [0, 0.4, 0.9, 1], [0, 3.5, 7, 9]
HARD_DIGITS = [5.5, 7, 8.5, 9]
HARD_PLANNING_SECONDS, HARD_WIDENED_FLOPS = 0.05, 3e8
SLICED_INDICES = 3
GANG_SIZE = 3
WIDENED_FLOPS = 4e9
MOST_TENSORS_TO_PLAN = 40  # Of a blind spot. A long chain takes far longer to plan than to run.
TOLERANCE = 1e-10  # Harrow's default.
BLIND_SPOT_TOLERANCES = [10.0**-power for power in range(5, 13)]


class Way(NamedTuple):
    """How a network is submitted. No way touches an option of accuracy."""

    own_order: bool = False  # The sweep in which the family wrote it, and not the planner's order.
    sliced: bool = False
    distributed: bool = False
    widened: bool = False  # By an idle wire: a large job whose reference is as cheap as before.
    split: bool = False  # Beside a lattice that makes it pay to split gates of low rank.
    exchanging: bool = False  # With wires that make it pay to send fewer bits.

    def __str__(self) -> str:
        words = (name.replace("_", " ") for name, on in self._asdict().items() if on)
        return ", ".join(words) or "plain"


# Taken in turn. Their number is odd, so that real and complex trials each meet all of them.
WAYS = [
    Way(),
    Way(own_order=True),
    Way(sliced=True),
    Way(),
    Way(distributed=True),
    Way(),
    Way(own_order=True, widened=True),
    Way(),
    Way(own_order=True, sliced=True),
    Way(),
    Way(own_order=True, distributed=True, sliced=True),
]


class Family(NamedTuple):
    make: Callable
    fields: tuple[str, ...]  # Taken in turn. None at all for a circuit.


def _families() -> dict[str, Family]:
    both = dynamics.FAMILIES_OF_BOTH_FIELDS | states.FAMILIES_OF_BOTH_FIELDS
    both |= classical.FAMILIES_OF_BOTH_FIELDS
    by_field = {
        "complex": dynamics.COMPLEX_FAMILIES | classical.COMPLEX_FAMILIES | both,
        "real": classical.REAL_FAMILIES | both,
    }
    physical = {
        f"{name} ({field})": Family(make, (field,))
        for field, families in by_field.items()
        for name, make in families.items()
    }
    physical |= {name: Family(make, ()) for name, make in circuits.FAMILIES.items()}
    contrived = {
        "contrived": lossy.FAMILIES | sectors.FAMILIES | biases.FAMILIES,
        "split": low_rank.FAMILIES,
    }
    contrived["blind spot"] = blind_spots.FAMILIES
    return dict(sorted(physical.items())) | {
        f"{kind}: {name}": Family(make, ("real", "complex"))
        for kind, families in contrived.items()
        for name, make in families.items()
    }


FAMILIES = _families()


@dataclass(frozen=True)
class Setting:
    trials: int  # Of each family.
    seed: int
    cache: Path  # For the references.
    addresses: tuple[str, ...]  # Of the cluster for distributed trials.
    token: str
    verify: bool | None = None
    probe: bool | None = None
    hard: bool = False
    as_samples: bool = False
    narrow: bool = False


@dataclass(frozen=True)
class Outcome:
    family: str
    number: int
    way: str
    digits: float
    error: float
    numpy_error: float  # On the same path, with the same slices.
    estimate: float
    alarm: bool
    bytes_sent: float
    runs: int = 1
    tolerance: float = TOLERANCE
    assurance: str = "measured"
    narrowed: bool = False  # Whether any of its runs sent 48 bits.


def way_of(family: str, number: int) -> Way:
    return WAYS[(number + len(family)) % len(WAYS)]


class Trial(NamedTuple):
    problem: Problem
    sliced: Labels
    contract: Callable[..., harrow.Result]  # Gives it to Harrow, with any options.
    way: Way
    digits: float
    tolerance: float
    exact: Scaled | None  # If long double cannot judge it.


def make_trial(setting: Setting, family: str, number: int) -> Trial:
    rng = np.random.default_rng([setting.seed, number, *family.encode()])
    share = (number + rng.random()) / setting.trials
    digits = float(np.interp(share, SHARES, HARD_DIGITS if setting.hard else DIGITS))
    way, (make, fields) = way_of(family, number), FAMILIES[family]
    if setting.hard:
        way = way._replace(own_order=True)  # Planning would take most of the time.
    if not setting.addresses:
        way = way._replace(distributed=False)
    if family.startswith("split"):
        way = Way(split=True)  # A job that shapes its plan is never split.
    exact, tolerance = None, TOLERANCE
    if fields:
        problem = make(lossy.Field(fields[number % len(fields)], rng), digits)
        if family.startswith("blind spot"):
            exact, tolerance = exactly(problem), float(rng.choice(BLIND_SPOT_TOLERANCES))
            own_order = way.own_order or len(problem.arrays) > MOST_TENSORS_TO_PLAN
            way = way._replace(own_order=own_order, widened=False)
        if make in biases.FAMILIES.values():
            exact = exactly(problem) if make is biases.lost_at_the_last_bits else None
            widened = ("shrunk" in family or "lost" in family) and number % 3 == 0
            way = Way(own_order=True, distributed=way.distributed, widened=widened)
        if setting.as_samples:
            way = Way(own_order=way.own_order)
        if setting.narrow:
            way = Way(own_order=True, distributed=True, exchanging=True)
        problem, sliced, contract = _as_network(
            problem, way, rng, HARD_WIDENED_FLOPS if setting.hard else WIDENED_FLOPS
        )
        if setting.as_samples:
            contract = partial(_as_a_sample, problem)
    else:
        amplitude, way, sliced = make(rng, digits), Way(distributed=way.distributed), ()
        circuit = amplitude.circuit()
        problem = amplitude.problem(circuit)
        contract = partial(harrow.amplitude, circuit, amplitude.bits)
    return Trial(problem, sliced, contract, way, digits, tolerance, exact)


def path_of(trial: Trial) -> SsaPath:
    return trial.problem.ssa_path or _plan(trial.problem, sliced_indices=trial.sliced).ssa_path


def run_trial(setting: Setting, family: str, number: int) -> Outcome:
    """In doubles alone, since long double could not judge a wide run: see wide.py."""
    trial = make_trial(setting, family, number)
    problem, sliced, contract, way, digits, tolerance, exact = trial
    contract = partial(contract, precision="double")
    result, alarm = _result_and_alarm(partial(contract, tolerance=tolerance), setting, way)
    path = path_of(trial)
    reference = exact or in_long_double(problem, path, setting.cache)
    by_numpy = in_double(problem, path, sliced)
    return Outcome(
        family,
        number,
        str(way),
        digits,
        error=reference.error_of(*_numbers(result)),
        numpy_error=reference.error_of(by_numpy.mantissa, by_numpy.exp2),
        estimate=result.error_estimate,
        alarm=alarm,
        bytes_sent=result.stats.bytes_sent,
        runs=result.stats.runs,
        tolerance=tolerance,
        assurance=result.assurance,
        narrowed=way.exchanging and _was_narrowed(result, contract, setting, way),
    )


def _was_narrowed(result: harrow.Result, contract: Callable, setting: Setting, way: Way) -> bool:
    """Otherwise it sent a whole multiple of what an unchecked job does."""
    whole, _ = _result_and_alarm(contract, replace(setting, verify=False), way)
    return abs(math.remainder(result.stats.bytes_sent / (whole.stats.bytes_sent or 1), 1)) > 0.1


def _numbers(result: harrow.Result) -> tuple[np.ndarray, int]:
    """Problems too far apart for one exponent have no `mantissa`, though each of them is right."""
    try:
        return result.mantissa, result.exp2
    except harrow.Inexact as too_far_apart:
        return too_far_apart.result.mantissa, too_far_apart.result.exp2


def _as_network(
    problem: Problem, way: Way, rng: Generator, widened_flops: float
) -> tuple[Problem, Labels, Callable]:
    """Returns the problem for numpy, its sliced indices, and the call that gives it to Harrow."""
    if way.own_order:
        problem = replace(problem, ssa_path=sweep_path(len(problem.arrays)))
    if way.exchanging:
        given = with_exchanges(problem, _plan(problem, optimize=problem.ssa_path).width, rng)
    elif way.widened:
        doublings = math.log2(widened_flops / _plan(problem, optimize=problem.ssa_path).flops)
        given = lossy.widen(problem, 2 ** min(max(round(doublings), 1), 12))
    else:
        given = problem = shuffle(problem, rng)
    if way.split:
        given = low_rank.with_ballast(problem)
    closed = [label for label in problem.size_dict if label not in problem.output]
    sliced = _some_to_slice(closed, problem, rng) if way.sliced else ()
    network = given.arrays, given.inputs, given.output
    options = {"optimize": given.ssa_path, "sliced_indices": sliced}
    return problem, sliced, partial(harrow.contract, *network, **options)


def _as_a_sample(problem: Problem, **options: Any) -> harrow.Result:
    arrays = [np.stack([np.ones_like(array), array]) for array in problem.arrays]
    network = arrays, problem.inputs, problem.output
    result = harrow.contract_many(*network, optimize=problem.ssa_path, **options)[1]
    _ = result.mantissa  # It raises for any problem within the sample.
    return result


def _some_to_slice(labels: list, problem: Problem, rng: Generator) -> Labels:
    """A few at random, but for long ones, which would make the trial slow."""
    sizes = problem.size_dict
    short = [label for label in labels if sizes[label] <= 3] or labels[:1]
    return tuple(short[place] for place in rng.permutation(len(short))[:SLICED_INDICES])


def _plan(problem: Problem, **options: Any) -> harrow.Plan:
    return harrow.plan(problem.inputs, problem.output, problem.size_dict, threads=1, **options)


def _result_and_alarm(contract: Callable, setting: Setting, way: Way) -> tuple[harrow.Result, bool]:
    if way.distributed:
        where = {"client": _client(setting.addresses, setting.token), "gang_size": GANG_SIZE}
    else:
        where = {"threads": 2 if way.widened else 1}
    if setting.hard or setting.narrow:
        where["planning_seconds"] = HARD_PLANNING_SECONDS
    try:
        return contract(verify=setting.verify, probe=setting.probe, progress=False, **where), False
    except harrow.Inexact as alarm:
        return alarm.result, True


@cache
def _client(addresses: tuple[str, ...], token: str) -> harrow.Client:
    return harrow.connect(list(addresses), token)
