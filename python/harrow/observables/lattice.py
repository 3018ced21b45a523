"""Where groups of sites lie, if the sites are named by whole coordinates.

A lattice is swept along its longest side, one layer after another. A group that spans k layers
makes the sweep take those together, and so groups that share a job must not stagger.
"""

from collections.abc import Hashable
from typing import Any

import numpy as np

from .states import Sites


class Lattice:
    def __init__(self, sites: Sites):
        points: list[Any] = [site if isinstance(site, tuple) else (site,) for site in sites]
        are_whole = all(isinstance(number, int) for point in points for number in point)
        # With the coordinate along the longest side first.
        self._points: dict[Hashable, list[int]] = {site: [0] for site in sites}
        if are_whole and len(set(map(len, points))) == 1:
            axes = np.argsort(-np.ptp(points, axis=0), kind="stable")
            self._points = dict(zip(sites, np.array(points)[:, axes].tolist(), strict=True))

    def first_layer(self, sites: Sites) -> int:
        return min(self._points[site][0] for site in sites)

    def place_of(self, sites: Sites) -> tuple[Any, Any]:
        """A kind and a position. Groups of one kind are parallel, and fill bands of whole layers.

        Sorted by this, large groups come first.
        """
        points = sorted(self._points[site] for site in sites)
        offsets = tuple(a - b for point in points for a, b in zip(point, points[0], strict=True))
        first, last = points[0][0], points[-1][0]
        return (-len(sites), offsets, first % (last - first + 1)), points
