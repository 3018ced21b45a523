"""Whatever was confirmed to a client outlasts all five voters."""

import contextlib
import functools
import os
import shutil
import signal
import subprocess
from pathlib import Path

import httpx
import numpy as np
import pytest

import harrow
from harrow.command import find_program

from .faults.checker.safety import DOUBT_OF_LOGS
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    eventually,
    processes_naming,
    request,
    run_command,
    strip,
    submit,
    submit_endless_job,
)
from .test_care import DISK, fill, kill, logging, restart

VECTOR = np.arange(1.0, 41.0)


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=10, memory="64MiB") as cluster:
        yield cluster


def product(client: harrow.Client, output: str, **options) -> harrow.Job:
    return client.submit([VECTOR, VECTOR], ["a", "b"], output, **options)


def destroy(nodes: list[dict]) -> None:
    for node in nodes:
        kill(node)
    for node in nodes:
        eventually(lambda node=node: not processes_naming(Path(node["data"])))
        shutil.rmtree(node["data"])


def status_for(
    cluster: harrow.LocalCluster, token: str, path: str = "/v1/jobs", node: int = -1
) -> int | None:
    try:
        headers = {"Authorization": f"Bearer {token}"}
        return request(cluster, "GET", path, node=node, headers=headers).status_code
    except httpx.TransportError:
        return None


def recover(cluster: harrow.LocalCluster) -> subprocess.CompletedProcess:
    return run_command("recover", "--dir", cluster.directory, "--accept-the-risk")


def assert_salvaged(done: subprocess.CompletedProcess) -> None:
    """For want of logs, and for no other reason."""
    assert done.returncode == 1 and DOUBT_OF_LOGS.fullmatch(done.stderr), done.stderr


def is_marked(cluster: harrow.LocalCluster) -> bool:
    return "fault    recovery" in run_command("doctor", "--dir", cluster.directory).stdout


def test_recover_rebuilds_all_that_was_confirmed_after_the_five_voters_are_destroyed(cluster):
    client = cluster.client()
    alice, bob = client.issue_token("alice"), client.issue_token("bob")
    scalar, tensor = product(client, "", idempotency_key="once"), product(client, "ab")
    deleted = product(client, "ab")
    for job in scalar, tensor, deleted:
        job.result(PATIENCE_SECONDS)
    path = f"/v1/jobs/{scalar.id}"
    before = request(cluster, "GET", path).json()
    cancelled, problem = submit_endless_job(client), strip(8, 40)
    client.set_quota("alice", jobs=3)
    client.set_quota("alice", jobs=7)
    client.revoke_token(bob.id)
    deleted.delete()
    cancelled.cancel()
    unfinished = submit(client, problem)
    destroy([node for node in cluster.layout["nodes"] if node["voter"]])

    asked = run_command("recover", "--dir", cluster.directory)
    assert asked.returncode == 2 and "No log is left" in asked.stdout
    assert_salvaged(recover(cluster))
    assert logging(cluster, "restored from the disks of 5 nodes")

    assert request(cluster, "GET", path, node=-1).json() == before
    assert status_for(cluster, cluster.token, f"/v1/jobs/{deleted.id}") == 404
    assert (status_for(cluster, alice.token), status_for(cluster, bob.token)) == (200, 401)
    assert request(cluster, "GET", "/v1/quotas/alice", node=-1).json()["jobs"] == 7
    assert cancelled.status().state == "cancelled"
    assert scalar.result(PATIENCE_SECONDS).value == VECTOR.sum() ** 2
    np.testing.assert_array_equal(tensor.result(PATIENCE_SECONDS).value, np.outer(VECTOR, VECTOR))
    assert_right(problem, unfinished.result(PATIENCE_SECONDS))
    assert product(client, "", idempotency_key="once").id == scalar.id
    newest = product(client, "")
    assert newest.id > unfinished.id
    assert client.job(newest.id).result(PATIENCE_SECONDS).value == VECTOR.sum() ** 2
    with pytest.raises(harrow.Refused, match="the form of a job's id"):
        product(client, "ab", name=newest.id)


