"""Where a circuit's final measurements put each qubit's value.

A transpiler may remove SWAPs and redirect the measurements instead, so a bit's number need not be
its qubit's.
"""

from collections.abc import Iterable, Sequence

from ..errors import Refused


class Measurements:
    """The classical bits are numbered through all registers, in the order of their declaration."""

    def __init__(self) -> None:
        self.qubits: set[int] = set()  # All that are measured.
        self._bits = 0
        self._sources: dict[int, int] = {}  # By bit: the qubit that was last measured into it.
        self._without_bits: list[int] = []
        self._assigned: set[int] = set()  # Bits that hold neither 0 nor a qubit's value.

    def declare(self, count: int) -> range:
        self._bits += count
        return range(self._bits - count, self._bits)

    def add(self, qubits: Sequence[int], bits: Sequence[int] | None = None) -> None:
        self.qubits.update(qubits)
        if bits is None:
            self._without_bits += qubits
            return
        if len(bits) != len(qubits):
            raise Refused(f"{len(qubits)} qubits cannot be measured into {len(bits)} bits")
        self._sources.update(zip(bits, qubits, strict=True))
        self._assigned.difference_update(bits)

    def assign(self, bits: Iterable[int], is_zero: bool) -> None:
        """They get a value by other means than a measurement."""
        for bit in bits:
            self._sources.pop(bit, None)
            (self._assigned.discard if is_zero else self._assigned.add)(bit)

    def columns(self) -> list[int | None] | None:
        """Of a shot: each one's qubit, or None if it stays 0. None if nothing is measured."""
        if not self.qubits:
            return None
        if self._assigned:
            raise Refused(
                f"the circuit assigns a value to its classical bit {min(self._assigned)}, and "
                "Harrow follows only measurements; remove that assignment"
            )
        count, sources = self._shot()
        return list(map(sources.get, range(count)))

    def moved(self, qubits: int) -> tuple[int, int] | None:
        """A column and its other qubit, if a shot could pass for the values of all qubits."""
        count, sources = self._shot()
        moved = [(column, qubit) for column, qubit in sources.items() if column != qubit]
        return min(moved) if moved and count == qubits else None

    def _shot(self) -> tuple[int, dict[int, int]]:
        """If no measurement names a bit, as in qsim, each has a column of its own."""
        if self._without_bits and not self._sources:
            return len(self._without_bits), dict(enumerate(self._without_bits))
        return self._bits, self._sources
