# A replica needed one snapshot after another

**Found by** simulator seeds 34001817, 34009551 and 34083915 at 0134858e, as "a leadership has not returned".

**Symptom.** Under steady writes, a replica installed a snapshot, lacked the following entries, and got the next snapshot, for as
long as the writes lasted. Its partition had two usable copies, and its node never became ready.

**Cause.** A leader compacts past a follower once its write-ahead log exceeds twice `wal_size`. Snapshots leave a shard at 32 MiB/s,
so the loop needs only that the node logs this much during one transfer and install. The transfer alone suffices, with the defaults, at 64 MiB/s beside a partition of 1 GiB.
Each repetition ran at the same rate, and ended the same way.

**Fix.** If a follower has installed a snapshot and needs another before it has caught up, the new one draws on a second budget
with ten times the rate. That budget has the same capacity, so a frame grows by at most one more burst. Aborted transfers, failed
installations and first snapshots keep the normal rate.

**Cost.** Repeated snapshots can take up to 320 MiB/s per shard from the disk and the network, in the `catch_up` class.

**Test.** `SnapshotRateTest`. The three seeds pass.

**The fix is partial.** `verification/reproductions/snapshot_repeats_under_writes.py` writes 9 MiB/s beside a partition of 250 MiB, with a
`wal_size` of 32 MiB. On an overloaded machine, a build with a log line showed that the first transfer took 9.4 s and the repeated one 0.9 s.
The follower then needed about 14 s to install the file and 10 s for its paced deletion, so the script still showed the loop. It was not run
on an idle machine.

## What remains

[Log retention](../log-retention.md) has since ended the first case, and replaced the higher rate. [Bulk transfers](../bulk-transfer.md) ended the second, and the first at the log's limits.

| Case | What a fix needs |
|---|---|
| The log is recycled even during the fastest transfer and install | Refusing a node's writes because of one slow follower, or a log without a bound. Accepting entries before the file's deletion would narrow the case |
| A first snapshot takes over 60 s at the normal rate. In seed 34056649, two followers needed 8 MB each at the simulator's 256 KiB/s | A higher rate for every rebuild and move, at the expense of clients |
