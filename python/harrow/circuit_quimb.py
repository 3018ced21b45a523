"""Reads a quimb circuit. Its state is `circuit.psi`, with each gate that quimb split made whole.

quimb splits a gate by singular values, which rounds, and drops the small ones. So `psi` is not
exact. But `circuit.gates` is not the whole story either: it lacks the initial state and options
such as `dagger`, and a copy shares its parameters. So the gates are taken off the end of `psi`, one
by one, for as long as its last tensors are seen to be the last gate. What is left is the initial
state, or whatever quimb has contracted. No tag is looked at, and no step changes the state by more
than quimb's split did.
"""

import hashlib
import itertools
import math
import weakref
from collections import Counter, defaultdict
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from .circuit_gates import SWAP, Circuit, Gate, InitialState
from .errors import Refused
from .exact_zeros import Tensor
from .network import as_doubles, real_exponent

# With any of these a gate may have been split, since it keeps no record of its own options.
_LAZY = (False, "auto-split-gate", "split-gate", "swap-split-gate")
_DEFAULT_CUTOFF = 1e-10  # quimb's, relative to a gate's largest singular value.
_SPLIT_ROUNDINGS = 32  # In units of the last place, what splitting a 4 x 4 matrix may change.
_SQUARE_ROUNDING = 1e-14  # Likewise, as a share of its squared norm.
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
    from quimb.tensor import Circuit as LazyCircuit

    if set(psi.sites) != set(range(circuit.N)):
        raise Refused(f"the circuit's qubits must be numbered from 0 to {circuit.N - 1}")
    wires = list(map(psi.site_ind, range(circuit.N)))
    if odd := (set(psi.outer_inds()) - set(wires)) | (set(wires) - set(psi.ind_map)):
        raise Refused(f"the state must have one open index for each qubit, unlike {min(odd)!r}")

    rest = _Rest(psi, wires, circuit.gate_opts)
    unread, gates = list(circuit.gates if isinstance(circuit, LazyCircuit) else []), []
    changed = {}  # A tensor of the right shape was taken for these, but has other entries.
    while unread and (found := rest.take_off(unread[-1])) is not None:
        gates += found
        gate = unread.pop()
        if rest.last_differed:
            changed[len(unread)] = gate
    if circuit.gate_opts.get("contract") in _LAZY:
        _require_none_truncated(dict(enumerate(unread)) | changed, rest.tensors, circuit.gate_opts)

    read = Circuit(circuit.N, InitialState(rest.tensors, rest.wires, real_exponent(psi.exponent)))
    for gate in reversed(gates):
        read.apply("a gate", gate)
    return read


class _Rest:
    """The state before some gates: its tensors in quimb's order, and each qubit's index."""

    def __init__(self, psi: Any, wires: list[Hashable], options: dict[str, Any]):
        self.tensors: list[Tensor] = [
            (as_doubles(tensor.data, "a tensor of the state").copy(), tensor.inds) for tensor in psi
        ]
        if not all(np.isfinite(array).all() for array, _ in self.tensors):
            raise Refused("a tensor of the circuit's state is not finite")
        self.wires = list(wires)
        self.last_differed = False  # What was taken off last, from its gate.
        self._site_ind = psi.site_ind
        self._qubits = {wire: qubit for qubit, wire in enumerate(wires)}
        self._uses = Counter(label for _, labels in self.tensors for label in labels)
        self._usual_turn = 2 if options.get("dagger") else 1 if options.get("transpose") else 0

    def take_off(self, gate: Any) -> list[Gate] | None:
        """None, with nothing changed, unless the last tensors are this gate."""
        self.last_differed = False
        qubits, controls = (
            [self._qubits[self._site_ind(site)] for site in sites]
            for sites in (gate.qubits, gate.controls or ())
        )
        if gate.special and not controls:  # These add no tensor.
            if gate.label == "SWAP":
                first, second = qubits
                self.wires[first], self.wires[second] = self.wires[second], self.wires[first]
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
        self._remove(1, qubits, inputs)
        # What the state holds counts. The gate has more digits only if the state is in singles.
        for _, turned in self._turns(matrix):
            if np.array_equal(turned.astype(np.result_type(held, 1j)), held[0]):
                return [Gate(turned, qubits)]
        self.last_differed = True
        return [Gate(held[0], qubits)]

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
                    fits.append((turn, turned, inputs))
        if not fits:
            return None
        # A weak gate's halves may fit in every turn. But quimb leaves the second half's input
        # before its output if, and only if, it has transposed the gate.
        labels = self.tensors[-1][1]
        is_turned = labels.index(second) < labels.index(self.wires[qubits[1]])
        fits = [fit for fit in fits if (fit[0] > 0) == is_turned] or fits
        _, turned, inputs = fits[0]
        if any(np.linalg.norm(other - turned) > rounding for _, other, _ in fits):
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
    size = math.isqrt(len(matrix))
    axes = (0, 3, 1, 2) if crossed else (0, 2, 1, 3)
    return matrix.reshape([size] * 4).transpose(axes).reshape(matrix.shape)


