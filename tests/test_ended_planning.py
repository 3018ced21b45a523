"""Unpacking and planning may be ended at any stopping point, or allocation, and the node lives on.

HARROW_LAST_VISIT=1024 also ends them at the 2nd, 4th, ... 1,024th visit of each place.
"""

import io
import os
import subprocess
from pathlib import Path
from typing import Any

import numpy as np

from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.lossy import Field
from bench.workloads.low_rank import equal_gates, with_ballast
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe
from harrow.command import find_program
from harrow.network import Network, as_network

from . import hostile
from .networks import random_network
from .support import real_strip, strip
from .symmetric import peps_norm
from .test_bounded_acceptance import ring_of_outer_products
from .test_symmray import random_fermionic_norm

PROGRAM = Path(find_program()).resolve().with_name("ended_planning")


def upload(network: Network | Problem, **options: Any) -> bytes:
    if isinstance(network, Problem):
        network = as_network(network.arrays, network.inputs, network.output)
    network.write(file := io.BytesIO())
    return hostile.with_options(options, file.getvalue())


def ring_of_samples() -> Network:
    arrays = np.random.default_rng(0).normal(size=(6, 40, 2, 2))
    network = as_network(arrays, [("sample", k, (k + 1) % 6) for k in range(6)], ["sample"])
    network.structure.sample_index = ("sample",)
    return network


def make_uploads() -> dict[str, bytes]:
    chain = Recipe("chain", Chain((10, 20, 30), 2)).make(0)
    gates = with_ballast(equal_gates(Field("complex", np.random.default_rng(0)), 4), 13)
    symmetric = as_network(*peps_norm(3, 4, (0, 1, -1), (0, 1), dtype=complex))
    fermions, output, _ = random_fermionic_norm(1)
    return {
        "awkward": upload(random_network(4)),
        "circuit": upload(Recipe("circuit", Grid(3, 3, 6), plain=True).make(0), min_slices=8),
        "matrices": upload(chain, path=chain.ssa_path, gang_size=64),
        "samples": upload(ring_of_samples()),
        "norm": upload(strip(10, 10), planning_seconds=0),
        "proved": upload(real_strip(2, 3)),
        "environments": upload(real_strip(3, 3), environments=True, gang_size=2),
        "split": upload(gates, planning_seconds=0),
        "sectors": upload(symmetric, symmetry=True, gang_size=3),
        "environments-in-sectors": upload(symmetric, symmetry=True, environments=True),
        "fermions": upload(as_network(fermions, None, output), symmetry=True),
        "refused-for-size": ring_of_outer_products(4, 48),
        "refused-for-form": hostile.with_options({}, hostile.network([[0], [0]], [1], 2)),
    }


def test_planning_can_be_ended_anywhere(tmp_path: Path) -> None:
    uploads = make_uploads()
    for name, body in uploads.items():
        (tmp_path / name).write_bytes(body)
    command = [str(PROGRAM), os.environ.get("HARROW_LAST_VISIT", "1"), *uploads]
    environment = os.environ | {"HARROW_TEST_EAGER_PROOFS": "1"}
    run = subprocess.run(
        command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True, check=True
    )
    print(run.stdout)
    report = dict(line.split(": ", 1) for line in run.stdout.splitlines())
    for name in uploads:
        assert (report[name] in ("instant", "planned")) != name.startswith("refused")
    assert int(report["tried"]) > 3000
    assert int(report["fatal"]) == 0
