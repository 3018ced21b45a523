"""Irregular networks, each with the sweep that a physicist would write from its coordinates.

A network is drawn in three stages: a *shape* says which sites (row, column, ...) exist and which
are bonded; a *model* puts tensors on them; and the width is raised until the sweep's largest tensor
is too large for one node. `draw(seed)` does all three.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from random import Random

import numpy as np

from ..workloads.disguise import haar_isometry

Site = tuple[int, ...]
Bond = tuple[Site, Site]
# Tensors in the order in which one running tensor absorbs them. An inner list is contracted first.
Sweep = list["int | Sweep"]

TENSORS = (2000, 4000)
# Of the sweep's largest tensor, in log2 elements: from 2 to 32 times a node of 64 MiB.
WIDTHS = (23, 27)


@dataclass
class Shape:
    bonds: list[Bond]
    # Side arms, each in order from its tip, by the site of the main sweep that takes them in.
    arms: dict[Site, list[Site]] = field(default_factory=dict)


@dataclass
class Network:
    name: str
    inputs: list[list[Hashable]]
    output: list[Hashable]
    size_dict: dict[Hashable, int]
    sweep: Sweep

    def ssa_path(self) -> list[tuple[int, int]]:
        path = []

        def contract(part: "int | Sweep") -> int:
            if isinstance(part, int):
                return part
            running = contract(part[0])
            for other in part[1:]:
                path.append((running, contract(other)))
                running = len(self.inputs) + len(path) - 1
            return running

        contract(self.sweep)
        return path

    def width(self) -> float:
        """log2 of the elements of the sweep's largest tensor."""
        pins = Counter(label for labels in [*self.inputs, self.output] for label in labels)
        live = [dict.fromkeys(labels, 1) for labels in self.inputs]
        largest = 1
        for left, right in self.ssa_path():
            legs = live[left]
            for label, count in live[right].items():
                legs[label] = legs.get(label, 0) + count
                if legs[label] == pins[label]:
                    del legs[label]
            live.append(legs)
            largest = max(largest, math.prod(map(self.size_dict.get, legs)))
        return math.log2(largest)

    def with_values(self, seed: int) -> tuple[list[np.ndarray], np.ndarray]:
        """Arrays for the tensors, and their contraction, which is known without contracting.

        Each tensor is a sum of two products of vectors, with a random phase for each. On any bond
        the two vectors are orthonormal, so only the two terms survive in which all tensors agree.
        """
        rng = np.random.default_rng(seed)
        pins = Counter(label for labels in [*self.inputs, self.output] for label in labels)
        vectors = {
            label: haar_isometry(rng, 2, size) if pins[label] == 2 else np.eye(2, size)
            for label, size in self.size_dict.items()
        }
        conjugated = set(self.output)  # Each bond's second tensor has the conjugate vectors.

        def tensor(weights: np.ndarray, labels: list[Hashable]) -> np.ndarray:
            terms = weights
            for label in labels:
                own = vectors[label].conj() if label in conjugated else vectors[label]
                terms = np.einsum("t...,ti->t...i", terms, own)
                conjugated.add(label)
            return terms.sum(axis=0)

        phases = np.exp(2j * np.pi * rng.random((len(self.inputs), 2)))
        arrays = list(map(tensor, phases, self.inputs))
        return arrays, tensor(phases.prod(axis=0), self.output)

    def shuffled(self, rng: Random) -> "Network":
        """Only the graph is left: tensors, axes and labels are in no order."""
        names = {label: f"i{n}" for n, label in enumerate(_mixed(self.size_dict, rng))}
        order = _mixed(range(len(self.inputs)), rng)
        places = {tensor: place for place, tensor in enumerate(order)}

        def renumbered(part: "int | Sweep") -> "int | Sweep":
            return places[part] if isinstance(part, int) else list(map(renumbered, part))

        return Network(
            self.name,
            [[names[label] for label in _mixed(self.inputs[tensor], rng)] for tensor in order],
            [names[label] for label in self.output],
            {name: self.size_dict[label] for label, name in names.items()},
            renumbered(self.sweep),
        )


