"""A user's script whose job outlasts its first allocation. Each allocation runs it afresh."""

import os
import subprocess

import harrow

from ..support import assert_right, eventually, strip, submit

problem = strip(9, 160)
job = submit(harrow.connect(), problem, idempotency_key="long", verify=False)
steps = job.status().steps_done
print(f"found job {job.id} at step {steps}", flush=True)
if "WARNS_ITSELF" in os.environ:
    eventually(lambda: job.status().steps_done)
    subprocess.run(
        ["scancel", "--batch", "--signal", "USR1", os.environ["SLURM_JOB_ID"]], check=True
    )
assert_right(problem, job.result())
print("right")
