"""A name, an id or a key gives the answer that the call gave, or says why it cannot."""

import hashlib
import json
import uuid

import cotengra
import jax
import numpy as np
import pytest

import harrow
from harrow.network import as_network, in_doubles_only

from . import calls
from .support import PATIENCE_SECONDS, request, run_command
from .test_down import down


def summary_of(cluster, job):
    return request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]


@pytest.mark.parametrize("kind", calls.CALLS)
def test_every_kind_of_call_is_picked_up_whole_or_refused(cluster, client, kind):
    name = f"picking up {kind}"
    calls.assert_picked_up(cluster, kind, name, calls.make(client, kind, name))


@pytest.mark.parametrize("kind", calls.OF_ONE_READING)
def test_the_name_of_a_single_reading_gives_its_number(cluster, client, kind):
    answer = calls.OF_ONE_READING[kind](client=client, name=(name := uuid.uuid4().hex))
    assert answer.shape == (1,) and calls.is_same(client.job(name).result(), answer[0])
    [job] = client.jobs(name=name)
    assert calls.is_same(client.job(job.id).result(), answer[0])
    printed = json.loads(run_command("result", name, "--json", "--dir", cluster.directory).stdout)
    for summary in printed, summary_of(cluster, job):
        if summary["number"]:
            assert calls.is_same(complex(*summary["number"]) * 2.0 ** summary["exp2"], answer[0])
    found = np.array(printed["mantissa"]) @ [1, 1j] * 2.0 ** np.array(printed["exp2"])
    assert calls.is_same(found.reshape(()), answer[0])


def test_a_single_reading_takes_a_tree_for_its_sweeps_network():
    shape = calls.row().sweep(calls.ENDS, calls.ENDS, [4]).network.structure
    tree = cotengra.array_contract_tree(shape.inputs, (), shape.sizes, canonicalize=False)
    powers = calls.OF_ONE_READING["powers of one length"]
    assert calls.is_same(powers(optimize=tree), powers())


@pytest.mark.parametrize(
    "around",
    [jax.jit, jax.grad, lambda trace: lambda one: jax.vmap(trace)(one[None])],
    ids=["compiled", "a gradient", "mapped twice"],
)
def test_each_entry_of_a_mapped_call_is_a_part(client, around):
    name = uuid.uuid4().hex
    answer = calls.mapped_in_jax(around, client=client, name=name, idempotency_key=name)
    assert calls.is_same(answer, calls.mapped_in_jax(around))
    assert [job.part for job in client.jobs(name=name)] == [True, True]  # Two entries are equal.
    with pytest.raises(harrow.Refused, match="only parts"):
        client.job(name)


@pytest.mark.instant_and_queued
@pytest.mark.parametrize(
    ("kind", "parts"),
    [
        ("batch, restored", [False, True]),
        ("batch, all lost", [False, False]),
        ("einsum, recounted", [False, True, True]),
        ("jax, with a gradient", [False, True]),
        ("logarithm", [True]),
    ],
)
def test_parts_are_marked_also_without_a_name(cluster, client, kind, parts):
    owner = uuid.uuid4().hex
    calls.CALLS[kind](client=client, owner=owner)
    jobs = client.jobs(owner=owner)
    assert [job.part for job in jobs] == parts
    for job in filter(lambda one: one.part, jobs):
        assert summary_of(cluster, job)["number"] is None
        assert "only a part" in run_command("result", job.id, "--dir", cluster.directory).stderr


def test_ctrl_c_in_a_second_job_gives_the_key_that_finds_both(client, monkeypatch, capsys):
    owner, result = uuid.uuid4().hex, harrow.Job.result

    def interrupted(job, *arguments, **options):
        if job.status().part:
            raise KeyboardInterrupt
        return result(job, *arguments, **options)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(harrow.Job, "result", interrupted)
        calls.CALLS["samples, restored"](client=client, owner=owner)
    _, key, _ = capsys.readouterr().err.partition("idempotency_key=")[2].split("'")
    results = calls.CALLS["samples, restored"](client=client, owner=owner, idempotency_key=key)
    assert not results.inexact.any() and len(client.jobs(owner=owner)) == 2