def _mixed(items, rng: Random) -> list:
    return rng.sample(list(items), len(items))


# ---- Shapes. Each takes a width and a length in sites, and the sweep runs along the length.


def _lattice(rng: Random, sites, wrap: tuple[int, int] = (0, 0)) -> Shape:
    """Square, triangular or honeycomb. `wrap` has the periods of rows and of columns, or 0."""
    kind = rng.choice(["square"] * 4 + ["triangular", "honeycomb"])
    present, bonds = set(sites), []
    for row, column in sorted(present):
        steps = [(0, 1)]
        if kind != "honeycomb" or (row + column) % 2 == 0:
            steps.append((1, 0))
        if kind == "triangular":
            steps.append((1, 1))
        for down, right in steps:
            other = zip((row + down, column + right), wrap, strict=True)
            other = tuple(x % period if period else x for x, period in other)
            if other in present and other != (row, column):
                bonds.append(((row, column), other))
    return Shape(list(dict.fromkeys(bonds)))


def _rectangle(rows, columns) -> set[Site]:
    return set(itertools.product(rows, columns))


def _perforated(rng: Random, width: int, length: int, holes: int) -> set[Site]:
    sites = _rectangle(range(length), range(width))
    for _ in range(holes):
        radius = rng.uniform(0.08, 0.3) * width
        centre = (rng.uniform(0.05, 0.95) * length, rng.uniform(radius, width - 1 - radius))
        sites = {site for site in sites if math.dist(site, centre) > radius}
    return sites


def holes(rng: Random, width: int, length: int) -> Shape:
    return _lattice(Random(rng.random()), _perforated(rng, width, length, rng.choice([1, 1, 3, 8])))


def necks(rng: Random, width: int, length: int) -> Shape:
    kind, sites = Random(rng.random()), _rectangle(range(length), range(width))
    for _ in range(rng.choice([1, 1, 2, 6])):
        neck = math.ceil(rng.uniform(0.2, 0.8) * width)
        left = round(rng.choice([0.5, rng.random()]) * (width - neck))
        top = int(rng.uniform(0.1, 0.9) * length)
        rows = range(top, top + math.ceil(rng.random() * width))
        sites -= _rectangle(rows, [*range(left), *range(left + neck, width)])
    return _lattice(kind, sites)


def notches(rng: Random, width: int, length: int) -> Shape:
    """Slits and wedges, cut in from either side."""
    kind, sites = Random(rng.random()), _rectangle(range(length), range(width))
    for _ in range(rng.choice([1, 2, 4, 10])):
        depth, middle = rng.uniform(0.2, 0.6) * width, int(rng.random() * length)
        slope, side = rng.choice([0.01, 0.3, 1]), rng.choice([0, width - 1])
        sites = {
            (row, column)
            for row, column in sites
            if abs(row - middle) >= slope * (depth - abs(column - side))
        }
    return _lattice(kind, sites)


def vacancies(rng: Random, width: int, length: int) -> Shape:
    """Sites or bonds are missing at random."""
    kind, share = Random(rng.random()), rng.choice([0.003, 0.01, 0.03, 0.1])
    sites = sorted(_rectangle(range(length), range(width)))
    if rng.random() < 0.6:
        return _lattice(kind, [site for site in sites if rng.random() > share])
    return Shape([bond for bond in _lattice(kind, sites).bonds if rng.random() > share])


def outline(rng: Random, width: int, length: int) -> Shape:
    """The edges wander, or step in and out."""
    kind, rounded = Random(rng.random()), rng.choice([float, round])
    waves = [(rng.uniform(1, 8) * math.tau / length, rng.random() * math.tau) for _ in range(2)]
    sites = set()
    for row in range(length):
        left, right = (
            rounded((1 + math.sin(k * row + phase)) / 2) * width / 4 for k, phase in waves
        )
        sites |= _rectangle([row], range(round(left), width - round(right)))
    return _lattice(kind, sites)


