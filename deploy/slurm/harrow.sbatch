#!/bin/bash
# Starts a Harrow node in each task of the allocation, runs a command, and takes the cluster down:
#
#     sbatch --nodes 16 --exclusive --mem 240G --time 12:00:00 harrow.sbatch python night.py
#
# The command gets the job's environment, plus the cluster's address, token and certificate.
# Without a command, the cluster serves until the job is cancelled, and others reach it after
# `source harrow-JOB/env`. It needs five tasks, so on fewer hosts raise --ntasks-per-node.
#
# However the allocation ends, the cluster is closed and backed up. The nodes' data is deleted only
# if that succeeds; harrow-JOB/kept-data lists what is not. The next allocation then needs those
# hosts: it never goes on from a backup that may lack what was confirmed.
#
# Ten minutes before the time limit, it does so and requeues itself. The next allocation restores
# the backup and runs the command again, whose submissions find their jobs by their idempotency
# keys. For a large backup, ask for more time: sbatch --signal B:USR1@1800.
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

# Not -e: Slurm's SIGTERM ends whichever program is running, and the script has to go on.
set +aefC -uo pipefail
export -n SHELLOPTS
SECONDS=0

### What the job has inherited

# That is for the command alone. It may be from another job, cluster or shell, so the script forgets
# whatever could steer it: names without capitals, which are the script's own, and the variables of
# Slurm's commands, but for those that find the controller or that Slurm sets anew for every job.
unset -v $(compgen -v | grep -v '[[:upper:]]') HARROW_{ADDRESS,TOKEN_FILE,CA_FILE}
warned=
trap 'warned=1' USR1
mapfile -d '' submitted < /proc/$$/environ
for name in ${!SLURM_@} ${!SRUN_@} ${!SQUEUE_@} ${!SCANCEL_@} ${!SCONTROL_@}; do
  case ${name#SLURM_} in
    CONF | CONF_SERVER | JWT | SACK_SOCKET | CLUSTER_NAME | JOB_ID | JOBID) ;;
    JOB_NODELIST | NODELIST | JOB_NUM_NODES | NNODES | JOB_CPUS_PER_NODE | CPUS_ON_NODE) ;;
    TASKS_PER_NODE | NTASKS_PER_NODE) ;;
    *) export -n "$name" ;;
  esac
done

# Slurm sets the other variables only where they apply, so only its record tells which are this
# job's. The id of an array's last task also lists its siblings.
fields=JobID,ArrayJobID,ArrayTaskID,RestartCnt,NumTasks,cpus-per-task,MinMemory
until record=$(timeout -s KILL 60 squeue --jobs "$SLURM_JOB_ID" --noheader --Format "$fields"); do
  (( SECONDS < 300 )) || { echo "Slurm does not describe job $SLURM_JOB_ID" >&2; exit 75; }
  sleep 2
done
read -r _ array array_task restarts ntasks cpus memory < <(grep "^$SLURM_JOB_ID " <<< "$record")

[[ ${SLURM_NTASKS:-} != "$ntasks" ]] || export SLURM_NTASKS
[[ ${SLURM_CPUS_PER_TASK:-} != "$cpus" ]] || export SLURM_CPUS_PER_TASK
export restarts mib_per_host=${SLURM_MEM_PER_NODE:-0} mib_per_cpu=${SLURM_MEM_PER_CPU:-0}
if [[ $memory == 0 ]]; then
  mib_per_host=0 mib_per_cpu=0
elif (( mib_per_host && mib_per_cpu )); then  # squeue does not say which of them it shows.
  record=$(timeout -s KILL 60 scontrol --oneliner show job "$SLURM_JOB_ID") || exit 75
  if [[ $record == *" MinMemoryCPU="* ]]; then mib_per_host=0; else mib_per_cpu=0; fi
fi

### Settings

