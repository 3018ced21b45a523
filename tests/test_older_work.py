"""No job that format 7 planned or began wrongly ends with its wrong number."""

import contextlib
import json
import tarfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.workloads.problem import Scaled

from .releases.record_faults import COLD_SAMPLES, LOG_OF_COLD_SAMPLE
from .releases.record_leaks import STATES
from .releases.record_norms import real_forms
from .support import PATIENCE_SECONDS, run_command
from .test_absent_holders import logged
from .test_shortcuts import assert_agrees, without_shortcuts

Restored = tuple[harrow.Client, dict[str, Scaled]]


@pytest.fixture(scope="module")
def cluster() -> Iterator[harrow.LocalCluster]:
    with harrow.LocalCluster(6, "128MiB", instant_flops=0) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def restored(tmp_path_factory: pytest.TempPathFactory, cluster: harrow.LocalCluster) -> Restored:
    folder = tmp_path_factory.mktemp("norms")
    with tarfile.open(Path(__file__).parent / "releases/norms-7.tar.xz") as archive:
        archive.extractall(folder)
    for name in "faults", "leaks":
        with tarfile.open(Path(__file__).parent / f"releases/{name}-7.tar.xz") as archive:
            archive.extractall(folder / name)
    values = {
        name: Scaled(np.array(complex(value["mantissa"])), value["exp2"])
        for name, value in json.loads((folder / "expected.json").read_text()).items()
    }
    for backup in folder / "backup", folder / "faults/backup", folder / "leaks/backup":
        assert run_command("restore", "--dir", cluster.directory, backup).returncode == 0
    return cluster.client(), values


@pytest.mark.parametrize("kind", ["weight", "factor"])
def test_a_real_form_that_has_lost_an_imaginary_part_fails(restored: Restored, kind: str) -> None:
    client, values = restored
    name = f"imaginary {kind}"
    with pytest.raises(harrow.HarrowError, match=r"imaginary part .* submit it again"):
        client.job(name).result(PATIENCE_SECONDS)
    again = client.submit(real_forms()[name], output=(), gang_size=1, planning_seconds=0.1)
    assert_agrees(again.result(PATIENCE_SECONDS), values[name])


@pytest.mark.parametrize("name", ["bare fermions", "no symmetry"])
def test_one_that_cannot_have_lost_any_goes_on(restored: Restored, name: str) -> None:
    client, values = restored
    assert_agrees(client.job(name).result(PATIENCE_SECONDS), values[name])


def test_so_does_one_that_this_release_has_made(restored: Restored) -> None:
    client, _ = restored
    network = real_forms()["imaginary weight"]
    network.tensors[-1].data.apply_to_arrays(np.real)
    job = client.submit(network, output=(), gang_size=1, planning_seconds=0.1, verify=False)
    assert harrow.plan(network, output=(), threads=1, gang_size=1).form == "real"
    assert_agrees(job.result(PATIENCE_SECONDS), without_shortcuts(network, output=()))


def test_an_unchecked_real_form_that_loses_digits_is_found_out(restored: Restored) -> None:
    with pytest.raises(harrow.Inexact):
        restored[0].job("diagonal gauge").result(PATIENCE_SECONDS)


@pytest.mark.parametrize("name", ["leading sector", "environments"])
def test_one_that_does_not_is_answered(restored: Restored, name: str) -> None:
    result = restored[0].job(name).result(PATIENCE_SECONDS)
    assert result.assurance == "measured"
    assert_agrees(result, without_shortcuts(*STATES[name].norm()))


def test_a_sum_whose_error_has_grown_is_computed_again(restored: Restored) -> None:
    client, values = restored
    assert_agrees(client.job("mirrored").result(PATIENCE_SECONDS), values["mirrored"])


def test_a_first_check_that_may_have_sampled_its_care_does_not_count(
    restored: Restored, cluster: harrow.LocalCluster
) -> None:
    client, _ = restored
    job = client.job("checked once")
    assert job.result(PATIENCE_SECONDS).assurance == "measured"
    assert logged(cluster, f"job {job.id}: planned again")


def test_samples_whose_leaves_lost_their_small_entries_are_computed_again(
    restored: Restored,
) -> None:
    client, _ = restored
    results = client.job("samples").result(PATIENCE_SECONDS)
    for sample in COLD_SAMPLES:
        with contextlib.suppress(harrow.Inexact):
            assert abs(results[sample].log() - LOG_OF_COLD_SAMPLE) < 1e-10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see N1430")
def test_a_wrong_result_that_older_nodes_have_reported_is_withdrawn(restored: Restored) -> None:
    client, values = restored
    job = client.job("ended")
    with contextlib.suppress(harrow.HarrowError):
        assert_agrees(job.result(PATIENCE_SECONDS), values["imaginary weight"])
