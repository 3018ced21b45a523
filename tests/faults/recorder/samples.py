"""Checks a result of scalar samples, read as docs/formats/samples.md describes it."""

import math

import numpy as np

from bench.workloads.problem import Scaled

HEAD = [("assurance", "u1"), ("inexact", "u1"), ("unused", "V2"), ("runs", "<u4")]
HEAD += [("exp2", "<i8"), ("error_estimate", "<f8"), ("log2_error", "<f8")]
TABLE = np.array([0, 1], "<i8").tobytes()


def fewest_runs(content: bytes, result: dict) -> int:
    record = np.dtype([*HEAD, ("mantissa", result["dtype"])])
    return int(
        min(np.frombuffer(content, record, len(content) // record.itemsize)["runs"], default=0)
    )


def worst_error_of_samples(
    content: bytes, result: dict, reference: Scaled, with_inexact: bool = True
) -> float:
    """Each sample's error is relative to itself."""
    record = np.dtype([*HEAD, ("mantissa", result["dtype"])])
    count = len(reference.mantissa)
    if content[count * record.itemsize :] != TABLE:
        return math.inf
    errors = (
        Scaled(np.asarray(own), reference.exp2).error_of(found["mantissa"], int(found["exp2"]))
        for own, found in zip(
            reference.mantissa, np.frombuffer(content, record, count), strict=True
        )
        if with_inexact or not found["inexact"]
    )
    return max(errors, default=0)
