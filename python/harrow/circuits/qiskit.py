"""Reads a qiskit circuit, with its global phase. Importing this imports qiskit.

A gate is what its own numbers say: its matrix, its Hamiltonian, its state, or the gate that it
controls. Its `definition` is often qiskit's approximate synthesis of those, so that is used only
where it is all there is, or is known to be exact. Gates are told by their types, not their names.
"""

import dataclasses
import functools
import math
from collections.abc import Iterator, Sequence
from fractions import Fraction
from typing import Any

import numpy as np
import scipy.linalg
from qiskit import circuit as qiskit
from qiskit.circuit import library
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator, SparsePauliOp, Statevector, random_statevector
from qiskit.synthesis import LieTrotter, SuzukiTrotter

from ..errors import Refused
from . import gates
from .gate_functions import LONG_ROUNDING, SAFETY, Computed, evolution, fractional_power, squared
from .gates import ROUNDING, Circuit, Gate, controlled, inverse, rotation, under_control
from .qiskit_formulas import by_formula
from .rounding import nearest

_MOST_QUBITS_OF_A_SMALL_MATRIX = 3  # A larger gate is taken apart, if that can be done exactly.
_MOST_QUBITS_OF_A_COMPUTED_MATRIX = 12  # That is 256 MiB, and some minutes.
_LARGEST_ERROR_OF_SYNTHESIS = 1e-13  # What its rounding alone explains.
_LAST_BITS = 8 * ROUNDING  # An entry that is off by no more, of itself, is as good as rounded.
_MOST_QUBITS_OF_A_COMPARISON = 12
_GROSS_DIFFERENCE = 1e-4  # More than any synthesis explains, but for Trotter steps.
_AERS_SAVES = "qiskit_aer.library.save_instructions"  # They only look at the state.
_PAULIS = {"X": gates.X, "Y": gates.Y, "Z": gates.Z}
_TO_Z_BASIS = {"X": gates.H, "Y": gates.H @ gates.S.conj(), "Z": gates.IDENTITY}


def _library(*names: str) -> tuple[type, ...]:
    """Those of these types that this version of qiskit has."""
    return tuple(getattr(library, name) for name in names if hasattr(library, name))


_EXACTLY_DEFINED = _library("QFTGate", "PauliGate")
_PAULI_ROTATIONS = _library("PauliProductRotationGate")
# All their numbers are parameters, which a QPY file keeps. Other library gates may lose some.
_KEPT_BY_QPY = _library(
    "DiagonalGate",
    "HamiltonianGate",
    "Isometry",
    "PauliEvolutionGate",
    "PermutationGate",
    "UCGate",
    "UCPauliRotGate",
    "UnitaryGate",
)
_ROUGHLY_DEFINED = (*_KEPT_BY_QPY, library.StatePreparation)
# Not their subclasses, some of which leave relative phases or use ancillas.
_PLAINLY_CONTROLLED = (
    qiskit.ControlledGate,
    *_library("MCXGate", "MCPhaseGate", "MCMTGate"),
)


class _Unbound(Refused):
    def __init__(self, name: str):
        super().__init__(
            f"'{name}' has parameters with no value; assign them before it is controlled or wrapped"
        )


def from_qiskit(circuit: Any) -> Circuit:
    if circuit.parameters:
        names = ", ".join(map(str, circuit.parameters))
        raise Refused(f"the circuit has parameters with no value: {names:.80}")
    read = Circuit(circuit.num_qubits)
    zeros = set(range(circuit.num_qubits))
    bits = read.measurements.declare(circuit.num_clbits)
    for name, gate in _Reader(read, zeros).circuit(circuit, range(circuit.num_qubits), bits):
        read.apply(name, gate)
        zeros.difference_update(gate.qubits)
    return read


Named = Iterator[tuple[str, Gate]]


