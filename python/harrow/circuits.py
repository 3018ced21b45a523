"""Amplitudes of quantum circuits. quimb reads the files, and is imported only for that."""

import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .circuit_state import exact_state
from .embedded import contract
from .errors import Refused
from .network import Network, as_network
from .result import Result

Bits = str | Sequence[int | str]

_OPEN = "*"


def amplitude(circuit: Any, bits: Bits, **options: Any) -> Result:
    """<bits|circuit|0...0>, on this machine or through `client=`.

    The arguments are those of `amplitude_network`, and the options those of `contract`.
    """
    return contract(amplitude_network(circuit, bits), **options)


def amplitude_network(circuit: Any, bits: Bits) -> Network:
    """The network of <bits|circuit|0...0>, for `Client.submit`.

    The circuit is simplified, with no arithmetic, before its bits are fixed, so its amplitudes
    share one structure, and a cluster plans only the first. A circuit that quimb has already
    contracted (`gate_contract=True`, or a CircuitMPS) is taken as quimb left it: no check covers
    what quimb rounded or truncated.

    Args:
        circuit: A quimb Circuit, or the path of an OpenQASM 2, OpenQASM 3 or qsim file.
        bits: Such as "0110", qubit 0 first. Each "*" leaves its qubit open, as an axis of the
            result: "01**" gives four amplitudes for little more than the cost of one.
    """
    if isinstance(circuit, str | os.PathLike):
        circuit = _read_circuit(Path(circuit))
    values = [str(bit) for bit in bits]
    if len(values) != circuit.N or not set(values) <= {"0", "1", _OPEN}:
        raise Refused(f"give 0, 1 or * for each of {circuit.N} qubits, not {bits!r:.80}")
    state = exact_state(circuit)
    by_label = {f"k{qubit}": value for qubit, value in enumerate(values)}
    fixed = {label: int(value) for label, value in by_label.items() if value != _OPEN}
    output = [label for label in by_label if label not in fixed]
    return as_network(state.isel(fixed), None, output)


def _read_circuit(file: Path) -> Any:
    from quimb.tensor import Circuit

    text = file.read_text()
    header = re.search(r"^\s*OPENQASM\s+(\d)", text, re.MULTILINE)
    if header is None and file.suffix != ".qasm":
        return Circuit.from_qsim_str(text)
    if header and header[1] == "2":
        return Circuit.from_openqasm2_str(text)
    return Circuit.from_openqasm3_str(text)  # In which the header is optional.
