"""A state as plain tensors, and the networks that put operators between it and its conjugate."""

from collections.abc import Hashable, Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Sites = tuple[Hashable, ...]
Tensor = tuple[Array, tuple[Hashable, ...]]


@dataclass(frozen=True)
class State:
    tensors: list[Tensor]
    indices: dict[Hashable, Hashable]  # Of each site. One may lie on several tensors.
    traced: frozenset[Hashable] = frozenset()  # Further open indices, as of a purification.

    @classmethod
    def from_quimb(cls, state: Any) -> "State":
        return cls(
            [(tensor.data, tensor.inds) for tensor in state.tensors],
            {site: state.site_ind(site) for site in state.sites},
            frozenset(state.outer_inds()),
        )

    @cached_property
    def dimensions(self) -> dict[Hashable, int]:
        """Of each site that has an index."""
        sizes = {
            label: size
            for array, labels in self.tensors
            for label, size in zip(labels, array.shape, strict=True)
        }
        return {site: sizes[index] for site, index in self.indices.items() if index in sizes}

    def shape(self, sites: Sites) -> list[int]:
        return [self.dimensions[site] for site in sites]

    def labels(self, layer: str, sites: Iterable[Hashable]) -> tuple[Hashable, ...]:
        """`layer` is "ket" or "bra"."""
        return tuple((layer, self.indices[site]) for site in sites)

    def operator(self, sites: Sites, matrix: Array) -> Tensor:
        labels = self.labels("bra", sites) + self.labels("ket", sites)
        return matrix.reshape(self.shape(sites) * 2), labels

    def around(self, operators: list[Tensor]) -> list[Tensor]:
        """<state|operators|state>: the operators, and then each tensor with its conjugate."""
        used = {label for _, labels in operators for label in labels}
        joined = {one for one in (*self.traced, *self.indices.values()) if ("bra", one) not in used}
        network = list(operators)
        for array, labels in self.tensors:
            bra = tuple(("ket" if label in joined else "bra", label) for label in labels)
            network += [(array, tuple(("ket", label) for label in labels)), (np.conj(array), bra)]
        return network


def is_state(state: Any) -> bool:
    return hasattr(state, "site_ind") and hasattr(state, "tensors")


def neighbours_in(state: Any) -> dict[Hashable, set[Hashable]]:
    """Of each site of a quimb state: those with whose tensors its own share an index."""
    sites_on: dict[Hashable, set[Hashable]] = {}
    for site in state.sites:
        for tensor in state.tag_map.get(state.site_tag(site), ()):
            for index in state.tensor_map[tensor].inds:
                sites_on.setdefault(index, set()).add(site)
    neighbours: dict[Hashable, set[Hashable]] = {site: set() for site in state.sites}
    for sites in sites_on.values():
        for site in sites:
            neighbours[site] |= sites - {site}
    return neighbours
