"""What `expectations` needs of a state of symmray's arrays.

Operators and density matrices are plain matrices in the basis |a>|b>... of their sites, in the
order in which those are listed. For fermions another order has other signs.
"""

import copy
import math
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import numpy as np

from ..errors import Refused
from .arrays import (
    Array,
    Basis,
    Labels,
    dense,
    find_bases,
    has_charges,
    in_blocks,
    is_symmray,
    kind_of,
    own_states,
)
from .drawing import draw
from .fermions import legs_of, open_legs, permutation_signs
from .networks import plain_network
from .numbering import Numbering, read_basis

Sites = tuple[Hashable, ...]


class SymmetricState:
    def __init__(self, state: Any):
        self._given, self._state = state, state.copy()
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
        self._open = {*state.outer_inds(), *(self._indices.keys() & set(state.site_inds))}
        self._example = next(iter(charged.values())).data
        self.fermionic = bool(self._example.fermionic)
        if self.fermionic:  # Refuse now, while the tensors have the user's numbers.
            open_legs(self._state.arrays, ())
            for number, tensor in charged.items():
                legs_of(tensor.data, tensor.inds, f"tensor {number}")

    def in_basis(self, basis: Any) -> tuple["SymmetricState", dict[Any, Numbering]]:
        """The same, but each site has all states of the caller's basis. They stay sorted."""
        whole, state = copy.copy(self), self._state
        sites = tuple(site for site in state.sites if state.site_ind(site) in self._bases)
        listed = dict(zip(sites, self._bases_of(sites), strict=True))
        numberings = read_basis(basis, self._given, listed)
        whole._bases = self._bases | {
            state.site_ind(site): Basis(one.sizes, self._example.symmetry)
            for site, one in numberings.items()
        }
        return whole, numberings

    def vector(self, output: Labels) -> list[tuple[Array, Labels]]:
        """Fermions get the signs of that order of the open indices, as further tensors."""
        inputs, tags = zip(*((one.inds, one.tags) for one in self._state.tensors), strict=True)
        sizes = {label: self._bases[label].sizes for label in output if label in self._bases}
        return plain_network(self._state.arrays, inputs, output, tags, 0, sizes)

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
        operator, duals = in_blocks(operator), self._duals(sites, what)
        if list(operator.duals) != (wanted := duals + [not dual for dual in duals]):
            raise Refused(f"{what} has the duals {list(operator.duals)}, but needs {wanted}")
        if self.fermionic and sum(mode.parity for mode in operator.dummy_modes) > operator.parity:
            raise Refused(
                f"{what} is a product of odd arrays with labels, so its sign depends on how those "
                "are spelt; make its factors without labels, or make it as one array"
            )
        for index, site in zip(operator.indices, sites * 2, strict=True):
            self._require_fit(index, site, what)
        bases = self._bases_of(sites) * 2
        matrix: Array = dense(_unlabelled(operator), bases, what) * self._reversal(sites)
        return matrix

    def on_sites(self, array: Any, sites: Mapping[int, Hashable], what: str) -> Any:
        """A tensor of an MPO, with only its site's charges on each of those axes."""
        array = in_blocks(self.like_state(array, what))
        array = array.phase_sync() if self.fermionic else array
        self._duals(tuple(sites.values()), what)
        indices, blocks = list(array.indices), array.blocks
        for axis, site in sites.items():
            self._require_fit(indices[axis], site, what)
            [basis] = self._bases_of((site,))
            indices[axis] = indices[axis].copy_with(chargemap=basis.sizes)
            blocks = {key: block for key, block in blocks.items() if key[axis] in basis.sizes}
        return array.copy_with(indices=tuple(indices), blocks=blocks)

    def _duals(self, sites: Sites, what: str) -> list[bool]:
        """Refuses a bra of fermions, on which an operator's signs are ambiguous."""
        duals = [index.dual for index in self._indices_of(sites)]
        if self.fermionic and any(duals):
            raise Refused(f"{what} acts on a dual index; give the state as a ket")
        return duals

    def _require_fit(self, index: Any, site: Hashable, what: str) -> None:
        """Either may list only some charges. But -1 and 1 do not stand for 0 and 1."""
        [basis] = self._bases_of((site,))
        if any(basis.sizes.get(q, size) != size for q, size in index.chargemap.items()):
            raise Refused(f"{what} has the sectors {index.chargemap}, but needs {basis.sizes}")
        given, own = set(index.chargemap), set(basis.sizes)
        if min(len(given), len(own)) < 2 or given <= own or own <= given:
            return
        known = {q for label in self._open for q in self._bases[label].sizes}
        if given - known and (np.min(list(given)) < 0) != (np.min(list(known)) < 0):
            raise Refused(
                f"{what} has the charges {sorted(given)} on site {site!r}, which has "
                f"{sorted(own)}; its index must list those, even where it has no block"
            )

    def product(self, a: Any, b: Any, site: Hashable) -> Array:
        """The matrix of a b. It passes through all of their charges, also those the site lacks."""
        a, b, [own] = _unlabelled(in_blocks(a)), _unlabelled(in_blocks(b)), self._bases_of((site,))
        between = find_bases([a, b], ["ij", "jk"])["j"]
        product: Array = np.matmul(
            dense(a, [own, between], "`a`"),
            dense(b, [between, own], "`b`"),
            dtype=np.result_type(float, *a.blocks.values(), *b.blocks.values()),
        )
        return product

    def whole_sum(self, operators: Sequence[Any], site: Hashable) -> tuple[Array, Array]:
        """Their sum's matrix with all of their charges, and which of its states the site has."""
        operators, [own] = list(map(in_blocks, operators)), self._bases_of((site,))
        sizes, what = dict(own.sizes), f"the term on {site!r:.80}"
        for index in (index for operator in operators for index in operator.indices):
            if any(sizes.setdefault(q, size) != size for q, size in index.chargemap.items()):
                raise Refused(f"{what} has the sectors {index.chargemap}, but also {sizes}")
        basis = Basis(sizes)
        matrix = np.sum([dense(one, [basis, basis], what) for one in operators], 0)
        is_listed = np.array([charge in own.sizes for charge in basis.charges()])
        return matrix.astype(np.result_type(matrix, float)), is_listed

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

    def in_order_of_sweep(self, sites: Sites) -> Sites:
        """Row by row of the state's drawing, so that a sweep cuts a path through them once."""
        state = self._state
        tensors = state.tensors
        drawn = draw(
            [one.inds for one in tensors], [one.tags for one in tensors], range(len(tensors))
        )
        of_index = {index: at for one, at in zip(tensors, drawn, strict=True) for index in one.inds}
        return tuple(sorted(sites, key=lambda site: of_index[state.site_ind(site)]))

    def norm_with_thread(self, sites: Sites) -> list[tuple[Array, Labels]]:
        """Of fermions. First come identities on the sites, and on a mode that runs through those.

        Each has the axes (mode before, bra, ket, mode after). The mode is empty or full, but only
        empty at its two ends. An array that keeps the parity may take an identity's place.
        """
        symmetry = self._example.symmetry
        even = symmetry.combine()
        odd = (1, *even[1:]) if isinstance(even, tuple) else 1
        modes = [[even], *[[even, odd]] * (len(sites) - 1), [even]]
        arrays, inputs = [], list[Labels]()
        for place, (site, basis) in enumerate(zip(sites, self._bases_of(sites), strict=True)):
            before, after = modes[place : place + 2]
            entries = np.einsum("lr,bk->lbkr", np.eye(len(before), len(after)), np.eye(len(basis)))
            charges = [before, basis.charges(), basis.charges(), after]
            arrays.append(self._from_dense(entries, charges, [False, False, True, True]))
            index = self._state.site_ind(site)
            inputs.append(
                [("thread", place), ("bra", index), ("ket", index), ("thread", place + 1)]
            )
        tags = [()] * len(sites) + [[self._state.site_tag(sites[end])] for end in (0, -1)]
        arrays += [self._from_dense(np.ones(1), [[even]], [dual]) for dual in (True, False)]
        inputs += [[("thread", end)] for end in (0, len(sites))]
        return self.around(arrays, inputs, tags)

    def around(
        self, operators: list[Any], inputs: list[Labels], tags: list[Any], whole: bool = False
    ) -> list[tuple[Array, Labels]]:
        """<state|operators|state>, for symmray arrays with labels such as ("bra", index)."""
        state, arrays, inputs, tags = self._state, list(operators), list(inputs), list(tags)
        used = {label for labels in inputs for label in labels}
        joined = {index for index in self._open if ("bra", index) not in used}
        for ket, bra in zip(state.tensors, _bras(state), strict=True):
            arrays += [ket.data, bra]
            inputs.append([("ket", index) for index in ket.inds])
            inputs.append([("ket" if index in joined else "bra", index) for index in ket.inds])
            tags += [ket.tags] * 2
        return plain_network(
            arrays, inputs, (), tags, unchanged=len(arrays if whole else operators)
        )

    def in_place_of_identity(self, group: Sites, matrix: Array) -> Array:
        """The array for an operator that keeps the parity. An identity's own has the trace 1."""
        shape = [len(basis) for basis in self._bases_of(group)]
        array: Array = matrix.reshape(shape * 2) * self._reversal(group)
        return array

    def projectors(self, site: Hashable) -> Array:
        """By state: the array that projects onto it, in place of the site's identity."""
        [basis], [index] = self._bases_of((site,)), self._indices_of((site,))
        signs = np.where(basis.parities() & index.dual, -1.0, 1.0)
        return np.asarray(np.einsum("sb,sk->sbk", np.diag(signs), np.eye(len(basis))))

    def conjugation_signs(self) -> list[Array]:
        """By tensor: a bra's entries over the conjugates of its ket's, or 0 if forbidden."""
        ones = self._state.copy(deep=True)
        for tensor in ones.tensors:
            if has_charges(array := tensor.data):  # A block that is not stored has a slope too.
                own = zip(array.indices, map(self._bases.__getitem__, tensor.inds), strict=True)
                indices = tuple(index.copy_with(chargemap=basis.sizes) for index, basis in own)
                array.modify(indices=indices)
                array.fill_missing_blocks()
            array.apply_to_arrays(lambda block: np.ones(block.shape))
        signs = []
        for ket, bra in zip(ones.tensors, ones.conj().tensors, strict=True):
            bases = [self._bases[label] for label in ket.inds]
            signs.append(dense(ket.data, bases, "a ket") * dense(bra.data, bases, "a bra"))
        return signs

    def own_entries(self) -> list[tuple[Array, ...]]:
        """By tensor: the index that takes those of its `to_dense()` from its dense array."""
        return [
            np.ix_(*own_states(tensor.data, [self._bases[label] for label in tensor.inds]))
            for tensor in self._state.tensors
        ]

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
        duals = [index.dual for index in self._indices_of(sites)]
        return self._from_dense(
            np.eye(math.prod(shape)).reshape(shape * 2) * self._reversal(sites) / math.prod(shape),
            [basis.charges() for basis in bases] * 2,
            duals + [not dual for dual in duals],
        )

    def _from_dense(self, entries: Array, charges: list[list[Any]], duals: list[bool]) -> Any:
        return type(self._example).from_dense(
            entries, index_maps=charges, duals=duals, symmetry=self._example.symmetry
        )


def _bras(state: Any) -> list[Any]:
    """The arrays of `state.conj()`, which itself fails on symmray's vectors of bond weights."""
    rest, bras = state.copy(), {}
    for key, tensor in state.tensor_map.items():
        if is_symmray(tensor.data) and not has_charges(tensor.data):
            bras[key] = rest.pop_tensor(key).data.copy()
            bras[key].apply_to_arrays(np.conj)
    bras |= {key: tensor.data for key, tensor in rest.conj_().tensor_map.items()}
    return [bras[key] for key in state.tensor_map]


def _unlabelled(operator: Any) -> Any:
    """Without the sign that `.H` gives an odd operator, by moving its label past its legs."""
    if not (operator.fermionic and operator.parity):
        return operator
    moved = sum(mode.parity for mode in operator.dummy_modes if mode.dual)
    return -operator if moved % 2 else operator
