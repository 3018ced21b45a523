"""Times the real norms of symmetric PEPS with Harrow, symmray or YASTN, all unchecked.

    python -m bench.peers.symmetric symmray harrow

A peer sweeps the rows back and forth. As an expert would, it keeps the legs on either side of the
site in hand fused into one. Only that sweep is timed, but all of Harrow's call is.
"""

import argparse
import itertools
import sys
import time
from collections.abc import Hashable, Sequence
from typing import Any, NamedTuple

import numpy as np
import symmray

import harrow

Tensor = tuple[Any, list[Hashable]]
Rows = list[list[tuple[Tensor, Tensor]]]  # The ket and the bra of each site.


class Family(NamedTuple):
    group: str
    bond: dict[Any, int]  # The states of each charge.
    width: int
    merged: bool = True  # Whether the peers are faster with each ket and bra merged first.


TWO_KINDS = dict.fromkeys([(0, 0), (0, 1), (1, 0), (1, 1)], 1)
FAMILIES = {
    "z2-2": Family("Z2", {0: 1, 1: 1}, 11),
    "z2-4": Family("Z2", {0: 2, 1: 2}, 5),
    "u1-3": Family("U1", {0: 2, 1: 1}, 7),
    "u1-4": Family("U1", {-1: 1, 0: 2, 1: 1}, 6),
    "u1-7": Family("U1", {-1: 2, 0: 2, 1: 3}, 4, merged=False),
    "hubbard": Family("U1U1", TWO_KINDS, 6),
}


def random_norm(family: Family, length: int) -> Rows:
    """Each ket has the total charge that allows the most entries."""
    rng, symmetry = np.random.default_rng(0), symmray.get_symmetry(family.group)
    physical = TWO_KINDS if family.group == "U1U1" else {0: 1, 1: 1}

    def site(row: int, column: int) -> tuple[Tensor, Tensor]:
        bonds = [("down", r, column) for r in (row - 1, row) if 0 <= r < length - 1]
        bonds += [("right", row, c) for c in (column - 1, column) if 0 <= c < family.width - 1]
        axes: list[dict[Any, int]] = [*[family.bond] * len(bonds), physical]
        dual = (row + column) % 2 == 1
        blocks: dict[Any, dict[Any, Any]] = {}
        for sector in itertools.product(*axes):
            block = rng.normal(size=[axis[q] for axis, q in zip(axes, sector, strict=True)]) / 2
            blocks.setdefault(symmetry.combine(*sector), {})[sector] = block
        total = max(blocks, key=lambda q: sum(block.size for block in blocks[q].values()))
        indices = [symmray.BlockIndex(axis, dual=dual) for axis in axes]
        charge = symmetry.sign(total, dual)
        ket = symmray.AbelianArray(indices, charge, blocks[total], symmetry=family.group)
        place = ("physical", row, column)
        return (ket, [*bonds, place]), (ket.conj(), [*((*bond, "bra") for bond in bonds), place])

    return [[site(row, column) for column in range(family.width)] for row in range(length)]


class Symmray:
    def convert(self, array: Any) -> Any:
        return array

    def tensordot(self, left: Any, right: Any, axes: Any) -> Any:
        return symmray.tensordot(left, right, axes, preserve_array=True)

    def fuse(self, array: Any, first: tuple[int, ...], rest: Sequence[int]) -> Any:
        return array.fuse(first, *((axis,) for axis in rest))

    def unfuse(self, array: Any, axis: int) -> Any:
        return array.unfuse(axis)


class Yastn(Symmray):
    def convert(self, array: Any) -> Any:
        import yastn

        config = yastn.make_config(sym=type(array.symmetry).__name__.replace("1U", "1xU"))
        tensor = yastn.Tensor(config, s=[1 - 2 * dual for dual in array.duals], n=array.charge)
        for sector, block in array.blocks.items():
            tensor.set_block(ts=sector, Ds=block.shape, val=block)
        return tensor

    def tensordot(self, left: Any, right: Any, axes: Any) -> Any:
        return left.tensordot(right, axes)

    def fuse(self, array: Any, first: tuple[int, ...], rest: Sequence[int]) -> Any:
        return array.fuse_legs([first, *rest], mode="hard")

    def unfuse(self, array: Any, axis: int) -> Any:
        return array.unfuse_legs(axis)


