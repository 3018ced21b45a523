"""The structures that the planners are given, and a count of a path that none of them made."""

import json
import math
import random
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from ..workloads.standard import standard_workload

# Those that acqdp leaves open for its batch of 64 amplitudes.
OPEN_QUBITS = range(6)


@dataclass(frozen=True)
class Structure:
    inputs: list[list[str]]
    output: list[str]
    size_dict: dict[str, int]

    def shuffled(self, seed: int) -> "Structure":
        """Only the graph is left. Labels become single letters, which cotengrust needs."""
        rng = random.Random(seed)

        def mixed(items):
            return rng.sample(list(items), len(items))

        used = mixed(sorted({label for labels in self.inputs for label in labels}))
        names = {label: chr(0x100 + number) for number, label in enumerate(used)}
        return Structure(
            [[names[label] for label in mixed(labels)] for labels in mixed(self.inputs)],
            [names[label] for label in self.output],
            {name: self.size_dict[label] for label, name in names.items()},
        )


def read_structure(name: str, folder: Path | None, seed: int) -> Structure:
    """A standard workload, or a file in `folder`."""
    if "." not in name:
        problem = standard_workload(name, seed, small=False).recipes[0].make(seed)
        return Structure(problem.inputs, problem.output, problem.size_dict)
    if name.endswith(".qsim"):
        return _circuit_structure(folder / name)
    content = json.loads((folder / name).read_text())
    if "tensors" not in content:
        return Structure(content["inputs"], content["output"], content["size_dict"])
    inputs = [labels for _, labels, _, _ in content["tensors"]]
    sizes = [zip(labels, shape, strict=True) for _, labels, shape, _ in content["tensors"]]
    return Structure(inputs, [], dict(pair for tensor in sizes for pair in tensor))


def _circuit_structure(file: Path) -> Structure:
    """Simplified as quimb does before it asks any planner for an amplitude's order."""
    import quimb.tensor

    state = quimb.tensor.Circuit.from_qsim_file(str(file)).psi
    output = [state.site_ind(qubit) for qubit in OPEN_QUBITS]
    network = state.isel({label: 0 for label in state.site_inds if label not in output})
    network.full_simplify_("ADCRS", output_inds=output)
    return Structure([list(tensor.inds) for tensor in network], output, network.ind_sizes())


@dataclass(frozen=True)
class Count:
    cost: float  # log10 multiply-adds. A step that no sliced index touches counts once.
    cost_without_reuse: float  # Every step counts in every slice, as cotengra reports it.
    width: float  # log2 of the elements of the largest intermediate in a slice.
    slices: int


def count(structure: Structure, ssa_path: list[list[int]], sliced: list[str]) -> Count:
    sizes = structure.size_dict | dict.fromkeys(sliced, 1)
    slices = math.prod(structure.size_dict[label] for label in sliced)
    pins = Counter(label for labels in [*structure.inputs, structure.output] for label in labels)
    live = {
        number: (Counter(labels), not set(sliced).isdisjoint(labels))
        for number, labels in enumerate(structure.inputs)
    }
    with_reuse = one_slice = widest = 0
    for result, step in enumerate(ssa_path, len(live)):
        operands = [live.pop(tensor) for tensor in step]
        inside = sum((labels for labels, _ in operands), Counter())
        kept = Counter({label: seen for label, seen in inside.items() if seen < pins[label]})
        varies = any(varies for _, varies in operands)
        live[result] = (kept, varies)
        work = math.prod(sizes[label] for label in inside) if len(step) > 1 else 0
        one_slice += work
        with_reuse += work * (slices if varies else 1)
        widest = max(widest, math.prod(sizes[label] for label in kept))
    if len(live) != 1:
        raise ValueError(f"the path leaves {len(live)} tensors, not one")
    return Count(math.log10(with_reuse), math.log10(one_slice * slices), math.log2(widest), slices)
