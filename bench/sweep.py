"""Takes a sweep of spin glasses through a cluster, and checks each sample against its own value."""

import math
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import numpy as np

import harrow

from .workloads.crowd import GLASS, glass_weights, partition_function
from .workloads.lattice import Lattice

# For a client with no `submit_many`: so many samples share a job, on an open index.
SAMPLES_ON_AN_INDEX = 100


class Sweep:
    def __init__(self, samples: int, seed: int, lattice: Lattice = GLASS):
        self._bonds = list(lattice.sizes)
        self._weights = glass_weights(lattice, samples, seed)
        workers, spawn = len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(workers, spawn) as pool:
            each = partial(partition_function, lattice)
            self.references = list(pool.map(each, self._weights.swapaxes(0, 1), chunksize=50))
        self.jobs: list[harrow.Job] = []
        self.seconds = 0.0
        self.error = math.inf  # The worst sample's, relative to its own value.
        self.failure = ""

    def run(self, client: harrow.Client, timeout: float, tolerance: float, **options: Any) -> None:
        began = time.monotonic()
        options |= {"name": "sweep", "owner": "glass-group", "reuse_plan": False}
        compute = self._in_one_job if hasattr(client, "submit_many") else self._on_an_open_index
        try:
            values = compute(client, began + timeout, options)
            self.error = float(np.abs(np.array(values) / self.references - 1).max())
            if not self.error <= tolerance:
                self.failure = f"WRONG ANSWER, with a relative error of {self.error:.1e}"
        except (harrow.HarrowError, TimeoutError) as error:
            self.failure = f"{type(error).__name__}: {error}"
        self.seconds = time.monotonic() - began

    def _in_one_job(
        self, client: harrow.Client, end: float, options: dict[str, Any]
    ) -> list[float]:
        self.jobs.append(client.submit_many(list(self._weights), self._bonds, (), **options))
        results = self.jobs[0].result(end - time.monotonic())
        return [results[sample].value for sample in range(len(self.references))]

    def _on_an_open_index(
        self, client: harrow.Client, end: float, options: dict[str, Any]
    ) -> list[float]:
        inputs = [("sample", *bond) for bond in self._bonds]
        for first in range(0, len(self.references), SAMPLES_ON_AN_INDEX):
            arrays = list(self._weights[:, first : first + SAMPLES_ON_AN_INDEX])
            self.jobs.append(client.submit(arrays, inputs, ("sample",), **options))
            options = options | {"reuse_plan": True}
        return [value for job in self.jobs for value in job.result(end - time.monotonic()).value]
