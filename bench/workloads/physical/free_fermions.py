"""Closed forms for chains of matchgates, in long double: some circuits, and the Ising model.

Such gates keep a state Gaussian. Its amplitude for a set of flipped qubits is a number times the
Pfaffian of those rows and columns of one antisymmetric matrix, so a gate costs qubits^2.
"""

from functools import reduce

import numpy as np

from ..problem import Scaled
from .circuits import Evolution, Gate

ONE, X = np.eye(2), np.array([[0.0, 1], [1, 0]])


def ising_partition_function(width: int, length: int, tanh: float) -> Scaled:
    """The high-temperature series of an open strip: the sum of tanh^bonds over its even graphs."""
    across = [Gate((q, q + 1), np.eye(4) + tanh * np.kron(X, X)) for q in range(width - 1)]
    down = [Gate((q,), np.diag([1, tanh])) for q in range(width)]
    return _scaled(_return_amplitude((across + down) * length, [0] * width))


def free_amplitude(circuit: Evolution) -> Scaled:
    if not circuit.free:
        raise ValueError(f"{circuit} is not a chain of free fermions")
    if circuit.model == "xxz":
        return _scaled(_return_amplitude(circuit.gates(), circuit.start))
    # Ising gates are matchgates in the basis of X. There, all zeros is the even sum of all states:
    # the projector's image of one state of each parity.
    hadamard = np.array([[1, 1], [1, -1]])
    gates = [_conjugated(gate, [hadamard] * len(gate.qubits)) for gate in circuit.gates()]
    projector = [
        Gate((q, q + 1), (np.eye(4) + np.kron(X, X)) / 2) for q in range(circuit.qubits - 1)
    ]
    even, odd = (
        _return_amplitude(projector + gates + projector, [parity] + [0] * (circuit.qubits - 1))
        for parity in (0, 1)
    )
    return _scaled((even + odd) * 2 ** (circuit.qubits - 2))


def _conjugated(gate: Gate, bases: list[np.ndarray]) -> Gate:
    """Each basis is its own inverse, up to a factor."""
    basis = reduce(np.kron, bases).astype(np.longdouble)
    return Gate(gate.qubits, basis @ gate.matrix @ basis / (basis[0] @ basis[0]))


def _return_amplitude(gates: list[Gate], start: list[int]) -> np.clongdouble:
    amplitude = np.clongdouble(1)
    pairs = np.zeros((len(start), len(start)), np.clongdouble)
    for gate in gates:
        matrix = _conjugated(gate, [X if start[qubit] else ONE for qubit in gate.qubits]).matrix
        if len(gate.qubits) == 1:
            amplitude *= matrix[0, 0]
            pairs[gate.qubits[0]] *= matrix[1, 1] / matrix[0, 0]
            pairs[:, gate.qubits[0]] *= matrix[1, 1] / matrix[0, 0]
            continue
        i, j = gate.qubits
        empty, full = matrix[::3, ::3] @ [1, pairs[i, j]]
        rows = matrix[2:0:-1, 2:0:-1] @ pairs[[i, j]] / empty
        crossed = np.outer(pairs[j], pairs[i] * (matrix[0, 3] / empty))
        pairs += crossed - crossed.T
        rows[:, [i, j]] = [[0, full / empty], [-full / empty, 0]]
        pairs[[i, j]], pairs[:, [i, j]] = rows, -rows.T
        amplitude *= empty
    return amplitude


def _scaled(number: np.clongdouble) -> Scaled:
    _, exp2 = np.frexp(abs(number))
    return Scaled(np.array(number / np.ldexp(np.longdouble(1), exp2), complex), int(exp2))
