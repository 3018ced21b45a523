"""Amplitudes of quantum circuits."""

import contextlib
from collections.abc import Container, Iterable, Mapping, Sequence, Set
from typing import Any

import numpy as np

from .circuits.formats import as_circuit
from .circuits.gates import Circuit, on_qubits, used_qubits
from .circuits.state import exact_state
from .client.client import Client
from .embedded import contract, contract_problems
from .errors import Inexact, Refused
from .network import Network, as_network, in_doubles_only
from .observables.configurations import network_of_amplitudes
from .observables.states import is_state
from .options import check_job_keywords
from .parts import as_parts
from .problems import sorted_problems
from .result import Result
from .samples import sweep_as_samples
from .symmetry.numbering import refuse_basis

Bits = str | Sequence[int | str]

_OPEN = "*"
_BITSTRING = "bitstring"  # The label of the axis that runs over many.
_MOST_PADDING = 1.05  # Grouping bitstrings may compute so many times the amplitudes asked for.


def amplitude(circuit: Any, bits: Bits, *, by: str | None = None, **options: Any) -> Result:
    """<bits|circuit|0...0>, on this machine or through `client=`.

    The arguments are those of `amplitude_network`, and the options those of `contract`.
    """
    return contract(amplitude_network(circuit, bits, by=by), **options)


def amplitudes(
    circuit: Any,
    bitstrings: Iterable[Bits],
    client: Client | None = None,
    *,
    by: str | None = None,
    basis: Any = None,
    **options: Any,
) -> Result:
    """Many amplitudes in one job: entry i is <bitstrings[i]|circuit|0...0>.

    Otherwise like `amplitude`. One that has lost its digits raises Inexact when it is used. It
    first sorts the bitstrings into groups, which makes it cheaper than `amplitudes_network`.

    In place of the circuit it takes a PEPS or any other quimb state. A configuration then has a
    number for each of `state.sites`, as a row of `harrow.sample` does, or is a dict by site. A
    state of symmray's needs `basis`, as for `harrow.sample`.
    """
    options["client"] = client
    if is_state(circuit):
        network = network_of_amplitudes(circuit, bitstrings, basis)
        return _contract_all(sweep_as_samples(network, options, may_be_norm=False), options)
    refuse_basis(basis)
    circuit = _read_circuit(circuit, by)
    columns, output, count = _read_bitstrings(bitstrings, circuit.qubits)
    # An order that the user gives is for `amplitudes_network`, which has no groups.
    keys = _group_keys(columns, count) if options.get("optimize") is None else []
    groups = _group_numbers(columns, keys, count)
    members = [np.flatnonzero(groups == group) for group in range(2 ** len(keys))]
    slots, width = np.zeros(count, int), max(map(len, members))
    for own in members:
        slots[own] = range(len(own))
    # A smaller group repeats its own bitstrings, so no other amplitude can hide an error.
    table = np.reshape([np.resize(own, width) for own in members], [2] * len(keys) + [width])
    tables = {label: bits[table] for label, bits in columns.items() if label not in keys}
    network = _closed_network(circuit, tables, [*keys, _BITSTRING], table.shape, output)

    def in_order(result: Result) -> Result:
        shape = (len(members), *result.shape[len(keys) :])
        return sorted_problems(
            result, lambda entries: entries.reshape(shape)[groups, slots], (_BITSTRING, *output)
        )

    is_part = keys and client is not None
    try:
        with as_parts(options) if is_part else contextlib.nullcontext(options) as own:
            return in_order(_contract_all(network, own))
    except Inexact as alarm:
        raise Inexact(in_order(alarm.result), alarm.cause, alarm.reason) from None


def amplitude_network(circuit: Any, bits: Bits, *, by: str | None = None) -> Network:
    """The network of <bits|circuit|0...0>, for `Client.submit`.

    The circuit is simplified, with no arithmetic, before its bits are fixed, so its amplitudes
    share one structure, and a cluster plans only the first. A circuit that quimb has already
    contracted (`gate_contract=True`, or a CircuitMPS) is refused.

    Args:
        circuit: A quimb Circuit; a qiskit QuantumCircuit; or OpenQASM 2, OpenQASM 3 or qsim, as
            text or as the path of a file.
        bits: Such as "0110", qubit 0 first, although qiskit prints qubit 0 last. Each "*" leaves
            its qubit open, as an axis of the result: "01**" gives four amplitudes for little more
            than the cost of one.
        by: "qubits" ignores the final measurements. With "measurements", `bits` are the classical
            bits, as in a row of `harrow.sample`. It must be given if the two could be confused.
    """
    circuit = _read_circuit(circuit, by)
    fixed, output = _read_bits(bits, circuit.qubits)
    return _with_open_qubits(circuit, _selected(circuit, fixed), [], output)


def amplitudes_network(
    circuit: Any, bitstrings: Iterable[Bits], *, by: str | None = None, basis: Any = None
) -> Network:
    """A network for the same result as `amplitudes`, for `Client.submit`.

    All bitstrings must leave the same qubits open.

    It has one more open index, which runs over the bitstrings. Where a tensor had a qubit's index,
    it now has that one: for "00", "01" and "11", the entries t[0], t[1] of qubit 0 become t[0],
    t[0], t[1]. A slice of that index is the network of one amplitude, and whatever the index does
    not touch is computed once. So a qubit whose own index reaches deep into the circuit, such as
    one that is only ever a control, keeps it. It is closed by a matrix instead, which here would
    be [[1, 0], [1, 0], [0, 1]].
    """
    if is_state(circuit):
        return network_of_amplitudes(circuit, bitstrings, basis)
    refuse_basis(basis)
    circuit = _read_circuit(circuit, by)
    columns, output, count = _read_bitstrings(bitstrings, circuit.qubits)
    return _closed_network(circuit, columns, [_BITSTRING], (count,), output)


