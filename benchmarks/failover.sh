#!/usr/bin/env bash
# Measures the longest write stall that the official Java SDK sees while a node is paused, and another is killed.
# `twinsite bench` supplies the background load and checks the promises. The script fails if either client fails.
#
#   failover.sh [RATE]   background writes per second per site; by default 70% of the peak, which it measures first
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

readonly PERCENT_OF_PEAK=70 SITE_COUNT=2 SDK_RATE=1000
readonly PRELOAD_SECONDS=20 PERIOD_SECONDS=10 WARMUP_PERIODS=2 MEASURED_PERIODS=10

# Prints the saturation rate of both sites together.
measure_peak_rate() {
  run_bench --concurrency 2048 --warmup 45s --duration 15s | sed -n 's/^PASSED: .*writes_per_second=\([0-9]*\).*/\1/p'
}

sleep_until() {
  sleep $(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))
}

# Runs `twinsite node` with the remaining arguments, early in the measured period with index $1.
run_node_command() {
  sleep_until $((start_time + (WARMUP_PERIODS + $1) * PERIOD_SECONDS + PERIOD_SECONDS / 3))
  bin/twinsite node "${@:2}"
}

build_benchmarks
start_twinsite --link-delay 40ms
rate=${1:-}
if [[ -z $rate ]]; then
  peak_rate=$(measure_peak_rate)
  rate=$((peak_rate * PERCENT_OF_PEAK / 100 / SITE_COUNT))
  echo "peak_writes_per_second=$peak_rate rate_per_site=$rate"
fi
start_time=$((EPOCHSECONDS + PRELOAD_SECONDS))
run_bench --rate "$rate" --ignore-service-level --start-at "$(date --utc --date "@$start_time" +%FT%TZ)" \
  --warmup $((WARMUP_PERIODS * PERIOD_SECONDS))s --duration $((MEASURED_PERIODS * PERIOD_SECONDS))s &
bench_pid=$!
sleep_until "$start_time"
run_benchmark_class SdkBenchmark "$TWINSITE_DIRECTORY/cluster.json" "$SDK_RATE" \
  $((WARMUP_PERIODS + MEASURED_PERIODS)) "$PERIOD_SECONDS" &
sdk_pid=$!

run_node_command 1 pause east-2
run_node_command 2 resume east-2
run_node_command 4 kill west-2
run_node_command 5 start west-2
wait "$sdk_pid"
wait "$bench_pid"
