from collections.abc import Iterator
from pathlib import Path

import pytest

from .mock import BatchJob


@pytest.fixture
def batch(tmp_path: Path) -> Iterator[BatchJob]:
    job = BatchJob(tmp_path)
    yield job
    job.kill()
