"""Expectation values of operators on many sites: one network for each, divided by the norm."""

from collections.abc import Hashable
from typing import Any

import numpy as np

from ..errors import Refused
from ..network import as_doubles, factors_of_power_of_ten, real_exponent
from ..result import Result
from .jobs import Estimate, Jobs
from .states import State, Tensor
from .terms import Dimensions, Term

# The errors of the value and of the norm add up, and a light cone's may come on top.
SHARE_OF_TOLERANCE = 0.25


class Overlaps:
    """Runs the job for the state's norm at once."""

    def __init__(self, state: State, jobs: Jobs):
        self._state, self._jobs = state, jobs
        self._tolerance = jobs.tolerance * SHARE_OF_TOLERANCE
        [self._norm] = jobs.run([(state.around([]), {"tolerance": self._tolerance})])
        if not self._norm:
            raise Refused("the state's norm is zero")

    def of_terms(self, terms: list[Term]) -> list[Estimate]:
        found = self._run([(tensors_of(term, self._state), term.norm) for term in terms])
        return list(map(Estimate.of, found))

    def of_network(self, operator: "OperatorNetwork") -> tuple[Result, Result | float]:
        """With a lower bound on the operator's norm, against which to judge its error."""
        tensors = operator.tensors(self._state)
        [found] = self._run([(tensors, 0)])
        if found.error_estimate <= self._jobs.tolerance:
            return found, 0
        [square] = self._jobs.run([(operator.mean_square(), {"tolerance": 0.01})])
        if not square.error_estimate < 1:
            return found, 0
        scale = (abs(square) * (1 - square.error_estimate)) ** 0.5
        return self._run([(tensors, scale)])[0], scale

    def _run(self, operators: list[tuple[list[Tensor], Result | float]]) -> list[Result]:
        tasks = (
            (self._state.around(tensors), accuracy(self._tolerance, abs(self._norm) * scale))
            for tensors, scale in operators
        )
        return [value / self._norm for value in self._jobs.run(tasks, len(operators))]


def accuracy(tolerance: float, scale: Result | float) -> dict[str, Any]:
    """The options for a value that may be zero, and is wanted relative to `scale`."""
    return {"tolerance": tolerance, "atol": min(tolerance, 1) * scale}


def tensors_of(term: Term, state: State) -> list[Tensor]:
    return [state.operator(sites, matrix) for sites, matrix in term.factors]


def is_operator_network(terms: Any) -> bool:
    return hasattr(terms, "upper_ind")


class OperatorNetwork:
    """A quimb MPO or PEPO, on some or all of a state's sites."""

    def __init__(self, network: Any, dimensions: Dimensions):
        sites = [site for site in network.sites if network.upper_ind(site) in network.ind_map]
        self._legs = {network.upper_ind(site): ("bra", site) for site in sites}
        self._legs |= {network.lower_ind(site): ("ket", site) for site in sites}
        for index, (_, site) in self._legs.items():
            if site not in dimensions:
                raise Refused(f"the operator has the site {site!r}, which the state lacks")
            if index not in network.ind_map or network.ind_size(index) != dimensions[site]:
                raise Refused(f"on site {site!r} the operator needs {dimensions[site]} states")
        if loose := set(network.outer_inds()) - set(self._legs):
            raise Refused(f"the operator has the open index {min(loose)!r}, which is no site's")
        self._states = [dimensions[site] for site in sites]
        self._given = [(as_doubles(one.data, "the operator"), one.inds) for one in network.tensors]
        factors = factors_of_power_of_ten(real_exponent(network.exponent))
        self._given += [(np.array(factor), ()) for factor in factors]

    def tensors(self, state: State) -> list[Tensor]:
        def label(index: Hashable) -> Hashable:
            layer, site = self._legs.get(index, ("", None))
            return state.labels(layer, [site])[0] if layer else ("operator", index)

        return [(array, tuple(map(label, indices))) for array, indices in self._given]

    def mean_square(self) -> list[Tensor]:
        """The network for the mean of its squared singular values."""
        shares: list[Tensor] = [(np.array(1 / states), ()) for states in self._states]
        return State(self._given, {}, frozenset(self._legs)).around(shares)
