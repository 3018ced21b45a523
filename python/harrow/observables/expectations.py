"""`harrow.expectations`: chooses a method for each term, and judges the values."""

import itertools
import math
from typing import Any

import numpy as np

from ..circuits.formats import as_circuit
from ..client.client import Client
from ..result import Result, weakest_assurance
from ..symmetry.arrays import has_charges
from ..symmetry.states import SymmetricState
from .densities import from_densities
from .jobs import ROUNDING, Estimate, Jobs, is_within, jobs_of_call
from .light_cones import from_light_cones, state_of
from .overlaps import OperatorNetwork, Overlaps, is_operator_network
from .states import Array, State, is_state, neighbours_in
from .sweeps import SHORT_RANGE, Neighbours, are_within
from .terms import Term, read_terms

_LARGEST_DENSITY = 16  # States. A product on more than two sites and so many takes its own job.


def expectations(state: Any, terms: Any, client: Client | None = None, **options: Any) -> Result:
    """The normalised expectation value of each term, in the order of `terms`.

    Args:
        state: A quimb PEPS, MPS or any other of its vector networks; or a circuit in any form that
            `amplitude` reads, whose sites are its qubits. It need not be normalised.
        terms: As for quimb's `compute_local_expectation`: from a site, or a tuple of sites, to an
            operator on them. That is a dense or a sparse matrix, a list with a matrix for each
            site, or a string such as "XZZ". quimb's local Hamiltonians stand for their terms. With
            an MPO, a PEPO or a Pauli sum, the result is one number. A Pauli sum is qiskit's, or a
            dict such as {"XXI": 0.5, "IZZ": 1}, with the first site first.
        client: By default the jobs run on this machine.
        **options: Those of `contract`. `tolerance` is relative to each operator's norm, so a term
            that vanishes raises no alarm.

    Raises Inexact, which carries the result, if a value may be off by more than that.
    """
    with jobs_of_call(client, options) as jobs:
        if is_operator_network(terms):
            plain, symmetric, fermions = read_state(state)
            operator = OperatorNetwork(terms, plain.dimensions, symmetric)
            return judged_number(*Overlaps(plain, jobs, fermions).of_network(operator), jobs)
        if is_state(state):
            wanted, coefficients, found = _of_state(state, terms, jobs)
        else:
            circuit = as_circuit(state)
            wanted, coefficients = read_terms(terms, dict.fromkeys(range(circuit.qubits), 2))
            found = from_light_cones(circuit, wanted, jobs)
    if coefficients is not None:
        total, scale = _total(found, wanted, coefficients)
        return judged_number(jobs.result([total], ()), scale, jobs)
    result = jobs.result(found, (len(found),))
    doubtful = [
        f"that on {term.sites} may be off by {one.error:.1e}"
        for one, term in zip(found, wanted, strict=True)
        if not one.error <= jobs.tolerance * term.norm
    ]
    if doubtful:
        raise jobs.alarm(result, f"{len(doubtful)} terms are in doubt: {doubtful[0]}")
    return result


def read_state(state: Any) -> tuple[State, SymmetricState | None, SymmetricState | None]:
    """A quimb state or a circuit; itself again if it is of symmray's; and again if of fermions.

    Of fermions, the first gives only the sites and their dimensions.
    """
    if not is_state(state):
        return state_of(as_circuit(state)), None, None
    symmetric = SymmetricState(state) if any(map(has_charges, state.arrays)) else None
    fermions = symmetric if symmetric and symmetric.fermionic else None
    plain = State.from_quimb(symmetric.with_dense_arrays() if symmetric and not fermions else state)
    return plain, symmetric, fermions


def judged_number(found: Result, scale: Result | float, jobs: Jobs) -> Result:
    result = found._with(stats=jobs.stats())
    if not is_within(result, scale, jobs.tolerance):
        reason = f"the value may be off by {result.error_estimate:.1e} of itself"
        raise jobs.alarm(result, reason)
    return result


def is_long(term: Term, state: State, neighbours: Neighbours) -> bool:
    """Whether it is a product that takes a job of its own."""
    return len(term.factors) > 2 and (
        math.prod(state.shape(term.sites)) > _LARGEST_DENSITY
        or not are_within(SHORT_RANGE, term.sites, neighbours)
    )


def _of_state(
    state: Any, terms: Any, jobs: Jobs
) -> tuple[list[Term], Array | None, list[Estimate]]:
    plain, symmetric, fermions = read_state(state)
    wanted, coefficients = read_terms(terms, plain.dimensions, symmetric)
    neighbours = neighbours_in(state)
    kinds = [is_long(term, plain, neighbours) for term in wanted]
    long = list(itertools.compress(wanted, kinds))
    short = list(itertools.compress(wanted, np.logical_not(kinds)))
    of_short = iter(from_densities(plain, short, neighbours, fermions, jobs) if short else [])
    of_long = iter(Overlaps(plain, jobs, fermions).of_terms(long) if long else [])
    return wanted, coefficients, [next(of_long if kind else of_short) for kind in kinds]


def _total(found: list[Estimate], terms: list[Term], coefficients: Array) -> tuple[Estimate, float]:
    """With the sum of the terms' norms."""
    parts = coefficients * [one.value for one in found]
    value = complex(math.fsum(parts.real), math.fsum(parts.imag))
    scale = float(np.abs(coefficients) @ [term.norm for term in terms])
    error = float(np.abs(coefficients) @ [one.error for one in found]) + ROUNDING * scale
    assurance = weakest_assurance(one.assurance for one in found)
    return Estimate(value if np.iscomplexobj(parts) else value.real, error, assurance), scale
