"""The overlap of a state with itself after each step of a circuit."""

from typing import Any

import numpy as np

from ..circuits.formats import as_circuit
from ..circuits.state import exact_operator, exact_state
from ..client.client import Client
from ..errors import Refused
from ..network import as_network
from ..options import check_job_keywords
from ..result import Result
from .unrolling import Layer, as_count, read_sweep, tensors_of, unrolled


def echo(start: Any, step: Any, steps: int, client: Client | None = None, **options: Any) -> Result:
    """Entry t is the overlap of the start with the state after t steps, for t = 0 to `steps`.

    `start` is a bitstring, qubit 0 first, or a circuit that makes the state. `step` is a circuit,
    or a list of `steps` circuits. The options are those of `contract`. It is one job, in which each
    entry has its own exponent and error, and raises Inexact by itself.
    """
    options["client"] = client
    check_job_keywords("echo", options)
    ket = _start(start)
    layers = _steps(step, as_count(steps, "`steps`"), len(ket.after))
    bra = Layer([(array.conj(), labels) for array, labels in ket.tensors], before=ket.after)
    return read_sweep(unrolled(ket, layers, bra, range(len(layers) + 1)), options)


def _start(start: Any) -> Layer:
    is_text = isinstance(start, str) and start.isdigit()
    if is_text or isinstance(start, list | tuple | np.ndarray):
        bits = [str(bit) for bit in start]
        if not bits or not set(bits) <= {"0", "1"}:
            raise Refused(f"a bitstring has only 0 and 1, unlike {start!r:.80}")
        vectors = [(np.eye(2)[int(bit)], [qubit]) for qubit, bit in enumerate(bits)]
        return Layer(vectors, after=range(len(bits)))
    circuit = as_circuit(start)
    wires = [f"k{qubit}" for qubit in range(circuit.qubits)]
    return Layer(tensors_of(as_network(exact_state(circuit), None, wires)), after=wires)


def _steps(step: Any, steps: int, qubits: int) -> list[Layer]:
    def layer_of(given: Any) -> Layer:
        circuit = as_circuit(given)
        if circuit.qubits != qubits:
            raise Refused(f"the start has {qubits} qubits, but a step has {circuit.qubits}")
        return Layer(*exact_operator(circuit))

    if not isinstance(step, list | tuple):
        return [layer_of(step)] * steps
    if len(step) != steps:
        raise Refused(f"`steps` is {steps}, but the list has {len(step)} circuits")
    return [layer_of(one) for one in step]
