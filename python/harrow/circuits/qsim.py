"""Reads qsim's format: the number of qubits, and then lines of `time name qubits... angles...`.

The gates are qsim's own (lib/gates_qsim.h there), global phase included. quimb's dialect
has more gates, and may put angles first. That is read too, where a line has only one meaning.
"""

import enum
import functools
import itertools
import math
import re
from collections.abc import Callable

import numpy as np

from ..errors import Refused
from . import gates
from .gates import Circuit, controlled, rotation

_NUMBER = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?")


def _fsim(theta: float, phi: float) -> np.ndarray:
    matrix = gates.exchange(2 * theta)
    matrix[3, 3] = gates.turn_by(-phi)
    return matrix


_FIXED = {
    "id1": gates.IDENTITY,
    "h": gates.H,
    "t": gates.T,
    "s": gates.S,
    "x": gates.X,
    "y": gates.Y,
    "z": gates.Z,
    # Square roots, which are e^(i pi/4) times the rotations by pi/2.
    "x_1_2": gates.SQRT_X,
    "y_1_2": np.array([[1, -1], [1, 1]]) * (0.5 + 0.5j),
    "hz_1_2": np.array([[0.5 + 0.5j, -1j * gates.ROOT_OF_HALF], [gates.ROOT_OF_HALF, 0.5 + 0.5j]]),
    "id2": np.eye(4),
    "cz": controlled(gates.Z),
    "cnot": controlled(gates.X),
    "sw": gates.SWAP,
    "is": gates.ISWAP,
}
# The numbers of qubits and of angles, and the matrix.
_WITH_ANGLES: dict[str, tuple[int, int, Callable[..., np.ndarray]]] = {
    "p": (0, 1, gates.global_phase),
    "rx": (1, 1, functools.partial(rotation, gates.X)),
    "ry": (1, 1, functools.partial(rotation, gates.Y)),
    "rz": (1, 1, functools.partial(rotation, gates.Z)),
    "rxy": (1, 2, lambda theta, phi: gates.rotation_in_plane(phi, theta)),
    "fs": (2, 2, _fsim),
    "cp": (2, 1, lambda phi: controlled(gates.phase(-phi))),
}
_OTHER_NAMES = {"cx": "cnot", "swap": "sw", "iswap": "is", "fsim": "fs"}
_QSIMS_OWN_NAMES = {*_FIXED, *_WITH_ANGLES, "cx"}

_MARK_ANGLES = "write every angle with a decimal point"


class _Sign(enum.Enum):
    """What a line may show. A file that shows both has no one meaning."""

    # It has no time, or that of its qubit's last gate; another name for its gate; or angles first.
    NOT_QSIMS = enum.auto()
    # All its numbers are whole. qsim takes the first for qubits, and quimb the last.
    TWO_MEANINGS = enum.auto()


def from_qsim(text: str) -> Circuit:
    circuit, times, signs = None, dict[int, int](), set[_Sign]()
    for number, line in enumerate(text.splitlines(), start=1):
        if not (words := line.partition("#")[0].split()):
            continue
        try:
            if circuit is not None:
                _read_line(words, circuit, times, signs)
            elif len(words) == 1 and words[0].isdecimal() and int(words[0]):
                circuit = Circuit(int(words[0]))
            else:
                raise Refused("the number of qubits must come first")
        except Refused as refusal:
            raise Refused(f"line {number} of the qsim circuit, {line!r:.60}: {refusal}") from None
    if circuit is None:
        raise Refused("the qsim circuit is empty")
    return circuit


def _read_line(
    words: list[str], circuit: Circuit, times: dict[int, int], signs: set[_Sign]
) -> None:
    """`times` has the last one of each qubit, and `signs` those of the lines so far."""
    time = int(words.pop(0)) if words[0].isdecimal() else None
    controls = []
    if words[:1] in (["c"], ["C"]):
        controls = list(map(int, itertools.takewhile(str.isdecimal, words[1:])))
        words = words[1 + len(controls) :]
    written, *arguments = words or [""]
    name = _OTHER_NAMES.get(written.lower(), written.lower())
    if name == "m" and not controls:
        qubits = _qubits(arguments)
        if not qubits or max(qubits) >= circuit.qubits:
            raise Refused(f"'m' needs qubits below {circuit.qubits}, not {qubits}")
        circuit.measurements.add(qubits)
    else:
        matrix, qubits = _read_gate(name, arguments, signs)
        if time is None or written not in _QSIMS_OWN_NAMES:
            signs.add(_Sign.NOT_QSIMS)
        has_angles = len(arguments) > len(qubits)
        circuit.apply(written, gates.computed(matrix, qubits, controls, has_angles=has_angles))
    if time is not None:
        for qubit in (*controls, *qubits):
            if time < times.get(qubit, 0):
                raise Refused(f"qubit {qubit} is already at time {times[qubit]}; sort the lines")
            if time == times.get(qubit):
                signs.add(_Sign.NOT_QSIMS)
            times[qubit] = time
    if signs == set(_Sign):
        raise Refused(
            "the file is in quimb's dialect, where a line of whole numbers may have its angles "
            f"first; {_MARK_ANGLES}"
        )


def _read_gate(name: str, arguments: list[str], signs: set[_Sign]) -> tuple[np.ndarray, list[int]]:
    if name in _FIXED:
        qubits, angles, matrix = len(_FIXED[name]) // 2, 0, _FIXED[name].copy
    elif found := _WITH_ANGLES.get(name) or gates.quimbs_gate(name):
        qubits, angles, matrix = found
    else:
        raise Refused(f"qsim has no gate '{name}'; give a quimb or a qiskit circuit")
    numbers = [float(word) if _NUMBER.fullmatch(word) else math.nan for word in arguments]
    if len(arguments) != qubits + angles or not all(map(math.isfinite, numbers)):
        raise Refused(f"'{name}' takes {qubits} qubits and then {angles} angles, as plain numbers")
    first, last = (
        all(map(str.isdecimal, part)) for part in (arguments[:qubits], arguments[angles:])
    )
    if last and gates.quimbs_gate(name):
        if not first:
            signs.add(_Sign.NOT_QSIMS)
            return matrix(*numbers[:angles]), _qubits(arguments[angles:])
        if numbers[qubits:] + numbers[:qubits] != numbers:
            signs.add(_Sign.TWO_MEANINGS)
    return matrix(*numbers[qubits:]), _qubits(arguments[:qubits])


def _qubits(words: list[str]) -> list[int]:
    if not all(map(str.isdecimal, words)):
        raise Refused(f"qubits come before angles, and are whole numbers, unlike {' '.join(words)}")
    return list(map(int, words))
