# A lock ignored `If-Match`

An independent review found by reading the code that `POST .../lock` ignored `If-Match`, so a client could lock a document that had changed since
its read, and overwrite the change with the token. `DELETE` with `If-None-Match: *` wrote a tombstone for an absent key, which could beat a creation at the other site.

A lock whose document fails `If-Match` is now released again and answered with 412. Both requests refuse `If-None-Match`.

A second independent test showed that other clients saw that short lock. The condition is now also checked by a read before the
lock, but a write between the two still caused one: beside a writer, 256 requests got 4 tokens and took 58 locks.

From cluster version 3, `Request.Lock` carries the condition. The leader tests it on arrival, and again at the grant if the request waited for a queue.
The same run then took exactly the 34 locks whose tokens it returned, and needs no read. A request that was current on arrival and waits for a queue still makes
other lock requests fail meanwhile, as any waiting one does. Earlier versions keep the read and the release. Writes, attribute edits and conflict restores
already sent their conditions to the leader.

Tests: `ConditionalLockTest`, `verification/reproductions/stale_conditional_lock.py`, `DocumentApiIT.lockAndDeleteIgnoreNoCondition`, `lockWithStaleConditionIsInvisibleToReaders`.
