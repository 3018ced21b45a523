"""Networks and orders that come from quimb, cotengra and opt_einsum, and orders that go to them."""

import math
import subprocess
import sys

import numpy as np
import pytest
import qiskit.qasm2
import qiskit.qasm3
from qiskit.quantum_info import Statevector

import harrow

cotengra = pytest.importorskip("cotengra")
opt_einsum = pytest.importorskip("opt_einsum")
quimb_tensor = pytest.importorskip("quimb.tensor")


@pytest.mark.parametrize("exponent", [0, 2.5, 1737.25, -900])
def test_a_quimb_network_keeps_its_exponent(client, exponent):
    network = quimb_tensor.TN2D_rand(3, 3, 3, seed=0, dtype="complex128")
    expected = np.log(network.contract(optimize="greedy")) + exponent * math.log(10)
    network.exponent = exponent
    path = network.contraction_path(optimize="greedy")
    picked_up = client.job(client.submit(network, optimize=path).id)
    for result in (harrow.contract(network), picked_up.result()):
        assert abs(result.log() - expected) < 1e-10


def test_a_quimb_networks_outer_indices_stay_open():
    state = quimb_tensor.MPS_rand_state(5, 3, seed=0)
    assert np.allclose(harrow.contract(state).value, state.contract(optimize="greedy").data)
    output = state.outer_inds()[::-1]
    expected = state.contract(output_inds=output, optimize="greedy").data
    assert np.allclose(harrow.contract(state, output=output).value, expected)


def test_a_cotengra_tree_brings_its_order_and_its_slices(client):
    letters, _, shapes, _ = cotengra.utils.lattice_equation([3, 4], d_min=2, d_max=3, seed=0)
    inputs = [[("bond", letter) for letter in term] for term in letters]
    arrays = [np.random.default_rng(0).standard_normal(shape) for shape in shapes]
    tree = cotengra.array_contract_tree(inputs, (), shapes=shapes, optimize="greedy")
    tree.slice_(target_slices=6)

    job = client.submit(arrays, inputs, (), optimize=tree)
    assert job.result().value == pytest.approx(tree.contract(arrays), rel=1e-10)
    assert job.status().slices_total == tree.nslices


@pytest.mark.parametrize("seed", range(10))
def test_cotengras_awkward_equations(seed):
    for inputs, output, shapes, _ in (
        cotengra.utils.perverse_equation(8, seed=seed),
        cotengra.utils.rand_equation(8, 3, n_out=2, n_hyper_in=2, n_hyper_out=1, seed=seed),
        cotengra.utils.lattice_equation([2, 2, 3], cyclic=seed % 2, d_max=3, seed=seed),
    ):
        equation = cotengra.utils.inputs_output_to_eq(inputs, output)
        arrays = [np.random.default_rng(seed).standard_normal(shape) for shape in shapes]
        expected = np.einsum(equation, *arrays, optimize=("greedy", 1 << 24))
        error = np.abs(harrow.einsum(equation, *arrays) - expected).max()
        assert error < 1e-10 * np.abs(expected).max()


def random_network(seed):
    inputs, output, shapes, sizes = cotengra.utils.rand_equation(
        9, 3, n_out=3, n_hyper_in=1, n_hyper_out=1, seed=seed
    )
    rng = np.random.default_rng(seed)
    return [rng.standard_normal(shape) for shape in shapes], inputs, output, sizes


def test_a_tree_supplies_the_labels_and_may_slice_an_open_index():
    arrays, inputs, output, sizes = random_network(0)
    tree = cotengra.array_contract_tree(inputs, output[::-1], sizes, optimize="greedy")
    tree.remove_ind_(tree.output[1])
    expected = tree.contract(arrays)
    assert np.allclose(harrow.contract(arrays, optimize=tree).value, expected)
    assert np.allclose(harrow.contract(arrays, inputs, optimize=tree).value, expected)
    for path in (tree.get_path(), tree.get_ssa_path()):
        planned = harrow.plan(inputs, output, sizes, optimize=path)
        assert list(map(sorted, planned.path)) == list(map(sorted, tree.get_path()))


