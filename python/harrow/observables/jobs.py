"""Runs the networks of one call, on this machine or a cluster, and makes one Result of them."""

import contextlib
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..client.client import Client
from ..client.job import Job
from ..embedded import contract
from ..errors import Inexact, JobFailed, Refused
from ..network import Network, as_network, in_doubles_only
from ..options import DEFAULT_TOLERANCE, plain_scalar
from ..parts import as_parts, key_of_part
from ..progress import CallBar, one_bar
from ..result import Result, Stats, weakest_assurance
from ..values.doubles import largest, shifted
from .states import Tensor

ROUNDING = 2.0**-50  # Of the small sums that are taken outside the engine.
_MOST_AT_ONCE = 64  # Unfinished jobs of one call. A user's quota is 200 by default.

# A network, and options of its own. A list of tensors has no open index.
Task = tuple[Network | list[Tensor], dict[str, Any]]


class ZeroNorm(Exception):
    """A job gave 0 for the state's norm. `jobs_of_call` tells the user whether it is so."""


@dataclass(frozen=True)
class Estimate:
    value: Any
    error: float  # Absolute, of any entry.
    assurance: str

    @classmethod
    def of(cls, result: Result) -> "Estimate":
        """For a result that is no larger than an operator. What underflows joins the error."""
        lost = 2 * math.ulp(0) if result.error_estimate or result.mantissa.any() else 0
        with np.errstate(over="ignore", under="ignore"):
            error = float(np.exp2(result._log2_error)) + lost
        return cls(shifted(result.mantissa, result.exp2)[()], error, result.assurance)


def is_within(result: Result, scale: Result | float, tolerance: float) -> bool:
    """Whether its error is within `tolerance` of its largest entry, or of `scale`."""
    if result.error_estimate <= tolerance:
        return True
    with np.errstate(divide="ignore"):
        return bool(result._log2_error <= np.log2(scale) + np.log2(tolerance))


class Jobs:
    def __init__(self, client: Client | None, options: dict[str, Any], bar: CallBar, keyed: bool):
        self._client, self._options, self._bar, self._keyed = client, dict(options), bar, keyed
        tolerance = plain_scalar(self._options.pop("tolerance", None))
        # The engine sees only a share of it.
        if tolerance is not None and not (isinstance(tolerance, int | float) and tolerance >= 0):
            raise Refused(
                f"the option tolerance must be a number that is not negative, not {tolerance!r:.60}"
            )
        self.tolerance: float = DEFAULT_TOLERANCE if tolerance is None else tolerance
        self._progress = self._options.pop("progress", None)
        self._stats: list[Stats] = []
        self._submitted = 0
        self.first_id: str | None = (
            None  # Of a cluster's job. A call that repeats a key has it too.
        )
        self._unfinished: deque[Job] = deque()
        self.underflow: Inexact | None = None  # The first, of any job.

    def run(self, tasks: Iterable[Task], left: int = 1) -> Iterator[Result]:
        """In order. Inexact results are given too: the caller judges the parts that it uses.

        `left` is how many jobs the call still expects, these included.
        """
        self._bar.jobs = self._bar.done + left
        for network, own in tasks:
            if not isinstance(network, Network):
                arrays, inputs = zip(*network, strict=True)
                network = as_network(arrays, inputs, ())
            network = in_doubles_only(network)  # Its tensors have been through our arithmetic.
            options = self._options | own
            if self._client is None:
                self._bar.show()
                yield self._noted(contract, network, **options)
                continue
            options["idempotency_key"] = key_of_part(options["idempotency_key"], self._submitted)
            self._unfinished.append(self._client.submit(network, **options))
            self.first_id = self.first_id or self._unfinished[-1].id
            self._submitted += 1
            yield from self._collect(leaving=_MOST_AT_ONCE - 1)
        yield from self._collect(leaving=0)

    def result(self, estimates: list[Estimate], shape: tuple[int, ...]) -> Result:
        """Of those values, with what all jobs so far have cost."""
        values = np.reshape([one.value for one in estimates], shape)
        error = max(math.inf if math.isnan(one.error) else one.error for one in estimates)
        return Result(
            values,
            0,
            error / largest(values) if values.any() else math.inf if error else 0,
            self.stats(),
            weakest_assurance(one.assurance for one in estimates),
            _log2_error=math.log2(error) if 0 < error < math.inf else None,
        )

    def alarm(self, result: Result, reason: str) -> Inexact:
        """For an answer that is in doubt."""
        return Inexact(result, "underflow" if self.underflow else "cancellation", reason)

    def abandon(self) -> None:
        """Cancels the unfinished jobs, unless the user's key lets another call collect them."""
        if self._keyed:
            self._unfinished.clear()
        while self._unfinished:
            self._unfinished.pop().cancel()

    def stats(self) -> Stats:
        return Stats.total(self._stats)

    def _collect(self, leaving: int) -> Iterator[Result]:
        while len(self._unfinished) > leaving:
            yield self._noted(self._unfinished.popleft().result, progress=self._progress)

    def _noted(self, compute: Callable[..., Result], *arguments: Any, **options: Any) -> Result:
        try:
            result = compute(*arguments, **options)
        except Inexact as alarm:
            result = alarm.result
            if alarm.cause == "underflow":
                self.underflow = self.underflow or alarm
        self._stats.append(result.stats)
        self._bar.done += 1
        return result


@contextlib.contextmanager
def jobs_of_call(client: Client | None, options: dict[str, Any]) -> Iterator[Jobs]:
    parts = contextlib.nullcontext(options) if client is None else as_parts(options)
    with parts as own, one_bar(options.get("progress")) as bar:
        jobs = Jobs(client, own, bar, keyed=bool(options.get("idempotency_key")))
        try:
            yield jobs
        except (Refused, JobFailed):
            jobs.abandon()
            raise
        except ZeroNorm:
            jobs.abandon()
            raise jobs.underflow or Refused(
                "the state's norm is zero, to within rounding"
            ) from None
