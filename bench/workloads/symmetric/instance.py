"""The entries and the recorded value of each shape's fixed instance."""

import json
import math
from pathlib import Path

import numpy as np

from ..problem import Scaled

VALUES_FILE = Path(__file__).with_name("values.json")


def fixed_uniform(name: str, *shape: int) -> np.ndarray:
    """Between -1 and 1. Numpy keeps raw streams the same in all versions, but not distributions."""
    bits = np.random.PCG64(list(name.encode())).random_raw(math.prod(shape))
    return ((bits >> 11) / 2.0**52 - 1).reshape(shape)


def recorded_value(name: str, file: Path = VALUES_FILE) -> Scaled:
    values = json.loads(file.read_text())
    if name not in values:
        raise ValueError(f"no value is recorded for {name!r} in {file}; see bench/README.md")
    value = values[name]
    return Scaled(np.asarray(np.array(value["real"]) + 1j * np.array(value["imag"])), value["exp2"])