def _read_circuit(given: Any, by: str | None) -> Circuit:
    """With its qubits in the order of the caller's bits."""
    if by not in (None, "qubits", "measurements"):
        raise Refused(f'`by` must be "qubits" or "measurements", not {by!r:.60}')
    circuit = as_circuit(given)
    if by is None and (moved := circuit.measurements.moved(circuit.qubits)):
        raise Refused(
            f"the circuit measures qubit {moved[1]} into bit {moved[0]}, so a bitstring has two "
            'meanings; add by="measurements" for classical bits, as in samples and counts, or '
            'by="qubits"'
        )
    if by != "measurements" or (columns := circuit.measurements.columns()) is None:
        return circuit
    qubits = [qubit for qubit in columns if qubit is not None]
    if len(set(qubits)) < len(columns) or not used_qubits(circuit.gates) <= set(qubits):
        raise Refused(
            "the classical bits have amplitudes only if each has a qubit of its own, and every "
            'qubit with a gate is measured; use by="qubits"'
        )
    return on_qubits(circuit.gates, qubits)


def _contract_all(network: Network, options: dict[str, Any]) -> Result:
    check_job_keywords("contract", options)
    return (contract if 0 in network.shape else contract_problems)(network, **options)


def _selected(circuit: Circuit, bits: dict[str, int]) -> Any:
    """With arrays of its own: the state's serve later calls, and the user may change these."""
    network = exact_state(circuit).isel(bits)
    network.apply_to_arrays(np.array)
    return network


def _read_bitstrings(
    bitstrings: Iterable[Bits], qubits: int
) -> tuple[dict[str, np.ndarray], list[str], int]:
    """The values of each fixed qubit by its label, the labels of the open ones, and the count."""
    if isinstance(bitstrings, str):
        raise TypeError("give a list of bitstrings; `amplitude` takes a single one")
    rows = [_read_bits(bits, qubits) for bits in bitstrings]
    first, output = rows[0] if rows else ({}, [])
    if any(open_labels != output for _, open_labels in rows):
        raise Refused(f"all bitstrings must have {_OPEN} in the same places")
    columns = {label: np.array([fixed[label] for fixed, _ in rows]) for label in first}
    return columns, output, len(rows)


def _group_keys(columns: dict[str, np.ndarray], count: int) -> list[str]:
    """Qubits whose values divide the bitstrings into groups of nearly equal size.

    Reading n amplitudes off a state vector costs n products with all of it. But if k qubits are
    left open, a group needs only its own 2^-k of the vector.
    """
    keys: list[str] = []

    def padded(label: str) -> float:
        groups = _group_numbers(columns, [*keys, label], count)
        sizes = np.bincount(groups, minlength=2 ** (len(keys) + 1))
        return len(sizes) * sizes.max() if sizes.all() else np.inf

    while others := [label for label in columns if label not in keys]:
        if padded(best := min(others, key=padded)) > _MOST_PADDING * count:
            break
        keys.append(best)
    return keys


def _group_numbers(columns: dict[str, np.ndarray], keys: list[str], count: int) -> np.ndarray:
    numbers = np.zeros(count, int)
    for key in keys:
        numbers = 2 * numbers + columns[key]
    return numbers


def _closed_network(
    circuit: Circuit,
    tables: dict[str, np.ndarray],
    axes: list[str],
    shape: tuple,
    output: list[str],
) -> Network:
    """Each table has a qubit's value in every bitstring, with these `axes` and this `shape`."""
    from quimb.tensor import Tensor

    common = {label: bits.flat[0] for label, bits in tables.items() if bits.min() == bits.max()}
    network = _selected(circuit, common)
    tables = dict(tables)
    for label in _deep_labels(network, tables):
        network |= Tensor(np.eye(network.ind_size(label))[tables.pop(label)], [*axes, label])
    for tensor in network:
        if varying := [label for label in tensor.inds if label in tables]:
            own = [label for label in tensor.inds if label in axes]
            others = [label for label in tensor.inds if label not in varying + own]
            places = dict(zip(axes, np.indices(shape), strict=True)) | tables
            entries = tensor.transpose(*varying, *own, *others).data
            selected = entries[tuple(places[label] for label in varying + own)]
            tensor.modify(data=selected, inds=[*axes, *others])
    network |= Tensor(np.ones(shape), axes)  # In case they differ in no qubit.
    return _with_open_qubits(circuit, network, axes, output)


def _with_open_qubits(
    circuit: Circuit, tensors: Any, axes: list[str], qubits: list[str]
) -> Network:
    """The amplitudes over open qubits are one problem, also where diagonal gates share an index."""
    network = as_network(tensors, None, [*axes, *qubits])
    network.structure.joint = [label for label in qubits if len(tensors.ind_map[label]) > 1]
    return network if circuit.has_given_matrices else in_doubles_only(network)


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
    if isinstance(bits, Mapping | Set | int):
        raise Refused(f"give the bits in the order of the qubits, not as {bits!r:.80}")
    values = [str(int(bit) if isinstance(bit, bool | np.bool_) else bit) for bit in bits]
    if len(values) != qubits or not set(values) <= {"0", "1", _OPEN}:
        raise Refused(f"give 0, 1 or * for each of {qubits} qubits, not {bits!r:.80}")
    by_label = {f"k{qubit}": value for qubit, value in enumerate(values)}
    fixed = {label: int(value) for label, value in by_label.items() if value != _OPEN}
    return fixed, [label for label in by_label if label not in fixed]
