"""Reads a quimb circuit whose gates are all known whole, and refuses any other.

quimb splits a gate by singular values, which rounds, and drops the small ones. So `psi` is not
exact. But `circuit.gates` is not the whole story either: it lacks the initial state and options
such as `dagger`, and a copy shares its parameters. So the gates are taken off the end of `psi`, one
by one: its last tensors must be the last gate, or that gate's halves. What is left at the end is
the initial state. A gate that is not found has been contracted, and nothing shows what that lost.
"""

import hashlib
import weakref
from collections import Counter
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from ..errors import Refused
from ..network import as_doubles, real_exponent
from .exact_zeros import Tensor
from .gates import SWAP, Circuit, Gate, InitialState

# The values of `gate_contract` that give each gate tensors of its own.
_LAZY = (False, "auto-split-gate", "split-gate", "swap-split-gate")
_SPLIT_ROUNDINGS = 32  # In units of the last place, what splitting a 4 x 4 matrix may change.
_CONTROL = np.array([np.eye(2), np.diag([0, 1])])

# Reading takes longer than many an amplitude. By circuit: its digest then, and what was read.
_known: weakref.WeakKeyDictionary[Any, tuple[bytes, Circuit]] = weakref.WeakKeyDictionary()


def from_quimb(circuit: Any) -> Circuit:
    try:
        psi = circuit.psi
    except NotImplementedError:
        raise Refused(f"a {type(circuit).__name__} has no state; use quimb's Circuit") from None
    digest = _digest(psi, circuit.gates)
    if _known.get(circuit, (None,))[0] != digest:
        _known[circuit] = digest, _read(circuit, psi)
    return _known[circuit][1]


def _digest(psi: Any, gates: Sequence[Any]) -> bytes:
    places = [tensor.inds for tensor in psi], [(gate.qubits, gate.controls) for gate in gates]
    digest = hashlib.sha256(repr((psi.exponent, places)).encode())
    for array in (*psi.arrays, *map(_array, gates)):
        digest.update(np.asarray(array).tobytes())
    return digest.digest()


def _read(circuit: Any, psi: Any) -> Circuit:
    import quimb.tensor as qtn

    is_lazy = isinstance(circuit, qtn.Circuit) and circuit.gate_opts.get("contract") in _LAZY
    if circuit.gates and not is_lazy:
        raise _contracted(f"the gates of this {type(circuit).__name__}")
    if set(psi.sites) != set(range(circuit.N)):
        raise Refused(f"the circuit's qubits must be numbered from 0 to {circuit.N - 1}")
    wires = list(map(psi.site_ind, range(circuit.N)))
    if odd := (set(psi.outer_inds()) - set(wires)) | (set(wires) - set(psi.ind_map)):
        raise Refused(f"the state must have one open index for each qubit, unlike {min(odd)!r}")

    rest = _Rest(psi, wires, circuit.gate_opts)
    gates = []
    for number, gate in reversed(list(enumerate(circuit.gates))):
        if (found := rest.take_off(gate)) is None:
            raise _contracted(f"or changed gate {number}, {gate.label}")
        gates += found
    # A SWAP leaves no tensor. quimb either renames two indices, which has now been undone, or
    # contracts it into an MPS, whose indices then stay on their sites.
    if isinstance(psi, qtn.MatrixProductState) and any(one.matrix is SWAP for one in gates):
        initial = rest.ids()
        for site, wire in enumerate(rest.wires):
            if initial.isdisjoint(psi.ind_map[wire] & psi.tag_map[psi.site_tag(site)]):
                raise _contracted("a SWAP")
        # Contracted SWAPs that undo each other leave what could be another initial state.
        if _has_cycle([pair for pair in rest.swapped if set(pair) <= set(rest.wires)]):
            raise Refused(
                "SWAPs that act directly on an MPS psi0 may undo each other, so it cannot be told "
                "whether quimb has contracted and truncated them. For exact amplitudes, apply them "
                "with apply_gate_raw(quimb.swap(), qubits), and gate_contract=False. For the state "
                "as quimb holds it, use harrow.contract(circuit.psi)"
            )

    read = Circuit(circuit.N, InitialState(rest.tensors, rest.wires, real_exponent(psi.exponent)))
    read.has_given_matrices = True
    for gate in reversed(gates):
        read.apply("a gate", gate)
    return read


