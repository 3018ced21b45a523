"""From what users have to what the engine reads (docs/formats/network.md).

The engine checks networks. Only what cannot be written to a file at all is refused here.
"""

import copy
import decimal
import itertools
import json
import operator
import string
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import IO, Any

import numpy as np
from numpy.typing import ArrayLike

from .errors import Refused
from .npz import write_npz
from .symmetry.arrays import is_symmray
from .symmetry.networks import in_own_shapes, plain_network
from .values.numbers import Numbers
from .values.operands import has_masked_entries, instances_in

Labels = Sequence[Hashable]

_LARGEST_POWER_OF_TEN = 300  # That one float is sure to hold.
_EXACT_POWERS_OF_TEN = range(23)
_WIDE_ENOUGH = decimal.Context(prec=60, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)
_LARGEST_EXACT_INTEGER = 2**53  # Beyond it, doubles skip some.
_TYPES_READ_BY_ENGINE = (np.float32, np.float64, np.complex64, np.complex128)


class Structure:
    """A network without its values. Labels may be anything hashable; `names` has them as text.

    `given` are the inputs as the user knows them. The signs of fermions may add axes and tensors.
    """

    #: Keeps its job from wide arithmetic, whose check would not cover the rounding of an entry.
    doubles_only = False
    #: quimb's power of ten, which is among the network's `factors`, rounded to doubles.
    exponent = 0.0

    def __init__(
        self,
        inputs: Iterable[Labels],
        output: Labels | None,
        sizes: Mapping[Hashable, int],
        given: Sequence[Labels] | None = None,
    ):
        self.inputs = [tuple(labels) for labels in inputs]
        self.given = self.inputs if given is None else given
        counts = Counter(itertools.chain.from_iterable(self.inputs))
        if output is None:
            output = [label for label, count in counts.items() if count == 1]
        self.output = tuple(output)
        self.sizes = sizes
        self.names = _distinct_names([*counts, *self.output])
        #: Open indices whose values belong to one problem, on however many tensors they lie.
        self.joint: Labels = ()
        #: Empty, or else the one index whose values are contracted as separate samples.
        self.sample_index: Labels = ()

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Format 6 had none of these."""
        vars(self).update({"given": state["inputs"], "joint": (), "sample_index": ()} | state)

    def to_json(self, extra_scalars: int = 0, last_is_pair: bool = False) -> bytes:
        names = self.names
        inputs = [[names[label] for label in labels] for labels in self.inputs]
        structure: dict[str, Any] = {
            "inputs": inputs + [[]] * extra_scalars,
            "output": [names[label] for label in self.output],
            "size_dict": {
                name: int(self.sizes[label]) or 1  # See `_without_empty_axes`.
                for label, name in names.items()
                if label in self.sizes
            },
        }
        if last_is_pair:
            pair = "'" * (1 + max(map(len, names.values()), default=0))  # No other has that name.
            structure["inputs"][-1], structure["size_dict"][pair] = [pair], 2
        if self.joint:
            structure["joint"] = [names[label] for label in self.joint]
        for label in self.sample_index:
            structure["sample_index"] = names[label]
        if self.doubles_only:
            structure["doubles_only"] = True
        return json.dumps(structure, separators=(",", ":")).encode()


@dataclass(frozen=True, eq=False, repr=False)
class Network:
    """Tensors with their labels, ready for `Client.submit` or `contract`."""

    structure: Structure
    arrays: list[np.ndarray]
    # More tensors, after the user's: scalars whose product may be beyond a float's range.
    # The last may be the pair of `with_precise_factors`.
    factors: list[Any]

    def __repr__(self) -> str:
        return f"Network({len(self.arrays)} tensors, output={self.structure.output})"

    @property
    def shape(self) -> tuple[int | None, ...]:
        """Of the result. None stands for a label that no tensor has."""
        return tuple(map(self.structure.sizes.get, self.structure.output))

    def entries(self) -> dict[str, Any]:
        """The arrays of its .npz file, by name."""
        has_pair = any(map(np.ndim, self.factors[-1:]))
        text = np.frombuffer(self.structure.to_json(len(self.factors), has_pair), dtype=np.uint8)
        values: list[Any] = [*map(_without_empty_axes, self.arrays), *self.factors]
        tensors = {f"t{number}": value for number, value in enumerate(values)}
        return {"network": text, **tensors}

    def write(self, file: IO[bytes]) -> None:
        """Writes the .npz file that the `harrow` command and the HTTP API take."""
        write_npz(file, self.entries())


def in_doubles_only(network: Network) -> Network:
    """Unlike the option `precision`, this is understood by a cluster of any release."""
    structure = copy.copy(network.structure)
    structure.doubles_only = True
    return replace(network, structure=structure)


def with_precise_factors(network: Network) -> Network:
    """For a job that keeps its low parts. One more tensor, whose two entries are summed, undoes
    the rounding of the power of ten."""
    if (exponent := network.structure.exponent) in _EXACT_POWERS_OF_TEN:
        return network
    # They come first. A network from an older pickle may have rounded them differently.
    factors = network.factors[: len(factors_of_power_of_ten(exponent))]
    correction = np.array([1, float(_WIDE_ENOUGH.subtract(_still_lacking(exponent, factors), 1))])
    return replace(network, factors=[*network.factors, correction])


def with_exponent(network: Network, exponent: Any) -> Network:
    """For one that has no factors yet: times quimb's power of ten."""
    structure = copy.copy(network.structure)
    structure.exponent = real_exponent(exponent)
    return Network(structure, network.arrays, factors_of_power_of_ten(structure.exponent))


