"""A row of a lattice as a matrix that is never formed."""

import contextlib
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np

from ..circuits.exact_zeros import Tensor, simplified
from ..circuits.rounding import Rounding, nearest
from ..client.client import Client
from ..embedded import contract
from ..errors import Refused
from ..network import Labels, Network, as_network, is_from_quimb, with_precise_factors
from ..options import check_job_keywords
from ..parts import as_parts
from ..problems import sorted_problems
from ..result import Result
from ..symmetry.arrays import is_symmray
from .unrolling import Layer, Sweep, as_count, read_sweep, repeated, tensors_of, unrolled


class Transfer:
    """What `harrow.transfer` gives."""

    def __init__(self, network: Network, before: Labels, after: Labels):
        sizes, bonds = network.structure.sizes, {*before, *after}
        if not 0 < len(before) == len(after) == len(set(before)) == len(set(after)):
            raise Refused("`before` and `after` must list equally many distinct labels")
        for label in (*before, *after):
            if label not in sizes:
                raise Refused(f"no tensor of the row has the label {label!r}")
        for label in set(network.structure.output) - bonds:
            raise Refused(f"the row's open label {label!r} is in neither `before` nor `after`")
        self._sizes = [sizes[label] for label in before]
        if self._sizes != [sizes[label] for label in after] or 0 in sizes.values():
            raise Refused("`before[k]` and `after[k]` must have one size, and no size can be 0")
        self._row = Layer(simplified(_with_long_factor(network), bonds), before, after)

    def powers(
        self,
        first: Any,
        last: Any,
        lengths: Iterable[int],
        client: Client | None = None,
        **options: Any,
    ) -> Result:
        """Entry i is <last| T^lengths[i] |first>, with nothing conjugated, all from one job.

        `first` and `last` are lists of one vector for each bond. Or they are networks, in which
        `first` has the labels `before` open, and `last` has `after`. The options are those of
        `contract`. Each entry has its own exponent and error, and raises Inexact by itself.
        """
        options["client"] = client
        check_job_keywords("powers", options)
        if isinstance(lengths, int):
            raise TypeError(f"`lengths` is a list, such as [{lengths}] or range({lengths + 1})")
        counts = [as_count(length, "a length") for length in lengths]
        sweep = self.sweep(first, last, sorted(counts))
        is_part = client is not None and counts != sorted(counts)  # Its job has another order.
        with as_parts(options) if is_part else contextlib.nullcontext(options) as own:
            rising = read_sweep(sweep, own)
        places = np.argsort(np.argsort(counts, kind="stable"))
        return sorted_problems(rising, lambda entries: entries[places], ("length",))

    def sweep(self, first: Any, last: Any, lengths: Iterable[int]) -> Sweep:
        """The job of `powers`, as `(network, readings)` for `Client.submit` or a file."""
        counts = [as_count(length, "a length") for length in lengths]
        if not counts or counts != sorted(counts):
            raise Refused(f"a sweep needs lengths, in rising order, unlike {counts!r:.80}")
        start = self._boundary(first, "first", self._row.before)
        end = self._boundary(last, "last", self._row.after).as_end()
        return unrolled(start, repeated(self._row, counts[-1], Rounding()), [end], counts)

    def eigenvalues(self, k: int, client: Client | None = None, **options: Any) -> Result:
        """The k of largest modulus, in falling order, each as often as it occurs, from one job.

        They are complex numbers, also for a real row. The options are those of `contract`, with
        `krylov_vectors` and `most_products`. Each entry has its own exponent and error, and raises
        Inexact by itself. With `vectors=True`, the result's `.vectors[i]` is the eigenvector of
        entry i, with an axis for each bond. See docs/eigenvalues.md.
        """
        options["client"] = client
        check_job_keywords("eigenvalues", options)
        network, own = self.search(k)
        return contract(network, **own, **options)

    def search(self, k: int) -> tuple[Network, dict[str, Any]]:
        """The job of `eigenvalues`, as `(network, options)` for `Client.submit` or a file."""
        tensors = [(nearest(array), labels) for array, labels in self._row.tensors]
        after = list(self._row.after)
        for place, label in enumerate(after):
            if label in self._row.before:  # The engine takes no bond that is on both sides.
                after[place] = object()
                tensors.append((np.eye(self._sizes[place]), (label, after[place])))
        numbers: dict[Hashable, int] = {}
        inputs = [[numbers.setdefault(one, len(numbers)) for one in own] for _, own in tensors]
        return as_network([array for array, _ in tensors], inputs, ()), {
            "eigenvalues": as_count(k, "`k`"),
            "before": [numbers[label] for label in self._row.before],
            "after": [numbers[label] for label in after],
        }

    def _boundary(self, given: Any, name: str, bonds: Labels) -> Layer:
        if is_from_quimb(given) or isinstance(given, Network):
            network = _plain_network(given, None)
            structure = network.structure
            if not set(structure.output) <= set(bonds) <= set(structure.sizes):
                raise Refused(f"`{name}` must have the open labels {list(bonds)!r:.200}")
        else:
            vectors = [
                np.ravel(one) if np.shape(one)[1:] == (1,) else one for one in given
            ]  # Kets.
            if len(vectors) != len(bonds) or any(np.ndim(one) != 1 for one in vectors):
                raise Refused(f"`{name}` must be a network, or a list of {len(bonds)} vectors")
            network = _plain_network(vectors, [(label,) for label in bonds])
        if (sizes := [network.structure.sizes[label] for label in bonds]) != self._sizes:
            raise Refused(f"the bonds of `{name}` have sizes {sizes}, but the row's {self._sizes}")
        return Layer(tensors_of(network), after=bonds)


def transfer(
    arrays: Any,
    inputs: Iterable[Any] | None = None,
    before: Labels | None = None,
    after: Labels | None = None,
) -> Transfer:
    """One row, as `(arrays, inputs, before, after)` or `(quimb_network, before, after)`.

    `before` and `after` list its open labels: `after[k]` of one row joins `before[k]` of the next.
    Nothing is computed yet.
    """
    given = [one for one in (inputs, before, after) if one is not None]
    has_labels = is_from_quimb(arrays) or isinstance(arrays, Network)
    if len(given) < (2 if has_labels else 3):
        raise TypeError("give (arrays, inputs, before, after), or (quimb_network, before, after)")
    if any(isinstance(side, set | frozenset) for side in given[-2:]):
        raise Refused(
            "give `before` and `after` as lists: they join by place, and a set has no order"
        )
    network = _plain_network(arrays, inputs if len(given) == 3 else None)
    return Transfer(network, tuple(given[-2]), tuple(given[-1]))


def _with_long_factor(row: Network) -> list[Tensor]:
    """Its tensors. The last has the digits that rounding took from quimb's power of ten."""
    tensors = tensors_of(row)
    for pair in with_precise_factors(row).factors[len(row.factors) :]:
        tensors[-1] = np.array(row.factors[-1] * pair.sum(dtype=np.longdouble)), ()
    return tensors


def _plain_network(arrays: Any, inputs: Iterable[Labels] | None) -> Network:
    """A fermionic tensor's signs depend on the whole network, so one row does not fix them."""
    if is_from_quimb(arrays):
        values = [tensor.data for tensor in arrays.as_network().tensors]
    elif isinstance(arrays, Network):
        values = []
    else:
        values = arrays = list(arrays)
    if any(map(is_symmray, values)):
        raise Refused("a sweep takes no symmray arrays; give dense ones, with any signs in them")
    return as_network(arrays, inputs, None)
