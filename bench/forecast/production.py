"""The night at production scale: the standard night's families, each about 4,096 times as wide."""

from dataclasses import replace

from ..workloads.chain import Chain
from ..workloads.circuit import Grid
from ..workloads.lattice import Lattice
from ..workloads.standard import NIGHT_TENSORS, Workload, night


def _lattice(kind: str, width: int, *bonds: int) -> Lattice:
    return Lattice(kind, width, NIGHT_TENSORS // (2 * width), bonds)


# In the order of NIGHT_SHAPES. Long jobs reach their 4,000 tensors without padding.
SHAPES = [
    _lattice("square", 19, 2),
    _lattice("square", 18, 2),
    _lattice("square", 18, 2),
    _lattice("cylinder", 17, 2),
    _lattice("honeycomb", 34, 2),
    _lattice("triangular", 9, 2),
    _lattice("square", 17, 2),
    _lattice("square", 16, 2),
    _lattice("square", 11, 3),
    _lattice("square", 10, 3),
    _lattice("square", 7, 5),
    _lattice("square", 6, 6),
    _lattice("square", 14, 2, 3),
    _lattice("square", 11, 2, 3, 5),
    _lattice("honeycomb", 20, 3),
    _lattice("cylinder", 10, 3),
    *[Grid(6, 6, 78)] * 4,
    *[Grid(2, 19, 77)] * 5,
    *[Grid(3, 13, 72)] * 2,
    Grid(4, 9, 78),
    Grid(6, 7, 16),
    Grid(7, 8, 14),
    Grid(8, 8, 13),
    Grid(8, 8, 13),
    Grid(7, 7, 15),
    Grid(7, 7, 14),
    Grid(8, 9, 12),
    Grid(9, 9, 11),
    Chain((32, 64, 128), 3),
    Chain((40, 60, 96), 3),
    Chain((36, 56, 100), 3),
    Chain((40, 60, 80), 3),
]


def production_night(seed: int) -> Workload:
    """With the standard night's owners, arrivals and open indices."""
    standard = night(seed, small=False)
    recipes = [
        replace(recipe, shape=shape, tensors=0)
        for recipe, shape in zip(standard.recipes, SHAPES, strict=True)
    ]
    return replace(standard, recipes=recipes)
