"""The basis by which a site's states are numbered, although symmray drops the charges it lacks."""

import itertools
from collections.abc import Hashable, Iterable, Mapping
from typing import Any

import numpy as np

from ..errors import Refused

Sizes = dict[Any, int]  # By charge.
_Sectors = frozenset[tuple[Any, int]]  # Charges with their sizes.


def whole_bases(listed: Mapping[Hashable, Sizes]) -> dict[Hashable, Sizes]:
    """By site. One with a single charge has lost the rest, which the other sites may show.

    Any other keeps its numbers. Raises Refused where those depend on whether it has lost some.
    """
    own = {site: frozenset(sizes.items()) for site, sizes in listed.items()}
    distinct = set(own.values())
    kinds, together = [one for one in distinct if len(one) > 1], frozenset().union(*distinct)
    if len(together) > 1 and _fit(together) and np.min(_charges(together)) >= 0:
        kinds.append(together)  # Numbers of particles, all of which one kind of site may have had.
    found = {sectors: _basis_of(sectors, kinds) for sectors in distinct}
    for site, sectors in own.items():
        if sectors and not found[sectors]:
            raise Refused(
                f"the states of site {site!r} cannot be numbered: its index lists the charges "
                f"{sorted(listed[site])}, but symmray drops unused ones, and it may have had "
                "others; list the same charges on every site's index, and numbers of particles "
                "from 0 on (docs/symmetry.md)"
            )
    return {site: dict(found[sectors]) for site, sectors in own.items()}


def _basis_of(sectors: _Sectors, kinds: list[_Sectors]) -> _Sectors:
    """Empty if it is in doubt."""
    rivals = [sectors | kind for kind in kinds if sectors & kind and _fit(sectors | kind)]
    if len(sectors) > 1:
        rivals = [sectors, *(one for one in rivals if not _is_smaller_spin(sectors, one))]
        basis = max(rivals, key=sorted)
    else:
        whole = [one for one in rivals if _count_from_zero(one) or _are_balanced(one)]
        basis = max(whole, key=sorted, default=frozenset())
    is_clear = all(_numbers(sectors, rival) == _numbers(sectors, basis) for rival in rivals)
    return basis if is_clear and not _skips_an_occupation(basis) else frozenset()


def _skips_an_occupation(sectors: _Sectors) -> bool:
    """Whether they read as numbers of particles, of which all sites may have dropped one."""
    charges = np.array(_charges(sectors))
    if not sectors or charges.min() < 0:
        return False
    if charges.max() <= 1:
        return not _count_from_zero(sectors)
    steps = charges[1:, None] - charges  # One particle may raise several numbers, as in (N, N_up).
    follows_another = ((steps.min(2) >= 0) & (steps.max(2) == 1)).any(1)
    return bool(charges[0].any() or not follows_another.all())


def _is_smaller_spin(sectors: _Sectors, larger: _Sectors) -> bool:
    between = {one for one in larger if min(sectors) <= one <= max(sectors)}
    return between == sectors and _are_balanced(sectors)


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
