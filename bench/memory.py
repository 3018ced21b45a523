"""Watches nodes' private memory from outside, as the memory cap defines it."""

import json
import sys
from collections.abc import Iterable
from pathlib import Path
from subprocess import PIPE, Popen

import harrow

SAMPLER = Path(__file__).with_name("sample_memory.py")


def on_this_host(node: harrow.Node) -> bool:
    """Whether the node's pid is that node here. Host names cannot tell: a flag sets them."""
    try:
        command = Path(f"/proc/{node.pid}/cmdline").read_bytes()
    except OSError:
        return False
    return b"\0node\0" in command and node.address.rpartition(":")[0].encode() in command


class MemoryWatch:
    """Samples the nodes on this host while it is entered."""

    def __init__(self, nodes: Iterable[harrow.Node]):
        self.nodes = [node for node in nodes if node.alive and on_this_host(node)]
        self.peaks: list[int] = []  # By node, once left.
        self.samples = 0  # Of each node.

    def __enter__(self) -> "MemoryWatch":
        command = [sys.executable, SAMPLER, *(str(node.pid) for node in self.nodes)]
        # In a session of its own, so that Ctrl-C reaches only us.
        self._sampler = Popen(command, stdin=PIPE, stdout=PIPE, start_new_session=True)
        self._sampler.stdout.readline()
        return self

    def __exit__(self, *exception: object) -> None:
        self.peaks, self.samples = json.loads(self._sampler.communicate()[0])

    def violations(self) -> list[str]:
        return [
            f"node {node.id} reached {peak} bytes, above its cap of {node.memory}"
            for node, peak in zip(self.nodes, self.peaks, strict=True)
            if peak > node.memory
        ]
