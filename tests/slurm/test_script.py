"""How deploy/slurm/harrow.sbatch ends an allocation, and goes on in the next."""

import contextlib
import shlex
import shutil
import signal
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import harrow

from ..support import eventually
from .mock import COMMANDS, BatchJob, signal_groups


def submit_one(client: harrow.Client) -> str:
    return client.submit([np.ones(2), np.ones(2)], ["i", "i"]).id


def ids_of_jobs(client: harrow.Client) -> set[str]:
    return {status.id for status in client.jobs()}


def before_each(verb: str, batch: BatchJob, commands: str) -> None:
    program = batch.top / f"bin/before-{verb}"
    real = batch.environment["HARROW_PROGRAM"]
    program.write_text(f'#!/bin/bash\nif [[ $1 == {verb} ]]; then {commands}; fi\nexec {real} "$@"')
    program.chmod(0o755)
    batch.environment["HARROW_PROGRAM"] = str(program)


@contextlib.contextmanager
def held_before_restore(batch: BatchJob, **options: Any) -> Iterator[None]:
    before_each("restore", batch, "touch waiting; until [[ -e go-on ]]; do sleep 0.1; done")
    batch.allocate(**options)
    eventually((batch.top / "waiting").exists)
    yield
    (batch.top / "go-on").touch()


def assert_closed(batch: BatchJob) -> None:
    for ask in ids_of_jobs, submit_one:
        with pytest.raises(harrow.Unavailable):
            ask(batch.client(patience=0.5))


def test_an_array_task_requeues_itself_alone_with_all_that_it_has_confirmed(batch):
    batch.environment |= {"SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_ID": "3"}
    accepted = {submit_one(batch.serve())}
    client = batch.client(patience=2)
    batch.warn()
    while batch.script.poll() is None:
        with contextlib.suppress(harrow.Unavailable):
            accepted.add(submit_one(client))
    assert batch.exit_code() == 75 and not batch.node_folders()
    assert batch.calls("scontrol") == ["requeue 7_3"]
    assert all("--jobs 7_3 " in call for call in batch.calls("squeue"))

    # A client that is still trying must not meet the next cluster while that is empty.
    with held_before_restore(batch):
        assert_closed(batch)
    assert ids_of_jobs(batch.client()) >= accepted


def test_the_command_gets_what_was_submitted_and_the_script_heeds_none_of_it(batch):
    of_slurm = {
        "SLURM_ARRAY_JOB_ID": "5",
        "SLURM_ARRAY_TASK_ID": "4",
        "SLURM_RESTART_COUNT": "10",
        "SLURM_MEM_PER_CPU": "1",
        "SLURM_NTASKS": "1",
        "SLURM_LABELIO": "1",
        "SQUEUE_STATES": "PENDING",
    }
    batch.inherited = of_slurm | {
        "step": "0.05",
        "folder": "two\nlines, ${HOME} and 'quotes' \\_",
        "stopped": "1",
        "not.a-name": "",
        "SHELLOPTS": "errexit:noclobber:noglob",
        "BASH_FUNC_is%%": "() { echo the users; }",
        "HARROW_ADDRESS": "127.0.0.1:1",
    }
    (command := batch.top / "h=0.5").symlink_to(shutil.which("sh"))
    batch.serve(str(command), "-c", "cat /proc/$$/environ > seen~; mv seen~ seen; exec sleep 1000")
    eventually((batch.top / "seen").exists)
    seen = dict(one.split("=", 1) for one in (batch.top / "seen").read_text().split("\0")[:-1])
    lines = shlex.split((batch.folder / "env").read_text())
    of_cluster = dict(line.split("=", 1) for line in lines[1::2])
    assert len(of_cluster) == 3 and seen == batch.submitted | of_cluster
    assert of_slurm.keys().isdisjoint((batch.top / "names-for-srun").read_text().split())
    batch.warn()
    assert batch.exit_code() == 75 and batch.calls("scontrol") == ["requeue 7"]


def test_it_requeues_though_a_host_hangs(batch):
    batch.serve()
    signal_groups(batch.tasks()[-1:], signal.SIGSTOP)
    batch.warn()
    assert batch.exit_code() == 75 and batch.calls("scontrol") == ["requeue 7"]


