"""The released Python clients against our nodes. Format 9's works, and format 8's is refused."""

import json
import subprocess
import sys
import tarfile
import uuid
from pathlib import Path

import numpy as np
import pytest

import harrow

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


def circuit(gates):
    start = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2];'
    return start + "".join(f"rx(0.{k + 1}) q[0]; cx q[0], q[1]; h q[1];" for k in range(gates // 2))


def known(call, reason):
    mark = pytest.mark.xfail(strict=True, raises=harrow.Refused, reason=f"a known issue: {reason}")
    return pytest.param(call, marks=mark)


ROW = "harrow.transfer([np.array([[2, 1], [0.5, 3]])], ['ab'], ['a'], ['b'])"
ROWS = "np.array([[1, 2, 3], [4, 5, 6], [1, 3e-12, -1]]), np.full((3, 3), 0.3)"
SCAN = "[np.arange(1.0, 9).reshape(2, 2, 2)] * 10, [('b', i, (i + 1) % 10) for i in range(10)], 'b'"
THREE = "__import__('quimb.tensor').tensor.Tensor(3.0).as_network()"
HUGE = f"(network := {THREE}, setattr(network, 'exponent', 600.7))[0]"
WITHOUT_CLIENT = "{name: options[name] for name in ('idempotency_key', 'owner')}"
CIRCUITS = {"SHORT": circuit(4), "LONG": circuit(100)}


@pytest.mark.parametrize(
    "call",
    [
        "harrow.evolve('00', SHORT, 3, {0: 'Z', 1: 'X'}, **options)",
        "harrow.echo('00', SHORT, 0, **options)",
        "harrow.amplitude(SHORT, '00', **options)",
        f"{ROW}.powers([np.ones(2)], [np.ones(2)], [4], **options)",
        f"harrow.contract([{ROWS}], ['bi', 'bi'], 'b', **options)",
        known("harrow.amplitude(LONG, '00', **options)", "its gates are rounded differently"),
        f"harrow.contract({SCAN}, precision='wide', **options)",
        f"options['client'].submit({SCAN}, precision='wide', **{WITHOUT_CLIENT}).result()",
        f"harrow.contract({HUGE}, **options) / 1e300 / 1e300",
        f"harrow.contract({HUGE}, precision='wide', **options) / 1e300 / 1e300",
    ],
    ids=[
        *("evolve", "no step", "amplitude", "one length", "restored", "long circuit"),
        *("wide scan", "submitted wide scan", "exponent", "wide exponent"),
    ],
)
def test_a_key_of_format_9s_client_finds_its_jobs(client, in_format, call):
    keys = dict.fromkeys(["idempotency_key", "owner"], uuid.uuid4().hex)
    given = f"{CIRCUITS!r} | dict(harrow=harrow, np=np, options=dict(client=client, **{keys!r}))"
    theirs = in_format(9, f"eval({call!r}, {given})")
    jobs = [job.id for job in client.jobs(owner=keys["owner"])]
    options = keys | {"client": client}
    ours = eval(call, CIRCUITS | {"harrow": harrow, "np": np, "options": options})
    assert np.allclose(np.real(ours.value), theirs, 1e-12, 1e-14)
    assert [job.id for job in client.jobs(owner=keys["owner"])] == jobs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it asks for doubles")
def test_format_9s_contract_finds_the_batch_of_its_submit(in_format):
    batch = f"[{ROWS}], ['bi', 'bi'], 'b', idempotency_key='submitted by format 9'"
    both = f"(client.submit({batch}), harrow.contract({batch}, client=client))[1]"
    assert "refused" not in str(in_format(9, both))


def test_format_8s_client_cannot_submit(in_format):
    assert "too old" in in_format(8, SUBMISSION)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: it reads just as format 9's does"
)
def test_nor_pick_up_a_sweep(client, in_format):
    calls.make(client, "echo", "echo for format 8")
    assert "too old" in str(in_format(8, "client.job('echo for format 8').result()"))
