"""Pickles an object of each public class, with what the release that made it could read from it.

Run it with a release's package and name the file, such as pickles-9.pickle. For formats 6 to 8,
format 9's engine did the arithmetic, with `--precision double`.
"""

import dataclasses
import operator
import pickle
import sys

import numpy as np

import harrow

MATRIX = np.array([[1.0, 2], [3, 4]])
STACK = np.array([MATRIX, [[0, 1], [-1, 2]], 1e-30 * MATRIX])
ROWS = np.array([[1, 2, 3], [1, 3e-12, -1], [0.7, 0.4, -1.1]]), np.full((3, 3), 0.3)
CIRCUIT = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; rx(0.3) q[0]; cx q[0], q[1];'


def caught(call):
    try:
        call()
    except harrow.HarrowError as error:
        return error
    raise AssertionError("it raised nothing")


def in_doubles():
    return {"precision": "double"} if hasattr(harrow, "evolve") else {}


def row():
    return harrow.transfer([MATRIX], ["ab"], ["a"], ["b"])


MAKERS = {
    "number": lambda: harrow.contract([MATRIX, 1j * MATRIX], ["ij", "ji"]),
    "tensor": lambda: harrow.contract([MATRIX, MATRIX], ["ij", "jk"]),
    "huge": lambda: harrow.contract([1e200 * MATRIX] * 2, ["ij", "jk"]),
    "quotient": lambda: MAKERS["tensor"]() / MAKERS["number"](),
    "environments": lambda: harrow.contract([MATRIX, STACK[1]], ["ij", "ji"], environments=True),
    "batch": lambda: harrow.contract([STACK, STACK], ["bij", "bji"], "b"),
    "lossy batch": lambda: harrow.contract(ROWS, ["bi", "bi"], "b", **in_doubles()),
    "batch with an atol": lambda: harrow.contract(ROWS, ["bi", "bi"], "b", atol=1e-9),
    "samples": lambda: harrow.contract_many([STACK, MATRIX], ["ij", "ji"]),
    "complex tensors as samples": lambda: harrow.contract_many([STACK, 1j * MATRIX], ["ij", "jk"]),
    "samples with environments": lambda: harrow.contract_many(
        [STACK, MATRIX], ["ij", "ji"], environments=True
    ),
    "samples with problems": lambda: harrow.contract_many([STACK, MATRIX], ["bj", "bj"], "b"),
    "lossy samples": lambda: harrow.contract_many(ROWS, "ii", **in_doubles()),
    "some samples": lambda: MAKERS["samples"]()[[2, 0]],
    "no samples": lambda: harrow.contract_many([STACK[:0], MATRIX], ["ij", "ji"]),
    "alarm": lambda: caught(
        lambda: harrow.contract([one[1] for one in ROWS], "ii", **in_doubles())
    ),
    "refusal": lambda: caught(lambda: harrow.contract([MATRIX], ["i"])),
    "plan": lambda: harrow.plan(["ij", "jk", "kl"], "il", dict.fromkeys("ijkl", 2)),
    "network": lambda: harrow.amplitude_network(CIRCUIT, "1*"),
    "network of a batch": lambda: harrow.amplitudes_network(CIRCUIT, ["00", "11"]),
    "optimizer": lambda: harrow.Optimizer(),
    "transfer": row,
    "eigenvectors": lambda: row().eigenvalues(2, vectors=True),
    "means": lambda: harrow.evolve("00", CIRCUIT, 2, {0: "Z"}),
    "wide": lambda: (
        row() and harrow.contract([STACK / 3] * 2, ["bij", "bji"], "b", precision="wide")
    ),
}


def of_a_cluster():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        client = cluster.client()
        job = client.submit([MATRIX], ["ii"], name="trace")
        status, issued = job.wait(), client.issue_token("ada")
        return {
            "status": status,
            "failure": harrow.JobFailed(dataclasses.replace(status, state="failed", reason="why")),
            "node": dataclasses.replace(client.nodes()[0], host="host"),
            "issued token": dataclasses.replace(issued, token="none"),
            "token": client.tokens()[0],
            "quota": client.quota("ada"),
        }


def outcome_of(read, *arguments):
    try:
        return read(*arguments)
    except (harrow.Inexact, OverflowError) as error:
        return type(error).__name__


def reading_of(thing):
    """All that a user can read from it, in plain types."""
    if isinstance(thing, harrow.Result):
        return {
            "value": outcome_of(lambda: np.asarray(thing.value).tolist()),
            "entries": [
                outcome_of(lambda place: complex(thing[place].value), place)
                for place in np.ndindex(thing.shape)
            ],
            "size": outcome_of(lambda: float(abs(thing[(0,) * thing.ndim] + 1).log10())),
            "fractions": getattr(thing, "precision", "") == "wide" and thing.as_fraction().tolist(),
            "labels": thing.labels and tuple(thing.labels),
            "assurance": thing.assurance,
            "stats": dict(thing.stats),
            "environments": list(map(reading_of, thing.environments or ())),
            "vectors": reading_of(getattr(thing, "vectors", None)),
        }
    if isinstance(thing, getattr(harrow, "Results", ())):
        return {
            "samples": [
                reading_of(outcome_of(operator.getitem, thing, n)) for n in range(len(thing))
            ],
            "value": outcome_of(lambda: thing.value.tolist()),
            "inexact": thing.inexact.tolist(),
            "errors": thing.error_estimates.tolist(),
            "runs": thing.runs.tolist(),
        }
    if isinstance(thing, harrow.Inexact):
        return [thing.cause, thing.reason, np.asarray(thing.result.value).tolist()]
    if isinstance(thing, Exception):
        return [type(thing).__name__, str(thing)]
    if isinstance(thing, harrow.Network):
        return harrow.contract(thing, atol=1e-12).value.tolist()
    if isinstance(thing, getattr(harrow, "Transfer", ())):
        return thing.powers([[1, 0]], [[0, 1]], [1, 3]).value.tolist()
    if isinstance(thing, harrow.Optimizer):
        return len(thing(["ij", "jk"], "ik", dict.fromkeys("ijk", 2)))
    if isinstance(thing, harrow.Plan):
        value = harrow.contract([MATRIX] * 3, ["ij", "jk", "kl"], optimize=thing).value
        return dataclasses.asdict(thing) | {"value": value.tolist(), "shown": bool(repr(thing))}
    if dataclasses.is_dataclass(thing):
        return dataclasses.asdict(thing) | {"shown": bool(repr(thing))}
    return thing


def record():
    """By name: the object's own pickle, and its reading."""
    things = of_a_cluster()
    for name, make in MAKERS.items():
        try:
            things[name] = make()
        except harrow.Inexact as alarm:  # Format 6 judges a batch as a whole.
            things[name] = alarm
        except AttributeError as error:
            print(f"this release has no {name}: {error}")
    return {name: (pickle.dumps(one, 4), reading_of(one)) for name, one in things.items()}


if __name__ == "__main__":
    with open(sys.argv[1], "wb") as file:
        pickle.dump(record(), file, protocol=4)
