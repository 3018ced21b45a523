"""A checkpoint that takes a shared disk many seconds stops neither its gang nor the ledger."""

import json
import subprocess
import sys

import pytest

from .host import namespaces, slow_disk
from .soak import REPOSITORY


def test_a_save_to_one_slow_disk_counts_and_leaves_room_for_the_ledger():
    if reason := namespaces.why_unavailable() or slow_disk.why_unavailable():
        pytest.skip(reason)
    options = "--nodes 26 --gang 24 --width 11 --disk-rate 25 --checkpoint-seconds 3"
    command = [sys.executable, "-m", "tests.faults.crowded_host", "--checkpoints=1"]
    seen = json.loads(subprocess.check_output(command + options.split(), cwd=REPOSITORY))
    assert seen["checkpoints"] == 1
    assert seen["gang_sizes"] == [24]
    assert not any(seen[name] for name in ("gangs_broken", "saves_failed", "hangs", "outages"))
