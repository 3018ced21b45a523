"""Small networks whose first sweeps are a matter of luck still get a good plan."""

from collections.abc import Hashable

import numpy as np
import pytest

import harrow
from bench.workloads.standard import standard_workload


def eagle_edges() -> list[tuple[int, int]]:
    """The couplings of a heavy-hex device of 127 qubits."""
    rows = [range(14), *(range(18 + 19 * k, 33 + 19 * k) for k in range(5)), range(113, 127)]
    edges = [(qubit, qubit + 1) for row in rows for qubit in row[:-1]]
    for gap, step in np.ndindex(6, 4):
        bridge, column = 14 + 19 * gap + step, 4 * step + 2 * (gap % 2)
        edges += [(rows[gap][column], bridge), (bridge, rows[gap + 1][column - (gap == 5)])]
    return edges


def light_cone(centre: int, steps: int) -> list[list[Hashable]]:
    """The labels of <Z> on one qubit, after so many steps of a kicked Ising model."""
    edges, last = eagle_edges(), {centre: steps}  # The last step whose kick of a qubit counts.
    for step in range(steps, 0, -1):
        for a, b in edges + [edge[::-1] for edge in edges]:
            if last.get(a) == step:
                last.setdefault(b, step - 1)

    def label(layer: str, qubit: int, step: int) -> Hashable:
        return (layer, qubit, step) if step < last[qubit] else qubit

    inputs: list[list[Hashable]] = [[centre]]
    for layer in ("ket", "bra"):
        for qubit in sorted(last):
            for step in range(1, last[qubit] + 1):
                inputs.append([label(layer, qubit, at) for at in (step, step - 1) if at > 0])
        for a, b in edges:
            for step in range(1, max(last.get(a, 0), last.get(b, 0))):
                inputs.append([label(layer, a, step), label(layer, b, step)])
    return inputs


@pytest.mark.parametrize("seed", [0, 2, 5, 6, 9])
def test_a_light_cone_whose_first_sweeps_are_poor_gets_more(seed: int) -> None:
    inputs = light_cone(centre=62, steps=9)
    sizes = {label: 2 for labels in inputs for label in labels}
    plan = harrow.plan(inputs, (), sizes, seed=seed, memory="10GiB", threads=4)
    assert plan.flops < 3e11  # The best is 4e10, and the first sweeps give over 1e12.


def test_a_nearly_square_lattice_is_not_swept_the_long_way() -> None:
    def flops(seed: int) -> float:
        problem = standard_workload("night", seed, small=True).recipes[0].make(seed)
        network = problem.arrays, problem.inputs, problem.output
        return harrow.plan(*network, nodes=512, memory="64MiB", cores=2).flops

    assert flops(101003) < 1.5 * flops(101000)
