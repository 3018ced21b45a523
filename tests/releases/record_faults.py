"""Records a backup of wrong work: `python -m tests.releases.record_faults faults-7.tar.xz`.

Run it with the client and the program of format 7. The backup has a norm that ended with a wrong
number, and a job of samples of which some are done, wrongly.
"""

import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

import harrow
from harrow import command

from .record_norms import real_forms

SAMPLES = 20_000
COLD_SAMPLES = range(0, SAMPLES, 1000)
LOG_OF_COLD_SAMPLE = 80.0


def main() -> None:
    # One spin in three fields. In a cold sample, no double holds the ratio of the first's weights.
    fields = [np.exp(400 * field * np.array([1, -1])) for field in (1, -0.6, -0.6)]
    fields[0] = np.where(np.isin(range(SAMPLES), COLD_SAMPLES)[:, None], fields[0], 1)
    fields += [np.ones(2)] * 2000  # So that the job has several tasks.
    with (
        tempfile.TemporaryDirectory() as scratch,
        harrow.LocalCluster(5, "128MiB", max_flops=1e7, instant_flops=0) as cluster,
    ):
        client, folder = cluster.client(), Path(scratch) / "backup"
        client.submit(
            real_forms()["imaginary weight"], output=(), name="ended", gang_size=1
        ).result()
        job = client.submit_many(
            fields, ["s"] * len(fields), (), name="samples", whole_tensors=True
        )
        while job.status().slices_done == 0:
            time.sleep(0.01)
        command.run("backup", "--dir", cluster.directory, "--save-seconds=0", folder)
        assert not job.status().ended
        with tarfile.open(sys.argv[1], "w:xz", preset=9) as archive:
            archive.add(folder, "backup")


if __name__ == "__main__":
    main()
