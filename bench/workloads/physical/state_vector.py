"""A circuit's amplitudes from a dense state vector in numpy, for those with no closed form."""

import numpy as np

from ..problem import Scaled
from .circuits import Evolution, Gate
from .transfer import apply

FUSED_QUBITS = 4


def evolved_amplitudes(circuit: Evolution, opened: int = 0) -> Scaled:
    shape = [2] * circuit.qubits
    layers = [_fused(layer, circuit.qubits) for layer in circuit.layers()]
    state = np.zeros(shape, complex)
    state[tuple(circuit.start)] = 1
    for layer in layers * circuit.steps:
        if isinstance(layer, np.ndarray):
            state *= layer
        else:
            for gate in layer:
                state = apply(gate.matrix, state, 2 ** gate.qubits[0]).reshape(shape)
    closing = np.ravel_multi_index(circuit.start[opened:], shape[opened:])
    return Scaled(np.array(state.reshape(*shape[:opened], -1)[..., closing]))


def _fused(layer: list[Gate], qubits: int) -> np.ndarray | list[Gate]:
    """One diagonal for the whole layer, or else fewer gates, each on a run of adjacent qubits."""
    if all(np.count_nonzero(gate.matrix) == len(gate.matrix) for gate in layer):
        diagonal = np.ones([1] * qubits, complex)
        for gate in sorted(layer, key=lambda gate: -gate.qubits[0]):
            shape = [2 if qubit in gate.qubits else 1 for qubit in range(qubits)]
            diagonal = diagonal * gate.matrix.diagonal().reshape(shape)
        return diagonal
    fused = layer[:1]
    for gate in layer[1:]:
        joined = fused[-1].qubits + gate.qubits
        if len(joined) <= FUSED_QUBITS:
            fused[-1] = Gate(joined, np.kron(fused[-1].matrix, gate.matrix))
        else:
            fused.append(gate)
    return fused
