"""Expectation values of many local terms, from the environments of a few norms.

Put an identity between the ket and the bra of some sites, and the norm stays as it is. The
environment of that identity is those sites' reduced density matrix. So one job gives the matrices
of any number of groups of sites, provided that no two overlap: all single sites take one job, and
all bonds of a square lattice take four.

An identity that joins distant sites would make the network wider. Pairs of those are grouped by
their first site instead. Its ket's and its bra's index are then left on the identity of each
partner, which costs the square of its dimension however many partners there are. That does not hold
for fermions, whose signs depend on the partner: each distant pair of those takes a job.
"""

import math
from collections import Counter
from collections.abc import Callable, Hashable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from .client import Client
from .embedded import contract
from .errors import Inexact, JobFailed, Refused
from .network import as_doubles
from .options import DEFAULT_TOLERANCE
from .parts import as_parts, key_of_part
from .result import Result, Stats, weakest_assurance
from .scaled import largest
from .symmetry.arrays import has_charges
from .symmetry.fermions import permutation_signs
from .symmetry.states import SymmetricState

Sites = tuple[Hashable, ...]

_ROUNDING = 2.0**-50  # Of the small sums that are taken here.


@dataclass
class _Sweep:
    """One job, which gives the density matrix of each group, joined by `anchor` if it has one."""

    groups: list[Sites] = field(default_factory=list)
    anchor: Sites = ()  # One site, or none.


@dataclass(frozen=True)
class _Density:
    """A reduced density matrix of trace 1, with the kets' axes and then the bras'."""

    sites: Sites
    entries: np.ndarray
    error: float  # Of any entry, before the trace was divided out.
    assurance: str
    parities: list[np.ndarray] | None  # Of each site's states, if they are fermions.

    def expectation(self, sites: Sites, operator: np.ndarray) -> tuple[Any, float]:
        """With a bound on its error. `sites` are some of ours, and the others are traced out."""
        kets = list(range(len(self.sites)))
        own = [self.sites.index(site) for site in sites]
        bras = [ket + len(kets) if ket in own else ket for ket in kets]
        entries = self.entries
        if self.parities:
            signs = permutation_signs(self.parities, own + [ket for ket in kets if ket not in own])
            entries = entries * np.multiply.outer(signs, signs)
        reduced = np.einsum(entries, kets + bras, own + [bras[ket] for ket in own])
        value = np.sum(operator.T * reduced.reshape(operator.shape))
        dimension = math.isqrt(self.entries.size)
        return value, _sensitivity(operator, value, dimension) * (self.error + _ROUNDING)


def _sensitivity(operator: np.ndarray, value: Any, dimension: int) -> float:
    """Of a value to errors in the entries of a density matrix of that dimension, and its trace."""
    return np.abs(operator).sum() * dimension / len(operator) + abs(value) * dimension


def expectations(
    state: Any, terms: Mapping[Any, Any], client: Client | None = None, **options: Any
) -> Result:
    """The normalised expectation value of each term, in the order of `terms`.

    Args:
        state: A quimb PEPS, MPS or any other of its vector networks. It need not be normalised.
        terms: As for quimb's `compute_local_expectation`: from a site, or a tuple of sites, to an
            operator on them.
        client: By default the jobs run on this machine.
        **options: Those of `contract`. `tolerance` is relative to each operator's norm, so a term
            that vanishes raises no alarm.

    Raises Inexact, which carries the result, if a value may be off by more than that.
    """
    if (tolerance := options.pop("tolerance", None)) is None:
        tolerance = DEFAULT_TOLERANCE
    symmetric = SymmetricState(state) if any(map(has_charges, state.arrays)) else None
    fermions = symmetric if symmetric and symmetric.fermionic else None
    wanted = [_read_term(state, where, operator, symmetric) for where, operator in terms.items()]
    if not wanted:
        raise Refused("there are no terms")
    sweeps = _plan_sweeps(state, [sites for sites, _ in wanted], anchors=not fermions)
    if fermions:
        norms = (fermions.norm_with_identities(sweep.groups) for sweep in sweeps)
        networks = [tuple(zip(*tensors, strict=True)) for tensors in norms]
    else:
        state = symmetric.with_dense_arrays() if symmetric else state
        networks = [_norm_with_identities(state, sweep) for sweep in sweeps]
    # A job stops checking if its tolerance is out of reach, and then gives a far higher estimate.
    # So if that of the worst case leaves a doubt, that of the usual case is tried too.
    growths = sorted({_usual_growth(wanted), _error_growth(state, sweeps, wanted)}, reverse=True)
    results, alarms = [], []
    for growth in growths:
        asked = options | {"tolerance": tolerance / growth}
        results += _contract_all(networks, client, asked, first_part=len(results))
        try:
            return _judged(wanted, sweeps, results, tolerance, fermions)
        except Inexact as alarm:
            alarms.append(alarm)
    raise min(alarms, key=lambda alarm: alarm.result.error_estimate)


