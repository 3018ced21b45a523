"""Where groups of sites lie, if the sites are named by whole coordinates.

A lattice is swept along its longest side, one layer after another. A group that spans k layers
makes the sweep take those together, and so groups that share a job must not stagger.
"""

import itertools
from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from ..symmetry.drawing import by_layers
from .states import Sites


class Lattice:
    def __init__(self, sites: Sites, neighbours: Mapping[Hashable, set[Hashable]] | None = None):
        points: list[Any] = [site if isinstance(site, tuple) else (site,) for site in sites]
        are_whole = all(
            isinstance(number, int | np.integer) for point in points for number in point
        )
        # With the coordinate along the longest side first.
        self._points: dict[Hashable, list[int]] = {site: [0] for site in sites}
        if have_places := are_whole and len(set(map(len, points))) == 1:
            axes = np.argsort(-np.ptp(points, axis=0), kind="stable")
            self._points = dict(zip(sites, np.array(points)[:, axes].tolist(), strict=True))
        self._are_only_numbered = bool(neighbours) and (
            not have_places or _are_only_numbered(self._points, neighbours or {})
        )
        if neighbours and self._are_only_numbered:  # Number them along a sweep instead.
            old = {site: (*point, n) for n, (site, point) in enumerate(self._points.items())}
            graph = {old[site]: {old[one] for one in near} for site, near in neighbours.items()}
            turns = {point: turn for turn, point in enumerate(by_layers(graph))}
            self._points = {site: [turns[point]] for site, point in old.items()}
        self._sites = {tuple(point): site for site, point in self._points.items()}

    def plaquette_around(self, sites: Sites) -> Sites | None:
        """The square of four sites that they span, if there is one."""
        spans = [
            sorted(set(axis)) for axis in zip(*map(self._points.__getitem__, sites), strict=True)
        ]
        if [span[-1] - span[0] for span in spans if len(span) > 1] != [1, 1]:
            return None
        corners = [self._sites.get(point) for point in itertools.product(*spans)]
        return None if None in corners else tuple(corners)

    def snake(self) -> list[Hashable]:
        """All the sites, layer by layer, turning round at the end of each."""

        def turn(site: Hashable) -> list[int]:
            point = self._points[site]
            return [-one if sum(point[:axis]) % 2 else one for axis, one in enumerate(point)]

        return sorted(self._points, key=turn)

    def first_layer(self, sites: Sites) -> int:
        return min(self._points[site][0] for site in sites)

    def place_of(self, sites: Sites) -> tuple[Any, Any]:
        """A kind and a position. Groups of one kind are parallel, and fill bands of whole layers.

        Sorted by this, large groups come first.
        """
        points = sorted(self._points[site] for site in sites)
        if self._are_only_numbered:
            return (-len(sites),), points
        offsets = tuple(a - b for point in points for a, b in zip(point, points[0], strict=True))
        first, last = points[0][0], points[-1][0]
        return (-len(sites), offsets, first % (last - first + 1)), points


def _are_only_numbered(
    points: Mapping[Hashable, list[int]], neighbours: Mapping[Hashable, set[Hashable]]
) -> bool:
    """Whether each site has one number, and those do not make bonds of a few parallel kinds.

    On a lattice that is numbered row by row, a bond's direction fixes its step, but for wrapping.
    """
    if any(len(point) != 1 for point in points.values()):
        return False
    steps = {abs(points[a][0] - points[b][0]) for a, others in neighbours.items() for b in others}
    return len(steps) > max(map(len, neighbours.values()), default=0)
