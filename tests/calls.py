"""One small call of every kind, and a check that its name and ids never give another answer."""

import json
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow

from .support import PATIENCE_SECONDS, request, run_command

STEP = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; rx(0.3) q[0]; cx q[0], q[1]; ry(1) q[1];'
MATRIX = np.array([[2.0, 1], [0.5, 3]])
ENDS = [np.array([1.0, 2])]
RING = [(site, (site + 1) % 20) for site in range(20)]
SCAN = [("beta", *pair) for pair in RING]
NEAR_A_ZERO = np.arctanh(np.exp(1j * np.pi / 20)) + 1e-9


def bonds(*betas):
    return [np.exp(np.array(betas)[:, None, None] * np.array([[1, -1], [-1, 1]]))] * 20


SOUND, LOSSY = bonds(0.1, 0.2, 0.3), bonds(0.1, 0.2, NEAR_A_ZERO, 0.4, 0.5)
# Row 2 of their products cancels to 1e-12.
ROWS = np.array([[1, 2, 3], [4, 5, 6], [1, 3e-12, -1], [7, 8, 9]]), np.full((4, 3), 0.3)
FAR_APART = np.array([1e150, 1e-150, 1])


def row():
    return harrow.transfer([MATRIX], ["ab"], ["a"], ["b"])


def state():
    return qtn.MPS_rand_state(3, 2, seed=0)


def lossy_state():
    """Its amplitude of 10 cancels to 1e-12."""
    arrays = [np.array([[1, 0.3], [2, -0.3]]), np.array([[1 + 3e-12, 2], [1, 5]])]
    return qtn.MatrixProductState(arrays, shape="lrp")


def in_jax(function, *arguments, **options):
    import jax

    import harrow.jax

    with jax.enable_x64():
        return np.asarray(getattr(harrow.jax, function)(*arguments, **options))


def gradient_of_a_batch(**options):
    """Its job comes after the value's, which is returned."""
    import jax

    import harrow.jax

    with jax.enable_x64():
        value, pull_back = jax.vjp(
            lambda rows: harrow.jax.contract([rows, rows], ["bi", "bi"], "b", **options), MATRIX
        )
        pull_back(value)
        return np.asarray(value)


def mapped_in_jax(around=lambda function: function, **options):
    import jax

    import harrow.jax

    def trace(one):
        return harrow.jax.contract([one, one], ["ij", "ji"], **options)

    return np.asarray(jax.vmap(around(trace))(np.float32([MATRIX, 2 * MATRIX, MATRIX])))


def with_a_result(**options):
    return harrow.contract(
        [harrow.contract([MATRIX] * 2, ["ij", "jk"]), MATRIX], ["ij", "ji"], **options
    )


