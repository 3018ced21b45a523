"""The state of a qiskit or a quimb circuit is the one that its own numbers make."""

import contextlib
import io

import numpy as np
import pytest
import qiskit.qpy
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.circuit import (
    AnnotatedOperation,
    ControlModifier,
    Gate,
    InverseModifier,
    Parameter,
    PowerModifier,
    library,
)
from qiskit.quantum_info import (
    Operator,
    PauliList,
    SparseObservable,
    SparsePauliOp,
    random_clifford,
    random_hermitian,
    random_statevector,
    random_unitary,
)
from scipy.linalg import block_diag, expm

import harrow

from .random_circuits import X, Y, evolved
from .test_circuits import state_of

pytestmark = pytest.mark.filterwarnings(
    "ignore::DeprecationWarning", "ignore::scipy.sparse.SparseEfficiencyWarning"
)


def assert_state(circuit, expected: np.ndarray) -> None:
    assert np.abs(harrow.amplitude(circuit, "*" * expected.ndim).value - expected).max() < 1e-13


def ising(spins: int, field: float = 0.7) -> SparsePauliOp:
    terms = [("ZZ", [i, i + 1], 1) for i in range(spins - 1)]
    return SparsePauliOp.from_sparse_list(terms + [("X", [i], field) for i in range(spins)], spins)


def wrapped(gate, name="mine", phase=0.0) -> Gate:
    circuit = QuantumCircuit(gate.num_qubits, name=name, global_phase=phase)
    circuit.append(gate, range(gate.num_qubits))
    return circuit.to_gate()


def unitaries(count: int, size: int = 2) -> list[np.ndarray]:
    return [random_unitary(size, seed=seed).data for seed in range(count)]


def packet(qubits: int, width: float) -> np.ndarray:
    values = np.exp(-(np.linspace(-0.4, 0.6, 2**qubits) ** 2) / 2 / width**2)
    return values / np.linalg.norm(values)


def assert_acts_as(gate, matrix: np.ndarray, values=None) -> None:
    """On a state with no symmetry, and qubits in no order. The matrix is in qiskit's order."""
    circuit = QuantumCircuit(6)
    circuit.unitary(random_unitary(64, seed=0), range(6))
    qubits = [3, 0, 5, 1, 4, 2][: gate.num_qubits]
    expected = evolved(state_of(circuit), matrix, qubits[::-1])
    circuit.append(gate, qubits)
    assert_state(circuit.assign_parameters(values) if values else circuit, expected)


class WithRoughDefinition(Gate):
    def __init__(self):
        super().__init__("rough", 4, [])
        self.definition = QuantumCircuit(4)

    def __array__(self, dtype=None, copy=None):
        return unitaries(1, 16)[0]


QUENCH = library.PauliEvolutionGate(ising(3), 1.0)
ANGLES = [0.3, 1.1, -2.0, 0.7]
MODIFIERS = [ControlModifier(2, 1), InverseModifier(), PowerModifier(-3), ControlModifier(1, 0)]
GATES = {
    "a quench": QUENCH,
    "a wide quench": library.PauliEvolutionGate([ising(5) ^ SparsePauliOp("I")] * 2, 0.4),
    "a controlled quench": QUENCH.control(2, ctrl_state=1),
    "commuting terms": library.PauliEvolutionGate(
        SparsePauliOp(["XYZXY", "YXZXY", "IIIII", "IIZIY"], ANGLES), 0.9
    ),
    "a projector": library.PauliEvolutionGate(SparseObservable("1+Zr"), 0.9),
    "a Hamiltonian": library.HamiltonianGate(random_hermitian(16, seed=0), 0.3),
    "a matrix and a rough definition": WithRoughDefinition(),
    **{name: wrapped(library.RYGate(1), name) for name in ("delay", "barrier", "measure", "x")},
    "a diagonal": library.DiagonalGate(np.exp(1j * np.arange(8) ** 2)),
    "multiplexed rotations": library.UCRYGate(ANGLES),
    "a multiplexer": library.UCGate(unitaries(4)),
    "a simplified multiplexer": library.UCGate([unitaries(4)[i] for i in (0, 1, 0, 1, 2, 3, 2, 3)]),
    "a multiplexer up to a diagonal": library.UCGate(unitaries(4), up_to_diagonal=True),
    "a permutation": library.PermutationGate([2, 4, 3, 0, 1]),
    "a Clifford": random_clifford(4, seed=0),
    "CU under control": library.CUGate(*ANGLES, ctrl_state=0).control(2, annotated=False),
    "a phase under control": wrapped(library.CUGate(*ANGLES), phase=1).control(annotated=False),
    "many controls": library.MCXGate(5, ctrl_state=6),
    "many targets": library.MCMTGate(library.RYGate(1), 2, 3, ctrl_state=1),
    "a reversal": library.U3Gate(1, 2, 3).control(2, annotated=False).reverse_ops(),
    "modifiers": AnnotatedOperation(wrapped(library.UCRXGate(ANGLES), phase=1), MODIFIERS),
    "a root": AnnotatedOperation(wrapped(QUENCH, phase=1), [MODIFIERS[0], PowerModifier(0.3)]),
    "a preparation": library.StatePreparation(random_statevector(8, seed=0)),
    "its inverse": library.StatePreparation(random_statevector(8, seed=0)).inverse(),
    "a preparation by label": library.StatePreparation("+r1"),
    "an isometry": library.Isometry(unitaries(1, 8)[0][:, :2], 0, 0),
}


