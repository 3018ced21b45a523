"""A state's network with some sites fixed, to many configurations at once."""

from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from ..errors import Refused
from ..network import Network, as_doubles, as_network, with_exponent
from ..symmetry.arrays import has_charges
from ..symmetry.numbering import Numbering, refuse_basis
from ..symmetry.states import SymmetricState
from ..values.operands import has_masked_entries
from .states import Array, State, Tensor

CONFIGURATION = "configuration"  # The label of the axis that runs over many.


def _state_vector(state: Any, basis: Any) -> tuple[State, dict[Any, Numbering]]:
    """Of a quimb state. Fermions get the signs of their sites' order, as further tensors."""
    plain = State.from_quimb(state)
    if not any(map(has_charges, state.arrays)):
        refuse_basis(basis)
        return plain, {}
    output = [index for index in plain.indices.values() if index in state.ind_map]
    output += sorted(set(state.outer_inds()) - set(output))
    whole, numberings = SymmetricState(state).in_basis(basis)
    tensors = [(array, tuple(labels)) for array, labels in whole.vector(output)]
    return State(tensors, plain.indices, plain.traced), numberings


def with_fixed_indices(tensors: list[Tensor], values: Mapping[Hashable, Array]) -> list[Tensor]:
    """Each tensor that has some of those indices gets the axis of configurations in their place."""
    fixed = []
    for array, labels in tensors:
        if axes := [axis for axis, label in enumerate(labels) if label in values]:
            rows = tuple(values[labels[axis]] for axis in axes)
            array = np.moveaxis(as_doubles(array, "a tensor of the state"), axes, range(len(axes)))[
                rows
            ]
            labels = (CONFIGURATION, *(label for label in labels if label not in values))
        fixed.append((array, labels))
    return fixed


def _fixed_signs(signs: list[Tensor], values: Mapping[Hashable, Array]) -> list[Tensor]:
    """Fermions have one for most pairs of sites. Those left with equal labels become one."""
    products: dict[tuple[Hashable, ...], Array] = {}
    for sign in signs:
        [(array, labels)] = with_fixed_indices([sign], values)
        products[labels] = products.get(labels, 1) * array
    return [(array, labels) for labels, array in products.items()]


def network_of_amplitudes(state: Any, configurations: Any, basis: Any) -> Network:
    """Entry i of its value is <configurations[i]|state>."""
    plain, numberings = _state_vector(state, basis)
    indices = [plain.indices[site] for site in plain.dimensions]
    if loose := plain.traced - set(indices):
        raise Refused(f"the state has the open index {min(map(str, loose))!r}, which is no site's")
    table = _read_configurations(configurations, plain.dimensions)
    for column, site in enumerate(plain.dimensions):
        if site in numberings:
            table[:, column] = numberings[site].places[table[:, column]]
    values, own = dict(zip(indices, table.T, strict=True)), state.num_tensors
    tensors = with_fixed_indices(plain.tensors[:own], values)
    tensors += _fixed_signs(plain.tensors[own:], values)
    if sum(CONFIGURATION in labels for _, labels in tensors) < 2:  # Or they would be one problem.
        tensors.append((np.ones(len(table)), (CONFIGURATION,)))
    arrays, inputs = zip(*tensors, strict=True)
    return with_exponent(as_network(arrays, inputs, [CONFIGURATION]), state.exponent)


def _read_configurations(configurations: Any, dimensions: Mapping[Hashable, int]) -> Array:
    if isinstance(configurations, str | Mapping):
        raise TypeError("give a list of configurations, even for one")
    sizes = list(dimensions.values())
    try:
        if not isinstance(configurations, np.ndarray):
            configurations = [_as_row(one, dimensions) for one in configurations]
        if has_masked_entries(configurations):
            raise ValueError
        table = np.asarray(configurations)
    except (ValueError, KeyError):
        table = np.empty(())
    if table.shape[:1] == (0,):
        return np.zeros((0, len(sizes)), int)
    if table.shape[1:] != (len(sizes),) or table.dtype.kind not in "biu":
        raise Refused(f"a configuration must have a whole number for each of {len(sizes)} sites")
    if (wrong := np.argwhere((table < 0) | (table >= sizes))).size:
        row, column = wrong[0]
        raise Refused(
            f"configuration {row} has {table[row, column]} on the site "
            f"{list(dimensions)[column]!r}, whose states are 0 to {sizes[column] - 1}"
        )
    return table.astype(int)


def _as_row(configuration: Any, dimensions: Mapping[Hashable, int]) -> Any:
    if isinstance(configuration, Mapping):
        if configuration.keys() != dimensions.keys():
            raise KeyError
        return [configuration[site] for site in dimensions]
    return list(map(int, configuration)) if isinstance(configuration, str) else configuration
