"""The start and the steps of a circuit's evolution, as layers with a bond for each qubit."""

from typing import Any

import numpy as np

from ..circuits.formats import as_circuit
from ..circuits.gates import Circuit
from ..circuits.rounding import Rounding
from ..circuits.state import count_copies, exact_operator, exact_state
from ..errors import Refused
from ..network import as_network, is_from_quimb
from .unrolling import Layer, repeated, tensors_of


def start_layer(start: Any) -> Layer:
    is_text = isinstance(start, str) and start.isdigit()
    if is_text or isinstance(start, list | tuple | np.ndarray):
        bits = [str(int(bit) if isinstance(bit, bool | np.bool_) else bit) for bit in start]
        if not bits or not set(bits) <= {"0", "1"}:
            raise Refused(f"a bitstring has only 0 and 1, unlike {start!r:.80}")
        vectors = [(np.eye(2)[int(bit)], [qubit]) for qubit, bit in enumerate(bits)]
        return Layer(vectors, after=range(len(bits)))
    if is_from_quimb(start):
        raise TypeError("the start is a bitstring or a circuit; give an MPS as `Circuit(psi0=mps)`")
    return circuit_layer(as_circuit(start))


def circuit_layer(circuit: Circuit) -> Layer:
    wires = [f"k{qubit}" for qubit in range(circuit.qubits)]
    return Layer(tensors_of(as_network(exact_state(circuit), None, wires)), after=wires)


def step_layers(step: Any, steps: int, qubits: int) -> list[Layer]:
    given, repeats = (step, 1) if isinstance(step, list | tuple) else ([step], steps)
    if len(given) * repeats != steps:
        raise Refused(f"`steps` is {steps}, but the list has {len(step)} circuits")
    circuits = [as_circuit(one) for one in given]
    copies = count_copies((gate for circuit in circuits for gate in circuit.gates), repeats)
    rounding, layers = Rounding(), []
    for circuit in circuits:
        if circuit.qubits != qubits:
            raise Refused(f"the start has {qubits} qubits, but a step has {circuit.qubits}")
        layers += repeated(Layer(*exact_operator(circuit, copies)), repeats, rounding)
    return layers
