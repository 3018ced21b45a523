"""Restores a trial's backup into a new cluster of another shape, and records how its jobs end."""

import hashlib
import os
import subprocess
import time
from pathlib import Path

import harrow
from harrow.command import find_program, flags

from ..api import Api, has_ended
from ..events import read_events
from .clients import Shared
from .requests import error_of

NODES, MEMORY = 5, "160MiB"
FINISH_SECONDS = 300
ASK_SECONDS = 30


def restore_elsewhere(shared: Shared, backup: Path) -> None:
    if any(
        event.get("kind") == "upgrade" for event in read_events(backup.with_name("faults.jsonl"))
    ):
        # An older release refuses the backup of a newer one.
        os.environ["HARROW_PROGRAM"] = str(Path(find_program()).resolve().with_name("harrow_next"))
    with harrow.LocalCluster(NODES, MEMORY) as cluster:
        address, token_file = cluster.addresses[0], cluster.layout["token_file"]
        access = flags(address=address, token_file=token_file, ca_file=cluster.ca_file)
        subprocess.run([find_program(), "restore", backup, *access], check=True)
        api = Api({"any": address}, cluster.token, cluster.ca_file)
        for job in _jobs_once_ended(api):
            outcome = _outcome_of(api, shared, job) if job["result"] else {}
            shared.history.write("restored", job=job["id"], state=job["state"], **outcome)


def _jobs_once_ended(api: Api) -> list[dict]:
    deadline = time.monotonic() + FINISH_SECONDS
    while True:
        reply = api.send("any", "GET", "/v1/jobs", timeout=ASK_SECONDS)
        if time.monotonic() > deadline or (reply.ok and all(map(has_ended, reply.json()["jobs"]))):
            return reply.json()["jobs"]
        time.sleep(1)


def _outcome_of(api: Api, shared: Shared, job: dict) -> dict:
    """The library's jobs have no reference here, and so no error."""
    reply = api.send("any", "GET", f"/v1/jobs/{job['id']}/result", timeout=ASK_SECONDS)
    outcome = {"result": job["result"], "sha256": hashlib.sha256(reply.body).hexdigest()}
    if reply.ok and (submission := shared.submissions.get(job["id"])):
        outcome["error"] = error_of(reply.body, job["result"], submission)
    return outcome
