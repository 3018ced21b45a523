"""`sample` and `amplitudes` number a symmray site's states by the caller's basis."""

import ast
from typing import Any

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow

from .test_symmray import assert_close

EMPTY, UP, DOWN, BOTH = (0, 0), (0, 1), (1, 0), (1, 1)
HUBBARD = [EMPTY, UP, DOWN, BOTH]
SPIN = [-3, -1, 1, 3]
DECLARED = [(0, 0), (1, 0), (1, 1), (0, 1)]  # Empty, up, down and both, by parity.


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


def project(state: Any, site: int, basis: list[Any], kept: list[Any]) -> None:
    array, matrix = state[site].data, np.diag([float(charge in kept) for charge in basis])
    gate = sr.utils.from_dense(matrix, array.symmetry, [basis] * 2, [False, True], array.fermionic)
    state.gate_(gate, site, contract=True)


def assert_numbered_in(bases: list[Any], state: Any) -> None:
    """Each basis lists charges, which have one state each. It is given in a shuffled order."""
    rng = np.random.default_rng(0)
    bases = [[basis[place] for place in rng.permutation(len(basis))] for basis in bases]
    whole = state.contract(output_inds=state.site_inds, optimize="greedy").data
    vector = np.zeros(list(map(len, bases)))
    own = zip(bases, whole.indices, strict=True)
    vector[np.ix_(*(list(map(basis.index, index.charges)) for basis, index in own))] = (
        whole.to_dense()
    )
    basis = {site: [(charge, 0) for charge in one] for site, one in enumerate(bases)}
    assert vector[tuple(harrow.sample(state, 20, seed=0, basis=basis).T)].all()
    every = np.indices(vector.shape).reshape(vector.ndim, -1).T
    assert_close(harrow.amplitudes(state, every, basis=basis).value, vector.ravel())


@pytest.mark.parametrize(
    "group, bases, charges, fermionic",
    [
        ("U1U1", [HUBBARD, [UP, DOWN]], [UP, DOWN], True),
        ("U1", [[-1, 1], SPIN], [1, -1], False),
        ("Z4", [[1, 3]] * 2, [1, 3], False),
        ("Z2", [[0, 1], [0]], [0, 0], False),
        ("U1", [[0, 1], [-1, 0]], [1, -1], True),
    ],
)
def test_sites_of_two_kinds_keep_their_numbers_after_gates(
    group: str, bases: list[Any], charges: list[Any], fermionic: bool
) -> None:
    assert_numbered_in(bases * 2, evolved(group, bases * 2, charges * 2, 3, fermionic))


@pytest.mark.parametrize("kept", [[UP, BOTH], [UP, DOWN]])
def test_so_does_a_projected_site(kept: list[Any]) -> None:
    state = evolved("U1U1", [HUBBARD] * 4, [UP, DOWN] * 2, 3, True)
    project(state, 1, HUBBARD, kept)
    state.compress()
    assert_numbered_in([HUBBARD] * 4, state)


@pytest.mark.parametrize(
    "group, basis, left",
    [("U1", SPIN, [-1, 1]), ("U1U1", HUBBARD, [UP, DOWN]), ("Z4", [0, 1, 2, 3], [1, 3])],
    ids=["a larger spin", "two species of bosons", "a clock"],
)
def test_one_state_is_numbered_as_either_model_that_could_have_made_it(
    group: str, basis: list[Any], left: list[Any]
) -> None:
    state = chain(group, [basis] * 2, [BOTH, EMPTY] if group == "U1U1" else [0, 0], left, False)
    state.compress()
    for model in basis, left:
        assert_numbered_in([model] * 2, state)


def declared(**more: Any) -> Any:
    return sr.PEPS_fermionic_rand(
        "Z2", 2, 2, bond_dim=4, phys_dim=tuple(DECLARED), subsizes="equal", seed=5, **more
    )


def advised_basis(call: Any, *arguments: Any) -> Any:
    with pytest.raises(harrow.Refused, match="add basis=") as refusal:
        call(*arguments)
    return ast.literal_eval(str(refusal.value).partition("add basis=")[2])


