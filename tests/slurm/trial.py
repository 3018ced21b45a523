"""deploy/slurm/harrow.sbatch on a real Slurm. `make deployment` runs this; `make test` does not."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harrow.command import find_program

from ..faults.host.namespaces import ENVIRONMENT, isolated
from ..support import PATIENCE_SECONDS

ROOT = Path(__file__).parents[2]
SCRIPT = ROOT / "deploy/slurm/harrow.sbatch"
NIGHT = f"{sys.executable} -m tests.slurm.night"
# Slurm's queue is empty only once all of the job has ended.
AFTERWARDS = """
while [[ $(squeue --noheader) ]]; do sleep 0.2; done
scontrol show job 1 | grep -oE '(JobState|ExitCode)=[^ ]*' | head -2
cat slurm-1.out
echo "left: $(cat /proc/[0-9]*/comm | grep -xE 'harrow|etcd')$(ls scratch)."
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="Slurm's daemons need root")


def try_out(folder: Path, commands: str) -> str:
    """What the commands and the job printed. No process, data or secret may be left."""
    (folder / "scratch").mkdir()
    settings = {
        "HARROW_PROGRAM": find_program(),
        "HARROW_SCRATCH": str(folder / "scratch"),
        "PYTHONPATH": str(ROOT),
    }
    # tests/conftest.py sets some, which would override both the defaults and a trial's own file.
    inherited = {name: text for name, text in ENVIRONMENT.items() if not name.startswith("HARROW_")}
    command = [ROOT / "tests/slurm/with-slurm", folder, "bash", "-c", commands + AFTERWARDS]
    done = subprocess.run(
        isolated(command),
        env=inherited | settings,
        stdout=subprocess.PIPE,
        text=True,
        timeout=PATIENCE_SECONDS,
    )
    print(done.stdout)
    assert done.stdout.endswith("left: .\n")
    assert not list(folder.glob("harrow-1/certificates"))
    return done.stdout


def test_a_script_gets_right_answers_from_three_hosts_though_a_node_dies(tmp_path):
    output = try_out(tmp_path, f"sbatch -N 3 --ntasks-per-node 2 --mem 300M {SCRIPT} {NIGHT}")
    assert "right on 6 nodes of 3 hosts" in output
    assert "JobState=COMPLETED" in output
    assert sum("stopping" in log.read_text() for log in tmp_path.glob("harrow-1/logs/*")) == 5


def test_one_host_will_do_and_the_job_fails_as_its_command_does(tmp_path):
    options = "-N 1 --ntasks-per-node 5 --mem 600M"
    output = try_out(tmp_path, f"sbatch {options} {SCRIPT} sh -c '{NIGHT}; exit 7'")
    assert "right on 5 nodes of 1 hosts" in output
    assert "ExitCode=7:0" in output


def test_without_a_command_it_serves_others_until_it_is_cancelled(tmp_path):
    output = try_out(
        tmp_path,
        f"""
        sbatch -N 3 --ntasks-per-node 2 --mem 300M {SCRIPT}
        until grep -qs 'is ready' slurm-1.out; do sleep 0.2; done
        source harrow-1/env
        {NIGHT}
        scancel 1""",
    )
    assert "right on 6 nodes" in output
    assert "JobState=CANCELLED" in output


# The first allocation is too slow to finish the job.
SLOW = "echo 'max-flops = 3e8' > slow.toml; export HARROW_CONFIG=$PWD/slow.toml"
LONG_NIGHT = f"--ntasks-per-node 2 --mem 300M {SCRIPT} {sys.executable} -m tests.slurm.long_night"


def test_near_its_time_limit_a_job_is_backed_up_and_requeued_and_goes_on(tmp_path):
    output = try_out(
        tmp_path,
        f"""{SLOW}
        sbatch -N 3 --time 1 {LONG_NIGHT}
        until [[ $(squeue --noheader --format %T) == PENDING && -e harrow-1/backup ]]; do
          sleep 0.2
        done
        : > slow.toml
        sleep 2  # Slurm refuses to start a job in the second in which it ended.
        scontrol update JobId=1 StartTime=now""",
    )
    (job, _), (same_job, step) = re.findall(r"found job (\w+) at step (\d+)", output)
    assert job == same_job and int(step) > 0
    assert "Added from" in output and "with 1 checkpoint" in output
    assert "right\n" in output and "JobState=COMPLETED" in output


def test_nothing_is_deleted_if_the_backup_fails(tmp_path):
    output = try_out(
        tmp_path,
        f"""{SLOW}
        WARNS_ITSELF=1 HARROW_BACKUP=$PWD/slow.toml/backup sbatch -N 3 {LONG_NIGHT}
        until grep -qs 'backup has failed' slurm-1.out; do sleep 0.2; done
        scancel 1
        while [[ $(squeue --noheader) ]]; do sleep 0.2; done
        echo "kept $(ls -d scratch/*/store | wc -l) of $(wc -l < harrow-1/kept-data)"
        rm -r scratch/* harrow-1/certificates && echo 'and the certificates'""",
    )
    assert "kept 6 of 6\nand the certificates" in output


