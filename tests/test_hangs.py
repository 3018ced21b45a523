"""One thread or one disk hangs for good, while the rest of its node carries on."""

import contextlib
import ctypes
import os
import platform
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import harrow

from .faults.host.processes import trace
from .holding import LIBC, PTRACE_CONT, interrupt, skip_if_refused, stopped_thread
from .networks import random_network
from .support import (
    PATIENCE_SECONDS,
    STEADY_FLOPS,
    assert_right,
    eventually,
    request,
    solve,
    strip,
    submit,
)

PROMISED_SECONDS = 60
PTRACE_GETREGS, PTRACE_SETREGS = 12, 13
# On x86-64: the registers, two of their places, and a jump to itself.
REGISTERS, CALL_NUMBER, INSTRUCTION, ENDLESS_LOOP = ctypes.c_int64 * 27, 15, 16, b"\xeb\xfe"
FAN_CLOEXEC, FAN_CLASS_CONTENT, FAN_MARK_ADD, AT_FDCWD = 1, 4, 1, -100
FAN_OPEN_PERM, FAN_EVENT_ON_CHILD = 0x10000, 0x8000000


@pytest.fixture
def cluster(request):
    # These tests need their job to have one gang. Where the links are measured as slow, as on a
    # busy machine, its plan needs only two nodes, and its check runs beside it.
    options = {"checkpoint_seconds": 0.5, "network_rate": 2e9} | getattr(request, "param", {})
    with harrow.LocalCluster(
        7, "64MiB", max_flops=STEADY_FLOPS, instant_flops=0, **options
    ) as cluster:
        yield cluster


def code_of(pid: int, file: str = "") -> Iterator[range]:
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if " r-xp " in line and file in line:
            yield range(*(int(address, 16) for address in line.split()[0].split("-")))


def endless_loop_in(pid: int) -> int:
    """Any large program has those two bytes somewhere."""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for code in code_of(pid):
            if (place := os.pread(memory.fileno(), len(code), code.start).find(ENDLESS_LOOP)) >= 0:
                return code[place]
    raise AssertionError("no endless loop was found")


def is_computing(thread: int, registers: ctypes.Array) -> bool:
    """Reads them. It is then neither in a call, nor in the C library, which has the locks."""
    LIBC.ptrace(PTRACE_GETREGS, thread, None, registers)
    in_libc = any(registers[INSTRUCTION] in code for code in code_of(thread, "/libc.so"))
    return registers[CALL_NUMBER] == -1 and not in_libc


def is_waiting(thread: int, registers: ctypes.Array) -> bool:
    """Reads them. It is in a call, and so may hold a lock or have said that it waits for peers."""
    LIBC.ptrace(PTRACE_GETREGS, thread, None, registers)
    return registers[CALL_NUMBER] != -1


@contextlib.contextmanager
def spinning_thread(node: harrow.Node, name: str, when: Callable[..., bool]) -> Iterator[int]:
    """It is sent into an endless loop, and afterwards put back where it was."""
    if platform.machine() != "x86_64":
        pytest.skip("this knows the registers of x86-64 alone")
    before, in_the_loop = REGISTERS(), REGISTERS()
    with stopped_thread(node, name) as thread:
        while not when(thread, before):
            LIBC.ptrace(PTRACE_CONT, thread, None, None)
            time.sleep(0.01)
            interrupt(thread)
        in_the_loop[:] = before
        in_the_loop[CALL_NUMBER], in_the_loop[INSTRUCTION] = -1, endless_loop_in(node.pid)
        LIBC.ptrace(PTRACE_SETREGS, thread, None, in_the_loop)
        LIBC.ptrace(PTRACE_CONT, thread, None, None)
        # The test waits for it to use up a processor, which on a busy host could take very long.
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, thread, -10)
        try:
            yield thread
        finally:
            interrupt(thread)
            LIBC.ptrace(PTRACE_SETREGS, thread, None, before)


def processor_seconds(node: harrow.Node, thread: int) -> float:
    return int(Path(f"/proc/{node.pid}/task/{thread}/schedstat").read_text().split()[0]) / 1e9


@contextlib.contextmanager
def slow_disk(folder: Path, node: harrow.Node, seconds: float) -> Iterator[None]:
    tracer = trace("--disk", folder, "--seconds", seconds, node.pid)
    if not tracer:
        pytest.skip("ptrace is refused here")
    try:
        yield
    finally:
        tracer.kill()
        tracer.communicate()


