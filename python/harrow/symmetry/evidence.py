"""What a state's blocks show of whether symmray has dropped charges from its sites."""

import functools
from collections.abc import Hashable
from typing import Any

from .arrays import has_charges, sector_sizes
from .sites import Evidence, Sizes


def evidence_of(state: Any, example: Any) -> Evidence:
    """Of a quimb state whose arrays are in blocks, and like `example`. Those are read on demand."""

    def array_and_axis(site: Hashable) -> tuple[Any, int]:
        label = state.site_ind(site)
        tensor = state.tensor_map[next(iter(state.ind_map[label]))]
        return tensor.data, tensor.inds.index(label)

    @functools.cache
    def ends_agree() -> bool:
        seen: dict[Hashable, Sizes] = {}
        return all(
            seen.setdefault(label, dict(sizes)) == sizes
            for tensor in state.tensors
            if has_charges(tensor.data)
            for label, sizes in zip(tensor.inds, sector_sizes(tensor.data), strict=True)
        )

    def is_as_built(site: Hashable) -> bool:
        """A product drops the unused charges of all indices, and a split's new bond has none.

        So neither has made an array that has some on each of its bonds.
        """
        array, own = array_and_axis(site)
        unused = [
            sizes.keys() - {sector[axis] for sector in array.blocks}
            for axis, sizes in enumerate(sector_sizes(array))
            if axis != own
        ]
        return bool(unused) and all(unused) and _has_every_block(array) and ends_agree()

    def has_room_for(site: Hashable, charge: Any) -> bool:
        """If so, only an operator can have taken that charge from the site."""
        array, own = array_and_axis(site)
        if not has_charges(array) or not _has_every_block(array):
            return False
        indices = list(array.indices)
        indices[own] = indices[own].copy_with(chargemap={charge: 1})
        return any(array.copy_with(indices=tuple(indices), blocks={}).gen_valid_sectors())

    modulus = example.symmetry.charge_modulus or 0
    return Evidence(modulus, bool(example.fermionic), is_as_built, has_room_for)


def _has_every_block(array: Any) -> bool:
    return all(sector in array.blocks for sector in array.gen_valid_sectors())
