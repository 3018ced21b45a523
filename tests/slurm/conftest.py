import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from ..support import eventually, processes_naming
from .mock import BatchJob


@pytest.fixture
def batch(tmp_path: Path) -> Iterator[BatchJob]:
    job = BatchJob(tmp_path)
    yield job
    job.kill()
    disks = tmp_path / "disks"  # Each voter's log has 128 MB.
    eventually(lambda: not processes_naming(disks))
    shutil.rmtree(disks, ignore_errors=True)
