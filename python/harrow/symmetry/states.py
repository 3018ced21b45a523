"""What `expectations` needs of a state of symmray's arrays.

Operators and density matrices are plain matrices in the basis |a>|b>... of their sites, in the
order in which those are listed. For fermions another order has other signs.
"""

import math
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from ..errors import Refused
from .arrays import Array, Basis, Labels, dense, find_bases, has_charges, in_blocks, kind_of
from .fermions import legs_of, open_legs, permutation_signs
from .networks import plain_network

Sites = tuple[Hashable, ...]


class SymmetricState:
    def __init__(self, state: Any):
        self._state = state.copy()
        tensors = self._state.tensors
        for tensor in tensors:
            tensor.modify(data=in_blocks(tensor.data))
        self._bases = find_bases(self._state.arrays, [tensor.inds for tensor in tensors])
        charged = {n: tensor for n, tensor in enumerate(tensors) if has_charges(tensor.data)}
        self._indices = {
            label: index
            for tensor in charged.values()
            for label, index in zip(tensor.inds, tensor.data.indices, strict=True)
        }
        self._example = next(iter(charged.values())).data
        self.fermionic = bool(self._example.fermionic)
        if self.fermionic:  # Refuse now, while the tensors have the user's numbers.
            open_legs(self._state.arrays, ())
            for number, tensor in charged.items():
                legs_of(tensor.data, tensor.inds, f"tensor {number}")

    def parities(self, sites: Sites) -> list[Array] | None:
        """Of each site's states. None unless they are fermions."""
        return [basis.parities() for basis in self._bases_of(sites)] if self.fermionic else None

    def like_state(self, operator: Any, what: str) -> Any:
        """The operator, unless it is of another kind."""
        if not has_charges(operator) or kind_of(operator) != kind_of(self._example):
            raise Refused(
                f"{what} must be a symmray array that is {kind_of(self._example)}, like the "
                "state, or the order and the signs of its states are undefined"
            )
        return operator

    def matrix(self, operator: Any, sites: Sites, what: str) -> Array:
        self.like_state(operator, what)
        duals = [index.dual for index in self._indices_of(sites)]
        if self.fermionic and any(duals):
            raise Refused(f"{what} acts on a dual index; give the state as a ket")
        if list(operator.duals) != (wanted := duals + [not dual for dual in duals]):
            raise Refused(f"{what} has the duals {list(operator.duals)}, but needs {wanted}")
        operator, bases = in_blocks(operator), self._bases_of(sites) * 2
        for index, basis in zip(operator.indices, bases, strict=True):
            if any(basis.sizes.get(q, size) != size for q, size in index.chargemap.items()):
                raise Refused(f"{what} has the sectors {index.chargemap}, but needs {basis.sizes}")
        matrix: Array = dense(operator, bases, what) * self._reversal(sites)
        return matrix

    def norm_with_identities(
        self, groups: Sequence[Sites], whole: bool = False
    ) -> list[tuple[Array, Labels]]:
        """Of fermions. The identities come first, and `density` reads their environments.

        Each ket and its bra follow. With `whole`, no sign is multiplied into those either.
        """
        inputs: list[Labels] = [
            [(layer, self._state.site_ind(site)) for layer in ("bra", "ket") for site in group]
            for group in groups
        ]
        return self.around(list(map(self._identity, groups)), inputs, [()] * len(groups), whole)

    def around(
        self, operators: list[Any], inputs: list[Labels], tags: list[Any], whole: bool = False
    ) -> list[tuple[Array, Labels]]:
        """<state|operators|state>, for symmray arrays with labels such as ("bra", index)."""
        state, arrays, inputs, tags = self._state, list(operators), list(inputs), list(tags)
        used = {label for labels in inputs for label in labels}
        joined = {index for index in state.outer_inds() if ("bra", index) not in used}
        for ket, bra in zip(state.tensors, state.conj().tensors, strict=True):
            arrays += [ket.data, bra.data]
            inputs.append([("ket", index) for index in ket.inds])
            inputs.append([("ket" if index in joined else "bra", index) for index in bra.inds])
            tags += [ket.tags, bra.tags]
        return plain_network(
            arrays, inputs, (), tags, unchanged=len(arrays if whole else operators)
        )

    def in_place_of_identity(self, group: Sites, matrix: Array) -> Array:
        """The array for an operator that keeps the parity. An identity's own has the trace 1."""
        shape = [len(basis) for basis in self._bases_of(group)]
        array: Array = matrix.reshape(shape * 2) * self._reversal(group)
        return array

    def conjugation_signs(self) -> list[Array]:
        """By tensor: a bra's entries over the conjugates of its ket's, and 0 outside its blocks."""
        ones = self._state.copy(deep=True)
        for array in ones.arrays:
            array.apply_to_arrays(lambda block: np.ones(block.shape))
        signs = []
        for ket, bra in zip(ones.tensors, ones.conj().tensors, strict=True):
            bases = [self._bases[label] for label in ket.inds]
            signs.append(dense(ket.data, bases, "a ket") * dense(bra.data, bases, "a bra"))
        return signs

    def density(self, group: Sites, environment: Array) -> Array:
        """With the kets' axes and then the bras'."""
        count = len(group)
        return np.moveaxis(environment * self._reversal(group), range(count), range(-count, 0))

    def with_dense_arrays(self) -> Any:
        """The same state, unless it is of fermions."""
        state = self._state.copy()
        for number, tensor in enumerate(state.tensors):
            if tensor.inds and tensor.inds[0] in self._bases:
                bases = [self._bases[label] for label in tensor.inds]
                tensor.modify(data=dense(tensor.data, bases, f"tensor {number}"))
        return state

    def _bases_of(self, sites: Sites) -> list[Basis]:
        return [self._bases[self._state.site_ind(site)] for site in sites]

    def _indices_of(self, sites: Sites) -> list[Any]:
        return [self._indices[self._state.site_ind(site)] for site in sites]

    def _reversal(self, sites: Sites) -> Array:
        """symmray's operators have the legs |a>|b><a|<b|, where a matrix has |a>|b><b|<a|."""
        parities = self.parities(sites)
        return permutation_signs(parities, range(len(sites))[::-1]) if parities else np.ones(())

    def _identity(self, sites: Sites) -> Any:
        bases = self._bases_of(sites)
        shape = [len(basis) for basis in bases]
        charges = [[q for q, n in sorted(one.sizes.items()) for _ in range(n)] for one in bases]
        return type(self._example).from_dense(
            np.eye(math.prod(shape)).reshape(shape * 2) * self._reversal(sites) / math.prod(shape),
            index_maps=charges * 2,
            duals=[False] * len(sites) + [True] * len(sites),
            symmetry=self._example.symmetry,
        )
