"""Takes one workload through a cluster: submits on time, kills nodes, and checks every answer."""

import contextlib
import multiprocessing
import os
import random
import signal
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import harrow

from .memory import MemoryWatch, on_this_host
from .status import StatusWatch
from .sweep import Sweep
from .workloads.problem import Problem
from .workloads.standard import Recipe, Workload

TOLERANCE = 1e-10
PROGRESS_POLL_SECONDS = 0.5
# The promises cover two failures at once, and a quick run leaves no time to replace a voter.
MOST_VOTERS_KILLED = 2


class Fault(NamedTuple):
    """A busy node is killed, perhaps with the rest of its rack."""

    share_done: float
    whole_rack: bool = False


@dataclass
class Entry:
    """One job, and what became of it. Times are seconds from the start of the run."""

    recipe: Recipe
    problem: Problem
    job: harrow.Job | None = None
    submitted: float = 0
    accepted: float = 0
    answered: float = 0
    plan: harrow.JobPlan | None = None
    result: harrow.Result | None = None
    error: float | None = None
    failure: str = ""


@dataclass
class Run:
    entries: list[Entry]
    memory: MemoryWatch
    status: StatusWatch | None
    killed: list[harrow.Node] = field(default_factory=list)
    sweep: Sweep | None = None
    started_at: float = 0  # In seconds since 1970.

    def failures(self) -> list[str]:
        failed = [f"{e.recipe.name}: {e.failure}" for e in self.entries if e.failure]
        if self.sweep and self.sweep.failure:
            failed.append(f"sweep: {self.sweep.failure}")
        return failed + self.memory.violations()


def say(text: str) -> None:
    sys.stderr.write(text + "\n")  # In one write, or threads' lines would mix.


def generate(workload: Workload, seed: int) -> list[Entry]:
    recipes = workload.recipes
    workers = min(len(recipes), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        problems = pool.map(Recipe.make, recipes, [seed] * len(recipes))
        return [Entry(*pair) for pair in zip(recipes, problems, strict=True)]


class Driver:
    def __init__(
        self,
        client: harrow.Client,
        entries: list[Entry],
        timeout: float,
        status: StatusWatch | None = None,
        **options: Any,
    ):
        """`options` are submitted with every job."""
        self._client, self._options = client, options
        self._run = Run(entries, MemoryWatch(client.nodes()), status)
        self._timeout = timeout

    def run(
        self,
        kill_at: tuple[float, ...],
        seed: int,
        sweep: Sweep | None = None,
        lose_rack_at: tuple[float, ...] = (),
    ) -> Run:
        """Faults come at these shares of the work."""
        rng = random.Random(seed)
        faults = sorted([*map(Fault, kill_at), *(Fault(at, True) for at in lose_rack_at)])
        timed = [entry for entry in self._run.entries if entry.recipe.arrival_share is None]
        quick = [entry for entry in self._run.entries if entry.recipe.arrival_share is not None]
        quick.sort(key=lambda entry: entry.recipe.arrival_share)
        self._run.sweep = sweep
        pool = ThreadPoolExecutor(len(self._run.entries) + 1)
        with self._run.memory, self._run.status or contextlib.nullcontext():
            self._started, self._run.started_at = time.monotonic(), time.time()
            say(f"began at {self._run.started_at:.1f}")  # For faults that are made from outside.
            futures = [pool.submit(self._see_through, entry) for entry in timed]
            crowd = [pool.submit(self._see_sweep_through, sweep)] if sweep else []
            while (faults or quick) and wait(futures, PROGRESS_POLL_SECONDS).not_done:
                done = self._share_done(timed)
                if faults and done >= faults[0].share_done and self._strike(faults[0], rng):
                    faults.pop(0)
                while quick and done >= quick[0].recipe.arrival_share:
                    crowd.append(pool.submit(self._see_through, quick.pop(0)))
            crowd += [pool.submit(self._see_through, entry) for entry in quick]
            for future in futures + crowd:
                future.result()
        return self._run

    def _now(self) -> float:
        return time.monotonic() - self._started

    def _see_through(self, entry: Entry) -> None:
        time.sleep(max(0, entry.recipe.arrival_seconds - self._now()))
        entry.submitted = self._now()
        try:
            entry.job = self._submit(entry.recipe, entry.problem)
            entry.accepted = self._now()
            if self._run.status:
                self._run.status.add(entry.job)
            entry.result = entry.job.result(self._timeout - self._now())
        except harrow.Inexact as alarm:
            entry.result, entry.failure = alarm.result, str(alarm)
        except (harrow.HarrowError, TimeoutError) as error:
            entry.failure = f"{type(error).__name__}: {error}"
            if entry.job:
                with contextlib.suppress(harrow.HarrowError):
                    entry.job.cancel()
        entry.answered = self._now()

        if entry.result is not None:
            with contextlib.suppress(harrow.HarrowError):
                entry.plan = entry.job.status().plan
            entry.error = entry.problem.reference.error_of(entry.result.mantissa, entry.result.exp2)
            if entry.error > TOLERANCE:
                entry.failure = f"WRONG ANSWER, with a relative error of {entry.error:.1e}"
        verdict = entry.failure or f"right to {entry.error:.0e}"
        turnaround = entry.answered - entry.submitted
        say(f"{entry.answered:7.1f} s  {entry.recipe.name} after {turnaround:.1f} s: {verdict}")

    def _see_sweep_through(self, sweep: Sweep) -> None:
        sweep.run(self._client, self._timeout, TOLERANCE, **self._options)
        say(f"{self._now():7.1f} s  sweep: {sweep.failure or f'right to {sweep.error:.0e}'}")

    def _submit(self, recipe: Recipe, problem: Problem) -> harrow.Job:
        return self._client.submit(
            problem.arrays,
            problem.inputs,
            problem.output,
            optimize=problem.ssa_path,
            name=recipe.name,
            owner=recipe.owner,
            reuse_plan=False,
            min_slices=recipe.min_slices,
            **self._options,
        )

    def _share_done(self, entries: list[Entry]) -> float:
        shares = {job.id: job.steps_done / max(job.steps_total, 1) for job in self._client.jobs()}
        done = sum(e.problem.cost.flops * shares.get(e.job.id, 0) for e in entries if e.job)
        return done / sum(entry.problem.cost.flops for entry in entries)

    def _strike(self, fault: Fault, rng: random.Random) -> bool:
        killed = self._run.killed
        ours = {entry.job.id: entry.recipe.name for entry in self._run.entries if entry.job}
        nodes = [node for node in self._client.nodes() if on_this_host(node)]

        def falling_with(one: harrow.Node) -> list[harrow.Node]:
            return [node for node in nodes if node.rack == one.rack] if fault.whole_rack else [one]

        busy = [
            node
            for node in nodes
            if ours.keys() & node.jobs
            and sum(one.voter for one in killed + falling_with(node)) <= MOST_VOTERS_KILLED
        ]
        if not busy:
            return False
        victim = rng.choice(busy)
        for node in falling_with(victim):
            os.kill(node.pid, signal.SIGKILL)
            killed.append(node)
        names = ", ".join(ours.get(job, job) for job in victim.jobs)
        lost = f"{victim.rack}, with node {victim.id}" if fault.whole_rack else f"node {victim.id}"
        say(f"{self._now():7.1f} s  killed {lost}, which was computing for {names}")
        return True
