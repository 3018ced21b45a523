"""Times all the environments of a strip, and a state's energy, against its norm. See README.md."""

import argparse
import json
import time
from collections.abc import Callable

import numpy as np

import harrow

from .workloads.standard import made_plain, standard_workload

WIDTH, SMALL_LENGTH = 12, 23  # Of `strip --small`.


def timed(work: Callable[[], harrow.Result]) -> tuple[harrow.Result, dict[str, float]]:
    began = time.monotonic()
    result = work()
    return result, {"seconds": round(time.monotonic() - began, 1), "flops": result.stats.flops}


def ratios(many: dict[str, float], one: dict[str, float]) -> dict:
    return {"norm": one, "all": many} | {name: round(many[name] / one[name], 2) for name in one}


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
    _, one = timed(lambda: client.submit(state.make_norm(), verify=False).result())
    _, many = timed(lambda: harrow.expectations(state, terms, client, verify=False))
    return ratios(many, one) | {"terms": len(terms)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", nargs="+", choices=["standard", "plain", "real", "energy"])
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--small", action="store_true")
    arguments = parser.parse_args()
    with harrow.LocalCluster(64, "128MiB", disk="512MiB") as cluster, cluster.client() as client:
        for what in arguments.what:
            if what == "energy":
                figures = energy(client, arguments.seed)
            else:
                figures = environments(client, what, arguments.seed, arguments.small)
            print(json.dumps({"what": what} | figures), flush=True)


if __name__ == "__main__":
    main()
