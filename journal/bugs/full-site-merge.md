# A full site blocked the other's recovery

**Found by** an independent test of the operator's tools. West's disks were just below their reserve, and east started from
empty disks. East answered 503 until west had room, although west only had to send. `site rebuild west` was accepted, and
then refused the deletes that would have freed space.

**Cause.** A merge's control entries travel in the stream, and a full site refused all of that.

**Fix.** A full site takes control entries and dictionaries. While it assists a recovery it also takes the other entries, down
to half its reserve. Its scan now runs on a full disk, where it [logs no copies](merge-scan-exhausts-disk.md).
`site rebuild` refuses a full site.

Below half the reserve it takes the scan's documents that it already holds or has purged, because those log only a
checkpoint. It therefore assembles fragmented batches before it decides.

**Still open.** If the recovered site has a write or a document that the full site lacks, the merge waits for space, and reads
are refused meanwhile. The merge's request follows that write in the stream. It cannot overtake it, because a scan must
start after the other side's last purge marker, and serving without the merge would return old documents.

**Tests.** `FullSiteMergeTest` and `FullDiskIT.refusesRebuildOfFullSite`.
