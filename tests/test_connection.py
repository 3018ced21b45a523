"""Which nodes the client asks, when some of the addresses take connections and then say nothing."""

import contextlib
import socket

import pytest

from harrow.client import connection
from harrow.client.connection import Connection, Habit

SOUND = [f"127.0.0.2:{port}" for port in range(1, 9)]


@pytest.fixture
def silent_host(monkeypatch):
    monkeypatch.setattr(connection, "FIRST_TIMEOUT_SECONDS", 0.05)
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
        yield [f"127.0.0.1:{one.getsockname()[1]}" for one in sockets]


def asked_in_turn(addresses, requests, habit=None):
    nodes, asked = Connection(addresses, "", patience=60), []

    def attempt(address, timeout):
        asked.append(address)
        if address not in SOUND:
            nodes.send("GET", address, "/", timeout=timeout)

    with contextlib.closing(nodes):
        for _ in range(requests):
            nodes.on_any_node(attempt, habit=habit)
    return asked


def test_a_silent_host_costs_one_timeout_however_many_nodes_it_has(silent_host):
    asked = asked_in_turn(SOUND + silent_host, 200)
    assert sum(address in silent_host for address in asked) == 1


def test_a_series_of_requests_leaves_a_silent_node_and_keeps_to_the_next(silent_host):
    first, *rest = asked_in_turn(SOUND + silent_host, 20, Habit(silent_host[0]))
    assert first == silent_host[0]
    assert len(set(rest)) == 1
