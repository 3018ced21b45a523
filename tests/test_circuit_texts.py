"""OpenQASM and qsim mean what their own programs say, or are refused."""

import numpy as np
import pytest
import qiskit.qasm2
import qiskit.qasm3
from qiskit import QuantumCircuit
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
        (THREE + "qubit q;\nangle[4] a = 1;\nry(a) q;", "'angle'"),
        (THREE + "qubit q;\nfloat[32] a = 0.1;\nry(a) q;", "would round"),
        (THREE + "qubit q;\nint a = 1.5;\nry(a) q;", "not a whole number"),
        (THREE + "qubit q;\nfloat a = 1;\na += 1;\nry(a) q;", "expected '='"),
        (THREE + "qubit q;\ninput float a;\nry(a) q;", "no value"),
        (THREE + "qubit q;\ngate g a { gphase(1); }\ng q;", "global phase"),
        (THREE + "qubit q;\nfloat tau = 1;", "constant of the language"),
        (THREE + "qubit q;\ninv @ s q;", "'inv'"),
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
        ("2\n0 rx 0.5 1\n", "qubits come before angles"),
        ("2\n0 rx 1\n", "1 angles"),
        ("2\n0 cz 1 1\n", "distinct"),
        ("2\n0 h 2\n", "below 2"),
        ("2\n1 h 0\n0 x 0\n", "sort the lines"),
        ("2\n0 m 0\n1 x 0\n", "follows a measurement"),
        ("2\n0 rzz 0 1 0.5\n", "line 2 .* no gate 'rzz'"),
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
