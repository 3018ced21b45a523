"""A handle on one accepted job."""

import contextlib
import hashlib
import itertools
import math
import sys
import time
from typing import Any

import httpx
import numpy as np

from ..counts import Counting
from ..environments import element_type, read_environments
from ..errors import HarrowError, JobFailed, NotFound, Unavailable, printable
from ..network import Structure
from ..parts import awaiting_parts
from ..problems import checked_result
from ..progress import ProgressBar, describe
from ..records import JobStatus
from ..sample_results import read_samples
from .connection import PROBE_SECONDS, Connection, Habit

# How long one node is left to wait for a job's end. Short, so that a paused one is soon noticed.
POLL_SECONDS = 4
# After a long wait a little delay matters less, and a night's clients load the ledger less.
POLL_SHARE_OF_WAIT = 1 / 8
LONGEST_POLL_SECONDS = 12
# How long while a progress bar is shown. The cluster itself hears of progress once a second.
REDRAW_SECONDS = 1
# A node may have to fetch a result from its holders before it sends the first byte.
SLOWEST_FETCH_BYTES_PER_SECOND = 10e6


def _poll_period(waited: float) -> float:
    return min(max(POLL_SECONDS, waited * POLL_SHARE_OF_WAIT), LONGEST_POLL_SECONDS)


def _is_result(content: bytes, summary: dict[str, Any]) -> bool:
    return bool(hashlib.sha256(content).hexdigest() == summary["sha256"])


def _content_in(summary: dict[str, Any]) -> bytes | None:
    """A result of one number needs no download, if that number has the result's checksum."""
    parts = summary.get("number") or []
    content = np.array(parts, "<f8").tobytes()[: summary["bytes"]]
    return content if parts and _is_result(content, summary) else None


class Job:
    """The job lives in the cluster, whatever becomes of this object: see `Client.job`."""

    def __init__(
        self,
        connection: Connection,
        id: str,
        name: str = "",
        structure: Structure | None = None,
        summary: dict[str, Any] | None = None,
        counting: Counting | None = None,
    ):
        self.id = id
        self.name = name
        self._structure = structure  # For its labels, which the cluster does not keep.
        self._summary = summary  # Of its result, if it was done when it was accepted.
        self._counting = counting  # For a cluster that still has nodes of format 9.
        self._connection = connection
        self._path = f"/v1/jobs/{id}"

    def __repr__(self) -> str:
        return f"Job({self.id!r}, name={self.name!r})" if self.name else f"Job({self.id!r})"

    def status(self, timeout: float | None = None) -> JobStatus:
        """The job's state and progress, now. Raises TimeoutError if no node says so in time."""
        return JobStatus.from_json(self._read(math.inf if timeout is None else timeout))

    def wait(self, timeout: float | None = None, *, progress: bool | None = None) -> JobStatus:
        """Waits until the job has ended, in whatever way. Otherwise like `result`."""
        return JobStatus.from_json(self._wait(timeout, progress))

    def result(self, timeout: float | None = None, *, progress: bool | None = None) -> Any:
        """Waits for the Result, or the Results of `submit_many`. Ctrl-C leaves the job running.

        `progress` says whether to show a bar; by default there is one in a terminal or a notebook.

        Raises TimeoutError, which leaves the job running; JobFailed; or Inexact, which carries
        the result.
        """
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        summary = self._summary
        if not summary:
            job = self._wait(timeout, progress)
            if job["state"] != "done":
                raise JobFailed(JobStatus.from_json(job))
            summary = dict(job["result"])
        content = _content_in(summary) or self._download(summary, deadline)
        with contextlib.suppress(HarrowError, TimeoutError):  # Then `harrow down` merely keeps it.
            self._read(0, self._connection.habit, fetched="true")
        if summary.get("samples"):
            return read_samples(summary, content, self._structure, self._counting)
        if summary["environments"]:
            return read_environments(summary, content, self._structure)
        numbers = np.frombuffer(content, element_type(summary)).copy()
        result = checked_result(summary, numbers, self._structure)
        return self._counting.proved(result) if self._counting else result

    def cancel(self) -> JobStatus:
        """Stops the job. One that has ended stays as it is."""
        return JobStatus.from_json(self._connection.call("POST", f"{self._path}/cancel"))

    def delete(self) -> None:
        """Cancels the job, and makes the cluster forget it and its result."""
        self._summary = None
        attempts = itertools.count()

        def attempt(address: str, timeout: float) -> None:
            # An earlier attempt may have deleted it, and lost only the answer.
            excused = [NotFound] if next(attempts) else []
            with contextlib.suppress(*excused):
                self._connection.send("DELETE", address, self._path, timeout=timeout)

        self._connection.on_any_node(attempt)

    def _wait(self, timeout: float | None, progress: bool | None) -> Any:
        bar = ProgressBar(progress)
        try:
            return self._poll(timeout, bar)
        except KeyboardInterrupt:
            bar.erase()
            if awaiting_parts.get():
                raise
            by_name = f" or client.job({self.name!r})" if self.name else ""
            print(
                f"\nThe job goes on in the cluster. Pick it up with client.job({self.id!r})"
                f"{by_name}; its cancel() stops it.",
                file=sys.stderr,
            )
            raise
        finally:
            bar.erase()

    def _poll(self, timeout: float | None, bar: ProgressBar) -> Any:
        began = time.monotonic()
        deadline = began + (math.inf if timeout is None else timeout)
        habit = Habit()  # Each new node would have to start a watch of the ledger.
        while True:
            period = REDRAW_SECONDS if bar.visible else _poll_period(time.monotonic() - began)
            left = max(deadline - time.monotonic(), 0)
            job = self._read(left, habit, wait=round(min(left, period), 3))
            status = JobStatus.from_json(job)
            if status.ended:
                return job
            if time.monotonic() >= deadline:
                reason = f": {printable(status.reason)}" if status.reason else ""
                if status.starts_in_seconds is not None:
                    reason += f"; it should start in about {status.starts_in_seconds:.0f} s"
                raise TimeoutError(f"job {self.id} is {status.state} after {timeout} s{reason}")
            bar.show(status.fraction_done, describe(status))

    def _read(self, timeout: float, habit: Habit | None = None, **parameters: Any) -> Any:
        deadline = time.monotonic() + timeout
        try:
            return self._connection.call("GET", self._path, timeout, habit, **parameters)
        except Unavailable as error:
            if time.monotonic() < deadline:
                raise
            raise TimeoutError(f"no news of job {self.id} in the time given") from error

    def _download(self, summary: dict[str, Any], deadline: float) -> bytes:
        """No attempt begins after `deadline` but the first, and none is broken off for it."""
        path = f"{self._path}/result"
        fetch_seconds = summary["bytes"] / SLOWEST_FETCH_BYTES_PER_SECOND

        def attempt(address: str, timeout: float) -> bytes:
            timeouts = httpx.Timeout(timeout, read=timeout + fetch_seconds)
            if fetch_seconds < PROBE_SECONDS:
                reply = self._connection.send("GET", address, path, timeout=timeouts)
            else:
                reply = self._connection.send_while_healthy(
                    "GET", address, path, probe_timeout=timeout, timeout=timeouts
                )
            if not _is_result(reply.content, summary):
                raise Unavailable(f"{address}: the result does not match its checksum")
            return reply.content

        try:
            return self._connection.on_any_node(attempt, max(deadline - time.monotonic(), 0))
        except Unavailable as error:
            if time.monotonic() < deadline:
                raise
            raise TimeoutError(
                f"job {self.id} is done, but no node sent its result in the time given"
            ) from error
