#!/bin/bash
# Starts a Harrow node in each task of the allocation, runs a command, and takes the cluster down:
#
#     sbatch --nodes 16 --exclusive --mem 240G --time 12:00:00 harrow.sbatch python night.py
#
# The command finds the cluster through its environment, and must save its results. Without a
# command, the cluster serves until the job is cancelled, and others reach it after
# `source harrow-JOB/env`. It needs five tasks, so on fewer hosts raise --ntasks-per-node.
#
# Ten minutes before the time limit, it backs the cluster up and requeues itself. The next
# allocation restores that and runs the command again, whose submissions find their jobs by their
# idempotency keys. For a large backup, ask for more time: sbatch --signal B:USR1@1800.
#
#     HARROW_PROGRAM    default: `harrow`, on the PATH of every host
#     HARROW_SCRATCH    a local disk; default: $TMPDIR, or /tmp
#     HARROW_INTERFACE  such as ib0; default: the address of each host's name
#     HARROW_PORT       of each host's first node; default: one that follows from the job's id
#     HARROW_CONFIG     a file of further settings, as in harrow.toml
#     HARROW_BACKUP     the backup's folder, which every host must see; default: harrow-JOB/backup
#     HARROW_REQUEUES   how often it may requeue itself; default: 10
#
#SBATCH --job-name harrow
#SBATCH --ntasks-per-node 1
#SBATCH --no-kill
#SBATCH --signal B:USR1@600
#SBATCH --requeue
#SBATCH --open-mode append
set -euo pipefail

export HARROW_PROGRAM=${HARROW_PROGRAM:-harrow}
export first_port=${HARROW_PORT:-$((20000 + SLURM_JOB_ID % 10 * 100))}
export folder=$PWD/harrow-$SLURM_JOB_ID  # Every host must see it.
backup=${HARROW_BACKUP:-$folder/backup}

# Debian gives a machine's own name a loopback address, which others cannot use.
own_ip() {
  if [[ ${HARROW_INTERFACE:-} ]]; then
    ip -4 -brief address show "$HARROW_INTERFACE" | awk '{ sub("/.*", "", $3); print $3 }'
  else
    { getent ahostsv4 "$SLURMD_NODENAME"; hostname -I; } | awk '!/^127\./ && !n++ { print $1 }'
  fi
}

# Sorted, these lines begin with one task of each host.
introduce() {
  echo "$SLURM_LOCALID $SLURMD_NODENAME $(own_ip):$((first_port + SLURM_LOCALID))"
}

run_node() {
  local id=$SLURMD_NODENAME-$SLURM_LOCALID
  local scratch=${HARROW_SCRATCH:-${TMPDIR:-/tmp}} data tasks mib
  mkdir -p "$scratch"
  # Another user could make a folder first, if its name could be guessed.
  data=$(mktemp -d "$scratch/harrow-$SLURM_JOB_ID-$id.XXXXXXXX") || return
  tasks=$(grep -c " $SLURMD_NODENAME " "$folder/tasks")
  mib=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
  (( mib > 0 )) || mib=$(awk '/^MemAvailable/ { print int($2 / 1024) }' /proc/meminfo)

  # The node gets Slurm's SIGTERM too. This shell outlives it, to remove its data. A sixth of the
  # memory is left for etcd and the system.
  trap : TERM INT
  "$HARROW_PROGRAM" node ${HARROW_CONFIG:+--config "$HARROW_CONFIG"} \
    --id "$id" --host "$SLURMD_NODENAME" --address "$(introduce | cut -d' ' -f3)" \
    --voters "$HARROW_ADDRESS" --certificates "$folder/certificates" --data "$data" \
    --memory "$((mib * 5 / 6 / tasks))MiB" --cores "$SLURM_CPUS_ON_NODE" \
    --threads "$((SLURM_CPUS_ON_NODE > tasks ? SLURM_CPUS_ON_NODE / tasks : 1))" \
    --grace-seconds 0 --log "$folder/logs/$id.log" || true
  if [[ -e $folder/not-backed-up ]]; then
    echo "$id $SLURMD_NODENAME:$data" >> "$folder/kept-data"
  else
    rm -rf "$data"
  fi
}
export -f own_ip introduce run_node

in_each_task() {
  srun --job-name "$1" --export ALL --overlap --no-kill --kill-on-bad-exit=0 --wait 0 \
    --cpu-bind none bash -c "$1"
}

live_nodes() {
  "$HARROW_PROGRAM" nodes --json --patience 1 2>/dev/null | grep -o '"alive":true' | wc -l
}

