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

A key space that the copy cannot read to its end gets a marker file, and its reads fail until it is deleted as a whole.
Otherwise its missing records would read as absent. The old files stay until no marker is left.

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

**Not built.** Rolling back to the last readable commit when a closed database's log has more damage than one bit. It
could bring back a cleared partition beside the log of another history, so the engine is still set aside in that case.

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
Both are corrected now. **Not built:** repairing one larger or worse damaged record of a backlog, queue or conflict log from
another replica. It costs the replica, and on all three nodes it blocks the partition.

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
