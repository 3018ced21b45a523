"""The six standard workloads of bench/README.md. Their shapes and flop counts are frozen."""

from dataclasses import dataclass, replace

import numpy as np

from .chain import Chain, matrix_chain
from .circuit import Grid, best_cost, circuit_amplitude, plain_circuit_amplitude
from .disguise import pad, shuffle
from .lattice import Lattice
from .peps import peps_norm, plain_peps_norm, sweep_cost
from .physical.cells import VALUES_FILE as PHYSICAL_VALUES
from .physical.circuits import Evolution, return_amplitude
from .physical.strips import Strip, strip_problem
from .problem import Cost, Problem
from .symmetric.circuits import HalfFilled, half_filled_amplitude
from .symmetric.instance import recorded_value
from .symmetric.states import SymmetricState, symmetric_norm

Shape = Lattice | Grid | Chain | SymmetricState | HalfFilled | Strip | Evolution


@dataclass(frozen=True)
class Recipe:
    """One job: all about it but its values and its shuffling, which come from a seed."""

    name: str
    shape: Shape
    opened: int = 0  # Sites of a lattice, or qubits of a circuit, with open indices.
    tensors: int = 0  # If the network has fewer, it is padded to this many.
    owner: str | None = None
    arrival_seconds: float = 0
    plain: bool = False  # As a physicist would write it, and not disguised.
    real: bool = False  # Only for a plain or symmetric lattice.
    # Only for a quick job: it arrives when this share of the other jobs' work is done.
    arrival_share: float | None = None

    @property
    def min_slices(self) -> int:
        return self.shape.slices if isinstance(self.shape, Grid) else 1

    def cost(self) -> Cost:
        match self.shape:
            case Lattice():
                return sweep_cost(self.shape)
            case Grid():
                return best_cost(self.shape)
            case _:
                return self.shape.cost()

    def make(self, seed: int) -> Problem:
        rng = np.random.default_rng([seed, *self.name.encode()])
        match self.shape:
            case Lattice() if self.plain:
                problem = plain_peps_norm(self.shape, rng, self.opened, self.tensors, self.real)
            case Grid() if self.plain:
                problem = plain_circuit_amplitude(self.shape, rng, self.opened, self.tensors)
            case Lattice():
                problem = peps_norm(self.shape, rng, self.opened)
            case Grid():
                problem = circuit_amplitude(self.shape, rng, self.opened)
            case Chain():
                problem = matrix_chain(self.shape, rng)
            case SymmetricState() as state:
                value = recorded_value(state.name(self.opened))
                problem = symmetric_norm(state, value, rng, self.opened, self.tensors, self.real)
            case HalfFilled() as circuit:
                value = recorded_value(circuit.name())
                problem = half_filled_amplitude(circuit, value, rng, self.tensors)
            case Strip() as strip:
                value = recorded_value(strip.name(self.opened), PHYSICAL_VALUES)
                problem = strip_problem(strip, strip.cells(), value, rng, self.opened, self.tensors)
            case Evolution() as circuit:  # Padding would add gates that no physicist wrote.
                value = recorded_value(circuit.name(self.opened), PHYSICAL_VALUES)
                return shuffle(return_amplitude(circuit, value, self.opened), rng)
        return shuffle(pad(problem, self.tensors, rng), rng)


@dataclass(frozen=True)
class Workload:
    recipes: list[Recipe]
    nodes: int
    memory: str
    checkpoint_seconds: float | None = 5  # None leaves the engine's default.
    # A busy node is killed as the work done passes each of these shares of the whole.
    kill_at: tuple[float, ...] = ()
    samples: int = 0  # Of a sweep of spin glasses, which is submitted at the start.


def _states(group: str, width: int, bond: int, *lengths: int) -> list[Shape]:
    return [SymmetricState(group, Lattice("square", width, rows, (bond,))) for rows in lengths]


# Name: full shape, small shape, nodes, cap.
SINGLE_JOBS = {
    "strip": (Lattice("square", 12, 167), Lattice("square", 12, 23), 32, "128MiB"),
    "deep": (Grid(5, 5, 113), Grid(5, 5, 23), 32, "64MiB"),
    "compact": (Grid(7, 7, 10), Grid(7, 7, 9), 32, "64MiB"),
    "fat": (Chain((10, 20, 30), 12), Chain((10, 20, 30), 3), 64, "64MiB"),
    "slices": (Grid(6, 6, 14, slices=65536), Grid(6, 7, 11, slices=65536), 1000, "64MiB"),
    # Beyond the standard six: `strip` with other bonds, at about its size and flops.
    "strip-3": (Lattice("square", 7, 214, (3,)), Lattice("square", 7, 25, (3,)), 32, "128MiB"),
    "strip-mixed": (
        Lattice("square", 7, 196, (2, 3, 5)),
        Lattice("square", 7, 24, (2, 3, 5)),
        32,
        "128MiB",
    ),
    # With conserved charges. Each fits its cluster also when it is taken as dense.
    "z2": (*_states("z2", 12, 2, 63, 13), 32, "128MiB"),
    "fermionic": (*_states("fermionic", 12, 2, 63, 13), 32, "128MiB"),
    "u1": (*_states("u1", 6, 4, 21, 7), 32, "512MiB"),
    "hubbard": (*_states("u1xu1", 6, 4, 21, 7), 32, "512MiB"),
    "half-filled": (HalfFilled(Grid(2, 13, 114)), HalfFilled(Grid(2, 13, 36)), 32, "128MiB"),
}
NAMES = [*SINGLE_JOBS, "night"]