@pytest.mark.parametrize("name", GATES)
def test_a_qiskit_gate_acts_as_its_matrix(name):
    assert_acts_as(GATES[name], Operator(GATES[name]).data)


@pytest.mark.parametrize(
    "gate", [wrapped(QUENCH), library.UnitaryGate(expm(1e-5j * random_hermitian(8, seed=0).data))]
)
def test_a_controlled_gate_is_its_base_and_not_qiskits_synthesis(gate):
    matrix = np.kron(np.eye(8), np.diag([1, 0])) + np.kron(Operator(gate).data, np.diag([0, 1]))
    assert_acts_as(gate.control(annotated=False), matrix)


def test_a_controlled_gate_may_have_ancillas():
    gate = library.MCXVChain(3, dirty_ancillas=True)
    assert_acts_as(gate, Operator(gate).data)


def test_a_controlled_gate_gets_the_values_of_its_parameters():
    def gate(angle):
        inner = QuantumCircuit(2)
        inner.rxx(2 * angle, 0, 1)
        inner.ry(angle, 0)
        return inner.to_gate().control(2, annotated=False)

    assert_acts_as(gate(Parameter("a")), Operator(gate(0.4)).data, [0.4])


def test_a_controlled_evolution_gets_its_time_later_if_its_terms_commute():
    def gate(hamiltonian, time):
        evolution = library.PauliEvolutionGate(hamiltonian, time)
        return wrapped(evolution).control(1, annotated=False)

    commuting = SparsePauliOp(["ZZI", "XXY", "III"], [0.3, -0.8, 0.5])
    exact = np.kron(np.eye(8), np.diag([1, 0])) + np.kron(
        expm(-0.4j * commuting.to_matrix()), np.diag([0, 1])
    )
    assert_acts_as(gate(commuting, Parameter("t")), exact, [0.4])
    with pytest.raises(harrow.Refused, match="assign them before"):  # Only Trotter's step is bound.
        assert_acts_as(gate(ising(3), Parameter("t")), exact, [0.4])


def test_an_evolution_keeps_the_signs_that_are_left_in_its_paulis():
    def gate(*labels):
        terms = SparsePauliOp(PauliList(labels), [1.0, 0.5], ignore_pauli_phase=True)
        return library.PauliEvolutionGate(terms, 0.3)

    for one in (gate("-XY", "ZI"), gate("-XY", "YX")):
        assert_acts_as(one, expm(-0.3j * one.operator.to_matrix()))
    with pytest.raises(harrow.Refused, match="not Hermitian"):
        assert_acts_as(gate("iXY", "YX"), np.eye(4))


def test_a_tiny_angle_of_a_multiplexer_is_kept():
    circuit = QuantumCircuit(2)
    circuit.append(library.UCRYGate([2e-11, 0]), [0, 1])
    assert harrow.amplitude(circuit, "10").value / 1e-11 == pytest.approx(1)


def test_a_wide_evolution_is_exact_or_refused():
    circuit = QuantumCircuit(30)
    circuit.append(library.PauliEvolutionGate(ising(30, field=0), 0.1), range(30))
    assert harrow.amplitude(circuit, "0" * 30).value == pytest.approx(np.exp(-2.9j), rel=1e-13)
    circuit.append(library.PauliEvolutionGate(ising(30), 0.1), range(30))
    with pytest.raises(harrow.Refused, match="decompose"):
        harrow.amplitude(circuit, "0" * 30)