export HARROW_PROGRAM=${HARROW_PROGRAM:-harrow}
export first_port=${HARROW_PORT:-$((20000 + SLURM_JOB_ID % 10 * 100))}

# Every host must see this folder, and a job that is requeued keeps it. It has:
#
#     tasks     for each task: its number on its host, the host, its address, its node's folder
#     voters    the addresses that founded the cluster
#     unsaved   a copy of `tasks`, while those folders may have changes that no backup has
#     saved     the backup's folder, once that has taken the place of such folders
#     ended     the command's exit code, from its end until the job's
#     notes.*   what an allocation's script and tasks tell each other: see `declare_that`
export folder=$PWD/harrow-$SLURM_JOB_ID
export backup=${HARROW_BACKUP:-$folder/backup}
export job=$SLURM_JOB_ID
if [[ $array_task == [0-9]* ]]; then
  job=${array}_$array_task  # One task's plain id names the whole array.
  [[ -z ${HARROW_BACKUP:-} ]] || backup=${HARROW_BACKUP%/}-$array_task
fi
# `unsaved` as other jobs see it: a file in the backup's folder, which names this job's.
export outdated=.outdated-by

### For the script and its tasks alike

# Notes need neither Slurm's controller nor any one host. Each is a file that is there from the
# start, since NFS remembers for a while that a name is absent.
#
#     signalled    Slurm has sent SIGTERM, so it is ending the allocation
#     short        fewer tasks are left than the four voters that a backup needs
#     disposable   the nodes' data may be deleted
#     over         the nodes are to stop
#     answered     some task is still there; the script keeps taking this back
#     deserted     no task answers any more
declare_that() { echo yes > "$notes/$1"; }
is() { read -r _ 2> /dev/null < "$notes/$1"; }

runs() { kill -0 "$1" 2> /dev/null; }

# ends_within SECONDS PID
ends_within() {
  local deadline=$((SECONDS + $1))
  while runs "$2" && (( SECONDS < deadline )); do sleep 0.1; done
  ! runs "$2"
}

# end_process SIGNAL PID
end_process() {
  kill -s "$1" "$2" 2> /dev/null
  ends_within 5 "$2" || kill -KILL "$2" 2> /dev/null
}

# Sets `left`, in seconds. If Slurm does not say, its last answer stands. No limit counts as a day.
read_time_left() {
  local answer
  answer=$(SLURM_TIME_FORMAT=%s timeout -s KILL 5 squeue --jobs "$job" --noheader --format %e)
  [[ ! $answer =~ ^[0-9]+$ ]] || time_limit=$answer
  left=86400
  [[ -z ${time_limit:-} ]] || left=$((time_limit - $(printf '%(%s)T')))
}

# Shows the tasks that this shell is there to take the cluster down.
start_pulse() {
  (
    trap '' TERM
    while runs $$ && ! is over; do
      echo "$$ $SECONDS" > "$notes/pulse"
      sleep 1
    done
  ) &> /dev/null &
}

# As `kept-data` lists them.
node_folders() {
  local number host data
  while read -r number host _ data; do echo "$host-$number $host:$data"; done < "$folder/tasks"
}

release_data() {
  declare_that disposable
  local others
  others=$(grep -vxFf <(node_folders) "$folder/kept-data" 2> /dev/null)
  case $? in
    0) echo "$others" > "$folder/kept-data" ;;
    1) rm -f "$folder/kept-data" ;;
  esac
}

# Whether another job has gone on from that backup, and has not replaced it.
outdated_by_other() { [[ -e $1/$outdated && ! $(< "$1/$outdated") -ef $folder ]]; }

# One try, for so many seconds. A job that is slow to save must leave time for copying the others.
try_backup() {
  local report status to_save=$(($1 > 30 ? $1 / 3 : 7))
  ! is signalled || to_save=0  # The gangs have only just resumed.
  report=$(timeout -s KILL "$1" "$HARROW_PROGRAM" backup "$backup" --close --save-seconds $to_save)
  status=$?
  if (( status == 0 )); then
    echo "$backup" > "$folder/saved"
    (trap '' TERM; rm -f "$folder/unsaved"; outdated_by_other "$backup" || rm -f "$backup/$outdated")
    release_data
  fi
  [[ -z $report ]] || echo "$report"
  return $status
}

