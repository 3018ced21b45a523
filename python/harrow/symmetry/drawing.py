"""Draws a network on the plane, so that few of its bonds cross.

Any drawing gives fermions their right signs. A good one leaves signs only between bonds that are
close together, which cost next to nothing in any order of contraction.
"""

import itertools
import re
from collections import defaultdict
from collections.abc import Collection, Hashable, Sequence
from typing import NamedTuple

from .arrays import Labels

Site = tuple[int, ...]

_SITE_TAG = re.compile(r"I\(?-?\d")  # quimb's: I3, I3,4 or I(3, 4, 'A').
_SITE_WIDTH = 0.25  # Over which a site's tensors are spread. Sites are 1 apart.
_FIRST_LAYERS_TRIED = 24  # All orders of up to four neighbours.


class Place(NamedTuple):
    turn: int  # In the sweep.
    across: float
    site: Site


def draw(
    inputs: Sequence[Labels], tags: Sequence[Collection[Hashable]], marks: Sequence[Hashable]
) -> list[Place]:
    """A place for each tensor: by the coordinates in its site's tag, or else by the graph.

    A ket and its bra have equal `marks`, by which they are kept together if they have no tags.
    """
    holders = defaultdict(list)
    for number, labels in enumerate(inputs):
        for label in labels:
            holders[label].append(number)
    neighbours = [[other for label in labels for other in holders[label]] for labels in inputs]
    tagged = [[_site(tag) for tag in map(str, own) if _SITE_TAG.match(tag)] for own in tags]
    alike = [
        {other for other in near if marks[other] == marks[n]} for n, near in enumerate(neighbours)
    ]
    leaders = [min(own) if len(own) == 2 else number for number, own in enumerate(alike)]
    sites = [
        min(own or [site for other in near for site in tagged[other]] or [(-1 - leader,)])
        for own, near, leader in zip(tagged, neighbours, leaders, strict=True)
    ]
    members: dict[Site, list[int]] = defaultdict(list)
    graph: dict[Site, set[Site]] = defaultdict(set)
    bonds: dict[Site, set[Site]] = {site: set() for site in sites}  # Without those of operators.
    for number, site in enumerate(sites):
        members[site].append(number)
        graph[site].update(sites[other] for other in neighbours[number])
        if tagged[number]:
            bonds[site] |= {sites[other] for other in neighbours[number] if tagged[other]} - {site}
    dimensions = set(map(len, graph))
    is_lattice = len(dimensions) == 1 and dimensions != {1}
    places: dict[int, Place] = {}
    drawn = _by_branches(bonds) or (_by_coordinates(graph) if is_lattice else by_layers(graph))
    for site, across in drawn.items():
        # An operator that has no tag goes between its site's ket and bra.
        own = sorted(members[site], key=lambda number: not tagged[number])
        own[1:] = sorted(own[1:], key=lambda number: bool(tagged[number]))
        for rank, number in enumerate(own):
            within = _SITE_WIDTH * rank / max(len(own) - 1, 1)
            places[number] = Place(len(places), across + within, site)
    return [places[number] for number in range(len(inputs))]


def _site(tag: str) -> Site:
    parts = re.findall(r"(-?\d+)|([A-Za-z])", tag[1:])
    return tuple(int(digits) if digits else ord(letter) for digits, letter in parts)


def _by_coordinates(sites: Collection[Site]) -> dict[Site, float]:
    """In the order of a sweep along the longest axis."""
    extents = [len(set(values)) for values in zip(*sites, strict=True)]
    along = extents.index(max(extents))
    columns = {site: site[:along] + site[along + 1 :] for site in sites}
    ranks = {column: rank for rank, column in enumerate(sorted(set(columns.values())))}
    return {site: ranks[columns[site]] for site in sorted(sites, key=lambda s: (s[along], s))}


def _by_branches(graph: dict[Site, set[Site]]) -> dict[Site, float]:
    """Depth first, if it is a tree that branches. A path in that order follows each bond twice."""
    degrees = list(map(len, graph.values()))
    if sum(degrees) != 2 * (len(graph) - 1) or max(degrees) < 3:
        return {}
    places: dict[Site, float] = {}
    waiting = [min(graph)]
    while waiting:
        if (site := waiting.pop()) not in places:
            places[site] = len(places)
            waiting += sorted(graph[site], reverse=True)
    return places if len(places) == len(graph) else {}


def by_layers(graph: dict[Site, set[Site]]) -> dict[Site, float]:
    """In the order of a breadth-first sweep from a far end of each component."""
    places: dict[Site, float] = {}
    for site in graph:
        if site not in places:
            *_, far_end = _layers_from(site, sorted(graph[site] - {site}), graph).places
            orders = itertools.permutations(sorted(graph[far_end] - {far_end}))
            drawings = (
                _layers_from(far_end, order, graph)
                for order in itertools.islice(orders, _FIRST_LAYERS_TRIED)
            )
            places |= min(drawings, key=lambda drawing: drawing.strain).places
    return places


class _Drawing(NamedTuple):
    places: dict[Site, float]
    strain: float  # How far apart the earlier neighbours of a site are, summed over the sites.


def _layers_from(start: Site, first: Sequence[Site], graph: dict[Site, set[Site]]) -> _Drawing:
    """Each later layer is sorted by the mean place of its sites' neighbours in the layer before.

    A site with neighbours at both ends of that layer closes a ring, and goes to the right end.
    """
    places, strain = {start: 0.0}, 0.0
    means = dict.fromkeys(first, 0.0)
    while layer := sorted(means, key=means.__getitem__):
        left = sum(means.values()) / len(layer) - (len(layer) - 1) / 2
        places |= {site: left + rank for rank, site in enumerate(layer)}
        pulls = defaultdict(list)
        for site in layer:
            for other in sorted(graph[site]):
                if other not in places:
                    pulls[other].append(places[site])
        means = {}
        for site, own in pulls.items():
            near = [pull for pull in own if own[-1] - pull <= len(layer) / 2]
            means[site] = sum(near) / len(near) + (len(near) < len(own)) / 2
            strain += min(own[-1] - own[0], own[0] + len(layer) - near[0])
    return _Drawing(places, strain)
