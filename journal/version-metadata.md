# Version metadata

## Problem

Two sites must pick the same winner, tell a conflict from a causal overwrite, and give clients a CAS that only rises,
while locks and importers touch the same documents.

The design was chosen by reading Couchbase XDCR (`couchbase/goxdcr` at 7845cfd4, `couchbase/kv_engine` at eba429898) and
by model checking. Only the chosen option was built.

## Options

| Option | Version bytes | Result |
|---|--:|---|
| One 64-bit value as version, CAS and lock token, as XDCR began | 8 | A locked document's all-ones CAS beat every incoming write (MB-59745). Locking raised the CAS past real writes (MB-59746). An import raised it too, so a remote write that rightly won lowered it (MB-60346). |
| Couchbase's hybrid logical vector | 189 for two sites | Detects conflicts for any number of sites, but needs pruning, and costs 284 GB per copy of 1.5 billion documents. |
| Separate version, CAS and lock token, with a fixed vector of two entries | 18 | Chosen. |

The version's timestamp is stored as a difference from its vector entry, and the CAS as a difference from that timestamp.
Each usually takes one byte.

## Shortcuts that fail

`verification/models/replication/check_model.py` explores every interleaving for one document, and finds a violated promise
for each of eleven shortcuts. These concern the metadata:

| Shortcut | Why it fails |
|---|---|
| No site ID in the comparison | On equal timestamps each site keeps its own write. |
| The source's timestamp as the target's CAS | The CAS goes down after an import. |
| No vector update when a write loses | The sites' vectors stay different. |
| No purge floor | A document re-created on a slow clock gets a lower version than its purged tombstone. |
| A purge marker that leaves the sender's vector entry | The vectors differ when a write races the purge. |

Wrong clocks have [their own entry](clocks.md).