def _judged(
    wanted: list[tuple[Sites, np.ndarray]],
    sweeps: list[_Sweep],
    results: list[Result],
    tolerance: float,
    fermions: SymmetricState | None,
) -> Result:
    """By the last of `results` for each sweep. Raises Inexact."""
    densities = {}
    for sweep, result in zip(sweeps, results[-len(sweeps) :], strict=True):
        for group, environment in zip(sweep.groups, result.environments or (), strict=False):
            density = _density(sweep.anchor, group, environment, fermions)
            for site in density.sites:
                densities.setdefault(site, []).append(density)

    values, errors, assurances, doubtful = [], [], [], []
    for sites, operator in wanted:
        density = next(one for one in densities[sites[0]] if set(sites) <= set(one.sites))
        value, error = density.expectation(sites, operator)
        values.append(value)
        errors.append(error)
        assurances.append(density.assurance)
        if not error <= tolerance * np.linalg.norm(operator, 2):
            doubtful.append((sites, error))
    stats, assurance = _total_stats(results), weakest_assurance(assurances)
    result = _as_result(np.array(values), max(errors), stats, assurance)
    if doubtful:
        sites, error = doubtful[0]
        reason = f"{len(doubtful)} terms are in doubt: that on {sites} may be off by {error:.1e}"
        raise Inexact(result, "cancellation", reason)
    return result


def _read_term(
    state: Any, where: Any, operator: Any, symmetric: SymmetricState | None
) -> tuple[Sites, np.ndarray]:
    sites = (where,) if state.has_site(where) else where
    if not isinstance(sites, tuple) or not sites or not all(map(state.has_site, sites)):
        raise Refused(f"the term on {where!r} names a site that the state lacks")
    dimension = math.prod(_dimensions(state, sites))
    if symmetric:
        operator = symmetric.matrix(operator, sites, f"the term on {where!r}")
    operator = as_doubles(operator, f"the term on {where!r}")
    if operator.size != dimension**2 or len(set(sites)) < len(sites):
        raise Refused(
            f"the term on {where!r} has shape {operator.shape}, but must be an operator on "
            f"{dimension} states of distinct sites"
        )
    return sites, operator.reshape(dimension, dimension)


def _dimensions(state: Any, sites: Sites) -> list[int]:
    return [state.ind_size(state.site_ind(site)) for site in sites]


def _plan_sweeps(state: Any, wanted: list[Sites], anchors: bool = True) -> list[_Sweep]:
    """Groups share a sweep only if they are parallel: a ragged pattern widens the network."""
    near: list[tuple[_Sweep, set[Hashable], tuple]] = []  # With the sites taken, and their shape.
    far: dict[Hashable, _Sweep] = {}
    covered: set[frozenset[Hashable]] = set()
    uses = Counter(site for sites in wanted for site in sites)
    for sites in sorted(wanted, key=_packing_order):
        if frozenset(sites) in covered:
            continue
        covered |= {frozenset(sites), *(frozenset([site]) for site in sites)}
        if _are_neighbours(state, sites):
            shape = _packing_order(sites)[:2]
            fitting = (one for one in near if len(sites) == 1 or one[2] == shape)
            place = next((one for one in fitting if one[1].isdisjoint(sites)), None)
            if place is None:
                near.append(place := (_Sweep(), set(), shape))
            place[0].groups.append(sites)
            place[1].update(sites)
        elif len(sites) == 2 and anchors:
            anchor, partner = sorted(sites, key=uses.__getitem__, reverse=True)
            far.setdefault(anchor, _Sweep(anchor=(anchor,))).groups.append((partner,))
        else:
            far[frozenset(sites)] = _Sweep([sites])
    return [sweep for sweep, *_ in near] + list(far.values())


def _usual_growth(wanted: list[tuple[Sites, np.ndarray]]) -> int:
    return 2 * max(len(operator) for _, operator in wanted)


def _error_growth(state: Any, sweeps: list[_Sweep], wanted: list[tuple[Sites, np.ndarray]]) -> int:
    """The most by which a job's relative error grows in a term, relative to its operator's norm.

    A job stops checking once it meets its tolerance, so that must leave room for all of this.
    It is a whole number, so that a call that is repeated elsewhere asks for the same accuracy.
    """
    holders: dict[Hashable, list[tuple[Sites, Sites]]] = {}
    for sweep in sweeps:
        for group in sweep.groups:
            for site in sweep.anchor + group:
                holders.setdefault(site, []).append((sweep.anchor, sweep.anchor + group))
    most = _usual_growth(wanted)
    for sites, operator in wanted:
        if not np.isfinite(operator).all() or not operator.any():
            continue
        anchor, held = next(one for one in holders[sites[0]] if set(sites) <= set(one[1]))
        norm = np.linalg.norm(operator, 2)
        growth = _sensitivity(operator, norm, math.prod(_dimensions(state, held))) / norm
        if anchor:
            growth /= _anchor_weights(*_dimensions(state, anchor)).min()
        if math.isfinite(growth):
            most = max(most, math.ceil(round(growth, 3)))
    return most


