"""A user's script, run by the batch job: one job, and another after a node has died."""

import os
import signal
import sys

import harrow

from ..support import solve, strip

client = harrow.connect()
nodes = client.nodes()
solve(client, strip(6, 20))
if len(nodes) > 5 and "--gently" not in sys.argv:
    os.kill(nodes[-1].pid, signal.SIGKILL)
    solve(client, strip(10, 14))
print(f"right on {len(nodes)} nodes of {len({node.host for node in nodes})} hosts")
