"""The night with the values that physicists submit. Its shapes and its values are frozen."""

from collections.abc import Sequence
from dataclasses import replace

from ..lattice import Lattice
from ..problem import Problem
from ..standard import Recipe, Workload, night, only
from .cells import Classical, Evolved, Published, Source
from .circuits import Evolution
from .strips import Strip

HEISENBERG = Evolved("xxz", 1)
CRITICAL_FIELD = 3.04  # Of the Ising model on the square lattice.


def strips(
    kind: str, width: int, bond: int, lengths: tuple[int, int], *states: Source
) -> list[Strip]:
    return [Strip(Lattice(kind, width, length, (bond,)), *states) for length in lengths]


def _chains(model: str, qubits: int, steps: int, *angles: float) -> list[Evolution]:
    """A chain with a tenth of the steps would be narrow, so the small one loses two qubits too."""
    return [
        Evolution(model, 1, qubits, steps, *angles),
        Evolution(model, 1, qubits - 2, 2 * steps // 5, *angles),
    ]


def _grids(rows: int, columns: int, steps: tuple[int, int], *angles: float) -> list[Evolution]:
    return [Evolution("ising", rows, columns, count, *angles) for count in steps]


# By name, each job's full and small shape.
SHAPES: dict[str, Sequence[Strip | Evolution]] = {
    "ground-d2": strips("square", 13, 2, (26, 14), HEISENBERG),
    "ground-d2-ising": strips("square", 12, 2, (36, 14), Evolved("ising", CRITICAL_FIELD)),
    "ground-d2-cylinder": strips("cylinder", 11, 2, (44, 12), Evolved("paramagnet", 3.5)),
    "ground-d2-honeycomb": strips("honeycomb", 22, 2, (92, 16), HEISENBERG),
    "ground-d3": strips("square", 7, 3, (64, 10), HEISENBERG),
    "ground-d3-cylinder": strips("cylinder", 6, 3, (50, 8), Evolved("xxz", 1.5)),
    "ground-d4": strips("square", 5, 4, (100, 12), HEISENBERG),
    "ground-d5": strips("square", 4, 5, (176, 20), HEISENBERG),
    "quench-d2": strips("square", 12, 2, (50, 14), Evolved("paramagnet", CRITICAL_FIELD, 0.2)),
    "quench-d3": strips("square", 7, 3, (64, 10), Evolved("ising", CRITICAL_FIELD, 0.4)),
    "quench-d3-honeycomb": strips("honeycomb", 12, 3, (128, 16), Evolved("xxz", 0.5, 0.8)),
    "quench-d4": strips("square", 5, 4, (100, 12), Evolved("xxz", 1, 0.6)),
    "quench-d4-cylinder": strips("cylinder", 4, 4, (100, 12), Evolved("ising", 2, 0.6)),
    "quench-d5": strips("square", 4, 5, (176, 20), Evolved("xxz", 0.5, 0.8)),
    "overlap-d2": strips(
        "square", 11, 2, (140, 18), Evolved("ising", 2, 0.4), Evolved("ising", 2.2, 0.4)
    ),
    "overlap-d3": strips("square", 6, 3, (334, 36), HEISENBERG, Evolved("xxz", 1.5)),
    "ipeps-d2": strips("square", 10, 2, (200, 24), Published()),
    "ipeps-d3": strips("square", 7, 3, (64, 10), Published()),
    "ipeps-d4": strips("square", 5, 4, (100, 12), Published()),
    "ising-critical": strips("square", 24, 2, (166, 34), Classical(1)),
    "ising-ordered": strips("square", 22, 2, (182, 32), Classical(0.98)),
    "potts-critical": strips("square", 14, 3, (200, 28), Classical(1)),
    "kicked-chain": _chains("ising", 26, 77, 1.2, 0.9),
    "kicked-crystal": _chains("ising", 25, 80, 0.8, 2.9),
    "kicked-chaotic": _chains("ising", 25, 54, 1.4, 1.3, 0.9),
    "kicked-grid": _grids(5, 5, (60, 7), 1.5708, 0.6),
    "trotter-critical": _chains("ising", 25, 80, 0.2, 0.2),
    "trotter-ordered": _chains("ising", 25, 80, 0.2, 0.1),
    "trotter-confined": _chains("ising", 25, 54, 0.3, 0.15, 0.06),
    "trotter-grid": _grids(4, 6, (64, 8), 0.1, 0.3),
    "trotter-xx": _chains("xxz", 25, 80, 0.1, 0.05),
    "trotter-localised": _chains("xxz", 25, 80, 0.15, 1),
    "kicked-xx": _chains("xxz", 25, 80, 0.6, 1.5),
    "trotter-heisenberg": _chains("xxz", 25, 80, 0.1, 0.1, 0.1),
}
# The sites, or the qubits, with open indices.
OPENED = {
    "ground-d2-ising": 2,
    "ground-d3": 2,
    "quench-d3": 2,
    "quench-d4": 2,
    "ipeps-d3": 2,
    "kicked-chaotic": 3,
    "kicked-grid": 3,
    "trotter-grid": 3,
}
# Of the plain night, for the jobs that are wide, shallow and sliced.
COMPACT = [f"compact-{number:02}" for number in (0, 2, 4, 5, 6, 7)]


def physical_night(seed: int, small: bool) -> Workload:
    """The cluster, the owners, the arrivals and the kills are those of the standard night."""
    workload = night(seed, small)
    shapes = iter(SHAPES.items())

    def made_physical(recipe: Recipe) -> Recipe:
        if recipe.name in COMPACT:
            return replace(recipe, plain=True)
        name, both = next(shapes)
        return replace(recipe, name=name, shape=both[small], opened=OPENED.get(name, 0))

    return replace(workload, recipes=list(map(made_physical, workload.recipes)))


def physical_job(name: str, seed: int = 0, small: bool = False) -> Problem:
    """One job, just as the night with that seed submits it."""
    [recipe] = only(physical_night(seed, small), [name]).recipes
    return recipe.make(seed)
