#!/usr/bin/env bash
# Measures the costs of a write on one machine, with the history check on. `profile.sh --help` lists the options.
# The generator and the importers come from this checkout, and the servers from --launcher, so releases can be compared.
exec python3 -B "$(dirname "$0")/write-costs/local_profile.py" "$@"
