#!/usr/bin/env bash
# Logs RECORD_COUNT conflicts whose keys rise with their time. Then times pages and a purge of the older half, each beside a run of
# `twinsite bench` with its history check, and prints the size of the log's files. Requires curl and jq.
#
#   conflict-log.sh [RECORD_COUNT [RATE [UP_OPTION...]]]
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

readonly RECORD_COUNT=${1:-20000000} RATE=${2:-5000}
readonly MEASURED_SECONDS=20 WARMUP_SECONDS=6 START_DELAY_SECONDS=15 RECLAIM_SECONDS=45 HEAD_START_SECONDS=15
readonly RESPONSE_FILE=$TWINSITE_DIRECTORY/response.json

# Prints the seconds of the request, and stores its response in RESPONSE_FILE. Further arguments go to curl.
time_request() {
  jq --raw-output --arg path "$1" '"user = \"\(.username):\(.password)\"", "url = \(.sites[0].nodes[0].http_url)\($path)"' \
    "$TWINSITE_DIRECTORY/cluster.json" |
    curl --config - --silent --show-error --fail-with-body --output "$RESPONSE_FILE" --write-out '%{time_total}' "${@:2}"
}

load_documents() {
  awk -v count="$RECORD_COUNT" -v site="$1" 'BEGIN {
    for (i = 0; i < count; i++) {
      printf "{\"key\":\"shipment::%09d\",\"body\":{\"site\":\"%s\",\"load\":\"", i, site
      for (j = 0; j < 9; j++) printf "%08x", rand() * 2^31
      print "\"}}"
    }
  }' | taskset --cpu-list "$CLIENT_CPUS" bin/twinsite load --site "$1" - >/dev/null 2>&1
}

create_conflicts() {
  bin/twinsite link cut >/dev/null
  # West's writes are the older ones, so east holds the records.
  load_documents west &
  sleep $HEAD_START_SECONDS
  load_documents east
  wait $!
  bin/twinsite link heal >/dev/null
  replay_start_time=$EPOCHSECONDS
  until time_request /v1/status >/dev/null && jq --exit-status '[.sites[].replication.backlog_count] | add == 0' "$RESPONSE_FILE" >/dev/null; do
    sleep 1
  done
  replay_seconds=$((EPOCHSECONDS - replay_start_time))
  echo "replay: seconds=$replay_seconds"
}

format_time() {
  date --utc --date "@$1" +%FT%TZ
}

# Follows the cursor until it has 100 records or the end, for at most MEASURED_SECONDS.
time_query() {
  local cursor='' page_count=0 record_count=0 total_seconds=0 start_seconds=$SECONDS
  while [[ $cursor != null ]] && ((record_count < 100 && SECONDS - start_seconds < MEASURED_SECONDS)); do
    total_seconds+=+$(time_request "/v1/conflicts?$2${cursor:+&cursor=$cursor}")
    cursor=$(jq --raw-output .next_cursor "$RESPONSE_FILE")
    record_count=$((record_count + $(jq '.conflicts | length' "$RESPONSE_FILE")))
    page_count=$((page_count + 1))
  done
  printf '%s: seconds=%.2f pages=%d records=%d\n' "$1" "$(jq --null-input "$total_seconds")" $page_count $record_count
}

time_queries() {
  time_query time "since=$median_time"
  time_query prefix key_prefix=shipment::
  time_query prefix_and_time "key_prefix=shipment::&since=$late_time"
  time_query narrow_prefix_and_time "key_prefix=shipment::000&since=$late_time"
  time_query prefix_and_origin 'key_prefix=shipment::&origin=east'
}

repeat_queries() {
  local start_seconds=$SECONDS
  while ((SECONDS - start_seconds < MEASURED_SECONDS)); do
    time_queries >"$TWINSITE_DIRECTORY/queries.txt"
  done
  cat "$TWINSITE_DIRECTORY/queries.txt"
}

time_purge() {
  echo "purge: seconds=$(time_request "/v1/conflicts/purge?until=$1" --request POST) $(cat "$RESPONSE_FILE")"
}

print_log_size() {
  time_request /v1/status >/dev/null
  echo "records=$(jq '.sites[0].conflict_count' "$RESPONSE_FILE") rocksdb_mib=$(du --total --summarize --block-size=1M "$TWINSITE_DIRECTORY"/east-*/data/current/engine/rocksdb | tail -1 | cut -f1)"
}

# Runs the command after $1, a label, from the start of a measured run of `twinsite bench`.
run_beside_clients() {
  local start_time=$((EPOCHSECONDS + START_DELAY_SECONDS))
  (sleep $((START_DELAY_SECONDS + WARMUP_SECONDS)) && "${@:2}") &
  run_bench --rate "$RATE" --keys 5000 --mix upsert --skip-verify --start-at "$(format_time $start_time)" \
    --warmup "${WARMUP_SECONDS}s" --duration "${MEASURED_SECONDS}s" --ignore-service-level --json >"$TWINSITE_DIRECTORY/bench.json"
  wait $!
  jq --raw-output --arg name "$1" '.load.total.write_latency as $latency |
    "\($name): write_p50_ms=\($latency.p50_millis) write_p99_ms=\($latency.p99_millis) passed=\(.passed)"' "$TWINSITE_DIRECTORY/bench.json"
}

update_build "$PWD"
export TWINSITE_SKIP_BUILD=1
start_twinsite "${@:3}"
create_conflicts
median_time=$(format_time $((replay_start_time + replay_seconds / 2)))
late_time=$(format_time $((replay_start_time + replay_seconds * 3 / 4)))
run_beside_clients control true
print_log_size
run_beside_clients queries repeat_queries
run_beside_clients purge time_purge "$median_time"
run_beside_clients reclaim true
sleep $RECLAIM_SECONDS
print_log_size
time_queries
