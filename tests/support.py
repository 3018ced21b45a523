"""What the tests share besides fixtures."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx

import harrow
from bench.memory import MemoryWatch
from bench.workloads.lattice import Lattice
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe
from harrow.client.tls import trusting
from harrow.command import find_program

CORES = len(os.sched_getaffinity(0))
# Only ends a test that hangs. No test asserts speed.
PATIENCE_SECONDS = 180
# As `max_flops`, for a job that must last while it meets a fault, however fast the processor is.
STEADY_FLOPS = 15e9
# Set by tools/sanitize. A sanitizer's own memory is several caps, so no cap is asserted under one.
SANITIZED = "HARROW_SANITIZED" in os.environ


def assert_within_caps(watch: MemoryWatch) -> None:
    assert SANITIZED or not watch.violations()


def assert_right(problem: Problem, result: harrow.Result) -> None:
    if not any(array.imag.any() for array in problem.arrays):
        assert result.mantissa.dtype == float
    if problem.reference.mantissa.any():
        assert problem.reference.error_of(result.mantissa, result.exp2) < 1e-10
    else:
        assert result.mantissa.shape == problem.reference.mantissa.shape
        assert not result.mantissa.any()


def submit(client: harrow.Client, problem: Problem, **options: Any) -> harrow.Job:
    options.setdefault("optimize", problem.ssa_path)
    return client.submit(problem.arrays, problem.inputs, problem.output, **options)


def contract(problem: Problem, **options: Any) -> harrow.Result:
    options.setdefault("optimize", problem.ssa_path)
    return harrow.contract(problem.arrays, problem.inputs, problem.output, **options)


def solve(client: harrow.Client, problem: Problem, **options: Any) -> harrow.Result:
    """Submits, waits, and checks the answer."""
    result = submit(client, problem, **options).result(PATIENCE_SECONDS)
    assert_right(problem, result)
    return result


def strip(width: int, length: int) -> Problem:
    """Its largest intermediate has 4^(width + 1) elements: 64 MiB at a width of 10."""
    return Recipe("strip", Lattice("square", width, length)).make(seed=0)


def real_strip(width: int, length: int) -> Problem:
    return Recipe("strip", Lattice("square", width, length), plain=True, real=True).make(seed=0)


def submit_endless_job(client: harrow.Client, **options: Any) -> harrow.Job:
    """Slicing a long network multiplies its work: this would take hours."""
    return submit(client, strip(8, 100), min_slices=1 << 16, planning_seconds=0.1, **options)


def for_each_seed(check: Callable[[int], Any], seeds: Iterable[int], threads: int) -> list:
    """Runs them side by side, and reports all that fail."""
    with ThreadPoolExecutor(threads) as pool:
        futures = {seed: pool.submit(check, seed) for seed in seeds}
    failures = [
        f"seed {seed}: {future.exception()!r:.300}"
        for seed, future in futures.items()
        if future.exception()
    ]
    assert not failures, f"{len(failures)} of {len(futures)} failed:\n" + "\n".join(failures[:20])
    return [future.result() for future in futures.values()]


def eventually(condition: Callable[[], Any]) -> Any:
    """Waits until `condition` gives something true, and returns that."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (found := condition()):
        assert time.monotonic() < deadline, f"still false after {PATIENCE_SECONDS} s"
        time.sleep(0.05)
    return found


def environment_for(cluster: harrow.LocalCluster) -> dict[str, str]:
    """That of a user who has activated our virtual environment, and named the cluster."""
    return os.environ | {
        "HARROW_ADDRESS": cluster.addresses[0],
        "HARROW_TOKEN_FILE": cluster.layout["token_file"],
        "HARROW_CA_FILE": cluster.ca_file,
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
    }


def run_command(*arguments: Any) -> subprocess.CompletedProcess:
    return subprocess.run(
        [find_program(), *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=PATIENCE_SECONDS,
    )


def request(
    cluster: harrow.LocalCluster, method: str, path: str, node: int = 0, **arguments: Any
) -> httpx.Response:
    """As curl would send it, and as the administrator unless `headers` are given."""
    arguments.setdefault("headers", {"Authorization": f"Bearer {cluster.token}"})
    with https_client(cluster, node) as client:
        return client.request(method, path, **arguments)


def https_client(cluster: harrow.LocalCluster, node: int = 0) -> httpx.Client:
    return httpx.Client(
        base_url=f"https://{cluster.addresses[node]}",
        verify=trusting(cluster.ca_file),
        timeout=PATIENCE_SECONDS,
        trust_env=False,
    )


def processes_naming(folder: Path) -> list[int]:
    """Those with `folder` in their command line: a cluster's nodes and etcd members."""
    found = []
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if bytes(folder) in file.read_bytes():
                found.append(int(file.parent.name))
        except OSError:
            continue
    return found
