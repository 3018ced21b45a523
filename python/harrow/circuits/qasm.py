"""Reads OpenQASM 2 and 3. Every token is understood, or the text is refused.

A gate that the text defines is what the text says, whatever its name.
"""

import math
import re
from collections.abc import Callable, Iterator
from typing import Any

from ..errors import Refused
from .gates import Circuit, Gate
from .qasm_expressions import Expression, Tokens, position, rounded_down
from .qasm_gates import STANDARD_GATES, Definition, beyond_the_standard, to_the_power, with_controls
from .qasm_numbers import NUMBER_TYPES, Number, cast_to, whole

_STANDARD_FILES = ("qelib1.inc", "stdgates.inc")
_CONSTANTS = {"pi": math.pi, "π": math.pi, "tau": math.tau, "τ": math.tau, "euler": math.e}
_MODIFIERS = ("ctrl", "negctrl", "inv", "pow")
_QISKITS_DELAY = re.compile(r"delay(_\d+)?")  # It numbers those of further lengths.
_AERS_SAVE = re.compile(  # These only look at the state.
    "save_(amplitudes|clifford|density_matrix|expval|matrix_product_state|probabilities"
    "|stabilizer|state|statevector|superop|unitary)(_dict|_sq|_var)?"
)
_ZEROS = re.compile(r'0|false|"[0_]+"')
_MIXED_QUBITS = "physical qubits such as $0 cannot stand beside declared ones"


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
        self._has_header = False
        self._gates = dict(STANDARD_GATES)
        self._declared: set[str] = set()
        self._qubits: dict[str, range | int] = {}
        self._bits: dict[str, range] = {}
        self._constants: dict[str, Any] = dict(_CONSTANTS)  # All that a gate's body sees.
        self._values: dict[str, Any] = dict(_CONSTANTS)
        self._readers: dict[str, Callable[[], Number]] = {}  # Of the variables' new values.

    def read(self) -> Circuit:
        tokens = self._tokens
        self._has_header = tokens.accept("OPENQASM")
        if self._has_header:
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
        elif word == "reset":
            for qubits in tokens.list_of(self._operand, ";"):
                self._circuit.reset(_as_range(qubits))
        elif word == "opaque":
            self._declare_opaque_gate()
        elif (word in _MODIFIERS or self._gate_named(word)) and tokens.next not in ("=", "["):
            self._apply(word)
        else:
            self._declaration_or_assignment(word)
            tokens.expect(";")

    def _gate_named(self, name: str) -> Definition | None:
        if name in self._gates or name in self._declared:
            return self._gates.get(name)
        # It may also be the text's own gate, in another case.
        if any(name.lower() == own.lower() for own in self._declared & self._gates.keys()):
            return None
        return beyond_the_standard(name)

    def _declaration_or_assignment(self, word: str) -> None:
        tokens = self._tokens
        if word == "include":
            self._include(tokens.take()[1:-1])
        elif word in ("qreg", "qubit", "creg", "bit"):
            self._declare_register(word)
        elif word == "measure":
            qubits = _as_range(self._operand())
            bits = self._bits_of(tokens.name()) if tokens.accept("->") else None
            self._circuit.measurements.add(qubits, bits)
        elif word in self._bits:
            bits = self._bits_of(word)
            tokens.expect("=")
            self._set_bits(bits)
        elif word == "input":
            self._reader_of(tokens.name())
            name = self._new_name()
            self._constants.pop(name, None)
            self._values[name] = None
        elif word in ("const", "array", *NUMBER_TYPES):
            self._declare_number(word)
        elif word in self._readers:
            self._assign(word)
        else:
            raise _unknown(word)

    def _include(self, file: str) -> None:
        if file not in _STANDARD_FILES:
            raise Refused(f"'{file}' is not a standard file; paste its text in")
        if file == "qelib1.inc" and not self._has_header:
            self._tokens.version = 2

    def _new_name(self) -> str:
        if (name := self._tokens.name()) in self._declared:
            raise Refused(f"'{name}' is declared twice")
        self._declared.add(name)
        return name

    def _value(self) -> Number:
        return self._tokens.expression()(self._values)

    def _integer(self) -> int:
        return whole(rounded_down(self._tokens.expression(), self._values))

    def _subscript(self) -> int | None:
        if not self._tokens.accept("["):
            return None
        value = self._integer()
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
            self._bits[name] = self._circuit.measurements.declare(1 if size is None else size)
            if self._tokens.accept("="):
                self._set_bits(self._bits[name])
            return
        if self._circuit.qubits and not self._qubits:
            raise Refused(_MIXED_QUBITS)
        first = self._circuit.qubits
        self._qubits[name] = first if size is None else range(first, first + size)
        self._circuit.qubits += 1 if size is None else size

    def _physical_qubit(self) -> int:
        """The circuit reaches as far as the highest that it names."""
        if self._qubits:
            raise Refused(_MIXED_QUBITS)
        qubit = int(self._tokens.take()[1:])
        self._circuit.qubits = max(self._circuit.qubits, qubit + 1)
        return qubit

    def _operand(self) -> range | int:
        if self._tokens.next.startswith("$"):
            return self._physical_qubit()
        if (name := self._tokens.name()) not in self._qubits:
            raise Refused(f"'{name}' is not a qubit")
        return self._part_of(self._qubits[name], name)

    def _part_of(self, declared: range | int, name: str) -> range | int:
        """The qubits or bits that a subscript chooses, if one follows."""
        if not (indices := self._index_or_range()):
            return declared
        register = _as_range(declared)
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
        numbers = [self._integer()]
        while len(numbers) < 3 and self._tokens.accept(":"):
            numbers.append(self._integer())
        self._tokens.expect("]")
        return numbers

    def _bits_of(self, name: str) -> range:
        if name not in self._bits:
            raise Refused(f"'{name}' is not a bit")
        return _as_range(self._part_of(self._bits[name], name))

    def _set_bits(self, bits: range) -> None:
        """No expression can read a bit, so only a sample depends on its value."""
        measurements = self._circuit.measurements
        if self._tokens.accept("measure"):
            measurements.add(_as_range(self._operand()), bits)
        else:
            measurements.assign(bits, is_zero=bool(_ZEROS.fullmatch(self._tokens.take())))

    def _reader_of(self, kind: str) -> Callable[[], Number]:
        """Takes the type's width, and gives what takes a value of that type."""
        cast = cast_to(kind, self._subscript())
        return lambda: cast(self._integer() if kind.endswith("int") else self._value())

    def _declare_number(self, word: str) -> None:
        tokens, size = self._tokens, None
        if word == "array":
            tokens.expect("[")
            read = self._reader_of(tokens.name())
            tokens.expect(",")
            size = self._integer()
            tokens.expect("]")
        else:
            read = self._reader_of(tokens.name() if word == "const" else word)
        if (name := self._new_name()) in ("pi", "π"):
            raise Refused(f"'{name}' is a constant of the language; choose another name")
        self._constants.pop(name, None)  # tau is a common name for a time.
        if not tokens.accept("="):
            self._values[name] = None if size is None else [None] * size
        elif size is None:
            self._values[name] = read()
        else:
            tokens.expect("{")
            self._values[name] = tokens.list_of(read, "}")
            if len(self._values[name]) != size:
                raise Refused(f"'{name}' needs {size} values")
        if word == "const":
            self._constants[name] = self._values[name]
        else:
            self._readers[name] = read

    def _assign(self, name: str) -> None:
        index, old = self._subscript(), self._values[name]
        if (index is not None) != isinstance(old, list):
            raise Refused(f"only a whole number or one element can be assigned, unlike '{name}'")
        self._tokens.expect("=")
        value = self._readers[name]()
        if index is None:
            self._values[name] = value
        else:
            old[position(index, len(old), name)] = value

    def _in_brackets(self, read: Callable[[], Any]) -> list[Any]:
        return self._tokens.list_of(read, ")") if self._tokens.accept("(") else []

    def _modified_gate(self, word: str, known: dict[str, Any]) -> Definition:
        """The modifiers' own numbers can use only the `known` values."""
        if gate := self._gate_named(word):
            return gate
        if word not in _MODIFIERS:
            raise _unknown(word)
        numbers = [one(known) for one in self._in_brackets(self._tokens.expression)]
        if len(numbers) not in {"inv": [0], "pow": [1]}.get(word, [0, 1]):
            raise Refused(f"'{word}' cannot take {len(numbers)} numbers")
        number = whole(numbers[0]) if numbers else -1 if word == "inv" else 1
        self._tokens.expect("@")
        gate = self._modified_gate(self._tokens.name(), known)
        if word in ("inv", "pow"):
            return to_the_power(gate, number)
        return with_controls(gate, number, 2**number - 1 if word == "ctrl" else 0)

    def _call(
        self, name: str, operand: Callable[[], Any], known: dict[str, Any]
    ) -> tuple[Definition, list, list]:
        """The gate, the expressions of its angles, and its operands."""
        gate = self._modified_gate(name, known)
        angles = self._in_brackets(self._tokens.expression)
        operands = self._tokens.list_of(operand, ";")
        if (len(angles), len(operands)) != (gate.angles, gate.qubits):
            raise Refused(f"'{name}' takes {gate.angles} angles and {gate.qubits} qubits")
        return gate, angles, operands

    def _apply(self, name: str) -> None:
        """Over registers, the whole gate is applied to each position in turn."""
        gate, angles, operands = self._call(name, self._operand, self._values)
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

        constants = {own: value for own, value in self._constants.items() if own not in parameters}
        body: list[tuple[Definition, list[Expression], list[int]]] = []
        while not tokens.accept("}"):
            if tokens.accept("barrier"):
                tokens.list_of(argument, ";")
            elif not tokens.accept(";"):
                body.append(self._call(tokens.name(), argument, constants))

        def expand(angles: list[float], qubits: list[int]) -> Iterator[Gate]:
            values = self._constants | constants | dict(zip(parameters, angles, strict=True))
            for gate, expressions, places in body:
                own = [float(expression(values)) for expression in expressions]
                yield from gate.expand(own, [qubits[place] for place in places])

        is_disputed = any(gate.has_disputed_phase for gate, _, _ in body)
        self._gates[name] = Definition(len(parameters), len(arguments), expand, is_disputed)

    def _declare_opaque_gate(self) -> None:
        tokens = self._tokens
        name, parameters = self._new_name(), self._in_brackets(tokens.name)
        arguments = tokens.list_of(tokens.name, ";")

        def expand(angles: list[float], qubits: list[int]) -> Iterator[Gate]:
            is_wait = _QISKITS_DELAY.fullmatch(name) and len(angles) == len(qubits) == 1
            if not is_wait and not _AERS_SAVE.fullmatch(name):
                raise Refused(f"'{name}' is opaque, so its matrix is not known")
            return iter([])

        self._gates[name] = Definition(len(parameters), len(arguments), expand)


def _as_range(operand: range | int) -> range:
    return operand if isinstance(operand, range) else range(operand, operand + 1)


def _unknown(word: str) -> Refused:
    return Refused(
        f"'{word}' is not a gate that is defined, nor a statement that is read; "
        "give a qiskit circuit of gates"
    )
