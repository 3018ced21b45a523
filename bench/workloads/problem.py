"""A network with its answer and its cost: what every generator returns."""

import json
import math
from collections.abc import Hashable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

Labels = tuple[Hashable, ...]
SsaPath = list[tuple[int, int]]


@dataclass(frozen=True)
class Scaled:
    """The array `mantissa * 2**exp2`."""

    mantissa: np.ndarray
    exp2: int = 0

    def times(self, factor: complex) -> "Scaled":
        product = self.mantissa * factor
        _, shift = math.frexp(np.abs(product).max())
        return Scaled(np.asarray(product * 2.0**-shift), self.exp2 + shift)

    def error_of(self, mantissa: np.ndarray, exp2: int) -> float:
        """The largest entry of the difference from a result, over the largest entry here."""
        if np.shape(mantissa) != self.mantissa.shape or abs(exp2 - self.exp2) > 900:
            return math.inf
        difference = np.abs(mantissa * 2.0 ** (exp2 - self.exp2) - self.mantissa).max()
        error = float(difference / np.abs(self.mantissa).max())
        return math.inf if math.isnan(error) else error


@dataclass(frozen=True)
class Cost:
    """Of the best known order. A complex multiply-add is 8 flops."""

    flops: float
    largest: int  # Elements of the largest intermediate.


@dataclass
class Problem:
    arrays: list[np.ndarray]
    inputs: list[Labels]
    output: Labels
    reference: Scaled
    cost: Cost
    ssa_path: SsaPath | None = None  # Only where the workload prescribes the order.

    @property
    def size_dict(self) -> dict[Hashable, int]:
        return {
            label: size
            for labels, array in zip(self.inputs, self.arrays, strict=True)
            for label, size in zip(labels, array.shape, strict=True)
        }

    def structure(self) -> dict:
        """The network's JSON. Harrow ignores the keys after `size_dict`."""
        mantissa = self.reference.mantissa
        return {
            "inputs": self.inputs,
            "output": self.output,
            "size_dict": self.size_dict,
            "given_ssa_path": self.ssa_path,
            "best_known": {"flops": self.cost.flops, "largest": self.cost.largest},
            "reference": {
                "real": mantissa.real.tolist(),
                "imag": mantissa.imag.tolist(),
                "exp2": self.reference.exp2,
            },
        }

    def save(self, folder: Path, name: str) -> None:
        """Writes NAME.json, the structure alone, and NAME.npz, the network."""
        text = json.dumps(self.structure())
        (folder / f"{name}.json").write_text(text)
        arrays = {f"t{number}": array for number, array in enumerate(self.arrays)}
        np.savez(folder / f"{name}.npz", network=np.array(text), **arrays)
