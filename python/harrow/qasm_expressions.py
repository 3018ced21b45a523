"""The tokens and the arithmetic of OpenQASM 2 and 3."""

import math
import operator
import re
from collections.abc import Callable, Mapping
from typing import Any

from .errors import Refused

Number = int | float  # In version 2 there are only floats.
Expression = Callable[[Mapping[str, Any]], Number]  # Of the names' values; an array is a list.

_DIGITS = r"[0-9](?:_?[0-9])*"
_NUMBER = re.compile(rf"(?:{_DIGITS}(?:\.(?:{_DIGITS})?)?|\.{_DIGITS})(?:[eE][-+]?{_DIGITS})?")
_NAME = re.compile(r"[^\W\d]\w*")
_TOKEN = re.compile(
    rf"""(\s+|//[^\r\n]*|/\*.*?\*/)|{_NUMBER.pattern}|{_NAME.pattern}|"[^"]*"|'[^']*'|->|\*\*|.""",
    re.DOTALL,
)
_FUNCTIONS = {
    **{name: getattr(math, name) for name in ("sin", "cos", "tan", "exp", "log", "sqrt")},
    **{f"{a}{f}": getattr(math, f"a{f}") for a in ("a", "arc") for f in ("sin", "cos", "tan")},
    "ln": math.log,
    "abs": abs,
}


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

    def expression(self) -> Expression:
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
            return lambda values: _entry(values.get(name), index(values), name)
        return lambda values: _scalar(values.get(name), name)

    def _enclosed(self, end: str) -> Expression:
        inner = self.expression()
        self.expect(end)
        return inner


def whole(value: Number) -> int:
    if value % 1:
        raise Refused(f"{value} is not a whole number")
    return int(value)


def position(index: Number, size: int, name: str) -> int:
    if not -size <= whole(index) < size:
        raise Refused(f"'{name}' has {size} elements, so none is number {whole(index)}")
    return whole(index) % size


def _applied(function: Callable[..., Number], *operands: Expression) -> Expression:
    return lambda values: function(*(operand(values) for operand in operands))


def _scalar(value: Any, name: str) -> Number:
    if not isinstance(value, Number):
        raise Refused(f"'{name}' is not a number with a value here")
    return value


def _entry(array: Any, index: Number, name: str) -> Number:
    if not isinstance(array, list):
        raise Refused(f"'{name}' is not an array of numbers")
    return _scalar(array[position(index, len(array), name)], name)


def _divide(a: Number, b: Number) -> Number:
    if isinstance(a, float) or isinstance(b, float):
        return a / b
    if a % b:  # The standard drops the remainder, but most programs keep it.
        raise Refused(f"{a}/{b} divides integers, which programs read differently; write {a}.0/{b}")
    return a // b


def _remainder(a: Number, b: Number) -> Number:
    if a < 0 or b < 0:
        raise Refused(f"programs differ on the sign of {a} % {b}")
    return a % b


def _power(base: Number, exponent: Number) -> Number:
    value = math.pow(base, exponent)
    if isinstance(base, float) or isinstance(exponent, float):
        return value
    if exponent < 0:
        raise Refused(f"{base}**{exponent} is not an integer; write {base}.0**{exponent}")
    return base**exponent
