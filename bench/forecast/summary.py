"""What a forecast comes to. docs/capacity.md says what each figure means."""

from typing import Any

import numpy as np

PROMISED_RESUME_SECONDS = 60


def job_table(jobs: list[dict]) -> str:
    head = (
        "job            flops  width slices  fewest  best   most  "
        "checkpoint, GB  resumes  started  answered  gangs"
    )
    return "\n".join([head, *map(_job_line, sorted(jobs, key=lambda job: job["name"]))])


def _job_line(job: dict) -> str:
    if "refusal" in job:
        return f"{job['name']:12} refused: {job['refusal']}"
    plan = job["plan"]
    return (
        f"{job['name']:12} {plan['flops']:7.1e} {plan['width']:6.1f} {plan['slices']:6} "
        f"{plan['min_nodes']:7} {plan['gang_size']:5} {job['most_nodes']:6} "
        f"{plan['checkpoint_bytes'] / 1e9:15.1f} {plan['resume_seconds']:8.0f} "
        f"{job['started']:8.0f} {job['answered']:9.0f} {job['gangs']:6}"
    )


def night_figures(forecast: dict, hardware: dict) -> dict[str, Any]:
    jobs = [job for job in forecast["jobs"] if "refusal" not in job]
    seconds = forecast["seconds"]
    turnarounds = [job["answered"] - job["submitted"] for job in jobs]
    resumes = [time for job in jobs for time in job["resume_seconds"]]
    return {
        "predicted": True,
        "nodes": hardware["nodes"],
        "jobs": len(jobs),
        "refused": len(forecast["jobs"]) - len(jobs),
        "seconds": round(seconds, 1),
        "jobs_per_hour": round(3600 * len(jobs) / seconds, 1),
        "median_turnaround_seconds": round(np.median(turnarounds), 1),
        "p95_turnaround_seconds": round(np.percentile(turnarounds, 95), 1),
        "engine_flops": sum(job["plan"]["flops"] for job in jobs),
        "bytes_sent": sum(job["plan"]["bytes_sent"] for job in jobs),
        **_shares_of_time(jobs, hardware["nodes"] * seconds),
        **{name: sum(job[name] for job in jobs) for name in ("gangs", "checkpoints")},
        "failures": forecast["failures"],
        "resumes": len(resumes),
        "late_resumes": sum(time > PROMISED_RESUME_SECONDS for time in resumes),
        "median_resume_seconds": round(np.median(resumes), 1) if resumes else None,
        "worst_resume_seconds": round(max(resumes), 1) if resumes else None,
        "plans_warned": sum(j["plan"]["resume_seconds"] > PROMISED_RESUME_SECONDS for j in jobs),
        "longest_allocation_ms": round(1000 * forecast["longest_allocation_seconds"], 1),
    }


def _shares_of_time(jobs: list[dict], node_seconds: float) -> dict[str, float]:
    spent = {use: sum(job["node_seconds"][use] for job in jobs) for use in jobs[0]["node_seconds"]}
    spent["working"] -= spent["lost_to_failures"] + spent["lost_to_regrouping"]
    spent["idle"] = node_seconds - sum(spent.values())
    return {f"share_{use}": round(time / node_seconds, 3) for use, time in spent.items()}