def _packing_order(sites: Sites) -> tuple:
    """Large groups first. On a lattice, parallel bonds follow each other, and so pack regularly."""
    places = np.array(sites, dtype=object)
    if not all(isinstance(coordinate, int) for coordinate in places.flat):
        return (-len(sites), [], [])
    places = np.array(sorted(sites))
    return (-len(sites), (places - places[0]).ravel().tolist(), places.ravel().tolist())


def _are_neighbours(state: Any, sites: Sites) -> bool:
    """Whether bonds between their own tensors join them all."""
    tagged = (state.tag_map.get(state.site_tag(site), ()) for site in sites)
    indices = [{index for one in own for index in state.tensor_map[one].inds} for own in tagged]
    reached, rest = indices[0], indices[1:]
    while joined := [one for one in rest if one & reached]:
        reached = reached.union(*joined)
        rest = [one for one in rest if one not in joined]
    return not rest


def _anchor_weights(dimension: int) -> np.ndarray:
    """For its ket's and its bra's index. None is 0, and they keep the network's value positive."""
    return (np.eye(dimension) + 1) / 2


def _norm_with_identities(state: Any, sweep: _Sweep) -> tuple[list[np.ndarray], list[tuple]]:
    """The identities come first, each with the kets' axes and then the bras'."""
    arrays, inputs = [], []

    def axes_of(sites: Sites) -> tuple:
        return tuple((layer, state.site_ind(site)) for layer in ("ket", "bra") for site in sites)

    for group in sweep.groups:
        sizes, anchor_sizes = _dimensions(state, group), _dimensions(state, sweep.anchor)
        # With a trace of 1, the engine can see that it is a product, and absorb its sites apart.
        identity = np.eye(math.prod(sizes)).reshape(sizes * 2) / math.prod(sizes)
        arrays.append(np.multiply.outer(np.ones(anchor_sizes * 2), identity))
        inputs.append(axes_of(sweep.anchor) + axes_of(group))
    if sweep.anchor:
        arrays.append(_anchor_weights(*_dimensions(state, sweep.anchor)))
        inputs.append(axes_of(sweep.anchor))

    parted = {index for axes in inputs for _, index in axes}
    # A site's index is not an outer one if it lies on several tensors.
    joined = {*state.outer_inds(), *map(state.site_ind, state.sites)} - parted
    for tensor in state.tensors:
        arrays += [tensor.data, np.conj(tensor.data)]
        inputs.append(tuple(("ket", index) for index in tensor.inds))
        inputs.append(tuple(("ket" if index in joined else "bra", index) for index in tensor.inds))
    return arrays, inputs


def _contract_all(
    networks: list, client: Client | None, options: dict[str, Any], first_part: int
) -> list[Result]:
    options = options | {"environments": True}
    progress = options.pop("progress", None)
    if client is None:
        return [_even_if_inexact(contract, *network, (), **options) for network in networks]
    jobs = []
    try:
        with as_parts(options) as own:
            key = own["idempotency_key"]
            for number, network in enumerate(networks, first_part):
                own["idempotency_key"] = key_of_part(key, number)
                jobs.append(client.submit(*network, (), **own))
            return [_even_if_inexact(job.result, progress=progress) for job in jobs]
    except (Refused, JobFailed):
        # Without a key, nobody could collect them.
        for job in [] if options.get("idempotency_key") else jobs:
            job.cancel()
        raise


def _even_if_inexact(compute: Callable[..., Result], *arguments: Any, **options: Any) -> Result:
    """It is judged later, by the few environments that are used."""
    try:
        return compute(*arguments, **options)
    except Inexact as alarm:
        return alarm.result


def _total_stats(results: list[Result]) -> Stats:
    total = Stats({name: sum(one.stats[name] for one in results) for name in results[0].stats})
    total["peak_node_bytes"] = max(one.stats.peak_node_bytes for one in results)
    return total


def _density(
    anchor: Sites, group: Sites, environment: Result, fermions: SymmetricState | None
) -> _Density:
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
        raise Refused("the state's norm is zero")
    return _Density(
        anchor + group, entries / trace, error / abs(trace), environment.assurance, parities
    )


def _as_result(values: np.ndarray, error: float, stats: Stats, assurance: str) -> Result:
    relative = error / largest(values) if values.any() else math.inf if error else 0
    log2_error = math.log2(error) if 0 < error < math.inf else None
    return Result(values, 0, relative, stats, assurance, _log2_error=log2_error)
