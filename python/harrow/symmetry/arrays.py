"""Reads symmray's block-sparse arrays, checks that their charges fit, and makes them dense."""

from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import Refused

Array = NDArray[Any]
Labels = Sequence[Hashable]
Places = list[tuple[Any, ...] | None]  # By block: its slices of the dense array, if it is there.


@dataclass
class Basis:
    """The states of an index. They are sorted by charge, as `to_dense()` sorts them."""

    sizes: dict[Any, int]  # By charge.
    symmetry: Any = None  # None if only vectors of weights have the index.

    def __len__(self) -> int:
        return sum(self.sizes.values())

    def spans(self) -> dict[Any, slice]:
        spans, end = {}, 0
        for charge, size in sorted(self.sizes.items()):
            spans[charge] = slice(end, end + size)
            end += size
        return spans

    def charges(self) -> list[Any]:
        """By state."""
        return [charge for charge, size in sorted(self.sizes.items()) for _ in range(size)]

    def parities(self) -> Array:
        charges = sorted(self.sizes)
        odd = np.array([self.symmetry.parity(charge) for charge in charges], bool)
        return odd.repeat([self.sizes[charge] for charge in charges])


def is_symmray(array: Any) -> bool:
    return any(str(kind.__module__).startswith("symmray.") for kind in type(array).__mro__)


def has_charges(array: Any) -> bool:
    """False for a vector of bond weights, which is only cut into sectors."""
    return is_symmray(array) and hasattr(array, "duals")


def is_fermionic(array: Any) -> bool:
    return has_charges(array) and bool(array.fermionic)


def in_blocks(array: Any) -> Any:
    """From any of symmray's layouts to the one that is a dictionary of blocks."""
    for method in ("to_blocksparse", "to_blockvector"):
        if is_symmray(array) and hasattr(array, method):
            return getattr(array, method)()
    return array


def find_bases(arrays: Sequence[Any], inputs: Sequence[Labels]) -> dict[Hashable, Basis]:
    """Of the indices of symmray's arrays. Each has every charge that any of its tensors lists."""
    bases: dict[Hashable, Basis] = {}
    ends: dict[Hashable, dict[bool, int]] = {}  # By index and direction: the tensor.
    first = next((number for number, one in enumerate(arrays) if has_charges(one)), 0)
    for number, (array, labels) in enumerate(zip(arrays, inputs, strict=True)):
        if not is_symmray(array):
            continue
        if array.ndim != len(labels):
            raise Refused(f"tensor {number} has shape {array.shape}, but labels {labels}")
        for label, sizes in zip(labels, sector_sizes(array), strict=True):
            known = bases.setdefault(label, Basis({})).sizes
            for charge, size in sizes.items():
                if known.setdefault(charge, size) != size:
                    raise Refused(
                        f"tensor {number} has {size} states of charge {charge} on {label!r}, but "
                        f"an earlier tensor has {known[charge]}"
                    )
        if not has_charges(array):
            continue
        if kind_of(array) != kind_of(arrays[first]):
            raise Refused(
                f"tensor {number} is {kind_of(array)}, but tensor {first} is "
                f"{kind_of(arrays[first])}"
            )
        for label, dual in zip(labels, array.duals, strict=True):
            bases[label].symmetry = array.symmetry
            if dual in ends.setdefault(label, {}):
                raise Refused(
                    f"tensor {number} and tensor {ends[label][dual]} both have dual={dual} on "
                    f"{label!r}; a bond has two ends, of which one is dual"
                )
            ends[label][dual] = number
    for number, (array, labels) in enumerate(zip(arrays, inputs, strict=True)):
        if not is_symmray(array) and (shared := [label for label in labels if label in bases]):
            raise Refused(
                f"tensor {number} is a plain array, so the charges of its index {shared[0]!r} are "
                "undefined; make it with `symmray.utils.from_dense`. Do not call `to_dense()` on "
                "the others, which would drop the signs of fermions"
            )
    return bases


def kind_of(array: Any) -> str:
    return f"{'fermionic' if array.fermionic else 'abelian'} {type(array.symmetry).__name__}"


def sector_sizes(array: Any) -> list[Mapping[Any, int]]:
    """By axis and charge."""
    if has_charges(array):
        return [index.chargemap for index in array.indices]
    return [{charge: len(block) for charge, block in array.blocks.items()}]


def own_states(array: Any, bases: Sequence[Basis]) -> list[Array]:
    """By axis: where in that basis the states of its `to_dense()` are."""
    return [
        np.flatnonzero([charge in sizes for charge in basis.charges()])
        for sizes, basis in zip(sector_sizes(array), bases, strict=True)
    ]


def dense(
    array: Any, bases: Sequence[Basis], what: str, known: dict[Hashable, Places] | None = None
) -> Array:
    """With one basis for each axis. Blocks of charges that those lack are left out.

    The tensors of a lattice have few structures, which `known` remembers from call to call.
    """
    if is_fermionic(array):
        array = array.phase_sync()
    blocks = {key: np.asarray(block) for key, block in array.blocks.items()}
    entries = np.zeros(
        [len(basis) for basis in bases],
        np.result_type(*({block.dtype for block in blocks.values()} or [float])),
    )
    structure = (
        (array.symmetry, array.charge, array.duals) if has_charges(array) else None,
        tuple(tuple(own.items()) for own in (*sector_sizes(array), *(one.sizes for one in bases))),
        tuple((key, block.shape) for key, block in blocks.items()),
    )
    known = {} if known is None else known
    if (places := known.get(structure)) is None:
        places = known[structure] = _places_of_blocks(array, bases, what)
    for place, block in zip(places, blocks.values(), strict=True):
        if place is not None:
            entries[place] = block
    return entries


def in_own_basis(array: Any, what: str) -> Array:
    array = in_blocks(array)
    return dense(array, [Basis(dict(sizes)) for sizes in sector_sizes(array)], what)


def _places_of_blocks(array: Any, bases: Sequence[Basis], what: str) -> Places:
    spans, sizes = [basis.spans() for basis in bases], sector_sizes(array)
    charged = has_charges(array)
    places: Places = []
    for key, block in array.blocks.items():
        sector, shape = key if charged else (key,), tuple(np.shape(block))
        if charged and not array.is_valid_sector(sector):
            raise Refused(f"{what} has charge {array.charge}, which forbids its block {sector}")
        if shape != tuple(own.get(q) for own, q in zip(sizes, sector, strict=True)):
            raise Refused(f"{what} has a block {sector} of shape {shape}, unlike its indices")
        place = tuple(own.get(charge) for own, charge in zip(spans, sector, strict=True))
        places.append(None if None in place else place)
    return places
