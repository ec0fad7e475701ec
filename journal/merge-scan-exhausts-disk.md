# A merge scan exhausts a nearly full site

**Found by** an independent test of the fix in [full-site-merge.md](full-site-merge.md). Not fixed.

**Symptom.** East was restored from a copy while another program had left west's disks only the `reserve` file and 4 MiB.
West held every document: 100 of 3 MiB, on four shards per node. Within seconds of the scan's start, two or all three of
west's disks had no free byte. East refused reads for the 75 s of the test, and served them within 10 s once west had space.
That is with WAL segments of 16 MiB. With the default WAL, 100 documents merged in 23 s, and 300 had not after 71 s.

**Cause.** `ScanAdmission` bounds the copies in the mutation logs to 8 MiB per shard and leader, whatever the free space.
Each node stores the copies of all three leaders in its WAL, and a flush writes the untrimmed ones to RocksDB too. That
exceeds the 68 MiB that the node had, of which RocksDB's log took 37 MiB. The scan stops at `SpaceLevel.EXHAUSTED`, which
left 16 MiB here, too little for the copies that were already admitted. RocksDB needs space to free that log, so
`SpaceReclaimer` fails from then on.

**Fix.** None was attempted; the bug was found too late to test one. A budget derived from `SiteSpace.getHeadroomBytes` should
prevent the exhaustion. It may not end the merge, because trimmed copies stay in RocksDB until a compaction, a minute or more
later. A scan that sends documents from the table, without copies in the logs, would need no space.

**Tests.** `MergeScanSpaceTest.limitsScanToFreeSpace` is expected to fail. It shows the budget that ignores the free space, at
the simulator's scale and without RocksDB's garbage. `verification/reproductions/merge_scan_exhausts_full_site.py` shows the
whole bug.
