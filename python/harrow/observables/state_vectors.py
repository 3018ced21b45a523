"""Expectation values in a circuit's state, all read off its whole vector in one job."""

from collections import Counter
from collections.abc import Iterable

import numpy as np

from ..circuits.gates import Circuit, Gate, used_qubits
from ..errors import Refused
from ..sweeps.circuit_layers import circuit_layer
from ..sweeps.evolution import MOST_SITES, job_of_means
from ..values.doubles import shifted
from .jobs import Estimate, Jobs
from .terms import Term

_MOST_QUBITS = 40
_LEAST_WORK = 2**24  # Of all the cones. With less, the choice does not matter.
_LEAST_GAIN = 4


def beats_light_cones(circuit: Circuit, terms: list[Term], cones: Iterable[list[Gate]]) -> bool:
    """By a rough count of multiply-adds, which favours the cones."""
    if circuit.qubits > _MOST_QUBITS or max(len(term.sites) for term in terms) > MOST_SITES:
        return False
    work = (len(circuit.gates) + sum(2 ** len(term.sites) for term in terms)) * 2**circuit.qubits
    return sum(map(_work_of_cone, cones)) > max(_LEAST_GAIN * work, _LEAST_WORK)


def from_state_vector(circuit: Circuit, terms: list[Term], jobs: Jobs) -> list[Estimate] | None:
    """None if the job is refused, as when the vector does not fit, or leaves a term in doubt."""
    try:
        sweep, options = job_of_means(circuit_layer(circuit), [], terms, None, jobs.tolerance)
        [found] = jobs.run([(sweep.network, options | {"readings": sweep.readings})])
    except Refused:
        return None
    entries = found._entries()
    if found.shape != (1, len(terms)) or entries.doubts:
        return None
    values = map(shifted, entries.mantissa[0], entries.exp2[0])
    errors = np.exp2(entries.log2_errors[0] + entries.exp2[0])
    return [Estimate(*one, found.assurance) for one in zip(values, errors, strict=True)]


def _work_of_cone(gates: list[Gate]) -> int:
    """A shallow cone is swept across its qubits, with a bond for each gate that links one."""
    links = Counter(qubit for gate in gates if len(own := used_qubits([gate])) > 1 for qubit in own)
    return len(gates) << min(len(used_qubits(gates)), max(links.values(), default=0))