def test_a_revocation_or_a_quota_is_not_shown_until_it_is_archived(cluster):
    def block(folder: Path) -> bool:
        """With a file in its place, the node takes no upload. The node may remake it first."""
        shutil.rmtree(folder, ignore_errors=True)
        folder.touch()
        return folder.is_file()

    token, nodes = cluster.client().issue_token("alice"), cluster.layout["nodes"]
    eventually(lambda: logging(cluster, "on 2 of 5 other nodes"))
    voter = next(i for i, node in enumerate(nodes) if node["voter"])
    ask = functools.partial(request, cluster, node=voter)
    scratches = [Path(node["data"], "store", "scratch") for node in nodes if not node["voter"]]
    for scratch in scratches:
        eventually(functools.partial(block, scratch))
    assert ask("DELETE", f"/v1/tokens/{token.id}").status_code == 503
    assert ask("PUT", "/v1/quotas/alice?jobs=7").status_code == 503
    assert ask("GET", "/v1/tokens").status_code == 503
    assert ask("GET", "/v1/quotas/alice").status_code == 503
    assert ask("GET", "/v1/tokens?user=bob").status_code == 200
    for scratch in scratches:
        scratch.unlink()
    eventually(lambda: ask("GET", "/v1/tokens").status_code == 200)
    eventually(lambda: ask("GET", "/v1/quotas/alice").json().get("jobs") == 7)


def test_voters_that_are_all_restored_from_backups_get_the_rest_from_the_others(cluster, tmp_path):
    client, nodes = cluster.client(), cluster.layout["nodes"]
    voters = [node for node in nodes if node["voter"]]
    revoked, deleted = client.issue_token("bob"), product(client, "")
    deleted.result(PATIENCE_SECONDS)

    def cut_power() -> None:
        for node in nodes:
            kill(node)
        eventually(lambda: not processes_naming(cluster.directory / "nodes"))

    cut_power()
    for node in voters:
        shutil.copytree(node["data"], tmp_path / node["id"])
        (tmp_path / node["id"] / "ledger" / "birthmark").unlink()  # As with a block snapshot.
    for node in nodes:
        restart(node)
    later = product(client, "")
    later.result(PATIENCE_SECONDS)
    client.revoke_token(revoked.id)
    deleted.delete()
    accepted = submit_endless_job(client)
    cut_power()
    inputs = list(cluster.directory.glob(f"nodes/*/data/store/blobs/{accepted.id}/*"))
    inputs = [file for file in inputs if not any(file.is_relative_to(v["data"]) for v in voters)]
    for node in voters:
        shutil.rmtree(node["data"])
        shutil.move(tmp_path / node["id"], node["data"])
    # A later roster would give the backups away, and have the ledger wait for `harrow recover`.
    for node in nodes:
        if not node["voter"]:
            shutil.copy(Path(voters[0]["data"], "ledger", "roster"), Path(node["data"], "ledger"))
    for node in nodes:
        restart(node)

    eventually(lambda: status_for(cluster, cluster.token, f"/v1/jobs/{later.id}") == 200)
    eventually(lambda: status_for(cluster, cluster.token, f"/v1/jobs/{deleted.id}") == 404)
    eventually(lambda: status_for(cluster, revoked.token) == 401)
    assert later.result(PATIENCE_SECONDS).value == VECTOR.sum() ** 2
    assert inputs and all(map(Path.exists, inputs))


def archive_sizes(node: dict) -> list[int]:
    sizes = []
    for file in Path(node["data"], "store", "archive").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(file.stat().st_size)
    return sizes


def test_the_archive_keeps_to_full_disks_off_the_voters_and_its_loss_is_not_hidden():
    with harrow.LocalCluster(nodes=8, memory="64MiB", disk=DISK, instant_flops=1e9) as cluster:
        voters, others = split_by_vote(cluster)
        for node in others:
            fill(node)
        client, vector = cluster.client(), VECTOR[:15]
        for shift in range(12):  # Each result is small enough for the archive itself.
            client.submit([vector + shift, vector], ["a", "b"], "ab").result(PATIENCE_SECONDS)
        for node in others:
            eventually(lambda node=node: max(archive_sizes(node), default=0) > 16 << 10)

        destroy(voters)
        for node in others:
            shutil.rmtree(Path(node["data"], "store", "archive"))
        assert_salvaged(recover(cluster))
        eventually(lambda: is_marked(cluster))


