"""Contracting and planning without a cluster: the same engine, on this machine.

A contraction runs in this process where it can (library.py), and otherwise as a child process.
Nothing is left behind however Python ends: no file has a name, and a child ends with its parent.
"""

import bisect
import contextlib
import itertools
import json
import os
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from tempfile import TemporaryFile
from typing import IO, Any, Literal

import numpy as np

from . import command, library
from .client.client import Client
from .environments import element_type, read_environments
from .errors import Inexact, Refused
from .inherited_errors import InheritedErrors
from .lost_digits import contract_problems_by, contract_samples_by
from .network import Labels, Network, as_network, as_structure, is_from_quimb, with_precise_factors
from .options import (
    LISTS_OF_SWEEPS,
    PLAN_OPTIONS,
    check_job_keywords,
    check_keywords,
    engine_options,
    may_keep_low_parts,
    options_json,
)
from .parts import Role, as_parts, further_job, with_key
from .problems import checked_result
from .records import from_json
from .result import Result, Stats
from .sample_results import Results, no_results, read_samples
from .samples import as_samples, count_samples, problems_as_samples, sweep_as_samples
from .symmetry.paths import path_without_signs


@dataclass(frozen=True)
class Plan:
    """How a network would be contracted, and at what predicted cost. Print it for the story.

    docs/planner.md describes each field.
    """

    # Other than "given" if the values let a cheaper network run. The figures are then that one's,
    # `sliced_indices` is empty, and `ssa_path` is only a rough order.
    form: Literal["given", "real", "proved", "split", "joined"]
    symmetry: str | None  # The group that it uses, such as "U(1) x Z2".
    ssa_path: list[tuple[int, int]] = field(repr=False)  # Always over the given tensors.
    sliced_indices: list[Hashable]
    slices: int
    flops: float  # A complex multiply-add is 8, and a real one 2.
    unsliced_flops: float
    width: float  # log2 of the elements of a slice's largest tensor.
    exchanges: int  # In one slice.
    bytes_sent: float
    min_nodes: int
    gang_size: int
    peak_node_bytes: int  # No member of a gang of `gang_size` holds more.
    min_nodes_peak_bytes: int
    worst_step: int
    memory_by_cause: dict[str, int] = field(repr=False)  # Adds up to `peak_node_bytes`.
    memory_besides: dict[str, int] = field(repr=False)
    checkpoint_bytes: int
    node_disk_bytes: int
    checkpoints_fit: bool | None  # None unless `disk` was given.
    restore_seconds: float
    resume_seconds: float
    seconds: float
    planning_seconds: float
    # If memory makes it far dearer, its checkpoints do not fit `disk`, or it resumes too slowly.
    warning: str | None
    explanation: str = field(repr=False)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update({"symmetry": None} | state)  # Format 6 had none.

    def __str__(self) -> str:
        return self.explanation

    @property
    def path(self) -> list[tuple[int, ...]]:
        """The order as a linear path, which numpy and opt_einsum take."""
        tensors = len(self.ssa_path) + 1
        live, path = list(range(tensors)), list[tuple[int, ...]]()
        for product, pair in enumerate(self.ssa_path, start=tensors):
            first, second = sorted(bisect.bisect_left(live, operand) for operand in pair)
            del live[second], live[first]
            live.append(product)
            path.append((first, second))
        return path or [(0,)]


def contract(
    arrays: Any,
    inputs: Iterable[Labels] | None = None,
    output: Labels | None = None,
    *,
    optimize: Any = None,
    client: Client | None = None,
    progress: bool | None = None,
    **options: Any,
) -> Result:
    """Contracts a network on this machine, or through `client`, and waits for the result.

    The arguments are those of `Client.submit` and `Job.result`. On this machine there is no
    progress bar, and `memory` (such as "2GiB") and `threads` limit what is used; by default that
    is most of it. A tensor may be a Result: a second job then carries its error along.
    Raises Refused or Inexact.
    """
    check_job_keywords("contract", options | {"client": client})
    if client is None and options.get("memory") is None:
        arrays = library.readable_in_place(arrays)
    errors = InheritedErrors()
    network = as_network(arrays, inputs, output, optimize, options.get("environments"), errors.read)
    if not errors.found:
        return contract_network(network, network is arrays, optimize, client, progress, **options)

    numbers = itertools.count()

    def job(part: Network, own: dict[str, Any]) -> Result:
        with further_job(own, str(next(numbers)), Role.PART) as numbered:
            return contract_network(part, False, optimize, client, progress, **numbered)

    with contextlib.nullcontext(options) if client is None else as_parts(options) as own:
        return errors.contract(network, own, job)


