# A site stayed full after all its documents were deleted

**Found by** runs on real processes with tmpfs volumes, in which the other site's writes filled the disks.

**Symptom.** With four shards and documents of 3 MiB, a site without documents kept 55 MiB of segments on each node, and stayed below the level that ends `disk_full`.

**Cause.** Only sealed segments are collected, and a full node gets no writes that would fill the open ones. Each shard could keep 32 MiB of garbage, or the
unused end of a recycled file, until the daily scrub sealed it.

**Fix.** A full node whose garbage exceeds 2% seals each open segment that wastes 1 MiB or more. On real processes, every round of deletes then let the stream resume.

**Cost.** At most one small file per shard and flush while a node is full. They are merged once it has room.

**Tests.** `ScarceSpaceTest.freesGarbageInOpenSegments` and `freesUnusedEndOfRecycledFile`.
