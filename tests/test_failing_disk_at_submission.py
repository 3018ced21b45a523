"""A disk that fails while a job is accepted gives 503, so that the client tries another node."""

import io
import shutil
import subprocess

import pytest

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe
from harrow.network import as_network

from .support import SANITIZED, request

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
  return fails_on("read", file) ? -1 : REAL(pread)(file, into, size, offset);
}
ssize_t pwrite(int file, const void* from, size_t size, off_t offset) {
  return fails_on("write", file) ? -1 : REAL(pwrite)(file, from, size, offset);
}
int rename(const char* from, const char* to) {
  return fails("rename", to) ? -1 : REAL(rename)(from, to);
}
"""


@pytest.mark.skipif(SANITIZED or not shutil.which("cc"), reason="needs cc, and LD_PRELOAD")
def test_a_failed_read_write_or_rename_is_never_blamed_on_the_job(tmp_path, monkeypatch):
    circuit = Recipe("wide", Grid(7, 7, 10)).make(seed=0)  # Its gates are split, into a new file.
    as_network(circuit.arrays, circuit.inputs, circuit.output, None).write(npz := io.BytesIO())
    library, fault = tmp_path / "faults.so", tmp_path / "fault"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(compiler, input=FAULTS, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAULT", str(fault))
    faults = [*(("read", n) for n in range(24)), *(("write", n) for n in range(4)), ("rename", 0)]
    with harrow.LocalCluster(5, memory="128MiB") as cluster:
        for call, successes in faults:
            fault.write_text(f"{call} {successes}")
            reply = request(cluster, "POST", "/v1/jobs", content=npz.getvalue())
            assert reply.status_code == 503, (call, successes, reply.text)
            assert not fault.exists()