def test_it_requeues_though_the_backup_hangs_and_goes_on_from_the_nodes_data(batch):
    # The backup closes the cluster, but is then lost, and never says that it is done.
    real = batch.environment["HARROW_PROGRAM"]
    before_each("backup", batch, f'{real} "$@" > /dev/null; rm -r "$2"; exec sleep 1000')
    job = submit_one(batch.serve())
    batch.set_time_left(1)
    batch.warn()
    assert batch.exit_code() == 75 and batch.calls("scontrol") == ["requeue 7"]
    kept = batch.node_folders()
    assert len(kept) == 6

    assert "cannot reach its nodes' data" in batch.refusal(hosts=range(11, 17))

    client = batch.serve()
    assert ids_of_jobs(client) == {job} and batch.node_folders() == kept
    submit_one(client)


@pytest.mark.parametrize("with_grace", [True, False], ids=["preempted", "cancelled"])
def test_after_sigterm_the_data_goes_only_once_a_backup_has_it(batch, with_grace):
    job = submit_one(batch.serve("sleep", "1000"))
    if with_grace:
        signal_groups(batch.tasks(), signal.SIGTERM)
    else:
        batch.signal_all(signal.SIGTERM)
    assert batch.exit_code() == (75 if with_grace else 143)
    assert batch.calls("scontrol") == ["requeue 7"] * with_grace
    assert not batch.node_folders() and not (batch.folder / "kept-data").exists()
    assert ids_of_jobs(batch.serve("sleep", "1000", hosts=range(11, 16))) == {job}


def test_a_notice_is_followed_by_a_backup_though_a_voters_host_has_failed(batch):
    job = submit_one(batch.serve(hosts=range(1, 6)))
    signal_groups(batch.tasks()[-1:], signal.SIGKILL)
    signal_groups(batch.tasks(), signal.SIGTERM)
    assert batch.exit_code() == 75 and len(batch.node_folders()) == 1
    assert ids_of_jobs(batch.serve(hosts=range(11, 16))) == {job}


def test_and_though_only_three_hosts_are_left(batch):
    job = submit_one(batch.serve(hosts=range(1, 6)))
    signal_groups(batch.tasks()[-2:], signal.SIGKILL)
    signal_groups(batch.tasks(), signal.SIGTERM)
    assert batch.exit_code() == 75 and len(batch.node_folders()) == 2
    assert ids_of_jobs(batch.serve(hosts=range(11, 16))) == {job}


def test_and_though_more_have_failed_if_three_voters_are_left(batch):
    client = batch.serve(hosts=range(1, 9))
    job = submit_one(client)
    voters = [node.voter for node in sorted(client.nodes(), key=lambda node: node.id)]
    failing = [task for task, votes in zip(batch.tasks(), voters, strict=True) if not votes][:2]
    signal_groups([*failing, batch.tasks()[voters.index(True, 1)]], signal.SIGKILL)
    signal_groups(batch.tasks(), signal.SIGTERM)
    assert batch.exit_code() == 75 and not (batch.folder / "unsaved").exists()
    assert ids_of_jobs(batch.serve(hosts=range(11, 16))) == {job}


def test_a_host_that_shuts_down_does_not_end_the_allocation(batch):
    client = batch.serve("sleep", "1000")
    signal_groups(batch.tasks()[-1:], signal.SIGTERM)
    [notes] = batch.folder.glob("notes.*")
    eventually(lambda: "h6" in (notes / "terminated").read_text())
    eventually(lambda: sum(node.alive for node in client.nodes()) == 5)
    job = submit_one(client)
    eventually(lambda: " " in (notes / "spared").read_text())
    time.sleep(8)  # The task decides within six of its seconds.
    assert not (notes / "signalled").read_text() and batch.script.poll() is None
    signal_groups(batch.tasks()[-1:], signal.SIGKILL)
    batch.warn()
    assert batch.exit_code() == 75
    assert ids_of_jobs(batch.serve(hosts=range(11, 16))) == {job}


def test_a_notice_is_seen_though_most_hosts_have_failed(batch):
    batch.serve("sleep", "1000", hosts=range(1, 12))
    signal_groups(batch.tasks()[5:], signal.SIGKILL)
    signal_groups(batch.tasks(), signal.SIGTERM)
    [notes] = batch.folder.glob("notes.*")
    eventually((notes / "signalled").read_text)


