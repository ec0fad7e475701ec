# Restores replaced a newer write at the other site

Independent tests of the console and of `backup restore` wrote a document at west while the link was cut or paused, and
restored it at east. The restore's CAS covered only east, so it succeeded, and its new version beat west's write.

A conflict restore now reads the key at the other site, and refuses if that has a newer or queued write, or is unreachable.
A backup restore waits until the other site's backlog has arrived before it writes, every 5 s, and at its end, and then
searches the conflict log for writes that lost to it. Without the link, both need `--ignore-other-site`.

A further independent test found that a write queued behind a lock is not in the backlog. In partitions that have a queue at the
other site, a backup restore therefore looks up each document that it would replace, at the cost of a round trip.

Sites take writes independently, so a write made after the last check can still lose. It is then in the conflict log, and a
backup restore stops and names it.

Tests: `ConflictApiIT.restoreRefusesWhileOtherSiteMayHaveNewerWrite`, `BackupIT.restoreNeverReplacesWriteThatHasNotArrived`.
