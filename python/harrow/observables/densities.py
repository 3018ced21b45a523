"""Expectation values of terms on few sites, read from reduced density matrices (see sweeps.py)."""

import math
from collections.abc import Hashable
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..errors import Refused
from ..network import Network, as_network
from ..result import Result
from ..symmetry.fermions import permutation_signs
from ..symmetry.states import SymmetricState
from ..values.doubles import largest
from .jobs import ROUNDING, Estimate, Jobs, ZeroNorm
from .states import Array, Sites, State, Tensor
from .sweeps import Neighbours, Sweep, plan_sweeps
from .terms import Term

# A sweep costs about four contractions. If a call has no more groups, each takes its own.
_MOST_DIRECT = 3


@dataclass(frozen=True)
class Density:
    """A reduced density matrix of trace 1, with the kets' axes and then the bras'."""

    sites: Sites
    entries: Array
    error: float  # Of any entry, before the trace was divided out.
    assurance: str
    parities: list[Array] | None  # Of each site's states, if they are fermions.

    def expectation(self, sites: Sites, operator: Array) -> Estimate:
        """`sites` are some of ours, and the others are traced out."""
        kets = list(range(len(self.sites)))
        own = [self.sites.index(site) for site in sites]
        bras = [ket + len(kets) if ket in own else ket for ket in kets]
        entries = self.entries
        if self.parities:
            signs = permutation_signs(self.parities, own + [ket for ket in kets if ket not in own])
            entries = entries * np.multiply.outer(signs, signs)
        reduced = np.einsum(entries, kets + bras, own + [bras[ket] for ket in own])
        value = np.sum(operator.T * reduced.reshape(operator.shape))
        growth = _sensitivity(operator, value, math.isqrt(self.entries.size))
        return Estimate(value, growth * (self.error + ROUNDING), self.assurance)


def from_densities(
    state: State,
    terms: list[Term],
    neighbours: Neighbours,
    fermions: SymmetricState | None,
    jobs: Jobs,
) -> list[Estimate]:
    # A sweep merges a plaquette's sites into a tensor of D^16 entries.
    is_small = not fermions and all(max(array.shape, default=1) <= 2 for array, _ in state.tensors)
    few, narrow = plan_sweeps(
        [term.sites for term in terms], neighbours, anchors=not fermions, plaquettes=is_small
    )
    if few is not narrow:
        try:
            return _from_sweeps(few, state, terms, fermions, jobs)
        except Refused:  # They may be too wide. Any other refusal comes again at once.
            jobs.abandon()
    return _from_sweeps(narrow, state, terms, fermions, jobs)


def _from_sweeps(
    sweeps: list[Sweep],
    state: State,
    terms: list[Term],
    fermions: SymmetricState | None,
    jobs: Jobs,
) -> list[Estimate]:
    holders = _holders(sweeps, terms)

    # A job stops checking if its tolerance is out of reach, and then gives a far higher estimate.
    # So if that of the worst case leaves a doubt, that of the usual case is tried too.
    usual = 2 * max(len(term.matrix) for term in terms)
    worst = max(usual, *(_error_growth(state, *one) for one in zip(terms, holders, strict=True)))
    attempts = []
    for growth in sorted({usual, worst}, reverse=True):
        densities = _densities(sweeps, state, fermions, jobs, jobs.tolerance / growth)
        found = [
            densities[holder].expectation(term.sites, term.matrix)
            for term, holder in zip(terms, holders, strict=True)
        ]
        if all(
            one.error <= jobs.tolerance * term.norm for one, term in zip(found, terms, strict=True)
        ):
            return found
        attempts.append(found)
    return min(attempts, key=lambda found: max(one.error for one in found))


