#!/usr/bin/env bash
# Applies each seeded bug to a temporary copy of the checkout, and prints the first seed at which the simulator fails.
# Usage: run.sh [PATCH...]. Exits with 1 if a bug is not caught within SEED_COUNT seeds or its patch no longer applies.
set -euo pipefail

directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
checkout=$directory/../..
(($# > 0)) || set -- "$directory"/*.patch

copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$checkout" ls-files -z --cached --others --exclude-standard | tar -C "$checkout" --null -cT - | tar -C "$copy" -x

exit_status=0
for patch_file in "$@"; do
  name=$(basename "$patch_file" .patch)
  git -C "$copy" apply <"$patch_file"
  output=$("$copy/bin/simulate" --count "${SEED_COUNT:-3000}" --max-failures 1 || true)
  git -C "$copy" apply --reverse <"$patch_file"
  if failure=$(grep '^seed ' <<<"$output" | sort -k2,2n | sed -n 1p); then
    echo "$name: $failure"
  else
    echo "$name: NOT CAUGHT: ${output:-the build failed}"
    exit_status=1
  fi
done
exit "$exit_status"
