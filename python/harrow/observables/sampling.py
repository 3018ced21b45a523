"""`harrow.sample`, by the chain rule: each site is drawn given those before it.

One job gives the weights of a block of sites, for every distinct beginning that has been drawn so
far. The sites after the block are traced out, and the planner computes that part once for all
beginnings. The last block needs no bra: its weights are the squares of amplitudes.

Each sample has its own random number for each site. So the samples depend neither on the blocks
nor on how many are drawn.
"""

import copy
import math
import operator
from collections.abc import Hashable
from dataclasses import replace
from typing import Any

import numpy as np

from ..circuits.formats import as_circuit
from ..circuits.gates import Circuit, on_qubits, used_qubits
from ..client.client import Client
from ..errors import Refused
from ..network import Network, as_network
from ..result import Result
from ..symmetry.numbering import Numbering, refuse_basis
from ..symmetry.states import SymmetricState
from .configurations import CONFIGURATION, with_fixed_indices
from .expectations import read_state
from .jobs import Jobs, ZeroNorm, jobs_of_call
from .lattice import Lattice
from .light_cones import state_of
from .states import Array, Sites, State, Tensor, is_state

# The most entries of one job's result. A deep circuit costs as much for one entry as for all.
_MOST_ENTRIES_OF_STATE, _MOST_ENTRIES_OF_CIRCUIT = 2**18, 2**26
_MOST_FIRST_ENTRIES_PER_SAMPLE = 32  # About as many as any later block has.
_WIDEST_LOG2_SPAN = 600  # Of weights in one job. It leaves a third of the range to their entries.
_FLOPS_PER_TENSOR = 2e7  # What a job costs besides its arithmetic.


def sample(
    state: Any,
    n: int,
    seed: Any = None,
    client: Client | None = None,
    *,
    basis: Any = None,
    **options: Any,
) -> Array:
    """`n` independent configurations, each drawn with the probability |<configuration|state>|^2.

    Args:
        state, client: As for `expectations`. The state need not be normalised.
        seed: For `numpy.random.default_rng`. The same seed gives the same samples. Without one,
            calls are independent, unless they find the same jobs by an `idempotency_key`.
        basis: Needed for a state of symmray's: a site's states in the order of their numbers, each
            as (charge, offset), such as [(0, 0), (1, 0)]. If the sites differ, a dict of those.
        **options: Those of `contract`. `tolerance` is the absolute error of each conditional
            probability.

    Returns integers, shaped (n, sites), in the order of `state.sites` or of the qubits. For a
    circuit with final measurements, column j is its classical bit j instead.
    Raises Inexact if a probability is in doubt.
    """
    if operator.index(n) < 0:
        raise Refused(f"cannot draw {n} samples")
    if isinstance(seed, Client):
        raise TypeError("the third argument of `sample` is the seed; write `client=client`")
    if not is_state(state):
        refuse_basis(basis)
        circuit, columns = _measured_part(as_circuit(state))
        drawn = _draw(state_of(circuit), None, n, seed, _MOST_ENTRIES_OF_CIRCUIT, client, options)
        return np.pad(drawn, [(0, 0), (0, 1)]).take(columns, axis=1)
    plain, fermions, numberings = _read_in_basis(state, basis)
    drawn = _draw(plain, fermions, n, seed, _MOST_ENTRIES_OF_STATE, client, options)
    for column, site in enumerate(plain.dimensions):
        if site in numberings:
            drawn[:, column] = numberings[site].numbers(drawn[:, column])
    return drawn


