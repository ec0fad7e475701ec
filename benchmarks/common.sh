# shellcheck shell=bash
# Sourced by the benchmark scripts. Servers get CPUs 0-11, the link emulator 12-13, and clients the rest.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source bin/java-home.bash
source bin/build.bash

# TWINSITE_LAUNCHER may name bin/twinsite of another build, for the servers.
readonly SERVER_LAUNCHER=${TWINSITE_LAUNCHER:-bin/twinsite}
readonly SERVER_CPUS=0-11 LINK_CPUS=12-13
CLIENT_CPUS=14-$(($(nproc) - 1))
TWINSITE_DIRECTORY=$(mktemp --directory)
export TWINSITE_DIRECTORY

build_benchmarks() {
  update_build "$PWD"
  run_maven "$PWD" --quiet -Dquick -Dmaven.test.skip --projects benchmarks/comparisons --also-make package
}

# Runs the main class $1 of the benchmarks module with the remaining arguments.
run_benchmark_class() {
  taskset --cpu-list "$CLIENT_CPUS" "$(find_java_home java)/bin/java" -Xms4g -Xmx4g -XX:+UseZGC \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
    -cp 'benchmarks/comparisons/target/classes:benchmarks/comparisons/target/dependency/*' "io.twinsite.benchmarks.$1" "${@:2}"
}

run_bench() {
  taskset --cpu-list "$CLIENT_CPUS" bin/twinsite bench "$@"
}

# Starts an empty cluster, which is deleted at the exit; the arguments go to `twinsite up`.
start_twinsite() {
  trap stop_twinsite EXIT
  start_nodes "$@"
}

start_nodes() {
  "$SERVER_LAUNCHER" up --detach --node-cpus "$SERVER_CPUS" --link-cpus "$LINK_CPUS" --heap 4GiB "$@" >/dev/null
}

stop_twinsite() {
  trap - EXIT
  "$SERVER_LAUNCHER" down >/dev/null
  rm -rf "$TWINSITE_DIRECTORY"
}
