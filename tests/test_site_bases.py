"""`sample` and `amplitudes` number a site's states in its whole basis, or say that they cannot."""

import pickle
from typing import Any

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow
from harrow.symmetry.sites import Evidence, Sizes, whole_bases

from .test_symmray import assert_close

EMPTY, UP, DOWN, BOTH = (0, 0), (0, 1), (1, 0), (1, 1)
HUBBARD = [EMPTY, UP, DOWN, BOTH]


def sites(*charges: list[Any]) -> dict[Any, Sizes]:
    return {site: dict.fromkeys(own, 1) for site, own in enumerate(charges)}


@pytest.mark.parametrize(
    "listed, whole",
    [
        (sites([0], [1]), sites([0, 1], [0, 1])),
        (sites([1], [-1, 1]), sites([-1, 1], [-1, 1])),
        (sites([DOWN], [EMPTY, UP, DOWN]), sites(*[[EMPTY, UP, DOWN]] * 2)),
        (sites([0, 1], [0, 1, 2]), sites(*[[0, 1, 2]] * 2)),
        (sites([1, 2], [0, 1, 2]), sites(*[[0, 1, 2]] * 2)),
        (sites([1, 3], [-3, -1, 1, 3]), sites(*[[-3, -1, 1, 3]] * 2)),
        (sites([UP], [UP, DOWN, BOTH], HUBBARD), sites(*[HUBBARD] * 3)),
        (sites([-1, 1], [-2, 0, 2]), None),
        (sites(*[[EMPTY, UP, DOWN]] * 2), None),
        (sites(*[[(0, 0), (1, -1), (1, 1), (2, 0)]] * 2), None),
        (sites(*[[(0, 0), (1, 0), (1, 1), (2, 1)]] * 2), None),
        ({0: {0: 1, 1: 1}, 1: {0: 1, 1: 2, 2: 1}}, None),
    ],
)
def test_a_sites_basis_is_that_of_its_kind(listed: Any, whole: Any) -> None:
    assert whole_bases(listed, Evidence(fermionic=True)) == (whole or listed)


@pytest.mark.parametrize(
    "listed",
    [
        sites([EMPTY, UP], [DOWN, BOTH]),
        sites([0, 1], [2, 3]),
        sites([0], [0]),
        sites([1], [1]),
        sites([UP, DOWN], [EMPTY, UP, DOWN, BOTH]),
        sites([-1, 1], [-1, 0, 1]),
        sites([0, 1], [-1, 0, 1]),
        sites([-1, 1], [-1, 1, 3]),
        sites([-1, 1], [-3, -1, 1, 3]),
        sites([EMPTY, BOTH], HUBBARD),
        sites([UP], [UP, DOWN], HUBBARD),
        sites([UP], [DOWN]),
        sites([0, 1], [1, 2]),
        sites([UP], [UP, DOWN, BOTH]),
        sites([UP, DOWN], [UP, DOWN]),
        sites([EMPTY, BOTH], [EMPTY, BOTH]),
        sites([1, 2], [1, 2]),
        sites([0, 2], [0, 2]),
        sites(*[[(0, 2), (1, 1), (2, 0)]] * 2),
        sites(*[[(0, 0), (2, 1)]] * 2),
    ],
)
def test_a_basis_that_no_site_shows_is_not_guessed(listed: Any) -> None:
    with pytest.raises(harrow.Refused, match="symmray drops unused"):
        whole_bases(listed, Evidence(fermionic=True))


def singlet(first: list[Any], second: list[Any]) -> Any:
    """One electron of each spin, on two sites that list those charges."""
    bond = sr.BlockIndex({UP: 1, DOWN: 1})
    tensors = []
    for site, charges in enumerate((first, second)):
        spins = [UP, DOWN][:: 1 - 2 * site]
        array = sr.U1U1FermionicArray(
            (bond if site else bond.conj(), sr.BlockIndex(dict.fromkeys(charges, 1))),
            charge=BOTH if site else EMPTY,
            blocks={pair: np.ones((1, 1)) for pair in zip((UP, DOWN), spins, strict=True)},
        )
        tensors.append(qtn.Tensor(array, ["bond", f"k{site}"], f"I{site}"))
    return qtn.TensorNetwork(tensors).view_as(
        qtn.TensorNetworkGenVector, sites=(0, 1), site_tag_id="I{}", site_ind_id="k{}"
    )


