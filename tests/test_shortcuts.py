"""Each use of a network's structure is as right as dense arithmetic, however long the network is.

journal/decisions/shortcuts.md lists them. `Inexact` is a failure here.
"""

import functools
from dataclasses import replace
from typing import Any

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow
from bench.workloads.problem import Scaled

from .long_networks import U1, LongState, Network, dense_sweep
from .support import PATIENCE_SECONDS

MIRRORED = {
    "Z2": LongState(3, 200, (0, 0, 1, 1), 2),
    "real Z2": LongState(3, 200, (0, 0, 1, 1), 2, dtype=float),
    "Z3": LongState(3, 200, (0, 0, 1, 2), 3),
    "U(1)": LongState(3, 200, (0, 1, 1, 2), U1),
}


@functools.cache
def norm_and_value(state: LongState) -> tuple[Network, Scaled]:
    network = state.norm()
    return network, dense_sweep(*network)


def without_shortcuts(*network: Any, **options: Any) -> Scaled:
    """For networks that would take numpy too long."""
    result = harrow.contract(*network, symmetry=False, whole_tensors=True, verify=False, **options)
    return Scaled(result.mantissa, result.exp2)


def assert_agrees(result: harrow.Result, right: Scaled) -> None:
    assert right.error_of(result.mantissa, result.exp2) < 1e-12


@pytest.mark.parametrize("name", MIRRORED)
def test_the_mirror_lets_no_rounding_error_grow_in_a_gang(client: harrow.Client, name: str) -> None:
    network, right = norm_and_value(MIRRORED[name])
    options: dict[str, Any] = {"symmetry": True, "gang_size": 2}
    plan = harrow.plan(*network, nodes=2, **options)
    assert "mirror" in str(plan) and plan.exchanges > 100
    assert_agrees(client.submit(*network, **options).result(PATIENCE_SECONDS), right)


@pytest.mark.parametrize("verify", [None, False])
def test_the_mirror_lets_no_rounding_error_grow_in_one_process(verify: bool | None) -> None:
    network = LongState(4, 100, (0, 0, 1, 1), 2).norm()
    right = without_shortcuts(*network)
    assert "mirror" in str(harrow.plan(*network, threads=4, symmetry=True))
    assert_agrees(harrow.contract(*network, threads=4, symmetry=True, verify=verify), right)


@pytest.mark.parametrize("weights", [(1, 1j), (1j, 1j), (1, -1), (1, 0.6 + 0.8j), 1j, -2], ids=str)
@pytest.mark.parametrize(("group", "width", "bond"), [("U1", 3, 4), ("Z2", 8, 2)])
def test_a_fermionic_norm_may_have_complex_weights_and_factors(
    client: harrow.Client, group: str, width: int, bond: int, weights: Any
) -> None:
    state = sr.PEPS_fermionic_rand(
        group, width, 8, bond, 2, site_charge=lambda site: sum(site) % 2, seed=1, dtype="complex128"
    )
    if isinstance(weights, tuple):
        vector = sr.BlockVector(dict(enumerate(np.array(weights, complex)[:, None])))
        network = state.make_norm() | qtn.Tensor(vector, [state.site_ind(2, 3)])
    else:
        network = state.make_norm() | qtn.Tensor(np.array(weights, complex), [])
    right = without_shortcuts(network, output=())
    way: dict[str, Any] = {"threads": 1}
    if group == "U1":
        way = {"client": client, "gang_size": 2, "symmetry": True}
        plan = harrow.plan(network, output=(), nodes=2, gang_size=2, symmetry=True)
        assert ("mirror" in str(plan)) == np.all(np.isreal(weights))
    assert_agrees(harrow.contract(network, output=(), **way), right)


def faint_sector(width: int, length: int, noise: float = 0) -> LongState:
    """The kets conserve a parity by themselves. It is odd, though the even sector grows faster."""
    return LongState(
        width, length, (0, 1), 2, (0, 0), uniform=True, corner_charge=1, fugacity=0.3, noise=noise
    )


@pytest.mark.parametrize("noise", [0, 1e-16, 1e-8, 1e-4])
def test_no_real_form_seeds_a_sector_that_outgrows_the_right_one(noise: float) -> None:
    network = faint_sector(7, 100, noise).norm()
    right = without_shortcuts(*network)
    for verify in None, False:
        assert_agrees(harrow.contract(*network, threads=1, verify=verify), right)


def test_a_job_that_fits_only_in_a_leaky_real_form_gets_it_with_a_check() -> None:
    network = replace(faint_sector(9, 60, 1e-8), corner_charge=0).norm()
    options: dict[str, Any] = {"memory": "23MiB", "threads": 1, "planning_seconds": 0.01}
    with pytest.raises(harrow.Refused):
        harrow.contract(*network, whole_tensors=True, **options)
    assert harrow.contract(*network, verify=False, **options).assurance == "measured"
