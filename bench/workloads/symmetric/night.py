"""The night with conserved charges. Its shapes are frozen."""

from dataclasses import replace

from ..lattice import Lattice
from ..standard import Recipe, Workload, made_plain, night
from .circuits import HalfFilled
from .states import SymmetricState

# In place of each lattice of the night, at about its dense size and flops: the group, the kind,
# the width, the bonds, and the full and the small length.
LATTICES = [
    ("u1", "square", 6, (4,), 21, 8),
    ("fermionic", "square", 12, (2,), 63, 13),
    ("u1xu1", "square", 6, (4, 4, 3), 14, 7),
    ("z2", "cylinder", 11, (2,), 43, 12),
    ("z2", "honeycomb", 22, (2,), 91, 16),
    ("z2", "triangular", 6, (2,), 40, 8),
    ("u1xu1", "square", 5, (4,), 66, 10),
    ("fermionic", "square", 10, (2,), 200, 25),
    ("u1", "square", 7, (3,), 63, 10),
    ("u1", "square", 6, (3,), 333, 37),
    ("u1", "square", 4, (5,), 175, 21),
    ("u1", "square", 4, (6,), 36, 7),
    ("u1xu1", "square", 6, (4, 3), 31, 7),
    ("u1", "square", 7, (2, 3, 5), 46, 9),
    ("u1xu1", "honeycomb", 12, (3,), 118, 14),
    ("u1xu1", "cylinder", 6, (3,), 26, 7),
]


def symmetric_night(seed: int, small: bool) -> Workload:
    """Every lattice and every second deep circuit is symmetric. The rest is the plain night."""

    def made_symmetric(recipe: Recipe) -> Recipe:
        family, number = recipe.name.split("-")
        if family == "lattice":
            group, kind, width, bonds, *lengths = LATTICES[int(number)]
            lattice = Lattice(kind, width, lengths[small], bonds)
            return replace(recipe, shape=SymmetricState(group, lattice))
        if family == "deep" and int(number) % 2:
            return replace(recipe, shape=HalfFilled(recipe.shape))
        return recipe

    workload = made_plain(night(seed, small))
    return replace(workload, recipes=list(map(made_symmetric, workload.recipes)))
