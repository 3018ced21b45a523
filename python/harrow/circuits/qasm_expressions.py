"""The tokens and the arithmetic of OpenQASM 2 and 3."""

import math
import operator
import re
from collections.abc import Callable, Mapping
from typing import Any

from ..errors import Refused
from .qasm_numbers import Number, in_type_of, is_angle, whole

Expression = Callable[[Mapping[str, Any]], Number]  # Of the names' values; an array is a list.

_DIGITS = r"[0-9](?:_?[0-9])*"
_NUMBER = re.compile(rf"(?:{_DIGITS}(?:\.(?:{_DIGITS})?)?|\.{_DIGITS})(?:[eE][-+]?{_DIGITS})?")
_IN_ANOTHER_BASE = re.compile(r"0(?:[xX](?:_?[0-9a-fA-F])+|o(?:_?[0-7])+|[bB](?:_?[01])+)")
_NAME = re.compile(r"[^\W\d]\w*")
_RESULT_PRAGMA = r"#?pragma[ \t]+braket[ \t]+result\b"  # It only says what to report.
_TOKEN = re.compile(
    rf"(\s+|(?://|{_RESULT_PRAGMA})[^\r\n]*|/\*.*?\*/)|#?pragma\b[^\r\n]*"
    rf"|{_IN_ANOTHER_BASE.pattern}|{_NUMBER.pattern}|{_NAME.pattern}"
    r"""|\$[0-9]+|"[^"]*"|'[^']*'|->|\*\*|<<|>>|.""",
    re.DOTALL,
)
_FUNCTIONS = {
    **{name: getattr(math, name) for name in ("sin", "cos", "tan", "exp", "log", "sqrt")},
    **{f"{a}{f}": getattr(math, f"a{f}") for a in ("a", "arc") for f in ("sin", "cos", "tan")},
    "ln": math.log,
    "abs": abs,
}
_BITS_OF_ANY_INTEGER = 31
_DIVISION = "/"  # Among the values, how to divide integers. No name can be this.


class _HasRemainder(Refused):
    pass


class Tokens:
    """A cursor, at which `next` is the token to come, or "" at the end."""

    def __init__(self, text: str):
        self.version = 3  # Only there is the header optional.
        self._text = text
        self._matches = (match for match in _TOKEN.finditer(text) if match[1] is None)
        self.next, self._next_offset, self._offset = "", 0, 0
        self._advance()

    @property
    def line(self) -> int:
        """Of the last token that was taken."""
        return self._text.count("\n", 0, self._offset) + 1

    def take(self) -> str:
        if not (token := self.next):
            raise Refused("the text ends within a statement")
        if token == "\N{REPLACEMENT CHARACTER}":
            raise Refused("a character is not in UTF-8; save the file in that encoding")
        if token.startswith(("#pragma", "pragma ", "pragma\t")):
            raise Refused(f"'{token:.60}' may change the state; remove it if it does not")
        self._advance()
        return token

    def accept(self, token: str) -> bool:
        return self.next == token and bool(self.take())

    def expect(self, token: str) -> None:
        if (found := self.take()) != token:
            raise Refused(f"expected '{token}', but found '{found}'")

    def name(self) -> str:
        if not _NAME.fullmatch(found := self.take()):
            raise Refused(f"expected a name, but found '{found}'")
        return found

    def list_of(self, read: Callable[[], Any], end: str) -> list[Any]:
        """Items with commas between them. It takes `end` too."""
        items = []
        while not self.accept(end):
            items.append(read())
            if self.next != end:
                self.expect(",")
        return items

    def expression(self, level: int = 0) -> Expression:
        """`level` counts the operators on bits that bind less tightly than those to be read."""
        if self.version == 2 or level == len(_ON_BITS):
            return self._sum()
        return self._chain(lambda: self.expression(level + 1), _ON_BITS[level])

    def _sum(self) -> Expression:
        return self._chain(self._product, {"+": operator.add, "-": operator.sub})

    def _advance(self) -> None:
        match, self._offset = next(self._matches, None), self._next_offset
        self.next, self._next_offset = (match[0], match.start()) if match else ("", 0)

    def _product(self) -> Expression:
        return self._chain(self._signed, {"*": operator.mul, "/": _divide, "%": _remainder})

    def _chain(self, read: Callable[[], Expression], operations: dict[str, Any]) -> Expression:
        left = read()
        while self.next in operations:
            left = _applied(operations[self.take()], left, read())
        return left

    def _signed(self) -> Expression:
        """A power binds more tightly than a sign on its left, and from the right."""
        if self.next in ("+", "-"):
            return _applied(operator.neg if self.take() == "-" else operator.pos, self._signed())
        base = self._atom()
        if self.accept("**") or (self.version == 2 and self.accept("^")):
            return _applied(_power, base, self._signed())
        if self.next == "^":
            raise Refused("'^' is exclusive or in OpenQASM 3; write '**' for a power")
        return base

    def _atom(self) -> Expression:
        if self.accept("("):
            return self._enclosed(")")
        if _IN_ANOTHER_BASE.fullmatch(self.next):
            text = self.take()
            return lambda values: int(text, 0) if self.version == 3 else float(int(text, 0))
        if _NUMBER.fullmatch(self.next):
            text = self.take().replace("_", "")
            value = int(text) if text.isdecimal() and self.version == 3 else float(text)
            return lambda values: value
        name = self.name()
        if self.accept("("):
            if name == "pow":
                return _applied(_power, self._enclosed(","), self._enclosed(")"))
            if name not in _FUNCTIONS:
                raise Refused(f"the function '{name}' is not known")
            return _applied(_FUNCTIONS[name], self._enclosed(")"))
        if self.accept("["):
            index = self._enclosed("]")
            return lambda values: _entry(values.get(name), rounded_down(index, values), name)
        return lambda values: _scalar(values.get(name), name)

    def _enclosed(self, end: str) -> Expression:
        inner = self.expression()
        self.expect(end)
        return inner


