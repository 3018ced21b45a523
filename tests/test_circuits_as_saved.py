"""What tools and editors add to a circuit changes no amplitude, or is refused by name."""

import numpy as np
import pytest
import qiskit
import qiskit.qasm2

import harrow

BELL = np.eye(2) / np.sqrt(2)
START = 'OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[2] q;\n'
GATES = "h q[0];\ncx q[0], q[1];\n"


def assert_state(circuit, expected):
    np.testing.assert_allclose(harrow.amplitude(circuit, "**").value, expected, atol=1e-14)


def test_a_transpiled_initialization_is_read():
    circuit = qiskit.QuantumCircuit(2)
    circuit.initialize([0.6, 0, 0, 0.8])
    assert_state(qiskit.transpile(circuit, basis_gates=["u", "cx"]), np.diag([0.6, 0.8]))


def test_aers_saves_are_ignored_but_not_what_sets_a_state():
    pytest.importorskip("qiskit_aer")
    circuit = qiskit.QuantumCircuit(2)
    circuit.h(0)
    circuit.save_probabilities()
    circuit.cx(0, 1)
    circuit.save_statevector()
    assert_state(circuit, BELL)
    assert_state(qiskit.qasm2.dumps(circuit), BELL)
    circuit.set_statevector([1, 0, 0, 0])
    with pytest.raises(harrow.Refused, match="set_statevector"):
        harrow.amplitude(circuit, "00")


@pytest.mark.parametrize(
    ("text", "factor"),
    [
        ("reset q;" + GATES, 1),
        ("h q[0]; reset q[1]; cx q[0], q[1];", 1),
        (GATES + "#pragma braket result amplitude '00', '11'\n", 1),
        (GATES + "gphase(0.5);", np.exp(0.5j)),
        (GATES + "inv @ gphase(0.5);", np.exp(-0.5j)),
        (GATES + "ctrl @ gphase(0.5) q[0];", np.exp([0, 0.5j])),
        (GATES + "gate g a { gphase(0.5); } g q;", np.exp(1j)),
        (GATES + "gate g a { gphase(0.5); } negctrl @ g q[0], q[1];", np.exp([0.5j, 0])),
    ],
)
def test_resets_phases_and_result_pragmas_are_read(text, factor):
    assert_state(START + text, BELL * factor)


@pytest.mark.parametrize("text", ["// 90° … é\n" + START + GATES, "# é\n2\n0 h 0\n1 cx 0 1 # °\n"])
def test_a_comment_may_be_in_another_encoding(tmp_path, text):
    (file := tmp_path / "circuit").write_text(text, "cp1252")
    assert_state(file, BELL)
    file.write_text(text, "utf-16")
    with pytest.raises(harrow.Refused, match="UTF-16"):
        harrow.amplitude(file, "00")


def test_a_name_may_not(tmp_path):
    (file := tmp_path / "circuit").write_text(START + "float é = 1;", "cp1252")
    with pytest.raises(harrow.Refused, match="not in UTF-8"):
        harrow.amplitude(file, "00")
