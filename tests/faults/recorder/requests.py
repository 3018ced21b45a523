"""The requests of the API. Each is one attempt at one node, and one line of the history."""

import hashlib
import math
import time
from typing import Any

import numpy as np

from ..api import Api, Reply
from ..events import EventLog
from .environments import worst_error_of_outputs
from .samples import fewest_runs, worst_error_of_samples
from .workloads import Submission

READ_SECONDS = 3
LISTED_KEYS = ("id", "name", "state", "reason", "slices_done", "steps_done", "fraction_done")


class Requests:
    def __init__(self, api: Api, history: EventLog, client: str):
        self._api = api
        self._history = history
        self._client = client

    def submit(self, node: str, submission: Submission, timeout: float) -> Reply:
        key, body = submission.key, submission.body
        self._history.write("sending", key=key, node=node)
        headers = {"Idempotency-Key": key, "Harrow-SHA256": hashlib.sha256(body).hexdigest()}
        sent = self._send(node, "POST", "/v1/jobs", timeout=timeout, body=body, headers=headers)
        return self._record_job("submit", *sent, key=key, kind=submission.kind)

    def status(self, node: str, job: str, wait: int = 0) -> Reply:
        path = f"/v1/jobs/{job}" + (f"?wait={wait}" if wait else "")
        sent = self._send(node, "GET", path, timeout=READ_SECONDS + wait)
        return self._record_job("status", *sent, job=job)

    def cancel(self, node: str, job: str) -> Reply:
        sent = self._send(node, "POST", f"/v1/jobs/{job}/cancel")
        return self._record_job("cancel", *sent, job=job)

    def delete(self, node: str, job: str) -> Reply:
        reply, line = self._send(node, "DELETE", f"/v1/jobs/{job}")
        self._history.write("delete", job=job, **line)
        return reply

    def list(self, node: str) -> Reply:
        reply, line = self._send(node, "GET", "/v1/jobs")
        if reply.ok:
            line["jobs"] = [{key: job[key] for key in LISTED_KEYS} for job in reply.json()["jobs"]]
        self._history.write("list", **line)
        return reply

    def result(self, node: str, done: dict, submission: Submission) -> Reply:
        reply, line = self._send(node, "GET", f"/v1/jobs/{done['id']}/result", timeout=15)
        if reply.ok:
            line["sha256"] = hashlib.sha256(reply.body).hexdigest()
            line["error"] = error_of(reply.body, done["result"], submission)
            if submission.kind.endswith("-samples"):
                line["runs"] = fewest_runs(reply.body, done["result"])
                line["unmarked_error"] = worst_error_of_samples(
                    reply.body, done["result"], submission.reference, with_inexact=False
                )
        self._history.write("result", job=done["id"], **line)
        return reply

    def _send(
        self, node: str, method: str, path: str, timeout: float = READ_SECONDS, **arguments: Any
    ) -> tuple[Reply, dict]:
        invoked = time.monotonic()
        reply = self._api.send(node, method, path, timeout=timeout, **arguments)
        line = {"invoked": invoked, "time": time.monotonic(), "client": self._client, "node": node}
        line["status"] = reply.status
        if not reply.ok:
            line["complaint"] = reply.body.decode(errors="replace")
        return reply, line

    def _record_job(self, event: str, reply: Reply, line: dict, **fields: Any) -> Reply:
        if reply.ok:
            job = reply.json()
            job.pop("stats", None)
            fields |= {"job": job["id"], "reply": job}
        self._history.write(event, **line, **fields)
        return reply


def error_of(mantissa: bytes, result: dict, submission: Submission) -> float:
    if "environments" in submission.kind:
        return worst_error_of_outputs(mantissa, result, submission)
    if submission.kind.endswith("-samples"):
        return worst_error_of_samples(mantissa, result, submission.reference)
    if len(mantissa) != np.dtype(result["dtype"]).itemsize * math.prod(result["shape"]):
        return math.inf
    array = np.frombuffer(mantissa, dtype=result["dtype"]).reshape(result["shape"])
    return submission.reference.error_of(array, result["exp2"])
