"""What a new user does after installing the wheel. It runs where there is nothing but Python."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np

import harrow

assert os.geteuid() != 0 and not shutil.which("etcd") and not shutil.which("g++")

a, b = np.random.default_rng(0).normal(size=(2, 64, 64))
assert np.allclose(harrow.einsum("ab,bc", a, b), a @ b)
assert "libharrow.so" in Path("/proc/self/maps").read_text()  # Or it has run the program instead.
assert harrow.plan(["ab", "bc"], "ac", dict.fromkeys("abc", 64), nodes=8, memory="64MiB").flops
subprocess.run(["harrow", "limit", "--seconds", "0.1", "--cores", "2"], check=True)  # OpenBLAS.

with harrow.LocalCluster(nodes=6, memory="64MiB", tls=True) as cluster:
    client = cluster.client()
    assert np.allclose(harrow.einsum("ab,bc", a, b, client=client, gang_size=3), a @ b)
    os.kill(next(node.pid for node in client.nodes() if node.voter), signal.SIGKILL)
    assert np.allclose(harrow.einsum("ab,cb", a, b, client=client), a @ b.T)
print("all right")
