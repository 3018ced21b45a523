"""cotengra, which contracts two tensors at a time with numpy or with TBLIS, in one process."""

import os
import time
from pathlib import Path

import cotengra
import numpy as np

from ..workloads.problem import Problem
from .threaded import ThreadedTensordot


def with_numpy(problem: Problem, threads: int) -> tuple[np.ndarray, float]:
    """The answer, and the seconds that it took."""
    return _contract(problem, ThreadedTensordot(threads))


def with_tblis(problem: Problem, threads: int) -> tuple[np.ndarray, float]:
    # On a processor newer than it knows, such as Zen 5, TBLIS takes kernels that are five times
    # slower. It reads this variable when it is loaded.
    if "avx512f" in Path("/proc/cpuinfo").read_text():
        os.environ.setdefault("BLIS_ARCH_TYPE", "skx")
    import pytblis

    pytblis.set_num_threads(threads)
    return _contract(problem, pytblis.tensordot)


def _contract(problem: Problem, tensordot) -> tuple[np.ndarray, float]:
    tree = cotengra.array_contract_tree(
        problem.inputs,
        problem.output,
        problem.size_dict,
        optimize=cotengra.pathfinders.path_basic.ssa_to_linear(problem.ssa_path),
    )
    contractor = tree.get_contractor(implementation=(cotengra.einsum, tensordot))
    began = time.monotonic()
    answer = contractor(*problem.arrays)
    return answer, time.monotonic() - began
