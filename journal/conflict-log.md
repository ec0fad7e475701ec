# Where a loser is recorded

## Problem

Every losing write must be recorded exactly once. Both sites see each conflict: one overwrites the loser, and the other
rejects it. Suppose east writes at times 10 and 11, and west concurrently at 12.

| Option | Records | Verdict |
|---|---|---|
| Log on overwrite, at east | 11 | Misses 10, whose body east has already replaced. |
| Log at both sites | 10, 11, 11 | Duplicates 11. |
| Log at the sender before a guarded write, as Couchbase XDCR does | varies | Best effort: its queue drops overflow, and its IDs contain wall time, so retries can duplicate. |
| Log on rejection, at west | 10, 11 | Chosen. |

The choice has three costs. The stream cannot coalesce versions. The record must commit in the same Raft entry as the
checkpoint. A complete query must ask both sites.

A local write that loses to a lock holder is rejected by its own site, so the same rule puts its record there.

## Layout

Release 0.4.0 [moved the records and the winners](conflict-log-layout.md). Until then, each partition had two ordered tables: records by (key, loser version), and an index by (detection time, key, loser
version) without values. Verdict and key queries take one look-up or one range scan; a time query pays one look-up per row.

A sequence number per partition would have made the index smaller, but a site-wide cursor would then hold 1,024 positions.
The table keys compare across partitions and sites, so one of them is the whole cursor.

## The winner's content

A loser of 10 bytes can lose to a winner of 20 MiB, and 100,000 queued writes to one lock holder. Only the last option was built.

| Option | Assessment |
|---|---|
| In each record | Up to 2 TB for one lock's queue |
| One row per (key, winner version) | A purge must find the other records that use it: a random read per record |
| One row under the first loser's sequence, with a reference count once it is shared | Chosen. The leader caches ID and count, so a loss reads no table, and a purge reads one batch of counts |

A failover, a cache eviction or a purge of the key costs one more copy. A stream's loser whose winner is not in memory or is
damaged joins the document's queue, whose drain already waits for loads and repairs. So does one that arrives while the
shard has 8 MiB of uncommitted copies; otherwise one frame of small losers could make an entry of gigabytes.

A queued mutation can replace the holder's write before the writes behind it lose. Copying at the holder's write would
charge holders that beat nothing, so the drain keeps the content only when it replaces it.

## The feed

Detection times repeat and go back, so the feed has a third index, by the count of records ever added. The numbers are
consecutive, which makes every purged record an exact gap without more state.

## Purges

A verdict is "applied" when the write was resolved and has no record. A purge would therefore turn "lost" into "applied".
Each partition keeps the highest loser timestamp that it has purged, and answers "unknown" at or below it, unless the write
is still the current version.

At first only the other site was asked about purges. A review found two more ways for a loser to read as "applied": its
record was at its own site, because it lost to a lock holder, and was purged there; or the site that held the record was
restored from old disks. There is now one floor for each origin, and a site that goes backward raises both to its clock plus
the skew bound. The merge then raises the inbound floor to every vector entry that it receives, which covers timestamps
from the future.

Each purge batch also declares its time range and count in the entry that deletes the records. Beyond 16 ranges the oldest
merge, so the declaration may overstate a range but never omits one.

## Verdicts on writes that may not exist

"Resolved and no record" is also true of a timestamp that was never issued, such as a loser's timestamp rounded by
JavaScript, and of an unsent write that a restore erased without a trace at either site. Both read as "applied".

| Option | Outcome |
|---|---|
| Store every issued version | Rejected: one more row per write, kept forever |
| Answer "applied" with a flag for "if it existed" | Rejected: the clients that send a wrong timestamp would ignore the flag too |
| Require proof from the vector or the change feed's ring, and otherwise answer 410 | Chosen. Writes cost nothing more. A replaced write's "applied" expires with the ring |

A restored source also compared its rewound sequence with the target's old checkpoint, so an undelivered write could read
as "applied". That answer now waits for the leadership's first handshake.
