"""Amplitudes of quantum circuits."""

from collections.abc import Container, Iterable, Sequence
from typing import Any

import numpy as np

from .circuit_formats import as_circuit
from .circuit_state import exact_state
from .embedded import contract
from .errors import Refused
from .network import Network, as_network
from .result import Result

Bits = str | Sequence[int | str]

_OPEN = "*"
_BITSTRING = "bitstring"  # The label of the axis that runs over many.


def amplitude(circuit: Any, bits: Bits, **options: Any) -> Result:
    """<bits|circuit|0...0>, on this machine or through `client=`.

    The arguments are those of `amplitude_network`, and the options those of `contract`.
    """
    return contract(amplitude_network(circuit, bits), **options)


def amplitudes(circuit: Any, bitstrings: Iterable[Bits], **options: Any) -> Result:
    """Many amplitudes in one job: entry i is <bitstrings[i]|circuit|0...0>.

    Otherwise like `amplitude`. The error estimate is relative to the largest of them.
    """
    return contract(amplitudes_network(circuit, bitstrings), **options)


def amplitude_network(circuit: Any, bits: Bits) -> Network:
    """The network of <bits|circuit|0...0>, for `Client.submit`.

    The circuit is simplified, with no arithmetic, before its bits are fixed, so its amplitudes
    share one structure, and a cluster plans only the first. A circuit that quimb has already
    contracted (`gate_contract=True`, or a CircuitMPS) is taken as quimb left it: no check covers
    what quimb rounded or truncated.

    Args:
        circuit: A quimb Circuit; a qiskit QuantumCircuit, whose final measurements are ignored; or
            OpenQASM 2, OpenQASM 3 or qsim, as text or as the path of a file.
        bits: Such as "0110", qubit 0 first, although qiskit prints qubit 0 last. Each "*" leaves
            its qubit open, as an axis of the result: "01**" gives four amplitudes for little more
            than the cost of one.
    """
    circuit = as_circuit(circuit)
    fixed, output = _read_bits(bits, circuit.N)
    return as_network(exact_state(circuit).isel(fixed), None, output)


def amplitudes_network(circuit: Any, bitstrings: Iterable[Bits]) -> Network:
    """The network of `amplitudes`, for `Client.submit`. All must leave the same qubits open.

    It has one more open index, which runs over the bitstrings. Where a tensor had a qubit's index,
    it now has that one: for "00", "01" and "11", the entries t[0], t[1] of qubit 0 become t[0],
    t[0], t[1]. A slice of that index is the network of one amplitude, and whatever the index does
    not touch is computed once. So a qubit whose own index reaches deep into the circuit, such as
    one that is only ever a control, keeps it. It is closed by a matrix instead, which here would
    be [[1, 0], [1, 0], [0, 1]].
    """
    from quimb.tensor import Tensor

    circuit = as_circuit(circuit)
    if isinstance(bitstrings, str):
        raise TypeError("give a list of bitstrings; `amplitude` takes a single one")
    rows = [_read_bits(bits, circuit.N) for bits in bitstrings]
    first, output = rows[0] if rows else ({}, [])
    if any(open_labels != output for _, open_labels in rows):
        raise Refused(f"all bitstrings must have {_OPEN} in the same places")
    columns = {label: [fixed[label] for fixed, _ in rows] for label in first}
    common = {label: bits[0] for label, bits in columns.items() if len(set(bits)) == 1}

    network = exact_state(circuit).isel(common)
    for label in _deep_labels(network, columns):
        network |= Tensor(np.eye(2)[columns.pop(label)], [_BITSTRING, label])
    for tensor in network:
        if varying := [label for label in tensor.inds if label in columns]:
            others = [label for label in tensor.inds if label not in columns]
            entries = tensor.transpose(*varying, *others).data
            selected = entries[tuple(columns[label] for label in varying)]
            tensor.modify(data=selected, inds=[_BITSTRING, *others])
    network |= Tensor(np.ones(len(rows)), [_BITSTRING])  # In case they differ in no qubit.
    return as_network(network, None, [_BITSTRING, *output])


def _deep_labels(network: Any, labels: Container[str]) -> list[str]:
    """Those on a gate that feeds a later gate which has none of them, and so could be shared."""
    deep, used_later = set(), set()
    for tensor in reversed(network.tensors):
        own = {label for label in tensor.inds if label in labels}
        if not own:
            used_later.update(tensor.inds)
        elif used_later.intersection(tensor.inds):
            deep |= own
    return sorted(deep)


def _read_bits(bits: Bits, qubits: int) -> tuple[dict[str, int], list[str]]:
    """The values of the fixed qubits by their labels, and the labels of the open ones."""
    values = [str(bit) for bit in bits]
    if len(values) != qubits or not set(values) <= {"0", "1", _OPEN}:
        raise Refused(f"give 0, 1 or * for each of {qubits} qubits, not {bits!r:.80}")
    by_label = {f"k{qubit}": value for qubit, value in enumerate(values)}
    fixed = {label: int(value) for label, value in by_label.items() if value != _OPEN}
    return fixed, [label for label in by_label if label not in fixed]
