"""A cluster from `harrow up`, with the handles that the driver and its faults expect.

Its nodes share loopback and a real disk, so there are no faults of links and no full disks.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import harrow
from bench.memory import MemoryWatch

from ..api import Api
from ..events import EventLog
from ..host.cluster import SAMPLE_SECONDS, Node
from ..host.disk import Disk
from ..host.processes import group_of

ROLL_CALL_SECONDS = 1


class PlainDisk(Disk):
    def __init__(self, data: Path):
        self.data, self.store, self._old_copy = data, data / "store", data.with_suffix(".old")

    def wipe(self) -> None:
        shutil.rmtree(self.data)
        self.data.mkdir()


class AdoptedNode(Node):
    """Its first process is not our child, so it is known only by its pid."""

    def __init__(self, entry: dict):
        super().__init__(
            entry["id"], entry["command"], PlainDisk(Path(entry["data"])), Path(entry["log"])
        )
        self._pid: int | None = int(Path(entry["pid_file"]).read_text())

    @property
    def pid(self) -> int | None:
        return self._pid

    @property
    def was_restarted(self) -> bool:
        return self._process is not None

    def restart(self) -> None:
        with self._lock, self._log.open("a") as log:
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log, process_group=0)
            self._pid = self._process.pid

    def signal(self, number: int) -> None:
        with self._lock, contextlib.suppress(ProcessLookupError):
            if self._pid:
                os.killpg(self._pid, number)

    def kill(self) -> None:
        with self._lock:
            self.signal(signal.SIGKILL)
            while self._pid and _group_runs(self._pid):
                time.sleep(0.05)
            self._pid = None

    def has_crashed(self) -> bool:
        with self._lock:
            return bool(self._pid) and _group_of_running(self._pid) is None


class NightCluster:
    """Writes crashes and peaks of memory to the fault log, and leaves the logs in `folder`."""

    def __init__(self, local: harrow.LocalCluster, folder: Path, log: EventLog):
        entries = local.layout["nodes"]
        self.api = Api(
            {entry["id"]: entry["address"] for entry in entries}, local.token, local.ca_file
        )
        self.nodes = {entry["id"]: AdoptedNode(entry) for entry in entries}
        self.folders = {name: node.disk.data for name, node in self.nodes.items()}
        self.racks = dict.fromkeys(self.nodes)
        for entry in entries:
            os.link(entry["log"], folder / f"{entry['id']}.log")
        with local.client() as client:
            self._first_lives = MemoryWatch(client.nodes())
        self.caps = {node.id: node.memory for node in self._first_lives.nodes}
        self._log = log
        self._stopped = threading.Event()
        self._watch = threading.Thread(target=self._watch_nodes, daemon=True)

    def __enter__(self) -> "NightCluster":
        self._first_lives.__enter__()
        self._watch.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stopped.set()
        self._watch.join()
        self._first_lives.__exit__()
        for listed, peak in zip(self._first_lives.nodes, self._first_lives.peaks, strict=True):
            peak = max(peak, self.nodes[listed.id].peak_bytes)
            self._log.write("memory", node=listed.id, peak=peak, cap=listed.memory)

    def _watch_nodes(self) -> None:
        next_roll_call = 0.0
        while not self._stopped.wait(SAMPLE_SECONDS):
            for node in self.nodes.values():
                if node.was_restarted:
                    node.sample_memory()
            if time.monotonic() > next_roll_call:
                self._restart_the_crashed()
                next_roll_call = time.monotonic() + ROLL_CALL_SECONDS

    def _restart_the_crashed(self) -> None:
        for node in self.nodes.values():
            if node.has_crashed():
                self._log.write("crash", node=node.name, code="unknown")
                node.kill()
                node.restart()


def _group_of_running(pid: int | str) -> int | None:
    """None for a process that has ended, even if nobody has reaped it."""
    try:
        state, _, group = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:3]
        ended = state == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 1
    except (OSError, ValueError):
        return None
    return None if ended else int(group)


def _group_runs(group: int) -> bool:
    return any(_group_of_running(pid) == group for pid in group_of(group))
