"""A strip's value, from a dense vector that numpy carries along it row by row.

Nothing is truncated. Once each further cell multiplies the value by the same number, the rest of
the strip is a power of that number.
"""

import math
from typing import NamedTuple

import numpy as np

from ..problem import Scaled
from .cells import ROWS, Cell, along
from .strips import Strip

CHUNK = 1 << 15  # Elements that are multiplied at once, so that they stay in the cache.
# The sweep ends when two cells in a row move the forecast of the value by less than this share.
SETTLED = 4e-13


class Swept(NamedTuple):
    value: Scaled
    rows: int  # That were really applied.
    remainder: float  # The larger of the forecast's last two moves, or 0 if none was needed.


def apply(matrix: np.ndarray, vector: np.ndarray, before: int) -> np.ndarray:
    """To the middle axis of `vector`, seen as (before, columns, rest). It may be overwritten."""
    rows, columns = matrix.shape
    given = vector.reshape(before, columns, -1)
    after, kind = given.shape[2], np.result_type(matrix, vector)
    in_place = rows == columns and kind == vector.dtype
    result = given if in_place else np.empty((before, rows, after), kind)
    span = max(CHUNK // columns, 512)
    count = max(span // after, 1)
    for first in range(0, before, count):
        for start in range(0, after, span):
            part = np.s_[first : first + count, :, start : start + span]
            if after < 32:  # One product in place of many narrow ones.
                result[part] = np.tensordot(given[part], matrix, (1, 1)).swapaxes(1, 2)
            else:
                result[part] = matrix @ given[part]
    return result.reshape(-1)


def swept_values(strips: list[Strip], cells: list[Cell], opened: int = 0) -> list[Swept]:
    """Of strips that differ only in their length."""
    strip = strips[0]
    rows = [[_site(strip, cells, (r, c)) for c in range(cells[0].width)] for r in range(ROWS)]
    columns = [column for _, column in strip.open_sites(opened)]
    last_row = [
        _site(strip, cells, (ROWS - 1, c), is_open=True) if c in columns else site[:, :, :1]
        for c, site in enumerate(rows[-1])
    ]
    ket_first = [*range(0, 2 * opened, 2), *range(1, 2 * opened, 2)]
    counts = [one.lattice.length // ROWS for one in strips]

    vector, exp2 = _through(np.ones(1), [site[:1] for site in rows[0]]), 0
    values: list[Scaled] = []  # Of one cell, of two, and so on.
    moves = [math.inf] * 2
    while True:
        closed = _through(vector, last_row).reshape([2] * 2 * opened).transpose(ket_first)
        values.append(Scaled(closed, exp2).times(1))
        if len(values) > 2:
            forecast = _forecast(values, max(counts))
            earlier = _forecast(values[:-1], max(counts))
            moves.append(forecast.error_of(earlier.mantissa, earlier.exp2))
        if len(values) == max(counts) or max(moves[-2:]) < SETTLED:
            break
        vector = _through(_through(vector, rows[1]), rows[0])
        _, shift = math.frexp(abs(vector[0]))
        vector *= 2.0**-shift
        exp2 += shift
    return [
        Swept(values[count - 1], ROWS * count, 0)
        if count <= len(values)
        else Swept(_forecast(values, count), ROWS * len(values), max(moves[-2:]))
        for count in counts
    ]


def _forecast(values: list[Scaled], cells: int) -> Scaled:
    earlier, value = values[-2:]
    largest = np.abs(value.mantissa).argmax()
    ratio = value.mantissa.flat[largest] / earlier.mantissa.flat[largest]
    shift, remaining = value.exp2 - earlier.exp2, cells - len(values)
    for _ in range(remaining):
        value = value.times(ratio)
    return Scaled(value.mantissa, value.exp2 + shift * remaining)


def _through(vector: np.ndarray, row: list[np.ndarray]) -> np.ndarray:
    """A site's axes are up, left, down and right. Each state around a cylinder takes a pass."""
    total = np.zeros(1)
    for around in range(row[0].shape[1]):
        ends = row[0][:, around : around + 1], row[-1][..., around : around + 1]
        part, before = vector.copy(), 1
        for site in [ends[0], *row[1:-1], ends[1]]:
            up, left, down, right = site.shape
            part = apply(site.transpose(2, 3, 1, 0).reshape(down * right, left * up), part, before)
            before *= down
        total = total + part if around else part
    return total


def _site(
    strip: Strip, cells: list[Cell], site: tuple[int, int], is_open: bool = False
) -> np.ndarray:
    """Ket times bra, rounded once. An open site has its physical indices in place of `down`."""
    layers = []
    for cell in cells:
        array = cell.sites[site].astype(np.clongdouble)
        for axis in range(4):
            array = array * along(np.sqrt(cell.weights_at(site, axis)), axis)
        layers.append(array[:, :, :1].swapaxes(2, 4) if is_open else array)
    if strip.classical:
        return layers[0][..., 0].real.astype(float)

    merged = np.einsum("uldrp,ULDRp->uUlLdDrR", layers[0], layers[-1].conj())
    merged = merged.reshape([size**2 for size in layers[0].shape[:4]])
    real = all(np.isrealobj(cell.sites[site]) for cell in cells)
    if not real and len(cells) == 1:  # A norm is real in a basis of Hermitian matrices.
        for axis in (0, 1, 3) if is_open else range(4):
            basis = _hermitian_basis(layers[0].shape[axis])
            dual = basis.conj() / (np.abs(basis) ** 2).sum(axis=0)
            merged = (merged.swapaxes(axis, -1) @ (dual if axis < 2 else basis)).swapaxes(axis, -1)
        real = not is_open
    rounded: np.ndarray = merged.real.astype(float) if real else merged.astype(complex)
    return rounded


def _hermitian_basis(size: int) -> np.ndarray:
    """Its columns are orthogonal Hermitian matrices, and the first projects on the first state."""
    basis = np.zeros((size,) * 4, complex)
    for row, column in np.ndindex(size, size):
        entry = 1 if row <= column else 1j
        basis[row, column, row, column], basis[column, row, row, column] = entry, np.conj(entry)
    return basis.reshape(size**2, size**2)
