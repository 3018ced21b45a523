"""Saved work outlasts the absence of the nodes that hold it."""

import re
import shutil
import subprocess
import warnings
from collections import Counter
from pathlib import Path

import pytest

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe

from .holding import held_job
from .support import PATIENCE_SECONDS, SANITIZED, assert_right, eventually, strip, submit
from .test_care import kill, logging, restart

# What befalls a page of a job's leaves in the thread that computes, by the size of the file that
# FAULT names: with one byte it is read slowly, and with two wrongly. A check of the whole file
# reads it in other pieces, and finds it sound.
MISREADS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread(int file, void* into, size_t size, off_t offset) {
  ssize_t count = ((__typeof__(pread)*)dlsym(RTLD_NEXT, "pread"))(file, into, size, offset);
  char thread[16] = "";
  struct stat fault;
  if (count != 512 * 16 + 8 || prctl(PR_GET_NAME, thread) || strcmp(thread, "compute") ||
      stat(getenv("FAULT"), &fault)) {
    return count;
  }
  if (fault.st_size == 1) usleep(2000);
  if (fault.st_size == 2) *(char*)into ^= 1;
  return count;
}
"""


def saved_step(job: harrow.Job) -> int:
    return sum(gang.checkpoint_step for gang in job.status().gangs)


def logged(cluster: harrow.LocalCluster, pattern: str) -> list[str]:
    logs = "".join(Path(entry["log"]).read_text() for entry in cluster.layout["nodes"])
    return re.findall(pattern, logs)


def resumed_from(cluster: harrow.LocalCluster) -> list[int]:
    return [int(step) for step in logged(cluster, r"has resumed from step (\d+)")]


def test_a_checkpoint_is_kept_while_three_of_its_holders_are_away():
    # Each member has 2 MiB to save, which makes a shard for every node.
    problem = Recipe("deep", Grid(2, 10, 1000)).make(seed=0)
    with harrow.LocalCluster(nodes=8, memory="64MiB", checkpoint_seconds=0.1) as cluster:
        client, layout = cluster.client(), cluster.layout["nodes"]
        eventually(lambda: sum(node.voter for node in client.nodes()) == 5)
        nodes = client.nodes()
        late = [entry for entry in layout if entry["id"] not in {n.id for n in nodes if n.voter}]
        job = submit(client, problem, gang_size=8, planning_seconds=0.1, verify=False)

        with held_job(nodes) as hold:
            hold.advance_until(lambda: saved_step(job) > 500)
            # On a busy machine a gang may have broken before there was a checkpoint.
            saved, earlier = saved_step(job), Counter(resumed_from(cluster))
            if earlier:
                warnings.warn(f"gangs broke early: {logged(cluster, 'broke at .*')}", stacklevel=1)
            for entry in late:
                kill(entry)

        def resumed_since() -> Counter[int]:
            return Counter(resumed_from(cluster)) - earlier

        eventually(lambda: logging(cluster, "is set aside") or resumed_since())
        assert not resumed_since(), logged(cluster, "broke at .*")
        eventually(lambda: job.status().state == "paused")
        for entry in late:
            restart(entry)
        assert_right(problem, job.result(PATIENCE_SECONDS))
        assert min(resumed_since()) >= saved


@pytest.mark.skipif(SANITIZED or not shutil.which("cc"), reason="needs LD_PRELOAD")
def test_a_checkpoint_is_not_given_up_for_what_its_readers_own_disks_misread(tmp_path):
    library, fault = tmp_path / "misreads.so", tmp_path / "fault"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(compiler, input=MISREADS, text=True, check=True)
    problem = Recipe("deep", Grid(2, 8, 1000)).make(seed=0)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("FAULT", str(fault))
        cluster = harrow.LocalCluster(nodes=6, memory="64MiB", checkpoint_seconds=0.1)
    with cluster:
        fault.write_text("1")
        job = submit(cluster.client(), problem, gang_size=1, planning_seconds=0.1, verify=False)
        saved = eventually(lambda: saved_step(job))
        with fault.open("a") as file:
            file.write("2")
        eventually(lambda: len(logged(cluster, "broke at step .*fails its checksum")) >= 3)
        fault.unlink()
        assert_right(problem, job.result(PATIENCE_SECONDS))
        assert min(resumed_from(cluster)) >= saved


def test_a_job_whose_inputs_are_gone_says_so_and_goes_on_when_a_copy_is_back():
    problem = strip(8, 100)
    with harrow.LocalCluster(nodes=6, memory="64MiB", checkpoint_seconds=0.1) as cluster:
        client, layout = cluster.client(), cluster.layout["nodes"]
        nodes = client.nodes()
        job = submit(client, problem, gang_size=1, planning_seconds=0.1, verify=False)
        with held_job(nodes) as hold:
            hold.advance_until(lambda: saved_step(job))
            [member] = job.status().gangs[0].nodes
            copies = sorted(cluster.directory.glob(f"nodes/*/data/store/blobs/{job.id}/*"))
            for number, file in enumerate(copies):
                file.rename(cluster.directory / f"copy-{number}")
            victim = next(entry for entry in layout if entry["id"] == member)
            kill(victim)

        eventually(lambda: "submit it again" in job.status().reason)
        assert job.status().state == "paused"
        assert not logged(cluster, "broke at .*gave a good copy")

        # One copy of each file comes back.
        alive = [file for file in copies if not file.is_relative_to(victim["data"])]
        for file in {file.name: file for file in alive}.values():
            (cluster.directory / f"copy-{copies.index(file)}").rename(file)
        assert_right(problem, job.result(PATIENCE_SECONDS))
