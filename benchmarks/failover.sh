#!/usr/bin/env bash
# Measures the write stalls and failures that the official Java SDK sees during `twinsite bench --scenario node-fault`,
# which supplies the background load and checks the promises. The script fails if either client fails.
#
#   failover.sh [RATE [FAULT...]]
#
# RATE is in writes per second per site; if empty, 70% of the peak, which is measured first. FAULT is a value of
# --fault; by default pause, then kill.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"

readonly PERCENT_OF_PEAK=70 SITE_COUNT=2 SDK_RATE=1000
readonly PRELOAD_SECONDS=20 PERIOD_SECONDS=10 WARMUP_PERIODS=2 MEASURED_PERIODS=6

# Prints the saturation rate of both sites together.
measure_peak_rate() {
  run_bench --concurrency 2048 --warmup 45s --duration 15s | sed -n 's/^PASSED: .*writes_per_second=\([0-9]*\).*/\1/p'
}

sleep_until() {
  sleep $(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))
}

measure_fault() {
  local start_time=$((EPOCHSECONDS + PRELOAD_SECONDS))
  run_bench --scenario node-fault --fault "$1" --rate "$rate" --start-at "$(date --utc --date "@$start_time" +%FT%TZ)" \
    --warmup $((WARMUP_PERIODS * PERIOD_SECONDS))s --duration $((MEASURED_PERIODS * PERIOD_SECONDS))s &
  local bench_pid=$!
  sleep_until "$start_time"
  run_benchmark_class SdkBenchmark "$TWINSITE_DIRECTORY/cluster.json" "$SDK_RATE" \
    $((WARMUP_PERIODS + MEASURED_PERIODS)) "$PERIOD_SECONDS"
  wait "$bench_pid"
}

build_benchmarks
start_twinsite --link-delay 40ms
rate=${1:-}
faults=("${@:2}")
((${#faults[@]} > 0)) || faults=(pause kill)
if [[ -z $rate ]]; then
  peak_rate=$(measure_peak_rate)
  rate=$((peak_rate * PERCENT_OF_PEAK / 100 / SITE_COUNT))
  echo "peak_writes_per_second=$peak_rate rate_per_site=$rate"
fi
for fault in "${faults[@]}"; do
  measure_fault "$fault"
done
