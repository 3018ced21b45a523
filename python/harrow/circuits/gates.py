"""What every form of circuit is read into: a list of matrices with their qubits."""

import math
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from ..errors import Refused
from ..network import as_doubles
from .exact_zeros import Tensor
from .measurements import Measurements
from .rounding import nearest

ROUNDING = 2.0**-53  # The relative error of a double.
LAST_BIT = 2 * ROUNDING  # A check moves each entry by so much of itself.
ROOT_OF_HALF = np.sqrt(np.longdouble(0.5))
QUARTER_TURN = np.arccos(np.longdouble(0))
# As a doubt of this size, a check sees a little more than the usual error of a rounded number.
DOUBT_OF_ROUNDING = ROUNDING / 4

Angle = float | np.longdouble


@dataclass(frozen=True)
class Gate:
    """The first of `qubits` is the most significant bit of the matrix's indices.

    With no qubit it is a phase. If the matrix has fewer columns than rows, its first qubits must be
    0 before it. It has one leading axis for each of `selectors`, whose values choose the matrix.
    It acts only if all `controls` are 1.

    A matrix that Harrow has computed is in long doubles, where it can be: see rounding.py. If an
    entry may be off by more than the last bit of a double, `doubt` says by how much. Any lesser
    error is a `slight_doubt`, which matters only if the gate has many copies.
    """

    matrix: np.ndarray
    qubits: Sequence[int]
    controls: Sequence[int] = ()
    selectors: Sequence[int] = ()
    doubt: np.ndarray | None = None
    slight_doubt: np.ndarray | None = None

    @property
    def all_qubits(self) -> list[int]:
        return [*self.qubits, *self.controls, *self.selectors]


@dataclass(frozen=True)
class InitialState:
    tensors: list[Tensor]
    wires: list[Hashable]  # Each qubit's index.
    exponent: float = 0.0  # Of 10, as in quimb.


class Circuit:
    """It begins in |0...0>, unless there is an `initial` state."""

    def __init__(self, qubits: int, initial: InitialState | None = None):
        self.qubits = qubits
        self.initial = initial
        self.gates: list[Gate] = []
        self.measurements = Measurements()
        self.has_reset = False  # If so, its gates are right only for the start in |0...0>.
        self.has_given_matrices = False  # Otherwise Harrow has computed some, and rounded them.
        self._changed: set[int] = set()

    def apply(self, name: str, gate: Gate) -> None:
        used = gate.all_qubits
        if len(set(used)) < len(used) or not all(0 <= qubit < self.qubits for qubit in used):
            raise Refused(f"'{name}' needs distinct qubits below {self.qubits}, not {used}")
        if self.measurements.qubits.intersection(used):
            raise Refused(f"'{name}' follows a measurement, so the circuit has no amplitudes")
        matrix = gate.matrix if self.has_given_matrices else nearest(gate.matrix)
        if not np.isfinite(as_doubles(matrix, f"the matrix of '{name}'")).all():
            raise Refused(f"the matrix of '{name}' is not finite")
        self.gates.append(gate)
        self._changed.update(gate.qubits)

    def reset(self, qubits: Iterable[int]) -> None:
        """Does nothing to qubits that are still 0. Any other would be left in a mixed state."""
        self.has_reset = True
        if changed := self._changed.intersection(qubits):
            raise Refused(
                f"'reset' is not a gate, and qubit {min(changed)} has had one, so the circuit has "
                "no amplitudes; use a fresh qubit"
            )


def used_qubits(gates: Iterable[Gate]) -> set[int]:
    return {qubit for gate in gates for qubit in gate.all_qubits}


def on_qubits(gates: Iterable[Gate], qubits: Sequence[int]) -> Circuit:
    """The circuit whose qubit i is `qubits[i]`. Those must include all that the gates use."""
    numbers = {qubit: number for number, qubit in enumerate(qubits)}
    circuit = Circuit(len(numbers))
    for gate in gates:
        targets, controls, selectors = (
            [numbers[qubit] for qubit in own]
            for own in (gate.qubits, gate.controls, gate.selectors)
        )
        circuit.gates.append(replace(gate, qubits=targets, controls=controls, selectors=selectors))
    return circuit


IDENTITY = np.eye(2)
X = np.array([[0.0, 1], [1, 0]])
Y = np.array([[0, -1j], [1j, 0]])
Z = np.diag([1.0, -1])
H = np.array([[1, 1], [1, -1]]) * ROOT_OF_HALF
S = np.diag([1, 1j])
T = np.diag([1, (1 + 1j) * ROOT_OF_HALF])
SQRT_X = np.array([[1 + 1j, 1 - 1j], [1 - 1j, 1 + 1j]]) / 2
SWAP = np.eye(4)[[0, 2, 1, 3]]
ISWAP = SWAP * [1, 1j, 1j, 1]

