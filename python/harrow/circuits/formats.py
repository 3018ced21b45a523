"""Reads a circuit in any form. quimb and qiskit are imported only when needed."""

import os
import re
from pathlib import Path
from typing import Any

from ..errors import Refused
from .gates import Circuit
from .qasm import from_qasm
from .qsim import from_qsim
from .quimb import from_quimb


def as_circuit(circuit: Any) -> Circuit:
    """From a quimb or a qiskit circuit; or OpenQASM 2, OpenQASM 3 or qsim, as text or in a file."""
    if isinstance(circuit, str) and re.search(r"[;\n]", circuit):
        return _parse(circuit.removeprefix("\N{BYTE ORDER MARK}"))
    if isinstance(circuit, str | os.PathLike):
        # A comment may be in any encoding. Elsewhere, the readers refuse a replaced character.
        return _parse(Path(circuit).read_text(encoding="utf-8-sig", errors="replace"))
    if hasattr(circuit, "find_bit"):
        from .qiskit import from_qiskit

        return from_qiskit(circuit)
    if hasattr(circuit, "upper_ind_id"):
        raise TypeError(
            f"a {type(circuit).__name__} is an operator, not a state or a circuit; give a mixed "
            "state A @ A.H as its purification, "
            "`A.view_as(qtn.TensorNetworkGenVector, site_ind_id=A.upper_ind_id)`"
        )
    if not hasattr(type(circuit), "psi"):
        raise TypeError(
            "give a quimb or qiskit circuit, QASM text or a file, or where a state will do a quimb "
            f"network with sites such as a PEPS, not {circuit!r:.80}"
        )
    return from_quimb(circuit)


def _parse(text: str) -> Circuit:
    """qsim begins with the number of qubits or a comment of its own, and OpenQASM never does."""
    if "\0" in text:
        raise Refused("the circuit is binary or in UTF-16; save it as text in UTF-8")
    return from_qsim(text) if re.match(r"\s*(\d|#(?!pragma))", text) else from_qasm(text)
