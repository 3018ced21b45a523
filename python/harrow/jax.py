"""A contraction that jax can differentiate, in reverse mode. It needs jax, which `harrow` does not.

>>> jax.grad(lambda arrays: harrow.jax.contract(arrays, inputs).real)(arrays)
"""

import contextlib
import functools
import hashlib
import math
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from . import embedded
from .closed_sweeps import ClosedSweep
from .errors import Refused
from .network import (
    Labels,
    Structure,
    as_doubles,
    as_network,
    factors_of_power_of_ten,
    is_from_quimb,
    is_tree,
    output_from_tree,
    real_exponent,
)
from .options import DEFAULT_TOLERANCE, check_job_keywords, given_order, ssa_pairs
from .parts import Role, as_parts, further_job, with_key
from .result import Result
from .samples import problem_indices
from .values.doubles import largest, shifted
from .values.entries import may_be_zero


def contract(
    arrays: Any,
    inputs: Iterable[Labels] | None = None,
    output: Labels | None = None,
    **options: Any,
) -> jax.Array:
    """The network's value, in the arrays' common type. The options are those of `harrow.contract`.

    A number and its gradient take one job. With open indices, each vector-Jacobian product takes
    one more. Unless `jax_enable_x64` is set, that type has 32 bits. A value or a gradient beyond
    its range raises an error.

    As for `harrow.contract`, an index that occurs once stays open unless `output` is given. A quimb
    TensorNetwork's data may be jax's.
    """
    check_job_keywords("contract", options)  # Within jax's callback it would be jax's own error.
    arrays, inputs, output, fixed, varying = _read(arrays, inputs, output, options)
    value = _contract(arrays, inputs, output, fixed, options)
    return value if varying is None else value * 10.0**varying


def log_contract(
    arrays: Any,
    inputs: Iterable[Labels] | None = None,
    output: Labels | None = None,
    **options: Any,
) -> jax.Array:
    """The natural logarithm of a closed network's value, such as log Z. It never overflows.

    Nor does its gradient, which is each environment divided by the value. The arguments are those
    of `contract`. A value of zero raises an error, as does a negative one if all arrays are real.
    """
    check_job_keywords("log_contract", options)
    arrays, inputs, output, fixed, varying = _read(arrays, inputs, output, options)
    if output:
        raise Refused(
            f"a logarithm needs a number, but {output[0]!r} is open; give `output=()` to sum it"
        )
    value = _contract(arrays, inputs, (), fixed, options, _logarithm)
    return value if varying is None else value + math.log(10) * varying


def _logarithm(result: Result, dtype: np.dtype) -> Result:
    """With its environments, if it has any."""
    is_real = not jnp.issubdtype(dtype, jnp.complexfloating)
    if not result or (is_real and result.mantissa.real < 0):
        raise ValueError(f"the network's value is {result}, which has no logarithm in {dtype}")
    value = result.log()
    environments = result.environments and tuple(one / result for one in result.environments)
    return Result(value, 0, result.error_estimate, result.stats, environments=environments)


def _read(
    arrays: Any, inputs: Iterable[Labels] | None, output: Labels | None, options: dict[str, Any]
) -> tuple[list[Any], list[Labels], Labels, Any, Any]:
    """Arrays, inputs, output and a quimb network's exponent. If that is jax's, also a 0 that has
    its derivative."""
    network, tree = arrays.as_network() if is_from_quimb(arrays) else None, options.get("optimize")
    if network is not None and inputs is None:
        inputs = [tensor.inds for tensor in network.tensors]
    elif inputs is None and is_tree(tree):
        inputs = options["optimize"].inputs
    elif network is not None or inputs is None:
        raise TypeError("give arrays with `inputs`, or a quimb TensorNetwork")
    inputs = list(map(tuple, inputs))
    if output is None and is_tree(tree):
        output = output_from_tree(tree, inputs, from_quimb=network is not None)
    output = Structure(inputs, output, {}).output
    if network is None:
        return list(arrays), inputs, output, 0.0, None
    exponent = network.exponent
    if not isinstance(exponent, jax.Array):
        return list(network.arrays), inputs, output, real_exponent(exponent), None
    fixed = jax.lax.stop_gradient(exponent)
    return list(network.arrays), inputs, output, fixed, exponent - fixed