@pytest.mark.parametrize("method", ["prepare_state", "initialize"])
def test_a_prepared_state_is_the_users_vector(method):
    circuit = QuantumCircuit(8)
    circuit.x(0)
    getattr(circuit, method)(packet(7, 0.15), range(1, 8))
    assert_state(circuit, np.kron(packet(7, 0.15), [0, 1]).reshape([2] * 8).T)
    getattr(circuit, method)(packet(7, 0.15), range(1, 8))
    with pytest.raises(harrow.Refused, match=r"synthesis|'reset' is not a gate"):
        harrow.amplitude(circuit, "0" * 8)


def test_an_isometry_on_fresh_qubits_is_the_users_matrix():
    columns, circuit = unitaries(1, 8)[0][:, :2], QuantumCircuit(4)
    circuit.h(2)
    circuit.append(library.Isometry(columns, 1, 0), [2, 0, 3, 1])
    assert_state(circuit, state_of(circuit))


def with_gates(circuit, **options):
    circuit.apply_gate("U3", 0.3, 0.4, 0.5, 0, **options)
    circuit.apply_gate("RY", 0.7, 1, **options)
    circuit.apply_gate("CU3", 0.1, 0.2, 0.3, 0, 1, **options)
    circuit.apply_gate("ISWAP", 1, 2, **options)
    circuit.apply_gates([("CX", 0, 1), ("FSIM", 0.3, 0.2, 1, 2)])
    return circuit


def copy_of_retuned():
    tuned = qtn.Circuit(3)
    tuned.ry(0.3, 0, parametrize=True)
    kept = with_gates(tuned).copy()
    tuned.set_params({0: np.array([1.1])})
    return kept


def chain():
    return qtn.MPS_rand_state(3, 2, seed=1, dtype="complex128")


def scaled_chain():
    state = chain()
    state.exponent = 0.5
    return state


QUIMB_CIRCUITS = {
    "a copy": copy_of_retuned,
    "dagger": lambda: with_gates(qtn.Circuit(3), dagger=True),
    "always dagger": lambda: with_gates(qtn.Circuit(3, gate_opts={"dagger": True})),
    "transpose": lambda: with_gates(qtn.Circuit(3), transpose=True),
    "a swap in an MPS": lambda: with_gates(made_of({"psi0": chain()}, ("SWAP", 0, 2, {}))),
    "swap-split": lambda: with_gates(qtn.Circuit(3, gate_contract="swap-split-gate")),
    "moved sites": lambda: with_gates(qtn.Circuit(psi0=chain().reindex({"k0": "k2", "k2": "k0"}))),
    "an exponent": lambda: with_gates(qtn.Circuit(psi0=scaled_chain())),
    "another circuit's state": lambda: with_gates(
        qtn.Circuit(psi0=qtn.Circuit.from_gates([("X", 0), ("H", 1), ("SWAP", 0, 2)]).psi)
    ),
}


@pytest.mark.parametrize("name", QUIMB_CIRCUITS)
def test_a_quimb_circuit_gives_its_own_state(name):
    circuit = QUIMB_CIRCUITS[name]()
    assert_state(circuit, circuit.psi.contract(all, output_inds=["k0", "k1", "k2"]).data)


def test_a_circuit_whose_arrays_were_changed_is_read_again():
    circuit = with_gates(qtn.Circuit(3))
    harrow.amplitude(circuit, "***")
    circuit.apply_to_arrays(np.conj)
    with pytest.raises(harrow.Refused, match="changed gate"):
        harrow.amplitude(circuit, "***")


def test_changing_a_networks_arrays_changes_no_later_amplitude():
    circuit = with_gates(qtn.Circuit(3))
    before = harrow.amplitude(circuit, "***").value
    for network in (
        harrow.amplitude_network(circuit, "01*"),
        harrow.amplitudes_network(circuit, ["000", "011"]),
    ):
        for array in network.arrays:
            if array.flags.writeable:
                array *= 2
    assert_state(circuit, before)


HOP = expm(-1e-5j * (np.kron(X, X) + np.kron(Y, Y)))  # quimb drops its second order.


