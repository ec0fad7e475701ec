# A merge scan exhausted a nearly full site

**Found by** an independent test of the fix in [full-site-merge.md](full-site-merge.md).

**Symptom.** East was restored from a copy while another program had left west's disks only the `reserve` file and 4 MiB.
West held every document: 100 of 3 MiB, on four shards per node. Within seconds of the scan's start, two or all three of
west's disks had no free byte. East refused reads for the 75 s of the test, and served them within 10 s once west had space.
That is with WAL segments of 16 MiB. With the default WAL, 100 documents merged in 23 s, and 300 had not after 71 s.

**Cause.** `ScanAdmission` bounded the copies in the mutation logs to 8 MiB per shard and leader, whatever the free space.
Each node stored the copies of all three leaders in its WAL, and a flush wrote the untrimmed ones to RocksDB too. That
exceeded the 68 MiB that the node had. RocksDB needs space to free its log, so `SpaceReclaimer` failed from then on.

**Fix.** On a full disk the leader keeps a page of the scan in memory (`UnloggedDocuments`), and logs an ignored entry in place of
each document. The replicated scan position advances only once the other site has acknowledged the page, so the next leader
repeats it. No format changes.

Without the copies, `FullSiteMergeTest` exhausted a disk in another way. They had caused early flushes, and the WAL now grew by small
commits while a paced flush ran. A full node therefore flushes without pauses.

Once the log became the store, cleaning lifted the test's disks just above their reserve, and the scans logged their copies again. That exhausted a
disk with 9 of 12 scheduler seeds. The leader now logs copies only if the disks' headroom covers every shard's budget for them, and none of the 12 does.

**Cost.** On a full disk, the end of a partition's scan waits for one more round trip, and flushes can delay the WAL.

**Tests.** `MergeScanSpaceTest` and `verification/reproductions/merge_scan_exhausts_full_site.py`.
