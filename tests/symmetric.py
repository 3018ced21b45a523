"""Seeded random networks that conserve charges, as plain arrays with shuffled basis states."""

import functools

import numpy as np

# The order of each factor. 0 is U(1).
GROUPS = [(2,), (0,), (3,), (0, 0), (2, 2), (0, 2), (4,), (6,)]


def symmetric_arrays(rng, inputs, output, orders, sizes, dtype=float):
    """An index may be on any number of tensors, and twice on one. Its charges add up to zero."""
    moduli = np.array([order or 2**30 for order in orders])
    charges = {}
    for label, size in sizes.items():
        holders = [number for number, labels in enumerate(inputs) if label in labels]
        drawn = rng.integers(-1, 2, size=(len(holders), size, len(orders)))
        drawn[:, :2, 0] = rng.permutation(2)[:size]
        if label not in output:
            drawn[-1] -= drawn.sum(0)
        charges |= {(number, label): own for number, own in zip(holders, drawn, strict=True)}
    allowed = {label: rng.integers(size) for label, size in sizes.items()}  # One nonzero term.
    arrays = []
    for number, labels in enumerate(inputs):
        shape = [sizes[label] for label in labels]
        values = np.indices(shape, sparse=True)
        excess = np.zeros([*shape, len(orders)], int)
        for label in set(labels):
            own = charges[number, label]
            excess += own[values[labels.index(label)]] - own[allowed[label]]
        entries = rng.normal(size=shape) + (1j * rng.normal(size=shape) if dtype is complex else 0)
        arrays.append(entries * (excess % moduli == 0).all(-1))
    return arrays


def random_symmetric_network(seed, closed=False):
    """A small lattice with further bonds, hyper-indices, open legs and traces.

    One in four is a near miss: it has a tiny entry that the charges forbid.
    """
    rng = np.random.default_rng(seed)
    width, length = rng.integers(2, 5), rng.integers(3, 7)
    inputs = [[] for _ in range(width * length)]
    bonds = [(site, site + 1) for site in range(len(inputs)) if (site + 1) % width]
    bonds += [(site, site + width) for site in range(len(inputs) - width)]
    bonds += [rng.integers(len(inputs), size=rng.integers(1, 5)) for _ in range(rng.integers(6))]
    for label, holders in enumerate(bonds):
        for site in holders:
            inputs[site].insert(rng.integers(len(inputs[site]) + 1), label)
    sizes = {label: int(rng.choice([1, 2, 2, 3, 3, 4, 4, 5])) for label in range(len(bonds))}
    output = rng.permutation(len(bonds))[: 0 if closed else rng.integers(3)].tolist()
    dtype = complex if rng.integers(2) else float
    arrays = symmetric_arrays(rng, inputs, output, GROUPS[seed % len(GROUPS)], sizes, dtype)
    if rng.integers(4) == 0:
        spoiled = max(arrays, key=np.size)
        spoiled.flat[np.argmin(abs(spoiled))] = 1e-6
    return arrays, inputs, output


def random_symmetric_norm(seed):
    """A small lattice of kets with their conjugates, matrices on bonds, and open sites.

    One in six is a near miss: one bra differs a little from its ket's conjugate.
    """
    rng = np.random.default_rng(seed)
    width, length = rng.integers(2, 4), rng.integers(4, 7)
    sites = range(width * length)
    kets, matrices = [[site] for site in sites], [[] for _ in sites]
    sizes = dict.fromkeys(sites, 2)
    bonds = [(site, site + 1) for site in sites if (site + 1) % width]
    for first, second in bonds + [(site, site + width) for site in sites[:-width]]:
        labels = list(range(len(sizes), len(sizes) + rng.choice([1, 1, 1, 2])))
        sizes |= dict.fromkeys(labels, int(rng.integers(2, 5)))
        kets[first].insert(rng.integers(2), labels[0])
        kets[second].insert(rng.integers(2), labels[-1])
        matrices[first] += [labels] * (len(labels) - 1)
    kets = [labels for site in sites for labels in (kets[site], *matrices[site])]
    dtype = complex if rng.integers(3) else float
    arrays = symmetric_arrays(rng, kets, sites, GROUPS[seed % len(GROUPS)], sizes, dtype)
    opened = rng.permutation(len(sites))[: rng.integers(3)].tolist()
    joined = set(sites) - set(opened)
    bras = [[label if label in joined else ~label for label in ket] for ket in kets]
    arrays += [array.conj() for array in arrays]
    if rng.integers(6) == 0:
        arrays[-1] = arrays[-1] * (1 + 1e-8 * rng.normal(size=arrays[-1].shape))
    return arrays, kets + bras, opened + [~site for site in opened]


def peps_norm(width, length, bond, physical, modulus=2**30, dtype=float):
    """`bond` and `physical` are charges; a + 1000 b stands for two."""
    rng = np.random.default_rng(0)
    shuffled = functools.cache(lambda _: rng.permutation(bond))
    arrays, inputs = [], []
    for row, column in np.ndindex(length, width):
        bonds = [("v", r, column) for r in (row - 1, row) if 0 <= r < length - 1]
        bonds += [("h", row, c) for c in (column - 1, column) if 0 <= c < width - 1]
        sums = functools.reduce(np.add.outer, [*map(shuffled, bonds), physical]) % modulus
        totals, counts = np.unique(sums, return_counts=True)
        ket = rng.normal(size=sums.shape) + (
            1j * rng.normal(size=sums.shape) if dtype is complex else 0
        )
        ket *= sums == totals[counts.argmax()]
        ket *= len(bond) ** (len(bonds) / 4) / np.linalg.norm(ket)
        for layer, array in enumerate([ket, ket.conj()]):
            arrays.append(array)
            inputs.append([*((layer, *label) for label in bonds), (row, column)])
    return arrays, inputs, ()
