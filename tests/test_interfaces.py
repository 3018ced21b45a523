"""Nothing that a user asks for is dropped without a word, and what the documents offer works."""

import io
import json
import os
import threading

import numpy as np
import pytest

import harrow
from harrow.planning_notice import standard_error

from .support import PATIENCE_SECONDS, request, run_command

VECTOR = np.array([1.0, 2.0])
DOT = json.dumps({"inputs": [["a"], ["a"]], "output": [], "size_dict": {"a": 2}})


@pytest.fixture
def network_file(tmp_path):
    np.savez(tmp_path / "dot.npz", network=DOT, t0=VECTOR, t1=VECTOR)
    return tmp_path / "dot.npz"


def test_a_submission_that_names_a_file_waits_for_its_result(cluster, network_file, tmp_path):
    np.save(out := tmp_path / "out.npy", 111.0)
    done = run_command("submit", network_file, "--out", out, "--json", "--dir", cluster.directory)
    assert np.load(out) * 2.0 ** json.loads(done.stdout)["exp2"] == 5


def test_the_command_refuses_a_key_that_no_header_holds(cluster, network_file):
    for key in ("scan\r\nX-1: 1", "scan "):
        done = run_command("submit", network_file, "--key", key, "--dir", cluster.directory)
        assert done.returncode == 2 and "printable" in done.stderr


@pytest.mark.parametrize(("name", "status"), [("t2", 400), ("t10", 400), ("temperature", 200)])
def test_a_tensor_that_is_not_listed_is_refused(cluster, name, status):
    np.savez(file := io.BytesIO(), network=DOT, t0=VECTOR, t1=VECTOR, **{name: 7.0})
    assert request(cluster, "POST", "/v1/jobs", content=file.getvalue()).status_code == status


def test_an_unknown_state_is_refused(client):
    with pytest.raises(harrow.Refused, match="no state 'Failed'"):
        client.jobs(state="Failed")


def test_a_value_is_shown_however_large_its_environments_are(cluster, client):
    job = client.submit([np.full(50000, 1j), np.ones(50000)], ["a", "a"], (), environments=True)
    job.wait(PATIENCE_SECONDS)
    result = request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]
    assert complex(*result["number"]) * 2.0 ** result["exp2"] == pytest.approx(50000j)


def test_contract_takes_a_key(client):
    for _ in range(2):
        harrow.einsum("a,a", VECTOR, VECTOR, client=client, name="keyed", idempotency_key="keyed")
    assert len(client.jobs(name="keyed")) == 1
    with pytest.raises(TypeError, match="needs `client=`"):
        harrow.einsum("a,a", VECTOR, VECTOR, idempotency_key="once")


def test_einsum_casts_whatever_numpy_would():
    single = np.ones((2, 2), np.float32)
    assert (harrow.einsum("ij,jk", single, single, out=single.copy()) == 2).all()
    assert harrow.einsum("ij,jk", single, single, dtype=np.complex64).dtype == np.complex64
    with pytest.raises(TypeError, match="Cannot cast"):
        harrow.einsum("ij,jk", single, np.ones((2, 2)), out=single.copy())


def test_a_copy_of_the_commands_pipe_in_a_fork_holds_nobody_up():
    copies = []

    def run() -> None:
        with standard_error() as (pipe, _):
            copies.append(os.dup(pipe))

    thread = threading.Thread(target=run)
    thread.start()
    thread.join(PATIENCE_SECONDS)
    is_held = thread.is_alive()
    os.close(copies[0])
    assert not is_held


def test_the_empty_label_can_be_sliced():
    plan = harrow.plan([[""], [""]], [], {"": 2}, sliced_indices=[""])
    assert plan.sliced_indices == [""]


def test_bits_in_a_dictionary_are_not_read_by_their_keys():
    with pytest.raises(harrow.Refused, match="in the order of the qubits"):
        harrow.amplitude("2\n0 x 0\n", {0: 1, 1: 0})
