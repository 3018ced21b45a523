"""Holds a running job still, so that a fault lands in the middle of it however fast the engine is.

Every thread that computes is stopped with ptrace, as soon as it appears. All the nodes' other
threads run on, so the cluster reports, schedules and repairs as usual.
"""

import contextlib
import ctypes
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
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
# While a look takes longer than this, the threads move on.
LONG_LOOK_SECONDS = 0.5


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
        LIBC.ptrace(PTRACE_DETACH, thread, None, None)


def interrupt(thread: int) -> bool:
    """False if the thread has ended instead."""
    LIBC.ptrace(PTRACE_INTERRUPT, thread, None, None)
    return os.WIFSTOPPED(os.waitpid(thread, WAIT_FOR_THREADS)[1])


# A traced thread that has ended stays in /proc until it is collected.
def seconds_run(thread: int) -> float:
    return int(Path(f"/proc/{thread}/schedstat").read_text().split()[0]) / 1e9


def is_runnable(thread: int) -> bool:
    return Path(f"/proc/{thread}/stat").read_text().rpartition(")")[2].split()[0] == "R"


class Hold:
    def __init__(self, nodes: list[harrow.Node]):
        self._nodes = nodes
        self._held: dict[int, harrow.Node] = {}  # By thread.

    @property
    def members(self) -> list[harrow.Node]:
        return list(self._held.values())

    def advance_until(self, condition: Callable[[], Any]) -> Any:
        """For what needs the job to move: it does so in small steps, with a look after each."""
        return self._step_until(condition, pause=0.05)

    def wait_until(self, condition: Callable[[], Any]) -> Any:
        """For what does not. The threads only stir now and then, or they would be found hung."""
        return self._step_until(condition, pause=2)

    def release(self) -> None:
        for thread in self._held:
            # Were the death of a killed thread not collected, its parent would never hear of it.
            if LIBC.ptrace(PTRACE_DETACH, thread, None, None) < 0:
                os.waitpid(thread, WAIT_FOR_THREADS)

    def _step_until(self, condition: Callable[[], Any], pause: float) -> Any:
        stepped_at = time.monotonic()
        deadline = stepped_at + PATIENCE_SECONDS
        while True:
            self._stop_new_threads()
            if found := self._look(condition):
                return found
            assert time.monotonic() < deadline, f"still false after {PATIENCE_SECONDS} s"
            time.sleep(0.01)
            if time.monotonic() - stepped_at >= pause:
                self._step()
                stepped_at = time.monotonic()

    def _look(self, condition: Callable[[], Any]) -> Any:
        """A thread that is held inside malloc has a lock that its whole node needs. A look that
        asks that node would wait, and so keep it held until the node was taken for dead."""
        with ThreadPoolExecutor(1) as pool:
            look = pool.submit(condition)
            while not wait([look], LONG_LOOK_SECONDS).done:
                self._step()
            return look.result()

    def _stop_new_threads(self) -> None:
        for node in self._nodes:
            if node in self.members or not (thread := find_thread(node.pid, "compute")):
                continue
            seized = LIBC.ptrace(PTRACE_SEIZE, thread, None, None)
            if seized < 0 and find_thread(node.pid, "compute") != thread:
                continue
            skip_if_refused(seized, "ptrace")
            if interrupt(thread):
                self._held[thread] = node

    def _step(self) -> None:
        """Counts time on a processor, of which a thread on a busy machine may long get none."""
        ends = {thread: seconds_run(thread) + STEP_SECONDS for thread in self._held}
        for thread in self._held:
            LIBC.ptrace(PTRACE_CONT, thread, None, None)
        time.sleep(STEP_SECONDS)
        while any(is_runnable(thread) for thread in ends) and all(
            seconds_run(thread) < end for thread, end in ends.items()
        ):
            time.sleep(STEP_SECONDS)
        self._held = {thread: node for thread, node in self._held.items() if interrupt(thread)}


@contextlib.contextmanager
def held_job(nodes: list[harrow.Node]) -> Iterator[Hold]:
    """Holds the only job of these nodes, from the moment that they begin to compute."""
    hold = Hold(nodes)
    try:
        hold.wait_until(lambda: hold.members)
        yield hold
    finally:
        hold.release()


@contextlib.contextmanager
def held_from_its_start(
    nodes: list[harrow.Node], submit: Callable[[], harrow.Job]
) -> Iterator[tuple[Hold, harrow.Job]]:
    """For a brief job: it runs while it is archived, and may be over before `submit` returns."""
    with ThreadPoolExecutor(1) as pool:
        submitted = pool.submit(submit)
        with held_job(nodes) as hold:
            hold.wait_until(submitted.done)
            yield hold, submitted.result()