def test_the_mark_of_a_salvage_outlasts_changes_and_recoveries_until_it_is_cleared(tmp_path):
    with harrow.LocalCluster(nodes=8, memory="64MiB") as cluster:
        client, nodes = cluster.client(), cluster.layout["nodes"]
        access = "--dir", cluster.directory
        close = functools.partial(run_command, "backup", tmp_path, "--close", *access)
        first = product(client, "")
        first.result(PATIENCE_SECONDS)
        voters = split_by_vote(cluster)[0]
        destroy(voters)
        for node in voters:
            restart({**node, "command": [*node["command"], "--rejoin"]})
        assert_salvaged(recover(cluster))
        token = client.issue_token("ada")
        client.revoke_token(token.id)

        # This one reads three logs, which cannot bring back what the first has missed.
        eventually(lambda: sum(node.voter for node in client.nodes()) == 5)
        voting = {node.id for node in client.nodes() if node.voter}
        for node in nodes:
            kill(node)
        eventually(lambda: not processes_naming(cluster.directory / "nodes"))
        off = [node for node in nodes[:-1] if node["id"] in voting][:2]
        assert_salvaged(recover_from(cluster, [node for node in nodes if node not in off]))
        eventually(lambda: status_for(cluster, token.token) == 401)
        assert first.result(PATIENCE_SECONDS).value == VECTOR.sum() ** 2

        done = close()
        assert done.returncode == 1 and "--accept-the-loss" in done.stderr
        assert is_marked(cluster)
        cleared = run_command("recover", *access, "--accept-the-loss")
        assert cleared.returncode == 0 and "The mark is cleared" in cleared.stdout
        assert close().returncode == 0 and not is_marked(cluster)


def test_the_mark_is_made_though_recover_is_killed_as_soon_as_the_ledger_starts(cluster):
    cluster.client().issue_token("alice")
    destroy(split_by_vote(cluster)[0])
    command = [find_program(), "recover", "--dir", cluster.directory, "--accept-the-risk"]
    others = [Path(node["log"]) for node in split_by_vote(cluster)[1]]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as running:
        eventually(lambda: any("started etcd" in log.read_text() for log in others))
        running.kill()
    eventually(lambda: is_marked(cluster))


def test_recover_is_not_refused_just_after_three_voters_have_died(cluster):
    cluster.client().issue_token("alice")
    destroy(split_by_vote(cluster)[0][:3])
    assert "add --accept-the-risk" in run_command("recover", "--dir", cluster.directory).stderr


def test_inputs_and_results_outlast_the_voters_though_no_other_disk_has_room_in_its_budget():
    with harrow.LocalCluster(nodes=10, memory="64MiB", disk=DISK) as cluster:
        voters, others = split_by_vote(cluster)
        for node in others:
            fill(node)
            place = cluster.layout["nodes"].index(node)
            upload = functools.partial(request, cluster, "POST", "/v1/jobs", node=place)
            eventually(lambda upload=upload: "no room" in upload(content=bytes(100_000)).text)
        client = harrow.connect([node["address"] for node in voters], cluster.token)
        large = product(client, "ab")
        large.result(PATIENCE_SECONDS)
        unfinished = submit_endless_job(client)

        holders = [node for node in others if Path(node["data"], "store/ending", large.id).exists()]
        assert holders
        drain = f"/v1/nodes/{holders[0]['id']}/drain"
        eventually(lambda: request(cluster, "POST", drain).json().get("safe_to_stop"))
        shutil.rmtree(Path(holders[0]["data"], "store", "blobs"))

        destroy(voters)
        assert_salvaged(recover(cluster))
        assert status_for(cluster, cluster.token, f"/v1/jobs/{unfinished.id}") == 200
        result = cluster.client().job(large.id).result(PATIENCE_SECONDS)
        np.testing.assert_array_equal(result.value, np.outer(VECTOR, VECTOR))


def split_by_vote(cluster: harrow.LocalCluster) -> tuple[list[dict], list[dict]]:
    voters = [node for node in cluster.layout["nodes"] if node["voter"]]
    return voters, [node for node in cluster.layout["nodes"] if node not in voters]


def lose(client: harrow.Client, nodes: list[dict]) -> None:
    for node in nodes:
        os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGSTOP)  # So all go at once.
    for node in nodes:
        kill(node)
    ids = {node["id"] for node in nodes}
    eventually(lambda: not any(node.alive and node.id in ids for node in client.nodes()))


def recover_from(cluster: harrow.LocalCluster, nodes: list[dict]) -> subprocess.CompletedProcess:
    for node in nodes:
        restart(node)
        place = cluster.layout["nodes"].index(node)
        eventually(lambda place=place: status_for(cluster, cluster.token, node=place))
    return recover(cluster)


