"""Whether some nodes can hold a job, as far as a client can tell."""

from collections.abc import Iterable
from dataclasses import dataclass

# About what a node needs besides tensors. Among equal nodes, its value makes no difference.
OVERHEAD_BYTES = 24 << 20


@dataclass(frozen=True)
class Room:
    caps: dict[str, int]  # By node.

    def on(self, nodes: Iterable[str]) -> int:
        return sum(self.caps[node] - OVERHEAD_BYTES for node in nodes)

    def without(self, away: set[str]) -> int:
        return self.on(self.caps.keys() - away)

    def enough_for(self, job: dict) -> int:
        """Its `min_nodes` counts the largest nodes."""
        return self.on(sorted(self.caps, key=self.caps.get)[-job["plan"]["min_nodes"] :])
