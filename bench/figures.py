"""What a run measured. README.md says what each figure means."""

import math
from collections import Counter
from dataclasses import dataclass
from typing import Any

import numpy as np

from harrow import Result, command

from .driver import Entry, Run

_SUMMED_STATS = ("bytes_sent", "checkpoint_bytes", "recoveries", "planning_seconds")
_USES_OF_TIME = ("computing", "waiting", "checkpointing")


@dataclass(frozen=True)
class Limit:
    flops_per_second: float  # Over all of the machine's cores.
    warning: str | None = None  # If it reads too low, because zgemm's kernel is too narrow.


def zgemm_limit(seconds: float = 3) -> Limit:
    report = command.report("limit", *command.flags(seconds=seconds))
    return Limit(report["flops_per_second"], report.get("warning"))


def limit_figures(engine_rate: float, workload_rate: float, limit: Limit) -> dict[str, Any]:
    """A share of a limit that reads too low would flatter us, so it is left out."""
    if limit.warning:
        advice = "run this command with `env -u OPENBLAS_CORETYPE -u OPENBLAS_L2_SIZE`"
        return {"limit_warning": f"no share of the limit is given ({limit.warning}); {advice}"}
    return {
        "zgemm_limit_gflops_per_second": round(limit.flops_per_second / 1e9, 1),
        "share_of_limit": round(engine_rate / limit.flops_per_second, 4),
        "workload_share_of_limit": round(workload_rate / limit.flops_per_second, 4),
    }


def job_figures(entry: Entry) -> dict[str, Any]:
    result, answered = entry.result, entry.result is not None
    return {
        "name": entry.recipe.name,
        "submitted": round(entry.submitted, 2),
        "answered": round(entry.answered, 2),
        "best_known_flops": entry.problem.cost.flops,
        "error": _finite(entry.error),
        "error_estimate": _finite(result.error_estimate) if answered else None,
        "assurance": _assurance(result) if answered else None,
        "predicted_seconds": entry.plan and entry.plan.seconds,
        "stats": result.stats if answered else None,
    }


def run_figures(run: Run, limit: Limit) -> dict[str, Any]:
    entries = run.entries
    correct = [entry for entry in entries if not entry.failure]
    results = [entry.result for entry in entries if entry.result is not None]
    seconds = max(e.answered for e in entries) - min(e.submitted for e in entries)
    seconds = max(seconds, run.sweep.seconds if run.sweep else 0)
    flops = sum(entry.problem.cost.flops for entry in correct)
    engine_flops = sum(entry.result.stats.flops for entry in correct)
    turnarounds = [entry.answered - entry.submitted for entry in entries]
    return {
        "ok": not run.failures(),
        "jobs": len(entries),
        "correct": len(correct),
        "seconds": round(seconds, 2),
        "jobs_per_hour": round(3600 * len(correct) / seconds, 1),
        "flops": flops,
        "gflops_per_second": round(flops / seconds / 1e9, 1),
        **limit_figures(engine_flops / seconds, flops / seconds, limit),
        "median_turnaround_seconds": round(np.median(turnarounds), 2),
        "p95_turnaround_seconds": round(np.percentile(turnarounds, 95), 2),
        **_crowd_figures(run),
        "engine_flops": engine_flops,
        "assurances": Counter(map(_assurance, results)),
        "jobs_by_runs": Counter(result.stats.get("runs") for result in results),
        **{name: sum(result.stats[name] for result in results) for name in _SUMMED_STATS},
        **status_figures(run.status.seconds if run.status else []),
        **_time_figures(entries),
        "kills": len(run.killed),
        "largest_error": _finite(
            max((e.error for e in entries if e.result is not None), default=None)
        ),
        "peak_node_bytes": max(run.memory.peaks, default=None),
        "planned_node_bytes": max(
            (e.plan.peak_node_bytes for e in entries if e.plan), default=None
        ),
        "nodes_sampled": len(run.memory.nodes),
        "samples_per_node": run.memory.samples,
    }


def status_figures(seconds: list[float]) -> dict[str, Any]:
    percentiles = {"median": 50, "p99": 99, "worst": 100} if seconds else {}
    return {"status_requests": len(seconds)} | {
        f"{name}_status_ms": round(1000 * np.percentile(seconds, percentile), 1)
        for name, percentile in percentiles.items()
    }


def _crowd_figures(run: Run) -> dict[str, Any]:
    if not run.sweep:
        return {}
    quick = [e.answered - e.submitted for e in run.entries if e.recipe.arrival_share is not None]
    return {
        "median_quick_seconds": round(np.median(quick), 2),
        "p95_quick_seconds": round(np.percentile(quick, 95), 2),
        "sweep_seconds": round(run.sweep.seconds, 2),
        "sweep_jobs": len(run.sweep.jobs),
        "sweep_error": _finite(run.sweep.error),
    }


def _time_figures(entries: list[Entry]) -> dict[str, float | None]:
    """Summed over the jobs. A prediction is for a job that has the cluster to itself."""

    def total(name: str) -> float:
        return sum(entry.result.stats[name] for entry in entries if entry.result is not None)

    predicted = [entry.plan and entry.plan.seconds for entry in entries]
    spent = {use: total(f"{use}_node_seconds") for use in _USES_OF_TIME}
    whole = sum(spent.values()) or 1
    return {
        "running_seconds": round(total("running_seconds"), 2),
        "predicted_seconds": round(sum(predicted), 2) if all(predicted) else None,
        **{f"share_{use}": round(seconds / whole, 3) for use, seconds in spent.items()},
    }


def _assurance(result: Result) -> str:
    """This folder also drives older commits, to compare with them. Theirs is not stated."""
    return getattr(result, "assurance", "not stated")


def _finite(number: float | None) -> float | None:
    """JSON has no infinity."""
    return number if number is not None and math.isfinite(number) else None
