"""`harrow down` removes no work that nobody has, unless it is told to."""

import json
import shutil
from pathlib import Path

import numpy as np

import harrow

from .support import (
    PATIENCE_SECONDS,
    eventually,
    processes_naming,
    request,
    run_command,
    submit_endless_job,
)
from .test_archive import product


def down(cluster: harrow.LocalCluster, *flags: str) -> str:
    done = run_command("down", "--dir", cluster.directory, *flags)
    assert done.returncode == 0, done.stderr
    assert not processes_naming(cluster.directory)
    return done.stdout


def test_down_keeps_unfinished_jobs_and_unfetched_results_and_nothing_else(tmp_path):
    cluster = harrow.LocalCluster(memory="64MiB")
    client = cluster.client()
    try:
        fetched, unfetched, deleted = (product(client, output) for output in ("", "ab", ""))
        fetched.result(PATIENCE_SECONDS)
        eventually(lambda: unfetched.status().state == deleted.status().state == "done")
        deleted.delete()
        command = ("result", "--dir", cluster.directory, unfetched.id)
        assert "too many entries" in run_command(*command).stdout
        for method in "HEAD", "GET":  # The node cannot know what became of the bytes.
            assert request(cluster, method, f"/v1/jobs/{unfetched.id}/result").status_code == 200
        unfinished = submit_endless_job(client)
        for _ in "running", "stopped":
            said = down(cluster)
            assert f"1 unfinished job ({unfinished.id})" in said and "--discard" in said
            assert f"1 unfetched result ({unfetched.id})" in said

        assert run_command("up", "--dir", cluster.directory).returncode == 0
        unfinished.cancel()
        assert run_command(*command, "--out", tmp_path / "result.npy").returncode == 0
        assert down(cluster) == ""
        assert not cluster.directory.exists()
    finally:
        cluster.close()


def test_samples_count_as_fetched_only_once_their_values_were_given(tmp_path):
    with harrow.LocalCluster(memory="64MiB") as cluster:
        few, many, saved = (
            cluster.client().submit_many([np.ones((count, 2))], ["i"], "")
            for count in (5, 300, 301)
        )

        def result(job, *flags):
            return run_command(
                "result", "--dir", cluster.directory, job.id, "--json", *flags
            ).stdout

        assert len(json.loads(result(few))["mantissa"]) == 5
        assert json.loads(result(many))["mantissa"] is None
        result(saved, "--out-samples", tmp_path / "samples")
        assert f"1 unfetched result ({many.id})" in down(cluster)


def test_down_keeps_a_cluster_whose_archive_is_not_all_in_its_folder():
    with harrow.LocalCluster(memory="64MiB") as cluster:
        product(cluster.client(), "").wait(PATIENCE_SECONDS)
        stores = [Path(node["data"], "store") for node in cluster.layout["nodes"]]
        down(cluster, "--keep-data")
        for store in stores:
            shutil.rmtree(store / "archive", ignore_errors=True)
        assert "only 0 of its 1 jobs are archived in its folder" in down(cluster)


def test_closing_a_local_cluster_removes_unfetched_work_too(tmp_path):
    with harrow.LocalCluster(memory="64MiB", directory=tmp_path / "cluster") as cluster:
        product(cluster.client(), "")
    assert not cluster.directory.exists()
