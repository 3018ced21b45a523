"""OpenQASM and qsim mean what their own programs say, or are refused."""

import contextlib

import numpy as np
import pytest
import qiskit.qasm2
import qiskit.qasm3
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.circuit import library
from qiskit.circuit.random import random_circuit
from scipy.linalg import block_diag, expm

import harrow

from .random_circuits import ONE, SWAP, X, Y, Z, evolved
from .test_circuits import state_of

TWO = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
THREE = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'


def assert_state(text: str, expected: np.ndarray) -> None:
    assert np.abs(harrow.amplitude(text, "*" * expected.ndim).value - expected).max() < 1e-13


@pytest.mark.parametrize(
    "body",
    [
        "gate g(a) t { ry(a/2) t; rz(-a*a) t; }\ng(0.3+0.4) q[0];",
        "gate g(theta,theta2) t { ry(theta) t; rx(theta2) t; }\ng(0.3,0.9) q[0];",
        "gate g(p,tau) t { ry(pi*p) t; rx(tau) t; }\ng(0.3,0.9) q[0];",
        "ry(pi/(2^3)) q[0];\nrx(-2^2+2^-1) q[1];\nry(2^3^0.5*3) r[0];\nrx(1/2/3-1-1) r[1];",
        "ry(sin(1)*cos(.2)+tan(3.)-exp(1e-1)/ln(3)+sqrt(2)) q;",
        "gate g a,b { h a; cx a,b; }\ng q[0],r;\ng r,q;",
        "gate g a,aa { h aa; cx aa,a; }\ngate k b,a { g a,b; barrier a,b; t b; }\nk q[1],r[0];",
        "h q[0]; cx q[0],\n// x q[1];\nr[1]; creg c[2]; measure q -> c; h r[0];",
        "gate measure_x a { h a; }\ngate barrier2 a { t a; }\nmeasure_x q;barrier2 q;",
        "gate sx a { x a; }\ngate iswap a,b { h a; }\nsx q[0];\niswap r[0],r[1];",
    ],
)
def test_qasm2_is_read_as_qiskit_reads_it(body):
    text = f"{TWO}qreg q[2];\nqreg r[2];\n{body}\n"
    circuit = qiskit.qasm2.loads(text).remove_final_measurements(inplace=False)
    assert_state(text, state_of(circuit))


def test_qiskits_delays_may_have_several_lengths():
    circuit = QuantumCircuit(2)
    circuit.h(0)
    for length in 100, 200, 300:
        circuit.delay(length, 0)
    assert_state(qiskit.qasm2.dumps(circuit), state_of(circuit))


def test_every_gate_of_qelib1_has_qiskits_matrix():
    rng, text = np.random.default_rng(0), TWO + "qreg q[5];\nopaque delay(t) a;\n"
    for gate in qiskit.qasm2.LEGACY_CUSTOM_INSTRUCTIONS:
        text += "".join(f"U({rng.random()},{rng.random()},0.3) q[{i}];\n" for i in range(5))
        angles = rng.integers(1, 9, gate.num_params)
        qubits = ",".join(f"q[{i}]" for i in rng.permutation(5)[: gate.num_qubits])
        text += f"{gate.name}({','.join(map(str, angles))}) {qubits};\n"
    assert_state(text, state_of(QuantumCircuit.from_qasm_str(text)))


@pytest.mark.parametrize("dumps", [qiskit.qasm2.dumps, qiskit.qasm3.dumps])
@pytest.mark.parametrize("seed", range(5))
def test_what_qiskit_writes_gives_its_state_but_for_the_phase_that_it_leaves_out(dumps, seed):
    circuit = random_circuit(5, 10, max_operands=4, seed=seed)
    expected = state_of(circuit)
    circuit.measure_all()
    found = harrow.amplitude(dumps(circuit), "*****").value
    assert np.abs(found * np.vdot(found, expected) - expected).max() < 1e-12


