"""Makes what the physical and heavy nights lack of their cells and values. It uses only numpy.

    OMP_NUM_THREADS=1 python -m bench.record_physical [JOB ...]

A cell that exists is kept, since another machine's simple update would differ in its signs and its
last bits. To make one again, delete its file and the values that depend on it. The values of jobs
that are named are computed again.
"""

import json
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from typing import Any

from .workloads.physical import night, wide
from .workloads.physical.cells import VALUES_FILE, Classical, Evolved, cell_file
from .workloads.physical.circuits import Evolution
from .workloads.physical.free_fermions import free_amplitude, ising_partition_function
from .workloads.physical.simple_update import simple_update
from .workloads.physical.state_vector import evolved_amplitudes
from .workloads.physical.strips import Strip
from .workloads.physical.transfer import swept_values
from .workloads.problem import Scaled

SHAPES, OPENED = night.SHAPES | wide.WIDE_SHAPES, night.OPENED | wide.WIDE_OPENED
MOST_WORKERS = 3  # The widest strips take 4 GB each.


def make_cells(strip: Strip) -> None:
    for state in (strip.ket, strip.bra):
        if isinstance(state, Evolved) and not cell_file(state, strip.lattice).exists():
            simple_update(state, strip.lattice).save(cell_file(state, strip.lattice))


def _record(value: Scaled, method: str, **notes: float) -> dict[str, Any]:
    parts = {"real": value.mantissa.real.tolist(), "imag": value.mantissa.imag.tolist()}
    return parts | {"exp2": value.exp2, "method": method} | notes


def _circuit_record(circuit: Evolution, opened: int) -> dict[str, Any]:
    if circuit.free and not opened:
        return _record(free_amplitude(circuit), "free fermions")
    return _record(evolved_amplitudes(circuit, opened), "state vector")


def _strip_records(strips: list[Strip], opened: int) -> list[dict[str, Any]]:
    source, lattice = strips[0].ket, strips[0].lattice
    if isinstance(source, Classical) and lattice.bond_sizes == (2,):
        tanh = source.root_weight(2) ** 2
        values = [ising_partition_function(lattice.width, s.lattice.length, tanh) for s in strips]
        return [_record(value, "free fermions") for value in values]
    make_cells(strips[0])
    return [
        _record(swept.value, "rows", rows=swept.rows, remainder=swept.remainder)
        for swept in swept_values(strips, strips[0].cells(), opened)
    ]


def job_records(job: str) -> dict[str, dict[str, Any]]:
    """Of its full and its small shape."""
    began, shapes, opened = time.process_time(), SHAPES[job], OPENED.get(job, 0)
    strips = [shape for shape in shapes if isinstance(shape, Strip)]
    records = _strip_records(strips, opened) if strips else []
    records += [_circuit_record(shape, opened) for shape in shapes if isinstance(shape, Evolution)]
    print(f"{job}: {time.process_time() - began:.0f} s", flush=True)
    return {shape.name(opened): record for shape, record in zip(shapes, records, strict=True)}


def main() -> None:
    names = {job: {s.name(OPENED.get(job, 0)) for s in shapes} for job, shapes in SHAPES.items()}
    wanted = set().union(*names.values())
    values = json.loads(VALUES_FILE.read_text()) if VALUES_FILE.exists() else {}
    jobs = sys.argv[1:] or [job for job in SHAPES if not names[job] <= values.keys()]
    with ProcessPoolExecutor(min(MOST_WORKERS, len(os.sched_getaffinity(0)))) as pool:
        for done in as_completed([pool.submit(job_records, job) for job in jobs]):
            values |= done.result()
            kept = sorted(wanted & values.keys())
            lines = ",\n".join(f"{json.dumps(name)}: {json.dumps(values[name])}" for name in kept)
            VALUES_FILE.write_text(f"{{\n{lines}\n}}\n")


if __name__ == "__main__":
    main()
