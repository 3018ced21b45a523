"""The released Python clients against our nodes. Format 9's works, and format 8's is refused."""

import json
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from . import calls
from .support import PATIENCE_SECONDS, environment_for

PROGRAM = """
import json, sys
folder, expression = sys.argv[1:]
sys.meta_path[:] = [one for one in sys.meta_path if "editable" not in type(one).__module__]
sys.path.insert(0, folder)
import numpy as np, harrow
assert harrow.__file__.startswith(folder)
client = harrow.connect()
try:
    print(json.dumps(np.real(eval(expression).value).tolist()))
except harrow.Refused as refusal:
    print(json.dumps(f"refused: {refusal}"))
"""
SUBMISSION = "harrow.contract([np.ones((400, 400))] * 2, ['ij', 'ij'], client=client)"


@pytest.fixture
def in_format(cluster, tmp_path):
    def outcome(number, expression):
        with tarfile.open(Path(__file__).parent / f"releases/client-{number}.tar.xz") as archive:
            archive.extractall(tmp_path)
        command = [sys.executable, "-c", PROGRAM, tmp_path, expression]
        environment = environment_for(cluster)
        return json.loads(
            subprocess.check_output(command, env=environment, timeout=PATIENCE_SECONDS)
        )

    return outcome


def test_format_9s_client_submits_and_picks_up(client, in_format):
    assert in_format(9, SUBMISSION) == 160_000
    means = calls.make(client, "evolve", "means for format 9")
    assert calls.is_same(in_format(9, "client.job('means for format 9').result()"), means)
    calls.make(client, "batch, restored", "parts for format 9")
    assert "only parts" in in_format(9, "client.job('parts for format 9').result()")


def test_format_8s_client_cannot_submit(in_format):
    assert "too old" in in_format(8, SUBMISSION)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: it reads just as format 9's does"
)
def test_nor_pick_up_a_sweep(client, in_format):
    calls.make(client, "echo", "echo for format 8")
    assert "too old" in str(in_format(8, "client.job('echo for format 8').result()"))