def contract_network(
    network: Network,
    as_it_is: bool,
    optimize: Any = None,
    client: Client | None = None,
    progress: bool | None = None,
    **options: Any,
) -> Result:
    """Unless `as_it_is`, its problems may run as samples, each with its own exponent."""
    labels = network.structure.output
    if 0 in network.shape:
        empty = np.empty(network.shape, np.result_type(float, *(a.dtype for a in network.arrays)))
        return Result(empty, 0, 0.0, Stats(), "bounded", labels=labels)
    if as_it_is:
        return _run(network, optimize, client, progress, options)
    return contract_problems(
        sweep_as_samples(network, options), optimize, client, progress, **options
    )


def contract_problems(
    network: Network,
    optimize: Any = None,
    client: Client | None = None,
    progress: bool | None = None,
    **options: Any,
) -> Result:
    """Further jobs restore those that have lost their digits, as far as they can."""
    return contract_problems_by(
        lambda part, own: _run_problems(part, optimize, client, progress, own),
        network,
        with_key(options, client),
    )


def _run_problems(
    network: Network,
    optimize: Any,
    client: Client | None,
    progress: bool | None,
    options: dict[str, Any],
) -> Result:
    """If some are lost beside the largest, a second job gives each its own exponent."""

    def run_apart() -> Result | None:
        if apart := problems_as_samples(network):
            # It may fit only in a form that samples lack.
            with contextlib.suppress(Refused), further_job(options, "apart", Role.WHOLE) as own:
                result: Result = _run(apart, optimize, client, progress, own)
                return result
        return None

    try:
        first: Result = _run(network, optimize, client, progress, options)
    except Inexact as alarm:  # Each may have been lost on the way, beside another.
        if alarm.cause != "underflow" or (second := run_apart()) is None:
            raise
        if (lost := second._inexact()) is not None and lost.all():
            raise
        return second
    second = run_apart() if first._losses and first._losses.want_own_exponents else None
    return first if second is None else second


def contract_many(
    arrays: Any,
    inputs: Iterable[Labels] | None = None,
    output: Labels | None = None,
    client: Client | None = None,
    *,
    optimize: Any = None,
    progress: bool | None = None,
    **options: Any,
) -> Results:
    """Contracts many networks of one structure as one job, with one plan.

    An array with one more axis than it has labels has the samples on its first axis. Any other is
    shared by all samples. The rest is as for `contract`, and speaks of one sample. `results[i]` has
    its own exponent and error, and raises Inexact for that sample alone.
    """
    check_job_keywords("contract_many", options | {"client": client})
    network = as_samples(arrays, inputs, output, optimize)
    if count_samples(network) == 0:
        return no_results(network.shape)
    if 0 in network.shape:
        raise Refused(f"a result of shape {network.shape} is empty, so there is no job to run")
    return contract_samples_by(
        lambda part, own: _run(part, optimize, client, progress, own),
        network,
        with_key(options, client),
    )


def _run(
    network: Network,
    optimize: Any,
    client: Client | None,
    progress: bool | None,
    options: dict[str, Any],
) -> Any:
    if client is not None:
        return client.submit(network, optimize=optimize, **options).result(progress=progress)

    if may_keep_low_parts(network.structure, options):
        network = with_precise_factors(network)
    options = engine_options(network.structure, optimize, options, len(network.factors))
    summary, content = _run_here(network, options)
    if network.structure.sample_index:
        return read_samples(summary, content.tobytes(), network.structure)
    if summary["environments"]:
        return read_environments(summary, content.tobytes(), network.structure)
    numbers = content.view(element_type(summary))
    return checked_result(summary, numbers, network.structure)