def as_network(
    arrays: Any,
    inputs: Iterable[Labels] | None,
    output: Labels | None,
    optimize: Any = None,
    environments: bool | None = False,
    read: Callable[[Any, int], np.ndarray] | None = None,
) -> Network:
    """From arrays with their labels, or from a quimb TensorNetwork.

    If `optimize` is a cotengra tree, it supplies whichever of `inputs` and `output` is missing.
    With `environments`, no sign of fermions is multiplied into a tensor of the user's.
    `read` takes the place of `as_doubles`, and gets each array with its number.
    """
    if isinstance(arrays, Network):
        if inputs is not None or output is not None:
            raise TypeError("a Network has its own `inputs` and `output`")
        return arrays
    exponent, tags, from_quimb = 0.0, [], is_from_quimb(arrays)
    if from_quimb:
        if inputs is not None:
            raise TypeError("a quimb network has its own `inputs`; name open indices by `output=`")
        arrays = arrays.as_network()
        exponent = real_exponent(arrays.exponent)
        inputs = [tensor.inds for tensor in arrays.tensors]
        tags = [tensor.tags for tensor in arrays.tensors]
        arrays = [tensor.data for tensor in arrays.tensors]
    elif inputs is None and is_tree(optimize):
        inputs = optimize.inputs
    elif inputs is None:
        raise TypeError("give arrays with `inputs`, a quimb TensorNetwork or an amplitude_network")

    arrays, inputs = list(arrays), [tuple(labels) for labels in inputs]
    if len(arrays) != (given := len(inputs)):
        raise Refused(f"there are {len(arrays)} arrays, but labels for {given}")
    if output is None and is_tree(optimize):
        output = output_from_tree(optimize, inputs, from_quimb)
    if any(is_symmray(array) for array in arrays if type(array) is not np.ndarray):
        for number, array in enumerate(arrays):
            _refuse_errors(array, f"tensor {number}")
        output = Structure(inputs, output, {}).output
        unchanged = given if environments else 0
        tensors = plain_network(arrays, inputs, output, tags or [()] * given, unchanged)
        if environments:
            tensors = in_own_shapes(arrays, inputs, tensors)
        arrays, signed = map(list, zip(*tensors, strict=True))
    else:
        signed = inputs
    read = read or (lambda array, number: as_doubles(array, f"tensor {number}"))
    arrays = [read(array, number) for number, array in enumerate(arrays)]
    structure = Structure(signed, output, _sizes(arrays, signed), inputs)
    if signed is not inputs:  # An open index that only signs have spread runs over no problems.
        spread = set(Structure(inputs, None, {}).output) - set(Structure(signed, None, {}).output)
        structure.joint = [label for label in structure.output if label in spread]
    network = Network(structure, arrays, [])
    return with_exponent(network, exponent) if exponent else network


