"""Clients for the night's own jobs, and for more nodes than could each have a poller."""

import io
import itertools
import json
import threading
import time
from collections.abc import Iterable

import numpy as np

from bench.driver import Entry

from ..recorder.clients import POLL_SECONDS, Client, Shared
from ..recorder.requests import READ_SECONDS
from ..recorder.workloads import Submission

ROUND_SECONDS = 1  # Between two questions of one roaming poller about the same job.
ROUNDS_PER_LISTING = 3


def submission_of(entry: Entry, key: str, phase: complex = 1) -> Submission:
    """With the options that `bench/run` gives, so the gates of compact circuits are split."""
    recipe, problem = entry.recipe, entry.problem
    structure = {"inputs": problem.inputs, "output": problem.output, "size_dict": problem.size_dict}
    arrays = {f"t{number}": array for number, array in enumerate(problem.arrays)}
    npz = io.BytesIO()
    np.savez(npz, network=json.dumps(structure), **arrays | {"t0": arrays["t0"] * phase})
    options = {"name": key, "owner": recipe.owner, "path": problem.ssa_path, "reuse_plan": False}
    body = json.dumps(options).encode() + b"\n" + npz.getvalue()
    return Submission(key, recipe.name, body, problem.reference.times(phase))


def see_through(
    shared: Shared, entry: Entry, submission: Submission, after_seconds: float = 0
) -> None:
    time.sleep(after_seconds)
    client = Client(shared, submission.key)
    if job := client.submit(submission):
        shared.watched.add(job)
        client.collect(job, submission)
        shared.watched.discard(job)
        if entry.recipe.name.startswith("compact"):
            _record_work(client, job, entry)
        shared.ended.put((time.monotonic(), job, submission))


def _record_work(client: Client, job: str, entry: Entry) -> None:
    """Only its flops show that a circuit was split."""
    api, history = client.shared.api, client.shared.history
    reply = api.send(client.any_node(), "GET", f"/v1/jobs/{job}", timeout=READ_SECONDS)
    if reply.ok:
        flops = reply.json()["stats"]["flops"]
        history.write("work", job=job, flops=flops, whole_flops=entry.problem.cost.flops)


def repeat_in_turn(shared: Shared, name: str, entries: Iterable[Entry]) -> None:
    """Keeps one of them in the cluster, each time with an answer of its own."""
    rng = Client(shared, name).rng
    for number, entry in enumerate(itertools.cycle(entries)):
        if shared.stopping.is_set():
            return
        key = f"{shared.seed}-{name}-{number}-{entry.recipe.name}"
        phase = np.exp(2j * np.pi * rng.random())
        see_through(shared, entry, submission_of(entry, key, phase))


def roam(shared: Shared, name: str) -> None:
    """Asks about every job, each time at another node."""
    client = Client(shared, name)
    while not shared.over.wait(client.rng.uniform(0, 2 * ROUND_SECONDS)):
        for job in list(shared.watched):
            client.requests.status(client.any_node(), job)
        if client.rng.randrange(ROUNDS_PER_LISTING) == 0:
            client.requests.list(client.any_node())


def pester(shared: Shared, node: str, until: threading.Event) -> None:
    """Asks one node about some job, so that it is asked the moment that it returns."""
    client = Client(shared, f"poller-{node}")
    while not until.wait(client.rng.uniform(0, POLL_SECONDS)):
        if jobs := list(shared.watched):
            client.requests.status(node, client.rng.choice(jobs))
