"""Lists the tensors of a sweep in the order that the engine applies them, with its `readings`."""

import operator
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from ..circuits.exact_zeros import Tensor
from ..circuits.rounding import Rounding
from ..embedded import contract
from ..errors import Refused
from ..network import Labels, Network, as_network, in_doubles_only
from ..result import Result, of_problems

_MOST_TENSORS = 1_000_000  # A longer list would take minutes to make, and no node could plan it.
_MOST_LISTED = 4000  # Beyond so many quadratic readings, those of each time travel as one stretch.


@dataclass(frozen=True)
class Layer:
    """Tensors that take the bonds `before` and hand on `after`. A start or an end has only one."""

    tensors: Sequence[Tensor]
    before: Labels = ()
    after: Labels = ()
    is_quadratic: bool = False  # It is one matrix, between the running tensor and its conjugate.

    def as_end(self) -> "Layer":
        """A start, turned round. Nothing is conjugated."""
        return Layer(self.tensors, before=self.after)


class Sweep(NamedTuple):
    """For `client.submit(network, readings=readings)`."""

    network: Network
    readings: list[tuple[int | str, ...]] | None  # None for one number, which is an ordinary job.


def tensors_of(network: Network) -> list[Tensor]:
    scalars = [(np.array(factor), ()) for factor in network.factors]
    return [*zip(network.arrays, network.structure.inputs, strict=True), *scalars]


def as_count(value: Any, name: str) -> int:
    try:
        count = operator.index(value)
    except TypeError:
        count = -1
    if not 0 <= count <= _MOST_TENSORS:
        raise Refused(f"{name} must be a whole number from 0 to {_MOST_TENSORS}, not {value!r:.60}")
    return count


def repeated(layer: Layer, count: int, rounding: Rounding) -> list[Layer]:
    """Each copy has a rounding of its own, of any arrays that are in long doubles."""
    _require_few_enough(count * len(layer.tensors))
    copies = rounding.repeated(list(layer.tensors), count)
    return [Layer(tensors, layer.before, layer.after) for tensors in copies]


def _require_few_enough(count: int) -> None:
    if count > _MOST_TENSORS:
        raise Refused(f"the sweep would have {count} tensors, and the most is {_MOST_TENSORS}")


def unrolled(
    start: Layer,
    steps: Sequence[Layer],
    ends: Sequence[Layer],
    times: Sequence[int],
    last: Layer | None = None,
) -> Sweep:
    """Reads each of `ends` after each number of steps in `times`, which rise, and then `last`."""
    count = len(times) * sum(len(one.tensors) for one in ends)
    count += sum(len(one.tensors) for one in (start, *steps))
    _require_few_enough(count)
    listed = _List()
    bonds, done = listed.add(start, ()), 0
    readings = []
    in_stretches = len(times) * len(ends) > _MOST_LISTED and all(one.is_quadratic for one in ends)
    for time in times:
        for step in steps[done:time]:
            bonds = listed.add(step, bonds)
        done = time
        own = [listed.add_reading(end, bonds) for end in ends]
        readings += [(own[0][0], *own[-1][1:])] if in_stretches else own
    if last:
        readings.append(listed.add_reading(last, bonds))
    network = in_doubles_only(
        as_network(listed.arrays, listed.inputs, ())
    )  # Also with one reading.
    return Sweep(network, readings if len(readings) > 1 else None)


def read_sweep(sweep: Sweep, options: dict[str, Any]) -> Result:
    """With one entry for each reading."""
    result = contract(sweep.network, readings=sweep.readings, **options)
    if sweep.readings:
        return result
    entries = result._entries(lambda numbers: numbers[None])
    return of_problems(entries, result.assurance, None)._with(
        stats=result.stats, _atol=result._atol
    )


class _List:
    def __init__(self) -> None:
        self.arrays: list[np.ndarray] = []
        self.inputs: list[list[int]] = []
        self._labels = 0

    def add(self, layer: Layer, bonds: Iterable[int]) -> list[int]:
        """Gives the layer labels of its own, except for `bonds`. Returns those that it hands on."""
        numbers: dict[Hashable, int] = dict(zip(layer.before, bonds, strict=True))
        for array, labels in layer.tensors:
            for label in labels:
                if label not in numbers:
                    numbers[label] = self._labels
                    self._labels += 1
            self.arrays.append(array)
            self.inputs.append([numbers[label] for label in labels])
        return [numbers[label] for label in layer.after]

    def add_reading(self, layer: Layer, bonds: Iterable[int]) -> tuple[int | str, ...]:
        begin = len(self.arrays)
        self.add(layer, bonds)
        return (begin, len(self.arrays), *["quadratic"] * layer.is_quadratic)
