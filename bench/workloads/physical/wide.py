"""The states of the heavy night, whose largest tensors have about 2^28 elements. Frozen."""

from collections.abc import Sequence

from .cells import Classical, Evolved, Published
from .circuits import Evolution
from .night import CRITICAL_FIELD, HEISENBERG, strips
from .strips import Strip

# By name, each job's shape for 100 hosts, and its longer one for 500.
WIDE_SHAPES: dict[str, Sequence[Strip | Evolution]] = {
    "wide-ipeps-d4": strips("square", 6, 4, (24, 40), Published()),
    "wide-ground-d3": strips("square", 8, 3, (30, 50), HEISENBERG),
    "wide-ground-d2": strips("square", 13, 2, (40, 68), HEISENBERG),
    "wide-quench-d3": strips("square", 8, 3, (20, 34), Evolved("ising", CRITICAL_FIELD, 0.4)),
    "wide-quench-d2": strips("square", 13, 2, (30, 50), Evolved("paramagnet", CRITICAL_FIELD, 0.2)),
    "wide-ising-critical": strips("square", 28, 2, (60, 100), Classical(1)),
    "wide-kicked-chain": [Evolution("ising", 1, 28, steps, 1.2, 0.9) for steps in (44, 72)],
    "wide-trotter-xx": [Evolution("xxz", 1, 28, steps, 0.1, 0.05) for steps in (40, 66)],
}
WIDE_OPENED = {"wide-ground-d3": 2}
