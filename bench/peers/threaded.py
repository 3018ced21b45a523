"""numpy's tensordot, with its transposes shared among threads as its multiply is."""

import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np

# Copied by one thread at a time: 4 MiB, enough to hide the cost of handing it out.
PIECE_ELEMENTS = 2**18


class ThreadedTensordot:
    def __init__(self, threads: int):
        self._pool = ThreadPoolExecutor(threads)

    def __call__(self, left: np.ndarray, right: np.ndarray, axes: tuple) -> np.ndarray:
        left_free, right_free = (
            [axis for axis in range(array.ndim) if axis not in summed]
            for array, summed in zip((left, right), axes, strict=True)
        )
        product = (
            self._matrix(left, left_free, axes[0]) @ self._matrix(right, right_free, axes[1]).T
        )
        shape = [left.shape[axis] for axis in left_free] + [right.shape[x] for x in right_free]
        return product.reshape(shape)

    def _matrix(self, array: np.ndarray, rows: list[int], columns: tuple) -> np.ndarray:
        """BLAS takes either order, so keep innermost whichever side is innermost already."""
        height = math.prod(array.shape[axis] for axis in rows)
        if array.ndim and np.argmin(array.strides) in rows:
            return self._contiguous(array.transpose(*columns, *rows)).reshape(-1, height).T
        return self._contiguous(array.transpose(*rows, *columns)).reshape(height, -1)

    def _contiguous(self, view: np.ndarray) -> np.ndarray:
        if view.flags.c_contiguous or view.size <= PIECE_ELEMENTS:
            return view
        copy = np.empty(view.shape, view.dtype)
        # Cut the axes that are outermost in both, so that each piece reads and writes long runs.
        pieces = [(copy, view)]
        while pieces[0][0].size > PIECE_ELEMENTS:
            target, source = pieces[0]
            cuttable = [axis for axis in range(view.ndim) if target.shape[axis] > 1]
            axis = max(cuttable, key=lambda x: min(target.strides[x], source.strides[x]))
            parts = min(target.shape[axis], -(-target.size // PIECE_ELEMENTS))
            pieces = [
                part
                for pair in pieces
                for part in zip(*(np.array_split(x, parts, axis) for x in pair), strict=True)
            ]
        list(self._pool.map(lambda pair: np.copyto(*pair), pieces))
        return copy