def test_an_order_may_be_a_plan_with_its_slices_or_an_optimizer(client):
    arrays, inputs, output, sizes = random_network(1)
    expected = cotengra.array_contract(arrays, inputs, output, optimize="greedy")
    plan = harrow.plan(inputs, output, sizes, min_slices=4)
    job = client.submit(arrays, inputs, output, optimize=plan)
    assert job.status().slices_total % plan.slices == 0  # The cluster may slice further.
    again = harrow.plan(inputs, output, sizes, optimize=plan)
    assert set(again.sliced_indices) == set(plan.sliced_indices)
    searched = harrow.contract(arrays, inputs, output, optimize=cotengra.GreedyOptimizer())
    for result in (job.result(), searched):
        assert np.allclose(result.value, expected)


@pytest.mark.parametrize("seed", range(3))
def test_opt_einsum_and_cotengra_take_harrows_planner(seed):
    arrays, inputs, output, sizes = random_network(seed)
    equation = cotengra.utils.inputs_output_to_eq(inputs, output)
    expected = np.einsum(equation, *arrays, optimize=("greedy", 1 << 24))
    for contract in (opt_einsum.contract, cotengra.einsum):
        assert np.allclose(contract(equation, *arrays, optimize=harrow.Optimizer()), expected)
    tree = harrow.Optimizer(min_slices=4).search(inputs, output, sizes)
    assert tree.nslices >= 4
    assert np.allclose(tree.contract(arrays), expected)


def test_quimb_takes_harrows_planner():
    network = quimb_tensor.TN2D_rand(4, 4, 3, seed=0)
    expected = network.contract(optimize="greedy")
    for optimizer in (harrow.Optimizer(), harrow.Optimizer(max_width=5)):
        assert network.contract(optimize=optimizer) == pytest.approx(expected, rel=1e-10)


CIRCUIT_FILES = {
    "two.qasm": "OPENQASM 2.0;\nqreg q[3];\nh q[0];\ncx q[0],q[1];\nt q[1];\n",
    "three.qasm": "OPENQASM 3.0;\nqubit[3] q;\nh q[0];\ncx q[0], q[1];\nt q[1];\n",
    "circuit_q3": "3\n0 h 0\n1 cx 0 1\n2 t 1\n",
}


@pytest.mark.parametrize("name", CIRCUIT_FILES)
def test_an_amplitude_comes_from_a_circuit_file(name, tmp_path):
    file = tmp_path / name
    file.write_text(CIRCUIT_FILES[name])
    assert harrow.amplitude(file, "110").value == pytest.approx(0.5 + 0.5j)
    assert harrow.amplitude(CIRCUIT_FILES[name], "110").value == pytest.approx(0.5 + 0.5j)
    assert harrow.amplitude(str(file), [0, 0, 1]).value == 0
    with pytest.raises(harrow.Refused, match="each of 3 qubits"):
        harrow.amplitude(file, "11")


@pytest.mark.filterwarnings("error::SyntaxWarning")
@pytest.mark.parametrize("dumps", [qiskit.qasm2.dumps, qiskit.qasm3.dumps])
def test_the_qasm_that_qiskit_writes_is_read_without_warnings(dumps):
    circuit = qiskit.QuantumCircuit(2)
    circuit.h([0, 1])
    circuit.rzz(0.3, 0, 1)
    circuit.ry(0.5, 1)
    expected = Statevector(circuit).data[0b10]
    circuit.measure_all()
    assert harrow.amplitude(dumps(circuit), [False, True]).value == pytest.approx(expected)