def as_structure(
    inputs: Any, output: Labels | None, sizes: Mapping[Hashable, int] | None
) -> Structure:
    """From labels with their sizes, or a Network."""
    if sizes is not None:
        return Structure(inputs, output, sizes)
    if isinstance(inputs, Network):
        return as_network(inputs, None, output).structure
    raise TypeError(
        "give arrays with their labels, labels with `size_dict`, a quimb TensorNetwork "
        "or an amplitude_network"
    )


def is_from_quimb(network: Any) -> bool:
    """Whether it is a TensorNetwork or a single Tensor."""
    return hasattr(network, "as_network")


def is_tree(optimize: Any) -> bool:
    """Whether it is a cotengra ContractionTree."""
    return hasattr(optimize, "get_ssa_path")


def labels_from_tree(tree: Any, labels: Iterable[Hashable], inputs: Sequence[Labels]) -> Labels:
    """Ours for the tree's `labels`. cotengra may have renamed them, so they match by position.

    If the tree was made for another order of the axes, these are other indices than it meant.
    """
    if list(map(len, tree.inputs)) != list(map(len, inputs)):
        raise Refused("the contraction tree was made for another network")
    ours = dict(zip(itertools.chain(*tree.inputs), itertools.chain(*inputs), strict=True))
    return [ours[label] for label in labels]


def output_from_tree(tree: Any, inputs: Sequence[Labels], from_quimb: bool) -> Labels | None:
    """It refuses to guess. quimb moves a tensor's axes freely, so their positions prove little."""
    output = labels_from_tree(tree, tree.output, inputs)
    theirs, ours = list(itertools.chain(*tree.inputs)), list(itertools.chain(*inputs))
    is_renaming = len(set(zip(theirs, ours, strict=True))) == len(set(theirs)) == len(set(ours))
    # The same labels in other places are either moved axes and tensors, or a renaming.
    if all(map(operator.eq, dict.fromkeys(theirs), string.ascii_letters)):  # As cotengra renames.
        has_our_labels = list(map(Counter, tree.inputs)) == list(map(Counter, inputs))
    else:
        has_our_labels = set(tree.output) <= set(ours)
    is_clear = is_renaming and not (has_our_labels and list(output) != list(tree.output))
    outer = Structure(tree.inputs, None, {}).output
    if from_quimb and not is_clear and tuple(tree.output) == outer:
        return None  # It asked for nothing but the outer indices, in their usual order.
    if not is_clear or (
        from_quimb and set(tree.output) != set(outer) and _parts_twins(output, inputs)
    ):
        raise Refused(
            "the contraction tree does not show which indices of this network are open, and in "
            "what order, since its labels lie on other axes, or may do so; give `output=`"
        )
    return output


def _parts_twins(output: Labels, inputs: Sequence[Labels]) -> bool:
    """Whether an open and a summed index lie on just the same tensors."""
    holders: dict[Hashable, tuple[int, ...]] = {}
    for number, labels in enumerate(inputs):
        for label in labels:
            holders[label] = (*holders.get(label, ()), number)
    of_open = {holders.pop(label) for label in set(output)}
    return not of_open.isdisjoint(holders.values())


def as_doubles(values: ArrayLike, what: str) -> np.ndarray:
    """In a type that the engine reads. No check would cover a rounding here, so that is refused."""
    if type(values) is np.ndarray and values.dtype.type in _TYPES_READ_BY_ENGINE:
        return values
    if is_symmray(values):
        raise Refused(
            f"{what} is a symmray array, where only a plain one will do. Beware that `to_dense()` "
            "sorts the states by charge, and drops the signs that fermions have between tensors"
        )
    _refuse_errors(values, what)
    try:
        if has_masked_entries(values):
            raise ValueError("some entries are masked")
        array = np.asarray(values)
        if isinstance(values, list | tuple) and np.any(abs(array) >= _LARGEST_EXACT_INTEGER):
            array = np.asarray(values, object)  # numpy rounds integers that stand beside floats.
        if array.dtype.type in _TYPES_READ_BY_ENGINE:
            return array
        with np.errstate(all="ignore"):
            doubles = array.astype(complex)
    except (TypeError, ValueError, OverflowError, RecursionError) as error:
        raise Refused(f"{what} is not an array of numbers that doubles hold: {error}") from None
    if (changed := _changed_entries(array, doubles)).size:
        raise Refused(
            f"{what} has the entry {changed[0]!s:.40}, which no double holds; if rounding it is "
            "harmless, convert the array with `astype`, after dividing out any extreme scale"
        )
    return doubles