@pytest.mark.parametrize("flat", [False, True])
def test_the_refusal_shows_a_declared_order_which_then_gives_quimbs_amplitudes(flat: bool) -> None:
    state, rows = declared(flat=flat), [[1, 2, 1, 2], [3, 0, 1, 2], [1, 1, 3, 0]]
    assert advised_basis(harrow.sample, state, 1) == DECLARED
    assert advised_basis(harrow.amplitudes, state, rows) == DECLARED
    assert advised_basis(harrow.amplitudes_network, state, rows) == DECLARED
    chosen = [dict(zip(state.site_inds, row, strict=True)) for row in rows]
    right = [float(state.isel(one).contract(all, optimize="greedy")) for one in chosen]
    assert_close(harrow.amplitudes(state, rows, basis=DECLARED).value, np.array(right))


def test_it_shows_a_dict_if_no_list_fits_every_site() -> None:
    state = sr.MPS_abelian_rand("Z2", 2, 2, phys_dim=2, seed=1)
    index = sr.BlockIndex({0: 2, 1: 1})
    state[1].modify(data=sr.utils.get_rand("Z2", [state[1].data.indices[0], index], seed=1))
    basis = advised_basis(harrow.sample, state, 1)
    assert basis == {0: [(0, 0), (1, 0)], 1: [(0, 0), (0, 1), (1, 0)]}
    assert harrow.sample(state, 1, basis=basis).shape == (1, 2)


@pytest.mark.parametrize(
    "basis, complaint",
    [
        ([0, 1, 1, 0], "such as"),
        (set(DECLARED), "in order"),
        ([(0, 0), (1, 0)], r"1 states of charge 0, but site \(0, 0\) has 2"),
        ([*DECLARED, (1, 2)], "3 states of charge 1"),
        ([(0, 0), (1, 0), (1, 0), (0, 1)], "each state once"),
        ([(0, 0), (1, 1), (1, 2), (0, 1)], "counting from 0"),
        ([*DECLARED, (2, 0)], "2 is no charge of Z2"),
        ([(charge, 0) for charge in HUBBARD], "no charge of Z2"),
        ({(0, 0): DECLARED}, r"lacks the site \(0, 1\)"),
    ],
)
def test_a_basis_that_does_not_fit_the_arrays_is_refused(basis: Any, complaint: str) -> None:
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.sample(declared(), 1, basis=basis)


def test_plain_arrays_and_circuits_take_no_basis() -> None:
    for state in qtn.MPS_rand_state(2, 2), "2\n0 h 0\n":
        for call, what in (harrow.sample, 1), (harrow.amplitudes, ["00"]):
            with pytest.raises(harrow.Refused, match="only for a state of symmray's"):
                call(state, what, basis=[(0, 0), (1, 0)])


def test_no_other_call_guesses_whether_a_declared_order_is_meant() -> None:
    state = declared()
    with pytest.raises(harrow.Refused, match="declares the order"):
        harrow.contract(state)
    matrix = np.diag([0.0, 1, 1, 2])
    for call, operators in (
        (harrow.expectations, [{(0, 0): matrix}]),
        (harrow.energy_and_gradient, [{(0, 0): matrix}]),
        (harrow.correlations, [matrix, matrix]),
    ):
        with pytest.raises(harrow.Refused, match="must be a symmray array"):
            call(state, *operators)

    plain = state.copy()
    for tensor in plain:
        indices = tuple(one.copy_with(chargemap=one.chargemap) for one in tensor.data.indices)
        tensor.modify(data=tensor.data.copy_with(indices=indices))
    assert_close(
        harrow.contract(plain, output=plain.site_inds).value,
        state.contract(output_inds=state.site_inds).data.to_dense(),
    )
    terms = sr.ham_fermi_hubbard_from_edges("Z2", qtn.edges_2d_square(2, 2), U=4)
    (_, found), (_, right) = (harrow.energy_and_gradient(one, terms) for one in (state, plain))
    assert_close(found[0, 0].value, right[0, 0].value)