@dataclasses.dataclass
class _Reader:
    """Its methods take qubits in qiskit's order, the least significant first."""

    measured_in: Circuit | None  # None within a gate that is controlled, inverted or repeated.
    zeros: set[int]  # Qubits that are known to be 0 when the next gate is asked for.

    def circuit(self, circuit: Any, wires: Sequence[int], bits: Sequence[int] = ()) -> Named:
        """`wires` and `bits` say where this circuit's qubits and bits are in the whole one."""
        if circuit.parameters:
            raise _Unbound(circuit.name)
        if circuit.global_phase:
            yield "global phase", Gate(gates.global_phase(float(circuit.global_phase)), [])
        for instruction in circuit.data:
            qubits = [wires[circuit.find_bit(qubit).index] for qubit in instruction.qubits]
            own = [bits[circuit.find_bit(bit).index] for bit in instruction.clbits] if bits else []
            yield from self.operation(instruction.operation, qubits, own)

    def operation(self, gate: Any, qubits: list[int], bits: Sequence[int] = ()) -> Named:
        if isinstance(gate, qiskit.Barrier | qiskit.Delay) or _is_from(gate, _AERS_SAVES):
            return
        if getattr(gate, "_condition", None) is not None:
            raise _not_a_gate(gate)
        if isinstance(gate, qiskit.Measure) and self.measured_in:
            self.measured_in.measurements.add(qubits, bits)
        elif isinstance(gate, qiskit.Reset) and self.measured_in:
            self.measured_in.reset(qubits)
        elif isinstance(gate, library.Initialize) and self.zeros.issuperset(qubits):
            if self.measured_in:
                self.measured_in.has_reset = True
            yield from self.operation(gate.definition.data[-1].operation, qubits)  # After resets.
        elif (own := self._from_own_numbers(gate, qubits)) is not None:
            yield from ((gate.name, one) for one in own)
        elif getattr(gate, "definition", None) is not None:
            yield from self.circuit(gate.definition, qubits, bits)
        else:
            raise _not_a_gate(gate)

    def _from_own_numbers(self, gate: Any, qubits: list[int]) -> list[Gate] | None:
        """None if its definition is to be used."""
        is_small = len(qubits) <= _MOST_QUBITS_OF_A_SMALL_MATRIX
        if _is_reversed(gate):
            return _own_matrix(gate, qubits)
        if isinstance(gate, qiskit.AnnotatedOperation):
            return _annotated(gate, qubits)
        if type(gate) in _PLAINLY_CONTROLLED:
            return _plainly_controlled(gate, qubits)
        if isinstance(gate, library.PauliEvolutionGate):
            return _evolution(gate, qubits)
        if isinstance(gate, _PAULI_ROTATIONS):
            [(letters, places, _)] = SparsePauliOp(gate.pauli()).to_sparse_list()
            angle = Fraction(_bound(gate.params[0], gate)) / 2
            return _pauli_rotation(letters, [qubits[i] for i in places], angle)
        if isinstance(gate, library.HamiltonianGate):
            hamiltonian, time = gate.params
            return [evolution(hamiltonian, _bound(time, gate)).as_gate(qubits[::-1])]
        if isinstance(gate, library.StatePreparation):
            is_vector = len(gate.params) == 2 ** len(qubits)  # And not a label or a number.
            return self._isometry(gate, np.array([gate.params]).T, qubits) if is_vector else None
        if isinstance(gate, library.Isometry):
            return self._isometry(gate, np.asarray(gate.params[0]), qubits)
        if isinstance(gate, library.DiagonalGate):
            return [_selected(np.reshape(gate.params, (-1, 1, 1)), [], qubits)]
        if isinstance(gate, library.UCPauliRotGate):
            turns = [rotation(_PAULIS[gate.rot_axes], float(angle)) for angle in gate.params]
            return [_selected(turns, qubits[:1], qubits[1:])]
        if isinstance(gate, library.UCGate) and not gate.up_to_diagonal:
            return [_multiplexer(gate, qubits)]
        if isinstance(gate, library.PermutationGate):
            return _permutation(gate.pattern, qubits)
        # The matrix of a gate that was read from OpenQASM is only the product of its definition.
        if _is_from(gate, "qiskit.qasm2.parse"):
            return None
        if isinstance(gate, _EXACTLY_DEFINED) and not is_small:
            return None
        return _own_matrix(gate, qubits)

    def _isometry(self, gate: Any, columns: np.ndarray, qubits: list[int]) -> list[Gate] | None:
        """Its numbers are the first columns of its matrix. Only its synthesis has the others."""
        inputs, outputs = (size.bit_length() - 1 for size in columns.shape[::-1])
        is_inverse = isinstance(gate, library.StatePreparation) and gate._inverse
        if self.zeros.issuperset(qubits[inputs:]) and not is_inverse:
            return [Gate(columns, qubits[:outputs][::-1])]
        synthesis = gate.definition.inverse() if is_inverse else gate.definition
        doubt = 0.0
        for number, column in enumerate(columns.T):
            found = Statevector.from_int(number, 2 ** len(qubits)).evolve(synthesis).data
            errors = np.abs(found[: len(column)] - column)
            if (errors > _LAST_BITS * np.abs(column)).any():
                doubt = max(doubt, errors.max())
            if (error := errors.max()) > _LARGEST_ERROR_OF_SYNTHESIS:
                raise Refused(
                    f"qiskit's synthesis of '{gate.name}' is off by {error:.0e}; apply it to "
                    "qubits that no gate has touched, or give its whole matrix with `unitary`"
                )
        if not doubt:
            return None
        parts = [part for _, part in _Reader(None, set()).circuit(gate.definition, qubits)]
        noise = _identity_in_doubt(doubt, qubits)
        return [*noise, *parts] if is_inverse else [*parts, *noise]


