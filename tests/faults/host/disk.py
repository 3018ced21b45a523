"""A node's disk: small mounts of its own, and what can go wrong with them.

A `Disk` is in memory, so nothing is lost for want of an fsync. An `ImageDisk` loses that.
"""

import contextlib
import fcntl
import os
import random
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from .namespaces import run

SIZE = "2g"
PAGE_BYTES = 4096
BALLAST = ".ballast"
# A copy fails if a running node removes a file meanwhile.
COPY_TRIES = 3
# A write-ahead log is mostly room set aside. Damage beyond this would seldom touch a record.
DAMAGED_PREFIX_BYTES = 1 << 20
# mount would repeat the options that it finds, and in a user namespace their uid means nothing.
_REMOUNT = ["mount", "--options-mode", "ignore", "-o"]
_EXT4_SHUT_DOWN, _WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


class Disk:
    def __init__(self, data: Path, old_copy: Path):
        self.data = data
        # Mounted apart, so that every store can be full while the ledger goes on.
        self.store = data / "store"
        self._old_copy = old_copy
        self._make()

    def _make(self) -> None:
        for mount in (self.data, self.store):
            mount.mkdir(parents=True)
            run("mount", "-t", "tmpfs", "-o", f"size={SIZE}", "tmpfs", mount)

    def without_power(self) -> contextlib.AbstractContextManager:
        """Kill the node inside this."""
        return contextlib.nullcontext()

    def remember(self) -> None:
        """Keeps what `roll_back` will bring back."""
        for tries_left in reversed(range(COPY_TRIES)):
            shutil.rmtree(self._old_copy, ignore_errors=True)
            try:
                run("cp", "-a", "--sparse=always", self.data, self._old_copy)
                return
            except subprocess.CalledProcessError:
                if not tries_left:
                    raise

    def put_back_copy(self) -> None:
        self.wipe()
        run("cp", "-a", "--sparse=always", f"{self._old_copy}/.", self.data)

    def roll_back(self) -> None:
        self.put_back_copy()
        # As after a block snapshot, nothing tells the node that its disk is old.
        (self.data / "ledger" / "birthmark").unlink(missing_ok=True)

    def wipe(self) -> None:
        for entry in [*self.data.iterdir(), *self.store.iterdir()]:
            if entry.is_file():
                entry.unlink()
            elif entry != self.store:
                shutil.rmtree(entry)

    def corrupt(self, folder: Path, share: float, rng: random.Random) -> list[str]:
        """Flips bits in, or truncates, this share of the files. Returns their names."""
        files = sorted(Path(root, name) for root, _, names in os.walk(folder) for name in names)
        files = [file for file in files if rng.random() < share]
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                _damage(file, rng)
        return [str(file.relative_to(self.data)) for file in files]

    def scramble_ledger(self, rng: random.Random) -> None:
        """Flips a bit in about every fourth page of etcd's database, which has no checksums."""
        for path in self.data.glob("ledger/**/snap/db"):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                size = len(file.read().rstrip(b"\0"))
                _flip_bits(file, size, size // (4 * PAGE_BYTES) + 1, rng)

    def fill(self, mount: Path) -> None:
        """Shrinks the mount to about what it holds, and takes the rest."""
        self.leave_room(mount, 1 << 20)
        with (mount / BALLAST).open("wb", buffering=0) as ballast, contextlib.suppress(OSError):
            while True:
                ballast.write(bytes(PAGE_BYTES))

    def leave_room(self, mount: Path, room: int) -> None:
        while not _resize(mount, shutil.disk_usage(mount).used + room):
            continue

    def make_room(self, mount: Path) -> None:
        (mount / BALLAST).unlink(missing_ok=True)
        run(*_REMOUNT, f"remount,size={SIZE}", mount)


class ImageDisk(Disk):
    """An ext4 image, which forgets at a power cut what was not synced. It needs root, and can be
    neither filled nor shrunk."""

    def _make(self) -> None:
        self._image = self.data.with_suffix(".image")
        self.data.mkdir(parents=True)
        run("truncate", "--size", SIZE, self._image)
        run("mkfs.ext4", "-q", self._image)
        self._mount()

    def _mount(self) -> None:
        run("mount", "-o", "loop,commit=600", self._image, self.data)  # Seldom syncs by itself.

    @contextlib.contextmanager
    def without_power(self) -> Iterator[None]:
        descriptor = os.open(self.data, os.O_RDONLY)
        fcntl.ioctl(descriptor, _EXT4_SHUT_DOWN, _WITHOUT_FLUSHING)
        os.close(descriptor)
        yield
        while subprocess.run(["umount", self.data], capture_output=True).returncode:
            time.sleep(0.02)  # The recorder is reading a file.
        self._mount()


def _resize(mount: Path, size: int) -> bool:
    """Fails if the node has meanwhile written more than that."""
    command = [*_REMOUNT, f"remount,size={size}", mount]
    return subprocess.run(command, capture_output=True).returncode == 0


def _damage(path: Path, rng: random.Random) -> None:
    with path.open("r+b") as file:
        size = os.fstat(file.fileno()).st_size
        if path.suffix == ".wal":
            size = len(file.read(DAMAGED_PREFIX_BYTES).rstrip(b"\0"))
        if size and rng.random() < 0.15:
            file.truncate(rng.randrange(size))
        else:
            _flip_bits(file, size, rng.choice([1, 1, 8]), rng)


def _flip_bits(file: BinaryIO, size: int, count: int, rng: random.Random) -> None:
    for _ in range(count if size else 0):
        offset = rng.randrange(size)
        for byte in os.pread(file.fileno(), 1, offset):
            os.pwrite(file.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), offset)
