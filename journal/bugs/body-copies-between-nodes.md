# Other unbounded copies of bodies

**Found by** a review of every place that holds a body between nodes, after the [merge](merge-memory.md) exhausted the heap.
Each had a limit per partition or call, and none per shard or node.

| Place | What it could hold | Fix | Test |
|---|---|---|---|
| `verify` | A page of up to 20 MiB for each of 128 partitions | A node reads no page while 32 MiB wait to be hashed | `PageBudgetTest` |
| Displaced versions in a merge | A stored body for each small write of a batch | They share the budget of conflict winners, and further writes are queued | `DisplacedVersionMemoryTest` |
| Repeated snapshot chunks | Four chunks of 20 MiB in one frame, every election timeout | Repetitions count against the snapshot rate | `ReplicationTest.countsRepeatedChunksAgainstSnapshotRate` |
| Staged snapshots | A chunk for each waiting install | Three installs read at a time | `SnapshotInstallerTest` |
| Salvage after a forced recovery | An incomplete log entry for each partition | A shard assembles one at a time | `LargeEntryTest.salvagesOfShard…` |

Each fix makes that work slower for large documents only. The first version of the `verify` budget deadlocked on real
processes: a query that was repeated after a load waited for the page of its own first attempt.
