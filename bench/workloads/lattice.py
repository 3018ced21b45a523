"""The graphs of long lattices. A site is (row, column), and sites are ordered row by row."""

from dataclasses import dataclass
from functools import cached_property

Site = tuple[int, int]
Bond = tuple[Site, Site]  # The earlier site first.


@dataclass(frozen=True)
class Lattice:
    kind: str  # square, cylinder, triangular or honeycomb (drawn as a brick wall).
    width: int
    length: int
    bond_sizes: tuple[int, ...] = (2,)  # Dealt out in turn across the columns.

    @cached_property
    def sites(self) -> list[Site]:
        return [(row, column) for row in range(self.length) for column in range(self.width)]

    @cached_property
    def sizes(self) -> dict[Bond, int]:
        present = set(self.sites)
        return {
            (site, other): self._size(site, other)
            for site in self.sites
            for other in self._later_neighbours(site)
            if other in present
        }

    @cached_property
    def bonds_at(self) -> dict[Site, list[Bond]]:
        """For each site, its bonds from earlier sites and then its bonds to later ones."""
        bonds = {site: [] for site in self.sites}
        for bond in self.sizes:
            for site in bond:
                bonds[site].append(bond)
        return bonds

    def _later_neighbours(self, site: Site) -> list[Site]:
        row, column = site
        right, below = (row, column + 1), (row + 1, column)
        match self.kind:
            case "square":
                return [right, below]
            case "cylinder":
                return [right, below, (row, self.width - 1)] if column == 0 else [right, below]
            case "triangular":
                return [right, below, (row + 1, column + 1)]
            case "honeycomb":
                return [right, below] if (row + column) % 2 == 0 else [right]
        raise ValueError(f"unknown kind of lattice: {self.kind!r}")

    def _size(self, site: Site, other: Site) -> int:
        row, column = site
        turn = column + row if other[0] == row else column
        return self.bond_sizes[turn % len(self.bond_sizes)]
