"""OpenQASM's standard gates and its modifiers.

The standards differ among themselves on the global phases of the standard gates. These are
qiskit's.
"""

import functools
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace

import numpy as np

from ..errors import Refused
from . import gates
from .gates import Gate, controlled, general, phase, rotation


@dataclass(frozen=True)
class Definition:
    angles: int
    qubits: int
    expand: Callable[[list[float], list[int]], Iterable[Gate]]
    has_disputed_phase: bool = False


def _standard(angles: int, matrix: Callable[..., np.ndarray]) -> Definition:
    qubits = len(matrix(*[0.0] * angles)).bit_length() - 1
    return Definition(
        angles,
        qubits,
        lambda values, on: iter([gates.computed(matrix(*values), on, has_angles=angles > 0)]),
    )


def _relative_toffoli(controls: int, almost: np.ndarray, when_set: np.ndarray) -> np.ndarray:
    """`almost` acts if only the last control is 0."""
    matrix = controlled(when_set.astype(complex), controls)
    matrix[-4:-2, -4:-2] = almost
    return matrix


_FIXED = {
    "id i": gates.IDENTITY,
    "x": gates.X,
    "y": gates.Y,
    "z": gates.Z,
    "h": gates.H,
    "s": gates.S,
    "sdg": gates.S.conj(),
    "t": gates.T,
    "tdg": gates.T.conj(),
    "sx": gates.SQRT_X,
    "sxdg": gates.SQRT_X.conj(),
    "cx CX cnot": controlled(gates.X),
    "cy": controlled(gates.Y),
    "cz": controlled(gates.Z),
    "ch": controlled(gates.H),
    "csx": controlled(gates.SQRT_X),
    "swap": gates.SWAP,
    "iswap": gates.ISWAP,
    "ccx ccnot toffoli": controlled(gates.X, 2),
    "cswap fredkin": controlled(gates.SWAP),
    "c3x": controlled(gates.X, 3),
    "c4x": controlled(gates.X, 4),
    "c3sqrtx": controlled(gates.SQRT_X, 3),
    "rccx": _relative_toffoli(2, gates.Z, gates.Y),
    "rc3x": _relative_toffoli(3, 1j * gates.Z, 1j * gates.Y),
}
_WITH_ANGLES: dict[str, tuple[int, Callable[..., np.ndarray]]] = {
    "U u u3": (3, general),
    "u2": (2, functools.partial(general, gates.QUARTER_TURN)),
    "u1 p phase": (1, phase),
    "gphase": (1, gates.global_phase),
    "u0": (1, lambda duration: gates.IDENTITY),
    "rx": (1, functools.partial(rotation, gates.X)),
    "ry": (1, functools.partial(rotation, gates.Y)),
    "rz": (1, functools.partial(rotation, gates.Z)),
    "rxx": (1, functools.partial(rotation, np.kron(gates.X, gates.X))),
    "rzz": (1, functools.partial(rotation, np.kron(gates.Z, gates.Z))),
    "crx": (1, lambda angle: controlled(rotation(gates.X, angle))),
    "cry": (1, lambda angle: controlled(rotation(gates.Y, angle))),
    "crz": (1, lambda angle: controlled(rotation(gates.Z, angle))),
    "cu1 cp cphase": (1, lambda angle: controlled(phase(angle))),
    "cu3": (3, lambda *angles: controlled(general(*angles))),
    "cu": (4, lambda *angles: controlled(gates.turn_by(angles[3]) * general(*angles[:3]))),
}
STANDARD_GATES = {
    **{name: _standard(0, one.copy) for names, one in _FIXED.items() for name in names.split()},
    **{name: _standard(*one) for names, one in _WITH_ANGLES.items() for name in names.split()},
}
for _name in ("U", "u", "u2", "u3"):
    STANDARD_GATES[_name] = replace(STANDARD_GATES[_name], has_disputed_phase=True)


def _phase_of_pair(entry: int, angle: float) -> np.ndarray:
    return np.diag(np.where(np.arange(4) == entry, gates.turn_by(angle), 1))


# Amazon Braket's texts use these without defining them. IonQ's gpi, gpi2 and ms are left out, since
# others measure their angles in turns.
_BRAKETS_NAMES = {
    "si": "sdg",
    "ti": "tdg",
    "v": "sx",
    "vi": "sxdg",
    "cv": "csx",
    "phaseshift": "p",
    "cphaseshift": "cp",
    "xx": "rxx",
    "zz": "rzz",
}
_BRAKETS_GATES = {
    **{name: STANDARD_GATES[standard] for name, standard in _BRAKETS_NAMES.items()},
    **{f"cphaseshift{n:02b}": _standard(1, functools.partial(_phase_of_pair, n)) for n in range(3)},
    "yy": _standard(1, functools.partial(rotation, np.kron(gates.Y, gates.Y))),
    "xy": _standard(1, lambda angle: gates.exchange(-angle)),
    "pswap": _standard(1, lambda angle: gates.SWAP * [1, *[gates.turn_by(angle)] * 2, 1]),
    "prx": _standard(2, lambda theta, phi: phase(phi) @ rotation(gates.X, theta) @ phase(-phi)),
    "ecr": _standard(
        0,
        lambda: (np.kron(gates.X, gates.IDENTITY) - np.kron(gates.Y, gates.X)) * gates.ROOT_OF_HALF,
    ),
}


def beyond_the_standard(name: str) -> Definition | None:
    """quimb's reader takes names in any case, and has more gates. So has Braket's."""
    if name in _BRAKETS_GATES:
        return _BRAKETS_GATES[name]
    if name.lower() in STANDARD_GATES:
        return STANDARD_GATES[name.lower()]
    found = gates.quimbs_gate(name)
    return replace(_standard(*found[1:]), has_disputed_phase=True) if found else None


def with_controls(gate: Definition, count: int, state: int) -> Definition:
    if count < 1:
        raise Refused(f"a gate cannot have {count} controls")
    if gate.has_disputed_phase:
        raise Refused(
            "the standards differ on this gate's global phase, which under a control changes the "
            "state; use 'cu', or give a qiskit circuit"
        )

    def expand(angles: list[float], qubits: list[int]) -> Iterable[Gate]:
        return gates.under_control(list(gate.expand(angles, qubits[count:])), qubits[:count], state)

    return Definition(gate.angles, count + gate.qubits, expand)


def to_the_power(gate: Definition, power: int) -> Definition:
    def expand(angles: list[float], qubits: list[int]) -> Iterable[Gate]:
        parts = list(gate.expand(angles, qubits))
        return (gates.inverse(parts) if power < 0 else parts) * abs(power)

    return replace(gate, expand=expand)
