"""The clients. They judge nothing: they go on asking, and leave the verdict to the checker."""

import itertools
import queue
import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

import numpy as np

import harrow

from ..api import Api, Reply, has_ended
from ..events import EventLog
from ..folders import Folders, formats_of, holders_by_blob, holders_of_result, holds_an_upload
from .requests import Requests
from .workloads import Submission, make_submission, prepared

POLL_SECONDS = 0.3  # By each node's poller, so the cluster as a whole is asked far more often.
POLLS_PER_LISTING = 15
SUBMIT_SECONDS = (8, 16, 32, 70)  # After each silence. A paused node must not hold a client long.
KEEP_SECONDS = 45  # A result stays through several faults before it is fetched again and deleted.
SHARE_SENT_TWICE = 0.25
SHARE_CANCELLED = 0.04


@dataclass
class Shared:
    api: Api
    history: EventLog
    seed: int
    folders: Folders  # Empty if the disks cannot be seen from here.
    stopping: threading.Event = field(default_factory=threading.Event)  # Submit no more.
    over: threading.Event = field(default_factory=threading.Event)  # Ask no more.
    watched: set[str] = field(default_factory=set)
    ended: queue.Queue = field(default_factory=queue.Queue)  # Of (time, job, submission).
    submissions: dict[str, Submission] = field(default_factory=dict)  # By job, with no bodies.
    calls_under_way: dict[str, float] = field(default_factory=dict)  # When each was invoked.


class Client:
    def __init__(self, shared: Shared, name: str):
        self.shared = shared
        self.name = name
        self.requests = Requests(shared.api, shared.history, name)
        self.rng = random.Random(f"{shared.seed} {name}")

    def any_node(self) -> str:
        return self.rng.choice(list(self.shared.api.addresses))

    def until_served(self, attempt: Callable[[str], Reply]) -> None:
        """Or until the job is gone, or time is up."""
        while not self.shared.over.is_set():
            if attempt(self.any_node()).status in (200, 404):
                return
            time.sleep(0.1)

    def submit(self, submission: Submission) -> str | None:
        """Returns the job's id. Some submissions race themselves through two nodes."""
        silences = 0
        if formats := formats_of(self.shared.folders):
            self.shared.history.write("formats", formats=formats)
        while not self.shared.over.is_set():
            nodes = [self.any_node() for _ in range(1 + (self.rng.random() < SHARE_SENT_TWICE))]
            timeout = SUBMIT_SECONDS[min(silences, len(SUBMIT_SECONDS) - 1)]
            with ThreadPoolExecutor(len(nodes)) as pool:
                attempts = [pool.submit(self._attempt, node, submission, timeout) for node in nodes]
            for reply in (attempt.result() for attempt in attempts):
                if reply.ok:
                    return reply.json()["id"]
                silences += b"timed out" in reply.body
            time.sleep(0.2)
        return None

    def _attempt(self, node: str, submission: Submission, timeout: float) -> Reply:
        reply = self.requests.submit(node, submission, timeout)
        if reply.ok and self.shared.folders:
            job = reply.json()["id"]
            copies = {"holders": holders_by_blob(self.shared.folders, job)}
            copies["has_upload"] = holds_an_upload(self.shared.folders, job)
            if result := reply.json()["result"]:
                copies["of_result"] = holders_of_result(self.shared.folders, job, result)
            self.shared.history.write("copies", job=job, key=submission.key, **copies)
        return reply

    def collect(self, job: str, submission: Submission) -> None:
        """Waits for the job's end, and fetches its result."""
        while not self.shared.over.is_set():
            reply = self.requests.status(self.any_node(), job, wait=1)
            if reply.status == 404:
                return
            if reply.ok and has_ended(status := reply.json()):
                if status["state"] == "done":
                    self.until_served(lambda node: self.requests.result(node, status, submission))
                return
            time.sleep(0.05)


def submit_jobs(shared: Shared, name: str, kinds: list[str], rest_seconds: float) -> None:
    """Keeps one job in the cluster, taking the kinds in turn."""
    client = Client(shared, name)
    values = np.random.default_rng(client.rng.getrandbits(64))
    for number, kind in enumerate(itertools.cycle(kinds)):
        submission = make_submission(kind, f"{shared.seed}-{name}-{number}-{kind}", values)
        if shared.stopping.is_set() or not (job := client.submit(submission)):
            return
        shared.watched.add(job)
        shared.submissions[job] = replace(submission, body=b"")
        if number >= len(kinds) and client.rng.random() < SHARE_CANCELLED:
            client.requests.cancel(client.any_node(), job)
        client.collect(job, submission)
        shared.watched.discard(job)
        shared.ended.put((time.monotonic(), job, submission))
        time.sleep(rest_seconds)


def poll_one_node(shared: Shared, node: str) -> None:
    """Asks this node whatever has become of it, so that it is asked the moment that it returns."""
    client = Client(shared, f"poller-{node}")
    while not shared.over.wait(client.rng.uniform(0, 2 * POLL_SECONDS)):
        for job in list(shared.watched):
            client.requests.status(node, job)
        if client.rng.randrange(POLLS_PER_LISTING) == 0:
            client.requests.list(node)


def audit_old_jobs(shared: Shared, name: str) -> None:
    """Asks for each job again long after its end, by key and by id, and then deletes it."""
    client = Client(shared, name)
    while entry := shared.ended.get():
        ended_at, job, submission = entry
        shared.stopping.wait(ended_at + KEEP_SECONDS - time.monotonic())
        client.submit(submission)
        client.collect(job, submission)
        client.until_served(lambda node, job=job: client.requests.delete(node, job))


# From a client, the name for its jobs and a source of values, to the error of its answer.
LibraryCall = Callable[[harrow.Client, str, np.random.Generator], float]


def tiny(client: harrow.Client, _name: str, _rng: np.random.Generator) -> float:
    problem, _ = prepared("tiny")
    result = client.submit(problem.arrays, problem.inputs, problem.output).result(180)
    return problem.reference.error_of(result.mantissa, result.exp2)


def use_the_library(shared: Shared, calls: Sequence[LibraryCall] = (tiny,)) -> None:
    """What a user does. The library hides its attempts, so only the outcome is recorded."""
    api, values = shared.api, np.random.default_rng(shared.seed)
    with harrow.connect(list(api.addresses.values()), api.token, ca_file=api.ca_file) as client:
        for number, call in enumerate(itertools.cycle(calls)):
            if shared.stopping.wait(3):
                return
            name, invoked = f"{shared.seed}-library-{number}-{call.__name__}", time.monotonic()
            shared.calls_under_way[name] = invoked
            try:
                outcome = {"error": call(client, name, values)}
            except (harrow.HarrowError, TimeoutError) as error:
                outcome = {"raised": type(error).__name__, "complaint": str(error)}
            shared.history.write("library", invoked=invoked, name=name, **outcome)
            del shared.calls_under_way[name]


def record_unfinished_calls(shared: Shared) -> None:
    """Some have no timeout, and one that never returns must not pass unseen."""
    for name, invoked in list(shared.calls_under_way.items()):
        outcome = {"raised": "TimeoutError", "complaint": f"{name} never returned"}
        shared.history.write("library", invoked=invoked, name=name, **outcome)