def fork(rng: Random, width: int, length: int) -> Shape:
    """A slit from one end, or from both, leaves two legs side by side."""
    slit = int(rng.uniform(0.3, 0.7) * width)
    first, last = (int(share * length) for share in (rng.choice([0, 0.3]), rng.uniform(0.5, 0.9)))
    rows = [*range(first), *range(last, length)]
    return _lattice(rng, _rectangle(range(length), range(width)) - _rectangle(rows, [slit]))


def junctions(rng: Random, width: int, length: int) -> Shape:
    """Long arms leave the strip at right angles. Each is swept from its tip."""
    kind, count = Random(rng.random()), rng.choice([1, 1, 2, 3])
    sites, arms = _rectangle(range(length), range(width)), {}
    for number in range(count):
        top = int((number + rng.uniform(0.2, 0.5)) / count * length)
        rows = range(top, top + math.ceil(rng.uniform(0.2, 0.6) * width))
        reach = 1 + int(rng.uniform(0.1, 0.6) * length)
        columns = rng.choice([range(-reach, 0), range(width + reach - 1, width - 1, -1)])
        arms[rows[-1], 0] = [(row, column) for column in columns for row in rows]
    return Shape(_lattice(kind, sites.union(*arms.values())).bonds, arms)


def cylinder(rng: Random, width: int, length: int) -> Shape:
    kind = Random(rng.random())
    return _lattice(kind, _perforated(rng, width, length, rng.choice([0, 1, 3])), (0, width))


def torus(rng: Random, width: int, length: int) -> Shape:
    """Or a ring, which is periodic only along its length."""
    kind, wrap = Random(rng.random()), (length, rng.choice([0, width]))
    return _lattice(kind, _perforated(rng, width, length, rng.choice([0, 0, 2])), wrap)


