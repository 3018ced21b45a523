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

from .long_networks import U1, LongState, Network, dense_sweep, long_circuit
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
    options: dict[str, Any] = {"memory": "18MiB", "threads": 1, "planning_seconds": 0.01}
    with pytest.raises(harrow.Refused):
        harrow.contract(*network, whole_tensors=True, **options)
    assert harrow.contract(*network, verify=False, **options).assurance == "measured"


def test_a_faint_sector_that_does_not_fit_as_given_gets_the_mirror() -> None:
    network = replace(faint_sector(9, 40, 1e-16), fugacity=0.1).norm()
    result = harrow.contract(*network, memory="26MiB", threads=1, planning_seconds=0.01)
    assert_agrees(result, without_shortcuts(*network))


def test_a_large_one_gets_it_in_the_memory_of_its_real_form() -> None:
    network = faint_sector(12, 30, 1e-16).norm()  # Its complex tensors take 1 GiB.
    assert "mirror" in str(harrow.plan(*network, memory="900MiB", threads=1, seconds=0.01))


def test_a_faint_sector_that_fits_as_given_only_in_parts_is_answered() -> None:
    network = replace(faint_sector(9, 60, 1e-16), fugacity=0.1).norm()
    result = harrow.contract(*network, memory="23MiB", threads=1, planning_seconds=0.01)
    assert_agrees(result, without_shortcuts(*network))


@pytest.mark.xfail(raises=harrow.Inexact, strict=True, reason="N1200")
def test_a_faint_sector_is_answered_in_the_memory_of_its_real_form() -> None:
    network = replace(faint_sector(9, 60, 1e-16), fugacity=0.1).norm()
    result = harrow.contract(*network, memory="18MiB", threads=1, planning_seconds=0.01)
    assert_agrees(result, without_shortcuts(*network))


@pytest.mark.parametrize("spread", [1, 1e4, 1e8])
@pytest.mark.parametrize(("width", "bond"), [(7, 2), (5, 3)])
def test_real_forms_lose_no_digits_to_a_diagonal_gauge(
    width: int, bond: int, spread: float
) -> None:
    """Bonds of 2 are merged. With larger ones, kets and bras would stay apart."""
    network = LongState(
        width, 200 if bond == 2 else 30, range(bond), 1, skew=0.1, spread=spread
    ).norm()
    assert spread > 1 or harrow.plan(*network, threads=1).form == "real"
    assert_agrees(harrow.contract(*network, threads=1), without_shortcuts(*network))


def with_complex_weights(state: LongState) -> Network:
    """It has a phase on one site, a matrix that is not Hermitian on another, and a factor."""
    arrays, inputs, output = state.norm()
    inputs[2 * state.width + 1][-1] = "bra"
    others = [np.array([1, 1j]), np.diag([2, 0.6 - 0.8j]), np.array(0.6 + 0.8j)]
    place = 2 * state.width + 2
    arrays[place:place], inputs[place:place] = others, [["p1,1"], ["p1,0", "bra"], []]
    return arrays, inputs, output


@pytest.mark.parametrize(
    ("state", "options", "form"),
    [
        (LongState(7, 100, (0, 1), 1), {}, "real"),
        (MIRRORED["Z3"], {"symmetry": True}, "given"),
        (MIRRORED["U(1)"], {"symmetry": True, "min_slices": 3}, "given"),
    ],
    ids=["real form", "sectors", "slices"],
)
def test_a_long_norm_may_have_complex_weights_and_factors(
    state: LongState, options: dict[str, Any], form: str
) -> None:
    network = with_complex_weights(state)
    plan = harrow.plan(*network, threads=1, **options)
    assert (plan.form, bool(plan.symmetry)) == (form, "symmetry" in options)
    assert_agrees(harrow.contract(*network, threads=1, **options), dense_sweep(*network))


@pytest.mark.parametrize("in_sectors", [False, True])
def test_the_environments_of_a_long_norm_are_its_derivatives(in_sectors: bool) -> None:
    arrays, inputs, output = (
        with_complex_weights(MIRRORED["U(1)"])
        if in_sectors
        else LongState(6, 200, (0, 1), 1, spread=100).norm()
    )
    options: dict[str, Any] = {"environments": True, "symmetry": in_sectors, "threads": 1}
    plan = harrow.plan(arrays, inputs, output, **options)
    assert plan.symmetry if in_sectors else plan.form == "real"
    middle = len(arrays) // 2
    environment = harrow.contract(arrays, inputs, output, **options).environments[middle]
    arrays[middle] = arrays[middle] * np.random.default_rng(0).uniform(size=arrays[middle].shape)
    value = np.asarray((environment.mantissa * arrays[middle]).sum())
    assert dense_sweep(arrays, inputs, output).error_of(value, environment.exp2) < 1e-12


@pytest.mark.parametrize("form", ["joined", "split"])
def test_a_long_circuit_of_gates_that_are_not_unitary_keeps_its_digits(form: str) -> None:
    network = long_circuit(100, 22, hidden=form == "split")
    assert harrow.plan(*network, threads=1).form == form
    right = without_shortcuts(*network)
    for verify in None, False:
        assert_agrees(harrow.contract(*network, threads=1, verify=verify), right)


def test_unchecked_environments_in_a_diagonal_gauge_raise_no_alarm() -> None:
    network = LongState(3, 30, (0, 0, 1, 1), 2, skew=0.2, spread=1e3).norm()
    options: dict[str, Any] = {"environments": True, "verify": False, "whole_tensors": True}
    assert_agrees(harrow.contract(*network, threads=1, **options), dense_sweep(*network))


def test_nor_does_an_unchecked_value_in_a_gang(client: harrow.Client) -> None:
    for spread in 1, 100:
        network = LongState(6, 10, (0, 0), 1, skew=0, spread=spread).norm()
        result = client.submit(*network, gang_size=2, verify=False).result(PATIENCE_SECONDS)
        assert_agrees(result, dense_sweep(*network))
        assert spread > 1 or result.stats.runs == 1
