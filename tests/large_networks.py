"""Seeded jobs of production's size, with the clusters to plan them for. None is ever run."""

import functools

import numpy as np

import harrow

from .symmetric import peps_norm

CLUSTERS = [
    {"nodes": 512, "memory": "256GiB", "threads": 64},
    {"nodes": 96, "memory": "4GiB", "threads": 2},
    {"nodes": 24, "memory": "512MiB", "threads": 1},
    {"nodes": 6, "memory": "512MiB", "threads": 1, "core_flops": 1e9},
    {"nodes": 1, "memory": "64GiB", "threads": 8},
]
OPTIONS = [{}] * 5 + [
    {"environments": True},
    {"environments": True},
    {"precision": "wide"},
    {"verify": True},
    {"verify": False},
    {"symmetry": True},
    {"symmetry": False},
    {"min_slices": 64},
]


def pick(rng, choices):
    return choices[rng.integers(len(choices))]


def width_for(rng, cluster, states_per_site):
    """So that a boundary takes between a few millionths of the cluster's memory and all of it."""
    amount, unit = int(cluster["memory"][:-3]), {"MiB": 2**20, "GiB": 2**30}[cluster["memory"][-3:]]
    bits = np.log2(cluster["nodes"] * amount * unit / 16) - pick(rng, [1, 2, 3, 4, 6, 9, 18])
    return max(3, int(bits / np.log2(states_per_site)))


def draw(rng, shape, dtype):
    return 1 + 0.6 * rng.normal(size=shape) + (0.6j * rng.normal(size=shape) if dtype else 0)


