"""The basis by which a site's states are numbered, although symmray drops the charges it lacks.

An index does not remember what it has dropped. So a site keeps its own charges if those are a whole
basis, and gets those of the other sites if they are plainly a part of one. If they may be either,
and the numbers depend on which, the state is refused.
"""

import itertools
from collections.abc import Callable, Hashable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..errors import Refused

Sizes = dict[Any, int]  # By charge.
_Sectors = frozenset[tuple[Any, int]]  # Charges with their sizes.
_Kinds = dict[_Sectors, list[Hashable]]  # The sites that list each.

_LEAST_SUBLATTICE = 0.3  # Of the sites. A Lieb lattice's smaller one has a third.
_IN_DOUBT: _Sectors = frozenset()
_UP_OR_DOWN: _Sectors = frozenset({((0, 1), 1), ((1, 0), 1)})


@dataclass
class Evidence:
    """What a state's arrays say, besides the charges that its sites list."""

    modulus: int = 0  # Of the charges, or 0 for U(1).
    fermionic: bool = False
    is_as_built: Callable[[Hashable], bool] = lambda site: False
    has_room_for: Callable[[Hashable, Any], bool] = lambda site, charge: False


def whole_bases(listed: Mapping[Hashable, Sizes], evidence: Evidence) -> dict[Hashable, Sizes]:
    """By site. Sites that list the same charges get the same basis."""
    kinds: _Kinds = {}
    for site, sizes in listed.items():
        if sizes:
            kinds.setdefault(frozenset(sizes.items()), []).append(site)
    if _are_staggered(kinds, evidence):
        return dict(listed)
    found = {own: _undisputed_basis(own, kinds, evidence) for own in kinds}
    for own, sites in kinds.items():
        # A single charge may be the work of `select_charge`, which leaves no trace.
        if not found[own] and len(own) > 1 and any(map(evidence.is_as_built, sites)):
            found[own] = own
    bases = dict(listed)
    for own, sites in kinds.items():
        if not (basis := found[own] or _common_basis(own, found, evidence)):
            raise Refused(
                f"the states of site {sites[0]!r} cannot be numbered: its index lists the charges "
                f"{sorted(dict(own))}, but symmray drops unused ones, and it may have had "
                "others; list the same charges on every site's index, and numbers of particles "
                "from 0 on (docs/symmetry.md)"
            )
        bases |= {site: dict(basis) for site in sites}
    return bases


def _undisputed_basis(own: _Sectors, kinds: _Kinds, evidence: Evidence) -> _Sectors:
    """A whole one, if each basis that the state suggests for such a site gives the same numbers."""
    shown, together = [kind for kind in kinds if len(kind) > 1], own.union(*kinds)
    if len(together) > 1 and _fit(together) and np.min(_charges(together)) >= 0:
        shown.append(together)  # Numbers of particles, all of which one kind of site may have had.
    rivals = [own | kind for kind in shown if own & kind and _fit(own | kind)]
    if _begins_its_group(own, evidence.modulus):
        return max([own, *rivals], key=sorted)
    if len(own) > 1:
        rivals = [own, *(one for one in rivals if not _is_smaller_spin(own, one, kinds, evidence))]
        whole = rivals
    else:
        spins = [kind for kind in kinds if _is_spin(kind, evidence.modulus)]
        whole = [one for one in rivals if one in spins or _count_from_zero(one)]
    basis = max(whole, key=sorted, default=_IN_DOUBT)
    is_clear = all(_numbers(own, rival) == _numbers(own, basis) for rival in rivals)
    return basis if basis and is_clear and _is_whole(basis, evidence) else _IN_DOUBT


def _common_basis(own: _Sectors, found: dict[_Sectors, _Sectors], evidence: Evidence) -> _Sectors:
    """One that a site lists whole, if each other has its numbers or is plainly a part of it."""
    basis = own.union(*found)
    if basis == own or basis not in found or not (_count_from_zero(basis) or _are_balanced(basis)):
        return _IN_DOUBT
    for kind, its_basis in found.items():
        if its_basis and _numbers(kind, its_basis) != _numbers(kind, basis):
            return _IN_DOUBT
        if not its_basis and len(kind) > 1 and _may_be_another_site(kind, evidence.modulus):
            return _IN_DOUBT
    return basis


