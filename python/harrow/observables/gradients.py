"""`harrow.energy_and_gradient`, from the environments of the norm and of a few sums of terms.

Terms on disjoint sites add up in one network. A thread, an index of size 2, runs through them all,
and says whether a term has acted yet. Each term's tensor is the identity where the thread keeps its
value, and the term where it goes from 0 to 1. With N = <psi|psi> and S = <psi|H|psi>, the energy
is S / N, and its derivative by a conjugate tensor is (S' - energy * N') / N.
"""

import functools
import itertools
import operator
from collections.abc import Callable, Hashable, Iterable
from typing import Any

import numpy as np

from ..client.client import Client
from ..errors import Refused
from ..result import Result
from ..symmetry.states import SymmetricState
from .expectations import is_long, judged_number, read_state
from .jobs import ZeroNorm, is_within, jobs_of_call
from .lattice import Lattice
from .overlaps import OperatorNetwork, between_fermions, is_operator_network, tensors_of
from .states import Array, Sites, State, Tensor, is_state, neighbours_in
from .sweeps import Neighbours
from .terms import Term, read_terms, require_even

_SHARE_OF_TOLERANCE = 0.125  # The norm's error enters the gradient three times.


def energy_and_gradient(
    state: Any, terms: Any, client: Client | None = None, **options: Any
) -> tuple[Result, dict[Hashable, Result]]:
    """The sum of the terms' expectation values, and for each site dE / d conj(its tensor).

    The arguments are those of `expectations`, and the state must have one tensor for each site.
    Each derivative has its tensor's shape and order of axes. For a real state, the derivative by
    the tensor itself is twice the real part of that. For a symmray array, it is by the entries of
    its `to_dense()` that its charge allows, whether or not it stores their blocks.

    Raises Inexact, which carries the energy, if that may be off by more than `tolerance` times the
    sum of the terms' norms; or a derivative by more than that times the one of log <psi|psi>.
    """
    if not is_state(state):
        raise TypeError(f"give a quimb state, not {state!r:.80}")
    (plain, symmetric, fermions), numbers = read_state(state), _tensor_numbers(state)
    networks: Iterable[list[Tensor]]
    sites = len(numbers)
    if is_operator_network(terms):
        whole, scale = OperatorNetwork(terms, plain.dimensions, symmetric), 0.0
        alone = _around_fermions([], fermions, sites) if fermions else plain.around([])
        networks, count = [alone, _state_last(whole.between(plain, True), len(whole), sites)], 2
    else:
        wanted = _with_coefficients(*read_terms(terms, plain.dimensions, symmetric))
        scale = sum(term.norm for term in wanted)
        long, layers = _layers(wanted, plain, neighbours_in(state))
        count = 1 + len(long) + len(layers)
        if fermions:
            for term in wanted:
                for own_sites, matrix in term.factors:
                    require_even(matrix, own_sites, fermions, f"the term on {term.sites}")
            networks = itertools.chain(
                (_around_fermions(layer, fermions, sites) for layer in [[], *layers]),
                (
                    _state_last(between_fermions(term, fermions, True), len(term.factors), sites)
                    for term in long
                ),
            )
        else:
            sums = [tensors_of(term, plain) for term in long]
            sums += [_threaded(layer, plain.operator) for layer in layers]
            networks = map(plain.around, [[], *sums])
    signs = fermions.conjugation_signs() if fermions else None
    entries = symmetric.own_entries() if symmetric else None
    with jobs_of_call(client, options) as jobs:
        own = {"environments": True, "tolerance": jobs.tolerance * _SHARE_OF_TOLERANCE}
        norm, *parts = jobs.run(((network, own) for network in networks), count)
        if not norm:
            raise ZeroNorm
        total = functools.reduce(operator.add, parts) / norm
        # An energy that cancels says nothing of the operator's size.
        if is_operator_network(terms) and (not total or parts[0].error_estimate > own["tolerance"]):
            scale = float(whole.least_norm(jobs))
    scale = max(scale, float(abs(total)))
    energy = judged_number(total, scale, jobs)

    def derivative(site: Hashable) -> Result:
        bra = 2 * (numbers[site] - len(numbers)) + 1  # Counted from the end.
        _, labels = plain.tensors[numbers[site]]
        of_norm, *of_parts = (
            (result.environments or ())[bra]._with(labels=labels) for result in (norm, *parts)
        )
        found: Result = (functools.reduce(operator.add, of_parts) - total * of_norm) / norm
        largest = np.unravel_index(np.argmax(np.abs(of_norm.mantissa)), of_norm.shape)
        if not is_within(found, abs(of_norm[largest] / norm) * scale, jobs.tolerance):
            raise jobs.alarm(energy, f"the derivative on site {site!r} is in doubt")
        if signs:
            found = found * signs[numbers[site]]
        return found[entries[numbers[site]]]._with(labels=labels) if entries else found

    return energy, {site: derivative(site) for site in numbers}