@pytest.mark.parametrize(
    "start",
    [
        lambda: qtn.Circuit(psi0=with_gates(qtn.Circuit(3)).psi),
        lambda: qtn.Circuit(psi0=qtn.Dense1D(chain().to_dense())),
        lambda: with_gates(qtn.Circuit(3, gate_propagate_tags=True)),
        lambda: with_gates(qtn.Circuit(3, tag_gate_numbers=False, psi0_tag="GATE_0")),
    ],
)
def test_gates_that_quimb_truncated_are_made_whole(start):
    circuit = start()
    state = circuit.psi.contract(all, output_inds=["k0", "k1", "k2"]).data
    for number in range(20):
        circuit.apply_gate_raw(HOP, (number % 2, 2), dagger=number == 7)
        state = evolved(state, HOP.conj() if number == 7 else HOP, [number % 2, 2])
    assert_state(circuit, state)


def test_so_are_those_before_a_controlled_gate():
    circuit = qtn.Circuit(psi0=chain())
    circuit.apply_gate_raw(HOP, (0, 1))
    circuit.apply_gate_raw(unitaries(1, 4)[0], (2, 0), controls=[1])
    state = evolved(np.reshape(chain().to_dense().tolist(), (2, 2, 2)), HOP, [0, 1])
    assert_state(circuit, evolved(state, block_diag(np.eye(4), *unitaries(1, 4)), [1, 2, 0]))


WHOLE, SPLIT, MERGE = {"gate_contract": False}, {"contract": "split-gate"}, {"contract": True}
WEAK, CUT = ("RXX", 1e-11, 0, 1, {}), ("RXX", 0.3, 0, 1, SPLIT | {"max_bond": 1})


def made_of(options: dict, *gates: tuple) -> qtn.Circuit:
    circuit = qtn.Circuit(3, **options)
    for *gate, own in gates:
        circuit.apply_gate(*gate, **own)
    return circuit


def cut_swap(first: int, second: int, how: str = "swap+split") -> tuple:
    return "SWAP", first, second, {"contract": how, "max_bond": 1}


CONTRACTED = {
    "a PEPS": lambda: with_gates(qtn.CircuitPEPSSimpleUpdate(edges=[(0, 1), (1, 2)], max_bond=8)),
    "an MPS": lambda: with_gates(qtn.CircuitMPS(3)),
    "a permuted MPS": lambda: with_gates(qtn.CircuitPermMPS(3)),
    "a vector": lambda: with_gates(qtn.CircuitDense(3)),
    "by the circuit's option": lambda: made_of({"psi0": chain(), "gate_contract": "split"}, WEAK),
    "by its own": lambda: made_of({"psi0": chain()}, ("RXX", 1e-6, 0, 1, {"contract": "split"})),
    "a swap": lambda: made_of(
        {"psi0": chain()}, ("SWAP", 0, 1, {"contract": "swap+split", "max_bond": 1}), WEAK
    ),
    "swaps that undo each other": lambda: made_of({"psi0": chain()}, *2 * [cut_swap(0, 1)]),
    "a round of swaps": lambda: made_of({"psi0": chain()}, *3 * [cut_swap(0, 1), cut_swap(1, 2)]),
    "distant swaps": lambda: made_of({"psi0": chain()}, *2 * [cut_swap(0, 2, "nonlocal")], WEAK),
    "beside a weak gate": lambda: made_of({}, WEAK, ("Z", 2, MERGE)),
    "into both halves": lambda: made_of({}, CUT, ("CZ", 0, 1, MERGE)),
    "into one half": lambda: made_of(WHOLE, CUT, ("CZ", 0, 2, MERGE)),
    "into a gate of one qubit": lambda: made_of({}, ("H", 0, {}), ("H", 0, MERGE)),
    "into its twin": lambda: made_of({}, WEAK, ("RXX", 1e-11, 0, 1, {"contract": "split"})),
    "after the same gate in psi0": lambda: made_of(
        {"psi0": made_of(WHOLE, WEAK).psi}, WEAK, ("Z", 2, MERGE)
    ),
    "into as many tensors as gates": lambda: made_of(
        {},
        ("FSIM", 0.7, 0.3, 0, 1, {}),
        ("RZZ", 0.7, 1, 0, MERGE),
        ("RXX", 1e-11, 1, 0, {}),
        ("RY", 0.7, 1, {}),
        ("CU3", 0.3, 3.0, 0.7, 1, 0, MERGE),
    ),
}


