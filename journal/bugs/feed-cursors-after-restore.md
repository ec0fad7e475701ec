# The feeds accepted cursors from a forgotten history

**Found by** a reproduction of the manual's hazards. After a restore that forgot only imports or unshipped writes, an old
cursor got 200, without 20 deletes and 80 puts. Incremental backups and the conflict feed use the same cursors.

**Cause.** A cursor's ID changed only with the stream ID, which changes only if the other site saw the forgotten changes.

**Fix.** Each leadership that may have gone backward logs a feed epoch: a random ID and the present sequences. A cursor
carries the ID of the epoch that issued its sequence. A restart therefore expires no cursor, and a restore those beyond the copy.

A copy from cluster version 2 had no epoch, and neither had the forgotten history, because an upgrade's restarts precede the
activation. Every leader now starts an epoch when version 3 becomes active.

**Cost.** A field and a list in the partition's header, from cluster version 3. A cursor expires after 64 such leaderships with
changes in between, if its client has read nothing meanwhile. That is no wrong answer: the client gets 410 and reads again
(`expiresChangeCursorWhoseEpochIsNoLongerListed`).

**Test.** `ReusedIdentifierTest`.
