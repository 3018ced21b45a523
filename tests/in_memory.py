"""Keeps the tests that write most off the disk, where they would slow every ledger beside them.

See journal/bugs/N1482-saves-took-most-of-the-time.md.
"""

import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

# Their clusters save gigabytes, as fast as any disk takes them.
FILES_THAT_WRITE_MOST = {
    "test_care",
    "test_joining_and_draining",
    "test_large_members",
    "test_long_operations",
    "test_uneven_nodes",
}
MEMORY = "/dev/shm"
PLENTY = 16 << 30


def has_plenty_of_memory() -> bool:
    available = Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]
    if int(available) << 10 < 2 * PLENTY or not os.access(MEMORY, os.W_OK):
        return False
    return shutil.disk_usage(MEMORY).free >= PLENTY


@pytest.fixture(scope="module", autouse=True)
def spare_the_disk(request: pytest.FixtureRequest) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        if request.path.stem in FILES_THAT_WRITE_MOST and has_plenty_of_memory():
            request.getfixturevalue("tmp_path_factory").getbasetemp()  # That stays on the disk.
            patch.setattr(tempfile, "tempdir", MEMORY)
        yield
