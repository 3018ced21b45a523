"""The heavy night: its shapes, the measure of links that gives its limit, and its judge."""

import hashlib
import socket
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from bench.figures import Limit
from bench.links import received_rate
from bench.statuses import histories_of, reversals, standstills, summary
from bench.time_report import hardware_of
from bench.workloads.heavy import full_size_night, heavy_night, large_night
from bench.workloads.physical.wide import WIDE_SHAPES


def test_the_heavy_nights_are_frozen():
    forms = [(narrower, physical) for narrower in (False, True) for physical in (False, True)]
    nights = [*(heavy_night(0, 1, *form) for form in forms), large_night(1), full_size_night(0, 1)]
    assert hashlib.sha256(repr(nights).encode()).hexdigest()[:16] == "5838a11d4cbb7b6f"


def test_the_physical_states_are_about_eight_times_a_node():
    for name, (shape, _) in WIDE_SHAPES.items():
        assert 7.9 < 16 * shape.cost().largest / 2**29 <= 16, name


def test_the_full_size_has_48_different_jobs_of_uneven_owners():
    recipes = full_size_night(3, 1).recipes
    assert len({recipe.name for recipe in recipes}) == len(recipes) == 48
    assert sorted(Counter(recipe.owner for recipe in recipes).values())[-4:] == [1, 5, 9, 14]


def test_a_given_rate_of_links_takes_the_place_of_the_probe():
    rates = {"network_bytes_per_node": 80e6, "flops_per_core": 1e10}
    nodes = [SimpleNamespace(host=host, threads=2, rates=rates) for host in "abc"]
    assert hardware_of(nodes, Limit(1), None).link_bytes == 240e6
    assert hardware_of(nodes, Limit(1), 200e6).link_bytes == 600e6


def test_links_are_measured_by_what_arrives(monkeypatch):
    """The peer sends a known amount and reads nothing. The count ends once all has been read."""

    def until_read(moment):
        if moment > time.time():
            link.sendall(bytes(6000))
            link.shutdown(socket.SHUT_WR)
            assert link.recv(1) == b""

    monkeypatch.setattr("bench.links._sleep_until", until_read)
    with (
        socket.create_server(("127.0.0.1", 0)) as own,
        socket.create_server(("127.0.0.1", 0)) as peer,
        socket.create_connection(own.getsockname()) as link,
    ):
        assert received_rate(own, [peer.getsockname()], time.time() - 2, 1, 3000) == 2


def history(*moments):
    """Each moment is the seconds, the state, the steps done and the gang's step."""

    def line(at, state, done, step):
        gangs = [] if step is None else [{"epoch": 1, "current_step": step, "nodes": ["a", "b"]}]
        job = {"id": "j", "name": "job", "submitted_at": 0, "state": state, "reason": "why"}
        job |= {"slices_done": 0, "steps_done": done, "fraction_done": 0, "gangs": gangs}
        return {"asked": at, "answered": at, "jobs": [job | {"plan": {"min_nodes": 2}}]}

    [only] = histories_of([line(*moment) for moment in moments])
    return only


def test_waiting_in_the_queue_or_repeating_lost_steps_is_no_fault():
    queued = [(0, "queued", 0, None), (100, "queued", 0, None)]
    running = [(101, "running", 9, 1), (150, "running", 9, 2), (200, "running", 9, 3)]
    record = history(*queued, *running, (201, "done", 10, None), (300, "done", 10, None))
    assert not [*reversals(record), *standstills(record)]
    assert summary(record).endswith("needs 2, 1 gangs [2]")


@pytest.mark.parametrize("last", [(70, "running", 2, 2), (70, "paused", 1, None)])
def test_a_standstill_is_found_whether_or_not_it_ends(last):
    record = history((0, "running", 0, 0), (1, "running", 1, 1), (9, "paused", 1, None), last)
    assert list(standstills(record)) == ["     1 s job: STOOD STILL for 69 s: ['paused: why']"]


def test_progress_that_goes_back_is_found():
    [found] = reversals(history((0, "running", 5, 5), (1, "running", 4, 5)))
    assert "steps_done WENT BACK from 5 to 4" in found
