"""A handle on one accepted job."""

import contextlib
import hashlib
import itertools
import math
import time
from typing import Any

import httpx
import numpy as np

from .connection import Connection
from .errors import JobFailed, NotFound, Unavailable
from .records import JobStatus
from .result import Result, checked_result

# How long one node is left to wait for a job's end. Short, so that a paused one is soon noticed.
POLL_SECONDS = 4
# A node may have to fetch a result from its holders before it sends the first byte.
SLOWEST_FETCH_BYTES_PER_SECOND = 10e6


class Job:
    """The job lives in the cluster, whatever becomes of this object: see `Client.job`."""

    def __init__(self, connection: Connection, id: str):
        self.id = id
        self._connection = connection
        self._path = f"/v1/jobs/{id}"

    def __repr__(self) -> str:
        return f"Job({self.id!r})"

    def status(self) -> JobStatus:
        """The job's state and progress, now."""
        return JobStatus.from_json(self._connection.call("GET", self._path))

    def wait(self, timeout: float | None = None) -> JobStatus:
        """Waits until the job has ended, in whatever way. Raises TimeoutError."""
        return JobStatus.from_json(self._wait(timeout))

    def result(self, timeout: float | None = None) -> Result:
        """Waits for the result.

        Raises TimeoutError, which leaves the job running; JobFailed; or Inexact, which carries
        the result.
        """
        job = self._wait(timeout)
        if job["state"] != "done":
            raise JobFailed(JobStatus.from_json(job))
        return checked_result(job["result"], self._download(job["result"]))

    def cancel(self) -> JobStatus:
        """Stops the job. One that has ended stays as it is."""
        return JobStatus.from_json(self._connection.call("POST", f"{self._path}/cancel"))

    def delete(self) -> None:
        """Cancels the job, and makes the cluster forget it and its result."""
        attempts = itertools.count()

        def attempt(address: str, timeout: float) -> None:
            # An earlier attempt may have deleted it, and lost only the answer.
            excused = [NotFound] if next(attempts) else []
            with contextlib.suppress(*excused):
                self._connection.send("DELETE", address, self._path, timeout=timeout)

        self._connection.on_any_node(attempt)

    def _wait(self, timeout: float | None) -> dict[str, Any]:
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        while True:
            left = max(deadline - time.monotonic(), 0)
            try:
                wait = round(min(left, POLL_SECONDS), 3)
                job = self._connection.call("GET", self._path, patience=left, wait=wait)
            except Unavailable as error:
                if time.monotonic() < deadline:
                    raise
                raise TimeoutError(f"no news of job {self.id} after {timeout} s") from error
            status = JobStatus.from_json(job)
            if status.ended:
                return job
            if time.monotonic() >= deadline:
                reason = f": {status.reason}" if status.reason else ""
                if status.starts_in_seconds is not None:
                    reason += f"; it should start in about {status.starts_in_seconds:.0f} s"
                raise TimeoutError(f"job {self.id} is {status.state} after {timeout} s{reason}")

    def _download(self, summary: dict[str, Any]) -> np.ndarray:
        fetch_seconds = summary["bytes"] / SLOWEST_FETCH_BYTES_PER_SECOND

        def attempt(address: str, timeout: float) -> bytes:
            timeouts = httpx.Timeout(timeout, read=timeout + fetch_seconds)
            reply = self._connection.send("GET", address, f"{self._path}/result", timeout=timeouts)
            if hashlib.sha256(reply.content).hexdigest() != summary["sha256"]:
                raise Unavailable(f"{address}: the result does not match its checksum")
            return reply.content

        content = self._connection.on_any_node(attempt)
        return np.frombuffer(content, dtype="<c16").reshape(summary["shape"]).copy()
