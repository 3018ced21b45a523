"""An answer belongs to the request that it is given for."""

import fcntl
import hashlib
import io
import json
import os
import shutil
import struct
import subprocess
import time
import warnings
import zipfile
import zlib
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import pytest
import quimb
import quimb.tensor as qtn

import harrow
from harrow.network import as_network

from .support import eventually, request, run_command
from .test_care import kill

pytestmark = pytest.mark.instant_and_queued

CLOCK_AHEAD = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int failed = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 3600;
  return failed;
}
"""


def number(value):
    return [np.array([float(value)]), np.ones(1)], ["a", "a"], ""


def body_of(value):
    as_network(*number(value)).write(file := io.BytesIO())
    return file.getvalue()


def post(cluster, body, node=0, **headers):
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    headers["Authorization"] = f"Bearer {cluster.token}"

    def served():
        reply = request(cluster, "POST", "/v1/jobs", node, content=body, headers=headers)
        return reply.status_code not in (429, 503) and reply

    return eventually(served)


MATRIX = np.arange(1.0, 5.0).reshape(2, 2)
FIRST = {"arrays": [MATRIX, MATRIX], "inputs": ["ab", "bc"], "output": "ac"}


@pytest.mark.parametrize(
    "change",
    [
        {"arrays": [MATRIX, MATRIX + 1e-15]},
        {"arrays": [MATRIX, MATRIX.T]},
        {"inputs": ["ab", "cb"]},
        {"output": "ca"},
        {"tolerance": 1e-14},
        {"verify": True},
        {"name": "another"},
        {"whole_tensors": True},
    ],
    ids=lambda change: next(iter(change)),
)
def test_a_key_is_refused_for_another_request(client, change):
    key = hashlib.sha256(repr(change).encode()).hexdigest()
    job = client.submit(**FIRST, idempotency_key=key)
    with pytest.raises(harrow.Refused, match=f"belongs to job {job.id}"):
        client.submit(**FIRST | change, idempotency_key=key)
    job.delete()
    assert client.submit(**FIRST | change, idempotency_key=key).id != job.id


def test_a_key_is_refused_if_other_indices_are_to_be_judged_together(client):
    network = as_network([MATRIX, MATRIX], ["ab", "ab"], "a")
    job = client.submit(network, idempotency_key="joint")
    network.structure.joint = ("a",)
    with pytest.raises(harrow.Refused, match=f"belongs to job {job.id}"):
        client.submit(network, idempotency_key="joint")


def test_a_key_finds_its_job_though_labels_and_the_planners_options_differ(client):
    job = client.submit(**FIRST, idempotency_key="run again")
    again = FIRST | {"inputs": ["zy", "yx"], "output": "zx", "seed": 7}
    assert client.submit(**again, idempotency_key="run again").id == job.id


def test_a_key_finds_its_job_though_the_arrays_lie_otherwise_in_memory(client):
    def submit(array):
        return client.submit([array, np.array(2.0)], ["ab", ""], idempotency_key="layouts")

    array = np.arange(9.0).reshape(3, 3)
    assert submit(np.asfortranarray(array)).id == submit(array).id
    with pytest.raises(harrow.Refused, match="belongs to job"):
        submit(array.T)


def test_a_key_finds_its_job_though_the_files_have_other_orders(cluster):
    def submit(array):
        as_network([array, np.ones(3)], ["abc", "b"], "ac").write(file := io.BytesIO())
        return post(cluster, b"{}\n" + file.getvalue(), idempotency_key="orders of files")

    array = np.arange(3 * 3 * 700.0).reshape(3, 3, 700)
    assert submit(np.asfortranarray(array)).json()["id"] == submit(array).json()["id"]
    assert submit(array.swapaxes(0, 1)).status_code == 400
    assert submit(array.reshape(700, 3, 3).T).status_code == 400


def test_a_name_that_looks_like_an_id_finds_its_job(cluster, client):
    name = "j1700000000123456"
    job = client.submit(*number(1), name=name)
    assert client.job(name).id == job.id
    assert job.id in run_command("status", name, "--dir", cluster.directory, "--json").stdout
    # Once that job was deleted, its id would come to mean the other.
    with pytest.raises(harrow.Refused, match="form of a job's id"):
        client.submit(*number(1), name=job.id)


def test_expectations_give_each_of_their_jobs_a_key_of_its_own(client):
    state = qtn.MPS_rand_state(7, 3, seed=0)
    terms = {(site, site + 1): quimb.ham_heis(2) for site in range(6)}
    expected = harrow.expectations(state, terms).value
    counts = []
    for _ in range(2):
        found = harrow.expectations(
            state, terms, client, idempotency_key="bonds", name="keyed bonds"
        )
        np.testing.assert_allclose(found.value, expected, atol=1e-10)
        counts.append(len(client.jobs(name="keyed bonds")))
    assert counts[0] == counts[1] > 1


@pytest.mark.parametrize("late_call", ["created", "found"])
def test_a_late_attempt_does_not_bring_a_deleted_job_back(cluster, client, late_call):
    def attempt(call, node):
        return post(
            cluster, body_of(1), node, idempotency_key=late_call, harrow_call=late_call + call
        )

    id = attempt("created", 0).json()["id"]
    assert attempt("found", 1).json()["id"] == id
    client.job(id).delete()
    assert attempt(late_call, 2).status_code == 404
    assert attempt("new", 2).json()["id"] != id


def test_another_network_that_races_the_deletion_of_its_keys_job_is_not_taken_for_it(
    cluster, client
):
    def delete_after(job, seconds):
        time.sleep(seconds)
        job.delete()

    with ThreadPoolExecutor(1) as pool:
        for trial in range(30):
            key = f"raced {trial}"
            began = time.monotonic()
            first = post(cluster, body_of(1), idempotency_key=key)
            took = time.monotonic() - began
            old = client.job(first.json()["id"])
            old.result()
            deletion = pool.submit(delete_after, old, took * trial / 30)
            reply = post(cluster, body_of(2), idempotency_key=key, harrow_call=f"racing{trial}")
            deletion.result()
            assert reply.status_code in (200, 400), reply.text
            if reply.status_code == 200:
                assert client.job(reply.json()["id"]).result().value == 2


def test_the_client_marks_all_attempts_of_a_call_alike(client, monkeypatch):
    calls, send = [], client._connection.send_while_healthy

    def failing_once(method, address, path, **arguments):
        if method == "POST":
            calls.append(arguments["headers"]["Harrow-Call"])
            if len(calls) == 1:
                raise harrow.Unavailable("silent")
        return send(method, address, path, **arguments)

    monkeypatch.setattr(client._connection, "send_while_healthy", failing_once)
    for _ in range(2):
        client.submit(*number(1), idempotency_key="two calls")
    assert calls[0] == calls[1] != calls[-1]


@pytest.mark.skipif(not shutil.which("cc"), reason="a library that sets the clock must be built")
def test_a_name_means_the_job_submitted_last_whatever_the_clocks_say(tmp_path):
    library = tmp_path / "ahead.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compiler, input=CLOCK_AHEAD.encode(), check=True)
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        sound, ahead = cluster.layout["nodes"][0], cluster.layout["nodes"][5]
        kill(ahead)
        # On a busy machine its last thread may outlast the next node's patience.
        folder = os.open(ahead["data"], os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        os.close(folder)
        environment = os.environ | {"LD_PRELOAD": str(library)}
        subprocess.Popen(ahead["command"], env=environment, process_group=0)
        cluster.client(ahead["id"]).submit(*number(1), name="scan")
        last = cluster.client(sound["id"]).submit(*number(2), name="scan")
        assert cluster.client().job("scan").id == last.id
        assert last.id in run_command("status", "scan", "--dir", cluster.directory).stdout


def test_jobs_are_listed_page_by_page(cluster, client, monkeypatch):
    ids = [client.submit(*number(value), name="paged").id for value in range(3)]
    later = request(cluster, "GET", f"/v1/jobs?name=paged&paged=true&after={ids[0]}").json()
    assert [job["id"] for job in later["jobs"]] == ids[1:]

    send = client._connection.send

    def one_job_a_page(*words, **arguments):
        jobs = send(*words, **arguments).json()["jobs"]
        more = {"next": jobs[0]["id"]} if len(jobs) > 1 else {}
        return httpx.Response(200, json={"jobs": jobs[:1]} | more)

    monkeypatch.setattr(client._connection, "send", one_job_a_page)
    assert [job.id for job in client.jobs(name="paged")] == ids
    assert client.job("paged").id == ids[-1]


def test_of_two_entries_with_one_name_the_last_counts_as_in_numpy(tmp_path):
    path = tmp_path / "network.npz"
    path.write_bytes(body_of(1))
    for name, value in [("t1.npy", 3.0), ("t1.npy", 5.0), ("t0", 7.0)]:
        with warnings.catch_warnings(), zipfile.ZipFile(path, "a") as archive:
            warnings.simplefilter("ignore")
            with archive.open(name, "w") as entry:
                np.save(entry, np.array([value]))
        done = run_command("run", path, "--json")
        if name == "t0":
            assert done.returncode == 2 and "both as t0 and as t0.npy" in done.stderr
        else:
            summary = json.loads(done.stdout)
            assert np.ldexp(summary["mantissa"][0][0], summary["exp2"]) == value


@pytest.mark.parametrize("sizes", [(2, 2), (64, 2), (2, 64), (2**14, 2), (2**14, 2**14)])
@pytest.mark.parametrize("joined", [False, True], ids=["written twice", "concatenated"])
def test_of_two_archives_in_one_file_the_first_is_never_taken(sizes, joined, tmp_path):
    path = tmp_path / "network.npz"
    with open(path, "wb") as file:
        for value, size in enumerate(sizes, start=1):
            network = as_network([np.full(size, value / size)], ["a"], "")
            network.write(apart := io.BytesIO())
            file.write(apart.getvalue()) if joined else network.write(file)
    assert np.load(path)["t0"].sum() == 2
    done = run_command("run", path)
    assert done.stdout.startswith("2.0000") or "save the network to a new file" in done.stderr


@pytest.mark.parametrize(
    ("listed", "in_unicode"), [("t0.npy\0x", None), ("other.npy", "t0.npy"), ("t0.npy", "other")]
)
def test_an_entry_with_two_names_is_refused(listed, in_unicode, tmp_path):
    with open(path := tmp_path / "network.npz", "wb") as file:
        as_network([np.ones(1)], ["a"], "").write(file)
    entry = zipfile.ZipInfo()
    entry.filename = listed
    if in_unicode:
        field = struct.pack("<BI", 1, zlib.crc32(listed.encode())) + in_unicode.encode()
        entry.extra = struct.pack("<HH", 0x7075, len(field)) + field
    np.save(two := io.BytesIO(), np.full(1, 2.0))
    with warnings.catch_warnings(), zipfile.ZipFile(path, "a") as archive:
        warnings.simplefilter("ignore")  # Of the name that is there twice.
        archive.writestr(entry, two.getvalue())
    assert "has two names" in run_command("run", path).stderr


def test_one_archive_is_read_whatever_its_values_and_its_kind(tmp_path, monkeypatch):
    path = tmp_path / "network.npz"
    like_an_end = np.frombuffer((b"PK\x05\x06" + bytes(8) + b"\x40" + bytes(19)) * 4, np.uint8)
    structure = json.dumps({"inputs": [["a"]], "output": [], "size_dict": {"a": like_an_end.size}})
    for most_entries_without_zip64 in (1, zipfile.ZIP_FILECOUNT_LIMIT):
        monkeypatch.setattr(zipfile, "ZIP_FILECOUNT_LIMIT", most_entries_without_zip64)
        np.savez(path, network=structure, t0=like_an_end, **{"β and Δ": 1})
        for comment in (b"", b"a comment"):
            with zipfile.ZipFile(path, "a") as archive:
                archive.comment = comment
            assert float(run_command("run", path).stdout.split()[0]) == like_an_end.sum()


def test_a_key_may_be_any_printable_text(client):
    first = client.submit(*number(1), idempotency_key="β = 0.4")
    assert client.submit(*number(1), idempotency_key="β = 0.4").id == first.id
    with pytest.raises(harrow.Refused, match="key 'β = 0"):
        client.submit(*number(2), idempotency_key="β = 0.4")
    for key in ("scan 3 ", "scan\n3"):
        with pytest.raises(harrow.Refused, match="printable"):
            client.submit(*number(1), idempotency_key=key)
