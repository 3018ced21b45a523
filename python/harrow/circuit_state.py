"""The state that a quimb Circuit makes, as a network of the user's own numbers.

A job's check covers only what the engine does, so nothing here may round. That rules out
`circuit.psi`, whose gates quimb has split by singular values, and any merging of gates. What is
left is to use exact zeros: a diagonal gate becomes an index on many tensors, which can save a
factor of 10^4 in flops.
"""

import itertools
import weakref
from typing import Any

import numpy as np

from .exact_zeros import simplified

_INITIAL_TAG = "PSI0"
# With any other `gate_contract`, quimb multiplies each gate into the state as it comes.
_LAZY_CONTRACTIONS = (False, "auto-split-gate", "split-gate", "swap-split-gate")
_AND = np.array([[[1, 0], [1, 0]], [[1, 0], [0, 1]]], float)

# Simplifying takes longer than many an amplitude. By circuit: its gates then, and its state.
_states: weakref.WeakKeyDictionary[Any, tuple[list[Any], Any]] = weakref.WeakKeyDictionary()


def exact_state(circuit: Any) -> Any:
    """A TensorNetwork, in which qubit 3 has the open index "k3". Do not change it."""
    outputs = [f"k{qubit}" for qubit in range(circuit.N)]
    initial = _initial_state(circuit)
    if initial is None:  # The tensors that quimb holds are then all that is left of the input.
        state = circuit.psi
        return state.reindex(dict(zip(map(state.site_ind, range(circuit.N)), outputs, strict=True)))
    gates = [(gate.qubits, gate.controls, _matrix(gate).tobytes()) for gate in circuit.gates]
    known_gates, state = _states.get(circuit, (None, None))
    if gates != known_gates:
        state, wires = _apply_gates(*initial, circuit.gates)
        state.reindex_(dict(zip(wires, outputs, strict=True)))
        tensors = simplified(((np.asarray(one.data), one.inds) for one in state), outputs)
        for tensor, (array, labels) in zip(state.tensors, tensors, strict=True):
            tensor.modify(data=array, inds=labels)
        _states[circuit] = gates, state
    return state


def _initial_state(circuit: Any) -> tuple[Any, list[str]] | None:
    """The state before the first gate, and each qubit's index in it; or None if it is lost."""
    if circuit.gate_opts.get("contract") not in _LAZY_CONTRACTIONS:
        return None
    state = circuit.psi
    if _INITIAL_TAG not in state.tag_map:
        return None
    initial = state.select(_INITIAL_TAG, virtual=False, with_exponent=True)
    if any(circuit.gate_tag(number) in initial.tag_map for number in range(circuit.num_gates)):
        return None
    outer, wires = set(initial.outer_inds()), []
    for qubit in range(circuit.N):
        own = outer & set(initial.select(state.site_tag(qubit)).ind_map)
        if len(own) != 1:
            return None
        wires += own
    return initial, wires


def _apply_gates(initial: Any, wires: list[str], gates: Any) -> tuple[Any, list[str]]:
    from quimb.tensor import Tensor, TensorNetwork

    fresh = (f"wire {number}" for number in itertools.count())
    # Some of the old indices have the names that the outputs will take.
    names = {index: next(fresh) for index in initial.ind_map}
    state, wires = TensorNetwork([initial.reindex(names)]), [names[wire] for wire in wires]
    for gate in gates:
        matrix = _matrix(gate)
        labels = [*(next(fresh) for _ in gate.qubits), *(wires[qubit] for qubit in gate.qubits)]
        for qubit, label in zip(gate.qubits, labels, strict=False):
            wires[qubit] = label
        if gate.controls:
            all_set, *others = (wires[qubit] for qubit in gate.controls)
            for control in others:
                both = next(fresh)
                state |= Tensor(_AND, (all_set, control, both))
                all_set = both
            matrix, labels = np.stack([np.eye(len(matrix)), matrix]), [all_set, *labels]
        state |= Tensor(matrix.reshape([2] * len(labels)), labels)
    return state, wires


def _matrix(gate: Any) -> np.ndarray:
    array = gate.array
    is_parametrized = hasattr(array, "params")
    return np.asarray(array.data if is_parametrized else array).reshape(2 ** len(gate.qubits), -1)