def _identity_in_doubt(error: float, qubits: list[int]) -> list[Gate]:
    """Tells the check that any entry of the state may be off by `error`, however small it is.

    Between two layers of H, the doubts of a diagonal gate spread evenly over all entries.
    """
    layer = [Gate(gates.H, [qubit]) for qubit in qubits]
    diagonal = _selected(np.ones((2 ** len(qubits), 1, 1)), [], qubits)
    doubt = SAFETY * error * math.sqrt(diagonal.matrix.size) * diagonal.matrix
    return [*layer, dataclasses.replace(diagonal, doubt=doubt), *layer]


def _own_matrix(gate: Any, qubits: list[int]) -> list[Gate] | None:
    try:
        matrix = np.asarray(gate.to_matrix())
    except (AttributeError, QiskitError):
        return None
    except TypeError:
        raise _Unbound(gate.name) from None
    if not _is_from(gate, "qiskit.circuit.library") or isinstance(gate, _ROUGHLY_DEFINED):
        return [Gate(matrix, qubits[::-1])]  # Its numbers are the user's.
    has_angles = bool(gate.params)
    return by_formula(gate, qubits) or [gates.computed(matrix, qubits[::-1], has_angles=has_angles)]


def _is_reversed(gate: Any) -> bool:
    """`reverse_ops` changes a gate's definition but not its numbers, and marks only the name."""
    base = getattr(gate, "base_gate", None)
    if gate.name.count("_reverse") <= (base.name.count("_reverse") if base else 0):
        return False
    is_synthesised = type(gate) is qiskit.ControlledGate and gate._definition is not None
    return not (is_synthesised and _is_synthesis_of_base(gate))


def _not_a_gate(gate: Any) -> Refused:
    if isinstance(gate, getattr(qiskit, "BoxOp", ())):
        return Refused(
            "Harrow does not read a 'box'; `compose` its `body` into the circuit instead"
        )
    return Refused(f"'{gate.name}' is not a gate, so it has no amplitudes")


def _alone(gate: Any, qubits: list[int]) -> list[Gate]:
    """A gate's parts, with nothing assumed of the state."""
    return [part for _, part in _Reader(None, set()).operation(gate, qubits)]


def _plainly_controlled(gate: Any, qubits: list[int]) -> list[Gate] | None:
    base, count = gate.base_gate, gate.num_ctrl_qubits
    targets = qubits[count:]
    if isinstance(base, library.UGate) and len(gate.params) == 4:  # The base of CU lacks its phase.
        *angles, phase = map(float, gate.params)
        parts = [Gate(gates.global_phase(phase) * gates.general(*angles), targets)]
    elif isinstance(gate, _library("MCMTGate")):
        parts = [part for target in targets for part in _alone(base, [target])]
    elif base is None or base.num_qubits != len(targets):
        return None
    else:
        try:
            parts = _alone(base, targets)
        except _Unbound:  # qiskit gives values to the definition, but may forget the base.
            if not _is_standard(base):
                raise
            return None
    parts = under_control(parts, qubits[:count], gate.ctrl_state)
    if type(gate) is not qiskit.ControlledGate or _has_true_base(gate, parts, qubits):
        return parts
    if not any(
        isinstance(piece, _ROUGHLY_DEFINED) or not _is_from(piece, "qiskit.")
        for piece in _pieces(gate)
    ):
        return None
    raise Refused(
        f"'{gate.name}' may not be the gate that it says it controls, as happens in a QPY file; "
        "`decompose` it"
    )