def _run_here(network: Network, options: dict[str, Any]) -> tuple[Any, np.ndarray]:
    """The result's JSON and its bytes."""
    if engine := library.engine():
        return engine.run(network.entries(), options)
    with TemporaryFile() as source, TemporaryFile() as target:
        network.write(source)
        if network.structure.sample_index or any(
            map(options.get, ("environments", "readings", "eigenvalues"))
        ):
            whole = "--out-samples" if network.structure.sample_index else "--out-environments"
            summary = _report("run", source, whole, target, options=options)
            return summary, np.fromfile(target, np.uint8)
        with TemporaryFile() as low_parts:
            saving = ("--out-mantissa", target, "--out-low-parts", low_parts)
            summary = _report("run", source, *saving, options=options)
            numbers = np.load(target).reshape(-1)
            if summary["low_parts"]:
                numbers = np.concatenate([numbers, np.load(low_parts).reshape(-1)])
        return summary, numbers.view(np.uint8)


def plan(
    inputs: Any,
    output: Labels | None = None,
    size_dict: Mapping[Hashable, int] | Labels | None = None,
    *,
    nodes: int | None = None,
    memory: str | int | None = None,
    seconds: float | None = None,
    objective: Literal["time", "flops"] = "time",
    optimize: Any = None,
    **options: Any,
) -> Plan:
    """Plans for a cluster of `nodes` with `memory` each, which need not exist.

    By default that is one node. With `dir`, or `address` and `token_file`, it is that running
    cluster, at its measured rates.

    The network is given as to `contract`: arrays with their labels, a quimb TensorNetwork, or what
    `amplitude_network` gives. If there are no values, `inputs` has each tensor's labels, and
    `size_dict` their sizes.

    `memory=None` sets no bound. `seconds` is the planner's budget; by default it follows the job.
    `real=True` says that all the tensors are real, which halves the memory. A network with
    values shows that by itself, and is planned in the form in which it would run.
    `objective="flops"` ranks orders by flops alone. `picture` names an SVG file to draw the plan
    in. The other options are `Client.submit`'s, and those of `harrow plan`, such as `threads` for
    each node, `disk_rate` and `search_threads`. Raises Refused if the network cannot fit.
    """
    check_keywords("plan", options, PLAN_OPTIONS)
    environments = options.get("environments")
    read = InheritedErrors().read  # A plan does not depend on the errors of results.
    if _are_arrays(inputs) and not isinstance(size_dict, Mapping):
        inputs = as_network(inputs, output, size_dict, environments=environments, read=read)
        output = size_dict = None
    elif is_from_quimb(inputs) and size_dict is None:
        inputs = as_network(inputs, None, output, environments=environments, read=read)
        output = None
    structure = as_structure(inputs, output, size_dict)
    if nodes is None and not any(options.get(name) for name in ("address", "config", "dir")):
        nodes = 1  # And not the cluster that the environment may name.
    options |= {"nodes": nodes, "memory": memory, "objective": objective}
    options.setdefault("planning_seconds", seconds)
    options = engine_options(structure, optimize, options)
    with TemporaryFile() as source:
        if size_dict is None:
            replace(as_network(inputs, None, output), factors=[]).write(source)
        else:
            source.write(structure.to_json())
        report = _report("plan", source, options=options)

    labels = {name: label for label, name in structure.names.items()}
    report["sliced_indices"] = [labels[name] for name in report["sliced_indices"]]
    report["ssa_path"] = path_without_signs(report["ssa_path"], len(structure.given))
    return from_json(Plan, report)


def _are_arrays(tensors: Any) -> bool:
    return isinstance(tensors, Sequence) and all(hasattr(one, "shape") for one in tensors)


def _report(*arguments: str | IO[bytes], options: dict[str, Any]) -> Any:
    """Runs a command with `options` as its flags. It takes a path in a file."""
    options = options | {"parent": os.getpid()}
    flags: list[Any] = []
    for name in options.pop("sliced_indices", []):
        # A label may begin with a dash; but with nothing after its "=", a flag takes the next word.
        flags += [f"--slice={name}"] if name else ["--slice", ""]
    flags += [
        f"--no-{name}" for name in ("verify", "symmetry", "probe") if options.get(name) is False
    ]
    for name in options.keys() & LISTS_OF_SWEEPS:
        options[name] = json.dumps(json.loads(options_json({name: options[name]}))[name])
    with TemporaryFile() as path_file:
        if "path" in options:
            path_file.write(json.dumps(options.pop("path")).encode())
            flags += ["--path", path_file]
        return command.report(*arguments, *flags, *command.flags(**options))
