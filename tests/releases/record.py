"""Records a stopped cluster of a release: `python -m tests.releases.record format-6.tar.xz`.

With `--backup` after the name, it records that cluster's backup instead of its folder.
Run it with that release's client and program. The archive holds the cluster's folder, and
`expected.json`: its jobs, with answers computed by numpy, and its tokens, which open nothing else.
"""

import functools
import json
import os
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

import harrow
from bench.workloads import low_rank
from bench.workloads.lossy import Field
from harrow import command


def brickwork(wires, depth, *, real=False, open_wires=0, particles=0):
    """A network and its value.

    Its few distinct gates make the leaves compress well, and few `particles` the checkpoints.
    """
    rng = np.random.default_rng(wires * depth)
    draws = rng.normal(size=(5, 4, 4))
    if not real:
        draws = draws + 1j * rng.normal(size=(5, 4, 4))
    gates = np.linalg.qr(draws).Q
    end = np.array([0.6, 0.8])
    arrays, inputs, labels = [end] * wires, [(i,) for i in range(wires)], list(range(wires))
    if particles:
        gates[:] = np.eye(4)
        gates[:, 1:3, 1:3] = np.linalg.qr(draws[:, 1:3, 1:3]).Q
        arrays = [np.eye(2)[int(wire < particles)] for wire in range(wires)]
    state = functools.reduce(np.kron, arrays)
    for layer in range(depth):
        for wire in range(layer % 2, wires - 1, 2):
            gate = gates[rng.integers(len(gates))]
            new = [2 * len(arrays), 2 * len(arrays) + 1]
            arrays.append(gate.reshape(2, 2, 2, 2))
            inputs.append((*new, *labels[wire : wire + 2]))
            labels[wire : wire + 2] = new
            state = gate @ state.reshape(2**wire, 4, -1)
    for wire in reversed(range(open_wires, wires)):
        arrays.append(end)
        inputs.append((labels[wire],))
        state = state.reshape(-1, 2) @ end
    return (arrays, inputs, labels[:open_wires]), state.reshape([2] * open_wires)


def keyed_network():
    """The same bytes under any numpy, so that its key finds the same job."""
    return [np.arange(6.0).reshape(2, 3), np.ones((3, 2))], ["ab", "ba"], ()


def describe(job, value):
    value = np.asarray(value, complex)
    return {"id": job.id, "real": value.real.tolist(), "imag": value.imag.tolist()}


def record_ended_work(admin):
    kept, revoked = admin.issue_token("ising"), admin.issue_token("ising")
    admin.revoke_token(revoked.id)
    admin.set_quota("ising", jobs=17, upload_bytes=123_456_789)
    done = {}
    for name, (network, value), options in [
        ("scalar", brickwork(6, 8), {}),
        ("real", brickwork(6, 9, real=True), {}),
        ("tensor", brickwork(9, 12, open_wires=9), {}),
        ("environments", (keyed_network(), 15), {"environments": True}),
        ("keyed", (keyed_network(), 15), {"idempotency_key": "the key"}),
    ]:
        job = admin.submit(*network, name=name, owner="ising", **options)
        job.wait()
        done[name] = describe(job, value)
    deleted = admin.submit(*brickwork(9, 10, open_wires=9)[0], owner="ising")
    deleted.wait()
    deleted.delete()
    cancelled = admin.submit(
        *brickwork(14, 100)[0], owner="ising", min_slices=1 << 16, planning_seconds=0.1
    )
    cancelled.cancel()
    return {
        "token": kept.token,
        "revoked_token": revoked.token,
        "done": done,
        "deleted": deleted.id,
        "cancelled": cancelled.id,
    }


def has_saved(job, beyond=0.0):
    status = job.status()
    assert not status.ended, f"{job.name} ended too soon"
    return status.fraction_done > beyond and any(gang.checkpoint_step for gang in status.gangs)


def record_unfinished_work(admin):
    """Two jobs have checkpoints, and one of them has sums too.

    The third waits behind them. Its first plan will leave a doubt, so it needs its fallback.
    """
    unfinished, jobs = {}, []
    for name, (network, value), options in [
        ("distributed", brickwork(21, 400, particles=2), {"gang_size": 2}),
        ("checking", brickwork(12, 250, particles=2), {"min_slices": 4096, "gang_size": 1}),
    ]:
        options |= {"name": name, "owner": "ising", "planning_seconds": 0.1, "priority": 1}
        jobs.append(admin.submit(*network, **options))
        unfinished[name] = describe(jobs[-1], value)
        while not has_saved(jobs[-1], beyond=0.3 * (name == "checking")):
            time.sleep(0.02)
    field = Field("real", np.random.default_rng(0))
    doubtful = low_rank.with_ballast(low_rank.doubtful_only_if_split(field, 11))
    jobs.append(admin.submit(doubtful.arrays, doubtful.inputs, (), name="fallback", owner="ising"))
    value = doubtful.reference.mantissa * 2.0**doubtful.reference.exp2
    unfinished["fallback"] = describe(jobs[-1], value)
    for job in jobs:
        status = job.status()
        assert not status.ended, f"{job.name} ended too soon"
        unfinished[job.name]["steps_done"] = status.steps_done
        print(job.name, status.fraction_done, status.gangs)
    return unfinished


def without_logs(member):
    if Path(member.name).suffix in (".log", ".pem") or Path(member.name).name in ("log", "pid"):
        return None
    return member


def main():
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch) / "cluster"
        flags = command.flags(nodes=9, memory="128MiB", cores=9, checkpoint_seconds=0.2)
        layout = command.report("up", "--dir", folder, *flags)
        try:
            token = Path(layout["token_file"]).read_text().strip()
            admin = harrow.connect(layout["addresses"][0], token, pinned=True)
            expected = record_ended_work(admin) | {"unfinished": record_unfinished_work(admin)}
            if wants_backup := "--backup" in sys.argv[2:]:
                command.run("backup", "--dir", folder, "--save-seconds=0", folder.parent / "backup")
        finally:
            for node in layout["nodes"]:  # All at once, or the jobs would go on meanwhile.
                os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGTERM)
            command.run("down", "--dir", folder, "--keep-data")
        for node in layout["nodes"]:
            node["command"][0] = "harrow"
        (folder / "cluster.json").write_text(json.dumps(layout))
        (folder.parent / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(sys.argv[1], "w:xz", preset=9) as archive:
            for name in ("backup" if wants_backup else "cluster", "expected.json"):
                archive.add(folder.parent / name, name, filter=without_logs)


if __name__ == "__main__":
    main()