@pytest.mark.parametrize("name", CONTRACTED)
def test_a_circuit_with_a_contracted_gate_is_refused_with_what_to_do(name):
    circuit = CONTRACTED[name]()
    with pytest.raises(harrow.Refused, match=r"gate_contract=False.*contract\(circuit.psi\)"):
        harrow.amplitude(circuit, "000")


@pytest.mark.parametrize("contract", ["auto-split-gate", "split-gate", "swap-split-gate"])
@pytest.mark.parametrize("own", [{"max_bond": 1}, {"cutoff": 0.5}, {"method": "svd:eig"}])
def test_a_gate_that_was_truncated_on_request_is_whole_or_refused(contract, own):
    for gate in [("RXX", 0.3), ("RXX", 1e-8), ("ISWAP",), ("FSIM", np.pi / 4, 0), ("CX",)]:
        whole = made_of(WHOLE | {"psi0": chain()}, (*gate, 0, 1, {}))
        cut = made_of({"psi0": chain()}, (*gate, 0, 1, own | {"contract": contract}))
        with contextlib.suppress(harrow.Refused):
            assert_state(cut, whole.psi.contract(all, output_inds=["k0", "k1", "k2"]).data)


def test_a_further_open_index_of_the_initial_state_is_not_summed():
    state = chain()
    state[1].new_ind("ancilla", 2, mode="repeat")
    with pytest.raises(harrow.Refused, match="ancilla"):
        harrow.amplitude(with_gates(qtn.Circuit(psi0=state)), "000")


@pytest.mark.parametrize("turn", ["dagger", "transpose"])
def test_the_only_dagger_of_a_circuit_counts_even_on_a_very_weak_gate(turn):
    def amplitude(**options):
        circuit = qtn.Circuit(2, **options)
        circuit.apply_gate("RXX", 2e-11, 0, 1, **{turn: True})
        return harrow.amplitude(circuit, "11").value / 1e-11

    assert amplitude(gate_contract=False) == pytest.approx(1j if turn == "dagger" else -1j)
    with pytest.raises(harrow.Refused, match="gate_contract=False"):  # The two look alike.
        amplitude()


def test_a_very_weak_gate_is_turned_only_if_it_was_applied_so():
    circuit = qtn.Circuit(2)
    circuit.apply_gate("RZ", 0.4, 0, dagger=True)
    circuit.apply_gate("RXX", 2e-11, 0, 1)
    assert harrow.amplitude(circuit, "11").value / 1e-11 == pytest.approx(-1j * np.exp(0.2j))
    circuit = qtn.Circuit(2)
    circuit.apply_gate_raw(expm(-1e-11j * np.kron(X, Y)).real, (0, 1), dagger=True)
    assert harrow.amplitude(circuit, "11").value / 1e-11 == pytest.approx(-1)


@pytest.mark.parametrize("options", [{}, {"dagger": True}])
def test_the_ever_weaker_gates_of_a_fourier_transform_are_read(options):
    circuit, angles = qtn.Circuit(2), np.pi / 2.0 ** np.arange(1, 60)
    circuit.apply_gates([("X", 0), ("X", 1)])
    circuit.apply_gates([("CPHASE", angle, 0, 1) for angle in angles], **options)
    assert_state(circuit, np.diag([0, np.exp((-1j if options else 1j) * angles.sum())]))


def through_qpy(circuit: QuantumCircuit) -> QuantumCircuit:
    qiskit.qpy.dump(circuit, file := io.BytesIO())
    return qiskit.qpy.load(io.BytesIO(file.getvalue()))[0]


def under_control(*parts, idle: int = 0) -> QuantumCircuit:
    base = QuantumCircuit(max(part.num_qubits for part in parts) + idle)
    for part in parts:
        base.append(part, range(part.num_qubits))
    circuit = QuantumCircuit(base.num_qubits + 1)
    circuit.h(range(min(5, circuit.num_qubits)))
    circuit.append(base.to_gate().control(1, annotated=False), circuit.qubits)
    return circuit