def _tensor_numbers(state: Any) -> dict[Hashable, int]:
    """Each site's place among the state's tensors."""
    places = {tensor: place for place, tensor in enumerate(state.tensor_map)}
    tagged = {site: list(state.tag_map.get(state.site_tag(site), ())) for site in state.sites}
    if sorted(tagged.values()) != sorted([tensor] for tensor in places):
        raise Refused("the state must have one tensor for each site; contract each site's first")
    return {site: places[own[0]] for site, own in tagged.items()}


def _with_coefficients(terms: list[Term], coefficients: Array | None) -> list[Term]:
    if coefficients is None:
        return terms
    return [
        Term([(sites, coefficient * matrix), *rest])
        for coefficient, term in zip(coefficients, terms, strict=True)
        for (sites, matrix), *rest in [term.factors]
    ]


def _layers(
    wanted: list[Term], state: State, neighbours: Neighbours
) -> tuple[list[Term], list[list[Term]]]:
    """The terms that take a job each, and the others in layers, each in the order of its thread."""
    long, lattice = [], Lattice(tuple(neighbours), neighbours)
    layers: dict[Any, list[tuple[list[Term], set[Hashable]]]] = {}  # By shape, with their sites.
    for term in sorted(
        _merged(wanted, state, neighbours), key=lambda term: lattice.place_of(term.sites)
    ):
        if is_long(term, state, neighbours):
            long.append(term)
            continue
        parallel = layers.setdefault(lattice.place_of(term.sites)[0], [])
        layer = next((one for one in parallel if one[1].isdisjoint(term.sites)), None)
        if layer is None:
            parallel.append(layer := ([], set()))
        layer[0].append(term)
        layer[1].update(term.sites)
    return long, [_along_a_snake(own, lattice) for same in layers.values() for own, _ in same]


def _merged(terms: list[Term], state: State, neighbours: Neighbours) -> list[Term]:
    """Short terms on the same sites, such as XX, YY and ZZ, become one."""
    long, short = [], dict[Any, Any]()
    for term in terms:
        if is_long(term, state, neighbours):
            long.append(term)
        else:
            short[term.sites] = short.get(term.sites, 0) + term.matrix
    return long + [Term([factor]) for factor in short.items()]


def _around_fermions(terms: list[Term], fermions: SymmetricState, sites: int) -> list[Tensor]:
    """The sum of the terms, or with none the norm. As in `State.around`, the state comes last."""
    groups = [term.sites for term in terms]
    network: list[Any] = fermions.norm_with_identities(groups, whole=True)
    labels = {group: tuple(own) for group, (_, own) in zip(groups, network, strict=False)}

    def tensor_for(group: Sites, matrix: Array) -> Tensor:
        return fermions.in_place_of_identity(group, matrix), labels[group]

    rest = _state_last(network[len(terms) :], 0, sites)
    return [*(_threaded(terms, tensor_for) if terms else []), *rest]


def _state_last(network: list[Tensor], operators: int, sites: int) -> list[Tensor]:
    """Moves the signs of fermions before the kets and bras."""
    end = operators + 2 * sites
    return [*network[:operators], *network[end:], *network[operators:end]]


def _threaded(terms: list[Term], tensor_for: Callable[[Sites, Array], Tensor]) -> list[Tensor]:
    tensors: list[Tensor] = [(np.eye(2)[0], (("thread", 0),))]
    for number, term in enumerate(terms):
        identity, labels = tensor_for(term.sites, np.eye(len(term.matrix)))
        acting, _ = tensor_for(term.sites, term.matrix)
        steps = np.array([[identity, acting], [0 * identity, identity]])
        ends = ("thread", number), ("thread", number + 1)
        tensors.append((steps, (*ends, *labels)))
    return [*tensors, (np.eye(2)[1], (("thread", len(terms)),))]


def _along_a_snake(terms: list[Term], lattice: Lattice) -> list[Term]:
    """Back and forth across a lattice's width, so that a sweep along it cuts the thread once."""
    rows: dict[int, list[Term]] = {}
    for term in terms:
        rows.setdefault(lattice.first_layer(term.sites), []).append(term)
    return [term for turn, row in enumerate(sorted(rows)) for term in rows[row][:: (-1) ** turn]]
