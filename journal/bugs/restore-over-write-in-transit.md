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

Until a link delay has passed, east cannot know that west has just written the document. Such a write loses to the restore's new
timestamp. It is logged, and a backup restore stops and names it. **This is still open; two fixes were built and undone.**

The first dated a restore's write just above the version that it replaced. It broke recovery, which takes a version below the
restored disk's hybrid clock for one that the disk holds: a site that forgot the restore and wrote the key again dropped it without a record.

The second backdated by at most 10 minutes, and marked the timestamp so that merges and salvage could allow for that. On real
processes, none of the concurrent writes lost, against 8 before. But an independent test then restored a backup after the loss of both
sites, and all 20 documents got a version below the one that clients had seen. Sites that went backward together cannot know
the versions that they issued, and only the present time is above them all. Restoring old disks within 10 minutes also logged every restored document needlessly. A falling version is silent, whereas the old loss is reported.

Tests: `ConflictApiIT.restoreRefusesWhileOtherSiteMayHaveNewerWrite` and `BackupIT`, which has the expected failure.
