"""Networks that are tuned against the loud run, and against a check with a floor of noise.

Such a check mixed the terms of each sum: see journal/decisions/quick-checks.md.
"""

import numpy as np

from ..workloads.lossy import Field
from ..workloads.problem import Problem
from .biases import BELOW_LAST_PLACE, lost_sector
from .plain_numpy import Tensor, unsolved

ROWS, TERMS, DROPPING_STEPS = 2**14, 16, 24
SECTOR = 4e-10
LANES = 2**13  # So many make a step large enough for generated kernels.


def _dropped(field: Field, size: float) -> list[Tensor]:
    """A vector on bond 0 that is (1, size, 0), but whose `size` plain sums drop altogether.

    Its large terms cancel exactly. The many small ones have one sign, so their sum is far above
    the noise of any run.
    """
    rng = field.rng
    first = np.zeros((ROWS, TERMS))
    first[:, 0], first[::2, 1:] = 1, BELOW_LAST_PLACE
    matrix = np.eye(TERMS)
    matrix[1:, 0] = 1
    dropped = ROWS / 2 * (TERMS - 1) * DROPPING_STEPS * BELOW_LAST_PLACE
    weights = np.zeros((ROWS, TERMS, 3))
    weights[:, 0, 0] = 1 / ROWS
    weights[:, 0, 1] = np.resize([1, -1], ROWS) * 2.0 ** round(np.log2(size / dropped))
    phase = rng.uniform(1, 2) * (1 if field.name == "real" else 1j)
    return [
        (first, ("row", ("term", 0))),
        *((matrix, (("term", k), ("term", k + 1))) for k in range(DROPPING_STEPS)),
        (weights, ("row", ("term", DROPPING_STEPS), "sector")),
        (np.eye(3) * phase, ("sector", 0)),
    ]


def shrunk_by_mixing(
    field: Field,
    bits: float = 65,
    rounds: int = 100,
    steps: int = 1,
    depth: int = 0,
    dead_column: bool = False,
    lanes: int = LANES,
) -> Problem:
    """The answer drops a small sector, which then passes through a steep gauge again and again.

    In each round x becomes (x G, x), in so many `steps`, and then x again. Nothing cancels there,
    so neither a compensated check nor the loud run minds. But mixing puts a last place of 2^-14 x G
    beside x. With G near 2^67 that multiplies x by 1 + noise, and such a product tends to zero.
    Meanwhile the sector is `depth` bits smaller, and from 40 on it shows in no norm. With a
    `dead_column`, x G also goes where nothing reads it, so that no operand shows the gauge.
    """
    tensors, matrices = _dropped(field, SECTOR), [np.diag([1, 0.5, 1])] * depth
    for gauge in 2 ** field.rng.uniform(bits - 0.5, bits + 0.5, rounds):
        matrices.append(np.array([[1.0, 0, 0], [0, 1, 1], [0, 0, 0]]))
        matrices += [np.diag([1, gauge ** (1 / steps), 1])] * steps
        matrices.append(np.array([[1, 0, 0], [0, 0.5 / gauge, 0.5 * dead_column], [0, 0.5, 0]]))
    matrices += [np.diag([1, 2.0, 1])] * depth
    tensors.append((np.ones(lanes), ("lane",)))
    tensors += [(matrix, (bond, bond + 1)) for bond, matrix in enumerate(matrices)]
    tensors.append((np.outer(np.ones(lanes) / lanes, [1, 1, 0]), ("lane", len(matrices))))
    return unsolved(tensors)


def shrunk_when_loud(
    field: Field, rounds: int, loud_rounds: int = 1000, level: int = 13
) -> Problem:
    """A lost sector whose few `rounds` can fool one check, but seldom six.

    The further rounds are harmless to those, and shrink it in a loud run of about 2^level.
    """
    first = lost_sector(field, 51, rounds, 0, SECTOR).arrays
    further = lost_sector(field, 51 - level, loud_rounds, 0).arrays[4:]
    arrays = [*first[:-1], *further]
    bonds = len(arrays) - 1
    labels = [(0,), *((bond, bond + 1) for bond in range(bonds - 1)), (bonds - 1,)]
    return unsolved(list(zip(arrays, labels, strict=True)))
