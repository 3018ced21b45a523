"""The two files, arranged for questions: what was seen of each job, and what was broken when."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from ..events import Event, read_events
from ..room import Room

# For a fault log that does not give the caps, and so is of equal nodes.
ANY_CAP = 1 << 30
# docs/scheduling.md: how many nodes of one host are lent at a time.
BUSY_NODES_PER_CORE = 2
LEAST_BUSY_NODES = 32


@dataclass(frozen=True)
class Sight:
    """A job as one reply showed it: so it was at some moment between the two times."""

    invoked: float
    returned: float
    node: str
    status: dict

    @property
    def gangs(self) -> list[dict]:
        return self.status.get("gangs", [])


@dataclass
class Job:
    id: str
    sights: list[Sight] = field(default_factory=list)  # In the order in which they returned.
    acceptance: Event | None = None  # The first submission that was answered with this job.
    cancel_asked: float = math.inf
    delete_asked: float = math.inf
    deleted: float = math.inf

    def first_seen(self, state: str) -> float:
        return next((s.returned for s in self.sights if s.status["state"] == state), math.inf)


@dataclass
class Fault:
    kind: str
    nodes: list[str]
    aim: str
    struck: float
    healed: float = math.inf
    # When the cluster had made up for it, with the node or without.
    absorbed: float = math.inf
    # When the node had been healed and had caught up.
    recovered: float = math.inf


class Record:
    def __init__(self, history: list[Event], fault_log: list[Event]):
        start = history[0]
        self.nodes: list[str] = start["nodes"]
        self._unix_offset = start["unix"] - start["time"]
        # Another machine cannot read our monotonic clock, so it may give Unix times instead.
        fault_log = [
            event if "time" in event else {**event, "time": event["unix"] - self._unix_offset}
            for event in fault_log
        ]
        self._events = defaultdict(list)
        for event in sorted(history + fault_log, key=lambda event: event["time"]):
            self._events[event["event"]].append(event)
        self.end: float = max(event["time"] for event in history)
        settings = next(iter(self.events("settings")), {})
        self.room = Room(settings.get("caps") or dict.fromkeys(self.nodes, ANY_CAP))
        self.racks: dict[str, str | None] = settings.get("racks", {})
        self.checkpoint_seconds: float = settings.get("checkpoint_seconds", math.inf)
        # Given only where single-threaded nodes all share one host.
        cores = settings.get("host_cores", math.inf)
        self.busy_limit: float = max(LEAST_BUSY_NODES, BUSY_NODES_PER_CORE * cores)
        self.jobs = self._gather_jobs()
        self.faults = self._gather_faults()

    @staticmethod
    def read(history: Path, fault_log: Path) -> "Record":
        return Record(read_events(history), read_events(fault_log))

    def events(self, *names: str) -> list[Event]:
        events = [event for name in names for event in self._events[name]]
        return sorted(events, key=lambda event: event["time"])

    def accepted_jobs(self) -> list[Job]:
        return [job for job in self.jobs.values() if job.acceptance]

    def miscalculated_jobs(self) -> set[str]:
        """Those for which a node computed while bits flipped in its registers."""
        return {
            event["miscalculated"] for event in self._events["detail"] if "miscalculated" in event
        }

    def clock(self, time: float) -> str:
        """As in the nodes' logs."""
        return datetime.fromtimestamp(time + self._unix_offset).strftime("%H:%M:%S.%f")[:-3]

    def faults_during(self, begin: float, end: float) -> list[Fault]:
        return [fault for fault in self.faults if fault.struck <= end and fault.healed >= begin]

    def _gather_jobs(self) -> dict[str, Job]:
        jobs: dict[str, Job] = {}
        for event in self.events("submit", "status", "cancel", "list", "delete"):
            for status in [event["reply"]] if "reply" in event else event.get("jobs", []):
                job = jobs.setdefault(status["id"], Job(status["id"]))
                job.sights.append(Sight(event["invoked"], event["time"], event["node"], status))
            if job := jobs.get(event.get("job")):
                _note_request(job, event)
        return jobs

    def _gather_faults(self) -> list[Fault]:
        healed = {event["fault"]: event["time"] for event in self.events("heal")}
        repairs = [event["time"] for event in self.events("repaired")]

        def repair_after(time: float) -> float:
            return next((repair for repair in repairs if repair > time), math.inf)

        faults = []
        for event in self.events("strike"):
            fault = Fault(event["kind"], event["nodes"], event.get("aim", ""), event["time"])
            fault.healed = healed.get(event["fault"], math.inf)
            fault.absorbed, fault.recovered = repair_after(fault.struck), repair_after(fault.healed)
            faults.append(fault)
        return faults


def _note_request(job: Job, event: Event) -> None:
    if event["event"] == "submit":
        job.acceptance = job.acceptance or event
    elif event["event"] == "cancel":
        job.cancel_asked = min(job.cancel_asked, event["invoked"])
    elif event["event"] == "delete":
        job.delete_asked = min(job.delete_asked, event["invoked"])
        if event["status"] == 200:
            job.deleted = min(job.deleted, event["time"])


def victims(faults: list[Fault]) -> set[str]:
    return {node for fault in faults for node in fault.nodes}
