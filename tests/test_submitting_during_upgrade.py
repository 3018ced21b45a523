"""Which node gets the client's submission, among mock nodes of formats 7 and 8."""

from dataclasses import dataclass, field
from typing import Any

import httpx
import numpy as np
import pytest

import harrow
from harrow.client import connection, upgrade

NODES = [f"127.0.0.1:{port}" for port in range(1, 41)]
FIRST, SECOND, OLD = NODES[:3]
TUNNELS = {"127.0.0.2:1": FIRST, "127.0.0.2:2": OLD}


@dataclass
class Nodes:
    upgraded: set[str]
    failures: dict[str, int] = field(default_factory=dict)  # Of a node's next submissions.
    dead: set[str] = field(default_factory=set)
    drained: set[str] = field(default_factory=set)

    def reply(self, node: str, path: str) -> dict[str, Any]:
        def format_of(other: str) -> dict[str, int]:
            return {"format": 7 + (other in self.upgraded)} if node in self.upgraded else {}

        def listed(one: str) -> dict[str, Any]:
            state = {"alive": one not in self.dead, "draining": one in self.drained}
            return {"id": one, "address": one, **state, **format_of(one)}

        if node in self.dead:
            raise harrow.Unavailable("it is dead")
        if path == "/v1/health":
            return {"node": node, **format_of(node)}
        if path == "/v1/nodes":
            return {"nodes": list(map(listed, NODES))}
        if self.failures.get(node):
            self.failures[node] -= 1
            raise harrow.Unavailable("not now")
        return {"id": node, "name": "", "plan": {"warning": None}, "result": None}


@pytest.fixture
def nodes(monkeypatch: pytest.MonkeyPatch) -> Nodes:
    mock = Nodes({FIRST})

    def send(self: Any, http: Any, method: str, address: str, path: str, **_: Any) -> Any:
        return httpx.Response(200, json=mock.reply(TUNNELS.get(address, address), path))

    # A class of its own, since a client's threads may outlast the test.
    mocked = type("Mocked", (connection.Connection,), {"_send_on": send})
    monkeypatch.setattr("harrow.client.client.Connection", mocked)
    monkeypatch.setattr("harrow.client.client.from_json", lambda kind, node: node)
    monkeypatch.setattr(connection, "FIRST_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(upgrade, "MIXED_SECONDS", -1)
    return mock


def takers(client: harrow.Client) -> set[str]:
    return {client.submit([np.ones(1)], ["i"], ()).id for _ in range(10)}


@pytest.mark.parametrize("given", [FIRST, OLD, *TUNNELS])
def test_the_upgraded_node_is_found_and_kept_to_though_it_fails(nodes: Nodes, given: str) -> None:
    nodes.failures[FIRST] = 3
    assert takers(harrow.connect(given, "", ca_file="")) == {FIRST}


def test_an_older_nodes_list_does_not_hide_a_later_upgrade(nodes: Nodes) -> None:
    client = harrow.connect(FIRST, "", ca_file="")
    nodes.upgraded, nodes.dead = {FIRST, SECOND}, {FIRST}
    client.nodes()
    assert takers(client) == {SECOND}


@pytest.mark.parametrize("end", ["drained", "taken back"])
def test_older_nodes_serve_only_once_no_upgraded_one_can_return(nodes: Nodes, end: str) -> None:
    client = harrow.connect(FIRST, "", patience=0, ca_file="")
    nodes.dead = {FIRST}
    for _ in range(2):
        with pytest.raises(harrow.Unavailable, match="only upgraded nodes"):
            takers(client)
    if end == "drained":
        nodes.drained = {FIRST}
    else:
        nodes.upgraded, nodes.dead = set(), set()
    assert len(takers(client)) > 1
