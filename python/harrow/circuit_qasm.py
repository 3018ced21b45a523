"""Reads OpenQASM 2 and 3. Every token is understood, or the text is refused.

The standards differ among themselves on the global phases of the standard gates. These are
qiskit's. A gate that the text defines is what the text says, whatever its name.
"""

import cmath
import functools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import circuit_gates as gates
from .circuit_gates import Circuit, Gate, controlled, general, phase, rotation
from .errors import Refused
from .qasm_expressions import Expression, Number, Tokens, position, whole


@dataclass(frozen=True)
class _Definition:
    angles: int
    qubits: int
    expand: Callable[[list[float], list[int]], Iterator[Gate]]


def _standard(angles: int, matrix: Callable[..., np.ndarray]) -> _Definition:
    qubits = len(matrix(*[0.0] * angles)).bit_length() - 1
    return _Definition(angles, qubits, lambda values, on: iter([Gate(matrix(*values), on)]))


def _relative_toffoli(controls: int, almost: np.ndarray, when_set: np.ndarray) -> np.ndarray:
    """`almost` acts if only the last control is 0."""
    matrix = controlled(when_set.astype(complex), controls)
    matrix[-4:-2, -4:-2] = almost
    return matrix


_FIXED = {
    "id i": gates.IDENTITY,
    "x": gates.X,
    "y": gates.Y,
    "z": gates.Z,
    "h": gates.H,
    "s": gates.S,
    "sdg": gates.S.conj(),
    "t": gates.T,
    "tdg": gates.T.conj(),
    "sx": gates.SQRT_X,
    "sxdg": gates.SQRT_X.conj(),
    "cx CX cnot": controlled(gates.X),
    "cy": controlled(gates.Y),
    "cz": controlled(gates.Z),
    "ch": controlled(gates.H),
    "csx": controlled(gates.SQRT_X),
    "swap": gates.SWAP,
    "iswap": gates.ISWAP,
    "ccx ccnot toffoli": controlled(gates.X, 2),
    "cswap fredkin": controlled(gates.SWAP),
    "c3x": controlled(gates.X, 3),
    "c4x": controlled(gates.X, 4),
    "c3sqrtx": controlled(gates.SQRT_X, 3),
    "rccx": _relative_toffoli(2, gates.Z, gates.Y),
    "rc3x": _relative_toffoli(3, 1j * gates.Z, 1j * gates.Y),
}
_WITH_ANGLES: dict[str, tuple[int, Callable[..., np.ndarray]]] = {
    "U u u3": (3, general),
    "u2": (2, functools.partial(general, math.pi / 2)),
    "u1 p phase": (1, phase),
    "u0": (1, lambda duration: gates.IDENTITY),
    "rx": (1, functools.partial(rotation, gates.X)),
    "ry": (1, functools.partial(rotation, gates.Y)),
    "rz": (1, functools.partial(rotation, gates.Z)),
    "rxx": (1, functools.partial(rotation, np.kron(gates.X, gates.X))),
    "rzz": (1, functools.partial(rotation, np.kron(gates.Z, gates.Z))),
    "crx": (1, lambda angle: controlled(rotation(gates.X, angle))),
    "cry": (1, lambda angle: controlled(rotation(gates.Y, angle))),
    "crz": (1, lambda angle: controlled(rotation(gates.Z, angle))),
    "cu1 cp cphase": (1, lambda angle: controlled(phase(angle))),
    "cu3": (3, lambda *angles: controlled(general(*angles))),
    "cu": (4, lambda *angles: controlled(cmath.exp(1j * angles[3]) * general(*angles[:3]))),
}
_STANDARD_GATES = {
    **{name: _standard(0, one.copy) for names, one in _FIXED.items() for name in names.split()},
    **{name: _standard(*one) for names, one in _WITH_ANGLES.items() for name in names.split()},
}
_STANDARD_FILES = ("qelib1.inc", "stdgates.inc")
_CONSTANTS = {"pi": math.pi, "π": math.pi, "tau": math.tau, "τ": math.tau, "euler": math.e}
_NUMBER_TYPES = ("int", "uint", "float")


def from_qasm(text: str) -> Circuit:
    tokens = Tokens(text)
    try:
        return _Reader(tokens).read()
    except (Refused, ArithmeticError, ValueError, RecursionError) as error:
        raise Refused(f"line {tokens.line} of the OpenQASM: {error}") from None