SERVE = f"-N 3 --ntasks-per-node 2 --mem 300M --time 60 {SCRIPT}"
HELPERS = f"""
ready() {{ until (( $(cat slurm-*.out | grep -c 'is ready') == $1 )); do sleep 0.2; done 2>&-; }}
state() {{ squeue --noheader --jobs $1 --format %T; }}
start_again() {{
  until [[ $(state $1) == PENDING ]]; do sleep 0.2; done
  sleep 2  # Slurm refuses to start a job in the second in which it ended.
  scontrol update JobId=$1 StartTime=now
}}
solve() {{ (source harrow-1/env; {sys.executable} -m tests.slurm.night --gently); }}
count_jobs() {{ (source harrow-1/env; echo "done: $($HARROW_PROGRAM jobs | grep -c done)"); }}
"""


@pytest.mark.parametrize(
    "event",
    ["sbatch -p higher -N 3 --exclusive --mem 900M -o /dev/null --wrap true", "scontrol requeue 1"],
    ids=["preempted", "requeued"],
)
def test_a_job_that_slurm_takes_away_is_backed_up_and_goes_on(tmp_path, event):
    output = try_out(
        tmp_path,
        f"""{HELPERS}
        sbatch {SERVE}; ready 1; solve
        cp harrow-1/certificates/ca.pem .
        {event}
        start_again 1; ready 2; count_jobs
        cmp ca.pem harrow-1/certificates/ca.pem && echo 'still trusted'
        scancel 1""",
    )
    assert "still trusted" in output
    assert "done: 1" in output and "Added from" in output


def test_the_last_task_of_an_array_leaves_its_sibling_alone(tmp_path):
    output = try_out(
        tmp_path,
        f"""{HELPERS}
        sbatch --array 0-1 -o slurm-%j.out {SERVE}; ready 2; solve
        scancel --batch --signal USR1 1_1
        start_again 1_1; ready 3; count_jobs
        echo "sibling: $(state 1_0) $(grep -c 'is ready' slurm-2.out)"
        scancel 1""",
    )
    assert "done: 1" in output and "sibling: RUNNING 1" in output


def test_a_job_from_a_step_of_an_arrays_task_is_its_own(tmp_path):
    output = try_out(
        tmp_path,
        f"""{HELPERS}
        export step=0.05
        child="sbatch {SERVE} sh -c 'echo step \\$step; exec sleep 600'"
        echo "SLURM_LABELIO=1 SRUN_CPUS_PER_TASK=9 $child; sleep 600" > parent
        sbatch --array 4 --mem-per-cpu 10M --requeue -o slurm-1.out --wrap 'srun sh parent'
        ready 1; scancel --batch --signal USR1 2
        start_again 2; ready 2
        echo "parent: $(state 1_4) $(grep -c Submitted slurm-1.out)"
        cat slurm-2.out; scancel 1 2""",
    )
    assert "parent: RUNNING 1" in output and "step 0.05" in output


FIND_FIRST_HOSTS_PROCESSES = """
tasks=$(grep -lzs '^SLURMD_NODENAME=host1$' /proc/[0-9]*/environ | cut -d/ -f3)
parents=$(ps -o ppid= -p "$(echo $tasks)" | awk '$1 > 1')
"""
AFTER_THE_FIRST_HOST = """
rm -r scratch/*host1*
until grep -q Requeuing slurmctld.log; do sleep 0.2; done
slurmd -N host1; scontrol update NodeName=host1 State=RESUME
start_again 1; ready 2; count_jobs; scancel 1"""


def test_the_other_hosts_back_up_and_requeue_when_the_first_fails(tmp_path):
    output = try_out(
        tmp_path,
        f"""{HELPERS}
        sbatch {SERVE}; ready 1; solve
        {FIND_FIRST_HOSTS_PROCESSES}
        kill -KILL $(< /run/slurm/host1.pid) $parents $tasks
        {AFTER_THE_FIRST_HOST}""",
    )
    assert "done: 1" in output and "Added from" in output


def test_the_other_hosts_outlive_a_first_whose_processes_die_one_by_one(tmp_path):
    output = try_out(
        tmp_path,
        f"""{HELPERS}
        sbatch {SERVE}; ready 1; solve
        {FIND_FIRST_HOSTS_PROCESSES}
        for each in $(< /run/slurm/host1.pid) $parents $tasks; do kill -KILL $each; sleep 0.01; done
        {AFTER_THE_FIRST_HOST}""",
    )
    assert "done: 1" in output and "Added from" in output


@pytest.mark.parametrize(
    "event",
    ["kill -TERM $tasks", "scancel --full --signal TERM 1", "kill -KILL $(pgrep -ox slurm_script)"],
    ids=["first_host_shuts_down", "sigterm_to_all", "script_is_killed"],
)
def test_a_job_that_a_signal_ends_leaves_a_backup(tmp_path, event):
    output = try_out(
        tmp_path,
        f"""{HELPERS}
        sbatch {SERVE}; ready 1; solve
        {FIND_FIRST_HOSTS_PROCESSES}
        {event}
        while [[ $(squeue --noheader) ]]; do sleep 0.2; done
        [[ ! -e harrow-1/logs/take-over ]] || rm -r harrow-1/certificates
        grep -s . harrow-1/logs/take-over""",
    )
    assert "backup: 1 job" in output