@pytest.mark.parametrize(
    ("body", "angle"),
    [
        ("gate g(a) t { ry(a/2) t; }\ng(0.3+0.4) q;", 0.35),
        ("array[float[64], 2] a = {0.1, 0.2};\na[0] = 0.9;\nry(a[0] + a[-1]) q;", 1.1),
        ("const float a = 1;\ngate g(b) t { ry(a/2 + b) t; }\ng(-2**2) q;", -3.5),
        ("ry(pow(2, -1.0) + pow(3, 1)) q;", 3.5),
        (
            "angle a = 0.3;\nconst angle[4] b = 3 * pi / 8;\nry(2 * a) q; ry(b) q;",
            3 * np.pi / 8 + 0.6,
        ),
        ("float[32] a = 0.75;\ninput float unused;\nry(a / 2) q;", 0.375),
        ("ry(pi / (1 << 1 + 1) + (0x1F & 0b110 | 0o10 >> 3)) q;", np.pi / 4 + 7),
        ("gate g a { ry(tau / 8) a; }\nconst float tau = 0.5;\ng q;\nry(tau) q;", np.pi / 4 + 0.5),
        ("const int n = 7;\nint half = n / 2 + 1;\nry(half) q[n / 8];", 4),
        ("float[32] a = 0.5;\nry(a * pi * 2**-3) q;", np.pi / 16),
        ("inv @ pow(-3) @ ry(0.2) q;\nRY(0.1) q;", 0.7),
        ("const int a = 3;\ngate g(a) t { ry(a/2) t; }\ng(1) q;", 0.5),
        (
            "float θ = τ;\nθ = θ / 8;\n/* x q;\n*/ ry(θ) q; delay[10ns] q; bit c = measure q;",
            np.pi / 4,
        ),
    ],
)
def test_the_arithmetic_of_qasm3(body, angle):
    assert_state(f"{THREE}qubit q;\n{body}\n", np.array([np.cos(angle / 2), np.sin(angle / 2)]))


