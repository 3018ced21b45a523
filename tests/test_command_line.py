"""The `harrow` command, as a script would use it."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import harrow
from harrow.command import find_program
from harrow.network import as_network

from .support import PATIENCE_SECONDS, eventually, processes_naming, run_command, strip

COMMANDS = "run plan limit up down node submit status watch result cancel jobs nodes"


def report(*arguments):
    done = run_command(*arguments, "--json")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


@pytest.fixture
def problem(tmp_path):
    problem = strip(5, 12)
    problem.save(tmp_path, "strip")
    return problem


def assert_right(problem, summary):
    [(real, imag)] = summary["mantissa"]
    assert problem.reference.error_of(np.array(complex(real, imag)), summary["exp2"]) < 1e-10


@pytest.mark.parametrize("command", COMMANDS.split())
def test_each_command_has_help(command):
    done = run_command(command, "--help")
    assert done.returncode == 0
    assert "--" in done.stdout


def test_any_byte_but_zero_is_true(tmp_path):
    structure = {"inputs": [["a"]], "output": [], "size_dict": {"a": 4}}
    truths = np.array([255, 2, 0, 1], np.uint8).view(bool)
    np.savez(tmp_path / "truths.npz", network=json.dumps(structure), t0=truths)
    assert float(run_command("run", tmp_path / "truths.npz").stdout.split()[0]) == 3


def saved_product(folder, vector, factor, flag="--out"):
    structure = {"inputs": [["a"], []], "output": ["a"], "size_dict": {"a": len(vector)}}
    np.savez(folder / "n.npz", network=json.dumps(structure), t0=vector, t1=factor)
    summary = report("run", folder / "n.npz", flag, folder / "out.npy")
    return np.load(folder / "out.npy"), summary


@pytest.mark.parametrize("factor", [7.0, 7j, 2.0**-1000])
@pytest.mark.parametrize("size", [2, 20_000])
def test_out_saves_the_value_and_the_report_matches_it(tmp_path, factor, size):
    vector = np.arange(1.0, size + 1)
    saved, summary = saved_product(tmp_path, vector, factor)
    np.testing.assert_allclose(saved, vector * factor, rtol=1e-13)
    assert summary["exp2"] == 0
    assert size > 256 or [complex(*pair) for pair in summary["mantissa"]] == list(saved)
    saved, summary = saved_product(tmp_path, vector, factor, "--out-mantissa")
    np.testing.assert_allclose(saved * 2.0 ** summary["exp2"], vector * factor, rtol=1e-13)


@pytest.mark.parametrize("log2", [600, -600, -530])
def test_a_value_that_no_double_holds_is_saved_as_records(tmp_path, log2):
    saved, _ = saved_product(tmp_path, np.array([1.1, 1.3]) * 2.0**log2, 2.0**log2)
    assert saved["mantissa"] * 2.0 ** (saved["exp2"] - 2 * log2) == pytest.approx([1.1, 1.3])
    with pytest.raises(TypeError):
        saved * 2.0


def test_run_and_plan_need_no_cluster(problem, tmp_path):
    assert_right(problem, report("run", tmp_path / "strip.npz", "--memory", "64MiB"))
    for file in ("strip.json", "strip.npz"):
        plan = report("plan", tmp_path / file, "--nodes", 32, "--memory", "128MiB")
        assert len(plan["ssa_path"]) == len(problem.arrays) - 1
    for command in ("run", "plan"):
        assert run_command(command, tmp_path / "strip.npz").stdout.strip()


def test_a_job_goes_from_submit_to_result(cluster, problem, tmp_path):
    where = ("--dir", cluster.directory)
    job = report("submit", tmp_path / "strip.npz", "--name", "from-a-script", *where)["id"]
    assert run_command("watch", job, *where).returncode == 0
    assert report("status", job, *where)["state"] == "done"
    assert_right(problem, report("result", job, "--out", tmp_path / "mantissa.npy", *where))
    assert np.load(tmp_path / "mantissa.npy").shape == ()
    assert report("cancel", job, *where)["state"] == "done"
    assert job in run_command("jobs", *where).stdout
    assert len(report("nodes", *where)["nodes"]) == 13


def test_a_failure_is_one_sentence_and_an_exit_code(cluster, problem, tmp_path):
    whole = (tmp_path / "strip.npz").read_bytes()
    (tmp_path / "cut.npz").write_bytes(whole[: len(whole) // 2])
    for code, word, *arguments in [
        (2, "truncated", "run", tmp_path / "cut.npz"),
        (2, "absent.npz", "run", tmp_path / "absent.npz"),
        (2, "lots", "run", tmp_path / "strip.npz", "--memory", "lots"),
        (2, "truncated", "submit", tmp_path / "cut.npz", "--dir", cluster.directory),
        (1, "jnone", "status", "jnone", "--dir", cluster.directory),
    ]:
        done = run_command(*arguments)
        [sentence] = done.stderr.splitlines()
        assert done.returncode == code, sentence
        assert sentence.startswith("harrow: ")
        assert word in sentence


def test_a_failure_keeps_its_exit_code_if_its_sentence_cannot_be_written(tmp_path: Path) -> None:
    with open("/dev/full", "w") as full:
        done = subprocess.run([find_program(), "run", tmp_path / "absent.npz"], stderr=full)
    assert done.returncode == 2


def test_down_leaves_nothing_behind_not_even_a_paused_node(tmp_path):
    folder = tmp_path / "cluster"
    report("up", "--nodes", 6, "--memory", "64MiB", "--dir", folder, "--parent", os.getpid())
    nodes = report("nodes", "--dir", folder)["nodes"]
    assert len(processes_naming(folder)) >= 6 + 5
    os.killpg(next(node["pid"] for node in nodes if node["voter"]), signal.SIGSTOP)

    assert run_command("down", "--dir", folder).returncode == 0
    assert not processes_naming(folder)
    assert not list(folder.glob("*"))


def test_down_ends_the_processes_of_a_renamed_folder_but_not_those_of_a_copied_one(tmp_path):
    folder, copy = tmp_path / "cluster", tmp_path / "copy"
    report("up", "--nodes", 5, "--memory", "64MiB", "--dir", folder, "--parent", os.getpid())
    copy.mkdir(mode=0o700)
    shutil.copy(folder / "cluster.json", copy)
    assert run_command("down", "--dir", copy).returncode == 0
    assert len(processes_naming(folder / "nodes")) >= 5

    assert run_command("down", "--dir", folder.rename(tmp_path / "renamed")).returncode == 0
    assert not processes_naming(folder / "nodes")


def test_an_infinite_tolerance_is_sent_and_no_number_is_refused(cluster, tmp_path):
    with open(file := tmp_path / "cancelling.npz", "wb") as opened:
        as_network([np.array([0.1, 1e-12, -0.1]), np.ones(3)], "aa", "").write(opened)
    submit = ("submit", file, "--wait", "--dir", cluster.directory, "--precision", "double")
    assert run_command(*submit).returncode == 4
    assert run_command(*submit, "--tolerance", "inf").returncode == 0
    for flag in ("--tolerance", "--max-width", "--planning-seconds"):
        assert run_command(*submit, flag, "nan").returncode == 2


def test_a_pipe_is_refused_as_such(cluster, tmp_path):
    os.mkfifo(pipe := tmp_path / "network")
    both_ends = os.open(pipe, os.O_RDWR)
    for command, *flags in [("submit", "--dir", cluster.directory), ("run",), ("plan",)]:
        done = run_command(command, pipe, *flags)
        assert done.returncode == 2
        assert "pipe" in done.stderr.replace(str(pipe), "")
    os.close(both_ends)


def test_a_list_of_addresses_may_have_spaces_and_stray_commas(cluster, monkeypatch):
    monkeypatch.setenv("HARROW_ADDRESS", ", ".join(cluster.addresses[:2]) + ",")
    monkeypatch.setenv("HARROW_TOKEN_FILE", cluster.layout["token_file"])
    assert len(report("nodes")["nodes"]) == 13
    for _ in range(8):  # It asks a node at random.
        with harrow.connect(pinned=True) as client:
            assert len(client.nodes()) == 13
    with pytest.raises(harrow.Refused, match="names no node"):
        harrow.connect(",")


def test_a_token_may_be_given_as_its_file_holds_it(cluster):
    text = Path(cluster.layout["token_file"]).read_text().strip() + "\n"
    with harrow.connect(cluster.addresses, text) as client:
        assert len(client.nodes()) == len(cluster.addresses)


def test_a_local_cluster_ends_with_a_process_that_removed_its_folder(tmp_path):
    folder = tmp_path / "cluster"
    script = (
        f"import harrow, os; harrow.LocalCluster(directory='{folder}');"
        f"os.remove('{folder}/cluster.json'); os._exit(7)"
    )
    assert subprocess.run([sys.executable, "-c", script], timeout=PATIENCE_SECONDS).returncode == 7
    eventually(lambda: not processes_naming(folder))


def test_a_folder_on_the_command_line_goes_before_the_environment(cluster, monkeypatch):
    monkeypatch.setenv("HARROW_ADDRESS", "127.0.0.1:1")
    monkeypatch.setenv("HARROW_TOKEN_FILE", "/nowhere")
    assert len(report("nodes", "--dir", cluster.directory)["nodes"]) == len(cluster.addresses)


def test_a_described_cluster_goes_before_one_that_the_environment_names(
    problem, tmp_path, monkeypatch
):
    monkeypatch.setenv("HARROW_ADDRESS", "127.0.0.1:1")
    plan = report("plan", tmp_path / "strip.npz", "--nodes", 7, "--gang-size", 7)
    assert plan["gang_size"] == 7
    assert run_command("plan", tmp_path / "strip.npz").returncode != 0  # It asks that cluster.


def test_a_local_cluster_ends_with_the_process_that_started_it(tmp_path):
    script = f"import harrow, os; harrow.LocalCluster(directory='{tmp_path}'); os._exit(7)"
    done = subprocess.run([sys.executable, "-c", script], timeout=PATIENCE_SECONDS)
    assert done.returncode == 7
    eventually(lambda: not processes_naming(tmp_path))
