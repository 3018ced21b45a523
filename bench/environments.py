"""Times many answers from few jobs against one: environments, an energy, and amplitudes."""

import argparse
import json
import time
from collections.abc import Callable

import numpy as np

import harrow

from .workloads.standard import made_plain, standard_workload

WIDTH, SMALL_LENGTH = 12, 23  # Of `strip --small`.
BITSTRINGS = 1000
DETAILS = "planning_seconds", "running_seconds", "bytes_sent", "checkpoint_bytes", "recoveries"


def timed(work: Callable[[], harrow.Result]) -> tuple[harrow.Result, dict[str, float]]:
    began = time.monotonic()
    result = work()
    figures = {"seconds": round(time.monotonic() - began, 2), "flops": result.stats.flops}
    return result, figures | {name: round(result.stats[name], 2) for name in DETAILS}


def ratios(many: dict[str, float], one: dict[str, float]) -> dict:
    times = {name: round(many[name] / one[name], 2) for name in ("flops", "seconds")}
    return {"one": one, "many": many, "ratios": times}


def environments(client: harrow.Client, form: str, seed: int, small: bool) -> dict:
    """Each environment times its own tensor must give the known norm."""
    workload = standard_workload("strip", seed, small)
    if form != "standard":
        workload = made_plain(workload, all_real=form == "real")
    problem = workload.recipes[0].make(seed)

    def run(**options: bool) -> harrow.Result:
        return client.submit(problem.arrays, problem.inputs, (), verify=False, **options).result()

    _, one = timed(run)
    result, many = timed(lambda: run(environments=True))
    error = max(
        problem.reference.error_of(
            np.asarray(np.sum(environment.mantissa * array)), environment.exp2
        )
        for array, environment in zip(problem.arrays, result.environments, strict=True)
    )
    assert error < 1e-10, error
    return ratios(many, one) | {"error": error}


def energy(client: harrow.Client, seed: int) -> dict:
    import quimb
    import quimb.tensor as qtn

    state = qtn.PEPS.rand(WIDTH, SMALL_LENGTH, bond_dim=2, seed=seed, dtype="complex128")
    terms = dict.fromkeys(state.gen_bond_coos(), quimb.ham_heis(2))
    norm = state.make_norm()
    _, one = timed(lambda: client.submit(norm, verify=False).result())
    _, many = timed(lambda: harrow.expectations(state, terms, client, verify=False))
    return ratios(many, one) | {"terms": len(terms)}


def amplitudes(client: harrow.Client, seed: int, small: bool) -> dict:
    """Of a circuit in the shape of `deep`. The first must agree with the one that is made alone."""
    import quimb.tensor as qtn

    grid, rng = standard_workload("deep", seed, small).recipes[0].shape, np.random.default_rng(seed)
    circuit = qtn.Circuit(grid.qubits, gate_contract=False)
    for cycle in range(grid.cycles):
        for qubit in range(grid.qubits):
            circuit.apply_gate("U3", *rng.uniform(0, 2 * np.pi, 3), qubit)
        for pair in grid.pairs(cycle):
            circuit.apply_gate("ISWAP", *pair)
    bitstrings = rng.integers(2, size=(BITSTRINGS, grid.qubits))
    harrow.amplitude_network(circuit, bitstrings[0])  # So that neither time includes an import.
    options = {"client": client, "verify": False}
    first, one = timed(lambda: harrow.amplitude(circuit, bitstrings[0], **options))
    result, many = timed(lambda: harrow.amplitudes(circuit, bitstrings, **options))
    error = abs(result.value[0] - first.value) / abs(result.value).max()
    assert error < 1e-10, error
    return ratios(many, one) | {"error": error}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "what", nargs="+", choices=["standard", "plain", "real", "energy", "amplitudes"]
    )
    parser.add_argument("--seed", type=int, default=0)
    # A tenth of the work, for a quick trial. Off because published figures are for the whole
    # workload (journal/decisions/environments.md).
    parser.add_argument("--small", action="store_true")
    arguments = parser.parse_args()
    with (
        harrow.LocalCluster(64, "128MiB", disk="512MiB", checkpoint_seconds=5) as cluster,
        cluster.client() as client,
    ):
        for what in arguments.what:
            if what == "energy":
                figures = energy(client, arguments.seed)
            elif what == "amplitudes":
                figures = amplitudes(client, arguments.seed, arguments.small)
            else:
                figures = environments(client, what, arguments.seed, arguments.small)
            print(json.dumps({"what": what} | figures), flush=True)


if __name__ == "__main__":
    main()