addresses() { cut -d' ' -f3 | paste -sd,; }
count_hosts() { cut -d' ' -f2 | sort -u | wc -l; }

# may_lose LINES FILE: whether the cluster of that file's tasks survives the loss of those.
may_lose() {
  (( $(wc -l <<< "$1") <= 2 || $(count_hosts <<< "$1") == 1 && $(count_hosts < "$2") >= 3 ))
}

# A ledger restarts only with all its voters. Each change was on three disks, so one is left.
recover() { "$HARROW_PROGRAM" recover --certificates "$folder/certificates" --address "$@"; }
recover_at() { recover "$1" --accept-the-risk; }

# Hosts that failed long ago may be many, since the cluster has replaced them.
recovers_all_at() { [[ $(recover "$1" 2> /dev/null) == *"has every confirmed change"* ]]; }

# SIGTERM has restarted the nodes, but not those of a failed host. Fails if the ledger then serves
# but may lack something, since no backup of it may then stand for the folders.
revive_ledger() {
  local missing survivors deadline=$((SECONDS + 6))
  until all_have restarted || (( SECONDS >= deadline )); do sleep 0.1; done
  missing=$(grep -vxFf "$notes/restarted" "$folder/tasks")
  survivors=$(sed 16q "$notes/restarted" | addresses)
  [[ $missing ]] && { may_lose "$missing" "$folder/tasks" || recovers_all_at "$survivors"; } || return 0
  (( $(wc -l < "$notes/restarted") >= 4 )) || declare_that short
  recover_at "$survivors"  # It refuses if there is a quorum.
  (( $? != 1 ))
}

# Returns the last try's exit code. It leaves 25 s for stopping the nodes and requeueing. After
# SIGTERM, nobody says when SIGKILL will follow, so it tries for five minutes.
back_up() {
  local tries status left began=$SECONDS
  for ((tries = 1; ; ++tries)); do
    ! is signalled || revive_ledger || return
    read_time_left
    local deadline=$((SECONDS + left - 25))
    ! is signalled || (( deadline > began + 300 )) || deadline=$((began + 300))
    try_backup $((deadline - SECONDS > 12 ? deadline - SECONDS : 12))
    status=$?
    ! is disposable || return 0
    echo "The backup has failed. If none succeeds, the nodes' data stays: see $folder/kept-data" >&2
    note_command_end
    if (( SECONDS + 10 >= deadline )) || nodes_are_gone || [[ $tries -ge 3 && -e $folder/ended ]]
    then
      return $status
    fi
    if is signalled || [[ -e $folder/ended ]]; then sleep 1; else sleep 10; fi
  done
}