def _has_true_base(gate: Any, parts: list[Gate], qubits: list[int]) -> bool:
    """A QPY file keeps a controlled gate's definition, but not all the numbers of its base."""
    if gate._definition is None or _is_standard(gate.base_gate):
        return True
    pieces = list(_pieces(gate))
    is_kept = not any(map(_may_be_changed_by_qpy, pieces))
    has_steps = any(isinstance(piece, library.PauliEvolutionGate) for piece in pieces)
    if len(qubits) <= _MOST_QUBITS_OF_A_COMPARISON and not (is_kept and has_steps):
        start = random_statevector(2 ** len(qubits), seed=0)
        ours = functools.reduce(lambda state, part: _applied(state, part, qubits), parts, start)
        distance = np.linalg.norm(ours.data - start.evolve(gate.definition).data)
        if distance <= (_GROSS_DIFFERENCE if is_kept else _LARGEST_ERROR_OF_SYNTHESIS):
            return True
    elif is_kept:
        return True
    return _is_synthesis_of_base(gate)


def _is_synthesis_of_base(gate: Any) -> bool:
    """However rough a controlled gate's definition is, the same base gives the same one again."""
    try:
        again = gate.base_gate.control(gate.num_ctrl_qubits, annotated=False)
    except QiskitError:
        return False
    return _listing(again.definition) == _listing(gate._definition)


def _may_be_changed_by_qpy(gate: Any) -> bool:
    is_kept = isinstance(gate, _KEPT_BY_QPY + _EXACTLY_DEFINED + _PAULI_ROTATIONS) or _has_formula(
        gate
    )
    return _is_from(gate, "qiskit.circuit.library") and not is_kept


def _pieces(gate: Any) -> Iterator[Any]:
    """The gate, and all that it is made of."""
    yield gate
    if inner := getattr(gate, "base_gate", None) or getattr(gate, "base_op", None):
        yield from _pieces(inner)
    elif not (_has_formula(gate) or isinstance(gate, _ROUGHLY_DEFINED)):
        for one in getattr(getattr(gate, "definition", None), "data", ()):
            yield from _pieces(one.operation)


def _listing(circuit: Any) -> list[Any]:
    """Equal only if every number is, where qiskit's own comparison has a tolerance."""

    def described(gate: Any) -> Any:
        if _has_formula(gate) or gate.definition is None:
            return gate.name, gate.params
        return _listing(gate.definition)

    return [circuit.global_phase] + [
        (described(one.operation), [circuit.find_bit(qubit).index for qubit in one.qubits])
        for one in circuit.data
    ]


def _has_formula(gate: Any) -> bool:
    return _is_from(gate, "qiskit.circuit.library.standard_gates")


def _is_standard(gate: Any) -> bool:
    """Whether it is made only of gates for which qiskit has exact formulas."""
    if type(gate) in (qiskit.Gate, qiskit.Instruction) and gate.definition is not None:
        return all(_is_standard(one.operation) for one in gate.definition.data)
    if type(gate) in _PLAINLY_CONTROLLED:
        return _is_standard(gate.base_gate)
    if isinstance(gate, library.PauliEvolutionGate):
        is_product = type(gate.synthesis) in (LieTrotter, SuzukiTrotter)
        return is_product and gate.synthesis.atomic_evolution is None and _commute(_terms(gate))
    return _has_formula(gate)


def _is_from(gate: Any, module: str) -> bool:
    return getattr(gate, "base_class", type(gate)).__module__.startswith(module)


