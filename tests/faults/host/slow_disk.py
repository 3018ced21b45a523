"""A file system on a block device that really is slow: all writers share one queue and one rate."""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from .namespaces import require_isolation, run


def why_unavailable() -> str | None:
    devices = all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control"))
    if os.geteuid() == 0 and devices and shutil.which("nbdkit") and shutil.which("nbdfuse"):
        return None
    return "a slow disk needs root, FUSE, loop devices, nbdkit and nbdfuse"


@contextlib.contextmanager
def slow_disk(folder: Path, megabytes_a_second: float) -> Iterator[Path]:
    """Mounts it under `folder`. Its blocks are kept in memory."""
    require_isolation()
    image, mount, ready = folder / "device" / "image", folder / "disk", folder / "ready"
    image.parent.mkdir()
    mount.mkdir()
    server = ["nbdkit", "-s", "--filter=rate", "memory", "64G", "burstiness=0.05"]
    rate = f"rate={round(8e6 * megabytes_a_second)}"
    with subprocess.Popen(["nbdfuse", "-P", ready, image, "--command", *server, rate]) as device:
        try:
            while not ready.exists():
                assert device.poll() is None, "nbdfuse has ended"
                time.sleep(0.05)
            run("mkfs.ext4", "-q", "-E", "lazy_itable_init,lazy_journal_init,nodiscard", image)
            attach = ["losetup", "--find", "--show", "--direct-io=on", image]
            loop = subprocess.check_output(attach, text=True).strip()
            try:
                run("mount", "-o", "noinit_itable", loop, mount)
            finally:
                run("losetup", "--detach", loop)  # It stays for as long as it is mounted.
            yield mount
        finally:
            device.kill()
            subprocess.run(["umount", "--lazy", "--quiet", mount, image.parent])
