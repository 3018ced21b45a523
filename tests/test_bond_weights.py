"""A state whose Schmidt values are tensors of their own is no reason for a loud run."""

import numpy as np
import pytest

import harrow
from bench.accuracy.plain_numpy import sweep_path, unsolved
from bench.workloads.disguise import haar_isometry
from bench.workloads.problem import Problem

SITES, BOND = 40, 4
WEIGHTS = np.geomspace(1, 1e-6, BOND)


def norm_of_chain(real: bool, on_hyper_indices: bool) -> Problem:
    """Each site, times the weights of its left bond, is an isometry. So the norm is 1."""
    rng = np.random.default_rng(0)
    tensors = [(np.eye(BOND) / BOND, (("ket", 0), ("bra", 0)))]
    for site in range(SITES):
        isometry = haar_isometry(rng, BOND, 2 * BOND, real).reshape(BOND, 2, BOND)
        ket = isometry / WEIGHTS[:, None, None]
        for layer, array in ("ket", ket), ("bra", ket.conj()):
            left = inner = layer, site
            if on_hyper_indices:
                tensors.append((WEIGHTS, (left,)))
            else:
                inner = layer, site, "inner"
                tensors.append((np.diag(WEIGHTS), (left, inner)))
            tensors.append((array, (inner, site, (layer, site + 1))))
    return unsolved([*tensors, (np.eye(BOND), (("ket", SITES), ("bra", SITES)))])


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("on_hyper_indices", [True, False])
def test_a_state_with_its_weights_apart_takes_two_runs(real: bool, on_hyper_indices: bool) -> None:
    problem = norm_of_chain(real, on_hyper_indices)
    path = sweep_path(len(problem.arrays))
    result = harrow.contract(problem.arrays, problem.inputs, (), optimize=path)
    assert result.value == pytest.approx(1, rel=1e-12)
    assert result.stats.runs == 2


def test_environments_are_those_of_the_given_tensors() -> None:
    problem = norm_of_chain(real=True, on_hyper_indices=False)
    result = harrow.contract(problem.arrays, problem.inputs, (), environments=True)
    for array, environment in zip(problem.arrays, result.environments, strict=True):
        assert (array * environment.value).sum() == pytest.approx(1, rel=1e-9)
