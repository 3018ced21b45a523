"""A disk that fails while a job is accepted gives 503, so that the client tries another node."""

import io
import shutil
import subprocess
from pathlib import Path

import pytest

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe
from harrow.network import as_network

from . import hostile
from .support import PATIENCE_SECONDS, SANITIZED, request

# The file that FAULT names holds a call's name and a number. That call then fails once on the
# node's scratch files, after so many that succeed.
FAULTS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define REAL(name) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))

static int fails(const char* call, const char* path) {
  if (!strstr(path, "/store/scratch/")) return 0;
  char text[64] = "", name[32] = "";
  int left = 0, file = open(getenv("FAULT"), O_RDWR);
  if (file < 0) return 0;
  int named = read(file, text, 63) > 0 && sscanf(text, "%31s %d", name, &left) == 2 &&
              !strcmp(name, call);
  if (named && lseek(file, 0, SEEK_SET) == 0) dprintf(file, "%s %9d", name, left - 1);
  close(file);
  if (!named || left > 0 || unlink(getenv("FAULT")) != 0) return 0;
  errno = EIO;
  return 1;
}
static int fails_on(const char* call, int descriptor) {
  char link[40], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, 511) > 0 && fails(call, path);
}
size_t fread(void* into, size_t size, size_t count, FILE* file) {
  if (!fails_on("read", fileno(file))) return REAL(fread)(into, size, count, file);
  file->_flags |= _IO_ERR_SEEN;
  return 0;
}
ssize_t pread(int file, void* into, size_t size, off_t offset) {
  if (fails_on("read", file)) return -1;
  ssize_t count = REAL(pread)(file, into, size, offset);
  if (count > 12 && fails_on("misread", file)) ((char*)into)[12] ^= 1;
  return count;
}
ssize_t pwrite(int file, const void* from, size_t size, off_t offset) {
  return fails_on("write", file) ? -1 : REAL(pwrite)(file, from, size, offset);
}
int rename(const char* from, const char* to) {
  return fails("rename", to) ? -1 : REAL(rename)(from, to);
}
"""


pytestmark = pytest.mark.skipif(SANITIZED or not shutil.which("cc"), reason="needs LD_PRELOAD")


@pytest.fixture(scope="module", params=["instant", "queued"])
def instant_flops(request):
    return None if request.param == "instant" else 0


@pytest.fixture(scope="module")
def submit_with_fault(tmp_path_factory, instant_flops):
    folder = tmp_path_factory.mktemp("faults")
    library, fault = folder / "faults.so", folder / "fault"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(compiler, input=FAULTS, text=True, check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("FAULT", str(fault))
        cluster = harrow.LocalCluster(5, memory="128MiB", instant_flops=instant_flops)

    def submit(body: bytes, call: str, successes: int):
        fault.write_text(f"{call} {successes}")
        reply = request(cluster, "POST", "/v1/jobs", content=body)
        assert call == "misread" or not fault.exists(), "the fault was never met"
        fault.unlink(missing_ok=True)
        return reply

    submit.client = cluster.client
    submit.log = Path(cluster.layout["nodes"][0]["log"])
    with cluster:
        yield submit


@pytest.mark.parametrize("instant_flops", ["queued"], indirect=True)
def test_a_failed_read_write_or_rename_is_never_blamed_on_the_job(submit_with_fault):
    circuit = Recipe("wide", Grid(7, 7, 10)).make(seed=0)  # Its gates are split, into a new file.
    as_network(circuit.arrays, circuit.inputs, circuit.output, None).write(npz := io.BytesIO())
    faults = [*(("read", n) for n in range(24)), *(("write", n) for n in range(4)), ("rename", 0)]
    for fault in faults:
        reply = submit_with_fault(npz.getvalue(), *fault)
        assert reply.status_code == 503, (fault, reply.text)


@pytest.mark.parametrize("instant_flops", ["instant"], indirect=True)
def test_nor_on_an_instant_job_which_may_go_the_usual_way_instead(submit_with_fault):
    body = hostile.with_options({"name": "tiny"})
    for fault in [*(("read", n) for n in range(10)), ("write", 0)]:
        reply = submit_with_fault(body, *fault)
        assert reply.status_code in (200, 503), (fault, reply.text)
        if reply.is_success:
            job = submit_with_fault.client().job(reply.json()["id"])
            assert job.result(PATIENCE_SECONDS).value == 8


def test_one_misread_bit_neither_refuses_a_job_nor_changes_its_options(submit_with_fault):
    body = hostile.with_options({"name": "as it was sent"})
    for successes in range(12):
        reply = submit_with_fault(body, "misread", successes)
        assert reply.status_code in (200, 503), (successes, reply.text)
        assert reply.status_code == 503 or reply.json()["name"] == "as it was sent"


@pytest.mark.parametrize("instant_flops", ["instant"], indirect=True)
def test_damage_that_an_instant_job_meets_is_logged(submit_with_fault):
    for successes in range(12):
        submit_with_fault(hostile.ring(), "misread", successes)
    assert "usual way instead: this node's disk has damaged" in submit_with_fault.log.read_text()
