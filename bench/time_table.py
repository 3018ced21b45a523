"""Where the time of a run went, as Markdown. README.md says how each figure is counted."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from .timesheets import Stint

JOBS_EXPLAINED = 5
# The uses of a machine's time, other than the parts of a running stint.
USE_BY_ACTIVITY = {
    "planning": "planning",
    "joining": "waiting: a gang starts",
    "linking": "waiting: a gang starts",
    "fetching": "waiting: for the plan and leaves",
    "standing": "waiting: in a gang, for its next task",
    "restoring": "recovery: reading a checkpoint",
    "summing": "on disk: storing and adding sums",
}
USE_BY_PART = {
    "computing": "computing",
    "sending": "sending: its messages have not all left",
    "awaiting_data": "waiting: for peers' data",
    "voting": "waiting: for the gang's votes",
    "checkpointing": "on disk: standing still for a checkpoint",
}
NO_JOB = "waiting: no job"


@dataclass(frozen=True)
class TimedJob:
    """Times are seconds from the start of the run."""

    id: str
    name: str
    submitted: float
    accepted: float
    answered: float
    flops: float
    bytes_sent: float
    recoveries: int
    most_nodes: int  # That its plan can use at once.


@dataclass(frozen=True)
class Hardware:
    """The measured rates of all machines together, for a second."""

    nodes: int
    flops: float
    link_bytes: float | None  # None on one host, where no link bounds a job.

    def least_seconds(self, flops: float, bytes_sent: float) -> tuple[float, float]:
        return flops / self.flops, bytes_sent / self.link_bytes if self.link_bytes else 0


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def line(cells: Sequence[object]) -> str:
        texts = (f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells)
        return "| " + " | ".join(texts) + " |"

    return "\n".join([line(head), "|---" * len(head) + "|", *map(line, rows)])


def reached_by(times: Iterable[float], share: float) -> float:
    """When this share of them had finished."""
    return float(np.quantile(list(times), share, method="inverted_cdf"))


def last_ends(stints: Iterable[Stint]) -> dict[str, float]:
    ends: dict[str, float] = defaultdict(float)
    for stint in stints:
        ends[stint.node] = max(ends[stint.node], stint.ended)
    return ends


def limit_table(jobs: list[TimedJob], hardware: Hardware) -> str:
    def alone(job: TimedJob) -> float:
        share = min(job.most_nodes / hardware.nodes, 1) if hardware.link_bytes else 1
        return max(hardware.least_seconds(job.flops, job.bytes_sent)) / share

    flops, sent = sum(job.flops for job in jobs), sum(job.bytes_sent for job in jobs)
    computing, sending = hardware.least_seconds(flops, sent)
    longest, took = max(jobs, key=alone), max(job.answered for job in jobs)
    limit = max(computing, sending, alone(longest))
    links = f"at {hardware.link_bytes / 1e9:.0f} GB/s" if hardware.link_bytes else "within one host"
    rows = [
        ("**from the first submission to the last answer**", took),
        (f"{flops / 1e12:.1f} TFlop at {hardware.flops / 1e12:.2f} TFlop/s", computing),
        (f"{sent / 1e9:.0f} GB {links}", sending),
        (f"`{longest.name}` alone, on the {longest.most_nodes} nodes it can use", alone(longest)),
        (f"**the limit, which is the largest; the run took {took / limit:.1f} times that**", limit),
    ]
    return table(["", "seconds"], rows)


def phase_table(jobs: list[TimedJob], stints: list[Stint]) -> str:
    def by_machine(wanted: Callable[[Stint], bool]) -> list[float]:
        return list(last_ends(filter(wanted, stints)).values())

    uploads = {stint.node: stint.began for stint in stints if stint.activity == "planning"}
    starts: dict[str, float] = {}
    for stint in stints:
        if stint.activity != "planning":
            starts[stint.job] = min(stint.began, starts.get(stint.job, np.inf))
    phases = [
        ("upload and unpacking", "machines", list(uploads.values())),
        ("planning", "machines", by_machine(lambda one: one.activity == "planning")),
        ("storing and accepting", "jobs", [job.accepted for job in jobs]),
        ("queued", "jobs", list(starts.values())),
        ("first run", "machines", by_machine(lambda one: one.computing > 0 and one.run == 0)),
        ("checks", "machines", by_machine(lambda one: one.computing > 0 and one.run > 0)),
        ("answer", "jobs", [job.answered for job in jobs]),
        ("**all work**", "machines", by_machine(lambda one: True)),
    ]
    rows = [
        (name, f"{len(times)} {unit}", *(reached_by(times, share) for share in (0.5, 0.9, 1)))
        for name, unit, times in phases
        if times
    ]
    return table(["phase", "of", "half had finished, s", "90%", "the last"], rows)


def request_table(jobs: list[TimedJob], status_seconds: list[float]) -> str:
    requests = [
        ("a submission, until it is accepted, s", [job.accepted - job.submitted for job in jobs]),
        ("a job, until its answer, s", [job.answered - job.submitted for job in jobs]),
        ("a status, ms", [1000 * seconds for seconds in status_seconds]),
    ]
    rows = [
        (name, len(times), reached_by(times, 0.5), reached_by(times, 0.99))
        for name, times in requests
        if times
    ]
    return table(["request", "count", "typical", "slowest 1%"], rows)


def uses_of_time(stints: list[Stint], machines: int, until: float) -> Counter[str]:
    """In node-seconds. A stint that is cut off counts in proportion."""
    uses: Counter[str] = Counter()
    for stint in stints:
        if stint.began >= until or stint.seconds == 0:
            continue
        share = min((until - stint.began) / stint.seconds, 1)
        if stint.activity == "running":
            uses.update({use: share * getattr(stint, part) for part, use in USE_BY_PART.items()})
        else:
            uses[USE_BY_ACTIVITY[stint.activity]] += share * stint.seconds
    uses[NO_JOB] = max(machines * until - uses.total(), 0)
    return uses


def use_table(stints: list[Stint], machines: int, until: float) -> str:
    uses = uses_of_time(stints, machines, until)
    rows = [(use, f"{seconds / uses.total():.1%}") for use, seconds in uses.most_common()]
    return table([f"up to the 90%, at {until:.1f} s", f"of {machines} machines' time"], rows)


def tail_table(jobs: list[TimedJob], stints: list[Stint]) -> str:
    """The last jobs, with the figures that tell more work from a slow machine or from waiting."""

    def explain(job: TimedJob) -> Sequence[object]:
        own = [stint for stint in stints if stint.job == job.id and stint.computing > 0]
        computing: Counter[str] = Counter()
        flops: Counter[str] = Counter()
        for stint in own:
            computing[stint.node] += stint.computing
            flops[stint.node] += stint.flops
        paces = [computing[node] / flops[node] for node in flops if flops[node] > 0] or [1]
        sizes = dict.fromkeys(stint.members for stint in sorted(own, key=lambda one: one.began))
        return (
            f"`{job.name}`",
            job.accepted,
            min((stint.began for stint in own), default=job.accepted),
            job.answered,
            f"{job.flops / 1e12:.1f}, {job.bytes_sent / 1e9:.0f}",
            ", ".join(map(str, sizes)),
            f"{computing.total() / (sum(stint.seconds for stint in own) or 1):.0%}",
            float(max(paces) / np.median(paces)),
            job.recoveries,
        )

    head = ["last jobs", "accepted, s", "first step", "answered", "TFlop, GB", "gangs"]
    head += ["computing", "slowest member over the median", "faults"]
    last = sorted(jobs, key=lambda job: -job.answered)[:JOBS_EXPLAINED]
    return table(head, map(explain, last))


def time_table(
    jobs: list[TimedJob],
    sheets: dict[str, list[Stint]],
    hardware: Hardware,
    status_seconds: list[float],
) -> str:
    stints = [stint for sheet in sheets.values() for stint in sheet]
    tables = [
        limit_table(jobs, hardware),
        phase_table(jobs, stints),
        request_table(jobs, status_seconds),
    ]
    if stints:  # Older releases keep no timesheet.
        until = reached_by(last_ends(stints).values(), 0.9)
        tables += [use_table(stints, len(sheets), until), tail_table(jobs, stints)]
    return "\n\n".join(tables) + "\n"
