"""Too many of the ledger's disks are gone. Only the operator may start a ledger again."""

import contextlib
import shutil
from pathlib import Path

import httpx
import pytest

import harrow

from .networks import random_network
from .support import PATIENCE_SECONDS, assert_right, eventually, request, run_command, submit
from .test_archive import assert_salvaged
from .test_first_voters import command_of, cut_power, running

NODES = 5


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=NODES, memory="64MiB") as cluster:
        yield cluster


def restarted(cluster: harrow.LocalCluster, lost_ledgers: int) -> contextlib.AbstractContextManager:
    cut_power(cluster)
    nodes = cluster.layout["nodes"]
    for node in nodes[:lost_ledgers]:
        shutil.rmtree(Path(node["data"], "ledger"))
    return running([[*command_of(node, cluster.addresses, False), "--rejoin"] for node in nodes])


def all_refuse(cluster: harrow.LocalCluster, reason: str, nodes: int = NODES) -> bool:
    try:
        replies = [request(cluster, "GET", "/v1/jobs", node) for node in range(nodes)]
    except httpx.TransportError:
        return False
    assert {reply.status_code for reply in replies} == {503}
    return all(reason in reply.text for reply in replies)


def test_recover_starts_nothing_without_consent_and_with_it_brings_a_result_back(cluster):
    problem = random_network(0)
    job = submit(cluster.client(), problem)
    job.result(PATIENCE_SECONDS)
    for node in range(NODES):
        eventually(lambda node=node: request(cluster, "GET", f"/v1/jobs/{job.id}", node).is_success)
    recover = ("recover", "--dir", Path(cluster.layout["token_file"]).parent)
    with restarted(cluster, lost_ledgers=3):
        eventually(lambda: all_refuse(cluster, "recover"))
        asked = run_command(*recover)
        assert asked.returncode == 2 and "--accept-the-risk" in asked.stderr
        eventually(lambda: all_refuse(cluster, "recover"))

        assert_salvaged(run_command(*recover, "--accept-the-risk"))
        assert_right(problem, job.result(PATIENCE_SECONDS))


def test_a_recovered_ledger_is_read_but_confirms_no_change_until_it_has_four_voters(cluster):
    problem, client = random_network(0), cluster.client()
    job = submit(client, problem)
    job.result(PATIENCE_SECONDS)
    token, revoked = client.issue_token("alice"), client.issue_token("bob")
    client.revoke_token(revoked.id)
    cut_power(cluster)
    commands = [command_of(node, cluster.addresses, True) for node in cluster.layout["nodes"]]
    recover = ("recover", "--dir", Path(cluster.layout["token_file"]).parent, "--accept-the-risk")
    changes = [
        ("DELETE", f"/v1/tokens/{token.id}"),
        ("DELETE", f"/v1/tokens/{revoked.id}"),
        ("DELETE", f"/v1/jobs/{job.id}"),
    ]

    def is_turned_away(method: str, path: str) -> bool:
        reply = request(cluster, method, path)
        assert reply.status_code == 503
        return "has only 3 of its 5 voters" in reply.text

    # Any three disks hold every write between them.
    with running(commands[:3]):
        eventually(lambda: all_refuse(cluster, "recover", nodes=3))
        assert run_command(*recover).returncode == 0
        for change in changes:
            eventually(lambda change=change: is_turned_away(*change))
        assert_right(problem, job.result(PATIENCE_SECONDS))
        with running(commands[3:4]):
            for change in changes:
                eventually(lambda change=change: request(cluster, *change).is_success)


def test_five_empty_voters_that_rejoin_found_no_ledger(cluster):
    with restarted(cluster, lost_ledgers=NODES):
        eventually(lambda: all_refuse(cluster, "first voters are empty"))