@pytest.mark.parametrize("pruned", [[0], [0, 1]], ids=["like Kondo's", "like Heisenberg's"])
def test_a_hubbard_state_that_has_become_another_models_is_not_renumbered(
    pruned: list[int],
) -> None:
    state = singlet(HUBBARD, HUBBARD)
    assert set(map(tuple, harrow.sample(state, 20))) == {(1, 2), (2, 1)}
    for site in pruned:
        state[site].modify(data=state[site].data.sync_charges())
    other = singlet(*([UP, DOWN] if site in pruned else HUBBARD for site in (0, 1)))
    for site in 0, 1:  # So no rule could give both their own numbers.
        assert repr(state[site].data.to_pytree()) == repr(other[site].data.to_pytree())
    with pytest.raises(harrow.Refused, match="symmray drops unused"):
        harrow.sample(state, 1)
    with pytest.raises(harrow.Refused, match="symmray drops unused"):
        harrow.amplitudes(state, [(1, 1)])


def chain(
    group: str, bases: list[Any], charges: list[Any], bond: list[Any], fermionic: bool
) -> Any:
    """Random tensors of those charges, on sites with those bases."""
    tensors, right = [], sr.BlockIndex(dict.fromkeys(bond, 1))
    for site, (basis, charge) in enumerate(zip(bases, charges, strict=True)):
        legs = {f"b{site}": right.conj(), f"b{site + 1}": right}
        legs = {name: leg for name, leg in legs.items() if name not in ("b0", f"b{len(bases)}")}
        legs[f"k{site}"] = sr.BlockIndex(dict.fromkeys(basis, 1))
        array = sr.utils.get_rand(
            group, list(legs.values()), charge=charge, fermionic=fermionic, seed=site, label=site
        )
        tensors.append(qtn.Tensor(array, list(legs), f"I{site}"))
    return qtn.TensorNetwork(tensors).view_as(
        qtn.MatrixProductState, L=len(bases), cyclic=False, site_tag_id="I{}", site_ind_id="k{}"
    )


def evolved(group: str, bases: list[Any], charges: list[Any], layers: int, fermionic: bool) -> Any:
    """A product state after layers of random gates."""
    state = chain(group, bases, charges, [sr.get_symmetry(group).combine()], fermionic)
    for layer in range(layers):
        for site in range(layer % 2, len(bases) - 1, 2):
            legs = [sr.BlockIndex(dict.fromkeys(basis, 1)) for basis in bases[site : site + 2]]
            legs += [leg.conj() for leg in legs]
            gate = sr.utils.get_rand(group, legs, fermionic=fermionic, seed=site + 10 * layer)
            state.gate_(gate, (site, site + 1), contract="split")
    return state


def assert_numbered_in(bases: list[Any], state: Any) -> None:
    whole = state.contract(output_inds=state.site_inds, optimize="greedy").data
    vector = np.zeros(list(map(len, bases)))
    own = zip(bases, whole.indices, strict=True)
    vector[np.ix_(*(list(map(basis.index, index.charges)) for basis, index in own))] = (
        whole.to_dense()
    )
    drawn = harrow.sample(state, 20)
    assert vector[tuple(drawn.T)].all()
    assert_close(harrow.amplitudes(state, drawn).value, vector[tuple(drawn.T)])


@pytest.mark.parametrize(
    "group, bases, charges, fermionic",
    [
        ("U1U1", [[UP, DOWN]] * 2, [UP, DOWN], False),
        ("U1", [[-1, 1], [-3, -1, 1, 3]], [1, -1], False),
        ("Z4", [[1, 3]] * 2, [1, 3], False),
        ("Z2", [[0, 1], [0]], [0, 0], False),
        ("U1", [[0, 1], [-1, 0]], [1, -1], False),
        ("U1", [[0, 1], [-1, 0]], [1, -1], True),
        ("U1", [[0, 1], [1, 2]], [0, 2], True),
    ],
)
def test_spins_and_staggered_charges_keep_their_numbers_after_gates(
    group: str, bases: list[Any], charges: list[Any], fermionic: bool
) -> None:
    assert_numbered_in(bases * 3, evolved(group, bases * 3, charges * 3, 4, fermionic))


def test_no_charge_comes_before_the_vacuum_of_a_finite_group() -> None:
    state = chain("Z2", [[0, 1]] * 4, [0] * 4, [0], True)
    state.compress()
    assert_numbered_in([[0, 1]] * 4, state)