def _annotated(gate: Any, qubits: list[int]) -> list[Gate]:
    """Each modifier applies to all before it, and puts its controls in front."""
    first = len(qubits) - gate.base_op.num_qubits
    parts = _alone(gate.base_op, qubits[first:])
    for modifier in gate.modifiers:
        if isinstance(modifier, qiskit.ControlModifier):
            controls = qubits[first - modifier.num_ctrl_qubits : first]
            parts = under_control(parts, controls, modifier.ctrl_state)
            first -= len(controls)
            continue
        power = -1 if isinstance(modifier, qiskit.InverseModifier) else float(modifier.power)
        if power % 1:
            product = _product(parts, qubits[first:], gate)
            parts = [fractional_power(product, power).as_gate(qubits[first:][::-1])]
        else:
            parts = (inverse(parts) if power < 0 else parts) * int(abs(power))
    return parts


def _product(parts: list[Gate], qubits: list[int], gate: Any) -> Computed:
    """In long doubles, with the rows in qiskit's order."""
    _require_small_enough(gate, len(qubits))
    rows = 2 ** len(qubits)
    product = Computed(np.eye(rows, dtype=np.clongdouble), np.zeros((rows, rows)))
    for part in parts:
        doubt = sum(one for one in (part.doubt, part.slight_doubt) if one is not None)
        variance = _whole(squared(part.matrix) + (doubt / LONG_ROUNDING) ** 2, part)
        factor = Computed(_whole(part.matrix, part).astype(np.clongdouble), variance)
        # Its own qubits become the leading bits of a row's number.
        axes = [len(qubits) - 1 - place for place in _places(part, qubits)]
        order = np.moveaxis(np.arange(rows).reshape([2] * len(qubits)), axes, range(len(axes)))
        order = order.reshape(len(variance), -1)
        before = (one[order].reshape(len(order), -1) for one in (product.matrix, product.variance))
        after = factor @ Computed(*before)
        product.matrix[order] = after.matrix.reshape(*order.shape, rows)
        product.variance[order] = after.variance.reshape(*order.shape, rows)
    return product


def _whole(blocks: np.ndarray, part: Gate) -> np.ndarray:
    """One matrix on its controls, selectors and qubits, from an array like its own."""
    matrix = scipy.linalg.block_diag(*blocks.reshape(-1, *blocks.shape[-2:]))
    return controlled(matrix, len(part.controls))


def _places(part: Gate, qubits: list[int]) -> list[int]:
    return [qubits.index(one) for one in (*part.controls, *part.selectors, *part.qubits)]


def _applied(before: Statevector, part: Gate, qubits: list[int]) -> Statevector:
    matrix = _whole(nearest(part.matrix), part)
    if not (places := _places(part, qubits)):
        return before * matrix[0, 0]
    return before.evolve(Operator(matrix), places[::-1])


def _require_small_enough(gate: Any, qubits: int) -> None:
    if qubits > _MOST_QUBITS_OF_A_COMPUTED_MATRIX:
        raise Refused(
            f"'{gate.name}' is exact only as one matrix, which on {qubits} qubits is too large; if "
            "qiskit's approximation is what you mean, such as its Trotter steps, `decompose` it"
        )


def _selected(matrices: Any, targets: list[int], selectors: list[int]) -> Gate:
    matrices = np.asarray(matrices)
    stacked = matrices.reshape(*[2] * len(selectors), *matrices.shape[1:])
    return Gate(stacked, targets, selectors=selectors[::-1])


def _multiplexer(gate: Any, qubits: list[int]) -> Gate:
    """qiskit may have dropped selectors on which the matrices do not depend."""
    was_simplified, kept = getattr(gate, "simp_contr", (False, ()))
    selectors = [qubits[-one] for one in sorted(kept)[::-1]] if was_simplified else qubits[1:]
    return _selected(gate.params, qubits[:1], selectors)


def _permutation(pattern: Sequence[int], qubits: list[int]) -> list[Gate]:
    """Place i gets the qubit that was at pattern[i]."""
    now, swaps = list(range(len(qubits))), []
    for place, wanted in enumerate(pattern):
        if (other := now.index(wanted)) != place:
            now[place], now[other] = now[other], now[place]
            swaps.append(Gate(gates.SWAP, [qubits[place], qubits[other]]))
    return swaps