def rounded_down(expression: Expression, values: Mapping[str, Any]) -> Number:
    """For an index or an integer, such as n/2 + 1, where the remainder is dropped soon or late."""
    try:
        return expression(values)
    except _HasRemainder:
        soon = expression({**values, _DIVISION: operator.floordiv})
        if soon < 0 or soon != math.floor(expression({**values, _DIVISION: operator.truediv})):
            raise
        return soon


def position(index: Number, size: int, name: str) -> int:
    if not -size <= whole(index) < size:
        raise Refused(f"'{name}' has {size} elements, so none is number {whole(index)}")
    return whole(index) % size


def _applied(function: Callable[..., Number], *operands: Expression) -> Expression:
    def value(values: Mapping[str, Any]) -> Number:
        numbers = [operand(values) for operand in operands]
        divides_integers = function is _divide and all(isinstance(one, int) for one in numbers)
        if divides_integers and _DIVISION in values and min(numbers) >= 0:
            return values[_DIVISION](*numbers)
        result = function(*numbers)
        if function in _FUNCTIONS.values() and is_angle(numbers[0]):
            return result
        return in_type_of(numbers, result)

    return value


def _on_bits(function: Callable[[int, int], int]) -> Callable[[Number, Number], int]:
    def checked(a: Number, b: Number) -> int:
        if not all(isinstance(one, int) and one >= 0 for one in (a, b)):
            raise Refused(f"only natural numbers have bits that all agree on, unlike {a} and {b}")
        return function(a, b)

    return checked


def _shift_left(value: int, places: int) -> int:
    if value.bit_length() + places > _BITS_OF_ANY_INTEGER:
        raise Refused(f"{value} << {places} may lose bits; write {value} * 2.0**{places}")
    return value << places


# From the loosest to the tightest. '^' is missing, since many who write it mean a power.
_ON_BITS = [
    {"|": _on_bits(operator.or_)},
    {"&": _on_bits(operator.and_)},
    {"<<": _on_bits(_shift_left), ">>": _on_bits(operator.rshift)},
]


def _scalar(value: Any, name: str) -> Number:
    if not isinstance(value, Number):
        raise Refused(f"'{name}' is not a number with a value here")
    return value


def _entry(array: Any, index: Number, name: str) -> Number:
    if not isinstance(array, list):
        raise Refused(f"'{name}' is not an array of numbers")
    return _scalar(array[position(index, len(array), name)], name)


def _divide(a: Number, b: Number) -> Number:
    if is_angle(b):
        raise Refused("programs differ on dividing by an `angle`; use float[64]")
    if isinstance(a, float) or isinstance(b, float):
        return a / b
    if a % b:  # The standard drops the remainder, but most programs keep it.
        raise _HasRemainder(
            f"{a}/{b} divides integers, which programs read differently; write {a}.0/{b}"
        )
    return a // b


def _remainder(a: Number, b: Number) -> Number:
    if a < 0 or b < 0:
        raise Refused(f"programs differ on the sign of {a} % {b}")
    return a % b


def _power(base: Number, exponent: Number) -> Number:
    value = math.pow(base, exponent)
    if isinstance(base, float) or isinstance(exponent, float) or exponent < 0:
        return value
    return base**exponent
