#!/usr/bin/env bash
# Loads documents that all expire in the same second, which comes 20 s into the measured part of a run of `twinsite bench`.
# Prints that run's windows, and the expirations that all nodes have counted during the sweep.
#
#   mass-expiry.sh [DOCUMENT_COUNT [RATE [UP_OPTION...]]]
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

readonly DOCUMENT_COUNT=${1:-1000000} RATE=${2:-5000}
readonly MIN_LOADED_PER_SECOND=25000 PRELOAD_SECONDS=15 WARMUP_SECONDS=20 CONTROL_SECONDS=20 MEASURED_SECONDS=50
readonly SAMPLED_SECONDS=20

format_time() {
  date --utc --date "@$1" +%FT%TZ
}

# Document counts omit an expired document before it is swept.
count_expirations() {
  jq --raw-output '"user = \"\(.username):\(.password)\"", "url = \(.sites[].nodes[].http_url)/metrics"' \
    "$TWINSITE_DIRECTORY/cluster.json" | curl --config - --silent --show-error --fail |
    awk '/^twinsite_store_documents_expired_total/ { total += $NF } END { printf "%d", total }'
}

measure_sweep() {
  sleep $((expiry_time - 3 - EPOCHSECONDS))
  while ((EPOCHSECONDS < expiry_time + SAMPLED_SECONDS)); do
    echo "expirations_at_both_sites=$(count_expirations) seconds_since_expiry=$((EPOCHSECONDS - expiry_time))"
    sleep 1
  done
}

update_build "$PWD"
export TWINSITE_SKIP_BUILD=1
start_twinsite --partitions 64 "${@:3}"
start_time=$((EPOCHSECONDS + DOCUMENT_COUNT / MIN_LOADED_PER_SECOND + PRELOAD_SECONDS))
expiry_time=$((start_time + WARMUP_SECONDS + CONTROL_SECONDS))
seq --format "{\"key\":\"session-%.0f\",\"expires_at\":\"$(format_time "$expiry_time")\",\"body\":{\"dock\":7}}" \
  "$DOCUMENT_COUNT" >"$TWINSITE_DIRECTORY/sessions.jsonl"
bin/twinsite load "$TWINSITE_DIRECTORY/sessions.jsonl"
measure_sweep &
run_bench --rate "$RATE" --keys 20000 --start-at "$(format_time "$start_time")" \
  --warmup "${WARMUP_SECONDS}s" --duration "${MEASURED_SECONDS}s" --ignore-service-level
wait
