"""The overlap of a state with itself after each step of a circuit."""

from typing import Any

from ..client.client import Client
from ..options import check_job_keywords
from ..result import Result
from .circuit_layers import start_layer, step_layers
from .unrolling import Layer, as_count, read_sweep, unrolled


def echo(start: Any, step: Any, steps: int, client: Client | None = None, **options: Any) -> Result:
    """Entry t is the overlap of the start with the state after t steps, for t = 0 to `steps`.

    `start` is a bitstring, qubit 0 first, or a circuit that makes the state. `step` is a circuit,
    or a list of `steps` circuits. The options are those of `contract`. It is one job, in which each
    entry has its own exponent and error, and raises Inexact by itself.
    """
    options["client"] = client
    check_job_keywords("echo", options)
    ket = start_layer(start)
    layers = step_layers(step, as_count(steps, "`steps`"), len(ket.after))
    bra = Layer([(array.conj(), labels) for array, labels in ket.tensors], before=ket.after)
    return read_sweep(unrolled(ket, layers, [bra], range(len(layers) + 1)), options)
