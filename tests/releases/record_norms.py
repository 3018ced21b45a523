"""Records a backup of unfinished norms: `python -m tests.releases.record_norms norms-7.tar.xz`.

Run it with the client and the program of format 7, which plans or computes some of them wrongly.
`expected.json` has the value of each, from whole and dense tensors.
"""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import quimb.tensor as qtn
import symmray as sr

import harrow
from harrow import command

from ..long_networks import LongState

SLOW_FLOPS = 2e7  # So that no job ends.


def with_gate(state: Any) -> Any:
    """The norm, with an operator on two neighbours between its layers."""
    kets = [state.site_ind(3, column) for column in (3, 4)]
    bras = [f"{index}'" for index in kets]
    gate = np.diag([1.0, 0, 0, 1]).reshape(2, 2, 2, 2)
    norm = state.make_norm()
    norm.select("BRA").reindex_(dict(zip(kets, bras, strict=True)))
    return norm | qtn.Tensor(gate, bras + kets)


def real_forms() -> dict[str, Any]:
    """Format 7 gets the "imaginary" ones wrong."""
    state = sr.PEPS_fermionic_rand(
        "Z2", 8, 8, 2, 2, site_charge=lambda site: sum(site) % 2, seed=1, dtype="complex128"
    )
    norm = state.make_norm()
    weight = sr.BlockVector({0: np.array([1 + 0j]), 1: np.array([1j])})
    plain = qtn.PEPS.rand(8, 8, 2, seed=1, dtype="complex128")
    return {
        "imaginary weight": norm | qtn.Tensor(weight, [state.site_ind(2, 3)]),
        "imaginary factor": norm | qtn.Tensor(np.array(1j), []),
        "bare fermions": norm,
        "no symmetry": with_gate(plain),
    }


def main() -> None:
    networks: dict[str, Any] = {name: (one, None, ()) for name, one in real_forms().items()}
    mirrored = LongState(3, 200, (0, 0, 1, 1), 2, uniform=True).norm()
    expected = {}
    for name, network in (networks | {"mirrored": mirrored}).items():
        right = harrow.contract(*network, symmetry=False, whole_tensors=True)
        expected[name] = {"mantissa": str(complex(right.mantissa)), "exp2": right.exp2}
    with (
        tempfile.TemporaryDirectory() as scratch,
        harrow.LocalCluster(5, "128MiB", max_flops=SLOW_FLOPS) as cluster,
    ):
        client, folder = cluster.client(), Path(scratch)
        job = client.submit(*mirrored, name="mirrored", symmetry=True, gang_size=5)
        while job.status().fraction_done < 0.55:  # Its answer is then committed.
            time.sleep(0.1)
        for name, network in networks.items():
            client.submit(*network, name=name, gang_size=1, planning_seconds=0.1)
        once = LongState(6, 100, (0, 0), 1, skew=0, uniform=True).norm()
        client.submit(*once, name="checked once", whole_tensors=True, tolerance=1e-8)
        command.run("backup", "--dir", cluster.directory, "--save-seconds=0", folder / "backup")
        assert not any(one.ended for one in client.jobs())
        (folder / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(sys.argv[1], "w:xz", preset=9) as archive:
            for name in "backup", "expected.json":
                archive.add(folder / name, name)


if __name__ == "__main__":
    main()
