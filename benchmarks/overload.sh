#!/usr/bin/env bash
# Runs a scenario that starts from the saturation rate, on nodes with so few CPUs that one client can overload them.
# Requires jq.
#
#   overload.sh NODE_CPUS retry-storm|hot-locks [BENCH_OPTION...]
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

readonly NODE_CPUS=${1:?usage: overload.sh NODE_CPUS SCENARIO [BENCH_OPTION...]}
readonly WARMUP_OPTIONS=(--mix upsert --concurrency 1024 --warmup 0s --duration 15s --skip-verify)
shift

# The JIT compilers would need minutes on NODE_CPUS.
start_twinsite --shards 1
run_bench --json "${WARMUP_OPTIONS[@]}" >/dev/null
for pid in $(jq .pid "$TWINSITE_DIRECTORY"/run/{east,west}-*.json); do
  taskset --all-tasks --pid --cpu-list "$NODE_CPUS" "$pid" >/dev/null
done
run_bench --json --threads 12 --scenario "$@" |
  jq --compact-output '{passed, failures} + .figures + (.check | {operation_count, violation_counts})'
