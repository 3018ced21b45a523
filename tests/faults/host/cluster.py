"""The nodes' processes, started as docs/command-line.md says for a cluster across hosts.

A watch on them writes to the fault log whenever one ends by itself or exceeds its memory cap.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from harrow.command import find_program, flags

from ..api import Api
from ..events import EventLog
from .disk import Disk
from .namespaces import run
from .network import PORT, Network

MEMORY_CAP = 64 << 20
CHECKPOINT_SECONDS = 0.7
# Each node's memory cap and threads.
MIXED_SIZES = [
    (mib << 20, threads)
    for mib, threads in [(64, 1), (96, 3), (64, 2), (64, 1), (80, 2), (64, 1), (160, 4)]
]
VOTERS = 5
SAMPLE_SECONDS = 0.02
STOP_SECONDS = 60
GRACE_SECONDS: float | None = None  # The nodes' default. No save here outlasts STOP_SECONDS.
_PRIVATE_MEMORY = re.compile(rb"Rss(?:Anon|Shmem):\s+(\d+) kB")


class Node:
    def __init__(self, name: str, command: list[str], disk: Disk, log: Path):
        self.name = name
        self.disk = disk
        self.peak_bytes = 0
        self._command = command
        self._log = log
        self._process: subprocess.Popen | None = None
        self._lock = threading.RLock()

    @property
    def pid(self) -> int | None:
        return (process := self._process) and process.pid

    def start(self, *extra: str) -> None:
        with self._lock, self._log.open("a") as log:
            self._process = self._process or subprocess.Popen(
                [*self._command, *extra], stdout=log, stderr=log, start_new_session=True
            )

    def install(self, program: Path) -> None:
        """For its next start."""
        self._command[self._command.index("node") - 1] = str(program)

    @property
    def program(self) -> Path:
        return Path(self._command[self._command.index("node") - 1])

    def restart(self) -> None:
        self.start("--rejoin")

    def signal(self, number: int) -> None:
        """To the node and its etcd member alike."""
        with self._lock, contextlib.suppress(ProcessLookupError):
            if self._process:
                os.killpg(self._process.pid, number)

    def kill(self) -> None:
        with self._lock:
            self.signal(signal.SIGKILL)
            process, self._process = self._process, None
            if process:
                process.wait()
                _wait_for_group(process.pid)
                self._keep_etcd_log()

    def cut_power(self) -> None:
        with self._lock:
            self.signal(signal.SIGSTOP)
            with self.disk.without_power():
                self.kill()

    def terminate(self, notice: float = STOP_SECONDS) -> int | None:
        """As a service manager stops it. Returns its exit code, or None if it had to be killed."""
        with self._lock:
            code = None
            if self._process:
                self._process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    code = self._process.wait(notice)
            self.kill()
            return code

    def exit_code(self) -> int | None:
        """Of a node that we did not kill."""
        with self._lock:
            return self._process and self._process.poll()

    def restart_after_crash(self) -> None:
        with self._lock:
            if self._process:
                self.kill()
                self.restart()

    def sample_memory(self) -> None:
        with contextlib.suppress(OSError):
            status = Path(f"/proc/{self.pid}/status").read_bytes()
            private = sum(int(kib) << 10 for kib in _PRIVATE_MEMORY.findall(status))
            self.peak_bytes = max(self.peak_bytes, private)

    def _keep_etcd_log(self) -> None:
        with contextlib.suppress(OSError), self._log.with_suffix(".etcd.log").open("ab") as kept:
            for file in self.disk.data.glob("ledger/**/etcd.log"):
                with file.open("rb") as source:
                    shutil.copyfileobj(source, kept)


class Cluster:
    def __init__(
        self,
        folder: Path,
        sizes: list[tuple[int, int]],
        log: EventLog,
        disk_type: type[Disk] = Disk,
        nodes_per_host: int = 1,
        racks: int = 0,
    ):
        """`sizes` has each node's memory cap and threads."""
        self._disk_type = disk_type
        self._sizes = {f"n{number}": size for number, size in enumerate(sizes)}
        self.caps = {name: cap for name, (cap, _) in self._sizes.items()}
        names = list(self._sizes)
        # The first host takes what is left over, since the first rack does too.
        self.hosts = {
            name: names[at + (len(names) - 1 - at) % nodes_per_host]
            for at, name in enumerate(names)
        }
        hosts = sorted(set(self.hosts.values()))
        self.racks = {
            name: f"r{hosts.index(host) * racks // len(hosts)}" if racks else None
            for name, host in self.hosts.items()
        }
        self.network = Network(names)
        self.certificates = folder / "certificates"
        command = [find_program(), "certificates", self.certificates]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.token_file = self.certificates / "admin.token"
        addresses = {name: f"{ip}:{PORT}" for name, ip in self.network.ips.items()}
        self.api = Api(
            addresses, self.token_file.read_text().strip(), str(self.certificates / "ca.pem")
        )

        self._disks = folder / "disks"
        self._disks.mkdir()
        run("mount", "-t", "tmpfs", "tmpfs", self._disks)
        self.nodes = {name: self._make_node(name, folder / f"{name}.log") for name in names}
        self.folders = {name: node.disk.data for name, node in self.nodes.items()}
        self._log = log
        self._stopped = threading.Event()
        self._watch = threading.Thread(target=self._watch_nodes, daemon=True)

    def __enter__(self) -> "Cluster":
        self._log.write(
            "settings", checkpoint_seconds=CHECKPOINT_SECONDS, caps=self.caps, racks=self.racks
        )
        for node in self.nodes.values():
            node.start()
        self._watch.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stopped.set()
        self._watch.join()
        for node in self.nodes.values():
            self._log.write(
                "memory", node=node.name, peak=node.peak_bytes, cap=self.caps[node.name]
            )
            node.kill()

    def _make_node(self, name: str, log: Path) -> Node:
        disk = self._disk_type(self._disks / name, self._disks / f"{name}.old")
        cap, threads = self._sizes[name]
        options = flags(
            id=name,
            host=self.hosts[name],
            rack=self.racks[name],
            address=self.api.addresses[name],
            voters=",".join(list(self.api.addresses.values())[:VOTERS]),
            data=disk.data,
            memory=cap,
            threads=threads,
            checkpoint_seconds=CHECKPOINT_SECONDS,
            grace_seconds=GRACE_SECONDS,
            certificates=self.certificates,
        )
        return Node(name, self.network.inside(name, [find_program(), "node", *options]), disk, log)

    def _watch_nodes(self) -> None:
        while not self._stopped.wait(SAMPLE_SECONDS):
            for node in self.nodes.values():
                node.sample_memory()
                if (code := node.exit_code()) is not None:
                    self._log.write("crash", node=node.name, code=code)
                    time.sleep(1)  # As a service manager would.
                    node.restart_after_crash()


def _wait_for_group(group: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        while True:
            os.killpg(group, signal.SIGKILL)
            time.sleep(0.005)