def bar(rng: Random, width: int, length: int) -> Shape:
    """Cubic, with `width` sites in each layer, and perhaps a few voids or a thinner stretch."""
    side, voids = rng.choice([2, 3, 4]), rng.choice([0, 0.003, 0.02])
    thin = range(length // 3, length // 3 + rng.choice([0, 0, 2, 10]))
    sites = {
        (layer, *divmod(place, side))
        for layer, place in itertools.product(range(length), range(width))
        if rng.random() > voids and (layer not in thin or 2 * place < width)
    }
    pairs = (
        (site, tuple(x + (axis == moved) for axis, x in enumerate(site)))
        for site in sorted(sites)
        for moved in range(3)
    )
    return Shape([pair for pair in pairs if pair[1] in sites])


def ladder(rng: Random, width: int, length: int) -> Shape:
    """With a few bonds that reach far along it, or many that skip a few rungs."""
    shape = _lattice(Random(rng.random()), _rectangle(range(length), range(width)))
    reach = rng.choice([4, 20, length // 8, length // 2])
    for _ in range(math.ceil(rng.uniform(1, 6) * length / reach)):
        span = rng.randint(2, max(2, reach))
        row = int(rng.random() * (length - span))
        shape.bonds.append(((row, rng.randrange(width)), (row + span, rng.randrange(width))))
    return Shape(list(dict.fromkeys(shape.bonds)))


# ---- Models: the tensors on a shape.


def _largest_component(bonds: list[Bond]) -> dict[Site, list[Bond]]:
    """Each of its sites with its bonds."""
    bonds_at: dict[Site, list[Bond]] = {}
    for bond in bonds:
        for site in bond:
            bonds_at.setdefault(site, []).append(bond)
    unseen, largest = set(bonds_at), []
    for start in sorted(bonds_at):
        found = [start] if start in unseen else []
        unseen.discard(start)
        for site in found:
            fresh = {other for bond in bonds_at[site] for other in bond} & unseen
            unseen -= fresh
            found += fresh
        largest = max(largest, found, key=len)
    return {site: bonds_at[site] for site in sorted(largest)}


def _sweep(shape: Shape, at: dict[Site, Sweep], opened: list[Site]) -> Sweep:
    """Row by row. With open sites it comes from both ends, and takes the last of them last."""
    in_arms = {site for arm in shape.arms.values() for site in arm}

    def along(sites) -> Sweep:
        sweep = []
        for site in sites:
            if arm := [part for other in shape.arms.get(site, []) for part in at.get(other, [])]:
                sweep.append(arm)
            sweep += at[site]
        return sweep

    main = [site for site in at if site not in in_arms]
    if not opened:
        return along(main)
    meeting = main.index(opened[-1])
    return [*along(main[:meeting]), along(main[:meeting:-1]), *at[opened[-1]]]


def one_layer(rng: Random, shape: Shape) -> Network:
    """A tensor on each site, as in a vertex model or a norm whose sites were merged."""
    choices = rng.choice([(2,), (2,), (2,), (3,), (4,), (2, 3)])
    bonds_at = _largest_component(shape.bonds)
    sizes = {bond: rng.choice(choices) for bonds in bonds_at.values() for bond in bonds}
    at = {site: [number] for number, site in enumerate(bonds_at)}
    name = f"one layer, bonds of {' and '.join(map(str, choices))}"
    return Network(name, list(bonds_at.values()), [], sizes, _sweep(shape, at, []))


def two_layers(rng: Random, shape: Shape) -> Network:
    """The norm of a PEPS with ket and bra apart, or the density matrix of one or two sites."""
    size, count = rng.choice([2, 2, 2, 3]), 0 if shape.arms else rng.choice([0, 0, 1, 2])
    bonds_at = _largest_component(shape.bonds)
    sites = list(bonds_at)
    opened = sorted({sites[int(rng.uniform(0, 0.95) * len(sites))] for _ in range(count)})
    inputs, at = [], {}
    for site, bonds in bonds_at.items():
        pair = [len(inputs), len(inputs) + 1]
        at[site] = [pair] if size == 2 else pair  # Merged first where that costs no more.
        for layer in ("ket", "bra"):
            physical = ("physical", site, layer if site in opened else "both")
            inputs.append([physical, *((layer, bond) for bond in bonds)])
    sizes = {label: 2 if label[0] == "physical" else size for axes in inputs for label in axes}
    output = [("physical", site, layer) for site in opened for layer in ("ket", "bra")]
    name = f"two layers, bonds of {size}, {len(opened)} sites open"
    return Network(name, inputs, output, sizes, _sweep(shape, at, opened))


def spins(rng: Random, shape: Shape) -> Network:
    """An Ising model: a matrix on each bond, and each spin an index on all of its bonds."""
    bonds_at = _largest_component(shape.bonds)
    in_arms = {site: place for arm in shape.arms.values() for place, site in enumerate(arm)}

    def later(bond: Bond) -> Site:
        return max(bond, key=lambda site: (site not in in_arms, in_arms.get(site, 0), site))

    inputs, at = [], {}
    for site, bonds in bonds_at.items():
        own = sorted((bond for bond in bonds if later(bond) == site), key=min)
        at[site] = list(range(len(inputs), len(inputs) + len(own)))
        inputs += map(list, own)
    return Network("spins", inputs, [], dict.fromkeys(bonds_at, 2), _sweep(shape, at, []))


# ---- Circuits


def _heavy_hex(rows: int, columns: int) -> list[Bond]:
    """Chains of qubits on the even rows, joined at every fourth column through a qubit between."""
    bonds = []
    for row, column in itertools.product(range(0, 2 * rows, 2), range(columns)):
        if column + 1 < columns:
            bonds.append(((row, column), (row, column + 1)))
        if row + 2 < 2 * rows and column % 4 == row % 4:
            bonds += [((row, column), (row + 1, column)), ((row + 1, column), (row + 2, column))]
    return bonds


def _circuit(rng: Random, couplers: list[Bond], layers: int, in_time: bool) -> Network:
    """An amplitude. Each layer has gates on a third of the couplers, no two on one qubit."""
    colours: dict[Site, set[int]] = {qubit: set() for coupler in couplers for qubit in coupler}
    by_colour: dict[int, list[Bond]] = {}
    for first, second in couplers:
        colour = min(set(range(5)) - colours[first] - colours[second])
        by_colour.setdefault(colour, []).append((first, second))
        colours[first].add(colour)
        colours[second].add(colour)
    wires = dict.fromkeys(colours, 0)
    placed = [(-1, qubit, [(qubit, 0)]) for qubit in wires]
    for layer in range(layers):
        for qubits in by_colour[layer % len(by_colour)]:
            labels = [(qubit, wires[qubit] + after) for qubit in qubits for after in (0, 1)]
            placed.append((layer, max(qubits), labels))
            wires.update({qubit: wires[qubit] + 1 for qubit in qubits})
    opened = _mixed(wires, rng)[: rng.choice([0, 0, 3])] if in_time else []
    placed += [(layers, qubit, [(qubit, wires[qubit])]) for qubit in wires if qubit not in opened]
    placed.sort(key=lambda tensor: tensor[:2] if in_time else tensor[1::-1])
    inputs = [labels for _, _, labels in placed]
    sizes = {label: 2 for labels in inputs for label in labels}
    name = f"{len(wires)} qubits, {layers} layers"
    output = [(qubit, wires[qubit]) for qubit in opened]
    return Network(name, inputs, output, sizes, list(range(len(inputs))))


def deep_circuit(rng: Random, width: int, length: int) -> Network:
    """On the first `width` qubits of a heavy-hex device, swept along time."""
    device = _heavy_hex(12, rng.choice([5, 7, 9, 11]))
    qubits = sorted({qubit for coupler in device for qubit in coupler})[: width + 1]
    couplers = [coupler for coupler in device if set(coupler) <= set(qubits)]
    return _circuit(rng, couplers, length, in_time=True)


def shallow_circuit(rng: Random, width: int, length: int) -> Network:
    """On a long heavy-hex device, swept row by row."""
    layers = rng.choice([4, 6, 9])
    return _circuit(rng, _heavy_hex(max(2, length // 2), width), layers, in_time=False)


# ---- Drawing

Family = Callable[[Random, int, int], Network]


def _with_a_model(shape: Callable[[Random, int, int], Shape]) -> Family:
    def make(rng: Random, width: int, length: int) -> Network:
        model = rng.choice([one_layer] * 3 + [two_layers] * 2 + [spins])
        return model(Random(rng.random()), shape(rng, width, length))

    return make


_SHAPES = [holes, necks, notches, vacancies, outline, fork, junctions, cylinder, torus, bar, ladder]
FAMILIES: dict[str, Family] = {shape.__name__: _with_a_model(shape) for shape in _SHAPES} | {
    "deep_circuit": deep_circuit,
    "shallow_circuit": shallow_circuit,
}


def _sized(family: Family, seed: float, width: int, tensors: int) -> Network:
    """Of about so many tensors. The same seed makes the same choices at every size."""
    trial_length = 40
    trial = family(Random(seed), width, trial_length)
    return family(Random(seed), width, min(tensors, trial_length * tensors // len(trial.inputs)))


def draw(seed: int) -> Network:
    """The families take turns, so any 13 seeds in a row have one of each."""
    rng = Random(seed)
    name, family = list(FAMILIES.items())[seed % len(FAMILIES)]
    while True:
        choices, tensors, least = rng.random(), rng.randint(*TENSORS), rng.uniform(*WIDTHS)
        narrow, wide = 2, 64
        while narrow + 1 < wide:
            middle = (narrow + wide) // 2
            enough = _sized(family, choices, middle, tensors).width() >= math.floor(least)
            narrow, wide = (narrow, middle) if enough else (middle, wide)
        network = _sized(family, choices, wide, tensors)
        if TENSORS[0] <= len(network.inputs) <= TENSORS[1] and (
            WIDTHS[0] <= network.width() <= WIDTHS[1]
        ):
            network.name = f"{name}, {wide} wide; {network.name}"
            return network.shuffled(rng)
