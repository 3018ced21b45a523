"""The state that a circuit makes, as a network of the user's own numbers.

A job's check covers only what the engine does, and the last bit of each entry (rounding.py). That
rules out any merging of gates. What is left is to use exact zeros: a diagonal gate becomes an
index on many tensors, which can save a factor of 10^4 in flops.

A matrix that Harrow had to compute may have lost digits. Its gate is then written as
matrix + doubt * (1 - 1) * 2^53. That changes nothing, but a check moves each 1 by its last bit, and
so measures what errors of that size do to the result, on whatever machine the network runs.
The n copies of a gate share its error, while a check moves each by itself. So their doubts are
enlarged by the root of n, which by Cauchy and Schwarz covers however those errors add up.
"""

import itertools
import math
import weakref
from collections import Counter
from collections.abc import Hashable, Iterable, Iterator
from typing import Any

import numpy as np

from ..errors import Refused
from .exact_zeros import Tensor, simplified
from .gates import LAST_BIT, Circuit, Gate
from .rounding import Rounding, nearest

_ZERO = np.array([1.0, 0])
_AND = np.array([[[1, 0], [1, 0]], [[1, 0], [0, 1]]], float)
_ONE_AND_NOTHING = np.array([[1.0, 0], [1, -1]])  # The sums of its rows.
_states: weakref.WeakKeyDictionary[Circuit, Any] = weakref.WeakKeyDictionary()


def exact_state(circuit: Circuit) -> Any:
    """A quimb TensorNetwork, in which qubit 3 has the open index "k3".

    It is kept with the finished circuit, so do not change it.
    """
    if (state := _states.get(circuit)) is None:
        state = _states[circuit] = _built(circuit)
    return state


def count_copies(gates: Iterable[Gate], times: int = 1) -> Counter[Hashable]:
    """Of the gates that have any doubt, in a network that has all `gates` so many `times`."""
    counts = Counter(_kind_of(doubt) for doubt in map(_whole_doubt, gates) if doubt is not None)
    return Counter({kind: count * times for kind, count in counts.items()})


def exact_operator(
    circuit: Circuit, copies: Counter[Hashable]
) -> tuple[list[Tensor], list[Hashable], list[Hashable]]:
    """Its gates, for any state; and each qubit's index before them, and after them.

    The tensors still need a `Rounding`.
    """
    prepares = any(gate.matrix.shape[-1] < gate.matrix.shape[-2] for gate in circuit.gates)
    if (
        not _begins_in_zeros(circuit)
        or circuit.has_reset
        or prepares
        or circuit.measurements.qubits
    ):
        raise Refused("a step must be made of gates, with no initial state, reset or measurement")
    fresh = (("wire", number) for number in itertools.count())
    before: list[Hashable] = list(itertools.islice(fresh, circuit.qubits))
    after = list(before)
    tensors = [one for gate in circuit.gates for one in _tensors_of(gate, copies, after, fresh)]
    return simplified(tensors, {*before, *after}), before, after


def _begins_in_zeros(circuit: Circuit) -> bool:
    """quimb gives even that state as tensors."""
    if (initial := circuit.initial) is None:
        return True
    are_zeros = all(np.array_equal(array.ravel(), _ZERO) for array, _ in initial.tensors)
    return are_zeros and len(initial.tensors) == circuit.qubits and initial.exponent == 0


def _built(circuit: Circuit) -> Any:
    import quimb.tensor as qtn

    fresh = (("wire", number) for number in itertools.count())
    if circuit.initial:
        tensors, wires = list(circuit.initial.tensors), list(circuit.initial.wires)
    else:
        wires = list(itertools.islice(fresh, circuit.qubits))
        tensors = [(_ZERO, [wire]) for wire in wires]
    copies = count_copies(circuit.gates)
    for gate in circuit.gates:
        tensors += _tensors_of(gate, copies, wires, fresh)

    labels = dict.fromkeys(label for _, own in tensors for label in own)
    # The engine keeps a network with "wire" labels in doubles: see src/prepare/precision.cc.
    word = "bond" if circuit.has_given_matrices else "wire"
    names = {label: f"{word} {number}" for number, label in enumerate(labels)}
    names |= {wire: f"k{qubit}" for qubit, wire in enumerate(wires)}
    state = qtn.TensorNetwork(
        [
            qtn.Tensor(array, [names[one] for one in own])
            for array, own in Rounding().once(simplified(tensors, wires))
        ]
    )
    state.exponent = circuit.initial.exponent if circuit.initial else 0.0
    return state


def _whole_doubt(gate: Gate) -> np.ndarray | None:
    if gate.doubt is None or gate.slight_doubt is None:
        return gate.slight_doubt if gate.doubt is None else gate.doubt
    return gate.doubt + gate.slight_doubt


def _kind_of(doubt: np.ndarray) -> Hashable:
    """It is the same for a gate and its inverse."""
    return doubt.size, doubt.max()


def _doubt_to_show(gate: Gate, copies: Counter[Hashable]) -> np.ndarray | None:
    """None if a check moves every entry by as much anyway."""
    if (doubt := _whole_doubt(gate)) is None:
        return None
    doubt = doubt * math.sqrt(copies[_kind_of(doubt)])
    doubt[doubt <= LAST_BIT * np.abs(nearest(gate.matrix))] = 0
    return doubt if doubt.any() else None


def _tensors_of(
    gate: Gate, copies: Counter[Hashable], wires: list[Hashable], fresh: Iterator[Hashable]
) -> list[Tensor]:
    """Moves `wires`, each qubit's index, on to after the gate."""
    matrix, inputs = gate.matrix, [wires[qubit] for qubit in gate.qubits]
    rows, columns = matrix.shape[-2:]
    zeros = (rows // columns).bit_length() - 1
    tensors: list[Tensor] = [(_ZERO, [wire]) for wire in inputs[:zeros]]
    for qubit in gate.qubits:
        wires[qubit] = next(fresh)
    labels = [*(wires[qubit] for qubit in (*gate.selectors, *gate.qubits)), *inputs[zeros:]]
    if (doubt := _doubt_to_show(gate, copies)) is not None:
        which, term = next(fresh), next(fresh)
        tensors += [(_ONE_AND_NOTHING, [which, term]), (np.ones(2), [term])]
        # Phases at random, lest a symmetry cancel the errors. The same circuit gets the same ones.
        phases = np.exp(2j * np.pi * np.random.default_rng(0).random(matrix.shape))
        matrix, labels = np.stack([matrix, doubt * 2.0**53 * phases]), [which, *labels]
    if gate.controls:
        all_set, *others = (wires[qubit] for qubit in gate.controls)
        for control in others:
            both = next(fresh)
            tensors.append((_AND, [all_set, control, both]))
            all_set = both
        idle = np.broadcast_to(np.eye(rows, columns), matrix.shape)
        matrix, labels = np.stack([idle, matrix]), [all_set, *labels]
    return [*tensors, (matrix.reshape([2] * len(labels)), labels)]
