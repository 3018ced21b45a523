"""What /proc shows of a node's processes and threads, and the start of a tracer on them."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from . import tracer

WATCH_SECONDS = 0.25


def group_of(pid: int) -> list[int]:
    """A node, and its etcd member if it has one."""
    members = []
    for other in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(other) == pid:
                members.append(other)
    return members


def name_of(thread: int) -> str:
    return _read(f"/proc/{thread}/comm").strip()


def nanoseconds_run(thread: int) -> int:
    return int((_read(f"/proc/{thread}/task/{thread}/schedstat") or "0").split()[0])


def writes_made(pid: int) -> int:
    return int(dict(map(str.split, _read(f"/proc/{pid}/io").splitlines())).get("syscw:", 0))


def busiest_first(ids: Iterable[int], count: Callable[[int], int]) -> list[int]:
    before = {id: count(id) for id in ids}
    time.sleep(WATCH_SECONDS)
    return sorted(before, key=lambda id: before[id] - count(id))


def trace(*arguments: object) -> subprocess.Popen | None:
    """Returns once the tracer holds its victims; or None, if they had ended."""
    command = [sys.executable, "-I", tracer.__file__, *map(str, arguments)]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    if process.stdout.readline():
        return process
    process.communicate()
    return None


def _read(path: str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""