@pytest.mark.parametrize(
    ("part", "bits"),
    [("1:2", "0110"), ("0:2:3", "1010"), ("3:-3:0", "1001"), ("-2:-1", "0011"), ("2:2", "0010")],
)
def test_a_range_of_a_register_includes_its_end(part, bits):
    text = f"{THREE}qubit[4] q;\nbit[4] c;\nx q[{part}];\nc[{part}] = measure q[{part}];\n"
    assert_state(text, np.eye(16)[int(bits, 2)].reshape(2, 2, 2, 2))


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        (THREE + "qubit[3] q;\nx q[2:1];", "is empty"),
        (THREE + "qubit[3] q;\nx q[0:3];", "none is number 3"),
        (THREE + "qubit[3] q;\nmeasure q[0:1];\nx q[1];", "follows a measurement"),
        (THREE + "qubit q;\nry(pi/(2^3)) q;", "line 4 .* exclusive or"),
        (THREE + "qubit q;\nry(1/2) q;", "write 1.0/2"),
        (THREE + "qubit q;\nangle[4] a = 1;\nry(a) q;", "would round"),
        (THREE + "qubit q;\nangle a = -1;\nry(a) q;", "or wrap"),
        (THREE + "qubit q;\nangle a = 4;\nry(a + a) q;", "or wrap"),
        (THREE + "qubit q;\nangle a = 4;\nry(a / a) q;", "dividing by"),
        (THREE + "qubit q;\nfloat[32] a = 1;\nry(a / 3) q;", "would round"),
        (THREE + "qubit[4] q;\nx q[3/2*2];", "write 3.0/2"),
        (THREE + "qubit q;\nfloat tau = 1;\ngate g a { ry(tau) a; }\ng q;", "'tau' is not"),
        (THREE + "qubit q;\nry(3/4*pi) q;", "write 3.0/4"),
        (THREE + "qubit q;\nry(1 << 40) q;", "may lose bits"),
        (THREE + "qubit q;\nx $0;", "physical"),
        (THREE + "x $0;\nqubit q;", "physical"),
        (THREE + "qubit q;\nfloat[32] a = 0.1;\nry(a) q;", "would round"),
        (THREE + "qubit q;\nint a = 1.5;\nry(a) q;", "not a whole number"),
        (THREE + "qubit q;\nfloat a = 1;\na += 1;\nry(a) q;", "expected '='"),
        (THREE + "qubit q;\ninput float a;\nry(a) q;", "'a' is not a number with a value"),
        (THREE + "qubit q;\ninput float tau;\ngate g a { rx(tau) a; } g q;", "'tau'"),
        (THREE + "qubit q;\nh q;\nreset q;", "fresh qubit"),
        (THREE + "qubit q;\n#pragma braket noise bit_flip(0.1) q\n", "may change the state"),
        (THREE + "qubit q;\nfloat pi = 3;", "constant of the language"),
        (THREE + "qubit q;\npow(0.5) @ s q;", "not a whole number"),
        (THREE + "qubit[2] q;\ngate g a { U(1, 2, 3) a; }\nctrl @ g q[0], q[1];", "global phase"),
        (THREE + "qubit q;\nconst int n = 2;\ngate g(n) a { pow(n) @ s a; }", "'n' is not"),
        (THREE + "qubit q;\ngate fsim a { x a; }\nFSIM q;", "'FSIM'"),
        (THREE + "qubit q;\nfor int i in [0:2] { x q; }", "'for'"),
        (THREE + "qubit q;\n/* x q;", "expected a name"),
        (TWO + 'include "mine.inc";\nqreg q[1];', "mine.inc"),
        (TWO + "qreg q[1];\nopaque g a;\ng q;", "opaque"),
        (TWO + "qreg q[1];\nry(1,2) q;", "takes 1 angles"),
        (TWO + "qreg q[1];\nry(1/0) q;", "division by zero"),
        (TWO + "qreg q[1];\nh q[1];", "none is number 1"),
        (TWO + "qreg q[1];\nh q", "ends within"),
        (TWO + "qreg q[1];\nqreg r[2];\ncx q,r;", "differ in size"),
        (TWO + "qreg q[1];\ncreg c[1];\nif(c==1) x q;", "'if'"),
        ("2\n0 cp 0.5 0 1\n", "qubits come before angles"),
        ("2\n0 rx 1 0\n1 rx 0.5 1\n", "decimal point"),
        ("2\n0 rzz 1 0 1\n", "decimal point"),
        ("2\n0 rx 1 0\n1 sdg 1\n", "decimal point"),
        ("2\n0 rzz 0 1 0.5\n1 rx 1 0\n", "decimal point"),
        ("2\n0 swap 0 1\n1 rx 1 0\n", "decimal point"),
        ("2\n0 RX 1 0\n", "decimal point"),
        ("2\nrx 1 0\n", "decimal point"),
        ("2\n0 h 1\n0 rx 1 0\n", "decimal point"),
        ("2\n0 rx 1 0\n1 h 0\n1 cz 0 1\n", "decimal point"),
        ("2\n0 rx 1\n", "1 angles"),
        ("2\n0 cz 1 1\n", "distinct"),
        ("2\n0 h 2\n", "below 2"),
        ("2\n1 h 0\n0 x 0\n", "sort the lines"),
        ("2\n0 m 0\n1 x 0\n", "follows a measurement"),
        ("2\n0 rzx 0 1 0.5\n", "line 2 .* no gate 'rzx'"),
    ],
)
def test_text_that_cannot_be_vouched_for_is_refused(text, complaint):
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.amplitude(text, "0")


def square_root(pauli: np.ndarray) -> np.ndarray:
    return (ONE + pauli) / 2 + 1j * (ONE - pauli) / 2