def _require_none_truncated(
    gates: dict[int, Any], held: Sequence[Tensor], options: dict[str, Any]
) -> None:
    """These are left as quimb holds them, which may round them, but must not drop a part."""
    if not gates:
        return
    # Where gates are split by default, a whole one may be the initial state's.
    fours = [] if options["contract"] else [one for one, _ in held if one.shape == (2, 2, 2, 2)]
    whole = Counter(_entries(array, np.result_type(array, 1j)) for array in fours)
    products = _products_of_halves(held)
    # A parametrized gate is never split, so it has the first claim to a whole one.
    for number, gate in sorted(gates.items(), key=lambda one: not one[1].parametrize):
        if len(gate.qubits) != 2 or gate.controls or gate.special:
            continue
        array = as_doubles(_array(gate), f"the matrix of {gate.label}")
        matrix = array.reshape(math.isqrt(array.size), -1)
        if _take_whole(matrix, whole) or gate.parametrize:
            continue
        if _would_truncate(options, matrix) or _is_seen_truncated(matrix, products):
            raise Refused(
                f"quimb may have truncated gate {number}, and has contracted or changed gate "
                f"{max(gates)}; make the circuit with gate_contract=False, and give no "
                "gate a `contract` of its own"
            )


def _entries(array: np.ndarray, dtype: Any) -> bytes:
    return (array.astype(dtype) + 0).tobytes()  # The sum has no negative zero.


def _take_whole(matrix: np.ndarray, whole: Counter[bytes]) -> bool:
    """Removes one with its very entries. `dagger` conjugates them, and turns only the labels."""
    for turned, dtype in itertools.product((matrix, matrix.conj()), (np.complex128, np.complex64)):
        if whole[entries := _entries(turned, dtype)] > 0:
            whole[entries] -= 1
            return True
    return False


def _spectrum(by_half: np.ndarray) -> np.ndarray:
    """The singular values that are more than rounding."""
    values = np.linalg.svd(by_half, compute_uv=False)
    return values[values > _SPLIT_ROUNDINGS * np.finfo(values.dtype).eps * values[0]]


def _would_truncate(options: dict[str, Any], matrix: np.ndarray) -> bool:
    """Whether a split with the circuit's options may drop a part."""
    spectra = [_spectrum(_by_half(matrix, crossed)) for crossed in (0, 1)]
    cutoff, mode = options.get("cutoff", _DEFAULT_CUTOFF) or 0, options.get("cutoff_mode", "rel")
    if options["contract"] and options.get("method", "svd") not in ("svd", "auto"):
        return True  # Such a split may keep only half the digits.
    if mode in ("sum2", "rsum2", 3, 4) and cutoff > 0:  # It limits a sum of squares.
        cutoff = math.sqrt(cutoff)
    for values in spectra:
        scale = values[:1] if mode in ("rel", 2) else max(1, values.sum())
        if np.any(values < 2 * cutoff * scale):
            return True
    most, (plain, crossed) = options.get("max_bond") or -1, map(len, spectra)
    if most < 0 or not options["contract"]:
        return False
    # Left to itself, quimb compares the two ways after it has truncated both.
    chosen = crossed if crossed < min(plain, most) else plain
    return {"split-gate": plain, "swap-split-gate": crossed}.get(options["contract"], chosen) > most


def _products_of_halves(held: Sequence[Tensor]) -> dict[int, np.ndarray]:
    """Of neighbours in doubles that may be a gate's halves: by rank, in each order of axes."""
    rows = defaultdict(list)
    for (left, first), (right, second) in itertools.pairwise(held):
        bond = list(set(first) & set(second))  # One of size 1 has been squeezed out.
        if len(bond) > 1 or left.size > 16 or not left.ndim == right.ndim == 2 + len(bond):
            continue
        axes = [[labels.index(label) for label in bond] for labels in (first, second)]
        # A split evens their norms out. Those of norm 1 are more likely two states.
        norm = np.linalg.norm(left)
        if not math.isclose(norm, np.linalg.norm(right)) or math.isclose(norm, 1):
            continue
        product = np.tensordot(left, right, axes)
        if product.shape == (2, 2, 2, 2) and np.finfo(product.dtype).bits == 64:
            orders = (0, 1, 2, 3), (1, 0, 2, 3), (0, 1, 3, 2), (1, 0, 3, 2)
            rows[left.size // 4] += [product.transpose(order).ravel() for order in orders]
    return {rank: np.unique(np.array(own, complex), axis=0) for rank, own in rows.items()}


def _is_seen_truncated(matrix: np.ndarray, products: dict[int, np.ndarray]) -> bool:
    """Whether a product is the best approximation of the gate that has a lower rank.

    Such a one is a projection, so its square is its overlap with the gate.
    """
    if matrix.size != 16:
        return False
    for crossed in (0, 1):
        by_half = _by_half(matrix, crossed)
        for rank, kept in enumerate(np.cumsum(_spectrum(by_half)[:-1] ** 2), start=1):
            rows = products.get(rank, np.empty((0, 16)))
            near = rows[abs(np.sum(abs(rows) ** 2, axis=1) - kept) <= _SQUARE_ROUNDING * kept]
            overlaps = near @ np.transpose([by_half.ravel().conj(), by_half.ravel()])
            if np.any(abs(overlaps - kept) <= _SQUARE_ROUNDING * kept):
                return True
    return False


def _array(gate: Any) -> Any:
    is_parametrized = hasattr(gate.array, "params")
    return gate.array.data if is_parametrized else gate.array