# Each takes `client=`, `name=` and `idempotency_key=`. The name of one of these gives its answer.
WHOLE: dict[str, Callable[..., Any]] = {
    "number": lambda **o: harrow.contract([MATRIX] * 2, ["ij", "ji"], **o),
    "tensor": lambda **o: harrow.ncon([MATRIX] * 2, [[-1, 1], [1, -2]], **o),
    "gone wide": lambda **o: harrow.contract([one[2] for one in LOSSY], RING, **o),
    "environments": lambda **o: harrow.contract([MATRIX] * 2, ["ij", "ji"], environments=True, **o),
    "batch": lambda **o: harrow.contract(SOUND, SCAN, ["beta"], **o),
    "batch, apart": lambda **o: harrow.contract([FAR_APART] * 2, "ii", "i", **o),
    "batch, all lost": lambda **o: harrow.contract(
        [one[[2, 2]] for one in ROWS], ["bi", "bi"], "b", **o
    ),
    "samples": lambda **o: harrow.contract_many(SOUND, RING, **o),
    "einsum": lambda **o: harrow.einsum("ij,jk", MATRIX, MATRIX, **o),
    "einsum, recounted": lambda **o: harrow.einsum("i,i", [2**51, 3, -(2**50)], [1, 1, 1], **o),
    "amplitude": lambda **o: harrow.amplitude(STEP, "00", **o),
    "amplitudes of a state": lambda **o: harrow.amplitudes(state(), ["000", "101"], **o),
    "powers": lambda **o: row().powers(ENDS, ENDS, [1, 2, 5], **o),
    "eigenvalues": lambda **o: row().eigenvalues(2, **o),
    "echo": lambda **o: harrow.echo("00", STEP, 3, **o),
    "evolve": lambda **o: harrow.evolve("00", STEP, 3, {0: "Z"}, **o),
    "jax": lambda **o: in_jax("contract", [MATRIX] * 2, ["ij", "jk"], **o),
    "jax, with a gradient": gradient_of_a_batch,
}
# No one job has the answer of these, so their names are refused.
IN_PARTS: dict[str, Callable[..., Any]] = {
    "batch, restored": lambda **o: harrow.contract(ROWS, ["bi", "bi"], "b", **o),
    "scan, restored": lambda **o: harrow.contract(LOSSY, SCAN, ["beta"], **o),
    "samples, restored": lambda **o: harrow.contract_many(LOSSY, RING, **o),
    "einsum, restored": lambda **o: harrow.einsum("bi,bi->b", *ROWS, **o),
    "amplitudes, restored": lambda **o: harrow.amplitudes(
        lossy_state(), ["00", "01", "10", "11"], **o
    ),
    "jax, restored": lambda **o: in_jax("contract", ROWS, ["bi", "bi"], "b", **o),
    "jax, mapped": mapped_in_jax,
    "einsum of booleans": lambda **o: harrow.einsum("ii", MATRIX > 0, **o),
    "a result as a tensor": with_a_result,
    "amplitudes in groups": lambda **o: harrow.amplitudes(STEP, ["11", "00", "10", "01"], **o),
    "falling powers": lambda **o: row().powers(ENDS, ENDS, [3, 1], **o),
    "logarithm": lambda **o: in_jax("log_contract", [MATRIX], ["ii"], **o),
    "expectations": lambda **o: harrow.expectations(state(), {0: "Z", 1: "X"}, **o),
    "sample": lambda **o: harrow.sample(state(), 4, **o),
}
CALLS = WHOLE | IN_PARTS
# These give a list of one, and their job has that number without the list.
OF_ONE_READING: dict[str, Callable[..., Any]] = {
    "powers of one length": lambda **o: row().powers(ENDS, ENDS, [4], **o),
    "echo of no step": lambda **o: harrow.echo("00", STEP, 0, **o),
}


def values_of(answer):
    return np.asarray(answer.value if hasattr(answer, "value") else answer)


def is_same(found, answer):
    found, answer = values_of(found), values_of(answer)
    return found.shape == answer.shape and np.allclose(found, answer, 1e-9, 0)


def make(client, kind, name):
    """The call's answer. Its name is its key too."""
    return CALLS[kind](client=client, name=name, idempotency_key=name, progress=False)


def assert_picked_up(cluster, kind, name, answer):
    """By its name, its ids and its key; in Python, the command and HTTP."""
    client = cluster.client()
    done = run_command("result", name, "--json", "--dir", cluster.directory)
    if kind in IN_PARTS:
        with pytest.raises(harrow.Refused, match="only parts of its answer: repeat the call"):
            client.job(name)
        assert done.returncode and "repeat the Python call" in done.stderr and not done.stdout
    else:
        assert is_same(client.job(name).result(PATIENCE_SECONDS), answer)
        if kind == "evolve":
            assert done.returncode and "fetch it in Python" in done.stderr and not done.stdout
        else:
            summary = json.loads(done.stdout)
            found = np.array(summary["mantissa"]) @ [1, 1j] * 2.0 ** np.array(summary["exp2"])
            assert is_same(found.reshape(summary["shape"]), answer)

    jobs = client.jobs(name=name)
    for job in jobs:
        result = request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]
        if result["number"]:
            assert is_same(complex(*result["number"]) * 2.0 ** result["exp2"], answer)
        if not (job.part or job.inexact):
            assert is_same(client.job(job.id).result(), answer)

    assert is_same(make(client, kind, name), answer)
    assert [job.id for job in client.jobs(name=name)] == [job.id for job in jobs]
