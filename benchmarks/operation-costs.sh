#!/usr/bin/env bash
# Measures the figures of journal/operation-costs.md on one empty cluster. Requires curl and jq.
#
#   operation-costs.sh documents                        single operations through KV, HTTP and the command line
#   operation-costs.sh warm_kv                          reads, locks and path edits after a long warm-up
#   operation-costs.sh large_bodies                     bodies of 100 KiB to 20 MiB
#   operation-costs.sh bulk [COUNT [BODY_BYTES]]        load, verify, change feed, restart and rebuild
#   operation-costs.sh replay [COUNT [BODY_BYTES]]      replay of COUNT buffered mutations with writes stopped
#   operation-costs.sh conflicts [COUNT [BODY_BYTES]]   queries, export and purge of COUNT conflict records
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

readonly DOCUMENT_COUNT=${2:-1000000} BODY_BYTES=${3:-1000}
readonly CLUSTER_FILE=$TWINSITE_DIRECTORY/cluster.json
readonly MIB=$((1 << 20))
readonly MAX_BODY_BYTES=$((20 * MIB))

# Prints the duration of a command instead of its output, and its errors only if it fails.
time_command() {
  local TIMEFORMAT="%2R s: $*" error_file=$TWINSITE_DIRECTORY/errors.txt
  time "$@" >/dev/null 2>"$error_file" || {
    cat "$error_file" >&2
    return 1
  }
}

run_operations() {
  run_benchmark_class OperationBenchmark "$CLUSTER_FILE" "$@"
}

run_cli() {
  taskset --cpu-list "$CLIENT_CPUS" bin/twinsite "$@"
}

load_documents() {
  run_benchmark_class LoadFileGenerator /dev/stdout "$DOCUMENT_COUNT" "$BODY_BYTES" | run_cli load --site "$1" -
}

fetch_path() {
  jq --raw-output --arg path "$1" \
    '"user = \"\(.username):\(.password)\"", "url = \(.sites[0].nodes[0].http_url)\($path)"' \
    "$CLUSTER_FILE" | curl --config - --silent --show-error --fail
}

# Waits until the jq filter $1 is true of the cluster's status.
wait_for_status() {
  until fetch_path /v1/status | jq --exit-status "$1"; do
    sleep 0.5
  done
}

wait_until_drained() {
  wait_for_status '[.sites[].replication.backlog_count] | add == 0'
}

rebuild_node() {
  run_cli node kill "$1"
  rm -r "${TWINSITE_DIRECTORY:?}/$1/data"
  run_cli node start "$1"
  wait_for_status '.alerts == []'
}

warm_up_cluster() {
  run_operations 5 {kv_get_and_replace,http_put,http_get}:1000:64:6400 >/dev/null
}

measure_documents() {
  warm_up_cluster
  run_operations 3 \
    {kv_get,kv_upsert,kv_get_and_replace,kv_lock_and_replace,http_get,http_put}:1000:{64:6400,1:100} \
    {kv_get,kv_upsert}:{1000:64:1,100:64:6400}
  time_command run_cli document put pallet-7 '{"dock":1}'
  time_command run_cli document get pallet-7
  time_command run_cli status
}

measure_warm_kv() {
  local workloads=(kv_{get,lock_and_replace,path_edit}:1000:256:25600)
  run_operations 10 "${workloads[@]}" >/dev/null
  run_operations 5 "${workloads[@]}" kv_get:1000:1:100
}

measure_large_bodies() {
  warm_up_cluster
  run_operations 3 kv_get:{102400:8:80,$MIB:4:40,$MAX_BODY_BYTES:{1,16}:3} \
    http_get:$MAX_BODY_BYTES:{1,200}:3 http_get_metadata:$MAX_BODY_BYTES:4:1
  run_operations 10 kv_upsert:{102400:8:80,$MIB:4:40,$MAX_BODY_BYTES:{1:3,15:15}} http_put:$MAX_BODY_BYTES:2:6
  head --bytes "$MAX_BODY_BYTES" /dev/urandom >"$TWINSITE_DIRECTORY/body"
  time_command run_cli document put scan-7 --file "$TWINSITE_DIRECTORY/body"
  time_command run_cli document get scan-7
}

measure_bulk() {
  time_command load_documents east
  time_command wait_until_drained
  time_command run_cli verify
  time_command fetch_path /v1/changes
  run_operations 3 {kv_get,kv_upsert}:1000:64:6400
  bin/twinsite down >/dev/null
  time_command start_twinsite
  time_command rebuild_node east-3
}

measure_replay() {
  run_cli link cut >/dev/null
  time_command load_documents east
  run_cli link heal >/dev/null
  time_command wait_until_drained
  time_command run_cli verify
}

measure_conflicts() {
  run_cli link cut >/dev/null
  time_command load_documents west
  time_command load_documents east
  run_cli link heal >/dev/null
  time_command wait_until_drained
  for query in limit=100 key=shipment:777 key_prefix=shipment:777 origin={west,east} limit=10000; do
    time_command fetch_path "/v1/conflicts?$query"
  done
  time_command run_cli conflicts list
  time_command run_cli conflicts export
  time_command run_cli conflicts purge --until 0s --yes
}

if [[ ! ${1:-} =~ ^(documents|warm_kv|large_bodies|bulk|replay|conflicts)$ ]]; then
  echo "usage: operation-costs.sh documents|warm_kv|large_bodies|bulk|replay|conflicts [COUNT [BODY_BYTES]]" >&2
  exit 2
fi
build_benchmarks
time_command start_twinsite
"measure_$1"
