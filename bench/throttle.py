"""Slows a node from outside, by stopping and continuing its process many times a second."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import harrow

# Short enough for the node's reports and its lease, and long beside the cost of a signal.
RUN_SECONDS = 0.003


@contextmanager
def throttled(node: harrow.Node, factor: float) -> Iterator[None]:
    """While this is entered, the node runs for one part in `factor` of the time."""
    done = threading.Event()

    def throttle() -> None:
        while not done.wait(RUN_SECONDS):
            os.kill(node.pid, signal.SIGSTOP)
            time.sleep(RUN_SECONDS * (factor - 1))
            os.kill(node.pid, signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
