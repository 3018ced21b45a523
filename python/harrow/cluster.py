"""A whole cluster on this host, for trying things out and for tests."""

import contextlib
import json
import os
import shutil
import tempfile
import weakref
from pathlib import Path
from typing import Any

from . import command
from .client.client import Client, connect


class LocalCluster:
    """Starts `nodes` processes that may each use `memory`, and returns when all are ready.

    The cluster stops when it is closed, or when this process ends in any way. Its data is then
    removed, unless it is never closed and `harrow down` has stopped it before, and kept that.

    Args:
        nodes: At least five.
        memory: Each node's cap, such as "128MiB", or in bytes.
        checkpoint_seconds: By default the interval follows from the cost of a checkpoint.
        racks: Divides the nodes, in their order, into this many racks, to try the loss of one.
        threads: For computing, on each node.
        cores: That the nodes share, which limits how many work at once. By default this host's.
        disk: Each node's disk budget, such as "10GiB".
        queue_limit: Submissions wait while this many jobs are unfinished (1,000).
        instant_flops: A job of up to this many (1e9) is contracted by the node that receives it.
        directory: For the nodes' disks and logs. By default a temporary one.
        core_flops, network_rate, disk_rate: Per second. They take the place of measured rates.
        max_flops: Holds each thread to this many a second, so that a small job lasts.
        tls: Speak only TLS, as a cluster across hosts must. Every client then needs `ca_file`.
        tcp_only: The nodes talk as if they were on separate hosts, encryption included.
        allow_http: Serve curl and browsers without TLS. Unsafe if other users share the host.
    """

    def __init__(
        self,
        nodes: int = 5,
        memory: str | int = "256MiB",
        *,
        checkpoint_seconds: float | None = None,
        racks: int | None = None,
        threads: int | None = None,
        cores: int | None = None,
        disk: str | int | None = None,
        queue_limit: int | None = None,
        instant_flops: float | None = None,
        directory: str | Path | None = None,
        core_flops: float | None = None,
        network_rate: float | None = None,
        disk_rate: float | None = None,
        max_flops: float | None = None,
        # These three are off because the first two only cost time, and the last can leak a token.
        # journal/bugs/F11-token-to-an-unverified-server.md says when to turn each on.
        tls: bool = False,
        tcp_only: bool = False,
        allow_http: bool = False,
    ):
        temporary = None
        if not directory:
            directory = temporary = tempfile.mkdtemp(prefix="harrow-cluster-")
        self.directory = Path(directory).absolute()
        flags = command.flags(
            nodes=nodes,
            memory=memory,
            checkpoint_seconds=checkpoint_seconds,
            racks=racks,
            threads=threads,
            cores=cores,
            disk=disk,
            core_flops=core_flops,
            network_rate=network_rate,
            disk_rate=disk_rate,
            max_flops=max_flops,
            queue_limit=queue_limit,
            instant_flops=instant_flops,
            parent=os.getpid(),
        )
        switches = {"--tls": tls, "--tcp-only": tcp_only, "--allow-http": allow_http}
        flags += [switch for switch, is_on in switches.items() if is_on]
        try:
            #: The content of cluster.json: each node's address, folder, log and command.
            self.layout: dict[str, Any] = command.report("up", "--dir", self.directory, *flags)
        except BaseException:
            if temporary:
                shutil.rmtree(temporary, ignore_errors=True)
            raise
        self.addresses: list[str] = self.layout["addresses"]
        self.token: str = Path(self.layout["token_file"]).read_text().strip()
        self.ca_file: str = self.layout.get("ca_file", "")
        self._speaks_only_tls = tls
        # At exit, not when this object is collected: `LocalCluster().client()` must go on working.
        self._stop = weakref.finalize(
            LocalCluster, _take_down, os.getpid(), self.directory, self.addresses[0], temporary
        )

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"LocalCluster({len(self.addresses)} nodes in {self.directory})"

    def client(self, node: str | None = None, **options: Any) -> Client:
        """A client with the administrator's token. Given a `node`'s id, it talks to no other."""
        options.setdefault("ca_file", self.ca_file if self._speaks_only_tls else "")
        if node is None:
            return connect(self.addresses, self.token, **options)
        address = {entry["id"]: entry["address"] for entry in self.layout["nodes"]}[node]
        return connect(address, self.token, pinned=True, **options)

    def close(self) -> None:
        """Ends every process of the cluster, and removes its jobs and results."""
        if pending := self._stop.detach():
            _, take_down, arguments, _ = pending
            take_down(*arguments, closing=True)


def _is_watched(directory: Path) -> bool:
    """Whether the process that `up --parent` left is still there. Any `down` ends it."""
    ending = os.fsencode(f"\0{directory.resolve()}\0--after\0{os.getpid()}\0")
    for file in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (file / "cmdline").read_bytes().endswith(ending):
                return True
    return False


def _take_down(
    owner: int, directory: Path, first_address: str, temporary: str | None, closing: bool = False
) -> None:
    if os.getpid() != owner:  # A forked child inherits the object, but not the cluster.
        return
    if not directory.exists() and not _is_watched(directory):  # `harrow down` has removed it.
        return
    with contextlib.suppress(OSError, ValueError):  # `down` says what is wrong with the folder.
        if json.loads((directory / "cluster.json").read_text())["addresses"][0] != first_address:
            return  # Ours was taken down by other means, and this is a later one.
        if not closing and not _is_watched(directory):  # Its user has asked to keep the data.
            command.run("down", "--dir", directory, "--keep-data")
            return
    command.run("down", "--dir", directory, "--discard")
    if temporary:
        shutil.rmtree(temporary, ignore_errors=True)
