"""A network with no imaginary part runs in real numbers. Many other tests' inputs are real too."""

import json
import os
import signal

import numpy as np
import pytest

import harrow
from bench.memory import MemoryWatch

from .holding import held_job
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    assert_within_caps,
    real_strip,
    run_command,
    strip,
    submit,
)

pytestmark = pytest.mark.queued

CHAIN = ["ab", "bc", "cd"]


@pytest.mark.parametrize("embedded", [True, False])
def test_a_network_is_real_by_its_values_and_counts_a_quarter_of_the_flops(client, embedded):
    arrays = np.random.default_rng(0).standard_normal((3, 8, 8)).astype(complex)
    options = {
        "optimize": [(0, 1), (2, 3)],
        "verify": False,
        "client": None if embedded else client,
    }
    real = harrow.contract(list(arrays), CHAIN, "ad", **options)
    assert real.value.dtype == float
    np.testing.assert_allclose(real.value, np.linalg.multi_dot(arrays.real), atol=1e-12)
    assert real.stats.flops == 2 * 2 * 8**3

    arrays[2, 7, 7] += 1e-300j  # The same structure, so a cached plan must not be taken for it.
    barely_complex = harrow.contract(list(arrays), CHAIN, "ad", **options)
    assert barely_complex.value.imag.any()
    assert barely_complex.stats.flops == 4 * real.stats.flops


def test_a_plan_is_told_that_a_network_is_real_or_sees_it_in_the_file(tmp_path):
    problem = real_strip(6, 8)
    problem.save(tmp_path, "real")
    structure = problem.inputs, (), problem.size_dict
    path = harrow.plan(*structure).ssa_path
    flops = harrow.plan(*structure, optimize=path).flops
    assert harrow.plan(*structure, optimize=path, real=True).flops == flops / 4
    (tmp_path / "path.json").write_text(json.dumps(path))
    done = run_command("plan", tmp_path / "real.npz", "--path", tmp_path / "path.json", "--json")
    assert json.loads(done.stdout)["flops"] == flops / 4


def test_a_real_network_fits_where_a_complex_one_does_not_and_resumes_from_a_checkpoint():
    with harrow.LocalCluster(7, "38MiB", checkpoint_seconds=0.2) as cluster:
        client = cluster.client()
        with pytest.raises(harrow.Refused, match="such nodes would fit it"):
            submit(client, strip(11, 40), gang_size=6, planning_seconds=0.2)

        problem = real_strip(11, 40)
        nodes = client.nodes()
        with MemoryWatch(nodes) as watch:
            job = submit(client, problem, gang_size=6, planning_seconds=0.2)
            with held_job(nodes) as hold:
                hold.advance_until(lambda: any(g.checkpoint_step for g in job.status().gangs))
                os.killpg(hold.members[0].pid, signal.SIGKILL)
            result = job.result(PATIENCE_SECONDS)
        assert_right(problem, result)
        assert result.stats.recoveries >= 1
        assert job.status().slices_total == 1
        assert_within_caps(watch)
