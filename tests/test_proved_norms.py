"""A true norm whose error can be proved takes one run."""

from dataclasses import replace
from functools import partial
from itertools import product
from typing import Any

import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit import QuantumCircuit

import harrow
from bench.accuracy.proved_norms import FAMILIES, trial
from bench.workloads.lattice import Lattice
from bench.workloads.physical.night import physical_job
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe
from harrow.circuits.formats import as_circuit
from harrow.circuits.state import exact_state
from harrow.network import Network

from . import support
from .test_first_voters import cut_power, running
from .test_following import logs_of, most_resumed_from, saved_step, with_flags

# Without a cap, the order depends on the memory that happens to be free.
contract = partial(support.contract, threads=1, optimize=None, memory="2GiB")


@pytest.fixture
def eager(monkeypatch: pytest.MonkeyPatch) -> None:
    """Norms that are too small for it to pay are then proved too."""
    monkeypatch.setenv("HARROW_TEST_EAGER_PROOFS", "1")


def assert_proved(problem: Problem, result: harrow.Result) -> None:
    assert (result.assurance, result.stats.runs) == ("bounded", 1)
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate < 1e-10


def test_a_large_density_matrix_is_bounded_after_one_run() -> None:
    problem = physical_job("ground-d2-ising", small=True)
    result = contract(problem, threads=3)
    assert_proved(problem, result)
    assert result.mantissa.dtype == np.result_type(*problem.arrays)


def test_an_order_whose_last_corner_has_a_long_sum_is_mended() -> None:
    """Most of these orders have one, and other corners that are too wide to be flattened."""
    problem = physical_job("quench-d2", small=True)
    network = problem.arrays, problem.inputs, problem.output
    for memory, seed in product(["4GiB", "8GiB"], range(2)):
        assert harrow.plan(*network, threads=1, memory=memory, seed=seed).form == "proved"
    assert_proved(problem, contract(problem, threads=3, memory="4GiB"))


def test_a_norm_that_is_done_sooner_than_its_proof_is_measured() -> None:
    assert contract(physical_job("ground-d2-honeycomb", small=True)).assurance == "measured"


@pytest.mark.usefixtures("eager")
def test_no_proof_replaces_the_second_run_of_a_job_that_asks_for_it() -> None:
    problem = physical_job("ground-d2-honeycomb", small=True)
    assert_proved(problem, contract(problem))
    assert contract(problem, verify=True).assurance == "measured"


@pytest.mark.usefixtures("eager")
def test_an_observable_is_proved_for_the_tensors_as_given(monkeypatch: pytest.MonkeyPatch) -> None:
    """The proof covers no rounding of entries, so the client must send the state's own."""
    state, sent = qtn.PEPS.rand(3, 3, 2, dtype=complex, seed=1), []

    def noting(network: Network, **options: Any) -> harrow.Result:
        sent.extend(array.tobytes() for array in network.arrays + network.factors)
        return harrow.contract(network, **options)

    monkeypatch.setattr("harrow.observables.jobs.contract", noting)
    result = harrow.expectations(state, {(1, 1): "Z"})
    assert (result.assurance, result.stats.runs) == ("bounded", 1)
    assert sent == [one.tobytes() for ket in state.arrays for one in (ket, ket.conj())]


@pytest.mark.usefixtures("eager")
def test_a_norm_of_gates_that_were_rounded_is_measured() -> None:
    """The engine knows those by the labels that a circuit's state has."""
    circuit = QuantumCircuit(2)
    circuit.rx(0.3, [0, 1])
    circuit.rxx(0.3, 0, 1)
    label = exact_state(as_circuit(circuit)).inner_inds()[0]
    state = qtn.PEPS.rand(3, 3, 2, dtype=complex, seed=1)
    state.reindex_({state.bond((0, 0), (0, 1)): label})
    assert harrow.expectations(state, {(1, 1): "Z"}).assurance == "measured"


@pytest.mark.usefixtures("eager")
@pytest.mark.parametrize("family", FAMILIES)
def test_no_bound_is_below_the_exact_error(family: str) -> None:
    outcomes = [trial(family, seed) for seed in range(12)]
    assert all(outcome.error <= outcome.estimate for outcome in outcomes if outcome.is_proved)
    assert any(outcome.is_proved for outcome in outcomes)


