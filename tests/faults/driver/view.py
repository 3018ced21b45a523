"""What the driver knows of the cluster: only what the API and the nodes' folders show."""

import random
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from ..api import has_ended
from ..folders import holders_by_blob
from ..host.cluster import VOTERS, Cluster

ASK_SECONDS = 2
COPIES = 3
# A result this large is bulk data, which the ledger does not hold.
BULK_BYTES = 1 << 20


def wait_for(condition: Callable[[], Any], seconds: float, interval: float = 0.1) -> Any:
    """What `condition` gave, as soon as that is true, or else when time is up."""
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(interval)
    return found


class View:
    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self.struck: set[str] = set()  # And not yet healed.
        self.only_slow: list[str] = []  # Of those, the ones whose copies and votes still count.

    @property
    def well(self) -> list[str]:
        return [name for name in self._cluster.nodes if name not in self.struck]

    def jobs(self, state: str | None = None) -> list[dict] | None:
        return self._ask("/v1/jobs" + (f"?state={state}" if state else ""), "jobs")

    def jobs_on(self, node: str) -> list[dict]:
        jobs = self.jobs("running") or []
        return [job for job in jobs if any(node in gang["nodes"] for gang in job["gangs"])]

    def files(self) -> dict | None:
        """The cluster's own counts of those that lack copies, are lost or are misplaced."""
        return self._ask("/v1/nodes", "files")

    def voters(self) -> list[str]:
        nodes = wait_for(lambda: self._ask("/v1/nodes", "nodes"), 10) or []
        return [node["id"] for node in nodes if node["voter"] and node["id"] in self.well]

    def etcd_members(self) -> dict[int, str]:
        """The voters, by the pids of their members."""
        nodes = wait_for(lambda: self._ask("/v1/nodes", "nodes"), 10) or []
        return {node["etcd_pid"]: node["id"] for node in nodes if node["etcd_pid"]}

    def duties(self, draining: str) -> list[str] | None:
        return self._ask(f"/v1/nodes/{draining}/drain", "duties")

    def is_safe_to_stop(self, draining: str) -> bool:
        return bool(self._ask(f"/v1/nodes/{draining}/drain", "safe_to_stop"))

    def holders(self, job: str) -> dict[str, list[str]]:
        folders = {name: self._cluster.folders[name] for name in self.well + self.only_slow}
        return holders_by_blob(folders, job)

    def trouble_with_nodes(self) -> str | None:
        """None if every node that is well serves, five of them vote, and no rack is needed."""
        for name in self.well:
            reply = self._cluster.api.send(name, "GET", "/v1/health", timeout=ASK_SECONDS)
            if not reply.ok:
                return f"{name} does not serve: {reply.body.decode(errors='replace')}"
        listed = {node["id"]: node for node in self._ask("/v1/nodes", "nodes") or []}
        for name in self.well:
            node = listed.get(name)
            if not (node and node["alive"] and node["pid"] == self._cluster.nodes[name].pid):
                return f"{name} is not listed as alive: {node}"
        voters = [name for name in self.well + self.only_slow if listed.get(name, {}).get("voter")]
        racks = Counter(filter(None, map(self._cluster.racks.get, voters)))
        if not self.struck and max(racks.values(), default=0) > VOTERS // 2:
            return f"most of the voters {voters} are in one rack"
        return None if len(voters) >= VOTERS else f"only {voters} vote"

    def lacks_copies(self, job: dict) -> bool:
        if job["state"] == "done":
            copies = len(self.holders(job["id"]).get(job["result"]["sha256"], []))
            in_ledger = copies == 0 and job["result"]["bytes"] < BULK_BYTES
            return copies < COPIES and not in_ledger
        if has_ended(job):
            return False
        holders = self.holders(job["id"]).values()
        return len(holders) < 2 or any(len(nodes) < COPIES for nodes in holders)

    def _ask(self, path: str, key: str) -> Any:
        node = random.choice(self.well or list(self._cluster.nodes))
        reply = self._cluster.api.send(node, "GET", path, timeout=ASK_SECONDS)
        return reply.json()[key] if reply.ok else None
