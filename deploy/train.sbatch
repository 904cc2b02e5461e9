#!/bin/bash
# One worker on each node, for a run that lies wholly within this job. See docs/operations.md.
#SBATCH --job-name=swarmfill --nodes=3 --ntasks-per-node=1
# A worker gets its node's processors, memory and GPUs. By default it would pull on one core.
#SBATCH --exclusive --mem=0
# Where a job must ask for its GPUs, remove one # from the next line.
##SBATCH --gpus-per-node=8
#SBATCH --requeue --no-kill --open-mode=append
# Two jobs of this name never run at once.
#SBATCH --dependency=singleton
set -euo pipefail

address_of() {
  local host  # Without --all, sinfo leaves out hidden partitions.
  host=$(sinfo --all --noheader --Node --nodes="$1" --format=%o | sed -n 1p)
  echo "${host:?sinfo has no address for $1}:${PORT:-7400}"
}

worker() {
  local stopped= status
  trap stopped=yes TERM
  SWARMFILL_LISTEN=$(address_of "$SLURMD_NODENAME")
  export SWARMFILL_LISTEN SWARMFILL_CREDENTIALS=. SWARMFILL_HANDOVER_FOLDER=handover
  cd "worker$SLURM_PROCID" || exit
  while true; do
    python ../train.py --closed --text ../text.txt --checkpoint ../checkpoint.safetensors --save-every 900 "$@"
    status=$?
    # Status 2 is for wrong settings, which a restart does not mend.
    if [[ $stopped || $status == [02] ]]; then exit $status; fi
    sleep 2 || exit
  done
}

# Slurm has ended the earlier workers on every node that it can reach. Any other node of an earlier
# start may still be training, so no worker starts until Slurm has reached it too.
# If such a node is gone for good, delete its lines from the file nodes-used.
ours=$(scontrol show hostnames "$SLURM_JOB_NODELIST")
echo "$ours" >>nodes-used
said=
while true; do
  silent=$(sinfo --all --noheader --Node --dead --format=%N | sort --unique)
  silent=$(grep --line-regexp --fixed-strings --file=nodes-used <<<"$silent" || true)
  [[ $silent ]] || break
  [[ $silent == "$said" ]] || echo "Waiting for ${silent//$'\n'/, }, which may still hold the run." >&2
  said=$silent
  sleep 10
done
SWARMFILL_NEIGHBORS=
for node in $ours; do
  SWARMFILL_NEIGHBORS+="$(address_of "$node") "
done

export PATH SWARMFILL_NEIGHBORS SWARMFILL_FOUNDER_WAIT_S=30
export TORCH_ELASTIC_SHUTDOWN_TIMEOUT=900  # torchrun would kill its ranks 30 s after SIGTERM.
export -f address_of worker
# A TERM for this shell or its process group, as from `scancel --full`, must reach the workers, who
# save. It must not reach srun, which would kill them, and they are also killed if this shell ends.
trap 'scancel --quiet --signal=TERM "$SLURM_JOB_ID" || true' TERM
setsid --wait srun --export=ALL --label --no-kill --kill-on-bad-exit=0 --wait=0 \
  "$BASH" -c 'worker "$@"' worker "$@" &
while kill -0 $! 2>/dev/null; do wait $! || true; done
wait $!