def _terms(gate: Any) -> SparsePauliOp:
    operators = gate.operator if isinstance(gate.operator, list) else [gate.operator]
    terms = SparsePauliOp.sum(
        [
            one if isinstance(one, SparsePauliOp) else SparsePauliOp.from_sparse_observable(one)
            for one in operators
        ]
    )
    if terms.paulis.phase.any():  # `ignore_pauli_phase` has left them out of the coefficients.
        if (terms.paulis.phase % 2)[terms.coeffs != 0].any():
            raise Refused(f"the Hamiltonian of '{gate.name}' is not Hermitian")
        return SparsePauliOp(terms.paulis, terms.coeffs)
    return terms


def _commute(terms: SparsePauliOp) -> bool:
    x, z = (bits[terms.coeffs != 0].astype(float) for bits in (terms.paulis.x, terms.paulis.z))
    return not any(((x @ own_z + z @ own_x) % 2).any() for own_x, own_z in zip(x, z, strict=True))


def _bound(time: Any, gate: Any) -> float:
    try:
        value = float(time)
    except TypeError:
        raise _Unbound(gate.name) from None
    if not math.isfinite(value):
        raise Refused(f"the time of '{gate.name}' is not finite")
    return value


def _evolution(gate: Any, qubits: list[int]) -> list[Gate]:
    """exp(-iHt) itself. It is the product of its terms' exponentials only if they commute."""
    time, terms = _bound(gate.time, gate), _terms(gate)
    if not np.isfinite(time * terms.coeffs).all():
        raise Refused(f"the Hamiltonian of '{gate.name}' is not finite")
    listed = [term for term in terms.to_sparse_list() if term[2]]
    if _commute(terms):
        return [
            part
            for letters, places, weight in listed
            for part in _pauli_rotation(
                letters, [qubits[i] for i in places], Fraction(time) * Fraction(weight.real)
            )
        ]
    support = sorted({place for _, places, _ in listed for place in places})
    _require_small_enough(gate, len(support))
    on_support = [(letters, list(map(support.index, on)), weight) for letters, on, weight in listed]
    hamiltonian = _matrix_of(on_support, len(support))
    return [evolution(hamiltonian, time).as_gate([qubits[i] for i in support][::-1])]


def _matrix_of(terms: list[tuple[str, list[int], complex]], qubits: int) -> np.ndarray:
    """In long doubles. The sums are compensated, since the terms of an entry may cancel."""
    columns = np.arange(2**qubits)
    sums: dict[
        int, Any
    ] = {}  # By the bits that are flipped: each column's entry, and what it lost.
    for letters, places, weight in terms:
        flips, entries = 0, np.full(len(columns), weight, np.clongdouble)
        for letter, place in zip(letters, places, strict=True):
            flips |= (letter != "Z") << place
            entries *= _PAULIS[letter].sum(0)[columns >> place & 1]
        before, lost = sums.get(flips, (0, 0))
        after = before + entries
        added = after - before
        sums[flips] = after, lost + ((before - (after - added)) + (entries - added))
    matrix = np.zeros((len(columns), len(columns)), np.clongdouble)
    for flips, (entries, lost) in sums.items():
        matrix[columns ^ flips, columns] = entries + lost
    return matrix


def _turn(axis: np.ndarray, angle: Fraction) -> np.ndarray:
    """exp(-i angle axis). Rounding the angle would spoil a sine or a cosine that is near zero."""
    most = float(angle)
    parts = np.array([most, float(angle - Fraction(most))], np.longdouble)
    both = np.exp(-1j * parts).prod()
    return both.real * np.eye(len(axis)) + 1j * both.imag * axis


def _pauli_rotation(letters: str, qubits: list[int], angle: Fraction) -> list[Gate]:
    if len(qubits) <= _MOST_QUBITS_OF_A_SMALL_MATRIX:
        axis = functools.reduce(np.kron, map(_PAULIS.get, letters), np.eye(1))
        return [Gate(_turn(axis, angle), qubits)]
    # The parity of all the qubits is gathered in the last.
    gather = [Gate(_TO_Z_BASIS[one], [qubit]) for one, qubit in zip(letters, qubits, strict=True)]
    gather += [Gate(controlled(gates.X), qubits[i : i + 2]) for i in range(len(qubits) - 1)]
    return [*gather, Gate(_turn(gates.Z, angle), qubits[-1:]), *inverse(gather)]
