#!/usr/bin/env bash
# Archives the data directories of a small cluster that the current build wrote, for DataCompatibilityIT.
# Run it once per release, and never replace the archive of an earlier release. Needs curl and GNU tar.
# Usage: create.sh RELEASE [OPTION_OF_UP...]
set -euo pipefail
trap 'echo "create.sh: failed at line $LINENO: $BASH_COMMAND" >&2' ERR

script_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
archive=$script_directory/${1:?usage: create.sh RELEASE [OPTION_OF_UP...]}.tar.gz
twinsite=$script_directory/../../../../bin/twinsite
[[ ! -e $archive ]]
TWINSITE_DIRECTORY=$(mktemp -d)
export TWINSITE_DIRECTORY
trap '"$twinsite" down; rm -rf "$TWINSITE_DIRECTORY"' EXIT
cd "$TWINSITE_DIRECTORY"

# Arguments: SITE METHOD PATH_BELOW_DOCUMENTS [CURL_OPTION...]
call_api() {
  local url
  url=$(grep -A2 "\"$1-1\"" cluster.json | grep -o 'http://[^"]*')
  echo "user=admin:$password" | curl -K- --fail --silent --show-error -w '\n' -X "$2" "$url/v1/documents/$3" "${@:4}"
}

# Loads the shipments numbered $1 to $2, of 8 KB each.
load_shipments() {
  local route number
  route=$(printf 'Rotterdam Chicago %.0s' {1..450})
  for number in $(seq "$1" "$2"); do
    echo "{\"key\":\"shipment-$number\",\"body\":{\"number\":$number,\"route\":\"$route\"}}"
  done | "$twinsite" load -
}

# Fails if a file below the directories $2... contains the text $1.
require_absent() {
  ! grep -rlF "$1" "${@:2}"
}

"$twinsite" up --detach --partitions=4 --shards=2 --heap=512MiB --set=wal_size=2MiB --set=wal_segment_size=1MiB \
  --set=election_timeout=3s "${@:2}"
password=$("$twinsite" password)

# With every leader on east-1, the first load gives that node the 1 MiB of samples that a dictionary needs.
for node in east-2 east-3; do "$twinsite" cluster drain "$node"; done
load_shipments 1 150
"$twinsite" verify
load_shipments 151 200
for node in east-2 east-3; do "$twinsite" cluster drain "$node" --undo; done

call_api east PUT attributed -H 'Document-Flags: 7' -d body
call_api east PUT attributed/attributes/owner -d '"dispatch"'
call_api east PUT attributed/attributes/_import -d '{"run":1}'
call_api west PUT deleted -d body
# Attributes are not compressed, so these move the logs past wal_size.
for number in {1..80}; do call_api west PUT deleted/attributes/_filler -d "\"$(printf '%060000d' "$number")\""; done
call_api west DELETE deleted/attributes/_filler
call_api west DELETE deleted
call_api west PUT locked -d original
until "$twinsite" collection create fleet.pallets; do sleep 1; done # Needs cluster version 4.
call_api east PUT 'attributed?collection=fleet.pallets' -d in-collection
call_api east PUT 'expiring?expiry=2100-01-01T00:00:00Z' -d body
call_api east PUT 'expired?expiry=1s' -d body
"$twinsite" load - <<'END'
{"key": "migrated", "body": "copied", "source_timestamp": "1700000000000000000"}
{"key": "migrated-delete", "deleted": true, "source_timestamp": "1700000000000000000"}
END
while call_api east GET expired || call_api west GET expired; do sleep 0.2; done
"$twinsite" verify
"$twinsite" link cut
call_api east PUT 'conflicted?collection=fleet.pallets&expiry=2100-01-01T00:00:00Z' -d expiring-loser
call_api west PUT 'conflicted?collection=fleet.pallets' -d winner
call_api east PUT conflicted -d loser
call_api west PUT conflicted -d winner
"$twinsite" link heal
"$twinsite" verify
"$twinsite" backup create backups

# An emptied node receives snapshots, and stores them as segments.
"$twinsite" node stop west-3
rm -r west-3/data
"$twinsite" node start west-3
"$twinsite" cluster ok-to-stop west-1 --wait=90s
grep -rqF shipment- west-3/data/current/engine/segments

# A restart makes RocksDB write its tables.
"$twinsite" down
"$twinsite" up --detach

call_api west POST 'locked/lock?ttl=30s'
call_api east PUT locked -d queued-replicated
until call_api west GET locked/explain | grep '"queued_write_count":1' >/dev/null; do sleep 0.2; done
call_api west PUT locked -H 'Prefer: respond-async' -d queued-local
"$twinsite" link cut
call_api east PUT backlog -d flushed-backlog
until grep -rqF flushed-backlog east-1/data/current/engine/rocksdb; do sleep 0.1; done
call_api east PUT unflushed -d wal-only
grep -h '"pid"' run/*.json | tr -dc '0-9\n' | xargs kill -KILL
"$twinsite" down

require_absent wal-only east-1/data/current/engine
require_absent flushed-backlog west-?/data
require_absent queued- west-?/data/current/engine/segments
require_absent '"number":200,"route":"Rotterdam Chicago Rotterdam' ./*/data
tar --create --sort=name --owner=0 --group=0 --numeric-owner --exclude='LOG*' identity.json backups ./*/data | gzip --best >"$archive"
