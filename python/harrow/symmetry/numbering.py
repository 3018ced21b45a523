"""The numbers by which a caller names the states of symmray's sites.

The arrays cannot show them: symmray drops the charges that a site does not use, and then also
forgets the order that its index declared. So the caller gives a basis, and the arrays only check
it. Within Harrow, states are always sorted by charge.
"""

import operator
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Set
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..errors import Refused
from .arrays import Array, Basis, has_charges

States = list[tuple[Any, int]]  # Each one's charge, and its offset within that charge.

_MOST_SITES_SHOWN = 12


@dataclass(frozen=True)
class Numbering:
    """Of one site."""

    sizes: dict[Any, int]  # By charge.
    places: Array  # By the caller's number: the state's place once they are sorted.

    def numbers(self, places: Array) -> Array:
        return np.argsort(self.places)[places]


def read_basis(basis: Any, state: Any, listed: Mapping[Hashable, Basis]) -> dict[Any, Numbering]:
    """By site. `listed` has what each site's index lists, all of which the basis must have."""
    if basis is None:
        raise Refused(
            "symmray drops a site's unused charges and forgets its order, so say how the states "
            "are numbered, as (charge, offset) in order. If these, which the arrays list, are all "
            f"of your model's and in your order, add basis={_suggestion(state, listed)}"
        )
    if isinstance(basis, Mapping):
        known = set(state.sites)
        if missing := [site for site in listed if site not in basis]:
            raise Refused(f"`basis` is a dict by site, but lacks the site {missing[0]!r}")
        if strange := [site for site in basis if site not in known]:
            raise Refused(f"`basis` is a dict by site, but the state has no site {strange[0]!r}")
        numberings = {site: _read(basis[site], own.symmetry) for site, own in listed.items()}
    else:
        symmetry = next((own.symmetry for own in listed.values()), None)
        numberings = dict.fromkeys(listed, _read(basis, symmetry))
    for site, own in listed.items():
        for charge, size in own.sizes.items():
            if (given := numberings[site].sizes.get(charge, 0)) != size:
                raise Refused(
                    f"`basis` has {given} states of charge {charge}, but site {site!r} has {size}; "
                    "give (charge, offset) for each state, and a dict by site if the sites differ"
                )
    return numberings


def refuse_basis(basis: Any) -> None:
    """For a circuit, or a state of plain arrays."""
    if basis is not None:
        raise Refused("`basis` is only for a state of symmray's arrays; leave it out")


def declared_order(array: Any, axis: int) -> States | None:
    """The `linearmap` of that index, unless it is sorted as `to_dense()` sorts the states."""
    index = array.indices[axis]
    pairs = map(index.linear_to_charge_and_offset, range(index.size_total))
    states = [_as_state(pair) for pair in pairs]
    return None if states == sorted(states) else states


def require_sorted_output(
    arrays: Iterable[Any], inputs: Iterable[Iterable[Hashable]], output: Set[Hashable]
) -> None:
    """symmray's `isel` follows a declared order and `to_dense()` does not, so both are in use."""
    for number, (array, labels) in enumerate(zip(arrays, inputs, strict=True)):
        for axis, label in enumerate(labels):
            if label in output and has_charges(array) and (order := declared_order(array, axis)):
                raise Refused(
                    f"the open index {label!r} of tensor {number} declares the order {order!r:.80},"
                    " but a result is sorted by charge. For that order use `amplitudes` with "
                    "`basis=`; for the sorted one use `index.copy_with(chargemap=index.chargemap)`"
                )


def _as_state(pair: Any) -> tuple[Any, int]:
    charge, offset = pair
    own = tuple(map(operator.index, charge)) if np.ndim(charge) else operator.index(charge)
    return own, operator.index(offset)


def _read(basis: Any, symmetry: Any) -> Numbering:
    try:
        if isinstance(basis, Set | Mapping):
            raise TypeError
        states = list(map(_as_state, basis))
    except (TypeError, ValueError):
        raise Refused(
            "`basis` must list a site's states in order as (charge, offset), such as "
            f"[(0, 0), (1, 0)], unlike {basis!r:.80}"
        ) from None
    for charge, _ in states if symmetry else ():
        if np.shape(charge) != np.shape(symmetry.combine()) or not symmetry.valid(charge):
            raise Refused(
                f"`basis` lists states as (charge, offset), but {charge} is no charge of "
                f"{type(symmetry).__name__}"
            )
    sizes = dict(Counter(charge for charge, _ in states))
    places = {one: place for place, one in enumerate(_in_sorted_order(sizes))}
    if places.keys() != set(states):
        raise Refused(
            "`basis` must have each state once, with the offsets of each charge counting from 0, "
            f"unlike {states!r:.80}"
        )
    return Numbering(sizes, np.array([places[one] for one in states], np.int64))


def _in_sorted_order(sizes: Mapping[Any, int]) -> States:
    return [_as_state((charge, n)) for charge in sorted(sizes) for n in range(sizes[charge])]


def _suggestion(state: Any, listed: Mapping[Hashable, Basis]) -> str:
    """One list if it fits every site, and else a dict. An order that is declared comes first."""
    shown = {site: _in_sorted_order(own.sizes) for site, own in listed.items()}
    declared = []
    for site in listed:
        label = state.site_ind(site)
        tensor = state.tensor_map[next(iter(state.ind_map[label]))]
        if has_charges(tensor.data):
            order = declared_order(tensor.data, tensor.inds.index(label))
            if order and sorted(order) == shown[site]:
                shown[site] = order
                declared.append(order)
    sizes = {charge: size for own in listed.values() for charge, size in own.sizes.items()}
    common = _in_sorted_order(sizes)
    if declared and sorted(declared[0]) == common:
        common = declared[0]
    if all(own.sizes.items() <= sizes.items() for own in listed.values()) and all(
        order == common for order in declared
    ):
        return repr(common)
    entries = [f"{site!r}: {states}" for site, states in shown.items()]
    more = ", ..." if len(entries) > _MOST_SITES_SHOWN else ""
    return f"{{{', '.join(entries[:_MOST_SITES_SHOWN])}{more}}}"
