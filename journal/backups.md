# Backups

## Problem

A delete of 50,000 documents reached both sites in seconds. Restoring a site from old disks did not help, because the merge
deleted them again. Only a new write beats a tombstone, so a backup must yield documents, not data directories.

[Bulk commands on stored records](bulk-records.md) later replaced the pages, the files and the proof below.

## Reading

Only the last option was built.

| Option | Assessment |
|---|---|
| Copy segments or Raft snapshots | Ties the backup to the engine's format and dictionaries, and restores no key prefix |
| The change feed, and a `get` per line | One random read per cold document. Its ring holds seconds of changes, so it scans anyway |
| The scan that `verify` uses, filtered by a change feed cursor | Sequential reads, and every file is sorted by scan position |

Sorted files let a restore merge a chain of increments, and join it with a scan of the site, in memory that does not depend
on the number of keys. That join gives the plan, the CAS of each replacement, and resumption without a checkpoint. The price
is that an increment reads every record, and a restore scans twice. The scans have no pacer of their own: a shard already
runs one query at a time, and each step is charged to its maintenance slice.

## Proving an increment complete

The first design trusted the feed's expiry checks. They miss a cluster that lost both sites: it keeps its ID, starts with
the initial stream ID, and reissues change sequences, so after a restore the old cursor looks valid and skips documents.

Each page therefore carries a sum of hashes of (key, version) over all live documents that it passed. The command merges
the chain and keeps the increment only if the sums agree; otherwise it copies the partition in full. The same check covers
purged tombstones and documents that were lost during the base backup.

## Exports

A header and a trailer would make every consumer skip two lines. Instead the writer withholds the last record's closing
brace until the export is complete. A file that is cut later at a line boundary remains undetected.

## Measurements

2 x 3 nodes with one shard each on a machine with a load average of 30 to 50; 64 partitions; 1.03 million cached documents
of about 120 bytes; the command limited to a 256 MiB heap; one run each, JVM start included.

| Command | Time |
|---|--:|
| Full backup, 43 MiB | 4.3 s |
| Incremental backup without changes | 3.7 s |
| Dry run of a restore | 3.1 s |
| Export | 3.2 s |

Writes with attributes first all used HTTP, because `mutateIn` can neither set flags nor remove unknown attributes. `load`
then stored 3,500 documents/s, against 159,000 without attributes. Inserts with JSON flags and up to 15 attributes now use
`mutateIn`, at 40,000 documents/s on a fresh cluster of 1,024 partitions. Replacements with attributes still use HTTP.
