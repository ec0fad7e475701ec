#!/usr/bin/env bash
# Applies each seeded bug to a temporary copy of the checkout, and prints the test that fails with it and passes without it.
# A patch names its test in a line "Test: MODULE CLASS[#METHOD]" or "Test: simulator", which tries SEED_COUNT seeds.
# Usage: run.sh [PATCH...]. Exits with 1 if a bug is not caught, or its patch no longer applies or compiles.
set -euo pipefail

directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
checkout=$directory/../..
# shellcheck source=bin/java-home.bash
source "$checkout/bin/java-home.bash"
# shellcheck source=bin/build.bash
source "$checkout/bin/build.bash"
(($# > 0)) || set -- "$directory"/*.patch

temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
original=$temporary_directory/original
patched=$temporary_directory/patched
mkdir "$original"
git -C "$checkout" ls-files -z --cached --others --exclude-standard | tar -C "$checkout" --null -cT - | tar -C "$original" -x
"$original/bin/simulate" --help >/dev/null
cp -a "$original" "$patched"

# Prints the first seed that fails with the bug and passes without it, or fails.
find_catching_seed() {
  local output seed failure
  output=$("$patched/bin/simulate" --count "${SEED_COUNT:-3000}" --threads "${THREAD_COUNT:-$(nproc)}" --max-failures 1 2>&1) || true
  while read -r _ seed failure; do
    if TWINSITE_SKIP_BUILD=1 "$original/bin/simulate" --seed "$seed" >/dev/null 2>&1; then
      echo "seed $seed ${failure:0:120}"
      return 0
    fi
    echo "seed $seed also fails without the bug"
  done < <(grep '^seed ' <<<"$output" | sort -k2,2n)
  tail -n 5 <<<"$output"
  return 1
}

# Runs the test $3 of the module $2 in the checkout $1.
run_test() {
  run_maven "$1" -Dquick --projects "$2" --also-make "-Dtest=$3" -Dsurefire.failIfNoSpecifiedTests=false test 2>&1
}

# Succeeds if the test $2 of the module $1 fails with the bug and passes without it.
check_catching_test() {
  local output
  if output=$(run_test "$patched" "$1" "$2"); then
    echo "$2 passes with the bug"
  elif ! grep -q '^\[ERROR\] Tests run: ' <<<"$output"; then
    echo "the build failed: $(grep -m 3 '^\[ERROR\]' <<<"$output")"
  elif ! run_test "$original" "$1" "$2" >/dev/null; then
    echo "$2 also fails without the bug"
  else
    echo "$2"
    return 0
  fi
  return 1
}

# Succeeds if the test that the patch file $1 names catches its bug.
check_bug() {
  local module test_name status=0
  read -r module test_name < <(sed -n 's/^Test: //p' "$1") || {
    echo "the patch names no test"
    return 1
  }
  git -C "$patched" apply <"$1" 2>&1 || return
  if [[ $module == simulator ]]; then
    find_catching_seed || status=$?
  else
    check_catching_test "$module" "$test_name" || status=$?
  fi
  git -C "$patched" apply --reverse <"$1"
  return "$status"
}

exit_status=0
for patch_file in "$@"; do
  name=$(basename "$patch_file" .patch)
  if result=$(check_bug "$patch_file"); then
    echo "$name: $result"
  else
    echo "$name: NOT CAUGHT: $result"
    exit_status=1
  fi
done
exit "$exit_status"
