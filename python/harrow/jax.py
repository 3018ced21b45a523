"""A contraction that jax can differentiate, in reverse mode. It needs jax, which `harrow` does not.

>>> jax.grad(lambda arrays: harrow.jax.contract(arrays, inputs).real)(arrays)
"""

from collections.abc import Iterable
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from . import embedded
from .network import Labels, Structure, is_from_quimb
from .options import check_job_keywords


def contract(
    arrays: Any,
    inputs: Iterable[Labels] | None = None,
    output: Labels | None = None,
    **options: Any,
) -> jax.Array:
    """The network's value, in the arrays' common type. The options are those of `harrow.contract`.

    A number and its gradient take one job. With open indices, each vector-Jacobian product takes
    one more. The value must be within the range of that type.

    `arrays` with `inputs` have no open index unless `output` names some. A quimb TensorNetwork,
    whose data may be jax's, keeps its outer indices open, as for `harrow.contract`.
    """
    check_job_keywords("contract", options)  # Within jax's callback it would be jax's own error.
    if inputs is None:
        return _contract_quimb(arrays, output, options)
    arrays = [jnp.asarray(array) for array in arrays]
    inputs, output = list(inputs), tuple(output or ())
    sizes = {
        label: size
        for array, labels in zip(arrays, inputs, strict=True)
        for label, size in zip(labels, array.shape, strict=True)
    }
    dtype = jnp.result_type(float, *arrays)
    value_type = jax.ShapeDtypeStruct(tuple(sizes[label] for label in output), dtype)
    environment_types = [jax.ShapeDtypeStruct(array.shape, dtype) for array in arrays]

    def value_of(values: list[Any]) -> np.ndarray:
        return np.asarray(embedded.contract(values, inputs, output, **options).value, dtype)

    def environments_of(values: list[Any]) -> tuple[np.ndarray, list[np.ndarray]]:
        """A further array closes the open indices."""
        labels = [*inputs, output][: len(values)]
        result = embedded.contract(values, labels, (), environments=True, **options)
        environments = (result.environments or ())[: len(inputs)]
        return np.asarray(result.value, dtype), [np.asarray(e.value, dtype) for e in environments]

    def sweep(values: list[Any]) -> Any:
        return _call(environments_of, (jax.ShapeDtypeStruct((), dtype), environment_types), values)

    @jax.custom_vjp
    def contracted(values: list[Any]) -> jax.Array:
        return _call(value_of, value_type, values)

    def forward(values: list[Any]) -> Any:
        return (contracted(values), values) if output else sweep(values)

    def backward(saved: list[Any], cotangent: jax.Array) -> tuple[list[Any]]:
        if output:
            return (sweep([*saved, cotangent])[1],)
        return ([cotangent * environment for environment in saved],)

    contracted.defvjp(forward, backward)
    return contracted([array.astype(dtype) for array in arrays])


def _contract_quimb(network: Any, output: Labels | None, options: dict[str, Any]) -> jax.Array:
    if not is_from_quimb(network):
        raise TypeError("give arrays with `inputs`, or a quimb TensorNetwork")
    network = network.as_network()
    inputs = [tensor.inds for tensor in network.tensors]
    output = Structure(inputs, output, {}).output
    return contract(network.arrays, inputs, output, **options) * 10.0**network.exponent


def _call(function: Any, result_types: Any, values: list[Any]) -> Any:
    return jax.pure_callback(function, result_types, values, vmap_method="sequential")