def test_a_task_that_takes_over_needs_none_of_the_first_five_hosts(batch):
    before_each("backup", batch, 'echo "$HARROW_ADDRESS" > asked~; mv asked~ asked')
    batch.serve(hosts=range(1, 7))
    batch.script.kill()
    batch.script.wait()
    signal_groups(batch.tasks()[:5], signal.SIGKILL)
    [notes] = batch.folder.glob("notes.*")
    (notes / "signalled").write_text("yes\n")  # It spares the test a minute's wait.
    eventually((batch.top / "asked").exists)
    last = (batch.folder / "tasks").read_text().splitlines()[-1].split()[2]
    assert (batch.top / "asked").read_text().startswith(last)


def test_a_task_makes_the_backup_if_the_script_has_died(batch):
    job = submit_one(batch.serve())
    batch.script.kill()
    batch.script.wait()
    batch.signal_all(signal.SIGTERM)
    eventually(lambda: not batch.node_folders())
    batch.kill()
    assert ids_of_jobs(batch.serve(hosts=range(11, 16))) == {job}


def test_a_command_that_ends_during_the_backup_is_not_run_again(batch):
    before_each("backup", batch, "touch begun; while kill -0 $(< pid); do sleep 0.1; done")
    batch.serve("bash", "-c", "echo $$ > pid; until [[ -e begun ]]; do sleep 0.1; done")
    eventually((batch.top / "pid").exists)
    batch.warn()
    assert batch.exit_code() == 0
    assert not batch.calls("scontrol") and not batch.node_folders()


def test_a_backup_that_was_cut_short_after_the_commands_end_is_made_in_the_next_allocation(batch):
    before_each("backup", batch, "[[ -e begun ]] || { touch begun; exec sleep 1000; }")
    command = "bash", "-c", "echo >> runs; until [[ -e enough ]]; do sleep 0.1; done; exit 9"
    job = submit_one(batch.serve(*command))
    (batch.top / "enough").touch()
    eventually((batch.top / "begun").exists)
    batch.kill()
    batch.allocate(*command)
    assert batch.exit_code() == 9 and (batch.top / "runs").read_text() == "\n"
    assert not batch.node_folders() and not batch.calls("scontrol")
    assert ids_of_jobs(batch.serve(hosts=range(11, 16))) == {job}


def test_a_job_fails_for_as_long_as_it_cannot_make_the_backup_that_it_owes(batch):
    before_each("backup", batch, "[[ -e begun ]] || { touch begun; exec sleep 1000; }")
    command = "bash", "-c", "echo >> runs"
    batch.allocate(*command)
    eventually((batch.top / "begun").exists)
    batch.kill()
    assert "cannot reach its nodes' data" in batch.refusal(*command, hosts=range(11, 16))
    batch.allocate(*command)
    assert batch.exit_code() == 0 and (batch.folder / "backup/harrow-backup").exists()
    assert (batch.top / "runs").read_text() == "\n"


def test_it_requeues_if_all_tasks_are_killed(batch):
    batch.add_command("sleep", f'[[ ! -e hurry ]] || set 0.01; exec {shutil.which("sleep")} "$1"')
    before_each("backup", batch, "exit 1")  # As it would, once its patience has run out.
    batch.serve()
    signal_groups(batch.tasks(), signal.SIGKILL)
    (batch.top / "hurry").touch()
    assert batch.exit_code() == 75 and batch.calls("scontrol") == ["requeue 7"]
    assert len(batch.node_folders()) == 6


def test_sigterm_is_followed_by_a_backup_though_srun_is_a_wrapper(batch):
    # Slurm's own kills all tasks at SIGTERM.
    on_term = """trap 'kill -KILL -- $(sed s/^/-/ "$MOCK/tasks")' TERM"""
    batch.add_command("srun.real", f"{on_term}\n{COMMANDS['srun']}")
    batch.add_command("srun", 'srun.real "$@"; exit')
    batch.serve("sleep", "1000")
    batch.signal_all(signal.SIGTERM)
    assert batch.exit_code() == 143 and (batch.folder / "backup/harrow-backup").exists()


@pytest.mark.parametrize("code", [0, 9])
def test_a_job_fails_and_its_data_stays_if_it_cannot_be_backed_up(batch, code):
    batch.environment["HARROW_BACKUP"] = str(batch.top / "limit/under-a-file")
    batch.allocate("sh", "-c", f"exit {code}")
    assert batch.exit_code() == (code or 1) and not batch.calls("scontrol")
    listed = (batch.folder / "kept-data").read_text()
    assert len(batch.node_folders()) == 6
    assert all(str(folder) in listed for folder in batch.node_folders())
    assert (batch.folder / "certificates").exists()


