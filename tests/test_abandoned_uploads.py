"""The files of a submission that is never accepted do not stay."""

import shutil
from pathlib import Path

import pytest

import harrow

from .support import eventually, submit_endless_job


def test_the_files_of_a_submission_that_found_only_two_disks_are_collected() -> None:
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        folders = [Path(node["data"], "store", "blobs") for node in cluster.layout["nodes"]]
        for folder in folders[2:]:
            shutil.rmtree(folder, ignore_errors=True)
            folder.write_text("This is no folder, so it takes no file.")
        with pytest.raises(harrow.Unavailable):
            submit_endless_job(cluster.client(patience=1))
        assert folders[0].is_dir() and folders[1].is_dir()  # The first copy makes the folder.
        eventually(lambda: not any(any(folder.iterdir()) for folder in folders[:2]))