def _may_be_another_site(sectors: _Sectors, modulus: int) -> bool:
    """Whether models have such sites beside larger ones: spins, and hard-core pairs."""
    charges = np.array(_charges(sectors))
    is_pair = len(charges) == 2 and not charges[0].any() and charges[1].sum() == 2
    is_half_integer = abs(charges[0] + charges[-1]).sum() == 1 and charges.shape[1] == 1
    return _is_spin(sectors, modulus) or is_half_integer or is_pair


def _are_staggered(kinds: _Kinds, evidence: Evidence) -> bool:
    """Whether the sites have one basis with several offsets, which their bonds did not impose."""
    shapes, charges = set(), {charge for kind in kinds for charge, _ in kind}
    for kind, sites in kinds.items():
        if min(len(kind), len(sites), len(kinds)) < 2 or np.ndim(least := min(kind)[0]):
            return False
        shapes.add(frozenset((charge - least, size) for charge, size in kind))
    overlap = len(charges) < sum(map(len, kinds))
    return (len(shapes) == 1 and overlap) and all(
        any(evidence.has_room_for(site, one) for site in sites for one in charges - set(dict(kind)))
        for kind, sites in kinds.items()
    )


def _begins_its_group(sectors: _Sectors, modulus: int) -> bool:
    """Whether no charge of a finite group could come before or between these."""
    charges = _charges(sectors)
    group = itertools.product(range(modulus), repeat=len(charges[0]))
    return charges == list(itertools.islice(group, len(charges)))


def _is_whole(sectors: _Sectors, evidence: Evidence) -> bool:
    """Fermions that are only up or down may be a Hubbard state after a Gutzwiller projection."""
    if sectors == _UP_OR_DOWN:
        return not evidence.fermionic
    is_partial = _skips_an_occupation(sectors) or _is_upper_part_of_a_spin(sectors)
    return _is_spin(sectors, evidence.modulus) or not is_partial


def _is_upper_part_of_a_spin(sectors: _Sectors) -> bool:
    """Whether they read as twice its Sz, and reach further up than down."""
    charges = np.array(_charges(sectors))
    is_doubled = charges.shape[1] == 1 and not np.any(np.diff(charges, axis=0) % 2)
    return bool(is_doubled and charges.max() > -charges.min())


def _skips_an_occupation(sectors: _Sectors) -> bool:
    """Whether they read as numbers of particles, of which all sites may have dropped one."""
    charges = np.array(_charges(sectors))
    if charges.min() < 0:
        return False
    if charges.max() <= 1:
        return not _count_from_zero(sectors)
    steps = charges[1:, None] - charges  # One particle may raise several numbers, as in (N, N_up).
    follows_another = ((steps.min(2) >= 0) & (steps.max(2) == 1)).any(1)
    return bool(charges[0].any() or not follows_another.all())


def _is_smaller_spin(own: _Sectors, larger: _Sectors, kinds: _Kinds, evidence: Evidence) -> bool:
    """Whether it is that of a sublattice, whose bonds would allow the larger one's charges."""
    sites, between = kinds[own], {one for one in larger if min(own) <= one <= max(own)}
    is_sublattice = len(sites) > 1 and len(sites) >= _LEAST_SUBLATTICE * sum(
        map(len, kinds.values())
    )
    return (between == own and _are_balanced(own) and is_sublattice) and any(
        evidence.has_room_for(site, charge) for site in sites for charge, _ in larger - own
    )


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


def _is_spin(sectors: _Sectors, modulus: int) -> bool:
    """In Z4, 3 stands for -1. But all of a group's charges save one are more likely a clock's."""
    charges = np.array(_charges(sectors))
    if len(charges) + 1 < modulus:
        charges -= modulus * (2 * charges > modulus)
    return sectors == _UP_OR_DOWN or _are_balanced((charge, 1) for charge in charges)


def _are_balanced(sectors: Iterable[tuple[Any, int]]) -> bool:
    """Whether each has its opposite, as the charges of a spin do."""
    charges = _charges(sectors)
    return charges == sorted(tuple(-part for part in charge) for charge in charges)
