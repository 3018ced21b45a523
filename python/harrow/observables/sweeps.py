"""Packs groups of sites into few jobs, each of which gives its groups' density matrices.

Put an identity between the ket and the bra of some sites, and the norm stays as it is. The
environment of that identity is those sites' reduced density matrix. So one job gives the matrices
of any number of groups, provided that no two overlap: all single sites take one job, all bonds of a
square lattice take four, and its diagonals four more. So do its plaquettes, which hold both kinds.

Many identities that join distant sites would make the network wider. Pairs of those are grouped by
their first site instead. Its ket's and its bra's index are then left on the identity of each
partner, which costs the square of its dimension however many partners there are. That does not hold
for fermions, whose signs depend on the partner: each distant pair of those takes a job.
"""

import itertools
from collections import Counter
from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field
from typing import Any

from .lattice import Lattice
from .states import Sites

Neighbours = Mapping[Hashable, set[Hashable]]

# In bonds. It covers the third neighbours of a honeycomb and a knight's move on a square lattice.
SHORT_RANGE = 3


@dataclass
class Sweep:
    """One job, which gives the density matrix of each group, joined by `anchor` if it has one."""

    groups: list[Sites] = field(default_factory=list)
    anchor: Sites = ()  # One site, or none.


def plan_sweeps(
    wanted: list[Sites], neighbours: Neighbours, *, anchors: bool, plaquettes: bool = False
) -> tuple[list[Sweep], list[Sweep]]:
    """The plan with the fewest jobs, and the narrowest, which packs only groups of neighbours.

    With `plaquettes`, a group that spans one may grow to all of it.
    """
    lattice = Lattice(tuple(neighbours), neighbours)
    ordered = _in_order(wanted, lattice)
    narrow, packed = (_pack(ordered, neighbours, reach, anchors) for reach in (1, SHORT_RANGE))
    if plaquettes:
        grown = [lattice.plaquette_around(sites) or sites for sites in wanted]
        if grown != wanted:
            whole = _pack(_in_order(grown, lattice), neighbours, SHORT_RANGE, anchors)
            packed = min(whole, packed, key=len)
    return min(narrow, packed, key=len), narrow


def are_within(reach: int, sites: Sites, neighbours: Neighbours) -> bool:
    """Whether paths of up to `reach` bonds join them all."""
    reached, rest = {sites[0]}, set(sites[1:])
    while reached and rest:
        for _ in range(reach):
            reached = reached.union(*(neighbours[site] for site in reached))
        reached, rest = reached & rest, rest - reached
    return not rest


def _in_order(groups: list[Sites], lattice: Lattice) -> list[tuple[Any, Sites]]:
    return sorted(((lattice.place_of(sites), sites) for sites in groups), key=lambda one: one[0])


def _pack(
    ordered: list[tuple[Any, Sites]], neighbours: Neighbours, reach: int, anchors: bool
) -> list[Sweep]:
    """Groups share a sweep only if they are parallel: a ragged pattern widens the network."""
    near: list[tuple[Sweep, set[Hashable], Any]] = []  # With the sites taken, and their shape.
    far: dict[Hashable, Sweep] = {}
    covered: set[frozenset[Hashable]] = set()
    uses = Counter(site for _, sites in ordered for site in sites)
    for (shape, _), sites in ordered:
        if frozenset(sites) in covered:
            continue
        covered |= {frozenset(sites), *(frozenset([site]) for site in sites)}
        covered.update(map(frozenset, itertools.combinations(sites, 2)))
        if are_within(reach, sites, neighbours):
            fitting = (one for one in near if len(sites) == 1 or one[2] == shape)
            place = next((one for one in fitting if one[1].isdisjoint(sites)), None)
            if place is None:
                near.append(place := (Sweep(), set(), shape))
            place[0].groups.append(sites)
            place[1].update(sites)
        elif len(sites) == 2 and anchors:
            anchor, partner = sorted(sites, key=uses.__getitem__, reverse=True)
            far.setdefault(anchor, Sweep(anchor=(anchor,))).groups.append((partner,))
        else:
            far[frozenset(sites)] = Sweep([sites])
    return [sweep for sweep, *_ in near] + list(far.values())
