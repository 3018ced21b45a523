"""A mistyped keyword is a TypeError, and the client knows every option that the engine has."""

import re
from pathlib import Path

import numpy as np
import pytest
import yaml

import harrow.jax
from harrow.network import as_network
from harrow.options import PLAN_OPTIONS, RUN_OPTIONS, SUBMIT_OPTIONS

from .support import run_command

# Flags that the client sets by itself, or under another name.
NOT_KEYWORDS = {
    "json",
    "no_symmetry",
    "no_verify",
    "no_probe",
    "out",
    "out_environments",
    "out_low_parts",
    "out_mantissa",
    "parent",
    "slice",
}
PAIR = [np.ones(2), np.ones(2)], ["a", "a"], ""


@pytest.mark.parametrize("value", [True, False, None])
def test_a_mistyped_keyword_is_a_type_error_that_suggests_the_right_one(client, value):
    for call in (
        lambda **options: client.submit(*PAIR, **options),
        lambda **options: harrow.contract(*PAIR, **options),
        lambda **options: harrow.contract(*PAIR, client=client, **options),
        lambda **options: harrow.einsum("a,a", *PAIR[0], **options),
        lambda **options: harrow.plan(["a", "a"], "", {"a": 2}, **options),
        lambda **options: harrow.contract([np.ones(0)], ["a"], client=client, **options),
        lambda **options: harrow.jax.contract(*PAIR, **options),
        harrow.Optimizer,
    ):
        with pytest.raises(TypeError, match="'min_slice'; did you mean 'min_slices'"):
            call(min_slice=value)


def test_an_option_of_clusters_says_that_it_needs_one():
    with pytest.raises(TypeError, match="'owner'; it needs `client=`"):
        harrow.contract(*PAIR, owner="grace")


def test_the_client_takes_the_options_of_the_api():
    api = yaml.safe_load((Path(__file__).parents[1] / "docs/openapi.yaml").read_text())
    assert set(api["components"]["schemas"]["Options"]["properties"]) == SUBMIT_OPTIONS


@pytest.mark.parametrize(("command", "options"), [("run", RUN_OPTIONS), ("plan", PLAN_OPTIONS)])
def test_the_client_takes_the_options_of_the_command(command, options):
    flags = re.findall(r"^  --([\w-]+)", run_command(command, "--help").stdout, re.MULTILINE)
    names = {flag.replace("-", "_") for flag in flags} - NOT_KEYWORDS
    assert names | {"legend", "sliced_indices"} == options


@pytest.mark.parametrize("command", ["run", "plan"])
def test_the_command_takes_a_legend_though_its_help_leaves_that_out(command, tmp_path):
    as_network(*PAIR, None).write(path := tmp_path / "pair.npz")
    refusal = run_command(command, str(path), "--legend", "[1]")
    assert "only a job with readings can have a legend" in refusal.stderr