def _lattices(kind: str, width: int, bonds: tuple[int, ...], *lengths: int) -> list[Shape]:
    return [Lattice(kind, width, length, bonds) for length in lengths]


def _grids(rows: int, columns: int, *cycles: int) -> list[Shape]:
    return [Grid(rows, columns, count) for count in cycles]


def _chains(sizes: tuple[int, int, int], *multiplies: int) -> list[Shape]:
    return [Chain(sizes, count) for count in multiplies]


# By family, each job's full and small shape. A small lattice stays longer than it is wide, or its
# width would not hold.
NIGHT_SHAPES = {
    "lattice": [
        _lattices("square", 13, (2,), 33, 14),
        _lattices("square", 12, (2,), 63, 13),
        _lattices("square", 12, (2,), 35, 13),
        _lattices("cylinder", 11, (2,), 43, 12),
        _lattices("honeycomb", 22, (2,), 91, 16),
        _lattices("triangular", 6, (2,), 40, 8),
        _lattices("square", 11, (2,), 182, 24),
        _lattices("square", 10, (2,), 200, 25),
        _lattices("square", 7, (3,), 63, 10),
        _lattices("square", 6, (3,), 333, 37),
        _lattices("square", 4, (5,), 175, 21),
        _lattices("square", 4, (6,), 36, 7),
        _lattices("square", 9, (2, 3), 57, 11),
        _lattices("square", 7, (2, 3, 5), 46, 9),
        _lattices("honeycomb", 12, (3,), 128, 16),
        _lattices("cylinder", 6, (3,), 49, 7),
    ],
    "deep": [
        *[_grids(5, 5, 113, 23)] * 4,
        *[_grids(2, 13, 114, 36)] * 5,
        *[_grids(3, 9, 80, 25)] * 2,
        _grids(4, 6, 120, 26),
    ],
    "compact": [
        _grids(6, 6, 14, 12),
        _grids(7, 8, 11, 10),
        _grids(8, 8, 10, 9),
        _grids(8, 8, 10, 9),
        _grids(7, 7, 11, 10),
        _grids(6, 6, 13, 12),
        _grids(8, 9, 9, 8),
        _grids(6, 7, 12, 11),
    ],
    "fat": [
        _chains((8, 16, 32), 5, 1),
        _chains((10, 15, 24), 7, 1),
        _chains((9, 14, 25), 10, 1),
        _chains((10, 15, 20), 10, 1),
    ],
}
NIGHT_TENSORS = 4000
NIGHT_ARRIVAL_SECONDS = 30
NIGHT_OWNERS = ["lattice-group"] * 10 + ["circuit-group"] * 8 + ["methods-group"] * 6
OPENED = {"lattice": 2, "deep": 3, "compact": 2, "fat": 0}  # For every fourth job of a family.


def night(seed: int, small: bool) -> Workload:
    """The seed decides who owns each job and when it arrives. The shapes are always the same."""
    scale = 10 if small else 1
    recipes = [
        Recipe(
            f"{family}-{number:02}",
            shapes[small],
            opened=OPENED[family] if number % 4 == 2 else 0,
            tensors=NIGHT_TENSORS // scale,
        )
        for family, jobs in NIGHT_SHAPES.items()
        for number, shapes in enumerate(jobs)
    ]
    rng = np.random.default_rng(seed)
    singles = [f"researcher-{number}" for number in range(len(recipes) - len(NIGHT_OWNERS))]
    owners = rng.permutation(NIGHT_OWNERS + singles).tolist()
    arrivals = rng.uniform(0, NIGHT_ARRIVAL_SECONDS / scale, len(recipes))
    arrivals = (arrivals - arrivals.min()).tolist()
    recipes = [
        replace(recipe, owner=owner, arrival_seconds=arrival)
        for recipe, owner, arrival in zip(recipes, owners, arrivals, strict=True)
    ]
    return Workload(recipes, 512, "64MiB", checkpoint_seconds=30, kill_at=(0.2, 0.4, 0.6))


def standard_workload(name: str, seed: int, small: bool) -> Workload:
    if name == "night":
        return night(seed, small)
    *shapes, nodes, memory = SINGLE_JOBS[name]
    return Workload([Recipe(name, shapes[small])], nodes, memory)


def made_plain(workload: Workload, all_real: bool = False) -> Workload:
    """The same shapes without their disguises. Every second lattice is real, or all are."""
    lattices = [r for r in workload.recipes if isinstance(r.shape, Lattice | SymmetricState)]
    real = lattices if all_real else lattices[1::2]
    recipes = [replace(recipe, plain=True, real=recipe in real) for recipe in workload.recipes]
    return replace(workload, recipes=recipes)


def all_at_once(workload: Workload) -> Workload:
    return replace(workload, recipes=[replace(r, arrival_seconds=0) for r in workload.recipes])


def only(workload: Workload, names: list[str]) -> Workload:
    """The jobs of those names, submitted at once, and with no kills."""
    recipes = {recipe.name: recipe for recipe in workload.recipes}
    for name in names:
        if name not in recipes:
            raise ValueError(f"no job is named {name!r}; the jobs are {', '.join(recipes)}")
    return all_at_once(replace(workload, recipes=[recipes[name] for name in names], kill_at=()))
