"""A deep circuit's amplitude is certified after one run."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow
from bench.accuracy import certified
from bench.accuracy.plain_numpy import in_long_double, sweep_path
from bench.workloads.circuit import Grid
from bench.workloads.disguise import shuffle
from bench.workloads.physical.night import physical_job
from bench.workloads.standard import Recipe

from . import support
from .test_care import count_alive, kill, restart
from .test_following import coordinator_of, logs_of, most_resumed_from, saved_step

contract = partial(support.contract, threads=1, optimize=None)


@pytest.fixture(autouse=True)
def small_circuits_are_proved(monkeypatch):
    monkeypatch.setenv("HARROW_TEST_EAGER_PROOFS", "1")


def solved(circuit, cache):
    problem = circuit.problem()
    reference = in_long_double(problem, sweep_path(len(problem.arrays)), cache)
    return shuffle(replace(problem, reference=reference), np.random.default_rng(0))


def assert_certified(problem, result):
    assert (result.assurance, result.stats.runs) == ("certified", 1)
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate < 1e-10


@pytest.mark.parametrize("family", ["haar", "equal rows", "kicked", "controlled", "qudits"])
def test_a_shuffled_circuit_is_certified_after_one_run(family, tmp_path):
    problem = solved(certified.FAMILIES[family](np.random.default_rng(1)), tmp_path)
    assert_certified(problem, contract(problem))


def test_no_bit_of_a_certified_result_depends_on_the_threads():
    problem = physical_job("kicked-chain", small=True)
    one, three = contract(problem), contract(problem, threads=3)
    assert one.assurance == "certified"
    assert (one.mantissa, one.error_estimate) == (three.mantissa, three.error_estimate)


def test_a_proof_is_not_tried_where_a_check_is_asked_for_or_is_cheaper(monkeypatch, tmp_path):
    problem = solved(certified.haar(np.random.default_rng(1)), tmp_path)
    assert contract(problem, verify=True).assurance == "measured"
    assert contract(problem, probe=True).assurance == "measured"
    monkeypatch.delenv("HARROW_TEST_EAGER_PROOFS")
    assert contract(problem).assurance == "measured"


def test_gates_that_can_enlarge_an_error_get_the_result_that_they_would_have_had(tmp_path):
    circuit = certified.haar(np.random.default_rng(1))
    gates = [(matrix * [1, 1, 1, 2], pair) for matrix, pair in circuit.gates]
    problem = solved(circuit._replace(gates=gates), tmp_path)
    tried, untried = contract(problem), contract(problem, probe=False)
    assert (tried.assurance, tried.stats.runs) == ("measured", 2)
    assert np.array_equal(tried.mantissa, untried.mantissa)


def test_an_amplitude_that_is_too_small_keeps_its_run_and_is_measured(tmp_path):
    circuit = certified.echo(np.random.default_rng(1))
    problem = solved(circuit._replace(end=[np.array([2e-4, 1j]), *circuit.end[1:]]), tmp_path)
    result = contract(problem, tolerance=1e-8)
    assert (result.assurance, result.stats.runs) == ("measured", 2)
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate
    assert contract(problem, atol=1e-12).assurance == "certified"


def test_a_gang_certifies_a_circuit_in_one_run_by_default(monkeypatch):
    monkeypatch.delenv("HARROW_TEST_EAGER_PROOFS")
    problem = physical_job("kicked-chain", small=True)
    with harrow.LocalCluster(5, "256MiB") as cluster, cluster.client() as client:
        result = support.solve(client, problem, optimize=None, gang_size=3)
    assert result.stats.bytes_sent > 0
    assert_certified(problem, result)


@pytest.mark.filterwarnings("ignore:.*not the promised 60 s")
def test_a_job_stays_certified_when_it_takes_new_nodes_and_then_loses_one():
    problem = Recipe("deep", Grid(2, 10, 160), plain=True).make(seed=0)
    # Eight nodes take two minutes. With under 65 s left, growing would not repay its pause.
    slow = {"max_flops": 1.6e7, "core_flops": 1.6e7, "network_rate": 1e9, "disk_rate": 1e9}
    with harrow.LocalCluster(18, "128MiB", cores=18, checkpoint_seconds=1, **slow) as cluster:
        client = cluster.client()
        voters = {node.id for node in client.nodes() if node.voter}
        others = [node for node in cluster.layout["nodes"] if node["id"] not in voters][3:]
        for node in others:
            kill(node)
        support.eventually(lambda: count_alive(client) == 8)
        job = support.submit(client, problem, optimize=None, planning_seconds=0.5)
        assert job.status().slices_total == 1
        support.eventually(lambda: job.status().steps_done)
        for node in others:
            restart(node)
        support.eventually(lambda: job.status().plan.gang_size > 8)
        # It must resume from a checkpoint of the new layout, not only from that of the old.
        began = support.eventually(lambda: saved_step(job))
        support.eventually(lambda: saved_step(job) > began)
        kill(coordinator_of(cluster, job))
        assert_certified(problem, job.result(2 * support.PATIENCE_SECONDS))
        assert "it needs a fresh plan" not in logs_of(cluster)
        assert most_resumed_from(logs_of(cluster), job) > began


@pytest.mark.parametrize(("gate", "angles"), [("RZZ", 1), ("CX", 0), ("CU3", 3)])
def test_diagonal_and_controlled_gates_of_a_quimb_circuit_are_certified(gate, angles):
    rng, circuit = np.random.default_rng(0), qtn.Circuit(15)
    for layer in range(30):
        for qubit in range(15):
            circuit.apply_gate("U3", *rng.uniform(0, 3, 3), qubit)
        for qubit in range(layer % 2, 14, 2):
            circuit.apply_gate(gate, *rng.uniform(0.5, 2, angles), qubit, qubit + 1)
    result = harrow.amplitude(circuit, "0" * 15, threads=1, tolerance=1e-9)
    wide = harrow.amplitude(circuit, "0" * 15, threads=1, precision="wide")
    assert (result.assurance, result.stats.runs) == ("certified", 1)
    assert abs(complex(result.value) / complex(wide.value) - 1) < result.error_estimate


def test_gates_that_harrow_has_rounded_are_not_certified():
    qubits = range(18)
    step = [("ry", f"q[{q}]") for q in qubits]
    step += [("rxx", f"q[{q}],q[{q + 1}]") for odd in (0, 1) for q in qubits[odd:-1:2]]
    gates = [f"{name}(0.2) {on};" for name, on in step * 40]
    gates += [f"{name}(-0.2) {on};" for name, on in reversed(step * 40)]
    text = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[18];' + "\n".join(gates)
    result = harrow.amplitude(text, "0" * 18, threads=1)
    assert abs(complex(result.value) - 1) < result.error_estimate


@pytest.mark.parametrize("seed", range(4))
def test_the_noise_of_a_failed_proof_raises_no_alarm(seed):
    zero, rng = certified.ZERO, np.random.default_rng(seed)
    gates = [(certified.haar_unitary(rng, 4), pair) for pair in certified._bricks(16, 44)]
    circuit = certified.Circuit([zero] * 16, gates, [zero] * 15)
    last = contract(circuit.problem(), verify=True).mantissa
    end = np.array([last[1], -last[0]]) + 4e-4 * last.conj()
    small = circuit._replace(end=[*circuit.end, end / np.linalg.norm(end)])
    assert contract(small.problem(), precision="double").error_estimate < 1e-10
