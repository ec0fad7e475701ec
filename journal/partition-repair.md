# Confining damage in RocksDB to its partitions

**Problem.** Any RocksDB checksum failure stopped the node, and the next start set aside its whole engine. One flipped
bit on each of three nodes therefore left no intact replica of any partition whose log had been compacted.

## Getting rid of the damaged file

A range deletion does not help: compaction still reads the block, and RocksDB then refuses all writes until it is
opened again. `SalvagingStoreTest.continuesCommitsAfterCompactionMeetsDamage` shows that refusal. Only the last option
was built; the others were rejected on what we know of RocksDB, without a measurement.

| Option | Verdict |
|---|---|
| `paranoid_checks=false`, so that a failed compaction is only retried | It also lets RocksDB continue its log after a partial write, and the file stays |
| `deleteFilesInRanges` | Skips level 0, and drops every partition in the file |
| One database or column family per partition | 1,024 memtables, and with databases no atomic commit per shard |
| Copy with commits stopped | A backlog of many GiB would stop the node's writes for minutes |
| **Copy in 4 MiB steps, with each commit going to both databases** | Chosen. Needs the database's size in free space |

A key range that the copy cannot read gets a marker, and its reads fail until it is replaced. Otherwise its missing
records would read as absent. The old files stay until no marker is left.

## Attribution is coarser than expected

The first guess was that a damaged block costs one or two partitions. In a test with eight small partitions it cost all
eight: a 4 KiB block holds many headers or backlog keys, and a seek fails even for an empty range next to it. A level-0
file that does not open fails every scan of its family, whatever its key range. A record of RocksDB's log covers a shard.
Three nodes' flipped bits could thus meet in one partition, so single bits are corrected instead:

- Logs and manifests already use CRC32C. A log is corrected only if the database may have lost a commit, because a torn
  tail must not be "corrected".
- Table files now use CRC32C instead of XXH3, which cannot locate a bit. Random damage passes for one bit with
  probability bits / 2^32: 8 in a million for 4 KiB, and 13 in 100,000 at the limit of 68 KiB, which a backlog's chunks need. That risk is accepted, as it
  is for the WAL's sectors.
- The fingerprint seed shares a block with partition 0, and all indexes need it. It has a copy outside RocksDB.
- A flipped bit in `COMMIT_MARKER` looked like a lost commit. It has a checksum now.

## RocksDB's recovery hides losses

The first version trusted a successful open plus a marker with the last sequence number. A review showed that wrong: a
flipped length makes the rest of a manifest a "torn tail", and a missing middle log is not noticed. The newest log
satisfied the marker in both cases. The old test flipped bits only in the first record.

| Option | Verdict (only the last was built) |
|---|---|
| `track_and_verify_wals_in_manifest` | Checks sizes only, and relies on the manifest |
| A chain of keys, or a merged counter, in each family | Serializes the shards' commits, or breaks a rollback |
| The logs' sizes in the marker | A size may include another shard's unsynced commit, or a torn tail |
| **Each log's first sequence number, the oldest kept log, and the manifest's length at the last open** | Chosen. Before the open, the logs that the manifest still needs must be contiguous up to the marker's number |

Flipping every header bit also found that RocksDB 11.8.1 loops forever on an invalid record with a recycled log's type.
Invalid tails are therefore removed once the marker proves that they hold no commit. Without a marker of 0.2.0 they stay.

An independent fault test then blocked a partition with one bit in the same blob on three nodes: blobs were verified but
not corrected. A bit in a table's properties could lose the file, because RocksDB parses them before it verifies them.
Both are corrected now.

## More than one bit

One zeroed sector in the log or manifest of three stopped nodes blocked every partition. One in three different backlog
chunks blocked theirs, and `cluster recover` then lost 17 unshipped writes and 57 conflict records that were intact.

| Option for the log and the manifest | Verdict (only the last was built) |
|---|---|
| Roll back to the last readable commit, and replay the Raft log | The older index refers to collected segments, and misses the records that were moved. A cleared partition could return beside the log of another history |
| No RocksDB log; flush the memtables at each commit | Three small table files per shard and flush, and the manifest stays a single copy |
| Mirror the log | Survives a missing log, but writes the whole backlog once more during an outage. `ProtectedFile.isMirrored` selects it |
| **XOR parity per file, and a copy of the manifest** | 2.3% of space and 0.4-0.6 ns of CPU per byte (128 MiB, three warm runs). A commit adds up to 96 KiB and two syncs |

The log has a whole copy too. With parity alone, 30 zeroed pages in the log of each of a site's three nodes quarantined every
engine, and the forced recovery lost the site's conflict log. The copy doubles the log's writes.

Parity also covers a table's index block and footer, whose loss costs every partition in the file. It uses 512-byte
sectors, so two random faults in one 4 MiB stripe collide with probability 1/128. The first version recreated every
missing small file, and so revived a manifest that an earlier release had replaced.

Beyond parity, replicas exchange key ranges. A lost block hides which keys it held, so the unit cannot be a record.

- Requiring equal applied indexes would block: damaged replicas stop at different ones. Entries write records without
  reading them, so a copy from a later index is exact after the replay. One from an earlier index is refused.
- Replicas cut their backlogs into different chunks, so a copy has one chunk per mutation.
- A forced recovery repairs counts, the time index and queues only after the replay, because entries carry header deltas
  and whole lock records. Lost sequences and queue positions get entries without effect.

**Not built.** Reading a newer table file beneath a damaged block's key range, so three overlapping ranges block although
their damaged records differ (`SalvagingStoreTest.keepsNewerVersionsOfRecordsInDamagedBlock` is expected to fail). Those records alone would
not unblock the partition, because no replica could show that the overlap held no other key: with one more record in all three
damaged blocks, the readable records would be the same. Older files are no safe source either, because the block may have held a
deletion. A fix needs a digest of each key range in the header, so every table write would read the value that it replaces. Taking table records from a replica that is behind and has lost its index.

## Unwinding

Returning "absent" from a damaged read and blocking all outputs would need no exception handling, but one missed output
would be a wrong answer. With exceptions, a missed handler only stops the node. The replica is marked damaged with the
next flush, because an entry may be half applied, and replaying it would append its mutations twice.

## Keeping the old state during an import

Staging a snapshot beside the old state doubles an import's writes and space. Instead, an import never replaces an
intact, current copy. The first version of that argument was wrong: a *stale* replica may hold the last intact copy of a
cold record, if the leader's is damaged and the third disk was replaced. The leader now reads its whole state before any
snapshot that replaces data, at the cost of a second read. What remains is new damage on the leader during the transfer
while the third replica is also unusable. Imports are now [staged](replacing-replicas.md).

## What tests and review found

- An unreadable WAL sector stopped every start. It failed 20 of the first 79 simulator seeds.
- Two replicas with an old WAL gap and an intact one that was behind blocked for good: the first two refused to lead
  and to vote. They now lead to pass on their newer entries.
- The scrub took a table file that was still being written for a damaged one.
- A replica that was rebuilt before the copy ended was rebuilt a second time.
- `cluster recover` ignored a partition whose replicas were all damaged.
