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

**Not fixable.** A write made after the last check can still lose. Until a link delay has passed, east cannot tell a history in
which west has just written the document from one in which it has not. Excluding such a write needs a lock at west, which
would make west's writes wait for the link. Dating the restored version lower would let the write win, but also let an older
mistake win. The write is in the conflict log, and a backup restore stops and names it.

Tests: `ConflictApiIT.restoreRefusesWhileOtherSiteMayHaveNewerWrite`, `BackupIT`.
