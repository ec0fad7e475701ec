# Restores replaced a newer write at the other site

Independent tests of the console and of `backup restore` wrote a document at west while the link was cut or paused, and
restored it at east. The restore's CAS covered only east, so it succeeded, and its new version beat west's write.

A conflict restore now reads the key at the other site, and refuses if that has a newer or queued write, or is unreachable.
A backup restore waits until the other site's backlog has arrived before it writes, every 5 s, and at its end, and then
searches the conflict log for writes that lost to it. Without the link, both need `--ignore-other-site`.

A further independent test found that a write queued behind a lock is not in the backlog. In partitions that have a queue at the
other site, a backup restore therefore looks up each document that it would replace, at the cost of a round trip.

That lookup also skipped a document whose queue held only the restoring site's own mistaken write. It now counts only the
writes that the other site accepted.

## Writes after the last check

Until a link delay has passed, east cannot know that west has just written the document. Such a write lost to the restore's new
timestamp. From cluster version 3 a restore's write is therefore backdated: just above the version that it replaces, but by at
most 10 minutes. The checks cover older writes. West's write wins, and the restore's is logged at west.

The first attempt only lowered the timestamp. It broke recovery, which takes a version below the restored disk's hybrid clock
for one that the disk holds: a site that forgot the restore and wrote the key again dropped it without a record. So a
backdated timestamp has the counter `0xFFFF`, and merges and salvage add the 10 minutes before they compare it. The timestamp
also rises with the arrival time, by 1/1024 of it, so that a repeated restore does not reissue a forgotten version.

**Cost.** A KV feature, an HTTP preference and a code in lock queues. A restored document's timestamp and CAS are up to 10 minutes
old. If a recovery's copy dates from the 10 minutes after a restore, it can log a restored version needlessly.

**Still open.** If the replaced version is ahead of the other site's clock, that site's write is only 1 above it. No version that
west can issue lies between, so no dating helps. A restored delete is not backdated, because its tombstone would be purged
early. The loser is logged in both cases, and a backup restore stops and names it.

Tests: `ConflictApiIT.restoreRefusesWhileOtherSiteMayHaveNewerWrite`, `BackupIT`, `BackdatedWriteTest`, whose
`losesToEarlierWriteOfDocumentDatedInFuture` is expected to fail.