@contextlib.contextmanager
def hung_disk(folder: Path) -> Iterator[None]:
    """Opening a file in `folder` waits for our permission, which we never give."""
    gate = skip_if_refused(LIBC.fanotify_init(FAN_CLOEXEC | FAN_CLASS_CONTENT, 0), "fanotify")
    try:
        events = ctypes.c_uint64(FAN_OPEN_PERM | FAN_EVENT_ON_CHILD)
        marked = LIBC.fanotify_mark(gate, FAN_MARK_ADD, events, AT_FDCWD, bytes(folder))
        skip_if_refused(marked, "fanotify")
        yield
    finally:
        os.close(gate)


def layout_of(cluster: harrow.LocalCluster, node: harrow.Node) -> dict:
    return next(entry for entry in cluster.layout["nodes"] if entry["id"] == node.id)


def logged(cluster: harrow.LocalCluster, text: str) -> harrow.Node:
    nodes = cluster.client().nodes()
    return next(node for node in nodes if text in Path(layout_of(cluster, node)["log"]).read_text())


def gang_with_a_checkpoint(client: harrow.Client, job: harrow.Job) -> list[harrow.Node]:
    """The largest. Nodes that are left over may run the check, but too few to lose two."""

    def largest_if_saved():
        gang = max(job.status().gangs, key=lambda gang: len(gang.nodes), default=None)
        return gang and gang.checkpoint_step and gang

    gang = eventually(largest_if_saved)
    return [node for node in client.nodes() if node.id in gang.nodes]


def assert_resumes_without(job: harrow.Job, *hung: harrow.Node, clock=time.monotonic) -> None:
    began = clock()
    names = {node.id for node in hung}
    gangs = job.status().gangs
    spared = [gang for gang in gangs if not names & set(gang.nodes)]
    # A gang beside the one that was struck must not pass for its successor.
    others = {gang.range for gang in spared} if spared != gangs else set()
    # A disk that hangs within a save may let the gang finish its range. Only in the next one, and
    # only if it has saved nothing there, may its successor begin at step 0.
    struck = {gang.epoch: gang.range for gang in gangs if gang not in spared}
    unsaved = {}

    def resumed() -> bool:
        status = job.status()
        assert not status.ended, "the job is too short for this test"
        for gang in status.gangs:
            if gang.range != struck.get(gang.epoch, gang.range):
                unsaved[gang.range] = unsaved.get(gang.range, True) and not gang.checkpoint_step
            elif (
                gang.epoch not in struck
                and not gang.resumed_at
                and (gang.range in struck.values() or gang.checkpoint_step > gang.current_step)
            ):
                # Its successor must neither repeat the finished range nor pass over a checkpoint.
                unsaved.update(dict.fromkeys(unsaved, False))
        return any(
            (gang.resumed_at or (gang.resumed_at == 0 and unsaved.get(gang.range)))
            and gang.current_step > gang.resumed_at
            and not names & set(gang.nodes)
            and gang.range not in others
            for gang in status.gangs
        )

    while not resumed():
        assert clock() - began < PROMISED_SECONDS, "the job stands still"
        time.sleep(0.05)
    print(f"resumed after {clock() - began:.1f} s")


def result_without_a_standstill(job: harrow.Job) -> harrow.Result:
    """The machine decides how long that takes, but the job must keep getting further."""
    furthest, reached = -1, time.monotonic()
    while not (status := job.status()).ended:
        if status.steps_done > furthest:
            furthest, reached = status.steps_done, time.monotonic()
        assert time.monotonic() - reached < PROMISED_SECONDS, "the job stands still"
        time.sleep(0.2)
    return job.result(PATIENCE_SECONDS)


def absent(client: harrow.Client) -> set[str]:
    return {node.id for node in client.nodes() if not node.alive}


# Only links over TCP have a thread of their own.
@pytest.mark.parametrize("cluster", [{"tcp_only": True}], indirect=True, ids=["tcp"])
def test_members_with_a_hung_thread_are_left_out_until_it_goes_on(cluster, client):
    problem = strip(10, 200)
    job = submit(client, problem, gang_size=4)
    *_, one, other = gang_with_a_checkpoint(client, job)
    with stopped_thread(one, "compute"), stopped_thread(other, "gang"):
        assert_resumes_without(job, one, other)
        eventually(lambda: absent(client) == {one.id, other.id})
        reply = request(cluster, "GET", "/v1/health", cluster.addresses.index(one.address))
        assert reply.status_code == 503 and "(compute) was stopped" in reply.text
    assert_right(problem, result_without_a_standstill(job))
    eventually(lambda: not absent(client))