def test_a_spin_that_only_its_bonds_make_look_staggered_is_refused() -> None:
    state = evolved("U1", [[-1, 0, 1]] * 4, [1, 0, -1, 0], 1, False)
    assert set(map(state.ind_size, state.site_inds)) == {2}
    with pytest.raises(harrow.Refused, match="symmray drops unused"):
        harrow.sample(state, 1)


def project(state: Any, site: int, basis: list[Any], kept: list[Any]) -> None:
    array, matrix = state[site].data, np.diag([float(charge in kept) for charge in basis])
    gate = sr.utils.from_dense(matrix, array.symmetry, [basis] * 2, [False, True], array.fermionic)
    state.gate_(gate, site, contract=True)


@pytest.mark.parametrize("kept", [[UP, BOTH], [EMPTY, DOWN], [DOWN, BOTH], [UP, DOWN, BOTH]])
def test_a_projected_hubbard_site_is_numbered_like_the_others(kept: list[Any]) -> None:
    state = evolved("U1U1", [HUBBARD] * 4, [UP, DOWN] * 2, 3, True)
    project(state, 1, HUBBARD, kept)
    state.compress()
    assert_numbered_in([HUBBARD] * 4, state)


def test_an_array_that_symmray_has_never_pruned_keeps_its_basis() -> None:
    bond, kondo, charges = [EMPTY, (1, -1), (5, 5)], [HUBBARD, [UP, DOWN]] * 2, [UP, DOWN] * 2
    assert_numbered_in(kondo, chain("U1U1", kondo, charges, bond, True))
    hubbard = chain("U1U1", [HUBBARD] * 4, charges, bond, True)
    for site in 1, 3:
        project(hubbard, site, HUBBARD, [UP, DOWN])
    with pytest.raises(harrow.Refused, match="symmray drops unused"):
        harrow.sample(hubbard, 1)


def test_the_unused_charges_that_a_truncation_leaves_are_no_sign_of_that() -> None:
    state = evolved("U1U1", [HUBBARD] * 8, [UP, DOWN] * 4, 4, True)
    for site in state.sites:
        project(state, site, HUBBARD, [UP, DOWN])
    qtn.tensor_compress_bond(state[3], state[4], max_bond=1, reduced=False)
    assert any(array.sync_charges().shape != array.shape for array in state.arrays)
    with pytest.raises(harrow.Refused, match="symmray drops unused"):
        harrow.sample(state, 1)


SPIN = [-3, -1, 1, 3]


def test_a_spin_that_some_sites_have_in_part_is_not_taken_for_a_smaller_one() -> None:
    compressed = chain("U1", [SPIN] * 4, [0, 1, -1, 0], [-1, 1], False)
    compressed.compress()
    projected = evolved("U1", [SPIN] * 4, [1, -1] * 2, 3, False)
    project(projected, 1, SPIN, [-1, 1])
    for state in compressed, projected:
        with pytest.raises(harrow.Refused, match=r"lists the charges \[-1, 1\]"):
            harrow.sample(state, 1)


LOOK_LIKE_A_SMALL_SPIN = pytest.mark.parametrize(
    "group, basis, left",
    [("U1", SPIN, [-1, 1]), ("U1U1", HUBBARD, [UP, DOWN]), ("Z4", [0, 1, 2, 3], [1, 3])],
    ids=["a larger spin", "two species of bosons", "a clock"],
)


def compressed_to(left: list[Any], group: str, basis: list[Any]) -> Any:
    """Its bond allows only those charges on either site."""
    charges = [BOTH, EMPTY] if group == "U1U1" else [0, 0]
    state = chain(group, [basis] * 2, charges, left, False)
    state.compress()
    return state


@LOOK_LIKE_A_SMALL_SPIN
def test_a_state_that_has_lost_charges_can_equal_a_small_spins_in_every_field(
    group: str, basis: list[Any], left: list[Any]
) -> None:
    pruned, spins = (compressed_to(left, group, one) for one in (basis, left))
    for large, small in zip(pruned, spins, strict=True):
        assert pickle.dumps(large.data) == pickle.dumps(small.data)
    assert_numbered_in([left] * 2, spins)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N1434: the arrays cannot show it")
@LOOK_LIKE_A_SMALL_SPIN
def test_such_a_state_keeps_its_numbers(group: str, basis: list[Any], left: list[Any]) -> None:
    assert_numbered_in([basis] * 2, compressed_to(left, group, basis))
