"""Expectation values after each step of a circuit."""

from typing import Any

import numpy as np

from ..client.client import Client
from ..errors import Refused
from ..network import is_from_quimb
from ..observables.terms import Term, read_terms
from ..options import DEFAULT_TOLERANCE, check_job_keywords
from ..result import Result
from .circuit_layers import start_layer, step_layers
from .means import Legend
from .unrolling import Layer, Sweep, as_count, read_sweep, unrolled

MOST_SITES = 8  # Of a term. The engine holds its whole matrix.
_NORM = Term([((0,), np.eye(2))])


def evolve(
    start: Any, step: Any, steps: int, observe: Any, client: Client | None = None, **options: Any
) -> Result:
    """Entry [t, i] is the normalised mean of term i after t steps, for t = 0 to `steps`.

    `start` and `step` are as for `echo`, and `observe` as the terms of `expectations`. For a Pauli
    sum, entry t is its total. The options are those of `contract`, but `tolerance` is relative to
    each term's norm. It is one job, in which each entry raises Inexact by itself.
    """
    options["client"] = client
    check_job_keywords("evolve", options)
    if options.get("atol") is not None:
        raise Refused("`evolve` takes no `atol`: its `tolerance` is relative to each term's norm")
    if options.get("legend") is not None or options.get("readings") is not None:
        raise Refused("`evolve` makes its own `readings` and `legend`")
    if is_from_quimb(observe):
        raise TypeError("`evolve` takes no MPO or PEPO; give a dict of terms, or a Pauli sum")
    ket = start_layer(start)
    qubits = range(len(ket.after))
    layers = step_layers(step, as_count(steps, "`steps`"), len(qubits))
    terms, coefficients = read_terms(observe, dict.fromkeys(qubits, 2))
    tolerance = options.get("tolerance")
    tolerance = DEFAULT_TOLERANCE if tolerance is None else tolerance
    sweep, own = job_of_means(ket, layers, terms, coefficients, tolerance)
    return read_sweep(sweep, options | own)


def job_of_means(
    ket: Layer, layers: list[Layer], terms: list[Term], coefficients: Any, tolerance: float
) -> tuple[Sweep, dict[str, Any]]:
    """With its further options. It reads the terms at the start, and after each layer."""
    qubits = range(len(ket.after))
    matrices = [_as_layer(term, qubits) for term in (_NORM, *terms)]
    zeros = Layer([(np.array([1.0, 0]), [qubit]) for qubit in qubits], before=qubits)
    sweep = unrolled(ket, layers, matrices, range(len(layers) + 1), last=zeros)
    are_real = all(np.array_equal(term.matrix, term.matrix.conj().T) for term in terms)
    legend = Legend(tolerance, are_real, [term.norm for term in terms], coefficients)
    share = legend.tolerance_of_readings()
    # Only nodes of format 9 heed the atol, and need it for a mean of zero. A key covers it too.
    atol = share * min(term.norm or 1 for term in (_NORM, *terms))
    return sweep, {"tolerance": share, "atol": atol, "legend": legend.numbers()}


def _as_layer(term: Term, qubits: range) -> Layer:
    """A qubit on which it is diagonal has one label for its row and its column."""
    count = len(term.sites)
    if count > MOST_SITES:
        raise Refused(f"a term of `evolve` has at most {MOST_SITES} qubits, unlike {term.sites}")
    tensor = term.matrix.reshape([2] * 2 * count)
    places = np.nonzero(tensor)
    rows = [
        site if np.array_equal(places[axis], places[count + axis]) else ("row", site)
        for axis, site in enumerate(term.sites)
    ]
    return Layer([(tensor, [*rows, *term.sites])], before=qubits, is_quadratic=True)