def test_a_hung_coordinator_and_a_hung_allocator_lose_their_offices(cluster, client):
    problem = strip(10, 200)
    job = submit(client, problem, gang_size=4)
    gang_with_a_checkpoint(client, job)
    coordinator, allocator = logged(cluster, "coordinating"), logged(cluster, "allocating")
    with stopped_thread(coordinator, "coordinator"), stopped_thread(allocator, "allocator"):
        assert_resumes_without(job, coordinator, allocator)
        solve(client, random_network(0))
        eventually(lambda: sum(node.voter for node in client.nodes()) == 5)
    assert_right(problem, result_without_a_standstill(job))


def test_a_hung_disk_holds_up_neither_its_gang_nor_a_submission(cluster, client):
    problem, small = strip(10, 200), random_network(0)
    job = submit(client, problem, gang_size=4)
    victim = gang_with_a_checkpoint(client, job)[-1]
    scratch = Path(layout_of(cluster, victim)["data"], "store", "scratch")
    with ThreadPoolExecutor() as pool, hung_disk(scratch):
        sent_to_the_victim = pool.submit(submit, cluster.client(victim.id, patience=1), small)
        assert_resumes_without(job, victim)
        with pytest.raises(harrow.Unavailable, match="waited for a disk"):
            sent_to_the_victim.result(PROMISED_SECONDS)
        solve(client, small)
        assert_right(problem, result_without_a_standstill(job))
    eventually(lambda: not absent(client))


def test_a_member_whose_compute_thread_spins_is_left_out_and_withdraws(cluster, client):
    problem = strip(10, 200)
    job = submit(client, problem, gang_size=4)
    victim = gang_with_a_checkpoint(client, job)[-1]
    with spinning_thread(victim, "compute", is_computing) as thread:
        assert_resumes_without(job, victim, clock=lambda: processor_seconds(victim, thread))
        assert logged(cluster, f"node {victim.id}: its compute thread spins")
        eventually(lambda: absent(client) == {victim.id})
    assert_right(problem, result_without_a_standstill(job))
    eventually(lambda: not absent(client))


def test_a_member_that_spins_in_a_wait_is_left_out_and_withdraws(cluster, client):
    """The rule for a stalled gang may find it first, so no reason is demanded."""
    problem = strip(10, 200)
    job = submit(client, problem, gang_size=4)
    victim = gang_with_a_checkpoint(client, job)[-1]
    with spinning_thread(victim, "compute", is_waiting) as thread:
        assert_resumes_without(job, victim, clock=lambda: processor_seconds(victim, thread))
        eventually(lambda: absent(client) == {victim.id})
    assert_right(problem, result_without_a_standstill(job))
    eventually(lambda: not absent(client))


@pytest.mark.parametrize("seconds", [0.5, 3])
def test_steps_between_slow_calls_do_not_keep_a_member_in_its_gang(cluster, client, seconds):
    """Each leaf that it reads is followed by a step, so it is never long without one."""
    problem = strip(10, 200)
    job = submit(client, problem, gang_size=4)
    victim = gang_with_a_checkpoint(client, job)[-1]
    # Only the job's input is slow, or else writing a checkpoint might give the disk away.
    with slow_disk(Path(layout_of(cluster, victim)["data"], "store", "blobs"), victim, seconds):
        assert_resumes_without(job, victim)
        assert logged(cluster, f"node {victim.id}: its disk is too slow")
        assert_right(problem, result_without_a_standstill(job))


@pytest.mark.parametrize("seconds", [0.1, 3])
def test_a_member_whose_disk_crawls_is_left_out(cluster, client, seconds):
    """The coordinator acts, and for that reason, before the node is found hung or silent."""
    vector = np.arange(1.0, 2001)
    # In one slice. Of several, a lagging one would be run twice, and might end the job first.
    whole = {"objective": "flops"}
    client.submit([vector, vector], ["a", "b"], "ab", **whole).result(PATIENCE_SECONDS)
    first_lent = logged(cluster, "coordinating")
    store = Path(layout_of(cluster, first_lent)["data"], "store")
    other = next(node for node in client.nodes() if node.id != first_lent.id)
    with cluster.client(other.id) as elsewhere, slow_disk(store, first_lent, seconds):
        job = elsewhere.submit([vector, vector], ["a", "b"], "ab", **whole)
        assert job.status().slices_total == 1
        result = job.result(PROMISED_SECONDS)
    np.testing.assert_array_equal(result.value, np.outer(vector, vector))
    assert logged(cluster, f"node {first_lent.id}: its disk is too slow")
