"""Times status requests during a run, as a user at another terminal would meet them."""

import contextlib
import multiprocessing
import random
import time
from multiprocessing.connection import Connection

import harrow

PAUSE_SECONDS = 0.05


def _ask_until_told(addresses: list[str], token: str | None, pipe: Connection) -> None:
    """Asks a random node about a random job. Failing over from a killed node is timed too."""
    jobs, seconds = [], []
    with harrow.connect(addresses, token) as client:
        pipe.send("ready")
        while True:
            if pipe.poll(PAUSE_SECONDS if jobs else None):
                if (job := pipe.recv()) is None:
                    return pipe.send(seconds)
                jobs.append(job)
            began = time.monotonic()
            with contextlib.suppress(harrow.Unavailable):
                client.job(random.choice(jobs))
            seconds.append(time.monotonic() - began)


class StatusWatch:
    """Asks while it is entered, from a process of its own: this one is busy packing networks."""

    def __init__(self, addresses: list[str], token: str | None):
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self._lock = context.Lock()
        self._asker = context.Process(
            target=_ask_until_told, args=(addresses, token, theirs), daemon=True
        )
        self._theirs = theirs
        self.seconds: list[float] = []  # Of each request, once left.

    def __enter__(self) -> "StatusWatch":
        self._asker.start()
        self._theirs.close()  # So that its death is an error here, and not a hang.
        self._pipe.recv()
        return self

    def __exit__(self, *exception: object) -> None:
        with contextlib.suppress(EOFError, OSError):
            self._pipe.send(None)
            self.seconds = self._pipe.recv()
        self._asker.join()

    def add(self, job: harrow.Job) -> None:
        with self._lock:
            self._pipe.send(job.id)
