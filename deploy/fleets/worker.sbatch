#!/bin/sh
# One worker as a Slurm job. It needs forkhunt on the PATH, and FORKHUNT_CLUSTER (docs/fleets.md).
#SBATCH --job-name=forkhunt-worker
#SBATCH --cpus-per-task=8
#SBATCH --mem-per-cpu=2G
#SBATCH --time=04:00:00
#SBATCH --requeue
#SBATCH --signal=B:TERM@60
set -eu

# The cache holds machine code, so it belongs on the node's own disk. Jobs on one node share it.
directory="${TMPDIR:-/tmp}/forkhunt-$(id -u)"
install -d -m 700 "$directory"
export FORKHUNT_CACHE_DIR="$directory/cache"
trap 'rm -rf "$directory/$SLURM_JOB_ID"' EXIT

forkhunt worker --data-dir "$directory/$SLURM_JOB_ID" --jobs "$SLURM_CPUS_PER_TASK" \
    --idle-timeout "${FORKHUNT_IDLE_TIMEOUT:-10m}" &
worker=$!
# The script stays until the worker has handed its tasks back.
trap 'kill "$worker"; wait "$worker"' TERM
wait "$worker"