@pytest.mark.parametrize("idle", [0, 12])
@pytest.mark.parametrize("beside", [[], [QUENCH]])
def test_a_base_is_refused_if_qpy_has_changed_it_however_little_and_only_then(idle, beside):
    preparation = library.StatePreparation([np.sqrt(1 - 1e-10), 1e-5])
    for part in (preparation, preparation.inverse()):
        circuit = under_control(part, *beside, idle=idle)
        bits = "11".ljust(circuit.num_qubits, "0")
        value = harrow.amplitude(circuit, bits).value
        if part is preparation:
            assert abs(harrow.amplitude(through_qpy(circuit), bits).value - value) < 1e-13
        else:
            with pytest.raises(harrow.Refused, match="QPY"):
                harrow.amplitude(through_qpy(circuit), bits)


def test_where_qpy_has_changed_a_base_an_exact_definition_is_used():
    circuit = under_control(library.QuadraticFormGate(2, [[1, 0], [0, 1]], [1, 1], 1))
    assert_state(through_qpy(circuit), state_of(circuit))


def test_a_controlled_gate_whose_base_a_qpy_file_has_changed_is_not_taken_on_trust():
    preparation = qiskit.circuit.library.StatePreparation(np.array([1, 2j, 2, 4]) / 5)
    circuit = qiskit.QuantumCircuit(3)
    circuit.h(range(3))
    circuit.append(preparation.inverse().control(1, annotated=False), range(3))
    expected = qiskit.quantum_info.Statevector(circuit).data[7]
    assert abs(harrow.amplitude(circuit, "111").value - expected) < 1e-10

    qiskit.qpy.dump(circuit, file := io.BytesIO())
    (loaded,) = qiskit.qpy.load(io.BytesIO(file.getvalue()))
    try:
        assert abs(harrow.amplitude(loaded, "111").value - expected) < 1e-10
    except harrow.Refused as refusal:
        assert "QPY" in str(refusal)
        assert abs(harrow.amplitude(loaded.decompose(), "111").value - expected) < 1e-10


def test_nor_is_one_that_also_holds_an_evolution():
    library = qiskit.circuit.library
    base = qiskit.QuantumCircuit(2)
    base.append(library.StatePreparation(np.array([1, 2j, 2, 4]) / 5).inverse(), range(2))
    base.append(library.PauliEvolutionGate(SparsePauliOp("ZZ"), 0.3), range(2))
    circuit = qiskit.QuantumCircuit(3)
    circuit.h(range(3))
    circuit.append(base.to_gate().control(1, annotated=False), range(3))
    qiskit.qpy.dump(circuit, file := io.BytesIO())
    (loaded,) = qiskit.qpy.load(io.BytesIO(file.getvalue()))
    with contextlib.suppress(harrow.Refused):
        found = harrow.amplitude(loaded, "111").value
        assert abs(found - harrow.amplitude(circuit, "111").value) < 1e-10


def test_a_controlled_evolution_stays_exact_though_its_name_speaks_of_a_reversal():
    gate = wrapped(QUENCH).control(1, annotated=False)
    exact = np.kron(np.eye(8), np.diag([1, 0])) + np.kron(Operator(QUENCH).data, np.diag([0, 1]))
    assert_acts_as(gate.reverse_ops().reverse_ops(), exact)
    assert_acts_as(gate.copy("time_reversed"), exact)


def test_the_phase_of_a_complex_exponent_is_not_dropped():
    state = chain()
    state.exponent = np.log10(np.complex128(-2))
    with pytest.raises(harrow.Refused, match="exponent"):
        harrow.contract(state)
    with pytest.raises(harrow.Refused, match="exponent"):
        harrow.amplitude(qtn.Circuit(psi0=state), "000")


def test_the_refusal_of_a_box_gives_advice_that_works():
    circuit = QuantumCircuit(1)
    with circuit.box():
        circuit.x(0)
    with pytest.raises(harrow.Refused, match="`compose` its `body`"):
        harrow.amplitude(circuit, "1")
    assert harrow.amplitude(QuantumCircuit(1).compose(circuit[0].operation.body), "1").value == 1


def test_so_does_that_of_a_sparse_observable():
    circuit, observable = QuantumCircuit(2), SparseObservable("Z1")
    circuit.x(0)
    for terms in observable, {(0, 1): observable}:
        with pytest.raises(harrow.Refused, match="from_sparse_observable"):
            harrow.expectations(circuit, terms)
    paulis = SparsePauliOp.from_sparse_observable(observable)
    assert complex(harrow.expectations(circuit, paulis)) == pytest.approx(1)
