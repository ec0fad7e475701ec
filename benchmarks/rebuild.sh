#!/usr/bin/env bash
# Times the rebuild of a wiped node on one machine. `rebuild.sh --help` lists the options.
# The load comes from this checkout, and the nodes from --launcher, so releases can be compared.
# shellcheck source=bin/java-home.bash
source "$(dirname "$0")/../bin/java-home.bash"
JAVA_HOME=$(find_java_home java) exec python3 -B "$(dirname "$0")/write-costs/rebuild.py" "$@"
