# Three assumptions about RocksDB and Linux

| Assumption | Fact | Change | Before | After |
|---|---|---|--:|--:|
| A compaction after a range deletion is cheap | It covered the whole column family, which holds the conflict log | A range is compacted only if it takes 256 MiB, and the family once a quarter of it is deleted | Clearing 1 of 64 partitions rewrote 100% of 190 MB | 0% |
| `cache_size` bounds RocksDB's memory | Each open table held its index and filter outside the cache, and so did the memtables | All are charged to the cache. Indexes and filters are partitioned | Over 1 byte per record outside it | 2.5 KB with 33,000 conflicts, as without any |
| `MADV_RANDOM` only disables readahead | Page reclaim also ignores accesses through such a mapping | A request that finds its record cached touches a second mapping without the advice | No access counted | 95% of the pages of hot documents are active; a control has 94% |

## Rejected without building

- **Compacting each deleted range.** The newest tables hold all partitions, so even a tiny range rewrites up to 256 MiB.
- **Removing `MADV_RANDOM`.** A page fault then reads the device's whole readahead window, 8 MiB on the test machine, while a shard waits. Scans and
  compaction would also make every page that they read look hot.

The second mapping costs page tables for the pages that requests read twice. Its effect on the miss rate was not measured.