def product(peer: Symmray, left: Tensor, right: Tensor) -> Tensor:
    shared = [label for label in left[1] if label in right[1]]
    axes = [[labels.index(label) for label in shared] for _, labels in (left, right)]
    kept = [label for label in left[1] + right[1] if label not in shared]
    return peer.tensordot(left[0], right[0], axes), kept


def fused(peer: Symmray, tensor: Tensor, group: Sequence[Hashable]) -> Tensor:
    """The new leg has the group's first label."""
    array, labels = tensor
    rest = [label for label in labels if label not in group]
    array = peer.fuse(array, tuple(map(labels.index, group)), list(map(labels.index, rest)))
    return array, [group[0], *rest]


def double_layer(ket: Tensor, bra: Tensor) -> Tensor:
    """Its legs do not remember that they were fused, which would only slow the peers down."""
    site = product(Symmray(), ket, bra)
    for pair in zip(ket[1][:-1], bra[1][:-1], strict=True):
        site = fused(Symmray(), site, pair)
    plain = [symmray.BlockIndex(index.chargemap, dual=index.dual) for index in site[0].indices]
    return site[0].copy_with(indices=tuple(plain)), site[1]


def time_peer(peer: Symmray, family: Family, rows: Rows) -> tuple[float, float]:
    def prepared(site: tuple[Tensor, Tensor]) -> list[Tensor]:
        layers = [double_layer(*site)] if family.merged else site
        return [(peer.convert(array), labels) for array, labels in layers]

    sites = [list(map(prepared, row)) for row in rows]
    zero = symmray.get_symmetry(family.group).combine()
    ends, one = [symmray.BlockIndex({zero: 1})] * 2, {(zero, zero): np.ones((1, 1))}
    start = symmray.AbelianArray(ends, zero, one, symmetry=family.group)
    edge: Tensor = peer.convert(start), [0, 1]  # The fused legs on the left and on the right.
    groups: list[list[list[Hashable]]] = [[], []]
    began = time.perf_counter()
    for row, own in enumerate(sites):
        behind, ahead = row % 2, 1 - row % 2
        for column, layers in list(enumerate(own))[:: 1 - 2 * behind]:
            if groups[ahead]:
                axis = edge[1].index(ahead)
                edge[1][axis : axis + 1] = groups[ahead].pop()
                edge = peer.unfuse(edge[0], axis), edge[1]
            for layer in layers:
                edge = product(peer, edge, layer)
            down = [("down", row, column), ("down", row, column, "bra")]
            if made := [label for label in down if label in edge[1]]:
                groups[behind].append([behind, *made])
                edge = fused(peer, edge, groups[behind][-1])
    return float(np.ravel(edge[0].to_dense())[0]), time.perf_counter() - began


def time_harrow(rows: Rows) -> tuple[float, float]:
    arrays, inputs = zip(*(layer for row in rows for site in row for layer in site), strict=True)
    began = time.perf_counter()
    value = float(harrow.contract(arrays, inputs, (), verify=False).value)
    return value, time.perf_counter() - began


def main() -> int:
    peers = {"symmray": Symmray(), "yastn": Yastn()}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("libraries", nargs="+", choices=["harrow", *peers])
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=FAMILIES)
    parser.add_argument("--length", type=int, default=16)
    parser.add_argument("--apart", action="store_true", help="peers merge no ket with its bra")
    arguments = parser.parse_args()
    agree = True
    for name in arguments.families:
        family = FAMILIES[name]._replace(merged=FAMILIES[name].merged and not arguments.apart)
        rows, values = random_norm(family, arguments.length), []
        for library in arguments.libraries:
            peer = peers.get(library)
            value, seconds = time_peer(peer, family, rows) if peer else time_harrow(rows)
            print(f"{name} {library} {seconds:.2f} s {value:.9e}", flush=True)
            values.append(value)
        agree &= np.allclose(values, values[0], rtol=1e-10, atol=0)
    return 0 if agree else 1


if __name__ == "__main__":
    sys.exit(main())
