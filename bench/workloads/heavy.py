"""Nights at the brief's pressure, for clusters with one node to a host. Their shapes are frozen.

The standard night fits nodes of 64 MiB, so on separate hosts its jobs last seconds and its blocks
are tiny. Here a job's largest tensor is about 8 times a node, all jobs are submitted at once, and
together they need more than the cluster.
"""

import random
from dataclasses import replace

from .circuit import Grid
from .lattice import Lattice
from .physical.night import physical_night
from .physical.wide import WIDE_OPENED, WIDE_SHAPES
from .standard import NIGHT_TENSORS, Recipe, Workload, only

OWNERS = ["lattices"] * 5 + ["circuits"] * 3 + [f"researcher-{number}" for number in range(8)]
FULL_SIZE_OWNERS = (
    ["lattices"] * 14
    + ["circuits"] * 9
    + ["methods"] * 5
    + [f"researcher-{number}" for number in range(20)]
)
# Three nights that are this much longer send five times the bytes of one.
FULL_SIZE_LENGTH = 5 / 3
# The jobs that stay beside the physical states.
KEPT = [
    "d2-plain-b",
    "d2-real-b",
    "d2-disguised",
    "d3-plain",
    "d5-real",
    "mixed",
    "deep-disguised",
    "sliced",
]
# Of the small physical night.
NARROWER_STATES = [
    "ipeps-d4",
    "ground-d3",
    "ground-d2-ising",
    "quench-d3",
    "quench-d2",
    "ising-critical",
    "kicked-chain",
    "trotter-xx",
]


def _random_jobs(length: float, narrower: bool = False) -> list[Recipe]:
    def lattice(kind: str, width: int, rows: int, *bonds: int) -> Lattice:
        width -= narrower * (1 if max(bonds) > 2 else 2)
        return Lattice(kind, width, max(width + 2, round(rows * length)), bonds)

    def grid(cycles: int) -> Grid:
        return Grid(4, 6 if narrower else 7, round(cycles * length))

    return [
        Recipe("d2-plain", lattice("square", 13, 40, 2), plain=True),
        Recipe("d2-plain-b", lattice("square", 13, 30, 2), plain=True, opened=2),
        Recipe("d2-real", lattice("square", 13, 60, 2), plain=True, real=True),
        Recipe("d2-real-b", lattice("square", 13, 40, 2), plain=True, real=True),
        Recipe("d2-disguised", lattice("square", 13, 24, 2)),
        Recipe("d2-cylinder", lattice("cylinder", 12, 30, 2), plain=True),
        Recipe("d3-plain", lattice("square", 8, 24, 3), plain=True),
        Recipe("d3-real", lattice("square", 8, 30, 3), plain=True, real=True, opened=2),
        Recipe("d3-disguised", lattice("square", 8, 14, 3)),
        Recipe("d4-plain", lattice("square", 6, 24, 4), plain=True),
        Recipe("d5-real", lattice("square", 5, 24, 5), plain=True, real=True),
        Recipe("mixed", lattice("square", 10, 20, 2, 3), plain=True),
        Recipe("deep-plain", grid(60), plain=True),
        Recipe("deep-plain-b", grid(40), plain=True, opened=3),
        Recipe("deep-disguised", grid(40)),
        Recipe("sliced", Grid(6, 7, 11, slices=65536)),
    ]


def _states(longer: bool) -> list[Recipe]:
    return [
        Recipe(name, shapes[longer], opened=WIDE_OPENED.get(name, 0))
        for name, shapes in WIDE_SHAPES.items()
    ]


def _kept(recipes: list[Recipe]) -> list[Recipe]:
    return [recipe for recipe in recipes if recipe.name in KEPT]


def _dealt(owners: list[str], seed: int) -> list[str]:
    return random.Random(seed).sample(owners, len(owners))


def _night(recipes: list[Recipe], owners: list[str], nodes: int, memory: str) -> Workload:
    recipes = [
        replace(recipe, tensors=NIGHT_TENSORS, owner=owner)
        for recipe, owner in zip(recipes, owners, strict=True)
    ]
    return Workload(recipes, nodes, memory, checkpoint_seconds=None)


def heavy_night(seed: int, length: float, narrower: bool, physical: bool) -> Workload:
    """Tensors of about 4 GiB, or 256 MiB if `narrower`. `length` leaves physical states alone."""
    recipes = _random_jobs(length, narrower)
    if physical:
        small = only(physical_night(seed, small=True), NARROWER_STATES).recipes
        recipes = _kept(recipes) + (small if narrower else _states(longer=False))
    return _night(recipes, _dealt(OWNERS, seed), 96, "64MiB" if narrower else "512MiB")


def full_size_night(seed: int, length: float) -> Workload:
    """The heavy night and its physical form twice, all longer. A name gives a job its values."""
    jobs = _random_jobs(length * FULL_SIZE_LENGTH)
    physical = _kept(jobs) + _states(longer=True)
    jobs += [replace(job, name=f"{job.name}.{copy}") for copy in (1, 2) for job in physical]
    return _night(jobs, _dealt(FULL_SIZE_OWNERS, seed), 500, "512MiB")


def large_night(length: float) -> Workload:
    """Tensors of 16 to 64 GiB, so a member holds over 2 GiB, and a save takes most of a minute."""

    def lattice(kind: str, width: int, rows: int, bond: int) -> Lattice:
        return Lattice(kind, width, round(rows * length), (bond,))

    recipes = [
        Recipe("d2-plain", lattice("square", 15, 22, 2), plain=True),
        Recipe("d2-real", lattice("square", 15, 24, 2), plain=True, real=True),
        Recipe("d2-real-open", lattice("square", 15, 20, 2), plain=True, real=True, opened=2),
        Recipe("d2-disguised", lattice("square", 14, 26, 2)),
        Recipe("d2-cylinder", lattice("cylinder", 14, 24, 2), plain=True),
        Recipe("d3-plain", lattice("square", 9, 16, 3), plain=True),
        Recipe("d3-real", lattice("square", 9, 20, 3), plain=True, real=True),
        Recipe("d4-real", lattice("square", 7, 12, 4), plain=True, real=True),
        Recipe("deep-plain", Grid(5, 6, round(120 * length)), plain=True),
        Recipe("deep-disguised", Grid(4, 8, round(60 * length))),
    ]
    return _night(recipes, [f"researcher-{number}" for number in range(10)], 96, "4GiB")
