"""Watches nodes' private memory from outside, as the memory cap defines it."""

import multiprocessing
import os
import re
import time
from collections.abc import Iterable
from multiprocessing.connection import Connection
from pathlib import Path

import harrow

SAMPLE_SECONDS = 0.01
# Of one core. With hundreds of nodes, samples are spaced out to keep within it.
LARGEST_SHARE_OF_TIME = 0.25

_PRIVATE_KIB = re.compile(rb"Rss(?:Anon|Shmem):\s*(\d+)")


def on_this_host(node: harrow.Node) -> bool:
    """Whether the node's pid is that node here. Host names cannot tell: a flag sets them."""
    try:
        command = Path(f"/proc/{node.pid}/cmdline").read_bytes()
    except OSError:
        return False
    return b"\0node\0" in command and node.address.rpartition(":")[0].encode() in command


def private_bytes(pid: int) -> int:
    """RssAnon + RssShmem, or 0 for a process that has ended."""
    try:
        with open(f"/proc/{pid}/status", "rb", buffering=0) as file:
            return 1024 * sum(map(int, _PRIVATE_KIB.findall(file.read(4096))))
    except OSError:
        return 0


class MemoryWatch:
    """Samples the nodes on this host while it is entered, from a process of its own."""

    def __init__(self, nodes: Iterable[harrow.Node]):
        self.nodes = [node for node in nodes if node.alive and on_this_host(node)]
        self.peaks: list[int] = []  # By node, once left.
        self.samples = 0  # Of each node.

    def __enter__(self) -> "MemoryWatch":
        context = multiprocessing.get_context("spawn")
        self._pipe, other_end = context.Pipe()
        pids = [node.pid for node in self.nodes]
        self._process = context.Process(target=_sample, args=(pids, other_end), daemon=True)
        self._process.start()
        other_end.close()
        self._pipe.recv()
        return self

    def __exit__(self, *exception: object) -> None:
        self._pipe.send("stop")
        self.peaks, self.samples = self._pipe.recv()
        self._process.join()

    def violations(self) -> list[str]:
        return [
            f"node {node.id} reached {peak} bytes, above its cap of {node.memory}"
            for node, peak in zip(self.nodes, self.peaks, strict=True)
            if peak > node.memory
        ]


def _sample(pids: list[int], pipe: Connection) -> None:
    os.setsid()  # Ctrl-C is for our parent, which then asks for the peaks.
    peaks, samples, pause = [0] * len(pids), 0, 0.0
    pipe.send("started")
    while not pipe.poll(pause):
        started = time.process_time()
        peaks = [max(peak, private_bytes(pid)) for peak, pid in zip(peaks, pids, strict=True)]
        samples += 1
        spent = time.process_time() - started
        pause = max(SAMPLE_SECONDS, spent / LARGEST_SHARE_OF_TIME - spent)
    pipe.send((peaks, samples))
