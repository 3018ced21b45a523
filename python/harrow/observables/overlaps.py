"""Expectation values of operators on many sites: one network for each, divided by the norm."""

import math
from collections.abc import Hashable
from typing import Any

import numpy as np

from ..errors import Refused
from ..network import Network, as_network, factors_of_power_of_ten, real_exponent
from ..result import Result
from ..symmetry.states import SymmetricState
from .jobs import Estimate, Jobs, ZeroNorm
from .states import State, Tensor
from .terms import Dimensions, Term, alike_everywhere, finite

# The errors of the value and of the norm add up, and a light cone's may come on top.
SHARE_OF_TOLERANCE = 0.25


class Overlaps:
    """Runs the job for the state's norm at once."""

    def __init__(self, state: State, jobs: Jobs, fermions: SymmetricState | None = None):
        self._state, self._jobs, self._fermions = state, jobs, fermions
        self._tolerance = jobs.tolerance * SHARE_OF_TOLERANCE
        [self._norm] = jobs.run([(self._around(Term([])), {"tolerance": self._tolerance})])
        if not self._norm:
            raise ZeroNorm

    def of_terms(self, terms: list[Term]) -> list[Estimate]:
        found = self._run([(term, term.norm) for term in terms])
        return list(map(Estimate.of, found))

    def of_network(self, operator: "OperatorNetwork") -> tuple[Result, Result | float]:
        """With a lower bound on the operator's norm, against which to judge its error."""
        [found] = self._run([(operator, 0)])
        if found.error_estimate <= self._jobs.tolerance:
            return found, 0
        if not (scale := operator.least_norm(self._jobs)):
            return found, 0
        return self._run([(operator, scale)])[0], scale

    def _around(self, operator: "Term | OperatorNetwork") -> list[Tensor]:
        if isinstance(operator, OperatorNetwork):
            return operator.between(self._state)
        if not self._fermions:
            return self._state.around(tensors_of(operator, self._state))
        return between_fermions(operator, self._fermions)

    def _run(self, operators: list[tuple[Any, Result | float]]) -> list[Result]:
        tasks = (
            (self._around(operator), accuracy(self._tolerance, abs(self._norm) * scale))
            for operator, scale in operators
        )
        found = self._jobs.run(tasks, len(operators))
        return [value._with(_atol=None) / self._norm for value in found]  # The caller judges them.


def accuracy(tolerance: float, scale: Result | float) -> dict[str, Any]:
    """The options for a value that may be zero, and is wanted relative to `scale`."""
    atol = min(tolerance, 1) * scale
    if isinstance(atol, Result):
        size, bits = math.frexp(alike_everywhere(float(abs(atol.mantissa))))
        return {"tolerance": tolerance, "atol": size, "atol_exp2": atol.exp2 + bits}
    return {"tolerance": tolerance, "atol": atol}


def tensors_of(term: Term, state: State) -> list[Tensor]:
    return [state.operator(sites, matrix) for sites, matrix in term.factors]


def between_fermions(term: Term, fermions: SymmetricState, whole: bool = False) -> list[Tensor]:
    """Each factor must keep the parity."""
    network: list[Any] = fermions.norm_with_identities([sites for sites, _ in term.factors], whole)
    for number, (sites, matrix) in enumerate(term.factors):
        network[number] = fermions.in_place_of_identity(sites, matrix), network[number][1]
    return network


def is_operator_network(terms: Any) -> bool:
    return hasattr(terms, "upper_ind")


class OperatorNetwork:
    """A quimb MPO or PEPO, on some or all of a state's sites."""

    def __init__(self, network: Any, dimensions: Dimensions, symmetric: SymmetricState | None):
        sites = [site for site in network.sites if network.upper_ind(site) in network.ind_map]
        self._legs = {network.upper_ind(site): ("bra", site) for site in sites}
        self._legs |= {network.lower_ind(site): ("ket", site) for site in sites}
        for index, (_, site) in self._legs.items():
            if site not in dimensions:
                raise Refused(f"the operator has the site {site!r}, which the state lacks")
            # symmray's indices may list only some charges, and are compared by those.
            if index not in network.ind_map or (
                not symmetric and network.ind_size(index) != dimensions[site]
            ):
                raise Refused(f"on site {site!r} the operator needs {dimensions[site]} states")
        if loose := set(network.outer_inds()) - set(self._legs):
            raise Refused(f"the operator has the open index {min(loose)!r}, which is no site's")
        self._states = [
            max(dimensions[site], network.ind_size(network.upper_ind(site))) for site in sites
        ]
        self._network, self._symmetric = network, symmetric

        def read(tensor: Any) -> Any:
            if not symmetric:
                return finite(tensor.data, "the operator")
            legs = enumerate(map(self._legs.get, tensor.inds))
            by_axis = {axis: leg[1] for axis, leg in legs if leg}
            return symmetric.on_sites(tensor.data, by_axis, "the operator")

        self._given = [(read(one), one.inds) for one in network.tensors]
        factors = factors_of_power_of_ten(real_exponent(network.exponent))
        self._given += [(np.array(factor), ()) for factor in factors]

    def __len__(self) -> int:
        return len(self._given)

    def between(self, state: State, whole: bool = False) -> list[Tensor]:
        """Its tensors, then each ket and its bra, and then any signs of fermions."""

        def label(index: Hashable) -> Hashable:
            layer, site = self._legs.get(index, ("", None))
            return state.labels(layer, [site])[0] if layer else ("operator", index)

        tensors = [(array, tuple(map(label, indices))) for array, indices in self._given]
        if not self._symmetric:
            return state.around(tensors)
        arrays, inputs = zip(*tensors, strict=True)
        tags = [one.tags for one in self._network.tensors]
        tags += [()] * (len(tensors) - len(tags))
        network: list[Any] = self._symmetric.around(list(arrays), list(inputs), tags, whole)
        return network

    def least_norm(self, jobs: Jobs) -> Result | float:
        """A lower bound on its norm, which takes a job."""
        [square] = jobs.run([(self.mean_square(), {"tolerance": 0.01})])
        if not square.error_estimate < 1:
            return 0
        return (abs(square) * (1 - square.error_estimate)) ** 0.5

    def mean_square(self) -> Network | list[Tensor]:
        """The network for the mean of its squared singular values."""
        if self._symmetric:
            square = self._network.make_norm()
            square.exponent -= sum(map(math.log10, self._states))
            return as_network(square, None, None)
        shares: list[Tensor] = [(np.array(1 / states), ()) for states in self._states]
        return State(self._given, {}, frozenset(self._legs)).around(shares)
