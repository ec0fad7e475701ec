# Recycled WAL files kept the size of their largest commit

**Found by** `ReplicaReplacementTest.boundsWalBesidePartitionWithoutIntactReplica`, which remains its test.

**Symptom.** Beside a blocked partition, the WAL kept ten files, but their total size doubled.

**Cause.** A commit that is larger than a segment, such as a relocation with small segments, extends its file. Recycling never shortened one.

**Fix.** A file is truncated to the segment size when it is prepared, at no cost for files of that size.
