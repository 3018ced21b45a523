"""Pickles results of every kind. Run it with an earlier release's Python, and name the file."""

import pickle
import sys

import numpy as np

import harrow


def batch(second_row, **options):
    rows = np.array([[1, 2, 3], second_row])
    return harrow.contract([rows, np.full((2, 3), 0.3)], ["ti", "ti"], "t", **options)


def results():
    matrix = np.array([[1.0, 2], [3, 4]])
    tensor = harrow.contract([matrix, matrix], [(0, "k"), ("k", 1)], (0, 1))
    zero = batch([0.7, 0.4, -1.1])
    try:
        harrow.contract([np.array([0.7, 0.4, -1.1]), np.full(3, 0.3)], "ii", "")
    except harrow.Inexact as inexact:
        alarm = inexact
    return {
        "tensor": tensor,
        "moved": tensor.T,
        "numbered": tensor.transpose(1, 0),
        "environments": harrow.contract([matrix, matrix], ["ij", "ij"], "", environments=True),
        "sound": batch([1e-50, 2e-50, 3e-50]),
        "lost": batch([1, 3e-12, -1]),
        "zero": zero,
        "doubled zero": 2 * zero,
        "enlarged zero": zero * [1, 1e16],
        "scan": (zero * [[1, 1], [1e-40, 1]]).sum(1),
        "far apart": batch([1e-50, 2e-50, 3e-50]) ** 10,
        "samples": harrow.contract_many(
            [np.array([[1, 2], [1, 3e-12 - 1]]), np.full(2, 0.3)], "ii"
        ),
        "alarm": alarm,
    }


if __name__ == "__main__":
    with open(sys.argv[1], "wb") as file:
        pickle.dump(results(), file, protocol=4)
