"""The table of where a run's time goes: its sums, and the timesheets that it is made from."""

import time

import pytest

import harrow
from bench.time_table import NO_JOB, Hardware, TimedJob, time_table, uses_of_time
from bench.timesheets import Stint, read_timesheets

from .support import strip


def test_time_is_counted_only_up_to_the_mark():
    stints = [
        Stint("a", "linking", "j", 2, 0, began=0, seconds=1),
        Stint("a", "running", "j", 2, 0, began=1, seconds=8, sending=2, voting=4),
        Stint("b", "running", "j", 2, 1, began=6, seconds=8),
    ]
    assert +uses_of_time(stints, machines=3, until=5) == {
        "waiting: a gang starts": 1,
        "computing": 1,
        "sending: its messages have not all left": 1,
        "waiting: for the gang's votes": 2,
        NO_JOB: 10,
    }


def test_the_limit_is_the_longest_job_if_it_cannot_use_all_links():
    job = TimedJob("j", "long", 0, 1, 60, flops=1e12, bytes_sent=5e9, recoveries=0, most_nodes=25)
    text = time_table([job], {}, Hardware(100, flops=1e12, link_bytes=1e9), [])
    assert "the run took 3.0 times that** | 20.0 |" in text


def test_timesheets_account_for_what_a_job_cost():
    with harrow.LocalCluster(nodes=5, memory="64MiB", instant_flops=0) as cluster:
        client, started_at = cluster.client(), time.time()
        problem = strip(10, 12)
        job = client.submit(problem.arrays, problem.inputs, problem.output, gang_size=3)
        stats = job.result().stats
        sheets = read_timesheets(client.nodes(), cluster.token, started_at)
    stints = [stint for sheet in sheets.values() for stint in sheet]
    running = [stint for stint in stints if stint.activity == "running"]
    assert len(sheets) == 5 and {stint.job for stint in stints} == {job.id}
    assert {(stint.run, stint.members) for stint in running} == {(n, 3) for n in range(stats.runs)}
    assert sum(stint.bytes_sent for stint in running) >= 0.99 * stats.bytes_sent > 0
    assert sum(stint.sending + stint.awaiting_data + stint.voting for stint in running) > 0
    planning = [stint.seconds for stint in stints if stint.activity == "planning"]
    assert planning == [pytest.approx(stats.planning_seconds)]
