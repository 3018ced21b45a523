"""Holds a running job still, so that a fault lands in the middle of it however fast the engine is.

The thread that computes on one member is stopped with ptrace, and its gang then waits for it. All
the nodes' other threads run on, so the cluster reports, schedules and repairs as usual.
"""

import contextlib
import ctypes
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

import harrow

from .support import PATIENCE_SECONDS

LIBC = ctypes.CDLL(None, use_errno=True)
PTRACE_CONT, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 7, 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
# How long a held thread runs at a time.
STEP_SECONDS = 0.002


def skip_if_refused(result: int, what: str) -> int:
    if result < 0:
        pytest.skip(f"{what} is refused here: {os.strerror(ctypes.get_errno())}")
    return result


def find_thread(pid: int, name: str) -> int | None:
    """The oldest of that name: threads inherit the name of the one that starts them."""
    for file in Path(f"/proc/{pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            if file.read_text().strip() == name:
                return int(file.parent.name)
    return None


@contextlib.contextmanager
def stopped_thread(node: harrow.Node, name: str) -> Iterator[int]:
    thread = find_thread(node.pid, name)
    assert thread, f"node {node.id} has no thread named {name}"
    skip_if_refused(LIBC.ptrace(PTRACE_SEIZE, thread, None, None), "ptrace")
    try:
        interrupt(thread)
        yield thread
    finally:
        # Were the death of a traced thread not collected here, its parent would never hear of it.
        if LIBC.ptrace(PTRACE_DETACH, thread, None, None) < 0:
            with contextlib.suppress(ChildProcessError):
                os.waitpid(thread, WAIT_FOR_THREADS)


def interrupt(thread: int) -> None:
    LIBC.ptrace(PTRACE_INTERRUPT, thread, None, None)
    os.waitpid(thread, WAIT_FOR_THREADS)


class Hold:
    """A job that is being held, by the thread of `member`."""

    def __init__(self, member: harrow.Node, thread: int):
        self.member = member
        self._thread = thread

    def advance_until(self, condition: Callable[[], Any]) -> Any:
        """For what needs the job to move: it does so in small steps, with a look after each."""
        return self._step_until(condition, pause=0.05)

    def wait_until(self, condition: Callable[[], Any]) -> Any:
        """For what does not. The thread only stirs now and then, or it would be found hung."""
        return self._step_until(condition, pause=2)

    def _step_until(self, condition: Callable[[], Any], pause: float) -> Any:
        stepped_at = time.monotonic()
        deadline = stepped_at + PATIENCE_SECONDS
        while not (found := condition()):
            assert time.monotonic() < deadline, f"still false after {PATIENCE_SECONDS} s"
            time.sleep(0.05)
            if time.monotonic() - stepped_at >= pause:
                LIBC.ptrace(PTRACE_CONT, self._thread, None, None)
                time.sleep(STEP_SECONDS)
                interrupt(self._thread)
                stepped_at = time.monotonic()
        return found


@contextlib.contextmanager
def held_job(nodes: list[harrow.Node]) -> Iterator[Hold]:
    """Holds the only job of these nodes, from the moment that one of them begins to compute."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (members := [node for node in nodes if find_thread(node.pid, "compute")]):
        assert time.monotonic() < deadline, "no node began to compute"
        time.sleep(0.001)
    with stopped_thread(members[0], "compute") as thread:
        yield Hold(members[0], thread)