def test_voters_that_lose_all_other_nodes_at_once_confirm_nothing_that_recover_would_forget():
    with harrow.LocalCluster(nodes=8, memory="64MiB") as cluster:
        voters, others = split_by_vote(cluster)
        client = cluster.client()
        token = client.issue_token("ada")
        lose(client, others)

        def refusal() -> str:
            reply = request(cluster, "DELETE", f"/v1/tokens/{token.id}")
            assert reply.status_code == 503
            return reply.text

        eventually(lambda: "failed at once" in refusal())
        destroy(voters)
        assert_salvaged(recover_from(cluster, others))


def test_recover_does_not_vouch_for_what_was_confirmed_after_a_node_was_retired_while_it_was_off():
    with harrow.LocalCluster(nodes=8, memory="64MiB") as cluster:
        voters, others = split_by_vote(cluster)
        client = cluster.client()
        early = client.issue_token("ada")
        lose(client, others)
        eventually(
            lambda: request(cluster, "POST", f"/v1/nodes/{others[0]['id']}/drain").is_success
        )
        client.issue_token("bob")
        destroy(voters)
        assert_salvaged(recover_from(cluster, others))
        assert status_for(cluster, early.token) == 200


@pytest.mark.parametrize("names_all", [False, True])
def test_recover_finds_the_nodes_of_a_young_cluster_and_can_do_without_two(names_all, tmp_path):
    with harrow.LocalCluster(nodes=18, memory="64MiB") as cluster:
        voters, others = split_by_vote(cluster)
        eventually(lambda: logging(cluster, "each change is on 3 of 13 other nodes"))
        tokens = [cluster.client().issue_token(f"user{number}") for number in range(20)]
        destroy([*voters, *others[:2]])
        command = others[-1]["command"]
        access = ["--secret-file", command[command.index("--secret-file") + 1]]
        if names_all:
            hosts = tmp_path / "hosts"
            hosts.write_text("".join(f"{node['address']}  # {node['id']}\n" for node in others))
            access += ["--hosts", hosts]
        else:
            access += ["--address", others[-1]["address"]]
        done = run_command("recover", *access, "--accept-the-risk")
        assert_salvaged(done)
        assert not names_all or "11 nodes answer" in done.stdout
        assert logging(cluster, "restored from the disks of 11 nodes")
        for token in tokens:
            eventually(lambda token=token: status_for(cluster, token.token) != 503)
            assert status_for(cluster, token.token) == 200


def test_voters_go_on_alone_after_a_drain_and_recover_names_the_files_that_went_with_them():
    with harrow.LocalCluster(nodes=8, memory="64MiB") as cluster:
        voters, others = split_by_vote(cluster)
        client = cluster.client()
        large = product(client, "ab")
        large.result(PATIENCE_SECONDS)
        drain = f"/v1/nodes/{others[0]['id']}/drain"
        eventually(lambda: request(cluster, "POST", drain).json().get("safe_to_stop"))
        lose(client, others)
        product(client, "").result(PATIENCE_SECONDS)
        destroy(voters)
        for node in others:  # As if they had had no room for it.
            shutil.rmtree(Path(node["data"], "store", "blobs", large.id), ignore_errors=True)
        done = recover_from(cluster, others)
        assert done.returncode == 1 and "fewer than three of the last voters' logs" in done.stderr
        assert f"the result or the inputs of 1 job: {large.id}" in done.stderr


def test_a_job_whose_end_cannot_be_archived_is_freed_by_its_deletion():
    with harrow.LocalCluster(nodes=5, memory="64MiB", instant_flops=1e9) as cluster:
        job = submit_endless_job(cluster.client())
        for node in cluster.layout["nodes"]:
            folder = Path(node["data"], "store", "archive")
            while not folder.is_file():  # The node may make it again in between.
                shutil.rmtree(folder, ignore_errors=True)
                folder.touch()
        with pytest.raises(harrow.Unavailable):
            product(harrow.connect(cluster.addresses, cluster.token, patience=1), "")
        assert [status.id for status in cluster.client().jobs()] == [job.id]
        assert request(cluster, "POST", f"/v1/jobs/{job.id}/cancel").status_code == 503
        assert request(cluster, "DELETE", f"/v1/jobs/{job.id}").status_code == 503
        files = [Path(node["data"], "store", "blobs", job.id) for node in cluster.layout["nodes"]]
        eventually(lambda: not any(map(Path.exists, files)))