def test_every_gate_of_qsim_has_qsims_matrix():
    hop = (np.kron(X, X) + np.kron(Y, Y)) / 2
    lines = {
        "x_1_2 0": (square_root(X), [0]),
        "y_1_2 1": (square_root(Y), [1]),
        "hz_1_2 2": (square_root((X + Y) / 2**0.5), [2]),
        "rx 1 2": (expm(-1j * X), [1]),
        "rxy 0 0.4 1": (expm(-0.5j * (np.cos(0.4) * X + np.sin(0.4) * Y)), [0]),
        "fs 0 1 1 0.5": (expm(-1j * (hop + np.diag([0, 0, 0, 0.5]))), [0, 1]),
        "cp 2 0 3e-1": (np.diag([1, 1, 1, np.exp(-0.3j)]), [2, 0]),
        "is  1\t2": (expm(0.5j * np.pi * hop), [1, 2]),
        "sw 0 2": (SWAP, [0, 2]),
        "id1 0": (ONE, [0]),
        "id2 0 1": (np.eye(4), [0, 1]),
        "p 0.2": (np.exp(0.2j) * ONE, [0]),
        "c 1 p 0.7": (np.diag([1, np.exp(0.7j)]), [1]),
        "c 2 0 rz 1 -1": (block_diag(np.eye(6), expm(0.5j * Z)), [2, 0, 1]),
        "m 0 1 2": (ONE, [0]),
    }
    state = np.eye(8)[0].reshape(2, 2, 2)
    for matrix, on in lines.values():
        state = evolved(state, matrix, on)
    assert_state(
        "3\n# A comment.\n" + "".join(f"{t} {one}\n" for t, one in enumerate(lines)), state
    )


def test_text_with_no_header_is_of_version_2_if_it_includes_that_versions_gates():
    text = 'include "qelib1.inc";\nqreg q[1];\nry(3/4*2^2) q;'
    assert_state(text, np.array([np.cos(1.5), np.sin(1.5)]))


def test_modifiers_and_physical_qubits():
    text = f"""{THREE}gate g(t) a, b {{ rz(t) a; ctrl @ inv @ sx b, a; ry(2 * t) b; }}
    h $0; ry(1) $1; rx(2) $2; ry(0.5) $4;
    negctrl @ ctrl(2) @ pow(-2) @ g(0.3) $4, $0, $3, $2, $1;
    x $3; ctrl @ negctrl(2) @ inv @ g(0.7) $3, $1, $4, $0, $2; measure $4;"""
    circuit = QuantumCircuit(5)
    circuit.h(0), circuit.ry(1, 1), circuit.rx(2, 2), circuit.ry(0.5, 4)
    for angle, power, state, on in (0.3, -2, 6, [4, 0, 3, 2, 1]), (0.7, -1, 1, [3, 1, 4, 0, 2]):
        inner = QuantumCircuit(2)
        inner.rz(angle, 0), inner.append(library.CSXGate().inverse(), [1, 0])
        inner.ry(2 * angle, 1)
        gate = inner.inverse().repeat(-power).decompose().to_gate()
        circuit.append(gate.control(3, ctrl_state=state, annotated=False), on)
        if angle == 0.3:
            circuit.x(3)
    assert_state(text, state_of(circuit))


@pytest.mark.parametrize("form", ["qasm", "qubits first", "angles first"])
def test_the_further_gates_of_quimbs_readers_are_quimbs(form):
    rng, circuit, lines = np.random.default_rng(0), qtn.Circuit(3, gate_contract=False), []
    # In qsim's format, these three names are qsim's own gates.
    skipped = () if form == "qasm" else ("X_1_2", "Y_1_2", "HZ_1_2")
    for name in sorted(set(qtn.circuit.gates.ALL_GATES) - set(skipped)):
        on = rng.permutation(3)[: qtn.circuit.gates.GATE_SIZE[name]].tolist()
        angles = rng.uniform(-3, 3, angles_of(name)).tolist()
        circuit.apply_gate(name, *angles, *on)
        if form == "qasm":
            lines.append(f"{name}({str(angles)[1:-1]}) {','.join(f'q[{i}]' for i in on)};")
        else:
            numbers = on + angles if form == "qubits first" else angles + on
            lines.append(" ".join(map(str, [name.lower(), *numbers])))
    text = "\n".join([f"{TWO}qreg q[3];" if form == "qasm" else "3", *lines])
    assert_state(text, circuit.psi.contract(all, output_inds=["k0", "k1", "k2"]).data)


def angles_of(name: str) -> int:
    """The fewest with which quimb can build the gate."""
    for count in range(20):
        with contextlib.suppress(IndexError, ValueError):
            qtn.Gate(name, [0.5] * count, range(qtn.circuit.gates.GATE_SIZE[name])).build_array()
            return count
    raise AssertionError(name)
