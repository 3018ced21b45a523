"""Waiting for many jobs at once."""

import contextlib
import math
import sys
import time
from collections.abc import Iterable, Iterator

from ..errors import NotFound
from ..progress import ProgressBar, duration
from ..records import JobStatus
from .job import Job

# Between two rounds of asking after every unfinished job. A round that took longer is followed by
# a rest as long as itself, so a thousand jobs cost the cluster no more than half a request at once.
SHORTEST_REST_SECONDS = 0.25


def as_completed(
    jobs: Iterable[Job], timeout: float | None = None, *, progress: bool | None = None
) -> Iterator[Job]:
    """Yields each job once, as soon as it has ended in any way. Its `result()` then says how.

    Args:
        jobs: From any clients and clusters.
        timeout: Seconds for all of them. TimeoutError, like Ctrl-C, leaves the jobs running.
        progress: Whether to show a bar. By default, in a terminal or a notebook.
    """
    began = time.monotonic()
    deadline = began + (math.inf if timeout is None else timeout)
    waiting = {job.id: job for job in jobs}
    total, bar = len(waiting), ProgressBar(progress)
    pace = _Pace()
    try:
        while waiting:
            round_began, ended, unfinished = time.monotonic(), [], []
            for job in waiting.values():
                if status := _status_unless_ended(job, deadline):
                    unfinished.append(status)
                else:
                    ended.append(job)
            rest = max(time.monotonic() - round_began, SHORTEST_REST_SECONDS)
            for job in ended:
                bar.erase()
                yield waiting.pop(job.id)
            if not waiting:
                return
            if time.monotonic() >= deadline:
                raise TimeoutError(f"{len(waiting)} of {total} jobs are unfinished in {timeout} s")
            fraction = 1 - sum(1 - status.fraction_done for status in unfinished) / total
            left = pace.time_left(fraction, unfinished)
            bar.show(fraction, f"{total - len(waiting)} of {total} jobs have ended{left}")
            time.sleep(max(min(rest, deadline - time.monotonic()), 0))
    except KeyboardInterrupt:
        bar.erase()
        print(
            f"\n{len(waiting)} jobs are still in the cluster. client.jobs() lists them, and "
            "client.job(id_or_name) picks one up.",
            file=sys.stderr,
        )
        raise
    finally:
        bar.erase()


def _status_unless_ended(job: Job, deadline: float) -> JobStatus | None:
    # One job that was deleted meanwhile must not cost the caller all the others.
    with contextlib.suppress(NotFound):
        status = job.status(timeout=max(deadline - time.monotonic(), 0))
        return None if status.ended else status
    return None


class _Pace:
    """How fast the whole batch has advanced since we first looked."""

    def __init__(self) -> None:
        self._first: tuple[float, float] | None = None  # A time and a fraction.

    def time_left(self, fraction: float, unfinished: list[JobStatus]) -> str:
        """The cluster's own estimates if every job has one; while some are queued, our pace."""
        now = time.monotonic()
        then, fraction_then = self._first = self._first or (now, fraction)
        known = [status.seconds_left for status in unfinished if status.seconds_left is not None]
        if len(known) < len(unfinished):
            if fraction <= fraction_then:
                return ""
            known.append((1 - fraction) * (now - then) / (fraction - fraction_then))
        return f", about {duration(max(known))} left"
