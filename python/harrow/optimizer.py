"""Harrow's planner as `optimize=` in opt_einsum, cotengra and quimb, none of which it needs."""

from collections.abc import Hashable, Iterable, Mapping
from typing import TYPE_CHECKING, Any

from .embedded import Plan, plan
from .errors import Refused
from .options import PLAN_OPTIONS, check_keywords

if TYPE_CHECKING:
    PathOptimizer = object
else:
    try:
        # opt_einsum takes anything that does not derive from this for a path.
        from opt_einsum.paths import PathOptimizer
    except ImportError:
        PathOptimizer = object


class Optimizer(PathOptimizer):
    """Finds an order for another package to run: `tn.contract(optimize=harrow.Optimizer())`.

    Args:
        seconds: The budget for each search. By default it follows the network's cost.
        **options: Those of `harrow.plan`, such as `seed` and `max_width`. Slices reach cotengra
            and quimb; opt_einsum takes only the order.
    """

    def __init__(self, seconds: float | None = None, **options: Any):
        check_keywords("Optimizer", options, PLAN_OPTIONS | {"optimize", "seconds"})
        self._options: dict[str, Any] = {"seconds": seconds, "objective": "flops"} | options

    def __call__(
        self,
        inputs: Iterable[Iterable[Hashable]],
        output: Iterable[Hashable],
        size_dict: Mapping[Hashable, int],
        memory_limit: int | None = None,
    ) -> list[tuple[int, ...]]:
        """A linear path, as opt_einsum asks for it."""
        if memory_limit is not None:
            raise Refused("an order cannot keep to `memory_limit`; use harrow.einsum(memory=...)")
        return self._plan(inputs, output, size_dict).path

    def search(
        self,
        inputs: Iterable[Iterable[Hashable]],
        output: Iterable[Hashable],
        size_dict: Mapping[Hashable, int],
    ) -> Any:
        """A cotengra ContractionTree with its sliced indices, as cotengra and quimb ask for it."""
        from cotengra import ContractionTree

        found = self._plan(inputs, output, size_dict)
        tree = ContractionTree.from_path(inputs, output, size_dict, ssa_path=found.ssa_path)
        for label in found.sliced_indices:
            tree.remove_ind_(label)
        return tree

    def _plan(
        self,
        inputs: Iterable[Iterable[Hashable]],
        output: Iterable[Hashable],
        size_dict: Mapping[Hashable, int],
    ) -> Plan:
        return plan(map(_in_order, inputs), _in_order(output), size_dict, **self._options)


def _in_order(labels: Iterable[Hashable]) -> list[Hashable]:
    """opt_einsum gives sets, whose order changes from run to run."""
    return sorted(labels, key=str) if isinstance(labels, set | frozenset) else list(labels)