def _densities(
    sweeps: list[Sweep], state: State, fermions: SymmetricState | None, jobs: Jobs, tolerance: float
) -> dict[tuple[Sites, Sites], Density]:
    """By anchor and group."""

    holders = [(sweep.anchor, group) for sweep in sweeps for group in sweep.groups]
    options = {"tolerance": tolerance}
    if not fermions and len(holders) <= _MOST_DIRECT:
        tasks = ((_left_open(state, anchor + group), options) for anchor, group in holders)
        pairs = zip(jobs.run(tasks, len(holders)), holders, strict=True)
        return {holder: read_density(found, holder[0] + holder[1]) for found, holder in pairs}

    def network(sweep: Sweep) -> Any:
        if fermions:
            return fermions.norm_with_identities(sweep.groups)
        return state.around(identities(state, sweep))

    options["environments"] = True
    results = jobs.run(((network(sweep), options) for sweep in sweeps), len(sweeps))
    return {
        (sweep.anchor, group): read_density(environment, group, sweep.anchor, fermions)
        for sweep, result in zip(sweeps, results, strict=True)
        for group, environment in zip(sweep.groups, result.environments or (), strict=False)
    }


def _left_open(state: State, sites: Sites) -> Network:
    """Those sites' density matrix, with the kets' axes and then the bras'."""
    output = state.labels("ket", sites) + state.labels("bra", sites)
    arrays, inputs = zip(*state.around([(np.empty(0), output)])[1:], strict=True)
    network = as_network(arrays, inputs, output)
    network.structure.joint = output
    return network


def identities(state: State, sweep: Sweep) -> list[Tensor]:
    """One for each group, with the kets' axes and then the bras', and then the anchor's weights."""

    def labels(sites: Sites) -> tuple[Hashable, ...]:
        return state.labels("ket", sites) + state.labels("bra", sites)

    tensors, anchor = [], np.ones(state.shape(sweep.anchor) * 2)
    for group in sweep.groups:
        sizes = state.shape(group)
        # With a trace of 1, the engine can see that it is a product, and absorb its sites apart.
        identity = np.eye(math.prod(sizes)).reshape(sizes * 2) / math.prod(sizes)
        tensors.append((np.multiply.outer(anchor, identity), labels(sweep.anchor) + labels(group)))
    if sweep.anchor:
        tensors.append((_anchor_weights(len(anchor)), labels(sweep.anchor)))
    return tensors


def read_density(
    environment: Result, group: Sites, anchor: Sites = (), fermions: SymmetricState | None = None
) -> Density:
    entries = fermions.density(group, environment.mantissa) if fermions else environment.mantissa
    parities = fermions.parities(group) if fermions else None
    error = environment.error_estimate * largest(entries)
    if anchor:
        weights = _anchor_weights(len(entries))
        entries = (entries / weights[:, :, None, None]).transpose(0, 2, 1, 3)
        error /= weights.min()
    dimension = math.isqrt(entries.size)
    trace = entries.reshape(dimension, dimension).trace()
    if trace == 0:
        raise ZeroNorm
    return Density(
        anchor + group, entries / trace, error / abs(trace), environment.assurance, parities
    )


def _holders(sweeps: list[Sweep], terms: list[Term]) -> list[tuple[Sites, Sites]]:
    """For each term, the anchor and the group of the first density matrix with all its sites."""
    with_site: dict[Hashable, list[tuple[Sites, Sites]]] = {}
    for sweep in sweeps:
        for group in sweep.groups:
            for site in sweep.anchor + group:
                with_site.setdefault(site, []).append((sweep.anchor, group))
    holders = []
    for term in terms:
        fewest = min((with_site[site] for site in term.sites), key=len)
        holders.append(next(one for one in fewest if set(term.sites) <= {*one[0], *one[1]}))
    return holders


def _sensitivity(operator: Array, value: Any, dimension: int) -> float:
    """Of a value to errors in the entries of a density matrix of that dimension, and its trace."""
    return float(np.abs(operator).sum() * dimension / len(operator) + abs(value) * dimension)


def _error_growth(state: State, term: Term, holder: tuple[Sites, Sites]) -> int:
    """The most by which a job's relative error grows in a term, relative to its operator's norm.

    A job stops checking once it meets its tolerance, so that must leave room for all of this.
    It is a whole number, so that a call that is repeated elsewhere asks for the same accuracy.
    """
    anchor, group = holder
    if not term.norm:
        return 0
    growth = _sensitivity(term.matrix / term.norm, 1, math.prod(state.shape(anchor + group)))
    if anchor:
        growth /= _anchor_weights(*state.shape(anchor)).min()
    return math.ceil(round(growth, 3))


def _anchor_weights(dimension: int) -> Array:
    """For its ket's and its bra's index. None is 0, and they keep the network's value positive."""
    return (np.eye(dimension) + 1) / 2
