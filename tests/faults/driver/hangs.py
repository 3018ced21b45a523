"""Faults in which part of a node stops while the rest runs on. Each is one node's failure."""

import math
import os
import signal
import subprocess
from collections.abc import Callable
from contextlib import suppress

from ..host import processes
from ..host.tracer import threads_of
from .faults import Blow, Fault, Heal
from .view import wait_for

# For each call on a file. A sound disk takes a hundredth of the least.
SLOW_DISK_SECONDS = [0.1, 0.5, 3]
# A thread may end before it is seized, and a node may be between two lives.
SEIZE_SECONDS = 10


def hang_busiest_thread(blow: Blow) -> Heal:
    """On a member of a gang, that is the one that computes."""
    return _hang(blow, lambda ids: processes.busiest_first(ids, processes.nanoseconds_run)[0])


def hang_any_thread(blow: Blow) -> Heal:
    return _hang(blow, blow.rng.choice)


def hang_coordinator(blow: Blow) -> Heal:
    return _hang(blow, lambda ids: blow.rng.choice(_named("coordinator", ids) or ids))


def hang_allocator(blow: Blow) -> Heal:
    return _hang(blow, lambda ids: blow.rng.choice(_named("allocator", ids) or ids))


def hang_thread_at(place: int) -> Fault:
    """Counted from the oldest, or if negative from the newest."""

    def hang_thread(blow: Blow) -> Heal:
        return _hang(blow, lambda ids: ids[place % len(ids)])

    return hang_thread


def hang_disk(blow: Blow) -> Heal:
    """No call on a file returns, for the node or its etcd member."""
    return _delay(blow, blow.node.disk.data, math.inf)


def hang_store(blow: Blow) -> Heal:
    """The same, but the ledger is on another disk, so the node goes on voting."""
    return _delay(blow, blow.node.disk.store, math.inf)


def slow_disk(blow: Blow) -> Heal:
    seconds = blow.rng.choice(SLOW_DISK_SECONDS)
    blow.note(seconds=seconds)
    return _delay(blow, blow.node.disk.data, seconds)


def stop_etcd(blow: Blow) -> Heal:
    """Its node runs on, and its ports still accept."""
    members = [pid for pid in processes.group_of(blow.node.pid) if pid != blow.node.pid]
    blow.note(stopped=members)
    for pid in members:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
    return lambda: blow.node.signal(signal.SIGCONT)


def _named(name: str, threads: list[int]) -> list[int]:
    return [thread for thread in threads if processes.name_of(thread) == name]


def _hang(blow: Blow, pick: Callable[[list[int]], int]) -> Heal:
    def attempt() -> subprocess.Popen | None:
        if not (threads := threads_of(blow.node.pid)):
            return None
        thread = pick(threads)
        blow.note(thread=processes.name_of(thread), place=threads.index(thread), of=len(threads))
        return processes.trace(thread)

    return _while_traced(attempt)


def _delay(blow: Blow, folder: os.PathLike, seconds: float) -> Heal:
    def attempt() -> subprocess.Popen | None:
        pids = processes.group_of(blow.node.pid) if folder == blow.node.disk.data else []
        return processes.trace("--disk", folder, "--seconds", seconds, blow.node.pid, *pids)

    return _while_traced(attempt)


def _while_traced(attempt: Callable[[], subprocess.Popen | None]) -> Heal:
    if not (tracer := wait_for(attempt, SEIZE_SECONDS)):
        raise RuntimeError(f"no thread could be seized in {SEIZE_SECONDS} s: is ptrace allowed?")

    def heal() -> None:
        tracer.kill()
        tracer.communicate()

    return heal