def test_a_backup_that_lacks_a_file_does_not_stand_in_for_the_nodes_data(batch):
    before_each(
        "backup", batch, f'{batch.environment["HARROW_PROGRAM"]} "$@"; echo 1 > limit; exit 1'
    )
    job = submit_one(batch.serve())
    batch.warn()
    assert batch.exit_code() == 75
    assert "cannot reach its nodes' data" in batch.refusal(hosts=range(11, 16))
    # A new host's folder is listed before the cluster can confirm anything.
    with held_before_restore(batch, hosts=range(1, 8)):
        assert (batch.folder / "unsaved").read_text() == (batch.folder / "tasks").read_text()
    assert ids_of_jobs(batch.client()) == {job} and len(batch.node_folders()) == 7


def test_a_task_backs_up_no_cluster_that_was_yet_to_be_restored(batch):
    batch.environment["HARROW_BACKUP"] = str(batch.top / "saved")
    job = submit_one(batch.serve())
    batch.warn()
    batch.exit_code()
    batch.environment |= {"SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_ID": "3"}
    before_each("restore", batch, "[[ -e begun ]] || { touch begun; exec sleep 1000; }")
    batch.allocate()
    eventually((batch.top / "begun").exists)
    batch.script.kill()
    batch.script.wait()
    batch.signal_all(signal.SIGTERM)
    eventually(lambda: all(note.read_text() for note in batch.folder.glob("notes.*/over")))
    batch.kill()
    assert ids_of_jobs(batch.serve()) == {job}


def test_a_notice_before_the_restore_opens_no_node_and_requeues_the_job(batch):
    def pids() -> set[int]:
        return {node.pid for node in batch.client().nodes()}

    job = submit_one(batch.serve())
    batch.warn()
    batch.exit_code()
    with held_before_restore(batch):
        first = pids()
        signal_groups(batch.tasks(), signal.SIGTERM)
        eventually(lambda: first.isdisjoint(pids()))
        assert_closed(batch)
    assert batch.exit_code() == 75 and batch.calls("scontrol") == ["requeue 7"]
    assert "is ready" not in batch.output() and not batch.node_folders()
    assert ids_of_jobs(batch.serve(hosts=range(11, 16))) == {job}


def test_a_job_does_not_serve_if_another_has_gone_on_from_its_backup_meanwhile(batch):
    batch.serve()
    batch.warn()
    batch.exit_code()
    mark = batch.folder / "backup/.outdated-by"
    with held_before_restore(batch):
        mark.write_text("harrow-8\n")
    assert batch.exit_code() == 1 and "is ready" not in batch.output()
    assert mark.read_text() == "harrow-8\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see 9-S1")
def test_an_allocation_goes_on_from_the_folders_though_three_hosts_had_been_replaced(batch):
    client = batch.serve(hosts=range(1, 9))
    job = submit_one(client)
    signal_groups(batch.tasks()[5:], signal.SIGKILL)
    eventually(lambda: sum(node.alive for node in client.nodes()) == 5)
    batch.kill()
    assert ids_of_jobs(batch.serve(hosts=range(1, 6))) == {job}


def test_no_allocation_goes_on_from_a_backup_that_lacks_what_was_confirmed(batch):
    batch.environment["HARROW_BACKUP"] = str(batch.top / "saved")
    jobs = {submit_one(batch.serve("sleep", "1000"))}
    batch.warn()
    batch.exit_code()
    jobs.add(submit_one(batch.serve("sleep", "1000")))
    batch.kill()
    assert "--nodelist h1,h2,h3,h4,h5,h6 " in batch.refusal("sleep", "1000", hosts=range(11, 16))

    batch.environment["SLURM_JOB_ID"] = "8"
    assert f"may lack what the job of {batch.folder} has" in batch.refusal("sleep", "1000")

    # As the first refusal advises.
    batch.environment["SLURM_JOB_ID"] = "9"
    (batch.top / "harrow-9").symlink_to(batch.folder)
    assert ids_of_jobs(batch.serve("sleep", "1000")) == jobs
    batch.warn()
    assert batch.exit_code() == 75 and not batch.node_folders()
    assert not (batch.top / "saved/.outdated-by").exists()

    (batch.top / "saved").rename(batch.top / "moved")
    assert "backup is not in" in batch.refusal("sleep", "1000")