wait_for_nodes() {
  local tasks deadline=$((SECONDS + 120))
  tasks=$(wc -l < "$folder/tasks")
  until (( $(live_nodes) == tasks )); do
    if (( SECONDS > deadline )) || ! kill -0 "$nodes" 2>/dev/null; then
      echo "$(live_nodes) of $tasks nodes have started; see $folder/logs" >&2
      (( $(live_nodes) >= 5 )) && return
      exit 1
    fi
    sleep 0.5
  done
}

# Nothing if Slurm does not say.
seconds_left() {
  local end
  end=$(SLURM_TIME_FORMAT=%s squeue --jobs "$SLURM_JOB_ID" --noheader --format %e) || true
  [[ ! $end =~ ^[0-9]+$ ]] || echo $((end - $(date +%s)))
}

# A short allocation gets its signal as soon as it begins. It computes for two thirds of its time.
use_a_short_allocation() {
  local left until
  left=$(seconds_left)
  [[ $left ]] && (( left <= 660 )) || return 0
  until=$(((SECONDS + left) * 2 / 3))
  while (( SECONDS < until )) && kill -0 "$awaited" 2>/dev/null; do sleep 1; done
}

# Until it succeeds, or the command ends. Meanwhile nothing may be deleted.
back_up() {
  local left
  while kill -0 "$awaited" 2>/dev/null; do
    touch "$folder/not-backed-up"
    left=$(seconds_left)
    # A job that is slow to save must leave time for copying the others.
    "$HARROW_PROGRAM" backup "$backup" ${left:+--save-seconds $((left > 30 ? left / 3 : 10))} &
    if wait $!; then
      rm "$folder/not-backed-up"
      return
    fi
    echo "The backup has failed. If none succeeds, the nodes' data stays: see $folder/kept-data" >&2
    sleep 10 &
    wait $! || true
  done
  return 1
}

requeue() {
  if (( ${SLURM_RESTART_COUNT:-0} < ${HARROW_REQUEUES:-10} )) && scontrol requeue "$SLURM_JOB_ID"
  then
    echo "Job $SLURM_JOB_ID is requeued, and will go on from $backup"
  else
    echo "To go on from $backup, submit again with HARROW_BACKUP set to it"
  fi
}

stop_nodes() {
  local step
  step=$(squeue --steps --jobs "$SLURM_JOB_ID" --noheader --format '%i %j' |
         awk '$2 == "run_node" { print $1 }') || true
  [[ -z $step ]] || scancel --signal INT "$step" || true
  [[ -z ${nodes:-} ]] || wait "$nodes" || true
}

# Data that is kept is of use only with its certificates.
take_down() {
  trap '' TERM USR1
  rm -f "$folder/env"
  [[ -e $folder/not-backed-up || -e $folder/kept-data || ${goes_on:-} ]] ||
    rm -rf "$folder/certificates"
  stop_nodes
}

mkdir -p "$folder/logs"
trap take_down EXIT
trap 'exit 143' TERM
trap 'limit_is_near=1' USR1
rm -f "$folder/not-backed-up"  # A job that was requeued has the same folder, and certificates.
"$HARROW_PROGRAM" certificates "$folder/certificates" > /dev/null
in_each_task introduce | sort -n > "$folder/tasks"
task_count=$(wc -l < "$folder/tasks")  # Some releases of Slurm leave SLURM_NTASKS unset.
if (( task_count < 5 )); then
  echo "Harrow needs five tasks, not $task_count; raise --nodes or --ntasks-per-node" >&2
  exit 2
fi
cat > "$folder/env" <<END
export HARROW_ADDRESS=$(head -5 "$folder/tasks" | cut -d' ' -f3 | paste -sd,)
export HARROW_TOKEN_FILE="$folder/certificates/admin.token"
export HARROW_CA_FILE="$folder/certificates/ca.pem"
END
source "$folder/env"

in_each_task run_node &
nodes=$!
wait_for_nodes
if [[ -e $backup/harrow-backup ]]; then "$HARROW_PROGRAM" restore "$backup"; fi
echo "Harrow is ready: source $folder/env"

# In the background, so that a signal is handled at once.
if (( $# )); then "$@" & fi
awaited=$!
until [[ ${limit_is_near:-} ]] || ! kill -0 "$awaited" 2>/dev/null; do wait "$awaited" || true; done
if [[ ${limit_is_near:-} ]] && use_a_short_allocation && back_up; then
  goes_on=1
  (( $# == 0 )) || kill "$awaited" 2>/dev/null || true
  stop_nodes
  requeue
  exit 75  # EX_TEMPFAIL: the work is not done.
fi
wait "$awaited"
(( $# == 0 )) || rm -f "$folder/not-backed-up"  # The command has saved its results.
