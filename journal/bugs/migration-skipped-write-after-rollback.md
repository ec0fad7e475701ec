# `migrate` skipped writes after a rollback

**Found** by the independent check, on real processes. After `safe to switch`, a copy is dated by its sequence number. A rollback reuses sequence numbers, so with `--accept-rollbacks`
a new write was dated below an earlier copy of its key. It was skipped, and the command reported a safe switch again.

| Option | Result |
|---|---|
| Raise the switch's timestamp at each rollback | Not built. With 1,024 partitions the raises add up to seconds, so copies could beat the applications' writes |
| **Count each partition's sequences from a base, which a rollback raises** | Chosen. The base adds the last sequence seen, and 2^20 for copies that a killed run did not checkpoint |

**Tests:** `CopiedOffsetsTest.datesWriteAfterRollbackAboveEarlierCopyAlthoughItsSequenceIsLower` and `raisesOnlyRolledBackPartitionAboveItsPendingChangesAtEachRollback`.
