"""What a cluster reports about its jobs and nodes. docs/openapi.yaml describes each field."""

from dataclasses import dataclass, field, fields
from typing import Any, Literal, TypeVar

State = Literal["queued", "running", "paused", "done", "failed", "cancelled"]
Record = TypeVar("Record")


def from_json(kind: type[Record], json: dict[str, Any]) -> Record:
    """Ignores unknown keys, since replies may gain some."""
    names = [field.name for field in fields(kind)]  # type: ignore[arg-type]
    return kind(**{name: json[name] for name in names})


@dataclass(frozen=True)
class GangStatus:
    """The nodes that work on one slice together. Unlike a job's, its steps may go back."""

    epoch: int
    nodes: list[str]
    range: int  # Of slices. Those of a run that checks the answer come after those of the answer.
    current_step: float  # These three may have a fraction, within a long operation.
    checkpoint_step: float
    resumed_at: float | None  # The step at which it started after a failure.
    shares: list[float] | None  # Each member's part of the blocks, if they are not equal.
    waits: dict[str, list[float]]  # How each member has waited for the others.

    @classmethod
    def from_json(cls, json: dict[str, Any]) -> "GangStatus":
        """From the API's Gang."""
        return from_json(cls, json | json.get("fractional_steps", {}))


@dataclass(frozen=True)
class JobPlan:
    """What the planner promised of a job. The fields are those of `Plan`."""

    min_nodes: int
    gang_size: int
    seconds: float | None  # To run, alone on the cluster. None if its rates were not yet measured.
    peak_node_bytes: int
    min_nodes_peak_bytes: int
    resume_seconds: float
    warning: str | None


@dataclass(frozen=True)
class JobStatus:
    """A job at one moment. `slices_done`, `steps_done` and `fraction_done` never go back.

    `steps_total` grows if the first runs leave the accuracy in doubt, and another is added. So does
    `slices_total`, and `plan` changes, if a job with split gates falls back to whole tensors.
    """

    id: str
    name: str
    owner: str
    state: State
    reason: str  # Why it is paused, has failed or waits; or what is amiss while it runs.
    starts_in_seconds: float | None  # An estimate, while it waits for its turn.
    seconds_left: float | None  # An estimate, while it runs.
    slices_done: int
    slices_total: int
    steps_done: int
    steps_total: int
    fraction_done: float  # From 0 to 1, by predicted time.
    gangs: list[GangStatus]
    duplicates: list[GangStatus]  # Each runs the range of a gang that lags.
    plan: JobPlan
    submitted_at: float
    ended_at: float | None
    inexact: bool  # It is done, and its result, or a problem in that, raises Inexact.
    assurance: str | None  # Of its result, once it is done.
    part: bool = False  # A call makes its answer of this job, whose own value is not that answer.

    @property
    def ended(self) -> bool:
        """Whether it is done, has failed or was cancelled."""
        return self.state in ("done", "failed", "cancelled")

    @classmethod
    def from_json(cls, json: dict[str, Any]) -> "JobStatus":
        """From the API's JOB."""
        lists = ("gangs", "duplicates")
        gangs = {key: [GangStatus.from_json(gang) for gang in json[key]] for key in lists}
        result = json["result"] or {"inexact": False, "assurance": None}
        accuracy = {key: result[key] for key in ("inexact", "assurance")}
        plan = {"plan": from_json(JobPlan, json["plan"])}
        return from_json(cls, {"part": False} | json | gangs | accuracy | plan)


@dataclass(frozen=True)
class Node:
    """One process of the cluster."""

    id: str
    address: str
    host: str
    pid: int
    alive: bool
    draining: bool
    voter: bool
    memory: int  # Its cap, in bytes.
    threads: int
    rates: dict[str, float]  # As measured on its host, or pinned. Empty until then.
    jobs: list[str]  # The ids of those that it is computing for.
    rack: str | None = None  # If its operator has named one.
    quarantined: bool = False  # It has failed its peers, and gets work and files only at need.


@dataclass(frozen=True)
class Token:
    """What the cluster remembers of a user's token."""

    id: str  # Names it in public, and opens nothing.
    user: str
    note: str
    issued_at: float
    revoked_at: float | None


@dataclass(frozen=True)
class IssuedToken(Token):
    """A new token. The cluster keeps only its digest, and cannot show it again."""

    token: str = field(repr=False)


@dataclass(frozen=True)
class Quota:
    """What a user may submit."""

    user: str
    upload_bytes: int  # Of one submission: as sent, and as complex doubles.
    jobs: int  # That have not ended.
    unfinished_jobs: int
