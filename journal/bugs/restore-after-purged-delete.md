# A conflict restore ignored a purged delete

An independent test of the HTTP API deleted a document after a conflict, and waited for the tombstone's purge. The restore
then revived it, even with a wrong `If-Match`: it skipped every check for an absent key.

An absent key now has the CAS 0, and a restore must name it. That holds even if the winner was a delete, because nothing
shows whether later writes followed. `If-Match: *` needs a live document, and `If-None-Match` is enforced. The command and
the console make the restore conditional after a preview of an absent key too.

Test: `ExpiredCursorIT.conflictRestoreNeedsCasZeroOnceLaterDeleteIsPurged`.
