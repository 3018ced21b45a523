"""The networks that the peers are timed on still have the generators' answers."""

import pytest

from bench.peers import threaded
from bench.peers.__main__ import contract
from bench.peers.formulation import formulate
from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.lattice import Lattice


@pytest.mark.parametrize("transpose_threads", [1, 3])
@pytest.mark.parametrize("shape", [Lattice("square", 5, 6), Grid(3, 4, 14), Chain((3, 4, 5), 3)])
def test_a_merged_network_gives_the_reference(shape, transpose_threads, monkeypatch):
    monkeypatch.setattr(threaded, "PIECE_ELEMENTS", 100)
    problem = formulate(shape, seed=1, operand_elements=2**12)
    answer, _ = contract(problem, transpose_threads)
    assert problem.reference.error_of(answer, 0) < 1e-12
