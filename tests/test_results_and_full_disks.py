"""Downloading a result through a node that has no room for it."""

import hashlib

import httpx
import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually, https_client, request
from .test_care import DISK, blobs_of, fill, good_copies

# So long that most of it is still on its holders' disks while the client has read only a little.
VECTOR = np.arange(1.0, 1501.0)


@pytest.fixture(scope="module")
def cluster():
    """Its first node is full."""
    with harrow.LocalCluster(5, memory="128MiB", disk=DISK) as cluster:
        fill(cluster.layout["nodes"][0])
        # A node trusts its last measurement of the disk for a while.
        eventually(
            lambda: "no room" in request(cluster, "POST", "/v1/jobs", content=bytes(1000)).text
        )
        yield cluster


@pytest.fixture
def job(cluster):
    job = cluster.client("n1").submit([VECTOR, VECTOR], ["a", "b"], "ab")
    job.wait(PATIENCE_SECONDS, progress=False)
    return job


def digest_of(cluster: harrow.LocalCluster, job: harrow.Job) -> str:
    return request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]["sha256"]


def test_a_node_without_room_serves_a_result(cluster, job):
    reply = request(cluster, "GET", f"/v1/jobs/{job.id}/result")
    assert reply.status_code == 200
    assert hashlib.sha256(reply.content).hexdigest() == digest_of(cluster, job)
    assert not blobs_of(cluster.layout["nodes"][0])


def test_it_never_arrives_whole_if_it_is_damaged_on_its_way(cluster, job):
    copies = [
        file for _, file in good_copies(cluster, digest_of(cluster, job)) if job.id in str(file)
    ]
    headers = {"Authorization": f"Bearer {cluster.token}"}
    with (
        https_client(cluster) as https,
        https.stream("GET", f"/v1/jobs/{job.id}/result", headers=headers) as reply,
    ):
        assert reply.status_code == 200
        for copy in copies:
            with copy.open("r+b") as file:
                file.seek(-100, 2)
                file.write(b"rot")
        with pytest.raises(httpx.TransportError):
            reply.read()