# A task adds a line to the note `terminated` if it gets SIGTERM, to `died` if its node does without
# that, to `restarted` if it starts its node again, and to `finished` when it has cleaned up.
all_have() {
  local lines tasks
  mapfile lines < "$notes/$1"
  mapfile tasks < "$folder/tasks"
  (( ${#lines[@]} >= ${#tasks[@]} ))
}

nodes_are_gone() { is over || is deserted || all_have died; }

# A command that Slurm has ended has not done its work. Nor has one that failed while its cluster
# was being taken away.
note_command_end() {
  [[ ${command_pid:-} ]] && ! runs "$command_pid" || return 0
  wait "$command_pid"
  local status=$?
  command_pid=
  sleep 0.5  # Slurm signals one process after another.
  [[ -z $cancelled ]] || return 0
  if (( status == 0 )) || { [[ -z $closing ]] && ! is signalled && ! is over; }; then
    kill "$alarm" 2> /dev/null
    exit_code=$status
    echo $status > "$folder/ended"
  fi
}

requeue() {
  (( restarts < ${HARROW_REQUEUES:-10} )) &&
    timeout -s KILL 60 scontrol requeue "$job"
}

### In each task

# Debian gives a machine's own name a loopback address, which others cannot use.
own_ip() {
  if [[ ${HARROW_INTERFACE:-} ]]; then
    ip -4 -brief address show "$HARROW_INTERFACE" | awk '{ sub("/.*", "", $3); print $3 }'
  else
    { getent ahostsv4 "$SLURMD_NODENAME"; hostname -I; } | awk '!/^127\./ && !n++ { print $1 }'
  fi
}

# Prints its line of `tasks`. Sorted, these begin with one task of each host.
introduce() {
  local task data scratch=${HARROW_SCRATCH:-${TMPDIR:-/tmp}}
  task="$SLURM_LOCALID $SLURMD_NODENAME $(own_ip):$((first_port + SLURM_LOCALID))"
  data=$(grep -s "^$task " "$folder/unsaved" | cut -d' ' -f4-)
  if [[ ! -O $data || ! -e $data/cluster ]]; then
    mkdir -p "$scratch"
    # Another user could make the folder first, if its name could be guessed.
    data=$(mktemp -u "$scratch/harrow-$SLURM_JOB_ID-$SLURMD_NODENAME-$SLURM_LOCALID.XXXXXXXX")
  fi
  echo "$task $data"
}

# A sixth of the memory is left for etcd and the system. It has no grace, since Slurm's SIGTERM
# ends every etcd too, and so nothing could be saved. It serves no client before `harrow reopen`.
start_node() {
  local tasks mib
  tasks=$(grep -c "^[0-9]* $SLURMD_NODENAME " "$folder/tasks")
  mib=$((mib_per_host + mib_per_cpu * SLURM_CPUS_ON_NODE))
  (( mib > 0 )) || mib=$(awk '/^MemAvailable/ { print int($2 / 1024) }' /proc/meminfo)
  exec "$HARROW_PROGRAM" node ${HARROW_CONFIG:+--config "$HARROW_CONFIG"} "$@" \
    --id "$id" --host "$SLURMD_NODENAME" --address "$address" --data "$data" \
    --voters "$(< "$folder/voters")" ${contacts:+--contacts "$contacts"} \
    --certificates "$folder/certificates" \
    --memory "$((mib * 5 / 6 / tasks))MiB" --cores "$SLURM_CPUS_ON_NODE" \
    --threads "$((SLURM_CPUS_ON_NODE > tasks ? SLURM_CPUS_ON_NODE / tasks : 1))" \
    --closed --grace-seconds 0 --log "$folder/logs/$id.log"
}

# For a script whose host has failed. After SIGTERM, Slurm has decided what becomes of the job.
take_over() {
  echo "The script has fallen silent, so $id takes the cluster down"
  HARROW_ADDRESS=$address,$HARROW_ADDRESS  # The first hosts may all have failed with the script's.
  start_pulse
  [[ ! -e $folder/unsaved ]] || back_up  # One that has not served may lack what it was to restore.
  rm -f "$folder/env"
  declare_that over
  stop_node
  sleep 2
  is signalled || { [[ ! -e $folder/ended ]] && requeue; } || is signalled ||
    timeout -s KILL 60 scancel "$job"
}

# A host that shuts down sends SIGTERM too. Slurm's reaches every host that has not failed: half of
# all, or else so many that for some seconds no other task says that it was spared.
note_sigterm() {
  grep -qxF "$task" "$notes/terminated" || echo "$task" >> "$notes/terminated"
  (( ++since_sigterm != 2 )) || spared=$(< "$notes/spared")
  if (( 2 * $(count_hosts < "$notes/terminated") >= $(count_hosts < "$folder/tasks") )) ||
    [[ $since_sigterm == 6 && $(< "$notes/spared") == "$spared" ]]; then
    declare_that signalled
  fi
}

note_being_spared() {
  local others
  mapfile others < "$notes/terminated"
  (( ${#others[@]} == others_terminated )) || answer_until=$((SECONDS + 15))
  others_terminated=${#others[@]}
  (( SECONDS >= answer_until )) || echo "$id $SECONDS" > "$notes/spared"
}

# An empty node that only votes, on the port after those of its host's tasks.
start_fourth_voter() {
  local port=$((first_port + $(grep -c "^[0-9]* $SLURMD_NODENAME " "$folder/tasks")))
  contacts=$address id=$id-fourth address=${address%:*}:$port data=$fourth_data start_node --rejoin
}

stop_node() {
  [[ -z $fourth ]] || { end_process INT "$fourth"; rm -rf "$fourth_data"; }
  [[ -z $node ]] || end_process INT "$node"
  ! is disposable || (trap '' TERM; rm -rf "$data")
  echo "$id" >> "$notes/finished"
}

run_node() {
  local id=$SLURMD_NODENAME-$SLURM_LOCALID place address data node pulse heard silence=0
  local task stopped terminated restarted fourth fourth_data
  local spared since_sigterm=0 others_terminated=0 answer_until=0
  trap 'terminated=1' TERM
  trap 'stopped=1' INT
  read -r place _ address data < <(grep -n "^$SLURM_LOCALID $SLURMD_NODENAME " "$folder/tasks")
  task=$(sed -n "${place%:*}p" "$folder/tasks")
  [[ -O $data ]] || mkdir -m 700 "$data" || return
  start_node ${contacts:+--rejoin} &
  node=$!
  until is over || [[ $stopped ]]; do
    sleep 1
    is answered || declare_that answered
    if [[ $node ]] && ! runs "$node"; then
      node=
      sleep 0.2  # Slurm signals one process after another.
      [[ $terminated ]] || is signalled || echo "$id" >> "$notes/died"
    fi
    is signalled || if [[ $terminated ]]; then note_sigterm; else note_being_spared; fi
    if [[ -z $node ]] && is signalled && ! is over; then  # The backup needs it.
      start_node --rejoin &
      node=$!
      [[ $restarted ]] || echo "$task" >> "$notes/restarted"
      restarted=1
    fi
    if [[ -z $fourth ]] && is short && [[ $(sed 1q "$notes/restarted") == "$task" ]]; then
      fourth_data=$(mktemp -d "$data.XXXXXXXX")
      start_fourth_voter &
      fourth=$!
    fi

    # The tasks lose patience one after another, and the first to do so starts a pulse of its own.
    read -r pulse < "$notes/pulse"
    if [[ $pulse == "$heard" ]]; then (( ++silence )); else heard=$pulse silence=0; fi
    if (( silence > 30 + 5 * ${place%:*} )) || { (( silence > 3 + ${place%:*} )) && is signalled; }
    then
      take_over &>> "$folder/logs/take-over"
      return
    fi
  done
  stop_node
}
export -f $(compgen -A function)

### In the script

# What srun says is shown, but not the shell's word that it was killed: see `detach_tasks`.
in_each_task() {
  srun --job-name "$1" --export ALL --overlap --no-kill --kill-on-bad-exit=0 --wait 0 \
    --cpu-bind none bash -c "$1" 2>&3 3>&-
} 3>&2 2> /dev/null

list_tasks() {
  in_each_task introduce | sort -n > "$folder/tasks"
  task_count=$(wc -l < "$folder/tasks")  # Some releases of Slurm leave SLURM_NTASKS unset.
  (( task_count < 5 )) || return 0
  echo "Harrow needs five tasks, not $task_count; raise --nodes or --ntasks-per-node" >&2
  exit 2
}

missing_tasks() { grep -vxFf "$folder/tasks" "$folder/unsaved"; }

require_not_outdated() {
  outdated_by_other "$1" || return 0
  echo "$1 may lack what the job of $(< "$1/$outdated") has confirmed."
  echo "That job is still running, or has ended without a whole backup. Let it finish, or go on"
  echo "from its nodes' data: see 'If no backup succeeds' in operations.md."
  echo "To give its changes up, remove $1/$outdated and submit again."
  exit 1
}

backup_checksum() { cksum 2> /dev/null < "$backup/harrow-backup"; }

# A command may submit its jobs again, but nobody repeats a revocation or another client's job.
require_all_that_was_confirmed() {
  local each
  require_not_outdated "$backup"
  require_not_outdated "$source"
  if [[ -e $folder/unsaved ]]; then
    may_lose "$(missing_tasks)" "$folder/unsaved" && return
    echo "The last allocation ended without a whole backup, and this one cannot reach its nodes'" \
      "data, which stays where $folder/kept-data says. To go on from it, with the same tasks:"
    echo "    HARROW_PORT=$(sed 1q "$folder/unsaved" | addresses | sed 's/.*://') sbatch --hold" \
      "--nodelist $(cut -d' ' -f2 "$folder/unsaved" | sort -u | paste -sd,) ...  # as before"
    echo "    ln -s $folder harrow-NEW_JOB && scontrol release NEW_JOB"
    echo "To give up what only that data has, revocations too, remove $folder/unsaved and requeue"
    echo "this job, or remove $backup/$outdated and submit another with HARROW_BACKUP=$backup."
    exit 1
  elif read -r each 2> /dev/null < "$folder/saved" && [[ ! -e $each/harrow-backup ]]; then
    echo "The last allocation's backup is not in $each. Put it back, or remove $folder/saved to"
    echo "give it up, and requeue the job."
    exit 1
  fi
}

# Before the cluster confirms anything. A backup's folder that cannot be written only ever serves
# as a start.
mark_as_unsaved() {
  cp "$folder/tasks" "$notes/tasks" || exit
  if mkdir -p -m 700 "$backup" && [[ -w $backup ]]; then
    (set -o noclobber; echo "$folder" > "$backup/$outdated") 2> /dev/null
    require_not_outdated "$backup" >&2
    if [[ ! -e $folder/unsaved && $(backup_checksum) != "$first_checksum" ]]; then
      echo "Another job has replaced $backup while this one started; submit it again" >&2
      rm "$backup/$outdated"
      exit 1
    fi
    ls "$backup/$outdated" > /dev/null || exit
  fi
  mv "$notes/tasks" "$folder/unsaved" || exit
  sync "$folder"/{unsaved,} "$backup"/{"$outdated",} 2> /dev/null
}

live_nodes() {
  "$HARROW_PROGRAM" nodes --json --patience 1 2> /dev/null | grep -o '"alive":true' | wc -l
}

# wait_for_nodes COUNT SECONDS
wait_for_nodes() {
  local deadline=$((SECONDS + $2))
  until (( $(live_nodes) >= $1 )); do
    (( SECONDS < deadline )) && runs "$step" && ! nodes_are_gone || return
    sleep 0.5
  done
}

# Kills all below that process but the tasks, children first: srun, and any wrapper of the site's.
end_srun_below() {
  local child
  for child in $(pgrep -P "$1" | grep -vxFf <(pgrep -P "$1" -fx 'bash -c run_node')); do
    end_srun_below "$child"
    kill -KILL "$child" 2> /dev/null
  done
}

# A task that is killed leaves no note of it.
watch_tasks() {
  (
    trap '' TERM
    for ((silence = 0; silence < 30; ++silence)); do
      sleep 1
      runs $$ && ! is over || exit
      if is answered; then silence=0 && : > "$notes/answered"; fi
    done
    declare_that deserted
  ) &> /dev/null &
}

# srun kills all tasks if it gets SIGTERM, as when its host shuts down, and its child does so if it
# is killed. Nobody could then make a backup. The tasks need neither once they have started, and
# from then on only their notes tell of them.
detach_tasks() {
  end_srun_below "$step"
  step=$$
  watch_tasks
}

start_cluster() {
  export contacts=
  if [[ -e $folder/unsaved ]]; then
    echo "Going on from the nodes' data of the last allocation"
    contacts=$(grep -xFf "$folder/tasks" "$folder/unsaved" | sed 16q | addresses)
  else
    echo "$HARROW_ADDRESS" > "$folder/voters" || exit
  fi
  node_folders >> "$folder/kept-data" && sort -u -o "$folder/kept-data" "$folder/kept-data" || exit
  start_pulse
  in_each_task run_node &
  step=$!
  # Even with all those folders: an allocation that was cut short may have had other voters.
  if [[ $contacts ]] && ! wait_for_nodes 1 30; then
    recover_at "$contacts" || (( $? == 2 )) || exit 1  # It refuses if they were only slow.
  fi
  if ! wait_for_nodes "$task_count" 120; then
    echo "$(live_nodes) of $task_count nodes have started; see $folder/logs" >&2
    (( $(live_nodes) >= 5 )) || exit 1
  fi
  detach_tasks
}

# Clients of the last allocation may still be trying. They get 503 until the cluster is opened.
fill_cluster() {
  [[ -z $contacts ]] || { mark_as_unsaved; "$HARROW_PROGRAM" reopen > /dev/null; } || exit
  [[ ! -e $source/harrow-backup ]] || "$HARROW_PROGRAM" restore "$source" || exit
}

# Becomes the command. `env` reads each entry from a variable, since all users can see a program's
# arguments. `nice` only keeps it from taking a command such as h=0.5/run for one more entry.
exec_command() {
  local entry name count=0 words='-i --'
  for name in ADDRESS TOKEN_FILE CA_FILE; do
    name=HARROW_$name
    submitted+=("$name=${!name}")
  done
  for entry in "${submitted[@]}"; do
    [[ $entry == *=* ]] || continue
    export "entry_$((++count))=$entry"
    words+=" \${entry_$count}"
  done
  exec env -S "$words" "$(type -P nice)" -n 0 -- "$@"
}

# Requeues the job just before its limit, should the script itself hang, as on a shared folder.
start_alarm() {
  (
    until read_time_left; (( left <= 3 )); do
      for ((due = SECONDS + left - 3; SECONDS < due; )); do sleep 1 && runs $$ || exit; done
    done
    requeue
  ) &> /dev/null &
  alarm=$!
}

slurm_has_requeued() {
  local count
  count=$(timeout -s KILL 5 squeue --jobs "$job" --noheader --Format RestartCnt)
  [[ ${count// } == $((restarts + 1)) ]]
}

# Kept data is of use only with its certificates, and clients of the next allocation trust them.
take_down() {
  trap 'cancelled=1' TERM
  trap - EXIT
  [[ -z $command_pid ]] || end_process TERM "$command_pid"
  rm -f "$folder/env"
  [[ -z $step || $served || $contacts ]] || release_data  # It has nothing but what was restored.
  declare_that over
  local deadline=$((SECONDS + 12))
  while [[ $step ]] && { runs "$step" || is signalled; } && ! all_have finished; do
    (( SECONDS < deadline )) || break
    sleep 0.1
  done
  [[ -e $folder/kept-data || $goes_on && -z $cancelled ]] || slurm_has_requeued ||
    rm -rf "$folder/certificates"
  # Or else Slurm may requeue the job, or its owner may, for the backup.
  is signalled || [[ $earlier_code && -e $folder/unsaved ]] || rm -f "$folder/ended"
  kill "$alarm" 2> /dev/null
}

# A job whose results are only on scratch disks has not succeeded, though its command has.
exit_as_command() {
  [[ $1 == 0 && -e $folder/unsaved ]] || exit "$1"
  echo "The command has succeeded, but no backup has its jobs: see $folder/kept-data" >&2
  exit 1
}

finish() {
  take_down
  [[ -z $exit_code ]] || exit_as_command "$exit_code"
  [[ -z $cancelled ]] || exit 143
  if [[ $goes_on ]] && { requeue || [[ $cancelled ]]; }; then
    echo "Job $job is requeued"
  elif [[ ! -e $folder/unsaved ]]; then
    echo "To go on from $backup, submit again with HARROW_BACKUP set to it"
  fi
  exit 75  # EX_TEMPFAIL: the work is not done.
}

# A start that Slurm's notice has interrupted is tried again. One that Slurm has cancelled is not.
at_exit() {
  if (( $? != 143 )) && is signalled; then goes_on=1; finish; else take_down; fi
  [[ -z $earlier_code ]] || exit_as_command "$earlier_code"
}

# If a command has ended but its backup has not, this allocation only makes that.
earlier_code=
if [[ -e $folder/ended ]] && (( restarts > 0 )); then
  echo "The command has ended in the last allocation"
  earlier_code=$(< "$folder/ended")
fi
if [[ -z $earlier_code || ! -e $folder/unsaved ]]; then
  rm -f "$folder/ended"
  [[ -z $earlier_code ]] || exit "$earlier_code"
fi

step= command_pid= served= closing= cancelled= goes_on= exit_code=
start_alarm
mkdir -p "$folder/logs" && notes=$(mktemp -d "$folder/notes.XXXXXX") || exit
touch "$notes"/{signalled,short,disposable,over,answered,deserted,pulse} \
  "$notes"/{terminated,spared,died,restarted,finished} || exit
export notes
trap at_exit EXIT
trap 'exit 143' TERM
rm -f "$folder/env"
read_time_left
"$HARROW_PROGRAM" certificates "$folder/certificates" > /dev/null || exit

list_tasks
first_checksum=$(backup_checksum)
source=$backup
[[ -e $backup/harrow-backup ]] || source=${HARROW_BACKUP:-$backup}
require_all_that_was_confirmed >&2
HARROW_ADDRESS=$(head -5 "$folder/tasks" | addresses)
export HARROW_ADDRESS
export HARROW_TOKEN_FILE=$folder/certificates/admin.token HARROW_CA_FILE=$folder/certificates/ca.pem
start_cluster
fill_cluster
! is signalled || exit  # Once open, it would need a backup, for which there may be no time.

trap 'cancelled=1; declare_that signalled' TERM
mark_as_unsaved
served=1
if [[ $earlier_code ]]; then
  kill "$alarm" 2> /dev/null
  exit_code=$earlier_code
  back_up
  finish
fi
"$HARROW_PROGRAM" reopen > /dev/null || exit
cat > "$folder/env" <<END
export HARROW_ADDRESS=$HARROW_ADDRESS
export HARROW_TOKEN_FILE="$HARROW_TOKEN_FILE"
export HARROW_CA_FILE="$HARROW_CA_FILE"
END
echo "Harrow is ready: source $folder/env"
if (( $# )); then
  exec_command "$@" &
  command_pid=$!
fi

close_at=
until is signalled || is over || [[ $cancelled || $close_at && $SECONDS -ge $close_at ]]; do
  if (( $# )); then runs "$command_pid"; else runs "$step" && ! nodes_are_gone; fi || break
  if [[ $warned && -z $close_at ]]; then
    # A short allocation is warned as soon as it begins. It computes for two thirds of its time.
    read_time_left
    close_at=$((left <= 660 ? (SECONDS + left) * 2 / 3 : 0))
  else
    sleep 0.2
  fi
done
note_command_end
closing=1
back_up
# A folder that is refused now would be refused in every further allocation.
(( $? == 2 )) || goes_on=1
note_command_end
[[ -z $exit_code ]] || goes_on=
finish