def _draw(
    state: State,
    fermions: SymmetricState | None,
    n: int,
    seed: Any,
    most_entries: int,
    client: Client | None,
    options: dict[str, Any],
) -> Array:
    chances = np.random.default_rng(seed).random((n, len(state.dimensions)))
    samples = np.zeros(chances.shape, np.int64)
    chains, length = [_Chain(state, fermions, chances)] if chances.size else [], _BlockLength()
    with jobs_of_call(client, options) as jobs:
        while chains:
            chain = chains.pop()
            block = chain.next_block(length.sites, most_entries)
            task = chain.network(block), {"tolerance": jobs.tolerance / 4}
            [result] = jobs.run([task], left=len(chain.rest) // len(block))
            if seed is None and jobs.first_id:
                # A call that is repeated with its key must ask for the same later jobs. The first
                # depends on no random number, and its id has random bits that the cluster keeps.
                seed = list(jobs.first_id.encode())
                np.random.default_rng(seed).random(out=chances)
            chain.draw(block, result, jobs)
            length.learn(len(block), result.stats.flops + _FLOPS_PER_TENSOR * len(state.tensors))
            if chain.rest:
                chains += chain.by_weight()
            else:
                samples[chain.numbers] = chain.samples
    return samples


def _measured_part(circuit: Circuit) -> tuple[Circuit, list[int]]:
    """Without a device's idle qubits. With each column's qubit, or -1 for a column of zeros."""
    if (columns := circuit.measurements.columns()) is None:
        return circuit, list(range(circuit.qubits))
    qubits = sorted(used_qubits(circuit.gates) | circuit.measurements.qubits)
    numbers = [-1 if qubit is None else qubits.index(qubit) for qubit in columns]
    return on_qubits(circuit.gates, qubits), numbers


def _read_in_basis(
    state: Any, basis: Any
) -> tuple[State, SymmetricState | None, dict[Any, Numbering]]:
    """And again if it is of fermions, whose signs the first lacks."""
    plain, symmetric, _ = read_state(state)
    if not symmetric:
        refuse_basis(basis)
        return plain, None, {}
    whole, numberings = symmetric.in_basis(basis)
    fermions = whole if whole.fermionic else None
    return State.from_quimb(whole.with_dense_arrays()), fermions, numberings


class _BlockLength:
    """Doubles for as long as that makes a site cheaper."""

    def __init__(self) -> None:
        self.sites = 2
        self._least: float | None = math.inf  # Cost of a site. None once the length is settled.

    def learn(self, sites: int, cost: float) -> None:
        if self._least is None:
            return
        if cost / sites < self._least:
            self.sites, self._least = 2 * sites, cost / sites
        else:
            self.sites, self._least = max(sites // 2, 1), None


class _Chain:
    def __init__(self, state: State, fermions: SymmetricState | None, chances: Array):
        self._state, self._fermions, self._chances = state, fermions, chances
        self._columns = {site: column for column, site in enumerate(state.dimensions)}
        lattice = Lattice(tuple(self._columns))
        self.rest: Sites = tuple(sorted(self._columns, key=lambda site: lattice.place_of((site,))))
        self.samples: Array = np.zeros(chances.shape, np.int64)
        self.numbers: Array = np.arange(len(chances))  # Of its samples, among the call's.
        self._drawn: list[Hashable] = []
        self._beginnings: Array = np.zeros(len(chances), np.int64)  # The number of each sample's.
        self._examples: Array = np.zeros(1, np.int64)  # A sample with each beginning.
        self._log2_weights: Array = np.zeros(1)  # Of each beginning, roughly.

    def by_weight(self) -> list["_Chain"]:
        """Its samples, in groups whose weights are near enough to share a job's exponent."""
        spans = self._log2_weights.max() - self._log2_weights
        if not (groups := spans // _WIDEST_LOG2_SPAN).any():
            return [self]
        return [self._part(groups[self._beginnings] == group) for group in np.unique(groups)]

    def _part(self, chosen: Array) -> "_Chain":
        part = copy.copy(self)
        part.samples, part.numbers = self.samples[chosen], self.numbers[chosen]
        part._chances, part._drawn = self._chances[chosen], list(self._drawn)
        own, part._examples, part._beginnings = np.unique(self._beginnings[chosen], True, True)
        part._log2_weights = self._log2_weights[own]
        return part

    def next_block(self, length: int, most_entries: int) -> Sites:
        def fits(sites: Sites) -> bool:
            return len(self._examples) * math.prod(self._state.shape(sites)) <= most_entries

        if self._is_amplitude(self.rest) and fits(self.rest):
            return self.rest
        if not self._drawn and (head := self._all_but_the_last_block(most_entries)):
            return head
        while length > 1 and not fits(self.rest[:length]):
            length -= 1
        return self.rest[:length]

    def network(self, block: Sites) -> Network:
        """Its axes are the beginnings, and then the block's sites."""
        state = self._state
        rows = self.samples[self._examples]
        values = {state.indices[site]: rows[:, self._columns[site]] for site in self._drawn}
        # All beginnings share one exponent and one error, so they get about the same weight.
        shifts = self._log2_weights.min() - self._log2_weights
        output: list[Hashable] = [CONFIGURATION, *(state.indices[site] for site in block)]
        if self._fermions:
            tensors = self._norm_with_projectors(self._fermions, block, values)
        elif self._is_amplitude(block):
            tensors = with_fixed_indices(state.tensors, values)
            shifts /= 2
        else:
            kets = with_fixed_indices(state.tensors, values)
            tensors = replace(state, tensors=kets, traced=state.traced | {CONFIGURATION}).around([])
            output = [("ket", label) for label in output]
        tensors.append((np.exp2(np.rint(shifts)), (output[0],)))
        arrays, inputs = zip(*tensors, strict=True)
        network = as_network(arrays, inputs, output)
        network.structure.joint = output
        return network

    def draw(self, block: Sites, result: Result, jobs: Jobs) -> None:
        """From the value of the block's network."""
        is_amplitude = self._is_amplitude(block)
        # A state vector is read once. Its last sites get weights only where a sample has come.
        head = self._head_of(block) if is_amplitude else block
        tail = block[len(head) :]
        entries = result.mantissa.reshape(-1, math.prod(self._state.shape(tail)))
        weights = _sums_of_squares(entries) if is_amplitude else np.maximum(entries.real, 0)
        self._require_digits(block, result, weights.reshape(len(self._examples), -1), jobs)
        log2_weights = self._log2_weights[self._beginnings]
        rows = self._descend(head, weights, self._beginnings, log2_weights)
        if tail:
            weights = _sums_of_squares(entries[rows].reshape(-1, 1))
            self._descend(tail, weights, np.arange(len(rows)), log2_weights)
        _, self._examples, self._beginnings = np.unique(rows, True, True)
        self._log2_weights = log2_weights[self._examples]
        self._drawn += block
        self.rest = self.rest[len(block) :]

    def _norm_with_projectors(
        self, fermions: SymmetricState, block: Sites, values: dict[Hashable, Array]
    ) -> list[Tensor]:
        """With open legs, the signs of fermions would join nearly every pair of sites."""
        sites = [*self._drawn, *block]
        tensors: list[Any] = fermions.norm_with_identities([(site,) for site in sites])
        for place, site in enumerate(sites):
            (_, labels), index = tensors[place], self._state.indices[site]
            projectors = fermions.projectors(site)
            if index in values:
                tensors[place] = projectors[values[index]], (CONFIGURATION, *labels)
            else:
                tensors[place] = projectors, (index, *labels)
        return tensors

    def _all_but_the_last_block(self, most_entries: int) -> Sites:
        """Those sites if they are few, or else none. Each job pays for a deep circuit anew."""
        count, state = len(self.samples), self._state
        for cut in range(1, len(self.rest) if self._is_amplitude(self.rest) else 0):
            head, tail = (math.prod(state.shape(one)) for one in (self.rest[:cut], self.rest[cut:]))
            if head > min(_MOST_FIRST_ENTRIES_PER_SAMPLE * count, most_entries):
                break
            if min(head, count) * tail <= most_entries:
                return self.rest[:cut]
        return ()

    def _head_of(self, block: Sites) -> Sites:
        """The first sites, such that their weights and those of the samples' tails are fewest."""

        def weights(cut: int) -> int:
            head, tail = (math.prod(self._state.shape(one)) for one in (block[:cut], block[cut:]))
            return len(self._examples) * head + len(self.samples) * tail

        return block[: min(range(1, len(block) + 1), key=weights)]

    def _descend(self, sites: Sites, weights: Array, rows: Array, log2_weights: Array) -> Array:
        """Draws the sites, for each sample from its row of weights. Returns the entries reached."""
        # By site: the weights of its states, in a row for each way to reach it.
        tables = []
        for size in reversed(self._state.shape(sites)):
            tables.append(weights.reshape(-1, size))
            weights = np.einsum("ij->i", tables[-1])
        for site, table in zip(sites, reversed(tables), strict=True):
            column, sums = self._columns[site], np.cumsum(table[rows], axis=1)
            drawn = np.sum(sums <= self._chances[:, [column]] * sums[:, -1:], axis=1)
            self.samples[:, column] = drawn
            log2_weights += np.log2(table[rows, drawn] / sums[:, -1])
            rows = rows * table.shape[1] + drawn
        return rows

    def _is_amplitude(self, block: Sites) -> bool:
        is_pure = self._state.traced <= set(self._state.indices.values())
        return block == self.rest and is_pure and not self._fermions

    def _require_digits(self, block: Sites, result: Result, weights: Array, jobs: Jobs) -> None:
        """`weights` has a row for each beginning, and may have summed over the last sites."""
        power = 0.5 if self._is_amplitude(block) else 1
        largest, least_total = weights.max() ** power, weights.sum(axis=1).min() ** power
        if not largest and not result.error_estimate:
            raise ZeroNorm
        if result.error_estimate * largest > jobs.tolerance * least_total:
            largest = min(largest, np.abs(result.mantissa).max())
        if not least_total or not result.error_estimate * largest <= jobs.tolerance * least_total:
            reason = f"the probabilities of the site {block[0]!r} are in doubt"
            raise jobs.alarm(result, reason)


def _sums_of_squares(rows: Array) -> Array:
    numbers = np.ascontiguousarray(rows).view(float)
    return np.asarray(np.einsum("ij,ij->i", numbers, numbers))
