"""The basis by which a site's states are numbered, although symmray drops the charges it lacks."""

import itertools
from collections.abc import Hashable, Iterable, Mapping
from typing import Any

import numpy as np

from ..errors import Refused

Sizes = dict[Any, int]  # By charge.
_Sectors = frozenset[tuple[Any, int]]  # Charges with their sizes.


def whole_bases(listed: Mapping[Hashable, Sizes]) -> dict[Hashable, Sizes]:
    """By site. One that lists only some of another's sectors has lost the rest.

    Raises Refused where the sites do not show what that one had.
    """
    own = {site: frozenset(sizes.items()) for site, sizes in listed.items()}
    distinct = set(own.values())
    if all(len(one) <= 1 for one in distinct):  # Each site's charge is fixed.
        together = frozenset().union(*distinct)
        kinds = [together] if _fit(together) and _count_from_zero(together) else []
    else:
        kinds = [one for one in distinct if not any(one < other for other in distinct)]
    found = {sectors: _kind_of(sectors, kinds) for sectors in distinct}
    for site, sectors in own.items():
        if sectors and not found[sectors]:
            raise Refused(
                f"the states of site {site!r} cannot be numbered: its index lists only the charges "
                f"{sorted(listed[site])}, since symmray drops unused ones, and the other sites do "
                "not show which it had; list all of them on each site's index (docs/symmetry.md)"
            )
    return {site: dict(found[sectors]) for site, sectors in own.items()}


def _kind_of(sectors: _Sectors, kinds: list[_Sectors]) -> _Sectors:
    """Empty if it is in doubt."""
    around = [kind for kind in kinds if sectors <= kind]
    if not around:
        return frozenset()
    kind = min(around, key=lambda one: (len(one), sorted(one)))
    is_reduced = sectors != kind or len(kind) == 1
    if is_reduced and not (_count_from_zero(kind) or _are_balanced(kind)):
        return frozenset()
    # Two kinds that overlap may both be what is left of a third.
    rivals = (kind | other for other in kinds if kind & other and _fit(kind | other))
    is_clear = all(_numbers(sectors, rival) == _numbers(sectors, kind) for rival in rivals)
    return kind if is_clear else frozenset()


def _fit(sectors: _Sectors) -> bool:
    """Whether no charge has two sizes."""
    return len(dict(sectors)) == len(sectors)


def _numbers(sectors: _Sectors, basis: _Sectors) -> list[int]:
    """Of each sector's first state."""
    return [sum(size for other, size in basis if other < charge) for charge, _ in sorted(sectors)]


def _charges(sectors: Iterable[tuple[Any, int]]) -> list[tuple[int, ...]]:
    return sorted(tuple(np.ravel(charge).tolist()) for charge, _ in sectors)


def _count_from_zero(sectors: _Sectors) -> bool:
    """Whether they are the first few of all numbers of particles."""
    charges = _charges(sectors)
    counts = (range(max(1, *column) + 1) for column in zip(*charges, strict=True))
    return charges == list(itertools.islice(itertools.product(*counts), len(charges)))


def _are_balanced(sectors: _Sectors) -> bool:
    """Whether each has its opposite, as the charges of a spin do."""
    charges = _charges(sectors)
    return charges == sorted(tuple(-part for part in charge) for charge in charges)
