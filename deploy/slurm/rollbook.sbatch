#!/usr/bin/env bash
# A cluster on the job's nodes, for as long as your trainer runs. deploy/README.md has the steps.
#
#     sbatch rollbook.sbatch SHARED_DIR UPSTREAM_URL TRAINER [ARGUMENT]...
#
#SBATCH --job-name=rollbook
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=6
# The cluster survives the loss of a node, so the job should too.
#SBATCH --no-kill
# A preempted job starts again, and its trainer's `resume` finds the last checkpoint in the archive.
#SBATCH --requeue
# The time limit gives the same notice as a preemption: SIGTERM to every step, and none to this script.
#SBATCH --signal=TERM@120
set -euo pipefail

shared=$(realpath -e "$1") upstream=$2
shift 2

# Each allocation has other nodes and empty disks, so each is a new cluster. Only the archive is carried over.
job=$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
data=${LOCAL_DISK:-/tmp}/rollbook-$job
export ROLLBOOK_CONFIG=$shared/$job/rollbook.toml
rollbook init --config "$ROLLBOOK_CONFIG" --dir "$data" --upstream "$upstream" --port "${PORT:-8400}" \
    --archive "$shared/archive" --notice 600 --host "$(scontrol show hostnames | paste -sd,)" >/dev/null
mkdir -p "$shared/archive"

# Slurm's name for a node need not be its hostname. Without --overlap, the trainer could start no step.
on_each_node=(srun --overlap --cpus-per-task="$SLURM_CPUS_PER_TASK" --label --no-kill --kill-on-bad-exit=0 --wait=0
    bash -c 'exec rollbook "$@" --config "$ROLLBOOK_CONFIG" --host "$SLURMD_NODENAME"' -)

"${on_each_node[@]}" doctor
"${on_each_node[@]}" node --log "$data/node.log" &
nodes=$!

stop() {
    scancel --signal=INT "$SLURM_JOB_ID.1" || true # Step 0 was the doctor. SIGTERM would be a notice.
    wait "$nodes" || true
    srun --overlap --no-kill bash -c 'cp "$0/node.log" "$1/$SLURMD_NODENAME.log"' "$data" "$shared/$job" || true
    # Slurm requeues a preempted job only if it is still running when its grace ends.
    if [[ $(squeue --noheader --jobs="$SLURM_JOB_ID" --Format=State,PreemptTime) =~ ^RUNNING\ +[0-9] ]]; then
        scontrol requeue "$SLURM_JOB_ID"
    fi
}
trap stop EXIT

# Beside a used archive, `status` has a problem until the trainer resumes. So this waits only for the ledger.
deadline=$((SECONDS + 120))
until grep -Eq '^ledger +([1-9][0-9]*) of \1 ' <(rollbook status 2>&1); do
    ((SECONDS < deadline)) || { rollbook status; break; }
    sleep 1
done

"$@" &
trainer=$!

# Only steps get the notice, so a small one passes it on. A trainer that is a step has it already.
# A `sleep` that outlived that step would keep the job from ending.
if [[ ${1##*/} != srun ]]; then
    srun --overlap --quiet --nodes=1 --ntasks=1 --nodelist="$SLURMD_NODENAME" \
        bash -c 'trap "kill -s $0 $1; kill -s KILL \$! 2>/dev/null; exit 0" TERM; while :; do sleep 600 & wait; done' \
        "${NOTICE_SIGNAL:-TERM}" "$trainer" &
fi
wait "$trainer"
