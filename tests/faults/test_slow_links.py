"""Bulk data never starves the reports, leases and votes that share its links."""

import json
import re
import subprocess
import sys

import pytest

from .host.namespaces import isolated, why_unavailable
from .soak import REPOSITORY

ALARMS = re.compile(r" broke at step |removing the ledger's member|lease")


def test_a_job_that_fills_slow_links_breaks_no_gang_and_unseats_no_voter(tmp_path):
    if reason := why_unavailable():
        pytest.skip(reason)
    command = isolated([sys.executable, "-m", "tests.faults.slow_links", str(tmp_path)])
    seen = json.loads(subprocess.check_output(command, cwd=REPOSITORY))

    logs = "".join(log.read_text() for log in tmp_path.glob("n?.log"))
    assert not [line for line in logs.splitlines() if ALARMS.search(line)]
    assert seen["state_on_slow_links"] == "running"
    assert seen["voters"][0] == seen["voters"][1]
    assert seen["error"] < 1e-10
