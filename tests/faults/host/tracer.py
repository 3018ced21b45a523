"""Holds back threads of a running node with ptrace, as a process of its own. To end it is to heal.

A held thread keeps its locks and sockets, and the node's other threads run on. Unlike one that
waits for a real disk, it can be killed.
"""

import argparse
import contextlib
import ctypes
import math
import os
import platform
import signal
import struct
import time
from pathlib import Path

SEIZE, INTERRUPT, LISTEN, SYSCALL, GET_SYSCALL_INFO = 0x4206, 0x4207, 0x4208, 24, 0x420E
# Marks stops at calls, and follows fork, vfork, clone and exec.
FOLLOW_ALL = 0x1F
STOP_AT_A_CALL, EVENT_STOP, ENTERING, ALL_THREADS = signal.SIGTRAP | 0x80, 128, 1, 0x40000000
CALL_INFO = struct.Struct("B23xQ6Q")
# By processor: calls that take a descriptor first, a path first, and a descriptor then a path.
# They read, write, sync, truncate, list, open, look up, make, rename and remove.
DISK_CALLS = {
    "x86_64": (
        {0, 1, 17, 18, 19, 20, 74, 75, 77, 217, 277, 285, 295, 296, 306},
        {2, 4, 6, 82, 83, 84, 86, 87, 137},
        {257, 258, 262, 263, 264, 316, 332},
    ),
    "aarch64": (
        {46, 47, 61, 63, 64, 65, 66, 67, 68, 69, 70, 82, 83, 84, 267},
        {43},
        {34, 35, 38, 56, 79, 276, 291},
    ),
}

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def threads_of(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        return sorted(map(int, os.listdir(f"/proc/{pid}/task")))
    return []


def hang_thread(thread: int) -> None:
    if _seize(thread, 0):
        print("holding", flush=True)
        # Were its death not collected here, its parent would never hear of it.
        with contextlib.suppress(ChildProcessError):
            while True:
                os.waitpid(-1, ALL_THREADS)


class SlowDisk:
    """Each call on a file in the folder waits first, in these processes and all that they start.

    Their other calls are stopped for a moment too. Files that are mapped into memory stay fast.
    """

    def __init__(self, folder: Path, seconds: float):
        self._folder = os.fsencode(folder)
        self._seconds = seconds
        self._due: dict[int, float] = {}  # By thread, earliest first.

    def run(self, pids: list[int]) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD})
        # Again, for threads that were started by one that was not yet seized.
        while [thread for pid in pids for thread in threads_of(pid) if _seize(thread, FOLLOW_ALL)]:
            print("holding", flush=True)
        with contextlib.suppress(ChildProcessError):
            while True:
                wait = self._release_those_due()
                thread, status = os.waitpid(-1, ALL_THREADS | os.WNOHANG)
                if not thread:
                    signal.sigtimedwait({signal.SIGCHLD}, min(wait, 1))
                elif os.WIFSTOPPED(status):
                    self._judge_stop(thread, os.WSTOPSIG(status), status >> 16)

    def _release_those_due(self) -> float:
        """Returns the seconds until the next is."""
        for thread, due in list(self._due.items()):
            if (wait := due - time.monotonic()) > 0:
                return wait
            del self._due[thread]
            ptrace(SYSCALL, thread, 0, 0)
        return math.inf

    def _judge_stop(self, thread: int, number: int, event: int) -> None:
        if number == STOP_AT_A_CALL and self._enters_the_disk(thread):
            self._due[thread] = time.monotonic() + self._seconds
        elif event == EVENT_STOP and number != signal.SIGTRAP:
            ptrace(LISTEN, thread, 0, 0)  # Someone has paused the process.
        else:
            ptrace(SYSCALL, thread, 0, 0 if event or number == STOP_AT_A_CALL else number)

    def _enters_the_disk(self, thread: int) -> bool:
        info = ctypes.create_string_buffer(CALL_INFO.size)
        ptrace(GET_SYSCALL_INFO, thread, CALL_INFO.size, info)
        stage, call, first, second, *_ = CALL_INFO.unpack(info)
        by_descriptor, by_path, by_both = DISK_CALLS[platform.machine()]
        if stage != ENTERING:
            return False
        with contextlib.suppress(OSError, OverflowError):
            if call in by_path:
                return self._is_path_inside(thread, first)
            if call in by_both and self._is_path_inside(thread, second):
                return True
            if call in by_descriptor or call in by_both:
                return os.readlink(b"/proc/%d/fd/%d" % (thread, first)).startswith(self._folder)
        return False

    def _is_path_inside(self, thread: int, address: int) -> bool:
        with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
            return os.pread(memory.fileno(), len(self._folder), address) == self._folder


def _seize(thread: int, options: int) -> bool:
    return ptrace(SEIZE, thread, 0, options) == 0 and ptrace(INTERRUPT, thread, 0, 0) == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", type=int, nargs="+", help="one thread; or with --disk, processes")
    parser.add_argument("--disk", type=Path, help="the folder that is slow")
    parser.add_argument("--seconds", type=float, default=math.inf, help="for each call on it")
    arguments = parser.parse_args()
    if arguments.disk:
        SlowDisk(arguments.disk, arguments.seconds).run(arguments.ids)
    else:
        hang_thread(arguments.ids[0])


if __name__ == "__main__":
    main()
