"""From a circuit in any form to a quimb Circuit. quimb and qiskit are imported only when needed."""

import cmath
import importlib.util
import os
import re
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from .errors import Refused

# A qiskit gate on more qubits, such as a Fourier transform, is replaced by its definition.
_MOST_QUBITS_OF_A_MATRIX = 3


def as_circuit(circuit: Any) -> Any:
    """From a quimb or a qiskit circuit; or OpenQASM 2, OpenQASM 3 or qsim, as text or in a file."""
    if isinstance(circuit, str) and re.search(r"[;\n]", circuit):
        return _parse(circuit, is_qasm=";" in circuit)
    if isinstance(circuit, str | os.PathLike):
        return _parse(Path(circuit).read_text(), is_qasm=Path(circuit).suffix == ".qasm")
    if hasattr(circuit, "find_bit"):
        return _from_qiskit(circuit)
    if not hasattr(circuit, "psi"):
        raise TypeError(f"give a quimb or qiskit circuit, QASM text or a file, not {circuit!r:.80}")
    return circuit


def _parse(text: str, is_qasm: bool) -> Any:
    from quimb.tensor import Circuit

    header = re.search(r"^\s*OPENQASM\s+(\d)", text, re.MULTILINE)
    if header is None and not is_qasm:
        return Circuit.from_qsim_str(text)
    version = int(header[1]) if header else 3  # Only there is the header optional.
    code = re.sub(r"//.*|/\*(?s:.*?)\*/", "", text)
    read = Circuit.from_openqasm2_str if version == 2 else Circuit.from_openqasm3_str
    try:
        _require_nothing_that_quimb_ignores(code)
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Unsupported operation ignored")
            return read(text)
    except NotImplementedError as error:
        if version != 2 or importlib.util.find_spec("qiskit") is None:
            raise Refused(
                f"quimb cannot read this OpenQASM; give a qiskit circuit. {error}"
            ) from None
    from qiskit import QuantumCircuit  # It writes gates that only it knows, such as rzz.

    return _from_qiskit(QuantumCircuit.from_qasm_str(text))


def _require_nothing_that_quimb_ignores(code: str) -> None:
    """It skips these with only a warning, and the amplitudes would be wrong."""
    if re.search(r"\bgphase\b", code):
        raise NotImplementedError("It has a global phase.")
    measured = False
    for statement in filter(str.strip, code.split(";")):
        if re.search(r"\bmeasure\b", statement):
            measured = True
        elif measured and not re.match(r"\s*(barrier|bit|creg)\b", statement):
            raise NotImplementedError(f"'{statement.strip()}' follows a measurement.")


def _from_qiskit(circuit: Any) -> Any:
    """Each gate keeps qiskit's own matrix. Going through QASM would lose the global phase."""
    from quimb.tensor import Circuit

    if circuit.parameters:
        names = ", ".join(map(str, circuit.parameters))
        raise Refused(f"the circuit has parameters with no value: {names:.80}")
    converted, measured = Circuit(circuit.num_qubits, gate_contract=False), set()
    for matrix, qubits in _gates_of(circuit, list(range(circuit.num_qubits)), measured):
        # qiskit's first qubit is the least significant bit of a matrix's index; quimb's the most.
        converted.apply_gate_raw(matrix, qubits[::-1])
    return converted


def _gates_of(
    circuit: Any, wires: list[int], measured: set[int]
) -> Iterator[tuple[np.ndarray, list[int]]]:
    """Matrices with their qubits. `wires` says where this circuit's qubits are in the whole one."""
    from qiskit.exceptions import QiskitError
    from qiskit.quantum_info import Operator

    if circuit.global_phase:
        yield cmath.exp(1j * float(circuit.global_phase)) * np.eye(2), wires[:1] or [0]
    for instruction in circuit.data:
        gate = instruction.operation
        qubits = [wires[circuit.find_bit(qubit).index] for qubit in instruction.qubits]
        has_matrix = hasattr(gate, "__array__") and (
            0 < len(qubits) <= _MOST_QUBITS_OF_A_MATRIX or gate.name == "unitary"
        )
        if gate.name in ("barrier", "delay"):
            continue
        if gate.name == "measure":
            measured.update(qubits)
        elif measured.intersection(qubits):
            raise Refused(f"'{gate.name}' follows a measurement, so the circuit has no amplitudes")
        elif not has_matrix and getattr(gate, "definition", None) is not None:
            yield from _gates_of(gate.definition, qubits, measured)
        else:
            try:
                yield Operator(gate).data, qubits
            except QiskitError:
                raise Refused(f"'{gate.name}' is not a gate, so it has no amplitudes") from None