def _contract(
    arrays: list[Any],
    inputs: list[Labels],
    output: Labels,
    exponent: Any,
    options: dict[str, Any],
    finish: Callable[[Result, np.dtype], Result] | None = None,
) -> jax.Array:
    """Only jax's own arrays go through jax, which might round the others or flush them to 0."""
    dtype = jnp.result_type(float, *(_as_array(array) for array in arrays))
    variables = {
        number: _widened(jnp.asarray(array), dtype)
        for number, array in enumerate(arrays)
        if _is_jaxs(array)
    }
    constants = {
        number: as_doubles(array, f"tensor {number}").copy()
        for number, array in enumerate(arrays)
        if number not in variables
    }
    shapes = [(variables | constants)[number].shape for number in range(len(arrays))]
    blanks = [np.broadcast_to(0.0, shape) for shape in shapes]
    sizes = as_network(blanks, inputs, output).structure.sizes
    if missing := [label for label in output if label not in sizes]:
        raise Refused(f"no tensor has the open index {missing[0]!r}")
    value_type = jax.ShapeDtypeStruct(tuple(sizes[label] for label in output), dtype)
    environment_types = {n: jax.ShapeDtypeStruct(shapes[n], dtype) for n in variables}
    problems = list(problem_indices(Structure(inputs, output, sizes)))
    tolerance = DEFAULT_TOLERANCE if options.get("tolerance") is None else options["tolerance"]
    if options.get("path") is not None:  # Unlike `optimize`, it makes no room for more tensors.
        options = options | {"optimize": options["path"], "path": None}

    def run(values: dict[int, Any], power: Any, labels: Any, open_: Labels, **more: Any) -> Result:
        given = constants | values
        network = as_network([given[number] for number in range(len(labels))], labels, open_)
        network.structure.exponent = real_exponent(exponent if power is None else power)
        factors = factors_of_power_of_ten(network.structure.exponent)
        is_part = finish is not None and options.get("client") is not None
        with (as_parts if is_part else contextlib.nullcontext)(options | more) as own:
            result = embedded.contract_network(
                replace(network, factors=factors), as_it_is=False, **own
            )
        return finish(result, dtype) if finish else result

    def value_of(values: dict[int, Any], power: Any, **own: Any) -> np.ndarray:
        return _rounded(run(values, power, inputs, output, **own), dtype, "the value")

    def value_to_pull_back(values: dict[int, Any], power: Any, **own: Any) -> Any:
        result = run(values, power, inputs, output, **own)
        value = _rounded(result, dtype, "the value")
        return value, value * ~may_be_zero(result._entries())

    def gradients(environments: Any) -> dict[int, np.ndarray]:
        return {
            number: _rounded(environments[number], dtype, f"the gradient by tensor {number}")
            for number in variables
        }

    def value_and_gradient(values: dict[int, Any], power: Any, **own: Any) -> Any:
        result = run(values, power, inputs, (), **own | {"environments": True})
        return _rounded(result, dtype, "the value"), gradients(result.environments)

    def closed_environments(power: Any, closed: list[np.ndarray]) -> Result:
        """The last tensor closes the open indices."""
        order = _with_one_more_tensor(Structure(inputs, output, sizes), options)
        advice = "A gradient cannot be picked up; client.jobs() lists its job."
        # One call may have many gradients, so each has a key of its own.
        fresh = with_key(order, options.get("client"))
        with further_job(fresh, "gradient", Role.ASIDE, advice) as own:
            values = dict(enumerate(closed))
            return run(values, power, [*inputs, output], (), environments=True, **own)

    def pulled_back(values: dict[int, Any], power: Any, value: Any, cotangent: Any) -> Any:
        given = constants | values
        closed = [np.asarray(one) for one in (*map(given.get, range(len(inputs))), cotangent)]
        sweep = ClosedSweep(closed, [*inputs, output], np.asarray(value), problems)
        job = functools.partial(closed_environments, power)
        return gradients(sweep.environments(list(variables), job, tolerance))

    call = functools.partial(_call, job_options=None if options.get("client") is None else options)

    @jax.custom_vjp
    def contracted(values: dict[int, Any], power: Any) -> jax.Array:
        return call(value_of, value_type, values, power)

    def forward(values: dict[int, Any], power: Any) -> Any:
        if output:
            value, known = call(value_to_pull_back, (value_type, value_type), values, power)
            return value, (values, power, known)
        return call(value_and_gradient, (value_type, environment_types), values, power)

    def backward(saved: Any, cotangent: jax.Array) -> tuple[dict[int, Any], None]:
        if output:
            return _call(pulled_back, environment_types, *saved, cotangent), None
        return {number: cotangent * environment for number, environment in saved.items()}, None

    contracted.defvjp(forward, backward)
    return contracted(variables, exponent if _is_jaxs(exponent) else None)


