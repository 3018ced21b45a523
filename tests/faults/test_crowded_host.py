"""A file that takes a shared disk many seconds stops neither its gang nor the ledger."""

import json
import subprocess
import sys

import pytest

from .host import namespaces, slow_disk
from .soak import REPOSITORY


def on_a_slow_disk(options):
    if reason := namespaces.why_unavailable() or slow_disk.why_unavailable():
        pytest.skip(reason)
    command = [sys.executable, "-m", "tests.faults.crowded_host", "--disk-rate=25"]
    return json.loads(subprocess.check_output(command + options.split(), cwd=REPOSITORY))


def test_large_inputs_and_results_leave_room_for_the_ledger():
    seen = on_a_slow_disk("--nodes 7 --files 64")
    assert not any(seen[name] for name in ("gangs_broken", "hangs", "outages")), seen


def test_a_save_to_one_slow_disk_counts_and_leaves_room_for_the_ledger():
    seen = on_a_slow_disk("--nodes 26 --gang 24 --width 11 --checkpoint-seconds 3 --checkpoints 1")
    assert seen["checkpoints"] == 1
    assert seen["gang_sizes"] == [24]
    assert not any(seen[name] for name in ("gangs_broken", "saves_failed", "hangs", "outages"))
