#!/usr/bin/env bash
# Measures load, verify, backup, export and restore on one machine. `bulk-costs.sh --help` lists the options.
# The documents come from this checkout, and the nodes and commands from --launcher, so releases can be compared.
# shellcheck source=bin/java-home.bash
source "$(dirname "$0")/../bin/java-home.bash"
JAVA_HOME=$(find_java_home java) exec python3 -B "$(dirname "$0")/write-costs/bulk_costs.py" "$@"
