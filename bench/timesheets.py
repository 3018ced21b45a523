"""Reads what each node did during a run, from its own timesheet."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import harrow

PATIENCE_SECONDS = 10
STINTS_KEPT = 1024


@dataclass(frozen=True)
class Stint:
    """As GET /v1/timesheet gives it, but `began` counts from the start of the run."""

    node: str
    activity: str
    job: str
    members: int
    run: int
    began: float
    seconds: float
    processor_seconds: float = 0
    sending: float = 0
    awaiting_data: float = 0
    voting: float = 0
    checkpointing: float = 0
    flops: float = 0
    bytes_sent: float = 0

    @property
    def ended(self) -> float:
        return self.began + self.seconds

    @property
    def computing(self) -> float:
        """What is left of a running stint. It includes the time in which it had no core."""
        waits = self.sending + self.awaiting_data + self.voting + self.checkpointing
        return max(self.seconds - waits, 0) if self.activity == "running" else 0


def read_timesheets(
    nodes: list[harrow.Node], token: str | None, started_at: float
) -> dict[str, list[Stint]]:
    """By node. Left out are those that do not answer, or have forgotten the start of the run."""

    def read(node: harrow.Node) -> list[Stint] | None:
        try:
            with harrow.connect(node.address, token, patience=PATIENCE_SECONDS, pinned=True) as one:
                given = one._connection.call("GET", "/v1/timesheet")["stints"]
        except harrow.HarrowError:
            return None
        stints = [Stint(node.id, **one | {"began": one["began"] - started_at}) for one in given]
        if len(stints) >= STINTS_KEPT and stints[0].began > 0:
            return None
        return [stint for stint in stints if stint.began >= 0]

    with ThreadPoolExecutor(32) as pool:
        sheets = zip(nodes, pool.map(read, nodes), strict=True)
        return {node.id: sheet for node, sheet in sheets if sheet is not None}
