"""A compute thread spins on a node with large blocks, and no other member can tell."""

import harrow

from .faults.standstills import products
from .support import eventually, submit
from .test_hangs import (
    assert_resumes_without,
    gang_with_a_checkpoint,
    is_computing,
    logged,
    processor_seconds,
    spinning_thread,
)


def test_a_first_member_that_spins_in_a_large_block_is_left_within_the_minute():
    """A thousand times the predicted time of one of these blocks is over two minutes."""
    with harrow.LocalCluster(5, memory="2GiB", checkpoint_seconds=0.2) as cluster:
        client = cluster.client()
        job = submit(client, products(12, 12, 14, count=400), gang_size=2, verify=False)
        gang_with_a_checkpoint(client, job)
        first = eventually(lambda: job.status().gangs)[0].nodes[0]
        victim = next(node for node in client.nodes() if node.id == first)
        with spinning_thread(victim, "compute", is_computing) as thread:
            assert_resumes_without(job, victim, clock=lambda: processor_seconds(victim, thread))
            assert logged(cluster, f"node {victim.id}: its compute thread spins")