# By their numbers of qubits and of angles. quimb itself ignores angles that are too many.
_QUIMBS_GATES = {
    (1, 0): "iden h x y z s sdg t tdg sx sxdg x_1_2 y_1_2 z_1_2 w_1_2 hz_1_2",
    (1, 1): "rx ry rz u1 phase",
    (1, 2): "u2",
    (1, 3): "u3",
    (2, 0): "cx cnot cy cz is iswap swap",
    (2, 1): "cu1 cphase crx cry crz givens rxx ryy rzz",
    (2, 2): "cu2 fs fsim givens2 xxplusyy xxminusyy",
    (2, 3): "cu3",
    (2, 5): "fsimg",
    (2, 15): "su4",
    (3, 0): "ccx ccnot toffoli ccy ccz cswap fredkin",
}


def turn_by(angle: Angle) -> np.clongdouble:
    """exp(i angle). `Circuit` refuses what an infinite angle gives."""
    return np.exp(np.clongdouble(1j) * angle) if math.isfinite(angle) else np.clongdouble(math.nan)


def global_phase(angle: Angle) -> np.ndarray:
    return np.array([[turn_by(angle)]])


def phase(angle: Angle) -> np.ndarray:
    return np.array([[1, 0], [0, turn_by(angle)]])


def rotation(axis: np.ndarray, angle: Angle) -> np.ndarray:
    """exp(-i angle axis / 2), for an `axis` whose square is the identity."""
    half = turn_by(angle / 2)
    return half.real * np.eye(len(axis)) - 1j * half.imag * axis


def rotation_in_plane(angle: Angle, direction: float) -> np.ndarray:
    """About the axis that is at the angle `direction` from X, towards Y."""
    axis = turn_by(direction)
    return rotation(axis.real * X + axis.imag * Y, angle)


def exchange(angle: Angle, direction: float = 0) -> np.ndarray:
    """`rotation_in_plane` between the states 01 and 10."""
    matrix = np.eye(4, dtype=np.clongdouble)
    matrix[1:3, 1:3] = rotation_in_plane(angle, direction)
    return matrix


def computed(
    matrix: np.ndarray, qubits: Sequence[int], controls: Sequence[int] = (), *, has_angles: bool
) -> Gate:
    """From a formula of Harrow's, or from another library's, which gives only doubles.

    In a gate without angles, the root of 1/2 gets its digits back. Any other rounded number
    leaves a slight doubt.
    """
    if matrix.dtype not in (float, complex):
        return Gate(matrix, qubits, controls)
    parts = np.array(matrix, order="C").view(float)
    are_rounded = parts != parts.astype(np.float32)
    if not are_rounded.any():
        return Gate(matrix, qubits, controls)
    if (np.abs(np.abs(parts[are_rounded]) - math.sqrt(0.5)) <= ROUNDING).all() and not has_angles:
        long = np.where(are_rounded, np.sign(parts) * ROOT_OF_HALF, parts)
        return Gate(long.view(np.result_type(long, matrix)), qubits, controls)
    sizes = np.abs((parts * are_rounded).view(matrix.dtype))
    return Gate(matrix, qubits, controls, slight_doubt=DOUBT_OF_ROUNDING * sizes)


def general(theta: Angle, phi: float, lam: float) -> np.ndarray:
    """The gate U or u3, whose first entry is real."""
    return phase(phi) @ rotation(Y, theta) @ phase(lam)


def controlled(matrix: np.ndarray, controls: int = 1) -> np.ndarray:
    """The controls come first."""
    whole = np.eye(len(matrix) << controls, dtype=matrix.dtype)
    whole[-len(matrix) :, -len(matrix) :] = matrix
    return whole


def under_control(parts: list[Gate], controls: list[int], state: int) -> list[Gate]:
    """Bit i of `state` is the value that `controls[i]` must have."""
    flips = [Gate(X, [one]) for bit, one in enumerate(controls) if not state >> bit & 1]
    parts = [replace(part, controls=[*controls, *part.controls]) for part in parts]
    return [*flips, *parts, *flips]


def inverse(parts: list[Gate]) -> list[Gate]:
    return [
        replace(
            part,
            matrix=part.matrix.conj().swapaxes(-1, -2),
            doubt=None if part.doubt is None else part.doubt.swapaxes(-1, -2),
            slight_doubt=None if part.slight_doubt is None else part.slight_doubt.swapaxes(-1, -2),
        )
        for part in reversed(parts)
    ]


def quimbs_gate(name: str) -> tuple[int, int, Callable[..., np.ndarray]] | None:
    """The numbers of qubits and of angles, and the matrix, of a gate that quimb's readers know."""
    from quimb.tensor import Gate as QuimbsGate

    found = [sizes for sizes, names in _QUIMBS_GATES.items() if name.lower() in names.split()]
    if not found:
        return None
    qubits, angles = found[0]

    def matrix(*values: float) -> np.ndarray:
        return np.array(QuimbsGate(name, values, range(qubits)).array).reshape(2**qubits, -1)

    return qubits, angles, matrix