def _refuse_errors(values: Any, what: str) -> None:
    try:
        has_error = any(one.error_estimate for one in instances_in(values, Numbers))
    except RecursionError:  # It is no array, and is refused for that.
        return
    if has_error:
        raise Refused(
            f"{what} is a Result, or holds one, whose error this call cannot carry. Operators "
            "can, and so can `contract` and `einsum` of plain tensors; or give its `.value` to "
            "count it as exact"
        )


def _changed_entries(array: np.ndarray, doubles: np.ndarray) -> np.ndarray:
    """Those that are not numbers are left for the engine to name."""
    if array.dtype.kind in "iu":
        large = abs(doubles) >= _LARGEST_EXACT_INTEGER
        array, doubles = array[large].astype(object), doubles[large]
    if array.dtype == object:  # Python compares exactly, where numpy would round first.
        entries = (one.item() if isinstance(one, np.integer) else one for one in array.flat)
        pairs = zip(entries, doubles.ravel().tolist(), strict=True)
        return np.array([one for one, near in pairs if one != near and near == near], object)
    return array[(array != doubles) & ~np.isnan(doubles)]


def _sizes(arrays: list[np.ndarray], inputs: Sequence[Labels]) -> dict[Hashable, int]:
    sizes: dict[Hashable, int] = {}
    for number, (array, labels) in enumerate(zip(arrays, inputs, strict=True)):
        if array.ndim != len(labels):
            raise Refused(f"tensor {number} has shape {array.shape}, but labels {labels}")
        for label, size in zip(labels, array.shape, strict=True):
            earlier = sizes.setdefault(label, size)
            if size != earlier and 0 in (size, earlier):  # The engine never sees a size of 0.
                raise Refused(f"tensor {number} has size {size} for {label!r}, not {earlier}")
    return sizes


def _without_empty_axes(array: np.ndarray) -> np.ndarray:
    """The engine takes no axis of size 0. A sum of no terms is the same as a sum of one zero."""
    return array if array.size else np.zeros([size or 1 for size in array.shape], array.dtype)


def _distinct_names(labels: Iterable[Hashable]) -> dict[Hashable, str]:
    """Close to the labels, so that the engine's messages name them; but 7 is not "7"."""
    names = {label: str(label) for label in dict.fromkeys(labels)}
    if len(taken := set(names.values())) == len(names) and "".join(taken).isascii():
        return names
    taken.clear()
    for label in names:
        name = str(label).encode(errors="backslashreplace").decode()
        while name in taken:
            name += "'"
        taken.add(name)
        names[label] = name
    return names


def real_exponent(exponent: Any) -> float:
    """`float` would drop the imaginary part of one of numpy's numbers."""
    if (number := complex(exponent)).imag:
        raise Refused(f"the network's exponent is {number}; multiply a tensor by its phase instead")
    return number.real


def rounded_powers_of_ten(exponent: float) -> list[float]:
    """Doubles whose product is 10**exponent, but for the rounding of each."""
    if not np.isfinite(exponent):
        raise Refused(f"the network's exponent is {exponent}")
    count, rest = divmod(abs(exponent), _LARGEST_POWER_OF_TEN)
    powers = [_LARGEST_POWER_OF_TEN] * int(count) + [rest]
    return [10.0 ** (power if exponent > 0 else -power) for power in powers if power]


def factors_of_power_of_ten(exponent: float) -> list[float]:
    """Their product has only one rounding, which a wide result's estimate allows for."""
    factors = rounded_powers_of_ten(exponent)
    if len(factors) > 1:
        factors[-1] = float(_still_lacking(exponent, factors[:-1]))
    return factors


def _still_lacking(exponent: float, factors: list[float]) -> decimal.Decimal:
    """10**exponent over their product."""
    ratio = _WIDE_ENOUGH.power(10, decimal.Decimal.from_float(exponent))
    for factor, count in Counter(factors).items():
        power = _WIDE_ENOUGH.power(decimal.Decimal.from_float(factor), count)
        ratio = _WIDE_ENOUGH.divide(ratio, power)
    return ratio