def test_a_norm_whose_proof_fails_gets_the_result_that_it_would_have_had(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """No bound reaches this tolerance, but a measured estimate does."""
    problem = Recipe("random", Lattice("square", 5, 100), plain=True).make(seed=0)
    untried = contract(problem, tolerance=6e-12)
    monkeypatch.setenv("HARROW_TEST_EAGER_PROOFS", "1")
    tried = contract(problem, tolerance=6e-12)
    support.assert_right(problem, tried)
    assert tried.assurance == "measured"
    assert (tried.mantissa, tried.error_estimate) == (untried.mantissa, untried.error_estimate)


def with_noise_shrunk(factor: float) -> Problem:
    """A ground state whose forbidden entries are that much smaller still."""
    problem = physical_job("ground-d2-honeycomb", small=True)
    shrunk = [np.where(abs(a) < 1e-13 * abs(a).max(), factor, 1) * a for a in problem.arrays]
    return replace(problem, arrays=shrunk)


@pytest.mark.usefixtures("eager")
def test_an_underflow_far_below_the_last_place_costs_no_proof() -> None:
    problem = with_noise_shrunk(1e-60)
    assert_proved(problem, contract(problem))


@pytest.mark.usefixtures("eager")
def test_a_proved_job_whose_run_underflows_keeps_that_run_and_is_measured() -> None:
    """Its merged sites span more than one exponent can, so they lose entries as they are loaded."""
    problem = with_noise_shrunk(1e-170)
    is_site = [array.ndim > 2 for array in problem.arrays]
    arrays = [a * 2.0 ** (200 * own) for a, own in zip(problem.arrays, is_site, strict=True)]
    reference = replace(problem.reference, exp2=problem.reference.exp2 + 200 * sum(is_site))
    problem = replace(problem, arrays=arrays, reference=reference)
    plan = harrow.plan(problem.arrays, problem.inputs, problem.output, threads=1, memory="2GiB")
    assert plan.form == "proved"
    result = contract(problem)
    support.assert_right(problem, result)
    assert (result.assurance, result.stats.runs) == ("measured", 2)


def classical_norm(side):
    """The state is the root of the Ising model's weights, and is diagonal in two of its bonds."""
    arrays, inputs, spin = [], [], np.array([1.0, -1])
    for row, column in np.ndindex(side, side):
        entering = [("v", row - 1, column)] * (row > 0) + [("h", row, column - 1)] * (column > 0)
        leaving = [("v", row, column)] * (row < side - 1) + [("h", row, column)] * (
            column < side - 1
        )
        ket = np.zeros((2,) * (1 + len(entering) + len(leaving)))
        for own, *others in np.ndindex((2,) * (1 + len(entering))):
            energy = spin[own] * (0.5 * spin[others].sum() + 0.3)
            ket[(own, *others, *[own] * len(leaving))] = np.exp(energy / 2)
        for layer in ("ket", "bra"):
            arrays.append(ket)
            inputs.append([(row, column), *((layer, *bond) for bond in entering + leaving)])
    return arrays, inputs, ()


def test_no_proof_is_chosen_that_takes_far_more_flops_than_the_usual_form():
    network, cluster = classical_norm(11), {"nodes": 16, "memory": "16GiB"}
    usual, unproved = (harrow.plan(*network, **cluster, probe=probe) for probe in (None, False))
    assert usual.flops < 100 * unproved.flops


def thermal_norm(width: int, length: int, coupling: float) -> tuple[list, list]:
    """Of the Ising model, with its bonds in the basis of even and odd."""
    half = np.sqrt([np.cosh(coupling), np.sinh(coupling)]) * np.array([[1, 1], [1, -1]])
    lattice, arrays, inputs = Lattice("square", width, length), [], []
    for site, bonds in lattice.bonds_at.items():
        ket = np.ones(2)
        for _ in bonds:
            ket = np.einsum("s...,sb->s...b", ket, half)
        arrays += [ket, ket]
        inputs += [[site, *((layer, bond) for bond in bonds)] for layer in ("ket", "bra")]
    return arrays, inputs


@pytest.mark.usefixtures("eager")
def test_the_norm_of_a_thermal_state_takes_one_run() -> None:
    """Its rounded kets are not quite products, and that noise underflows."""
    network, options = thermal_norm(10, 24, 0.21), {"threads": 1, "memory": "2GiB"}
    result = harrow.contract(*network, **options)
    assert (result.assurance, result.stats.runs) == ("bounded", 1)
    measured = harrow.contract(*network, verify=True, **options)
    assert abs(float(result / measured) - 1) < result.error_estimate


@pytest.mark.usefixtures("eager")
def test_a_proved_job_goes_on_from_its_checkpoint_on_smaller_nodes_and_keeps_its_proof() -> None:
    problem = physical_job("ipeps-d2", small=True)
    rates = {"core_flops": 3e10, "network_rate": 2e9, "disk_rate": 2e9, "cores": 7}
    with harrow.LocalCluster(7, "512MiB", checkpoint_seconds=1, max_flops=4e8, **rates) as cluster:
        job = support.submit(cluster.client(), problem, optimize=None, planning_seconds=0.3)
        support.eventually(lambda: saved_step(job) > 100)
        cut_power(cluster)
        nodes = cluster.layout["nodes"]
        with running([with_flags(node, memory=48 << 20, max_flops=35e9) for node in nodes]):
            assert_proved(problem, job.result(support.PATIENCE_SECONDS))
            assert f"{job.id}: its plan fits" in logs_of(cluster)
            assert most_resumed_from(logs_of(cluster), job) > 0


@pytest.mark.usefixtures("eager")
@pytest.mark.filterwarnings("ignore:.*not the promised 60 s")
def test_a_proved_job_keeps_its_proof_under_another_layout() -> None:
    problem = physical_job("ipeps-d2", small=True)
    slow = {"max_flops": 2e7, "core_flops": 2e7, "network_rate": 1e9, "disk_rate": 1e9}
    with harrow.LocalCluster(12, "128MiB", cores=12, checkpoint_seconds=3600, **slow) as cluster:
        client = cluster.client()
        later = [node.id for node in client.nodes() if not node.voter]
        draining = ["drain", "--dir", cluster.directory, *later]
        assert support.run_command(*draining).returncode == 0
        job = support.submit(client, problem, optimize=None, planning_seconds=0.3)
        support.eventually(lambda: job.status().fraction_done > 0.02)
        assert support.run_command(*draining, "--undo").returncode == 0
        support.eventually(lambda: f"{job.id}: planned again" in logs_of(cluster))
        cut_power(cluster)
        with running([with_flags(node, max_flops=35e9) for node in cluster.layout["nodes"]]):
            assert_proved(problem, job.result(support.PATIENCE_SECONDS))
            assert most_resumed_from(logs_of(cluster), job) > 0
