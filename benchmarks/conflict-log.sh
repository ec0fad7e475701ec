#!/usr/bin/env bash
# Times pages and a purge of a large conflict log, each beside a run of `twinsite bench` with its history check. Requires curl and jq.
#
#   conflict-log.sh prepare DIR [ROUND_COUNT [RECORDS_PER_ROUND [UP_OPTION...]]]
#   conflict-log.sh measure DIR [RATE]
#
# `prepare` leaves a stopped cluster in DIR, whose records' keys rise with their time. Each `measure` purges its oldest round.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

readonly ACTION=${1:?usage: conflict-log.sh prepare|measure DIR [ARGUMENT...]}
rmdir "$TWINSITE_DIRECTORY"
TWINSITE_DIRECTORY=${2:?the cluster directory is missing}
readonly MEASURED_SECONDS=15 WARMUP_SECONDS=3 START_DELAY_SECONDS=12 RECLAIM_SECONDS=60 LOSERS_PER_KEY=4
readonly RESPONSE_FILE=$TWINSITE_DIRECTORY/response.json ROUND_ENDS_FILE=$TWINSITE_DIRECTORY/round-ends.txt

# Prints the seconds of the request, and stores its response in RESPONSE_FILE. Further arguments go to curl.
time_request() {
  jq --raw-output --arg path "$1" '"user = \"\(.username):\(.password)\"", "url = \(.sites[0].nodes[0].http_url)\($path)"' \
    "$TWINSITE_DIRECTORY/cluster.json" |
    curl --config - --silent --show-error --fail-with-body --output "$RESPONSE_FILE" --write-out '%{time_total}' "${@:2}"
}

# Writes $3 keys from the index $2 at the site $1, each $4 times.
load_documents() {
  awk -v first="$2" -v count="$3" -v repeats="$4" -v site="$1" 'BEGIN {
    srand()
    for (i = 0; i < count * repeats; i++) {
      printf "{\"key\":\"shipment::%09d\",\"body\":{\"site\":\"%s\",\"load\":\"", first + i % count, site
      for (j = 0; j < 9; j++) printf "%08x", rand() * 2^31
      print "\"}}"
    }
  }' | taskset --cpu-list "$CLIENT_CPUS" bin/twinsite load --site "$1" --overwrite --json - >/dev/null
}

# Short backlogs keep their bodies, and the winners stay in the page cache.
create_conflicts() {
  local round key_count=$(($2 / LOSERS_PER_KEY))
  for ((round = 0; round < $1; round++)); do
    bin/twinsite link cut >/dev/null
    # West's writes are the older ones, so east holds the records.
    load_documents west $((round * key_count)) $key_count $LOSERS_PER_KEY
    load_documents east $((round * key_count)) $key_count 1
    bin/twinsite link heal >/dev/null
    until time_request /v1/status >/dev/null && jq --exit-status '[.sites[].replication.backlog_count] | add == 0' "$RESPONSE_FILE" >/dev/null; do
      sleep 1
    done
    format_time $((EPOCHSECONDS + 1)) >>"$ROUND_ENDS_FILE"
    echo "round=$round seconds=$SECONDS"
  done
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

measure_log() {
  local round_ends
  mapfile -t round_ends <"$ROUND_ENDS_FILE"
  median_time=${round_ends[${#round_ends[@]} / 2]}
  late_time=${round_ends[${#round_ends[@]} * 3 / 4 - 1]}
  run_beside_clients warmup repeat_queries >/dev/null
  run_beside_clients control true
  print_log_size
  run_beside_clients queries repeat_queries
  run_beside_clients purge time_purge "${round_ends[0]}"
  sed --in-place 1d "$ROUND_ENDS_FILE"
  sleep $RECLAIM_SECONDS
  print_log_size
}

update_build "$PWD"
export TWINSITE_SKIP_BUILD=1
trap '"$SERVER_LAUNCHER" down >/dev/null' EXIT
case $ACTION in
  prepare)
    start_nodes "${@:5}"
    create_conflicts "${3:-22}" "${4:-1000000}"
    print_log_size
    ;;
  measure)
    readonly RATE=${3:-5000}
    start_nodes
    measure_log
    ;;
  *)
    echo "conflict-log.sh: the action must be prepare or measure: action=$ACTION" >&2
    exit 2
    ;;
esac
