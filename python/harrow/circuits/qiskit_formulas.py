"""qiskit's standard gates that have angles, in long doubles. qiskit itself gives only doubles."""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from . import gates
from .gates import Gate, X, Y, Z
from .qasm_gates import STANDARD_GATES


def _about_vector(*vector: float) -> np.ndarray:
    x, y, z = parts = np.array(vector, np.longdouble)
    angle = np.sqrt(parts @ parts)
    return gates.rotation((x * X + y * Y + z * Z) / (angle or 1), angle)


_FLIP_SECOND = np.kron(gates.IDENTITY, X)
# Those that OpenQASM lacks. The first qubit is the most significant.
_BEYOND_OPENQASM: dict[str, Callable[..., np.ndarray]] = {
    "globalphase": gates.global_phase,
    "r": gates.rotation_in_plane,
    "rv": _about_vector,
    "ryy": functools.partial(gates.rotation, np.kron(Y, Y)),
    "rzx": functools.partial(gates.rotation, np.kron(Z, X)),
    "xxplusyy": lambda theta, beta: gates.exchange(theta, -beta),
    "xxminusyy": lambda theta, beta: _FLIP_SECOND @ gates.exchange(theta, beta) @ _FLIP_SECOND,
}


def by_formula(gate: Any, qubits: list[int]) -> list[Gate] | None:
    """For a gate of qiskit's library. None if it has no angles, or an unknown type."""
    name = gate.base_class.__name__.lower().removesuffix("gate")
    if not gate.params or not (name in _BEYOND_OPENQASM or name in STANDARD_GATES):
        return None  # The parameters of others need not be angles.
    angles = [float(angle) for angle in gate.params]
    if name in _BEYOND_OPENQASM:
        return [Gate(_BEYOND_OPENQASM[name](*angles), qubits)]
    flips = [] if getattr(gate, "ctrl_state", 1) else [Gate(X, qubits[:1])]
    return [*flips, *STANDARD_GATES[name].expand(angles, qubits), *flips]
