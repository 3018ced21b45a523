"""Which nodes may have a submission while a cluster is being upgraded.

A node of format 7 can plan a job wrongly, and nothing shows that afterwards. So once we know of an
upgraded node, no older one gets a submission, even while that node fails. A node of format 7 tells
of no formats, neither its own nor the others', so only an upgraded node can show that there is one.
"""

import contextlib
import math
import threading
import time
from typing import Any

from ..errors import HarrowError
from .connection import FIRST_TIMEOUT_SECONDS, Connection
from .transport import PerProcess

# A submission first asks the nodes again if our knowledge is older than this: while live ones
# differ, and while there are older ones otherwise.
MIXED_SECONDS = 1
OLDER_SECONDS = 60


class Upgrade:
    """What we know of the nodes' releases. For any threads and forks."""

    def __init__(self, connection: Connection):
        self._connection = connection
        self._asking = PerProcess(threading.Lock)
        self._asked_at = -math.inf
        self._lock = PerProcess(threading.Lock)  # Guards the rest, which are nodes' ids.
        self._upgraded: set[str] = set()
        self._serving: set[str] = set()
        self._live: set[str] = set()
        self._id_at: dict[str, str] = {}  # By address, which may be a host's name or a tunnel's.

    def learn(self, nodes: list[dict[str, Any]]) -> None:
        """From a list of all nodes. One that was drained and has stopped is not waited for."""
        formats = [node["format"] for node in nodes if node["alive"] and "format" in node]
        with self._lock.get():
            self._id_at |= {node["address"]: node["id"] for node in nodes}
            self._live = {node["id"] for node in nodes if node["alive"]}
            self._serving = self._live | {node["id"] for node in nodes if not node["draining"]}
            if newest := max(formats, default=0):
                self._upgraded = {node["id"] for node in nodes if node["format"] >= newest}
            self._upgraded &= self._serving

    def is_under_way(self) -> bool:
        with self._lock.get():
            return bool(self._upgraded and self._live - self._upgraded)

    def addresses_for_submission(self) -> set[str]:
        """Empty if any node will do."""
        with self._lock.get():
            if self._serving <= self._upgraded:
                return set()
        with self._asking.get():
            period = MIXED_SECONDS if self.is_under_way() else OLDER_SECONDS
            if time.monotonic() - self._asked_at > period:
                self._ask_nodes()
                self._asked_at = time.monotonic()
        return self._upgraded_addresses()

    def _upgraded_addresses(self) -> set[str]:
        with self._lock.get():
            return {address for address, id in self._id_at.items() if id in self._upgraded}

    def _ask_nodes(self) -> None:
        """Takes the list of the first node that tells of formats, or else of any."""
        lister = None
        for lister, health in self._connection.ask_all("/v1/health", self._upgraded_addresses()):
            with self._lock.get():
                self._id_at[lister] = health["node"]
                if "format" in health:
                    self._upgraded = self._upgraded or {health["node"]}
                    break
                self._upgraded.discard(health["node"])  # Its upgrade may have been taken back.
        if lister is None:
            return
        with contextlib.suppress(HarrowError):
            reply = self._connection.send("GET", lister, "/v1/nodes", timeout=FIRST_TIMEOUT_SECONDS)
            nodes = reply.json()["nodes"]
            self._connection.learn({node["address"]: node["alive"] for node in nodes})
            self.learn(nodes)
