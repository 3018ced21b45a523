"""Downloading a result through a node that has no room for it."""

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually, request
from .test_care import DISK, fill


@pytest.fixture(scope="module")
def download():
    """The cluster's addresses, and the reply of a node that was full before the job came."""
    with harrow.LocalCluster(5, memory="64MiB", disk=DISK) as cluster:
        fill(cluster.layout["nodes"][0])
        # A node trusts its last measurement of the disk for a while.
        eventually(
            lambda: "no room" in request(cluster, "POST", "/v1/jobs", content=bytes(1000)).text
        )
        vector = np.arange(1.0, 301.0)
        job = cluster.client("n1").submit([vector, vector], ["a", "b"], "ab")
        job.wait(PATIENCE_SECONDS, progress=False)
        assert job.status().state == "done"
        return cluster.addresses, request(cluster, "GET", f"/v1/jobs/{job.id}/result")


def test_a_node_without_room_names_the_nodes_that_hold_a_result(download):
    addresses, reply = download
    assert reply.status_code == 200 or any(address in reply.text for address in addresses[1:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it goes through the disk (N36)")
def test_a_node_without_room_serves_a_result(download):
    _, reply = download
    assert reply.status_code == 200