def state(rng, cluster):
    """A norm with no symmetry, a parity, Z3, U(1) or two of those."""
    bond, physical, modulus = pick(
        rng,
        [
            ([0, 0], [0, 0], 2),
            ([0, 0, 0], [0, 0], 2),
            ([0] * 5, [0, 0], 2),
            ([0, 1], [0, 1], 2),
            ([0, 1], [0, 1], 2),
            ([0, 1, 1], [0, 1], 2),
            ([0, 1, 0, 1], [0, 1, 1, 0], 2),
            ([0, 1, 2], [0, 1, 2], 3),
            ([0, 1], [0, 1], 2**30),
            ([0, 1, 1000, 1001], [0, 1, 1000, 1001], 2**30),
        ],
    )
    width = width_for(rng, cluster, len(bond) ** 2)
    length = int(rng.integers(width, 2000 // width + 1) if rng.random() < 0.4 else 2 * width)
    dtype = pick(rng, [float, complex, complex])
    arrays, inputs, _ = peps_norm(width, length, bond, physical, modulus, dtype)
    if rng.random() < 0.5:  # As in a physical state, the entries mostly have one sign.
        kets = [abs(ket) + 0.3 * ket for ket in arrays[::2]]
        arrays = [layer for ket in kets for layer in (ket, ket.conj())]
    if rng.random() < 0.2:  # A density matrix.
        site = 2 * int(rng.integers(width * length))
        inputs[site + 1][-1] = "bra"
        return (arrays, inputs, (inputs[site][-1], "bra")), {}
    return (arrays, inputs, ()), pick(rng, OPTIONS)


def circuit(rng, cluster):
    """An amplitude on a grid, with dense, diagonal or conserving gates."""
    qubits = width_for(rng, cluster, 2)
    columns = pick(rng, [1, 2, int(qubits**0.5)])
    rows = qubits // columns
    ends = {site: (site, 0) for site in np.ndindex(rows, columns)}
    kind = pick(rng, ["dense", "diagonal", "conserving"])
    basis = [np.eye(2)[sum(site) % 2] for site in ends]
    arrays, inputs = list(basis), [[end] for end in ends.values()]

    def apply(gate, *sites):
        new = [(site, len(arrays)) for site in sites]
        arrays.append(gate.reshape([2] * 2 * len(sites)))
        inputs.append([*new, *(ends[site] for site in sites)])
        ends.update(zip(sites, new, strict=True))

    def unitary(size):
        return np.linalg.qr(draw(rng, (size, size), complex)).Q

    tensors, layer = pick(rng, [500, 1500, 4000]), 0
    while len(arrays) < tensors:
        axis, layer = layer % 2, layer + 1
        for site in list(ends):
            other = (site[0] + 1 - axis, site[1] + axis)
            if other not in ends or site[axis] % 2 != layer // 2 % 2:
                continue
            gate = np.diag(np.exp(1j * rng.normal(size=4))) if kind != "dense" else unitary(4)
            if kind == "conserving":
                gate[1:3, 1:3] = unitary(2)
            apply(gate, site, other)
            if kind == "diagonal":
                apply(unitary(2), site)
                apply(unitary(2), other)
    opened = pick(rng, [0, 0, 0, 3])
    labels = list(ends.values())
    network = arrays + basis[opened:], inputs + [[end] for end in labels[opened:]], labels[:opened]
    return network, {} if opened else pick(rng, OPTIONS)


def classical(rng, cluster):
    """A partition function, with a tensor on each site or a matrix on each bond."""
    states = pick(rng, [2, 2, 3, 4, 7])
    width = width_for(rng, cluster, states)
    sites = list(np.ndindex(max(width, pick(rng, [600, 2000]) // width), width))
    bonds = [
        (one, other)
        for one in sites
        for other in ((one[0] + 1, one[1]), (one[0], one[1] + 1))
        if other <= sites[-1] and other[1] < width
    ]
    if rng.random() < 0.5:
        arrays = [np.exp(rng.normal() * np.eye(states)) for _ in bonds]
        return (arrays, bonds, ()), pick(rng, OPTIONS)
    inputs = {site: [] for site in sites}
    for number, bond in enumerate(bonds):
        for site in bond:
            inputs[site].append(number)
    order = pick(rng, [1, states])

    def tensor(legs):
        total = functools.reduce(np.add.outer, [np.arange(states)] * legs)
        return rng.random(total.shape) * (total % order == 0)

    arrays = [tensor(len(legs)) for legs in inputs.values()]
    return (arrays, list(inputs.values()), ()), pick(rng, OPTIONS)


def row_of_a_state(rng, cluster):
    """Powers or eigenvalues of a matrix product state's row, or of a PEPS's."""
    is_complex = rng.random() < 0.5
    if rng.random() < 0.6:
        bond = int(pick(rng, [512, 1024, rng.integers(200, 1300), rng.integers(200, 1300)]))
        site = draw(rng, (bond, pick(rng, [2, 3]), bond), is_complex)
        arrays, inputs, before, after = [site, site.conj()], ["apc", "bpd"], "ab", "cd"
    else:
        bond = pick(rng, [2, 3, 4, 6])
        width = max(2, width_for(rng, cluster, bond**2) - 2)
        site = draw(rng, [bond] * 4 + [2], is_complex)
        places = list(np.ndindex(width, 2))
        arrays = [site.conj() if layer else site for _, layer in places]
        before, after = ([(side, *place) for place in places] for side in "ba")
        inputs = [
            [("b", x, layer), ("a", x, layer), (x, layer), ((x + 1) % width, layer), x]
            for x, layer in places
        ]
    row = harrow.transfer(arrays, inputs, list(before), list(after))
    if rng.random() < 0.35:
        network, options = row.search(int(rng.integers(1, 5)))
        return (network,), options | {"vectors": bool(rng.random() < 0.5)}
    ends = [rng.random(bond)] * len(before)
    lengths = sorted({int(length) for length in rng.integers(0, 5, size=4)})
    network, readings = row.sweep(ends, ends, lengths)
    return (network,), {"readings": readings}


KINDS = [state, circuit, row_of_a_state, state, classical]


def large_job(seed):
    """The arguments and the keywords of `harrow.plan`."""
    rng = np.random.default_rng(seed)
    cluster = pick(rng, CLUSTERS)
    network, options = KINDS[seed % len(KINDS)](rng, cluster)
    return network, cluster | options | {"seconds": 0.2, "search_threads": 1, "seed": seed}