@pytest.mark.parametrize(
    "text",
    [
        'OPENQASM 2.0; include "qelib1.inc"; qreg q[1]; creg c[1]; measure q -> c; h q[0];',
        "OPENQASM 3.0; qubit[1] q; bit[1] c; c[0] = measure q[0]; h q[0];",
        "OPENQASM 3.0; qubit[1] q; h q; reset q;",
    ],
)
def test_qasm_is_refused_if_a_statement_would_be_skipped(text):
    with pytest.raises(harrow.Refused, match=r"measurement|reset"):
        harrow.amplitude(text, "0")


def test_open_qubits_are_axes_in_the_order_of_the_qubits():
    gates = [("RY", 0.3 + qubit, qubit) for qubit in range(4)]
    gates += [("CZ", 3, 0), ("T", 0), ("SWAP", 0, 2), ("CX", 3, 1), ("RX", 0.7, 3), ("CZ", 1, 2)]
    circuit = quimb_tensor.Circuit.from_gates(gates)
    state = circuit.psi.to_dense(optimize="greedy").reshape([2] * 4)
    assert np.allclose(harrow.amplitude(circuit, "*1**").value, state[:, 1])


def test_these_packages_are_optional():
    script = """
import sys
sys.modules.update(dict.fromkeys(["quimb", "qiskit", "cotengra", "opt_einsum", "IPython"]))
import harrow
assert harrow.einsum("a,a", [1, 2], [3, 4]) == 11
assert harrow.Optimizer()(["a", "a"], "", {"a": 2}) == [(0, 1)]
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.usefixtures("in_doubles")
def test_an_amplitude_that_cancels_is_not_rounded_before_it_is_checked():
    gates = [("RY", 0.7, 0), ("RY", -0.7 + 1e-12, 0), ("CX", 0, 1)]
    with pytest.raises(harrow.Inexact):
        harrow.amplitude(quimb_tensor.Circuit.from_gates(gates), "11")


def test_a_weak_coupling_is_not_dropped_from_a_circuit():
    circuit = quimb_tensor.Circuit.from_gates([("RXX", 2e-15, 0, 1)])
    assert harrow.amplitude(circuit, "11").value / -1e-15j == pytest.approx(1)


@pytest.mark.parametrize("gate_contract", ["auto-split-gate", False])
def test_amplitudes_follow_an_initial_state_controls_and_later_gates(gate_contract):
    start = quimb_tensor.MPS_rand_state(4, 2, seed=0, dtype=complex)
    circuit = quimb_tensor.Circuit(psi0=start, gate_contract=gate_contract)
    circuit.apply_gates([("SWAP", 0, 2), ("RY", 0.3, 1), ("ISWAP", 0, 3), ("IDEN", 1)])
    for controls in ([1], [3, 0, 1]):
        if gate_contract == "auto-split-gate":  # The others take no controls.
            circuit.apply_gate("RX", 0.4, 2, controls=controls)
        state = circuit.psi.to_dense(optimize="greedy").reshape([2] * 4)
        assert np.allclose(harrow.amplitude(circuit, "****").value, state)


def test_plan_takes_arrays_as_contract_does():
    network = [np.ones((2, 3)), np.ones((3, 4))], ["ij", "jk"]
    assert harrow.plan(*network).flops == harrow.plan(*network, "ki").flops == 2 * 2 * 3 * 4


def test_plan_takes_a_quimb_network_and_contract_a_single_tensor():
    network = quimb_tensor.PEPS.rand(3, 3, 2, seed=0)
    network.exponent = 2.0
    found = harrow.plan(network, nodes=4, memory="64MiB")
    assert len(found.ssa_path) == 8 and found.flops > 0
    assert [line.split(":")[0] for line in str(found).splitlines()[:2]] == ["time", "nodes"]

    result = harrow.contract(network, optimize=found)
    assert np.allclose(result, network.contract(output_inds=result.labels).data)
    assert np.allclose(harrow.contract(network[0, 0]), network[0, 0].data)