def _is_jaxs(array: Any) -> bool:
    return any(isinstance(leaf, jax.Array) for leaf in jax.tree_util.tree_leaves(array))


def _as_array(array: Any) -> Any:
    if np.isscalar(array):  # To jax, Python's numbers take the others' type.
        return array
    return jnp.asarray(array) if _is_jaxs(array) else np.asarray(array)


def _widened(array: jax.Array, dtype: np.dtype) -> jax.Array:
    """Integers have no derivative, and `dtype` may not hold them."""
    return array.astype(dtype) if jnp.issubdtype(array.dtype, jnp.inexact) else array


def _with_one_more_tensor(structure: Structure, options: dict[str, Any]) -> dict[str, Any]:
    """The options that give the user's order, and then a step for that tensor."""
    if hasattr(options.get("optimize"), "search"):
        return {}
    steps, sliced = given_order(structure, options.get("optimize"))
    return {
        "optimize": None if steps is None else ssa_pairs(steps, len(structure.inputs), 1),
        "sliced_indices": [*(options.get("sliced_indices") or ()), *sliced],
    }


def _rounded(result: Result, dtype: np.dtype, what: str) -> np.ndarray:
    """Raises OverflowError rather than give infinity, or 0 for more than rounding error."""
    part = result if jnp.issubdtype(dtype, jnp.complexfloating) else result.real
    entries = part._released(with_zeros=True)._entries()
    with np.errstate(all="ignore"):
        value = shifted(entries.mantissa, entries.exp2).astype(dtype)
    if result._are_problems:  # Each of those counts by itself, however small beside the others.
        matters = (entries.mantissa != 0) & ~may_be_zero(entries)
    else:
        matters = np.abs(part.mantissa) > math.ulp(1) * largest(part.mantissa)
    # jax takes what is below the smallest normal number for 0.
    if not np.isfinite(value).all() or np.any(matters & (np.abs(value) < jnp.finfo(dtype).tiny)):
        wider = "" if jnp.finfo(dtype).bits == 64 else ", or use doubles and set jax_enable_x64"
        raise OverflowError(
            f"{what} is {result}, which is beyond the range of {dtype}; scale the tensors{wider}"
        )
    return value


def _call(
    function: Any, result_types: Any, *values: Any, job_options: dict[str, Any] | None = None
) -> Any:
    """`job_options` are those of a call on a cluster, if `function` gives that call's answer."""

    def whole(*own: Any) -> Any:
        return jax.pure_callback(function, result_types, *own, vmap_method="sequential")

    @jax.custom_jvp
    def call(*own: Any) -> Any:
        if job_options is None:
            return whole(*own)
        return _in_parts_if_mapped(whole, function, result_types, job_options)(*own)

    @call.defjvp
    def refuse(*_: Any) -> Any:
        """First derivatives have their own rule, so only a second one comes here."""
        raise Refused(
            "harrow.jax gives only first derivatives, in reverse mode; for a second derivative, "
            "take the difference of two gradients at nearby points"
        )

    return call(*values)


def _in_parts_if_mapped(
    whole: Any, function: Any, result_types: Any, options: dict[str, Any]
) -> Any:
    """Under jax.vmap each entry has a job, which is a part. Its numbers tell it from the others."""

    def part(*values: Any) -> Any:
        digest = hashlib.sha256()
        for array in jax.tree_util.tree_leaves(values):
            digest.update(np.asarray(array).tobytes())
        with as_parts(options) as named, further_job(named, digest.hexdigest(), Role.PART) as own:
            return function(*values, **own)

    def mapped(_: int, are_mapped: list[Any], *values: Any) -> Any:
        axes = jax.tree_util.tree_map(lambda is_mapped: 0 if is_mapped else None, tuple(are_mapped))
        one = functools.partial(jax.pure_callback, part, result_types, vmap_method="sequential")
        outcome = jax.vmap(one, axes)(*values)
        return outcome, jax.tree_util.tree_map(lambda _: True, outcome)

    call = jax.custom_batching.custom_vmap(whole)
    call.def_vmap(mapped)
    return call