@pytest.mark.instant_and_queued
@pytest.mark.parametrize(
    ("call", "kind", "has_number"),
    [
        ("number", "value", True),
        ("tensor", "value", False),
        ("environments", "environments", True),
        ("samples", "samples", False),
        ("powers", "readings", False),
        ("evolve", "means", False),
        ("eigenvalues", "eigenvalues", False),
    ],
)
def test_a_result_says_its_kind_and_has_no_number_but_its_answer(
    cluster, client, call, kind, has_number
):
    calls.make(client, call, name := uuid.uuid4().hex)
    summary = summary_of(cluster, client.job(name))
    assert (summary["kind"], summary["number"] is not None) == (kind, has_number)


@pytest.mark.instant_and_queued
def test_a_key_gives_no_job_that_may_go_wide_for_a_network_that_must_not(client):
    network, key = as_network([one[2] for one in calls.LOSSY], calls.RING, ()), uuid.uuid4().hex
    assert client.submit(network, idempotency_key=key).result(PATIENCE_SECONDS).precision == "wide"
    with pytest.raises(harrow.Refused, match="idempotency key"):
        client.submit(in_doubles_only(network), idempotency_key=key)


def test_submit_and_contract_find_each_others_batch_by_its_key(client):
    batch, keys = (calls.ROWS, ["bi", "bi"], "b"), {"owner": uuid.uuid4().hex}
    submitted = client.submit(*batch, idempotency_key="first", **keys).result(PATIENCE_SECONDS)
    found = harrow.contract(*batch, client=client, idempotency_key="first", **keys)
    assert calls.is_same(found, submitted) and len(client.jobs(**keys)) == 1
    harrow.contract(*batch, client=client, idempotency_key="second", **keys)
    assert client.submit(*batch, idempotency_key="second", **keys).id == client.jobs(**keys)[1].id


def test_a_python_client_of_format_8_is_told_to_upgrade(cluster, tmp_path):
    with open(tmp_path / "network.npz", "wb") as file:
        as_network([np.ones(2)], ["i"], ()).write(file)
    body = (tmp_path / "network.npz").read_bytes()

    def submit(*names, **headers):
        headers |= dict.fromkeys(names, uuid.uuid4().hex)
        headers |= {"Authorization": f"Bearer {cluster.token}"}
        headers |= {"Harrow-SHA256": hashlib.sha256(body).hexdigest()}
        return request(cluster, "POST", "/v1/jobs", content=body, headers=headers)

    of_python = "harrow-request-id", "Harrow-Call", "Idempotency-Key"
    refusal = submit(*of_python)
    assert refusal.status_code == 400 and "too old" in refusal.json()["error"]
    assert submit(*of_python, **{"User-Agent": "harrow-python"}).is_success  # That of format 9.
    assert submit("Harrow-Request-Id").is_success


@pytest.mark.instant_and_queued
@pytest.mark.parametrize("names", [(), ("Harrow-Request-Id", "Harrow-Call", "Idempotency-Key")])
@pytest.mark.parametrize("spelt", [str, str.lower])
def test_a_users_own_submission_over_http_goes_wide(cluster, client, tmp_path, names, spelt):
    with open(tmp_path / "network.npz", "wb") as file:
        as_network([one[2] for one in calls.LOSSY], calls.RING, ()).write(file)
    body = (tmp_path / "network.npz").read_bytes()
    headers = {name: uuid.uuid4().hex for name in names}
    headers |= {"Harrow-SHA256": hashlib.sha256(body).hexdigest()}
    headers = {spelt(name): value for name, value in headers.items()}
    headers |= {"Authorization": f"Bearer {cluster.token}"}
    reply = request(cluster, "POST", "/v1/jobs", content=body, headers=headers).raise_for_status()
    assert client.job(reply.json()["id"]).result(PATIENCE_SECONDS).precision == "wide"


def test_a_wide_result_counts_as_fetched_only_with_its_low_parts(tmp_path):
    with harrow.LocalCluster(memory="64MiB") as cluster:
        rounded, whole = (
            cluster.client().submit([np.ones((2, 300)) / 3], ["ij"], "j", precision="wide")
            for _ in range(2)
        )
        command, high, low = ("result", "--dir", cluster.directory), tmp_path / "a", tmp_path / "b"
        run_command(*command, rounded.id, "--out", high).check_returncode()
        saving = "--out-mantissa", high, "--out-low-parts", low
        run_command(*command, whole.id, *saving).check_returncode()
        assert f"1 unfetched result ({rounded.id})" in down(cluster)