def _has_cycle(edges: list[tuple[Hashable, Hashable]]) -> bool:
    joined: dict[Hashable, set[Hashable]] = {}
    for first, second in edges:
        if second in (group := joined.get(first, {first})):
            return True
        group = group | joined.get(second, {second})
        joined |= dict.fromkeys(group, group)
    return False


def _contracted(what: str) -> Refused:
    return Refused(
        f"quimb has contracted {what}, and may have rounded or truncated the state. For exact "
        "amplitudes, apply the gates to a qtn.Circuit, with its defaults or gate_contract=False, "
        "and give no gate a `contract` of its own. For the state as quimb holds it, use "
        "harrow.contract(circuit.psi)"
    )


class _Rest:
    """The state before some gates: its tensors in quimb's order, and each qubit's index."""

    def __init__(self, psi: Any, wires: list[Hashable], options: dict[str, Any]):
        self.tensors: list[Tensor] = [
            (as_doubles(tensor.data, "a tensor of the state").copy(), tensor.inds) for tensor in psi
        ]
        if not all(np.isfinite(array).all() for array, _ in self.tensors):
            raise Refused("a tensor of the circuit's state is not finite")
        self.wires = list(wires)
        self.swapped: list[tuple[Hashable, Hashable]] = []  # The wires of each SWAP taken off.
        self._ids = list(psi.tensor_map)
        self._is_parametrized = [hasattr(tensor, "params") for tensor in psi]
        self._site_ind = psi.site_ind
        self._qubits = {wire: qubit for qubit, wire in enumerate(wires)}
        self._uses = Counter(label for _, labels in self.tensors for label in labels)
        self._usual_turn = 2 if options.get("dagger") else 1 if options.get("transpose") else 0

    def ids(self) -> set[int]:
        """quimb's numbers for the tensors that are left."""
        return set(self._ids[: len(self.tensors)])

    def take_off(self, gate: Any) -> list[Gate] | None:
        """None, with nothing changed, unless the last tensors are this gate."""
        qubits, controls = (
            [self._qubits[self._site_ind(site)] for site in sites]
            for sites in (gate.qubits, gate.controls or ())
        )
        if gate.special and not controls:  # These add no tensor.
            if gate.label == "SWAP":
                first, second = qubits
                self.wires[first], self.wires[second] = self.wires[second], self.wires[first]
                self.swapped.append((self.wires[first], self.wires[second]))
                return [Gate(SWAP, qubits)]
            return [] if gate.label == "IDEN" else None
        array = as_doubles(_array(gate), f"the matrix of {gate.label}")
        if array.size != 4 ** len(qubits):
            return None
        matrix = array.reshape(2 ** len(qubits), -1).copy()
        if controls:
            return self._controlled(matrix, qubits, controls)
        return self._whole(matrix, qubits) or self._split(matrix, qubits)

    def _whole(self, matrix: np.ndarray, qubits: list[int]) -> list[Gate] | None:
        if (parts := self._last([qubits], bonds=0)) is None:
            return None
        ((held, inputs),) = parts
        # The gate has more digits than its tensor if the state is in singles.
        as_held = np.result_type(held, 1j)
        fits = [
            one for _, one in self._turns(matrix) if np.array_equal(one.astype(as_held), held[0])
        ]
        # A parametrized tensor is always whole, and has the circuit's own parameters.
        if not fits and not self._is_parametrized[len(self.tensors) - 1]:
            return None
        self._remove(1, qubits, inputs)
        return [Gate(fits[0] if fits else held[0], qubits)]

    def _split(self, matrix: np.ndarray, qubits: list[int]) -> list[Gate] | None:
        """The halves must be as close to the gate as any of their rank can be."""
        if len(qubits) != 2 or (parts := self._last([qubits[:1], qubits[1:]], bonds=1)) is None:
            return None
        (left, (first,)), (right, (second,)) = parts
        product = np.einsum("bij,bkl->ijkl", left, right).reshape(4, 4)
        rounding = _SPLIT_ROUNDINGS * np.finfo(product.dtype).eps * np.linalg.norm(matrix)
        fits = []
        for turn, turned in self._turns(matrix):
            for crossed, inputs in enumerate([(first, second), (second, first)]):
                by_half = _by_half(turned, crossed)
                dropped = np.linalg.norm(np.linalg.svd(by_half, compute_uv=False)[len(left) :])
                if np.linalg.norm(by_half - product) <= dropped + rounding:
                    fits.append((turn, turned, inputs, by_half))
        if not fits:
            return None
        # A weak gate's halves may fit in every turn. But quimb leaves the second half's input
        # before its output if, and only if, it has transposed the gate.
        labels = self.tensors[-1][1]
        is_turned = labels.index(second) < labels.index(self.wires[qubits[1]])
        fits = [fit for fit in fits if (fit[0] > 0) == is_turned] or fits
        _, turned, inputs, by_half = fits[0]
        if any(np.linalg.norm(other - by_half) > rounding for *_, other in fits):
            raise Refused(
                "quimb truncated a gate so far that `dagger` cannot be told from `transpose`; "
                "make the circuit with gate_contract=False"
            )
        self._remove(2, qubits, inputs)
        return [Gate(turned, qubits)]

    def _controlled(
        self, matrix: np.ndarray, qubits: list[int], controls: list[int]
    ) -> list[Gate] | None:
        """quimb writes the identity, plus (matrix - identity) where all controls are 1."""
        parts = self._last([*([control] for control in controls), qubits], bonds=1)
        if parts is None:
            return None
        identity = np.eye(len(matrix))
        expected = [*[_CONTROL] * len(controls), np.array([identity, matrix - identity])]
        for (held, _), wanted in zip(parts, expected, strict=True):
            rounding = 2 * max(np.finfo(one.dtype).eps for one in (held, matrix))
            if held.shape != wanted.shape or not np.allclose(held, wanted, rounding, 0):
                return None
        inputs = [label for _, own in parts for label in own]
        self._remove(len(parts), [*controls, *qubits], inputs)
        return [Gate(matrix, qubits, controls)]

    def _turns(self, matrix: np.ndarray) -> list[tuple[int, np.ndarray]]:
        """What `transpose` and `dagger` may have made of it, the likeliest first."""
        turns = list(enumerate([matrix, matrix.T, matrix.conj().T]))
        return [turns.pop(self._usual_turn), *turns]

    def _last(self, groups: list[list[int]], bonds: int) -> list[tuple[np.ndarray, list]] | None:
        """The last tensors, if each takes as many inputs to the wires of one group of qubits.

        They may all share up to `bonds` indices, and touch the rest only by their inputs. For each
        there is an array with the axes (bond, outputs, inputs), and the inputs' labels.
        """
        tensors = self.tensors[-len(groups) :]
        uses = Counter(label for _, labels in tensors for label in labels)
        shared = [label for label, count in uses.items() if count > 1]
        if len(self.tensors) <= len(groups) or len(shared) > bonds:
            return None
        parts = []
        for (array, labels), qubits in zip(tensors, groups, strict=True):
            own = [*shared, *(self.wires[qubit] for qubit in qubits)]
            inputs = [label for label in labels if label not in own]
            if (
                len(inputs) != len(qubits)
                or Counter(labels) != Counter(own + inputs)
                or any(self._uses[label] > uses[label] for label in own)
                or any(self._uses[label] == 1 for label in inputs)
                or any(label in self.wires for label in shared + inputs)
            ):
                return None
            array = array.transpose([labels.index(label) for label in own + inputs])
            if set(array.shape[len(shared) :]) != {2}:
                return None
            parts.append((array.reshape(-1, 2 ** len(qubits), 2 ** len(qubits)), inputs))
        return parts

    def _remove(self, count: int, qubits: Sequence[int], inputs: Sequence[Hashable]) -> None:
        for _ in range(count):
            self._uses.subtract(self.tensors.pop()[1])
        for qubit, label in zip(qubits, inputs, strict=True):
            self.wires[qubit] = label


def _by_half(matrix: np.ndarray, crossed: int) -> np.ndarray:
    """A row for each output and input of the first half. If `crossed`, it has the other's input."""
    axes = (0, 3, 1, 2) if crossed else (0, 2, 1, 3)
    return matrix.reshape(2, 2, 2, 2).transpose(axes).reshape(matrix.shape)


def _array(gate: Any) -> Any:
    is_parametrized = hasattr(gate.array, "params")
    return gate.array.data if is_parametrized else gate.array
