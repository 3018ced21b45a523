"""Turns a fermionic network into an ordinary one of exactly the same value.

Exchanging two legs whose states have parities p and q gives a factor (-1)^pq. We sweep over a
drawing of the network, keep the open legs in a line, and note each exchange that this takes:

    ket  bra
     |    |          The ket's right leg crosses the bra's upper one. So the ket gains that index as
   --K----+--        a further axis, along which only its sign changes. The index is open at that
     | \\  |          moment anyway, so the contraction is no wider.
   --+----B--
     |    |

Each tensor counts as even, since an odd one has a leg of size 1 for its *dummy mode*. So a tensor
passes any leg freely, and so does the whole line, which is what closes a cylinder without signs.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..errors import Refused
from .arrays import Array, Labels
from .drawing import Place

Leg = tuple[Hashable, bool]  # A label, and whether this end of it is dual.
Pair = tuple[Hashable, Hashable]  # Stands for (-1)^pq. A leg paired with itself gives (-1)^p.

_MOST_FURTHER_AXES = 2  # That signs add to a tensor. Other signs become matrices of their own.
_MOST_ENTRIES = 2**16  # To which those axes may swell it.


@dataclass(frozen=True)
class _Dummy:
    label: Hashable


def legs_of(array: Any, labels: Labels, what: str) -> list[Leg]:
    """Of a fermionic array, in the order that defines its signs."""
    if getattr(array.symmetry, "N", 2) % 2:  # Only an odd order does not conserve the parity.
        for sector in array.blocks:
            if (sum(map(array.symmetry.parity, sector)) + array.parity) % 2:
                raise Refused(
                    f"{what} has the block {sector}, whose parity is not the array's, so the "
                    "network's sign is undefined; fermions need a group of even order"
                )
    modes = [mode for mode in array.dummy_modes if mode.parity % 2]
    if (len(modes) + array.parity) % 2:
        raise Refused(
            f"{what} has {'odd' if array.parity else 'even'} parity but {len(modes)} odd dummy "
            "modes, so the network's sign is undefined; give each odd array a `label` of its own"
        )
    dummies = [(_Dummy(mode.label), bool(mode.dual)) for mode in modes]
    return [*dummies, *zip(labels, array.duals, strict=True)]


def open_legs(arrays: Sequence[Any], output: Labels) -> list[Hashable]:
    """Of the result: the dummy modes that have no conjugate, sorted as by symmray, and `output`."""
    holders: dict[Leg, int] = {}
    unpaired: dict[Hashable, Any] = {}
    for number, array in enumerate(arrays):
        for mode in getattr(array, "dummy_modes", ()):
            if mode.parity % 2 == 0:
                continue
            if (mode.label, mode.dual) in holders:
                raise Refused(
                    f"tensor {number} and tensor {holders[mode.label, mode.dual]} both have the "
                    f"label {mode.label!r}, so the network's sign is undefined"
                )
            holders[mode.label, mode.dual] = number
            if unpaired.pop(mode.label, None) is None:
                unpaired[mode.label] = mode
    return [*(_Dummy(mode.label) for mode in sorted(unpaired.values())), *output]


def exchanges(
    legs: Sequence[Sequence[Leg]], places: Sequence[Place], result: Labels
) -> dict[Pair, int]:
    """The pairs that are exchanged an odd number of times, each with a tensor where that happens.

    `legs` are by tensor. `result` lists the legs that have one end, in the order wanted.
    """
    sweep = sorted(range(len(legs)), key=places.__getitem__)
    ends = defaultdict(list)
    for tensor in sweep:
        for label, _ in legs[tensor]:
            ends[label].append(places[tensor].across)
    # A leg runs beside the tensor that opens it, on the side of the one that closes it.
    across = {label: x[0] + min(max((x[-1] - x[0]) / 2, -0.5), 0.5) for label, x in ends.items()}
    labels = sorted(across, key=across.__getitem__)
    ranks = {label: rank for rank, label in enumerate(labels)}
    positions = sorted(across.values())
    # Sets of legs are integers, with a bit for each rank.
    dummies = sum(1 << rank for label, rank in ranks.items() if isinstance(label, _Dummy))
    pairs: dict[Pair, int] = {}

    def exchange(rank: int, others: int, tensor: int) -> None:
        # Dummy modes are always odd, so only their number matters.
        others = others & ~dummies ^ ((others & dummies).bit_count() % 2) << rank
        for other in _members(others):
            pair = labels[min(rank, other)], labels[max(rank, other)]
            if pairs.pop(pair, None) is None:
                pairs[pair] = tensor

    line, holder = 0, {}
    for tensor in sweep:
        own = [(ranks[label], not dual) for label, dual in legs[tensor]]
        for first, second in itertools.combinations(own, 2):
            if first > second:
                exchange(first[0], 1 << second[0], tensor)
        cut = bisect.bisect_left(positions, places[tensor].across)
        after = line
        for rank, _ in own:
            after ^= 1 << rank
            holder[rank] = tensor
        spectators = line & after & ~dummies
        for rank, is_ket in own:
            low, high = (rank + 1, cut) if rank < cut else (cut, rank)
            passed = line & (1 << high) - (1 << low)
            if 2 * (passed & spectators).bit_count() > spectators.bit_count() + 1:
                passed ^= line  # The other way round is shorter.
            if line >> rank & 1 and is_ket != (rank < cut):
                passed ^= 1 << rank  # A bond closes with its dual end on the left.
            exchange(rank, passed, tensor)
        line = after
    for rank in map(ranks.__getitem__, result):
        line ^= 1 << rank
        exchange(rank, line & (1 << rank) - 1, holder[rank])
    return pairs


def _members(bits: int) -> Iterator[int]:
    while bits:
        yield (rank := bits.bit_length() - 1)
        bits ^= 1 << rank


def with_signs(
    tensors: Sequence[tuple[Array, Labels]],
    places: Sequence[Place],
    pairs: Mapping[Pair, int],
    parities: Mapping[Hashable, Array],
    unchanged: int,
) -> list[tuple[Array, Labels]]:
    """The same tensors, in the same order, and then any that hold nothing but signs.

    The first `unchanged` take no signs, so their environments are those of the fermionic network.
    """
    holders = defaultdict(list)
    for number, (_, labels) in enumerate(tensors):
        for label in labels:
            holders[label].append(number)
    even = {label for label, odd in parities.items() if not odd.any()}
    mixed = {label for label, odd in parities.items() if not odd.all()}
    axes = [list(labels) for _, labels in tensors]
    factors: dict[int, list[Labels]] = defaultdict(list)
    apart: list[tuple[Array, Labels]] = []
    for pair, tensor in pairs.items():
        if not even.isdisjoint(pair):
            continue
        varying = [label for label in dict.fromkeys(pair) if label in mixed]
        hosts = holders[varying[0]] if varying else [tensor]
        if hosts := [host for host in hosts if all(label in axes[host] for label in varying)]:
            factors[max(hosts)].append(varying)
            continue
        # A norm keeps its mirror only if each sign stays on a site that has both of its legs.
        ends = [holders[label] for label in varying] if len(varying) == 2 else [[], []]
        near = [
            max(two)
            for two in itertools.product(*ends)
            if places[two[0]].site == places[two[1]].site
        ]
        if near and all(places[host].site != places[tensor].site for host in near):
            tensor = near[0]
        grown = axes[tensor] + [label for label in varying if label not in axes[tensor]]
        if (
            len(grown) <= len(tensors[tensor][1]) + _MOST_FURTHER_AXES
            and math.prod(len(parities[label]) for label in grown) <= _MOST_ENTRIES
        ):
            axes[tensor] = grown
            factors[tensor].append(varying)
        else:
            apart.append((_signs([varying], varying, parities), varying))

    signed = list(tensors)
    known: dict[Hashable, Array] = {}  # A lattice has the same few in every row.
    for number, own in factors.items():
        array, labels = tensors[number]
        if number < unchanged:
            used = list(dict.fromkeys(itertools.chain(*own)))
            apart.append((_signs(own, used, parities), used))
        else:
            array = array.reshape(array.shape + (1,) * (len(axes[number]) - len(labels)))
            pattern = (
                array.ndim,
                *(
                    tuple(
                        (axes[number].index(label), parities[label].tobytes()) for label in factor
                    )
                    for factor in own
                ),
            )
            if pattern not in known:
                known[pattern] = _signs(own, axes[number], parities)
            signed[number] = array * known[pattern], axes[number]
    return signed + apart


def _signs(factors: Sequence[Labels], axes: Labels, parities: Mapping[Hashable, Array]) -> Array:
    """A factor is -1 where all of its labels are odd. Axes that none has get the size 1."""
    negative: Array = np.zeros((1,) * len(axes), bool)
    for labels in factors:
        odd: Array = np.ones((), bool)
        for label in labels:
            odd = odd & parities[label].reshape([-1] + [1] * (len(axes) - 1 - axes.index(label)))
        negative = negative ^ odd
    return np.where(negative, -1.0, 1.0)


def permutation_signs(parities: Sequence[Array], order: Sequence[int]) -> Array:
    """For putting axes with these parities into `order`. It has the axes as they were."""
    inverted = [pair for pair in itertools.combinations(order, 2) if pair[0] > pair[1]]
    signs = _signs(inverted, range(len(parities)), dict(enumerate(parities)))
    return np.broadcast_to(signs, [len(own) for own in parities])