class _Reader:
    def __init__(self, tokens: Tokens):
        self._tokens = tokens
        self._circuit = Circuit(0)
        self._gates = dict(_STANDARD_GATES)
        self._declared: set[str] = set()
        self._qubits: dict[str, range | int] = {}
        self._bits: set[str] = set()
        self._constants: dict[str, Any] = dict(_CONSTANTS)  # All that a gate's body sees.
        self._values: dict[str, Any] = dict(_CONSTANTS)
        self._casts: dict[str, Callable[[Number], Number]] = {}  # Of the variables.

    def read(self) -> Circuit:
        tokens = self._tokens
        if tokens.accept("OPENQASM"):
            if (version := tokens.take().partition(".")[0]) not in ("2", "3"):
                raise Refused(f"version {version} is not known")
            tokens.version = int(version)
            tokens.expect(";")
        while tokens.next:
            if not tokens.accept(";"):
                self._statement(tokens.name())
        if not self._circuit.qubits:
            raise Refused("no qubit has been declared")
        return self._circuit

    def _statement(self, word: str) -> None:
        tokens = self._tokens
        if word == "gate":
            self._define_gate()
        elif word == "barrier":
            tokens.list_of(self._operand, ";")
        elif word == "delay" and tokens.accept("["):
            while tokens.take() != "]":
                pass
            tokens.list_of(self._operand, ";")
        elif word == "opaque":
            self._declare_opaque_gate()
        elif word in self._gates and tokens.next not in ("=", "["):
            self._apply(word)
        else:
            self._declaration_or_assignment(word)
            tokens.expect(";")

    def _declaration_or_assignment(self, word: str) -> None:
        tokens = self._tokens
        if word == "include":
            if (file := tokens.take()[1:-1]) not in _STANDARD_FILES:
                raise Refused(f"'{file}' is not a standard file; paste its text in")
        elif word in ("qreg", "qubit", "creg", "bit"):
            self._declare_register(word)
        elif word == "measure":
            self._measure()
            if tokens.accept("->"):
                self._skip_bit(tokens.name())
        elif word in self._bits:
            self._skip_bit(word)
            tokens.expect("=")
            self._set_bits()
        elif word in ("const", "array", *_NUMBER_TYPES):
            self._declare_number(word)
        elif word in self._casts:
            self._assign(word)
        else:
            raise _unknown(word)

    def _new_name(self) -> str:
        if (name := self._tokens.name()) in self._declared:
            raise Refused(f"'{name}' is declared twice")
        self._declared.add(name)
        return name

    def _value(self) -> Number:
        return self._tokens.expression()(self._values)

    def _subscript(self) -> int | None:
        if not self._tokens.accept("["):
            return None
        value = whole(self._value())
        self._tokens.expect("]")
        return value

    def _declare_register(self, kind: str) -> None:
        if kind.endswith("reg"):
            name, size = self._new_name(), self._subscript()
        else:
            size, name = self._subscript(), self._new_name()
        if size is not None and size < 0:
            raise Refused(f"'{name}' cannot have {size} elements")
        if kind in ("creg", "bit"):
            self._bits.add(name)
            if self._tokens.accept("="):
                self._set_bits()
            return
        first = self._circuit.qubits
        self._qubits[name] = first if size is None else range(first, first + size)
        self._circuit.qubits += 1 if size is None else size

    def _operand(self) -> range | int:
        if (name := self._tokens.name()) not in self._qubits:
            raise Refused(f"'{name}' is not a qubit")
        qubits, indices = self._qubits[name], self._index_or_range()
        if not indices:
            return qubits
        register = qubits if isinstance(qubits, range) else range(qubits, qubits + 1)
        first, last = (register[position(indices[at], len(register), name)] for at in (0, -1))
        if len(indices) == 1:
            return first
        step = indices[1] if len(indices) == 3 else 1
        if not step or (last - first) * step < 0:
            raise Refused(f"the range of '{name}' is empty")
        return range(first, last + (1 if step > 0 else -1), step)

    def _index_or_range(self) -> list[int]:
        """The numbers of [index], [first:last] or [first:step:last], if one of those follows."""
        if not self._tokens.accept("["):
            return []
        numbers = [whole(self._value())]
        while len(numbers) < 3 and self._tokens.accept(":"):
            numbers.append(whole(self._value()))
        self._tokens.expect("]")
        return numbers

    def _measure(self) -> None:
        qubits = self._operand()
        self._circuit.measure(qubits if isinstance(qubits, range) else [qubits])

    def _skip_bit(self, name: str) -> None:
        """No expression can read a bit, so its value does not matter."""
        if name not in self._bits:
            raise Refused(f"'{name}' is not a bit")
        self._index_or_range()

    def _set_bits(self) -> None:
        if self._tokens.accept("measure"):
            self._measure()
        else:
            self._tokens.take()  # A literal.

    def _cast(self, kind: str) -> Callable[[Number], Number]:
        """It refuses a value that the type would round or wrap."""
        width = self._subscript() or 64
        if kind not in _NUMBER_TYPES or (kind == "float" and width != 64):
            raise Refused(f"the type {kind}[{width}] would round its value; use float[64]")
        lowest = 0 if kind == "uint" else -(2 ** (width - 1))

        def integer(value: Number) -> int:
            if not lowest <= whole(value) < lowest + 2**width:
                raise Refused(f"{value} does not fit {kind}[{width}]")
            return whole(value)

        return float if kind == "float" else integer

    def _declare_number(self, word: str) -> None:
        tokens, size = self._tokens, None
        if word == "array":
            tokens.expect("[")
            cast = self._cast(tokens.name())
            tokens.expect(",")
            size = whole(self._value())
            tokens.expect("]")
        else:
            cast = self._cast(tokens.name() if word == "const" else word)
        if (name := self._new_name()) in _CONSTANTS:
            raise Refused(f"'{name}' is a constant of the language; choose another name")
        if not tokens.accept("="):
            self._values[name] = None if size is None else [None] * size
        elif size is None:
            self._values[name] = cast(self._value())
        else:
            tokens.expect("{")
            self._values[name] = list(map(cast, tokens.list_of(self._value, "}")))
            if len(self._values[name]) != size:
                raise Refused(f"'{name}' needs {size} values")
        if word == "const":
            self._constants[name] = self._values[name]
        else:
            self._casts[name] = cast

    def _assign(self, name: str) -> None:
        index, old = self._subscript(), self._values[name]
        if (index is not None) != isinstance(old, list):
            raise Refused(f"only a whole number or one element can be assigned, unlike '{name}'")
        self._tokens.expect("=")
        value = self._casts[name](self._value())
        if index is None:
            self._values[name] = value
        else:
            old[position(index, len(old), name)] = value

    def _in_brackets(self, read: Callable[[], Any]) -> list[Any]:
        return self._tokens.list_of(read, ")") if self._tokens.accept("(") else []

    def _call(self, name: str, operand: Callable[[], Any]) -> tuple[_Definition, list, list]:
        """The gate, the expressions of its angles, and its operands."""
        if name not in self._gates:
            raise _unknown(name)
        gate = self._gates[name]
        angles = self._in_brackets(self._tokens.expression)
        operands = self._tokens.list_of(operand, ";")
        if (len(angles), len(operands)) != (gate.angles, gate.qubits):
            raise Refused(f"'{name}' takes {gate.angles} angles and {gate.qubits} qubits")
        return gate, angles, operands

    def _apply(self, name: str) -> None:
        """Over registers, the whole gate is applied to each position in turn."""
        gate, angles, operands = self._call(name, self._operand)
        values = [float(angle(self._values)) for angle in angles]
        sizes = {len(operand) for operand in operands if isinstance(operand, range)} or {1}
        if len(sizes) > 1:
            raise Refused(f"the registers of '{name}' differ in size")
        for place in range(sizes.pop()):
            qubits = [one[place] if isinstance(one, range) else one for one in operands]
            if len(set(qubits)) < len(qubits):
                raise Refused(f"'{name}' needs distinct qubits, not {qubits}")
            for part in gate.expand(values, qubits):
                self._circuit.apply(name, part)

    def _define_gate(self) -> None:
        tokens = self._tokens
        name, parameters = self._new_name(), self._in_brackets(tokens.name)
        arguments = tokens.list_of(tokens.name, "{")
        if len({*parameters, *arguments}) < len(parameters) + len(arguments):
            raise Refused(f"two arguments of '{name}' have one name")

        def argument() -> int:
            if (own := tokens.name()) not in arguments:
                raise Refused(f"'{own}' is not a qubit of '{name}'")
            return arguments.index(own)

        body: list[tuple[_Definition, list[Expression], list[int]]] = []
        while not tokens.accept("}"):
            if tokens.accept("barrier"):
                tokens.list_of(argument, ";")
            elif not tokens.accept(";"):
                body.append(self._call(tokens.name(), argument))

        def expand(angles: list[float], qubits: list[int]) -> Iterator[Gate]:
            values = self._constants | dict(zip(parameters, angles, strict=True))
            for gate, expressions, places in body:
                own = [float(expression(values)) for expression in expressions]
                yield from gate.expand(own, [qubits[place] for place in places])

        self._gates[name] = _Definition(len(parameters), len(arguments), expand)

    def _declare_opaque_gate(self) -> None:
        tokens = self._tokens
        name, parameters = self._new_name(), self._in_brackets(tokens.name)
        arguments = tokens.list_of(tokens.name, ";")

        def expand(angles: list[float], qubits: list[int]) -> Iterator[Gate]:
            if (name, len(angles), len(qubits)) != ("delay", 1, 1):  # As qiskit writes a wait.
                raise Refused(f"'{name}' is opaque, so its matrix is not known")
            return iter([])

        self._gates[name] = _Definition(len(parameters), len(arguments), expand)


def _unknown(word: str) -> Refused:
    what = {
        "gphase": "a global phase is not read",
        "input": "an input has no value",
        "reset": "'reset' is not a gate",
    }.get(word, f"'{word}' is not a gate that is defined, nor a statement that is read")
    return Refused(f"{what}; give a qiskit circuit of gates")
